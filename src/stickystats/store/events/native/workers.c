/* Starts and joins an evaluation's worker threads. One that cannot start only costs speed.
 *
 * A worker never leaves early. It could do so only between tasks, so a concurrent request would
 * see in its own speed whether the worker had a real block or a synthetic batch. */
#include <stdlib.h>
#include <string.h>

#include "evaluation.h"

/* Copies `size_bytes` to `*cursor`, and advances it. */
static void *copy_array(char **cursor, const void *items, size_t size_bytes) {
    return memcpy((*cursor += size_bytes) - size_bytes, items, size_bytes);
}

/* Returns one allocation, or NULL. `source` has no listed runs. */
static Machine *copy_machine(const Machine *source) {
    size_t step_count = source->step_count, pointer_count = step_count;
    FOR_EACH(index, step_count) pointer_count += source->steps[index].operand_count;
    size_t domain_bytes = source->domain_count * sizeof(Domain);
    size_t slot_bytes = source->slot_count * sizeof(Slot);
    char *cursor = malloc(sizeof(Machine) + domain_bytes + slot_bytes + step_count * sizeof(Step) +
                          pointer_count * sizeof(Step *));
    if (!cursor) return NULL;
    Machine *machine = copy_array(&cursor, source, sizeof(Machine));
    machine->arena = (Arena){0};
    machine->domains = copy_array(&cursor, source->domains, domain_bytes);
    machine->slots = copy_array(&cursor, source->slots, slot_bytes);
    machine->steps = copy_array(&cursor, source->steps, step_count * sizeof(Step));
    machine->schedule = copy_array(&cursor, source->schedule, step_count * sizeof(Step *));
    for (Step *step = machine->steps; step < machine->steps + step_count; step++)
        step->operands = copy_array(&cursor, step->operands, step->operand_count * sizeof(Step *));
    FOR_EACH(index, pointer_count) /* The operands follow the schedule. */
        machine->schedule[index] = machine->steps + (machine->schedule[index] - source->steps);
    return machine;
}

/* A pool of arenas would show in a worker's page faults what other evaluations are doing. */
static void *run_thread(void *state) {
    Thread *thread = state;
    Machine *machine = thread->machine = copy_machine(thread->evaluation->prototype);
    if (!machine) return NULL;
    machine->padding.state = thread->seed;
    if (reserve_arena(machine)) run_worker(thread);
    release_runs(machine);
    release_arena(&machine->arena);
    free(machine);
    return NULL;
}

/* Needs the grant's mutex. */
static void create_workers(Evaluation *evaluation) {
    while (evaluation->worker_count <
           MIN(evaluation->grant->worker_count, evaluation->max_worker_count)) {
        Thread *thread = evaluation->workers + evaluation->worker_count;
        thread->evaluation = evaluation;
        /* The odd factor is 2^64 over the golden ratio, which spreads consecutive numbers. */
        thread->seed = evaluation->prototype->padding.state ^
                       (evaluation->worker_count + 1) * UINT64_C(0x9e3779b97f4a7c15);
        if (pthread_create(&thread->id, NULL, run_thread, thread)) return;
        evaluation->worker_count++;
    }
}

void start_workers(Evaluation *evaluation) {
    if (!evaluation->max_worker_count) return;
    if (!(evaluation->prototype = copy_machine(evaluation->caller.machine))) return;
    pthread_mutex_lock(&evaluation->grant->mutex);
    create_workers(evaluation->grant->evaluation = evaluation);
    pthread_mutex_unlock(&evaluation->grant->mutex);
}

void raise_worker_count(ThreadGrant *grant, size_t worker_count) {
    pthread_mutex_lock(&grant->mutex);
    grant->worker_count = MAX(grant->worker_count, worker_count);
    if (grant->evaluation) create_workers(grant->evaluation);
    pthread_mutex_unlock(&grant->mutex);
}

void join_workers(Evaluation *evaluation) {
    if (!evaluation->prototype) return;
    pthread_mutex_lock(&evaluation->grant->mutex);
    evaluation->grant->evaluation = NULL;
    pthread_mutex_unlock(&evaluation->grant->mutex);
    __atomic_store_n(&evaluation->is_finished, 1, __ATOMIC_RELAXED);
    FOR_EACH(index, evaluation->worker_count) pthread_join(evaluation->workers[index].id, NULL);
    free(evaluation->prototype);
    evaluation->prototype = NULL;
}
