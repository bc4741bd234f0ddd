/* Groups a program's steps into stages, and assigns memory to their vectors. */
#include <string.h>

#include "machine.h"

#define NO_STAGE SIZE_MAX
/* A step moves past fewer stages than this, since its operands occupy the caches meanwhile. */
#define MAX_OPEN_STAGES 12

static bool is_tiled(const Step *step, size_t letter_index) {
    return step->kernel->signature && step->kernel->signature[letter_index] == 't';
}

static size_t get_tile_domain(const Step *step) {
    FOR_EACH(index, step->operand_count + 1)
        if (is_tiled(step, index)) return index ? step->operands[index - 1]->domain : step->domain;
    return UNTILED;
}

/* Each step goes into the last stage of its domain that its users allow, so a vector is read soon
 * after it is written. Stages are numbered from the end here, and `stage` starts as a lower bound.
 */
static void assign_stages(Machine *machine) {
    for (Step *step = machine->steps + machine->step_count; step-- > machine->steps;) {
        if (!step->offset_mask && !step->parameters[1] &&
            !strcmp(step->kernel->name, "fill_sequence")) {
            step->stage = NO_STAGE;
            machine->schedule[machine->constant_count++] = step;
            continue;
        }
        size_t domain = get_tile_domain(step);
        size_t stage = MAX(step->stage + MAX_OPEN_STAGES, machine->stage_count) - MAX_OPEN_STAGES;
        while (stage < machine->stage_count &&
               (domain == UNTILED || machine->stages[stage].domain != domain))
            stage++;
        if (stage == machine->stage_count) machine->stages[machine->stage_count++].domain = domain;
        step->stage = stage;
        if (!is_tiled(step, 0)) step->offset_mask = SIZE_MAX;
        FOR_EACH(index, step->operand_count) {
            Step *operand = step->operands[index];
            bool needs_vector = !is_tiled(step, index + 1) || !is_tiled(operand, 0);
            operand->stage = MAX(operand->stage, stage + needs_vector);
            if (needs_vector) operand->offset_mask = SIZE_MAX;
        }
    }
}

/* A counting sort by stage, which also numbers the stages from the start. */
static void order_steps(Machine *machine, size_t *positions) {
    Stage *stages = machine->stages;
    size_t stage_count = machine->stage_count, position = machine->constant_count;
    FOR_EACH(index, stage_count / 2) {
        Stage stage = stages[index];
        stages[index] = stages[stage_count - 1 - index], stages[stage_count - 1 - index] = stage;
    }
    FOR_EACH(index, machine->step_count) {
        Step *step = machine->steps + index;
        if (step->stage != NO_STAGE)
            stages[step->stage = stage_count - 1 - step->stage].stop_position++;
    }
    FOR_EACH(index, stage_count) {
        size_t step_count = stages[index].stop_position;
        stages[index].stop_position = position;
        position += step_count;
    }
    FOR_EACH(index, machine->step_count) {
        Step *step = machine->steps + index;
        if (step->stage == NO_STAGE) continue;
        machine->schedule[positions[index] = stages[step->stage].stop_position++] = step;
    }
}

/* Returns the free slot that was used last, since it is the most likely to be in a cache. */
static size_t find_free_slot(const Machine *machine, Slot slot, size_t position) {
    size_t best = machine->slot_count;
    FOR_EACH(index, machine->slot_count) {
        const Slot *other = machine->slots + index;
        if (other->kind == slot.kind && other->last_position < position &&
            (best == machine->slot_count ||
             other->last_position > machine->slots[best].last_position))
            best = index;
    }
    return best;
}

void schedule_steps(Machine *machine, size_t *last_positions) {
    assign_stages(machine);
    order_steps(machine, last_positions);
    for (size_t position = machine->constant_count; position < machine->step_count; position++) {
        const Step *step = machine->schedule[position];
        FOR_EACH(index, step->operand_count) {
            Step *operand = step->operands[index];
            last_positions[operand - machine->steps] = position;
            if (operand->stage != step->stage && operand->stage != NO_STAGE)
                operand->offset_mask = SIZE_MAX;
        }
    }
    FOR_EACH(position, machine->step_count) {
        Step *step = machine->schedule[position];
        Slot slot = {.kind = TILE_SLOT, .last_position = last_positions[step - machine->steps]};
        if (step->stage == NO_STAGE) {
            slot.last_position = SIZE_MAX;
        } else if (step->offset_mask) { /* Later tiles of the stage still read it. */
            slot.kind = step->domain ? EVENT_SLOT : PATIENT_SLOT;
            size_t last_stage = machine->schedule[slot.last_position]->stage;
            slot.last_position = machine->stages[last_stage].stop_position - 1;
        }
        step->slot = find_free_slot(machine, slot, position);
        machine->slot_count += step->slot == machine->slot_count;
        machine->slots[step->slot] = slot;
    }
}
