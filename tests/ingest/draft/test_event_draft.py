import shlex

from stickystats.query.schema.model import parse_schema
from tests.support.events.exports import list_arguments, write_export
from tests.support.network import run_command

PATIENTS = "id,age\n" + "".join(f"{key},{20 + key % 50}\n" for key in range(1, 101))
LABS = "ID,Start,code,value,unit\n" + "".join(
    f"{key},2020-01-{day:02},4548-4,{'NA' if day == 3 else (key + day) % 7 + 4.5},percent\n"
    for key in range(1, 101)
    for day in (1, 2, 3)
)


def draft_export(directory, labs, *flags):
    sources = list_arguments(*write_export(directory, {"patients": PATIENTS, "labs": labs}))
    return run_command("schema", "draft", *sources, *flags, check=False), sources


def test_drafted_schema_loads_its_sources(tmp_path):
    result, sources = draft_export(tmp_path, LABS, "--null=value=999")
    columns = parse_schema(result.stdout).find_table("labs").columns
    assert [column.type for column in columns] == ["date", "code", "decimal", "category"]
    flags = "--null 'value=999' --null 'value=NA'"
    assert flags in result.stderr and "will fail" not in result.stderr
    (path := tmp_path / "schema.toml").write_text(result.stdout)
    output = run_command("site", "validate", "--schema", path, *sources, *shlex.split(flags)).stdout
    assert "labs: 300 events" in output and "periods: 2 events" in output


def test_many_events_of_one_patient_do_not_change_the_draft(tmp_path):
    outliers = "".join(f"2,2020-02-01,4548-4,{900 + index},secret\n" for index in range(50))
    result, _ = draft_export(tmp_path, LABS + outliers)
    assert result.stdout == draft_export(tmp_path, LABS)[0].stdout
    assert "will fail" in result.stderr and "--invalid null" in result.stderr


def test_table_without_start_is_rejected(tmp_path):
    result, _ = draft_export(tmp_path, LABS.replace("Start", "date"))
    assert result.returncode == 1 and "a date named 'start'" in result.stderr
