"""The recipe in examples/omop, on the public sample, against direct SQL on its tables."""

import json
from pathlib import Path

import duckdb
import pytest

from tests.support.guides import Guide

RECIPE_DIRECTORY = Path(__file__).parents[2] / "examples/omop"
DATA_DIRECTORY = Path(__file__).parents[3] / "shared/data/omop"
WINDOWS = {"": "DATE '1800-01-01'", "_365d": "DATE '2018-01-01'"}
DOMAINS = {"conditions": "condition", "drugs": "drug"}
# Noise is nonzero with probability below 2 * exp(-100) per cell.
EXACT = {"epsilon": "100"}

pytestmark = pytest.mark.skipif(not DATA_DIRECTORY.exists(), reason="the OMOP sample is absent")


def build_condition(domain, concept_id, first_date):
    return f"""person_id IN (
        SELECT person_id FROM {domain}_era
        WHERE {domain}_era_start_date <= DATE '2018-12-31' AND {domain}_era_end_date >= {first_date}
          AND ({domain}_concept_id = {concept_id} OR {domain}_concept_id IN (
              SELECT descendant_concept_id FROM concept_ancestor
              WHERE ancestor_concept_id = {concept_id})))"""


def select_concepts(database, domain):
    """Return recorded concepts, and ancestors that no era records, spread over all frequencies."""
    recorded = f"SELECT {domain}_concept_id AS id FROM {domain}_era"
    ancestors = f"""SELECT ancestor_concept_id AS id
        FROM concept_ancestor JOIN ({recorded}) ON id = descendant_concept_id
        WHERE ancestor_concept_id NOT IN ({recorded})"""
    concept_ids = []
    for query in (recorded, ancestors):
        rows = database.sql(f"SELECT id FROM ({query}) GROUP BY id ORDER BY count(*) DESC, id")
        ordered_ids = [concept_id for (concept_id,) in rows.fetchall() if concept_id]
        assert ordered_ids
        concept_ids += ordered_ids[:: len(ordered_ids) // 20 + 1]
    return concept_ids


def test_recipe_counts_equal_direct_sql(create_network):
    network = create_network(
        site_count=1,
        replica_count=1,
        coordinator_count=1,
        schema_path=RECIPE_DIRECTORY / "schema.toml",
        budget="rho=100000000",
    )
    output = Guide("../examples/omop/README.md").run_section(
        "OMOP recipe",
        RECIPE_DIRECTORY,
        SITE_DIRECTORY=network.directory / "site-01",
        EXPORT_DIRECTORY=DATA_DIRECTORY,
        STICKYSTATS_CONFIG=network.client_config_path,
    )
    assert "2,694 rows" in output and "female" in output
    database = duckdb.connect()
    for path in DATA_DIRECTORY.glob("*.csv"):
        database.read_csv(str(path)).create(path.stem)

    def compare_counts(conditions):
        """`conditions` maps a `where` to its SQL on `person`. Return the counts."""
        response = network.request_release(
            [{"kind": "count", "where": where, **EXACT} for where in conditions]
        )
        statistics = json.loads(response.body)["statistics"]
        counts = [statistic["pooled"][0]["estimate"] for statistic in statistics]
        assert dict(zip(conditions, counts, strict=True)) == {
            where: database.sql(f"SELECT count(*) FROM person WHERE {sql}").fetchall()[0][0]
            for where, sql in conditions.items()
        }
        return counts

    for column, domain in DOMAINS.items():
        concept_ids = select_concepts(database, domain)
        all_time_counts, recent_counts = (
            compare_counts(
                {
                    f"has_code({column}{suffix}, '{item}')": build_condition(
                        domain, item, first_date
                    )
                    for item in concept_ids
                }
            )
            for suffix, first_date in WINDOWS.items()
        )
        assert 0 < sum(recent_counts) < sum(all_time_counts)
    bleeding = build_condition("condition", 192671, WINDOWS[""])
    celecoxib = build_condition("drug", 1118084, WINDOWS["_365d"])
    counts = compare_counts(
        {
            "sex = 'female' AND age >= 65": "gender_concept_id = 8532 AND year_of_birth <= 1953",
            "race = 'black'": "race_concept_id = 8516",
            "race IS NULL": "race_concept_id = 0",
            "ethnicity = 'non_hispanic'": "ethnicity_concept_id = 38003564",
            "has_code(conditions, '192671') AND has_code(drugs_365d, '1118084')": (
                f"{bleeding} AND {celecoxib}"
            ),
        }
    )
    assert all(counts)
