"""Labels such as `Total`, which mark a summary row whose key has the format of a person's."""

import shlex
from collections import Counter
from collections.abc import Collection

import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.formats.parquet_source import ParquetSource
from stickystats.ingest.formats.source import Source
from stickystats.ingest.problems import Problem, quote_value
from stickystats.ingest.values.arrays import is_text_type
from stickystats.ingest.values.spelling import fold_case, fold_name
from stickystats.store.options import LoadOptions

SUMMARY_LABEL = "may mark a summary row"

# Only whole fields that mean "total". `All`, `Average` and `Total cholesterol` are common values.
_LABEL_PATTERN = (
    r"(?i)^\s*((grand |(sub|sous|eind|hoved)-?)?tota(ls?|le|lt|al|ux)"
    r"( (g[eé]n[eé]rale?|geral|complessivo))?|(zwischen|gesamt)?summe|(ins)?gesamt|gesamtergebnis"
    r"|(total|slut)summa|razem|suma końcowa|celkem|celkový součet|(genel )?toplam|végösszeg"
    r"|(kaikki )?yhteensä|итого|общий итог|всего|[合小総总總][計计]|총?합계):?\s*$"
)


def list_label_columns(source: Source, options: LoadOptions) -> list[str]:
    """Return the text columns of `source` whose labels `options` do not declare to be values."""
    if options.is_rebinding:
        return []
    skipped_names = set(map(fold_name, options.exact_spelling_columns))
    if isinstance(source, ParquetSource):  # It cannot select one of two columns with one name.
        counts = Counter(source.column_names)
        skipped_names.update(fold_name(name) for name, count in counts.items() if count > 1)
    return [
        name
        for name in dict.fromkeys(source.column_names)
        if fold_name(name) not in skipped_names and is_text_type(source.get_column_type(name))
    ]


def find_summary_problems(
    array: pa.Array, name: str, declared_values: Collection[str] = (), keys: pa.Array | None = None
) -> list[Problem]:
    """Report the labels in `array`, a batch of the column `name`, other than `declared_values`.

    `keys` is for a table with one row per key. A summary row's key is then a count or a sum, so
    a label beside a key such as `P7` is a value.
    """
    if not is_text_type(array.type):
        return []
    encoded = pc.dictionary_encode(array)
    distinct = encoded.dictionary.cast(pa.large_string(), safe=False)  # A hash is not UTF-8.
    declared = set(map(fold_case, declared_values))
    labels = {
        index: label
        for index in pc.indices_nonzero(
            pc.match_substring_regex(distinct, _LABEL_PATTERN)
        ).to_pylist()
        if fold_case(label := distinct[index].as_py().strip()) not in declared
    }
    if not labels:
        return []
    mask = pc.is_in(encoded.indices, pa.array(list(labels), encoded.indices.type))
    if keys is not None:
        may_be_summary = pc.match_substring_regex(keys, rf"^[\d.,]+$|{_LABEL_PATTERN}")
        mask = pc.and_(mask, may_be_summary.fill_null(True))
    if not mask.true_count:
        return []
    counts = Counter(labels[index] for index in encoded.indices.filter(mask).to_pylist())
    description = (
        f"{quote_value(next(iter(counts)))} {SUMMARY_LABEL}; if it does, remove the row, and if "
        f"it is a value, pass --exact-spelling {shlex.quote(name)}"
    )
    index = pc.index(mask, True).as_py()
    return [Problem(name, SUMMARY_LABEL, description, counts.total(), counts, index)]
