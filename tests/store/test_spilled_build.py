from types import SimpleNamespace

import pytest

from stickystats.query.schema.model import parse_schema
from stickystats.store.build.creation import create_store
from stickystats.store.build.output import StoreOutput
from stickystats.store.options import ignore_progress
from tests.support.events.stores import _build_table

SCHEMA = parse_schema("""
dataset = "test"
key = "id"
[columns]
age = { type = "integer", min = 0, max = 120 }
""")


def build_spilled_store(directory):
    table = _build_table(SCHEMA, [{"age": index % 100} for index in range(500)])
    options = SimpleNamespace(threads=1, memory_limit_bytes=0, limits_row_codes=True)
    return create_store(table, bytes(32), directory, directory, options, ignore_progress)


def test_build_accepts_intact_temporary_arrays(tmp_path):
    assert build_spilled_store(tmp_path).row_count == 500


def test_build_detects_damage_to_a_temporary_array(tmp_path, monkeypatch):
    create_array, reserve_bytes, arrays = (
        StoreOutput.create_temporary_array,
        StoreOutput.reserve_bytes,
        [],
    )

    def record_array(*arguments):
        arrays.append(create_array(*arguments))
        return arrays[-1]

    def damage_ordinals(*arguments):
        if arrays[-1].itemsize == 1:
            arrays[-1][0] ^= 1
        return reserve_bytes(*arguments)

    monkeypatch.setattr(StoreOutput, "create_temporary_array", record_array)
    monkeypatch.setattr(StoreOutput, "reserve_bytes", damage_ordinals)
    with pytest.raises(OSError, match="failed verification"):
        build_spilled_store(tmp_path)
