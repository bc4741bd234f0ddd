"""Runs the studies of the tutorial and the README on the demo, and checks them against DuckDB."""

import signal
import subprocess
import sys

import duckdb
import matplotlib
import pytest

from stickystats.demo.events import COXIB_HAZARD_RATIO
from tests.support.tutorial import TUTORIAL_PATH, read_code_blocks, run_code_blocks

FOLLOW_UP_SQL = """
CREATE MACRO read_table(name) AS TABLE
    SELECT *, parse_dirpath(filename) || patient_id AS id
    FROM read_parquet('demo/*/clinical/' || name || '.parquet', filename = true);
CREATE TABLE follow_up AS
WITH entries AS (
    SELECT id, min(start) AS entry, arg_min(code, start) LIKE 'M01AH%' AS coxib
    FROM read_table('drugs') WHERE code LIKE 'M01A%' GROUP BY id
), new_users AS (
    SELECT id, entry, coxib, least("end", entry + 730) AS last_day
    FROM entries JOIN read_table('periods') USING (id) WHERE entry - start >= 365
)
SELECT coxib, count(c.start) > 0 AS bled, least(min(c.start), last_day) - entry AS days
FROM new_users u LEFT JOIN read_table('conditions') c
    ON c.id = u.id AND c.code LIKE 'K92%' AND c.start > entry AND c.start <= last_day
GROUP BY u.id, coxib, entry, last_day
"""
COXIB_BLEEDS_SQL = """
SELECT count(DISTINCT id)
FROM (SELECT id, min(start) AS entry FROM read_table('drugs') WHERE code LIKE 'M01AH%' GROUP BY id)
JOIN read_table('conditions') USING (id)
WHERE code LIKE 'K92%' AND start BETWEEN entry + 1 AND entry + 365
"""


@pytest.fixture
def study(tmp_path, monkeypatch):
    matplotlib.use("agg")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("STICKYSTATS_CONFIG", "demo/client.toml")
    command = [sys.executable, "-m", "stickystats", "demo", "--directory", "demo"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("Ctrl-C" in line for line in process.stdout)
            yield run_code_blocks(
                read_code_blocks("python")[-1:]
                + read_code_blocks("python", TUTORIAL_PATH.parents[1] / "README.md")
            )
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


def test_new_user_study(study):
    with duckdb.connect() as connection:
        connection.execute(FOLLOW_UP_SQL)
        expected_rows = connection.execute(
            "SELECT count(*), sum(days) FROM follow_up GROUP BY coxib, bled ORDER BY coxib, bled"
        ).fetchall()
        (bleed_count,) = connection.execute(COXIB_BLEEDS_SQL).fetchone()
    (cell,) = study["release"].statistics[0].get_totals(only={"bled": True}).to_records()
    assert abs(cell["estimate"] - bleed_count) <= 1.5 * (cell["high"] - cell["low"])
    cells = {"coxib": [False, True], "bled": [False, True]}
    for derive, column_index in (
        (study["life_table"].get_totals, 0),
        (study["follow_up"].get_totals, 0),
        (study["follow_up"].get_sums, 1),
    ):
        rows = derive(by=list(cells), only=cells).to_records()
        for row, expected in zip(rows, expected_rows, strict=True):
            # An error of three half-widths has a probability below 1e-8.
            assert abs(row["estimate"] - expected[column_index]) <= 1.5 * (row["high"] - row["low"])

    assert study["adjusted"]["estimate"] == pytest.approx([COXIB_HAZARD_RATIO], abs=0.03)
    assert study["crude"]["estimate"] == pytest.approx([0.95], abs=0.05)
    assert 0.85 < study["curves"]["estimate"][-1] < 0.95
