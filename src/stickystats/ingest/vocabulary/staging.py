"""The DuckDB tables that each kind of source fills, and from which the file's arrays are built."""

from collections.abc import Sequence
from pathlib import Path

import duckdb
import pyarrow as pa

from stickystats.ingest.vocabulary.tables import read_fields
from stickystats.store.options import LoadOptions

# `id` is Athena's concept id. One id has a row in each system that has a code for it.
_TABLES = """
CREATE TABLE codes (
    system TEXT, code TEXT, name TEXT DEFAULT '', id INTEGER, domain TEXT DEFAULT '',
    source_vocabulary TEXT DEFAULT '', source_code TEXT DEFAULT '', concept_class TEXT DEFAULT '',
    is_standard BOOLEAN DEFAULT true, is_valid BOOLEAN DEFAULT true
);
CREATE TABLE code_parents (system TEXT, code TEXT, parent TEXT);
CREATE VIEW id_ancestors AS SELECT 0 AS ancestor, 0 AS descendant, true AS is_parent WHERE false;
CREATE TABLE id_mappings (source INTEGER, target INTEGER);
"""


class StagingDatabase:
    def __init__(self, work_directory: Path, options: LoadOptions) -> None:
        self._options = options
        self.connection = duckdb.connect(
            config={
                "threads": options.threads,
                "memory_limit": f"{options.memory_limit_bytes}B",
                "temp_directory": str(work_directory),
                "autoinstall_known_extensions": False,
            }
        )
        self.connection.execute("SET enable_progress_bar = false;" + _TABLES)

    def close(self) -> None:
        self.connection.close()

    def read_table(self, query: str) -> pa.Table:
        return self.connection.sql(query).to_arrow_table()

    def has_rows(self, relation: str) -> bool:
        return self.connection.execute(f"FROM {relation} LIMIT 1").fetchone() is not None

    def insert_rows(self, table_name: str, rows: pa.Table, condition: str = "true") -> None:
        self.connection.register("new_rows", rows)
        self.connection.execute(f"INSERT INTO {table_name} BY NAME FROM new_rows WHERE {condition}")
        self.connection.unregister("new_rows")

    def copy_files(
        self,
        table_name: str,
        paths: Sequence[Path],
        id_names: Sequence[str],
        text_names: Sequence[str] = (),
        optional_text_names: Sequence[str] = (),
        condition: str = "true",
    ) -> None:
        """Create `table_name` with the rows of `paths` that satisfy the SQL `condition`."""
        types = dict.fromkeys(id_names, "INTEGER")
        types |= dict.fromkeys([*text_names, *optional_text_names], "TEXT")
        declarations = ", ".join(map(" ".join, types.items()))
        self.connection.execute(f"CREATE TABLE {table_name} ({declarations})")
        for rows in read_fields(
            table_name, paths, id_names, text_names, optional_text_names, self._options
        ):
            self.insert_rows(table_name, rows, condition)
