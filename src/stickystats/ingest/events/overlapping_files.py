"""Proves that a table's files do not overlap, unless their names declare them parts of one export.

The rows alone cannot tell a corrected copy from other results of the same days, or an overlap from
events that the source repeats. Each *export* is one file, or the numbered parts of one directory.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from stickystats.ingest.events.ordering import mark_group_starts, sort_rows, split_words
from stickystats.ingest.events.partitions import POSITION_FIELD, PartitionFiles
from stickystats.ingest.events.shared_events import MIN_SHARED_COUNT
from stickystats.ingest.formats.source import Source
from stickystats.store.build.memory import count_threads
from stickystats.store.build.output import Array
from stickystats.store.options import LoadOptions
from stickystats.store.parallel import map_in_order
from stickystats.store.skipped_files import remove_format_suffixes

EXPORT_FIELD = "#export"  # As uint32: the index of the export's first source.

_INDEX = r"(?:0|[1-9]\d{0,2})"  # Neither a year nor a padded month or day.
_YEAR_AND_MONTH = r"20\d\d(?:0[1-9]|1[0-2]|[-_.](?:0[1-9]|1[0-2])(?!\d))"
# As in `part1`, DuckDB's `data_0`, PyArrow's `UUID-0` and `2-of-4`.
_LABELED_NUMBER = re.compile(
    rf"(?:part|chunk|shard|^[0-9a-f]{{32}}-)[-_. (]*(?!{_YEAR_AND_MONTH})\d+"
    rf"(?:(?:_{_INDEX})+(?![-_.]?\d))?"
    rf"|^data_(?:\d{{1,3}}|{_INDEX}(?:_{_INDEX})+)(?![-_.]?\d)|\d+-of-\d+"
)
# Also `2`, `labs.2` and `labs-000`, but not the version `1.2` or the time in `20240105_0030`.
_PART_NUMBER = re.compile(
    _LABELED_NUMBER.pattern + r"|(?:^|(?<!\d)\.)\d{1,3}$"
    r"|(?<![^\W_])(?!(?<=\d\D)(?:\d{4}|\d{6})(?!\d))c?00\d+(?![^\W_]|-[0-9a-f]{4})"
)


def assign_exports(sources: Sequence[Source]) -> dict[Source, int]:
    """Return the EXPORT_FIELD of each source, or nothing if there is only one export."""
    keys: dict[Source, object] = {source: source for source in sources}
    parts = defaultdict[object, dict[Source, tuple[tuple[str, ...], str]]](dict)
    for source in sources:
        path = Path(source.name).absolute()
        partitions = [name for name in path.parent.parts if "=" in name]
        stem = remove_format_suffixes(path).name
        numbers = re.findall(r"\d+", " ".join(_PART_NUMBER.findall(stem)))
        if numbers or partitions:
            series_name = _PART_NUMBER.sub("", stem) + path.name[len(stem) :]
            directory = Path(*(name for name in path.parent.parts if "=" not in name))
            # An unlabeled number beside another date or version may number the exports.
            is_labeled = partitions or _LABELED_NUMBER.search(stem)
            version = [] if is_labeled else re.findall(r"\d+", _PART_NUMBER.sub("", stem))
            parts[directory, *version][source] = ((*partitions, *numbers), series_name)
    for group_key, files in parts.items():
        # A number occurs twice if a part has a copy, or if the directory has two exports.
        has_unique_numbers = len({number for number, _ in files.values()}) == len(files)
        for source, (_, name) in files.items():
            keys[source] = (group_key, "" if has_unique_numbers else name)
    indexes: dict[object, int] = {}
    exports = {it: indexes.setdefault(keys[it], index) for index, it in enumerate(sources)}
    return exports if len(indexes) > 1 else {}


def describe_overlap(
    table_name: str, sources: Sequence[Source], files: PartitionFiles, options: LoadOptions
) -> str | None:
    """Return an error message if two exports share an event, or most patients and starts of one."""
    counts = np.zeros((3, len(sources)), np.int64)
    others = np.zeros((2, len(sources)), np.int64)
    for partition_counts, partition_others in map_in_order(
        lambda index: _count_matches(files.read_records(index), len(sources)),
        range(len(files.record_counts)),
        count_threads(files.list_sort_sizes_bytes(), options),
    ):
        counts += partition_counts
        others = np.where(partition_counts[1:], partition_others, others)
    event_counts, start_counts, equal_counts = counts
    is_copy = (start_counts >= MIN_SHARED_COUNT) & (2 * start_counts > event_counts)
    if equal_counts.any():
        index = int(equal_counts.argmax())
        other, detail = others[1, index], f"{equal_counts[index]:,} of the former's events are"
    elif is_copy.any():
        index = int(is_copy.argmax())
        other, detail = others[0, index], "most of the former's patients and start dates are"
    else:
        return None
    return (
        f"{sources[index].name} and {sources[other].name} look like copies or overlapping "
        f"exports: {detail} also in another file of the table {table_name}; remove what is "
        "repeated, or if every row is a separate event, declare the files as parts by naming "
        "them part1, part2 and so on, in one directory"
    )


def _count_matches(records: Array, source_count: int) -> tuple[Array, Array]:
    """Count each export's events, those whose start another has, and those that another has.

    For the last two counts, also return one such other export.
    """
    counts = [np.bincount(records[EXPORT_FIELD], minlength=source_count)]
    others = np.zeros((2, source_count), np.int64)
    all_names = [name for name in records.dtype.names or () if name != EXPORT_FIELD]
    for index, names in enumerate([[POSITION_FIELD, "start"], all_names]):
        records, other_exports = _select_shared_records(records, names)
        counts.append(np.bincount(records[EXPORT_FIELD], minlength=source_count))
        others[index, records[EXPORT_FIELD]] = other_exports
    return np.array(counts), others


def _select_shared_records(records: Array, names: list[str]) -> tuple[Array, Array]:
    """Return the records whose fields `names` another export has too, and that export for each."""
    keys: list[Array] = []
    for name in names:
        values = np.ascontiguousarray(records[name])
        keys += split_words(values) if values.itemsize == 8 else [values]
    order = sort_rows(keys, len(records))
    is_first = np.logical_or.reduce([mark_group_starts(key.take(order)) for key in keys])
    exports, starts = records[EXPORT_FIELD].take(order), np.flatnonzero(is_first)
    groups = np.cumsum(is_first) - 1
    lowest, highest = (it.reduceat(exports, starts).take(groups) for it in (np.minimum, np.maximum))
    is_shared = lowest != highest
    return records.take(order[is_shared]), np.where(exports == lowest, highest, lowest)[is_shared]
