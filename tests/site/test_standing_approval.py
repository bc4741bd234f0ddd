"""A site enforces `max_dropped_sites` against a cheating coordinator, and through a restore."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.commands import ProposeRoster
from stickystats.protocol.messages import Acknowledgement, DatasetOffer
from stickystats.protocol.roster import get_roster_id
from stickystats.site.state.audit import decode_audit_event
from stickystats.site.state.commands import PinRoster, UpdatePolicy
from stickystats.site.state.policy import UNPINNED_ROSTER_REFUSAL
from stickystats.site.state.steward.offers import list_approvals
from stickystats.site.state.steward.standing_approval import MAX_PINNED_ROSTERS
from tests.coordinator.recovery.test_nonmember_check import OVERRIDE, apply_entry
from tests.simulation.attacks import decrypt_reply, open_partial_batch
from tests.simulation.direct import ROSTER, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES, create_roster
from tests.simulation.test_cheating_coordinator import (
    FIRST,
    SECOND,
    commit_attempt,
    create_substituted_roster,
    get_refusal,
)
from tests.support.rollbacks import RestorableCoordinator
from tests.support.site_rollback import (
    restore_site,
    roll_back_site,
    save_site,
    submit_refused_command,
)


def build_roster(suffixes, version=2, **changes):
    roster = create_roster([f"site-{suffix}" for suffix in suffixes])
    return replace(roster, version=version, **changes)


def create_site(max_dropped_sites, name="site-a"):
    site = HonestSite(name)
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=max_dropped_sites))
    return site


def offer_roster(site, roster, oldest_version=0):
    """Return whether the site has pinned `roster`."""
    offers = {DATASET: DatasetOffer("epsilon", (), (roster,))}
    site.receive(Acknowledgement(None, 0, {DATASET: oldest_version}, 1, offers))
    site.flush()
    return get_roster_id(roster) in site.dataset.roster_versions


@pytest.mark.parametrize("max_dropped_sites", [0, 1, 2])
def test_successive_drops_count_from_the_manually_approved_roster(max_dropped_sites):
    site = create_site(max_dropped_sites)
    assert offer_roster(site, build_roster("ab")) == (max_dropped_sites >= 1)
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=max_dropped_sites))
    assert offer_roster(site, build_roster("a", 3), 2) == (max_dropped_sites >= 2)
    site.restart()
    assert offer_roster(site, build_roster("abc", 4)) == (max_dropped_sites >= 1)
    kinds = [decode_audit_event(event).kind for *_, event in site.application.machine.audit.scan()]
    assert kinds.count("standing_approval") == [0, 2, 3][max_dropped_sites]


@pytest.mark.parametrize(
    "roster",
    [
        build_roster("abd"),
        build_roster("bc"),
        build_roster("ab", 0),
        build_roster("ab", lineage=b"x" * 32),
        build_roster("ab", dataset="other"),
        build_roster("ab", members=()),
        build_roster("ab", members=ROSTER.members[::-1]),
        build_roster("ab", members=ROSTER.members[:1] * 3),
        create_substituted_roster()[0],
    ],
)
def test_roster_outside_the_approval_is_not_pinned(roster):
    assert not offer_roster(create_site(3), roster)


def test_pinned_roster_count_is_bounded():
    site = create_site(1)
    for version in range(2, 2 * MAX_PINNED_ROSTERS):
        offer_roster(site, build_roster("ab", version))
    assert len(site.dataset.roster_versions) == MAX_PINNED_ROSTERS


@pytest.mark.parametrize(("first", "second"), [(0, 1), (1, 0)])
def test_restore_recovers_the_latest_setting_and_its_roster(first, second):
    coordinator = RestorableCoordinator("rho")
    site = coordinator.sites["site-a"]
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=first))
    coordinator.settle_messages()
    backup = save_site(site)
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=second))
    coordinator.settle_messages()
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    policy = site.dataset.policy
    assert (policy.max_dropped_sites, policy.approved_roster_id) == (second, get_roster_id(ROSTER))


def drop_last_site():
    """Return the coordinator and a site that has pinned the smaller roster by itself."""
    coordinator = RestorableCoordinator("rho")
    for site in coordinator.sites.values():
        site.submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    coordinator.apply_command(ProposeRoster(DATASET, ("site-a", "site-b")))
    assert coordinator.dataset.missing_sites == ("site-c",)
    return coordinator, coordinator.sites["site-a"]


def roll_back_both(coordinator, site, backup):
    with coordinator.roll_back_on_exit(silent_site="site-a"):
        coordinator.request_release(PROBE_QUERIES[0])
    roll_back_site(site, backup)
    apply_entry(site, OVERRIDE)
    restore_site(coordinator, site)
    assert site.dataset.has_unaccounted_time and not site.dataset.policy.max_dropped_sites


def test_restore_keeps_the_setting_after_a_later_manual_approval():
    coordinator, site = drop_last_site()
    backup = save_site(site)
    coordinator.approve_offers("site-a")
    expected_policy = site.dataset.policy
    assert expected_policy.approved_roster_id == coordinator.dataset.roster_id
    roll_back_site(site, backup)
    restore_site(coordinator, site)
    assert site.dataset.policy == expected_policy and expected_policy.max_dropped_sites == 1


def test_setting_after_two_rollbacks_counts_from_the_manually_approved_roster():
    coordinator, site = drop_last_site()
    roll_back_both(coordinator, site, save_site(site))
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    assert site.dataset.policy.approved_roster_id == get_roster_id(ROSTER)


def test_setting_needs_a_confirmation_if_the_restored_copies_differ_in_the_approved_roster():
    coordinator, site = drop_last_site()
    backup = save_site(site)
    coordinator.approve_offers("site-a")
    roll_back_both(coordinator, site, backup)
    command = UpdatePolicy(DATASET, max_dropped_sites=1)
    assert "--confirm-roster" in submit_refused_command(site, command)


def test_manual_approval_makes_a_drop_permanent():
    site = create_site(1)
    site.submit(PinRoster(DATASET, build_roster("ab")))
    assert not offer_roster(site, build_roster("abc", 3))
    assert offer_roster(site, build_roster("a", 3))


@pytest.mark.parametrize("lost_suffixes", ["ab", "abc"])
def test_manual_approval_after_a_rollback_replaces_a_roster_of_a_higher_version(lost_suffixes):
    site = create_site(1)
    site.submit(PinRoster(DATASET, build_roster("ac", 2)))
    site.submit(PinRoster(DATASET, lost := build_roster(lost_suffixes, 3)))

    def list_optional_rosters(*rosters):
        offers = {DATASET: DatasetOffer("epsilon", (), rosters)}
        approvals = list_approvals(site.application.machine, offers)
        return [approval.roster for approval in approvals if approval.is_optional]

    assert list_optional_rosters(ROSTER, lost) == []
    assert list_optional_rosters(ROSTER) == [ROSTER]
    site.submit(PinRoster(DATASET, ROSTER))
    assert offer_roster(site, build_roster("ab", 2))


def test_values_open_only_after_every_site_of_a_covered_roster_has_committed():
    sites, roster = [create_site(1, name) for name in ("site-a", "site-b")], build_roster("ab")
    assert not offer_roster(sites[0], build_roster("a"))
    single_site_call = create_prepare(1, [FIRST], build_roster("a"))
    assert get_refusal(sites[0], single_site_call) == UNPINNED_ROSTER_REFUSAL
    assert all(offer_roster(site, roster) for site in sites)
    call, names = create_prepare(2, [FIRST], roster), roster.site_names
    replies = {"site-a": commit_attempt(sites[0], call)}
    assert offer_roster(sites[1], build_roster("ab", 3))
    other_roster_call = create_prepare(1, [FIRST], build_roster("ab", 3))
    substitutes = {"site-b": commit_attempt(sites[1], other_roster_call)}
    assert open_partial_batch(names, [call.release_id], replies, substitutes) == []
    replies["site-b"] = commit_attempt(sites[1], call)
    assert decrypt_reply(names, [call.release_id], "site-a", replies) is not None


def test_alternating_rosters_give_one_draw_and_one_charge():
    site, rosters = create_site(2), [build_roster("a", version) for version in (2, 3)]
    values = []
    for number, roster in enumerate(rosters, 1):
        assert offer_roster(site, roster, roster.version)
        call = create_prepare(number, [FIRST, SECOND], roster)
        replies = {"site-a": commit_attempt(site, call)}
        values.append(decrypt_reply(["site-a"], [call.release_id], "site-a", replies))
    assert values[0] is not None and values[0] == values[1]
    assert site.get_account() == ("0.2", "0")


@pytest.mark.parametrize("is_reset", [False, True])
def test_unpinning_the_approved_roster_does_not_move_the_baseline(is_reset):
    site, version = create_site(1), 2**62
    assert offer_roster(site, build_roster("ab", version))
    assert offer_roster(site, build_roster("ab", version), version)
    assert get_roster_id(ROSTER) not in site.dataset.roster_versions
    if is_reset:
        site.submit(UpdatePolicy(DATASET, max_dropped_sites=0))
        assert not offer_roster(site, build_roster("ac", version + 1))
    site.submit(UpdatePolicy(DATASET, max_dropped_sites=1))
    assert not offer_roster(site, build_roster("a", version + 1))


@pytest.mark.parametrize("additions", [["abcd"], ["abcd", "abce"], ["abcd", "abcde"]])
def test_withdrawn_additions_do_not_count_as_dropped_sites(additions):
    site = create_site(1)
    for suffixes in additions:
        site.submit(PinRoster(DATASET, build_roster(suffixes)))
    assert offer_roster(site, build_roster("ab"))
    assert not offer_roster(site, build_roster("a", 3), 2)
    site.restart()
    assert offer_roster(site, build_roster("abc", 3), 2)
    assert offer_roster(site, build_roster("ac", 4), 3)


def test_active_addition_counts_towards_the_dropped_sites():
    site = create_site(1)
    site.submit(PinRoster(DATASET, extended := build_roster("abcd")))
    assert offer_roster(site, extended, 2)
    assert offer_roster(site, build_roster("abc", 3))
    assert not offer_roster(site, build_roster("ab", 4), 3)


def test_approval_that_also_removes_a_site_ends_the_earlier_standing_approval():
    site = create_site(1)
    site.submit(PinRoster(DATASET, build_roster("abcd")))
    site.submit(PinRoster(DATASET, build_roster("abde")))
    assert not offer_roster(site, build_roster("ac"))
    assert not offer_roster(site, build_roster("ab"))
