/* Runs a scheduled program on batches of patients. */
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "machine.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size_bytes) ((void)0)
#define ASAN_UNPOISON_MEMORY_REGION(address, size_bytes) ((void)0)
#endif

#define HUGE_PAGE_BYTES ((size_t)2 << 20)
#define MIN_ARENA_BYTES ((size_t)24 << 20)
#define MAX_TOUCHED_BYTES ((size_t)256 << 20) /* Above it, work.py counts page faults. */
#define BATCH_BYTES_PER_PATIENT ((size_t)4 << 20)
#define MAX_SCALING_BYTES ((size_t)80 << 20) /* A cap on the limit itself would not be random. */
#define MAX_ARENA_BYTES ((size_t)1 << 35)

uint8_t set_bit_indexes[256][8];

void release_arena(Arena *arena) {
    ASAN_UNPOISON_MEMORY_REGION(arena->data, arena->size_bytes);
    free(arena->data);
    *arena = (Arena){0};
}

void reset_arena(__attribute__((unused)) const Arena *arena) {
    ASAN_UNPOISON_MEMORY_REGION(arena->data, arena->poisoned_bytes);
}

/* With untouched pages, a patient with many events would add page faults. */
bool reserve_arena(Machine *machine) {
    Arena *arena = &machine->arena;
    size_t size_bytes = machine->max_batch_bytes;
    if (size_bytes <= arena->size_bytes) return true;
    release_arena(arena);
    size_bytes = MAX(size_bytes + -size_bytes % HUGE_PAGE_BYTES, MIN_ARENA_BYTES);
    arena->data = size_bytes > MAX_ARENA_BYTES ? NULL : aligned_alloc(HUGE_PAGE_BYTES, size_bytes);
    if ((machine->is_out_of_memory = !arena->data)) return false;
#ifdef MADV_HUGEPAGE
    madvise(arena->data, size_bytes, MADV_HUGEPAGE);
#endif
    FOR_EACH(page, MIN(size_bytes, MAX_TOUCHED_BYTES) / 4096)
        ((volatile char *)arena->data)[4096 * page] = 0;
    arena->size_bytes = size_bytes;
    return true;
}

void measure_concatenation(const Machine *machine, Domain *domain) {
    domain->length = 0;
    FOR_EACH(part, domain->part_count)
        domain->length =
            MIN(domain->length + machine->domains[domain->parts[part]].length, MAX_LENGTH);
}

/* The odd number of cache lines keeps vectors of equal length from sharing cache sets. */
static size_t get_slot_size(const Machine *machine, const Slot *slot) {
    return (((slot->length + PADDING_LENGTH) * machine->value_bytes / LINE_BYTES + 1) | 1) *
           LINE_BYTES;
}

/* Sets the lengths of the vectors and slots from those of the domains. Returns the arena's size. */
size_t measure_vectors(Machine *machine) {
    size_t size_bytes = 0;
    FOR_EACH(index, machine->slot_count) machine->slots[index].length = 0;
    FOR_EACH(index, machine->step_count) {
        Step *step = machine->steps + index;
        Slot *slot = machine->slots + step->slot;
        step->length = machine->domains[step->domain].length;
        slot->length = MAX(slot->length, step->offset_mask ? step->length : TILE_LENGTH);
        if (!step->kernel->scratch_bytes) continue;
        size_t length = step->length + step->operands[step->operand_count - 1]->length;
        size_bytes = MAX(size_bytes, length * step->kernel->scratch_bytes);
    }
    FOR_EACH(index, machine->slot_count)
        size_bytes += get_slot_size(machine, machine->slots + index);
    return size_bytes + BASE_SCRATCH_BYTES;
}

/* Returns the size of a batch that has the largest possible patient alone. */
static size_t measure_largest_patient(Machine *machine) {
    Domain *first = machine->domains + 1, *stop = machine->domains + machine->domain_count;
    machine->domains[0].length = BLOCK_PATIENTS;
    for (Domain *domain = first; domain < stop; domain++) measure_concatenation(machine, domain);
    for (Domain *domain = first; domain < stop; domain++) domain->length += domain->max_count;
    size_t segment_count =
        machine->max_segment_count + machine->domain_count * 2 * PREFETCH_SEGMENTS;
    return measure_vectors(machine) + 4 * sizeof(uint32_t) * segment_count;
}

static void place_vectors(Machine *machine, size_t segment_bytes, size_t size_bytes) {
    char *cursor = machine->arena.data + segment_bytes;
    FOR_EACH(index, machine->slot_count) {
        Slot *slot = machine->slots + index;
        ASAN_POISON_MEMORY_REGION(cursor, get_slot_size(machine, slot));
        ASAN_UNPOISON_MEMORY_REGION(cursor, (slot->length + PADDING_LENGTH) * machine->value_bytes);
        slot->data = cursor;
        cursor += get_slot_size(machine, slot);
    }
    machine->context.scratch = cursor;
    ASAN_UNPOISON_MEMORY_REGION(cursor, machine->arena.data + size_bytes - cursor);
    machine->arena.poisoned_bytes = MIN(machine->arena.size_bytes, size_bytes + (1 << 16));
    ASAN_POISON_MEMORY_REGION(machine->arena.data + size_bytes,
                              machine->arena.poisoned_bytes - size_bytes);
    FOR_EACH(index, machine->step_count)
        machine->steps[index].data = machine->slots[machine->steps[index].slot].data;
}

/* Synthetic values can be out of order or out of range. The later steps run regardless. */
static bool run_steps(Machine *machine, size_t position, size_t stop_position) {
    for (Step **step = machine->schedule + position; step < machine->schedule + stop_position;
         step++) {
        if (!(*step)->kernel->run(*step, &machine->context) && !machine->context.synthetic_offsets)
            return false;
        if (is_stop_requested(&machine->context)) return false;
    }
    return true;
}

/* A scan's tile ends with a whole segment. */
static void advance_tile(Context *context, const Domain *domain) {
    size_t stop = MIN(domain->length, context->offset + TILE_LENGTH);
    size_t segment = context->first_segment = context->stop_segment;
    const Segments *segments = &domain->scan.segments;
    context->stop_segment = segments->count;
    if (context->scan && stop < domain->length) {
        for (size_t length = MIN(segments->count - segment, TILE_LENGTH + 1); length > 1;
             length -= length / 2)
            segment += length / 2 & expand_flag(segments->offsets[segment + length / 2] <= stop);
        context->stop_segment = segment, stop = segments->offsets[segment];
    }
    context->length = stop - context->offset;
    context->is_last_tile = stop == domain->length;
}

/* An empty domain has one empty tile. */
static bool run_tiles(Machine *machine, const Domain *domain, size_t position,
                      size_t stop_position) {
    Context *context = &machine->context;
    context->scan = domain->scan.runs ? &domain->scan : NULL;
    context->offset = 0, context->stop_segment = 0;
    do {
        advance_tile(context, domain);
        if (!run_steps(machine, position, stop_position)) return false;
        context->offset += context->length;
    } while (!context->is_last_tile);
    return true;
}

bool run_vectors(Machine *machine, size_t segment_bytes, size_t size_bytes) {
    place_vectors(machine, segment_bytes, size_bytes);
    machine->context.offset = 0, machine->context.length = TILE_LENGTH;
    size_t position = machine->constant_count;
    if (!run_steps(machine, 0, position)) return false;
    FOR_EACH(index, machine->stage_count) {
        Stage stage = machine->stages[index];
        if (stage.domain == UNTILED ? !run_steps(machine, position, stage.stop_position)
                                    : !run_tiles(machine, machine->domains + stage.domain, position,
                                                 stage.stop_position))
            return false;
        position = stage.stop_position;
    }
    return true;
}

/* Sets the domains' lengths, and returns the size of the segments. Returns SIZE_MAX for a damaged
 * store or a stop, and the arena's size if they do not fit. */
static size_t select_batch(Machine *machine) {
    Arena arena = machine->arena;
    uint32_t *first = (uint32_t *)arena.data, *cursor = first;
    reset_arena(&arena);
    for (Domain *domain = machine->domains + 1; domain < machine->domains + machine->domain_count;
         domain++) {
        if (is_stop_requested(&machine->context)) return SIZE_MAX;
        if (!domain->scan.runs) measure_concatenation(machine, domain);
        else if (!machine->kernel_set->select_segments(&machine->context, machine->domains, domain,
                                                       &cursor,
                                                       first + arena.size_bytes / sizeof *first))
            return SIZE_MAX;
        if (!cursor || domain->length >= MAX_LENGTH) return arena.size_bytes;
    }
    return (size_t)(cursor - first) * sizeof *first;
}

/* Halves the range of patients until its vectors fit max_batch_bytes. */
static bool run_batch(Machine *machine, size_t first_patient, size_t stop_patient) {
    machine->context.first_patient = first_patient, machine->context.stop_patient = stop_patient;
    size_t segment_bytes = select_batch(machine), middle = (first_patient + stop_patient) / 2;
    if (segment_bytes == SIZE_MAX) return false;
    size_t size_bytes = segment_bytes + measure_vectors(machine);
    if (size_bytes > machine->max_batch_bytes && middle > first_patient)
        return run_batch(machine, first_patient, middle) &&
               run_batch(machine, middle, stop_patient);
    if (size_bytes > machine->arena.size_bytes) return false; /* The patient exceeds max_events. */
    FOR_EACH(index, machine->domain_count) {
        Scan *scan = &machine->domains[index].scan;
        Run *runs = scan->previous_runs;
        scan->previous_runs = scan->batch_runs, scan->batch_runs = runs;
    }
    return run_vectors(machine, segment_bytes, size_bytes);
}

bool run_block(Machine *machine, size_t block) {
    machine->context.block = block;
    return run_batch(machine, 0, BLOCK_PATIENTS);
}

/* The limit grows with the largest patient, who then causes less than one more batch on average.
 * No size here depends on the store's events, and the arena never grows later. */
void scale_batch_limit(Machine *machine) {
    size_t patient_bytes = measure_largest_patient(machine), limit = machine->max_batch_bytes;
    limit += MIN(patient_bytes, MAX_SCALING_BYTES) * limit / BATCH_BYTES_PER_PATIENT;
    machine->max_batch_bytes = patient_bytes + limit;
}
