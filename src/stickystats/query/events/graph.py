"""Creates nodes. The compiler and the decoder both use it, so they apply the same checks."""

from itertools import pairwise

import msgspec
from msgspec.structs import replace

from stickystats.query.canonical.predicate_codec import check_ascending
from stickystats.query.errors import InvalidRequest, TooLarge, check_limit
from stickystats.query.events import limits
from stickystats.query.events import operations as ops
from stickystats.query.events.event_types import infer_events_type
from stickystats.query.events.expansion import Expander, Expansion
from stickystats.query.events.nodes import EventsType, Node, NodeType
from stickystats.query.events.value_types import (
    CONDITION_TYPE,
    ORDERED_TYPES,
    infer_value_type,
    require_condition,
    require_type,
)
from stickystats.query.events.vocabulary import Vocabulary, get_vocabulary_system
from stickystats.query.identity import hash_fields
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Column, Schema

# A step visits one operand, column or category value.
_STEPS_PER_NODE = 20
_INDEXED_VALUES_PER_STEP = 8  # A comparison builds `Column.value_indexes` once per node.
_MERGING_OPERATIONS = (ops.Union, ops.Window, ops.Bound, ops.If, ops.Equal)
_NO_FIELDS: frozenset[Node] = frozenset()


class Graph:
    """The nodes of one request. Equal expressions are one node, so reuse costs nothing."""

    def __init__(self, schema: Schema, vocabulary: Vocabulary | None = None) -> None:
        self.schema = schema
        self.expander = Expander(vocabulary)
        self._nodes: dict[tuple[ops.Operation, tuple[Node, ...]], Node] = {}
        self._step_count = 0

    def add_node(self, operation: ops.Operation, *operands: Node) -> Node:
        """Raises InvalidRequest, or its subclass TooLarge."""
        self.add_steps(_STEPS_PER_NODE + len(operands))
        check_operand_count(operation, len(operands))
        key = _sort_operands(operation, operands)
        if (node := self._nodes.get(key)) is None:
            node = self._nodes[key] = self._create_node(*key)
        return node

    def add_steps(self, step_count: int) -> None:
        self._step_count += step_count
        if self._step_count > limits.MAX_GRAPH_STEPS:
            raise TooLarge(
                "the request's expressions are too complex: checking them takes more than "
                f"{limits.MAX_GRAPH_STEPS:,} steps; split or simplify the request"
            )

    def _create_node(self, operation: ops.Operation, operands: tuple[Node, ...]) -> Node:
        depth = 1 + max([node.depth for node in operands], default=0)
        check_limit("the nesting depth, with definitions expanded,", depth, limits.MAX_NODE_DEPTH)
        if isinstance(operation, _MERGING_OPERATIONS):
            self.add_steps(sum([_get_type_size(node.type) for node in operands]))
        node_type = self._infer_type(operation, operands)
        if isinstance(node_type, Column):
            self.add_steps(len(node_type.values) // _INDEXED_VALUES_PER_STEP)
        digests = [node.digest for node in operands]
        digest = hash_fields("event-node", msgspec.json.encode(operation), b"".join(digests))
        node = Node(operation, operands, digest, node_type, _NO_FIELDS, depth, 0)
        if isinstance(operation, ops.Field):
            node.fields = frozenset([node])
        elif not isinstance(operation, ops.Filter | ops.SetDates):
            node.fields = _NO_FIELDS.union(*[operand.fields for operand in operands])
        if node.fields:
            self.add_steps(len(node.fields))
            node.expanded_size = 1 + sum([operand.expanded_size for operand in operands])
            check_expanded_size(node.expanded_size)
        return node

    def _infer_type(self, operation: ops.Operation, operands: tuple[Node, ...]) -> NodeType:
        if isinstance(operation, ops.ValueOperation):
            return infer_value_type(operation, operands, self.schema)
        if isinstance(operation, ops.EventsOperation):
            return infer_events_type(operation, operands, self.schema)
        if isinstance(operation, ops.CodeSet):
            return self._expand_set(operation)
        if isinstance(operation, ops.Bound):
            is_inequality = operation.operator != "="
            if not operands[0].fields or is_inequality != (operation.column in DATE_COLUMNS):
                raise InvalidRequest(
                    "a bound must depend on the current event, and be an inequality on `start` or "
                    "`end`, or an equality on another column"
                )
            return operands[0].value_type
        _check_condition(operation, operands)
        return CONDITION_TYPE

    def _expand_set(self, code_set: ops.CodeSet) -> Expansion:
        expansion = self.expander.expand_set(code_set.system, code_set.expression)
        if (code_set.system is not None) != code_set.expression.needs_vocabulary:
            raise InvalidRequest("a code set has a system if and only if it needs a vocabulary")
        if expansion.digest != code_set.digest:
            raise InvalidRequest(
                "a code set's digest differs from that of its expansion with the site's "
                "vocabulary; the steward must approve the schema version with the new vocabulary"
            )
        return expansion


def check_operand_count(operation: ops.Operation, count: int) -> None:
    if count not in operation.operand_counts or (
        isinstance(operation, ops.Linear) and count != len(operation.coefficients)
    ):
        tag = operation.__struct_config__.tag
        raise InvalidRequest(f"operation {tag!r} cannot have {count} operands")


def check_expanded_size(size: int) -> None:
    check_limit("the expression's size, with definitions expanded,", size, limits.MAX_EXPANDED_SIZE)


def _sort_operands(
    operation: ops.Operation, operands: tuple[Node, ...]
) -> tuple[ops.Operation, tuple[Node, ...]]:
    if (start := operation.first_unordered_index) is None:
        return operation, operands
    order = sorted(range(start, len(operands)), key=lambda index: operands[index].digest)
    if isinstance(operation, ops.Linear):
        coefficients = tuple([operation.coefficients[index] for index in order])
        operation = replace(operation, coefficients=coefficients)
    return operation, (*operands[:start], *[operands[index] for index in order])


def _get_type_size(node_type: NodeType) -> int:
    if isinstance(node_type, EventsType):
        return sum([1 + len(column.values) for column in node_type.columns.values()])
    return len(node_type.values) if isinstance(node_type, Column) else 0


def _check_condition(operation: ops.ConditionOperation, operands: tuple[Node, ...]) -> None:
    match operation:
        case ops.InRanges():
            column = require_type(operands[0], *ORDERED_TYPES, "boolean")
            closed = operation.list_closed_ranges()
            if any(low > high for low, high in closed) or any(
                second[0] <= first[1] + 1 for first, second in pairwise(closed)
            ):
                raise InvalidRequest("ranges must ascend, and must neither overlap nor touch")
            if column.type == "boolean" and not {*closed} <= {(0, 0), (0, 1), (1, 1)}:
                raise InvalidRequest("the range of a boolean must be within 0 and 1")
        case ops.InValues(values):
            require_type(operands[0], "category")
            check_ascending(values, "category values")
        case ops.HasCode():
            system = get_vocabulary_system(require_type(operands[0], "code", "codes"))
            code_set = operands[1].operation
            if not isinstance(code_set, ops.CodeSet) or code_set.system not in (None, system):
                raise InvalidRequest("has_code needs a code set of its column's system")
        case ops.And() | ops.Or():
            for operand in operands:
                require_condition(operand)
