"""The index of saved releases by question."""

from stickystats.coordinator.state.admission.question_index import MAX_ANSWERS, get_question_key
from tests.support.coordinator_log import DATASET, CoordinatorLog, build_admit_command
from tests.support.frozen_log import FrozenLog


def build_body(costs):
    statistics = [
        {"kind": "count", "where": where, "rho": cost}
        for where, cost in zip(("TRUE", "FALSE"), costs, strict=True)
    ]
    return {"dataset": DATASET, "statistics": statistics}


def publish_costs(log, *costs):
    release_id = log.submit_command(build_admit_command(log, build_body(costs))).release_id
    log.decide_release(release_id)
    log.publish_release(release_id)
    return release_id


def list_answer_ids(log):
    definitions = build_admit_command(log, build_body((7, 7))).definitions
    key = get_question_key(log.dataset.network_snapshot_id, definitions)
    return [answer.release_id for answer in log.machine.archive.list_answers(key)]


def test_less_precise_answers_do_not_displace_a_precise_one():
    log = CoordinatorLog()
    publish_costs(log, 1, 1)
    precise_id = publish_costs(log, 100, 100)
    for cost in range(2, 2 * MAX_ANSWERS):
        publish_costs(log, cost, 100)
    assert list_answer_ids(log) == [precise_id]


def test_only_the_newest_incomparable_answers_are_kept():
    log = CoordinatorLog()
    release_ids = [publish_costs(log, cost, 100 - cost) for cost in range(1, 2 * MAX_ANSWERS)]
    assert list_answer_ids(log) == release_ids[-MAX_ANSWERS:]


def test_upgrade_indexes_the_releases_of_earlier_versions():
    log = FrozenLog(rules_version=1)
    precise_id = publish_costs(log, 2, 2)
    publish_costs(log, 1, 1)
    assert not any(key.startswith(b"a") for key in log.records)
    log.start_incarnation()
    log.finish_sweeps()
    assert list_answer_ids(log) == [precise_id]
