/* A Rice code of a fixed size for int64 values. See packing.py.
 *
 * The output is little-endian 64-bit words: the minimum; the low bits of each value's offset from
 * it; and the offsets' high bits in unary, each ended by a 1. The loops run the same instructions
 * for all values, so their time does not depend on a draw. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define WORD_BYTES 8
#define MAX_LOW_BITS 56 /* One unaligned word holds them at any bit offset. */
#define MAX_SIZE_BYTES (1 << 28) /* A bit's index fits in 32 bits. */

typedef struct {
    size_t value_count, low_bit_count, unary_offset, unary_size_bytes;
} Layout;

static uint8_t set_bit_indexes[256][8], set_bit_counts[256]; /* By byte. */

static inline uint64_t load_word(const uint8_t *address) {
    uint64_t word;
    memcpy(&word, address, sizeof word);
    return word;
}

static inline void store_word(uint8_t *address, uint64_t word) {
    memcpy(address, &word, sizeof word);
}

/* Leaves at least 2 bits per value for the unary part. Returns 0 if the sizes do not allow that. */
static int plan_layout(Py_ssize_t value_bytes, Py_ssize_t packed_bytes, Layout *layout) {
    if (value_bytes <= 0 || value_bytes % WORD_BYTES || packed_bytes % WORD_BYTES) return 0;
    if (packed_bytes <= 2 * WORD_BYTES || packed_bytes > MAX_SIZE_BYTES) return 0;
    size_t count = layout->value_count = value_bytes / WORD_BYTES;
    size_t bits_per_value = 8 * (packed_bytes - 2 * WORD_BYTES) / count;
    if (bits_per_value < 2) return 0;
    layout->low_bit_count = Py_MIN(bits_per_value - 2, MAX_LOW_BITS);
    layout->unary_offset = WORD_BYTES * (2 + count * layout->low_bit_count / 64);
    layout->unary_size_bytes = packed_bytes - layout->unary_offset;
    return 1;
}

/* `packed` is zeroed, and stays so if the values do not fit. Returns whether they do.
 * An overflow takes the same work: a coordinator could otherwise time the replies of several sizes,
 * and so estimate the sum of one site's values before the other sites have committed. */
static int encode_values(const uint8_t *values, uint8_t *packed, Layout layout) {
    int64_t minimum = INT64_MAX;
    for (size_t index = 0; index < layout.value_count; index++) {
        int64_t value = load_word(values + WORD_BYTES * index);
        minimum ^= (minimum ^ value) & -(int64_t)(value < minimum);
    }
    unsigned __int128 unary_bit_count = layout.value_count;
    for (size_t index = 0; index < layout.value_count; index++) {
        uint64_t offset = load_word(values + WORD_BYTES * index) - minimum;
        unary_bit_count += offset >> layout.low_bit_count;
    }
    /* `volatile` keeps the compiler from specializing the loops for each outcome. */
    volatile uint64_t outcome = -(uint64_t)(unary_bit_count <= 8 * layout.unary_size_bytes);
    uint64_t fit_mask = outcome, word = 0;
    uint64_t mask = (((uint64_t)1 << layout.low_bit_count) - 1) & fit_mask;
    store_word(packed, minimum & fit_mask);
    for (size_t index = 0, bit = 0; index < layout.value_count; index++) {
        word |= ((load_word(values + WORD_BYTES * index) - minimum) & mask) << bit % 8;
        store_word(packed + WORD_BYTES + bit / 8, word);
        word >>= (bit % 8 + layout.low_bit_count) / 8 * 8;
        bit += layout.low_bit_count;
    }
    for (size_t index = 0, bit = SIZE_MAX; index < layout.value_count; index++) {
        size_t previous_bit = bit;
        uint64_t offset = (load_word(values + WORD_BYTES * index) - minimum) & fit_mask;
        bit += 1 + (offset >> layout.low_bit_count);
        word = (word & -(uint64_t)(bit / 64 == previous_bit / 64)) | (uint64_t)1 << bit % 64;
        store_word(packed + layout.unary_offset + bit / 64 * WORD_BYTES, word & fit_mask);
    }
    return fit_mask & 1;
}

/* `ends` has 8 more elements than there are values. Returns whether `packed` is well formed. */
static int decode_values(const uint8_t *packed, uint8_t *values, uint32_t *ends, Layout layout) {
    size_t count = 0;
    for (size_t offset = 0; offset < layout.unary_size_bytes; offset++) {
        uint8_t byte = packed[layout.unary_offset + offset], indexes[8];
        memcpy(indexes, set_bit_indexes[byte], sizeof indexes);
        for (int index = 0; index < 8; index++) ends[count + index] = 8 * offset + indexes[index];
        if ((count += set_bit_counts[byte]) > layout.value_count) return 0;
    }
    uint64_t minimum = load_word(packed), mask = ((uint64_t)1 << layout.low_bit_count) - 1;
    for (size_t index = 0, bit = 0, start = 0; index < count; index++) {
        uint64_t low = load_word(packed + WORD_BYTES + bit / 8) >> bit % 8 & mask;
        uint64_t high = (uint64_t)(ends[index] - start) << layout.low_bit_count;
        store_word(values + WORD_BYTES * index, minimum + high + low);
        start = ends[index] + 1;
        bit += layout.low_bit_count;
    }
    return count == layout.value_count;
}

static PyObject *pack_values(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *values;
    Py_ssize_t value_bytes, size_bytes;
    Layout layout;
    if (!PyArg_ParseTuple(arguments, "y#n", &values, &value_bytes, &size_bytes)) return NULL;
    if (!plan_layout(value_bytes, size_bytes, &layout)) Py_RETURN_NONE;
    PyObject *result = PyBytes_FromStringAndSize(NULL, size_bytes);
    if (result == NULL) return NULL;
    uint8_t *packed = memset(PyBytes_AS_STRING(result), 0, size_bytes);
    if (encode_values((const uint8_t *)values, packed, layout)) return result;
    Py_DECREF(result);
    Py_RETURN_NONE;
}

static PyObject *unpack_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer packed, values;
    Py_ssize_t row_count, row = 0;
    Layout layout;
    if (!PyArg_ParseTuple(arguments, "y*w*n", &packed, &values, &row_count)) return NULL;
    Py_ssize_t packed_bytes = packed.len / Py_MAX(row_count, 1);
    Py_ssize_t value_bytes = values.len / Py_MAX(row_count, 1);
    uint32_t *ends = PyMem_New(uint32_t, value_bytes / WORD_BYTES + 8);
    if (ends != NULL && plan_layout(value_bytes, packed_bytes, &layout)) {
        PyThreadState *thread = row_count > 1 ? PyEval_SaveThread() : NULL;
        for (uint8_t *input = packed.buf, *output = values.buf; row < row_count; row++) {
            if (!decode_values(input, output, ends, layout)) break;
            input += packed_bytes;
            output += value_bytes;
        }
        if (thread != NULL) PyEval_RestoreThread(thread);
    }
    PyObject *result = ends == NULL ? PyErr_NoMemory() : PyLong_FromSsize_t(row);
    PyMem_Free(ends);
    PyBuffer_Release(&packed);
    PyBuffer_Release(&values);
    return result;
}

static PyMethodDef methods[] = {
    {"pack_values", pack_values, METH_VARARGS, "Encode int64 values; see _packing.pyi."},
    {"unpack_rows", unpack_rows, METH_VARARGS, "Decode int64 values; see _packing.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_packing", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__packing(void) {
    for (int byte = 0; byte < 256; byte++) {
        int count = 0;
        for (int bit = 0; bit < 8; bit++) {
            if (byte >> bit & 1) set_bit_indexes[byte][count++] = bit;
        }
        set_bit_counts[byte] = count;
    }
    return PyModuleDef_Init(&definition);
}
