"""Stores that an earlier version's migration changed, and gave a valid checksum."""

import asyncio
import shutil
from unittest.mock import Mock

import pytest

from stickystats.query.schema import parse_schema
from stickystats.runtime.net.rpc import RpcError, RpcUnavailable
from stickystats.site.commit.store_copies import StoreKey
from stickystats.site.server import store_comparison
from stickystats.site.server.store_comparison import StoreComparison, compare_checksums
from stickystats.site.server.stores import TRUST_MARKER_NAME, StoreDirectory
from stickystats.store.build.migration import MIGRATED_ROWS_NAME
from stickystats.store.build.row_checksum import RowChecksum
from stickystats.store.manifest import MANIFEST_NAME, read_manifest, write_manifest
from tests.site.test_drift import wait_for_problem
from tests.support import ages
from tests.support.network import wait_until
from tests.support.recovery import start_ages_network
from tests.support.stores import build_store


@pytest.mark.parametrize(
    ("others", "expected"),
    [
        ([], "unknown"),
        ([(b"own", b"a", True)], "unknown"),
        ([(b"1", b"a", True)], "unknown"),
        ([(b"1", b"a", True), (b"2", b"a", True)], "confirmed"),
        ([(b"1", b"b", True), (b"2", b"a", False)], "confirmed"),
        ([(b"1", b"a", True), (b"2", b"b", True)], "disputed"),
        ([(b"1", b"b", True), (b"2", b"b", True)], "disputed"),
        ([(b"1", b"b", False), (b"own", b"a", True)], "refuted"),
        ([(b"1", b"b", True), (b"1", b"b", True)], "disputed"),
    ],
)
def test_only_a_build_from_the_source_decides_a_dispute(others, expected):
    checksums = [RowChecksum(*fields) for fields in others]
    assert compare_checksums(RowChecksum(b"own", b"a", True), checksums, 2) == expected


def compare_after_restart(directory, monkeypatch, peer_contents, store_count=1):
    """Return the verdict on content b"a", and the peers called. A peer with None times out."""
    stores, key, called_peers = StoreDirectory(directory), StoreKey("people", "s1", bytes(32)), []
    (directory / "stores" / key.directory_name).mkdir(parents=True, exist_ok=True)
    stores.get_verdict = Mock(return_value="pending")
    stores.get_row_checksum = Mock(return_value=RowChecksum(b"a", b"a", True))

    async def call_peer(peer, request, timeout_s):
        called_peers.append(peer)
        if (content := peer_contents[peer]) is None:
            raise RpcUnavailable("timeout")
        return RowChecksum(content, content, True)

    monkeypatch.setattr(store_comparison, "call_method", call_peer)
    asyncio.run(StoreComparison(stores, {"r2": 0, "r3": 1}).compare_stores([key] * store_count))
    return stores.verdicts[b"a"], called_peers


@pytest.mark.parametrize(("content", "expected"), [(b"a", "unknown"), (b"b", "incomplete")])
def test_dispute_deletes_the_trust_marker(tmp_path, monkeypatch, content, expected):
    for peer_contents in ([b"a", b"a"], [b"a", content]):
        compare_after_restart(tmp_path, monkeypatch, peer_contents)
    assert compare_after_restart(tmp_path, monkeypatch, [b"a", None])[0] == expected


def test_unavailable_peer_costs_one_timeout_for_all_stores(tmp_path, monkeypatch):
    result = compare_after_restart(tmp_path, monkeypatch, [None, b"a"], store_count=3)
    assert result == ("incomplete", [0, 1, 1, 1])


def list_verdicts(directory, monkeypatch, *passes):
    """Compare rows b"a" once per pass. Each peer raises an error, or has rows in its own layout."""
    stores, key, verdicts = StoreDirectory(directory), StoreKey("people", "s1", bytes(32)), []
    (directory / "stores" / key.directory_name).mkdir(parents=True, exist_ok=True)
    stores.get_verdict = lambda _: stores.verdicts.get(b"own", "pending")
    stores.get_row_checksum = Mock(return_value=RowChecksum(b"own", b"a", True))

    async def call_peer(peer, request, timeout_s):
        if isinstance(response := passes[len(verdicts)][peer], RpcError):
            raise response
        return response and RowChecksum(bytes([peer]), response, True)

    monkeypatch.setattr(store_comparison, "call_method", call_peer)
    for _ in passes:
        asyncio.run(StoreComparison(stores, {"r2": 0, "r3": 1}).compare_stores([key]))
        verdicts.append(stores.get_verdict(key))
    return verdicts


@pytest.mark.parametrize(("rows", "expected"), [(b"a", "confirmed"), (b"b", "disputed")])
def test_two_equal_rewrites_are_compared_with_the_third(tmp_path, monkeypatch, rows, expected):
    assert list_verdicts(tmp_path, monkeypatch, [b"a", rows]) == [expected]
    passes = [b"a", RpcUnavailable("timeout")], [b"a", rows]
    assert list_verdicts(tmp_path / "late", monkeypatch, *passes) == ["incomplete", expected]


def test_dispute_of_two_equal_rewrites_persists_through_a_restart(tmp_path, monkeypatch):
    list_verdicts(tmp_path, monkeypatch, [b"a", b"b"])
    assert list_verdicts(tmp_path, monkeypatch, [b"a", RpcUnavailable("timeout")]) == ["incomplete"]


@pytest.mark.parametrize(
    ("response", "expected"),
    [
        (b"a", "confirmed"),
        (b"b", "disputed"),
        (RpcError("the store still has format 3"), "unknown"),
    ],
)
def test_untrusted_store_waits_for_running_migrations(tmp_path, monkeypatch, response, expected):
    verdicts = list_verdicts(tmp_path, monkeypatch, [None, None], [b"a", None], [b"a", response])
    assert verdicts == ["pending", "pending", expected]
    verdicts = list_verdicts(tmp_path, monkeypatch, [None, None])
    assert verdicts == ["unknown" if expected == "confirmed" else "pending"]


def install_migrated_stores(network, tmp_path, row_counts):
    names, schema = network.get_names("site-01"), parse_schema(ages.SCHEMA_TEXT)
    network.kill_node(*names)
    for name, row_count in zip(names, row_counts, strict=True):
        (path,) = ages.list_stores(network, name)
        fingerprint = read_manifest(path).fingerprint
        shutil.rmtree(path)
        build_store(schema, [ages.write_rows(tmp_path / "rows.csv", row_count)], path)
        (path / MANIFEST_NAME).unlink()
        (path / "rows.bin").rename(path / MIGRATED_ROWS_NAME)
        write_manifest(path, schema, row_count, fingerprint)
    network.start_node(*names)


def test_wrongly_migrated_store_is_replaced_or_not_scanned(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    names = network.get_names("site-01")
    ages.publish_rows(network, "site-01", "s2", 10, retire_previous=True)
    install_migrated_stores(network, tmp_path, [7, 8, 9])
    statistics = [ages.create_new_count()]
    wait_until(lambda: network.request_release(statistics, wait_s=1).json().get("waiting_for"))
    wait_for_problem(network, "differ from a peer's")
    assert network.request_release(statistics, wait_s=1).json()["waiting_for"] == ["site-01"]
    for name in names:
        wait_until(lambda name=name: "disputed" in str(network.read_log(name)))

    # After a restart, the only peer that answers has no independent copy.
    network.kill_node(*names)
    shutil.rmtree(ages.list_stores(network, names[1])[0])
    network.start_node(*names[:2])
    wait_for_problem(network, "only a peer that does not answer")
    assert network.request_release(statistics, wait_s=2).status == 202
    network.start_node(names[2])

    network.kill_node(names[0])
    ages.publish_rows(network, "site-01", "s2", 10)
    assert ages.request_new_counts(network)["site-01"] == ("s2", 10)
    network.start_node(names[0])
    directory = network.get_data_directory(names[0])
    wait_until(lambda: list(directory.glob("stores/*/rows.bin")))


def test_compared_store_is_scanned_after_a_restart_without_one_replica(create_network, tmp_path):
    network = start_ages_network(create_network, tmp_path, site_count=1, coordinator_count=1)
    names = network.get_names("site-01")
    ages.publish_rows(network, "site-01", "s2", 10, retire_previous=True)
    install_migrated_stores(network, tmp_path, [10] * 3)
    paths = [ages.list_stores(network, name)[0] / MIGRATED_ROWS_NAME for name in names]
    assert len({path.read_bytes() for path in paths}) == 1
    for path in paths:
        wait_until(path.with_name(TRUST_MARKER_NAME).exists)
    network.kill_node(*names)
    network.start_node(*names[:2])
    assert ages.request_new_counts(network)["site-01"] == ("s2", 10)
