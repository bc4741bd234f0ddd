"""Builds a vocabulary file. Its bytes depend on the source's rows, and not on their order."""

import tempfile
from contextlib import closing
from pathlib import Path
from typing import BinaryIO

import duckdb
import numpy as np
import numpy.typing as npt

from stickystats.filesystem.durability import sync_path
from stickystats.ingest.vocabulary.arrays import Arrays, build_index_lists, build_text_lists
from stickystats.ingest.vocabulary.athena import stage_athena_tables
from stickystats.ingest.vocabulary.code_list import stage_code_list
from stickystats.ingest.vocabulary.staging import StagingDatabase
from stickystats.ingest.vocabulary.word_index import build_word_index
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.vocabulary.layout import ConceptKind, Header
from stickystats.store.vocabulary.writer import write_vocabulary

MAX_KIND_COUNT = 2**16

_KIND_FIELDS = ", ".join(ConceptKind.__struct_fields__)
_CONFLICTING_CODE = """
SELECT system, code FROM codes GROUP BY system, code, id
HAVING min(hash(domain, is_valid)) != max(hash(domain, is_valid)) ORDER BY ALL LIMIT 1
"""
# Of several ids with one code, as in ICD10 and ICD10CM, the first valid one gives the name.
_NUMBER_CONCEPTS = """
DELETE FROM codes WHERE rowid IN (
    SELECT rowid FROM codes
    SEMI JOIN (SELECT system, code FROM codes GROUP BY ALL HAVING count(*) > 1) USING (system, code)
    QUALIFY row_number() OVER (PARTITION BY system, code, id ORDER BY name = '', codes) > 1
);

CREATE TABLE indexes AS
SELECT system, code, (row_number() OVER (ORDER BY system, code) - 1)::INTEGER AS index,
    arg_min(rowid, coalesce(id, 0) + if(is_valid, 0, 1::BIGINT << 32)) AS row_id
FROM codes GROUP BY system, code;

CREATE VIEW concepts AS SELECT codes.*, index FROM codes JOIN indexes ON codes.rowid = row_id;

CREATE TABLE id_indexes AS
SELECT id, system, index, is_valid FROM codes JOIN indexes USING (system, code);

CREATE TABLE links AS
SELECT parent.index AS ancestor, child.index AS descendant FROM code_parents link
JOIN indexes parent ON parent.system = link.system AND parent.code = link.parent
JOIN indexes child ON child.system = link.system AND child.code = link.code;

CREATE TABLE link_closure AS
WITH RECURSIVE closure AS (
    FROM links UNION
    SELECT links.ancestor, closure.descendant
    FROM closure JOIN links ON links.descendant = closure.ancestor
) FROM closure;
"""
_CYCLIC_CODE = """
SELECT system, code FROM link_closure JOIN indexes ON index = ancestor
WHERE ancestor = descendant ORDER BY index LIMIT 1
"""
# `if` keeps the planner from joining `a` and `b` by their system first.
_ID_ANCESTORS = """
SELECT a.index AS ancestor, b.index AS descendant FROM id_ancestors
JOIN id_indexes a ON a.id = id_ancestors.ancestor
JOIN id_indexes b ON b.id = id_ancestors.descendant
WHERE if(a.system = b.system, a.index != b.index, false)
"""
_DESCENDANTS = f"{_ID_ANCESTORS} AND b.is_valid UNION ALL FROM link_closure"
_CHILDREN = f"{_ID_ANCESTORS} AND is_parent UNION ALL FROM links"
_MAPPINGS = """
SELECT a.index AS source, b.index AS target FROM id_mappings
JOIN id_indexes a ON a.id = id_mappings.source
JOIN id_indexes b ON b.id = id_mappings.target
WHERE if(a.system = b.system, a.index != b.index, false)
"""


def build_vocabulary(path: Path, output_path: Path, options: LoadOptions | None = None) -> Header:
    """Read a directory of Athena's tables, or a code list. Raises LoadError."""
    options = options or LoadOptions()
    if not path.exists():
        raise LoadError(f"source {path} does not exist")
    if not output_path.parent.is_dir() or output_path.is_dir():
        raise LoadError(f"--output {output_path} must name a file in an existing directory")
    if output_path.exists() and output_path.samefile(path):
        raise LoadError(f"--output {output_path} would overwrite the source")
    with (
        tempfile.TemporaryDirectory(prefix=".vocabulary-", dir=output_path.parent) as directory,
        closing(StagingDatabase(Path(directory), options)) as database,
        (temporary_path := Path(directory, "vocabulary")).open("wb") as file,
    ):
        try:
            has_mappings = path.is_dir() and stage_athena_tables(database, path)
            if not path.is_dir():
                stage_code_list(database, path, options)
            _number_concepts(database, path)
            header = _write_file(database, file, has_mappings)
        except (duckdb.OutOfMemoryException, duckdb.IOException) as error:
            raise LoadError(
                f"the build needs a higher --memory-limit, or more space in {output_path.parent}: "
                + str(error).partition("\n")[0]
            ) from None
        file.flush()
        sync_path(temporary_path)
        temporary_path.replace(output_path)
    return header


def _number_concepts(database: StagingDatabase, path: Path) -> None:
    execute = database.connection.execute
    if not database.has_rows("codes"):
        raise LoadError(f"{path} has no concepts")
    if row := execute(_CONFLICTING_CODE).fetchone():
        raise LoadError(f"{path}: {row[0]} code {row[1]} has rows of different domain or validity")
    execute(_NUMBER_CONCEPTS)
    if row := execute(_CYCLIC_CODE).fetchone():
        raise LoadError(f"{path}: {row[0]} code {row[1]} is its own ancestor; correct the cycle")


def _write_file(database: StagingDatabase, file: BinaryIO, has_mappings: bool) -> Header:
    first_indexes: dict[str, int] = {}
    expansion_arrays: Arrays = {}
    concept_count = 0
    kinds, expansion_arrays["kinds"] = _build_kinds(database)
    for system in dict.fromkeys(kind.system for kind in kinds):
        query = f"SELECT code FROM indexes WHERE system = '{system}' ORDER BY index"
        codes = database.read_table(query)["code"].to_numpy().astype(np.bytes_)
        first_indexes[system], expansion_arrays[f"codes.{system}"] = concept_count, codes
        concept_count += len(codes)
    search_arrays = build_word_index(database)
    for arrays, name, query in (
        (expansion_arrays, "descendants", _DESCENDANTS),
        (expansion_arrays, "mapped_from", f"SELECT target, source FROM ({_MAPPINGS})"),
        (search_arrays, "maps_to", _MAPPINGS),
        (search_arrays, "children", _CHILDREN),
        (search_arrays, "parents", f"SELECT descendant, ancestor FROM ({_CHILDREN})"),
    ):
        arrays |= build_index_lists(database, name, query, concept_count)
    for field in ("name", "source_code"):
        texts = database.read_table(f"SELECT {field} FROM concepts ORDER BY index")[field]
        search_arrays |= build_text_lists(f"{field}s", texts)
    return write_vocabulary(
        file, first_indexes, kinds, has_mappings, expansion_arrays, search_arrays
    )


def _build_kinds(database: StagingDatabase) -> tuple[list[ConceptKind], npt.NDArray[np.uint16]]:
    """Return the distinct kinds, and each concept's index into them."""
    database.connection.execute(
        f"CREATE TABLE kinds AS SELECT *, row_number() OVER (ORDER BY {_KIND_FIELDS}) - 1 AS kind "
        f"FROM (SELECT DISTINCT {_KIND_FIELDS} FROM concepts)"
    )
    rows = database.connection.execute(f"SELECT {_KIND_FIELDS} FROM kinds ORDER BY kind").fetchall()
    if len(rows) > MAX_KIND_COUNT:
        raise LoadError(
            f"the concepts have {len(rows):,} combinations of domain, vocabulary and class; "
            f"the limit is {MAX_KIND_COUNT:,}"
        )
    query = f"SELECT kind FROM concepts JOIN kinds USING ({_KIND_FIELDS}) ORDER BY index"
    kind_indexes = database.read_table(query)["kind"].to_numpy().astype("<u2")
    return [ConceptKind(*row) for row in rows], kind_indexes
