"""A query's inputs: source files, read as in a direct load and copied to temporary Parquet files.

DuckDB opens only the copies, so it never guesses a type, a date format or an encoding.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from stickystats.query.schema import Schema
from stickystats.store.ingest import spelling
from stickystats.store.ingest.arrays import (
    ColumnTypeError,
    convert_to_text,
    encode_dictionary,
    is_list_type,
    is_text_type,
    replace_nan,
)
from stickystats.store.ingest.codes import CODE_SEPARATOR, CodeParser
from stickystats.store.ingest.conventions import MAX_INFERENCE_VALUES, sample_distinct_texts
from stickystats.store.ingest.csv_source import CsvSource
from stickystats.store.ingest.nulls import get_null_tokens
from stickystats.store.ingest.problems import quote_value
from stickystats.store.ingest.source import Source, SourceBatch, get_required_names
from stickystats.store.ingest.spelling import AmbiguousValue, fold_name
from stickystats.store.ingest.values import Conventions, ValueParser
from stickystats.store.options import LoadError, LoadOptions
from stickystats.store.parallel import map_in_order


@dataclass
class StagedSource:
    source: Source
    headers: dict[str, str]  # By the column's name in the query.
    # Some values of each text column that the query or the schema names.
    samples: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    # Of the other text columns, which `COLUMNS(*)` or a list of aliases can reach.
    unnamed_samples: dict[str, set[str]] = field(default_factory=dict)


class DisjointColumnsError(LoadError):
    """The files of a view are not parts of one table."""


class Stager:
    def __init__(
        self,
        query_names: Collection[str],
        schema: Schema | None,
        options: LoadOptions,
        directory: Path,
    ) -> None:
        self.staged_sources: list[StagedSource] = []
        self._query_names = query_names
        self._schema = schema
        self._options = options
        self._directory = directory
        self._schema_names = get_required_names(schema) if schema else []
        self._columns = {fold_name(it.name): it for it in (schema.columns if schema else ())}
        self._used_names = {
            fold_name(name): name for name in (*self._schema_names, *sorted(query_names))
        }

    def stage_view(self, sources: Sequence[Source]) -> tuple[list[str], dict[str, set[str]]]:
        """Copy `sources`. Return the copies' paths, and a sample of each common column."""
        as_text = any(isinstance(source, CsvSource) for source in sources)
        staged = [StagedSource(source, self._name_columns(source)) for source in sources]
        common = set.intersection(*(set(map(str.lower, it.headers)) for it in staged))
        names = [name for name in staged[0].headers if name.lower() in common]
        if not names:
            file_names = ", ".join(it.name for it in sources)
            raise DisjointColumnsError(f"{file_names} have no column in common")
        prefix = self._directory / str(len(self.staged_sources))
        self.staged_sources += staged

        def write_batch(item: tuple[int, tuple[StagedSource, int, SourceBatch]]) -> str:
            path = f"{prefix}-{item[0]}.parquet"
            table = self._clean_batch(*item[1], as_text)
            pq.write_table(table, path, compression="none", write_statistics=False)
            return path

        batches = (
            (it, index, batch)
            for it in staged
            for index, batch in enumerate(it.source.read_batches(list(it.headers.values())))
        )
        paths = list(map_in_order(write_batch, enumerate(batches), self._options.threads))
        if not paths:
            paths = [f"{prefix}.parquet"]
            types = [sources[0].get_column_type(staged[0].headers[name]) for name in names]
            pq.write_table(pa.schema(zip(names, types, strict=True)).empty_table(), paths[0])
        samples: dict[str, set[str]] = {name.lower(): set() for name in names}
        for name, texts in (
            item for it in staged for item in (it.samples | it.unnamed_samples).items()
        ):
            samples.get(name.lower(), set()).update(texts)
        return paths, {name: samples[name.lower()] for name in names}

    def _name_columns(self, source: Source) -> dict[str, str]:
        """Name each column as the query spells it, so that `last_visit` finds `Last Visit`."""
        candidates = defaultdict(list)
        for header in filter(fold_name, source.column_names):
            name = self._used_names.get(fold_name(header), "")
            if header.lower() in self._query_names or header in self._schema_names:
                name = header
            name = name or spelling.convert_to_identifier(header)
            candidates[name.lower()].append((name, header))
        headers: dict[str, str] = {}
        for name, pairs in candidates.items():
            pairs = [it for it in pairs if it[1] in (name, *self._schema_names)] or pairs
            if len(pairs) == 1:
                headers.update(pairs)
            elif fold_name(name) in self._used_names:
                raise LoadError(f"{source.name}: column {name!r} appears more than once")
        return headers

    def _clean_batch(
        self, staged: StagedSource, batch_index: int, batch: SourceBatch, as_text: bool
    ) -> pa.Table:
        """Trim text, and make empty text, NaN and the `--null` tokens null."""
        arrays = {}
        for name, header in staged.headers.items():
            array = replace_nan(batch.table[header].combine_chunks())
            if as_text or is_text_type(array.type):
                array = pc.utf8_trim_whitespace(_convert_to_csv_text(array))
                array = _replace_with_null(array, pc.equal(array, ""))
            if fold_name(name) in self._used_names:
                array = self._remove_null_tokens(array, header, staged.source, batch)
                if array.type == pa.string():
                    staged.samples[name].update(_sample_texts(array, batch_index))
            elif array.type == pa.string() and batch_index == 0:
                staged.unnamed_samples[name] = set(_sample_texts(array[:MAX_INFERENCE_VALUES], 0))
            arrays[name] = array
        return pa.table(arrays)

    def _remove_null_tokens(
        self, array: pa.Array, header: str, source: Source, batch: SourceBatch
    ) -> pa.Array:
        tokens = get_null_tokens(self._options, header, self._schema)
        all_tokens = sorted(tokens.qualified | tokens.unqualified)
        if not all_tokens or pa.types.is_nested(array.type):
            return array
        column = self._columns.get(fold_name(header))
        if column is None and not any(map(spelling.has_digit, all_tokens)):
            if array.type != pa.string():
                return array
            return _replace_with_null(array, pc.is_in(array, pa.array(all_tokens)))
        parser = column and (CodeParser if column.type == "codes" else ValueParser)(
            column, Conventions(tokens, self._options.decimal_separator, self._options.date_order)
        )
        texts, indexes = encode_dictionary(array)
        is_null = np.zeros(len(texts), np.bool_)
        for index in np.unique(indexes).tolist():
            text = texts[index]
            try:
                # Without a declared domain, any number may be a valid value.
                is_null[index] = (
                    parser.is_null(text)
                    if parser
                    else tokens.is_null(text, spelling.has_digit, spelling.DECIMAL_SEPARATORS)
                )
            except AmbiguousValue as error:
                record_index = int(batch.record_indexes[(indexes == index).argmax()])
                location = source.locate_records([record_index])[record_index]
                raise LoadError(
                    f"{location}, column {header!r}: {quote_value(text)} {error}"
                ) from None
        return _replace_with_null(array, pa.array(is_null.take(indexes)))


def _convert_to_csv_text(array: pa.Array) -> pa.Array:
    """In a view over CSV and Parquet files, every column must have the CSV files' type."""
    if is_list_type(array.type):
        lists = array.cast(pa.list_(pa.string()))
        # One null element would make the joined text null.
        lists = pa.ListArray.from_arrays(lists.offsets, lists.values.fill_null(""))
        return pc.if_else(array.is_valid(), pc.binary_join(lists, CODE_SEPARATOR), None)
    try:
        return convert_to_text(array)
    except ColumnTypeError as error:
        raise LoadError(f"a view over both CSV and Parquet files {error}") from None


def _replace_with_null(array: pa.Array, mask: pa.Array) -> pa.Array:
    return pc.if_else(mask, None, array) if mask.true_count else array


def _sample_texts(array: pa.Array, batch_index: int) -> list[str]:
    """Return distinct values of the first batch, and the shortest and longest of a later one."""
    if batch_index == 0 or array.null_count == len(array):
        return sample_distinct_texts(pa.chunked_array([array]))
    lengths = pc.binary_length(array)
    return [array[pc.index(lengths, it).as_py()].as_py() for it in pc.min_max(lengths).values()]
