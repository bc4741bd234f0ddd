"""Saves every group's committed state at moments of simulator runs, as a crash would leave it.

    PYTHONPATH=src:. python -P THIS_FILE OUTPUT FIRST_SEED SEED_COUNT [MAX]

Run it in a checkout of version 0.8.0. MAX limits the number of saved networks per set of features.
"""

import lzma
import sys
from collections import Counter
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import msgspec

from stickystats.coordinator.state.admission import open_requests
from stickystats.coordinator.state.archive import RELEASE_PREFIX, Saved
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.protocol.state_format import decode_state
from stickystats.site.state.model import SiteState
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import Simulation

PRESETS = (
    *("quotas", "cancellations", "drops", "pooled_drops", "replacements", "outages"),
    *("schemas", "rollback", "doubts", "dropped_doubts", "lost_votes", "reboots_with_drops"),
    *("coordinator_rollback", "coordinator_restores", "lost_quotas", "repairs_with_drops"),
    *(
        "rosters",
        "membership",
        "pooled_rosters",
        "reboots_with_drops_and_rollback",
        "pooled_outages",
        "duplicates",
    ),
)
SAMPLE_INTERVAL_MS = 2


def list_features(state, site_states):
    datasets = [dataset for site in site_states for dataset in site.datasets.values()]
    committed_numbers = {
        number
        for it in datasets
        for number, item in it.attempts.items()
        if item.state == "committed"
    }
    requests = state.requests.values()
    features = {
        "waiting": any(not request.attempt for request in requests),
        "undecided": any(request.attempt and not request.is_decided for request in requests),
        "decided": any(request.is_decided for request in requests),
        "partly committed": any(request.attempt in committed_numbers for request in requests),
        "withdrawn": any(request.withdrawal for request in requests),
        "superseded": any(request.supersedes for request in requests),
        "superseding": any(item.supersession_sweep for item in state.datasets.values()),
        "held drop": any(dataset.is_draining for dataset in state.datasets.values()),
        "unsettled": any(site.unsettled_attempts for site in state.sites.values()),
        "in doubt": any(dataset.in_doubt_draws for dataset in datasets),
        "stopped site": any(site.missing_position for site in site_states),
        "closed gate": not all(dataset.is_open for dataset in state.datasets.values()),
    }
    return tuple(name for name, is_present in features.items() if is_present)


def sample_networks(world, networks):
    """Keep the first moment with each set of features."""
    entry_counts = None
    while True:
        yield SAMPLE_INTERVAL_MS
        histories = {group.name: group.history.entries for group in world.groups}
        previous_counts, entry_counts = entry_counts, list(map(len, histories.values()))
        if previous_counts == entry_counts:
            continue
        # Until a leader has logged it, only the term or a marker file shows a restore.
        if not world.is_faulty or any(
            it.rollback_count and not it.get_leader() for it in world.groups
        ):
            continue
        state, *site_states = (
            decode_state(entries[-1].state, SiteState if index else CoordinatorState)
            for index, entries in enumerate(histories.values())
            if entries
        )
        features = list_features(state, site_states)
        if all(histories.values()) and features and features not in networks:
            groups = {
                group.name: (
                    entries[-1].state,
                    group.history.get_records(len(entries)),
                    entries[-1].entry.term,
                )
                for group, entries in zip(world.groups, histories.values(), strict=True)
            }
            rolled_back = [group.name for group in world.groups if group.rollback_count]
            networks[features] = {"groups": groups, "rolled_back": rolled_back}


def list_documents(world):
    machine = world.coordinator.get_leader().application.machine
    release_ids = [key[1:] for key, _ in machine.archive.records.scan(RELEASE_PREFIX)]
    releases = {release_id: machine.get_release(release_id) for release_id in release_ids}
    return {
        release_id: machine.archive.get_document(release)
        for release_id, release in releases.items()
        if isinstance(release, Saved)
    }


def record_networks(seeds, max_count):
    counts = Counter()
    for seed in seeds:
        world, networks = Simulation(seed, preset := PRESETS[seed % len(PRESETS)]), {}
        if world.profile.conflict_rate:  # A cheating coordinator leaves unequal ledgers.
            continue
        world.scheduler.start_task(sample_networks(world, networks))
        with suppress(Violation), patch.object(open_requests, "SWEEP_STEP_REQUESTS", 1):
            world.run()
            for features, network in networks.items():
                counts[features] += 1
                if counts[features] <= max_count:
                    name = f"{preset} {seed}: {', '.join(features)}"
                    yield network | {"name": name, "documents": world.final_documents}


if __name__ == "__main__":
    audit_ledgers = Simulation._audit_ledgers

    def audit_and_read_documents(world):
        audit_ledgers(world)
        world.final_documents = list_documents(world)

    Simulation._audit_ledgers = audit_and_read_documents
    first_seed, seed_count, max_count = (*map(int, sys.argv[2:]), sys.maxsize)[:3]
    networks = list(record_networks(range(first_seed, first_seed + seed_count), max_count))
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(networks)))
    print(
        len(networks), Counter(x for it in networks for x in it["name"].split(": ")[1].split(", "))
    )
