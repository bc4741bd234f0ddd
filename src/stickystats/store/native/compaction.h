/* Compaction copies the bits of a bitmap's rows out of a column's planes and leaves no gaps, so
 * that the work after it is proportional to the cohort. Decoding turns those planes into values. */

#define MAX_PASS_PLANES 12 /* About as many as fit the general-purpose registers. */

static void list_words(Block *block, const Bitmap *mask) {
    if (block->words_version == mask->version) return;
    size_t count = 0;
    for (size_t index = 0; index < mask->line_count; index++) {
        size_t first = (size_t)mask->lines[index] * LINE_WORDS;
        for (size_t word = 0; word < LINE_WORDS; word++) {
            block->words[count] = (uint16_t)(first + word);
            count += mask->words[first + word] != 0;
        }
    }
    block->words_version = mask->version;
    block->word_count = count;
}

/* Sets bits[plane] to the bits of `rows` in that plane's word, moved to the low end. */
INLINE void extract_bits(const uint64_t *words, size_t plane_count, uint64_t rows, bool has_pext,
                         uint64_t *bits) {
#if VECTOR_BYTES >= 32
    if (has_pext) {
        for (size_t plane = 0; plane < plane_count; plane++)
            bits[plane] = _pext_u64(words[plane * LINE_WORDS], rows);
        return;
    }
#endif
    (void)has_pext;
    for (size_t plane = 0; plane < plane_count; plane++) bits[plane] = 0;
    for (int extracted_count = 0; rows;) {
        uint64_t later_rows = rows & (rows + (rows & -rows)), adjacent_rows = rows ^ later_rows;
        int distance = __builtin_ctzll(rows) - extracted_count;
        for (size_t plane = 0; plane < plane_count; plane++)
            bits[plane] |= (words[plane * LINE_WORDS] & adjacent_rows) >> distance;
        extracted_count = (int)get_bit_length(adjacent_rows) - distance;
        rows = later_rows;
    }
}

INLINE void compact_pass(const Block *block, const Bitmap *mask, const uint64_t *planes,
                         size_t line_words, size_t plane_count, bool has_pext, uint64_t *output) {
    uint64_t pending[MAX_PASS_PLANES] = {0}, bits[MAX_PASS_PLANES];
    const uint8_t *prefetched_line = mask->lines;
    for (size_t count = get_prefetch_distance(plane_count); count--;)
        prefetch_planes(planes, *prefetched_line++ * line_words, plane_count);
    size_t pending_count = 0, output_count = 0, progress = 0;
    for (const uint16_t *word = block->words; word < block->words + block->word_count; word++) {
        /* Spreads mask->line_count prefetches evenly over the words. */
        if ((progress += mask->line_count) >= block->word_count) {
            progress -= block->word_count;
            prefetch_planes(planes, *prefetched_line++ * line_words, plane_count);
        }
        const uint64_t *words = planes + *word / LINE_WORDS * line_words + *word % LINE_WORDS;
        uint64_t rows = mask->words[*word];
        size_t shift = pending_count;
        pending_count += (size_t)__builtin_popcountll(rows);
        if (has_pext) {
            /* One plane at a time needs no register for `bits`. */
#pragma GCC unroll 12
            for (size_t plane = 0; plane < plane_count; plane++) {
                extract_bits(words + plane * LINE_WORDS, 1, rows, true, bits);
                pending[plane] |= bits[0] << shift;
                __asm__ volatile("" : "+rm"(pending[plane]), "+r"(rows));
            }
        } else {
            extract_bits(words, plane_count, rows, false, bits);
            for (size_t plane = 0; plane < plane_count; plane++)
                pending[plane] |= bits[plane] << shift;
        }
        if (pending_count < 64) continue;
        pending_count -= 64;
#pragma GCC unroll 12
        for (size_t plane = 0; plane < plane_count; plane++) {
            if (has_pext) extract_bits(words + plane * LINE_WORDS, 1, rows, true, &bits[plane]);
            output[plane * LINE_WORDS] = pending[plane];
            pending[plane] = bits[plane] >> 1 >> (63 - shift);
        }
        output += ++output_count % LINE_WORDS ? 1 : line_words - LINE_WORDS + 1;
    }
    for (size_t plane = 0; pending_count && plane < plane_count; plane++)
        output[plane * LINE_WORDS] = pending[plane];
}

INLINE bool is_compacted(const Axis *axis, const Bitmap *mask) {
    return axis->column->compacted_version == mask->version &&
           axis->column->compacted_plane_count >= axis->plane_count;
}

/* Returns planes whose row i is the i-th row of `mask`. Later rows are undefined. */
static const uint64_t *compact_planes(Block *block, const Axis *axis, Bitmap *mask) {
    Column *column = axis->column;
    if (count_rows(mask) == block->row_count) return get_planes(block, axis, 0);
    if (is_compacted(axis, mask)) return column->compacted_planes;
    list_words(block, mask);
    size_t line_words = get_line_words(axis);
    for (size_t first = 0, count; first < axis->plane_count; first += count) {
        count = axis->plane_count - first;
        count /= (count + MAX_PASS_PLANES - 1) / MAX_PASS_PLANES;
        const uint64_t *input = get_planes(block, axis, 0) + first * LINE_WORDS;
        uint64_t *output = column->compacted_planes + first * LINE_WORDS;
        if (VECTOR_BYTES >= 32 && block->program->has_fast_pext) {
            SPECIALIZE_12_PLANES(count,
                                 compact_pass(block, mask, input, line_words, planes, true, output))
        } else {
            SPECIALIZE_12_PLANES(
                count, compact_pass(block, mask, input, line_words, planes, false, output))
        }
    }
    column->compacted_version = mask->version;
    column->compacted_plane_count = axis->plane_count;
    return column->compacted_planes;
}

/* The stored values of a chunk's rows, as one array per byte of the value. */
typedef struct {
    _Alignas(LINE_BYTES) uint8_t bytes[(MAX_PLANES + 7) / 8][CHUNK_ROWS];
} Values;

/* Transposes one line of up to 8 planes into a byte per row. */
INLINE void transpose_line(const uint64_t *planes, size_t plane_count, uint8_t *restrict output) {
    _Alignas(LINE_BYTES) uint8_t rows[8][LINE_BYTES]; /* Row 8j + k is rows[k][j]. */
    FOR_EACH_VECTOR(word) {
        Vector bits[8];
        for (size_t plane = 0; plane < 8; plane++)
            bits[plane] =
                plane < plane_count ? VECTOR_AT(planes + plane * LINE_WORDS + word) : (Vector){0};
#pragma GCC unroll 3
        for (size_t distance = 4; distance; distance /= 2) {
            uint64_t low_bits = UINT64_MAX / ((UINT64_C(1) << distance) + 1); /* 0x0F, 0x33, 0x55 */
#pragma GCC unroll 8
            for (size_t low = 0; low < 8; low++) {
                if (low & distance) continue;
                Vector difference = (bits[low] >> distance ^ bits[low + distance]) & low_bits;
                bits[low + distance] ^= difference;
                bits[low] ^= difference << distance;
            }
        }
        for (size_t row = 0; row < 8; row++) VECTOR_AT(rows[row] + word * 8) = bits[row];
    }
    for (size_t byte = 0; byte < LINE_BYTES; byte++)
        for (size_t row = 0; row < 8; row++) output[8 * byte + row] = rows[row][byte];
}

/* Decodes `row_count` rows of an axis's compacted planes, from `first_row`, a chunk's first. */
static void decode_chunk(const Axis *axis, const uint64_t *compacted_planes, size_t first_row,
                         size_t row_count, Values *values) {
    size_t line_words = get_line_words(axis);
    const uint64_t *line = compacted_planes + first_row / LINE_ROWS * line_words;
    for (size_t row = 0; row < row_count; row += LINE_ROWS, line += line_words) {
        if (compacted_planes != axis->column->compacted_planes)
            prefetch_planes(line, CHUNK_LINES * line_words, axis->plane_count);
        for (size_t plane = 0; plane < axis->plane_count; plane += 8)
            SPECIALIZE_8_PLANES(
                MIN(axis->plane_count - plane, 8),
                transpose_line(line + plane * LINE_WORDS, planes, values->bytes[plane / 8] + row))
    }
}

static void widen_values(const Values *values, size_t plane_count, size_t count,
                         uint64_t *restrict output) {
    for (size_t row = 0; row < count; row++) output[row] = values->bytes[0][row];
    for (size_t byte = 1; byte * 8 < plane_count; byte++)
        for (size_t row = 0; row < count; row++)
            output[row] |= (uint64_t)values->bytes[byte][row] << (8 * byte);
}

/* Adds each decoded row's cell on `axis` to `cells`. */
static void add_cells(const Axis *axis, const Values *values, size_t count,
                      uint32_t *restrict cells) {
    const uint8_t *low = values->bytes[0], *high = values->bytes[1];
    const uint32_t *table = axis->table;
    if (table && axis->plane_count <= 8) {
        for (size_t row = 0; row < count; row++) cells[row] += table[low[row]];
    } else if (table) {
        for (size_t row = 0; row < count; row++) cells[row] += table[low[row] | high[row] << 8];
    } else {
        /* One step of every row's binary search at a time, so that the loads are independent. */
        uint64_t wide[CHUNK_ROWS];
        uint32_t intervals[CHUNK_ROWS];
        widen_values(values, axis->plane_count, count, wide);
        memset(intervals, 0, count * sizeof *intervals);
        for (size_t length = axis->interval_count; length > 1; length -= length / 2) {
            uint32_t half = (uint32_t)(length / 2);
            for (size_t row = 0; row < count; row++)
                intervals[row] += half * (axis->starts[intervals[row] + half] <= wide[row]);
        }
        for (size_t row = 0; row < count; row++) cells[row] += axis->cells[intervals[row]];
    }
}
