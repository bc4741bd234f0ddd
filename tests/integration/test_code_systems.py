"""Code systems on a running network: refusals cost nothing, and a declaration needs no publish."""

import pytest
from msgspec.structs import replace

from stickystats.client.errors import InvalidRequest, Refused
from stickystats.ingest import load
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from tests.support.loading import write_csv
from tests.support.network import run_command

SCHEMA_TEXT = """
dataset = "patients"
key = "id"
columns.dx = {{ type = "codes"{} }}
columns.drugs = {{ type = "codes"{} }}
"""
SYSTEMS = (', system = "icd10"', ', system = "rxnorm"')


@pytest.fixture
def start_site(create_network, tmp_path):
    def start_site(*declarations):
        schema_path = write_csv(tmp_path, SCHEMA_TEXT.format(*declarations), "schema.toml")
        sizes = {"site_count": 1, "replica_count": 1, "coordinator_count": 1}
        return create_network(schema_path=schema_path, budget="rho=1000000", **sizes)

    return start_site


def publish_unvalidated_rows(network, source, monkeypatch):
    """Publish as version 0.5.0 did, with no check of codes and no limit in the manifest."""
    load_snapshot = load.load_snapshot

    def load_without_checks(schema, paths, directory, options, *arguments):
        options = replace(options, limits_row_codes=False, is_rebinding=True)
        return load_snapshot(schema, paths, directory, options, *arguments)

    with monkeypatch.context() as patch:
        patch.setattr(load, "load_snapshot", load_without_checks)
        network.publish("site-01", source=source)


def count_rows(client, arguments):
    """The noise is zero at this rho."""
    return client.count("patients", where=f"has_code({arguments})", rho="1000").pooled.estimate


def test_spellings_share_one_charge_and_other_text_costs_nothing(start_site, tmp_path):
    network = start_site(*SYSTEMS)
    text = 'id,dx,drugs\n1,E119,860975\n2,ICD10:E11.9,\n3,"{e11.9,I10}",RXNORM:860975\n4,I10,161\n'
    network.publish("site-01", source=write_csv(tmp_path, text))
    with network.create_client() as client:
        assert count_rows(client, "dx, 'e119'") == count_rows(client, "dx, 'E11.9'") == 3
        assert count_rows(client, "drugs, '860975'") == 2
        for arguments in ("drugs, 'metformin'", "drugs, '8609*'", "dx, 'diabetes*'"):
            with pytest.raises(InvalidRequest, match="is invalid for column"):
                count_rows(client, arguments)
    assert len(network.get_ledger("site-01")) == 2


def test_every_system_refuses_words_and_charges_spellings_once(start_site, tmp_path):
    columns = "".join(
        f' }}\ncolumns.{name} = {{ type = "codes", system = "{name}"' for name in CODE_SYSTEMS
    )
    network = start_site("", columns)
    examples = ",".join(system.example for system in CODE_SYSTEMS.values())
    text = f"id,dx,drugs,{','.join(CODE_SYSTEMS)}\n1,,,{examples}\n"
    network.publish("site-01", source=write_csv(tmp_path, text))
    with network.create_client() as client:
        for name, system in CODE_SYSTEMS.items():
            code = system.example
            for text in (code, code.lower(), f"{system.labels[0]}:{code}"):
                assert count_rows(client, f"{name}, '{text}'") == 1
            invalid_texts = ["metformin", "insulin*", f"\N{CYRILLIC CAPITAL LETTER IE}{code[1:]}"]
            if name in ("loinc", "rxnorm", "snomed", "omop"):
                invalid_texts.append(f"{code}*")
            for text in invalid_texts:
                with pytest.raises(InvalidRequest):
                    count_rows(client, f"{name}, '{text}'")
    assert len(network.get_ledger("site-01")) == len(CODE_SYSTEMS)


def test_extension_declares_stored_codes_without_a_publish(start_site, tmp_path, monkeypatch):
    network = start_site("", "")
    source = write_csv(tmp_path, "id,dx,drugs\n1,E11.9,860975\n2,I10,161\n")
    publish_unvalidated_rows(network, source, monkeypatch)
    with network.create_client() as client:
        assert count_rows(client, "dx, 'E11*', 'A10BA02'") == 1
        with pytest.raises(InvalidRequest, match="need a declaration"):
            count_rows(client, "drugs, '860975'")
        path = write_csv(tmp_path, SCHEMA_TEXT.format(*SYSTEMS), "schema.toml")
        directory = network.directory / "coordinator"
        output = run_command("network", "extend-schema", directory, "--schema", path).stdout
        assert "approve schema" in output and "publish" not in output
        assert (
            count_rows(client, "drugs, '860975'")
            == count_rows(client, "dx, 'E11*', 'A10BA02'")
            == 1
        )
        with pytest.raises(InvalidRequest, match=r"write has_code\(dx, 'E11.9'\)"):
            count_rows(client, "dx, 'e119'")
        expected = {"type": "codes", "system": "rxnorm", "normalize": False}
        assert client.get_dataset("patients").schema["columns"]["drugs"] == expected
    assert len(network.get_ledger("site-01")) == 2


def test_old_snapshot_without_points_refuses_a_filter_with_one(start_site, tmp_path, monkeypatch):
    network = start_site("", "")
    text = "id,dx,drugs\n" + "".join(f"{index},E119,\n" for index in range(300))
    publish_unvalidated_rows(network, write_csv(tmp_path, text), monkeypatch)
    with network.create_client() as client:
        with pytest.raises(Refused, match="mostly lack the point"):
            count_rows(client, "dx, 'E11.9'")
        assert not network.get_ledger("site-01")
        assert count_rows(client, "dx, 'E11*'") == 300
        network.publish(
            "site-01", "s2", write_csv(tmp_path, text.replace("E119", "E11.9"), "2.csv")
        )
        assert count_rows(client, "dx, 'E11.9'") == 300
