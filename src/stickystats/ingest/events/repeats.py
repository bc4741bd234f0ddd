"""Refuses a table that may have one event twice, whatever its files are named.

Values cannot tell a corrected copy from other results of the same day; only an event id can. So
without ids, each patient's day must be in one file. Another export can change the ids, so values
are compared too. See journal/bugs/bug-repeated-events.md.
"""

import shlex
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from stickystats.ingest.events.event_ids import EVENT_ID_FIELD, NO_ID, mix_hashes
from stickystats.ingest.events.ordering import mark_group_starts
from stickystats.ingest.events.partitions import POSITION_FIELD, PartitionFiles
from stickystats.ingest.events.visits import ID_FIELD
from stickystats.ingest.formats.source import Source
from stickystats.store.build.memory import count_threads
from stickystats.store.build.output import Array
from stickystats.store.options import LoadOptions
from stickystats.store.parallel import map_in_order

SOURCE_FIELD = "#source"  # As uint32: the index of the event's source, if the table has several.
MIN_REPEATED_COUNT = 10  # Fewer distinct events can all be repeated by coincidence.


class _Repeat(NamedTuple):
    partition_index: int
    records: Array  # Two that may be one event.
    subject: str  # What both have.
    needs_two_files: bool  # Merging the files then removes the error.


@dataclass(frozen=True)
class RepeatCheck:
    table_name: str
    sources: Sequence[Source]
    files: PartitionFiles
    id_names: Sequence[str]  # The fields that EVENT_ID_FIELD hashes.
    # Otherwise it is the CDM's primary key, which ETL programs reuse and number anew in each run.
    is_id_declared: bool
    has_start_in_id: bool  # Another export's time zone changes such an id.

    def describe_repeat(
        self, describe_event: Callable[[int, Array], str], options: LoadOptions
    ) -> str | None:
        """Return an error message. `describe_event` gets a partition's index and a record."""
        if len(self.sources) > 1 or self.id_names:
            indexes = range(len(self.files.record_counts))
            thread_count = count_threads(self.files.list_sort_sizes_bytes(), options)
            if repeats := [*filter(None, map_in_order(self._find_repeat, indexes, thread_count))]:
                index, records, subject, needs_two_files = repeats[0]
                event = describe_event(index, records[0])
                detail = f"{subject} ({event}); {self._advise_remedy(needs_two_files)}"
                return self._describe_files(records, detail)
            is_applicable = len(self.sources) > 1 and self._allows_equal_values()
            if is_applicable and (source := self._find_renumbered_export(thread_count)):
                return (
                    f"{source.name} looks like a second export with other ids: most of its events "
                    f"have the same values as one in another file of the table {self.table_name}; "
                    f"{self._advise_remedy(True)}"
                )
        if not (source := self._find_repeated_export()):
            return None
        return (
            f"{source.name} looks like several copies of one export: each of its events occurs "
            f"more than once in the table {self.table_name}; {self._advise_remedy(False)}"
        )

    def _allows_equal_values(self) -> bool:
        """Return whether different ids show that equal values in two files are separate events."""
        return self.is_id_declared and not self.has_start_in_id

    def _find_repeat(self, index: int) -> _Repeat | None:
        for records, names, needs_two_files, subject in self._list_keys(
            self.files.read_records(index)
        ):
            if needs_two_files and len(self.sources) == 1:
                continue
            hashes = _hash_records(records, [POSITION_FIELD, *names])
            if not needs_two_files and mark_group_starts(np.sort(hashes)).all():
                continue  # `sort` is several times faster than `argsort`.
            order = np.argsort(hashes)
            is_repeat = ~mark_group_starts(hashes.take(order))
            if needs_two_files:
                is_repeat &= mark_group_starts(records[SOURCE_FIELD].take(order))
            if is_repeat.any():
                row = int(is_repeat.argmax())
                pair = records.take(order[row - 1 : row + 1])
                return _Repeat(index, pair, subject, needs_two_files)
        return None

    def _list_keys(self, records: Array) -> Iterator[tuple[Array, list[str], bool, str]]:
        """Yield fields that a patient's records must not share, and whether only across files."""
        if self.id_names:
            has_id = records[EVENT_ID_FIELD] != NO_ID
            identified = records if has_id.all() else records[has_id]
            same_id = f"two events have the same {' and '.join(self.id_names)}"
            yield identified, [EVENT_ID_FIELD], not self.is_id_declared, same_id
            if not self.is_id_declared:
                yield identified, [EVENT_ID_FIELD, "start"], False, same_id
            if not self._allows_equal_values():
                names = _list_value_fields(records)
                yield identified, names, True, "both have an event with the same values"
            if has_id.all():
                return
            days = _hash_records(records, [POSITION_FIELD, "start"])
            records = records[np.isin(days, days[~has_id])]
        yield records, ["start"], True, "both have events of one patient and day"

    def _find_renumbered_export(self, thread_count: int) -> Source | None:
        """Return a source in which over half of the events have their values in another source."""
        indexes = range(len(self.files.record_counts))
        counts = np.zeros((2, len(self.sources)), np.int64)
        for partition_counts in map_in_order(self._count_shared_events, indexes, thread_count):
            counts += partition_counts
        event_counts, shared_counts = counts
        shared_counts[2 * shared_counts <= event_counts] = 0
        is_repeated = shared_counts.sum() >= MIN_REPEATED_COUNT
        return self.sources[int(shared_counts.argmax())] if is_repeated else None

    def _count_shared_events(self, index: int) -> Array:
        """Count each source's events in a partition, and those whose values another source has."""
        records = self.files.read_records(index)
        hashes = _hash_records(records, _list_value_fields(records))
        order = np.argsort(hashes)
        source_indexes = records[SOURCE_FIELD].take(order)
        is_first = mark_group_starts(hashes.take(order))
        groups = np.cumsum(is_first) - 1
        is_shared = np.zeros(len(records), np.bool_)  # By group.
        is_shared[groups[~is_first & mark_group_starts(source_indexes)]] = True
        selections = source_indexes, source_indexes[is_shared.take(groups)]
        return np.array([np.bincount(it, minlength=len(self.sources)) for it in selections])

    def _find_repeated_export(self) -> Source | None:
        """Return a source in which the number of copies of every event has a common factor."""
        factors, event_counts = np.zeros((2, len(self.sources)), np.int64)
        for index in range(len(self.files.record_counts)):
            if (factors == 1).all():
                break
            records = self.files.read_records(index)
            records = records[factors.take(_get_source_indexes(records)) != 1]
            hashes = _hash_records(records, _list_other_fields(records))
            _, rows, counts = np.unique(hashes, return_index=True, return_counts=True)
            source_indexes = _get_source_indexes(records).take(rows)
            np.gcd.at(factors, source_indexes, counts)
            event_counts += np.bincount(source_indexes, minlength=len(self.sources))
        is_repeated = (factors > 1) & (event_counts >= MIN_REPEATED_COUNT)
        return self.sources[int(is_repeated.argmax())] if is_repeated.any() else None

    def _describe_files(self, records: Array, detail: str) -> str:
        names = [self.sources[index].name for index in np.unique(_get_source_indexes(records))]
        cause = f"{names[0]} repeats an event"
        if len(names) > 1:
            cause = f"{' and '.join(names)} look like copies or overlapping exports"
        return f"{cause} of the table {self.table_name}: {detail}"

    def _advise_remedy(self, needs_two_files: bool) -> str:
        argument = shlex.quote(f"{self.table_name}=FIELD")
        remedies = ["merge the files or split them by patient"] if needs_two_files else []
        if not (needs_two_files and self._allows_equal_values()):
            remedies.append(
                f"pass --event-id {argument} with the source's id of an event, or with several "
                "fields that tell a patient's events apart, separated by commas"
            )
        return (
            "remove what is repeated or corrected, or if every row is a separate event, "
            + ", or ".join(remedies)
        )


def _get_source_indexes(records: Array) -> Array:
    has_field = SOURCE_FIELD in (records.dtype.names or ())
    return records[SOURCE_FIELD] if has_field else np.zeros(len(records), np.uint32)


def _list_other_fields(records: Array, *excluded_names: str) -> list[str]:
    return [name for name in records.dtype.names or () if name not in excluded_names]


def _list_value_fields(records: Array) -> list[str]:
    """Return the patient and the stored values, without the ids that an export may number anew."""
    return _list_other_fields(records, EVENT_ID_FIELD, ID_FIELD, SOURCE_FIELD)


def _hash_records(records: Array, names: Iterable[str]) -> Array:
    """A collision, with a probability of 2**-64 per pair, can only refuse a load."""
    hashes = np.ones(len(records), np.uint64)
    for name in names:
        hashes = mix_hashes(hashes, records[name])
    return hashes
