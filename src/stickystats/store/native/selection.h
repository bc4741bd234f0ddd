/* The instructions that select rows of a mask. */

/* `output` gets the rows of `mask` in those of `runs` whose cell is `cell`. */
static void select_runs(Block *block, const Run *runs, size_t run_count, uint32_t cell,
                        const Bitmap *mask, Bitmap *output) {
    memset(output->words, 0, BLOCK_BYTES);
    size_t start = 0;
    for (const Run *run = runs; run < runs + run_count; run++) {
        if (run->cell == cell) {
            size_t word = start / (64 * VECTOR_WORDS) * VECTOR_WORDS;
            Vector rows = VECTOR_AT(output->words + word) | ~get_rows_below(word, start);
            for (; (word + VECTOR_WORDS) * 64 < run->stop;
                 word += VECTOR_WORDS, rows = ~(Vector){0})
                VECTOR_AT(output->words + word) = rows;
            VECTOR_AT(output->words + word) = rows & get_rows_below(word, run->stop);
        }
        start = run->stop;
    }
    mask_bitmap(block, mask, output);
}

/* The axis's intervals alternate with NO_CELL, so each start flips the result. */
static void select_compared(Block *block, const Axis *axis, const Bitmap *mask, Bitmap *output) {
    /* Copies cannot alias `output`. */
    const Planes stored = get_stored_planes(block, axis);
    const uint64_t *starts = axis->starts;
    size_t plane_count = axis->plane_count, interval_count = axis->interval_count;
    size_t distance = get_prefetch_distance(plane_count), line_count = mask->line_count;
    uint64_t includes_zero = axis->cells[0] == NO_CELL ? 0 : UINT64_MAX;
    prefetch_lines(block, axis, mask, 0, distance);
    for (size_t first = 0; first < line_count; first += GROUP_LINES) {
        const uint64_t *planes[GROUP_LINES];
        uint64_t *words[GROUP_LINES];
        Vector result[GROUP_VECTORS], at_least[GROUP_VECTORS];
#pragma GCC unroll 4
        for (size_t index = 0; index < GROUP_LINES; index++) {
            size_t later_line = mask->lines[first + index + distance];
            prefetch_planes(stored.words, later_line * stored.line_words, plane_count);
            size_t line = mask->lines[MIN(first + index, line_count - 1)];
            planes[index] = stored.words + line * stored.line_words;
            words[index] = output->words + line * LINE_WORDS;
        }
        FOR_EACH_MEMBER(member) result[member] = (Vector){0} + includes_zero;
        for (size_t interval = 1; interval < interval_count; interval++) {
            compare_group(planes, plane_count, LINE_WORDS, starts[interval], at_least);
            FOR_EACH_MEMBER(member) result[member] ^= at_least[member];
        }
        FOR_EACH_MEMBER(member)
            VECTOR_AT(words[member / LINE_VECTORS] + member % LINE_VECTORS * VECTOR_WORDS) =
                result[member];
    }
    mask_bitmap(block, mask, output);
}

static void select_decoded(Block *block, const Axis *axis, Bitmap *mask, Bitmap *output) {
    const Planes planes = get_stored_planes(block, axis);
    Decoder decoder;
    Values values;
    uint32_t cells[CHUNK_ROWS];
    count_rows(mask);
    for (size_t first = 0; first < mask->line_count; first += CHUNK_LINES) {
        prepare_decoder(mask, first, &decoder);
        decode_chunk(&decoder, axis, &planes, &values);
        memset(cells, 0, decoder.row_count * sizeof *cells);
        add_cells(axis, &values, decoder.row_count, cells);
        const uint32_t *cell = cells;
        for (size_t index = first; index < decoder.stop; index++) {
            size_t first_word = (size_t)mask->lines[index] * LINE_WORDS;
            for (size_t word = first_word; word < first_word + LINE_WORDS; word++) {
                uint64_t selected = 0;
                for (uint64_t rows = mask->words[word]; rows; rows &= rows - 1)
                    selected |= rows & -rows & -(uint64_t)(*cell++ < NO_CELL);
                output->words[word] = selected;
            }
        }
    }
    mask_bitmap(block, mask, output);
}

/* Returns false for a damaged store. */
static bool select_planes(Block *block, const Axis *axis, Bitmap *mask, Bitmap *output) {
    if (axis->sort_index) {
        size_t run_count = list_sorted_runs(block, axis, mask, &(Run){BLOCK_ROWS, 0, 0});
        select_runs(block, block->program->sorted_runs, run_count, 0, mask, output);
        return run_count != 0;
    }
    if (is_compared(axis)) select_compared(block, axis, mask, output);
    else select_decoded(block, axis, mask, output);
    return true;
}

/* Returns false for a damaged store. */
INLINE bool select_indexed(Block *block, const Lookup *lookup, const Bitmap *mask, Bitmap *output,
                           bool is_xor) {
    uint64_t *words = output->words;
    memset(words, 0, BLOCK_BYTES);
    if (!(is_xor ? flip_postings : set_postings)(block, lookup, words)) return false;
    for (size_t position = 0; position < lookup->bitmap_count; position++) {
        size_t first_line =
            lookup->bitmap_ids[position] * block->program->line_count + block->index * BLOCK_LINES;
        const uint64_t *bitmap = (const uint64_t *)lookup->index.bitmaps + first_line * LINE_WORDS;
#pragma GCC unroll 2
        for (size_t index = 0, stop = mask->line_count; index < stop; index++) {
            size_t first = (size_t)mask->lines[index] * LINE_WORDS;
            prefetch(bitmap, (size_t)mask->lines[index + PREFETCH_LINES] * LINE_BYTES);
            FOR_EACH_VECTOR(word) {
                if (is_xor) VECTOR_AT(words + first + word) ^= VECTOR_AT(bitmap + first + word);
                else VECTOR_AT(words + first + word) |= VECTOR_AT(bitmap + first + word);
            }
        }
    }
    if (lookup->is_negated) intersect_words(block, mask, words, true, output);
    else mask_bitmap(block, mask, output);
    return true;
}

static void subtract_bitmap(Block *block, const Bitmap *mask, const Bitmap *other, Bitmap *output) {
    memset(output->words, 0, BLOCK_BYTES);
    copy_lines(other, output->words);
    intersect_words(block, mask, output->words, true, output);
}

/* `other` may be NULL. */
static void unite_bitmaps(Block *block, const Bitmap *bitmap, const Bitmap *other, Bitmap *output) {
    memset(output->words, 0, BLOCK_BYTES);
    copy_lines(bitmap, output->words);
    for (size_t index = 0; other && index < other->line_count; index++) {
        size_t first = (size_t)other->lines[index] * LINE_WORDS;
        FOR_EACH_VECTOR(word)
            VECTOR_AT(output->words + first + word) |= VECTOR_AT(other->words + first + word);
    }
    mask_bitmap(block, block->program->registers, output);
}
