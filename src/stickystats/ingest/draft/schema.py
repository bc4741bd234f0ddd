"""Drafting a schema that accepts its sources.

A sample gives the first declarations. The load's own validation then reads every row, and the
values that it rejects join the sample, until it rejects none.
"""

import itertools
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from stickystats.ingest.draft import declarations, identifiers
from stickystats.ingest.draft.declarations import NoDeclaration
from stickystats.ingest.draft.inputs import draft_inputs, write_inputs_file
from stickystats.ingest.formats.source import Source, find_headers
from stickystats.ingest.load import validate_sources
from stickystats.ingest.problems import InvalidSource, Problem, quote_token
from stickystats.ingest.readers import open_sources
from stickystats.ingest.table import MIN_PUBLIC_COUNT
from stickystats.ingest.toml_text import format_key, quote_string
from stickystats.ingest.values import spelling
from stickystats.ingest.values.arrays import ColumnTypeError, encode_dictionary, is_list_type
from stickystats.ingest.values.codes import CODE_SEPARATOR, ROW_LIMIT_KINDS, UNIQUE_CODE_DIVISOR
from stickystats.ingest.values.nulls import AMBIGUOUS_TOKEN, get_null_tokens
from stickystats.ingest.values.parsing import OUT_OF_RANGE
from stickystats.ingest.values.spelling import fold_name
from stickystats.ingest.values.summary_labels import SUMMARY_LABEL
from stickystats.query.schema.codes import COMMON_NULL_TOKENS
from stickystats.query.schema.model import DEFAULT_MAX_ROW_CODES, Schema, parse_schema
from stickystats.store.options import LoadError, LoadOptions

MAX_SAMPLE_ROWS = 200_000
MIN_SAMPLE_VALUES = 100  # Per column. Later rows join the sample until a column has these.
MAX_NAME_LENGTH = 128

_HEADER = f"""\
# A draft: review every line, then check it with `stickystats site validate`.
# Column names, bounds and values become PUBLIC to the coordinator and every analyst. Set them
# from what is plausible, never from a patient. The bounds here are rounded outwards, and a
# value outside them stops a load. Category values in fewer than {MIN_PUBLIC_COUNT} rows
# load as "{declarations.RARE_VALUE}".
# Delete the columns that analysts do not need, and the comments, before sharing this file.
"""
_OUTLIER_WARNING = (
    "a load will fail: a few values are outside the drafted bounds. If they are real, widen the "
    "bounds to what is plausible for any hospital. If they are errors or mark a missing value, "
    'declare rare_outliers = "null", or load the draft as it is with '
)
_DRAFTED_INPUTS_WARNING = (
    "without --inputs, the query ran on drafted declarations; to load it with those, save the "
    "output of `stickystats schema draft --inputs --sql QUERY PATH...`, and pass it as --inputs"
)
_LARGE_ROWS_WARNING = (
    f"a load will fail: some rows have more than {DEFAULT_MAX_ROW_CODES:,} codes, or more than "
    f"{DEFAULT_MAX_ROW_CODES // UNIQUE_CODE_DIVISOR} in one column that no other row has; export "
    "fewer, or declare a higher max_row_codes, with which response times can reveal such a row"
)

_Sample = list[dict[str, pa.Array]]  # Batches, by the columns' names in the draft.


@dataclass(frozen=True)
class Draft:
    text: str
    null_tokens: tuple[str, ...]  # The `--null` arguments with which the sources load.
    warnings: list[str]  # About the key, outliers and large rows. They may quote records.

    @property
    def null_flags(self) -> str:
        return format_null_flags(self.null_tokens)


def format_null_flags(tokens: Sequence[str]) -> str:
    return " ".join(f"--null {quote_token(token)}" for token in tokens)


@dataclass
class _Profile:
    counts: Counter[str] = field(default_factory=Counter)  # Of values, or of single codes.
    is_codes: bool = False
    exclusion: str | None = None  # Why the column is left out, whatever its values.

    def add_counts(self, counts: Counter[str]) -> None:
        for text, count in counts.items():
            self.is_codes |= CODE_SEPARATOR in text
            for part in text.split(CODE_SEPARATOR):
                self.counts[part.strip()] += count


def draft_schema(
    sources: Sequence[Path],
    options: LoadOptions | None = None,
    dataset: str = "patients",
    key: str | None = None,
) -> Draft:
    """Raises LoadError, also for a problem of the sources that no schema can solve."""
    options = options or LoadOptions()
    with tempfile.TemporaryDirectory(prefix=".load-") as work_directory:
        warnings = []
        if options.sql_file and not options.inputs_file:
            inputs = draft_inputs(sources, options)
            options = write_inputs_file(inputs.text, Path(work_directory), options)
            warnings = [_DRAFTED_INPUTS_WARNING, *inputs.warnings]
        with open_sources(sources, None, options, Path(work_directory)) as (opened_sources, _):
            sample = _read_sample(opened_sources)
        draft = _draft_from_sample(sample, sources, options, dataset, key)
    draft.warnings.extend(warnings)
    return draft


def _draft_from_sample(
    sample: _Sample, sources: Sequence[Path], options: LoadOptions, dataset: str, key: str | None
) -> Draft:
    key_name, profiles, warnings = _profile_persons(sample, key)
    lines: dict[str, str] = {}
    problems: list[Problem] = []
    tokens: tuple[str, ...] = ()
    has_large_rows = False
    outlier_kinds: set[tuple[str | None, str]] = set()
    while True:
        previous_lines, previous_tokens = lines, tokens
        found_tokens = [] if options.sql_file else _find_null_tokens(profiles)
        tokens = tuple(dict.fromkeys([*options.null_tokens, *found_tokens]))
        load_options = msgspec.structs.replace(
            options, null_tokens=tokens, limits_row_codes=not has_large_rows
        )
        lines = _declare_columns(profiles, load_options)
        for problem in problems:
            name = problem.column_name or ""
            if (lines[name], tokens) != (previous_lines[name], previous_tokens):
                continue
            if problem.kind.startswith(OUT_OF_RANGE):
                outlier_kinds.add((name, problem.kind))  # Wider bounds would describe few patients.
            else:
                profiles[name].exclusion = f"a value {problem.kind}"
                lines[name] = _declare_column(name, profiles[name], load_options)
        draft = _format_draft(
            dataset, key_name, list(lines.values()), tokens, warnings, has_large_rows
        )
        if warnings:
            return draft  # Validation counts rows, which here are not persons.
        try:
            validate_sources(parse_schema(draft.text), sources, load_options)
        except InvalidSource as error:
            kinds = (AMBIGUOUS_TOKEN, SUMMARY_LABEL)  # No declaration decides these.
            if any(it.column_name is None or it.kind in kinds for it in error.problems):
                raise
            outliers = [it for it in error.problems if (it.column_name, it.kind) in outlier_kinds]
            others = [it for it in error.problems if it not in outliers]
            problems = [problem for problem in others if problem.column_name != key_name]
            if not has_large_rows and any(it.kind in ROW_LIMIT_KINDS for it in problems):
                has_large_rows = True
                problems = [problem for problem in problems if problem.kind not in ROW_LIMIT_KINDS]
            elif not others:
                draft.warnings.append(
                    f"{_OUTLIER_WARNING}{_format_outlier_flags(outliers)}\n{error}"
                )
                return draft
            elif not problems:
                warnings.append(f"a load will fail: {error}")
                return _format_draft(
                    dataset, key_name, list(lines.values()), tokens, warnings, has_large_rows
                )
        else:
            draft.warnings.extend(
                _list_marker_warnings(parse_schema(draft.text), profiles, load_options)
            )
            return draft
        for problem in problems:
            profile = profiles[problem.column_name or ""]
            profile.add_counts(problem.value_counts - profile.counts)


def _format_outlier_flags(outliers: list[Problem]) -> str:
    """These quote records, so unlike the other tokens they are no part of the draft's text."""
    return " ".join(
        f"--null {quote_token(f'{it.column_name}={text}')}"
        for it in outliers
        for text in it.value_counts
    )


def _list_marker_warnings(
    schema: Schema, profiles: dict[str, _Profile], options: LoadOptions
) -> Iterator[str]:
    """A long tail widens the bounds, which may then admit a code such as 999."""
    for column in (it for it in schema.columns if it.type in ("integer", "decimal")):
        readings = filter(None, map(spelling.parse_number, profiles[column.name].counts))
        numbers = {min(it.values()) for it in readings}
        numbers -= get_null_tokens(options, column.name, None).get_numbers()
        for marker in declarations.find_missing_value_codes(numbers):
            yield (
                f"column {column.name!r}: the extreme value {marker} will load as a number; if "
                f"it marks a missing value, pass --null {quote_token(f'{column.name}={marker}')}"
            )


def _format_draft(
    dataset: str,
    key_name: str,
    lines: list[str],
    tokens: Sequence[str],
    warnings: list[str],
    has_large_rows: bool,
) -> Draft:
    if all(line.startswith("#") for line in lines):
        raise LoadError("\n".join(["no column besides the key can be declared:", *lines]))
    flags = format_null_flags(tokens)
    text = _HEADER + f"# Load with {flags}\n" * bool(flags)
    text += f"\ndataset = {quote_string(dataset)}\n"
    text += f"key = {quote_string(key_name)}  # Must identify a person.\n"
    text += "# The sources lack one row per person with this key, which a load needs.\n" * bool(
        warnings
    )
    warnings = warnings + [_LARGE_ROWS_WARNING] * has_large_rows
    return Draft("\n".join([text, "[columns]", *lines, ""]), tuple(tokens), warnings)


def _read_sample(sources: Sequence[Source]) -> _Sample:
    headers = list(filter(fold_name, sources[0].column_names))
    names = list(map(spelling.convert_to_identifier, headers))
    name_counts = Counter(map(str.lower, names))
    if repeated := [
        it for it, name in zip(headers, names, strict=True) if name_counts[name.lower()] > 1
    ]:
        raise LoadError(f"{sources[0].name}: columns {repeated} have one name; rename them")
    sample = []
    row_count, value_counts = 0, dict.fromkeys(names, 0)
    for source in sources:
        matches = {name: find_headers(source, name) for name in names}
        headers_by_name = {name: it[0] for name, it in matches.items() if len(it) == 1}
        for batch in source.read_batches(list(dict.fromkeys(headers_by_name.values()))):
            arrays = {
                name: batch.table[it].combine_chunks() for name, it in headers_by_name.items()
            }
            indexes: set[int] = set()
            for name in (it for it in arrays if value_counts[it] < MIN_SAMPLE_VALUES):
                value_indexes = _find_value_indexes(arrays[name])[:MIN_SAMPLE_VALUES].tolist()
                value_counts[name] += len(value_indexes)
                indexes.update(value_indexes)
            if row_count < MAX_SAMPLE_ROWS:
                sample.append(arrays)
            elif indexes:
                sample.append(
                    {
                        name: pa.concat_arrays([it[index : index + 1] for index in sorted(indexes)])
                        for name, it in arrays.items()
                    }
                )
            row_count += batch.table.num_rows
            if row_count >= MAX_SAMPLE_ROWS and min(value_counts.values()) >= MIN_SAMPLE_VALUES:
                return sample
    if row_count == 0:
        raise LoadError("the sources have no rows to draft a schema from")
    return sample


def _find_value_indexes(array: pa.Array) -> np.ndarray:
    """Return the indexes of the non-empty fields. Those of an unsupported type all count."""
    if is_list_type(array.type):
        return np.flatnonzero(array.value_lengths().fill_null(0))
    try:
        texts, indexes = encode_dictionary(array)
    except ColumnTypeError:
        return np.arange(len(array))
    return np.flatnonzero(np.array([bool(text.strip()) for text in texts])[indexes])


def _profile_columns(sample: _Sample) -> dict[str, _Profile]:
    profiles: dict[str, _Profile] = {}
    for name, array in itertools.chain.from_iterable(map(dict.items, sample)):
        profile = profiles.setdefault(name, _Profile(is_codes=is_list_type(array.type)))
        try:
            texts, indexes = encode_dictionary(
                array.flatten() if is_list_type(array.type) else array
            )
        except ColumnTypeError:
            profile.exclusion = "its type is not supported"
            continue
        counts: Counter[str] = Counter()
        for text, count in zip(texts, np.bincount(indexes).tolist(), strict=False):
            counts[text] += count
        profile.add_counts(+counts)
    return profiles


def _profile_persons(
    sample: _Sample, key: str | None
) -> tuple[str, dict[str, _Profile], list[str]]:
    """Return the key's name, the other columns' profiles from one row per person, and warnings."""
    profiles = _profile_columns(sample)
    counts = {name: Counter() if it.is_codes else it.counts for name, it in profiles.items()}
    key_name = identifiers.choose_key(counts, key)
    warnings = []
    for name in dict.fromkeys([key_name, *identifiers.find_person_columns(counts)]):
        if identifiers.is_repeated(counts[name]):
            warnings.append(f"column {name!r} is repeated, so some persons have several rows")
            # One person's ten rows must not make a value look common.
            sample = _select_first_rows(sample, name)
            profiles = _profile_columns(sample)
    del profiles[key_name]
    for name, profile in profiles.items():
        if identifiers.is_identifier(name, counts[name]):
            profile.exclusion = "it looks like an identifier"
        elif len(name) > MAX_NAME_LENGTH:
            profile.exclusion = f"its name has over {MAX_NAME_LENGTH} characters"
    return key_name, profiles, warnings


def _select_first_rows(sample: _Sample, column_name: str) -> _Sample:
    seen: set[str] = set()
    batches = []
    for batch in (batch for batch in sample if column_name in batch):
        texts, indexes = encode_dictionary(batch[column_name])
        distinct, rows = np.unique(indexes, return_index=True)
        rows = rows[np.array([texts[index] not in seen for index in distinct], np.bool_)]
        seen.update(texts[index] for index in distinct)
        batches.append({name: array.take(rows) for name, array in batch.items()})
    return batches


def _find_null_tokens(profiles: dict[str, _Profile]) -> list[str]:
    """Return the usual null tokens that appear among codes, numbers, dates or booleans.

    A token that may be a value of another column names the columns in which it is null.
    """
    names_by_token = defaultdict(list)
    category_values = set()
    for name, profile in profiles.items():
        candidates = {text for text in profile.counts if text.lower() in COMMON_NULL_TOKENS}
        if profile.exclusion or not candidates:
            continue
        others = profile.counts.keys() - candidates - {""}
        if profile.is_codes or (others and all(map(declarations.is_scalar_text, others))):
            for token in candidates:
                names_by_token[token].append(name)
        else:
            category_values |= declarations.find_category_tokens(candidates, others)
    return [
        argument
        for token, names in sorted(names_by_token.items())
        for argument in ([f"{it}={token}" for it in names] if token in category_values else [token])
    ]


def _declare_columns(profiles: dict[str, _Profile], options: LoadOptions) -> dict[str, str]:
    """As in a load, a column that proves no decimal separator has that of the other numbers."""
    separators = {
        name: spelling.find_decimal_separators(() if it.is_codes or it.exclusion else it.counts)
        for name, it in profiles.items()
    }
    unproven_options = options
    if options.decimal_separator is None and set().union(*separators.values()) == {","}:
        unproven_options = msgspec.structs.replace(options, decimal_separator=",")
    return {
        name: _declare_column(name, it, options if separators[name] else unproven_options)
        for name, it in profiles.items()
    }


def _declare_column(name: str, profile: _Profile, options: LoadOptions) -> str:
    """Return the column's line. `options` has the null tokens that the draft found."""
    label = format_key(name)
    try:
        if profile.exclusion:
            raise NoDeclaration(profile.exclusion)
        tokens = get_null_tokens(options, name, None)
        counts = Counter(
            {
                text: count
                for text, count in profile.counts.items()
                if not tokens.is_null(text, lambda _: False, spelling.DECIMAL_SEPARATORS)
            }
        )
        if profile.is_codes:
            return f"{label} = {declarations.declare_codes(counts)}"
        is_nullable = len(counts) < len(profile.counts)
        return f"{label} = {declarations.declare_scalar(counts, is_nullable, options)}"
    except NoDeclaration as reason:
        return f"# {label} is left out: {reason}."
