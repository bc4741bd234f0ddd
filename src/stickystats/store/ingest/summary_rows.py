"""Labels such as `Total`, which mark either a summary row or a value of a record.

The row's numbers cannot decide: a total can be outdated or empty, and a value can equal a sum. So
a label stops the load until its rows' keys, the schema, the options or the query show its reading.
"""

import shlex
from collections import Counter
from collections.abc import Iterator, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from stickystats.query.schema import Schema
from stickystats.store.ingest.arrays import ColumnTypeError, convert_float_identifiers, is_text_type
from stickystats.store.ingest.parquet_source import ParquetSource
from stickystats.store.ingest.problems import Problem, ProblemLog, quote_value
from stickystats.store.ingest.source import Source, find_headers
from stickystats.store.ingest.spelling import fold_case, fold_name
from stickystats.store.ingest.summary_keys import find_summary_labels
from stickystats.store.options import LoadError, LoadOptions

SUMMARY_LABEL = "may mark a summary row"

# The patterns are for RE2, whose `\b` supports only ASCII.
_TOTAL = (
    r"((sub|sous|eind)?-?tota(ls?|le|lt|al|ux)|(zwischen|gesamt)?summe|(ins)?gesamt|gesamtergebnis"
    r"|razem|celkem|toplam|yhteensä|итого|всего|[合小総总總][計计])"
)
_AGGREGATE = r"(sum|all|overall|average|somm[ae]|summ?a|grand (count|average))"
# A code such as TOTAL-7 is no label. Excel writes `North Total`.
LABEL_PATTERN = rf"(?i)^[^\pL\pN]*(\S+ )?{_TOTAL}(\s*[:(=].*|\s+(\d|for |of ).*|[^\pL\pN]*)$"
LABEL_PATTERN += "|(?-i: Total)$"
# A superset, which also has `Total charges` and `Total hip replacement`.
PHRASE_PATTERN = rf"(?i)(^|\PL){_TOTAL}(\PL|$)|^[^\pL\pN]*({_AGGREGATE}(\PL|$)|(mean|count):?\s*$)"
AFFIX_PATTERN = rf"(?i)^{_TOTAL}[-:, ]+|[-:, ]+{_TOTAL}$"  # Of `Total North` and `North Total`.
# A sentence such as `Had a total knee replacement`, and what makes such text a label again.
SENTENCE_PATTERN = rf"(?i)\pL {_TOTAL} \pL+ \pL"
SCOPE_PATTERN = rf"(?i){_TOTAL} (for|of) "
# These name no clinical concept, as `Total cholesterol` and `ALL` do.
PLAIN_PATTERN = (
    rf"(?i)^[^\pL\pN]*(grand |overall )?({_TOTAL}|sum|average|mean|count)"
    r"( (charges|costs?|amount|patients|visits|rows|records))?"
    r"(\s*[:(=].*|\s+([\d.,]+(\s|$)|for |of ).*|[^\pL\pN]*)$"
)


def list_label_columns(source: Source, options: LoadOptions) -> list[str]:
    """Return the text columns of `source` whose labels `options` do not declare to be values."""
    skipped_names = set(map(fold_name, options.exact_spelling_columns))
    if isinstance(source, ParquetSource):  # It cannot select one of two columns with one name.
        counts = Counter(source.column_names)
        skipped_names.update(fold_name(name) for name, count in counts.items() if count > 1)
    return [
        name
        for name in dict.fromkeys(() if options.rebinding_markers else source.column_names)
        if fold_name(name) not in skipped_names and is_text_type(source.get_column_type(name))
    ]


def choose_label_pattern(column_names: Sequence[str], name: str, key_name: str) -> str:
    """In a table with one row per key, a phrase is a label only to the left of the key."""
    is_before_key = column_names.index(name) < column_names.index(key_name)
    return PHRASE_PATTERN if is_before_key else LABEL_PATTERN


def get_declared_values(schema: Schema, name: str) -> set[str]:
    """Return the case-folded category values of the column that the header `name` matches."""
    columns = (it for it in schema.columns if fold_name(it.name) == fold_name(name))
    return {fold_case(value) for column in columns for value in column.values}


def describe_label(name: str, label: str, exclusion: str = "remove the row") -> str:
    return (
        f"{quote_value(label)} {SUMMARY_LABEL}; if it does, {exclusion}, and if it is a "
        f"value, pass --exact-spelling {shlex.quote(name)}"
    )


def find_summary_problems(
    source: Source, table: pa.Table, names: Sequence[str], key_name: str | None, schema: Schema
) -> Iterator[Problem]:
    """Report each of the columns `names` that has a label in `table`, a batch of `source`."""
    for name in (it for it in names if it != key_name):
        pattern = PHRASE_PATTERN
        if key_name is not None:
            pattern = choose_label_pattern(source.column_names, name, key_name)
        mask = _match_texts(table[name], pattern)
        if not mask.true_count:
            continue
        indexes = pc.indices_nonzero(mask)
        texts = table[name].cast(pa.large_binary()).take(indexes).to_pylist()
        declared = get_declared_values(schema, name)
        labels = {
            index: label
            for index, text in zip(indexes.to_pylist(), texts, strict=True)
            if fold_case(label := text.decode(errors="replace").strip()) not in declared
        }
        if labels:
            index, counts = min(labels), Counter(labels.values())
            description = describe_label(name, labels[index])
            yield Problem(name, SUMMARY_LABEL, description, len(labels), counts, index)


def accept_record_labels(schema: Schema, sources: Sequence[Source], problems: ProblemLog) -> None:
    """Remove the labels that their keys prove to be values from `problems`."""
    for (name, kind), problem in list(problems.items()):
        if kind != SUMMARY_LABEL or name is None:
            continue
        locations: dict[str, tuple[Source, int]] = {}
        try:
            labels = find_summary_labels(_iterate_labels(schema, sources, name, locations))
        except (LoadError, ColumnTypeError):
            continue  # `problems` already has this error.
        if not labels:
            del problems[name, kind]
            continue
        problem.source, problem.index = locations[labels[0]]
        problem.description = describe_label(name, labels[0])
        problem.value_counts = +Counter({it: problem.value_counts[it] for it in labels})
        problem.count = problem.value_counts.total()


def _iterate_labels(
    schema: Schema, sources: Sequence[Source], name: str, locations: dict[str, tuple[Source, int]]
) -> Iterator[tuple[str, str | None, bool]]:
    """Yield the rows for `find_summary_labels`, and store each label's first one in `locations`."""
    declared = get_declared_values(schema, name)
    for source in (it for it in sources if find_headers(it, schema.key)):
        key_name = find_headers(source, schema.key)[0]
        has_column = name in source.column_names and is_text_type(source.get_column_type(name))
        for batch in source.read_batches([key_name] + [name] * has_column):
            labels: dict[int, tuple[str, bool]] = {}
            if has_column:
                pattern = choose_label_pattern(source.column_names, name, key_name)
                indexes = pc.indices_nonzero(_match_texts(batch.table[name], pattern))
                texts = batch.table[name].cast(pa.large_binary()).take(indexes)
                columns = (indexes, texts, _match_texts(texts, PLAIN_PATTERN))
                for index, text, is_plain in zip(*(it.to_pylist() for it in columns), strict=True):
                    if fold_case(label := text.decode(errors="replace").strip()) not in declared:
                        labels[index] = (label, is_plain)
                        locations.setdefault(label, (source, int(batch.record_indexes[index])))
            keys = convert_float_identifiers(batch.table[key_name].combine_chunks())
            for index, key in enumerate(keys.to_pylist()):
                text = key.decode(errors="replace") if isinstance(key, bytes) else str(key)
                row_label, is_plain = labels.get(index, (None, False))
                yield text, row_label, is_plain


def _match_texts(texts: pa.ChunkedArray, pattern: str) -> pa.Array:
    encoded = pc.dictionary_encode(texts.combine_chunks())
    distinct = encoded.dictionary.cast(pa.large_string(), safe=False)  # A hash is not UTF-8.
    return pc.match_substring_regex(distinct, pattern).take(encoded.indices).fill_null(False)
