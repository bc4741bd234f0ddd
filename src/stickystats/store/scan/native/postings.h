/* Setting the bits of the rows that have a lookup's codes. A range of codes costs the same whether
 * or not any code is in it, plus a constant per posting and per bitmap. Adjacent ranges are not
 * merged: that would reveal whether a code lies between them. */

#define BITMAP_LINES (BLOCK_CHUNKS * CHUNK_BYTES / LINE_BYTES)
#define PREFETCH_RANGES 24
#define PREFETCH_POSTING_LINES 4
#define POSTING_LOAD_LENGTH 8
#define POSTING_BUFFER_LENGTH 256

/* Finds the postings and bitmaps of the stripe that starts at `block`. Returns false if the store
 * is damaged. */
NOINLINE bool locate_codes(const Block *block, Lookup *lookup) {
    const Program *program = block->program;
    const uint8_t *mapping = program->mapping;
    size_t limit = program->mapping_size_bytes - 2 * POSTING_GROUP_LENGTH;
    size_t key_count = lookup->key_count;
    uint64_t block_offsets[STRIPE_BLOCKS];
    const uint32_t *ids = lookup->ids;
    FOR_EACH(index, block->stripe_length) {
        uint64_t offset = block_offsets[index] = lookup->block_offsets[block->index + index];
        if (offset % LINE_BYTES || offset > limit || lookup->code_count / 2 > limit - offset)
            return false;
    }
    /* Three passes, so that each has independent loads whose cache misses overlap. */
    FOR_EACH(key, key_count) /* A block's first array has half a byte per id. */
        FOR_EACH(index, block->stripe_length)
            prefetch_shifted_lines(program, mapping + block_offsets[index] + ids[key] / 2, 1);
    FOR_EACH(index, block->stripe_length) {
        uint64_t offset = block_offsets[index], *positions = lookup->positions + index * key_count;
        Bitmaps *ranges = lookup->bitmap_ranges + index * key_count / 2;
        size_t range_count = 0;
        for (size_t key = 0; key < key_count; key += 2) {
            uint64_t lines[2];
            FOR_EACH(side, 2) {
                uint32_t id = ids[key + side], lower_ids = (UINT32_C(1) << id % 32) - 1;
                const uint32_t *entry = (const uint32_t *)(mapping + offset) + id / 32 * 4;
                uint64_t list_count = __builtin_popcount(entry[0] & lower_ids);
                uint64_t bitmap_count = __builtin_popcount(entry[2] & lower_ids);
                lines[side] = entry[3] + BITMAP_LINES * bitmap_count;
                positions[key + side] = offset + 4 * (entry[1] + list_count);
                prefetch_line(mapping, positions[key + side]);
            }
            if (lines[0] >= lines[1]) continue;
            if (offset + LINE_BYTES * lines[1] > limit || (lines[1] - lines[0]) % BITMAP_LINES)
                return false;
            ranges[range_count].first = (const Chunk *)(mapping + offset + LINE_BYTES * lines[0]);
            ranges[range_count++].stop = (const Chunk *)(mapping + offset + LINE_BYTES * lines[1]);
        }
        lookup->bitmap_range_counts[index] = range_count;
    }
    FOR_EACH(index, block->stripe_length) {
        uint64_t offset = block_offsets[index], *positions = lookup->positions + index * key_count;
        for (uint64_t *range = positions; range < positions + key_count; range += 2) {
            if (range[1] > limit || range[0] > range[1]) return false;
            FOR_EACH(side, 2)
                range[side] = offset + 2 * (uint64_t)*(const uint32_t *)(mapping + range[side]);
            if (range[1] > limit || range[0] > range[1]) return false;
        }
    }
    return true;
}

INLINE void set_row(Chunk *bitmap, size_t row) {
    typedef uint32_t __attribute__((may_alias)) Word;
    Word bit = UINT32_C(1) << (row & 31);
    __asm__("" : "+r"(row) : "r"(bit)); /* Saves a copy of `row`. */
    ((Word *)bitmap)[row >> 5] |= bit;
}

/* Applies `count` postings, a multiple of POSTING_GROUP_LENGTH, and prefetches as many at
 * `distance_bytes` from them. */
INLINE void set_groups(Block *block, const uint16_t *postings, size_t count, size_t distance_bytes,
                       Chunk *output) {
    for (const uint16_t *stop = postings + count; postings < stop;) {
        prefetch_line(postings, distance_bytes);
        prefetch_queued_chunk(block);
#pragma GCC unroll 2
        for (size_t first = 0; first < POSTING_GROUP_LENGTH; first += POSTING_LOAD_LENGTH) {
            /* Loading several postings before their first store is a fifth faster. */
            size_t rows[POSTING_LOAD_LENGTH];
            FOR_EACH(index, POSTING_LOAD_LENGTH) {
                rows[index] = *postings++;
                __asm__("" : "+r"(rows[index]));
            }
            FOR_EACH(index, POSTING_LOAD_LENGTH) set_row(output, rows[index]);
        }
    }
}

/* The postings that do not fill a group are concatenated by fixed-size copies, since a loop per
 * range would mispredict. So an empty range reads the same page as a range with one posting. */
NOINLINE void set_postings(Block *block, const Lookup *lookup, Chunk *output) {
    const uint8_t *mapping = block->program->mapping;
    uint16_t buffer[POSTING_BUFFER_LENGTH + POSTING_GROUP_LENGTH];
    size_t buffered_count = 0, key_count = lookup->key_count;
    size_t first_key = block->index % STRIPE_BLOCKS * key_count;
    size_t last_key = block->stripe_length * key_count - 2;
    /* A short list prefetches each range of the next block, and a long one later ranges. */
    bool is_short = key_count <= 2 * PREFETCH_RANGES;
    for (size_t key = first_key; key < first_key + key_count; key += 2) {
        const uint64_t *range = lookup->positions + key;
        const uint64_t *later_range =
            lookup->positions + MIN(key + MIN(key_count, 2 * PREFETCH_RANGES), last_key);
        FOR_EACH(line, PREFETCH_POSTING_LINES)
            prefetch_line(mapping, MIN(later_range[0] + line * LINE_BYTES,
                                       later_range[1] + 2 * POSTING_GROUP_LENGTH - 1));
        size_t distance_bytes = is_short ? later_range[0] - range[0] + LINE_BYTES
                                         : PREFETCH_POSTING_LINES * LINE_BYTES;
        const uint16_t *postings = (const uint16_t *)(mapping + range[0]);
        size_t count = (range[1] - range[0]) / 2, single_count = count % POSTING_GROUP_LENGTH;
        set_groups(block, postings, count - single_count, distance_bytes, output);
        memcpy(buffer + buffered_count, postings + count - single_count, 2 * POSTING_GROUP_LENGTH);
        buffered_count += single_count;
        if (buffered_count >= POSTING_BUFFER_LENGTH) {
            buffered_count -= POSTING_BUFFER_LENGTH;
            set_groups(block, buffer + buffered_count, POSTING_BUFFER_LENGTH, 0, output);
        }
    }
    while (buffered_count--) set_row(output, buffer[buffered_count]);
}
