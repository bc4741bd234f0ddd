/* Kernels on the events of a scan, in their stored order. Each processes a whole segment at a time,
 * and may read or write SEGMENT_LENGTH elements for it. */

#define SEGMENT_VECTORS (SEGMENT_LENGTH / LANE_COUNT)

#define FOR_EACH_SEGMENT(segment)                                         \
    const Segments segments = context->scan->segments;                    \
    _Pragma("GCC unroll 4") for (size_t segment = context->first_segment, \
                                 stop_segment = context->stop_segment;    \
                                 segment < stop_segment; segment++)
/* Indexed by a segment's offset. */
#define SCAN_VECTOR(name, vector) \
    Value *name = (Value *)((uintptr_t)TILE(vector) - context->offset * sizeof(Value))

typedef struct {
    const uint8_t *bytes;
    size_t width;
} Column;

/* The first two parameters are the column's index and width. Returns false if they are invalid. */
INLINE bool open_column(const Step *step, const Context *context, Column *column) {
    const Scan *scan = context->scan;
    size_t index = (size_t)step->parameters[0], width = (size_t)step->parameters[1];
    if (!scan || index >= scan->column_count || width - 1 >= 64) return false;
    const uint8_t *bytes = locate_column(context, scan, index, width, scan->segments.max_stop);
    *column = (Column){bytes, width};
    if (bytes && context->offset == 0)
        FOR_EACH(segment, MIN(scan->segments.count, PREFETCH_SEGMENTS))
            __builtin_prefetch(bytes + scan->segments.positions[segment] * width / 8);
    return bytes;
}

/* Values of 16 bits, such as OMOP's dates, need no shift. */
#define CALL_WITH_WIDTH(function, column, ...)                                        \
    ((column).width == 16 ? function((Column){(column).bytes, 16}, true, __VA_ARGS__) \
                          : function(column, false, __VA_ARGS__))

/* Returns the segment's first bit. */
INLINE size_t open_segment(Column column, const uint32_t *position) {
    /* A segment's values can span two cache lines, and each kernel reads all that it can have. */
    const uint8_t *later_bytes = column.bytes + position[PREFETCH_SEGMENTS] * column.width / 8;
    __builtin_prefetch(later_bytes);
    __builtin_prefetch(later_bytes + (column.width == 16 ? 15 : column.width + 15));
    return *position * column.width;
}

INLINE uint64_t read_ordinal(Column column, size_t bit) {
    return read_bits(column.bytes, bit) & UINT64_MAX >> (64 - column.width);
}

#if USES_INTRINSICS
#define MAX_SHUFFLED_BITS 25 /* What four bytes hold at any bit offset. */

INLINE void unpack_segments(Column column, bool is_short, const Context *context, Value minimum,
                            bool is_nullable, Value null_ordinal, Value *output) {
    size_t half_bytes = column.width / 2;
    Lanes mask = fill_lanes((1 << column.width) - 1), shuffles[8], shifts[8];
    FOR_EACH(bit, 8) {
        Lanes bits = get_lane_indexes() * (Value)column.width + (Value)bit -
                     ((get_lane_indexes() > 3) & (Value)(8 * half_bytes));
        shuffles[bit] = (bits >> 3) * 0x01010101 + 0x03020100, shifts[bit] = bits & 7;
    }
    FOR_EACH_SEGMENT(segment) {
        size_t bit = open_segment(column, segments.positions + segment);
        const uint8_t *input = column.bytes + bit / 8;
        __m256i words =
            _mm256_loadu2_m128i((const void *)(input + half_bytes), (const void *)input);
        words = _mm256_srlv_epi32(_mm256_shuffle_epi8(words, (__m256i)shuffles[bit % 8]),
                                  (__m256i)shifts[bit % 8]);
        Lanes ordinals = (Lanes)words & mask;
        if (is_short) ordinals = (Lanes)_mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)input));
        Lanes values = ordinals + minimum;
        if (is_nullable) values = decode_ordinals(ordinals, minimum, null_ordinal);
        LANES(output + segments.offsets[segment]) = values;
    }
}
#endif

KERNEL(read_column) {
    SCAN_VECTOR(output, step);
    PARAMETER(minimum, 2);
    PARAMETER(null_ordinal, 3);
    Column column;
    if (!open_column(step, context, &column)) return false;
#if USES_INTRINSICS
    if (column.width <= MAX_SHUFFLED_BITS) {
        if (null_ordinal < 0)
            CALL_WITH_WIDTH(unpack_segments, column, context, minimum, false, 0, output);
        else CALL_WITH_WIDTH(unpack_segments, column, context, minimum, true, null_ordinal, output);
        return true;
    }
#endif
    FOR_EACH_SEGMENT(segment) {
        size_t bit = open_segment(column, segments.positions + segment);
        FOR_EACH(row, SEGMENT_LENGTH)
            output[segments.offsets[segment] + row] =
                (Value)read_ordinal(column, bit + row * column.width);
    }
    output += context->offset;
    FOR_EACH_LANES(row, context->length)
        LANES(output + row) = decode_ordinals(LANES(output + row), minimum, null_ordinal);
    return true;
}

/* As test_range of read_column, for a column whose values need not fit a vector. */
KERNEL(test_column) {
    SCAN_VECTOR(output, step);
    const int64_t *parameters = step->parameters;
    uint64_t null_ordinal = parameters[3], null_result = parameters[6];
    uint64_t low = parameters[4] - parameters[2], span = parameters[5] - parameters[4];
    Column column;
    if (!open_column(step, context, &column)) return false;
    FOR_EACH_SEGMENT(segment) {
        size_t bit = open_segment(column, segments.positions + segment);
        FOR_EACH(row, SEGMENT_LENGTH) {
            uint64_t ordinal = read_ordinal(column, bit + row * column.width);
            output[segments.offsets[segment] + row] =
                (ordinal - low <= span) | ((ordinal == null_ordinal) & null_result);
        }
    }
    return true;
}

INLINE void fill_segment(Value *output, Lanes lanes) {
    FOR_EACH(part, SEGMENT_VECTORS) LANES(output + part * LANE_COUNT) = lanes;
}

KERNEL(read_codes) {
    SCAN_VECTOR(output, step);
    if (!context->scan) return false;
    FOR_EACH_SEGMENT(segment)
        fill_segment(output + segments.offsets[segment],
                     decode_ordinals(fill_lanes((Value)segments.codes[segment]), -1, 0));
    return true;
}

/* Gives each event its patient's value. */
KERNEL(repeat_values) {
    SCAN_VECTOR(output, step);
    INPUT(values, 0);
    if (!context->scan || step->operands[0]->domain != 0) return false;
    FOR_EACH_SEGMENT(segment)
        fill_segment(output + segments.offsets[segment],
                     fill_lanes(values[get_patient(segments.words[segment])]));
    return true;
}

INLINE bool start_reduction(Step *step, const Context *context, Value initial) {
    if (context->offset == 0) fill_array(step->data, step->length, initial);
    return context->scan && step->domain == 0;
}

/* Counts each patient's values from `low` to `high`. If the former is null, it reads no value. */
KERNEL(count_segments) {
    OUTPUT;
    SCAN_VECTOR(values, step->operands[0]);
    PARAMETER(low, 0);
    PARAMETER(high, 1);
    if (!start_reduction(step, context, 0)) return false;
    if (low == NULL_VALUE) {
        FOR_EACH_SEGMENT(segment)
            output[get_patient(segments.words[segment])] += get_length(segments.words[segment]);
        return true;
    }
    FOR_EACH_SEGMENT(segment) {
        uint32_t bits = 0;
        FOR_EACH(part, SEGMENT_VECTORS) {
            Lanes lanes = LANES(values + segments.offsets[segment] + part * LANE_COUNT);
            bits |= collect_signs(
                        get_minima(get_maxima(lanes, fill_lanes(low)), fill_lanes(high)) == lanes)
                    << part * LANE_COUNT;
        }
        output[get_patient(segments.words[segment])] +=
            __builtin_popcount(bits & ~(UINT32_MAX << get_length(segments.words[segment])));
    }
    return true;
}

INLINE Value get_lane_maximum(Lanes lanes) {
#if USES_INTRINSICS
    __m128i half = _mm_max_epi32(_mm256_castsi256_si128((__m256i)lanes),
                                 _mm256_extracti128_si256((__m256i)lanes, 1));
    half = _mm_max_epi32(half, _mm_shuffle_epi32(half, 0x4E));
    return _mm_cvtsi128_si32(_mm_max_epi32(half, _mm_shuffle_epi32(half, 0xB1)));
#else
    Value maximum = lanes[0];
    FOR_EACH(lane, LANE_COUNT - 1) maximum = get_maximum(maximum, lanes[lane + 1]);
    return maximum;
#endif
}

/* A minimum is the negated maximum of the negated values, since null is its own negation. */
INLINE Lanes negate_lanes(Lanes lanes, Value flip) { return (lanes ^ flip) - flip; }

INLINE bool finish_extremes(Step *step, const Context *context, Value flip) {
    OUTPUT;
    if (flip && context->is_last_tile)
        FOR_EACH_LANES(row, step->length) LANES(output + row) = -LANES(output + row);
    return true;
}

/* Returns each patient's greatest value, or with `flip` the least. */
KERNEL(reduce_segments) {
    OUTPUT;
    SCAN_VECTOR(values, step->operands[0]);
    PARAMETER(flip, 0);
    static const Value limits[2 * SEGMENT_LENGTH] = {[0 ... SEGMENT_LENGTH - 1] = MAX_VALUE,
                                                     [SEGMENT_LENGTH... 2 * SEGMENT_LENGTH - 1] =
                                                         NULL_VALUE};
    if (!start_reduction(step, context, NULL_VALUE)) return false;
    FOR_EACH_SEGMENT(segment) {
        Lanes maxima;
        FOR_EACH(part, SEGMENT_VECTORS) {
            Lanes lanes =
                negate_lanes(LANES(values + segments.offsets[segment] + part * LANE_COUNT), flip);
            lanes =
                get_minima(lanes, LANES(limits + SEGMENT_LENGTH -
                                        get_length(segments.words[segment]) + part * LANE_COUNT));
            maxima = part ? get_maxima(maxima, lanes) : lanes;
        }
        Value *target = output + get_patient(segments.words[segment]);
        *target = get_maximum(*target, get_lane_maximum(maxima));
    }
    return finish_extremes(step, context, flip);
}

INLINE void reduce_ends(Column column, bool is_short, const Context *context, Value minimum,
                        bool is_last, Value *output) {
    FOR_EACH_SEGMENT(segment) {
        uint32_t word = segments.words[segment];
        size_t bit = open_segment(column, segments.positions + segment) +
                     is_last * (get_length(word) - 1) * column.width;
        uint16_t ordinal;
        memcpy(&ordinal, column.bytes + bit / 8, sizeof ordinal);
        Value value = (is_short ? ordinal : (Value)read_ordinal(column, bit)) + minimum,
              *target = output + get_patient(word);
        *target = get_maximum(*target, is_last ? value : -value);
    }
}

/* As reduce_segments of read_column, for a column that ascends in each segment and has no null. The
 * operand only names the scan. */
KERNEL(reduce_starts) {
    OUTPUT;
    PARAMETER(minimum, 2);
    PARAMETER(flip, 4);
    Column column;
    if (!start_reduction(step, context, NULL_VALUE) || !open_column(step, context, &column))
        return false;
    if (flip) CALL_WITH_WIDTH(reduce_ends, column, context, minimum, false, output);
    else CALL_WITH_WIDTH(reduce_ends, column, context, minimum, true, output);
    return finish_extremes(step, context, flip);
}
