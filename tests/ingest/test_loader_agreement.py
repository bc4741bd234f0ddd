"""The same damage, through every way of loading, gives the clean rows or the same refusal."""

import csv
import gzip
import io
import random
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.atlas.omop import build_omop_document
from stickystats.ingest.load import validate_sources
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.query.schema.model import decode_schema
from stickystats.store.options import LoadError, LoadOptions
from tests.support.queries import IDENTIFIER, IGNORED, format_table

PERSON_COUNT = 30
PERSONS = "person_id,year_of_birth\n" + "".join(f"{key},1950\n" for key in range(PERSON_COUNT))
BIRTH_YEAR = {"type": "integer", "min": 0, "max": 10**15}
DECLARATIONS = build_omop_document()["events"]["drug_era"]
QUERY = """SELECT person_id, coalesce(bit_xor(hash(start, code, gap_days)) % 1e12::BIGINT, 0)
    + count(code) AS birth_year FROM person LEFT JOIN drug_era USING (person_id) GROUP BY ALL"""
INPUTS = format_table("person", person_id=IDENTIFIER, year_of_birth=IGNORED) + format_table(
    "drug_era",
    person_id=IDENTIFIER,
    start='type = "date", min = 1921-01-01, max = 2099-12-31',
    code='type = "code", system = "omop"',
    gap_days='type = "integer", min = 0, max = 100_000_000, nullable = true',
    note=IGNORED,
)


def create_schema(**tables):
    document = {"dataset": "d", "key": "person_id", "columns": {"birth_year": BIRTH_YEAR}}
    return decode_schema(msgspec.json.encode(document | ({"events": tables} if tables else {})))


EVENT_SCHEMA = create_schema(
    drug_era={name: DECLARATIONS[name] for name in ("start", "code", "gap_days")}
)


def load_events(export, **options):
    (path := export.directory.with_suffix(".csv")).write_text(
        PERSONS.replace("year_of_birth", "birth_year")
    )
    options = LoadOptions(event_paths=(("drug_era", export.directory),), **options)
    return validate_sources(EVENT_SCHEMA, [path], options).fingerprint


def load_omop(export, **options):
    (export.directory / "person.csv").write_text(PERSONS)
    options = LoadOptions(omop_directory=export.directory, **options)
    return validate_sources(EVENT_SCHEMA, [], options).fingerprint


def load_query(export, **options):
    (export.directory / "person.csv").write_text(PERSONS)
    (sql_file := export.directory.with_suffix(".sql")).write_text(QUERY)
    (inputs_file := export.directory.with_suffix(".toml")).write_text(INPUTS)
    options = LoadOptions(sql_file=sql_file, inputs_file=inputs_file, **options)
    return validate_sources(create_schema(), [export.directory], options).fingerprint


def load_vocabulary(export):
    (export.directory / "concept_ancestor.csv").write_text(
        f"ancestor_concept_id,descendant_concept_id\n1,{export.rows[0][ID_INDEX]}\n"
    )
    options = LoadOptions(threads=1)
    return build_vocabulary(export.directory, export.directory.with_suffix(".out"), options).digest


# The fields are a key, a date, an id, a nullable number and free text.
EVENT_FIELDS = ["person_id", "start", "code", "gap_days", "note"]
OMOP_FIELDS = ["person_id", "drug_era_start_date", "drug_concept_id", "gap_days", "note"]
CONCEPT_FIELDS = ["concept_code", "valid_start_date", "concept_id", "other", "concept_name"]
LOADERS = {
    load_events: ("drug_era", EVENT_FIELDS),
    load_omop: ("drug_era", OMOP_FIELDS),
    load_query: ("drug_era", EVENT_FIELDS),
    load_vocabulary: ("concept", CONCEPT_FIELDS),
}
ID_INDEX, NUMBER_INDEX = 2, 3


@dataclass
class Export:
    directory: Path
    table: str
    fields: list[str]
    rows: list[list[object]]

    def write_file(self, name, rows=None, delimiter=","):
        """`name` has {} for the table."""
        rows = self.rows if rows is None else rows
        (path := self.directory / name.format(self.table)).parent.mkdir(parents=True, exist_ok=True)
        if path.suffix == ".parquet":
            pq.write_table(pa.table(list(map(list, zip(*rows, strict=True))), self.fields), path)
            return
        csv.writer(stream := io.StringIO(), delimiter=delimiter).writerows([self.fields, *rows])
        content = stream.getvalue().encode()
        path.write_bytes(gzip.compress(content) if path.suffix == ".gz" else content)

    def write_values(self, name, index, convert_value):
        rows = [[*row[:index], convert_value(row[index]), *row[index + 1 :]] for row in self.rows]
        self.write_file(name, rows)


def create_export(directory, loader, seed):
    generator = random.Random(seed)
    rows = [
        [
            generator.randrange(PERSON_COUNT),
            str(date(2000, 1, 1) + timedelta(generator.randrange(9000))),
            concept_id,
            generator.choice([None, generator.randrange(90)]),
            generator.choice(["plain", '"quoted" text', "two\nlines", "a, b"]),
        ]
        for concept_id in generator.sample(range(10, 10**8), generator.randrange(40, 80))
    ]
    return Export(directory, *LOADERS[loader], rows)


def write_parts(*names):
    def write_export(export):
        for index, name in enumerate(names):
            export.write_file(name, export.rows[index :: len(names)])

    return write_export


def write_copies(*names):
    return lambda export: [export.write_file(name) for name in names]


def write_ids(name, convert_id):
    return lambda export: export.write_values(name, ID_INDEX, convert_id)


def write_nulls(token):
    return lambda export: export.write_values(
        "{}.csv", NUMBER_INDEX, lambda value: token if value is None else value
    )


def write_archive(export):
    export.write_file("{}.csv")
    export.write_file("{}.2.csv.xz")


# Each has the function that writes the table, and the refusal, or None for the clean rows.
FILE_DAMAGES = {
    "numbered_parts": (write_parts("{}.csv", "{}.2.parquet", "{}.3.csv.gz"), None),
    "directory_parts": (write_parts("{}/a.csv", "{}/b.parquet"), None),
    "quoted_tsv": (lambda export: export.write_file("{}.tsv", delimiter="\t"), None),
    "exact_float_ids": (write_ids("{}.parquet", float), None),
    "hidden_copy": (write_copies("{}.csv", "_old/{}.csv"), None),
    "compressed_copy": (write_copies("{}.csv", "{}.csv.gz"), "look like copies"),
    "converted_copy": (write_copies("{}.csv", "{}.parquet"), "look like copies"),
    "marked_copy": (write_copies("{}/a.csv", "{}/Copy of a.csv"), "like copies|same content"),
    "numbered_copy": (write_copies("{}/a.csv", "{}/a copy 2.parquet"), "look like copies"),
    "equal_parts": (write_copies("{}.1.csv", "{}.2.csv"), "have the same content"),
    "nested_copy": (write_copies("{}.csv", "2026-12/{}.csv"), r"2026-12/\w+\.csv"),
    "renamed_copy": (write_copies("{}.csv", "{}.old.csv"), r"\.old\.csv"),
    "unreadable_part": (write_archive, r"csv\.xz may be a part"),
    "rounded_float_ids": (write_ids("{}.parquet", lambda it: it * 2.0**50), "lost digits"),
    "rounded_text_ids": (write_ids("{}.csv", "{:.2e}".format), "lost digits|floating-point"),
}
# Each has the token in place of null, the arguments of `--null`, and the refusal.
NULL_DAMAGES = [
    ("NULL", (), "column 'gap_days': 'NULL' .* pass --null 'NULL'"),
    ("NULL", ("NULL",), None),
    ("9999", ("gap_days=9999",), None),
    ("9999", ("9999", "gap_days=9999"), None),
    ("9999", ("gap=9999",), "no source has a column 'gap'"),
    ("", ("person_id=1",), "--null 'person_id=1'|column 'person_id'"),
]


def check_damage(directory, loader, seed, write_export, refusal, **options):
    export = create_export(directory / "damaged", loader, seed)
    write_export(export)
    if refusal:
        with pytest.raises(LoadError, match=refusal) as error:
            loader(export, **options)
        assert "pass --invalid-events" not in str(error.value)
    else:
        (clean := create_export(directory / "clean", loader, seed)).write_file("{}.csv")
        assert loader(export, **options) == loader(clean)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("loader", LOADERS)
@pytest.mark.parametrize("name", FILE_DAMAGES)
def test_damaged_files(tmp_path, name, loader, seed):
    check_damage(tmp_path, loader, f"{name}{seed}", *FILE_DAMAGES[name])


@pytest.mark.parametrize("invalid_events", ["error", "drop"])
@pytest.mark.parametrize("loader", [load_events, load_omop, load_query])
@pytest.mark.parametrize(("token", "arguments", "refusal"), NULL_DAMAGES)
def test_null_tokens(tmp_path, token, arguments, refusal, loader, invalid_events):
    options = {"null_tokens": arguments, "invalid_events": invalid_events}
    check_damage(tmp_path, loader, token, write_nulls(token), refusal, **options)


@pytest.mark.parametrize("loader", LOADERS)
@pytest.mark.parametrize("name", ["{}_batch2.csv", "{}-chunk-02.csv", "late.csv"])
def test_part_with_another_name_is_never_skipped(tmp_path, name, loader):
    refusal = None if loader is load_events else "a part of"  # Its directory has one table.
    check_damage(tmp_path, loader, name, write_parts("{}.csv", name), refusal)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("loader", [load_events, load_omop])
def test_earlier_version_of_an_event_table_is_refused(tmp_path, loader, seed):
    def write_versions(export):
        export.write_file("{}/december.parquet", export.rows[:30][::-1])
        export.write_file("{}/january.csv")

    check_damage(tmp_path, loader, seed, write_versions, "overlapping exports")


@pytest.mark.parametrize("loader", [load_events, load_omop])
@pytest.mark.parametrize(
    "names",
    [
        ("{}/part (1).csv", "{}/part (2).csv"),
        ("{}/lis.csv", "{}/lis_old.csv"),
        ("{0}/2019/{0}.csv", "{0}/2020/01/{0}.csv"),
        ("{}.csv", "{}.parquet"),
    ],
)
def test_files_that_are_named_like_copies_load_unless_they_overlap(tmp_path, loader, names):
    def write_overlapping_parts(export):
        export.write_file(names[0], export.rows[:20])
        export.write_file(names[1], export.rows[18:])

    check_damage(tmp_path / "disjoint", loader, 0, write_parts(*names), None)
    check_damage(tmp_path / "overlap", loader, 0, write_overlapping_parts, "look like copies")


@pytest.mark.parametrize("loader", [load_events, load_omop])
def test_two_runs_of_a_sharded_export_are_refused(tmp_path, loader):
    def write_runs(export):
        export.rows = [[*row[:2], code, *row[3:]] for row in export.rows for code in range(1, 14)]
        for count in (3, 4):
            write_parts(*(f"{{}}/{index}-of-{count}.csv" for index in range(count)))(export)

    check_damage(tmp_path, loader, 0, write_runs, "overlapping exports")


@pytest.mark.parametrize("loader", [load_events, load_omop])
def test_readings_that_differ_only_in_their_time_need_one_file(tmp_path, loader):
    def load_shards(name, hours_by_file):
        export = create_export(tmp_path / name, loader, 0)
        time_field = "drug_era_start_datetime"
        export.fields = [*export.fields, time_field]
        for index, hours in enumerate(hours_by_file):
            rows = [
                [
                    key,
                    text if loader is load_omop else f"{text} {hour}:00",
                    *rest,
                    f"{text} {hour}:00",
                ]
                for key, text, *rest in export.rows
                for hour in hours
            ]
            export.write_file(f"{{}}/{index}.csv", rows)
        field = time_field if loader is load_omop else "start"
        return loader(export, event_ids=(f"drug_era={field},{export.fields[ID_INDEX]}",))

    assert load_shards("merged", [[10, 11]]) != load_shards("single", [[10]])
    with pytest.raises(LoadError, match=r"the same values.* merge the files"):
        load_shards("shards", [[10], [11]])  # Also one export in two time zones.
    with pytest.raises(LoadError, match="two events have the same"):
        load_shards("copies", [[10, 11], [11, 10]])


def write_numbered_rows(rows_by_name):
    """Each row is an id, and the index of one of the export's rows."""

    def write_export(export):
        export.fields = [*export.fields, "drug_era_id"]
        for name, rows in rows_by_name.items():
            export.write_file(name, [[*export.rows[index], event_id] for event_id, index in rows])

    return write_export


@pytest.mark.parametrize(
    ("rows_by_name", "refusal"),
    [
        ({"{}.csv": [(1, 0), (2, 1), (1, 0)]}, "repeats an event .* the same drug_era_id"),
        ({"{}.1.csv": [(1, 0)], "{}.2.parquet": [(2, 1), (1, 0)]}, "the same drug_era_id"),
        ({"{}.1.csv": [(1, 0)], "{}.2.csv": [(2, 1), (3, 0)]}, "an event with the same values"),
    ],
)
def test_primary_key_of_the_cdm_shows_repeats(tmp_path, rows_by_name, refusal):
    check_damage(tmp_path, load_omop, 0, write_numbered_rows(rows_by_name), refusal)


def test_shards_with_the_primary_key_of_the_cdm_may_share_days(tmp_path):
    def load_shards(shard_count, code_count, **options):
        export = create_export(tmp_path / f"{shard_count}-{code_count}", load_omop, 0)
        export.rows = [[1, "2020-01-01", 10 + index % code_count, 0, ""] for index in range(40)]
        rows = [(index, index) for index in range(40)]
        shards = {f"{{}}/{index}.csv": rows[index::shard_count] for index in range(shard_count)}
        write_numbered_rows(shards)(export)
        return load_omop(export, **options)

    options = {"event_ids": ("drug_era=drug_era_id",)}
    assert load_shards(3, 40) == load_shards(1, 40)
    assert load_shards(3, 32, **options) == load_shards(1, 32)
    with pytest.raises(LoadError, match="a second export with other ids"):
        load_shards(3, 20, **options)
