/* Evaluating an axis on one chunk: by comparing bit planes, or by decoding each row's ordinal. */

typedef struct {
    const Program *program;
    size_t index;
    size_t stripe_length; /* In blocks. */
    const Zone *zones;
    uint16_t unknown_key_bits[BLOCK_CHUNKS];
} Block;

/* An axis in one chunk. */
typedef struct {
    const Chunk *planes;
    size_t plane_count;     /* The higher planes are constant in the chunk's zone. */
    uint64_t first_ordinal; /* Of the zone. */
    size_t first_interval, last_interval; /* Those that overlap the chunk's zone. */
} Span;

INLINE void prefetch_planes(const Axis *axis, Span span) {
    size_t count = axis->plane_count, distance = count < 4 ? 4 : count < 8 ? 2 : 1;
    for (size_t plane = axis->first_plane; plane < span.plane_count; plane++)
        prefetch_chunk(span.planes, distance * count + plane);
}

INLINE size_t find_interval(const Axis *axis, uint64_t ordinal) {
    size_t first = 0;
    for (size_t length = axis->interval_count; length > 1; length -= length / 2)
        first += length / 2 & expand_flag(axis->starts[first + length / 2] <= ordinal);
    return first;
}

/* If the planes will be read, this prefetches those of a later chunk. */
INLINE Span get_span(const Block *block, const Axis *axis, size_t chunk, bool is_always_read) {
    Span span = {axis->planes + block->index * axis->block_stride + chunk * axis->plane_count,
                 axis->plane_count, 0, 0, axis->interval_count - 1};
    if (axis->key_mask) {
        size_t unknown_count = __builtin_popcount(axis->key_mask & block->unknown_key_bits[chunk]);
        size_t known_count = __builtin_popcount(axis->key_mask) - unknown_count;
        uint64_t high_bits = block->zones[chunk].high_bits[axis->sort_column] >> unknown_count;
        span.plane_count -= known_count;
        span.first_ordinal = (high_bits & ((1u << known_count) - 1)) << span.plane_count;
        uint64_t last_ordinal = span.first_ordinal + (UINT64_C(1) << span.plane_count) - 1;
        span.first_interval = find_interval(axis, span.first_ordinal);
        span.last_interval = find_interval(axis, last_ordinal);
    }
    if (is_always_read || span.first_interval < span.last_interval)
        prefetch_planes(axis, span);
    return span;
}

/* Sets `rows` to those with an ordinal of at least `bound` > 0, from vector `first` of a chunk. */
INLINE void compare_strip(const Chunk *planes, size_t plane_count, uint64_t bound, size_t first,
                          Vector rows[STRIP_VECTORS]) {
    size_t plane = (size_t)__builtin_ctzll(bound);
    FOR_EACH(index, STRIP_VECTORS) rows[index] = get_vectors(planes + plane)[first + index];
    while (++plane < plane_count) {
        const Vector *bits = get_vectors(planes + plane) + first;
        if (bound >> plane & 1) {
            FOR_EACH(index, STRIP_VECTORS) rows[index] &= bits[index];
        } else {
            __asm__("" : "+r"(bits)); /* Hoisting both branches' loads would spill registers. */
            FOR_EACH(index, STRIP_VECTORS) rows[index] |= bits[index];
        }
    }
}

/* Writes the rows of each of the span's intervals that has a cell to its term. */
static void split_intervals(const Axis *axis, Span span, Chunk *terms) {
    for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
        Vector remainder[STRIP_VECTORS], rows[STRIP_VECTORS];
        FOR_EACH(index, STRIP_VECTORS) remainder[index] = ~(Vector){0};
        for (size_t interval = span.first_interval;; interval++) {
            /* An interval without a cell is written to the next term, which is set later. */
            Vector *term = get_vectors(terms + axis->term_indexes[interval]) + first;
            if (interval == span.last_interval) {
                FOR_EACH(index, STRIP_VECTORS) term[index] = remainder[index];
                break;
            }
            compare_strip(span.planes, span.plane_count, axis->starts[interval + 1], first, rows);
            FOR_EACH(index, STRIP_VECTORS) {
                term[index] = remainder[index] ^ rows[index];
                remainder[index] = rows[index];
            }
        }
    }
}

/* Transposes the first 8 of `plane_count` planes to one byte per row. */
static void decode_bytes(const Chunk *planes, size_t plane_count, uint8_t bytes[CHUNK_ROWS]) {
    for (size_t row = 0; row < CHUNK_ROWS; row += STRIP_VECTORS * VECTOR_BYTES) {
        ByteVector values[STRIP_VECTORS] = {0};
        for (size_t plane = MIN(plane_count, 8); plane--;) {
            const uint8_t *bits = planes[plane].bytes + row / 8;
            FOR_EACH(index, STRIP_VECTORS)
                values[index] += values[index] - expand_bits(bits + index * VECTOR_WORDS);
        }
        FOR_EACH(index, STRIP_VECTORS) ((ByteVector *)(bytes + row))[index] = values[index];
    }
}

/* Sets the CHUNK_ROWS integers of `values`, whose type has at least plane_count > 0 bits. */
#define DECODE_PLANES(planes, plane_count, values)                                            \
    do {                                                                                      \
        _Alignas(LINE_BYTES) uint8_t bytes[CHUNK_ROWS];                                       \
        size_t low_plane = ((plane_count) - 1) / 8 * 8;                                       \
        decode_bytes((planes) + low_plane, (plane_count) - low_plane, bytes);                 \
        FOR_EACH(row, CHUNK_ROWS) (values)[row] = bytes[row];                                 \
        while (low_plane) {                                                                   \
            decode_bytes((planes) + (low_plane -= 8), 8, bytes);                              \
            FOR_EACH(row, CHUNK_ROWS) (values)[row] = (values)[row] << 8 | bytes[row];        \
        }                                                                                     \
    } while (0)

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
