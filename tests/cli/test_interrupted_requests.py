import pytest
from typer.testing import CliRunner

from stickystats import Client
from stickystats.cli.main import create_app
from stickystats.client.resources import Pending
from tests.support.results import EXACT, create_release

RELEASE_ID = "ab" * 32


@pytest.fixture
def run_command(tmp_path):
    (path := tmp_path / "client.toml").write_text('urls = ["http://127.0.0.1:1"]\ntoken = "x"\n')
    return lambda *arguments: CliRunner().invoke(
        create_app(), [*map(str, arguments), "--config", str(path)]
    )


def test_interrupt_prints_how_to_cancel_the_request(run_command, monkeypatch):
    def interrupt_wait(client, *arguments):
        client.on_progress(Pending(RELEASE_ID, ["site-01"]))
        raise KeyboardInterrupt

    monkeypatch.setattr(Client, "_wait_for_release", interrupt_wait)
    result = run_command("count", "patients", "--rho", "1")
    assert result.exit_code and f"stickystats cancel {RELEASE_ID}" in result.output


def test_missing_plot_directory_is_refused_before_the_request(run_command, monkeypatch, tmp_path):
    monkeypatch.delattr(Client, "_wait_for_release")
    result = run_command("count", "patients", "--rho", "1", "--plot", tmp_path / "no" / "a.png")
    assert result.exit_code == 2 and "--plot" in result.output


def test_attrition_selects_one_of_several_cases_axes(run_command, tmp_path):
    axes = [{"cases": ["age < 18"]}, {"cases": ["age < 65"]}]
    release = create_release(({"kind": "histogram", "by": axes, **EXACT}, [1, 2, 3, 4]))
    release.save(path := tmp_path / "release.json")
    result = run_command("derive", "attrition", path, "--axis", "case_b", "--json")
    expected = release.statistics[0].get_attrition(axis="case_b").to_json().decode()
    assert result.output.strip() == expected
