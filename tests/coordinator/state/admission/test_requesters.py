"""Analysts who share an open request, or the queue of open requests."""

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.admission.open_requests import MAX_OPEN_BYTES
from stickystats.coordinator.state.admission.refusals import select_refusal
from stickystats.coordinator.state.archive import RefusedRelease, Saved
from stickystats.coordinator.state.commands import CancelRelease, CreateAnalyst, Refuse
from stickystats.protocol.messages import Refusal
from stickystats.site.state.commands import UpdatePolicy
from tests.simulation.direct import HonestCoordinator
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, PROBE_QUERIES, create_admit_command
from tests.support.coordinator_log import SITES, CoordinatorLog


@pytest.fixture
def log():
    log = CoordinatorLog()
    for name in ("ada", "bob"):
        log.create_analyst(name)
    return log


def run_shared_request(requesters, **policy):
    """Return how a release ends whose requests were all admitted before site-a's new `policy`."""
    coordinator = HonestCoordinator()
    for analyst, purpose in requesters:
        coordinator.submit(CreateAnalyst(analyst, analyst.encode()))
        command = replace(create_admit_command(analyst, PROBE_QUERIES[:1]), purpose=purpose)
        release_id = coordinator.submit(command).release_id
        assert coordinator.application.machine.admission.queue.list_requests(analyst)
    coordinator.sites["site-a"].submit(UpdatePolicy(DATASET, **policy))
    for _ in range(8):
        coordinator.exchange_messages(500)
    return coordinator.application.machine.get_release(release_id)


def test_requester_is_not_refused_for_the_block_of_another():
    release = run_shared_request([("mallory", ""), ("ada", "")], blocked_analysts=("mallory",))
    assert isinstance(release, Saved)


def test_repeat_can_add_a_required_purpose():
    release = run_shared_request([("ada", ""), ("ada", "trial")], requires_purpose=True)
    assert isinstance(release, Saved)


def test_only_a_blocked_analyst_reads_its_name():
    names = ("eve", "mallory")
    release = run_shared_request([(name, "") for name in names], blocked_analysts=names)
    for reader in (*names, "bob"):
        detail = select_refusal(release, reader, False).detail
        assert {name for name in names if f"analyst {name}" in detail} == {reader} - {"bob"}


def test_administrator_reads_the_cause_of_a_personal_refusal():
    release = run_shared_request([("eve", "")], blocked_analysts=("eve",))
    assert select_refusal(release, "root", True) == select_refusal(release, "eve", False)


@pytest.mark.parametrize(
    "refusal",
    [
        Refusal("site_policy", "site-a: the steward has blocked analyst 37", ("site-a",)),
        Refusal("quota_exceeded", "needs rho 1, the analyst's quota has 0.37 left"),
    ],
)
def test_personal_refusal_of_an_earlier_version_is_redacted(refusal):
    assert "37" not in select_refusal(RefusedRelease(refusal), "bob", False).detail


def test_redacted_refusal_does_not_keep_the_code_of_another_sites_cause():
    detail = "site-a: the steward has blocked analyst eve; site-b: snapshot s0 is retired"
    release = RefusedRelease(Refusal("snapshot_retired", detail, ("site-a", "site-b")))
    assert select_refusal(release, "bob", False).code == "site_policy"


def test_blocked_analyst_cannot_join_a_reserved_request(log):
    log.admit_names(["count"], "ada")
    log.update_policy("site-a", blocked_analysts=("bob",))
    assert log.admit_names(["count"], "bob").refusal.code == "site_policy"


def test_each_requester_reads_only_its_own_remaining_quota(log):
    quotas = {"cho": "1.37", "dan": "1.58"}
    for name, quota in quotas.items():
        log.create_analyst(name, quota)
        log.admit_names([name], name)
        release_id = log.admit_names(["shared"], name).release_id
    for key in [key for key in log.requests if key != release_id]:
        log.publish_release(key)
    release = log.machine.get_release(release_id)
    for reader in ("cho", "dan", "bob"):
        detail = select_refusal(release, reader, False).detail
        assert {name for name in quotas if quotas[name][1:] in detail} == {reader} - {"bob"}


def test_retries_of_two_decided_requests_share_one_release(log):
    first_id = log.admit_names(["count"], "ada").release_id
    log.rotate_snapshot("site-c", "s1")
    second_id = log.admit_names(["count"], "bob").release_id
    for release_id in (first_id, second_id):
        log.decide_release(release_id)
    log.change_roster(SITES[:2])
    for release_id, analyst in ((first_id, "ada"), (second_id, "bob")):
        log.admit_names(["count"], analyst, log.machine.get_release(release_id).retry_network_id)
    [request] = log.requests.values()
    assert [item.analyst for item in request.requesters] == ["ada", "bob"]


def test_any_number_of_keys_is_bound_until_a_refusal(log):
    keys = [f"key-{index}" for index in range(5000)]
    [outcome] = {log.admit_names(["count"], "ada", idempotency_key=key) for key in keys}
    conflict = log.admit_names(["other"], "ada", idempotency_key=keys[-1])
    assert conflict.refusal.code == "idempotency_conflict"
    log.change_roster(SITES[:2])
    log.refuse_release(log.get_final_release(outcome.release_id).release_id)
    assert log.admit_names(["other"], "ada", idempotency_key=keys[-1]).refusal is None


@pytest.mark.parametrize("size_bytes", [1, 800_000])
def test_analysts_who_come_first_leave_a_share_of_the_queue(log, size_bytes):
    names = [f"analyst-{index}" for index in range(20)]
    for name in names:
        log.create_analyst(name)
    codes = []
    for name in names:
        refusal = None
        while refusal is None:
            refusal = log.admit_names([f"{len(log.requests):0{size_bytes}}"], name).refusal
        codes.append(refusal.code)
    assert codes[0] == "rate_limited"
    assert len(log.requests) >= (6144 if size_bytes == 1 else 75)
    for name in ("ada", ADMINISTRATOR):
        assert log.admit_names([name], name).refusal is None


def test_large_backlog_is_read_and_refused_without_its_records(log, monkeypatch):
    size_bytes = 2**21
    outcomes = [log.admit_names([f"{index:0{size_bytes}}"]) for index in range(40)]
    release_ids = [outcome.release_id for outcome in outcomes if outcome.refusal is None]
    assert 0 < len(release_ids) * size_bytes <= MAX_OPEN_BYTES
    records, read_sizes = log.machine.archive.records, []

    def get_record(key, get=records.get):
        read_sizes.append(len((value := get(key)) or b""))
        return value

    monkeypatch.setattr(records, "get", get_record)
    for release_id in release_ids:
        assert log.machine.get_visible_release(release_id).release_id == release_id
        assert log.submit_command(CancelRelease("bob", release_id)).refusal.code == "forbidden"
    assert sum(read_sizes) < size_bytes


def test_refused_retry_releases_only_its_own_key(log):
    for name in ("ada", "bob"):
        release_id = log.admit_names(["count"], name, idempotency_key="key").release_id
    log.update_policy("site-a", blocked_analysts=("ada",))
    attempt, refusal = log.requests[release_id].attempt, Refusal("site_policy", "")
    log.apply_entry(Refuse(release_id, attempt, {}, refusal, is_personal=True))
    assert log.admit_names(["count"], "ada", idempotency_key="key").refusal.code == "site_policy"
    log.update_policy("site-a", blocked_analysts=())
    log.publish_release(release_id)
    assert log.machine.admission.ledger.quotas.get_account("ada", DATASET).charged == 0
    assert log.admit_names(["other"], "ada", idempotency_key="key").refusal is None
    conflict = log.admit_names(["other"], "bob", idempotency_key="key")
    assert conflict.refusal.code == "idempotency_conflict"
