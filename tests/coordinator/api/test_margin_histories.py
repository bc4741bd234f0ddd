"""Random requests with margins stay repeatable through rotations, drops and returns."""

import json
import random

import pytest

from stickystats.coordinator.api.endpoints.saved_releases import create_request_job
from stickystats.coordinator.state.archive import Archive
from stickystats.query.events.vocabulary import get_unavailable_vocabulary
from tests.coordinator.api.test_margins_after_drops import COSTS, publish_counts
from tests.support.coordinator_log import SITES, CoordinatorLog, build_admit_command

ACCURACIES = [{"margin": 30}, {"margin": 30}, *({"rho": cost} for cost in COSTS.values())]


@pytest.mark.parametrize("has_mixed_records", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_each_body_keeps_its_release_at_no_cost(seed, has_mixed_records, monkeypatch):
    if not has_mixed_records:
        monkeypatch.setattr(Archive, "put_mixed_counts", lambda *_: None)
    log, generator, requests = CoordinatorLog(), random.Random(seed), []
    for step in range(40):
        if (action := generator.random()) < 0.15:
            log.change_roster(SITES[: generator.randint(1, 3)])
            log.finish_roster_change()
        elif action < 0.2:
            log.rotate_snapshot(generator.choice(SITES), f"s{step + 1}")
        else:
            ages = generator.sample(range(3), generator.randint(1, 3))
            statistics = [{"where": f"age > {age}"} | generator.choice(ACCURACIES) for age in ages]
            pin = log.dataset.network_snapshot_id.hex()
            requests.append((statistics, pin, publish_counts(log, *statistics)[0]))
    accounts = log.dataset.accounts
    for statistics, pin, release_id in requests:
        assert publish_counts(log, *statistics, snapshot=pin) == (release_id, 0)
        number = log.machine.get_release(release_id).number
        body = json.loads(create_request_job(log.machine, number, get_unavailable_vocabulary)())
        assert log.submit_command(build_admit_command(log, body)).release_id == release_id
    assert log.dataset.accounts == accounts
