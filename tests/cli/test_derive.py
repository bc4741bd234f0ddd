"""The commands that work on a saved document: derive, show and verify."""

import json

import numpy as np
import pytest
from typer.testing import CliRunner

from stickystats.cli.main import create_app
from stickystats.client.errors import VerificationFailed
from tests.support.results import EXACT, OUTCOME_SCHEMA, create_release, encode_roster, sum_moments


@pytest.fixture
def run_command(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    axes = [{"column": "age", "edges": [0, 10, 20]}, {"cases": ["smoker"]}]
    sums = sum_moments(np.array([[20, 40], [20, 40]]), 0, 120, "variance")
    create_release(
        ({"kind": "histogram", "by": axes, **EXACT}, [[10, 20, 30, 40], [0, 0, 0, 100]]),
        ({"kind": "variance", "column": "age", **EXACT}, sums),
    ).save("saved.json")
    axes = [{"column": "exposed"}, {"column": "outcome"}]
    site_sums = [9000, 1000, 1000, 1000, 4000, 1000, 1000, 3000]
    fields = {"kind": "mean", "column": "days", "by": axes, **EXACT}
    create_release((fields, [site_sums] * 2), schema=OUTCOME_SCHEMA).save("rates.json")
    return lambda line: CliRunner().invoke(create_app(line.split()[0]), line.split())


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("totals saved.json --statistic 0 --by age", [30, 170]),
        ("totals saved.json --statistic 0 --only case=otherwise --per-site", [60, 100]),
        ("attrition saved.json --statistic 0", [200, 160]),
        ("proportions saved.json case --cell 0 --statistic 0 --sampling-error", [0.2]),
        ("quantiles saved.json age --probability 0.1 --statistic 0", [6]),
        ("difference saved.json case --first otherwise --second 0 --statistic 0", [120]),
        ("ratio saved.json case --first 0 --second 1 --statistic 0 --by age", [0.5, 30 / 140]),
        ("sums saved.json --statistic 1", [120]),
        ("survival saved.json age --event case=0 --max-time 19 --statistic 0", [1, 1 - 10 / 191]),
        ("rates rates.json --event outcome=true --per 1000 --by exposed", [2, 8]),
        ("ratio rates.json exposed --first true --second false --rate outcome=true", [4]),
        (
            "ratio rates.json exposed --first true --second false --rate outcome=true "
            "--strata site --standardized --sampling-error",
            [4],
        ),
        ("means saved.json --statistic 1", [30]),
        ("standard-deviations saved.json --statistic 1", [10]),
    ],
)
def test_derived_tables(run_command, arguments, expected):
    fields = json.loads(run_command(f"derive {arguments} --json").stdout)
    assert [row["estimate"] for row in fields["rows"]] == pytest.approx(expected)
    assert fields["includes_sampling_error"] == ("--sampling-error" in arguments)
    assert "95% intervals" in run_command(f"derive {arguments}").stdout
    assert len(run_command(f"derive {arguments} --csv").stdout.splitlines()) == 1 + len(expected)


@pytest.mark.parametrize("command", ["show saved.json", "derive means saved.json --statistic 1"])
def test_plot_is_written(run_command, tmp_path, command):
    assert run_command(f"{command} --plot figure.png").exit_code == 0
    assert (tmp_path / "figure.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize(
    "options", ["", "--statistic 2", "--statistic 0 --only age", "--statistic 0 --plot figure.txt"]
)
def test_usage_errors(run_command, options):
    assert run_command(f"derive totals saved.json {options}").exit_code == 2


def test_offline_verification(run_command, tmp_path):
    (tmp_path / "roster.json").write_bytes(encode_roster(2))
    command = "verify saved.json --roster roster.json"
    fields = json.loads(run_command(f"{command} --json").stdout)
    assert not fields["is_roster_confirmed"]
    assert "not confirmed" not in run_command(f"{command} --roster-id {fields['roster_id']}").stdout
    assert isinstance(run_command(f"{command} --roster-id 00").exception, VerificationFailed)
