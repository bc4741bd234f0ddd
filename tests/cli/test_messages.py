"""Text from another party reaches the terminal without control characters."""

import json
from contextlib import nullcontext
from decimal import Decimal
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
import typer

from stickystats.cli.analyst import datasets
from stickystats.cli.common.client_options import EXIT_REFUSED, open_client
from stickystats.cli.common.output import print_json, print_release
from stickystats.cli.operator import ledgers
from stickystats.client.client import print_progress
from stickystats.client.errors import SitePolicy
from stickystats.client.release import Release
from tests.support.network import run_command
from tests.support.results import EXACT, create_release

TEXT = "a\x1b[2K\x9b1A\u202eb\rc"


def assert_escaped(output):
    assert "[2K" in output
    assert output.replace("\n", "").isprintable()


def test_refusal_detail_is_escaped(tmp_path, capsys):
    config = tmp_path / "client.toml"
    config.write_text('urls = ["http://127.0.0.1:1"]\ntoken = "t"\n')
    with pytest.raises(typer.Exit) as exit_info, open_client(config):
        raise SitePolicy(TEXT, 409)
    assert exit_info.value.exit_code == EXIT_REFUSED
    assert_escaped(capsys.readouterr().err)


def test_error_is_escaped(tmp_path):
    result = run_command("show", tmp_path / TEXT, check=False)
    assert result.returncode == 1
    assert_escaped(result.stderr)


def test_json_is_escaped_and_exact(capsys):
    print_json({"text": TEXT, "amount": Decimal("0.10")})
    output = capsys.readouterr().out
    assert_escaped(output)
    assert json.loads(output) == {"text": TEXT, "amount": "0.10"}


def test_identifiers_of_a_saved_document_are_escaped(capsys):
    fields = json.loads(create_release(({"kind": "count", **EXACT}, [1])).document)
    print_release(Release(json.dumps(fields | {"id": TEXT, "snapshot": TEXT}).encode()))
    assert_escaped(capsys.readouterr().out)


def test_restore_plan_has_one_line_per_change(tmp_path, monkeypatch, capsys):
    plan = SimpleNamespace(changes=[f"{TEXT}\nforged line"], apply=lambda client: [])
    monkeypatch.setattr("stickystats.steward.client.StewardClient", MagicMock())
    monkeypatch.setattr("stickystats.steward.reconciliation.compare_ledgers", nullcontext)
    monkeypatch.setattr("stickystats.steward.restore.RestorePlan", lambda *arguments: plan)
    ledgers.restore_ledger(tmp_path, is_confirmed=True)
    output = capsys.readouterr().out
    assert_escaped(output)
    assert "\nforged line" not in output


def test_progress_line_is_escaped(capsys):
    print_progress(SimpleNamespace(id="0" * 64, waiting_for=[TEXT], reasons={}))
    assert_escaped(capsys.readouterr().err)


def test_dataset_list_is_escaped(monkeypatch, capsys):
    schema = {"columns": {TEXT: {"type": "codes", "system": TEXT}}}
    dataset = SimpleNamespace(
        name=TEXT, snapshot=TEXT, schema=schema, sites=[], default_margin=None
    )
    client = SimpleNamespace(list_datasets=lambda: [dataset])
    monkeypatch.setattr(datasets, "open_client", lambda config: nullcontext(client))
    datasets.list_datasets()
    assert_escaped(capsys.readouterr().out)
