/* Finds a program's codes in the dictionary, and their runs. The time of both depends on the store,
 * so they run within the padding, as the kernels do. */
#include <stdlib.h>

#include "../../scan/native/vocabulary.c"
#include "machine.h"

static bool run_search(Machine *machine, Search *search) {
    Program program = {machine->context.mapping, machine->context.mapping_size_bytes,
                       .shift = search->shift};
    if (!find_keys(&program, &search->lookup)) return false;
    FOR_EACH(index, search->lookup.key_count) {
        uint32_t id = search->lookup.ids[index];
        if (machine->value_bytes == 4) ((uint32_t *)search->values)[index] = id;
        else ((uint64_t *)search->values)[index] = id;
    }
    return true;
}

/* Returns the first ordinal at or after a bound. Ordinal 0 is null. */
static size_t get_ordinal_bound(const Machine *machine, const Scan *scan, size_t index) {
    size_t last = machine->code_count + 1;
    return scan->search ? MIN(scan->search->ids[index] + (size_t)1, last) : index * last;
}

/* Each range of the scan's ordinals, in descending order. */
#define FOR_EACH_RANGE(low, high)                                                 \
    for (size_t pair = scan->search ? scan->search->key_count / 2 : 1, low, high; \
         pair-- && (low = get_ordinal_bound(machine, scan, 2 * pair),             \
                   high = get_ordinal_bound(machine, scan, 2 * pair + 1), true);)

/* Returns the first of one code's runs [start, stop) whose block is at least `block`. */
static size_t find_block(const Scan *scan, size_t start, size_t stop, size_t block) {
    for (size_t length = stop - start; length; length /= 2)
        start += (length - length / 2) & expand_flag(scan->runs[start + length / 2].block < block);
    return start;
}

/* One pass of a counting sort by block, over the scan's runs in [first_block, stop_block). It counts
 * them in `block_starts` while `run_indexes` is NULL, and otherwise stores their indexes. */
static bool visit_runs(const Machine *machine, Scan *scan, size_t first_block, size_t stop_block) {
    bool has_all_blocks = stop_block - first_block == machine->block_count;
    uint32_t *starts = scan->block_starts, *run_indexes = scan->run_indexes;
    FOR_EACH_RANGE(low, high) {
        while (high > low) {
            size_t stop = scan->code_starts[high];
            size_t start = scan->code_starts[high = has_all_blocks ? low : high - 1];
            if (start > stop || stop > scan->run_count) return false;
            if (!has_all_blocks) {
                start = find_block(scan, start, stop, first_block);
                stop = find_block(scan, start, MIN(stop, start + stop_block - first_block),
                                  stop_block);
            }
            for (size_t index = stop; index-- > start;) {
                size_t block = scan->runs[index].block;
                if (block < first_block || block >= stop_block) return false;
                if (run_indexes) run_indexes[--starts[block]] = (uint32_t)index;
                else if (++starts[block] == UINT32_MAX) return false;
            }
        }
    }
    return true;
}

static bool select_runs(Machine *machine, Scan *scan, size_t first_block, size_t stop_block) {
    size_t run_count = 0, max_run_count = 0;
    uint32_t *starts = scan->block_starts;
    starts[first_block] = 0; /* It has the end of the previous blocks' runs. */
    if (!visit_runs(machine, scan, first_block, stop_block)) return false;
    for (size_t block = first_block; block < stop_block; block++) {
        max_run_count = MAX(max_run_count, starts[block]);
        if ((run_count += starts[block]) > UINT32_MAX) return false;
        starts[block] = (uint32_t)run_count;
    }
    starts[stop_block] = (uint32_t)run_count;
    scan->run_indexes = calloc(1, 4 * run_count + 2 * max_run_count * sizeof(Run) + 1);
    if ((machine->is_out_of_memory = !scan->run_indexes)) return false;
    scan->batch_runs = (Run *)(scan->run_indexes + run_count);
    scan->previous_runs = scan->batch_runs + max_run_count;
    return visit_runs(machine, scan, first_block, stop_block);
}

bool bind_codes(Machine *machine, size_t max_run_count) {
    FOR_EACH(index, machine->search_count)
        if (is_stop_requested(&machine->context) || !run_search(machine, machine->searches + index))
            return false;
    size_t run_count = 0;
    FOR_EACH(index, machine->domain_count) {
        const Scan *scan = &machine->domains[index].scan;
        if (!scan->runs) continue;
        FOR_EACH_RANGE(low, high) run_count += scan->code_starts[high] - scan->code_starts[low];
    }
    /* The rows are in a random order, so all blocks have about as many runs. */
    machine->listed_block_count = MAX(machine->block_count * max_run_count / MAX(run_count, 1), 1);
    return true;
}

bool list_runs(Machine *machine, size_t first_block) {
    size_t stop_block = MIN(first_block + machine->listed_block_count, machine->block_count);
    release_runs(machine);
    FOR_EACH(index, machine->domain_count) {
        Scan *scan = &machine->domains[index].scan;
        if (is_stop_requested(&machine->context)) return false;
        if (scan->runs && !select_runs(machine, scan, first_block, stop_block)) return false;
    }
    return true;
}

void release_runs(Machine *machine) {
    FOR_EACH(index, machine->domain_count) {
        free(machine->domains[index].scan.run_indexes);
        machine->domains[index].scan.run_indexes = NULL;
    }
}
