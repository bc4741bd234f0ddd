/* The kernel. Each kernel_*.c defines VECTOR_BYTES and RUN_BLOCKS, and includes this file. */
#include "vector.h"

#include "zones.h"

#include "planes.h"
#include "postings.h"

#include "aggregation.h"
#include "selection.h"

/* Selects the rows that are not padding, without a branch on the exact row counts. */
static void select_all_rows(const Block *block) {
    const Program *program = block->program;
    Register *rows = &program->registers[ALL_ROWS_REGISTER];
    size_t first_chunk = block->index * BLOCK_CHUNKS;
    ShortVector lanes = {0};
    FOR_EACH(lane, VECTOR_BYTES / 2) lanes[lane] = (int16_t)lane;
    FOR_EACH(chunk, MIN(BLOCK_CHUNKS, program->scanned_chunk_count - first_chunk)) {
        uint16_t row_count = program->zones[first_chunk + chunk].row_count;
        ShortVector distances = lanes - (int16_t)(row_count / 16); /* From the partial lane. */
        int16_t partial = (int16_t)((1u << row_count % 16) - 1);
        FOR_EACH(index, CHUNK_VECTORS) {
            get_vectors(rows->chunks + chunk)[index] =
                (Vector)((distances < 0) | ((distances == 0) & partial));
            distances += VECTOR_BYTES / 2;
        }
    }
}

static void run_instruction(Block *block, const Instruction *instruction) {
    unsigned chunks = instruction->live_chunks[block->index % STRIPE_BLOCKS];
    /* Postings are read in every block. Otherwise one zone could decide on all of a block's. */
    if (chunks == 0 && instruction->opcode != SELECT_CODES) return;
    switch (instruction->opcode) {
    case SELECT_VALUES:
        if (instruction->is_decoded) select_decoded_values(block, instruction, chunks);
        else select_compared_values(block, instruction, chunks);
        break;
    case SELECT_CODES: select_codes(block, instruction, chunks); break;
    case SELECT_REGISTER: select_rows(instruction, chunks, instruction->other->chunks); break;
    case ASSIGN_CASE: assign_case(block, instruction, chunks); break;
    case AGGREGATE:
        FOR_EACH_BIT(chunk, chunks) {
            Aggregation *aggregation = instruction->aggregation;
            const Chunk *mask = instruction->source->chunks + chunk;
            if (aggregation->tallies) tally_ordinals(block, aggregation, chunk, mask);
            else if (instruction->is_decoded) tally_chunk(block, aggregation, chunk, mask);
            else count_chunk(block, aggregation, chunk, mask);
        }
    }
}

static bool run_stripe(const Program *program, size_t first_block, size_t block_count) {
    Block block = {.program = program, .index = first_block, .next_queued_block = first_block};
    block.stripe_length = MIN(STRIPE_BLOCKS, block_count - first_block);
    plan_stripe(&block);
    FOR_EACH(index, program->instruction_count) {
        const Instruction *instruction = &program->instructions[index];
        if (instruction->opcode == SELECT_CODES && !locate_codes(&block, instruction->lookup))
            return false;
    }
    for (; block.index < first_block + block.stripe_length; block.index++) {
        const BlockSource *source = program->source;
        if (source && !source->fill_block(source->state, block.index)) return false;
        /* Only the last two chunks can have padding. */
        if (block.index == first_block || block.index + 2 >= block_count) select_all_rows(&block);
        FOR_EACH(index, program->instruction_count) {
            advance_queue(&block, &program->instructions[index]);
            run_instruction(&block, &program->instructions[index]);
        }
    }
    return true;
}

bool RUN_BLOCKS(const Program *program) {
    size_t block_count = (program->scanned_chunk_count + BLOCK_CHUNKS - 1) / BLOCK_CHUNKS, first;
    while ((first = __atomic_fetch_add(program->next_block, STRIPE_BLOCKS, __ATOMIC_RELAXED)) <
           block_count)
        if (!run_stripe(program, first, block_count)) return false;
    FOR_EACH(index, program->instruction_count)
        if (program->instructions[index].opcode == AGGREGATE)
            finish_aggregation(program->instructions[index].aggregation);
    return true;
}
