"""Inspects the data directories of running replicas after a run, and checks what they hold.

    python -m tests.faults.disks DIR --host H >> external-events.jsonl

`tests.faults.run` inspects those on its own machine. For each other machine, append this command's
output to the record's `external-events.jsonl`, and check the record again.
"""

import argparse
import hashlib
import sqlite3
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from benchmarks.traffic import DATASET
from stickystats.cluster.monitoring.status import Node, StatusClient, list_nodes
from stickystats.cluster.processes import select_nodes
from stickystats.consensus.errors import DamagedState
from stickystats.consensus.storage.disk import get_first_revision
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.records.database import DATABASE_NAME, RecordDatabase
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.steward.operations import get_dataset_status
from tests.faults.history import History
from tests.faults.record import Disk, Failure, encode_events
from tests.support.network import wait_until

STORE_REPAIR_TIMEOUT_S = 30.0


def inspect_disks(nodes: Sequence[Node]) -> Iterator[Disk | Failure]:
    for group in dict.fromkeys(node.config.group for node in nodes):
        try:
            yield from wait_until(
                partial(_inspect_group, [node for node in nodes if node.config.group == group]),
                description="its replicas are checkpointed at one index, with intact databases",
            )
        except TimeoutError as error:
            yield Failure(f"inspection of {group}: {error}")


def _inspect_group(nodes: list[Node]) -> list[Disk]:
    """A site logs the coordinator's last position up to a second later, between two inspections."""
    disks = list(map(_inspect_disk, nodes))
    is_comparable = None not in disks and len({disk.checkpoint_index for disk in disks}) == 1
    return disks if is_comparable else []


def _inspect_disk(node: Node) -> Disk | None:
    """Return None before the checkpoint, or while the replica has yet to find injected damage."""
    group_directory = node.config_path.parents[1]
    with suppress(RpcError, DamagedState, sqlite3.DatabaseError):
        if uvloop.run(request_checkpoints(list_nodes(group_directory))):
            snapshots = _list_stored_snapshots(node) if node.config.role == "site" else []
            fields = _read_database(node.config.data_directory / DATABASE_NAME)
            return Disk(node.config.group, node.name, *fields, snapshots)
    return None


async def request_checkpoints(nodes: list[Node]) -> bool:
    """Return whether every replica's checkpoint already holds the group's whole log."""
    async with StatusClient() as client:
        for node in nodes:
            await client.call(node, "checkpoint")
        statuses = [await client.call(node, "status") for node in nodes]
    return len({x[name] for x in statuses for name in ("last_index", "checkpoint_index")}) == 1


def _read_database(path: Path) -> tuple[int, str, int, int]:
    """Return the fields of `Disk` from `checkpoint_index` on. Opening writes, so it is copied."""
    with tempfile.TemporaryDirectory() as name:
        with (
            closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as source,
            closing(sqlite3.connect(Path(name, DATABASE_NAME))) as target,
        ):
            source.backup(target)
        with closing(RecordDatabase(Path(name), Path(name, "damaged"), lambda _: None)) as database:
            checkpoint = database.open()
            for _ in database.verify_records(get_first_revision(checkpoint.index + 1)):
                pass
            digest, record_count, failed_lookup_count = hashlib.sha256(checkpoint.state), 0, 0
            for key, value in database.scan(b"", b""):
                digest.update(msgspec.msgpack.encode((key, value)))
                record_count += 1
                failed_lookup_count += database.get(key) != value
    return checkpoint.index, digest.hexdigest(), record_count, failed_lookup_count


def _list_stored_snapshots(node: Node) -> list[str]:
    """Return the snapshot id of each store, or its directory name if the site knows of none."""
    snapshots = get_dataset_status(node.config_path.parents[1], DATASET).snapshots
    ids = {
        StoreKey(DATASET, key, x.fingerprint).directory_name: key for key, x in snapshots.items()
    }
    live_ids = sorted(key for key, snapshot in snapshots.items() if not snapshot.is_retired)

    def list_snapshots() -> list[str]:
        return sorted(ids.get(x.name, x.name) for x in node.config.data_directory.glob("stores/*"))

    with suppress(TimeoutError):
        wait_until(lambda: list_snapshots() == live_ids, STORE_REPAIR_TIMEOUT_S)
    return list_snapshots()


def check_replicas_hold_equal_records(history: History) -> Iterator[str]:
    """A group's replicas end with the same state and records, and a lookup finds each record."""
    disks_by_group = defaultdict(list)
    for disk in history.record.select_events(Disk):
        disks_by_group[disk.group].append(disk)
        if disk.failed_lookup_count:
            yield f"lookups differ from the scan: {disk}"
    for group, disks in disks_by_group.items():
        if len({disk.digest for disk in disks}) > 1:
            yield f"the replicas of {group} differ: {disks}"


def check_stores_match_snapshots(history: History) -> Iterator[str]:
    """Every replica has erased each retired snapshot, and has a store of each other one."""
    for disk in history.record.select_events(Disk):
        published_ids, retired_ids = (
            {action.value for action in history.actions[kind, disk.group]}
            for kind in ("publish", "retire")
        )
        if set(disk.snapshots) != (expected := published_ids - retired_ids):
            yield f"{disk.node} has stores of {disk.snapshots}; expected {sorted(expected)}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cluster_directory", type=Path, metavar="DIR")
    parser.add_argument("--host", required=True, help="this machine, as `cluster init` named it")
    arguments = parser.parse_args()
    nodes = select_nodes(list_nodes(arguments.cluster_directory), None, arguments.host)
    sys.stdout.buffer.write(encode_events(inspect_disks(nodes)))


if __name__ == "__main__":
    main()
