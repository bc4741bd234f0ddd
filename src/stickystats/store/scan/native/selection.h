/* The instructions that compute sets of rows. */

/* Combines `rows` with the source register, from vector `first` of a chunk. */
INLINE void store_strip(const Instruction *instruction, size_t chunk, size_t first,
                        const Vector *rows) {
    const Vector *source = get_vectors(instruction->source->chunks + chunk) + first;
    Vector *destination = get_vectors(instruction->destination->chunks + chunk) + first;
    if (instruction->is_union) {
        __asm__("" : "+r"(source)); /* Hoisting both branches' loads would spill registers. */
        FOR_EACH(index, STRIP_VECTORS) destination[index] = source[index] | rows[index];
    } else FOR_EACH(index, STRIP_VECTORS) destination[index] = source[index] & rows[index];
}

static void select_rows(const Instruction *instruction, unsigned chunks, const Chunk *rows) {
    FOR_EACH_BIT(chunk, chunks)
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS)
            store_strip(instruction, chunk, first, get_vectors(rows + chunk) + first);
}

/* The axis's intervals alternate between cell 0 and NO_CELL. */
NOINLINE void select_compared_values(Block *block, const Instruction *instruction,
                                     unsigned chunks) {
    const Axis axis = *instruction->axis;
    FOR_EACH_BIT(chunk, chunks) {
        Span span = get_span(&axis, block->index, chunk);
        const Chunk *planes = get_planes(&axis, block->index, chunk);
        const Chunk *first_rows = axis.cells[span.first_interval] == 0 ? &all_rows : &no_rows;
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector rows[STRIP_VECTORS], buffer[STRIP_VECTORS], *matches = get_vectors(first_rows);
            if (span.first_interval == span.last_interval)
                store_strip(instruction, chunk, first, matches);
            for (size_t interval = span.first_interval; interval++ < span.last_interval;) {
                prefetch_queued_chunk(block);
                prefetch_queued_chunk(block);
                compare_strip(planes, span.plane_count, axis.starts[interval], first, rows);
                FOR_EACH(index, STRIP_VECTORS) rows[index] ^= matches[index];
                matches = buffer;
                if (interval == span.last_interval) store_strip(instruction, chunk, first, rows);
                else FOR_EACH(index, STRIP_VECTORS) buffer[index] = rows[index];
            }
        }
    }
}

NOINLINE void select_decoded_values(Block *block, const Instruction *instruction, unsigned chunks) {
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

NOINLINE void select_codes(Block *block, const Instruction *instruction, unsigned chunks) {
    const Lookup lookup = *instruction->lookup;
    Chunk posted_rows[BLOCK_CHUNKS];
    if (lookup.shared_rows == &block->program->registers[NO_ROWS_REGISTER])
        memset(posted_rows, 0, sizeof posted_rows);
    else memcpy(posted_rows, lookup.shared_rows->chunks, sizeof posted_rows);
    set_postings(block, &lookup, posted_rows);
    const Vector *ones = get_vectors(&all_rows);
    __asm__("" : "+r"(ones)); /* No register is free for the constant. */
    FOR_EACH_BIT(chunk, chunks) {
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector rows[STRIP_VECTORS], *posted = get_vectors(posted_rows + chunk) + first;
            FOR_EACH(index, STRIP_VECTORS) rows[index] = posted[index];
            FOR_EACH_BITMAP(bitmap, &lookup, block->index % STRIPE_BLOCKS) {
                const Vector *bits = get_vectors(bitmap + chunk) + first;
                prefetch_queued_chunk(block);
                FOR_EACH(index, STRIP_VECTORS) rows[index] |= bits[index];
            }
            if (lookup.is_negated) FOR_EACH(index, STRIP_VECTORS) rows[index] ^= ones[index];
            store_strip(instruction, chunk, first, rows);
        }
    }
}

/* Sets the ordinal in the case planes to `case_index`, for the rows of the source register. */
static void assign_case(const Block *block, const Instruction *instruction, unsigned chunks) {
    size_t case_index = instruction->case_index;
    Chunk *planes = instruction->case_planes + block->index * instruction->case_block_stride;
    FOR_EACH_BIT(chunk, chunks) {
        const Vector *rows = get_vectors(instruction->source->chunks + chunk);
        size_t plane_count = instruction->case_plane_count;
        Vector *bits = get_vectors(planes + chunk * plane_count);
        FOR_EACH(plane, plane_count) {
            if (case_index >> plane & 1)
                FOR_EACH(index, CHUNK_VECTORS) *bits++ |= rows[index];
            else FOR_EACH(index, CHUNK_VECTORS) *bits++ &= ~rows[index];
        }
    }
}
