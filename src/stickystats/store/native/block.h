/* Reading one block: its non-empty cache lines, its runs, and comparing or decoding bit planes. */
#include "vector.h"

#define PREFETCH_LINES 64
#define CHUNK_LINES 8 /* Rows are decoded in chunks that fit the L1 cache. */
#define CHUNK_ROWS (CHUNK_LINES * LINE_ROWS)

typedef struct {
    const Program *program;
    size_t index;
    size_t row_count;
    size_t line_count;
} Block;

/* The lines in which a bitmap has a row, followed by the first lines of the next block. */
typedef struct {
    size_t count;
    uint8_t lines[BLOCK_LINES + PREFETCH_LINES];
} LineList;

#define FOR_EACH_VECTOR(word, first_line, line_count)                                       \
    for (size_t word = (first_line) * LINE_WORDS, stop_ = word + (line_count) * LINE_WORDS; \
         word < stop_; word += VECTOR_WORDS)

/* The address may lie outside the mapping. */
INLINE void prefetch(const void *base, size_t offset_bytes) {
    __builtin_prefetch((const void *)((uintptr_t)base + offset_bytes));
}

INLINE void end_list(LineList *list, size_t count) {
    list->count = count;
    /* If this block is sparse, the next is likely to be: repeat line 0 instead of guessing. */
    size_t step = count >= BLOCK_LINES / 2;
    for (size_t index = 0; index < PREFETCH_LINES; index++)
        list->lines[count + index] = (uint8_t)((BLOCK_LINES + index) * step);
}

static void list_lines(const Block *block, const uint64_t *mask, LineList *list) {
    size_t count = 0;
    for (size_t line = 0; line < block->line_count; line++) {
        Vector rows = {0};
        FOR_EACH_VECTOR(word, line, 1) rows |= VECTOR_AT(mask + word);
        list->lines[count] = (uint8_t)line;
        count += has_any_bit(rows);
    }
    end_list(list, count);
}

INLINE const uint64_t *get_planes(const Block *block, const Axis *axis, size_t line) {
    size_t first_plane = (block->index * BLOCK_LINES + line) * axis->plane_count;
    return (const uint64_t *)axis->data + first_plane * LINE_WORDS;
}

INLINE void prefetch_planes(const uint64_t *planes, size_t plane_count, size_t line) {
    for (size_t plane = 0; plane < plane_count; plane++)
        prefetch(planes, (line * plane_count + plane) * LINE_BYTES);
}

/* Returns the number of rows of `mask` in [start, stop), which must not be empty. */
INLINE uint64_t count_rows(const uint64_t *mask, size_t start, size_t stop) {
    size_t word = start / (64 * VECTOR_WORDS) * VECTOR_WORDS;
    size_t last_word = (stop - 1) / (64 * VECTOR_WORDS) * VECTOR_WORDS;
    Vector rows = VECTOR_AT(mask + word) & ~get_rows_below(word, start), counts = {0};
    while (word < last_word) {
        counts += count_lane_bits(rows);
        word += VECTOR_WORDS;
        rows = VECTOR_AT(mask + word);
    }
    return sum_lanes(counts + count_lane_bits(rows & get_rows_below(word, stop)));
}

/* Fills program->runs with non-empty runs that cover the block, and returns their number, or 0 if
 * the segments are damaged. `values` has a byte per segment, or is NULL. */
static size_t list_runs(const Block *block, const Grouping *grouping, const uint8_t *values) {
    Run *runs = block->program->runs;
    if (grouping->segment_count == 0) {
        runs[0] = (Run){(uint32_t)block->row_count, 0, 0};
        return 1;
    }
    size_t first_row = block->index * BLOCK_ROWS, count = 0;
    Run last = {0, UINT32_MAX, 0};
    for (size_t segment = grouping->first_segments[block->index]; last.stop < block->row_count;
         segment++) {
        if (segment >= grouping->segment_count) return 0;
        size_t stop = MIN(grouping->segment_ends[segment] - first_row, block->row_count);
        if (stop <= last.stop || stop > block->row_count) return 0;
        Run run = {(uint32_t)stop, 0, values ? values[segment] : 0};
        for (size_t index = 0; index < grouping->axis_count; index++)
            run.cell += grouping->axes[index].table[grouping->axes[index].data[segment]];
        count += (run.cell != last.cell) | (run.value != last.value);
        runs[count - 1] = last = run;
    }
    return count;
}

typedef enum {
    COMPARE_SELECT, /* The intervals alternate with NO_CELL; write the rows that have a cell. */
    COMPARE_SPLIT,  /* Write one register per interval. */
    COMPARE_COUNT,  /* Write one vector per interval, whose lanes sum to the rows from its start. */
} CompareMode;

/* Lines are compared in groups, which share the branch on each bit of an interval's start. */
#define LINE_VECTORS (LINE_BYTES / VECTOR_BYTES)
#define GROUP_LINES (VECTOR_BYTES == 16 ? 2 : 4)
#define GROUP_VECTORS (GROUP_LINES * LINE_VECTORS)
#define FOR_EACH_MEMBER(member) \
    _Pragma("GCC unroll 8") for (size_t member = 0; member < GROUP_VECTORS; member++)

/* Sets `at_least` to the rows of a group of lines whose value is at least `start`. */
INLINE void compare_group(const uint64_t *const *lines, size_t plane_count, uint64_t start,
                          Vector *at_least) {
    FOR_EACH_MEMBER(member) at_least[member] = ~(Vector){0};
    /* From the lowest plane up: at least `start` in the planes so far. */
    for (size_t plane = __builtin_ctzll(start | UINT64_C(1) << 63); plane < plane_count; plane++) {
#define BITS(member)                                              \
    VECTOR_AT(lines[member / LINE_VECTORS] + plane * LINE_WORDS + \
              member % LINE_VECTORS * VECTOR_WORDS)
        if (start >> plane & 1) {
            FOR_EACH_MEMBER(member) at_least[member] &= BITS(member);
            __asm__(""); /* Keeps the compiler from computing both branches. */
        } else {
            FOR_EACH_MEMBER(member) at_least[member] |= BITS(member);
        }
#undef BITS
    }
}

INLINE void compare_lines(const Block *block, const Axis *axis, const uint64_t *mask,
                          const LineList *list, uint64_t *restrict output, CompareMode mode) {
    const uint64_t *planes = get_planes(block, axis, 0);
    size_t plane_count = axis->plane_count, interval_count = axis->interval_count;
    size_t distance = (PREFETCH_LINES + plane_count - 1) / plane_count;
    uint64_t includes_zero = axis->cells[0] == NO_CELL ? 0 : UINT64_MAX;
    for (size_t first = 0; first < list->count; first += GROUP_LINES) {
        const uint64_t *lines[GROUP_LINES];
        size_t words[GROUP_VECTORS];
        Vector rows[GROUP_VECTORS], result[GROUP_VECTORS], at_least[GROUP_VECTORS], counts = {0};
        /* A short group repeats its last line, which only a count has to exclude. */
        FOR_EACH_MEMBER(member) {
            size_t index = first + member / LINE_VECTORS, last = list->count - 1;
            size_t line = list->lines[MIN(index, last)];
            if (member % LINE_VECTORS == 0) {
                lines[member / LINE_VECTORS] = planes + line * plane_count * LINE_WORDS;
                prefetch_planes(planes, plane_count, list->lines[MIN(index, last) + distance]);
            }
            words[member] = line * LINE_WORDS + member % LINE_VECTORS * VECTOR_WORDS;
            rows[member] = VECTOR_AT(mask + words[member]);
            if (mode == COMPARE_COUNT && index > last) rows[member] = (Vector){0};
            if (mode == COMPARE_COUNT) counts += count_lane_bits(rows[member]);
            result[member] = rows[member] & (mode == COMPARE_SELECT ? includes_zero : UINT64_MAX);
        }
        if (mode == COMPARE_COUNT) VECTOR_AT(output) += counts;
        for (size_t interval = 1; interval < interval_count; interval++) {
            compare_group(lines, plane_count, axis->starts[interval], at_least);
            counts = (Vector){0};
            FOR_EACH_MEMBER(member) {
                Vector selected = at_least[member] & rows[member];
                if (mode == COMPARE_SELECT) {
                    result[member] ^= selected;
                } else if (mode == COMPARE_SPLIT) {
                    VECTOR_AT(output + (interval - 1) * BLOCK_WORDS + words[member]) =
                        result[member] ^ selected;
                    result[member] = selected;
                } else {
                    counts += count_lane_bits(selected);
                }
            }
            if (mode == COMPARE_COUNT) VECTOR_AT(output + interval * VECTOR_WORDS) += counts;
        }
        size_t last_word = mode == COMPARE_SPLIT ? (interval_count - 1) * BLOCK_WORDS : 0;
        if (mode != COMPARE_COUNT)
            FOR_EACH_MEMBER(member) VECTOR_AT(output + last_word + words[member]) = result[member];
    }
}

/* Completes the lines whose zone lies within one interval, and removes them from `list`. */
static void compare_zones(const Block *block, const Axis *axis, const uint64_t *mask,
                          LineList *list, uint64_t *output, CompareMode mode) {
    const uint64_t *zones = axis->zones + 2 * block->index * BLOCK_LINES;
    uint64_t intervals[2 * BLOCK_LINES] = {0};
    for (size_t offset = 0; offset < sizeof intervals; offset += LINE_BYTES)
        prefetch(zones, sizeof intervals + offset);
    for (size_t interval = 1; interval < axis->interval_count; interval++)
        for (size_t index = 0; index < 2 * block->line_count; index++)
            intervals[index] += zones[index] >= axis->starts[interval];
    size_t count = 0;
    for (size_t index = 0; index < list->count; index++) {
        size_t line = list->lines[index], interval = intervals[2 * line];
        if (interval != intervals[2 * line + 1]) {
            list->lines[count++] = (uint8_t)line;
            prefetch_planes(get_planes(block, axis, 0), axis->plane_count, line);
            continue;
        }
        uint64_t has_cell = axis->cells[interval] == NO_CELL ? 0 : UINT64_MAX;
        FOR_EACH_VECTOR(word, line, 1) {
            Vector rows = VECTOR_AT(mask + word);
            if (mode == COMPARE_SELECT) VECTOR_AT(output + word) = rows & has_cell;
            else if (mode == COMPARE_SPLIT)
                VECTOR_AT(output + interval * BLOCK_WORDS + word) = rows;
            else VECTOR_AT(output + interval * VECTOR_WORDS) += count_lane_bits(rows);
        }
    }
    end_list(list, count);
    for (size_t interval = axis->interval_count - 1; mode == COMPARE_COUNT && interval; interval--)
        VECTOR_AT(output + (interval - 1) * VECTOR_WORDS) +=
            VECTOR_AT(output + interval * VECTOR_WORDS);
}

/* Expands `statement` with a constant `planes` for the usual plane counts, so that loops over the
 * planes are unrolled. */
#define PLANES_CASE(count, statement) case count: { const size_t planes = count; statement; break; }
#define PLANES_CASES(first, statement)                                  \
    PLANES_CASE(first, statement) PLANES_CASE(first + 1, statement)     \
    PLANES_CASE(first + 2, statement) PLANES_CASE(first + 3, statement)
#define SPECIALIZE_PLANES(plane_count, statement)                  \
    switch (plane_count) {                                         \
        PLANES_CASES(1, statement) PLANES_CASES(5, statement)      \
        PLANES_CASES(9, statement) PLANES_CASES(13, statement)     \
        default: { const size_t planes = plane_count; statement; } \
    }

/* Compares the rows of `mask` with the start of each interval. */
static void compare_planes(const Block *block, const Axis *axis, const uint64_t *mask,
                           uint64_t *output, CompareMode mode) {
    LineList list;
    list_lines(block, mask, &list);
    if (mode == COMPARE_COUNT) memset(output, 0, VECTOR_BYTES * axis->interval_count);
    else if (list.count < block->line_count || (axis->zones && mode == COMPARE_SPLIT))
        memset(output, 0, BLOCK_BYTES * (mode == COMPARE_SELECT ? 1 : axis->interval_count));
    if (axis->zones) compare_zones(block, axis, mask, &list, output, mode);
    if (mode == COMPARE_SELECT) compare_lines(block, axis, mask, &list, output, COMPARE_SELECT);
    else if (mode == COMPARE_SPLIT) compare_lines(block, axis, mask, &list, output, COMPARE_SPLIT);
    else compare_lines(block, axis, mask, &list, output, COMPARE_COUNT);
}

/* The stored values of a chunk's selected rows, as one array per byte of the value. */
typedef struct {
    _Alignas(LINE_BYTES) uint8_t bytes[(MAX_PLANES + 7) / 8][CHUNK_ROWS + LINE_BYTES];
} Values;

INLINE size_t transpose_line(const uint64_t *planes, size_t plane_count, const uint64_t *mask,
                             uint8_t *output) {
    size_t count = 0;
    for (size_t word = 0; word < LINE_WORDS; word++) {
        transpose_word(planes + word, plane_count, mask[word], output + count);
        count += (size_t)__builtin_popcountll(mask[word]);
    }
    return count;
}

/* Decodes the rows of `mask` in the chunk that starts at list->lines[first]; returns their count.
 */
static size_t decode_chunk(const Block *block, const Axis *axis, const uint64_t *mask,
                           const LineList *list, size_t first, Values *values) {
    size_t count = 0, plane_count = axis->plane_count;
    for (size_t index = first; index < MIN(first + CHUNK_LINES, list->count); index++) {
        size_t line = list->lines[index], line_row_count = 0;
        prefetch_planes(get_planes(block, axis, 0), plane_count, list->lines[index + CHUNK_LINES]);
        for (size_t plane = 0; plane < plane_count; plane += 8) {
            const uint64_t *rows = mask + line * LINE_WORDS;
            const uint64_t *bits = get_planes(block, axis, line) + plane * LINE_WORDS;
            uint8_t *output = values->bytes[plane / 8] + count;
            SPECIALIZE_PLANES(MIN(plane_count - plane, 8),
                              line_row_count = transpose_line(bits, planes, rows, output));
        }
        count += line_row_count;
    }
    return count;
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
