/* Kernels that compute each element by itself. */

/* Returns from a kernel after applying `expression` to lanes x, y and z of its operands. */
#define MAP_LANES(expression)                                                       \
    do {                                                                            \
        OUTPUT_TILE;                                                                \
        INPUT_TILE(xs, 0);                                                          \
        INPUT_TILE(ys, step->operand_count / 2);                                    \
        INPUT_TILE(zs, step->operand_count - 1);                                    \
        FOR_EACH_LANES(row, context->length) {                                      \
            __attribute__((unused)) Lanes x = LANES(xs + row), y = LANES(ys + row), \
                                          z = LANES(zs + row);                      \
            LANES(output + row) = (expression);                                     \
        }                                                                           \
        return true;                                                                \
    } while (0)
#define UNLESS_NULL(lanes) select_lanes(get_minima(x, y) == NULLS, NULLS, lanes)

INLINE Lanes clamp_lanes(Lanes lanes, Value low, Value high) {
    return get_minima(get_maxima(lanes, fill_lanes(low)), fill_lanes(high));
}

INLINE uint64_t get_magnitude(int64_t value) {
    return (uint64_t)select_scalar(value < 0, -value, value);
}

/* Rounds half to even. The 128-bit division is the only operation whose time depends on values. */
INLINE Value divide_units(int64_t x, int64_t y, int64_t x_factor, int64_t y_factor) {
    unsigned __int128 dividend = (unsigned __int128)get_magnitude(x) * (uint64_t)x_factor;
    unsigned __int128 divisor = (unsigned __int128)get_magnitude(y) * (uint64_t)y_factor;
    divisor += divisor == 0;
    unsigned __int128 quotient = dividend / divisor, remainder = dividend - quotient * divisor;
    int64_t rounded = (int64_t)quotient + (2 * remainder + (quotient & 1) > divisor);
    return (Value)select_scalar(y == 0, NULL_VALUE, select_scalar((x ^ y) < 0, -rounded, rounded));
}

/* Counts centuries of 36,524.25 days from 0001-01-01, and then years of 365.25 days. */
INLINE Lanes get_years(Lanes days) {
    UnsignedLanes quarter_days = 4 * (UnsignedLanes)(days + 719162) + 3;
    return (Lanes)(100 * (quarter_days / 146097) + (quarter_days % 146097 | 3) / 1461 + 1);
}

KERNEL(add_terms) {
    PARAMETER(x_factor, 0);
    PARAMETER(y_factor, 1);
    PARAMETER(addend, 2);
    PARAMETER(is_nullable, 3);
    bool is_shift = x_factor == 1 && y_factor == 0 && step->operands[0] == step->operands[1];
    if (is_shift && !is_nullable) MAP_LANES(x + addend);
    if (is_shift) MAP_LANES(x + (~(x == NULLS) & addend));
    if (x_factor == 1 && y_factor == -1 && !is_nullable) MAP_LANES(x - y + addend);
    if (x_factor == 1 && y_factor == -1) MAP_LANES(UNLESS_NULL(x - y + addend));
    if (!is_nullable) MAP_LANES(x * x_factor + y * y_factor + addend);
    MAP_LANES(UNLESS_NULL(x * x_factor + y * y_factor + addend));
}

/* Returns the value x with the greatest `(x + bias) ^ flip`. */
KERNEL(select_extreme) {
    PARAMETER(bias, 0);
    PARAMETER(flip, 1);
    if (!bias && !flip) MAP_LANES(get_maxima(x, y));
    if (!bias) MAP_LANES(get_minima(x, y));
    if (!flip) MAP_LANES(get_maxima(x + bias, y + bias) - bias);
    MAP_LANES(get_minima(x + bias, y + bias) - bias);
}

KERNEL(extract_bits) {
    PARAMETER(addend, 0);
    PARAMETER(mask, 2);
    PARAMETER(minimum, 3);
    int shift = step->parameters[1] & (VALUE_BITS - 1);
    MAP_LANES(((Lanes)((UnsignedLanes)(x + addend) >> shift) & mask) + minimum);
}

KERNEL(append_bits) {
    PARAMETER(low, 0);
    PARAMETER(high, 1);
    PARAMETER(origin, 2);
    int shift = step->parameters[3] & (VALUE_BITS - 1);
    MAP_LANES((Lanes)((UnsignedLanes)x << shift) + clamp_lanes(y, low, high) - origin);
}

KERNEL(test_range) {
    PARAMETER(low, 0);
    PARAMETER(high, 1);
    PARAMETER(null_result, 2);
    if (!null_result) MAP_LANES(-(clamp_lanes(x, low, high) == x));
    MAP_LANES(-((clamp_lanes(x, low, high) == x) | (x == NULLS)));
}

KERNEL(multiply_values) { MAP_LANES(UNLESS_NULL(x * y)); }
KERNEL(extract_years) { MAP_LANES(select_lanes(x == NULLS, x, get_years(x))); }
KERNEL(select_values) { MAP_LANES(select_lanes(x == 0, z, y)); }
KERNEL(test_identical) { MAP_LANES(-(x == y)); }
KERNEL(test_between) { MAP_LANES(((y == NULLS) | (y > x) | (x > z)) + 1); }

KERNEL(divide_values) {
    OUTPUT_TILE;
    INPUT_TILE(xs, 0);
    INPUT_TILE(ys, 1);
    FOR_EACH(row, context->length) {
        Value quotient = divide_units(xs[row], ys[row], step->parameters[0], step->parameters[1]);
        output[row] = (Value)select_scalar((xs[row] == NULL_VALUE) | (ys[row] == NULL_VALUE),
                                           NULL_VALUE, quotient);
    }
    return true;
}

KERNEL(fill_sequence) {
    OUTPUT_TILE;
    PARAMETER(first, 0);
    PARAMETER(increment, 1);
    Lanes lanes = (get_lane_indexes() + (Value)context->offset) * increment + first;
    FOR_EACH_LANES(row, context->length)
        LANES(output + row) = lanes, lanes += LANE_COUNT * increment;
    return true;
}

INLINE Lanes gather_lanes(const Value *values, Lanes indexes) {
#if USES_INTRINSICS
    return (Lanes)_mm256_i32gather_epi32(values, (__m256i)indexes, sizeof(Value));
#else
    Lanes lanes;
    FOR_EACH(lane, LANE_COUNT) lanes[lane] = values[indexes[lane]];
    return lanes;
#endif
}

/* Tests whether an odd number of the buffer's bounds are at most the value. */
KERNEL(test_bounds) {
    OUTPUT_TILE;
    INPUT_TILE(values, 0);
    PARAMETER(is_negated, 0);
    PARAMETER(null_result, 1);
    const Value *bounds = step->buffer;
    size_t bound_count = step->buffer_size_bytes / sizeof(Value);
    if (bound_count - 1 >= MAX_LENGTH) return false;
    fill_array(output, context->length, 0);
    for (Value length = (Value)bound_count; length > 1; length -= length / 2) {
        FOR_EACH_LANES(row, context->length)
            LANES(output + row) +=
                ~(gather_lanes(bounds + length / 2, LANES(output + row)) > LANES(values + row)) &
                length / 2;
    }
    FOR_EACH_LANES(row, context->length) {
        Lanes lanes = LANES(values + row), ranks = LANES(output + row);
        ranks += 1 + (gather_lanes(bounds, ranks) > lanes);
        LANES(output + row) =
            select_lanes(lanes == NULLS, fill_lanes(null_result), (ranks ^ is_negated) & 1);
    }
    return true;
}
