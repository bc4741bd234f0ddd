"""The model names exactly one payer per draw, and each limit needs all of its conditions."""

from collections import Counter
from contextlib import nullcontext
from decimal import Decimal
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.protocol.messages import DecisionRecord, Policy
from tests.simulation.direct import create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_roster
from tests.simulation.model import charges, coordinator_rollback, outcomes, votes
from tests.simulation.model.site import Change, SiteModel
from tests.simulation.model.state import Model
from tests.simulation.scheduler import Scheduler, Violation

SITE, OTHER_SITE = SITES = ["site-a", "site-b"]
QUERY = PROBE_QUERIES[0]


def expect_violation(pattern, is_expected=True):
    return pytest.raises(Violation, match=pattern) if is_expected else nullcontext()


def create_model():
    model = Model(DATASET, Scheduler(), Counter(), "epsilon", {}, [])
    model.sites = {name: SiteModel(Decimal(1), Policy()) for name in SITES}
    model.record_active_roster(create_roster(SITES))
    return model


def advance_time(model):
    model._scheduler.now_ms += 1


def add_attempt(model, analyst, sites=SITES):
    """Return an attempt on `QUERY` that has every yes vote."""
    model.add_roster(roster := create_roster(sites))
    call = create_prepare(len(model.attempts) + 1, [QUERY], roster)
    attempt = model.record_prepare(replace(call, analyst=analyst))
    attempt.yes_times_ms = dict.fromkeys(sites, model.now_ms)
    model.log.requesters.add((attempt.release_id, analyst))
    return attempt


def decide_attempt(model, attempt):
    """Return its record, as a repair would copy it from `SITE` once that has committed it."""
    fields = (attempt.number, attempt.release_id, b"network", (), attempt.call.analyst)
    record = DecisionRecord(0, len(model.log.decisions) + 1, *fields)
    charges.record_decision(model, attempt.number, record.sort_key)
    return SimpleNamespace(decision=record, snapshots={SITE: "s0"}, network_snapshot_id=b"network")


def charge_site(model, name):
    (draw_id,) = model.draws
    charges.record_site_draw(model, name, draw_id, is_charged=True)


def get_spending(model):
    return [model.get_spending(analyst) / QUERY.epsilon for analyst in ("ben", "cho")]


def test_yes_vote_needs_saved_draws():
    model = create_model()
    attempt = add_attempt(model, "ben")
    with expect_violation("before it saved the draws"):
        votes.record_vote(model, SITE, attempt, None)
    charges.record_site_draw(model, SITE, *model.draws, is_charged=False)
    votes.record_vote(model, SITE, attempt, None)


def test_first_decision_pays_even_if_a_drop_leaves_it_unpublished():
    model = create_model()
    first, second = add_attempt(model, "ben"), add_attempt(model, "cho", [SITE])
    decide_attempt(model, first)
    model.record_active_roster(create_roster([SITE], version=2))
    decide_attempt(model, second)
    assert get_spending(model) == [1, 0]
    request = SimpleNamespace(attempt=first.number)
    outcomes.check_unpublished(model, request, (OTHER_SITE,), {SITE: "s0"})
    with expect_violation("the decided attempt 1 was refused"):
        outcomes.check_withdrawal(model, request, None)


@pytest.mark.parametrize(
    ("is_closed", "expected_spending", "expected_count"), [(True, [1, 0], 1), (False, [0, 1], 0)]
)
def test_lost_records_keep_their_order_and_all_sites_only_behind_a_closed_gate(
    is_closed, expected_spending, expected_count
):
    model = create_model()
    attempts = [add_attempt(model, "ben"), add_attempt(model, "cho")]
    backup = model.log.copy()
    copies = [decide_attempt(model, attempt) for attempt in attempts]
    charge_site(model, SITE)
    coordinator_rollback.roll_back_log(model, backup, 0)
    with expect_violation("the coordinator lacks 1 charges"):
        charges.check_site_is_recorded(model, SITE)
    for copy in reversed(copies):
        coordinator_rollback.record_copy(model, copy, is_closed)
    coordinator_rollback.apply_copies(model, bool, lost_time_epochs={})
    assert get_spending(model) == expected_spending
    assert len(model.get_logged_draws(OTHER_SITE)) == expected_count


@pytest.mark.parametrize(("name", "expected_count"), [(SITE, 1), (OTHER_SITE, 0)])
def test_lost_record_omits_only_a_site_with_lost_time_that_has_not_reported_it(
    name, expected_count
):
    model = create_model()
    attempt, backup = add_attempt(model, "ben"), model.log.copy()
    copy = decide_attempt(model, attempt)
    charge_site(model, SITE)
    coordinator_rollback.roll_back_log(model, backup, 0)
    coordinator_rollback.record_copy(model, copy, is_closed=True)
    coordinator_rollback.apply_copies(model, bool, lost_time_epochs={name: 1})
    assert len(model.get_logged_draws(OTHER_SITE)) == expected_count


@pytest.mark.parametrize("has_conflict", [False, True])
def test_site_charges_an_undecided_attempt_only_for_a_cheating_coordinator(has_conflict):
    model = create_model()
    add_attempt(model, "ben").conflict_sites.add(SITE if has_conflict else OTHER_SITE)
    with expect_violation("of no decided attempt", not has_conflict):
        charge_site(model, SITE)


@pytest.mark.parametrize(
    ("history", "is_accepted"),
    [
        (set(), False),
        ({"site"}, False),
        ({"coordinator"}, False),
        ({"retirement"}, False),
        ({"site", "retirement"}, True),
        ({"site", "coordinator"}, True),
        ({"site", "coordinator", "commit in backup"}, False),
        ({"site", "retirement", "commit in backup"}, False),
        ({"site", "coordinator", "decision in backup"}, False),
    ],
)
def test_decision_lacks_its_document_only_within_the_limits(history, is_accepted):
    model = create_model()
    attempt, backup, site = add_attempt(model, "ben"), model.log.copy(), model.sites[SITE]
    decide_attempt(model, attempt)
    if "decision in backup" in history:
        backup = model.log.copy()
    if "commit in backup" in history:
        attempt.commit_times_ms[SITE] = model.now_ms
    advance_time(model)
    if "site" in history:
        site.record_rollback(model.now_ms, model.now_ms)
    if "coordinator" in history:
        coordinator_rollback.roll_back_log(model, backup, 0)
    if "retirement" in history:
        site.is_retired["s0"].changes.append(Change(True, model.now_ms))
    with expect_violation("has no document", not is_accepted):
        outcomes.check_document_is_impossible(model, attempt.release_id)
