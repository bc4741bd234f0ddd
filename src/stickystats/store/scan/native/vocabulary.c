/* Searches a vocabulary in the mapping. One patient can add a code to it, so the instructions that
 * a search executes depend on the key's length alone: not on any code, nor on their number.
 *
 * That code also shifts the later ids. In a fixed search tree, that would decide how much of their
 * paths two keys share, and so their cache misses. So each scan shifts its tree at random. */
#include <string.h>

#include "program.h"

/* Reads as many words at `code` as the key has. */
static inline bool is_code_below(const uint8_t *code, uint64_t size_bytes, Key key) {
    bool is_below = size_bytes < key.size_bytes;
    for (size_t index = (key.size_bytes + 7) / 8; index--;) {
        uint64_t word;
        memcpy(&word, code + 8 * index, 8);
        uint64_t last_mask = ~(UINT64_MAX >> size_bytes % 8 * 8);
        word = __builtin_bswap64(word) & (expand_flag(index < size_bytes / 8) |
                                          (expand_flag(index == size_bytes / 8) & last_mask));
        is_below = (word < key.words[index]) | ((word == key.words[index]) & is_below);
    }
    return is_below;
}

bool find_keys(const Program *program, const Lookup *lookup) {
    size_t code_count = lookup->code_count, limit = program->mapping_size_bytes;
    memset(lookup->ids, 0, lookup->key_count * sizeof *lookup->ids);
    /* The search treats the vocabulary as if this many lower codes preceded it. */
    uint32_t shift = program->shift / LINE_BYTES & INT32_MAX;
    /* The keys are the inner loop, so that their loads overlap. */
    for (uint32_t step = UINT32_C(1) << 31; step; step /= 2) {
        for (size_t index = 0; index < lookup->key_count; index++) {
            Key key = lookup->keys[index];
            uint64_t position = lookup->ids[index] + step - 1, id = position - shift;
            uint64_t exists = expand_flag(id < code_count);
            const uint64_t *offsets = lookup->text_offsets + (id & exists);
            if (offsets[0] > limit || key.size_bytes + 8 > limit - offsets[0]) return false;
            const uint8_t *code = program->mapping + offsets[0];
            prefetch_shifted_lines(program, offsets, 2 * sizeof *offsets);
            prefetch_shifted_lines(program, code, (key.size_bytes | 7) + 1);
            bool is_below = is_code_below(code, offsets[1] - offsets[0], key);
            lookup->ids[index] +=
                step & (expand_flag(position < shift) | (exists & expand_flag(is_below)));
        }
    }
    for (size_t index = 0; index < lookup->key_count; index++) lookup->ids[index] -= shift;
    return true;
}
