"""Stages a file with the columns `system`, `code`, `name`, `parent` and, optionally, `domain`."""

import re
from functools import cache
from pathlib import Path

import pyarrow as pa

from stickystats.ingest.vocabulary.staging import StagingDatabase
from stickystats.ingest.vocabulary.tables import read_fields
from stickystats.query.errors import quote_input
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.store.options import LoadError, LoadOptions

_UNKNOWN_PARENT = """
SELECT link.system, link.code, link.parent FROM code_parents link
ANTI JOIN codes ON codes.system = link.system AND codes.code = link.parent
ORDER BY ALL LIMIT 1
"""


def stage_code_list(database: StagingDatabase, path: Path, options: LoadOptions) -> None:
    """A code with several parents has one row for each."""
    names = ["system", "code", "name", "parent"]
    for batch in read_fields(path.stem, [path], (), names, ["domain"], options):
        columns = batch.to_pydict()
        try:
            systems = columns["system"] = list(map(_parse_system, columns["system"]))
            codes = columns["code"] = list(map(_parse_code, systems, columns["code"]))
            parents = list(map(_parse_parent, systems, columns.pop("parent")))
        except ValueError as error:
            raise LoadError(f"{path}: {error}") from None
        database.insert_rows("codes", pa.table(columns))
        links = pa.table({"system": systems, "code": codes, "parent": parents})
        database.insert_rows("code_parents", links, "parent != '' AND parent != code")
    if row := database.connection.execute(_UNKNOWN_PARENT).fetchone():
        raise LoadError(f"{path}: {row[0]} code {row[1]} has the parent {row[2]}, which has no row")


@cache
def _parse_system(text: str) -> str:
    for system in CODE_SYSTEMS:
        if system.replace("_", "") == re.sub(r"[ _-]", "", text.lower()):
            return system
    raise ValueError(
        f"unknown system {quote_input(text)}; expected one of {', '.join(CODE_SYSTEMS)}"
    )


def _parse_code(system_name: str, text: str) -> str:
    system = CODE_SYSTEMS[system_name]
    if (code := system.normalize(text)) is None:
        raise ValueError(f"{quote_input(text)} is not {system.title}, such as {system.example}")
    return code


def _parse_parent(system_name: str, text: str) -> str:
    return "" if not text or text.lower() in COMMON_NULL_TOKENS else _parse_code(system_name, text)
