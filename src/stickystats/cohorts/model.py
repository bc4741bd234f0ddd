"""A cohort design, which is the JSON document that the console's cohort builder edits."""

from typing import Annotated, Any, Literal

import msgspec

from stickystats.query.errors import InvalidRequest

MAX_DAYS = 36_500
MAX_GROUPS = 30
MAX_ITEMS = 20  # Criteria per group, filters per criterion, and characteristics.

Day = Annotated[int, msgspec.Meta(ge=-MAX_DAYS, le=MAX_DAYS)]
RecordCount = Annotated[int, msgspec.Meta(ge=0, le=1_000_000)]
Age = Annotated[int, msgspec.Meta(ge=0, le=200)]


class _Fields(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class CodeList(_Fields, frozen=True):
    codes: tuple[str, ...] = ()
    descendants: tuple[str, ...] = ()


class FlatCodeSet(CodeList, frozen=True):
    """The subset of a request's code set that the builder can display."""

    exclude: CodeList | None = None


class ColumnFilter(_Fields, frozen=True):
    """The column's type selects bounds, `values` or `code_set`."""

    column: str
    minimum: str | int | None = None
    maximum: str | int | None = None
    excludes_minimum: bool = False
    excludes_maximum: bool = False
    values: tuple[str, ...] = ()
    code_set: FlatCodeSet | None = None


class EventSelection(_Fields, frozen=True):
    """`code_set` is required if, and only if, the table has a code column."""

    table: str
    code_set: FlatCodeSet | None = None
    filters: Annotated[tuple[ColumnFilter, ...], msgspec.Meta(max_length=MAX_ITEMS)] = ()


class EventCriterion(EventSelection, frozen=True, tag="event", tag_field="kind"):
    """The window bounds an event's start, in days after entry. None is unbounded."""

    from_day: Day | None = None
    to_day: Day | None = None
    operator: Literal["at_least", "at_most", "exactly"] = "at_least"
    count: RecordCount = 1


class PatientCriterion(ColumnFilter, frozen=True, tag="patient", tag_field="kind"):
    pass


class EntryCriterion(ColumnFilter, frozen=True, tag="entry", tag_field="kind"):
    """A filter on the entry event, which applies after that event is selected."""


class AgeCriterion(_Fields, frozen=True, tag="age", tag_field="kind"):
    minimum: Age | None = None
    maximum: Age | None = None


Criterion = EventCriterion | PatientCriterion | EntryCriterion | AgeCriterion


class Group(_Fields, frozen=True):
    action: Literal["include", "exclude"]
    criteria: Annotated[tuple[Criterion, ...], msgspec.Meta(min_length=1, max_length=MAX_ITEMS)]
    match: Literal["any", "all"] = "any"


class Entry(EventSelection, frozen=True):
    """With "first", only the first event is a candidate. With "any", every event is."""

    occurrence: Literal["first", "any"] = "first"
    prior_days: Annotated[int, msgspec.Meta(ge=0, le=MAX_DAYS)] = 0


class Outcome(EventSelection, frozen=True):
    max_days: Annotated[int, msgspec.Meta(ge=2, le=MAX_DAYS)] = 365


class EntryRecord(_Fields, frozen=True):
    """Criteria on the entry record read the first of the defined `events`, a subset of `table`."""

    table: str
    events: str


class Definitions(_Fields, frozen=True):
    define: dict[str, str]
    code_sets: dict[str, Any] = {}
    entry_record: EntryRecord | None = None


class Design(_Fields, frozen=True):
    """The last three fields configure the analyses, and do not affect who is in the cohort."""

    entry: Entry | None = None
    groups: Annotated[tuple[Group, ...], msgspec.Meta(max_length=MAX_GROUPS)] = ()
    atlas: dict[str, Any] | None = None
    definitions: Definitions | None = None
    outcome: Outcome | None = None
    comparison: Criterion | None = None
    characteristics: Annotated[tuple[Criterion, ...], msgspec.Meta(max_length=MAX_ITEMS)] = ()

    def __post_init__(self) -> None:
        if [self.entry, self.atlas, self.definitions].count(None) != 2:
            raise ValueError("a design has exactly one of `entry`, `atlas` and `definitions`")
        if self.groups and not self.entry:
            raise ValueError("`groups` requires `entry`")


def decode_design(encoded: bytes) -> Design:
    try:
        return msgspec.json.decode(encoded, type=Design)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequest(f"invalid design: {str(error)[:300]}") from None
