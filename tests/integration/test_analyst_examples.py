"""Runs every code block of the analyst's reference pages, on the demo or on OMOP data."""

import json
import re
import signal
import subprocess
import sys
import tomllib
from contextlib import chdir
from pathlib import Path
from urllib.request import Request, urlopen

import matplotlib
import pytest

from stickystats import Client
from tests.atlas.definitions import build_definition
from tests.support.cohorts import start_omop_network
from tests.support.guides import DOCS_DIRECTORY, run_script
from tests.support.tutorial import read_code_blocks, run_code_blocks

# The number of blocks by language, so that a new block cannot go unexecuted.
BLOCK_COUNTS = {
    "api.md": {"sh": 1, "json": 1},
    "client.md": {"python": 2, "sh": 1},
    "cohorts.md": {"python": 1, "sh": 1, "json": 1},
    "console.md": {},
    "documents.md": {"sh": 1},
    "events.md": {"python": 1, "sh": 2},
    "requests.md": {"json": 3},
    "vocabulary.md": {"sh": 1},
}


def read_blocks(page, language):
    return read_code_blocks(language, DOCS_DIRECTORY / page)


@pytest.fixture(scope="module")
def demo_config(tmp_path_factory):
    """The working directory is the demo's, which has `client.toml`."""
    matplotlib.use("agg")
    directory = tmp_path_factory.mktemp("examples") / "demo"
    command = [sys.executable, "-m", "stickystats", "demo", "--directory", directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("Ctrl-C" in line for line in process.stdout)
            with chdir(directory), pytest.MonkeyPatch.context() as patch:
                patch.setenv("STICKYSTATS_CONFIG", str(directory / "client.toml"))
                yield tomllib.loads(Path("client.toml").read_text())
        finally:
            process.send_signal(signal.SIGINT)
            process.communicate()


@pytest.fixture
def client(demo_config):
    with Client.from_config() as client:
        yield client


@pytest.fixture(scope="module")
def omop_network(tmp_path_factory):
    with start_omop_network(directory := tmp_path_factory.mktemp("omop")) as network:
        definition = build_definition({"ConditionOccurrence": {"CodesetId": 0}})
        (directory / "atlas.json").write_text(json.dumps(definition))
        yield network


def run_omop_script(network, script):
    directory = network.directory.parent
    return run_script(script, directory, STICKYSTATS_CONFIG=network.client_config_path)


def post_json(config, path, body):
    headers = {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"}
    with urlopen(Request(config["urls"][0] + path, json.dumps(body).encode(), headers)) as response:
        return json.load(response)


@pytest.mark.parametrize("page", BLOCK_COUNTS)
def test_every_block_has_a_test(page):
    fences = re.findall(r"^ *```(\w*)$", (DOCS_DIRECTORY / page).read_text(), re.MULTILINE)
    assert {name: fences[::2].count(name) for name in fences[::2]} == BLOCK_COUNTS[page]


def test_client_page(demo_config, capsys):
    names = run_code_blocks(read_blocks("client.md", "python"))
    names["client"].close()
    assert "proportion with smoker" in capsys.readouterr().out
    Path("request.json").write_text(read_blocks("requests.md", "json")[0])
    release = names["client"].histogram("patients", "sex", rho="0.0001")
    (script,) = read_blocks("client.md", "sh")
    assert "proportion" in run_script(script.replace("RELEASE_ID", release.id), ".")
    assert Path("mean.png").stat().st_size


def test_requests_page(client, demo_config):
    request, margins, definition = read_blocks("requests.md", "json")
    document = post_json(demo_config, "/v1/releases?wait=300", json.loads(request))
    assert document["statistics"][0]["definition"] == json.loads(definition)
    statistics = list(map(json.loads, margins.splitlines()))
    estimate = client.estimate("patients", statistics)
    assert estimate.refusals == []
    for result, fields in zip(estimate.statistics, statistics, strict=True):
        assert 0.8 * fields["margin"] < result.margin <= fields["margin"]


def test_api_page(client, demo_config):
    (script,) = read_blocks("api.md", "sh")
    output = run_script(script, ".", URL=demo_config["urls"][0], TOKEN=demo_config["token"])
    release = client.get_release(re.search(r'"id":"(\w{64})"', output)[1])
    (body,) = map(json.loads, read_blocks("api.md", "json"))
    intervals = post_json(demo_config, f"/v1/releases/{release.id}/intervals", body)
    assert "5120" in json.dumps(intervals)


def test_documents_page(client):
    release = client.count("patients", rho="0.0001")
    release.save("study.json")
    (script,) = read_blocks("documents.md", "sh")
    script = script.replace("RELEASE_ID", release.id).replace(" ID ", f" {release.roster} ")
    assert run_script(script, ".").count(release.roster) >= 2


def test_events_page(demo_config, omop_network, capsys):
    names = run_code_blocks(read_blocks("events.md", "python"))
    names["client"].close()
    assert "proportion with is_diagnosed" in capsys.readouterr().out
    assert 4 < names["mean"].pooled.estimate < 14 and names["mean"].warnings == []
    demo_script, atlas_script = read_blocks("events.md", "sh")
    assert "M01AH01 celecoxib" in run_script(demo_script, ".")
    assert "Pooled over 1 site" in run_omop_script(omop_network, atlas_script)


def test_cohorts_page(client, demo_config, omop_network):
    run_code_blocks(read_blocks("cohorts.md", "python"), client=client)
    atlas_line, demo_script = read_blocks("cohorts.md", "sh")[0].split("\n", 1)
    assert "new-users@1" in run_omop_script(omop_network, atlas_line)
    assert "Pooled over" in run_script(demo_script, ".")
    (design,) = map(json.loads, read_blocks("cohorts.md", "json"))
    body = {"design": design, "margin": 200}
    plan = post_json(demo_config, "/v1/datasets/clinical/cohort-plans", body)
    definitions = {name: plan[name] for name in ("code_sets", "define")}
    release = client.release("clinical", plan["analyses"]["incidence"], **definitions)
    body = {"design": design, "analysis": "incidence"}
    tables = post_json(demo_config, f"/v1/releases/{release.id}/cohort-tables", body)["tables"]
    assert tables[0]["labels"] == ["Group A", "Group B"]


def test_vocabulary_page(omop_network):
    schema_path = omop_network.directory.parent / "schema.toml"
    schema_path.write_text(schema_path.read_text().replace('"omop"', '"second"', 1))
    (script,) = read_blocks("vocabulary.md", "sh")
    values = {"ATHENA_DIRECTORY": "athena", "COORDINATOR": "cluster/coordinator", "1503297": "10"}
    for placeholder, value in values.items():
        script = script.replace(placeholder, value)
    output = run_omop_script(omop_network, script)
    assert "metformin" in output and "Type 2 diabetes mellitus" in output
