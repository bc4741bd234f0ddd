"""The `code_sets`, `define`, `cohort` and `saved_cohort` arguments of a request."""

import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NotRequired, TypedDict

from stickystats.client.arguments import convert_argument
from stickystats.client.errors import InvalidRequest, TooLarge
from stickystats.protocol.library import NamedCodeSet, NamedCohort

COHORT_FILTER = "exists(cohort)"
DEFINITION_FIELDS = ("code_sets", "define")

# A path, JSON text, or decoded JSON.
CohortSource = str | os.PathLike[str] | bytes | Mapping[str, Any]


class EventOptions(TypedDict):
    """`cohort` is an ATLAS definition, or the result of its import.

    Its code sets and definitions precede the others, and every filter gets `exists(cohort)`.
    `saved_cohort` is the same by name: "NAME" or "NAME@VERSION". So is a string in `code_sets`.
    """

    code_sets: NotRequired[Mapping[str, Any] | None]
    define: NotRequired[Mapping[str, str] | None]
    cohort: NotRequired[CohortSource | None]
    saved_cohort: NotRequired[str | None]


def _decode_source(source: CohortSource) -> Any:
    from stickystats.atlas.cohort import decode_json
    from stickystats.query import errors

    if isinstance(source, os.PathLike) or (isinstance(source, str) and source.lstrip()[:1] != "{"):
        source = Path(source).read_bytes()
    try:
        return decode_json(source) if isinstance(source, bytes | str) else source
    except errors.InvalidRequest as error:
        raise InvalidRequest(str(error)) from None


def _has_any_field(value: object, names: tuple[str, ...]) -> bool:
    return isinstance(value, Mapping) and not value.keys().isdisjoint(names)


def read_cohort(source: CohortSource) -> dict[str, Any]:
    """Return `code_sets` and `define`. `source` has those fields, or is an ATLAS definition."""
    from stickystats.atlas.cohort import import_cohort
    from stickystats.query import errors

    value = _decode_source(source)
    try:
        if not _has_any_field(value, DEFINITION_FIELDS):
            return import_cohort(value)
        return errors.read_object(dict(value), "a file of definitions", DEFINITION_FIELDS)
    except errors.InvalidRequest as error:
        raise InvalidRequest(str(error)) from None


def read_design(source: CohortSource) -> Any:
    """Return the design of what `read_cohort` takes, of a design, or of a saved cohort's JSON."""
    value = _decode_source(source)
    if _has_any_field(value, ("design",)):
        return value["design"]
    if _has_any_field(value, ("entry", "atlas", "definitions")):
        return value
    return {"definitions" if _has_any_field(value, DEFINITION_FIELDS) else "atlas": value}


def resolve_saved_names(
    dataset: str,
    options: EventOptions,
    get_cohort: Callable[[str], NamedCohort],
    get_code_set: Callable[[str], NamedCodeSet],
) -> EventOptions:
    """Return `options` with the content of each saved name in its place."""
    resolved = options.copy()
    if (reference := resolved.pop("saved_cohort", None)) is not None:
        if options.get("cohort") is not None:
            raise InvalidRequest("give only one of `cohort` and `saved_cohort`")
        if (cohort := get_cohort(reference)).dataset != dataset:
            raise InvalidRequest(
                f"cohort {cohort.reference!r} is for dataset {cohort.dataset!r}, not {dataset!r}"
            )
        resolved["cohort"] = {"code_sets": cohort.code_sets, "define": cohort.define}
    if isinstance(code_sets := options.get("code_sets"), Mapping):
        resolved["code_sets"] = {
            name: get_code_set(item).code_set if isinstance(item, str) else item
            for name, item in code_sets.items()
        }
    return resolved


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


def _check_filter(where: str) -> None:
    """Only a whole expression keeps its meaning in parentheses, unlike `a) OR (b`."""
    from stickystats.query import errors
    from stickystats.query.events.parser import parse_expression

    try:
        parse_expression(where)
    except errors.TooLarge as error:
        raise TooLarge(f"where: {error}") from None
    except errors.InvalidRequest as error:
        raise InvalidRequest(f"where: {error}") from None


def add_definitions(request: dict[str, Any], options: EventOptions) -> None:
    """Add `options` to `request`, whose statistics are already JSON values."""
    if unknown_names := options.keys() - EventOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword arguments: {', '.join(sorted(unknown_names))}")
    source = options.get("cohort")
    request |= merge_definitions({} if source is None else read_cohort(source), options)
    for fields in () if source is None else request["statistics"]:
        match fields:
            case {"where": str(where)}:
                _check_filter(where)
                fields["where"] = f"({where}) AND {COHORT_FILTER}"
            case dict() if fields.get("where") is None:
                fields["where"] = COHORT_FILTER
