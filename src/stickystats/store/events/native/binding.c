/* Finds a program's codes in the dictionary, and their runs. The time of both depends on the store,
 * so they are short tasks within the padding, as the blocks are.
 *
 * The threads share the results. A search or a listing per thread would multiply the time that one
 * patient's codes add. */
#include <stdlib.h>

#include "../../scan/native/vocabulary.c"
#include "evaluation.h"

#define TASK_KEY_COUNT 512
#define MIN_SLICE_LENGTH 32768 /* In runs per group. The greatest is twice that. */

static size_t count_key_chunks(const Search *search) {
    return (search->lookup.key_count + TASK_KEY_COUNT - 1) / TASK_KEY_COUNT;
}

size_t count_search_tasks(const Machine *machine) {
    size_t count = 0;
    FOR_EACH(index, machine->search_count) count += count_key_chunks(machine->searches + index);
    return count;
}

bool run_search_task(Machine *machine, size_t task) {
    const Search *search = machine->searches;
    while (task >= count_key_chunks(search)) task -= count_key_chunks(search++);
    size_t first = task * TASK_KEY_COUNT;
    Lookup lookup = search->lookup;
    lookup.keys += first, lookup.ids += first;
    lookup.key_count = MIN(lookup.key_count - first, TASK_KEY_COUNT);
    Program program = {machine->context.mapping, machine->context.mapping_size_bytes,
                       .shift = search->shift};
    if (!find_keys(&program, &lookup)) return false;
    FOR_EACH(index, lookup.key_count) {
        if (machine->value_bytes == 4) ((uint32_t *)search->values)[first + index] = lookup.ids[index];
        else ((uint64_t *)search->values)[first + index] = lookup.ids[index];
    }
    return true;
}

static size_t count_ranges(const Scan *scan) {
    return !scan->runs ? 0 : scan->search ? scan->search->key_count / 2 : 1;
}

/* Returns the first run at or after a bound. Ordinal 0 is null. */
static size_t get_run_bound(const Machine *machine, const Scan *scan, size_t index) {
    size_t last = machine->code_count + 1;
    return scan->code_starts[scan->search ? MIN(scan->search->ids[index] + (size_t)1, last)
                                          : index * last];
}

/* Returns the number of all scans' runs, or SIZE_MAX for a damaged store. */
static size_t count_runs(const Machine *machine) {
    size_t count = 0;
    FOR_EACH(index, machine->domain_count) {
        const Scan *scan = &machine->domains[index].scan;
        FOR_EACH(range, count_ranges(scan)) {
            size_t start = get_run_bound(machine, scan, 2 * range);
            size_t stop = get_run_bound(machine, scan, 2 * range + 1);
            if (start > stop || stop > scan->run_count) return SIZE_MAX;
            count += stop - start;
        }
    }
    return count;
}

/* Appends slices that have `length` runs each, where a range counts as `range_weight` runs. The
 * first is shorter at random, so the expected number of slices is linear in the runs. */
static void slice_runs(Machine *machine, Listing *listing, size_t domain, size_t length,
                       size_t range_weight) {
    const Scan *scan = &machine->domains[domain].scan;
    RunSlice slice = {.domain = domain};
    size_t capacity = 1 + (sample_below(&machine->padding, 1 << 16) * length >> 16);
    FOR_EACH(range, count_ranges(scan)) {
        size_t start = get_run_bound(machine, scan, 2 * range);
        size_t stop = get_run_bound(machine, scan, 2 * range + 1);
        slice.stop_range = range + 1;
        while (stop - start >= capacity) {
            slice.stop = start += capacity;
            listing->slices[listing->slice_count++] = slice;
            slice.first_range = range, slice.start = start, capacity = length;
        }
        capacity -= MIN(capacity, stop - start + range_weight);
    }
    slice.stop = scan->run_count;
    listing->slices[listing->slice_count++] = slice;
}

bool plan_listing(Machine *machine, Listing *listing) {
    size_t run_count = count_runs(machine), block_count = MAX(machine->block_count, 1);
    if (run_count == SIZE_MAX) return false;
    /* The rows are in a random order, so all blocks have about as many runs. */
    size_t group_length = block_count * listing->max_run_count / MAX(run_count, 1);
    listing->group_length = MAX(MIN(group_length, block_count), 1);
    size_t group_count = (machine->block_count + listing->group_length - 1) / listing->group_length;
    size_t range_weight = MAX(group_count, 1), weight = run_count;
    size_t length = (MIN_SLICE_LENGTH + sample_below(&machine->padding, MIN_SLICE_LENGTH));
    length *= range_weight;
    FOR_EACH(index, machine->domain_count)
        weight += range_weight * count_ranges(&machine->domains[index].scan);
    listing->slices = calloc(weight / length + 2 * machine->domain_count, sizeof(RunSlice));
    if ((machine->is_out_of_memory = !listing->slices)) return false;
    FOR_EACH(index, machine->domain_count)
        if (machine->domains[index].scan.runs)
            slice_runs(machine, listing, index, length, range_weight);
    listing->groups = calloc(group_count + 1, sizeof(BlockGroup));
    listing->lists = calloc(group_count * listing->slice_count + 1, sizeof(uint32_t *));
    if ((machine->is_out_of_memory = !listing->groups || !listing->lists)) return false;
    FOR_EACH(group, listing->group_count = group_count)
        listing->groups[group].lists = listing->lists + group * listing->slice_count;
    return true;
}

/* Returns the first of one code's runs [start, stop) whose block is at least `block`. */
static size_t find_block(const Scan *scan, size_t start, size_t stop, size_t block) {
    for (size_t length = stop - start; length; length /= 2)
        start += (length - length / 2) & expand_flag(scan->runs[start + length / 2].block < block);
    return start;
}

/* One pass of a counting sort by block, over the slice's runs in [first_block, stop_block). It
 * counts them in `starts` while `run_indexes` is NULL, and otherwise stores their indexes. */
static bool visit_runs(const Machine *machine, RunSlice slice, size_t first_block,
                       size_t stop_block, uint32_t *starts, uint32_t *run_indexes) {
    const Scan *scan = &machine->domains[slice.domain].scan;
    bool has_all_blocks = stop_block - first_block == machine->block_count;
    for (size_t range = slice.stop_range; range-- > slice.first_range;) {
        size_t low = MAX(get_run_bound(machine, scan, 2 * range), slice.start);
        size_t high = MIN(get_run_bound(machine, scan, 2 * range + 1), slice.stop);
        while (high > low) {
            size_t start = low, stop = high;
            if (!has_all_blocks) { /* The runs of the last code. */
                size_t code = MIN(scan->runs[stop - 1].code, machine->code_count);
                if ((start = MAX(scan->code_starts[code], low)) >= stop) return false;
            }
            high = start;
            if (!has_all_blocks) {
                start = find_block(scan, start, stop, first_block);
                stop = find_block(scan, start, MIN(stop, start + stop_block - first_block),
                                  stop_block);
            }
            for (size_t index = stop; index-- > start;) {
                size_t position = scan->runs[index].block - first_block;
                if (position >= stop_block - first_block) return false;
                if (run_indexes) run_indexes[--starts[position]] = (uint32_t)index;
                else if (++starts[position] == UINT32_MAX) return false;
            }
        }
    }
    return true;
}

bool list_runs(Machine *machine, const Listing *listing, size_t group, size_t slice) {
    size_t length = listing->group_length, first_block = group * length, run_count = 0;
    size_t stop_block = MIN(first_block + length, machine->block_count);
    uint32_t **list = listing->groups[group].lists + slice;
    uint32_t *starts = *list = calloc(length + 1, sizeof *starts);
    if ((machine->is_out_of_memory = !starts) ||
        !visit_runs(machine, listing->slices[slice], first_block, stop_block, starts, NULL))
        return false;
    FOR_EACH(position, length + 1) {
        if ((run_count += starts[position]) > UINT32_MAX) return false;
        starts[position] = (uint32_t)run_count;
    }
    starts = realloc(starts, (length + 1 + run_count) * sizeof *starts);
    if ((machine->is_out_of_memory = !starts)) return false;
    *list = starts;
    return visit_runs(machine, listing->slices[slice], first_block, stop_block, starts,
                      starts + length + 1);
}

static bool reserve_runs(Scan *scan, size_t run_count) {
    if (scan->run_indexes && run_count <= scan->run_capacity) return true;
    size_t capacity = run_count + run_count / 8;
    free(scan->run_indexes);
    if (!(scan->run_indexes = calloc(capacity + 1, sizeof(uint32_t) + 2 * sizeof(Run))))
        return false;
    scan->batch_runs = (Run *)(scan->run_indexes + capacity);
    scan->previous_runs = scan->batch_runs + (scan->run_capacity = capacity);
    return true;
}

bool gather_runs(Machine *machine, const Listing *listing, size_t block) {
    size_t length = listing->group_length, position = block % length;
    uint32_t **lists = listing->groups[block / length].lists;
    for (size_t slice = 0, stop = 0; slice < listing->slice_count;) {
        size_t domain = listing->slices[slice].domain, count = 0;
        for (; stop < listing->slice_count && listing->slices[stop].domain == domain; stop++) {
            __builtin_prefetch(lists[stop] + length + 1 + lists[stop][position]);
            count += lists[stop][position + 1] - lists[stop][position];
        }
        Scan *scan = &machine->domains[domain].scan;
        if ((machine->is_out_of_memory = !reserve_runs(scan, count))) return false;
        for (scan->block_run_count = 0; slice < stop; slice++) {
            const uint32_t *starts = lists[slice];
            count = starts[position + 1] - starts[position];
            memcpy(scan->run_indexes + scan->block_run_count, starts + length + 1 + starts[position],
                   count * sizeof *starts);
            scan->block_run_count += count;
        }
    }
    return true;
}

void release_group(const Listing *listing, size_t group) {
    uint32_t **lists = listing->groups[group].lists;
    FOR_EACH(slice, listing->slice_count) free(lists[slice]), lists[slice] = NULL;
}

void release_listing(Listing *listing) {
    FOR_EACH(group, listing->group_count) release_group(listing, group);
    free(listing->slices), free(listing->groups), free(listing->lists);
    *listing = (Listing){0};
}

void release_runs(Machine *machine) {
    FOR_EACH(index, machine->domain_count) {
        free(machine->domains[index].scan.run_indexes);
        machine->domains[index].scan.run_indexes = NULL;
    }
}
