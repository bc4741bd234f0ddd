/* Setting the bits of the rows that have a lookup's codes. A range of codes costs the same whether
 * or not any code is in it, plus a constant per posting and per bitmap. Adjacent ranges are not
 * merged: that would reveal whether a code lies between them. */

#define PREFETCH_RANGES 24
#define PREFETCH_POSTING_LINES 4
#define POSTING_LOAD_LENGTH 8
#define POSTING_BUFFER_LENGTH 256

/* Finds the postings and bitmaps of the stripe that starts at `block`. Returns false if the store is
 * damaged. */
static bool locate_codes(const Block *block, Lookup *lookup) {
    size_t limit = block->program->mapping_size_bytes - 2 * POSTING_GROUP_LENGTH;
    uint64_t offset = lookup->stripe_offsets[block->index / STRIPE_BLOCKS];
    if (offset % LINE_BYTES || offset > limit || lookup->code_count / 2 > limit - offset)
        return false;
    const uint32_t *stripe = (const uint32_t *)(block->program->mapping + offset);
    size_t key_count = lookup->key_count, size_bytes = limit - offset, range_count = 0;
    uint32_t *positions = lookup->positions;
    /* Two passes, so that each has independent loads whose cache misses overlap. */
    for (size_t key = 0; key < key_count; key += 2) {
        uint64_t chunks[2];
        FOR_EACH(side, 2) {
            uint32_t id = lookup->ids[key + side], lower_ids = (UINT32_C(1) << id % 32) - 1;
            const uint32_t *entry = stripe + id / 32 * 4;
            uint32_t position = entry[1] + STRIPE_BLOCKS * __builtin_popcount(entry[0] & lower_ids);
            chunks[side] =
                entry[3] + block->stripe_chunk_count * __builtin_popcount(entry[2] & lower_ids);
            if (position > size_bytes / 4 || chunks[side] > size_bytes / CHUNK_BYTES) return false;
            prefetch_line(stripe + (positions[key + side] = position), 0);
        }
        if ((uint32_t)(chunks[1] - chunks[0]) % (uint32_t)block->stripe_chunk_count) return false;
        const Chunk *bitmaps = (const Chunk *)stripe;
        lookup->bitmap_ranges[range_count] = (Bitmaps){bitmaps + chunks[0], bitmaps + chunks[1]};
        range_count += chunks[0] < chunks[1];
    }
    for (size_t key = 0; key < key_count; key += 2) {
        const uint32_t *starts = stripe + positions[key], *stops = stripe + positions[key + 1];
        FOR_EACH(index, STRIPE_BLOCKS) {
            uint32_t *range = positions + index * key_count + key;
            range[0] = starts[index], range[1] = stops[index];
            if (range[0] > range[1] || range[1] > size_bytes / 2) return false;
        }
    }
    lookup->postings = (const uint16_t *)stripe;
    lookup->bitmap_range_count = range_count;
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
static void set_postings(Block *block, const Lookup *lookup, Chunk *output) {
    uint16_t buffer[POSTING_BUFFER_LENGTH + POSTING_GROUP_LENGTH];
    size_t buffered_count = 0, key_count = lookup->key_count;
    size_t first_key = block->index % STRIPE_BLOCKS * key_count;
    size_t last_key = STRIPE_BLOCKS * key_count - 2;
    /* A short list prefetches each range of the next block, and a long one later ranges. */
    bool is_short = key_count <= 2 * PREFETCH_RANGES;
    for (size_t key = first_key; key < first_key + key_count; key += 2) {
        const uint32_t *range = lookup->positions + key;
        const uint32_t *later_range =
            lookup->positions + MIN(key + MIN(key_count, 2 * PREFETCH_RANGES), last_key);
        size_t later_offset = 2 * (size_t)later_range[0];
        size_t last_offset = 2 * ((size_t)later_range[1] + POSTING_GROUP_LENGTH) - 1;
        FOR_EACH(line, PREFETCH_POSTING_LINES)
            prefetch_line(lookup->postings, MIN(later_offset + line * LINE_BYTES, last_offset));
        size_t distance_bytes = is_short ? later_offset - 2 * (size_t)range[0] + LINE_BYTES
                                         : PREFETCH_POSTING_LINES * LINE_BYTES;
        const uint16_t *postings = lookup->postings + range[0];
        size_t count = range[1] - range[0], single_count = count % POSTING_GROUP_LENGTH;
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
