"""A program is a graph of vectors, each computed by one kernel from other vectors.

A vector has one int64 per element of its domain. A condition is 0 or 1, a code is its index in the
store's sorted dictionary, and a range of indexes is `start | stop << 32`. A program depends on the
request and the schema alone.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

from stickystats.query.events.operations import MAX_UNITS

NULL = -(2**63)
PATIENT_BITS = 12  # Of a patient's index in a block.
CodeBounds = tuple[bytes, ...]  # As `Expansion.bounds`.


@dataclass(frozen=True, eq=False)
class Domain:
    """A scan of the events of `table`, a concatenation of `parts`, or else the patients."""

    table: str | None = None
    bounds: CodeBounds | None = None  # Of the table's index column. None selects every event.
    parts: tuple["Domain", ...] = ()


PATIENTS = Domain()


class Reference(NamedTuple):
    """A kernel's argument that the store resolves."""

    kind: Literal["event_column", "patient_column", "patient_codes", "code_ids", "array", "output"]
    name: str = ""
    bounds: CodeBounds = ()
    values: tuple[int, ...] = ()


@dataclass(eq=False, slots=True, repr=False)
class Vector:
    kernel: str
    domain: Domain
    operands: tuple["Vector", ...]
    parameters: tuple[int, ...]
    reference: Reference | None

    @property
    def constant(self) -> int | None:
        is_constant = self.kernel == "fill_sequence" and not self.parameters[1]
        return self.parameters[0] if is_constant else None


class Extreme(NamedTuple):
    """Selects the value x with the greatest `(x + bias) ^ flip`, in wrapping arithmetic."""

    bias: int
    flip: int


MINIMUM, MAXIMUM = Extreme(-1, -1), Extreme(0, 0)  # Both skip nulls.
MINIMUM_OR_NULL, MAXIMUM_OR_NULL = Extreme(0, -1), Extreme(-1, 0)


class VectorBuilder:
    """Creates each distinct vector once. `vectors` has them in an order of evaluation."""

    def __init__(self) -> None:
        self.vectors: dict[tuple[object, ...], Vector] = {}
        self._domains: dict[tuple[object, ...], Domain] = {}

    def add_domain(self, domain: Domain) -> Domain:
        return self._domains.setdefault((domain.table, domain.bounds, domain.parts), domain)

    def add_vector(
        self,
        kernel: str,
        *operands: Vector,
        parameters: tuple[int, ...] = (),
        domain: Domain | None = None,
        reference: Reference | None = None,
    ) -> Vector:
        """`domain` defaults to that of the first operand."""
        key = (kernel, domain or operands[0].domain, operands, parameters, reference)
        if (vector := self.vectors.get(key)) is None:
            vector = self.vectors[key] = Vector(*key)
        return vector

    def fill_constant(self, domain: Domain, value: int) -> Vector:
        return self.add_vector("fill_sequence", parameters=(value, 0), domain=domain)

    def fill_indexes(self, domain: Domain, first: int = 0) -> Vector:
        return self.add_vector("fill_sequence", parameters=(first, 1), domain=domain)

    def gather_values(self, values: Vector, indexes: Vector) -> Vector:
        """An index that is null or out of range gives null."""
        if indexes is self.fill_indexes(values.domain):
            return values
        return self.add_vector("gather_values", values, indexes, domain=indexes.domain)

    def map_values(self, table: Sequence[int], indexes: Vector) -> Vector:
        reference = Reference("array", values=tuple(table))
        return self.add_vector("map_values", indexes, reference=reference)

    def add_terms(self, terms: Sequence[tuple[int, Vector]], constant: int = 0) -> Vector:
        """Return `constant` plus each coefficient times its vector, or null for a null term."""
        (factor, total), *others = terms
        for coefficient, vector in others or [(0, total)]:
            if others or (factor, constant) != (1, 0):
                parameters = (factor, coefficient, constant)
                total = self.add_vector("add_terms", total, vector, parameters=parameters)
            factor, constant = 1, 0
        return total

    def extract_bits(self, values: Vector, shift: int, mask: int, addend: int = 0) -> Vector:
        """Return `(x + addend) >> shift & mask` of each unsigned x. Null is not special."""
        return self.add_vector("extract_bits", values, parameters=(addend, shift, mask))

    def test_range(
        self, values: Vector, low: int = -MAX_UNITS, high: int = MAX_UNITS, null: bool = False
    ) -> Vector:
        """By default, tests that the value is not null."""
        return self.add_vector("test_range", values, parameters=(low, high, null))

    def test_identical(self, left: Vector, right: Vector) -> Vector:
        """Null is identical to null."""
        return self.add_vector("test_identical", left, right)

    def select_values(self, flags: Vector, when_true: Vector, other: Vector | int = NULL) -> Vector:
        if flags.constant == 1:
            return when_true
        if isinstance(other, int):
            other = self.fill_constant(flags.domain, other)
        return self.add_vector("select_values", flags, when_true, other)

    def replace_nulls(self, values: Vector, other: Vector | int) -> Vector:
        return self.select_values(self.test_range(values), values, other)

    def select_extreme(self, extreme: Extreme, left: Vector, right: Vector) -> Vector:
        return self.add_vector("select_extreme", left, right, parameters=extreme)

    def intersect_masks(self, left: Vector, right: Vector) -> Vector:
        return right if left.constant == 1 else self.select_extreme(MINIMUM, left, right)


def allocate_registers(program: list[Vector]) -> tuple[dict[Vector, int], list[Domain]]:
    """Return each vector's register and each register's domain. Registers are reused."""
    last_users = {item: vector for vector in program for item in (vector, *vector.operands)}
    registers: dict[Vector, int] = {}
    domains: list[Domain] = []
    free_registers: defaultdict[Domain, list[int]] = defaultdict(list)
    for vector in program:
        if not free_registers[vector.domain]:
            free_registers[vector.domain].append(len(domains))
            domains.append(vector.domain)
        registers[vector] = free_registers[vector.domain].pop()
        for item in dict.fromkeys((vector, *vector.operands)):
            if last_users[item] is vector:
                free_registers[item.domain].append(registers[item])
    return registers, domains
