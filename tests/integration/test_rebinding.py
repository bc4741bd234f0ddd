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
    path = write_csv(tmp_path, f"{SOURCE}8,metformin\n")
    other_path = write_csv(tmp_path, f"{SOURCE}8,I10\n", "other.csv")
    for markers, invalid in [("none", "error"), ("0.3.0", "null"), ("0.5.0", "null")]:
        options = LoadOptions(invalid=invalid)
        with pytest.raises(LoadError, match="official spelling"):
            network.publish("site-01", markers, path, options=options)
        with monkeypatch.context() as patch:  # Load a new id as the earlier version did.
            patch.setattr(operations, "_list_load_options", lambda options, _: [options])
            earlier_options = replace(options, rebinding_markers=markers)
            network.publish("site-01", markers, path, options=earlier_options)
        network.publish("site-01", markers, path, options=options)
        with pytest.raises(RpcError, match="bound to other rows"):
            network.publish("site-01", markers, other_path, options=options)


def test_bound_id_accepts_a_query_on_detected_types(create_network, tmp_path):
    schema = 'dataset = "patients"\nkey = "id"\ncolumns.x = { type = "integer", min = 0, max = 99 }'
    schema_path = write_csv(tmp_path, schema, "schema.toml")
    network = create_network(
        site_count=1, replica_count=1, coordinator_count=1, schema_path=schema_path
    )
    path = write_csv(tmp_path, "id,v\n1,9\n1,10\n", "t.csv")

    def publish_expression(expression):
        sql_file = write_csv(tmp_path, f"SELECT id, {expression} AS x FROM t GROUP BY 1", "q.sql")
        network.publish("site-01", "s1", path, options=LoadOptions(sql_file=sql_file))

    for expression in ("max(parse_integer(v))", "max(v)", "min(v) + 1"):
        publish_expression(expression)
    for expression in ("count(v)", "max(length(v))"):
        with pytest.raises(RpcError, match="bound to other rows"):
            publish_expression(expression)
