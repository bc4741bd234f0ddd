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

/* Returns the index of the first run at or after a bound. Ordinal 0 is null. */
static size_t get_run_bound(const Machine *machine, const Scan *scan, size_t index) {
    size_t last = machine->code_count + 1;
    return scan->code_starts[scan->search ? MIN(scan->search->ids[index] + (size_t)1, last)
                                          : index * last];
}

#define FOR_EACH_RANGE(start, stop)                                              \
    for (size_t pair = scan->search ? scan->search->key_count / 2 : 1, start, stop; \
         pair-- && (start = get_run_bound(machine, scan, 2 * pair),              \
                   stop = get_run_bound(machine, scan, 2 * pair + 1), true);)

/* Groups the indexes of the scan's runs by block, with a counting sort. */
static bool select_runs(Machine *machine, Scan *scan) {
    size_t block_count = machine->block_count, run_count = 0, max_run_count = 0;
    uint32_t *starts = scan->block_starts;
    FOR_EACH_RANGE(start, stop) {
        if (start > stop || stop > scan->run_count || (run_count += stop - start) > UINT32_MAX)
            return false;
        for (size_t index = start; index < stop; index++) {
            if (scan->runs[index].block >= block_count) return false;
            starts[scan->runs[index].block]++;
        }
    }
    FOR_EACH(block, block_count) {
        max_run_count = MAX(max_run_count, starts[block]);
        starts[block] += block ? starts[block - 1] : 0;
    }
    starts[block_count] = (uint32_t)run_count;
    scan->run_indexes = calloc(1, 4 * run_count + 2 * max_run_count * sizeof(Run) + 1);
    if ((machine->is_out_of_memory = !scan->run_indexes)) return false;
    scan->batch_runs = (Run *)(scan->run_indexes + run_count);
    scan->previous_runs = scan->batch_runs + max_run_count;
    FOR_EACH_RANGE(start, stop)
        for (size_t index = stop; index-- > start;)
            scan->run_indexes[--starts[scan->runs[index].block]] = (uint32_t)index;
    return true;
}

bool bind_codes(Machine *machine) {
    FOR_EACH(index, machine->search_count)
        if (!run_search(machine, machine->searches + index)) return false;
    FOR_EACH(index, machine->domain_count) {
        Scan *scan = &machine->domains[index].scan;
        if (scan->runs && !select_runs(machine, scan)) return false;
    }
    return true;
}

void release_runs(Machine *machine) {
    FOR_EACH(index, machine->domain_count) free(machine->domains[index].scan.run_indexes);
}
