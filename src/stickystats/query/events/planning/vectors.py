"""A program is a graph of vectors, each computed by one kernel from other vectors.

A vector has one integer per element of its domain. A condition is 0 or 1, and a code is its index
in the store's sorted dictionary. A program depends on the request and the schema alone.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from stickystats.query.events.operations import MAX_UNITS
from stickystats.query.events.planning.domains import (
    PATIENTS,
    CodeBounds,
    CodeCounter,
    Domain,
    concatenate_domains,
)

NULL = -(2**63)
CODE_BITS = 24  # A code's ordinal is its index in the dictionary plus 1, or 0 for null.
MAX_INDEX = 2**30 - 1  # Also the greatest magnitude in a program of 32-bit vectors.


class Reference(NamedTuple):
    """A kernel's argument that the store resolves."""

    kind: Literal["event_column", "patient_column", "patient_codes", "code_ids", "array", "output"]
    name: str = ""
    bounds: CodeBounds = ()
    values: tuple[int, ...] = ()


# The least and the greatest possible element, and whether one can be null.
Extent = tuple[int, int, bool]
FLAGS: Extent = (0, 1, False)
INDEXES: Extent = (0, MAX_INDEX, False)


@dataclass(eq=False, slots=True, repr=False)
class Vector:
    kernel: str
    domain: Domain
    operands: tuple["Vector", ...]
    parameters: tuple[int, ...]
    reference: Reference | None
    low: int
    high: int
    nullable: bool
    # Each patient's non-null elements never decrease. For a vector of patients, none does.
    is_ascending: bool

    @property
    def extent(self) -> Extent:
        return self.low, self.high, self.nullable

    @property
    def constant(self) -> int | None:
        is_constant = self.kernel == "fill_sequence" and not self.parameters[1]
        return self.parameters[0] if is_constant else None

    @property
    def is_identity(self) -> bool:
        """Whether each element is its own index."""
        return self.kernel == "fill_sequence" and self.parameters == (0, 1)

    @property
    def is_shift(self) -> bool:
        """Whether this adds a constant to its operand."""
        is_sum = self.kernel == "add_terms" and self.parameters[:2] == (1, 0)
        return is_sum and self.operands[0] is self.operands[1]

    @property
    def is_wide(self) -> bool:
        return self.low < -MAX_INDEX or self.high > MAX_INDEX


class Extreme(NamedTuple):
    """Selects the value x with the greatest `(x + bias) ^ flip`, in wrapping arithmetic."""

    bias: int
    flip: int


MINIMUM, MAXIMUM = Extreme(-1, -1), Extreme(0, 0)  # Both skip nulls.
MINIMUM_OR_NULL, MAXIMUM_OR_NULL = Extreme(0, -1), Extreme(-1, 0)


def list_domains(program: list[Vector]) -> list[Domain]:
    """Return PATIENTS, and then each other domain after those that it refers to."""
    domains = {PATIENTS: None}
    for vector in program:
        _add_domain(vector.domain, domains)
    return list(domains)


def _add_domain(domain: Domain, domains: dict[Domain, None]) -> None:
    """A recursive closure would be a reference cycle, which keeps the code sets in memory."""
    if domain not in domains:
        for other in (*domain.parts, *domain.support, *filter(None, [domain.source])):
            _add_domain(other, domains)
        domains[domain] = None


def merge_extents(vectors: Iterable[Vector]) -> Extent:
    lows, highs, nullables = zip(*[vector.extent for vector in vectors], strict=True)
    return min(lows), max(highs), any(nullables)


def clamp_units(value: int) -> int:
    """The types of a form guarantee that no value is outside these limits."""
    return max(-MAX_UNITS, min(value, MAX_UNITS))


class LazyColumns(dict[str, Vector]):
    """Builds each column once. Creating a `functools.cache` would take ten times as long."""

    def __init__(self, build_column: Callable[[str], Vector]) -> None:
        self._build_column = build_column

    def __missing__(self, name: str) -> Vector:
        vector = self[name] = self._build_column(name)
        return vector


class VectorBuilder:
    """Creates each distinct vector once. `vectors` has them in an order of evaluation."""

    def __init__(self, max_events: int, code_counter: CodeCounter) -> None:
        self.code_counter = code_counter
        self._max_events = max_events
        self.vectors: dict[tuple[object, ...], Vector] = {}
        # Cheaper equivalents of `gather_values`, by its operands.
        self.gathered_vectors: dict[tuple[Vector, Vector], Vector] = {}
        self._concatenations: dict[tuple[Domain, ...], Domain] = {}
        self._tested_sets = set[CodeBounds]()

    def add_vector(
        self,
        kernel: str,
        extent: Extent,
        *operands: Vector,
        parameters: tuple[int, ...] = (),
        domain: Domain | None = None,
        reference: Reference | None = None,
        is_ascending: bool = False,
    ) -> Vector:
        """`domain` defaults to that of the first operand."""
        domain = domain or operands[0].domain
        if reference and reference.bounds:
            self._count_set(reference.bounds)
        key = (kernel, domain, operands, parameters, reference, *extent)
        if (vector := self.vectors.get(key)) is None:
            vector = self.vectors[key] = Vector(*key, domain is PATIENTS)
        vector.is_ascending |= is_ascending
        return vector

    def fill_constant(self, domain: Domain, value: int) -> Vector:
        extent = (0, 0, True) if value == NULL else (value, value, False)
        return self.add_vector(
            "fill_sequence", extent, parameters=(value, 0), domain=domain, is_ascending=True
        )

    def fill_indexes(self, domain: Domain) -> Vector:
        return self.add_vector(
            "fill_sequence", INDEXES, parameters=(0, 1), domain=domain, is_ascending=True
        )

    def _count_set(self, bounds: CodeBounds) -> None:
        """A store searches its dictionary once for each distinct set."""
        self.code_counter.add_lookup(bounds)
        if bounds not in self._tested_sets:
            self.code_counter.add_set(bounds)
            self._tested_sets.add(bounds)

    def concatenate_vectors(self, parts: Sequence[Vector]) -> Vector:
        domains = tuple([part.domain for part in parts])
        if (domain := self._concatenations.get(domains)) is None:
            domain = concatenate_domains(domains, self._max_events, self.code_counter)
            self._concatenations[domains] = domain
        if len({part.constant for part in parts}) == 1 and parts[0].constant is not None:
            return self.fill_constant(domain, parts[0].constant)
        return self.add_vector("concatenate_vectors", merge_extents(parts), *parts, domain=domain)

    def gather_values(
        self, values: Vector, indexes: Vector, addend: int = 0, fallback: int | None = None
    ) -> Vector:
        """Return the value at each index plus `addend`. Without `fallback`, all must exist."""
        extent = low, high, nullable = values.extent
        if fallback is None:
            if indexes.is_identity and indexes.domain is values.domain:
                return values
            if values.constant is not None:
                return self.fill_constant(indexes.domain, values.constant)
            if vector := self.gathered_vectors.get((values, indexes)):
                return vector
            if values.is_shift and (key := (values.operands[0], indexes)) in self.gathered_vectors:
                return self.add_terms([(1, self.gathered_vectors[key])], values.parameters[2])
        elif fallback == NULL:
            extent = (low, high, True)
        else:
            extent = (min(low, fallback), max(high, fallback), nullable)
        parameters = (addend, fallback or 0)
        return self.add_vector(
            "gather_values", extent, values, indexes, parameters=parameters, domain=indexes.domain
        )

    def map_values(self, table: Sequence[int], indexes: Vector) -> Vector:
        """A null index gives null."""
        extent = (0, max(0, *table), indexes.nullable or NULL in table)
        reference = Reference("array", values=(*table, NULL))
        return self.add_vector("map_values", extent, indexes, reference=reference)

    def scatter_values(self, values: Vector, indexes: Vector, domain: Domain) -> Vector:
        """Return `values` at `indexes`, and 0 elsewhere. An index out of range is ignored."""
        if indexes.is_identity and indexes.domain is domain:
            return values
        extent = (min(0, values.low), max(0, values.high), values.nullable)
        return self.add_vector("scatter_values", extent, indexes, values, domain=domain)

    def accumulate_sums(self, values: Vector) -> Vector:
        """The sums wrap, so only their differences have a meaning."""
        return self.add_vector("accumulate_values", INDEXES, values, parameters=(False,))

    def accumulate_maxima(self, values: Vector) -> Vector:
        """No value is negative or null."""
        return self.add_vector("accumulate_values", values.extent, values, parameters=(True,))

    def add_terms(self, terms: Sequence[tuple[int, Vector]], constant: int = 0) -> Vector:
        """Return `constant` plus each coefficient times its vector, or null for a null term."""
        (factor, total), *others = sorted(terms, key=lambda term: term[0] != 1)
        if not others and (factor, constant) == (1, 0):
            return total
        for coefficient, vector in others or [(0, total)]:
            first = (factor * total.low, factor * total.high)
            second = (coefficient * vector.low, coefficient * vector.high)
            low, high = constant + min(first) + min(second), constant + max(first) + max(second)
            nullable = total.nullable or vector.nullable
            total = self.add_vector(
                "add_terms",
                (clamp_units(low), clamp_units(high), nullable),
                total,
                vector,
                parameters=(factor, coefficient, constant, nullable),
                is_ascending=min(factor, coefficient) >= 0
                and total.is_ascending
                and vector.is_ascending,
            )
            factor, constant = 1, 0
        return total

    def subtract_values(self, left: Vector, right: Vector, extent: Extent) -> Vector:
        """Null is not special."""
        return self.add_vector("add_terms", extent, left, right, parameters=(1, -1, 0, False))

    def multiply_values(self, left: Vector, right: Vector) -> Vector:
        products = [
            clamp_units(x * y) for x in (left.low, left.high) for y in (right.low, right.high)
        ]
        extent = (min(products), max(products), left.nullable or right.nullable)
        return self.add_vector("multiply_values", extent, left, right)

    def test_range(
        self, values: Vector, low: int = -MAX_UNITS, high: int = MAX_UNITS, null: bool = False
    ) -> Vector:
        """By default, tests that the value is not null."""
        low, high, null = max(low, values.low), min(high, values.high), null and values.nullable
        if (low, high, null) == values.extent or (low > high and not null):
            return self.fill_constant(values.domain, int(low <= high))
        if values.extent == FLAGS and low == 1:
            return values
        if low > high:
            return self.test_identical(values, self.fill_constant(values.domain, NULL))
        parameters = (low, high, null)
        if values.kernel == "read_column" and values.is_wide:  # This can keep the program narrow.
            return self.add_vector(
                "test_column",
                FLAGS,
                parameters=parameters,
                domain=values.domain,
                reference=values.reference,
            )
        return self.add_vector("test_range", FLAGS, values, parameters=parameters)

    def test_identical(self, left: Vector, right: Vector) -> Vector:
        """Null is identical to null."""
        return self.add_vector("test_identical", FLAGS, left, right)

    def test_between(self, values: Vector, low: Vector, high: Vector) -> Vector:
        return self.add_vector("test_between", FLAGS, values, low, high)

    def test_codes(self, codes: Vector, bounds: CodeBounds, is_negated: bool) -> Vector:
        reference = Reference("code_ids", bounds=bounds or (b"", b""))
        parameters = (is_negated, is_negated)
        return self.add_vector(
            "test_bounds", FLAGS, codes, parameters=parameters, reference=reference
        )

    def select_values(self, flags: Vector, when_true: Vector, other: Vector | int = NULL) -> Vector:
        """Any flag but 0 is true."""
        if flags.low > 0:
            return when_true
        if other == NULL and flags is self.test_range(when_true):
            return when_true
        if isinstance(other, int):
            other = self.fill_constant(flags.domain, other)
        is_masked = other.constant == NULL
        extent = (*when_true.extent[:2], True) if is_masked else merge_extents([when_true, other])
        is_ascending = is_masked and when_true.is_ascending
        return self.add_vector(
            "select_values", extent, flags, when_true, other, is_ascending=is_ascending
        )

    def replace_nulls(self, values: Vector, other: Vector | int) -> Vector:
        if not values.nullable:
            return values
        other = self.fill_constant(values.domain, other) if isinstance(other, int) else other
        extent = (*merge_extents([values, other])[:2], other.nullable)
        return self.add_vector("select_values", extent, self.test_range(values), values, other)

    def select_extreme(self, extreme: Extreme, left: Vector, right: Vector) -> Vector:
        if left is right:
            return left
        select, nullable = min if extreme.flip else max, left.nullable or right.nullable
        extent = (select(left.low, right.low), select(left.high, right.high), nullable)
        is_ascending = left.is_ascending and right.is_ascending
        if not nullable:
            extreme = MINIMUM_OR_NULL if extreme.flip else MAXIMUM  # These need no bias.
        elif extreme in (MINIMUM, MAXIMUM):
            extent = (*merge_extents([left, right])[:2], left.nullable and right.nullable)
            is_ascending = False
        return self.add_vector(
            "select_extreme", extent, left, right, parameters=extreme, is_ascending=is_ascending
        )

    def intersect_masks(self, left: Vector, right: Vector) -> Vector:
        if 1 in (left.constant, right.constant):
            return right if left.constant == 1 else left
        return self.select_extreme(MINIMUM, left, right)
