"""The log entries of single sign-on, with restarts and with rollbacks to old disks."""

import random

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.model import Refused
from stickystats.coordinator.state.registry.sign_on import MAX_SESSIONS_PER_ANALYST
from tests.simulation.fixtures import DATASET
from tests.support.coordinator_log import CoordinatorLog
from tests.support.frozen_log import FrozenLog
from tests.support.rollbacks import RestorableCoordinator
from tests.support.sign_on import SETTINGS, build_sign_in


def find_analyst(coordinator, token_hash, time_ms=0):
    try:
        return coordinator.machine.registry.analysts.check_token(token_hash, time_ms)
    except Refused:
        return None


@pytest.fixture
def log():
    log = CoordinatorLog()
    log.submit_command(commands.ConfigureSignOn(SETTINGS))
    return log


@pytest.fixture
def coordinator():
    coordinator = RestorableCoordinator()
    coordinator.apply_command(commands.ConfigureSignOn(SETTINGS))
    coordinator.apply_command(build_sign_in(b"session"))
    return coordinator


@pytest.mark.parametrize(
    ("rules_version", "is_accepted"), [(0, True), (2, True), (3, False), (None, False)]
)
def test_second_spelling_is_accepted_only_in_old_logs(rules_version, is_accepted):
    log = CoordinatorLog() if rules_version is None else FrozenLog(rules_version)
    log.create_analyst("ada")
    log.restart_replica()
    assert (log.submit_command(commands.CreateAnalyst("Ada", b"x")).refusal is None) == is_accepted


def test_sessions_are_bounded_and_expire(log):
    hashes = [bytes([index]) for index in range(MAX_SESSIONS_PER_ANALYST + 1)]
    for session_hash in hashes:
        log.submit_command(build_sign_in(session_hash))
    assert list(log.machine.state.analyst_sessions) == hashes[1:]
    assert [find_analyst(log, hashes[1], time_ms) for time_ms in (999, 1000)] == ["ada", None]
    assert log.admit_names(["a"], "ada", token_hash=hashes[0]).refusal.code == "unauthenticated"
    log.submit_command(build_sign_in(b"later", "s-2", "bob", opened_ms=1000))
    assert list(log.machine.state.analyst_sessions) == [b"later"]


def test_late_sign_in_restores_neither_a_role_nor_old_settings(log):
    log.submit_command(build_sign_in(b"new", issued_ms=2000))
    assert log.submit_command(build_sign_in(b"old", issued_ms=1000, is_administrator=True)).refusal
    assert not log.machine.state.analysts["ada"].is_administrator
    log.submit_command(commands.ConfigureSignOn(replace(SETTINGS, settings_id=b"second")))
    assert log.submit_command(build_sign_in(b"stale", issued_ms=3000)).refusal
    assert not log.machine.state.analyst_sessions


def test_demotion_restores_an_explicit_quota(log):
    log.create_analyst("ada", "3")
    analyst = log.machine.state.analysts["ada"]
    expected_quota = dict(analyst.quota)
    log.submit_command(commands.LinkIdentity("ada", "s-1", b"link"))
    log.submit_command(build_sign_in(b"first", is_administrator=True))
    assert log.machine.admission.ledger.quotas.get_total("ada", DATASET) is None
    log.submit_command(build_sign_in(b"second"))
    assert analyst.quota == expected_quota


def test_subject_moves_only_from_a_revoked_account(log):
    log.submit_command(build_sign_in(b"session"))
    log.create_analyst("bob")
    link = commands.LinkIdentity("bob", "s-1", b"link")
    assert "belongs to analyst 'ada'" in log.submit_command(link).refusal.detail
    log.submit_command(commands.SetToken("ada", None))
    assert log.submit_command(link).refusal is None
    log.submit_command(build_sign_in(b"later"))
    assert (find_analyst(log, b"session"), find_analyst(log, b"later")) == (None, "bob")


@pytest.mark.parametrize("changes", [{"name": ""}, {"name": ".."}, {"subject": "s" * 256}])
def test_invalid_claims_create_no_account(log, changes):
    names = list(log.machine.state.analysts)
    assert log.submit_command(build_sign_in(b"session", **changes)).refusal
    assert list(log.machine.state.analysts) == names


@pytest.mark.parametrize("seed", range(5))
def test_restarts_change_no_outcome_and_identities_stay_unique(seed):
    generator, logs = random.Random(seed), [CoordinatorLog(), CoordinatorLog()]
    for index in range(200):
        unique_id, subject = str(index).encode(), f"s-{generator.randrange(4)}"
        name, is_administrator = generator.choice(["ada", "Ada", "bob", "cy"]), index % 3 == 0
        command = generator.choice(
            [
                *[build_sign_in(unique_id, subject, name, is_administrator=is_administrator)] * 4,
                commands.ConfigureSignOn(replace(SETTINGS, issuer=generator.choice("aab"))),
                commands.CloseSession(str(index - 1).encode()),
                commands.RemoveRole(b"first", subject, 0),
                commands.LinkIdentity(name, subject, unique_id),
                commands.SetToken(name, generator.choice([None, b"token " + unique_id])),
            ]
        )
        logs[1].restart_replica()
        assert logs[0].submit_command(command) == logs[1].submit_command(command)
        state = logs[0].machine.state
        assert state == logs[1].machine.state
        identities = [item.identity for item in state.analysts.values() if item.identity]
        assert len({(item.issuer, item.subject) for item in identities}) == len(identities)
        for session in state.analyst_sessions.values():
            analyst = state.analysts[session.analyst]
            assert analyst.token_hash and analyst.identity.issuer == state.sign_on.issuer


@pytest.mark.parametrize("is_cold_start", [False, True])
def test_old_disks_do_not_revive_a_closed_session(coordinator, is_cold_start):
    with coordinator.roll_back_on_exit(is_restore=False, is_cold_start=is_cold_start):
        coordinator.apply_command(commands.CloseSession(b"session"))
        if not is_cold_start:  # A site's log position then reveals the rollback.
            coordinator.apply_command(commands.CreateAnalyst("bob", b"bob"))
            coordinator.apply_command(commands.SetToken("bob", None))
    assert find_analyst(coordinator, b"session") is None
    coordinator.apply_command(build_sign_in(b"later"))


@pytest.mark.parametrize(
    "command",
    [
        commands.SetToken("ada", None),
        commands.LinkIdentity("ada", "s-2", b"link"),
        commands.ConfigureSignOn(None),
        commands.ConfigureSignOn(replace(SETTINGS, settings_id=b"second")),
    ],
)
def test_sites_repeat_the_end_of_access_that_old_disks_lack(coordinator, command):
    with coordinator.roll_back_on_exit(is_restore=False, is_cold_start=True):
        coordinator.apply_command(command)
    assert coordinator.submit(build_sign_in(b"later")).refusal
    assert not coordinator.machine.state.analyst_sessions


def test_cold_start_defers_only_new_accounts(coordinator):
    coordinator.boot_from_disks(coordinator.copy_disks(), silent_site="site-a")
    assert coordinator.submit(build_sign_in(b"known")).refusal is None
    assert "rebooted" in coordinator.submit(build_sign_in(b"new", "s-2", "bob")).refusal.detail
    coordinator.settle_messages()
    coordinator.apply_command(build_sign_in(b"new", "s-2", "bob"))


DEMOTIONS = [build_sign_in(b"demotion"), commands.RemoveRole(b"first", "s-1", 0)]


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("demotion", DEMOTIONS, ids=["analyst_group", "no_group"])
def test_sites_repeat_each_lost_demotion(coordinator, demotion, is_restore):
    for session_hash in (b"first promotion", b"second promotion"):
        coordinator.apply_command(commands.ConfigureSignOn(SETTINGS))
        coordinator.apply_command(build_sign_in(session_hash, is_administrator=True))
        assert coordinator.machine.state.analysts["ada"].is_administrator
        with coordinator.roll_back_on_exit(is_restore, is_cold_start=not is_restore):
            coordinator.apply_command(demotion)
        analyst = coordinator.machine.state.analysts["ada"]
        assert not analyst.is_administrator and analyst.has_default_quota and analyst.token_hash
        coordinator.apply_command(commands.ConfirmToken("ada"))


def test_sites_repeat_a_demotion_whose_link_is_lost_too(coordinator):
    coordinator.apply_command(commands.CreateAnalyst("bob", b"bob", is_administrator=True))
    with coordinator.roll_back_on_exit(is_restore=False, is_cold_start=True):
        coordinator.apply_command(commands.LinkIdentity("bob", "s-2", b"link"))
        coordinator.apply_command(commands.RemoveRole(b"first", "s-2", 0))
    assert not coordinator.machine.state.analysts["bob"].is_administrator


def test_lost_demotion_revokes_the_last_administrator(coordinator):
    analysts = coordinator.machine.state.analysts
    [name] = [name for name, analyst in analysts.items() if analyst.is_administrator]
    coordinator.apply_command(commands.LinkIdentity(name, "s-2", b"link"))
    with coordinator.roll_back_on_exit(is_restore=False, is_cold_start=True):
        coordinator.apply_command(build_sign_in(b"promotion", is_administrator=True))
        coordinator.apply_command(commands.RemoveRole(b"first", "s-2", 0))
    analyst = coordinator.machine.state.analysts[name]
    assert analyst.is_administrator and analyst.token_hash is None
    coordinator.apply_command(commands.SetToken(name, b"reset"))
    coordinator.boot_from_disks(coordinator.copy_disks())
    assert coordinator.machine.state.analysts[name].token_hash == b"reset"


@pytest.mark.parametrize("saved_token", ["active", "revoked"])
@pytest.mark.parametrize("is_restore", [False, True])
def test_sites_repeat_a_demotion_after_a_lost_replacement(coordinator, is_restore, saved_token):
    coordinator.apply_command(commands.CreateAnalyst("bob", b"bob", is_administrator=True))
    coordinator.apply_command(commands.LinkIdentity("bob", "s-2", b"link"))
    if saved_token != "active":
        coordinator.apply_command(commands.SetToken("bob", None))
    with coordinator.roll_back_on_exit(is_restore, is_cold_start=not is_restore):
        coordinator.apply_command(commands.SetToken("bob", b"replacement"))
        coordinator.apply_command(commands.RemoveRole(b"first", "s-2", 0))
    analyst = coordinator.machine.state.analysts["bob"]
    assert not analyst.is_administrator and analyst.token_hash is None


def test_earlier_demotion_and_lost_token_do_not_demote_an_administrator(coordinator):
    with coordinator.roll_back_on_exit(is_restore=False, is_cold_start=True):
        coordinator.apply_command(build_sign_in(b"lost promotion", is_administrator=True))
        coordinator.apply_command(DEMOTIONS[0])
    coordinator.apply_command(build_sign_in(b"promotion", is_administrator=True))
    with coordinator.roll_back_on_exit(is_restore=False, is_cold_start=True):
        coordinator.apply_command(commands.SetToken("ada", b"replacement"))
    assert coordinator.machine.state.analysts["ada"].is_administrator
