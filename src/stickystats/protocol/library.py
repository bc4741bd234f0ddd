"""Named cohorts and code sets, as the HTTP API returns them."""

import re
from typing import Any, Literal

import msgspec

from stickystats.query.errors import InvalidRequest, quote_input

ItemKind = Literal["cohort", "code set"]

COLLECTIONS: dict[ItemKind, str] = {"cohort": "cohorts", "code set": "code-sets"}  # In URLs.
NAME_PATTERN = "[a-z0-9][a-z0-9_-]{0,63}"
MAX_TITLE_LENGTH = 200
MAX_CONTENT_BYTES = 768 << 10

_REFERENCE = re.compile(f"({NAME_PATTERN})(?:@([1-9][0-9]{{0,8}}))?")


class ItemVersion(msgspec.Struct, frozen=True):
    """`column` is that of a code set, as "column" or "table.column", and empty for a cohort."""

    name: str
    version: int
    title: str
    author: str
    saved_at: str
    dataset: str
    column: str
    digest: str  # Of the content.

    @property
    def reference(self) -> str:
        return f"{self.name}@{self.version}"


class NamedCohort(ItemVersion, frozen=True):
    """`sentences`, `code_sets` and `define` are the design's translation when it was saved."""

    design: dict[str, Any]
    sentences: list[str]
    code_sets: dict[str, Any]
    define: dict[str, str]


class NamedCodeSet(ItemVersion, frozen=True):
    code_set: dict[str, Any]


class ItemPage(msgspec.Struct, frozen=True):
    items: list[ItemVersion]
    next: str | None = None  # The `after` of the next page.


def parse_reference(kind: ItemKind, text: object) -> tuple[str, int | None]:
    """Return the name and any version of "NAME" or "NAME@VERSION"."""
    if not isinstance(text, str) or (match := _REFERENCE.fullmatch(text)) is None:
        raise InvalidRequest(
            f"{quote_input(text)} does not name a saved {kind}; a name has 1 to 64 lower-case "
            "letters, digits, - and _, starts with a letter or digit, and may end with @VERSION"
        )
    return match[1], int(match[2]) if match[2] else None
