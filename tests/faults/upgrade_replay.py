"""Applies the logs of an earlier version's simulator with this version, and compares the results.

    python -m tests.faults.upgrade_replay OLD_CHECKOUT

After an upgrade, each replica applies its log again from its own checkpoint. So an old entry must
write the same records in both versions, and every checkpoint must lead to the same state, or the
replicas diverge. The native modules of OLD_CHECKOUT are built in place. The exit status is 1 if
anything differs.

With `--preset`, this version's simulator writes the logs, under the previous protocol version, and
the earlier version applies them, as a follower in a mixed group does.
"""

import argparse
import lzma
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import msgspec

from stickystats.coordinator.state.numbering import create_incarnation_entry
from stickystats.protocol.messages import COORDINATOR_GROUP, encode
from stickystats.versions import MAX_PROTOCOL_VERSION, RULES_VERSION
from tests.simulation import hosts
from tests.simulation.replay import Replayer
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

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
APPLY_SCRIPT = """
import sys, msgspec
from tests.simulation.replay import Replayer
logs = msgspec.msgpack.decode(sys.stdin.buffer.read())
for _, name, entries in logs:
    apply, application = (replayer := Replayer(name)).apply_command, replayer.application
    entries[:] = [(x, dict(apply(x)), application.serialize()) for x in entries]
sys.stdout.buffer.write(msgspec.msgpack.encode(logs))
"""


def record_commands(seeds: range, presets: list[str]) -> bytes:
    logs = []
    for seed in seeds:
        with patch.object(hosts, "MAX_PROTOCOL_VERSION", MAX_PROTOCOL_VERSION - 1):
            world = Simulation(seed, presets[seed % len(presets)])
            with suppress(Violation):  # Some promises need the latest rules.
                world.run()
        for group in (world.coordinator, *world.sites.values()):
            payloads = [item.entry.payload for item in group.history.entries]
            logs.append((seed, group.name, [item for item in payloads if isinstance(item, bytes)]))
    return encode(logs)


def compare_log(name: str, entries: list, checkpoint_count: int = 6) -> Iterator[tuple[str, str]]:
    """Yield the kind and a description of each difference."""
    states = []
    step = len(entries) // checkpoint_count + 1
    for start in (len(entries), *range(0, len(entries), step)):
        replayer = Replayer(name)
        for _, old_writes, _ in entries[:start]:
            replayer.records.update(old_writes)
        replayer.application.restore(entries[start - 1][2] if start else None)
        expected = dict(replayer.records)
        for index, (command, old_writes, old_state) in enumerate(entries[start:], start):
            expected |= old_writes
            for key in old_writes | dict(replayer.apply_command(command)):
                if (new := replayer.records.get(key)) != (old := expected.get(key)):
                    yield f"record {key[:1]}", f"entry {index}: {old!r:.300} became {new!r:.300}"
            if not start and old_state[0] >= FIRST_ROLLING_STATE_FORMAT:
                yield from _compare_states(index, old_state, replayer.application.serialize())
        if name == COORDINATOR_GROUP:
            term = replayer.application.machine.state.incarnation_term + 1
            replayer.apply_command(encode(create_incarnation_entry(term, 0, b"", RULES_VERSION)))
        elif not any(b'"source_hosts"' in state for *_, state in entries):
            # Checkpoints up to 0.3.0 lack this field, and their entries equal those of 0.4.0, which
            # fill it. No entry's result depends on it, and new source reports supersede it.
            for dataset in replayer.application.machine.state.datasets.values():
                dataset.source_hosts = {}
        states.append(msgspec.json.decode(replayer.application.serialize()[1:]))
        for path, old, new in _compare_values("state", states[0], states[-1]):
            yield path, f"{old!r:.300} is {new!r:.300} after a replay from entry {start}"


def _compare_states(index: int, old: bytes, new: bytes) -> Iterator[tuple[str, str]]:
    """Replicas of both versions share a group, and copy each other's checkpoints."""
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
    parser.add_argument("--preset", nargs="+", help="of this version's simulator")
    arguments = parser.parse_args()
    seed_range = (arguments.first, arguments.first + arguments.count)
    script = APPLY_SCRIPT if arguments.preset else RECORD_SCRIPT
    encoded = subprocess.check_output(
        [sys.executable, "-B", "-c", script, *map(str, seed_range)],
        input=record_commands(range(*seed_range), arguments.preset) if arguments.preset else b"",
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
