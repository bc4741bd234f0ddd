"""Writing rows as a store's data file (see layout.py), one column at a time."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import accumulate, chain, groupby, pairwise
from typing import Protocol

import numpy as np
import numpy.typing as npt

from stickystats.query.schema.model import Column, Schema
from stickystats.query.statistics.work import get_plane_count
from stickystats.store.build import ordering
from stickystats.store.build.indexing import BlockCodes, write_index
from stickystats.store.build.output import Array, StoreOutput, pack_bitmap
from stickystats.store.encoding import get_ordinal_dtype
from stickystats.store.layout import CodesColumn, Layout, count_chunks, encode_layout
from stickystats.store.options import Progress, ProgressCallback
from stickystats.store.scan._scan import CHUNK_ROWS


class Run(Protocol):
    """Some rows of a table."""

    @property
    def code_ids(self) -> Mapping[str, Array]:
        """Per codes column, the position in the table's vocabulary of each local id."""

    def get_ordinals(self, column_name: str) -> Array: ...
    def get_code_counts(self, column_name: str) -> Array: ...
    def get_local_ids(self, column_name: str) -> Array: ...


class Table(Protocol):
    @property
    def schema(self) -> Schema: ...
    @property
    def runs(self) -> Sequence[Run]: ...
    @property
    def vocabularies(self) -> Mapping[str, list[str]]: ...


def write_rows(
    table: Table, output: StoreOutput, on_progress: ProgressCallback
) -> tuple[Layout, Array]:
    """Return the layout for `write_layout`, and the position of each row of the runs."""
    columns = table.schema.columns
    on_progress(Progress("write", 0, len(columns)))
    writer = _Writer(table, output)
    layout = writer.arrange_rows()
    for step, column in enumerate(columns, 1):
        if column.type == "codes":
            layout.codes_columns[column.name] = writer.write_codes(column.name)
        else:
            layout.planes_offsets[column.name] = writer.write_planes(column)
        on_progress(Progress("write", step, len(columns)))
    return layout, writer.positions


def write_layout(layout: Layout, output: StoreOutput) -> int:
    """End the data file, and return its size in bytes."""
    encoded_layout = np.frombuffer(encode_layout(layout), np.uint8)
    return output.append_array(encoded_layout) + len(encoded_layout)


def count_rows(run: Run, schema: Schema) -> int:
    column = schema.columns[0]
    return len((run.get_code_counts if column.type == "codes" else run.get_ordinals)(column.name))


def _split_array(array: Array, lengths: list[int]) -> list[Array]:
    return [array[start:stop] for start, stop in pairwise(accumulate(lengths, initial=0))]


class _Writer:
    def __init__(self, table: Table, output: StoreOutput) -> None:
        self._table = table
        self._output = output
        run_lengths = [count_rows(run, table.schema) for run in table.runs]
        self._row_count = sum(run_lengths)
        # Per run, where each of its rows is stored.
        self.positions = output.create_temporary_array(self._row_count, np.uint32)
        self._run_positions = _split_array(self.positions, run_lengths)

    def arrange_rows(self) -> Layout:
        """Choose each row's position, and return a layout without columns."""
        masks = ordering.assign_key_bits(self._table.schema)

        def write_keys(run: Run, keys: Array) -> None:
            for column, mask in masks.items():
                keys |= ordering.compute_key_parts(column, mask, run.get_ordinals(column.name))

        self._process_runs(write_keys)
        self._output.set_chunk_count(chunk_count := count_chunks(self._row_count))
        zones = ordering.create_zones(self._replace_keys(), list(masks.values()), chunk_count)
        key_masks = {column.name: mask for column, mask in masks.items()}
        return Layout(self._output.append_array(zones), key_masks, {}, {})

    def write_planes(self, column: Column) -> int:
        output, plane_count = self._output, get_plane_count(column)
        ordinals = output.create_temporary_array(output.padded_row_count, get_ordinal_dtype(column))
        self._process_runs(
            lambda run, positions: ordinals.put(positions, run.get_ordinals(column.name))
        )
        offset = output.reserve_bytes(plane_count * output.bitmap_size_bytes)

        def write_block(rows: slice) -> None:
            planes = [pack_bitmap(ordinals[rows] & 1 << bit != 0) for bit in range(plane_count)]
            chunks = np.stack([plane.reshape(-1, CHUNK_ROWS // 8) for plane in planes], axis=1)
            output.write_array(offset + rows.start // 8 * plane_count, chunks)

        output.process_items(write_block, output.blocks)
        return offset

    def write_codes(self, name: str) -> CodesColumn:
        output, codes = self._output, [code.encode() for code in self._table.vocabularies[name]]
        row_starts = output.create_temporary_array(output.padded_row_count + 1, np.int64)
        self._process_runs(
            lambda run, positions: row_starts[1:].put(positions, run.get_code_counts(name))
        )
        for rows in output.blocks:
            block_starts = row_starts[rows.start : rows.stop + 1]
            block_starts[:] = np.cumsum(block_starts)
        dtype = np.min_scalar_type(len(codes))
        ids_per_pass = output.max_code_ids_bytes // dtype.itemsize
        passes = groupby(output.blocks, lambda rows: row_starts[rows.start] // ids_per_pass)
        block_codes = (
            self._gather_codes(name, dtype, row_starts, list(blocks)) for _, blocks in passes
        )
        return write_index(output, codes, chain.from_iterable(block_codes))

    def _gather_codes(
        self, name: str, dtype: npt.DTypeLike, row_starts: Array, blocks: list[slice]
    ) -> Iterator[BlockCodes]:
        """Read every run, and yield the codes of the consecutive `blocks`."""
        first_row, stop_row = blocks[0].start, blocks[-1].stop
        first_index = int(row_starts[first_row])
        ids = self._output.create_temporary_array(int(row_starts[stop_row]) - first_index, dtype)

        def scatter_ids(run: Run, positions: Array) -> None:
            lengths, local_ids = run.get_code_counts(name), run.get_local_ids(name)
            is_selected = (first_row <= positions) & (positions < stop_row)
            if not is_selected.all():
                local_ids = local_ids[np.repeat(is_selected, lengths)]
                positions, lengths = positions[is_selected], lengths[is_selected]
            starts = row_starts[positions] - first_index
            destinations = np.repeat(starts - np.cumsum(lengths) + lengths, lengths)
            destinations += np.arange(len(destinations))
            ids[destinations] = run.code_ids[name].astype(dtype).take(local_ids)

        self._process_runs(scatter_ids)
        for rows in blocks:
            starts = row_starts[rows.start : rows.stop + 1] - first_index
            # A view would keep `ids` in memory during the next pass.
            yield np.diff(starts), ids[starts[0] : starts[-1]].copy()

    def _replace_keys(self) -> Array:
        """Replace each row's sort key by its position. Return the number of rows with each key."""
        totals = np.zeros(ordering.KEY_COUNT, np.int64)
        for keys in self._run_positions:
            totals += np.bincount(keys, minlength=len(totals))
        positions = self._output.create_temporary_array(self._output.padded_row_count, np.uint32)
        for rows in self._output.blocks:
            positions[rows] = np.arange(rows.start, rows.stop, dtype=np.uint32)
        ordering.shuffle_positions(positions, totals)
        cursors = np.cumsum(totals) - totals
        for keys in self._run_positions:
            counts = np.bincount(keys, minlength=len(totals))
            ranks = np.repeat(cursors - (np.cumsum(counts) - counts), counts) + np.arange(len(keys))
            # NumPy's stable sort of 16-bit integers is a radix sort.
            keys[np.argsort(keys.astype(np.uint16), kind="stable")] = positions.take(ranks)
            cursors += counts
        return totals

    def _process_runs(self, function: Callable[[Run, Array], None]) -> None:
        """Call `function` with each run and its rows' positions, in parallel."""
        runs = zip(self._table.runs, self._run_positions, strict=True)
        self._output.process_items(lambda arguments: function(*arguments), runs)
