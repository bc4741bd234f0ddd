"""Stages an Athena download, or the vocabulary tables of a CDM export."""

import re
from pathlib import Path

import pyarrow as pa

from stickystats.ingest.omop.export_files import list_table_files
from stickystats.ingest.vocabulary.staging import StagingDatabase
from stickystats.ingest.vocabulary.tables import INVALID_REASONS, VOCABULARY_TABLES
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.store.options import LoadError

# By system: the values of `vocabulary_id` whose `concept_code` is a code of that system.
_SOURCE_VOCABULARIES = {
    "atc": ["ATC"],
    "cpt": ["CPT4"],
    "hcpcs": ["HCPCS", "CPT4"],
    "icd10": ["ICD10", "ICD10CM", "ICD10GM"],
    "icd10_pcs": ["ICD10PCS"],
    "icd9": ["ICD9CM"],
    "icd9_procedure": ["ICD9PROC"],
    "loinc": ["LOINC"],
    "rxnorm": ["RXNORM"],
    "snomed": ["SNOMED"],
}

_FLOAT_TEXT = re.compile(r"\d{4,}\.0|\d(\.\d+)?[eE]\+\d+")
_KNOWN_DESCENDANTS = "concept_ancestor SEMI JOIN concept ON descendant_concept_id = concept_id"
_STAGE_CONCEPTS = f"""
INSERT INTO codes BY NAME
SELECT 'omop' AS system, concept_id AS code, concept_name AS name, concept_id AS id,
    domain_id AS domain, vocabulary_id AS source_vocabulary, concept_code AS source_code,
    concept_class_id AS concept_class, upper(standard_concept) = 'S' AS is_standard,
    upper(invalid_reason) NOT IN {INVALID_REASONS} AS is_valid
FROM concept;
DROP TABLE concept;

CREATE OR REPLACE VIEW id_ancestors AS
SELECT ancestor_concept_id AS ancestor, descendant_concept_id AS descendant,
    try_cast(min_levels_of_separation AS INTEGER) <= 1 AS is_parent
FROM concept_ancestor;
INSERT INTO id_mappings SELECT concept_id_1, concept_id_2 FROM concept_relationship;

-- An extract may relate concepts that it does not describe. Circe follows those relationships.
INSERT INTO codes BY NAME
SELECT 'omop' AS system, id AS code, id, false AS is_standard, false AS is_valid
FROM (SELECT ancestor AS id FROM id_ancestors UNION SELECT source FROM id_mappings)
ANTI JOIN codes USING (id);
"""


def stage_athena_tables(database: StagingDatabase, directory: Path) -> bool:
    """Return whether `directory` has mappings, which only `mapped` needs."""
    files = list_table_files(directory, VOCABULARY_TABLES)
    if missing_names := [name for name in ("concept", "concept_ancestor") if name not in files]:
        raise LoadError(
            f"{directory} has no table {' and no '.join(missing_names)}; give an unzipped Athena "
            "download, or one CSV file with the columns system, code, name and parent"
        )
    database.copy_files(
        "concept",
        files["concept"],
        ["concept_id"],
        ["concept_name"],
        [
            "domain_id",
            "vocabulary_id",
            "concept_class_id",
            "standard_concept",
            "concept_code",
            "invalid_reason",
        ],
    )
    database.copy_files(
        "concept_ancestor",
        files["concept_ancestor"],
        ["ancestor_concept_id", "descendant_concept_id"],
        optional_text_names=["min_levels_of_separation"],
        condition="ancestor_concept_id != descendant_concept_id",
    )
    if not database.has_rows(_KNOWN_DESCENDANTS):
        raise LoadError(
            f"concept_ancestor in {directory} lists no ancestor of a row of concept, so "
            "`descendants` would add none; export both tables from the complete vocabulary"
        )
    database.copy_files(
        "concept_relationship",
        files.get("concept_relationship", []),
        ["concept_id_1", "concept_id_2"],
        ["relationship_id"],
        ["invalid_reason"],
        f"upper(relationship_id) = 'MAPS TO' AND upper(invalid_reason) NOT IN {INVALID_REASONS}",
    )
    database.connection.execute(_STAGE_CONCEPTS)
    for system in _SOURCE_VOCABULARIES:
        _stage_source_codes(database, system)
    return database.has_rows("id_mappings")


def _stage_source_codes(database: StagingDatabase, system: str) -> None:
    """Add each concept of `system` again, under its own code."""
    rows = database.read_table(
        f"SELECT * REPLACE ('{system}' AS system, source_code AS code, '' AS source_code) "
        f"FROM codes WHERE system = 'omop' "
        f"AND upper(source_vocabulary) IN {_SOURCE_VOCABULARIES[system]}"
    )
    texts, normalize_code = rows["code"].to_pylist(), CODE_SYSTEMS[system].normalize
    codes = list(map(normalize_code, texts))
    for text in (text for text, code in zip(texts, codes, strict=True) if code is None):
        if _FLOAT_TEXT.fullmatch(text):  # Any other text is a chapter or a class, without a code.
            raise LoadError(
                f"concept_code {text!r} of {system} is a floating-point number; export the column "
                "as text"
            )
    rows = rows.drop_columns("code").append_column("code", pa.array(codes, pa.string()))
    database.insert_rows("codes", rows, "code IS NOT NULL")
    if not CODE_SYSTEMS[system].has_prefixes:
        return
    # `concept_ancestor` has no rows for ICD, in which a code's parent is its longest prefix.
    known_codes = set(filter(None, codes))
    parents = {
        code: code[:length]
        for code in known_codes
        for length in range(1, len(code))
        if code[:length] in known_codes
    }
    if parents:
        columns = {"system": [system] * len(parents), "code": [*parents]}
        database.insert_rows("code_parents", pa.table(columns | {"parent": [*parents.values()]}))
