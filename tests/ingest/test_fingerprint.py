import hashlib
import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.demo.synthetic import SCHEMA_PATH, write_site
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import load_schema, parse_schema
from stickystats.store.options import LoadOptions
from tests.support.loading import (
    CLEAN_CSV,
    SCHEMA,
    SCHEMA_TEXT,
    create_schema,
    validate_csv,
    write_parquet,
)

# The fingerprint keys the noise: changing this value would redraw every statistic.
GOLDEN_FINGERPRINT = "add6d98423ee0bc39b3ec22a8f1303086527d32948268f241680ae45b27c7ace"


def hash_integers(format_character, values):
    return hashlib.sha256(struct.pack(f"<{len(values)}{format_character}", *values)).digest()


def hash_strings(strings):
    encoded = [text.encode() for text in strings]
    return hash_integers("I", list(map(len, encoded))) + hashlib.sha256(b"".join(encoded)).digest()


def compute_reference_fingerprint(columns, rows):
    """The definition, row by row. `rows` maps a key to its units and sets of codes by name."""
    columns = sorted(columns, key=lambda column: column.name)
    message = b"stickystats fingerprint 1\0"
    message += hash_strings([f"{c.name}:{c.type}:{c.scale}" for c in columns])
    ranks = {}
    for name in (column.name for column in columns if column.type == "codes"):
        codes = sorted({code for row in rows.values() for code in row[name]})
        ranks[name] = {code: rank for rank, code in enumerate(codes)}
        message += hash_strings(codes)
    partitions = {}
    for key in sorted(rows):
        total = sum(byte * 0x9E3779B1 ** (i + 1) for i, byte in enumerate(key.encode()))
        partitions.setdefault(total % 2**32 >> 25, []).append(key)
    for _, keys in sorted(partitions.items()):
        fields = hash_strings(keys)
        for name in (column.name for column in columns):
            values = [rows[key][name] for key in keys]
            if name in ranks:
                fields += hash_integers("I", list(map(len, values)))
                fields += hash_integers("I", [ranks[name][c] for v in values for c in sorted(v)])
            else:
                fields += hash_integers("q", [-(2**63) if v is None else v for v in values])
        message += hashlib.sha256(fields).digest()
    return hashlib.sha256(message).digest()


def test_golden_vector(tmp_path):
    names = [column.name for column in SCHEMA.columns]
    rows = {
        "1": [34, 0, 1, 19753, 225, {"E119", "I10"}],
        "2": [71, 1, 0, 17959, None, set()],
        "3": [0, None, None, 10957, 800, {"N184"}],
    }
    rows = {key: dict(zip(names, values, strict=True)) for key, values in rows.items()}
    assert compute_reference_fingerprint(SCHEMA.columns, rows).hex() == GOLDEN_FINGERPRINT
    assert validate_csv(tmp_path, CLEAN_CSV).fingerprint.hex() == GOLDEN_FINGERPRINT


def test_runs_with_narrow_and_wide_code_ids_match_the_definition(tmp_path):
    schema = create_schema('type = "codes", pattern = "c[0-9]+|ü"')
    wide = {f"é{i}": [f"c{i * 70 + j}" for j in range(70)] for i in range(1000)}
    narrow = {f"k{i}": [f"c{i % 7}", "ü"][: i % 3] for i in range(1000)}
    paths = [
        write_parquet(tmp_path, {"id": list(rows), "x": list(rows.values())}, name)
        for name, rows in (("narrow.parquet", narrow), ("wide.parquet", wide))
    ]
    rows = {key: {"x": codes} for key, codes in (wide | narrow).items()}
    expected = compute_reference_fingerprint(schema.columns, rows)
    assert validate_sources(schema, paths, LoadOptions(key_pattern=".+")).fingerprint == expected


def test_layout_of_the_sources_is_ignored(tmp_path):
    schema = load_schema(SCHEMA_PATH)
    write_site(tmp_path / "site.parquet", 0, 5000, seed=1)
    expected = validate_sources(schema, [tmp_path / "site.parquet"]).fingerprint
    table = pq.read_table(tmp_path / "site.parquet")
    table = table.take(list(range(4999, -1, -1))).select(table.column_names[::-1])
    directory = tmp_path / "parts"
    directory.mkdir()
    write_parquet(directory, table[:3000], row_group_size=170)
    lines = [",".join(table.column_names)]
    for row in table[3000:].to_pylist():
        fields = ["|".join(v[::-1]) if isinstance(v, list) else v for v in row.values()]
        lines.append(",".join("" if field is None else str(field) for field in fields))
    (directory / "rest.csv").write_text("\n".join(lines))
    assert validate_sources(schema, [directory], LoadOptions(threads=1)).fingerprint == expected


def test_unused_dictionary_entries_are_ignored(tmp_path):
    schema = create_schema('type = "codes"')
    codes = pa.DictionaryArray.from_arrays(pa.array([1], pa.int32()), ["A", "B"])
    sources = [pa.ListArray.from_arrays([0, 1], codes), pa.array([["B"]])]
    paths = (write_parquet(tmp_path, {"id": [1], "x": source}) for source in sources)
    assert len({validate_sources(schema, [path]).fingerprint for path in paths}) == 1


def test_appended_category_value_keeps_the_fingerprint(tmp_path):
    schema = parse_schema(SCHEMA_TEXT.replace('"other"', '"other", "unknown"'))
    assert validate_csv(tmp_path, CLEAN_CSV, schema).fingerprint.hex() == GOLDEN_FINGERPRINT


@pytest.mark.parametrize(
    "replacements",
    [
        {"\n1,": "\n4,"},
        {"\n1,": "\nx,", "\n2,": "\n1,", "\nx,": "\n2,"},
        {",34,": ",35,"},
        {"female": ""},
        {"true": "false"},
        {"2024-01-31": "2024-01-30"},
        {"22.5": "22.6"},
        {"I10": "I11"},
        {"|I10": "", "N18.4": "N18.4|I10"},
        {"2,71,male,false,2019-03-04,,\n": ""},
    ],
)
def test_any_change_to_the_rows_changes_the_fingerprint(tmp_path, replacements):
    text = CLEAN_CSV
    for old, new in replacements.items():
        text = text.replace(old, new)
    assert validate_csv(tmp_path, text).fingerprint.hex() != GOLDEN_FINGERPRINT
