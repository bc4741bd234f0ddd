/* Planning a stripe: the chunks that each instruction computes, and the planes that it reads. Only
 * this file reads the zones. It reads no row, so no decision depends on which rows match. */

#define PREFETCH_QUEUE_LENGTH 1024
/* One block of a batch reads more than the L2 cache holds. See journal/scan-batches.md. */
#define PREFETCH_WINDOW_CHUNKS 128

#define FOR_EACH_BITMAP(bitmap, lookup, block_index)                                           \
    for (const Bitmaps *range = (lookup)->bitmap_ranges + (block_index) * (lookup)->key_count / 2, \
                       *stop = range + (lookup)->bitmap_range_counts[block_index];             \
         range < stop; range++)                                                                \
        for (const Chunk *bitmap = range->first; bitmap < range->stop; bitmap += BLOCK_CHUNKS)

typedef struct {
    const Program *program;
    size_t index;
    size_t stripe_length; /* In blocks. */
    size_t next_queued_block, next_queued_instruction, queued_instruction_count;
    /* A ring of the chunks that the next instructions read. Loops that need no memory bandwidth
     * prefetch them. */
    size_t queued_count, prefetched_count, read_count;
    const Chunk *queue[PREFETCH_QUEUE_LENGTH];
} Block;

INLINE void queue_chunk(Block *block, const Chunk *chunk) {
    if (block->queued_count - block->prefetched_count < PREFETCH_QUEUE_LENGTH)
        block->queue[block->queued_count++ % PREFETCH_QUEUE_LENGTH] = chunk;
}

INLINE void prefetch_queued_chunk(Block *block) {
    if (block->prefetched_count == block->queued_count) return;
    const Chunk *chunk = block->queue[block->prefetched_count++ % PREFETCH_QUEUE_LENGTH];
    FOR_EACH(line, CHUNK_BYTES / LINE_BYTES) prefetch_line(chunk, line * LINE_BYTES);
}

INLINE const Chunk *get_planes(const Axis *axis, size_t block_index, size_t chunk) {
    return axis->planes + block_index * axis->block_stride + chunk * axis->plane_count;
}

INLINE Span get_span(const Axis *axis, size_t block_index, size_t chunk) {
    if (!axis->spans) return (Span){0, axis->interval_count - 1, axis->plane_count};
    return axis->spans[block_index % STRIPE_BLOCKS * BLOCK_CHUNKS + chunk];
}

typedef struct {
    const Zone *zones;
    uint16_t unknown_key_bits[STRIPE_CHUNKS];
} StripeZones;

/* Returns the key bits that the chunk's window does not share. No branch depends on its counts. */
INLINE uint16_t get_unknown_key_bits(const Zone *zone, int16_t window_offset) {
    int16_t length = 0, stop_offset = (int16_t)(2 * CHUNK_ROWS - window_offset);
#pragma GCC unroll 1 /* The unrolled loop would not be vectorized. */
    FOR_EACH(bit, SORT_KEY_BITS)
        length +=
            (zone->rows_before[bit] >= window_offset) & (zone->rows_after[bit] >= stop_offset);
    return ((1 << SORT_KEY_BITS) - 1) >> length;
}

INLINE uint32_t find_interval(const Axis *axis, uint64_t ordinal) {
    size_t first = 0;
    for (size_t length = axis->interval_count; length > 1; length -= length / 2)
        first += length / 2 & expand_flag(axis->starts[first + length / 2] <= ordinal);
    return (uint32_t)first;
}

static void find_spans(const StripeZones *stripe, const uint16_t *live_chunks, const Axis axis) {
    for (size_t block = 0; axis.spans && block < STRIPE_BLOCKS; block++) {
        FOR_EACH_BIT(bit, live_chunks[block]) {
            size_t chunk = block * BLOCK_CHUNKS + bit;
            int unknown_count = __builtin_popcount(axis.key_mask & stripe->unknown_key_bits[chunk]);
            int known_count = __builtin_popcount(axis.key_mask) - unknown_count;
            uint32_t plane_count = axis.plane_count - known_count;
            uint64_t high_bits = stripe->zones[chunk].high_bits[axis.sort_column] >> unknown_count;
            high_bits &= (1u << known_count) - 1;
            axis.spans[chunk] = (Span){find_interval(&axis, high_bits << plane_count),
                                       find_interval(&axis, ((high_bits + 1) << plane_count) - 1),
                                       plane_count};
        }
    }
}

/* An intersection excludes the chunks whose zone is outside its values, and need not compute in
 * place those whose zone is inside them. */
static void prune_chunks(Instruction *instruction) {
    const Axis *axis = instruction->axis;
    FOR_EACH(block, STRIPE_BLOCKS) {
        unsigned constant_chunks = 0, unselected_chunks = 0;
        FOR_EACH_BIT(chunk, instruction->live_chunks[block]) {
            Span span = get_span(axis, block, chunk);
            constant_chunks |= (span.first_interval == span.last_interval) << chunk;
            unselected_chunks |= (axis->cells[span.first_interval] != 0) << chunk;
        }
        unsigned excluded_chunks = constant_chunks & unselected_chunks;
        bool is_in_place = instruction->source == instruction->destination;
        instruction->destination->live_chunks[block] &= ~excluded_chunks;
        instruction->live_chunks[block] &= ~(is_in_place ? constant_chunks : excluded_chunks);
    }
}

/* `block` is the stripe's first. */
static void plan_stripe(const Block *block) {
    const Program *program = block->program;
    StripeZones stripe = {.zones = program->zones + block->index * BLOCK_CHUNKS};
    uint16_t *all_chunks = program->registers[ALL_ROWS_REGISTER].live_chunks;
    FOR_EACH(index, STRIPE_BLOCKS) all_chunks[index] = 0;
    size_t remaining_count = program->scanned_chunk_count - block->index * BLOCK_CHUNKS;
    FOR_EACH(chunk, MIN(remaining_count, STRIPE_CHUNKS)) {
        all_chunks[chunk / BLOCK_CHUNKS] |= 1 << chunk % BLOCK_CHUNKS;
        stripe.unknown_key_bits[chunk] =
            get_unknown_key_bits(&stripe.zones[chunk], program->window_offset);
    }
    FOR_EACH(index, program->instruction_count) {
        Instruction *instruction = &program->instructions[index];
        uint16_t *live_chunks = instruction->live_chunks;
        memcpy(live_chunks, instruction->scope->live_chunks, sizeof instruction->live_chunks);
        memcpy(instruction->destination->live_chunks, live_chunks, sizeof instruction->live_chunks);
        if (instruction->opcode == SELECT_VALUES && instruction->axis->spans) {
            find_spans(&stripe, live_chunks, *instruction->axis);
            if (instruction->can_prune) prune_chunks(instruction);
        } else if (instruction->opcode == AGGREGATE) {
            const Aggregation *aggregation = instruction->aggregation;
            FOR_EACH(axis, aggregation->axis_count)
                find_spans(&stripe, live_chunks, aggregation->axes[axis]);
            find_spans(&stripe, live_chunks, aggregation->measure);
        }
    }
}

static void queue_planes(Block *block, const Axis *axis, unsigned chunks, bool is_whole) {
    if (axis->block_stride == 0) return;
    FOR_EACH_BIT(chunk, chunks) {
        Span span = get_span(axis, block->next_queued_block, chunk);
        if (!is_whole && span.first_interval == span.last_interval) continue;
        size_t stop = is_whole ? axis->plane_count : span.plane_count;
        for (size_t plane = axis->first_plane; plane < stop; plane++)
            queue_chunk(block, get_planes(axis, block->next_queued_block, chunk) + plane);
    }
}

static void queue_next_instruction(Block *block) {
    Instruction *instruction = &block->program->instructions[block->next_queued_instruction];
    size_t block_index = block->next_queued_block % STRIPE_BLOCKS;
    unsigned chunks = instruction->live_chunks[block_index];
    if (instruction->opcode == SELECT_VALUES) {
        queue_planes(block, instruction->axis, chunks, false);
    } else if (instruction->opcode == AGGREGATE) {
        const Aggregation *aggregation = instruction->aggregation;
        FOR_EACH(axis, aggregation->axis_count)
            queue_planes(block, &aggregation->axes[axis], chunks, false);
        queue_planes(block, &aggregation->measure, chunks, true);
    } else if (instruction->opcode == SELECT_CODES) {
        FOR_EACH_BITMAP(bitmap, instruction->lookup, block_index)
            FOR_EACH_BIT(chunk, chunks) queue_chunk(block, bitmap + chunk);
    }
    instruction->queue_stop = block->queued_count;
    block->queued_instruction_count++;
    if (++block->next_queued_instruction == block->program->instruction_count)
        block->next_queued_instruction = 0, block->next_queued_block++;
}

/* Queues what the instructions after `current` read, at most up to its own next execution. */
static void advance_queue(Block *block, const Instruction *current) {
    if (block->queued_instruction_count == 0) queue_next_instruction(block);
    block->queued_instruction_count--;
    /* The earlier instructions have read their chunks. */
    if (block->prefetched_count < block->read_count) block->prefetched_count = block->read_count;
    block->read_count = current->queue_stop;
    size_t stop_block = block->index - block->index % STRIPE_BLOCKS + block->stripe_length;
    while (block->queued_count - block->read_count < PREFETCH_WINDOW_CHUNKS &&
           block->queued_instruction_count < block->program->instruction_count &&
           block->next_queued_block < stop_block)
        queue_next_instruction(block);
}
