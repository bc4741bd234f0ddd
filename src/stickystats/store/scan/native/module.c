/* The Python module: chooses a kernel, and runs a program without the GIL. */
#include "parser.h"

#include <string.h>

typedef struct {
    const char *name;
    RunBlocks *run_blocks;
} Kernel;

static Kernel kernels[3]; /* Those that this CPU supports, fastest first. */
static size_t kernel_count;

static bool run_program(const Program *program, const Kernel *kernel) {
    for (size_t index = 0; index < program->instruction_count; index++) {
        const Instruction *instruction = &program->instructions[index];
        if (instruction->opcode == SELECT_CODES && !find_keys(program, instruction->lookup))
            return false;
    }
    const BlockSource *source = program->source;
    if (source && !source->start_blocks(source->state)) return false;
    if (!kernel->run_blocks(program)) return false;
    return !source || source->finish_blocks(source->state);
}

static const Kernel *find_kernel(const char *name) {
    for (size_t index = 0; index < kernel_count; index++)
        if (strcmp(kernels[index].name, name) == 0) return &kernels[index];
    PyErr_Format(PyExc_ValueError, "kernel '%s' is not supported on this CPU", name);
    return NULL;
}

static PyObject *scan_rows(PyObject *module, PyObject *arguments) {
    (void)module;
    const char *kernel_name;
    Py_buffer mapping, output, next_block;
    Py_ssize_t zones_offset, chunk_count, scanned_chunk_count, register_count;
    short window_offset;
    unsigned long long shift;
    PyObject *instructions, *capsule = Py_None, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "sy*nnnhnOw*w*K|O", &kernel_name, &mapping, &zones_offset,
                          &chunk_count, &scanned_chunk_count, &window_offset, &register_count,
                          &instructions, &output, &next_block, &shift, &capsule))
        return NULL;
    Parser parser = {.program = {.mapping = mapping.buf,
                                 .mapping_size_bytes = (size_t)mapping.len,
                                 .chunk_count = (size_t)chunk_count,
                                 .scanned_chunk_count = (size_t)scanned_chunk_count,
                                 .window_offset = window_offset,
                                 .shift = shift,
                                 .next_block = next_block.buf},
                     .zones_offset = (size_t)zones_offset,
                     .register_count = (size_t)register_count,
                     .output = output.buf,
                     .output_length = (uintptr_t)output.buf % 8 ? 0 : (size_t)output.len / 8};
    const Kernel *kernel = NULL;
    if (next_block.len == 8 && (uintptr_t)next_block.buf % 8 == 0)
        kernel = find_kernel(kernel_name);
    else PyErr_SetString(PyExc_ValueError, "next_block must be one aligned 64-bit integer");
    if (capsule != Py_None &&
        !(parser.program.source = PyCapsule_GetPointer(capsule, BLOCK_SOURCE_NAME)))
        kernel = NULL;
    if (kernel && parse_program(&parser, instructions)) {
        PyThreadState *thread_state = PyEval_SaveThread();
        /* Otherwise a row that is alone in its page of the output would add a page fault. */
        memset(output.buf, 0, (size_t)output.len);
        bool is_intact = run_program(&parser.program, kernel);
        PyEval_RestoreThread(thread_state);
        result = PyBool_FromLong(is_intact);
    }
    free_program(&parser);
    PyBuffer_Release(&mapping);
    PyBuffer_Release(&output);
    PyBuffer_Release(&next_block);
    return result;
}

static void initialize_kernels(void) {
#ifdef __x86_64__
    bool has_avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") &&
                    __builtin_cpu_supports("bmi2") && __builtin_cpu_supports("popcnt");
    if (has_avx2 && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
        __builtin_cpu_supports("avx512vbmi2") && __builtin_cpu_supports("avx512vpopcntdq"))
        kernels[kernel_count++] = (Kernel){"avx512", run_blocks_avx512};
    if (has_avx2) kernels[kernel_count++] = (Kernel){"avx2", run_blocks_avx2};
#endif
    kernels[kernel_count++] = (Kernel){"baseline", run_blocks_baseline};
}

static PyObject *get_kernel_names(PyObject *module, PyObject *unused) {
    (void)module, (void)unused;
    const char *formats[] = {"(s)", "(ss)", "(sss)"};
    return Py_BuildValue(formats[kernel_count - 1], kernels[0].name, kernels[1].name,
                         kernels[2].name);
}

static PyMethodDef methods[] = {
    {"scan_rows", scan_rows, METH_VARARGS, NULL},
    {"get_kernel_names", get_kernel_names, METH_NOARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_scan", .m_size = -1,
                                        .m_methods = methods};

PyMODINIT_FUNC PyInit__scan(void) {
    if (kernel_count == 0) initialize_kernels();
    PyObject *module = PyModule_Create(&definition);
#define EXPORT(name) PyModule_AddIntConstant(module, #name, name)
    if (module && (EXPORT(CHUNK_ROWS) || EXPORT(BLOCK_ROWS) || EXPORT(NO_CELL) ||
                   EXPORT(SELECT_VALUES) || EXPORT(SELECT_CODES) || EXPORT(SELECT_REGISTER) ||
                   EXPORT(ASSIGN_CASE) || EXPORT(AGGREGATE) || EXPORT(ALL_ROWS_REGISTER) ||
                   EXPORT(NO_ROWS_REGISTER) || EXPORT(FIRST_FREE_REGISTER) || EXPORT(CLAMP_BELOW) ||
                   EXPORT(CLAMP_INSIDE) || EXPORT(CLAMP_ABOVE) || EXPORT(STRIPE_BLOCKS) ||
                   EXPORT(SORT_KEY_BITS) || EXPORT(MAX_SORT_COLUMNS) || EXPORT(NO_WINDOW) ||
                   EXPORT(LINE_BYTES)))
        Py_CLEAR(module);
    return module;
}
