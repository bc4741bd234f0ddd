/* Runs a program for synthetic patients, which is how tasks.c spends a scan's delay.
 *
 * Other work on the machine is slowed by a scan, through shared cores, caches and memory. A sleep
 * or an empty loop would slow it differently, and so show when the scan ends. */
#include <string.h>

#include "machine.h"

#define MAX_COLUMN_COUNT 256
#define MAX_REPEAT_COUNT 256
/* A column starts in the first half of the padding's bytes, and has values of up to 8 bytes. */
#define POSITION_COUNT (PADDING_BYTES / 2 / 8 - MAX_READ_BYTES)

/* A linear congruential generator. */
size_t sample_below(Padding *padding, size_t stop) {
    padding->state = padding->state * 6364136223846793005u + 1442695040888963407u;
    return (padding->state >> 32) * stop >> 32;
}

/* Half of the draws are the extreme, since a request can single out such a patient. */
static size_t sample_size(Padding *padding, size_t maximum) {
    return MIN(1 + sample_below(padding, 2 * maximum), maximum);
}

static Shape sample_shape(Padding *padding) {
    Shape shape = {0};
    shape.event_count = sample_size(padding, 65536);
    shape.segment_length = sample_size(padding, SEGMENT_LENGTH);
    shape.scan_share = sample_size(padding, 256);
    shape.is_scattered = sample_below(padding, 2);
    shape.has_many_patients = !sample_below(padding, 4);
    return shape;
}

/* Lists `count` segments at `cursor`, in the form of select_segments. Returns their end. */
static uint32_t *create_segments(Padding *padding, Shape shape, size_t count, Domain *domain,
                                 uint32_t *cursor) {
    size_t capacity = count / 16 * 16 + 16 + PREFETCH_SEGMENTS, length = shape.segment_length;
    Segments segments = {.words = cursor,
                         .positions = cursor + capacity,
                         .codes = cursor + 2 * capacity,
                         .offsets = cursor + 3 * capacity,
                         .count = count,
                         .max_stop = POSITION_COUNT};
    memset(cursor, 0, 4 * capacity * sizeof *cursor);
    size_t patient_step = shape.has_many_patients * ((size_t)BLOCK_PATIENTS << 32) / (count + 1);
    FOR_EACH(index, count) {
        segments.words[index] = (index * patient_step >> 32 << LENGTH_BITS) + length - 1;
        segments.positions[index] = shape.is_scattered ? sample_below(padding, POSITION_COUNT)
                                                       : index * length % POSITION_COUNT;
        segments.codes[index] = 1 + shape.is_scattered * index;
        segments.offsets[index + 1] = (index + 1) * length;
    }
    domain->scan.segments = segments, domain->length = count * length;
    return cursor + 4 * capacity;
}

/* As select_batch. The arena has space for max_segment_count segments, and each scan's padding. */
static size_t create_batch(Machine *machine, Shape shape) {
    Padding *padding = &machine->padding;
    uint32_t *first = (uint32_t *)machine->arena.data, *cursor = first;
    size_t free_count = machine->max_segment_count, domain_count = machine->domain_count;
    size_t first_index = sample_below(padding, domain_count);
    FOR_EACH(index, domain_count) {
        Domain *domain = machine->domains + (first_index + index) % domain_count;
        if (!domain->scan.runs) continue;
        size_t count = domain->max_count * shape.event_count / 65536 / shape.segment_length;
        count = sample_below(padding, 256) < shape.scan_share ? MIN(count, free_count) : 0;
        free_count -= count;
        cursor = create_segments(padding, shape, count, domain, cursor);
    }
    for (Domain *domain = machine->domains + 1; domain < machine->domains + domain_count; domain++)
        if (!domain->scan.runs) measure_concatenation(machine, domain);
    return (size_t)(cursor - first) * sizeof *first;
}

void run_synthetic_batch(Machine *machine, const int64_t *abort_flag) {
    Padding *padding = &machine->padding;
    if (!padding->repeat_count) { /* With a new shape per batch, a long probe would average them. */
        padding->shape = sample_shape(padding);
        padding->repeat_count = MAX_REPEAT_COUNT / (1 + sample_below(padding, MAX_REPEAT_COUNT));
    }
    padding->repeat_count--;
    uint64_t offsets[MAX_COLUMN_COUNT];
    FOR_EACH(column, MAX_COLUMN_COUNT) offsets[column] = sample_below(padding, PADDING_BYTES / 2);
    Context context = machine->context;
    machine->context = (Context){.mapping = padding->bytes,
                                 .mapping_size_bytes = PADDING_BYTES,
                                 .synthetic_offsets = offsets,
                                 .stop_requested_at_ns = abort_flag};
    reset_arena(&machine->arena);
    size_t segment_bytes = create_batch(machine, padding->shape);
    size_t size_bytes = segment_bytes + measure_vectors(machine);
    if (size_bytes <= machine->max_batch_bytes) run_vectors(machine, segment_bytes, size_bytes);
    machine->context = context;
}
