/* A vector machine for the programs of query/events/planning, which also defines each kernel's
 * result. A vector has one integer per patient of a block, or per event of a batch of its patients.
 * All vectors of a program have 32 bits, or all have 64.
 *
 * No kernel removes an element or branches on its value. The instructions that run depend on how
 * many events each patient has in each scan, and not on the result of any condition.
 *
 * Every index is checked or clamped where it is used, so neither a damaged store nor a wrong
 * program can cause an out-of-bounds access. Arithmetic wraps. */
#ifndef STICKYSTATS_MACHINE_H
#define STICKYSTATS_MACHINE_H

#include "../../scan/native/program.h"

#define PATIENT_BITS 12
#define BLOCK_PATIENTS CHUNK_ROWS
#define LENGTH_BITS 3
#define SEGMENT_LENGTH (1 << LENGTH_BITS) /* The greatest. */
#define PREFETCH_SEGMENTS 64
#define TILE_LENGTH 1024
/* Any kernel may read and write this many elements after the end of a tile or of a vector. */
#define PADDING_LENGTH 32
#define MAX_LENGTH ((size_t)1 << 30)
#define MAX_PARAMETERS 7
#define BASE_SCRATCH_BYTES (80 << 10)
#define MAX_READ_BYTES 80 /* From the first byte of a segment's packed values. */
#define PADDING_BYTES ((size_t)4 << 20)

#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define INLINE static inline __attribute__((always_inline))
#define FOR_EACH(index, count) \
    for (size_t index = 0, index##_stop = (count); index < index##_stop; index++)

/* A segment is one patient's consecutive events with one code. A table's first index stores only
 * each one's word, which is `patient << LENGTH_BITS | length - 1`, as a uint16_t. A later index
 * stores this. */
typedef struct {
    uint32_t word;
    uint32_t position; /* Of its first event in the block. */
    uint32_t code;     /* The ordinal in the first index. */
} StoredSegment;

/* The segments of one code in one block, in the order of their patients. */
typedef struct {
    uint32_t code, block, start, stop, position;
} Run;

/* The segments of a batch. Each array has padding. */
typedef struct {
    uint32_t *words, *positions, *codes;
    uint32_t *offsets; /* Of each one's first event in the scan's vectors, and then their length. */
    size_t count;
    size_t max_stop; /* Greater than every position. */
} Segments;

/* The number of the dictionary's codes below each bound of a set. */
typedef struct {
    Lookup lookup;
    uint64_t shift;
    void *values; /* The ids, with the width of the vectors. */
} Search;

typedef struct {
    const Lookup *search;        /* NULL selects every event. */
    const uint64_t *code_starts; /* [code_count + 2]: the first run of each ordinal. */
    const Run *runs;
    size_t run_count;
    const uint8_t *mapping; /* It has the table's blocks. */
    size_t mapping_size_bytes;
    uint32_t *run_indexes; /* Of the block. Its allocation also holds batch_runs and previous_runs. */
    size_t block_run_count, run_capacity;
    const uint64_t *column_offsets; /* [block][column]. The first columns have the segments. */
    size_t index_number, column_count;
    bool reads_codes;
    /* Per run of the block: the part of it that is in the batch, and in the last batch that ran. */
    Run *batch_runs, *previous_runs;
    Segments segments;
} Scan;

/* What the kernels of one stage share. */
typedef struct {
    const uint8_t *mapping; /* It has the dictionary, or in a synthetic batch every column. */
    size_t mapping_size_bytes;
    size_t output_block; /* The position of `block` in a streamed output. */
    size_t block, first_patient, stop_patient; /* The patients count from the block's start. */
    size_t offset, length;                     /* Of the tile in its domain. */
    bool is_last_tile;
    const Scan *scan;                   /* If the stage's domain is a scan. */
    size_t first_segment, stop_segment; /* Of the tile. */
    void *scratch;
    const uint64_t *synthetic_offsets; /* Per column, in a batch of padding.c. Otherwise NULL. */
    /* The calling thread's CPU time when another thread requested a stop, or 0. See stopping.py. */
    const int64_t *stop_requested_at_ns;
} Context;

typedef struct Step Step;

typedef struct {
    const char *name;
    /* A letter for the output and for each operand. Equal letters have one domain. The kernel is
     * called per tile of the domain t, or once if it has no t. NULL allows any operands. */
    const char *signature;
    bool (*run)(Step *step, const Context *context); /* False for an invalid index or parameter. */
    size_t scratch_bytes; /* Per element of the output and of the last operand. */
} Kernel;

/* One call of a kernel, and the vector that it computes. */
struct Step {
    void *data;         /* It overlaps no operand. */
    size_t offset_mask; /* 0 if `data` holds only the current tile, and otherwise SIZE_MAX. */
    size_t length;
    const Kernel *kernel;
    Step **operands;
    size_t operand_count;
    int64_t parameters[MAX_PARAMETERS];
    void *buffer;
    size_t buffer_size_bytes;
    bool is_streamed; /* Whether `buffer` is an output that has one range of blocks at a time. */
    int64_t carry; /* A kernel's state between tiles. */
    size_t domain, stage, slot;
};

/* Consecutive steps that run tile by tile, so that their vectors stay in the L1 cache. */
typedef struct {
    size_t domain; /* UNTILED for a single step that runs once. */
    size_t stop_position;
} Stage;
#define UNTILED SIZE_MAX

/* Memory that vectors with disjoint lifetimes share. */
typedef struct {
    enum { TILE_SLOT, PATIENT_SLOT, EVENT_SLOT } kind;
    size_t last_position, length;
    char *data;
} Slot;

/* Domain 0 is the patients. Any other is a scan, or the concatenation of `parts`, which precede it.
 * A scan with `parts` omits the patients that have no event in any of them. */
typedef struct {
    Scan scan;
    const int64_t *parts;
    size_t part_count;
    size_t source; /* An earlier scan whose segments this one filters by `parts`, or 0. */
    size_t max_count; /* Of one patient's elements. */
    size_t length;
} Domain;

typedef struct {
    char *data;
    size_t size_bytes, poisoned_bytes; /* AddressSanitizer can forbid parts of the latter. */
} Arena;

typedef struct {
    const Kernel *kernels; /* Ends with a NULL name. */
    /* Lists the batch's segments at `*cursor`, and advances it. If they would not end before
     * `stop`, it sets `*cursor` to NULL instead. Returns false for a damaged store. */
    bool (*select_segments)(const Context *context, const Domain *domains, Domain *domain,
                            uint32_t **cursor, const uint32_t *stop);
} KernelSet;

/* The form of a synthetic batch. See padding.c. */
typedef struct {
    size_t event_count; /* Per scan, in 65,536ths of the most that one patient can have. */
    size_t segment_length;
    size_t scan_share; /* In 256ths. */
    bool is_scattered; /* As for many codes. */
    bool has_many_patients;
} Shape;

typedef struct {
    const uint8_t *bytes; /* PADDING_BYTES of random column values. */
    uint64_t state;       /* Of the random generator. */
    Shape shape;
    size_t repeat_count; /* The batches that are left with `shape`. */
} Padding;

/* The state of one thread. All threads of an evaluation share `searches` and the steps' buffers. */
typedef struct {
    const KernelSet *kernel_set;
    Context context;
    size_t value_bytes, block_count, max_batch_bytes;
    size_t max_segment_count; /* Of one patient, in all scans together. */
    size_t domain_count, step_count, constant_count, stage_count, slot_count;
    size_t code_count, search_count;
    Search *searches;
    Domain *domains;
    Step *steps;
    Step **schedule; /* The constant tiles, and then each stage's steps. */
    Stage *stages;
    Slot *slots;
    Arena arena; /* The segments, the slots and the scratch space. */
    Padding padding;
    bool is_out_of_memory;
} Machine;

extern const KernelSet kernels_baseline_32, kernels_baseline_64, kernels_avx2_32, kernels_avx2_64;

/* Per byte, the indexes of its set bits. */
extern uint8_t set_bit_indexes[256][8];

/* Fills the schedule, the stages and the slots, which have space for one item per step.
 * So has `last_positions`, which is a workspace. */
void schedule_steps(Machine *machine, size_t *last_positions);

/* Raises max_batch_bytes for the largest patient. */
void scale_batch_limit(Machine *machine);
bool reserve_arena(Machine *machine);
/* Needs the block's runs in each scan. Returns false for a damaged store or a stop. */
bool run_block(Machine *machine, size_t block);

/* Returns a number below `stop`, which is at most 2^32. */
size_t sample_below(Padding *padding, size_t stop);
/* It ends within one kernel call once `*abort_flag` is not 0. */
void run_synthetic_batch(Machine *machine, const int64_t *abort_flag);

/* A batch resets the arena, lists its segments there, sets the domains' lengths, measures the
 * vectors and runs them. */
void reset_arena(const Arena *arena);
void measure_concatenation(const Machine *machine, Domain *domain);
size_t measure_vectors(Machine *machine);
bool run_vectors(Machine *machine, size_t segment_bytes, size_t size_bytes);

void release_arena(Arena *arena);

INLINE bool is_stop_requested(const Context *context) {
    return __atomic_load_n(context->stop_requested_at_ns, __ATOMIC_RELAXED) != 0;
}

/* Returns NULL unless MAX_READ_BYTES can be read at each of the first `length` values. */
INLINE const uint8_t *locate_column(const Context *context, const Scan *scan, size_t column,
                                    size_t width, size_t length) {
    bool is_synthetic = context->synthetic_offsets;
    uint64_t offset = is_synthetic
                          ? context->synthetic_offsets[column]
                          : scan->column_offsets[context->block * scan->column_count + column];
    size_t limit = is_synthetic ? context->mapping_size_bytes : scan->mapping_size_bytes;
    bool fits = offset <= limit && length * width / 8 + MAX_READ_BYTES <= limit - offset;
    return fits ? (is_synthetic ? context->mapping : scan->mapping) + offset : NULL;
}

INLINE uint64_t read_bits(const uint8_t *bytes, size_t bit) {
    uint64_t word;
    __builtin_memcpy(&word, bytes + bit / 8, sizeof word);
    return word >> bit % 8;
}

#endif
