"""Drafting the event tables of a schema.

A schema is public, so values are counted in patients: many events of one must not reveal a value.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from stickystats.ingest.draft import declarations, identifiers
from stickystats.ingest.draft.schema import Draft, draft_schema, format_null_flags
from stickystats.ingest.formats.source import Source, match_columns
from stickystats.ingest.load import validate_sources
from stickystats.ingest.problems import InvalidSource
from stickystats.ingest.readers import open_files
from stickystats.ingest.values import spelling
from stickystats.ingest.values.arrays import ColumnTypeError, convert_to_text
from stickystats.ingest.values.nulls import get_null_tokens, get_token_column
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.query.schema.event_tables import DATE_COLUMNS, PERIOD_COLUMNS
from stickystats.query.schema.model import parse_schema
from stickystats.query.schema.names import KEYWORDS, NAME, check_names
from stickystats.store.options import LoadError, LoadOptions

MAX_SAMPLE_ROWS = 400_000
# They describe no patient, admit later exports, and span fewer than 65,535 days.
_DATE_FIELDS = 'type = "date", min = 1921-01-01, max = 2099-12-31'
_CODE_NAME = re.compile(r"(\w+_)?(code|concept_id)")
_PERIOD_COMMENT = "# To declare observation periods, add observation_periods = NAME below `key`.\n"

_Sample = dict[str, list[str]]  # Trimmed texts, by column name.


def draft_event_schema(
    sources: Sequence[Path], options: LoadOptions, dataset: str, key: str | None
) -> Draft:
    """As `draft_schema`, with a table for each name in `options.event_paths`."""
    paths: defaultdict[str, list[Path]] = defaultdict(list)
    for name, path in options.event_paths:
        paths[name].append(path)
    check_names(paths, "event table", LoadError)
    tables = {name: open_files(items, None, options) for name, items in paths.items()}
    patients = draft_schema(sources, _select_patient_options(tables, options), dataset, key)
    key_name = parse_schema(patients.text).key
    tokens = [*options.null_tokens, *patients.null_tokens]
    text = "\n" + _PERIOD_COMMENT
    for table_name, table_sources in tables.items():
        sample = _read_sample(table_sources, key_name)
        keys = sample.pop(key_name)
        tokens += _find_null_tokens(sample)
        options = replace(options, null_tokens=tuple(dict.fromkeys(tokens)))
        lines = [_declare_column(name, keys, texts, options) for name, texts in sample.items()]
        text += "\n".join(["", f"[events.{table_name}]", *lines, ""])
    flags = format_null_flags(options.null_tokens)
    text = patients.text + text
    if flags != patients.null_flags:
        text += f"\n# With the event tables, load with {flags}\n"
    try:
        validate_sources(parse_schema(text), sources, options)
    except InvalidSource as error:
        patients.warnings.append(f"a load with the event tables will fail: {error}")
    return Draft(text, options.null_tokens, patients.warnings)


def _select_patient_options(
    tables: Mapping[str, list[Source]], options: LoadOptions
) -> LoadOptions:
    """Return `options` without the event tables, and the null tokens that name their columns."""
    names = {spelling.fold_name(name) for it in chain(*tables.values()) for name in it.column_names}
    tokens = tuple(
        token
        for token in options.null_tokens
        if spelling.fold_name(get_token_column(token)) not in names - {""}
    )
    return replace(options, event_paths=(), null_tokens=tokens)


def _read_sample(sources: Sequence[Source], key_name: str) -> _Sample:
    """Return a uniform sample of all rows, since exports are often sorted by date or code."""
    fixed_names = {spelling.fold_name(name): name for name in (key_name, *DATE_COLUMNS)}
    names = [
        fixed_names.get(spelling.fold_name(header)) or spelling.convert_to_identifier(header)
        for header in filter(spelling.fold_name, sources[0].column_names)
    ]
    sample: _Sample = {name: [] for name in (key_name, "start", *names)}
    generator, share = np.random.default_rng(0), 1.0
    for source in sources:
        headers, errors = match_columns(source, sample)
        if errors:
            raise LoadError(f"{errors[0]}; an event table needs the key and a date named 'start'")
        for batch in source.read_batches(list(headers.values())):
            table = batch.table.filter(generator.random(batch.table.num_rows) < share)
            for name, header in headers.items():
                try:
                    texts = convert_to_text(table[header].combine_chunks()).to_pylist()
                except ColumnTypeError:
                    texts = [None] * table.num_rows  # Without values, the column is left out.
                sample[name] += [(text or "").strip() for text in texts]
            if (row_count := len(sample[key_name])) > MAX_SAMPLE_ROWS:
                rows, share = np.flatnonzero(generator.random(row_count) < 0.5).tolist(), share / 2
                sample = {name: [texts[row] for row in rows] for name, texts in sample.items()}
    return sample


def _find_null_tokens(sample: _Sample) -> list[str]:
    """Return `--null` arguments for the usual tokens among codes, numbers and dates."""
    arguments = []
    for name, texts in sample.items():
        values = set(texts) - {""}
        tokens = {text for text in values if text.lower() in COMMON_NULL_TOKENS}
        if tokens and (
            _is_code_name(name) or all(map(declarations.is_scalar_text, values - tokens))
        ):
            arguments += [f"{name}={token}" for token in sorted(tokens)]
    return arguments


def _is_code_name(name: str) -> bool:
    return bool(_CODE_NAME.fullmatch(name.lower()))


def _declare_column(name: str, keys: list[str], texts: list[str], options: LoadOptions) -> str:
    tokens = get_null_tokens(options, name, None)
    counts = Counter(texts)
    nulls = {
        it for it in counts if tokens.is_null(it, lambda _: False, spelling.DECIMAL_SEPARATORS)
    }
    if name in DATE_COLUMNS:
        return f"{name} = {{ {_DATE_FIELDS}{', nullable = true' * bool(nulls and name == 'end')} }}"
    if not NAME.fullmatch(name) or name.upper() in KEYWORDS or name.lower() in PERIOD_COLUMNS:
        return f"# {name} is left out: an event table cannot have a column with this name."
    if _is_code_name(name):
        return f"{name} = {declarations.declare_codes(counts.keys() - nulls, 'code')}"
    if identifiers.is_identifier(name, counts):
        return f"# {name} is left out: it looks like an identifier."
    pairs = dict.fromkeys(pair for pair in zip(keys, texts, strict=True) if pair[1] not in nulls)
    try:
        patient_counts = _count_patients(list(pairs), options)
        return f"{name} = {declarations.declare_scalar(patient_counts, True, options, 'code')}"
    except declarations.NoDeclaration as reason:
        return f"# {name} is left out: {reason}."


def _count_patients(pairs: list[tuple[str, str]], options: LoadOptions) -> Counter[str]:
    """Count the patients per value, from distinct pairs of a key and a value.

    Of numbers or dates, each patient contributes only one: alternately the least and the greatest.
    """
    ordered_texts = set(filter(spelling.is_number_or_date, {text for _, text in pairs}))
    sort_keys: dict[str, Any] = {
        text: min(chain(*spelling.parse_date(text).values()), default=None)
        for text in ordered_texts
    }
    if None in sort_keys.values():
        numbers = list(filter(spelling.parse_number, ordered_texts))
        sort_keys = dict.fromkeys(ordered_texts, 0)
        sort_keys |= declarations.read_numbers(numbers, options.decimal_separator)
    texts_by_key = defaultdict(list)
    for key, text in pairs:
        if text in ordered_texts:
            texts_by_key[key].append(text)
    counts = Counter(text for _, text in pairs if text not in ordered_texts)
    for index, texts in enumerate(texts_by_key.values()):
        counts[sorted(texts, key=sort_keys.__getitem__)[-(index % 2)]] += 1
    return counts
