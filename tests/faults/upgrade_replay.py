"""Applies the logs of an earlier version's simulator with this version, and compares the results.

    python -m tests.faults.upgrade_replay OLD_CHECKOUT

After an upgrade, each replica applies its log again from its own checkpoint. So an old entry must
write the same records in both versions, and every checkpoint must migrate to the same state, or the
replicas diverge. The native modules of OLD_CHECKOUT are built in place. The exit status is 1 if
anything differs.
"""

import argparse
import lzma
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec

from stickystats.protocol.messages import COORDINATOR_GROUP
from stickystats.versions import BASE_PROTOCOL_VERSION
from tests.simulation.replay import Replayer

FIRST_ROLLING_STATE_FORMAT = 3  # That of version 0.7.0.
# Runs in the old checkout. It prints each group's commands, with the records that each wrote and
# the state after it.
RECORD_SCRIPT = """
import sys, msgspec
from tests.simulation.profile import PRESETS
from tests.simulation.simulation import Simulation
logs, presets = [], [name for name in PRESETS if "wan" not in name]
for seed in range(*map(int, sys.argv[1:])):
    (world := Simulation(seed, presets[seed % len(presets)])).run()
    for group in (world.coordinator, *world.sites.values()):
        entries = [x for x in group.history.entries if isinstance(x.entry.payload, bytes)]
        entries = [(x.entry.payload, dict(x.writes), x.state) for x in entries]
        logs.append((seed, group.name, entries))
sys.stdout.buffer.write(msgspec.msgpack.encode(logs))
"""


def compare_log(name: str, entries: list, checkpoint_count: int = 6) -> Iterator[tuple[str, str]]:
    """Yield the kind and a description of each difference."""
    states, records = [], []
    step = len(entries) // checkpoint_count + 1
    for start in (len(entries), *range(0, len(entries), step)):
        replayer = Replayer(name, BASE_PROTOCOL_VERSION)
        for _, old_writes, _ in entries[:start]:
            replayer.records.update(old_writes)
        replayer.migration.restore(entries[start - 1][2] if start else None)
        expected = dict(replayer.records)
        for index, (command, old_writes, old_state) in enumerate(entries[start:], start):
            expected |= old_writes
            for key in old_writes | dict(replayer.apply_command(command)):
                if (new := replayer.records.get(key)) != (old := expected.get(key)):
                    yield f"record {key[:1]}", f"entry {index}: {old!r:.300} became {new!r:.300}"
            is_frozen = replayer.migration.is_pending  # False before the genesis.
            if not start and is_frozen and old_state[0] >= FIRST_ROLLING_STATE_FORMAT:
                yield from _compare_states(index, old_state, replayer.migration.serialize())
        replayer.migrate()
        if name != COORDINATOR_GROUP and not any(
            b'"source_hosts"' in state for *_, state in entries
        ):
            # Checkpoints up to 0.3.0 lack this field, and their entries equal those of 0.4.0, which
            # fill it. No entry's result depends on it, and new source reports supersede it.
            for dataset in replayer.application.machine.state.datasets.values():
                dataset.source_hosts = {}
        states.append(msgspec.json.decode(replayer.application.serialize()[1:]))
        records.append(replayer.records)
        if records[-1] != records[0]:
            yield "migrated records", f"they differ after a replay from entry {start}"
        for path, old, new in _compare_values("state", states[0], states[-1]):
            yield path, f"{old!r:.300} is {new!r:.300} after a replay from entry {start}"


def _compare_states(index: int, old: bytes, new: bytes) -> Iterator[tuple[str, str]]:
    """One replica can start from the old checkpoint, and another replay up to it."""
    if old[0] != new[0]:
        yield "state format", f"entry {index}: {old[0]} became {new[0]}"
    elif old != new:
        states = (msgspec.json.decode(item[1:]) for item in (old, new))
        for path, old_value, new_value in _compare_values("state", *states):
            yield path, f"entry {index}: {old_value!r:.300} became {new_value!r:.300}"


def _compare_values(path: str, old: object, new: object) -> Iterator[tuple[str, object, object]]:
    # Every struct with fields in another order is a request. The order of a dict matters.
    is_dict = isinstance(old, dict) and isinstance(new, dict)
    if is_dict and (old.keys() == new.keys() if "requesters" in old else list(old) == list(new)):
        for key in old:
            yield from _compare_values(f"{path}.{key}", old[key], new[key])
    elif msgspec.json.encode(old) != msgspec.json.encode(new):
        yield path, old, new


def main() -> bool:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("old_checkout", type=Path)
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--count", type=int, default=300, help="the number of seeds")
    parser.add_argument("--output", type=Path, help="save the logs, for `tests/compatibility`")
    arguments = parser.parse_args()
    seed_range = (arguments.first, arguments.first + arguments.count)
    encoded = subprocess.check_output(
        [sys.executable, "-B", "-c", RECORD_SCRIPT, *map(str, seed_range)],
        cwd=arguments.old_checkout,
        env=os.environ | {"PYTHONPATH": "src"},
    )
    if arguments.output:
        arguments.output.write_bytes(lzma.compress(encoded))
    logs, counts = msgspec.msgpack.decode(encoded), Counter()
    for seed, name, entries in logs:
        for kind, description in compare_log(name, entries):
            counts[key := f"{name.partition('-')[0]} {kind}"] += 1
            if counts[key] == 1:
                print(f"seed {seed}, {name}, {kind}: {description}")
    entry_count = sum(len(entries) for *_, entries in logs)
    print(f"{entry_count} entries; {counts.total()} differences, of {len(counts)} kinds")
    return not counts


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
