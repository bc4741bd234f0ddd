"""A snapshot id that an earlier version bound accepts its rows again, and no others."""

import pytest

from stickystats.ingest.values import codes
from stickystats.runtime.net.rpc import RpcError
from stickystats.steward import operations
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import write_csv

SOURCE = "id,dx\n1,e11.9\n2,E119|E11.9\n3,860975\n"


def test_bound_id_accepts_only_its_fingerprint(create_network, tmp_path, monkeypatch):
    schema_path = tmp_path / "schema.toml"
    schema_path.write_text('dataset = "patients"\nkey = "id"\ncolumns.dx = { type = "codes" }')
    network = create_network(
        site_count=1, replica_count=1, coordinator_count=1, schema_path=schema_path
    )
    with pytest.raises(ValueError, match="has no rows"):
        operations.publish_snapshot(
            network.directory / "site-01", "patients", "s1", [write_csv(tmp_path, "id,dx\n")]
        )
    path = write_csv(tmp_path, SOURCE)
    with pytest.raises(LoadError, match="860975"):
        network.publish("site-01", "s1", path)
    with monkeypatch.context() as patch:  # Load a new id as an earlier version did.
        patch.setattr(codes, "find_code_error", lambda *_: None)
        network.publish("site-01", "s1", path)
    sql_file = write_csv(tmp_path, "FROM source", "query.sql")
    for options in (LoadOptions(), LoadOptions(sql_file=sql_file)):
        network.publish("site-01", "s1", path, options=options)
    with pytest.raises(RpcError, match="bound to other rows"):
        network.publish("site-01", "s1", write_csv(tmp_path, f"{SOURCE}4,I10\n", "other.csv"))
