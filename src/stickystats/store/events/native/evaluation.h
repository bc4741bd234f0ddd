/* The state that the threads of one evaluation share: the calling thread and its workers.
 *
 * All work that depends on the store is a task. A thread that has no task pads, from one budget.
 * So every thread is busy until the end, which depends on the rows only through the sum of the
 * tasks' CPU times. docs/privacy.md has the argument. */
#ifndef STICKYSTATS_EVALUATION_H
#define STICKYSTATS_EVALUATION_H

#include <pthread.h>
#include <stdatomic.h>

#include "machine.h"

#define MAX_WORKER_COUNT 255

typedef struct Evaluation Evaluation;

/* The runs [start, stop) of one scan that are in its ranges of codes [first_range, stop_range). */
typedef struct {
    size_t domain, first_range, stop_range, start, stop;
} RunSlice;

/* Consecutive blocks whose runs are listed together. */
typedef struct {
    /* Per slice: each block's start and the end, and then the indexes of the runs, by block. */
    uint32_t **lists;
    atomic_size_t listed_slice_count, finished_block_count;
} BlockGroup;

typedef struct {
    size_t max_run_count; /* Of a group. It is random, so no single run can cause another group. */
    size_t slice_count, group_count, group_length;
    RunSlice *slices; /* Sorted by domain and start. */
    BlockGroup *groups;
    uint32_t **lists; /* Those of all groups. */
} Listing;

typedef struct {
    Evaluation *evaluation;
    Machine *machine;
    int64_t charged_at_ns; /* Its CPU time that is in the evaluation's totals. */
    uint64_t seed;
    pthread_t id;
} Thread;

/* The number of workers that an evaluation may have. Any thread can raise it. */
typedef struct {
    pthread_mutex_t mutex;
    size_t worker_count;
    Evaluation *evaluation; /* While that accepts workers. */
} ThreadGrant;

struct Evaluation {
    Thread caller, workers[MAX_WORKER_COUNT];
    ThreadGrant *grant;
    Machine *prototype; /* No thread runs it. Each worker copies it. */
    size_t max_worker_count;
    size_t range_count, range_block_count; /* Streamed outputs have one range at a time. */
    bool (*load_block)(void *loader, size_t block); /* Or NULL. It excludes workers. */
    void *loader;
    double delay_ns, first_padding_ns; /* The latter precedes the first task. */
    double binding_ns, final_ns, final_ratio, worker_slowdown; /* See get_padding_left_ns. */
    double stop_duration_ns;
    size_t search_task_count;
    Listing listing; /* Valid once is_listing_planned. */
    int64_t is_finished; /* An abort flag, so it is accessed as stop_requested_at_ns is. */
    atomic_bool has_started, is_listing_planned, has_failed, is_out_of_memory;
    atomic_size_t worker_count, open_block_count;
    atomic_llong max_batch_ns, serial_ns;
    _Alignas(LINE_BYTES) atomic_size_t next_task;
    _Alignas(LINE_BYTES) atomic_size_t finished_search_count, finished_block_count;
    atomic_llong scan_ns;
    _Alignas(LINE_BYTES) atomic_llong padding_ns, wait_ns;
};

/* tasks.c. None of these needs the GIL. */

/* Processes all blocks, at a random time within the padding. */
bool run_blocks(Evaluation *evaluation);
/* Does the same in steps, for a scan of the outputs. */
BlockSource create_block_source(Evaluation *evaluation);
/* Runs tasks and padding until the evaluation is finished. */
void run_worker(Thread *thread);
/* Ends the workers and frees all but the calling thread's arena. A further call has no effect. */
void release_evaluation(Evaluation *evaluation);

/* workers.c */

void start_workers(Evaluation *evaluation);
void raise_worker_count(ThreadGrant *grant, size_t worker_count);
void join_workers(Evaluation *evaluation);

/* binding.c. A function that returns false has found a damaged store, or set is_out_of_memory. */

size_t count_search_tasks(const Machine *machine);
bool run_search_task(Machine *machine, size_t task);
/* Needs the searches' results. */
bool plan_listing(Machine *machine, Listing *listing);
bool list_runs(Machine *machine, const Listing *listing, size_t group, size_t slice);
/* Sets each scan's run_indexes. Needs all lists of the block's group. */
bool gather_runs(Machine *machine, const Listing *listing, size_t block);
void release_group(const Listing *listing, size_t group);
void release_listing(Listing *listing);
void release_runs(Machine *machine);

#endif
