"""Assigns each file of a CDM export or an Athena download to its table."""

import re
from collections.abc import Collection
from pathlib import Path

from stickystats.atlas.omop import CDM_TABLES
from stickystats.ingest.formats.copies import get_table_name
from stickystats.store.options import LoadError
from stickystats.store.skipped_files import remove_format_suffixes
from stickystats.store.source_listing import list_data_files

# Every table of the CDM 5.3 and 5.4.
_TABLE_NAMES = frozenset(CDM_TABLES).union(
    ["person", "provider", "care_site", "location", "cost", "note", "note_nlp", "episode"],
    ["episode_event", "fact_relationship", "metadata", "cdm_source", "attribute_definition"],
    ["cohort", "cohort_attribute", "cohort_definition", "source_to_concept_map", "vocabulary"],
    ["concept", "concept_ancestor", "concept_class", "concept_relationship", "concept_synonym"],
    ["domain", "drug_strength", "relationship"],
)
# Athena delivers the CPT concepts in their own file. Its script adds them, named, to `concept`.
_TABLE_ALIASES = {"concept_cpt4": "concept"}
_PART_NAME = re.compile(r"\w+(\.(part)?[-_\d]+)*")


def list_table_files(directory: Path, table_names: Collection[str]) -> dict[str, list[Path]]:
    """Return the files of each of `table_names` that has any: TABLE.csv, TABLE.2.csv or TABLE/ANY.

    Raises LoadError for a data file that is neither such a part nor of another table of the CDM.
    """

    def list_names(path: Path) -> list[str]:
        names = map(get_table_name, path.relative_to(directory).parts or (path.name,))
        return [_TABLE_ALIASES.get(name, name) for name in names]

    def is_other_table(path: Path) -> bool:
        names = _TABLE_NAMES.intersection(list_names(path))
        return bool(names) and names.isdisjoint(table_names)

    files: dict[str, list[Path]] = {}
    first_entry = None
    for path in list_data_files([directory], lambda path: not is_other_table(path)):
        if is_other_table(path):
            continue
        names = list_names(path)
        index = next((index for index, name in enumerate(names) if name in table_names), 0)
        entry = [path, *path.parents][len(names) - 1 - index]  # It has the table's name.
        is_part = _PART_NAME.fullmatch(remove_format_suffixes(entry).name)
        if not (is_part and names[index] in table_names):
            raise LoadError(
                f"{path} may be a part of a table, but is not named like one of the CDM; name a "
                "part TABLE.csv, TABLE.2.csv or TABLE/ANY.csv, and move any other file out of the "
                "directory or start its name with '_'"
            )
        first_entry = first_entry or entry
        if entry.parent != first_entry.parent:
            raise LoadError(
                f"{first_entry} and {entry} are in different directories, so they may be of two "
                "exports; put the tables in one directory, and move any other version out of it"
            )
        files.setdefault(names[index], []).append(path)
    return files
