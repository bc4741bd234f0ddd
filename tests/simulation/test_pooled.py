"""Pooled output: what a cheating coordinator cannot get from honest sites, and simulated runs."""

import re
from itertools import combinations, count, permutations

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.protocol.masks import Masker
from stickystats.protocol.messages import Policy
from stickystats.protocol.roster import get_roster_id
from stickystats.query.identity import get_network_snapshot_id, get_statistic_id
from stickystats.query.statistics.pooled import PooledMechanism
from stickystats.site.state import commands
from stickystats.site.state.steward.policy_update import restore_policy
from tests.simulation import fixtures
from tests.simulation.attacks import decrypt_reply
from tests.simulation.attempt_calls import Commit
from tests.simulation.direct import ROSTER, SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, WORKLOAD_QUERIES
from tests.simulation.runner import run_seeds
from tests.simulation.test_cheating_coordinator import ACCOMPLICE, commit_attempt, get_refusal

COUNT = WORKLOAD_QUERIES[0]  # It costs rho 0.005.
_attempt_numbers = count(1)


def set_max_colluding(site, number):
    site.submit(commands.UpdatePolicy(DATASET, pooled_max_colluding=number))


def create_site(name="site-a", total="1"):
    site = HonestSite(name, total, "rho")
    set_max_colluding(site, 1)
    return site


def define_count(max_colluding=1, roster=ROSTER, snapshots=None, **changes):
    snapshots = snapshots or ["s0"] * len(roster.members)
    network_id = get_network_snapshot_id(get_roster_id(roster), roster.lineage, snapshots)
    mechanism = PooledMechanism(network_id.hex(), len(snapshots), max_colluding)
    return fixtures.create_pooled_query(COUNT, replace(mechanism, **changes)).definition


def create_call(max_colluding=1, roster=ROSTER, snapshots=None, **options):
    definition = define_count(max_colluding, roster, snapshots)
    return create_prepare(next(_attempt_numbers), [definition], roster, snapshots, **options)


def pin_roster(site, site_names):
    roster = fixtures.create_roster(site_names, version=2)
    site.submit(commands.PinRoster(DATASET, roster))
    return roster


def test_site_adds_at_least_the_noise_that_its_steward_demands():
    site = HonestSite("site-a", "1", "rho")
    assert "has not allowed" in get_refusal(site, create_call(2)).detail
    set_max_colluding(site, 1)
    site.restart()
    assert "requires 1" in get_refusal(site, create_call(0)).detail
    assert site.get_account() == ("0", "0")
    for max_colluding in (1, 2, 1):
        commit_attempt(site, create_call(max_colluding))
    assert site.get_account() == ("0.01", "0")
    set_max_colluding(site, "none")
    assert "has not allowed" in get_refusal(site, create_call(1)).detail


@pytest.mark.parametrize(
    "definitions",
    [
        [define_count(site_count=1000)],
        [define_count(snapshots=["s0", "s0", "other"])],
        [define_count(), define_count(0)],
        [COUNT.definition, define_count(0)],
        [b" " + define_count(0)],
        [define_count(2).partition(b"}")[0] + b"}," + define_count(0)[1:]],
    ],
    ids=[
        "inflated site count",
        "other snapshot",
        "weaker second",
        "hidden behind per-site",
        "leading space",
        "duplicate field",
    ],
)
def test_mechanism_must_be_that_of_the_release(definitions):
    site = create_site()
    assert re.search("pooled|canonical", get_refusal(site, create_prepare(1, definitions)).detail)
    assert site.get_account() == ("0", "0")


def test_each_claimed_rotation_of_another_site_is_charged():
    site = create_site(total="0.01")
    for snapshot in ("s0", "invented"):
        commit_attempt(site, create_call(snapshots=["s0", "s0", snapshot]))
    assert get_refusal(site, create_call(snapshots=["s0", "s0", "s3"])).code == "budget_exceeded"


def test_smaller_roster_cannot_reuse_the_draw():
    site = create_site(total="0.005")
    commit_attempt(site, first := create_call())
    roster = pin_roster(site, SITE_NAMES[:2])
    assert get_refusal(site, create_call(roster=roster)).code == "budget_exceeded"
    reuse = create_prepare(next(_attempt_numbers), first.definitions, roster)
    assert "names snapshot" in get_refusal(site, reuse).detail


def test_added_sites_count_as_colluding():
    site = create_site()
    roster = pin_roster(site, [*SITE_NAMES, "site-x", "site-y", "site-z"])
    assert "requires 4" in get_refusal(site, create_call(3, roster)).detail
    assert get_refusal(site, create_call(4, roster)) is None
    set_max_colluding(site, 1)
    assert get_refusal(site, create_call(1, roster)) is None


def test_yes_vote_survives_a_later_change_of_the_setting():
    site, call = create_site(), create_call()
    assert get_refusal(site, call) is None
    set_max_colluding(site, "none")
    site.send_calls(Commit(DATASET, call.attempt))
    assert site.get_account() == ("0.005", "0")


def get_residual_mask(site, call):
    """Return what still hides a site's noisy count once the accomplice has removed its own mask."""
    (definition,) = call.definitions
    commit_attempt(site, call)
    masked = site.application.machine.ledger.read_values(
        site.dataset.attempts[call.attempt].draw_ids
    )
    masker = Masker(ROSTER, fixtures.get_site_keys(ACCOMPLICE))
    cipher = masker._subtracted_ciphers[SITE_NAMES.index(site.name)]
    known_mask = cipher.encrypt(get_statistic_id(definition), bytes(8), None)[:8]
    noisy = fixtures.get_expected_values(site.name, "s0", definition)
    return int(np.subtract.reduce(np.frombuffer(masked + known_mask + noisy, "<i8")))


def test_masks_cancel_only_if_the_honest_sites_get_the_same_mechanism():
    variants = [{}, {"max_colluding": 2}, {"snapshots": ["s0", "s0", "invented"]}]
    first, second = (
        [get_residual_mask(site, create_call(**variant)) for variant in variants]
        for site in map(create_site, SITE_NAMES[:2])
    )
    assert first == [-mask for mask in second]
    assert all(abs(mask - other) > 2**40 for mask, other in combinations(first, 2))


def test_regrouped_batches_reveal_the_same_draws_at_no_charge():
    calls = [create_call(1), create_call(2), create_prepare(next(_attempt_numbers), [COUNT])]
    sites = [create_site(name) for name in SITE_NAMES]
    assert not any(get_refusal(site, call) for site in sites for call in calls)
    for batch in permutations(calls, 2):
        commit = messages.Commit(DATASET, tuple(call.attempt for call in batch))
        replies = {site.name: site.send_calls(commit)[0].sealed for site in sites}
        release_ids = [call.release_id for call in batch]
        assert decrypt_reply(SITE_NAMES, release_ids, "site-a", replies) == [
            fixtures.get_expected_draw("site-a", "s0", *call.definitions, ROSTER) for call in batch
        ]
    assert sites[0].get_account() == ("0.015", "0")


def test_accomplice_unmasks_only_the_total_of_the_honest_sites():
    call = create_call()
    (definition,) = call.definitions
    replies = {name: commit_attempt(create_site(name), call) for name in SITE_NAMES}
    masker = Masker(ROSTER, fixtures.get_site_keys(ACCOMPLICE))
    errors = []
    for name, cipher in zip(SITE_NAMES[:2], masker._subtracted_ciphers, strict=True):
        (masked,) = decrypt_reply(SITE_NAMES, [call.release_id], name, replies)
        known_mask = cipher.encrypt(get_statistic_id(definition), bytes(8), None)[:8]
        noisy = fixtures.get_expected_values(name, "s0", definition)
        errors.append(int(np.subtract.reduce(np.frombuffer(masked + known_mask + noisy, "<i8"))))
    assert abs(errors[0]) > 2**40 and sum(errors) == 0


def test_restore_takes_no_opt_in_from_the_coordinator():
    allowed = Policy(pooled_max_colluding=1, pooled_roster_id=bytes(32))
    weaker = replace(allowed, pooled_max_colluding=0)
    assert restore_policy(allowed, allowed) == allowed
    for local, remote in ((Policy(), allowed), (allowed, weaker), (allowed, Policy())):
        assert restore_policy(local, remote) == Policy()


def test_simulation_collects_pooled_releases_that_a_drop_left_unpublished():
    counters, failures = run_seeds(range(30), "pooled_rosters")
    assert not failures, failures
    assert counters["pooled release published"] > 100
    assert counters["release unpublished at a drop"] and counters["values collected"]
