"""`site audit`: its records and formats on real processes, and the verification of the chain."""

import csv
import io
import json
import sqlite3
from contextlib import closing

import pytest
from msgspec.structs import replace

from stickystats.protocol.messages import encode
from stickystats.runtime.records.record_blocks import decode_row, encode_block
from stickystats.site.server.steward.audit_server import PAGE_EVENT_COUNT, AuditHead, ReadAudit
from stickystats.site.state import commands
from stickystats.site.state.audit import AUDIT_PREFIX, AuditEvent, get_chain_hash
from stickystats.steward.audit_check import Anchor, InvalidChain, parse_anchor, verify_chain
from stickystats.steward.audit_report import merge_events
from stickystats.steward.client import StewardClient
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.recovery import roll_back_group, save_group, wait_until_stopped

HOSTILE_PURPOSE = '=HYPERLINK("x")\x1b[2J\x9b\u202e\r\n@cell'
EVENTS = [
    AuditEvent("create_dataset", 1, "people"),
    AuditEvent("prepare", 2, "people", attempt=1, cost="0.5", analyst="ada"),
    AuditEvent("prepare", 3, "people", attempt=2, cost="0.25", analyst="bob"),
    AuditEvent("prepare", 4, "people", attempt=3, cost="1", analyst="eve"),
    AuditEvent("abort", 5, "people", attempt=2, cost="0.25"),
    AuditEvent("commit", 6, "people", attempt=1, cost="0.5"),
    AuditEvent("restore_charges", 7, "people", "rho=0.125"),
]


def build_chain(events, sequences=None, charged="0.625"):
    chain, chain_hash = [], bytes(32)
    for sequence, event in zip(sequences or range(1, len(events) + 1), events, strict=True):
        chain_hash = get_chain_hash(chain_hash, sequence, encode(event))
        chain.append((sequence, chain_hash, encode(event)))
    return chain, AuditHead(chain[-1][0], chain_hash, {"people": charged}, None)


def test_each_request_becomes_one_record():
    records = merge_events(build_chain(EVENTS)[0])
    assert [(record.kind, record.request.analyst) for record in records] == [
        ("create_dataset", ""),
        ("abort", "bob"),
        ("release", "ada"),
        ("restore_charges", ""),
        ("pending", "eve"),
    ]


@pytest.mark.parametrize("index", range(len(EVENTS)))
def test_altered_removed_or_rewritten_event_is_detected(index):
    chain, head = build_chain(EVENTS)
    anchors = [Anchor(head.sequence, head.chain_hash, "the recorded head")]
    verify_chain(chain, head, anchors)
    forged_event = replace(EVENTS[index], analyst="mallory")
    altered = (*chain[index][:2], encode(forged_event))
    with pytest.raises(InvalidChain, match=f"event {index + 1} was altered"):
        verify_chain([*chain[:index], altered, *chain[index + 1 :]], head, [])
    with pytest.raises(InvalidChain, match=r"removed|does not match the ledger's head"):
        verify_chain(chain[:index] + chain[index + 1 :], head, [])
    rewritten = build_chain([*EVENTS[:index], forged_event, *EVENTS[index + 1 :]])
    with pytest.raises(InvalidChain, match="does not match the recorded head"):
        verify_chain(*rewritten, anchors)


def test_charges_must_equal_the_ledger_and_only_a_resume_may_skip_sequences():
    with pytest.raises(InvalidChain, match=r"charges 0\.625 to 'people', but the ledger has 0\.5"):
        verify_chain(*build_chain(EVENTS, charged="0.5"), [])
    verify_chain(*build_chain([EVENTS[0], AuditEvent("resume", 2)], [1, 9], "0"), [])
    with pytest.raises(InvalidChain, match="events 2 to 8 are missing"):
        verify_chain(*build_chain(EVENTS[:2], [1, 9], "0"), [])


@pytest.mark.parametrize("text", ["", "7", "7:ab", "x:" + 64 * "a", "0:" + 64 * "a"])
def test_malformed_head_is_refused(text):
    with pytest.raises(ValueError, match="must be SEQUENCE:HASH"):
        parse_anchor(text)


def run_audit(network, *options, check=True):
    return run_command("site", "audit", network.directory / "site-01", *options, check=check)


def read_audit(network, *options):
    return list(map(json.loads, run_audit(network, "--json", *options).stdout.splitlines()))


def test_records_filters_values_and_escaping(network):
    analyst = {"name": "+ada", "quota": {network.dataset: None}}
    token = network.call_api("POST", "/v1/analysts", analyst).json()["token"]
    statistics = [
        {"kind": "histogram", "by": [{"column": "age", "edges": [0, 5, 50]}], "epsilon": "0.01"},
        {"kind": "mean", "column": "age", "epsilon": "0.02"},
    ]
    body = {"dataset": "people", "statistics": statistics, "purpose": HOSTILE_PURPOSE}
    document = network.call_api("POST", "/v1/releases", body, token=token).json()
    for site in ("site-02", "site-01"):
        run_command("site", "policy", network.directory / site, "--dataset", "people", "--pause")
        assert network.request_release([ages.create_new_count()]).status == 409

    records = read_audit(network, "--values")
    kinds = [record["kind"] for record in records]
    assert kinds[:4] == ["create_dataset", "load", "publish", "release"] and "set_policy" in kinds
    release = records[3]
    assert (release["analyst"], release["purpose"]) == ("+ada", HOSTILE_PURPOSE)
    assert (release["release"], release["cost"]) == (document["id"], "0.03")
    histogram, mean = (item["sites"]["site-01"] for item in document["statistics"])
    assert release["values"] == [histogram["values"], mean["sums"][0]]
    assert not any(record["values"] for record in records if record is not release)
    assert "values" not in read_audit(network)[2]

    for options in (
        ("--analyst", "+ada"),
        ("--kind", "release"),
        ("--release", document["id"][:9]),
    ):
        assert read_audit(network, "--values", *options) == [release]
    assert read_audit(network, "--values", "--last", "2") == records[-2:]
    assert read_audit(network, "--until", "2020-01-01") == []
    assert len(read_audit(network, "--since", "2020-01-01", "--kind", "steward")) == 4
    for options in (("--dataset", "peple"), ("--kind", "relase"), ("--since", "yesterday")):
        assert options[1] in run_audit(network, *options, check=False).stderr

    outputs = [run_audit(network, "--values", *it).stdout for it in ([], ["--json"], ["--csv"])]
    assert all(line.isprintable() for output in outputs for line in output.split("\n"))
    rows = list(csv.DictReader(io.StringIO(outputs[2])))
    assert len(rows) == len(records) and rows[3]["analyst"] == "'+ada"
    assert not any(cell.startswith(tuple("=+-@")) for row in rows for cell in row.values())


def test_long_history_is_paged_and_a_tampered_replica_is_named(network):
    with StewardClient(network.directory / "site-01") as client:
        for index in range(2 * PAGE_EVENT_COUNT):
            client.submit_command(commands.SetBudget("people", "epsilon", str(1000 + index)))
        assert len(client.call_leader(ReadAudit(0))) == PAGE_EVENT_COUNT
    # The cost of `create_new_count` grows with a worker's earlier tests, beyond this budget.
    ages.get_counts(network.request_release([{"kind": "count", "epsilon": "100"}]))
    records = read_audit(network)
    assert [record["sequence"] for record in records[:-1]] == list(range(1, len(records)))
    assert len(records) == 2 * PAGE_EVENT_COUNT + 4
    result = run_audit(network, "--verify")
    assert f"equal the ledger's: {records[-1]['cost']}." in result.stdout and not result.stderr
    result = run_audit(network, "--verify", "--head", "3:" + 64 * "0", check=False)
    assert result.returncode == 1 and "event 3 does not match --head" in result.stderr

    name = network.get_followers("site-01")[0]
    path, key = network.get_data_directory(name) / "records.sqlite", AUDIT_PREFIX + (4).to_bytes(8)
    select = "SELECT * FROM contents WHERE instr(value, ?)"
    with closing(sqlite3.connect(path)) as database:
        stored = wait_until(lambda: database.execute(select, [key]).fetchone())
        network.stop_node(name)
        result = run_audit(network, "--verify", check=False)
        assert result.returncode == 1 and f"{name} was not verified" in result.stderr
        block = decode_row(*stored)
        (row,) = (row for row in block.rows if row.key == key)
        row.value = row.value.replace(b"epsilon=1000", b"epsilon=9000")
        with database:
            database.execute(
                "REPLACE INTO contents VALUES (?, ?, ?, ?)", encode_block(stored[0], block)
            )
    network.start_node(name)
    wait_until(lambda: f"{name} has diverged" in "".join(network.read_log(name)))
    result = run_audit(network, "--verify", check=False)
    assert result.returncode == 1 and f"{name}: event 4 was altered" in result.stderr


def test_rollback_fails_verification_until_the_ledger_is_restored(network):
    disks = save_group(network, "site-01")
    ages.request_new_counts(network)
    charged = ages.get_settled_budgets(network)["site-01"]["charged"]
    roll_back_group(network, disks)
    wait_until_stopped(network, "site-01")
    result = run_audit(network, "--verify", check=False)
    assert result.returncode == 1 and "the position that the coordinator holds" in result.stderr
    run_command("site", "restore", network.directory / "site-01", "--yes")
    assert f"equal the ledger's: {charged}." in run_audit(network, "--verify").stdout
    assert [record["cost"] for record in read_audit(network) if record["cost"] != "0"] == [charged]
