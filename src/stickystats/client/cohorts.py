"""The `code_sets`, `define` and `cohort` arguments of a request."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NotRequired, TypedDict

from stickystats.client.arguments import convert_argument
from stickystats.client.errors import InvalidRequest

COHORT_FILTER = "exists(cohort)"
DEFINITION_FIELDS = ("code_sets", "define")

# A path, JSON text, or decoded JSON.
CohortSource = str | os.PathLike[str] | bytes | Mapping[str, Any]


class EventOptions(TypedDict):
    """`cohort` is an ATLAS definition, or the result of its import.

    Its code sets and definitions precede the others, and every filter gets `exists(cohort)`.
    """

    code_sets: NotRequired[Mapping[str, Any] | None]
    define: NotRequired[Mapping[str, str] | None]
    cohort: NotRequired[CohortSource | None]


def read_cohort(source: CohortSource) -> dict[str, Any]:
    """Return `code_sets` and `define`. `source` has those fields, or is an ATLAS definition."""
    from stickystats.atlas.cohort import decode_json, import_cohort
    from stickystats.query import errors

    if isinstance(source, os.PathLike) or (isinstance(source, str) and source.lstrip()[:1] != "{"):
        source = Path(source).read_bytes()
    try:
        value: Any = decode_json(source) if isinstance(source, bytes | str) else source
        if not isinstance(value, Mapping) or value.keys().isdisjoint(DEFINITION_FIELDS):
            return import_cohort(value)
        return errors.read_object(dict(value), "a file of definitions", DEFINITION_FIELDS)
    except errors.InvalidRequest as error:
        raise InvalidRequest(str(error)) from None


def merge_definitions(*parts: Mapping[str, Any]) -> dict[str, dict[str, Any]]:
    """Return the `code_sets` and `define` of all `parts`, in order, without an empty field."""
    merged: dict[str, dict[str, Any]] = {}
    for field in DEFINITION_FIELDS:
        for items in [convert_argument(field, part.get(field)) for part in parts]:
            if not isinstance(items, dict | None):
                raise InvalidRequest(f"{field} must be a mapping by name, got {items!r}")
            for name, item in (items or {}).items():
                if name in merged.setdefault(field, {}):
                    raise InvalidRequest(f"{field}: the name {name!r} is used twice; rename one")
                merged[field][name] = item
    return merged


def add_definitions(request: dict[str, Any], options: EventOptions) -> None:
    """Add `options` to `request`, whose statistics are already JSON values."""
    if unknown_names := options.keys() - EventOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword arguments: {', '.join(sorted(unknown_names))}")
    source = options.get("cohort")
    request |= merge_definitions({} if source is None else read_cohort(source), options)
    for fields in () if source is None else request["statistics"]:
        match fields:
            case {"where": str(where)}:
                fields["where"] = f"({where}) AND {COHORT_FILTER}"
            case dict() if fields.get("where") is None:
                fields["where"] = COHORT_FILTER
