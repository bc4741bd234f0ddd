/* Runs a program one block at a time, so that its intermediate bitmaps stay in the CPU's caches.
 * Each kernel_*.c compiles this for one instruction set, and defines RUN_BLOCKS as its name. */
#include "block.h"

#include "aggregation.h"
#include "selection.h"

static const uint64_t EMPTY_BITMAP[BLOCK_WORDS] __attribute__((aligned(LINE_BYTES)));

static bool has_any_row(const Block *block, const uint64_t *bitmap) {
    FOR_EACH_VECTOR(word, 0, block->line_count)
        if (has_any_bit(VECTOR_AT(bitmap + word))) return true;
    return false;
}

static bool run_instruction(const Block *block, const Instruction *instruction,
                            const uint64_t **result) {
    const Program *program = block->program;
    const uint64_t *mask = program->bitmaps[instruction->mask];
    const uint64_t *other = program->bitmaps[instruction->other];
    uint64_t *output = program->registers + instruction->destination * BLOCK_WORDS;
    *result = NULL;
    if (!mask && !(instruction->opcode == UNITE && other)) return true;
    mask = mask ? mask : EMPTY_BITMAP;
    other = other ? other : EMPTY_BITMAP;
    switch (instruction->opcode) {
    case SELECT_SEGMENTS:
        if (!select_segments(block, instruction->grouping, mask, output)) return false;
        break;
    case SELECT_PLANES:
        select_planes(block, instruction->axis, mask, output);
        break;
    case SELECT_CODES:
        if (!select_indexed(block, instruction->lookup, mask, output, false)) return false;
        break;
    case SELECT_INDEXED:
        if (!select_indexed(block, instruction->lookup, mask, output, true)) return false;
        break;
    case UNITE:
        FOR_EACH_VECTOR(word, 0, block->line_count)
            VECTOR_AT(output + word) = VECTOR_AT(mask + word) | VECTOR_AT(other + word);
        break;
    case SUBTRACT:
        FOR_EACH_VECTOR(word, 0, block->line_count)
            VECTOR_AT(output + word) = VECTOR_AT(mask + word) & ~VECTOR_AT(other + word);
        break;
    case AGGREGATE:
        return aggregate_block(block, instruction->aggregation, mask, instruction->cell);
    }
    if (has_any_row(block, output)) *result = output;
    return true;
}

static bool run_stripe(const Program *program, size_t first_block) {
    size_t stop_block = MIN(first_block + STRIPE_BLOCKS, program->block_count);
    for (size_t block_index = first_block; block_index < stop_block; block_index++) {
        size_t row_count = MIN(program->row_count - block_index * BLOCK_ROWS, BLOCK_ROWS);
        Block block = {program, block_index, row_count, (row_count + LINE_ROWS - 1) / LINE_ROWS};
        if (block_index == first_block || row_count < BLOCK_ROWS)
            FOR_EACH_VECTOR(word, 0, BLOCK_LINES)
                VECTOR_AT(program->registers + word) = get_rows_below(word, row_count);
        for (size_t index = 0; index < program->instruction_count; index++)
            if (!run_instruction(&block, &program->instructions[index],
                                 &program->bitmaps[index + 1]))
                return false;
    }
    return true;
}

bool RUN_BLOCKS(const Program *program) {
    program->bitmaps[0] = program->registers;
    while (true) {
        uint64_t first_block =
            __atomic_fetch_add(program->next_block, STRIPE_BLOCKS, __ATOMIC_RELAXED);
        if (first_block >= program->block_count) return true;
        if (!run_stripe(program, first_block)) return false;
    }
}
