"""Fetches, uploads, repairs and source checks of one replica, in this process."""

import asyncio
import errno
import gc
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from stickystats.protocol.messages import encode
from stickystats.protocol.source_file import SourceFile
from stickystats.protocol.source_report import SourceReport
from stickystats.query.schema.model import parse_schema
from stickystats.runtime.net.rpc import RpcUnavailable
from stickystats.site.commit.sources.store_copies import StoreCopies, StoreKey
from stickystats.site.server import methods
from stickystats.site.server.health import SiteHealth
from stickystats.site.server.sources import source_checks
from stickystats.site.server.sources.source_checks import SourceChecks
from stickystats.site.server.storage import store_sync
from stickystats.site.server.storage.stores import StoreDirectory
from stickystats.site.server.storage.transfer import fetch_store, upload_to_majority
from stickystats.site.server.storage.uploads import UploadReceiver
from stickystats.site.state.model import Dataset, SiteState, Snapshot
from tests.support.ages import SCHEMA_TEXT, write_rows
from tests.support.network import wait_until
from tests.support.stores import build_store

KEY = StoreKey("people", "s1", b"fingerprint")


@pytest.fixture
def replica():
    snapshots = {"s1": Snapshot(None, 1, KEY.fingerprint, b"")}
    dataset = Dataset(b"", (), "rho", 1, snapshots=snapshots, current_snapshot="s1")
    return Mock(machine=SimpleNamespace(state=SiteState(datasets={"people": dataset})))


def run_store_sync(replica, stores, peers, function):
    async def run_tasks():
        async with asyncio.TaskGroup() as task_group:
            await function(store_sync.StoreSync(replica, stores, Mock(), peers, task_group))

    asyncio.run(run_tasks())


def repair_store(copies, operations, listings):
    operations.reset_mock()
    copies.verify_stores()
    operations.start_verification.call_args.args[-1](False)
    for call in operations.start_listing.call_args_list:
        call.args[-1](listings[call.args[1]])


def test_leader_without_a_store_chooses_a_successor_that_has_it(replica):
    copies = StoreCopies(replica, ["r2", "r3"], operations := Mock(), float)
    repair_store(copies, operations, {"r2": {}, "r3": {"rows.bin": 1}})
    replica.transfer_leadership.assert_called_once_with("r3")


def test_store_that_a_peer_is_still_verifying_is_not_lost(replica):
    copies = StoreCopies(replica, ["r2"], operations := Mock(), clock := Mock())
    for clock.return_value in (0, 10**6):
        repair_store(copies, operations, {"r2": "verifying"})
    assert copies.get_states() == {KEY: "copying"}
    operations.start_fetch.assert_not_called()


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize(("number", "expected"), [(errno.EIO, "copying"), (errno.ENOENT, "lost")])
def test_unreadable_store_is_lost_only_after_a_timeout(
    replica, tmp_path, monkeypatch, is_local, number, expected
):
    copies = StoreCopies(replica, ["r2"], operations := Mock(), clock := Mock())
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=OSError(number, "injected")))

    async def repair_twice(sync):
        for clock.return_value, state in ((0, expected), (10**6, "lost")):
            copies.verify_stores()
            is_intact = is_local and await sync._verify_store(KEY, False)
            operations.start_verification.call_args.args[-1](is_intact)
            listing = {} if is_local else sync._list_local_files(methods.ListStoreFiles(KEY, False))
            operations.start_listing.call_args.args[-1](listing)
            assert copies.get_states() == {KEY: state}

    replica.wait_for_read_index = lambda: asyncio.sleep(0)
    run_store_sync(replica, StoreDirectory(tmp_path), {}, repair_twice)


def test_verification_that_outlasts_a_call_answers_the_next_one(replica, monkeypatch):
    is_hashed = threading.Event()
    stores = Mock(list_files=Mock(side_effect=lambda *_: is_hashed.wait(30) and {"rows.bin": 1}))

    async def list_twice(sync):
        request = methods.ListStoreFiles(KEY, True)
        with monkeypatch.context() as patch:
            patch.setattr(methods, "LIST_TIMEOUT_S", 0)
            assert await sync._list_store_files(request) == "verifying"
        is_hashed.set()
        assert await sync._list_store_files(request) == {"rows.bin": 1}

    run_store_sync(replica, stores, {}, list_twice)
    assert stores.list_files.call_count == 1


def test_failed_cleanup_does_not_report_an_older_format(replica):
    stores = Mock(migrate=Mock(side_effect=store_sync.MigrationPending("I/O error")))
    stores.verify.return_value.needs_migration = False

    async def verify_store(sync):
        assert await sync._verify_store(KEY, False) and not sync.migration_statuses

    run_store_sync(replica, stores, {}, verify_store)


def test_store_whose_migration_fails_is_not_reported_as_usable(replica):
    stores = Mock(migrate=Mock(side_effect=store_sync.MigrationPending("no space")))
    confirmation = Mock(is_source_unavailable=lambda _: False)

    async def verify_store(sync):
        health = SiteHealth(
            replica, Mock(), sync.copies, confirmation, sync.migration_statuses, None
        )
        sync.copies.record_install(KEY)
        await sync._verify_store(KEY, False)
        assert health.get_details()["intact_stores"] == []
        assert health.find_blocked_datasets() == {"people": "store_missing"}
        stores.migrate.side_effect = None
        await sync._verify_store(KEY, False)
        assert health.get_details()["intact_stores"] == ["people s1"]
        assert not health.find_blocked_datasets()

    run_store_sync(replica, stores, {}, verify_store)


def test_leader_whose_migration_fails_transfers_leadership_to_a_migrated_peer(replica):
    stores = Mock(migrate=Mock(side_effect=store_sync.MigrationPending("no space")))
    peers = {
        name: lambda *_, name=name: asyncio.sleep(0, encode(name == "r3")) for name in ("r2", "r3")
    }

    async def verify_store(sync):
        assert await sync._verify_store(KEY, False)
        sync.copies.record_install(KEY)
        assert not sync.can_lead()

    run_store_sync(replica, stores, peers, verify_store)
    replica.transfer_leadership.assert_called_once_with("r3")


@pytest.mark.parametrize("is_retired", [False, True])
def test_store_that_a_later_entry_retires_is_not_reported_missing(
    replica, tmp_path, caplog, is_retired
):
    async def apply_entries():
        replica.machine.state.datasets["people"].snapshots["s1"].is_retired = is_retired

    replica.wait_for_read_index = apply_entries
    run_store_sync(replica, StoreDirectory(tmp_path), {}, lambda it: it._verify_store(KEY, False))
    assert ("a store is missing or damaged" in caplog.text) != is_retired


def test_cancelled_fetch_waits_for_its_writes_and_leaves_no_rows(tmp_path):
    stores, is_writing, may_write = StoreDirectory(tmp_path), threading.Event(), threading.Event()
    write_chunk, discard_upload = stores.write_chunk, stores.discard_upload
    stores.write_chunk = lambda *it: (is_writing.set(), may_write.wait(0.5), write_chunk(*it))
    stores.discard_upload = lambda upload_id: (discard_upload(upload_id), may_write.set())

    async def cancel_fetch():
        task = asyncio.create_task(
            fetch_store(lambda *_: asyncio.sleep(0, encode(b"rows")), stores, KEY, {"rows": 4})
        )
        await asyncio.to_thread(is_writing.wait)
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(cancel_fetch())
    assert not list(tmp_path.glob("uploads/*"))


def test_upload_survives_a_restart_of_every_replica(tmp_path):
    source = write_rows(tmp_path / "rows.csv", 10)
    build_store(parse_schema(SCHEMA_TEXT), [source], tmp_path / "store")
    restarted_names, installed_names = set(), set()

    def create_channel(name):
        async def call_replica(method, payload, timeout_s):
            if method == "WriteChunk" and name not in restarted_names:
                restarted_names.add(name)
                raise RpcUnavailable("the remote end closed the connection")
            if method == "InstallStore":
                installed_names.add(name)
            return encode(False if method == "BeginUpload" else None)

        return call_replica

    channels = {name: create_channel(name) for name in ("r1", "r2", "r3")}
    asyncio.run(upload_to_majority(channels, tmp_path / "store", KEY, 0, Mock(), 30))
    assert len(installed_names) >= 2


def test_unreadable_cache_files_do_not_stop_the_boot(replica, tmp_path, monkeypatch):
    (tmp_path / "upload-records").mkdir()
    (tmp_path / "upload-records" / "00.v1").touch()
    monkeypatch.setattr(Path, "read_bytes", read_bytes := Mock(side_effect=OSError(5, "I/O error")))
    SourceChecks(replica, "host", tmp_path)
    UploadReceiver(replica, StoreDirectory(tmp_path), tmp_path)
    assert read_bytes.call_count == 2


def test_threads_of_replaced_source_checks_end_without_a_garbage_collection(replica, tmp_path):
    def count_threads():
        return sum(thread.name.startswith("sources") for thread in threading.enumerate())

    async def check_publications():
        checks, initial_count = SourceChecks(replica, "host", tmp_path), count_threads()
        for index in range(10):
            sources = (SourceFile(str(tmp_path / str(index)), 1, b""),)
            await checks.check_sources(methods.CheckSources("people", sources, b""))
        wait_until(lambda: count_threads() <= initial_count + 2)

    gc.disable()
    try:
        asyncio.run(check_publications())
    finally:
        gc.enable()


def test_hung_check_answers_every_poll_and_its_report_can_be_read_twice(
    replica, tmp_path, monkeypatch
):
    is_unblocked, report = threading.Event(), SourceReport("host", b"")
    monitor = Mock(read_report=Mock(side_effect=lambda _: is_unblocked.wait() and report))
    monkeypatch.setattr(source_checks, "SourceMonitor", lambda *_: monitor)
    request = methods.CheckSources("people", (), b"id", is_for_vote=True)

    async def poll_check():
        checks = SourceChecks(replica, "host", tmp_path)
        assert await checks.check_sources(request) == "running"
        monkeypatch.setattr(source_checks, "STALL_TIMEOUT_S", 0)
        assert await checks.check_sources(request) == "stalled"
        is_unblocked.set()
        while await checks.check_sources(request) != report:
            pass
        assert await checks.check_sources(request) == report

    asyncio.run(poll_check())
    assert monitor.read_report.call_count == 1


def test_concurrent_publications_each_hash_their_sources_once(replica, tmp_path, monkeypatch):
    is_hash_finished, monitors = threading.Event(), []

    def create_monitor(sources, verified_files, on_hash):
        def read_report(is_strict):
            while not is_hash_finished.wait(0.001):
                on_hash()

        monitors.append(Mock(read_report=read_report))
        return monitors[-1]

    async def poll_checks():
        checks = SourceChecks(replica, "host", tmp_path)
        for name in 3 * "abcd":
            await checks.check_sources(
                methods.CheckSources("people", (SourceFile(name, 1, b""),), b"")
            )

    monkeypatch.setattr(source_checks, "SourceMonitor", create_monitor)
    try:
        asyncio.run(poll_checks())
    finally:
        is_hash_finished.set()
    assert len(monitors) == 4
