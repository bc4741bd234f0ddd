"""Sorts and ranks by keys that are packed into words of 31 bits. All of this takes linear time."""

from collections.abc import Sequence
from typing import NamedTuple

from stickystats.query.events.planning.domains import PATIENT_BITS, PATIENTS
from stickystats.query.events.planning.vectors import (
    INDEXES,
    MAX_INDEX,
    Extent,
    Vector,
    VectorBuilder,
)

_WORD_BITS = 31
PATIENT_EXTENT: Extent = (0, (1 << PATIENT_BITS) - 1, False)


class SortKey(NamedTuple):
    """Sorts by `values`, clamped to [low, high]. A null counts as `low`."""

    values: Vector
    low: int
    high: int

    @property
    def bit_count(self) -> int:
        return (self.high - self.low).bit_length()


def build_sort_keys(
    builder: VectorBuilder, values: Vector, has_nulls_last: bool = False
) -> list[SortKey]:
    """Return one key, or for a wide range of values several, with the most significant first."""
    low, high, nullable = values.extent
    if not values.is_wide and high - low < MAX_INDEX - 1:
        if nullable and has_nulls_last:
            return [SortKey(builder.replace_nulls(values, high + 1), low, high + 1)]
        return [SortKey(values, low - nullable, high)]
    is_known, digit_bits = builder.test_range(values), 22
    keys = [SortKey(builder.test_range(is_known, 0, 0) if has_nulls_last else is_known, 0, 1)]
    for shift in reversed(range(0, (high - low).bit_length(), digit_bits)):
        mask = min((1 << digit_bits) - 1, (1 << (high - low >> shift).bit_length()) - 1)
        parameters = (-low, shift, mask, 0)
        digits = builder.add_vector("extract_bits", (0, mask, False), values, parameters=parameters)
        keys.append(SortKey(digits, 0, mask))
    return keys


def _append_bits(
    builder: VectorBuilder, word: Vector, key: SortKey, origin: int, bit_count: int
) -> Vector:
    parameters = (key.low, key.high, origin, bit_count)
    return builder.add_vector("append_bits", INDEXES, word, key.values, parameters=parameters)


def _pack_keys(
    builder: VectorBuilder, patients: Vector, keys: Sequence[SortKey]
) -> list[tuple[Vector, int]]:
    """Return each word and its number of bits, with the most significant first."""
    words, zeros = [(patients, PATIENT_BITS)], builder.fill_constant(patients.domain, 0)
    for key in keys:
        while (shift := words[-1][1] + key.bit_count - _WORD_BITS) > 0:
            word, bit_count = words.pop()
            if bit_count < _WORD_BITS:
                high_key, key = _split_key(builder, key, shift)
                word = _append_bits(builder, word, high_key, 0, high_key.bit_count)
            words += (word, _WORD_BITS), (zeros, 0)
        word, bit_count = words.pop()
        word = _append_bits(builder, word, key, key.low, key.bit_count)
        words.append((word, bit_count + key.bit_count))
    return words


def _split_key(builder: VectorBuilder, key: SortKey, low_bit_count: int) -> list[SortKey]:
    """Return a key for the high bits, and one for the low ones."""
    zeros, keys = builder.fill_constant(key.values.domain, 0), []
    offsets = _append_bits(builder, zeros, key, key.low, 0)
    for shift, bit_count in ((low_bit_count, key.bit_count - low_bit_count), (0, low_bit_count)):
        mask = (1 << bit_count) - 1
        parameters = (0, shift, mask, 0)
        bits = builder.add_vector("extract_bits", (0, mask, False), offsets, parameters=parameters)
        keys.append(SortKey(bits, 0, mask))
    return keys


def sort_elements(builder: VectorBuilder, patients: Vector, keys: Sequence[SortKey]) -> Vector:
    """Return the elements' indexes in the order of patient and `keys`. The sort is stable."""
    order = builder.fill_indexes(patients.domain)
    is_sorted = len(keys) <= 1 and all(
        key.values.is_ascending and not key.values.nullable for key in keys
    )
    if patients.domain is PATIENTS or (patients.is_ascending and is_sorted):
        return order
    words = _pack_keys(builder, patients, keys)
    for word, bit_count in reversed(words):
        word = builder.gather_values(word, order)
        positions = builder.add_vector("sort_indexes", INDEXES, word, parameters=(bit_count,))
        order = builder.gather_values(order, positions) if not order.is_identity else positions
    # Extracting the leading values from the sorted word saves their own gathers.
    word, shift = words[0]
    word = builder.add_vector("gather_values", INDEXES, word, order, parameters=(0, 0))
    for index, key in enumerate([SortKey(patients, *PATIENT_EXTENT[:2]), *keys[:1]]):
        shift -= key.bit_count
        if shift >= 0 and (key.low, key.high, False) == (
            key.values.extent if index else PATIENT_EXTENT
        ):
            parameters = (0, shift, (1 << key.bit_count) - 1, key.low)
            builder.gathered_vectors.setdefault(
                (key.values, order),
                builder.add_vector(
                    "extract_bits", (key.low, key.high, False), word, parameters=parameters
                ),
            )
    builder.gather_values(patients, order).is_ascending = True
    return order


class SortedValues(NamedTuple):
    """Elements in the order of `patients`, `groups` and `values`, with nulls first."""

    patients: Vector
    groups: list[Vector]
    values: Vector  # Dates, or numbers with a range as narrow.


def rank_limits(
    builder: VectorBuilder,
    inner: SortedValues,
    patients: Vector,
    groups: list[Vector],
    limits: Vector,
    is_inclusive: bool,
) -> Vector:
    """Return, per (patient, groups, limit), the index of the first element not below it.

    With `is_inclusive`, it is the first one above it. Either comes after the null values. A null
    limit gives an undefined index.
    """
    low, high = inner.values.low, inner.values.high
    limit_key = SortKey(limits, low - is_inclusive, high + 1 - is_inclusive)
    key = SortKey(inner.values, low - 1, high + 2)  # The ranks' kernels reserve a word of all ones.
    group_pairs = list(zip(groups, inner.groups, strict=True))
    # A null is below each value of either side.
    group_limits = [(min(x.low, y.low) - 1, max(x.high, y.high)) for x, y in group_pairs]
    inner_keys, outer_keys = (
        [SortKey(values, *pair) for values, pair in zip(side, group_limits, strict=True)]
        for side in (inner.groups, groups)
    )
    bit_count = PATIENT_BITS + sum([item.bit_count for item in (*inner_keys, key)])
    if bit_count > 2 * _WORD_BITS or any(it.high - it.low >= MAX_INDEX for it in inner_keys):
        return _rank_by_joint_sort(builder, inner, patients, group_pairs, limit_key, is_inclusive)
    words = [word for word, _ in _pack_keys(builder, inner.patients, [*inner_keys, key])]
    if bit_count <= _WORD_BITS and not groups:
        targets = [_append_bits(builder, patients, limit_key, limit_key.low - 1, key.bit_count)]
    else:
        zeros = builder.fill_constant(patients.domain, 0)
        offsets = _append_bits(builder, zeros, limit_key, limit_key.low - 1, 0)
        outer_keys.append(SortKey(offsets, 0, key.high - key.low))
        targets = [word for word, _ in _pack_keys(builder, patients, outer_keys)]
    # A running maximum replaces null limits, but only within the last word.
    is_split = bit_count - key.bit_count < _WORD_BITS < bit_count
    is_ascending = limits.is_ascending and not (limits.nullable and is_split)
    # All windows with ascending limits share this order.
    order_keys = [item for values in groups for item in build_sort_keys(builder, values)]
    order = sort_elements(builder, patients, order_keys + [limit_key] * (not is_ascending))
    targets = [builder.gather_values(word, order) for word in targets]
    if is_ascending and limits.nullable:
        targets[-1] = (
            builder.add_vector("find_group_maxima", INDEXES, *targets)
            if targets[1:]
            else builder.accumulate_maxima(targets[0])
        )
    kernel = "rank_pairs" if words[1:] else "rank_keys"
    ranks = builder.add_vector(kernel, INDEXES, *targets, *words)
    return builder.scatter_values(ranks, order, patients.domain)


def _rank_by_joint_sort(
    builder: VectorBuilder,
    inner: SortedValues,
    patients: Vector,
    group_pairs: list[tuple[Vector, Vector]],
    limit_key: SortKey,
    is_inclusive: bool,
) -> Vector:
    """As `rank_limits`, for keys of any length. A limit precedes the elements that equal it."""
    zeros, ones = (
        builder.fill_constant(patients.domain, 0),
        builder.fill_constant(inner.patients.domain, 1),
    )
    targets = _append_bits(builder, zeros, limit_key, -is_inclusive, 0)
    join_vectors = builder.concatenate_vectors
    keys = [item for pair in group_pairs for item in build_sort_keys(builder, join_vectors(pair))]
    values = join_vectors([targets, inner.values])
    keys.append(SortKey(values, inner.values.low - 1, inner.values.high + 1))
    order = sort_elements(builder, join_vectors([patients, inner.patients]), keys)
    counts = builder.accumulate_sums(builder.gather_values(join_vectors([zeros, ones]), order))
    return builder.scatter_values(counts, order, patients.domain)
