"""Short runs under load, and proof that the checker rejects doctored copies of a real record."""

import copy
import json
from decimal import Decimal
from itertools import product

import pytest
from msgspec.structs import replace

from stickystats.coordinator.state.admission.refusals import PERSONAL_DETAIL
from stickystats.privacy.amounts import parse_cost
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.model import Statistic
from stickystats.query.statistics.pooled import PooledMechanism
from stickystats.site.state.policy import DRIFT_REFUSAL
from tests.faults.analysts import DEFAULT_QUOTA_ANALYST
from tests.faults.checker import (
    CHECKS,
    check_documents_are_complete,
    check_record,
)
from tests.faults.history import History
from tests.faults.injector import FAULTS
from tests.faults.ledger_checks import check_charges_match_documents
from tests.faults.record import (
    NETWORK,
    Action,
    Call,
    Cancellation,
    Catalogue,
    CoordinatorSample,
    Disk,
    Estimate,
    Failure,
    Fault,
    PooledDefinitions,
    Request,
    SiteSample,
    get_digest,
    read_record,
)
from tests.faults.recorder import SOURCES_NAME, Options
from tests.faults.run import record_local_run, summarize_record
from tests.faults.statistics import EXACT_RHO
from tests.faults.totals_checks import get_expected_totals

SITE = "site-01"
OTHER_SITE = "site-02"
LATER_S = 10_000.0


@pytest.fixture(scope="module")
def record_directory(tmp_path_factory):
    options = Options(seed=1, duration_s=15, rate_per_s=10, action_interval_s=2)
    return record_local_run(tmp_path_factory.mktemp("faults"), options, fault_interval_s=0.5)


@pytest.fixture(scope="module")
def original_record(record_directory):
    return read_record(record_directory)


def test_promises_hold_under_every_fault(record_directory, original_record):
    violations = check_record(original_record, record_directory / SOURCES_NAME)
    assert not violations, json.dumps(violations, indent=2)  # pytest truncates a comparison.
    summary = summarize_record(original_record)
    assert {fault.kind for fault in original_record.select_events(Fault)} == FAULTS.keys()
    assert summary["actions"].keys() >= {"publish", "retire", "drift", "budget", "rollback"}
    assert summary["actions"].keys() >= {"policy", "store_loss", "lost_log", "repair"}
    assert summary["actions"]["roster"] > 1
    assert summary["calls"].keys() >= {"200", "202", "quota_exceeded"}
    assert summary["cancellations"]["204"]
    assert any(call.totals_digest for call in original_record.select_events(Call))
    assert summary["totals"]["disks"] == 15


def find_call(record, **fields):
    calls = record.select_events(Call)
    return next(x for x in calls if all(getattr(x, key) == value for key, value in fields.items()))


def get_probe(record):
    """Return the request made after the faults, which nobody else sent."""
    return find_call(record, method="POST", status=200, is_final=True)


def get_last_sample(record):
    return [sample for sample in record.select_events(SiteSample) if sample.site == SITE][-1]


def get_probe_draw(record):
    """Return a draw that only the last sample shows as charged."""
    changes = get_last_sample(record).changes
    return next(draw for draw, row in changes.items() if row[2] == "charged")


def add_later_call(record, call, **fields):
    record.events.append(replace(call, start_s=LATER_S, end_s=LATER_S, is_final=False, **fields))


def freeze_coordinator(record):
    read = replace(get_probe(record), start_s=LATER_S, end_s=LATER_S + 6, is_final=False)
    record.events.append(read)


def add_later_refusal(record, code):
    fields = {"code": code, "sites": [SITE]}
    add_later_call(
        record, get_probe(record), status=409, release_id=None, document_digest=None, fields=fields
    )


def edit_document(record, edit, call=None):
    """Change the document of `call` or of the probe, and return a call that got the changed one."""
    call = call or get_probe(record)
    document = json.loads(record.documents[call.document_digest])
    edit(document)
    encoded = json.dumps(document, separators=(",", ":")).encode()
    record.documents[get_digest(encoded)] = encoded
    return replace(call, document_digest=get_digest(encoded))


def replace_document(record, edit, call=None):
    edited = edit_document(record, edit, call)
    for call in record.select_events(Call):
        if call.release_id == edited.release_id and call.status == 200:
            call.document_digest = edited.document_digest


def add_to_value(document, amount=1):
    document["statistics"][-1]["sites"][SITE]["values"][0] += amount


def drop_site(record):
    def edit(document):
        del document["sites"][0]
        for statistic in document["statistics"]:
            del statistic["sites"][SITE]

    replace_document(record, edit)


def publish_before_commit(record):
    get_probe(record).end_s = 0.0


def change_bytes(record):
    add_later_call(record, edit_document(record, add_to_value))


def lose_release(record):
    add_later_call(record, get_probe(record), method="GET", status=202, document_digest=None)


def refund_charge(record):
    sample, draw = get_last_sample(record), get_probe_draw(record)
    changes = {draw: (*sample.changes[draw][:2], "refunded")}
    record.events.append(replace(sample, start_s=LATER_S, changes=changes))


def refund_charge_after_a_rollback(record):
    """Append a request that SITE charged, and refunded after a rollback. OTHER_SITE refunds too."""
    request = Request(10**6, [{"kind": "count", "where": "age = 7", "rho": "0.123"}])
    fields = {"start_s": LATER_S + 2, "end_s": LATER_S + 3, "request_number": request.number}
    post = Call("POST", "admin", "", status=202, release_id="open", **fields)
    record.events += [request, post, Action("rollback", SITE, "", LATER_S + 5, LATER_S + 6)]
    for site, snapshot in product((SITE, OTHER_SITE), ("previous", "current")):
        record.events.append(Action("publish", site, snapshot, LATER_S, LATER_S))
    history = History(record)
    (statistic_id,) = history.request_ids[request.number]
    for site, snapshot, state, time_s in [
        (SITE, "current", "charged", LATER_S + 4),
        (SITE, "current", "refunded", LATER_S + 7),
        (OTHER_SITE, "current", "refunded", LATER_S + 8),
    ]:
        draw = get_draw_id(history.lineage, snapshot, statistic_id).hex()
        budget, changes = history.site_samples[site][-1].budget, {draw: (snapshot, "0.123", state)}
        record.events.append(SiteSample(site, time_s, time_s, budget, changes))


def redraw_noise(record):
    add_later_call(record, edit_document(record, add_to_value), release_id="another")


def rebind_key(record):
    get_probe(record).idempotency_key = "key"
    other = find_call(record, status=200)
    add_later_call(
        record,
        get_probe(record),
        release_id=other.release_id,
        document_digest=other.document_digest,
    )


def publish_hedged_copy(record):
    probe = get_probe(record)
    for call in record.select_events(Call):
        if call.request_number == probe.request_number:
            call.idempotency_key = "key"
    add_later_call(record, probe, method="GET", release_id="another")


def publish_successor_too(record, reboot_end_s=0.0):
    """Give the probe's one POST a second release without SITE, which is dropped after a reboot."""
    probe = get_probe(record)
    for call in record.select_events(Call):
        if call.request_number == probe.request_number:
            call.idempotency_key = "key"
    successor = edit_document(record, lambda document: document["sites"].pop(0))
    add_later_call(record, successor, method="GET", release_id="successor")
    record.events.append(Action("drop", SITE, "", probe.start_s, LATER_S))
    record.events.append(Fault("cut_power", ["coordinator-r1"], 0.0, reboot_end_s))


def recover_superseded_release(record):
    """A client has the successor before the rollback, which loses the drop."""
    publish_successor_too(record)
    record.events.append(Action("lost_log", NETWORK, "", LATER_S, 2 * LATER_S))
    record.events.append(Action("drop", SITE, "", 0.0, 3 * LATER_S))
    record.events.append(Fault("roll_back_coordinator", ["coordinator-r1"], 0.0, 3 * LATER_S))


def charge_twice(record):
    budget = get_last_sample(record).budget
    budget["charged"] = str(Decimal(budget["charged"]) + Decimal("0.05"))


def charge_refused_request(record):
    get_last_sample(record).changes["00" * 32] = ("snapshot", "0", "charged")


def overspend_budget(record):
    get_last_sample(record).budget["total"] = "0.01"


def overspend_quota(record):
    record.select_events(CoordinatorSample)[-1].quotas["analyst-0"]["charged"] = "1000000"


def omit_quota_charge(record):
    record.select_events(CoordinatorSample)[-1].quotas["admin"]["charged"] = "0"


def refuse_for_budget(record):
    add_later_refusal(record, "budget_exceeded")


def refuse_for_a_refunded_draw(record):
    get_last_sample(record).changes["00" * 32] = ("snapshot", "1e12", "refunded")
    refuse_for_budget(record)


def refuse_for_another_retired_snapshot(record):
    record.events.append(Action("retire", SITE, "another", 0.0, 0.0))
    add_later_refusal(record, "snapshot_retired")


def refuse_another_analyst_without_a_policy(record):
    add_later_refusal(record, "site_policy")
    record.events[-1].fields |= {"sites": [], "detail": PERSONAL_DETAIL}


def refuse_for_quota(record):
    add_later_refusal(record, "quota_exceeded")


def publish_refused_request(record):
    number = get_probe(record).request_number
    for call in record.select_events(Call):
        if call.request_number == number:
            call.status, call.release_id, call.fields = 409, None, {"code": "data_drift"}


def cancel_probe(record, status=204, code=None):
    post = get_probe(record)
    post.idempotency_key = f"cancelled-key-{post.request_number}"
    fields = (post.request_number, post.release_id, post.end_s, post.end_s, status, code)
    record.events.append(Cancellation(post.analyst, *fields))


def forbid_cancellation(record):
    cancel_probe(record, 403, "forbidden")


def refuse_for_a_cancellation_that_never_happened(record):
    add_later_refusal(record, "cancelled")


def ignore_drift(record):
    record.events.append(Action("drift", SITE, "", 0.0, LATER_S))


def publish_during_reader_fault(record, kind="kill", node=f"{SITE}-r1", fault_duration_s=0.9):
    """Publish the probe during a drift that only the first replica sees, and during a fault."""
    record.events = [
        x
        for x in record.events
        if not (isinstance(x, Action) and x.kind in ("drift", "store_loss"))
        and not (isinstance(x, Fault) and f"{SITE}-r1" in x.nodes)
    ]
    start_s = get_probe(record).start_s - 0.003
    fault_start_s = get_probe(record).end_s - fault_duration_s
    record.events.append(Action("drift", SITE, f"{SITE}-r1", start_s, LATER_S))
    record.events.append(Fault(kind, [node], fault_start_s, LATER_S, has_own_hosts=True))


def ignore_drift_while_another_replica_fails(record):
    publish_during_reader_fault(record, node=f"{SITE}-r2", fault_duration_s=5)


def ignore_drift_while_the_reader_repairs_a_store(record):
    publish_during_reader_fault(record, kind="damage_stores", fault_duration_s=5)


def forget_reported_drift(record):
    publish_during_reader_fault(record, fault_duration_s=5)
    request = Request(10**6, [{"kind": "count", "rho": "0.123"}])
    time_s = get_probe(record).start_s - 0.002
    fields = {"code": "data_drift", "sites": [SITE], "detail": DRIFT_REFUSAL.detail}
    refusal = Call("POST", "admin", "", time_s, time_s, 409, request.number, fields=fields)
    record.events += [request, refusal]


def prolong_drift_while_another_replica_fails(record):
    record.events.append(Action("drift", SITE, f"{SITE}-r1", LATER_S - 9, LATER_S - 8))
    record.events.append(Fault("kill", [f"{SITE}-r2"], LATER_S - 9, LATER_S, has_own_hosts=True))
    request = Request(10**6, [{"kind": "count", "rho": "0.123"}])
    fields = {"code": "data_drift", "sites": [SITE]}
    refusal = Call("POST", "admin", "", LATER_S, LATER_S, 409, request.number, fields=fields)
    record.events += [request, refusal]


def ignore_default_quota(record):
    record.select_events(CoordinatorSample)[-1].quotas[DEFAULT_QUOTA_ANALYST]["total"] = None


def charge_quota_for_each_rotation(record):
    """Repeat the probe after each of two sites has rotated: each site charges twice."""
    for index in range(2):
        repeat = edit_document(record, lambda x, i=index: x["sites"][i].update(snapshot="newer"))
        add_later_call(record, repeat, release_id=f"repeat-{index}")
    account = record.select_events(CoordinatorSample)[-1].quotas["admin"]
    account["charged"] = str(3 * Decimal(account["charged"]))


def leak_value(record):
    find_call(record, status=202).fields["values"] = [1]


def leak_value_as_a_reason(record):
    find_call(record, status=202).fields |= {"waiting_for": [SITE], "reasons": {SITE: "1"}}


def strand_request(record):
    call = find_call(record, method="GET", is_final=True, status=200)
    record.events.append(replace(call, status=202, end_s=LATER_S, document_digest=None))


def leave_pending_release(record):
    record.select_events(Catalogue)[0].pending_count = 1


def leave_reservation(record):
    get_last_sample(record).changes["00" * 32] = ("snapshot", "1", "reserved")


def crash_node(record):
    record.events.append(Failure("site-01-r1 exited without a fault"))


def use_stale_snapshot(record):
    start_s = get_probe(record).start_s
    record.events.append(Action("publish", SITE, "newer", start_s - 0.002, start_s - 0.001))


def ignore_pin(record):
    get_probe(record).snapshot = "00" * 32


def use_retired_snapshot(record):
    document = json.loads(record.documents[get_probe(record).document_digest])
    record.events.append(Action("retire", SITE, document["sites"][0]["snapshot"], 0.0, 0.0))


def ignore_policy(record, policy="pause"):
    start_s = get_probe(record).start_s
    record.events.insert(0, Action("policy", SITE, "none", 0.0, 0.0))
    record.events.append(Action("policy", SITE, policy, start_s - 0.002, start_s - 0.001))


def serve_blocked_analyst(record):
    ignore_policy(record, "block=admin")


def refuse_for_policy(record):
    add_later_refusal(record, "site_policy")


def use_stale_roster(record):
    start_s = get_probe(record).start_s
    record.events.append(Action("roster", NETWORK, SITE, start_s - 0.002, start_s - 0.001))


def redirect_without_drop(record):
    fields = {"id": "another"}
    add_later_call(record, get_probe(record), method="GET", status=308, fields=fields)


def redirect_at_a_drop(record):
    record.events.append(Action("drop", SITE, "", 0.0, LATER_S))
    redirect_without_drop(record)


def accept_revoked_token(record):
    get_probe(record).has_revoked_token = True


def diverge_ledgers(record):
    record.select_events(CoordinatorSample)[-1].sites[SITE]["budget"]["charged"] = "1000"


def accept_syntax_error(record):
    get_probe(record).has_syntax_error = True


def estimate_saved_release_as_new(record):
    release_id = get_probe(record).release_id
    fields = {"id": release_id, "saved": False, "cost": "0.05", "refusals": []}
    record.events.append(Estimate(release_id, "", LATER_S, 200, fields))


def get_disk(record):
    return next(disk for disk in record.select_events(Disk) if disk.group == SITE)


def diverge_replicas(record):
    get_disk(record).digest = "another"


def hide_key_from_lookups(record):
    get_disk(record).failed_lookup_count = 1


def keep_retired_store(record):
    record.events += [Action(kind, SITE, "retired", 0.0, 0.0) for kind in ("publish", "retire")]
    get_disk(record).snapshots.append("retired")


def lose_store(record):
    get_disk(record).snapshots.pop()


def find_pooled_call(record):
    numbers = {x.number for x in record.select_events(Request) if x.output == "pooled"}
    calls = record.select_events(Call)
    return next(call for call in calls if call.status == 200 and call.request_number in numbers)


def add_to_total(document, amount=1):
    cell = document["statistics"][-1]["pooled"][0]  # The probe can be a histogram.
    cell.update({name: value + amount for name, value in cell.items()})


def redraw_pooled_noise(record):
    call = edit_document(record, add_to_total, find_pooled_call(record))
    add_later_call(record, call, method="GET", release_id="redrawn")


def ignore_max_colluding(record):
    for action in record.select_events(Action):
        if (action.kind, action.site) == ("pooled", SITE):
            action.value = "2"


def refuse_pooled_request(record, action):
    fields = {"code": "site_policy", "sites": [SITE], "detail": "the steward has not allowed it"}
    request = Request(10**6, [{"kind": "count", "rho": "0.123"}], output="pooled")
    record.events += [request, action]
    outcome = {"status": 409, "release_id": None, "document_digest": None, "fields": fields}
    add_later_call(record, get_probe(record), request_number=request.number, **outcome)


def refuse_pooled_request_for_a_roster_change(record):
    refuse_pooled_request(record, Action("roster", NETWORK, SITE, LATER_S - 1, LATER_S + 1))


def refuse_pooled_request_for_the_lowest_threshold(record):
    refuse_pooled_request(record, Action("pooled", SITE, "0", LATER_S - 1, LATER_S + 1))


def charge_superseded_request(record, site_count, upgrade_s=LATER_S + 9):
    """Append a pooled request, the drop of one of its two sites, and a charge with no release."""
    request = Request(10**6, [{"kind": "count", "rho": "0.123"}], output="pooled")
    mechanism = PooledMechanism("ab" * 32, site_count, 0)
    definition = encode_statistic(Statistic("count", parse_cost("rho=0.123"), pooled=mechanism))
    outcome = {"status": 202, "release_id": "open", "document_digest": None}
    add_later_call(record, get_probe(record), request_number=request.number, **outcome)
    record.events += [
        request,
        PooledDefinitions([definition]),
        Action("publish", SITE, "current", LATER_S - 1, LATER_S - 1),
        Action("roster", NETWORK, f"{SITE},{OTHER_SITE}", LATER_S - 1, LATER_S - 1),
        Action("roster", NETWORK, SITE, LATER_S + 1, LATER_S + 7),
        Action("drop", OTHER_SITE, "", LATER_S + 1, LATER_S + 7),
        Fault("upgrade from 0.6.0", [], upgrade_s, upgrade_s),
    ]
    draw = get_draw_id(History(record).lineage, "current", get_statistic_id(definition))
    sample = get_last_sample(record)
    sample.changes[draw.hex()] = ("current", "0.123", "charged")
    sample.budget["charged"] = str(Decimal(sample.budget["charged"]) + Decimal("0.123"))


def charge_unpublished_successor(record):
    charge_superseded_request(record, site_count=1)


def charge_lost_request(record, snapshot="current", status=202):
    """Append a POST that the coordinator loses, and a charge of its statistic with no release."""
    request = Request(10**6, [{"kind": "count", "where": "age = 7", "rho": "0.123"}])
    record.events += [
        request,
        Action("publish", SITE, "previous", LATER_S - 2, LATER_S - 2),
        Action("publish", SITE, "current", LATER_S - 1, LATER_S - 1),
        Call("POST", "admin", "", LATER_S, LATER_S, status, request.number),
        *(Action(kind, NETWORK, "", LATER_S + 1, LATER_S + 2) for kind in ("lost_log", "repair")),
    ]
    history, sample = History(record), get_last_sample(record)
    (draw,) = history.list_draws(snapshot, *history.request_ids[request.number])
    sample.changes[draw] = (snapshot, "0.123", "charged")
    sample.budget["charged"] = str(Decimal(sample.budget["charged"]) + Decimal("0.123"))


def charge_lost_request_on_another_snapshot(record):
    charge_lost_request(record, snapshot="previous")


def charge_rejected_request_before_a_rollback(record):
    charge_lost_request(record, status=401)


def publish_successor_after_a_reboot(record):
    publish_successor_too(record, reboot_end_s=LATER_S)


def add_charged_refusal(record, **fields):
    """Add a poll of the probe's release, and a drop, while its POST waits."""
    probe = get_probe(record)
    fields |= {"code": "roster_changed", "sites": [SITE], "is_charged": True}
    interval_s = (probe.start_s, (probe.start_s + probe.end_s) / 2)
    call = Call("GET", "admin", probe.url, *interval_s, 409, release_id=probe.release_id)
    record.events += [Action("drop", SITE, "", *interval_s), replace(call, fields=fields)]


def withhold_document_of_a_charged_release(record):
    add_charged_refusal(record)
    record.events[-1].release_id = "unpublished"


def reopen_charged_release(record):
    add_charged_refusal(record)
    add_later_call(record, record.events[-1], status=202, fields={})


def offer_request_on_another_snapshot(record):
    def edit(document):
        document["snapshot"], document["sites"][1]["snapshot"] = "00" * 32, "newer"

    add_later_call(record, edit_document(record, edit), method="GET", release_id="retry")
    add_charged_refusal(record, request={"snapshot": "00" * 32})


def ignore_pin_after_a_drop(record):
    """The probe pins a network snapshot without SITE, and its release has that site."""

    def edit(document):
        document["snapshot"] = get_probe(record).snapshot = "00" * 32
        del document["sites"][0]

    add_later_call(record, edit_document(record, edit), method="GET", release_id="pinned")
    record.events += [Action("drop", site, "", 0.0, 0.0) for site in (SITE, OTHER_SITE)]


def refuse_for_a_drift_after_an_answered_request(record):
    record.events.append(Action("drift", SITE, "", LATER_S - 9, LATER_S - 8))
    add_later_refusal(record, "data_drift")


def refuse_for_drift_during_a_store_loss(record):
    record.events.append(Action("store_loss", SITE, "", LATER_S - 1, LATER_S + 1))
    add_later_refusal(record, "data_drift")


def charge_another_cost_for_a_margin(record):
    """The record has the expected cost of a request whose body has a margin."""
    request = record.select_events(Request)[get_probe(record).request_number]
    request.statistics[0] |= {"rho": "0.123"}
    request.statistics[0].pop("epsilon", None)


def suspend_confirmed_token(record):
    record.events.append(Action("suspension", "admin", "", LATER_S - 2, LATER_S - 1))
    record.events.append(Action("suspension", "analyst-0", "", LATER_S - 2, LATER_S + 1))
    add_later_call(record, get_probe(record), status=401, document_digest=None)


def lose_cohort_that_a_backup_has(record):
    record.events.append(Action("cohort", "adults", "", LATER_S - 4, LATER_S - 3))
    record.events.append(Action("lost_log", NETWORK, "", LATER_S - 2, LATER_S - 1))
    fields = {"document_digest": None, "release_id": None, "saved_cohort": "adults"}
    add_later_call(record, get_probe(record), status=404, **fields)


def forget_probe(record, site=SITE):
    """Restore `site` and the coordinator from backups that precede only the probe's POST."""
    probe = get_probe(record)
    record.events.append(Action("lost_time", site, "", probe.start_s, probe.end_s))


def change_forgotten_document(record):
    forget_probe(record)
    get_probe(record).document_digest = edit_document(record, add_to_value).document_digest


def lose_release_after_the_restore_of_a_nonmember(record):
    forget_probe(record, "site-99")
    for call in record.select_events(Call):
        if call.release_id == get_probe(record).release_id and call.method == "GET":
            call.status, call.document_digest = 404, None


def lose_charge_that_a_backup_has(record):
    record.events += [
        Action(kind, SITE, "", LATER_S - 2, LATER_S - 1) for kind in ("rollback", "lost_time")
    ]
    history = History(record)
    *_, draw = history.get_draws(history.releases[get_probe(record).release_id], SITE)
    changes = {draw: ("", "0", "absent")}
    record.events.append(replace(get_last_sample(record), start_s=LATER_S, changes=changes))


def refuse_for_another_sites_account(record):
    record.events.append(Action("account", OTHER_SITE, "", LATER_S - 1, LATER_S + 1))
    add_later_refusal(record, "site_policy")


def lose_document_of_a_totals_view(record):
    fields = {"release_id": "lost", "document_digest": None, "totals_digest": "00"}
    add_later_call(record, get_probe(record), **fields)


def refuse_for_a_drop_that_never_happened(record):
    add_later_refusal(record, "roster_changed")


def lose_release_after_the_repair(record):
    add_later_call(record, get_probe(record), method="GET", status=404, document_digest=None)


def charge_pooled_request_at_a_drop(record):
    charge_superseded_request(record, site_count=2, upgrade_s=0)


def add_totals_read(record, document):
    encoded = json.dumps(document).encode()
    record.documents[get_digest(encoded)] = encoded
    add_later_call(record, get_probe(record), totals_digest=get_digest(encoded))


def get_probe_document(record):
    return json.loads(record.documents[get_probe(record).document_digest])


def show_site_values_in_totals(record):
    add_totals_read(record, get_probe_document(record))


def change_totals(record):
    add_to_total(totals := get_expected_totals(get_probe_document(record)))
    add_totals_read(record, totals)


def omit_missing_site(record):
    record.events.append(Action("outage", "site-09", "", 0.0, LATER_S))


def name_member_as_missing(record):
    get_probe(record).missing_sites = [SITE]


def publish_again_under_an_equal_roster(record):
    add_later_call(record, get_probe(record), release_id="another")


def refuse_pin_of_the_active_sites(record):
    add_later_refusal(record, "snapshot_retired")
    record.events[-1].fields["sites"] = []
    record.events[-1].snapshot = get_probe_document(record)["snapshot"]


def cancel_shared_release_for_everyone(record):
    cancel_probe(record)
    cancellation, probe = record.events[-1], get_probe(record)
    cancellation.analyst = "cancelling"
    fields = {"analyst": "analyst-3", "document_digest": None}
    add_later_call(record, probe, status=202, **fields)
    add_later_call(record, probe, method="GET", status=409, fields={"code": "cancelled"}, **fields)
    record.events[-1].start_s = record.events[-1].end_s = LATER_S + 1


EXPECTED_CHECKS = {
    show_site_values_in_totals: "P2 check_totals_match_documents",
    change_totals: "P2 check_totals_match_documents",
    omit_missing_site: "P6 check_missing_sites_are_named",
    name_member_as_missing: "P6 check_missing_sites_are_named",
    publish_again_under_an_equal_roster: "P4 check_equal_rosters_share_releases",
    refuse_pin_of_the_active_sites: "P8 check_pins_work_after_a_return",
    cancel_shared_release_for_everyone: "P4 check_refusals_have_a_cause",
    refuse_pooled_request_for_a_roster_change: "P4 check_refusals_have_a_cause",
    refuse_pooled_request_for_the_lowest_threshold: "P4 check_refusals_have_a_cause",
    refuse_for_a_drop_that_never_happened: "P4 check_refusals_have_a_cause",
    lose_release_after_the_repair: "P2 check_saved_releases_stay_identical",
    charge_pooled_request_at_a_drop: "P4 check_charges_match_documents",
    charge_unpublished_successor: "P4 check_charges_match_documents",
    redraw_pooled_noise: "P3 check_pooled_totals_are_sticky",
    ignore_max_colluding: "P8 check_pooled_thresholds",
    drop_site: "P1 check_documents_are_complete",
    publish_before_commit: "P1 check_charges_precede_documents",
    change_bytes: "P2 check_saved_releases_stay_identical",
    lose_release: "P2 check_saved_releases_stay_identical",
    refund_charge: "P2 check_ledgers_lose_nothing",
    refund_charge_after_a_rollback: "P2 check_ledgers_lose_nothing",
    redraw_noise: "P3 check_draws_are_sticky",
    rebind_key: "P3 check_idempotency_keys",
    publish_hedged_copy: "P3 check_requests_publish_once",
    recover_superseded_release: "P3 check_requests_publish_once",
    publish_successor_too: "P3 check_requests_publish_once",
    charge_twice: "P4 check_charges_match_documents",
    charge_refused_request: "P4 check_charges_match_documents",
    overspend_budget: "P4 check_nothing_is_overspent",
    overspend_quota: "P4 check_nothing_is_overspent",
    omit_quota_charge: "P4 check_quota_charges",
    refuse_for_budget: "P4 check_refusals_have_a_cause",
    refuse_for_a_refunded_draw: "P4 check_refusals_have_a_cause",
    refuse_for_another_retired_snapshot: "P4 check_refusals_have_a_cause",
    refuse_another_analyst_without_a_policy: "P4 check_refusals_have_a_cause",
    refuse_for_quota: "P4 check_refusals_have_a_cause",
    publish_refused_request: "P4 check_refused_requests_stay_unpublished",
    cancel_probe: "P4 check_cancellations_take_effect",
    forbid_cancellation: "P4 check_cancellations_take_effect",
    refuse_for_a_cancellation_that_never_happened: "P4 check_refusals_have_a_cause",
    ignore_drift: "P5 check_drift_refuses_new_releases",
    ignore_drift_while_another_replica_fails: "P5 check_drift_refuses_new_releases",
    ignore_drift_while_the_reader_repairs_a_store: "P5 check_drift_refuses_new_releases",
    publish_during_reader_fault: "P5 check_drift_refuses_new_releases",
    forget_reported_drift: "P5 check_drift_refuses_new_releases",
    prolong_drift_while_another_replica_fails: "P4 check_refusals_have_a_cause",
    ignore_default_quota: "P4 check_quota_totals",
    charge_quota_for_each_rotation: "P4 check_quota_charges",
    serve_blocked_analyst: "P8 check_policies_are_enforced",
    leak_value: "P6 check_other_responses_have_no_values",
    leak_value_as_a_reason: "P6 check_other_responses_have_no_values",
    strand_request: "P7 check_accepted_requests_finish",
    leave_pending_release: "P7 check_accepted_requests_finish",
    leave_reservation: "P7 check_no_reservation_remains",
    crash_node: "P7 check_no_failure_was_observed",
    use_stale_snapshot: "P8 check_snapshot_order",
    charge_lost_request_on_another_snapshot: "P4 check_charges_match_documents",
    charge_rejected_request_before_a_rollback: "P4 check_charges_match_documents",
    publish_successor_after_a_reboot: "P3 check_requests_publish_once",
    withhold_document_of_a_charged_release: "P4 check_decisions_are_final",
    reopen_charged_release: "P4 check_decisions_are_final",
    offer_request_on_another_snapshot: "P4 check_retries_keep_snapshots",
    redirect_at_a_drop: "P8 check_roster_order",
    refuse_for_a_drift_after_an_answered_request: "P4 check_refusals_have_a_cause",
    refuse_for_drift_during_a_store_loss: "P4 check_refusals_have_a_cause",
    charge_another_cost_for_a_margin: "P3 check_draws_are_sticky",
    suspend_confirmed_token: "P6 check_other_responses_have_no_values",
    lose_cohort_that_a_backup_has: "P6 check_other_responses_have_no_values",
    change_forgotten_document: "P2 check_saved_releases_stay_identical",
    lose_release_after_the_restore_of_a_nonmember: "P2 check_saved_releases_stay_identical",
    lose_charge_that_a_backup_has: "P2 check_ledgers_lose_nothing",
    refuse_for_another_sites_account: "P4 check_refusals_have_a_cause",
    lose_document_of_a_totals_view: "P2 check_totals_match_documents",
    ignore_pin_after_a_drop: "P8 check_snapshot_order",
    ignore_pin: "P8 check_snapshot_order",
    use_retired_snapshot: "P8 check_snapshot_order",
    ignore_policy: "P8 check_policies_are_enforced",
    refuse_for_policy: "P4 check_refusals_have_a_cause",
    use_stale_roster: "P8 check_roster_order",
    redirect_without_drop: "P8 check_roster_order",
    accept_revoked_token: "API check_revoked_tokens_are_refused",
    diverge_ledgers: "P8 check_ledgers_agree",
    accept_syntax_error: "API check_invalid_requests_are_rejected",
    estimate_saved_release_as_new: "P2 check_estimates_find_saved_releases",
    freeze_coordinator: "P2 check_saved_releases_stay_readable",
    diverge_replicas: "P2 check_replicas_hold_equal_records",
    hide_key_from_lookups: "P2 check_replicas_hold_equal_records",
    keep_retired_store: "P8 check_stores_match_snapshots",
    lose_store: "P8 check_stores_match_snapshots",
}


def test_every_check_has_a_doctored_record():
    names = {f"{promise} {check.__name__}" for promise, check in CHECKS}
    assert set(EXPECTED_CHECKS.values()) == names


@pytest.mark.parametrize("doctor_record", EXPECTED_CHECKS, ids=lambda function: function.__name__)
def test_checker_rejects_a_doctored_record(original_record, doctor_record):
    record = copy.deepcopy(original_record)
    doctor_record(record)
    name = EXPECTED_CHECKS[doctor_record]
    checks = [entry for entry in CHECKS if name.endswith(entry[1].__name__)]
    assert name in check_record(record, None, checks)


def test_checker_accepts_a_charged_refusal_that_precedes_its_document(original_record):
    record = copy.deepcopy(original_record)
    add_charged_refusal(record, request={"snapshot": get_probe_document(record)["snapshot"]})
    assert check_record(record, None) == {}


def test_checker_accepts_a_pooled_charge_under_the_roster_before_a_drop(original_record):
    record = copy.deepcopy(original_record)
    charge_superseded_request(record, site_count=2)
    assert list(check_charges_match_documents(History(record))) == []


def test_checker_accepts_the_charge_of_a_request_that_a_rollback_lost(original_record):
    record = copy.deepcopy(original_record)
    charge_lost_request(record)
    assert list(check_charges_match_documents(History(record))) == []


def test_checker_rejects_a_value_beyond_the_noise_bound(record_directory, original_record):
    record = copy.deepcopy(original_record)
    replace_document(record, lambda document: add_to_value(document, 200))
    assert "P8 check_values" in check_record(record, record_directory / SOURCES_NAME, [])


def test_checker_rejects_a_total_beyond_the_noise_bound(record_directory, original_record):
    record = copy.deepcopy(original_record)
    replace_document(record, lambda document: add_to_total(document, 100), find_pooled_call(record))
    assert "P8 check_pooled_values" in check_record(record, record_directory / SOURCES_NAME, [])


def find_exact_call(record):
    """Return a call whose document has the statistics of `create_exact_statistics`."""
    requests = record.select_events(Request)
    numbers = {x.number for x in requests if all(y.get("rho") == EXACT_RHO for y in x.statistics)}
    calls = record.select_events(Call)
    return next(call for call in calls if call.status == 200 and call.request_number in numbers)


def test_checker_rejects_an_exact_count_that_is_off_by_one(record_directory, original_record):
    def add_one_row(document):
        next(iter(document["statistics"][0]["sites"].values()))["values"][0] += 1

    record = copy.deepcopy(original_record)
    replace_document(record, add_one_row, find_exact_call(record))
    assert "P8 check_values" in check_record(record, record_directory / SOURCES_NAME, [])


def test_checker_rejects_a_wrong_pooled_variance(original_record, monkeypatch):
    def add_to_variances(document):
        for cell in document["statistics"][-1]["pooled"]:
            cell["estimate"] = (cell["estimate"] or 0) + 0.01

    # Verification renders with the product's code, so it would accept that code's own error.
    monkeypatch.setattr("tests.faults.checker.verify_document", lambda *_: None)
    record = copy.deepcopy(original_record)
    replace_document(record, add_to_variances, find_exact_call(record))
    (message,) = check_documents_are_complete(History(record))
    assert "expected pooled variance" in message
