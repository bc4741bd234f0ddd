"""Stewards' actions during a run, and samples of the sites' own ledgers.

To add an action, write a function of one `Steward`, add it to ACTIONS, and teach the checker the
`Action` events that it writes. One site runs one action at a time.
"""

import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager
from decimal import Decimal
from functools import partial
from pathlib import Path

from benchmarks.sources import Source
from benchmarks.traffic import DATASET
from stickystats.privacy.amounts import parse_cost
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.state import commands
from stickystats.steward import operations as site_commands
from stickystats.steward.audit_check import verify_site
from stickystats.steward.audit_report import read_records
from stickystats.steward.client import StewardClient
from stickystats.steward.reconciliation import compare_ledgers
from stickystats.steward.source_checks import UnreadableSources
from stickystats.store.options import LoadOptions
from tests.faults import events
from tests.faults.record import Action, Ledger, RecordWriter, SiteSample
from tests.support.pooled import set_max_colluding, update_roster_setting

COMMAND_TIMEOUT_S = 180.0
SAMPLE_TIMEOUT_S = 5.0
RETRY_DELAY_S = 0.25
AMPLE_BUDGET = 1_000_000
# Consecutive snapshots of a site differ by far more rows than any count's noise bound.
ROW_COUNTS = (3000, 4500, 3500, 5000, 4000)
# Sites beyond this count reuse other sites' rows, which bounds the oracle's work.
DISTINCT_SITE_COUNT = 5
LARGE_SITE_PERIOD = 20
POLICY_CHANGES = {
    "pause": commands.UpdatePolicy(DATASET, is_paused=True),
    "forbid=sex": commands.UpdatePolicy(DATASET, forbidden_columns=("sex",)),
    "cap=0.1": commands.UpdatePolicy(DATASET, statistic_cap="0.1"),
    "purpose": commands.UpdatePolicy(DATASET, requires_purpose=True),
    "block=analyst-2": commands.UpdatePolicy(DATASET, blocked_analysts=("analyst-2",)),
    "none": commands.UpdatePolicy(
        DATASET,
        is_paused=False,
        statistic_cap="",
        allowed_columns=("sex",),
        unblocked_analysts=("analyst-2",),
        requires_purpose=False,
    ),
}
FINAL_REFUSALS = ("is below charged",)
_SOURCE_LOCK = threading.Lock()
_sampled_ledgers: dict[Path, Ledger] = {}  # By site directory, in the process that samples it.


class Steward:
    def __init__(
        self,
        site_directory: Path,
        source_directory: Path,
        writer: RecordWriter,
        seed: int,
        extra_row_count: int,
        sample_executor: Executor,
        publish_executor: Executor,
        has_events: bool = False,
    ):
        """`extra_row_count` applies only to one site in LARGE_SITE_PERIOD, from the first.

        `sample_executor` has one process, which keeps the previous sample.
        """
        self.site_directory = site_directory
        self.site = site_directory.name
        self.extra_row_count = extra_row_count
        self.writer = writer
        self.random = random.Random(f"{seed} {self.site}")
        self.action_lock = threading.Lock()
        self.sample_lock = threading.Lock()
        self.source_directory = source_directory
        self.published_directory = source_directory
        self.source_holder: str | None = None  # The only replica that can read it, if any.
        self.live_sources: list[Source] = []
        self.can_read_sources = False  # Whether the replicas see this machine's files.
        self.publication_count = 0
        self.budget_change_count = 0
        self._sample_executor = sample_executor
        self._publish_executor = publish_executor
        self._has_events = has_events

    def get_published_path(self, source: Source) -> Path:
        """Return the copy that the site watches, which `drift_source` changes."""
        return self.published_directory / get_published_name(self.site, source)

    def run_command(self, kind: str, value: str, command: Callable[[], object]) -> RpcError | None:
        """Repeat `command` until it succeeds or is refused, and return the refusal."""
        start_s, refusal = self.writer.get_time_s(), None
        try:
            retry_command(command)
        except RpcError as error:
            refusal = error
        end_s = self.writer.get_time_s()
        self.writer.write_event(Action(kind, self.site, value, start_s, end_s, refusal is None))
        return refusal

    def get_budget(self) -> dict[str, str]:
        return site_commands.get_budget(self.site_directory, DATASET)

    def publish_source(
        self, source: Source, retire_previous: bool = False, action_kind: str = "publish"
    ) -> None:
        path = self.get_published_path(source)
        event_paths = ((events.TABLE, events.write_events(path)),) if self._has_events else ()

        def run_publication(is_unwatched: bool) -> None:
            self._publish_executor.submit(
                site_commands.publish_snapshot,
                self.site_directory,
                DATASET,
                source.snapshot,
                [path],
                options=LoadOptions(event_paths=event_paths),
                retire_previous=retire_previous,
                is_unwatched=is_unwatched,
            ).result()
            self.can_read_sources = not is_unwatched

        def publish_snapshot() -> None:
            try:
                run_publication(is_unwatched=False)
            except UnreadableSources:
                if self.can_read_sources:
                    raise
                run_publication(is_unwatched=True)  # The replicas are on other machines.

        self.run_command(action_kind, source.snapshot, publish_snapshot)

    def retire_source(self, source: Source) -> None:
        self.live_sources.remove(source)
        self.run_command(
            "retire",
            source.snapshot,
            lambda: site_commands.retire_snapshot(self.site_directory, DATASET, source.snapshot),
        )

    def change_policy(self, name: str) -> None:
        def submit_change() -> None:
            with StewardClient(self.site_directory) as client:
                client.wait_for_coordinator(client.submit_command(POLICY_CHANGES[name]), name)

        self.run_command("policy", name, submit_change)

    def allow_pooled_output(self) -> None:
        """Set a random number of colluding sites that fits the smallest roster."""
        number = self.random.randint(0, 1)
        command = partial(set_max_colluding, self.site_directory, DATASET, number)
        self.run_command("pooled", str(number), command)

    def approve_drops(self) -> None:
        """Some roster changes then need this steward, and others do not."""
        command = commands.UpdatePolicy(DATASET, max_dropped_sites=self.random.randint(1, 2))
        self.run_command(
            "standing_approval",
            str(command.max_dropped_sites),
            partial(update_roster_setting, self.site_directory, command),
        )

    def set_budget(self, total: Decimal) -> RpcError | None:
        cost = parse_cost(f"rho={total}")
        return self.run_command(
            "budget",
            str(total),
            lambda: site_commands.set_budget(self.site_directory, DATASET, cost),
        )

    def sample_ledger(self, is_final: bool = False) -> None:
        with self.sample_lock:
            start_s = self.writer.get_time_s()
            fields = self._sample_executor.submit(_read_changes, self.site_directory).result()
            end_s = self.writer.get_time_s()
            self.writer.write_event(SiteSample(self.site, start_s, end_s, *fields, is_final))


def select_source(site: str, publication_number: int, extra_row_count: int) -> Source:
    site_number = int(site.rpartition("-")[2])
    row_count = ROW_COUNTS[publication_number % len(ROW_COUNTS)]
    row_count += extra_row_count if site_number % LARGE_SITE_PERIOD == 1 else 0
    return Source(row_count, site_number % DISTINCT_SITE_COUNT, publication_number)


def get_published_name(site: str, source: Source) -> str:
    return f"{site}-{source.snapshot}.parquet"


def _read_changes(directory: Path) -> tuple[dict[str, str], Ledger]:
    """Return the site's budget, and the rows of its ledger that changed since the last call."""
    budget = site_commands.get_budget(directory, DATASET, SAMPLE_TIMEOUT_S)
    entries = list(site_commands.read_ledger(directory, SAMPLE_TIMEOUT_S))
    ledger = {entry.draw: (entry.snapshot, entry.cost, entry.state) for entry in entries}
    assert len(ledger) == len(entries), f"the ledger of {directory.name} lists a draw twice"
    previous, _sampled_ledgers[directory] = _sampled_ledgers.get(directory, {}), ledger
    changes = {draw: ("", "0", "absent") for draw in previous.keys() - ledger.keys()}
    return budget, changes | {x: row for x, row in ledger.items() if previous.get(x) != row}


def retry_command(command: Callable[[], object]) -> object:
    """Repeat `command` through outages. Raise its RpcError only if the site refused it."""
    deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
    while True:
        try:
            return command()
        except RpcError as error:
            if any(message in str(error) for message in FINAL_REFUSALS):
                raise
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no success within {COMMAND_TIMEOUT_S} s: {error}") from error
            time.sleep(RETRY_DELAY_S)


def audit_site(site_directory: Path) -> list[str]:
    """Return what `site audit --verify` and `cluster reconcile` would report."""

    def find_errors() -> list[str]:
        with StewardClient(site_directory) as client:
            verification = verify_site(client)
            if verification.unreachable_replicas:
                raise RpcError(f"unverified replicas: {verification.unreachable_replicas}")
            with compare_ledgers(client) as comparison:
                differences = list(comparison.iterate_differences("coordinator", "site"))
        return [
            f"audit of {site_directory.name}: {x}" for x in (*verification.errors, *differences)
        ]

    return retry_command(find_errors)


def list_pooled_definitions(site_directory: Path) -> list[bytes]:
    with StewardClient(site_directory) as client:
        definitions = {x for record in read_records(client) for x in record.request.definitions}
    return sorted(filter(read_mechanism, definitions))


def prepare_site(steward: Steward) -> None:
    raise_budget(steward)
    steward.allow_pooled_output()
    steward.approve_drops()
    rotate_snapshot(steward)


def rotate_snapshot(steward: Steward, retire_previous: bool = False) -> None:
    steward.publication_count += 1
    source = select_source(steward.site, steward.publication_count, steward.extra_row_count)
    with _SOURCE_LOCK:
        path = source.ensure_file(steward.source_directory)
    shutil.copyfile(path, steward.get_published_path(source))
    steward.publish_source(source, retire_previous)
    steward.live_sources.append(source)


def retire_snapshot(steward: Steward) -> None:
    """Retire the previous snapshot, so that requests in progress on it race the retirement."""
    if len(steward.live_sources) < 2 or steward.random.random() < 0.5:
        rotate_snapshot(steward)
    steward.retire_source(steward.live_sources[-2])


def withdraw_rows(steward: Steward) -> None:
    """Publish, and retire every other snapshot in the same command."""
    writer, start_s = steward.writer, steward.writer.get_time_s()
    rotate_snapshot(steward, retire_previous=True)
    while len(steward.live_sources) > 1:
        snapshot = steward.live_sources.pop(0).snapshot
        writer.write_event(Action("retire", steward.site, snapshot, start_s, writer.get_time_s()))


@contextmanager
def change_source(steward: Steward) -> Iterator[None]:
    """Change the current source, and restore it on exit."""
    source, writer = steward.live_sources[-1], steward.writer
    path = steward.get_published_path(source)
    with path.open("ab") as file:
        file.write(b"drift")
    start_s = writer.get_time_s()
    yield
    holder = steward.source_holder or ""
    writer.write_event(Action("drift", steward.site, holder, start_s, writer.get_time_s()))
    shutil.copyfile(source.get_path(steward.source_directory), path)


def drift_source(steward: Steward) -> None:
    with change_source(steward):
        time.sleep(steward.random.uniform(0.3, 1.2))


def tighten_budget(steward: Steward) -> None:
    budget = retry_command(steward.get_budget)
    slack = Decimal(steward.random.choice(["0", "0.5", "2", "5"]))
    steward.set_budget(Decimal(budget["charged"]) + Decimal(budget["reserved"]) + slack)
    time.sleep(steward.random.uniform(0.5, 1.5))
    raise_budget(steward)


def restrict_policy(steward: Steward) -> None:
    steward.change_policy(steward.random.choice([x for x in POLICY_CHANGES if x != "none"]))
    time.sleep(steward.random.uniform(0.3, 1.2))
    steward.change_policy("none")


def raise_budget(steward: Steward) -> None:
    steward.budget_change_count += 1
    assert steward.set_budget(Decimal(AMPLE_BUDGET + steward.budget_change_count)) is None


ACTIONS: dict[str, Callable[[Steward], None]] = {
    "rotate": rotate_snapshot,
    "retire": retire_snapshot,
    "drift": drift_source,
    "budget": tighten_budget,
    "policy": restrict_policy,
    "withdraw": withdraw_rows,
    "pooled": Steward.allow_pooled_output,
}
SOURCE_ACTIONS = ("rotate", "retire", "drift", "withdraw")
