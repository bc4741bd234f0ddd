"""An OMOP export in which each concept set of some definitions has a seeded prevalence."""

import zlib

import numpy as np
import pyarrow as pa

from benchmarks.event_scan import facts
from stickystats.atlas.omop import CDM_TABLES

CHILD_COUNT = 8  # Of each concept. Every concept and child has one source concept.
_CHILD_OFFSET, _SOURCE_OFFSET, _BACKGROUND_OFFSET = 10**8, 10**9, 2 * 10**9
_BACKGROUND_SHARES = {
    "condition_occurrence": 0.12,
    "drug_exposure": 0.15,
    "measurement": 0.5,
    "observation": 0.08,
    "procedure_occurrence": 0.07,
}
_OUTPATIENT, _EMERGENCY, _INPATIENT = 9202, 9203, 9201


def _iterate_objects(node):
    if isinstance(node, dict):
        yield node
    if isinstance(node, dict | list):
        for item in node.values() if isinstance(node, dict) else node:
            yield from _iterate_objects(item)


def _list_concepts(node):
    return sorted({item["CONCEPT_ID"] for item in _iterate_objects(node) if "CONCEPT_ID" in item})


def list_table_sets(definitions):
    """Return each (table, concepts) that a criterion selects, with its attributes' concepts."""
    table_sets = {}
    for definition in definitions:
        sets = {item["id"]: tuple(_list_concepts(item)) for item in definition["ConceptSets"]}
        for node in _iterate_objects(definition):
            for table in CDM_TABLES.keys() - {"visit_occurrence", "observation_period"}:
                fields = node.get(table.title().replace("_", "")) or {}
                for name, set_id in fields.items():
                    if name.endswith(("CodesetId", "SourceConcept")) and sets.get(set_id):
                        others = _list_concepts(fields | {"CorrelatedCriteria": None})
                        table_sets.setdefault((table, sets[set_id]), others)
    return sorted(table_sets.items())


def _add_children(concepts):
    return (np.array(concepts)[:, None] + _CHILD_OFFSET * np.arange(CHILD_COUNT + 1)).ravel()


def write_vocabulary(directory, definitions):
    parents = _list_concepts(definitions)
    concepts = _add_children(parents)
    tables = {
        "concept": {"concept_id": np.r_[concepts, concepts + _SOURCE_OFFSET]},
        "concept_ancestor": {
            "ancestor_concept_id": np.repeat(parents, CHILD_COUNT + 1),
            "descendant_concept_id": concepts,
        },
        "concept_relationship": {
            "concept_id_1": concepts + _SOURCE_OFFSET,
            "concept_id_2": concepts,
            "relationship_id": ["Maps to"] * len(concepts),
        },
    }
    facts.write_tables(directory, tables)


class _Shard:
    def __init__(self, patient_count, first_id):
        self.generator = generator = np.random.default_rng(first_id)
        self.ids = np.arange(first_id, min(first_id + facts.SHARD_PATIENT_COUNT, patient_count))
        self.visits = facts.Visits(generator, len(self.ids))
        self.first_row_id = first_id << 20
        self.visit_codes = generator.choice(
            [_OUTPATIENT, _EMERGENCY, _INPATIENT], len(self.visits.days), p=[0.88, 0.07, 0.05]
        )

    def build_columns(self, table, indexes, codes, other_concepts=()):
        """An end follows from the start, so that Circe's order of ties changes few results."""
        sources, days, count = CDM_TABLES[table].sources, self.visits.days[indexes], len(indexes)
        values = {
            "start": facts.convert_days(days),
            "end": facts.convert_days(days + (30 if "drug" in table else days % 4)),
            "code": codes,
            "source_code": np.where(codes < _SOURCE_OFFSET, codes + _SOURCE_OFFSET, codes),
            "visit": self.first_row_id + indexes,
            "value": self.generator.lognormal(3, 2, count).round(1),
            "unit": self.generator.choice([0, *other_concepts], count),
            "value_code": self.generator.choice([0, *other_concepts], count),
        }
        nulls = pa.nulls(count, pa.int64())
        columns = {
            field.partition(".")[0] + "_id" * ("." in field): nulls for field in sources.values()
        }
        columns |= {sources[name]: array for name, array in values.items() if name in sources}
        return pa.table(columns | {"person_id": self.ids[self.visits.patients[indexes]]})

    def build_table(self, table, table_sets):
        visits, indexes = self.visits, np.arange(len(self.visits.days))
        if table == "visit_occurrence":
            return self.build_columns(table, indexes, self.visit_codes)
        indexes = visits.sample_any(_BACKGROUND_SHARES.get(table, 0))
        ranks = facts.sample_ranks(self.generator, visits.patients[indexes], 20_000, 30, 1.5, 1.25)
        parts = [self.build_columns(table, indexes, _BACKGROUND_OFFSET + ranks)]
        for (name, concepts), other_concepts in table_sets:
            if name == table:
                prevalence = 0.001 * 100 ** (zlib.crc32(repr(concepts).encode()) / 2**32)
                codes = _add_children(concepts)
                indexes, ranks = visits.sample_concept(
                    facts.Concept(0, len(codes), prevalence, 0.2)
                )
                parts.append(self.build_columns(table, indexes, codes[ranks], other_concepts))
        rows = pa.concat_tables(parts)
        if table == "death":
            return rows
        return rows.append_column(f"{table}_id", pa.array(self.first_row_id + np.arange(len(rows))))


def write_shard(table_sets, directory, patient_count, first_id):
    shard = _Shard(patient_count, first_id)
    ids, visits, generator = shard.ids, shard.visits, shard.generator
    names = sorted(CDM_TABLES.keys() - {"observation_period", "payer_plan_period"})
    tables = {name: shard.build_table(name, table_sets) for name in names}
    tables["person"] = {
        "person_id": ids,
        "year_of_birth": generator.integers(1930, 2003, len(ids)),
        "gender_concept_id": generator.choice([8507, 8532], len(ids)),
        **dict.fromkeys(("race_concept_id", "ethnicity_concept_id"), 0 * ids),
    }
    tables["observation_period"] = {
        "observation_period_id": ids,
        "period_type_concept_id": 0 * ids,
        "person_id": ids,
        "observation_period_start_date": facts.convert_days(visits.first_days),
        "observation_period_end_date": facts.convert_days(visits.first_days + visits.spans),
    }
    tables["provider"] = {"provider_id": ids[:1], "specialty_concept_id": [0]}
    tables["care_site"] = {"care_site_id": ids[:1], "place_of_service_concept_id": [0]}
    facts.write_tables(directory, tables, first_id)
