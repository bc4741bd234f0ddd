"""Runs ranges of seeds, with or without an injected bug."""

import re
import traceback
from collections import Counter
from contextlib import nullcontext
from functools import cache
from typing import NamedTuple
from unittest.mock import patch

from stickystats.coordinator.commit import links, publisher
from stickystats.coordinator.commit.scheduling import followers
from stickystats.coordinator.state.admission import open_requests
from stickystats.protocol import seal
from stickystats.site.commit.votes import delegation
from stickystats.site.state.steward import administration
from tests.simulation import analysts
from tests.simulation.fixtures import (
    FORM_VERSION_2_LINEAGES,
    LINEAGES,
    PACKED_QUERIES,
    WORKLOAD_QUERIES,
)
from tests.simulation.injected_bugs import INJECTED_BUGS
from tests.simulation.simulation import Simulation

# With these, a simulated network of a few nearby sites takes the paths of a large, distant one.
SLICE_LIMITS = {"MIN_DELEGATED_LOAD": 0, "SITES_PER_SLICE": 2}
PART_LIMITS = {"SIGNATURES_PER_PART": 4}
SWEEP_LIMITS = {"SWEEP_STEP_REQUESTS": 1}
DELEGATE_SOME_CALLS = {"MAX_UNLOADED_REQUEST_COUNT": 0, "DELEGATION_COST_MS": 0}
DELEGATE_ALL_CALLS = {"MAX_UNLOADED_REQUEST_COUNT": 0, "DELEGATION_COST_MS": -1e9}
COPY_LIMITS = {"LOCAL_ROUND_TRIP_MS": 0}
DOCUMENT_LIMITS = {"PART_BYTES": 150, "MAX_PUBLISHED_BYTES": 300}
# Each boot and each replayed entry derives the same public keys.
MEMOIZED_FUNCTIONS = {"get_member": cache(administration.get_member)}
PACKED_WORKLOAD = list(WORKLOAD_QUERIES)
PACKED_WORKLOAD[::3] = PACKED_QUERIES


class Failure(NamedTuple):
    seed: int
    message: str
    replay_command: str
    traceback: str

    @property
    def kind(self):
        """Return the start of `message`, without the names and numbers that vary between seeds."""
        return re.sub(r"site-[a-e]|\b(ana|ben|cho|s?\d[\d.]*)\b", "_", self.message)[:160]

    def __str__(self):
        return f"seed {self.seed}: {self.message}\n  replay: {self.replay_command}"


def run_seeds(seeds, preset="swarm", bug_name=None):
    """Return the summed coverage counters of the seeds that passed, and the failures."""
    counters, failures = Counter(), []
    with INJECTED_BUGS[bug_name].inject() if bug_name else nullcontext():
        for seed in seeds:
            try:
                delegation_limits = ({}, DELEGATE_SOME_CALLS, DELEGATE_ALL_CALLS)[seed % 3]
                is_swarm = preset == "swarm"
                queries = (
                    PACKED_WORKLOAD if is_swarm and seed % 13 == 1 else analysts.WORKLOAD_QUERIES
                )
                has_parts = is_swarm and seed % 17 < 2
                with (
                    patch.object(analysts, "WORKLOAD_QUERIES", queries),
                    patch.dict(vars(administration), MEMOIZED_FUNCTIONS),
                    patch.dict(vars(publisher), DOCUMENT_LIMITS if has_parts else {}),
                    patch.dict(vars(delegation), delegation_limits),
                    patch.dict(vars(followers), SLICE_LIMITS if seed % 4 == 1 else {}),
                    patch.dict(vars(open_requests), SWEEP_LIMITS if seed % 7 < 3 else {}),
                    patch.dict(vars(seal), PART_LIMITS if seed % 2 else {}),
                    patch.dict(vars(links), COPY_LIMITS if seed % 5 < 3 else {}),
                    patch.dict(LINEAGES, FORM_VERSION_2_LINEAGES if seed % 11 % 2 else {}),
                ):
                    counters.update(Simulation(seed, preset).run())
            except Exception as error:
                command = f"python -m tests.simulation --first {seed} --count 1 --preset {preset}"
                command += f" --inject {bug_name}" if bug_name else ""
                message, trace = f"{type(error).__name__}: {error}", traceback.format_exc()
                failures.append(Failure(seed, message, command, trace))
    return counters, failures


def is_detection(failure, bug_name):
    """Return whether `failure` is a violation of the promise that the injected bug breaks."""
    return bool(re.match(f"Violation: {INJECTED_BUGS[bug_name].promise}", failure.message))


def find_detection(bug_name, seeds):
    """Return the first failure in `seeds` that detects the injected bug, or `None`."""
    for seed in seeds:
        _, failures = run_seeds([seed], INJECTED_BUGS[bug_name].preset, bug_name)
        if failures and is_detection(failures[0], bug_name):
            return failures[0]
    return None
