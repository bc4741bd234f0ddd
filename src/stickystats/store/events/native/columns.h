/* Kernels that read packed event columns, and that read or write the patients' bit planes. */

#define PATIENT_BITS 12
#define PREFETCH_RUNS 8

/* Returns NULL unless 8 bytes can be read at each of the first `length` values. */
INLINE const uint8_t *locate_column(const Call *call, const Scan *scan, size_t column, size_t width,
                                    size_t length) {
    uint64_t offset = scan->column_offsets[call->block * scan->column_count + column];
    size_t limit = call->mapping_size_bytes;
    return offset > limit || length * width / 8 + 8 > limit - offset ? NULL : call->mapping + offset;
}

INLINE uint64_t read_bits(const uint8_t *bytes, size_t bit) {
    uint64_t word;
    memcpy(&word, bytes + bit / 8, sizeof word);
    return word >> bit % 8;
}

static uint32_t find_patient(const uint8_t *patients, Run run, size_t patient) {
    while (run.start < run.stop) {
        uint32_t middle = run.start + (run.stop - run.start) / 2;
        if (read_bits(patients, (size_t)middle * PATIENT_BITS) % BLOCK_PATIENTS < patient)
            run.start = middle + 1;
        else run.stop = middle;
    }
    return run.start;
}

bool select_batch(const Call *call, Scan *scan, size_t stop_patient, size_t *length) {
    const uint64_t *starts = scan->block_starts + call->block;
    scan->batch_run_count = starts[1] - starts[0];
    FOR_EACH(index, scan->batch_run_count) {
        Run run = scan->runs[starts[0] + index];
        const uint8_t *patients = locate_column(call, scan, 0, PATIENT_BITS, run.stop);
        if (!patients || run.start > run.stop) return false;
        if (call->first_patient) run.start = find_patient(patients, run, call->first_patient);
        if (stop_patient < BLOCK_PATIENTS) run.stop = find_patient(patients, run, stop_patient);
        scan->batch_runs[index] = run;
        *length += run.stop - run.start;
    }
    return true;
}

INLINE void decode_ordinals(int64_t *values, size_t length, int64_t minimum, int64_t null_ordinal) {
    FOR_EACH(row, length)
        values[row] = select_lane(values[row] == null_ordinal, NULL_VALUE, values[row] + minimum);
}

KERNEL(read_column) {
    OUTPUT;
    const Scan *scan = call->scan;
    size_t column = (size_t)call->parameters[0], width = (size_t)call->parameters[1];
    if (column >= scan->column_count || width - 1 >= 64) return false;
    uint64_t mask = UINT64_MAX >> (64 - width);
    FOR_EACH(index, scan->batch_run_count) {
        Run run = scan->batch_runs[index];
        const uint8_t *bytes = locate_column(call, scan, column, width, run.stop);
        if (!bytes) return false;
        size_t next_start = scan->batch_runs[MIN(index + PREFETCH_RUNS, index_stop - 1)].start;
        __builtin_prefetch((void *)((uintptr_t)bytes + next_start * width / 8));
#pragma GCC unroll 4
        for (size_t row = run.start; row < run.stop; row++)
            *output++ = (int64_t)(read_bits(bytes, row * width) & mask);
    }
    int64_t minimum = column ? call->parameters[2] : -(int64_t)call->first_patient;
    decode_ordinals(output - call->lengths[0], call->lengths[0], minimum, call->parameters[3]);
    return true;
}

KERNEL(read_codes) {
    OUTPUT;
    FOR_EACH(index, call->scan->batch_run_count) {
        Run run = call->scan->batch_runs[index];
        int64_t id = select_scalar(run.code, (int64_t)run.code - 1, NULL_VALUE);
        FOR_EACH(row, run.stop - run.start) *output++ = id;
    }
    return true;
}

/* Returns the batch's first word of the lowest plane, or NULL. */
INLINE uint64_t *locate_planes(const Call *call, size_t plane_count) {
    if (plane_count > MAX_PLANES ||
        (call->block + 1) * plane_count * CHUNK_BYTES > call->buffer_size_bytes)
        return NULL;
    size_t row = call->block * plane_count * CHUNK_ROWS + call->first_patient;
    return (uint64_t *)call->buffer + row / WORD_PATIENTS;
}

KERNEL(read_planes) {
    OUTPUT;
    size_t plane_count = (size_t)call->parameters[0];
    const uint64_t *words = locate_planes(call, plane_count);
    if (!words) return false;
    FOR_EACH(index, call->lengths[0] / WORD_PATIENTS) {
        uint64_t ordinals[WORD_PATIENTS] = {0};
        FOR_EACH(plane, plane_count) {
            uint64_t word = words[plane * CHUNK_ROWS / WORD_PATIENTS + index];
            FOR_EACH(bit, WORD_PATIENTS) ordinals[bit] |= (word >> bit & 1) << plane;
        }
        memcpy(output + index * WORD_PATIENTS, ordinals, sizeof ordinals);
    }
    decode_ordinals(output, call->lengths[0], call->parameters[1], call->parameters[2]);
    return true;
}

KERNEL(write_planes) {
    OUTPUT;
    INPUT(values, 1);
    PARAMETER(minimum, 1);
    PARAMETER(null_ordinal, 2);
    size_t plane_count = (size_t)call->parameters[0];
    uint64_t *words = locate_planes(call, plane_count);
    if (!words) return false;
    FOR_EACH(row, call->lengths[0]) {
        int64_t value = MAX(values[row], minimum), maximum = minimum + null_ordinal - 1;
        int64_t ordinal = MIN(value, maximum) - minimum;
        output[row] = select_lane(values[row] == NULL_VALUE, null_ordinal, ordinal);
    }
    FOR_EACH(index, call->lengths[0] / WORD_PATIENTS) {
        const uint64_t *ordinals = (uint64_t *)output + index * WORD_PATIENTS;
        FOR_EACH(plane, plane_count) {
            uint64_t word = 0;
            FOR_EACH(bit, WORD_PATIENTS) word |= (ordinals[bit] >> plane & 1) << bit;
            words[plane * CHUNK_ROWS / WORD_PATIENTS + index] = word;
        }
    }
    return true;
}
