"""Names beside codes, and code sets that sites expand, on the demo's event dataset."""

import duckdb
import pytest

from stickystats import Histogram
from stickystats.client.errors import InvalidRequest
from stickystats.demo.events import CONCEPTS_PATH, EVENT_SCHEMA_PATH, write_event_site
from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.steward.operations import publish_snapshot
from stickystats.store.options import LoadOptions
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
    assert count.warnings[0] == "code set 'typo': the vocabulary lacks 'M01AX99'"
    assert release.warnings == []
    (result,) = release.statistics
    assert [(cell.estimate,) for cell in result.pooled[:2]] == expected
    for text in (shown.stdout, result.to_table().to_html(), str(result.get_totals(by="drug"))):
        assert "M01AH01 celecoxib" in text
    assert result.to_table()["drug"][:2] == ["M01AH01", "M01AH05"]
