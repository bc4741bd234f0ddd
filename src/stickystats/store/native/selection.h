/* The instructions that select rows. Those that return a bool return false for a damaged store. */

/* With more ranges, postings are prefetched within the block and not for the next block. */
#define MAX_PREFETCHED_RANGES 64
#define PREFETCH_RANGES 16
#define POSTING_GROUP_LENGTH 8
#define SHORT_POSTINGS 64
#define POSTING_BUFFER_LENGTH 2048

static bool select_segments(const Block *block, const Grouping *grouping, const uint64_t *mask,
                            uint64_t *output) {
    size_t run_count = list_runs(block, grouping, NULL), start = 0;
    memset(output, 0, block->line_count * LINE_BYTES);
    for (const Run *run = block->program->runs; run < block->program->runs + run_count; run++) {
        if (run->cell < NO_CELL) {
            size_t word = start / (64 * VECTOR_WORDS) * VECTOR_WORDS;
            Vector rows = ~get_rows_below(word, start);
            for (; (word + VECTOR_WORDS) * 64 < run->stop;
                 word += VECTOR_WORDS, rows = ~(Vector){0})
                VECTOR_AT(output + word) |= rows & VECTOR_AT(mask + word);
            rows &= get_rows_below(word, run->stop);
            VECTOR_AT(output + word) |= rows & VECTOR_AT(mask + word);
        }
        start = run->stop;
    }
    return run_count > 0;
}

static void select_planes(const Block *block, const Axis *axis, const uint64_t *mask,
                          uint64_t *output) {
    if (is_compared(axis)) {
        compare_planes(block, axis, mask, output, COMPARE_SELECT);
        return;
    }
    LineList list;
    Values values;
    uint32_t cells[CHUNK_ROWS];
    list_lines(block, mask, &list);
    memset(output, 0, block->line_count * LINE_BYTES);
    for (size_t first = 0; first < list.count; first += CHUNK_LINES) {
        size_t count = decode_chunk(block, axis, mask, &list, first, &values);
        memset(cells, 0, count * sizeof *cells);
        add_cells(axis, &values, count, cells);
        const uint32_t *cell = cells;
        for (size_t index = first; index < MIN(first + CHUNK_LINES, list.count); index++) {
            size_t first_word = (size_t)list.lines[index] * LINE_WORDS;
            for (size_t word = first_word; word < first_word + LINE_WORDS; word++) {
                uint64_t selected = 0;
                for (uint64_t rows = mask[word]; rows; rows &= rows - 1)
                    selected |= rows & -rows & -(uint64_t)(*cell++ < NO_CELL);
                output[word] = selected;
            }
        }
    }
}

INLINE const uint32_t *get_directory_entry(const Index *index, size_t block_index, size_t id) {
    return index->directory + block_index * index->directory_length + (id >> index->shift);
}

/* Returns the position of the block's first posting of `id` or a higher one. If the store is
 * damaged, the result may exceed posting_count. */
INLINE size_t find_posting(const Index *index, size_t block_index, size_t id) {
    const uint32_t *entry = get_directory_entry(index, block_index, id);
    size_t block_start = index->block_starts[block_index], low = block_start + entry[0];
    size_t low_id = id & (((size_t)1 << index->shift) - 1);
    if (low_id == 0) return low;
    size_t high = block_start + entry[1];
    if (high > index->posting_count) return SIZE_MAX;
    while (low < high) {
        size_t middle = low + (high - low) / 2;
        if (index->low_ids[middle] < low_id) low = middle + 1;
        else high = middle;
    }
    return low;
}

INLINE void prefetch_postings(const Index *index, size_t block_index, Range range) {
    size_t start = *get_directory_entry(index, block_index, range.start);
    size_t length = *get_directory_entry(index, block_index, range.stop) - start;
    start += index->block_starts[block_index];
    for (size_t offset = 0; offset < MIN(length, 256) + LINE_BYTES / 2; offset += LINE_BYTES / 2)
        prefetch(index->postings, (start + offset) * 2);
    if (index->shift) prefetch(index->low_ids, start * 2);
}

INLINE void apply_row(uint64_t *bitmap, uint32_t row, bool is_xor) {
    typedef uint32_t __attribute__((may_alias)) Word;
    Word *word = (Word *)bitmap + (row >> 5), bit = UINT32_C(1) << (row & 31);
    *word = is_xor ? *word ^ bit : *word | bit;
}

INLINE void apply_postings(const uint16_t *postings, size_t count, uint64_t *output, bool is_xor) {
    size_t first = 0;
    while (first + POSTING_GROUP_LENGTH <= count) {
        /* Loading a group of postings before its first store is a fifth faster. */
        uint32_t rows[POSTING_GROUP_LENGTH];
        prefetch(postings + first, 16 * LINE_BYTES);
        for (size_t index = 0; index < POSTING_GROUP_LENGTH; index++) {
            rows[index] = postings[first++];
            __asm__("" : "+r"(rows[index]));
        }
        for (size_t index = 0; index < POSTING_GROUP_LENGTH; index++)
            apply_row(output, rows[index], is_xor);
    }
    for (; first < count; first++) apply_row(output, postings[first], is_xor);
}

/* Short lists are first concatenated by fixed-size copies: a loop per list would mispredict. */
INLINE bool apply_ranges(const Block *block, const Lookup *lookup, uint64_t *output, bool is_xor) {
    const Index *index = &lookup->index;
    uint16_t buffer[POSTING_BUFFER_LENGTH + SHORT_POSTINGS];
    size_t buffered_count = 0, range_count = lookup->range_count;
    for (size_t position = 0; position < range_count; position++) {
        Range range = lookup->ranges[position];
        if (range_count > MAX_PREFETCHED_RANGES) {
            size_t later = MIN(position + PREFETCH_RANGES, range_count - 1);
            prefetch_postings(index, block->index, lookup->ranges[later]);
            prefetch(get_directory_entry(index, block->index, range.start),
                     index->directory_length * 4);
        } else if (block->index + 2 < block->program->block_count) {
            prefetch(get_directory_entry(index, block->index + 2, range.start), 0);
            prefetch(get_directory_entry(index, block->index + 2, range.stop), 0);
            prefetch_postings(index, block->index + 1, range);
        }
        size_t start = find_posting(index, block->index, range.start);
        size_t stop = find_posting(index, block->index, range.stop);
        if (start > stop || stop > index->posting_count) return false;
        if (stop - start > SHORT_POSTINGS || start + SHORT_POSTINGS > index->posting_count) {
            apply_postings(index->postings + start, stop - start, output, is_xor);
            continue;
        }
        memcpy(buffer + buffered_count, index->postings + start, SHORT_POSTINGS * 2);
        buffered_count += stop - start;
        if (buffered_count > POSTING_BUFFER_LENGTH) {
            apply_postings(buffer, buffered_count, output, is_xor);
            buffered_count = 0;
        }
    }
    apply_postings(buffer, buffered_count, output, is_xor);
    return true;
}

INLINE bool select_indexed(const Block *block, const Lookup *lookup, const uint64_t *mask,
                           uint64_t *output, bool is_xor) {
    memset(output, 0, BLOCK_BYTES);
    LineList list;
    if (lookup->bitmap_count) list_lines(block, mask, &list);
    for (size_t position = 0; position < lookup->bitmap_count; position++) {
        size_t first_line =
            lookup->bitmap_ids[position] * block->program->line_count + block->index * BLOCK_LINES;
        const uint64_t *bitmap = (const uint64_t *)lookup->index.bitmaps + first_line * LINE_WORDS;
        for (size_t index = 0; index < list.count; index++) {
            prefetch(bitmap, (size_t)list.lines[index + PREFETCH_LINES] * LINE_BYTES);
            FOR_EACH_VECTOR(word, (size_t)list.lines[index], 1) {
                if (is_xor) VECTOR_AT(output + word) ^= VECTOR_AT(bitmap + word);
                else VECTOR_AT(output + word) |= VECTOR_AT(bitmap + word);
            }
        }
    }
    if (!apply_ranges(block, lookup, output, is_xor)) return false;
    uint64_t negation = lookup->is_negated ? UINT64_MAX : 0;
    FOR_EACH_VECTOR(word, 0, block->line_count)
        VECTOR_AT(output + word) = (VECTOR_AT(output + word) ^ negation) & VECTOR_AT(mask + word);
    return true;
}
