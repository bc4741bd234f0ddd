/* Evaluating an axis on one chunk: by comparing bit planes, or by decoding each row's ordinal. */

/* Sets `rows` to those with an ordinal of at least `bound` > 0, from vector `first` of a chunk. */
INLINE void compare_strip(const Chunk *planes, size_t plane_count, uint64_t bound, size_t first,
                          Vector rows[STRIP_VECTORS]) {
    size_t plane = (size_t)__builtin_ctzll(bound);
    const Vector *bits = get_vectors(planes + plane) + first;
    FOR_EACH(index, STRIP_VECTORS) rows[index] = bits[index];
    while (++plane < plane_count) {
        bits += CHUNK_VECTORS;
        if (bound >> plane & 1) {
            FOR_EACH(index, STRIP_VECTORS) rows[index] &= bits[index];
        } else {
            __asm__("" : "+r"(bits)); /* Hoisting both branches' loads would spill registers. */
            FOR_EACH(index, STRIP_VECTORS) rows[index] |= bits[index];
        }
    }
}

/* Points tails[i] to the rows in interval i or a later one, for the span's intervals and one more.
 * buffer[i] may be written for each of the span's intervals. */
INLINE void find_tails(const Axis *axis, const Chunk *planes, Span span, Chunk *buffer,
                       const Chunk **tails) {
    const uint64_t *starts = axis->starts;
    tails[span.first_interval] = &all_rows;
    tails[span.last_interval + 1] = &no_rows;
    for (size_t interval = span.first_interval; interval++ < span.last_interval;) {
        tails[interval] = buffer + interval;
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector rows[STRIP_VECTORS], *tail = get_vectors(buffer + interval) + first;
            compare_strip(planes, span.plane_count, starts[interval], first, rows);
            FOR_EACH(index, STRIP_VECTORS) tail[index] = rows[index];
        }
    }
}

#define LANE_BITS 16

/* Transposes up to LANE_BITS planes to one integer per row. The rows are permuted: those of vector
 * v of a plane become LANE_BITS vectors, of which vector b has bit b of each of v's lanes. */
static void transpose_planes(const Chunk *const *planes, size_t plane_count, uint16_t *values) {
    static const uint16_t masks[] = {0x5555, 0x3333, 0x0F0F, 0x00FF};
    const LaneVector *inputs[LANE_BITS];
    FOR_EACH(bit, LANE_BITS)
        inputs[bit] = (const LaneVector *)(bit < plane_count ? planes[bit] : &no_rows);
    FOR_EACH(index, CHUNK_VECTORS) {
        LaneVector lanes[LANE_BITS];
        FOR_EACH(bit, LANE_BITS) lanes[bit] = inputs[bit][index];
#pragma GCC unroll 64
        FOR_EACH(step, 4 * LANE_BITS) {
            size_t level = step / LANE_BITS, low = step % LANE_BITS, distance = (size_t)1 << level;
            if (low & distance) continue;
            LaneVector changes = (lanes[low] >> distance ^ lanes[low | distance]) & masks[level];
            lanes[low | distance] ^= changes;
            lanes[low] ^= changes << distance;
        }
        FOR_EACH(bit, LANE_BITS) ((LaneVector *)values)[index * LANE_BITS + bit] = lanes[bit];
    }
}

/* Sets the CHUNK_ROWS integers of `values`, whose type has at least plane_count > 0 bits. */
#define DECODE_PLANES(planes, plane_count, values)                                            \
    for (size_t low = 0; low < (plane_count); low += LANE_BITS) {                             \
        _Alignas(LINE_BYTES) uint16_t lanes[CHUNK_ROWS];                                      \
        const Chunk *pointers[LANE_BITS];                                                     \
        size_t count = MIN((plane_count) - low, LANE_BITS);                                   \
        FOR_EACH(bit, count) pointers[bit] = (planes) + low + bit;                            \
        transpose_planes(pointers, count, lanes);                                             \
        if (low == 0) FOR_EACH(row, CHUNK_ROWS) (values)[row] = lanes[row];                   \
        else FOR_EACH(row, CHUNK_ROWS) (values)[row] |= (uint64_t)lanes[row] << low;          \
    }

/* Sets one integer per row to 0 or 1, in the order of transpose_planes. */
INLINE void decode_flags(const Chunk *rows, uint16_t *flags) {
    FOR_EACH(index, CHUNK_VECTORS) {
        LaneVector lanes = (LaneVector)get_vectors(rows)[index];
        FOR_EACH(bit, LANE_BITS) ((LaneVector *)flags)[index * LANE_BITS + bit] = lanes >> bit & 1;
    }
}

/* Adds each row's cell to `cells`. The addresses that a row reads depend on that row alone. */
static void add_cells(const Axis *axis, const Chunk *planes, uint16_t *restrict cells) {
    if (axis->table) {
        uint16_t ordinals[CHUNK_ROWS];
        DECODE_PLANES(planes, axis->plane_count, ordinals);
        for (size_t row = 0; row < CHUNK_ROWS; row += 4) {
            uint64_t sums; /* Four cells, none of which carries into the next. */
            memcpy(&sums, cells + row, sizeof sums);
            FOR_EACH(index, 4) sums += (uint64_t)axis->table[ordinals[row + index]] << 16 * index;
            __asm__("" : "+r"(sums)); /* Vectorized table look-ups are slower. */
            memcpy(cells + row, &sums, sizeof sums);
        }
        return;
    }
    uint64_t ordinals[CHUNK_ROWS];
    uint32_t intervals[CHUNK_ROWS] = {0};
    DECODE_PLANES(planes, axis->plane_count, ordinals);
    for (size_t length = axis->interval_count; length > 1; length -= length / 2) {
        const uint64_t *starts = axis->starts + length / 2;
        FOR_EACH(row, CHUNK_ROWS)
            intervals[row] += length / 2 & expand_flag(starts[intervals[row]] <= ordinals[row]);
    }
    FOR_EACH(row, CHUNK_ROWS) cells[row] += axis->cells[intervals[row]];
}
