"""An upper bound on the work that one patient can cause, from the form and the schema alone.

The unit is one operation on one event. The bound assumes that every table holds `max_events` of
the patient's events and that no filter removes any. A node without fields is evaluated once per
patient, however many nodes use it.
"""

from collections.abc import Iterable

from stickystats.query.errors import TooLarge
from stickystats.query.events import operations as ops
from stickystats.query.events.limits import MAX_EVENT_WORK
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.schema.model import Schema

# Per event: a sort, a binary search or an update of a tree.
_SORT_WORK = 16


def get_patient_work(outputs: Iterable[Node], schema: Schema) -> int:
    total_work = 0
    # For each node with fields: its work per current event, and its work on its windows' events.
    works: dict[Node, tuple[int, int]] = {}
    for node in list_nodes(outputs):
        operand_works = [works[operand] for operand in node.operands if operand.fields]
        event_work = sum([work for work, _ in operand_works]) + _get_event_work(node)
        input_work = sum([work for _, work in operand_works]) + _get_input_work(node, schema)
        if node.fields:
            works[node] = (event_work, input_work)
        else:
            event_count = node.events_type.max_count if operand_works else 1
            total_work += event_work * event_count + input_work
    return total_work


def check_event_work(outputs: Iterable[Node], schema: Schema) -> int:
    """Return the work per event of a patient at `max_events`, or raise TooLarge."""
    work = -(-get_patient_work(outputs, schema) // schema.max_events)
    if work > MAX_EVENT_WORK:
        raise TooLarge(
            f"the request's work per event is {work:,}, and the limit is {MAX_EVENT_WORK:,}; use "
            "fewer criteria, merge the code sets of a union, or apply the criteria to first(events)"
        )
    return work


def _get_event_work(node: Node) -> int:
    """Return the work of evaluating `node` once, given its operands and any index of events."""
    if isinstance(node.operation, ops.Window):
        bounds = [operand.operation for operand in node.operands]
        return _SORT_WORK * len({bound.column for bound in bounds if isinstance(bound, ops.Bound)})
    if isinstance(node.operation, ops.InRanges):
        return 1 + len(node.operation.ranges).bit_length()
    return max(len(node.operands), 1)


def _get_input_work(node: Node, schema: Schema) -> int:
    """Return the work of reading, sorting and indexing the events or codes that `node` takes."""
    match node.operation:
        case ops.Table() | ops.Union() | ops.SetDates():
            return _SORT_WORK * node.events_type.max_count
        case ops.Window():
            return _get_event_work(node) * node.events_type.max_count
        case ops.Aggregate("count_distinct" | "min" | "max"):
            return _SORT_WORK * node.operands[0].events_type.max_count
        case ops.Filter() | ops.First() | ops.Last() | ops.Eras() | ops.Count() | ops.Aggregate():
            return node.operands[0].events_type.max_count
        case ops.HasCode() if node.operands[0].value_type.type == "codes":
            return schema.max_row_codes
    return 0
