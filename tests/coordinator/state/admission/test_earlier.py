"""A refusal names the newest saved answer to the same statistics."""

import pytest

from tests.support.coordinator_log import SITES, CoordinatorLog
from tests.support.frozen_log import FrozenLog

REPORT = ["total", "detail"]


@pytest.fixture(params=[0, 1, None], ids=["0.5.0", "0.6.0", "this version"])
def log(request):
    return CoordinatorLog() if request.param is None else FrozenLog(request.param)


def find_earlier_id(log):
    log.start_incarnation()
    log.finish_sweeps()
    log.create_analyst("ada", "0")
    earlier = log.admit_names(REPORT, "ada").refusal.earlier
    return earlier and earlier[0]


def test_answer_is_found_after_many_later_charges_of_its_first_statistic(log):
    for index in range(100):
        release_id = log.admit_names(REPORT if index < 2 else REPORT[:1]).release_id
        log.publish_release(release_id)
        log.rotate_snapshot("site-a", f"s{index + 1}")
        if index == 1:
            expected = release_id
    assert find_earlier_id(log) == expected


def test_answer_is_found_if_its_first_statistic_was_charged_before_a_drop(log):
    log.publish_release(log.admit_names(REPORT[:1]).release_id)
    log.change_roster(SITES[:2])
    log.publish_release(expected := log.admit_names(REPORT).release_id)
    log.rotate_snapshot("site-a", "s1")
    assert find_earlier_id(log) == expected
