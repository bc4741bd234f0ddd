"""The events that a load passes to the store's writer."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from stickystats.query.schema.event_tables import EventTable
from stickystats.store.build.output import Array


@dataclass(frozen=True)
class EventPartition:
    """Events in order of position, start, end and the other columns by `get_order_key`.

    Nulls sort last, and codes and categories sort as text.
    """

    positions: Array  # Of each event's patient among the store's rows, as uint32.
    # Ordinals. A code is an index into the column's vocabulary, whose length stands for null.
    columns: dict[str, Array]


class SortedTable(Protocol):
    @property
    def declaration(self) -> EventTable: ...
    @property
    def event_count(self) -> int: ...
    @property
    def vocabularies(self) -> Mapping[str, list[str]]:
        """Per code column, sorted: the codes that occur."""

    @property
    def partition_rows(self) -> int:
        """The consecutive positions per partition: a power of two, at most BLOCK_PATIENTS."""

    @property
    def partition_event_counts(self) -> Sequence[int]: ...
    def read_partition(self, index: int) -> EventPartition:
        """Thread-safe and repeatable. Raises OSError."""

    def delete_partition(self, index: int) -> None:
        """Free its disk space, after its last read."""


class EventInput(Protocol):
    @property
    def fingerprint(self) -> bytes:
        """Of the rows and the events together."""

    @property
    def tables(self) -> Mapping[str, SortedTable]:
        """Every table of the schema. One that the snapshot lacks is empty."""


# Takes the store position of each row, in the order of the table's runs.
EventLoader = Callable[[Array], EventInput]
