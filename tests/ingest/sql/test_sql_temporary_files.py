"""The copies of a query's inputs, and the space that it may spill to."""

import pytest

from stickystats.ingest.load import validate_sources
from stickystats.ingest.sql import source
from stickystats.store.options import LoadError, LoadOptions
from tests.support.loading import create_schema, write_csv
from tests.support.queries import INTEGER, load_query


def test_damaged_copy_of_an_input_stops_the_load(tmp_path):
    def damage_copy(progress):
        if progress.stage == "read" and not progress.completed:
            (path,) = tmp_path.glob(".load-*/inputs/*/*.parquet")
            content = path.read_bytes()
            path.write_bytes(content.replace((77).to_bytes(8, "little"), bytes(8)))
            assert path.read_bytes() != content

    paths = [write_csv(tmp_path, "id,x\n1,77\n", "t.csv")]
    options = LoadOptions(sql_file=write_csv(tmp_path, "FROM t", "query.sql"))
    with pytest.raises(LoadError, match="a temporary file differs"):
        validate_sources(create_schema(INTEGER), paths, options, damage_copy, tmp_path)


def test_query_spills_only_to_the_space_that_its_inputs_leave(tmp_path, monkeypatch):
    def get_usable_bytes(_):
        return 2 << 20 if any(tmp_path.rglob("*.parquet")) else 1 << 30

    monkeypatch.setattr(source, "get_usable_bytes", get_usable_bytes)
    sql = "CREATE TABLE large AS SELECT repeat('x', 1000) || range FROM range(300000); FROM t"
    with pytest.raises(LoadError, match="half of the free disk space"):
        load_query(tmp_path, sql, {"t.csv": "id,x\n1,1\n"}, memory_limit_bytes=256 << 20)
