"""The encoding of a canonical form, which is JSON and is frozen by golden vectors.

    {"nodes": [[OPERATION, [OPERAND_INDEX, ...]], ...], "outputs": [INDEX, ...], "version": 1}

Nodes are in the order of `list_nodes`, so an operand precedes its users and no cycle can be
written. Each output is a value per patient.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Annotated

import msgspec

from stickystats.query.canonical.predicate_codec import NOT_CANONICAL
from stickystats.query.errors import InvalidRequest, TooLarge, call_at, check_limit, prefix_error
from stickystats.query.events import operations as ops
from stickystats.query.events.graph import Graph, check_operand_count
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.limits import MAX_DEFINITION_BYTES

FORM_VERSION = 1

_Indexes = list[Annotated[int, msgspec.Meta(ge=0)]]


class _Form(msgspec.Struct, forbid_unknown_fields=True):
    nodes: list[tuple[ops.Operation, _Indexes]]
    outputs: _Indexes
    version: int


class _Header(msgspec.Struct):
    version: ops.Units


def encode_form(outputs: Sequence[Node], graph: Graph) -> bytes:
    """Raises InvalidRequest, or its subclass TooLarge, for a form that `decode_form` refuses."""
    if not outputs or any(node.fields or node.value_type.type == "codes" for node in outputs):
        raise InvalidRequest("a form needs one or more outputs, each one value per patient")
    indexes = {node: index for index, node in enumerate(list_nodes(outputs))}
    nodes = [(node.operation, [indexes[operand] for operand in node.operands]) for node in indexes]
    encoded = msgspec.json.encode(_Form(nodes, [indexes[node] for node in outputs], FORM_VERSION))
    _check_size(encoded)
    return encoded


def decode_form(encoded: bytes, graph: Graph) -> list[Node]:
    """Return the outputs of untrusted bytes. Raises InvalidRequest, or its subclass TooLarge.

    It checks types, overflow, code set digests and limits against the schema and vocabulary of
    `graph`, and `check_event_work` checks the cost. It does not check that the form is fully
    simplified: another spelling is another draw identity with its own charge.
    """
    outputs = decode_nodes(encoded, graph.add_node)
    if call_at("invalid event form", partial(encode_form, graph=graph), outputs) != encoded:
        raise InvalidRequest(NOT_CANONICAL)
    return outputs


def decode_nodes(encoded: bytes, add_node: Callable[..., Node]) -> list[Node]:
    """Call `add_node(operation, *operands)` for each node in order, and return the outputs."""
    form = _decode_structure(encoded)
    nodes: list[Node] = []
    try:
        for operation, indexes in form.nodes:
            nodes.append(add_node(operation, *[nodes[index] for index in indexes]))
    except InvalidRequest as error:
        raise prefix_error("invalid event form", error) from None
    return [nodes[index] for index in form.outputs]


def decode_operations(encoded: bytes) -> list[tuple[ops.Operation, list[int]]]:
    """Return each node's operation and its operands' indexes, without checking any type."""
    return _decode_structure(encoded).nodes


def _decode_structure(encoded: bytes) -> _Form:
    _check_size(encoded)
    try:
        if (version := msgspec.json.decode(encoded, type=_Header).version) != FORM_VERSION:
            raise InvalidRequest(
                f"the version is {version}, and this version of stickystats reads {FORM_VERSION}"
            )
        form = msgspec.json.decode(encoded, type=_Form)
        for node_count, (operation, indexes) in enumerate(form.nodes):
            _check_indexes(indexes, node_count)
            check_operand_count(operation, len(indexes))
        _check_indexes(form.outputs, len(form.nodes))
        return form
    except InvalidRequest as error:
        raise prefix_error("invalid event form", error) from None
    except RecursionError:
        raise TooLarge("invalid event form: its JSON is nested too deeply") from None
    except (msgspec.MsgspecError, UnicodeError) as error:
        raise InvalidRequest(f"invalid event form: {error}") from None


def _check_indexes(indexes: list[int], node_count: int) -> None:
    if indexes and max(indexes) >= node_count:
        raise InvalidRequest(f"an index after node {node_count - 1} refers to no earlier node")


def _check_size(encoded: bytes) -> None:
    check_limit("the event form's size in bytes", len(encoded), MAX_DEFINITION_BYTES)
