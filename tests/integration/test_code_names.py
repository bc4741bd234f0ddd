"""Names beside codes, and code sets that sites expand, on the demo's event dataset."""

import duckdb
import pytest

from stickystats import Histogram
from stickystats.client.errors import InvalidRequest
from stickystats.demo.events import CONCEPTS_PATH, EVENT_SCHEMA_PATH, write_event_site
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadOptions
from tests.support.events.exports import DATE, write_export
from tests.support.network import run_command, start_network


def test_result_has_names_and_the_counts_of_expanded_sets(tmp_path):
    build_vocabulary(CONCEPTS_PATH, vocabulary_path := tmp_path / "vocabulary")
    source, events = write_event_site(tmp_path / "export", 0, 500, 1)
    expected = duckdb.execute(
        "SELECT count(DISTINCT patient_id) FROM read_parquet(?) WHERE code LIKE 'M01AH%' "
        "GROUP BY code ORDER BY code",
        [str(events["drugs"])],
    ).fetchall()
    options = {"replica_count": 1, "vocabulary_path": vocabulary_path}
    with (
        start_network(tmp_path, 1, "rho=10000", EVENT_SCHEMA_PATH, **options) as network,
        network.create_client() as client,
    ):
        load = LoadOptions(event_paths=tuple(events.items()))
        publish_snapshot(network.directory / "site-01", "clinical", "s1", [source], options=load)
        axis = {"column": "drug", "values": ["M01AH01", "M01AH05"]}

        def release_histogram(ancestor):
            return client.release(
                "clinical",
                [Histogram([axis], where="drug IS NOT NULL", rho="100")],
                code_sets={"coxibs": {"descendants": [ancestor]}},
                define={"drug": "first(drugs[coxibs]).code"},
            )

        with pytest.raises(InvalidRequest, match="M01AX"):
            release_histogram("M01AX")
        release = release_histogram("M01AH")
        shown = run_command("show", release.id, "--config", network.directory / "client.toml")
        code_sets = {"typo": {"codes": ["M01AX99"], "allow_unknown": True}}
        count = client.count("clinical", where="exists(drugs[typo])", rho="1", code_sets=code_sets)
        parent = {"define": {"drug": "first(drugs).code"}}
        statistics = [Histogram([{"column": "drug", "values": ["M01AH"]}], rho="1")]
        (warning,) = client.estimate("clinical", statistics, **parent).statistics[0].warnings
        assert client.release("clinical", statistics, **parent).warnings == [warning.detail]
    assert warning.code == "exact_code"
    assert count.warnings[0] == "code set 'typo': the vocabulary lacks 'M01AX99'"
    assert release.warnings == []
    (result,) = release.statistics
    assert [(cell.estimate,) for cell in result.pooled[:2]] == expected
    for text in (shown.stdout, result.to_table().to_html(), str(result.get_totals(by="drug"))):
        assert "M01AH01 celecoxib" in text
    assert result.to_table()["drug"][:2] == ["M01AH01", "M01AH05"]


def test_axis_has_the_names_of_its_own_system(tmp_path):
    """Each of two systems has the code, and the vocabulary lacks the third."""
    systems = {"drugs": "rxnorm", "findings": "snomed", "procedures": "cpt"}
    codes = {"drugs": "833671", "findings": "833671", "procedures": "83367"}
    lines = ['dataset = "clinical"', 'key = "id"', 'columns.smoker.type = "boolean"']
    texts = {"patients": "id,smoker\n1,true\n", "labs": None, "periods": None}
    for table, system in systems.items():
        lines += [f"events.{table}.start = {{ {DATE} }}"]
        lines += [f'events.{table}.code = {{ type = "code", system = "{system}" }}']
        texts[table] = f"id,start,code\n1,2020-01-01,{codes[table]}\n"
    (schema_path := tmp_path / "schema.toml").write_text("\n".join(lines))
    (concepts_path := tmp_path / "concepts.csv").write_text(
        "system,code,name,parent\nrxnorm,83367,statin,\nrxnorm,833671,drug,\nsnomed,833671,finding,\n"
    )
    build_vocabulary(concepts_path, vocabulary_path := tmp_path / "vocabulary")
    options = {"replica_count": 1, "coordinator_count": 1, "vocabulary_path": vocabulary_path}
    with (
        start_network(tmp_path, 1, "rho=10", schema_path, **options) as network,
        network.create_client() as client,
    ):
        (source,), load = write_export(tmp_path / "export", texts)
        network.publish_all(source=source, options=load)
        define = {
            "drug": "if(exists(findings), last(drugs).code, first(drugs).code)",
            "finding": "first(findings x WHERE x.start >= first(drugs).start).code",
            "procedure": "first(procedures).code",
        }
        axes = [{"column": name, "values": [codes[f"{name}s"]]} for name in define]
        release = client.release("clinical", [Histogram(axes, rho="1")], define=define)
    expected = {"drug": {"833671": "drug"}, "finding": {"833671": "finding"}, "procedure": {}}
    assert release.statistics[0].code_names == expected
