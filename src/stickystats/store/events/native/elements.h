/* Kernels that compute each element by itself. */

/* Defines a kernel whose `expression` has the elements x and y, and the parameters p0 to p2. */
#define ELEMENT_KERNEL(name, expression)                                                  \
    KERNEL(name) {                                                                        \
        OUTPUT;                                                                           \
        const int64_t *left = call->vectors[1], *right = call->vectors[call->operand_count - 1]; \
        int64_t p0 = call->parameters[0], p1 = call->parameters[1], p2 = call->parameters[2]; \
        FOR_EACH(row, call->lengths[0]) {                                                 \
            int64_t x = left[row], y = right[row];                                        \
            (void)y, (void)p0, (void)p1, (void)p2;                                        \
            output[row] = (expression);                                                   \
        }                                                                                 \
        return true;                                                                      \
    }
#define UNLESS_NULL(value) select_lane((x == NULL_VALUE) | (y == NULL_VALUE), NULL_VALUE, value)

/* An extreme is the value with the greatest key. */
INLINE int64_t encode_key(int64_t value, int64_t bias, int64_t flip) { return (value + bias) ^ flip; }
INLINE int64_t decode_key(int64_t key, int64_t bias, int64_t flip) { return (key ^ flip) - bias; }

INLINE uint64_t get_magnitude(int64_t value) {
    return (uint64_t)select_scalar(value < 0, -value, value);
}

/* Rounds half to even. The 128-bit division is the only operation whose time depends on values. */
INLINE int64_t divide_units(int64_t x, int64_t y, int64_t x_factor, int64_t y_factor) {
    unsigned __int128 dividend = (unsigned __int128)get_magnitude(x) * (uint64_t)x_factor;
    unsigned __int128 divisor = (unsigned __int128)get_magnitude(y) * (uint64_t)y_factor;
    divisor += divisor == 0;
    unsigned __int128 quotient = dividend / divisor, remainder = dividend - quotient * divisor;
    int64_t rounded = (int64_t)quotient + (2 * remainder + (quotient & 1) > divisor);
    return select_scalar(y == 0, NULL_VALUE, select_scalar((x ^ y) < 0, -rounded, rounded));
}

/* Counts centuries of 36,524.25 days from 0001-01-01, and then years of 365.25 days. */
INLINE int64_t get_year(int64_t days) {
    uint32_t quarter_days = 4 * (uint32_t)(days + 719162) + 3;
    return 100 * (quarter_days / 146097) + (quarter_days % 146097 | 3) / 1461 + 1;
}

ELEMENT_KERNEL(add_terms, UNLESS_NULL(x * p0 + y * p1 + p2))
ELEMENT_KERNEL(multiply_values, UNLESS_NULL(x * y))
ELEMENT_KERNEL(divide_values, UNLESS_NULL(divide_units(x, y, p0, p1)))
ELEMENT_KERNEL(extract_years, UNLESS_NULL(get_year(x)))
ELEMENT_KERNEL(extract_bits, (int64_t)((uint64_t)(x + p0) >> (p1 & 63)) & p2)
ELEMENT_KERNEL(select_extreme, select_lane(encode_key(x, p0, p1) > encode_key(y, p0, p1), x, y))
ELEMENT_KERNEL(test_identical, x == y)
ELEMENT_KERNEL(test_range, ((x >= p0) & (x <= p1)) | ((x == NULL_VALUE) & p2))

KERNEL(select_values) {
    OUTPUT;
    INPUT(flags, 1);
    INPUT(when_true, 2);
    INPUT(when_false, 3);
    FOR_EACH(row, call->lengths[0])
        output[row] = select_lane(flags[row], when_true[row], when_false[row]);
    return true;
}

KERNEL(test_between) {
    OUTPUT;
    INPUT(values, 1);
    INPUT(lows, 2);
    INPUT(highs, 3);
    FOR_EACH(row, call->lengths[0])
        output[row] =
            (lows[row] != NULL_VALUE) & (lows[row] <= values[row]) & (values[row] <= highs[row]);
    return true;
}

KERNEL(fill_sequence) {
    OUTPUT;
    int64_t value = call->parameters[0], step = call->parameters[1];
    FOR_EACH(row, call->lengths[0]) output[row] = value, value += step;
    return true;
}

KERNEL(concatenate_vectors) {
    size_t length = 0;
    for (size_t index = 1; index < call->operand_count; length += call->lengths[index++]) {
        if (call->lengths[index] > call->lengths[0] - length) return false;
        memcpy(call->vectors[0] + length, call->vectors[index], 8 * call->lengths[index]);
    }
    return length == call->lengths[0];
}

INLINE void gather_array(const Call *call, const int64_t *values, size_t length) {
    static const int64_t null_value = NULL_VALUE;
    OUTPUT;
    INPUT(indexes, call->operand_count - 1);
    if (length == 0) values = &null_value;
    FOR_EACH(row, call->lengths[0]) {
        int64_t mask = (int64_t)expand_flag((uint64_t)indexes[row] < length);
        output[row] = ((values[indexes[row] & mask] ^ NULL_VALUE) & mask) ^ NULL_VALUE;
    }
}

KERNEL(gather_values) {
    gather_array(call, call->vectors[1], call->lengths[1]);
    return true;
}

KERNEL(map_values) {
    gather_array(call, call->buffer, call->buffer_size_bytes / 8);
    return true;
}

KERNEL(test_bounds) {
    OUTPUT;
    INPUT(values, 1);
    PARAMETER(is_negated, 0);
    PARAMETER(null_result, 1);
    const int64_t *bounds = call->buffer;
    size_t bound_count = call->buffer_size_bytes / 8;
    if (bound_count == 0) return false;
    memset(output, 0, 8 * call->lengths[0]);
    for (size_t length = bound_count; length > 1; length -= length / 2)
        FOR_EACH(row, call->lengths[0])
            output[row] += length / 2 & expand_flag(bounds[output[row] + length / 2] <= values[row]);
    FOR_EACH(row, call->lengths[0]) {
        int64_t rank = output[row] + (bounds[output[row]] <= values[row]);
        output[row] = select_scalar(values[row] == NULL_VALUE, null_result, (rank ^ is_negated) & 1);
    }
    return true;
}
