"""The benchmark on a tiny real network: its checks pass, and they detect each kind of fault."""

import json
from contextlib import ExitStack
from dataclasses import replace

import pytest
import zstandard

from benchmarks.checks.answers import check_answers, inspect_release
from benchmarks.checks.ledgers import check_ledgers, wait_for_settled_budgets
from benchmarks.checks.values import check_values
from benchmarks.network import main, open_session, parse_options, run_phases

SITE_NAMES = ["site-01", "site-02"]
CHECK_ARGUMENTS = "--analysts 5 --workers 2 --sample-releases 2"


@pytest.fixture(scope="module")
def finished_session():
    options = parse_options(
        f"--sites 2 --rows 2000:4000 --replicas 1 --coordinators 1 {CHECK_ARGUMENTS} "
        "--peak-rate 10 --peak-seconds 3 --repeat-rate 20 --repeat-seconds 1 "
        "--phases peak repeats baseline".split()
    )
    with ExitStack() as cleanup:
        session = open_session(options, cleanup)
        run_phases(session)
        yield session


@pytest.fixture
def session(finished_session, monkeypatch):
    assert finished_session.failures == []
    monkeypatch.setattr(finished_session, "failures", [])
    monkeypatch.setattr(finished_session, "releases", list(finished_session.releases))
    monkeypatch.setattr(finished_session.report, "lines", dict(finished_session.report.lines))
    return finished_session


def alter_count(session, site_offset, pooled_offset):
    """Return a count's release with every site's value and the pooled interval shifted."""
    release = next(release for release in session.releases if release.request.shape == "count")
    document = json.loads(release.document)
    (result,) = document["statistics"]
    for site in result["sites"].values():
        site["values"][0] += site_offset
    result["pooled"] = [{key: value + pooled_offset for key, value in result["pooled"][0].items()}]
    return replace(release, frame=zstandard.compress(json.dumps(document).encode()))


def test_every_release_is_timed_and_checked(session):
    get_field = session.report.get_field
    assert get_field("peak", "requests") == get_field("baseline", "requests") == 30
    assert get_field("peak", "errors") == get_field("repeats", "errors") == 0
    for name in ("check.structure", "check.same_bytes", "check.values"):
        assert get_field(name, "releases") == 30 + session.options.warmup_requests
    assert get_field("check.values", "release_site_pairs") == 2 * len(session.releases)
    assert get_field("check.ledgers", "site_ledgers") == 2


def test_fewer_sites_per_release_rotate_over_all_sites(session, monkeypatch):
    monkeypatch.setattr(session.options, "check_sites", 1)
    check_answers(session)
    line = session.report.lines["check.values"]
    assert (line["distinct_sites"], line["release_site_pairs"]) == (2, len(session.releases))


def test_exported_values_are_checked_by_site(session, monkeypatch, tmp_path):
    monkeypatch.setattr(session.options, "export_values", tmp_path / "values")
    session.releases.append(alter_count(session, 120, 240))
    check_answers(session)
    next((tmp_path / "values").glob("*.values")).unlink()
    (failure,) = check_values(tmp_path / "values", 2, session.report)
    assert "differ from true values" in failure
    assert session.report.get_field("check.values", "distinct_sites") == 1


def test_a_wrong_pooled_count_is_detected(session):
    failure = inspect_release(alter_count(session, 0, 1), SITE_NAMES)
    assert "a pooled count is not the sum" in failure


def test_a_wrong_site_value_and_changed_bytes_are_detected(session):
    session.releases[:] = [replace(alter_count(session, 120, 240), digest=b"other")]
    check_answers(session)
    wrong_values = [text for text in session.failures if "differ from true values" in text]
    assert sorted("by DuckDB" in text for text in wrong_values) == [False, False, True, True]
    assert any("read back differently" in failure for failure in session.failures)


def test_a_missing_charge_is_detected(session):
    facts = inspect_release(session.releases[0], SITE_NAMES)
    check_ledgers(session, wait_for_settled_budgets(session.deployment), [facts])
    assert [failure.split()[:3] for failure in session.failures] == [
        [name, "was", "charged"] for name in SITE_NAMES
    ]


def test_a_running_network_is_checked_from_its_client_config(session, tmp_path, capsys):
    config_path = tmp_path / "client.toml"
    config_path.write_bytes(session.deployment.client_config_path.read_bytes())
    arguments = f"{CHECK_ARGUMENTS} --seed 7 --peak-rate 10 --peak-seconds 1 --phases peak".split()
    json_path = tmp_path / "result.json"
    assert main([*arguments, "--client-config", str(config_path), "--json", str(json_path)]) == 0
    assert capsys.readouterr().out.endswith("check_failures=0\n")
    result = json.loads(json_path.read_text())
    assert len(result["loads"]["peak"]) == 10
    assert result["report"]["check.ledgers"]["site_ledgers"] == 0


def test_the_python_client_gets_documents_that_pass_the_checks(session):
    session.releases.clear()
    load = session.run_poisson_load("client", 20, 0.5, uses_client=True)
    assert [outcome.status for outcome in load.outcomes] == ["published"] * 10
    check_answers(session)
    assert session.failures == []


def test_totals_views_are_timed_and_their_full_documents_are_checked(session):
    session.releases.clear()
    load = session.run_poisson_load("totals", 20, 0.5, uses_totals_view=True)
    assert [b"signature" in outcome.document for outcome in load.outcomes] == [False] * 10
    assert len(check_answers(session)) == 10
    assert session.failures == []


def test_a_totals_view_that_differs_from_its_document_is_detected(session, monkeypatch):
    monkeypatch.setattr("benchmarks.session.extract_totals", lambda document: document)
    session.run_poisson_load("totals", 2, 0.5, uses_totals_view=True)
    (failure,) = session.failures
    assert failure.startswith("the totals view differs")
