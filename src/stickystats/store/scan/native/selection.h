/* The instructions that compute sets of rows. */

/* Combines `rows` with the source register, from vector `first` of a chunk. */
INLINE void store_strip(const Instruction *instruction, size_t chunk, size_t first,
                        const Vector *rows) {
    const Vector *source = get_vectors(instruction->source->chunks + chunk) + first;
    Vector *destination = get_vectors(instruction->destination->chunks + chunk) + first;
    if (instruction->is_union)
        FOR_EACH(index, STRIP_VECTORS) destination[index] = source[index] | rows[index];
    else FOR_EACH(index, STRIP_VECTORS) destination[index] = source[index] & rows[index];
}

static void select_rows(const Instruction *instruction, unsigned chunks, const Chunk *rows) {
    FOR_EACH_BIT(chunk, chunks)
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS)
            store_strip(instruction, chunk, first, get_vectors(rows + chunk) + first);
}

/* The axis's intervals alternate between cell 0 and NO_CELL. */
static void select_compared_values(Block *block, const Instruction *instruction, unsigned chunks) {
    const Axis axis = *instruction->axis;
    FOR_EACH_BIT(chunk, chunks) {
        Span span = get_span(&axis, block->index, chunk);
        const Chunk *planes = get_planes(&axis, block->index, chunk);
        bool is_first_selected = axis.cells[span.first_interval] == 0;
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector matches[STRIP_VECTORS], rows[STRIP_VECTORS];
            FOR_EACH(index, STRIP_VECTORS)
                matches[index] = (Vector){0} - (uint64_t)is_first_selected;
            for (size_t interval = span.first_interval; interval++ < span.last_interval;) {
                prefetch_queued_chunk(block);
                compare_strip(planes, span.plane_count, axis.starts[interval], first, rows);
                FOR_EACH(index, STRIP_VECTORS) matches[index] ^= rows[index];
            }
            store_strip(instruction, chunk, first, matches);
        }
    }
}

static void select_decoded_values(Block *block, const Instruction *instruction, unsigned chunks) {
    Chunk matches[BLOCK_CHUNKS];
    FOR_EACH_BIT(chunk, chunks) {
        _Alignas(LINE_BYTES) uint16_t cells[CHUNK_ROWS] = {0};
        add_cells(instruction->axis, get_planes(instruction->axis, block->index, chunk), cells);
        FOR_EACH(index, CHUNK_VECTORS) {
            LaneVector rows = {0}, *lanes = (LaneVector *)cells + index * LANE_BITS;
            FOR_EACH(bit, LANE_BITS) rows |= (LaneVector)(lanes[bit] == 0) & (uint16_t)(1 << bit);
            get_vectors(matches + chunk)[index] = (Vector)rows;
        }
    }
    select_rows(instruction, chunks, matches);
}

static void select_codes(Block *block, const Instruction *instruction, unsigned chunks) {
    const Lookup lookup = *instruction->lookup;
    Chunk posted_rows[BLOCK_CHUNKS];
    memset(posted_rows, 0, sizeof posted_rows);
    set_postings(block, &lookup, posted_rows);
    FOR_EACH_BIT(chunk, chunks) {
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector rows[STRIP_VECTORS], *posted = get_vectors(posted_rows + chunk) + first;
            const Vector *shared = get_vectors(lookup.shared_rows->chunks + chunk) + first;
            FOR_EACH(index, STRIP_VECTORS) rows[index] = posted[index] | shared[index];
            FOR_EACH_BITMAP(bitmap, &lookup, block->index % STRIPE_BLOCKS) {
                const Vector *bits = get_vectors(bitmap + chunk) + first;
                prefetch_queued_chunk(block);
                FOR_EACH(index, STRIP_VECTORS) rows[index] |= bits[index];
            }
            FOR_EACH(index, STRIP_VECTORS) rows[index] ^= -(uint64_t)lookup.is_negated;
            store_strip(instruction, chunk, first, rows);
        }
    }
}

/* Sets the ordinal in the case planes to `case_index`, for the rows of the source register. */
static void assign_case(const Instruction *instruction, unsigned chunks) {
    size_t case_index = instruction->case_index;
    FOR_EACH_BIT(chunk, chunks) {
        const Vector *rows = get_vectors(instruction->source->chunks + chunk);
        size_t plane_count = instruction->case_plane_count;
        Vector *bits = get_vectors(instruction->case_planes + chunk * plane_count);
        FOR_EACH(plane, plane_count) {
            if (case_index >> plane & 1)
                FOR_EACH(index, CHUNK_VECTORS) *bits++ |= rows[index];
            else FOR_EACH(index, CHUNK_VECTORS) *bits++ &= ~rows[index];
        }
    }
}
