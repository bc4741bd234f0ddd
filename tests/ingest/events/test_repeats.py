"""A table that may have one event twice is refused, whatever its files are named."""

import random
from datetime import date, timedelta
from uuid import UUID

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from stickystats.ingest.events.event_ids import NO_ID, hash_field
from stickystats.ingest.load import validate_sources
from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadError, LoadOptions

PATIENT_COUNT = 600  # More than one partition.
SCHEMA = parse_schema("""
    dataset = "d"
    key = "id"
    columns.age = { type = "integer", min = 0, max = 99 }
    [events.labs]
    start = { type = "date", min = 1990-01-01, max = 2030-12-31 }
    code = { type = "code", pattern = "[a-z0-9]" }
    value = { type = "integer", min = 0, max = 1_000_000_000_000 }
""")
SHARED_DAY = "look like copies or overlapping exports .* events of one patient and day"
BY_ID = {"event_ids": ("labs=result_id",)}
NAME_PAIRS = [
    ("labs.csv", "labs.corrected.csv"),
    ("labs.csv", "archive/labs.csv"),
    ("labs_1.csv", "labs_2.csv"),
    ("sodium.csv", "potassium.csv"),
    ("data_20240105.csv", "data_20240205.csv"),
    ("data_999.csv", "data_1000.csv"),
    ("part1.csv", "part2.csv"),
    ("0-of-2.csv", "1-of-2.csv"),
    ("extract=2024-01-05/labs.csv", "extract=2024-02-05/labs.csv"),
]


def create_rows(days, code="a", value=1):
    dates = [date(2020, 1, 1) + timedelta(day) for day in days]
    return [f"{key},{start},{code},{value}\n" for start in dates for key in range(PATIENT_COUNT)]


def count_events(directory, rows_by_name, **options):
    patients = directory / "patients.csv"
    patients.write_text("id,age\n" + "".join(f"{key},50\n" for key in range(PATIENT_COUNT)))
    for name, rows in rows_by_name.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        has_ids = rows and rows[0].count(",") > 3
        path.write_text(f"{'result_id,' if has_ids else ''}id,start,code,value\n{''.join(rows)}")
    paths = tuple(("labs", directory / name) for name in rows_by_name)
    report = validate_sources(SCHEMA, [patients], LoadOptions(event_paths=paths, **options))
    return report.events["labs"].event_count


def add_ids(rows, first_id=0):
    return [f"{index},{row}" for index, row in enumerate(rows, first_id)]


@pytest.mark.parametrize("names", NAME_PAIRS)
@pytest.mark.parametrize(("code", "value"), [("a", 1), ("a", 18), ("b", 18)])
def test_one_repeated_or_corrected_event_is_refused_under_any_name(tmp_path, names, code, value):
    first, second = create_rows(range(3)), create_rows(range(2, 5), code, value)
    files = dict(zip(names, [first, second[PATIENT_COUNT - 1 :]], strict=True))
    with pytest.raises(LoadError, match=rf"{SHARED_DAY} \(the patient '599' on 2020-01-03\)"):
        count_events(tmp_path, files)


@pytest.mark.parametrize("names", NAME_PAIRS)
def test_files_with_different_ids_may_share_days_and_values(tmp_path, names):
    rows = add_ids(create_rows(range(3)) + create_rows(range(3), value=2) + create_rows([0]))
    random.Random(0).shuffle(rows)
    files = dict(zip(names, [rows[:2000], rows[2000:]], strict=True))
    assert count_events(tmp_path, files, **BY_ID) == len(rows)


@pytest.mark.parametrize("invalid_events", ["error", "drop"])
def test_error_names_the_two_files(tmp_path, invalid_events):
    rows = create_rows(range(20))
    files = {"a.csv": rows[:3000], "b.csv": rows[3000:6000], "c.csv": rows[5999:]}
    with pytest.raises(LoadError, match=rf"b\.csv and \S+c\.csv {SHARED_DAY}.* merge .* labs="):
        count_events(tmp_path, files, invalid_events=invalid_events)


@pytest.mark.parametrize("name", ["a.csv", "b.csv"])
def test_corrected_event_with_its_id_is_refused(tmp_path, name):
    files = {"a.csv": add_ids(create_rows(range(3))), "b.csv": []}
    files[name].append("007,7,2021-05-05,b,18\n")
    with pytest.raises(LoadError, match=r"the same result_id \(the patient '7'.* event, pass"):
        count_events(tmp_path, {it: rows for it, rows in files.items() if rows}, **BY_ID)


def test_event_without_its_id_needs_its_day_in_one_file(tmp_path):
    rows = add_ids(create_rows(range(2)) + create_rows(range(2), value=2))
    files = {"a.csv": rows[:1200], "b.csv": [*rows[1200:], *[",7,2021-05-05,a,1\n"] * 2]}
    assert count_events(tmp_path, files, **BY_ID) == len(rows) + 2
    files["b.csv"].append("NULL,7,2020-01-01,a,1\n")
    with pytest.raises(LoadError, match=SHARED_DAY):
        count_events(tmp_path, files, **BY_ID)


def test_start_and_code_can_identify_events(tmp_path):
    times = [f"2020-01-01 {hour:02}:00:00" for hour in range(24)]
    rows = [
        f"{key},{time},{code},{hour}\n"
        for key in range(5)
        for hour, time in enumerate(times)
        for code in "ab"
    ]
    options = {"event_ids": ("labs=start,code",)}
    files = {"labs_1.csv": rows[:121], "labs_2.csv": rows[121:]}
    assert count_events(tmp_path, files, **options) == len(rows)
    files["labs_2.csv"].append("0,1 Jan 2020 3:00,a,5\n")
    with pytest.raises(LoadError, match="the same start and code"):
        count_events(tmp_path, files, **options)


@pytest.mark.parametrize("offsets", [("", ""), ("+01:00", "Z")])
def test_start_in_the_id_does_not_admit_an_overlap_in_another_time_zone(tmp_path, offsets):
    local_rows, utc_rows = (
        [row.replace(",a,", f"T{hour}:30:00{offset},a,") for row in create_rows(range(4))]
        for hour, offset in zip((11, 10), offsets, strict=True)
    )
    files = {"part1.csv": local_rows[:1001], "part2.csv": utc_rows[1000:]}
    with pytest.raises(LoadError, match="an event with the same values"):
        count_events(tmp_path, files, event_ids=("labs=Start,code",))


@pytest.mark.xfail(strict=True, raises=LoadError, reason="a copy in another time zone is equal")
def test_equal_readings_of_one_day_may_be_in_two_files(tmp_path):
    files = {f"{hour}.csv": [f"1,2020-01-01 {hour}:00,a,1\n"] for hour in (10, 11)}
    count_events(tmp_path, files, event_ids=("labs=start,code",))


@pytest.mark.parametrize("shard_count", [1, 2, 200])
@pytest.mark.parametrize("new_day_count", [0, 9])
def test_second_export_with_new_ids_is_refused(tmp_path, shard_count, new_day_count):
    files = {}
    for run_index, day_count in enumerate([2, 2 + new_day_count]):
        rows = create_rows(range(day_count))
        random.Random(run_index).shuffle(rows)
        rows = add_ids(rows, 10_000 * run_index)
        files |= {f"part{it}-{run_index}.csv": rows[it::shard_count] for it in range(shard_count)}
    with pytest.raises(LoadError, match=r"a second export with other ids.* merge the files"):
        count_events(tmp_path, files, **BY_ID)


@pytest.mark.xfail(strict=True, reason="rows with different ids can be separate events")
@pytest.mark.parametrize(
    "rows_by_name",
    [
        {"a.csv": create_rows([0]) * 2},
        {"a.csv": create_rows([0]), "b.csv": create_rows([0], value=2)},
        {"a.csv": create_rows(range(3)), "b.csv": create_rows(range(2, 5))},
    ],
    ids=["one_file", "corrected", "minority"],
)
def test_repeat_with_a_new_id_is_refused(tmp_path, rows_by_name):
    items = enumerate(rows_by_name.items())
    files = {name: add_ids(rows, 10_000 * index) for index, (name, rows) in items}
    with pytest.raises(LoadError):
        count_events(tmp_path, files, **BY_ID)


@pytest.mark.parametrize("times", [("", " 08:30:00"), (" 08:30:00", " 07:30:00")])
def test_overlap_with_other_times_of_day_is_refused(tmp_path, times):
    rows = create_rows(range(4))
    first, second = ([row.replace(",a,", f"{time},a,") for row in rows] for time in times)
    with pytest.raises(LoadError, match=SHARED_DAY):
        count_events(tmp_path, {"labs_1.csv": first[:1001], "labs_2.csv": second[1000:]})


def test_rebinding_accepts_files_that_overlap(tmp_path):
    rows = create_rows(range(3))
    files = {"a.csv": rows[:1000], "b.csv": rows[999:]}
    assert count_events(tmp_path, files, is_rebinding=True) == len(rows) + 1


def test_files_with_different_days_may_repeat_some_of_their_own_events(tmp_path):
    files = {
        "early.csv": create_rows(range(4)) + create_rows(range(3)),
        "late.csv": create_rows([4])[:9] * 2,
        "empty.csv": [],
    }
    assert count_events(tmp_path, files) == sum(map(len, files.values()))


@pytest.mark.parametrize("copy_count", [2, 3])
@pytest.mark.parametrize("other_files", [{}, {"a.csv": create_rows([9])}])
def test_file_that_repeats_a_whole_export_is_refused(tmp_path, copy_count, other_files):
    rows = (create_rows(range(3)) + create_rows([0])) * copy_count
    with pytest.raises(LoadError, match=r"b\.csv looks like several copies of one export"):
        count_events(tmp_path, other_files | {"b.csv": sorted(rows)})


@pytest.mark.xfail(strict=True, reason="without an id, equal rows of one file are separate events")
def test_file_that_repeats_a_part_of_an_export_is_refused(tmp_path):
    with pytest.raises(LoadError):
        count_events(tmp_path, {"labs.csv": create_rows(range(3)) + create_rows(range(4))})


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"event_ids": ("labs",)}, "must be TABLE=FIELD"),
        ({"event_ids": ("labs=a,",)}, "must be TABLE=FIELD"),
        ({"event_ids": ("lab=code",)}, "--event-id: unknown event table"),
        (BY_ID, "missing columns: 'result_id'"),
    ],
)
def test_event_id_must_apply(tmp_path, options, message):
    with pytest.raises(LoadError, match=message):
        count_events(tmp_path, {"labs.csv": create_rows([0])}, **options)


def test_ids_are_compared_across_types():
    def hash_values(values, data_type=None):
        return hash_field(pa.array(values, data_type)).tolist()

    expected = hash_values([0, 7, None])
    assert expected[0] != NO_ID == expected[2]
    assert hash_values(["0", " 007", "NA"]) == hash_values([0.0, 7.0, None]) == expected
    assert hash_values(["0.0", "7", ""], pa.dictionary(pa.int32(), pa.string())) == expected
    assert hash_values(["R-1 ", "r-2"]) == hash_values([b"R-1", b"r-2"]) != hash_values(["a", "b"])
    assert hash_values(["a0B5e00000X00A"]) != hash_values(["a0B5e00000X00a"])
    moment = "2020-01-01 08:30:00"
    assert hash_values([moment]) == hash_field(pa.array([moment]).cast("timestamp[us]")).tolist()


@pytest.mark.parametrize("template", ["{0}", " {{{0}}} ", "{0.hex}"])
@pytest.mark.parametrize("change_case", [str.lower, str.upper])
def test_uuid_has_one_hash_as_text_and_as_bytes(template, change_case):
    generator = random.Random(0)
    ids = [UUID(int=generator.getrandbits(128)) for _ in range(1000)]
    ids += [UUID(int=1 << 64 | value << shift) for value in range(1, 256) for shift in (0, 120)]
    texts = pa.array(["", *(change_case(template.format(it)) for it in ids)])
    expected = hash_field(pa.array([None, *(it.bytes for it in ids)], pa.uuid())).tolist()
    assert hash_field(texts).tolist() == expected
    assert len(set(expected)) == len(texts)


@pytest.mark.parametrize("prefix", ["", "0x"])
@pytest.mark.parametrize("change_case", [str.lower, str.upper])
def test_digest_has_one_hash_as_text_and_as_bytes(prefix, change_case):
    generator = random.Random(0)
    ids = [generator.randbytes(generator.choice([16, 20, 32])) for _ in range(1000)]
    expected = hash_field(pa.array(ids)).tolist()
    assert hash_field(pa.array([change_case(prefix + it.hex()) for it in ids])).tolist() == expected
    assert len(set(expected)) == len(ids)


def test_hyphens_outside_a_uuid_distinguish_ids():
    first, second = hash_field(pa.array([f"{'1' * 26}-{it}" for it in ("10-1234", "1012-34")]))
    assert first != second


@pytest.mark.parametrize("data_type", [pa.binary(16), pa.uuid()])
def test_binary_uuids_identify_events(tmp_path, data_type):
    generator = random.Random(0)
    ids = [UUID(int=generator.getrandbits(128)).bytes for _ in range(40)]
    (patients := tmp_path / "patients.csv").write_text("id,age\n1,50\n")
    options = LoadOptions(event_paths=(("labs", tmp_path / "labs.parquet"),), **BY_ID)

    def count_rows(values):
        row = {"id": 1, "start": date(2020, 1, 1), "code": "a", "value": 1}
        table = pa.Table.from_pylist([row] * len(values))
        table = table.append_column("result_id", pa.array(values, data_type))
        pq.write_table(table, tmp_path / "labs.parquet")
        return validate_sources(SCHEMA, [patients], options).events["labs"].event_count

    assert count_rows(ids) == len(ids)
    with pytest.raises(LoadError, match="the same result_id"):
        count_rows([*ids, ids[0]])
