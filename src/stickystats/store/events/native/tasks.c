/* Divides an evaluation's tasks and its padding among its threads.
 *
 * The tasks are claimed in one order: the searches, the plan of the listing, and then per group of
 * blocks its slices and its blocks. With workers, the slices are one group ahead of the blocks, so
 * that no thread waits between groups. */
#include <sched.h>
#include <string.h>
#include <time.h>

#include "evaluation.h"

#define MAX_SPIN_NS 20000

typedef struct {
    enum { SEARCH, PLAN_LISTING, LIST_RUNS, RUN_BLOCK, WAIT_FOR_TASK, WAIT_FOR_RANGE, NO_TASK } kind;
    size_t index, group;
} Task;

static int64_t get_cpu_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

/* Threads compete for memory, which raises a patient's CPU time. The delay must rise with it. */
static double get_slowdown(Evaluation *evaluation) {
    return 1 + (double)evaluation->worker_count * evaluation->worker_slowdown;
}

/* Adds the thread's CPU time since its last charge, divided by the slowdown, to `*total_ns`.
 * Returns the added time. Multiplying the delay instead would also scale its spent part when a
 * worker joins, and the earliest possible end after a join would show the scan's CPU time. */
static int64_t charge_time(Thread *thread, atomic_llong *total_ns) {
    int64_t cpu_time_ns = get_cpu_time_ns() - thread->charged_at_ns;
    int64_t time_ns = (int64_t)((double)cpu_time_ns / get_slowdown(thread->evaluation));
    thread->charged_at_ns += cpu_time_ns;
    *total_ns += time_ns;
    return time_ns;
}

/* Besides the delay, each worker pads for as long as the last block can take. Otherwise the end
 * would be that of one block, which has a patient's whole time. The earlier waits have their own
 * allowance, so a preempted thread cannot make the others use up the delay. The total CPU time is
 * then a function of sum_ns. */
static double get_padding_left_ns(Evaluation *evaluation) {
    double worker_count = (double)evaluation->worker_count, delay_ns = evaluation->delay_ns;
    double sum_ns = (double)evaluation->scan_ns + delay_ns;
    double final_ns = evaluation->final_ns + evaluation->final_ratio * sum_ns;
    double allowed_ns = evaluation->binding_ns + (double)evaluation->serial_ns +
                        (double)(evaluation->range_count - 1) * final_ns;
    return delay_ns + worker_count * final_ns - (double)evaluation->padding_ns +
           MAX(worker_count * allowed_ns - (double)evaluation->wait_ns, 0);
}

static void pad_with_batch(Thread *thread, atomic_llong *total_ns) {
    Evaluation *evaluation = thread->evaluation;
    const int64_t *abort_flag = &evaluation->is_finished;
    if (thread == &evaluation->caller) abort_flag = thread->machine->context.stop_requested_at_ns;
    run_synthetic_batch(thread->machine, abort_flag);
    int64_t time_ns = charge_time(thread, total_ns);
    if (time_ns > evaluation->max_batch_ns) evaluation->max_batch_ns = time_ns;
}

/* Returns whether one more batch, beside those of the other threads, ends within `left_ns`. */
static bool can_fit_batch(Evaluation *evaluation, double left_ns) {
    return left_ns > (double)(2 * evaluation->worker_count + 1) * (double)evaluation->max_batch_ns;
}

/* The steps get shorter towards the end. A whole number of equal steps would leave the scan's
 * duration as the remainder. Without `left_ns`, the thread waits for one that may lack a core. */
static void pad_with_spin(Thread *thread, double left_ns, atomic_llong *total_ns) {
    double share_ns = left_ns / (double)(2 * thread->evaluation->worker_count + 2);
    int64_t time_ns = left_ns > 0 && share_ns < MAX_SPIN_NS ? (int64_t)share_ns : MAX_SPIN_NS;
    if (left_ns <= 0) sched_yield();
    while (get_cpu_time_ns() < thread->charged_at_ns + time_ns) continue;
    charge_time(thread, total_ns);
}

/* Returns task `number`, or the reason that it cannot start. */
static Task decode_task(Evaluation *evaluation, size_t number) {
    size_t search_count = evaluation->search_task_count;
    if (number < search_count) return (Task){SEARCH, number, 0};
    if (number == search_count && evaluation->finished_search_count == search_count)
        return (Task){PLAN_LISTING, 0, 0};
    if (number == search_count || !evaluation->is_listing_planned)
        return (Task){WAIT_FOR_TASK, 0, 0};
    const Listing *listing = &evaluation->listing;
    size_t slice_count = listing->slice_count, lead = evaluation->max_worker_count > 0;
    if ((number -= search_count + 1) < lead * slice_count) return (Task){LIST_RUNS, number, 0};
    number -= lead * slice_count;
    size_t group = number / (slice_count + listing->group_length);
    size_t index = number % (slice_count + listing->group_length);
    if (group >= listing->group_count) return (Task){NO_TASK, 0, 0};
    if (index < slice_count) return (Task){LIST_RUNS, index, group + lead};
    size_t block = group * listing->group_length + index - slice_count;
    if (block >= evaluation->caller.machine->block_count) return (Task){NO_TASK, 0, 0};
    if (block >= evaluation->open_block_count) return (Task){WAIT_FOR_RANGE, 0, 0};
    bool is_listed = listing->groups[group].listed_slice_count == slice_count;
    return (Task){is_listed ? RUN_BLOCK : WAIT_FOR_TASK, block, group};
}

static bool load_block(Evaluation *evaluation, size_t block) {
    return !evaluation->load_block || evaluation->load_block(evaluation->loader, block);
}

static bool run_block_task(Thread *thread, Task task) {
    Evaluation *evaluation = thread->evaluation;
    Machine *machine = thread->machine;
    const Listing *listing = &evaluation->listing;
    if (!load_block(evaluation, task.index) || !gather_runs(machine, listing, task.index))
        return false;
    size_t length = listing->group_length;
    if (++listing->groups[task.group].finished_block_count ==
        MIN(length, machine->block_count - task.group * length))
        release_group(listing, task.group);
    machine->context.output_block = task.index % evaluation->range_block_count;
    if (!run_block(machine, task.index)) return false;
    charge_time(thread, &evaluation->scan_ns); /* Before the caller can read the total. */
    evaluation->finished_block_count++;
    return true;
}

static bool run_task(Thread *thread, Task task) {
    Evaluation *evaluation = thread->evaluation;
    Listing *listing = &evaluation->listing;
    if (task.kind == RUN_BLOCK) return run_block_task(thread, task);
    if (task.kind == SEARCH) {
        if (!run_search_task(thread->machine, task.index)) return false;
        evaluation->finished_search_count++;
    } else if (task.kind == PLAN_LISTING) {
        /* The indexes are loaded with the first block. */
        if (!load_block(evaluation, 0) || !plan_listing(thread->machine, listing)) return false;
        evaluation->is_listing_planned = true;
    } else if (task.group < listing->group_count) {
        if (!list_runs(thread->machine, listing, task.group, task.index)) return false;
        listing->groups[task.group].listed_slice_count++;
    }
    charge_time(thread, &evaluation->scan_ns);
    return true;
}

/* Runs one task, or one step of padding. With `must_resume`, that step is short. */
static void advance_thread(Thread *thread, bool must_resume) {
    Evaluation *evaluation = thread->evaluation;
    if (!evaluation->has_started) {
        if (can_fit_batch(evaluation, evaluation->first_padding_ns - (double)evaluation->padding_ns))
            pad_with_batch(thread, &evaluation->padding_ns);
        else evaluation->has_started = true;
        return;
    }
    size_t number = evaluation->next_task;
    Task task = decode_task(evaluation, number);
    if (task.kind == WAIT_FOR_RANGE && !must_resume) {
        pad_with_batch(thread, &evaluation->wait_ns);
    } else if (task.kind == WAIT_FOR_RANGE || task.kind == WAIT_FOR_TASK) {
        pad_with_spin(thread, 0, &evaluation->wait_ns);
    } else if (task.kind == NO_TASK) {
        release_runs(thread->machine); /* After the padding, its time would show the last block. */
        double left_ns = get_padding_left_ns(evaluation);
        if (must_resume || !can_fit_batch(evaluation, left_ns))
            pad_with_spin(thread, left_ns, &evaluation->padding_ns);
        else pad_with_batch(thread, &evaluation->padding_ns);
    } else if (atomic_compare_exchange_strong(&evaluation->next_task, &number, number + 1) &&
               !run_task(thread, task)) {
        if (thread->machine->is_out_of_memory) evaluation->is_out_of_memory = true;
        evaluation->has_failed = true;
    }
}

static bool is_interrupted(const Thread *thread) {
    return thread->evaluation->has_failed || is_stop_requested(&thread->machine->context);
}

void run_worker(Thread *thread) {
    const int64_t *is_finished = &thread->evaluation->is_finished;
    thread->charged_at_ns = get_cpu_time_ns();
    while (!__atomic_load_n(is_finished, __ATOMIC_RELAXED)) {
        /* After a stop, an exit at once would show the length of the last kernel call. */
        if (is_interrupted(thread)) run_synthetic_batch(thread->machine, is_finished);
        else advance_thread(thread, false);
    }
}

void release_evaluation(Evaluation *evaluation) {
    join_workers(evaluation);
    release_listing(&evaluation->listing);
    release_runs(evaluation->caller.machine);
}

/* Pads until stop_duration_ns after the request for a stop. The workers pad for half of that. */
static void finish_stop(Evaluation *evaluation) {
    static const int64_t no_abort = 0;
    Machine *machine = evaluation->caller.machine;
    double duration_ns = evaluation->stop_duration_ns;
    double stop_ns = (double)*machine->context.stop_requested_at_ns + duration_ns;
    while ((double)get_cpu_time_ns() < stop_ns - duration_ns / 2)
        run_synthetic_batch(machine, &no_abort);
    release_evaluation(evaluation);
    release_arena(&machine->arena); /* Its duration depends on the pages that the scan touched. */
    while ((double)get_cpu_time_ns() < stop_ns) continue;
}

/* Each call from outside returns through this, so that a stop always takes the same time. */
static bool check_stop(Evaluation *evaluation) {
    if (!is_stop_requested(&evaluation->caller.machine->context)) return !evaluation->has_failed;
    finish_stop(evaluation);
    return false;
}

static bool start_blocks(void *state) {
    Evaluation *evaluation = state;
    Machine *machine = evaluation->caller.machine;
    evaluation->caller.evaluation = evaluation;
    evaluation->listing.max_run_count = machine->max_batch_bytes;
    evaluation->search_task_count = count_search_tasks(machine);
    double share = (double)sample_below(&machine->padding, 1 << 30) / (1 << 30);
    evaluation->first_padding_ns = share * evaluation->delay_ns;
    scale_batch_limit(machine);
    if (!reserve_arena(machine)) return false;
    start_workers(evaluation);
    evaluation->caller.charged_at_ns = get_cpu_time_ns();
    return true;
}

static bool run_block_range(Evaluation *evaluation, size_t stop_block, bool must_resume) {
    Thread *caller = &evaluation->caller;
    charge_time(caller, &evaluation->serial_ns);
    evaluation->open_block_count = stop_block = MIN(stop_block, caller->machine->block_count);
    while (evaluation->finished_block_count < stop_block && !is_interrupted(caller))
        advance_thread(caller, must_resume);
    return check_stop(evaluation);
}

static bool finish_blocks(void *state) {
    Evaluation *evaluation = state;
    Thread *caller = &evaluation->caller;
    charge_time(caller, &evaluation->serial_ns);
    while (get_padding_left_ns(evaluation) > 0 && !is_interrupted(caller))
        advance_thread(caller, false);
    bool is_complete = check_stop(evaluation);
    release_evaluation(evaluation);
    return is_complete;
}

bool run_blocks(Evaluation *evaluation) {
    return start_blocks(evaluation) && run_block_range(evaluation, SIZE_MAX, false) &&
           finish_blocks(evaluation);
}

/* A block of store/scan has BLOCK_CHUNKS blocks of events, and is read at an output's start. The
 * first one of a range computes the whole range. */
static bool fill_block(void *state, size_t block_index) {
    Evaluation *evaluation = state;
    Machine *machine = evaluation->caller.machine;
    size_t range_length = evaluation->range_block_count / BLOCK_CHUNKS;
    size_t position = block_index % range_length;
    for (Step *step = machine->steps; step < machine->steps + machine->step_count; step++) {
        if (!step->is_streamed) continue;
        size_t size_bytes = step->buffer_size_bytes / range_length;
        if (position) memcpy(step->buffer, (char *)step->buffer + position * size_bytes, size_bytes);
        else memset(step->buffer, 0, step->buffer_size_bytes);
    }
    if (position) return check_stop(evaluation);
    return run_block_range(evaluation, (block_index + range_length) * BLOCK_CHUNKS, true);
}

BlockSource create_block_source(Evaluation *evaluation) {
    return (BlockSource){evaluation, start_blocks, fill_block, finish_blocks};
}
