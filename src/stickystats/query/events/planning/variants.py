"""Plans equivalent programs for a request, among which work.py chooses."""

import math
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

from stickystats.query.errors import TooCostly
from stickystats.query.events.limits import MAX_PLANNED_CODES
from stickystats.query.events.nodes import Node, list_nodes
from stickystats.query.events.planning.domains import CodeCounter, Support, assign_sources
from stickystats.query.events.planning.planner import Planner
from stickystats.query.events.planning.semi_joins import Requirements
from stickystats.query.events.planning.vectors import Vector, list_domains
from stickystats.query.schema.model import Schema

# A node is planned again for each support, so semi-joins can make a program exponentially longer.
_MAX_VECTOR_RATIO, _SPARE_VECTOR_COUNT = 2, 256


class Variant(NamedTuple):
    """`program` has the vectors that compute and write the outputs, in an order of evaluation."""

    program: list[Vector]
    merges_scans: bool
    scans: dict[Node, Support]  # As `Planner.scans`.
    vector_count: int  # Including those that no output needs.


def plan_variants(
    outputs: Mapping[str, Node], schema: Schema, max_code_count: float = math.inf
) -> list[Variant]:
    """Return a variant without merged scans, and possibly one with them. Neither has semi-joins.

    Raises TooCostly once the first one's CodeCounter exceeds `max_code_count`.
    """
    nodes = list(outputs.values())
    planner = Planner(schema, nodes, CodeCounter(max_code_count), merges_scans=False)
    variants = [_build_variant(planner, outputs)]
    if planner.has_mergeable_scans:
        with suppress(TooCostly):
            counter = CodeCounter(MAX_PLANNED_CODES)
            planner = Planner(schema, nodes, counter, merges_scans=True)
            variants.append(_build_variant(planner, outputs))
    return variants


def add_semi_joins(outputs: Mapping[str, Node], schema: Schema, variant: Variant) -> Variant | None:
    """Return None if no filter can have one, or if planning them would take too long."""
    if len(variant.scans) < 2:
        return None
    nodes = list(outputs.values())
    requirements = Requirements(list_nodes(nodes), variant.scans)
    if requirements.joined_filters:
        counter = CodeCounter(MAX_PLANNED_CODES)
        max_count = _MAX_VECTOR_RATIO * variant.vector_count + _SPARE_VECTOR_COUNT
        with suppress(TooCostly):
            planner = Planner(schema, nodes, counter, variant.merges_scans, requirements, max_count)
            return _build_variant(planner, outputs)
    return None


def _build_variant(planner: Planner, outputs: Mapping[str, Node]) -> Variant:
    program = _build_program(planner, outputs)
    assign_sources(list_domains(program))
    return Variant(program, planner.merges_scans, planner.scans, len(planner.builder.vectors))


def _build_program(planner: Planner, outputs: Mapping[str, Node]) -> list[Vector]:
    needed = {planner.write_output(name, node) for name, node in outputs.items()}
    vectors, sorted_keys = planner.builder.vectors.values(), dict[Vector, Vector]()
    for vector in reversed(vectors):
        if vector not in needed:
            continue
        match vector.kernel, vector.operands:
            case "gather_values", (keys, Vector(kernel="sort_indexes") as order) if (
                order.operands == (keys,)
            ):
                sorted_keys[order] = vector
                needed.add(keys)
            case _:
                needed.update(vector.operands)
    for order, vector in sorted_keys.items():
        if order not in needed:  # Sorting the keys alone is cheaper.
            vector.kernel, vector.operands, vector.parameters = (
                "sort_keys",
                order.operands,
                order.parameters,
            )
    return [vector for vector in vectors if vector in needed]
