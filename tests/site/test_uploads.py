"""`--retire-previous` against unbound stores and partial uploads, on real processes."""

import secrets

import pytest

from stickystats.ingest.load import load_snapshot
from stickystats.query.schema.model import parse_schema
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server import methods
from stickystats.site.state import commands
from stickystats.steward.client import StewardClient
from tests.support import ages
from tests.support.network import run_command, wait_until


@pytest.fixture
def client(network):
    with StewardClient(network.directory / "site-01") as client:
        yield client


def upload_unbound_store(client, directory, snapshot, row_count, erasure_count=0):
    source = ages.write_rows(directory / f"{snapshot}.csv", row_count)
    store_directory = directory / f"{snapshot}-{erasure_count}"
    _, report = load_snapshot(parse_schema(ages.SCHEMA_TEXT), [source], store_directory)
    key = StoreKey("people", snapshot, report.fingerprint)
    assert client.upload_store(store_directory, key, erasure_count, lambda *_: None) == {}
    return key


def begin_partial_upload(client, dataset):
    chunk = methods.WriteChunk(secrets.token_bytes(16), "rows", 0, b"withdrawn rows")
    for name in client.replica_names:
        key = StoreKey(dataset, "partial", bytes(32))
        client.call_replica(name, methods.BeginUpload(chunk.upload_id, key, 0))
        client.call_replica(name, chunk)
    return chunk


def list_uploads(network, name):
    return [path.name for path in (network.get_data_directory(name) / "uploads").iterdir()]


def test_old_rows_are_erased_everywhere_and_an_absent_replica_is_reported(
    network, client, tmp_path
):
    unbound_key = upload_unbound_store(client, tmp_path, "unbound", 11)
    partial_chunk = begin_partial_upload(client, "people")
    other_chunk = begin_partial_upload(client, "other-dataset")
    absent_name = network.get_followers("site-01")[0]
    old_stores = {path.name for path in ages.list_stores(network, absent_name)}
    assert len(old_stores) == 2
    network.kill_node(absent_name)

    directory, source = network.directory / "site-01", ages.write_rows(tmp_path / "new.csv", 9)
    options = ("--dataset", "people", "--snapshot", "s2", "--retire-previous")
    result = run_command("site", "publish", directory, *options, source)
    assert f"{absent_name} may hold the retired rows" in result.stderr
    for name in set(client.replica_names) - {absent_name}:
        (store,) = ages.list_stores(network, name)
        assert store.name not in old_stores
        assert list_uploads(network, name) == [other_chunk.upload_id.hex()]
        with pytest.raises(RpcError, match="--retire-previous ran during this one"):
            client.call_replica(name, partial_chunk)
    result = run_command("site", "erasure", directory, check=False)
    assert result.returncode == 1 and f"{absent_name}  not confirmed" in result.stdout
    late_binding = commands.PublishSnapshot(
        "people", "unbound", None, 1, unbound_key.fingerprint, (), False, 0
    )
    with pytest.raises(RpcError, match="--retire-previous ran during this one"):
        client.submit_command(late_binding)

    network.start_node(absent_name)
    wait_until(lambda: not old_stores & {it.name for it in ages.list_stores(network, absent_name)})
    run_command("site", "erasure", directory)
    assert ages.request_new_counts(network)["site-01"] == ("s2", 9)


def test_store_that_a_later_publication_uploads_again_is_kept(network, client, tmp_path):
    upload_unbound_store(client, tmp_path, "s3", 11)
    key = upload_unbound_store(client, tmp_path, "s3", 11, erasure_count=1)
    ages.publish_rows(network, "site-01", "s2", 9, retire_previous=True)
    client.submit_command(
        commands.PublishSnapshot("people", "s3", None, 1, key.fingerprint, (), False, 1)
    )
    for name in client.replica_names:
        assert key.directory_name in {path.name for path in ages.list_stores(network, name)}
