/* Kernels that read or write elements at computed indexes. An index that is null or out of range
 * refers to the padding after the vector. */

#define STREAM_COUNT 4

INLINE Lanes clamp_indexes(Lanes indexes, size_t length) {
    Lanes limits = fill_lanes((Value)length);
#if USES_INTRINSICS
    return (Lanes)_mm256_min_epu32((__m256i)indexes, (__m256i)limits);
#else
    return select_lanes((UnsignedLanes)indexes < (UnsignedLanes)limits, indexes, limits);
#endif
}

KERNEL(concatenate_vectors) {
    size_t length = 0;
    FOR_EACH(index, step->operand_count) {
        const Step *part = step->operands[index];
        if (part->length > step->length - length) return false;
        memcpy((Value *)step->data + length, part->data, part->length * sizeof(Value));
        length += part->length;
    }
    return length == step->length;
}

INLINE bool gather_array(Step *step, const Context *context, const Value *values, size_t length) {
    OUTPUT_TILE;
    INPUT_TILE(indexes, step->operand_count - 1);
    PARAMETER(addend, 0);
    FOR_EACH_LANES(row, context->length)
        LANES(output + row) =
            gather_lanes(values, clamp_indexes(LANES(indexes + row) + addend, length));
    return true;
}

KERNEL(gather_values) {
    INPUT(values, 0);
    PARAMETER(fallback, 1);
    values[step->operands[0]->length] = fallback;
    return gather_array(step, context, values, step->operands[0]->length);
}

/* The buffer's last item is the fallback. */
KERNEL(map_values) {
    size_t length = step->buffer_size_bytes / sizeof(Value) - 1;
    return length < MAX_LENGTH && gather_array(step, context, step->buffer, length);
}

typedef enum { STORE, ADD, MAXIMUM, MINIMUM } Reduction;

INLINE void update_element(Value *target, Value value, Reduction reduction) {
    if (reduction == ADD) value += *target;
    if (reduction == MAXIMUM) value = get_maximum(*target, value);
    if (reduction == MINIMUM) value = get_maximum(*target, -value);
    *target = value;
}

/* Neighbours often have one target, and would wait for each other's stores. So the loop alternates
 * between distant elements. */
INLINE void update_streams(Value *output, const Unsigned *indexes, const Value *values,
                           size_t stride, Reduction reduction) {
    FOR_EACH(row, stride) {
#pragma GCC unroll 4
        for (size_t index = row, stream = 0; stream < STREAM_COUNT; stream++, index += stride)
            update_element(output + indexes[index], values[index], reduction);
    }
}

INLINE bool reduce_elements(Step *step, const Context *context, Reduction reduction,
                            Value initial) {
    OUTPUT;
    INPUT_TILE(indexes, 0);
    INPUT_TILE(values, 1);
    Unsigned *clamped = context->scratch;
    size_t length = context->length, stride = length / STREAM_COUNT;
    if (context->offset == 0) fill_array(output, step->length, initial);
    FOR_EACH_LANES(row, length)
        LANES(clamped + row) = clamp_indexes(LANES(indexes + row), step->length);
    update_streams(output, clamped, values, stride, reduction);
    for (size_t row = stride * STREAM_COUNT; row < length; row++)
        update_element(output + clamped[row], values[row], reduction);
    return finish_extremes(step, context, reduction == MINIMUM);
}

/* Elements with one index must have one value. */
KERNEL(scatter_values) { return reduce_elements(step, context, STORE, 0); }
KERNEL(reduce_sum) { return reduce_elements(step, context, ADD, 0); }
KERNEL(reduce_extreme) {
    if (step->parameters[0]) return reduce_elements(step, context, MINIMUM, NULL_VALUE);
    return reduce_elements(step, context, MAXIMUM, NULL_VALUE);
}
