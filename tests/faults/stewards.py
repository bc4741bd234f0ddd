"""Stewards' actions during a run, and samples of the sites' own ledgers.

To add an action, write a function of one `Steward`, add it to ACTIONS, and teach the checker the
`Action` events that it writes. One site runs one action at a time.
"""

import random
import shutil
import threading
import time
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

from benchmarks.sources import Source
from benchmarks.traffic import DATASET
from stickystats.privacy.amounts import parse_cost
from stickystats.runtime.rpc import RpcError
from stickystats.site import steward as site_commands
from tests.faults.record import Action, RecordWriter, SiteSample

COMMAND_TIMEOUT_S = 180.0
SAMPLE_TIMEOUT_S = 5.0
RETRY_DELAY_S = 0.25
AMPLE_BUDGET = 1_000_000
# Consecutive snapshots of a site differ by far more rows than any count's noise bound.
ROW_COUNTS = (3000, 4500, 3500, 5000, 4000)


class Steward:
    def __init__(self, site_directory: Path, source_directory: Path, writer: RecordWriter, seed):
        self.site_directory = site_directory
        self.site = site_directory.name
        self.writer = writer
        self.random = random.Random(f"{seed} {self.site}")
        self.action_lock = threading.Lock()
        self.sample_lock = threading.Lock()
        self.source_directory = source_directory
        self.live_sources: list[Source] = []
        self.publication_count = 0
        self.budget_change_count = 0
        self._ledger: dict[str, tuple[str, str, str]] = {}

    def get_published_path(self, source: Source) -> Path:
        """Return the copy that the site watches, which `drift_source` changes."""
        return self.source_directory / f"published-{source.snapshot}.parquet"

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

    def set_budget(self, total: Decimal) -> RpcError | None:
        cost = parse_cost(f"rho={total}")
        return self.run_command(
            "budget",
            str(total),
            lambda: site_commands.set_budget(self.site_directory, DATASET, cost),
        )

    def sample_ledger(self, is_final: bool = False) -> None:
        with self.sample_lock:
            self._sample_ledger(is_final)

    def _sample_ledger(self, is_final: bool) -> None:
        start_s = self.writer.get_time_s()
        budget = site_commands.get_budget(self.site_directory, DATASET, SAMPLE_TIMEOUT_S)
        entries = list(site_commands.read_ledger(self.site_directory, SAMPLE_TIMEOUT_S))
        ledger = {entry.draw: (entry.snapshot, entry.cost, entry.state) for entry in entries}
        assert len(ledger) == len(entries), f"the ledger of {self.site} lists a draw twice"
        changes = {draw: ("", "0", "absent") for draw in self._ledger.keys() - ledger.keys()}
        changes |= {draw: row for draw, row in ledger.items() if self._ledger.get(draw) != row}
        self._ledger, end_s = ledger, self.writer.get_time_s()
        self.writer.write_event(SiteSample(self.site, start_s, end_s, budget, changes, is_final))


def retry_command(command: Callable[[], object]) -> object:
    """Repeat `command` through outages. Raise its RpcError only if the site refused it."""
    deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
    while True:
        try:
            return command()
        except RpcError as error:
            if "is below charged" in str(error):
                raise
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"no success within {COMMAND_TIMEOUT_S} s: {error}") from error
            time.sleep(RETRY_DELAY_S)


def rotate_snapshot(steward: Steward) -> None:
    number = steward.publication_count = steward.publication_count + 1
    site_index = int(steward.site.rpartition("-")[2])
    source = Source(ROW_COUNTS[number % len(ROW_COUNTS)], site_index, number)
    path = steward.get_published_path(source)
    shutil.copyfile(source.ensure_file(steward.source_directory), path)
    directory = steward.site_directory
    steward.run_command(
        "publish",
        source.snapshot,
        lambda: site_commands.publish_snapshot(directory, DATASET, source.snapshot, [path]),
    )
    steward.live_sources.append(source)


def retire_snapshot(steward: Steward) -> None:
    """Retire the previous snapshot, so that requests in progress on it race the retirement."""
    if len(steward.live_sources) < 2 or steward.random.random() < 0.5:
        rotate_snapshot(steward)
    snapshot = steward.live_sources.pop(-2).snapshot
    steward.run_command(
        "retire",
        snapshot,
        lambda: site_commands.retire_snapshot(steward.site_directory, DATASET, snapshot),
    )


def drift_source(steward: Steward) -> None:
    """Change the current source, then restore it. The replicas must see the recorder's files."""
    source, writer = steward.live_sources[-1], steward.writer
    path = steward.get_published_path(source)
    with path.open("ab") as file:
        file.write(b"drift")
    start_s = writer.get_time_s()
    time.sleep(steward.random.uniform(0.3, 1.2))
    writer.write_event(Action("drift", steward.site, source.snapshot, start_s, writer.get_time_s()))
    shutil.copyfile(source.get_path(steward.source_directory), path)


def tighten_budget(steward: Steward) -> None:
    budget = retry_command(lambda: site_commands.get_budget(steward.site_directory, DATASET))
    slack = Decimal(steward.random.choice(["0", "0.5", "2", "5"]))
    steward.set_budget(Decimal(budget["charged"]) + Decimal(budget["reserved"]) + slack)
    time.sleep(steward.random.uniform(0.5, 1.5))
    raise_budget(steward)


def raise_budget(steward: Steward) -> None:
    steward.budget_change_count += 1
    assert steward.set_budget(Decimal(AMPLE_BUDGET + steward.budget_change_count)) is None


ACTIONS: dict[str, Callable[[Steward], None]] = {
    "rotate": rotate_snapshot,
    "retire": retire_snapshot,
    "drift": drift_source,
    "budget": tighten_budget,
}
