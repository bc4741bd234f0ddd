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

static void select_rows(const Instruction *instruction, const Chunk *rows) {
    FOR_EACH_BIT(chunk, instruction->scope->live_chunks)
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS)
            store_strip(instruction, chunk, first, get_vectors(rows + chunk) + first);
}

/* The axis's intervals alternate between cell 0 and NO_CELL. */
static void select_compared_values(const Block *block, const Instruction *instruction) {
    const Axis axis = *instruction->axis;
    FOR_EACH_BIT(chunk, instruction->scope->live_chunks) {
        Span span = get_span(block, &axis, chunk, false);
        bool is_first_selected = axis.cells[span.first_interval] == 0;
        if (span.first_interval == span.last_interval && instruction->can_prune) {
            instruction->destination->live_chunks ^= !is_first_selected << chunk;
            if (!is_first_selected || instruction->source == instruction->destination) continue;
        }
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector matches[STRIP_VECTORS], rows[STRIP_VECTORS];
            FOR_EACH(index, STRIP_VECTORS)
                matches[index] = (Vector){0} - (uint64_t)is_first_selected;
            for (size_t interval = span.first_interval; interval++ < span.last_interval;) {
                compare_strip(span.planes, span.plane_count, axis.starts[interval], first, rows);
                FOR_EACH(index, STRIP_VECTORS) matches[index] ^= rows[index];
            }
            store_strip(instruction, chunk, first, matches);
        }
    }
}

static void select_decoded_values(const Block *block, const Instruction *instruction) {
    Chunk matches[BLOCK_CHUNKS];
    FOR_EACH_BIT(chunk, instruction->scope->live_chunks) {
        uint16_t cells[CHUNK_ROWS] = {0};
        uint64_t flags[CHUNK_BYTES];
        add_cells(instruction->axis, get_span(block, instruction->axis, chunk, true).planes, cells);
        FOR_EACH(row, CHUNK_ROWS) ((uint8_t *)flags)[row] = cells[row] == 0;
        /* The product gathers the low bits of eight bytes in its top byte. */
        FOR_EACH(index, CHUNK_BYTES)
            matches[chunk].bytes[index] = flags[index] * 0x0102040810204080 >> 56;
    }
    select_rows(instruction, matches);
}

static void select_codes(const Block *block, const Instruction *instruction) {
    const Lookup lookup = *instruction->lookup;
    Chunk posted_rows[BLOCK_CHUNKS];
    memset(posted_rows, 0, sizeof posted_rows);
    set_code_rows(block, &lookup, posted_rows);
    FOR_EACH_BIT(chunk, instruction->scope->live_chunks) {
        for (size_t first = 0; first < CHUNK_VECTORS; first += STRIP_VECTORS) {
            Vector rows[STRIP_VECTORS], *posted = get_vectors(posted_rows + chunk) + first;
            const Vector *shared = get_vectors(lookup.shared_rows->chunks + chunk) + first;
            FOR_EACH(index, STRIP_VECTORS) rows[index] = posted[index] | shared[index];
            FOR_EACH(index, STRIP_VECTORS) rows[index] ^= -(uint64_t)lookup.is_negated;
            store_strip(instruction, chunk, first, rows);
        }
    }
}

/* Sets the ordinal in the case planes to `case_index`, for the rows of the source register. */
static void assign_case(const Instruction *instruction) {
    size_t case_index = instruction->case_index;
    FOR_EACH_BIT(chunk, instruction->scope->live_chunks) {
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
