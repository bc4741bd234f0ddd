"""The operator's roster changes during a run, with the stewards' approvals."""

import random
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.cluster.certificates.site_keys import read_member
from stickystats.cluster.monitoring.status import get_cluster_status
from stickystats.cluster.network import OperatorClient
from stickystats.cluster.provisioning.groups import AUTHORITY_NAME
from stickystats.coordinator.state.commands import UpdateSite
from stickystats.runtime.config import COORDINATOR_GROUP
from stickystats.runtime.net.rpc import RpcError
from tests.faults import stewards
from tests.faults.record import NETWORK, Action, RecordWriter
from tests.support.network import wait_until
from tests.support.organisations import approve_all

MIN_MEMBER_COUNT = 2
MAX_DROPPED_SITE_COUNT = 2


class Operator:
    def __init__(self, cluster_directory: Path, writer: RecordWriter, seed: int, fixed_sites=()):
        """`fixed_sites` are never dropped, so that their drift affects every release."""
        self._fixed_sites = set(fixed_sites)
        self.client = OperatorClient(cluster_directory / COORDINATOR_GROUP)
        self.action_lock = threading.Lock()
        self.stewards: dict[str, stewards.Steward] = {}
        self.moved_urls: dict[str, str] = {}  # By the first URL of a coordinator replica.
        self.manual_approval_count = 0
        self.standing_approval_timeout_s = 10.0  # In an outage, stewards act only after this.
        self.keeps_membership = False  # Whether every drop is one of a site's outage.
        self._coordinator_directory = cluster_directory / COORDINATOR_GROUP
        self._unreachable_site: str | None = None
        self._locked_site: str | None = None  # The caller holds its steward's `action_lock`.
        self._writer = writer
        self._random = random.Random(f"{seed} operator")
        self._members = {site.name for site in self.client.get_dataset(DATASET).sites}
        self._record_roster(0.0)

    def is_member(self, site: str) -> bool:
        return site in self._members

    def list_members(self) -> list[str]:
        return sorted(self._members)

    def reconnect_client(self) -> None:
        """Read the coordinator's addresses and credentials again."""
        self.client = OperatorClient(self._coordinator_directory)

    def repeat_lost_change(self, restored_members: list[str], rollback_s: float) -> None:
        members, self._members = self._members, set(restored_members)
        self._record_roster(rollback_s)
        self.activate_roster(members)

    def change_roster(self, kept_site: str | None = None) -> None:
        """Drop a site, return a dropped one, or do both in one change.

        The caller holds the `action_lock` of the steward of `kept_site`.
        """
        dropped_sites = sorted(self.stewards.keys() - self._members)
        can_drop = len(self._members) > max(MIN_MEMBER_COUNT, len(self._fixed_sites) + 1)
        max_dropped_count = 1 if self.keeps_membership else MAX_DROPPED_SITE_COUNT
        kinds = ["drop"] * (can_drop and len(dropped_sites) < max_dropped_count)
        if dropped_sites:
            kinds += ["return"] if self.keeps_membership or kept_site else ["return", "replace"]
        kind, members = self._random.choice(kinds or ["none"]), set(self._members)
        if kind in ("drop", "replace"):
            members.remove(self._random.choice(sorted(members - self._fixed_sites - {kept_site})))
        if kind in ("return", "replace"):
            members.add(self._random.choice(dropped_sites))
        self._locked_site = kept_site
        self.activate_roster(members)
        self._locked_site = None

    def add_every_site(self, keeps_membership: bool = False) -> None:
        with self.action_lock:
            self.activate_full_roster()
            self.keeps_membership = keeps_membership

    def activate_full_roster(self) -> None:
        self.activate_roster(set(self.stewards))

    @contextmanager
    def drop_unreachable_site(self, site: str) -> Iterator[None]:
        """Drop `site`, which is down, and return it on exit. The caller holds `action_lock`."""
        members, approval_count = self._members, self.manual_approval_count
        self._unreachable_site = site
        self.activate_roster(members - {site}, self.standing_approval_timeout_s)
        self._unreachable_site, start_s = None, self._writer.get_time_s()
        yield
        if self.manual_approval_count == approval_count:
            self._writer.write_event(Action("outage", site, "", start_s, self._writer.get_time_s()))
        self.activate_roster(members, self.standing_approval_timeout_s)

    def record_move(self, old_url: str, new_url: str) -> None:
        first_urls = {current_url: url for url, current_url in self.moved_urls.items()}
        self.moved_urls[first_urls.get(old_url, old_url)] = new_url
        self.reconnect_client()

    def update_site_keys(self, site_directory: Path) -> None:
        """Register a site's newest keys, and activate the roster that lists them."""
        start_s, authority = (
            self._writer.get_time_s(),
            (site_directory / AUTHORITY_NAME).read_bytes(),
        )
        command = UpdateSite(read_member(site_directory), authority)
        stewards.retry_command(lambda: self.client.submit_command(command))
        if self.is_member(site_directory.name):
            self._finish_change(self._members, start_s)

    def activate_roster(self, members: set[str], approval_delay_s: float = 0.0) -> None:
        """After `approval_delay_s`, stewards approve what no standing approval covers."""
        if self.keeps_membership:
            approval_delay_s = self.standing_approval_timeout_s
        if members != self._members:
            start_s = self._writer.get_time_s()
            self._finish_change(members, start_s, start_s + approval_delay_s)

    def _finish_change(self, members: set[str], start_s: float, approval_start_s=0.0) -> None:
        dropped_sites = self._members - members
        wait_until(
            lambda: self._advance_change(members, approval_start_s),
            stewards.COMMAND_TIMEOUT_S,
            f"the roster has {sorted(members)}",
        )
        self._members = members
        self._record_roster(start_s)
        for site in dropped_sites:
            self._writer.write_event(Action("drop", site, "", start_s, self._writer.get_time_s()))

    def _record_roster(self, start_s: float) -> None:
        value, end_s = ",".join(sorted(self._members)), self._writer.get_time_s()
        self._writer.write_event(Action("roster", NETWORK, value, start_s, end_s))

    def _advance_change(self, members: set[str], approval_start_s: float) -> bool:
        """Take the next step towards a roster of `members`, and return whether it is active."""
        with suppress(RpcError):
            dataset = self.client.get_dataset(DATASET)
            if self._unreachable_site:
                self._confirm_sites()
            proposed = {site.name for site in dataset.sites if site.membership != "dropping"}
            if proposed != members:
                self.client.change_roster(DATASET, [*members - proposed], [*proposed - members])
                return False
            pending = [self.stewards[site.name] for site in dataset.sites if site.pending_steps]
            if self._writer.get_time_s() < approval_start_s:
                pending = []
            self.manual_approval_count += len(pending)
            with ThreadPoolExecutor(len(members)) as executor:
                list(executor.map(self._approve_offers, pending))
            return dataset.proposed_roster is None
        return False

    def _confirm_sites(self) -> None:
        """Follow the runbook for a drop that waits for a site which will not answer."""
        statuses = get_cluster_status(self._coordinator_directory)
        if any("confirm-sites" in str(status.details.get("problems")) for status in statuses):
            self.client.confirm_sites()  # `action_lock` excludes a rollback of the coordinator.

    def _approve_offers(self, steward: stewards.Steward) -> None:
        with nullcontext() if steward.site == self._locked_site else steward.action_lock:
            try:
                approve_all(
                    steward.site_directory, f"rho={stewards.AMPLE_BUDGET}", skips_optional=True
                )
            except ValueError as error:
                if "no pending offer" not in str(error):  # An approval that timed out has applied.
                    raise
            if not steward.live_sources:
                stewards.retry_command(steward.get_budget)
                stewards.prepare_site(steward)
