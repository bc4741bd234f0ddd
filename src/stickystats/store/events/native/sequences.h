/* Kernels that sort elements, or that depend on their order. Their time is linear. */

#define MAX_DIGIT_BITS 11
#define MAX_PASS_COUNT 3
#define SORT_GROUP_LENGTH 4

/* For a maximum, no value is negative. */
INLINE void accumulate_array(const Unsigned *values, Unsigned *output, size_t length,
                             Unsigned total, bool is_maximum) {
#if USES_INTRINSICS
    __m256i totals = _mm256_set1_epi32((int)total);
    FOR_EACH_LANES(row, length)
        LANES(output + row) =
            (Lanes)accumulate_lanes((__m256i)LANES(values + row), &totals, is_maximum);
#else
    FOR_EACH(row, length) {
        Unsigned value = values[row];
        output[row] = total =
            is_maximum ? (Unsigned)get_maximum((Value)total, (Value)value) : total + value;
    }
#endif
}

KERNEL(accumulate_values) {
    Unsigned *values = (Unsigned *)TILE(step->operands[0]), *output = (Unsigned *)TILE(step);
    Unsigned total = context->offset ? (Unsigned)step->carry : 0;
    if (step->parameters[0]) accumulate_array(values, output, context->length, total, true);
    else accumulate_array(values, output, context->length, total, false);
    if (context->length) step->carry = (int64_t)output[context->length - 1];
    return true;
}

typedef struct {
    const void *input;
    void *output;
    Unsigned *cursors;
    unsigned shift;
    uint32_t mask;
    bool is_first, is_last, has_indexes; /* With the latter, an item has its key above its index. */
} SortPass;

/* It stores after all loads, which then need not wait for a store's address. */
INLINE void distribute_items(SortPass pass, size_t first_row, size_t count) {
    uint64_t items[SORT_GROUP_LENGTH];
    size_t positions[SORT_GROUP_LENGTH];
    FOR_EACH(index, count) {
        size_t row = first_row + index;
        items[index] = pass.is_first      ? (uint32_t)((const Value *)pass.input)[row]
                       : pass.has_indexes ? ((const uint64_t *)pass.input)[row]
                                          : ((const uint32_t *)pass.input)[row];
    }
    unsigned shift = pass.shift + 32 * (pass.has_indexes && !pass.is_first);
    FOR_EACH(index, count) positions[index] = pass.cursors[items[index] >> shift & pass.mask]++;
    FOR_EACH(index, count) {
        uint64_t item = pass.is_first && pass.has_indexes ? items[index] << 32 | (first_row + index)
                                                          : items[index];
        if (pass.is_last) ((Value *)pass.output)[positions[index]] = (Value)(uint32_t)item;
        else if (pass.has_indexes) ((uint64_t *)pass.output)[positions[index]] = item;
        else ((uint32_t *)pass.output)[positions[index]] = (uint32_t)item;
    }
}

/* A stable radix sort. The lowest digit has `first_bits` bits, and each other one `digit_bits`. */
INLINE void sort_digits(Step *step, const Context *context, size_t pass_count, unsigned first_bits,
                        unsigned digit_bits, bool has_indexes) {
    INPUT(keys, 0);
    size_t length = step->length, stride = length / SORT_GROUP_LENGTH;
    uint32_t masks[] = {(1u << first_bits) - 1, (1u << digit_bits) - 1, (1u << digit_bits) - 1};
    unsigned shifts[] = {0, first_bits, first_bits + digit_bits};
    /* Digit d is counted at index d + 1, so that the running sums are the cursors. */
    enum { TABLE_LENGTH = (1 << MAX_DIGIT_BITS) + PADDING_LENGTH };
    Unsigned(*cursors)[TABLE_LENGTH] = context->scratch;
    uint64_t *buffers[2] = {(uint64_t *)(cursors + MAX_PASS_COUNT),
                            (uint64_t *)(cursors + MAX_PASS_COUNT) + length};
    FOR_EACH(pass, pass_count) memset(cursors[pass], 0, (masks[pass] + 2) * sizeof(Unsigned));
#define COUNT_DIGITS(row)                                                         \
    for (uint32_t key = (uint32_t)keys[row], pass = 0; pass < pass_count; pass++) \
    (cursors[pass] + 1)[key >> shifts[pass] & masks[pass]]++
    FOR_EACH(row, stride)
        FOR_EACH(stream, SORT_GROUP_LENGTH)
            COUNT_DIGITS(row + stream * stride);
    for (size_t row = SORT_GROUP_LENGTH * stride; row < length; row++)
        COUNT_DIGITS(row);
#pragma GCC unroll 3
    for (size_t pass = 0; pass < pass_count; pass++) {
        bool is_first = pass == 0, is_last = pass == pass_count - 1;
        accumulate_array(cursors[pass], cursors[pass], masks[pass] + 1, 0, false);
        SortPass fields = {is_first ? (void *)keys : buffers[!(pass % 2)],
                           is_last ? step->data : buffers[pass % 2],
                           cursors[pass],
                           shifts[pass],
                           masks[pass],
                           is_first,
                           is_last,
                           has_indexes};
        /* The hardware prefetches this one stream, but not the buckets' hundreds. */
        size_t item_bytes = is_last ? sizeof(Value) : 4u << has_indexes;
        for (size_t offset = 0; offset < length * item_bytes; offset += LINE_BYTES)
            ((volatile char *)fields.output)[offset] = 0;
        FOR_EACH(group, stride)
            distribute_items(fields, SORT_GROUP_LENGTH * group, SORT_GROUP_LENGTH);
        distribute_items(fields, SORT_GROUP_LENGTH * stride, length % SORT_GROUP_LENGTH);
    }
}

/* The parameter is the keys' number of bits. */
INLINE bool sort_vector(Step *step, const Context *context, bool has_indexes) {
    size_t bit_count = (size_t)step->parameters[0];
    if (bit_count >= 32) return false;
    /* A date's lowest bits are the most even, and 256 destinations fit the L1 cache. */
    if (bit_count <= 2 * MAX_DIGIT_BITS)
        sort_digits(step, context, 2, (bit_count + 1) / 2, (bit_count + 1) / 2, has_indexes);
    else if (bit_count <= 28) sort_digits(step, context, 3, 8, 10, has_indexes);
    else sort_digits(step, context, 3, 9, MAX_DIGIT_BITS, has_indexes);
    return true;
}

KERNEL(sort_keys) { return sort_vector(step, context, false); }
KERNEL(sort_indexes) { return sort_vector(step, context, true); }

/* Counts the keys below each target. Both ascend. Each iteration compares LANE_COUNT targets with
 * as many keys, and then advances in one of the two vectors. With `has_pairs`, each key and target
 * has a more significant word in the preceding operand, which is not negative. */
INLINE bool rank_words(Step *step, bool has_pairs) {
    OUTPUT;
    INPUT(high_targets, 0);
    INPUT(targets, has_pairs);
    INPUT(high_keys, 1 + has_pairs);
    INPUT(keys, 1 + 2 * has_pairs);
    size_t key_count = step->operands[1 + has_pairs]->length, target_index = 0, key_index = 0;
    Lanes max_keys = LANES(keys + key_count) = (Lanes){0};
    FOR_EACH_LANES(row, key_count) max_keys = get_maxima(max_keys, LANES(keys + row));
    if (get_lane_maximum(max_keys) == MAX_VALUE)
        return false; /* The sentinels would not stop the loop. */
    LANES(targets + step->length) = LANES(keys + key_count) = fill_lanes(MAX_VALUE);
    LANES(high_targets + step->length) = LANES(high_keys + key_count) = fill_lanes(MAX_VALUE);
    Lanes ranks = {0};
    FOR_EACH(iteration, step->length / LANE_COUNT + 1 + key_count / LANE_COUNT) {
        Lanes lanes = LANES(targets + target_index), counts[2] = {0};
        Lanes high_lanes = LANES(high_targets + target_index);
#pragma GCC unroll 8
        for (size_t lane = 0; lane < LANE_COUNT; lane++) {
            Lanes is_below = lanes > keys[key_index + lane];
            if (has_pairs) is_below = high_lanes > high_keys[key_index + lane] + is_below;
            counts[lane % 2] += is_below;
        }
        ranks -= counts[0] + counts[1];
        LANES(output + target_index) = ranks;
        size_t last_key = key_index + LANE_COUNT - 1, last_target = target_index + LANE_COUNT - 1;
        size_t mask = expand_flag(keys[last_key] < targets[last_target]);
        if (has_pairs) {
            Value key = high_keys[last_key], target = high_targets[last_target];
            mask = (size_t)select_less(key, target, -1, select_less(target, key, 0, (int64_t)mask));
        }
        key_index += LANE_COUNT & mask, target_index += LANE_COUNT & ~mask;
        ranks = (ranks & (Value)mask) | (Value)(key_index & ~mask);
    }
    return true;
}

KERNEL(rank_keys) { return rank_words(step, false); }
KERNEL(rank_pairs) { return rank_words(step, true); }

/* Returns the greatest value so far in each group of neighbours. */
KERNEL(find_group_maxima) {
    OUTPUT;
    INPUT(groups, 0);
    INPUT(values, 1);
    Value group = 0, maximum = NULL_VALUE;
    FOR_EACH(row, step->length) {
        maximum = (Value)select_scalar(groups[row] == group, maximum, NULL_VALUE);
        output[row] = maximum = get_maximum(maximum, values[row]);
        group = groups[row];
    }
    return true;
}

/* Marks each non-null value that differs from the previous one, or is its patient's first. */
KERNEL(mark_distinct) {
    OUTPUT;
    INPUT(patients, 0);
    INPUT(values, 1);
    int64_t patient = -1, value = 0;
    FOR_EACH(row, step->length) {
        bool is_present = values[row] != NULL_VALUE;
        output[row] = is_present & ((patients[row] != patient) | (values[row] != value));
        patient = select_scalar(is_present, patients[row], patient);
        value = select_scalar(is_present, values[row], value);
    }
    return true;
}

/* The events are sorted by patient and start, and one with a null end is absent. An era's first
 * event gets the era's end, and the others null.
 *
 * An event is short if it ends more than the gap before its start. Among equal starts it would sort
 * first, and it extends no era. So it is compared with the earlier starts alone, and ties can have
 * any order. */
KERNEL(merge_eras) {
    OUTPUT;
    INPUT(patients, 0);
    INPUT(starts, 1);
    INPUT(ends, 2);
    int64_t gap_days = step->parameters[0], previous_start = INT64_MIN,
            first_row = (int64_t)step->length;
    int64_t limit = INT64_MIN,
            earlier_limit = INT64_MIN; /* An end plus the gap, after the patient. */
    FOR_EACH(row, step->length) {
        int64_t origin = (int64_t)patients[row] * ((int64_t)1 << 32),
                start = origin + (int32_t)starts[row];
        int64_t end = ends[row],
                own_limit = select_less(NULL_VALUE, end, origin + end + gap_days, INT64_MIN);
        earlier_limit = select_less(previous_start, start, limit, earlier_limit);
        output[row] = (Value)select_less(select_less(own_limit, start, earlier_limit, start), start,
                                         end, NULL_VALUE);
        first_row = select_less(select_less(own_limit, start, start, limit), start, (int64_t)row,
                                first_row);
        own_limit = select_less(own_limit, start, INT64_MIN, own_limit);
        limit = select_less(limit, own_limit, own_limit, limit);
        output[first_row] = (int32_t)(limit - gap_days);
        previous_start = start;
    }
    return true;
}
