/* The Python module: parses a program, and runs it without the GIL. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <setjmp.h>

#include "evaluation.h"

#define ARENA_NAME "stickystats.store.events.arena"
#define THREAD_GRANT_NAME "stickystats.store.events.thread_grant"

typedef struct {
    size_t length;
    int64_t *items;
} Integers;

typedef struct {
    Machine machine;
    bool is_streamed;
    void **allocations; /* A linked list. */
    jmp_buf on_error;
} Parser;

#define REQUIRE(condition) ((condition) ? (void)0 : reject_program(parser, #condition))
#define ALLOCATE(type, count) ((type *)allocate_zeros(parser, sizeof(type) * (count)))

static _Noreturn void reject_program(Parser *parser, const char *condition) {
    if (!PyErr_Occurred())
        PyErr_Format(PyExc_ValueError, "invalid event program: expected %s", condition);
    longjmp(parser->on_error, 1);
}

static void *allocate_zeros(Parser *parser, size_t size_bytes) {
    void **allocation = calloc(1, sizeof(void *) + size_bytes);
    REQUIRE(allocation || PyErr_NoMemory());
    *allocation = parser->allocations;
    return (parser->allocations = allocation) + 1;
}

/* The caller keeps `object` alive, and does not resize it. */
static void *parse_buffer(Parser *parser, PyObject *object, int flags, size_t *size_bytes) {
    Py_buffer view;
    REQUIRE(PyObject_GetBuffer(object, &view, flags) == 0);
    void *data = view.buf;
    *size_bytes = (size_t)view.len;
    PyBuffer_Release(&view);
    REQUIRE((uintptr_t)data % 8 == 0);
    return data;
}

static Integers parse_integers(Parser *parser, PyObject *tuple, uint64_t maximum) {
    REQUIRE(PyTuple_Check(tuple));
    size_t length = (size_t)PyTuple_GET_SIZE(tuple);
    int64_t *items = ALLOCATE(int64_t, length);
    for (size_t index = 0; index < length; index++) {
        items[index] = PyLong_AsLongLong(PyTuple_GET_ITEM(tuple, index));
        REQUIRE(!PyErr_Occurred() && (uint64_t)items[index] <= maximum);
    }
    return (Integers){length, items};
}

static Search parse_search(Parser *parser, PyObject *fields, const uint64_t *text_offsets) {
    PyObject *keys;
    unsigned long long shift;
    REQUIRE(PyArg_Parse(fields, "(O!K)", &PyTuple_Type, &keys, &shift));
    size_t key_count = (size_t)PyTuple_GET_SIZE(keys), word_count = 0;
    Lookup lookup = {.code_count = parser->machine.code_count,
                     .text_offsets = text_offsets,
                     .key_count = key_count,
                     .keys = ALLOCATE(Key, key_count),
                     .ids = ALLOCATE(uint32_t, key_count)};
    FOR_EACH(index, key_count) {
        REQUIRE(PyBytes_Check(PyTuple_GET_ITEM(keys, index)));
        word_count += (size_t)PyBytes_GET_SIZE(PyTuple_GET_ITEM(keys, index)) / 8 + 1;
    }
    uint64_t *words = ALLOCATE(uint64_t, word_count);
    FOR_EACH(index, key_count) {
        PyObject *key = PyTuple_GET_ITEM(keys, index);
        size_t size_bytes = (size_t)PyBytes_GET_SIZE(key);
        lookup.keys[index] = create_key(words, PyBytes_AS_STRING(key), size_bytes);
        words += (size_bytes + 7) / 8;
    }
    return (Search){lookup, shift, ALLOCATE(uint64_t, key_count)};
}

static void parse_dictionary(Parser *parser, PyObject *fields) {
    Machine *machine = &parser->machine;
    PyObject *offsets, *searches;
    REQUIRE(PyArg_Parse(fields, "(OO!)", &offsets, &PyList_Type, &searches));
    size_t size_bytes;
    const uint64_t *text_offsets = parse_buffer(parser, offsets, PyBUF_SIMPLE, &size_bytes);
    REQUIRE((machine->code_count = size_bytes / 8 - 2) <= INT32_MAX);
    machine->searches = ALLOCATE(Search, machine->search_count = PyList_GET_SIZE(searches));
    FOR_EACH(index, machine->search_count)
        machine->searches[index] =
            parse_search(parser, PyList_GET_ITEM(searches, index), text_offsets);
}

static const Search *get_search(Parser *parser, PyObject *number) {
    size_t index = PyLong_AsSize_t(number);
    REQUIRE(index < parser->machine.search_count);
    return parser->machine.searches + index;
}

static Scan parse_scan(Parser *parser, PyObject *fields) {
    PyObject *search, *code_starts, *runs, *offsets, *mapping;
    unsigned char index_number, column_count;
    REQUIRE(PyArg_Parse(fields, "(OOOObbO)", &search, &code_starts, &runs, &offsets, &index_number,
                        &column_count, &mapping));
    size_t size_bytes, block_count = parser->machine.block_count;
    Scan scan = {.index_number = index_number, .column_count = column_count};
    if (search != Py_None) scan.search = &get_search(parser, search)->lookup;
    scan.column_offsets = parse_buffer(parser, offsets, PyBUF_SIMPLE, &size_bytes);
    REQUIRE(index_number < column_count && size_bytes == 8 * block_count * column_count);
    scan.code_starts = parse_buffer(parser, code_starts, PyBUF_SIMPLE, &size_bytes);
    REQUIRE(size_bytes == 8 * (parser->machine.code_count + 2));
    REQUIRE(scan.runs = parse_buffer(parser, runs, PyBUF_SIMPLE, &size_bytes));
    scan.run_count = MIN(size_bytes / sizeof(Run), UINT32_MAX);
    scan.mapping = parser->machine.context.mapping;
    scan.mapping_size_bytes = parser->machine.context.mapping_size_bytes;
    if (mapping != Py_None)
        scan.mapping = parse_buffer(parser, mapping, PyBUF_SIMPLE, &scan.mapping_size_bytes);
    return scan;
}

static Domain parse_domain(Parser *parser, PyObject *fields, size_t index) {
    PyObject *scan, *parts;
    Py_ssize_t max_count, source;
    REQUIRE(PyArg_Parse(fields, "(OOnn)", &scan, &parts, &max_count, &source) &&
            (size_t)max_count < MAX_LENGTH);
    Integers numbers = parse_integers(parser, parts, index - 1);
    Domain domain = {
        .parts = numbers.items, .part_count = numbers.length, .max_count = (size_t)max_count};
    REQUIRE((domain.source = (size_t)source) < index && (!source || domain.part_count));
    if (scan != Py_None) domain.scan = parse_scan(parser, scan);
    return domain;
}

static void check_signature(Parser *parser, const Step *step, const char *signature) {
    REQUIRE(strlen(signature) == step->operand_count + 1);
    FOR_EACH(index, step->operand_count) {
        size_t first = (size_t)(strchr(signature, signature[index + 1]) - signature);
        REQUIRE(step->operands[index]->domain ==
                (first ? step->operands[first - 1] : step)->domain);
    }
}

static Step parse_step(Parser *parser, PyObject *fields, size_t step_index) {
    Machine *machine = &parser->machine;
    const char *name;
    Py_ssize_t domain;
    PyObject *operand_tuple, *parameter_tuple, *buffer;
    REQUIRE(
        PyArg_Parse(fields, "(snOOO)", &name, &domain, &operand_tuple, &parameter_tuple, &buffer));
    Step step = {.kernel = machine->kernel_set->kernels, .domain = (size_t)domain};
    while (step.kernel->name && strcmp(step.kernel->name, name)) step.kernel++;
    REQUIRE(step.kernel->name && step.domain < machine->domain_count);
    Integers operands = parse_integers(parser, operand_tuple, step_index - 1);
    Integers parameters = parse_integers(parser, parameter_tuple, UINT64_MAX);
    REQUIRE(parameters.length <= MAX_PARAMETERS && (step_index > 0 || operands.length == 0));
    memcpy(step.parameters, parameters.items, parameters.length * sizeof(int64_t));
    step.operands = ALLOCATE(Step *, step.operand_count = operands.length);
    FOR_EACH(index, operands.length) step.operands[index] = machine->steps + operands.items[index];
    if (step.kernel->signature) check_signature(parser, &step, step.kernel->signature);
    int flags = strcmp(name, "write_planes") ? PyBUF_SIMPLE : PyBUF_WRITABLE;
    if (PyLong_Check(buffer)) {
        const Search *search = get_search(parser, buffer);
        step.buffer = search->values;
        step.buffer_size_bytes = search->lookup.key_count * machine->value_bytes;
    } else if (buffer != Py_None) {
        step.buffer = parse_buffer(parser, buffer, flags, &step.buffer_size_bytes);
        step.is_streamed = parser->is_streamed && flags == PyBUF_WRITABLE;
    }
    if (!strcmp(name, "read_codes"))
        for (size_t index = step.domain; index; index = machine->domains[index].source)
            machine->domains[index].scan.reads_codes = true;
    return step;
}

static bool has_avx2(void) {
#ifdef __x86_64__
    return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
           __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("popcnt");
#else
    return false;
#endif
}

static const KernelSet *find_kernels(const char *instruction_set, size_t value_bytes) {
    if (value_bytes != 4 && value_bytes != 8) return NULL;
#ifdef __x86_64__
    if (!strcmp(instruction_set, "avx2") && has_avx2())
        return value_bytes == 4 ? &kernels_avx2_32 : &kernels_avx2_64;
#endif
    if (strcmp(instruction_set, "baseline")) return NULL;
    return value_bytes == 4 ? &kernels_baseline_32 : &kernels_baseline_64;
}

static bool parse_program(Parser *parser, PyObject *dictionary, PyObject *domains,
                          PyObject *steps) {
    if (setjmp(parser->on_error)) return false;
    Machine *machine = &parser->machine;
    REQUIRE(machine->kernel_set);
    parse_dictionary(parser, dictionary);
    machine->domains =
        ALLOCATE(Domain, machine->domain_count = 1 + (size_t)PyList_GET_SIZE(domains));
    for (size_t index = 1; index < machine->domain_count; index++)
        machine->domains[index] = parse_domain(parser, PyList_GET_ITEM(domains, index - 1), index);
    size_t step_count = machine->step_count = (size_t)PyList_GET_SIZE(steps);
    machine->steps = ALLOCATE(Step, step_count);
    FOR_EACH(index, step_count)
        machine->steps[index] = parse_step(parser, PyList_GET_ITEM(steps, index), index);
    machine->schedule = ALLOCATE(Step *, step_count);
    machine->stages = ALLOCATE(Stage, step_count);
    machine->slots = ALLOCATE(Slot, step_count);
    schedule_steps(machine, ALLOCATE(size_t, step_count));
    return true;
}

static void destroy_arena(PyObject *capsule) {
    Arena *arena = PyCapsule_GetPointer(capsule, ARENA_NAME);
    release_arena(arena);
    free(arena);
}

static PyObject *create_arena(PyObject *module, PyObject *unused) {
    (void)module, (void)unused;
    Arena *arena = calloc(1, sizeof *arena);
    PyObject *capsule = arena ? PyCapsule_New(arena, ARENA_NAME, destroy_arena) : PyErr_NoMemory();
    if (!capsule) free(arena);
    return capsule;
}

static void destroy_thread_grant(PyObject *capsule) {
    ThreadGrant *grant = PyCapsule_GetPointer(capsule, THREAD_GRANT_NAME);
    pthread_mutex_destroy(&grant->mutex);
    free(grant);
}

static PyObject *create_thread_grant(PyObject *module, PyObject *unused) {
    (void)module, (void)unused;
    ThreadGrant *grant = malloc(sizeof *grant);
    if (!grant) return PyErr_NoMemory();
    *grant = (ThreadGrant){.mutex = PTHREAD_MUTEX_INITIALIZER};
    PyObject *capsule = PyCapsule_New(grant, THREAD_GRANT_NAME, destroy_thread_grant);
    if (!capsule) free(grant);
    return capsule;
}

static PyObject *grant_workers(PyObject *module, PyObject *arguments) {
    (void)module;
    PyObject *capsule;
    unsigned char worker_count;
    if (!PyArg_ParseTuple(arguments, "Ob", &capsule, &worker_count)) return NULL;
    ThreadGrant *grant = PyCapsule_GetPointer(capsule, THREAD_GRANT_NAME);
    if (!grant) return NULL;
    PyThreadState *thread_state = PyEval_SaveThread();
    raise_worker_count(grant, worker_count);
    PyEval_RestoreThread(thread_state);
    Py_RETURN_NONE;
}

/* A Python callable, and the exception that it raised. */
typedef struct {
    PyObject *function, *type, *value, *traceback;
} Loader;

static bool call_loader(void *state, size_t block) {
    Loader *loader = state;
    PyGILState_STATE gil_state = PyGILState_Ensure();
    PyObject *result = PyObject_CallFunction(loader->function, "n", (Py_ssize_t)block);
    if (!result) PyErr_Fetch(&loader->type, &loader->value, &loader->traceback);
    Py_XDECREF(result);
    PyGILState_Release(gil_state);
    return result;
}

/* Its exception, if any, stays set. */
static void call_scanner(Evaluation *evaluation, PyObject *scan_blocks) {
    BlockSource source = create_block_source(evaluation);
    PyObject *capsule = PyCapsule_New(&source, BLOCK_SOURCE_NAME, NULL);
    if (!capsule) return;
    PyObject *result = PyObject_CallOneArg(scan_blocks, capsule);
    Py_XDECREF(result);
    PyCapsule_SetName(capsule, NULL); /* No scan accepts it once `source` is invalid. */
    Py_DECREF(capsule);
}

static void run_evaluation(Evaluation *evaluation, Arena *arena, PyObject *scan_blocks,
                           PyObject *load_block) {
    Machine *machine = evaluation->caller.machine;
    Loader loader = {.function = load_block};
    if (load_block != Py_None) evaluation->load_block = call_loader, evaluation->loader = &loader;
    machine->arena = *arena, *arena = (Arena){0};
    if (scan_blocks != Py_None) call_scanner(evaluation, scan_blocks);
    PyThreadState *thread_state = PyEval_SaveThread();
    bool is_complete = scan_blocks != Py_None || run_blocks(evaluation);
    release_evaluation(evaluation);
    PyEval_RestoreThread(thread_state);
    *arena = machine->arena;
    if (loader.type) PyErr_Restore(loader.type, loader.value, loader.traceback);
    else if (machine->is_out_of_memory || evaluation->is_out_of_memory) PyErr_NoMemory();
    else if (!is_complete) PyErr_SetString(PyExc_ValueError, "an event index is out of range");
}

static PyObject *run_program(PyObject *module, PyObject *arguments) {
    (void)module;
    const char *instruction_set;
    Py_buffer mapping, padding_bytes, stop_request;
    double padding_time_s, stop_duration_s, binding_time_s, final_time_s, final_ratio, slowdown;
    unsigned long long seed;
    unsigned value_bytes, block_count, max_segment_count, max_batch_bytes;
    unsigned range_count, range_length;
    unsigned char max_worker_count;
    PyObject *capsule, *dictionary, *domains, *steps, *scan_blocks, *load_block, *grant_capsule;
    if (!PyArg_ParseTuple(arguments, "OsIy*IO!O!IIOy*dKy*dO(II)O(Obdddd)", &capsule, &instruction_set,
                          &value_bytes, &mapping, &block_count, &PyList_Type, &domains,
                          &PyList_Type, &steps, &max_segment_count, &max_batch_bytes, &dictionary,
                          &padding_bytes, &padding_time_s, &seed, &stop_request, &stop_duration_s,
                          &scan_blocks, &range_count, &range_length, &load_block, &grant_capsule,
                          &max_worker_count, &binding_time_s, &final_time_s, &final_ratio,
                          &slowdown))
        return NULL;
    Parser parser = {
        .is_streamed = scan_blocks != Py_None,
        .machine = {.context = {.mapping = mapping.buf,
                                .mapping_size_bytes = (size_t)mapping.len,
                                .stop_requested_at_ns = stop_request.buf},
                    .value_bytes = value_bytes,
                    .block_count = block_count,
                    .max_segment_count = max_segment_count,
                    .max_batch_bytes = max_batch_bytes,
                    .padding = {.bytes = padding_bytes.buf, .state = seed},
                    .kernel_set = find_kernels(instruction_set, value_bytes)}};
    Arena *arena = PyCapsule_GetPointer(capsule, ARENA_NAME);
    Evaluation evaluation = {.caller = {.machine = &parser.machine},
                             .grant = PyCapsule_GetPointer(grant_capsule, THREAD_GRANT_NAME),
                             .max_worker_count = max_worker_count,
                             .range_count = range_count,
                             .range_block_count = (size_t)range_length * BLOCK_CHUNKS,
                             .delay_ns = 1e9 * padding_time_s,
                             .binding_ns = 1e9 * binding_time_s,
                             .final_ns = 1e9 * final_time_s,
                             .final_ratio = final_ratio,
                             .worker_slowdown = slowdown,
                             .stop_duration_ns = 1e9 * stop_duration_s};
    if (padding_bytes.len != PADDING_BYTES)
        PyErr_Format(PyExc_ValueError, "padding_bytes has %zd bytes, expected %zu",
                     padding_bytes.len, PADDING_BYTES);
    else if (stop_request.len != 8 || (uintptr_t)stop_request.buf % 8)
        PyErr_SetString(PyExc_ValueError, "stop_request must be one aligned int64");
    else if (!range_count || !range_length)
        PyErr_SetString(PyExc_ValueError, "range_count and range_length must be positive");
    else if (load_block != Py_None && max_worker_count)
        PyErr_SetString(PyExc_ValueError, "with load_block, max_worker_count must be 0");
    else if (arena && evaluation.grant && parse_program(&parser, dictionary, domains, steps))
        run_evaluation(&evaluation, arena, scan_blocks, load_block);
    for (void **allocation; (allocation = parser.allocations); free(allocation))
        parser.allocations = *allocation;
    PyBuffer_Release(&mapping);
    PyBuffer_Release(&padding_bytes);
    PyBuffer_Release(&stop_request);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(arena->size_bytes);
}

static PyObject *get_instruction_sets(PyObject *module, PyObject *unused) {
    (void)module, (void)unused;
    return has_avx2() ? Py_BuildValue("(ss)", "avx2", "baseline")
                      : Py_BuildValue("(s)", "baseline");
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
    {"create_arena", create_arena, METH_NOARGS, NULL},
    {"create_thread_grant", create_thread_grant, METH_NOARGS, NULL},
    {"grant_workers", grant_workers, METH_VARARGS, NULL},
    {"run_program", run_program, METH_VARARGS, NULL},
    {"get_instruction_sets", get_instruction_sets, METH_NOARGS, NULL},
    {"pack_values", pack_values, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_events", .m_size = -1,
                                        .m_methods = methods};

PyMODINIT_FUNC PyInit__events(void) {
    FOR_EACH(byte, 256)
        for (size_t bits = byte, count = 0; bits; bits &= bits - 1)
            set_bit_indexes[byte][count++] = (uint8_t)__builtin_ctzl(bits);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddIntMacro(module, PADDING_BYTES) ||
                   PyModule_AddIntMacro(module, MAX_WORKER_COUNT)))
        Py_CLEAR(module);
    return module;
}
