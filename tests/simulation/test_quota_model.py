"""The model names exactly one payer when a rollback has lost the first decision on a draw."""

import dataclasses
from collections import Counter
from decimal import Decimal

import pytest
from msgspec.structs import replace
from tests.simulation.quota_model import get_quota_bounds, list_possible_payers
from tests.simulation.site_model import SiteModel

from stickystats.protocol.messages import Policy
from tests.simulation.attempt_calls import Committed
from tests.simulation.direct import create_prepare
from tests.simulation.fixtures import PROBE_QUERIES, create_roster
from tests.simulation.model import AttemptModel, Model
from tests.simulation.runner import run_seeds
from tests.simulation.scheduler import Scheduler

SITE, QUERY = "site-a", PROBE_QUERIES[0]


def create_model(scheduler):
    """Return a model in which `SITE` has voted yes on ben's attempt 0 and cho's attempt 1."""
    model, roster = Model(scheduler, Counter(), "epsilon", {}), create_roster([SITE])
    model.sites[SITE] = SiteModel(scheduler, "epsilon", Decimal(1), Policy())
    model.record_active_roster(roster)
    for number, analyst in enumerate(["ben", "cho"]):
        call = replace(create_prepare(number, [QUERY]), analyst=analyst)
        model.attempts[number] = AttemptModel(call, {SITE: "s0"}, 0, roster)
        model.attempts[number].votes[True].add(SITE)
    return model


def create_model_with_later_decision(is_refunded):
    """Return the model and a backup from between the decisions of attempts 0 and 1."""
    model = create_model(Scheduler())
    model.check_decision(0)
    backup = model.save_log_state()
    if is_refunded:
        model.attempts[0].outcomes[SITE] = False
    model.check_decision(1)
    return model, backup


def assert_only_payer(model, payer):
    for analyst in ("ben", "cho", "dee"):
        expected = QUERY.epsilon * (analyst == payer)
        assert get_quota_bounds(model, analyst) == (expected, expected)


@pytest.mark.parametrize(
    ("lost_decisions", "has_commit", "is_site_rolled_back", "new_decisions", "expected_payer"),
    [
        ([0], False, False, [1, 0], "cho"),
        ([0], True, True, [1, 0], "cho"),
        ([0], True, False, [1, 0], "ben"),
        ([0, 1], False, True, [0], "ben"),
        ([0, 1], False, True, [1, 0], "cho"),
    ],
)
def test_new_log_orders_the_decisions_unless_a_site_has_the_lost_commit(
    lost_decisions, has_commit, is_site_rolled_back, new_decisions, expected_payer
):
    model = create_model(scheduler := Scheduler())
    backup = model.save_log_state()
    scheduler.now_ms = 1
    for number in lost_decisions:
        model.check_decision(number)
    if has_commit:
        model.attempts[0].commit_times_ms[SITE] = scheduler.now_ms
    model.roll_back_log_state(*backup)
    if is_site_rolled_back:
        model.roll_back_site(SITE, 0)
    for number in new_decisions:
        model.check_decision(number)
    for attempt in model.attempts.values():
        attempt.published_sites.add(SITE)
    model.check_charges(SITE, model.attempts[0].get_draws(SITE))
    assert_only_payer(model, expected_payer)


@pytest.mark.parametrize("missing_condition", [None, "conflict", "decision", "commit", "rollback"])
def test_later_attempt_may_pay_only_for_a_lost_conflicting_commit(missing_condition):
    model = create_model(Scheduler())
    backup, draws = model.save_log_state(), model.attempts[0].get_draws(SITE)
    if missing_condition == "conflict":
        model.check_decision(0)
    else:
        model.record_conflict(SITE, 0)
    model.check_charges(SITE, draws)
    if missing_condition != "decision":
        model.check_decision(1)
    if missing_condition != "commit":
        model.attempts[1].commit_sites.add(SITE)
    if missing_condition != "rollback":
        model.roll_back_log_state(*backup)
        model.check_charges(SITE, draws)
    assert get_quota_bounds(model, "cho") == (0, 0 if missing_condition else QUERY.epsilon)


@pytest.mark.parametrize("missing_condition", [None, "refund", "commit", "rollback"])
def test_later_attempt_may_pay_only_if_the_site_had_refunded_the_reopened_one(missing_condition):
    model, backup = create_model_with_later_decision(is_refunded=missing_condition != "refund")
    if missing_condition != "commit":
        model.attempts[1].commit_times_ms[SITE] = 0
    if missing_condition != "rollback":
        model.roll_back_log_state(*backup)
    model.attempts[0].published_sites.add(SITE)  # By a successor.
    model.check_charges(SITE, model.attempts[0].get_draws(SITE))
    assert get_quota_bounds(model, "cho") == (0, 0 if missing_condition else QUERY.epsilon)


@pytest.mark.parametrize("missing_condition", [None, "refund", "commit", "lost decision"])
def test_later_attempt_may_pay_if_its_commit_arrives_after_the_rollback(missing_condition):
    model, backup = create_model_with_later_decision(is_refunded=missing_condition != "refund")
    if missing_condition == "lost decision":
        backup = model.save_log_state()
    model.roll_back_log_state(*backup)
    if missing_condition != "commit":
        model.check_reply(SITE, Committed(1, b""))
    model.attempts[0].published_sites.add(SITE)  # By a successor.
    model.check_charges(SITE, model.attempts[0].get_draws(SITE))
    assert get_quota_bounds(model, "cho") == (0, 0 if missing_condition else QUERY.epsilon)


@pytest.mark.parametrize(
    "missing_condition", [None, "unsigned", "first", "rollback", "repair", "lost decision"]
)
def test_repair_may_charge_the_analyst_of_an_unsigned_first_commit(missing_condition):
    """Ben's attempt is decided first, and a cheating coordinator makes the site commit cho's."""
    model = create_model(Scheduler())
    backup, draws = model.save_log_state(), model.attempts[0].get_draws(SITE)
    model.check_decision(0)
    if missing_condition == "lost decision":
        backup = model.save_log_state()
    model.record_conflict(SITE, 1)
    model.check_decision(1)
    for number in (0, 1) if missing_condition == "first" else (1, 0):
        model.record_commit(SITE, number, number == 0 or missing_condition == "unsigned")
    if missing_condition != "rollback":
        model.roll_back_log_state(*backup)
    if missing_condition != "repair":
        model.recovered_ids.add(model.attempts[1].call.release_id)
    model.attempts[0].published_sites.add(SITE)
    model.sites[SITE].charging_attempts = dict.fromkeys(draws, model.attempts[0])
    model.check_charges(SITE, draws)
    expected = {"ben"} if missing_condition else {"cho"}
    assert list_possible_payers(model, SITE, *draws) == expected


@pytest.mark.parametrize("missing_condition", [None, "proof", "site rollback"])
def test_proved_commit_may_pay_only_for_a_charge_that_both_sides_lost(missing_condition):
    """Ben's release is published, and cho's attempt is then decided at no cost."""
    model = create_model(Scheduler())
    backup, draws = model.save_log_state(), model.attempts[0].get_draws(SITE)
    model.check_decision(0)
    model.attempts[0].published_sites.add(SITE)
    model.sites[SITE].first_sent_ms = dict.fromkeys(draws, 0)
    model.check_charges(SITE, draws)
    model.check_decision(1)
    if missing_condition != "site rollback":
        model.roll_back_site(SITE, 0)
    model.roll_back_log_state(*backup)
    if missing_condition != "proof":
        model.check_inherited_decision(1, ())
    expected = {"ben"} if missing_condition else {"ben", "cho"}
    assert list_possible_payers(model, SITE, *draws) == expected


@pytest.mark.parametrize("is_late", [False, True])
def test_entry_that_follows_a_drop_does_not_end_the_first_decision(is_late):
    model = create_model(Scheduler())
    model.check_decision(0)
    model.closed_numbers.add(0)
    if is_late:
        model.late_numbers.add(0)
    model.check_decision(1)
    model.record_published_payers(model.attempts[1])
    model.check_charges(SITE, model.attempts[1].get_draws(SITE))
    assert_only_payer(model, "ben" if is_late else "cho")


@pytest.mark.parametrize("has_first_ended", [False, True])
def test_published_draw_has_exactly_one_payer(has_first_ended):
    """Ben's attempt is decided first, cho's second, and that of dee third, which is published."""
    model = create_model(Scheduler())
    call = replace(create_prepare(2, [QUERY]), analyst="dee")
    model.attempts[2] = dataclasses.replace(model.attempts[1], call=call, earlier_numbers=set())
    for number in range(3):
        model.check_decision(number)
    if has_first_ended:
        model.closed_numbers.add(0)
    model.record_published_payers(model.attempts[2])
    model.check_charges(SITE, model.attempts[2].get_draws(SITE))
    assert_only_payer(model, "dee" if has_first_ended else "ben")


@pytest.mark.parametrize("seed", [66003102, 66008577])
def test_quota_is_exact_after_an_abandonment_and_a_site_rollback(seed):
    assert not run_seeds([seed], "outages_with_restore")[1]
