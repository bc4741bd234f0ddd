"""The JSON form of a predicate inside a definition."""

from collections.abc import Sequence
from operator import lt
from typing import Annotated, Any

import msgspec

from stickystats.query import limits
from stickystats.query.canonical.predicate import (
    And,
    CategorySet,
    Constant,
    HasCode,
    Or,
    Predicate,
    RangeSet,
)
from stickystats.query.errors import InvalidRequest, check_limit
from stickystats.query.schema.units import (
    BOOLEAN_VALUES,
    MAX_SCALE,
    ColumnType,
    format_units,
    parse_units,
)

Scale = Annotated[int, msgspec.Meta(ge=0, le=MAX_SCALE)]


class NodeFields(msgspec.Struct, omit_defaults=True, rename={"and_": "and", "or_": "or"}):
    """The fields of every node type. Encoding again exposes one that does not belong."""

    column: str | None = None
    type: ColumnType | None = None
    scale: Scale | None = None
    ranges: tuple[tuple[str, str], ...] = ()
    values: tuple[str, ...] = ()
    null: bool = False
    negated: bool = False
    codes: tuple[str, ...] = ()
    prefixes: tuple[str, ...] = ()
    and_: tuple["NodeFields", ...] = ()
    or_: tuple["NodeFields", ...] = ()


Node = bool | NodeFields
NOT_CANONICAL = "invalid definition: the encoding is not canonical"
_NODE_DECODER = msgspec.json.Decoder(NodeFields)


def encode_scale(column_type: ColumnType, scale: int) -> int | None:
    return scale if column_type == "decimal" else None


def decode_scale(column_type: ColumnType, scale: int | None) -> int:
    return (scale or 0) if column_type == "decimal" else 0


def check_ascending(items: Sequence[Any], description: str) -> None:
    if not all(map(lt, items, items[1:])):
        raise InvalidRequest(f"{description} must be strictly ascending")


def encode_predicate(predicate: Predicate) -> Node:
    return predicate.value if isinstance(predicate, Constant) else _encode_node(predicate)


def encode_where(predicate: Predicate) -> bytes:
    """Return the JSON of a definition's `where`, which is empty for TRUE."""
    if isinstance(predicate, Constant):
        return b"" if predicate.value else b"false"
    return msgspec.json.encode(_encode_node(predicate))


def encode_conjunction(encoded_terms: Sequence[bytes | msgspec.Raw]) -> bytes:
    return b'{"and":[%b]}' % b",".join(encoded_terms)


def _encode_node(node: Predicate) -> NodeFields:
    if isinstance(node, RangeSet):
        if node.type == "boolean":
            values = [
                value for low, high in node.ranges for value in BOOLEAN_VALUES[low : high + 1]
            ]
            return NodeFields(node.column, "boolean", values=tuple(values), null=node.includes_null)
        column_type, scale = node.type, node.scale
        ranges = [
            (format_units(low, column_type, scale), format_units(high, column_type, scale))
            for low, high in node.ranges
        ]
        return NodeFields(
            node.column,
            column_type,
            encode_scale(column_type, scale),
            tuple(ranges),
            null=node.includes_null,
        )
    if isinstance(node, CategorySet):
        return NodeFields(node.column, "category", values=node.values, null=node.includes_null)
    if isinstance(node, HasCode):
        return NodeFields(
            node.column, "codes", negated=node.negated, codes=node.codes, prefixes=node.prefixes
        )
    assert not isinstance(node, Constant), "a canonical form has no nested constant"
    terms = tuple(map(_encode_node, node.terms))
    return NodeFields(and_=terms) if isinstance(node, And) else NodeFields(or_=terms)


class PredicateDecoder:
    """Decodes the predicates of one statistic, and checks their structure and limits.

    It does not check that a predicate is fully simplified: another spelling is another draw
    identity with its own charge, so it cannot weaken privacy. Raises ValueError.
    """

    def __init__(self, node_count: int = 0) -> None:
        self.node_count = node_count
        self._pattern_count = 0

    def decode_predicate(self, node: Node) -> Predicate:
        if isinstance(node, bool):
            return Constant(node)
        self._pattern_count = 0
        return self._decode_node(node, 1)

    def decode_canonical_node(self, encoded: bytes, depth: int) -> Predicate:
        """Decode the JSON of a predicate that is not a constant. A root has `depth` 1."""
        predicate = self._decode_node(_NODE_DECODER.decode(encoded), depth)
        if msgspec.json.encode(_encode_node(predicate)) != encoded:
            raise InvalidRequest(NOT_CANONICAL)
        return predicate

    def _decode_node(self, node: NodeFields, depth: int) -> Predicate:
        self.node_count += 1
        check_limit("the number of conditions", self.node_count, limits.MAX_PREDICATE_NODES)
        if node.column and node.type == "codes":
            return self._decode_codes(node.column, node)
        if node.column and node.type and (node.ranges or node.values or node.null):
            return _decode_value_set(node.column, node.type, node)
        check_limit("the nesting depth of AND and OR", depth, limits.MAX_PREDICATE_DEPTH)
        terms = tuple([self._decode_node(term, depth + 1) for term in node.and_ or node.or_])
        if len(terms) < 2:
            raise ValueError("a predicate needs a non-empty set, or at least two terms")
        return And(terms) if node.and_ else Or(terms)

    def _decode_codes(self, column: str, node: NodeFields) -> HasCode:
        patterns = node.codes + node.prefixes
        if not patterns or "" in node.codes[:1] or "\0" in "".join(patterns):
            raise ValueError("a code set must be non-empty, without an empty code or NUL")
        self._pattern_count += len(patterns)
        check_limit("the number of code patterns", self._pattern_count, limits.MAX_CODE_PATTERNS)
        check_limit("a code pattern's length", max(map(len, patterns)), limits.MAX_CODE_LENGTH)
        check_ascending(node.codes, "codes")
        check_ascending(node.prefixes, "prefixes")
        return HasCode(column, node.codes, node.prefixes, node.negated)


def _decode_value_set(column: str, column_type: ColumnType, node: NodeFields) -> Predicate:
    if column_type in ("category", "boolean") and node.ranges:
        raise ValueError(f"a {column_type} column takes values, not ranges")
    if column_type == "category":
        check_ascending(node.values, "category values")
        return CategorySet(column, node.values, node.null)
    scale = decode_scale(column_type, node.scale)
    ranges: list[tuple[int, int]] = []
    if column_type == "boolean" and node.values:
        ranges = [(int(node.values[0] == "true"), int("true" in node.values))]
    for low_text, high_text in node.ranges:
        low = parse_units(low_text, column_type, scale)
        high = parse_units(high_text, column_type, scale)
        if low > high or (ranges and low <= ranges[-1][1] + 1):
            raise ValueError("ranges must be ascending, and neither overlapping nor adjacent")
        ranges.append((low, high))
    return RangeSet(column, column_type, scale, tuple(ranges), node.null)
