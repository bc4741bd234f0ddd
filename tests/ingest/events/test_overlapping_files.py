"""Files of one table must not overlap, unless they are named as parts."""

from datetime import date, timedelta

import pytest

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
UUID, OTHER_UUID = "3f2a9c1e-77b0-4c1d-9e55-0a1b2c3d4e5f", "8d0e4b6a-1c2f-4a3b-8c7d-6e5f4a3b2c1d"


def create_rows(days, code="a", value=1):
    dates = [date(2020, 1, 1) + timedelta(day) for day in days]
    return [f"{key},{start},{code},{value}\n" for start in dates for key in range(PATIENT_COUNT)]


def count_events(directory, rows_by_name, **options):
    patients = directory / "patients.csv"
    patients.write_text("id,age\n" + "".join(f"{key},50\n" for key in range(PATIENT_COUNT)))
    for name, rows in rows_by_name.items():
        (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("id,start,code,value\n" + "".join(rows))
    paths = tuple(("labs", directory / name) for name in rows_by_name)
    report = validate_sources(SCHEMA, [patients], LoadOptions(event_paths=paths, **options))
    return report.events["labs"].event_count


@pytest.mark.parametrize(
    "names",
    [
        ("labs.csv", "labs.corrected.csv"),
        ("labs.csv", "archive/labs.csv"),
        ("labs.csv", "labs copy 2.csv"),
        ("labs (1).csv", "labs (2).csv"),
        ("labs_v1.csv", "labs_v2.csv"),
        ("2024-01-05.csv", "2024-02-05.csv"),
        ("data_20240105.csv", "data_20240205.csv"),
        ("data_2024_01.csv", "data_2024_02.csv"),
        ("data_05_11_24.csv", "data_05_12_24.csv"),
        ("labs_20240105_003012.csv", "labs_20240205_003027.csv"),
        ("labs_2024-01-05_0030.csv", "labs_2024-01-05_0045.csv"),
        ("labs_20240105_001.csv", "labs_20240205_002.csv"),
        ("labs_2024.01.05.csv", "labs_2024.01.06.csv"),
        ("labs_v1.0.csv", "labs_v1.1.csv"),
        ("labs_part_20240105.csv", "labs_part_20240205.csv"),
        ("labs_part1_20240105.csv", "labs_part1_20240205.csv"),
        ("labs_part1_5_1_2024.csv", "labs_part1_5_2_2024.csv"),
        ("part1.csv", "part1.corrected.csv"),
        ("part1.csv", "old/part2.csv"),
        ("year=2020/labs.csv", "year=2020/labs.new.csv"),
        (f"part-00000-{UUID}.csv", f"part-00000-{OTHER_UUID}.csv"),
    ],
)
def test_corrected_copy_is_refused_under_any_name(tmp_path, names):
    versions = create_rows(range(3)), create_rows(range(3), "b", 18)
    with pytest.raises(LoadError, match="most of the former's patients and start dates"):
        count_events(tmp_path, dict(zip(names, versions, strict=True)))


@pytest.mark.parametrize("invalid_events", ["error", "drop"])
def test_one_event_in_two_files_is_refused(tmp_path, invalid_events):
    rows = create_rows(range(20))
    files = {"a.csv": rows[:3000], "b.csv": rows[3000:6000], "c.csv": rows[5999:]}
    with pytest.raises(LoadError, match=r"b\.csv and \S+c\.csv .* 1 of the former's events"):
        count_events(tmp_path, files, invalid_events=invalid_events)


@pytest.mark.xfail(strict=True, raises=LoadError, reason="the overlap check ignores times of day")
def test_equal_events_at_different_times_are_no_overlap(tmp_path):
    times = [f"2020-01-01 {hour:02}:00:00" for hour in range(24)]
    rows = [f"{key},{time},a,1\n" for key in range(5) for time in times]
    assert count_events(tmp_path, {"labs_1.csv": rows[:60], "labs_2.csv": rows[60:]}) == len(rows)
    with pytest.raises(LoadError, match=" 2 of the former's events"):
        count_events(tmp_path, {"labs_1.csv": rows[:62], "labs_2.csv": rows[60:]})


def test_event_without_a_time_overlaps_one_at_any_time(tmp_path):
    rows = create_rows(range(4))
    timed_rows = [row.replace(",a,", " 08:30:00,a,") for row in rows]
    with pytest.raises(LoadError, match=" 1 of the former's events"):
        count_events(tmp_path, {"labs_1.csv": rows[:1001], "labs_2.csv": timed_rows[1000:]})


def test_overlap_in_another_time_zone_is_refused(tmp_path):
    rows = create_rows(range(4))
    first = [row.replace(",a,", " 08:30:00,a,") for row in rows[:1001]]
    second = [row.replace(",a,", " 07:30:00,a,") for row in rows[1000:]]
    with pytest.raises(LoadError, match=" 1 of the former's events"):
        count_events(tmp_path, {"labs_1.csv": first, "labs_2.csv": second})


def test_rebinding_accepts_files_that_overlap(tmp_path):
    rows = create_rows(range(3))
    files = {"a.csv": rows[:1000], "b.csv": rows[999:]}
    assert count_events(tmp_path, files, is_rebinding=True) == len(rows) + 1


def test_files_may_repeat_their_own_events_and_share_some_days(tmp_path):
    files = {
        "inpatient.csv": create_rows(range(4)) * 2,
        "outpatient.csv": create_rows(range(3, 7), value=1 + 2**32),
        "late.csv": create_rows([0], "b")[:1],
        "empty.csv": [],
    }
    assert count_events(tmp_path, files) == sum(map(len, files.values()))


@pytest.mark.parametrize(
    "names",
    [
        ("part (1).csv", "part (2).csv"),
        ("sodium.part1.csv", "potassium.part2.csv"),
        ("labs.1.csv", "labs.2.csv"),
        ("0-of-2.csv", "1-of-2.csv"),
        ("labs-000000000000.csv", "labs-000000000001.csv"),
        ("labs_20240105_000.csv", "labs_20240105_001.csv"),
        ("labs_part1_20240105.csv", "labs_part2_20240106.csv"),
        ("part-0.csv", "part-2000000.csv"),
        ("data_9.csv", "data_10.csv"),
        ("data_0_0_0.csv", "data_0_1_0.csv"),
        ("0000_part_00.csv", "0001_part_00.csv"),
        ("ward=a/labs.csv", "ward=b/labs.csv"),
        (f"part-00000-{UUID}-c000.csv", f"part-00001-{UUID}-c000.csv"),
        (f"part-00000-{UUID}-c000.csv", f"part-00000-{UUID}-c001.csv"),
    ],
)
def test_parts_may_share_days_and_events(tmp_path, names):
    first = create_rows(range(3))
    parts = first, create_rows(range(3), "b") + first[:20]
    assert count_events(tmp_path, dict(zip(names, parts, strict=True))) == 2 * len(first) + 20


def test_appended_export_keeps_its_parts_together(tmp_path):
    files = {
        f"part-0000{index}-{name}.csv": create_rows(days, str(index))
        for name, days, part_count in [(UUID, range(2), 2), (OTHER_UUID, range(2, 4), 3)]
        for index in range(part_count)
    }
    assert count_events(tmp_path, files) == sum(map(len, files.values()))
