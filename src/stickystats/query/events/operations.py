"""The canonical form: a directed acyclic graph of operations on one patient's data.

The docstrings here define its meaning. Tags, fields and meanings are frozen: a later version may
add an operation, or a field with a default, and may change nothing else.

A node yields events or a value. Events are a multiset, ordered by `start`, `end`, and then the
other columns in the order of their names. Nulls sort last, and codes and categories sort as text.
`period_start` and `period_end` always belong to the observation period that contains `start`.

A value is null, a text, or an integer number of units (see `query/schema/units.py`) that fits
an int64.

Operands of different scales are compared and selected by their exact values. An operation yields
null for a null operand, unless it states otherwise. A condition is a boolean that is never null.

There are no aliases. A `Field` reads the current event of the nearest `Filter` or `SetDates` above
it, and `Window` is the only way in which other events can depend on that event.
"""

from typing import Annotated, ClassVar, Literal

import msgspec

from stickystats.query.canonical.predicate_codec import Scale
from stickystats.query.events.expansion import SetExpression

MAX_UNITS = 2**63 - 1
QUOTIENT_SCALE = 6

Units = Annotated[int, msgspec.Meta(ge=-MAX_UNITS, le=MAX_UNITS)]
AggregateFunction = Literal["only", "count_distinct", "min", "max", "sum"]
BoundOperator = Literal[">=", "<=", "="]


class _Operation(
    msgspec.Struct, frozen=True, tag_field="op", omit_defaults=True, forbid_unknown_fields=True
):
    operand_counts: ClassVar[range] = range(1, 2)
    # From this index on, the order of the operands has no meaning, and is that of their digests.
    first_unordered_index: ClassVar[int | None] = None


_NONE, _TWO, _TWO_OR_MORE = range(1), range(2, 3), range(2, 2**32)


class _Commutative(_Operation, frozen=True):
    operand_counts = _TWO_OR_MORE
    first_unordered_index = 0


class Table(_Operation, frozen=True, tag="table"):
    """The patient's events in one table. Without a declared `end`, it equals `start`."""

    operand_counts = _NONE
    name: str


class Filter(_Operation, frozen=True, tag="filter"):
    """(events, condition): the events for which the condition is true."""

    operand_counts = _TWO


class Window(_Operation, frozen=True, tag="window"):
    """(events, bound, ...): the events that satisfy every bound."""

    operand_counts = _TWO_OR_MORE
    first_unordered_index = 1


class Bound(_Operation, frozen=True, tag="bound"):
    """(value): `column operator value`, which a null on either side does not satisfy.

    `column` belongs to the window's events, and the value depends on the current event. Only
    `start` and `end` take an inequality.
    """

    column: str
    operator: BoundOperator


class SetDates(_Operation, frozen=True, tag="set_dates"):
    """(events, start, end): each event with new dates. The end may be null or before the start."""

    operand_counts = range(3, 4)


class Union(_Commutative, frozen=True, tag="union"):
    """(events, ...): all events, repeats included, with the columns that every operand has."""


class First(_Operation, frozen=True, tag="first"):
    """(events): the first event, if there is one."""


class Last(_Operation, frozen=True, tag="last"):
    """(events): the last event, if there is one."""


class Eras(_Operation, frozen=True, tag="eras"):
    """(events): merged events, which have only dates.

    In order, an event joins the last era if its start is at most that era's end plus `gap_days`,
    and otherwise starts one. An era ends at its events' latest end. A null end counts as the start.
    """

    gap_days: Units


class Scalar(_Operation, frozen=True, tag="scalar"):
    """A constant: text for a category, and otherwise units."""

    operand_counts = _NONE
    type: Literal["number", "date", "boolean", "category"]
    value: Units | str
    scale: Scale = 0


class PatientColumn(_Operation, frozen=True, tag="column"):
    operand_counts = _NONE
    name: str


class Field(_Operation, frozen=True, tag="field"):
    """(origin): a column of the current event. The operand gives its type, and is not evaluated.

    While a WHERE is being compiled, `depth` counts the WHERE clauses between the field and its
    alias. It is 0 in every complete form.
    """

    name: str
    depth: int = 0


class Count(_Operation, frozen=True, tag="count"):
    """(events): their number."""


class Aggregate(_Operation, frozen=True, tag="aggregate"):
    """(events): a function of the non-null values of `column`.

    Without any, `count_distinct` is 0 and the others are null. `only` takes at most one event.
    """

    function: AggregateFunction
    column: str


class Linear(_Operation, frozen=True, tag="linear"):
    """(value, ...): in units, `constant` plus each coefficient times its operand's own units."""

    operand_counts = range(1, 2**32)
    first_unordered_index = 0
    coefficients: tuple[Units, ...]
    constant: Units = 0
    scale: Scale = 0
    is_date: bool = False


class Product(_Commutative, frozen=True, tag="product"):
    """(number, number): exact, at the sum of their scales."""

    operand_counts = _TWO


class Quotient(_Operation, frozen=True, tag="quotient"):
    """(dividend, divisor): rounded half to even at QUOTIENT_SCALE, and null for a divisor of 0.

    The rescaled dividend and divisor can need 128 bits.
    """

    operand_counts = _TWO


class Round(_Operation, frozen=True, tag="round"):
    """(number): rounded half to even at `scale`, which is less than the number's."""

    scale: Scale


class Least(_Commutative, frozen=True, tag="least"):
    """(value, ...): the smallest non-null operand, if any."""


class Greatest(_Commutative, frozen=True, tag="greatest"):
    """(value, ...): the largest non-null operand, if any."""


class If(_Operation, frozen=True, tag="if"):
    """(condition, value[, other]): the value if the condition is true, or else `other` or null."""

    operand_counts = range(2, 4)


class Year(_Operation, frozen=True, tag="year"):
    """(date): its year in the Gregorian calendar."""


class Equal(_Commutative, frozen=True, tag="equal"):
    """(value, value): whether two codes, categories or booleans are equal."""

    operand_counts = _TWO


class InRanges(_Operation, frozen=True, tag="in_ranges"):
    """(value): the condition that its units are in an inclusive range, or `null` for a null.

    The ranges ascend, and neither overlap nor touch. None is an absent bound.
    """

    ranges: tuple[tuple[Units | None, Units | None], ...] = ()
    null: bool = False

    def list_closed_ranges(self) -> list[tuple[int, int]]:
        return [
            (-MAX_UNITS if low is None else low, MAX_UNITS if high is None else high)
            for low, high in self.ranges
        ]


class InValues(_Operation, frozen=True, tag="in_values"):
    """(category): the condition that it is one of the sorted `values`, or `null` for a null.

    If `negated`, it must be none of them.
    """

    values: tuple[str, ...] = ()
    negated: bool = False
    null: bool = False


class HasCode(_Operation, frozen=True, tag="has_code"):
    """(code or codes, code set): the condition that a code is in the set, or that none is."""

    operand_counts = _TWO
    negated: bool = False


class CodeSet(_Operation, frozen=True, tag="code_set"):
    """`digest` is that of the expansion. `system` is present if that needs a vocabulary."""

    operand_counts = _NONE
    expression: SetExpression
    digest: str
    system: str | None = None


class And(_Commutative, frozen=True, tag="and"):
    """(condition, ...)"""


class Or(_Commutative, frozen=True, tag="or"):
    """(condition, ...)"""


EventsOperation = Table | Filter | Window | SetDates | Union | First | Last | Eras
ConditionOperation = InRanges | InValues | HasCode | And | Or
ValueOperation = (
    Scalar | PatientColumn | Field | Count | Aggregate | Linear | Product | Quotient
) | (Round | Least | Greatest | If | Year | Equal)
Operation = EventsOperation | ConditionOperation | ValueOperation | Bound | CodeSet
