"""A snapshot id that an earlier version bound accepts its rows again, and no others."""

import pytest
from msgspec.structs import replace

from stickystats.runtime.net.rpc import RpcError
from stickystats.steward import operations
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import write_csv

SOURCE = "id,dx\n1,e11.9\n01,E11.x\n3,E119|E11.9\n4,NA\n5,NaN\n6,.a\n7,4019.0\n"


def test_bound_id_accepts_the_spellings_of_earlier_versions(create_network, tmp_path, monkeypatch):
    schema_path = tmp_path / "schema.toml"
    schema_path.write_text('dataset = "patients"\nkey = "id"\ncolumns.dx = { type = "codes" }')
    network = create_network(
        site_count=1, replica_count=1, coordinator_count=1, schema_path=schema_path
    )
    path = write_csv(tmp_path, f"{SOURCE}8,{'A' * 300}\n")
    other_path = write_csv(tmp_path, f"{SOURCE}8,I10\n", "other.csv")
    for markers, invalid in [("none", "error"), ("0.3.0", "null"), ("0.5.0", "null")]:
        options = LoadOptions(invalid=invalid)
        with pytest.raises(LoadError, match="lower case"):
            network.publish("site-01", markers, path, options=options)
        with monkeypatch.context() as patch:  # Load a new id as the earlier version did.
            patch.setattr(operations, "_list_load_options", lambda options, _: [options])
            earlier_options = replace(options, rebinding_markers=markers)
            network.publish("site-01", markers, path, options=earlier_options)
        network.publish("site-01", markers, path, options=options)
        with pytest.raises(RpcError, match="bound to other rows"):
            network.publish("site-01", markers, other_path, options=options)
