"""A site whose exports are on machines that fail. `exports.VoteChecker` checks every vote."""

import pytest

from stickystats.site.commit.sources import probes
from stickystats.site.commit.sources.drift import DriftConfirmation
from stickystats.site.commit.sources.probes import Probe
from tests.simulation.runner import run_seeds

PRESET = "source_outages"


def ignore_drift_of_down_hosts(self, watch, number, find_drift=DriftConfirmation._find_drift):
    is_drifted = find_drift(self, watch, number)
    hosts = watch.holders.drifted_hosts
    return is_drifted and not all(watch.get_probe(host).is_down(number) for host in hosts)


def is_silent_or_failing(self, batch_number=0, is_silent=Probe.is_silent):
    return bool(self.error) or is_silent(self, batch_number)


INJECTED_BUGS = {
    "answers, and has not found": (Probe, "is_silent", is_silent_or_failing),
    "was silent for only": (probes, "DOWN_TIMEOUT_MS", 500),
    "the policy requires a check": (DriftConfirmation, "_can_use_store", lambda *_: True),
    "is not logged": (DriftConfirmation, "_record_skips", lambda *_: None),
    "last reported a change": (DriftConfirmation, "_find_drift", ignore_drift_of_down_hosts),
}


def test_hosts_are_skipped_only_as_documented():
    counters, failures = run_seeds(range(10), PRESET)
    assert not failures, "\n".join(map(str, failures))
    assert counters["source replaced by store"] and counters["source replaced by export"]
    assert counters["source skip ended"] and counters["refusal: data_drift"]


@pytest.mark.parametrize("expected_message", INJECTED_BUGS)
def test_injected_bug_is_detected(monkeypatch, expected_message):
    monkeypatch.setattr(*INJECTED_BUGS[expected_message])
    failures = (failure for seed in range(100) for failure in run_seeds([seed], PRESET)[1])
    assert any(expected_message in failure.message for failure in failures)
