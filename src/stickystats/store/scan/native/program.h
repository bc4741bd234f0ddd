/* A scan program: instructions over bitmaps, run once per block of rows. layout.py describes the
 * file that they read, and planner.py the tuples that they are parsed from.
 *
 * The kernel is mask-blind: no branch depends on which rows a condition matches. Otherwise an
 * analyst could put costly work behind a condition on one patient, and time it. Chunks are skipped
 * only by their zones. A row affects the loop over its own postings, which a scan reads once, and
 * the addresses of its own table entries and cell. It also shifts the addresses of later rows,
 * codes and postings.
 *
 * The parser checks every array's extent against the mapping. An offset that is read from the
 * mapping is checked where it is used, so damaged bytes cannot cause an out-of-bounds access. */
#ifndef STICKYSTATS_PROGRAM_H
#define STICKYSTATS_PROGRAM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the store format is little-endian"
#endif

#define LINE_BYTES 64
#define CHUNK_BYTES 512
#define CHUNK_ROWS (8 * CHUNK_BYTES)
#define BLOCK_CHUNKS 16
#define BLOCK_ROWS (BLOCK_CHUNKS * CHUNK_ROWS)
#define STRIPE_BLOCKS 8 /* What a thread claims at a time. */
#define STRIPE_CHUNKS (STRIPE_BLOCKS * BLOCK_CHUNKS)

#define SORT_KEY_BITS 16
#define MAX_SORT_COLUMNS 3
#define NO_WINDOW (3 * CHUNK_ROWS) /* A window_offset at which no key bit is known. */

#define MAX_AXES 5
#define MAX_PLANES 63
#define MAX_CASE_PLANES 9
#define MAX_MEASURE_PLANES 32
#define MAX_TABLE_PLANES 16
#define MAX_INDEX_PLANES 18
/* The cell of a row that is not counted. A sum of two cells fits a uint16_t. */
#define NO_CELL (UINT16_MAX / 2)
#define POSTING_GROUP_LENGTH 16

#define MIN(a, b) ((a) < (b) ? (a) : (b))

/* One bit for each of CHUNK_ROWS rows. */
typedef struct {
    _Alignas(LINE_BYTES) uint8_t bytes[CHUNK_BYTES];
} Chunk;

/* Rows are sorted by a key. A scan gives each chunk a window of 2 * CHUNK_ROWS rows, which starts
 * window_offset rows before it. The chunk's zone is the key prefix that all those rows share, and
 * that alone decides what the scan skips or reads in the chunk.
 *
 * Each scan draws window_offset uniformly from 1 to CHUNK_ROWS, and reads the chunks whose windows
 * have a row. So every window of the sorted rows is used with probability 1 / CHUNK_ROWS. A prefix
 * that n rows have contains max(0, n + 1 - 2 * CHUNK_ROWS) windows. So one more row adds one window
 * to one zone, and removes none: it adds 1 / CHUNK_ROWS of a chunk to the expected work. With fixed
 * windows, it could change the zones of all later chunks at once. */
typedef struct {
    /* Per length of the prefix, from 1: how many rows with the first row's prefix precede that row,
     * and how many do not. Both are at most 2 * CHUNK_ROWS. */
    int16_t rows_before[SORT_KEY_BITS], rows_after[SORT_KEY_BITS];
    uint16_t high_bits[MAX_SORT_COLUMNS]; /* The first row's bits that are in the key. */
    uint16_t row_count;                   /* The rest of the chunk is padding. */
} Zone;

/* A set of rows of the current block. */
typedef struct {
    Chunk chunks[BLOCK_CHUNKS];
    /* Per block of the stripe, a bit for each chunk whose zone the request does not exclude. Other
     * chunks are undefined. It is valid only while the stripe is planned. */
    uint16_t live_chunks[STRIPE_BLOCKS];
} Register;

/* An axis in one chunk's zone. */
typedef struct {
    uint32_t first_interval, last_interval; /* Those that overlap the zone. */
    uint32_t plane_count;                   /* The higher planes are constant in the zone. */
} Span;

/* A column of bit planes, and a step function from its ordinals to cells. */
typedef struct {
    const Chunk *planes; /* [chunk][plane] */
    size_t block_stride; /* In chunks. It is 0 for planes that every block reuses. */
    size_t plane_count;
    unsigned key_mask;  /* The bits of the sort key that are this column's high bits. */
    size_t sort_column; /* Its index in a Zone. */
    Span *spans;        /* Per chunk of the stripe, or NULL if zones do not apply. */
    size_t first_plane; /* No lower plane decides a row's interval. */
    size_t interval_count;
    uint64_t *starts; /* Ascending, from 0. */
    uint16_t *cells;
    uint16_t *table; /* The cell of each ordinal, if the axis is decoded and narrow enough. */
} Axis;

/* Sets of rows of one chunk: an axis's intervals, or the bits of a measure. */
typedef struct {
    size_t term_count;
    Chunk *terms;
    const Axis *axis;    /* NULL for a measure. */
    const Chunk **tails; /* An axis's term i is tails[i] without tails[i + 1]. */
    size_t first_term, stop_term; /* The others are empty in the current chunk's zone. */
    size_t *output_offsets; /* Per term. */
    uint64_t *weights;      /* Per term: what one row adds to the output. */
} Factor;

/* The cells of a measure's axis. A null has NO_CELL. */
enum { CLAMP_BELOW, CLAMP_INSIDE, CLAMP_ABOVE, CLAMP_SIDE_COUNT };

/* A running count of bits, in a form that is private to each kernel. */
typedef struct {
    _Alignas(LINE_BYTES) uint8_t bytes[2 * LINE_BYTES];
} Counter;

typedef struct {
    /* [cell_count + 1][values_per_cell]; the last cell is discarded. During the scan, a cell's
     * values are the sums of 1, a and a * a, where a is the clamped measure minus `lower`. */
    uint64_t *output;
    size_t cell_count;
    size_t values_per_cell;
    size_t axis_count;
    Axis axes[MAX_AXES];
    Axis measure;   /* If values_per_cell > 1. */
    uint64_t lower; /* As an ordinal, in two's complement. */
    uint64_t width;
    /* Unless it is decoded, there is one counter per combination of one term from each factor. */
    size_t factor_count;
    Factor factors[MAX_AXES + 1];
    Counter *counters;
    /* A decoded count on few planes has one tally per combination of those planes' bits. */
    uint32_t *tallies;
} Aggregation;

typedef struct {
    const uint64_t *words; /* Big-endian, and padded with zeros. */
    size_t size_bytes;
} Key;

/* `words` has size_bytes / 8 + 1 zeros. */
static inline Key create_key(uint64_t *words, const char *text, size_t size_bytes) {
    __builtin_memcpy(words, text, size_bytes);
    for (size_t index = 0; 8 * index < size_bytes; index++)
        words[index] = __builtin_bswap64(words[index]);
    return (Key){words, size_bytes};
}

/* Consecutive bitmaps of one block. */
typedef struct {
    const Chunk *first, *stop;
} Bitmaps;

/* The union of `shared_rows`, and of the rows of the codes between each pair of keys. */
typedef struct {
    size_t code_count;
    const uint64_t *text_offsets;
    const uint64_t *block_offsets;
    bool is_negated;
    const Register *shared_rows;
    size_t key_count;
    Key *keys;
    uint32_t *ids; /* Per key, the number of codes below it. */
    /* Per block of the current stripe: */
    uint64_t *positions;    /* [key]: the offset of that id's postings. */
    Bitmaps *bitmap_ranges; /* [pair of keys]: the first bitmap_range_counts are not empty. */
    size_t bitmap_range_counts[STRIPE_BLOCKS];
} Lookup;

typedef enum { SELECT_VALUES, SELECT_CODES, SELECT_REGISTER, ASSIGN_CASE, AGGREGATE } Opcode;
enum { ALL_ROWS_REGISTER, NO_ROWS_REGISTER, FIRST_FREE_REGISTER };

/* A selection sets `destination` to the union or intersection of `source` and the selected rows.
 * ASSIGN_CASE and AGGREGATE act on the rows of `source`. */
typedef struct {
    Opcode opcode;
    const Register *source;
    Register *destination;
    const Register *scope; /* Only its live chunks are computed. */
    bool can_prune;        /* If so, `scope` is `source`, and `destination` may lose live chunks. */
    bool is_union;
    bool is_decoded; /* Whether cells are computed row by row, and not by comparing planes. */
    uint16_t live_chunks[STRIPE_BLOCKS]; /* Per block of the stripe, the chunks to compute. */
    size_t queue_stop;                   /* The end of its chunks in the prefetch queue. */
    union {
        Axis *axis;
        Lookup *lookup;
        const Register *other;
        struct {
            Chunk *case_planes;
            size_t case_index, case_plane_count, case_block_stride;
        };
        Aggregation *aggregation;
    };
} Instruction;

/* Computes the derived columns during a scan, so that their planes have one block each. Its
 * functions need no GIL, and return false on failure. */
typedef struct {
    void *state;
    bool (*start_blocks)(void *state);
    bool (*fill_block)(void *state, size_t block_index); /* In ascending order, from 0. */
    bool (*finish_blocks)(void *state);
} BlockSource;
#define BLOCK_SOURCE_NAME "stickystats.store.scan.block_source"

typedef struct {
    const uint8_t *mapping;
    size_t mapping_size_bytes;
    const BlockSource *source; /* Or NULL. */
    const Zone *zones; /* Per chunk. */
    int16_t window_offset;
    uint64_t shift; /* Random bits, which hide the alignment of code ids. */
    size_t chunk_count, scanned_chunk_count; /* The last chunk can be all padding. */
    uint64_t *next_block; /* Shared by the threads of one scan, which claim blocks from it. */
    size_t instruction_count;
    Instruction *instructions;
    Register *registers;
} Program;

static inline size_t get_bit_length(uint64_t value) {
    return value ? 64 - (size_t)__builtin_clzll(value) : 0;
}

/* Returns all ones or 0. The compiler cannot turn a use of the result into a branch. */
static inline uint64_t expand_flag(bool flag) {
    uint64_t mask = -(uint64_t)flag;
    __asm__("" : "+r"(mask));
    return mask;
}

/* A code that one patient has shifts all later codes' entries, and a request could name those that
 * then straddle two cache lines. So this also loads adjacent lines, by the scan's random offset,
 * such that the expected number of lines is the same at every alignment. */
static inline void prefetch_shifted_lines(const Program *program, const void *data,
                                          size_t size_bytes) {
    uintptr_t address = (uintptr_t)data + program->shift % LINE_BYTES;
    __builtin_prefetch((void *)(address - LINE_BYTES));
    __builtin_prefetch((void *)(address + size_bytes - 1));
    for (size_t offset = 0; offset + 1 < size_bytes; offset += LINE_BYTES)
        __builtin_prefetch((void *)(address + offset));
    __asm__ volatile(""); /* GCC deletes the calls of a function that only prefetches. */
}

/* These return false if an offset in the mapping is out of range. */
bool find_keys(const Program *program, const Lookup *lookup);
typedef bool RunBlocks(const Program *program);
RunBlocks run_blocks_baseline, run_blocks_avx2, run_blocks_avx512;

#endif
