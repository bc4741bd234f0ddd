/* The Python module: parses a program, and runs it on batches of patients without the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <setjmp.h>

#include "machine.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#else
#define ASAN_POISON_MEMORY_REGION(address, size_bytes) ((void)0)
#define ASAN_UNPOISON_MEMORY_REGION(address, size_bytes) ((void)0)
#endif

typedef struct {
    size_t length;
    int64_t *items;
} Integers;

typedef struct {
    const EventKernel *kernel;
    Integers registers, parameters;
    void *buffer;
    size_t buffer_size_bytes;
} Step;

/* Domain 0 is the patients. The scans follow, and then concatenations of earlier domains. */
typedef struct {
    Call call;
    size_t patient_count, block_count, max_batch_bytes;
    size_t scan_count, concatenation_count, step_count;
    Scan *scans;
    Integers *concatenations, register_domains;
    Step *steps;
    size_t *domain_lengths;
    int64_t **vectors;
    char *arena;
    size_t arena_size_bytes;
    bool is_out_of_memory;
    void **allocations; /* A linked list. */
    jmp_buf on_error;
} Machine;

#define REQUIRE(condition) ((condition) ? (void)0 : reject_program(machine, #condition))
#define ALLOCATE(type, count) ((type *)allocate_zeros(machine, sizeof(type) * (count)))

static _Noreturn void reject_program(Machine *machine, const char *condition) {
    if (!PyErr_Occurred())
        PyErr_Format(PyExc_ValueError, "invalid event program: expected %s", condition);
    longjmp(machine->on_error, 1);
}

static void *allocate_zeros(Machine *machine, size_t size_bytes) {
    void **allocation = calloc(1, sizeof(void *) + size_bytes);
    REQUIRE(allocation || PyErr_NoMemory());
    *allocation = machine->allocations;
    return (machine->allocations = allocation) + 1;
}

/* The caller keeps `object` alive, and does not resize it. */
static void *parse_buffer(Machine *machine, PyObject *object, int flags, size_t *size_bytes) {
    Py_buffer view;
    REQUIRE(PyObject_GetBuffer(object, &view, flags) == 0);
    void *data = view.buf;
    *size_bytes = (size_t)view.len;
    PyBuffer_Release(&view);
    REQUIRE((uintptr_t)data % 8 == 0);
    return data;
}

static Integers parse_integers(Machine *machine, PyObject *tuple, uint64_t maximum) {
    REQUIRE(PyTuple_Check(tuple));
    size_t length = (size_t)PyTuple_GET_SIZE(tuple);
    int64_t *items = ALLOCATE(int64_t, MAX(length, MAX_PARAMETERS));
    for (size_t index = 0; index < length; index++) {
        items[index] = PyLong_AsLongLong(PyTuple_GET_ITEM(tuple, index));
        REQUIRE(!PyErr_Occurred() && (uint64_t)items[index] <= maximum);
    }
    return (Integers){length, items};
}

static Scan parse_scan(Machine *machine, PyObject *fields) {
    PyObject *runs, *offsets;
    unsigned char column_count;
    REQUIRE(PyArg_Parse(fields, "(OOb)", &runs, &offsets, &column_count));
    size_t size_bytes, block_count = machine->block_count, max_run_count = 0;
    Scan scan = {.column_count = column_count};
    scan.column_offsets = parse_buffer(machine, offsets, PyBUF_SIMPLE, &size_bytes);
    REQUIRE(column_count > 0 && size_bytes == 8 * block_count * column_count);
    const uint64_t *starts = parse_buffer(machine, runs, PyBUF_SIMPLE, &size_bytes);
    REQUIRE(size_bytes >= 8 * (block_count + 1));
    REQUIRE(starts[block_count] <= (size_bytes - 8 * (block_count + 1)) / sizeof(Run));
    for (size_t block = 0; block < block_count; block++) {
        REQUIRE(starts[block] <= starts[block + 1]);
        max_run_count = MAX(max_run_count, starts[block + 1] - starts[block]);
    }
    scan.block_starts = starts;
    scan.runs = (const Run *)(starts + block_count + 1);
    scan.batch_runs = ALLOCATE(Run, max_run_count);
    return scan;
}

static Step parse_step(Machine *machine, PyObject *fields) {
    const char *name;
    PyObject *registers, *parameters, *buffer;
    REQUIRE(PyArg_Parse(fields, "(sOOO)", &name, &registers, &parameters, &buffer));
    Step step = {.kernel = event_kernels};
    while (step.kernel->name && strcmp(step.kernel->name, name)) step.kernel++;
    REQUIRE(step.kernel->name && machine->register_domains.length > 0);
    step.registers = parse_integers(machine, registers, machine->register_domains.length - 1);
    step.parameters = parse_integers(machine, parameters, UINT64_MAX);
    int flags = strcmp(name, "write_planes") ? PyBUF_SIMPLE : PyBUF_WRITABLE;
    if (buffer != Py_None) step.buffer = parse_buffer(machine, buffer, flags, &step.buffer_size_bytes);
    const char *signature = step.kernel->signature;
    const int64_t *numbers = step.registers.items, *domains = machine->register_domains.items;
    REQUIRE(step.registers.length - 1 < MAX_OPERANDS);
    REQUIRE(!signature || strlen(signature) == step.registers.length);
    for (size_t index = 0; index < step.registers.length; index++) {
        REQUIRE(index == 0 || numbers[index] != numbers[0]);
        if (!signature) continue;
        int64_t domain = domains[numbers[index]];
        REQUIRE(domain == domains[numbers[strchr(signature, signature[index]) - signature]]);
        REQUIRE(signature[index] != 'p' || domain == 0);
        REQUIRE(signature[index] != 's' || (size_t)domain - 1 < machine->scan_count);
    }
    return step;
}

static bool parse_machine(Machine *machine, PyObject *scans, PyObject *concatenations,
                          PyObject *register_domains, PyObject *steps) {
    if (setjmp(machine->on_error)) return false;
    machine->scans = ALLOCATE(Scan, machine->scan_count = (size_t)PyList_GET_SIZE(scans));
    for (size_t index = 0; index < machine->scan_count; index++)
        machine->scans[index] = parse_scan(machine, PyList_GET_ITEM(scans, index));
    size_t count = machine->concatenation_count = (size_t)PyList_GET_SIZE(concatenations);
    machine->concatenations = ALLOCATE(Integers, count);
    for (size_t index = 0; index < count; index++)
        machine->concatenations[index] = parse_integers(
            machine, PyList_GET_ITEM(concatenations, index), machine->scan_count + index);
    machine->register_domains = parse_integers(machine, register_domains, machine->scan_count + count);
    machine->domain_lengths = ALLOCATE(size_t, 1 + machine->scan_count + count);
    machine->vectors = ALLOCATE(int64_t *, machine->register_domains.length);
    machine->steps = ALLOCATE(Step, machine->step_count = (size_t)PyList_GET_SIZE(steps));
    for (size_t index = 0; index < machine->step_count; index++)
        machine->steps[index] = parse_step(machine, PyList_GET_ITEM(steps, index));
    return true;
}

static size_t get_register_length(const Machine *machine, size_t number) {
    return machine->domain_lengths[machine->register_domains.items[number]];
}

/* The extra cache line keeps vectors of equal length from sharing cache sets. */
static size_t get_padded_size(size_t length) { return (length / 8 + 2) * LINE_BYTES; }

static bool measure_domains(Machine *machine, size_t stop_patient) {
    size_t *length = machine->domain_lengths;
    *length++ = stop_patient - machine->call.first_patient;
    for (size_t index = 0; index < machine->scan_count + machine->concatenation_count; index++) {
        *length = 0;
        if (index >= machine->scan_count) {
            Integers parts = machine->concatenations[index - machine->scan_count];
            for (size_t part = 0; part < parts.length; part++)
                *length += machine->domain_lengths[parts.items[part]];
        } else if (!select_batch(&machine->call, machine->scans + index, stop_patient, length)) {
            return false;
        }
        if (*length++ >> 40) return false;
    }
    return true;
}

static size_t measure_scratch(const Machine *machine) {
    size_t max_length = 0;
    for (const Step *step = machine->steps; step < machine->steps + machine->step_count; step++) {
        size_t length = BASE_SCRATCH_LENGTH;
        for (size_t index = 0; step->kernel->needs_scratch && index < step->registers.length; index++)
            length += 3 * get_register_length(machine, step->registers.items[index]);
        max_length = MAX(max_length, length);
    }
    return max_length;
}

static bool place_vectors(Machine *machine, size_t size_bytes, size_t scratch_length) {
    if (size_bytes > machine->arena_size_bytes) {
        /* Untouched pages cost nothing, whereas each new arena's pages would fault again. */
        free(machine->arena);
        machine->arena_size_bytes = MAX(size_bytes, get_padded_size(machine->max_batch_bytes / 8));
        /* Below this size, every index fits 32 bits. */
        machine->arena = size_bytes >> 35 ? NULL : aligned_alloc(LINE_BYTES, machine->arena_size_bytes);
        if ((machine->is_out_of_memory = !machine->arena)) return false;
    }
    char *cursor = machine->arena;
    ASAN_POISON_MEMORY_REGION(cursor, size_bytes);
    for (size_t index = 0; index < machine->register_domains.length; index++) {
        machine->vectors[index] = (int64_t *)cursor;
        ASAN_UNPOISON_MEMORY_REGION(cursor, 8 * get_register_length(machine, index));
        cursor += get_padded_size(get_register_length(machine, index));
    }
    machine->call.scratch = cursor;
    ASAN_UNPOISON_MEMORY_REGION(cursor, 8 * scratch_length);
    (void)scratch_length;
    return true;
}

/* Halves the range of patients until its vectors fit max_batch_bytes. */
static bool run_batch(Machine *machine, size_t first_patient, size_t stop_patient) {
    Call *call = &machine->call;
    call->first_patient = first_patient;
    if (!measure_domains(machine, stop_patient)) return false;
    size_t scratch_length = measure_scratch(machine), size_bytes = get_padded_size(scratch_length);
    for (size_t index = 0; index < machine->register_domains.length; index++)
        size_bytes += get_padded_size(get_register_length(machine, index));
    size_t middle = (first_patient + stop_patient) / 2 / WORD_PATIENTS * WORD_PATIENTS;
    if (size_bytes > machine->max_batch_bytes && middle > first_patient)
        return run_batch(machine, first_patient, middle) && run_batch(machine, middle, stop_patient);
    if (!place_vectors(machine, size_bytes, scratch_length)) return false;
    for (const Step *step = machine->steps; step < machine->steps + machine->step_count; step++) {
        call->operand_count = step->registers.length;
        for (size_t index = 0; index < step->registers.length; index++) {
            call->vectors[index] = machine->vectors[step->registers.items[index]];
            call->lengths[index] = get_register_length(machine, step->registers.items[index]);
        }
        size_t scan_index = (size_t)machine->register_domains.items[step->registers.items[0]] - 1;
        call->scan = scan_index < machine->scan_count ? machine->scans + scan_index : NULL;
        call->parameters = step->parameters.items;
        call->buffer = step->buffer;
        call->buffer_size_bytes = step->buffer_size_bytes;
        if (!step->kernel->run(call)) return false;
    }
    return true;
}

static bool run_blocks(Machine *machine, uint64_t *next_block) {
    size_t block;
    while ((block = __atomic_fetch_add(next_block, 1, __ATOMIC_RELAXED)) < machine->block_count) {
        size_t count = MIN(machine->patient_count - block * BLOCK_PATIENTS, BLOCK_PATIENTS);
        machine->call.block = block;
        if (!run_batch(machine, 0, count + -count % WORD_PATIENTS)) return false;
    }
    return true;
}

static PyObject *run_program(PyObject *module, PyObject *arguments) {
    (void)module;
    Py_buffer mapping, next_block;
    unsigned patient_count, max_batch_bytes;
    PyObject *scans, *concatenations, *register_domains, *steps;
    if (!PyArg_ParseTuple(arguments, "y*IO!O!OO!Iw*", &mapping, &patient_count, &PyList_Type, &scans,
                          &PyList_Type, &concatenations, &register_domains, &PyList_Type, &steps,
                          &max_batch_bytes, &next_block))
        return NULL;
    Machine machine = {.call = {.mapping = mapping.buf, .mapping_size_bytes = (size_t)mapping.len},
                       .patient_count = patient_count,
                       .block_count = ((size_t)patient_count + BLOCK_PATIENTS - 1) / BLOCK_PATIENTS,
                       .max_batch_bytes = max_batch_bytes};
    if (next_block.len != 8 || (uintptr_t)next_block.buf % 8) {
        PyErr_SetString(PyExc_ValueError, "next_block must be one aligned 64-bit integer");
    } else if (parse_machine(&machine, scans, concatenations, register_domains, steps)) {
        PyThreadState *thread_state = PyEval_SaveThread();
        bool is_complete = run_blocks(&machine, next_block.buf);
        free(machine.arena);
        PyEval_RestoreThread(thread_state);
        if (machine.is_out_of_memory) PyErr_NoMemory();
        else if (!is_complete) PyErr_SetString(PyExc_ValueError, "an event index is out of range");
    }
    for (void **allocation; (allocation = machine.allocations); free(allocation))
        machine.allocations = *allocation;
    PyBuffer_Release(&mapping);
    PyBuffer_Release(&next_block);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

/* A counting sort by block. `starts` has block_count + 1 zeros, and space for the runs follows. */
static bool sort_runs(const Run *runs, const uint64_t *bounds, size_t bound_count,
                      size_t block_count, uint64_t *starts) {
    Run *sorted = (Run *)(starts + block_count + 1);
    for (size_t pair = 0; pair < bound_count; pair += 2) {
        for (size_t index = bounds[pair]; index < bounds[pair + 1]; index++) {
            if (runs[index].block >= block_count) return false;
            starts[runs[index].block]++;
        }
    }
    for (size_t block = 0; block < block_count; block++) starts[block + 1] += starts[block];
    for (size_t pair = bound_count; pair; pair -= 2)
        for (size_t index = bounds[pair - 1]; index-- > bounds[pair - 2];)
            sorted[--starts[runs[index].block]] = runs[index];
    return true;
}

static PyObject *select_runs(PyObject *module, PyObject *arguments) {
    (void)module;
    Py_buffer runs, ranges;
    unsigned block_count;
    if (!PyArg_ParseTuple(arguments, "y*y*I", &runs, &ranges, &block_count)) return NULL;
    const uint64_t *bounds = ranges.buf;
    size_t bound_count = (size_t)ranges.len / 16 * 2, header_bytes = 8 * ((size_t)block_count + 1);
    size_t size_bytes = header_bytes;
    bool is_valid = ((uintptr_t)runs.buf | (uintptr_t)bounds) % 8 == 0;
    for (size_t pair = 0; is_valid && pair < bound_count; pair += 2) {
        uint64_t start = bounds[pair], stop = bounds[pair + 1];
        is_valid = start <= stop && stop <= (size_t)runs.len / sizeof(Run);
        size_bytes += (stop - start) * sizeof(Run);
    }
    PyObject *result = is_valid ? PyBytes_FromStringAndSize(NULL, (Py_ssize_t)size_bytes) : NULL;
    if (result) {
        uint64_t *starts = memset(PyBytes_AS_STRING(result), 0, header_bytes);
        PyThreadState *thread_state = PyEval_SaveThread();
        is_valid = sort_runs(runs.buf, bounds, bound_count, block_count, starts);
        PyEval_RestoreThread(thread_state);
    }
    if (!is_valid) {
        Py_CLEAR(result);
        PyErr_SetString(PyExc_ValueError, "a run's index or block is out of range");
    }
    PyBuffer_Release(&runs);
    PyBuffer_Release(&ranges);
    return result;
}

static PyObject *pack_values(PyObject *module, PyObject *arguments) {
    (void)module;
    Py_buffer values;
    unsigned char width;
    if (!PyArg_ParseTuple(arguments, "y*b", &values, &width)) return NULL;
    size_t count = (size_t)values.len / 8, size_bytes = (count * width / 64 + 2) * 8;
    PyObject *result = width > 64 ? PyErr_Format(PyExc_ValueError, "width %d exceeds 64", width)
                                  : PyBytes_FromStringAndSize(NULL, (Py_ssize_t)size_bytes);
    if (result) {
        uint64_t *words = (uint64_t *)PyBytes_AS_STRING(result);
        PyThreadState *thread_state = PyEval_SaveThread();
        memset(words, 0, size_bytes);
        for (size_t index = 0, bit = 0; index < count; index++, bit += width) {
            uint64_t value;
            memcpy(&value, (char *)values.buf + 8 * index, sizeof value);
            words[bit / 64] |= value << bit % 64;
            words[bit / 64 + 1] = value >> 1 >> (63 - bit % 64);
        }
        PyEval_RestoreThread(thread_state);
    }
    PyBuffer_Release(&values);
    return result;
}

static PyMethodDef methods[] = {
    {"run_program", run_program, METH_VARARGS, NULL},
    {"select_runs", select_runs, METH_VARARGS, NULL},
    {"pack_values", pack_values, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_events", .m_size = -1,
                                        .m_methods = methods};

PyMODINIT_FUNC PyInit__events(void) { return PyModule_Create(&definition); }
