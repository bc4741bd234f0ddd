"""The steward's commands, run as a steward runs them."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from stickystats.query.schema.model import parse_schema
from stickystats.site.server import methods
from tests.support import ages
from tests.support.network import run_command, start_network, wait_until


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    options = {"replica_count": 1, "coordinator_count": 1}
    schema_path = ages.write_schema(directory)
    with start_network(directory, 1, ages.BUDGET, schema_path, **options) as network:
        ages.publish_rows(network, "site-01", "s1", 10)
        yield network


def run_site_command(network, verb, *arguments, **options):
    site_directory = network.directory / "site-01"
    return run_command("site", verb, site_directory, "--dataset", "people", *arguments, **options)


def get_cpu_ticks(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11])


def assert_error(result, *fragments):
    assert result.returncode != 0
    assert "Traceback" not in result.stderr
    for fragment in fragments:
        assert fragment in result.stderr


def test_invalid_values_stop_a_load_unless_they_are_mapped_to_null(network, tmp_path):
    source = tmp_path / "rows.csv"
    source.write_text("id,age\n1,40\n2,unknown\n3,999\n")
    arguments = ("--snapshot", "nulls", "--as-of", "2027-01-31", "--null", "unknown", source)
    assert_error(run_site_command(network, "publish", *arguments, check=False), "age", "999")
    assert_error(run_site_command(network, "validate", source, check=False), "age", "unknown")

    result = run_site_command(network, "publish", "--invalid", "null", "--yes", *arguments)
    assert result.stdout == "Published snapshot nulls of people: 3 rows.\n"
    assert "column age: 1 invalid" in result.stderr
    statistic = ages.create_new_count() | {"where": "age IS NULL"}
    assert ages.get_counts(network.request_release([statistic])) == {"site-01": ("nulls", 2)}


def test_publish_with_sql_then_retire(network, tmp_path):
    source = ages.write_rows(tmp_path / "export.csv", 30)
    sql_file = tmp_path / "adults.sql"
    sql_file.write_text("SELECT id, age FROM export WHERE age >= 18")
    run_site_command(network, "publish", "--snapshot", "adults", "--sql", sql_file, source)
    assert ages.request_new_counts(network) == {"site-01": ("adults", 12)}

    run_site_command(network, "retire", "--snapshot", "s1")
    listing = json.loads(run_site_command(network, "snapshots", "--json").stdout)["snapshots"]
    states = {snapshot["snapshot"]: snapshot["state"] for snapshot in listing}
    assert (states["s1"], states["adults"]) == ("retired", "current")


@pytest.mark.parametrize(
    ("row_count", "as_of", "reason"),
    [
        (0, "2027-02-01", "has 0 rows"),
        (19, "2027-02-01", "has 19 rows"),
        (40, "2026-12-31", "is as of"),
    ],
)
def test_smaller_or_older_refresh_needs_confirmation(network, tmp_path, row_count, as_of, reason):
    good, doubtful = f"good-{row_count}", f"doubtful-{row_count}"
    source = ages.write_rows(tmp_path / "good.csv", 40)
    run_site_command(
        network, "publish", "--snapshot", good, "--as-of", "2027-01-01", "--yes", source
    )
    source = ages.write_rows(tmp_path / "doubtful.csv", row_count)
    arguments = ("publish", "--snapshot", doubtful, "--as-of", as_of, source)
    assert_error(
        run_site_command(network, *arguments, "--retire-previous", check=False), reason, "--yes"
    )
    assert ages.request_new_counts(network) == {"site-01": (good, 40)}
    run_site_command(network, *arguments, "--yes")
    assert ages.request_new_counts(network) == {"site-01": (doubtful, row_count)}


def test_budget_and_ledger_agree_across_ledger_pages(network):
    draw_count = len(network.get_ledger("site-01"))
    while draw_count <= methods.LEDGER_PAGE_SIZE:
        assert network.request_release([ages.create_new_count() for _ in range(50)]).status == 200
        draw_count += 50
    result = run_site_command(network, "budget", "--set", "epsilon=2e8", "--json")
    budget = json.loads(result.stdout)
    lines = run_command("site", "ledger", network.directory / "site-01", "--json").stdout
    entries = [json.loads(line) for line in lines.splitlines()]
    assert len({entry["draw"] for entry in entries}) == len(entries) == draw_count
    assert set(entries[0]) == {"draw", "dataset", "snapshot", "cost", "state"}
    charged = str(sum(int(entry["cost"]) for entry in entries if entry["state"] == "charged"))
    assert budget == {"unit": "epsilon", "total": "200000000", "charged": charged, "reserved": "0"}

    assert charged in run_site_command(network, "budget").stdout
    assert entries[0]["draw"] in run_command("site", "ledger", network.directory / "site-01").stdout


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("budget", "--dataset", "visits"), "no dataset 'visits'; its datasets: people"),
        (("budget", "--set", "20"), "expected epsilon=AMOUNT or rho=AMOUNT"),
        (("retire", "--snapshot", "unknown"), "there is no snapshot 'unknown'"),
        (("publish", "--snapshot", "new", "missing.csv"), "missing.csv does not exist"),
        (("publish", "--snapshot", "../new", "rows.csv"), "snapshot id '../new'"),
        (("publish", "--snapshot", "new", "--as-of", "31/01/27", "rows.csv"), "YYYY-MM-DD"),
    ],
)
def test_invalid_argument_is_named(network, arguments, message):
    assert_error(run_site_command(network, *arguments, check=False), message)


def test_directory_of_no_site_is_named(network, tmp_path):
    assert_error(run_command("site", "ledger", tmp_path, check=False), "group.toml")
    result = run_command("site", "ledger", network.directory / "site-01/site-01-r1", check=False)
    assert_error(result, f"did you mean {network.directory / 'site-01'}?")
    result = run_command("site", "ledger", network.directory / "coordinator", check=False)
    assert_error(result, "not a site's")


def test_drafted_schema_validates_its_source_without_a_site(tmp_path):
    source = ages.write_rows(tmp_path / "rows.csv", 200)
    result = run_command("schema", "draft", "--dataset", "people", "--key", "id", source)
    assert "public" in result.stderr
    assert parse_schema(result.stdout).get_column("age").type == "integer"
    (tmp_path / "draft.toml").write_text(result.stdout)
    result = run_command("site", "validate", "--schema", tmp_path / "draft.toml", source)
    assert "Valid: 200 rows." in result.stdout


def test_drafted_inputs_serve_a_query_whose_result_is_profiled(tmp_path):
    source, sql_file = tmp_path / "visits.csv", tmp_path / "query.sql"
    rows = (f"{row // 2},{row},{'ICU' if row < 40 else 'ER'},e119\n" for row in range(100))
    source.write_text("patient_id,weight,ward,dx\n" + "".join(rows))
    sql_file.write_text(
        "SELECT patient_id, max(weight) FILTER (ward = 'ER') AS weight, list(dx) AS dx, "
        "if(ward = 'ICU', 'icu', 'er') AS ward FROM visits GROUP BY ALL"
    )
    inputs_file, schema_file = tmp_path / "inputs.toml", tmp_path / "schema.toml"
    inputs_file.write_text(run_command("schema", "draft", "--inputs", source).stdout)
    arguments = ("--sql", sql_file, "--inputs", inputs_file, source)
    schema_file.write_text(run_command("schema", "draft", *arguments).stdout)
    output = run_command("site", "validate", "--schema", schema_file, *arguments).stdout
    assert {" ".join(line.split()) for line in output.splitlines()} >= {
        "weight 20 (40.0%) 41 to 99",
        "ward 0 (0.0%) er (30), icu (20)",
        "dx 0 (0.0%) E11.9 (50)",
        "Valid: 50 rows.",
    }


def test_query_that_names_its_files_needs_no_path(network, tmp_path):
    source = ages.write_rows(tmp_path / "export.csv", 30)
    sql_file = tmp_path / "query.sql"
    sql_file.write_text(f"FROM '{source}'")
    assert "Valid: 30 rows" in run_site_command(network, "validate", "--sql", sql_file).stdout
    assert "[columns]" in run_command("schema", "draft", "--sql", sql_file).stdout
    run_site_command(network, "publish", "--snapshot", "named", "--sql", sql_file)
    assert ages.request_new_counts(network) == {"site-01": ("named", 30)}
    assert_error(run_site_command(network, "publish", "--snapshot", "x", check=False), "no source")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_signal_during_a_query_leaves_no_traceback_and_no_rows(tmp_path, signal_number):
    sql_file = tmp_path / "query.sql"
    sql_file.write_text("SELECT max(hash(range)) AS id, 1 AS age FROM range(1_000_000_000_000)")
    with subprocess.Popen(
        [sys.executable, "-m", "stickystats", "schema", "draft", "--sql", sql_file],
        env=os.environ | {"TMPDIR": str(tmp_path)},
        stderr=subprocess.PIPE,
        preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL),
    ) as process:
        try:
            wait_until(lambda: list(tmp_path.glob(".load-*")))
            start_ticks = get_cpu_ticks(process.pid)
            wait_until(lambda: get_cpu_ticks(process.pid) > start_ticks + 50)
            process.send_signal(signal_number)
            assert b"Traceback" not in process.communicate(timeout=60)[1]
        finally:
            process.kill()
    assert process.returncode == 130
    assert not list(tmp_path.glob(".load-*"))
