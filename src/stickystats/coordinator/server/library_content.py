"""Validates named cohorts and code sets, and substitutes them into requests. It runs in workers."""

from collections.abc import Mapping
from decimal import Decimal
from typing import Any

import msgspec

from stickystats.client import errors as client_errors
from stickystats.client.cohorts import EventOptions, add_definitions, resolve_saved_names
from stickystats.coordinator.server.cohort_plans import build_study
from stickystats.protocol.library import MAX_CONTENT_BYTES, ItemKind, NamedCodeSet, NamedCohort
from stickystats.query.errors import (
    InvalidRequest,
    TooLarge,
    check_limit,
    quote_input,
    suggest_name,
)
from stickystats.query.events.code_sets import CodeSetResolver
from stickystats.query.events.expansion import Expander
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.limits import MAX_BODY_BYTES
from stickystats.query.schema.event_tables import find_code_column
from stickystats.query.schema.model import Column, Schema, decode_cached_schema

_decode_exact = msgspec.json.Decoder(float_hook=Decimal).decode
_encode_exact = msgspec.json.Encoder(decimal_format="number").encode


def build_cohort_content(
    design: bytes, schema: bytes, get_vocabulary: VocabularySource
) -> tuple[str, bytes]:
    """Return the column, which is empty, and the stored JSON. Raises InvalidRequest."""
    study = build_study(design, schema, get_vocabulary)
    definitions = {"code_sets": study.membership.code_sets, "define": study.membership.define}
    return "", _encode_content({"design": study.design, "sentences": study.sentences} | definitions)


def build_code_set_content(
    encoded: bytes, column_name: str, encoded_schema: bytes, get_vocabulary: VocabularySource
) -> tuple[str, bytes]:
    """Return the column's full name, and the stored JSON. Raises InvalidRequest."""
    schema = decode_cached_schema(encoded_schema)
    column_name, column = _find_column(schema, column_name)
    code_set = _decode_json(encoded)
    resolver = CodeSetResolver(
        {"saved": code_set}, Expander(get_vocabulary(schema.vocabulary)), True
    )
    resolver.resolve_name("saved", column)
    return column_name, _encode_content({"code_set": code_set})


def substitute_saved_names(body: bytes, items: Mapping[tuple[ItemKind, str], bytes]) -> bytes:
    """Return the request without names. `items` has the API's JSON of each reference."""
    request = _decode_json(body)
    if not isinstance(request.get("statistics"), list):
        raise InvalidRequest("`statistics` is required, and must be an array")
    options = EventOptions(
        code_sets=request.pop("code_sets", None),
        define=request.pop("define", None),
        saved_cohort=request.pop("saved_cohort", None),
    )
    try:
        options = resolve_saved_names(
            request["dataset"],
            options,
            lambda name: msgspec.json.decode(items["cohort", name], type=NamedCohort),
            lambda name: msgspec.json.decode(items["code set", name], type=NamedCodeSet),
        )
        add_definitions(request, options)
    except client_errors.TooLarge as error:
        raise TooLarge(str(error)) from None
    except (client_errors.InvalidRequest, RecursionError) as error:
        raise InvalidRequest(str(error)) from None
    body = _encode_exact(request)
    check_limit("the request's size in bytes, with what it names", len(body), MAX_BODY_BYTES)
    return body


def _decode_json(encoded: bytes) -> Any:
    try:
        return _decode_exact(encoded)
    except (msgspec.DecodeError, UnicodeError, RecursionError, ArithmeticError) as error:
        raise InvalidRequest(f"invalid JSON: {str(error)[:300]}") from None


def _encode_content(fields: dict[str, Any]) -> bytes:
    content = msgspec.json.encode(fields)
    check_limit("the saved size in bytes", len(content), MAX_CONTENT_BYTES)
    return content


def _find_column(schema: Schema, name: str) -> tuple[str, Column]:
    """`name` is a patient's column, "table.column", or a table, which means its code column."""
    columns = {column.name: column for column in schema.columns}
    for table in schema.tables:
        columns |= {f"{table.name}.{column.name}": column for column in table.columns}
        if table.name == name and (column := find_code_column(table.columns)):
            name = f"{table.name}.{column.name}"
    columns = {key: column for key, column in columns.items() if column.type in ("code", "codes")}
    if name not in columns:
        advice = suggest_name(name, columns) if columns else "the dataset has none"
        raise InvalidRequest(f"`column` {quote_input(name)} is not a column of codes; {advice}")
    return name, columns[name]
