/* The kernel. Each kernel_*.c defines VECTOR_BYTES and RUN_BLOCKS, and includes this file. */
#include "vector.h"

#include "planes.h"
#include "postings.h"

#include "aggregation.h"
#include "selection.h"

/* Selects the rows that are not padding, without a branch on the exact row counts. */
static void select_all_rows(const Block *block) {
    const Program *program = block->program;
    Register *rows = &program->registers[ALL_ROWS_REGISTER];
    size_t first_chunk = block->index * BLOCK_CHUNKS;
    rows->live_chunks = (1u << MIN(BLOCK_CHUNKS, program->chunk_count - first_chunk)) - 1;
    ShortVector lanes = {0};
    FOR_EACH(lane, VECTOR_BYTES / 2) lanes[lane] = (int16_t)lane;
    FOR_EACH_BIT(chunk, rows->live_chunks) {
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

/* Finds the key bits that each chunk's window shares, without a branch on the exact counts. */
static void find_zones(Block *block) {
    const Program *program = block->program;
    int16_t before = program->window_offset, after = (int16_t)(2 * CHUNK_ROWS - before);
    block->zones = program->zones + block->index * BLOCK_CHUNKS;
    FOR_EACH_BIT(chunk, program->registers[ALL_ROWS_REGISTER].live_chunks) {
        const Zone *zone = &block->zones[chunk];
        prefetch_line(zone, BLOCK_CHUNKS * sizeof *zone);
        prefetch_line(zone, BLOCK_CHUNKS * sizeof *zone + LINE_BYTES);
        uint16_t length = 0;
#pragma GCC unroll 1
        FOR_EACH(bit, SORT_KEY_BITS)
            length += (zone->rows_before[bit] >= before) & (zone->rows_after[bit] >= after);
        block->unknown_key_bits[chunk] = ((1 << SORT_KEY_BITS) - 1) >> length;
    }
}

static bool run_instruction(const Block *block, const Instruction *instruction) {
    instruction->destination->live_chunks = instruction->scope->live_chunks;
    /* Codes are read in every block. Otherwise one zone could decide on a whole block's codes. */
    if (instruction->scope->live_chunks == 0 && instruction->opcode != SELECT_CODES) return true;
    switch (instruction->opcode) {
    case SELECT_VALUES:
        if (instruction->is_decoded) select_decoded_values(block, instruction);
        else select_compared_values(block, instruction);
        break;
    case SELECT_CODES:
        if (!locate_codes(block, instruction->lookup)) return false;
        select_codes(block, instruction);
        break;
    case SELECT_REGISTER: select_rows(instruction, instruction->other->chunks); break;
    case ASSIGN_CASE: assign_case(instruction); break;
    case AGGREGATE:
        FOR_EACH_BIT(chunk, instruction->scope->live_chunks) {
            const Chunk *mask = instruction->source->chunks + chunk;
            if (instruction->is_decoded) tally_chunk(block, instruction->aggregation, chunk, mask);
            else count_chunk(block, instruction->aggregation, chunk, mask);
        }
    }
    return true;
}

bool RUN_BLOCKS(const Program *program) {
    size_t block_count = (program->chunk_count + BLOCK_CHUNKS - 1) / BLOCK_CHUNKS, first;
    while ((first = __atomic_fetch_add(program->next_block, STRIPE_BLOCKS, __ATOMIC_RELAXED)) <
           block_count) {
        Block block = {.program = program,
                       .stripe_length = MIN(STRIPE_BLOCKS, block_count - first)};
        for (block.index = first; block.index < first + block.stripe_length; block.index++) {
            select_all_rows(&block);
            find_zones(&block);
            FOR_EACH(index, program->instruction_count)
                if (!run_instruction(&block, &program->instructions[index])) return false;
        }
    }
    FOR_EACH(index, program->instruction_count)
        if (program->instructions[index].opcode == AGGREGATE)
            finish_aggregation(program->instructions[index].aggregation);
    return true;
}
