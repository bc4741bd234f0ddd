"""The operator's roster changes during a run, with the stewards' approvals."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.cluster.certificates.site_keys import read_member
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
        self._writer = writer
        self._random = random.Random(f"{seed} operator")
        self._members = {site.name for site in self.client.get_dataset(DATASET).sites}
        self._record_roster(0.0)

    def is_member(self, site: str) -> bool:
        return site in self._members

    def list_members(self) -> list[str]:
        return sorted(self._members)

    def repeat_lost_change(self, restored_members: list[str], rollback_s: float) -> None:
        members, self._members = self._members, set(restored_members)
        self._record_roster(rollback_s)
        self._activate_roster(members)

    def change_roster(self) -> None:
        """Drop a site, return a dropped one, or do both in one change."""
        dropped_sites = sorted(self.stewards.keys() - self._members)
        can_drop = len(self._members) > max(MIN_MEMBER_COUNT, len(self._fixed_sites) + 1)
        kinds = ["drop"] * (can_drop and len(dropped_sites) < MAX_DROPPED_SITE_COUNT)
        kinds += ["return", "replace"] * bool(dropped_sites)
        kind, members = self._random.choice(kinds or ["none"]), set(self._members)
        if kind in ("drop", "replace"):
            members.remove(self._random.choice(sorted(members - self._fixed_sites)))
        if kind in ("return", "replace"):
            members.add(self._random.choice(dropped_sites))
        self._activate_roster(members)

    def add_every_site(self) -> None:
        with self.action_lock:
            self._activate_roster(set(self.stewards))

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

    def _activate_roster(self, members: set[str]) -> None:
        if members != self._members:
            self._finish_change(members, self._writer.get_time_s())

    def _finish_change(self, members: set[str], start_s: float) -> None:
        dropped_sites = self._members - members
        wait_until(
            lambda: self._advance_change(members),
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

    def _advance_change(self, members: set[str]) -> bool:
        """Take the next step towards a roster of `members`, and return whether it is active."""
        with suppress(RpcError):
            dataset = self.client.get_dataset(DATASET)
            proposed = {site.name for site in dataset.sites if site.membership != "dropping"}
            if proposed != members:
                self.client.change_roster(DATASET, [*members - proposed], [*proposed - members])
                return False
            pending = [self.stewards[site.name] for site in dataset.sites if site.pending_steps]
            with ThreadPoolExecutor(len(members)) as executor:
                list(executor.map(_approve_offers, pending))
            return dataset.proposed_roster is None
        return False


def _approve_offers(steward: stewards.Steward) -> None:
    with steward.action_lock:
        try:
            approve_all(steward.site_directory, f"rho={stewards.AMPLE_BUDGET}")
        except ValueError as error:
            if "no pending offer" not in str(error):  # An approval that timed out has applied.
                raise
        if not steward.live_sources:
            stewards.retry_command(steward.get_budget)
            stewards.prepare_site(steward)
