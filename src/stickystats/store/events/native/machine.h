/* A vector machine for the programs of query/events/planning, which also defines each kernel's
 * result. A register is a vector of int64, with one element per patient or event of a batch.
 *
 * No kernel removes an element or branches on its value. The instructions that run depend on how
 * many events each patient has in each scan, and not on the result of any condition.
 *
 * Every index is checked where it is used, so neither a damaged store nor a wrong program can cause
 * an out-of-bounds access. Arithmetic wraps: a masked element can hold any value. */
#ifndef STICKYSTATS_MACHINE_H
#define STICKYSTATS_MACHINE_H

#include "../../scan/native/program.h"

#define BLOCK_PATIENTS CHUNK_ROWS
#define WORD_PATIENTS 64 /* A batch's first patient and its size are multiples of this. */
#define NULL_VALUE INT64_MIN
#define MAX_PARAMETERS 4
#define MAX_OPERANDS 260
#define MAX_DIGIT_BITS 12
#define BASE_SCRATCH_LENGTH 8320 /* Two tables of bit sets. */

#define MAX(a, b) ((a) > (b) ? (a) : (b))

/* The events of one code in one block, in the order of their patients. */
typedef struct {
    uint32_t code, block, start, stop;
} Run;

typedef struct {
    const uint64_t *block_starts; /* [block + 1]: indexes into `runs`. */
    const Run *runs;
    const uint64_t *column_offsets; /* [block][column]. Column 0 has the patients. */
    size_t column_count;
    Run *batch_runs; /* The part of each of the block's runs that is in the batch. */
    size_t batch_run_count;
} Scan;

typedef struct {
    const uint8_t *mapping;
    size_t mapping_size_bytes;
    size_t block, first_patient; /* The latter counts from the block's start. */
    const Scan *scan;            /* If the output's domain is a scan. */
    size_t operand_count;
    int64_t *vectors[MAX_OPERANDS]; /* The output, which overlaps no input, and then the inputs. */
    size_t lengths[MAX_OPERANDS];
    const int64_t *parameters;
    void *buffer;
    size_t buffer_size_bytes;
    void *scratch; /* BASE_SCRATCH_LENGTH int64, and three per element of each operand. */
} Call;

typedef struct {
    const char *name;
    /* A letter per operand. Equal letters have one domain, p is the patients and s is a scan. */
    const char *signature;
    bool (*run)(const Call *call); /* Returns false for an invalid index or parameter. */
    bool needs_scratch;
} EventKernel;

extern const EventKernel event_kernels[]; /* Ends with a NULL name. */

/* Sets the scan's batch_runs, and adds their events to `length`. */
bool select_batch(const Call *call, Scan *scan, size_t stop_patient, size_t *length);

#endif
