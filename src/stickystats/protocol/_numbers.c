/* Renders a table of fixed-point numbers as a JSON array, without a Python object per number.
 * The output is part of the document format, so it depends on no library's float formatting. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define MAX_COLUMNS 16
#define MAX_PLACES 64
#define WORD_SIZE_BYTES 8
#define MIN_GIL_RELEASE_BYTES 8192

typedef struct {
    const char *text;
    Py_ssize_t size_bytes;
} Literal;

/* A row is literals[0], number 0, literals[1], number 1, ..., literals[column_count]. */
typedef struct {
    Literal literals[MAX_COLUMNS + 1];
    int places[MAX_COLUMNS];
    uint64_t divisors[MAX_COLUMNS]; /* 10**places, capped at 10**19, which no magnitude reaches. */
    Py_ssize_t column_count;
    Py_ssize_t max_row_size_bytes;
} RowFormat;

static inline char *write_literal(char *output, Literal literal) {
    for (Py_ssize_t index = 0; index < literal.size_bytes; index++) *output++ = literal.text[index];
    return output;
}

/* Writes value < 10**8, zero-padded to min_digits in [1, 8], and stores WORD_SIZE_BYTES bytes.
 * It has no branch, because a branch on the length of noisy values is mispredicted: one word is
 * split into 2, 4 and 8 lanes by reciprocal multiplication, most significant digit lowest. */
static inline char *write_word(char *output, uint32_t value, int min_digits) {
    uint64_t lanes = value / 10000 | (uint64_t)(value % 10000) << 32;
    uint64_t quotients = (lanes * 10486 >> 20) & UINT64_C(0x0000007F0000007F);
    lanes = quotients | (lanes - quotients * 100) << 16;
    quotients = (lanes * 103 >> 10) & UINT64_C(0x000F000F000F000F);
    lanes = quotients | (lanes - quotients * 10) << 8;
    int skipped_bits = __builtin_ctzll(lanes | UINT64_C(1) << (64 - 8 * min_digits)) & ~7;
    lanes = (lanes | UINT64_C(0x3030303030303030)) >> skipped_bits;
#if __BYTE_ORDER__ == __ORDER_BIG_ENDIAN__
    lanes = __builtin_bswap64(lanes);
#endif
    memcpy(output, &lanes, WORD_SIZE_BYTES);
    return output + WORD_SIZE_BYTES - skipped_bits / 8;
}

static char *write_digits(char *output, uint64_t value, int min_digits) {
    if (value < 100000000 && min_digits <= 8) return write_word(output, value, min_digits);
    output = write_digits(output, value / 100000000, min_digits > 8 ? min_digits - 8 : 1);
    return write_word(output, value % 100000000, 8);
}

static inline char *write_number(char *output, int64_t value, int places, uint64_t divisor) {
    if (value == INT64_MIN) return write_literal(output, (Literal){"null", 4});
    uint64_t magnitude = llabs(value);
    *output = '-';
    output += value < 0;
    if (places == 0) return write_digits(output, magnitude, 1);
    char *point = write_digits(output, magnitude / divisor, 1);
    *point = '.';
    output = write_digits(point + 1, magnitude % divisor, places);
    while (output > point + 2 && output[-1] == '0') output--;
    return output;
}

static char *write_rows(char *output, const char *table, Py_ssize_t row_count,
                        const RowFormat *format) {
    *output++ = '[';
    for (Py_ssize_t row = 0; row < row_count; row++) {
        if (row > 0) *output++ = ',';
        for (Py_ssize_t column = 0; column < format->column_count; column++) {
            int64_t value;
            memcpy(&value, table, sizeof value);
            table += sizeof value;
            output = write_literal(output, format->literals[column]);
            output = write_number(output, value, format->places[column], format->divisors[column]);
        }
        output = write_literal(output, format->literals[format->column_count]);
    }
    *output++ = ']';
    return output;
}

/* Splits `template` at each '%'. Returns -1 with an exception set if the arguments disagree. */
static int parse_format(Literal template, Literal places, RowFormat *format) {
    format->column_count = places.size_bytes;
    format->max_row_size_bytes = template.size_bytes + 1;
    if (format->column_count < 1 || format->column_count > MAX_COLUMNS) goto invalid;
    const char *start = template.text, *end = template.text + template.size_bytes;
    for (Py_ssize_t column = 0; column < format->column_count; column++) {
        const char *placeholder = memchr(start, '%', end - start);
        format->places[column] = (uint8_t)places.text[column];
        if (placeholder == NULL || format->places[column] > MAX_PLACES) goto invalid;
        format->divisors[column] = 1;
        for (int index = 0; index < format->places[column] && index < 19; index++) {
            format->divisors[column] *= 10;
        }
        format->literals[column] = (Literal){start, placeholder - start};
        format->max_row_size_bytes += format->places[column] + 22;
        start = placeholder + 1;
    }
    format->literals[format->column_count] = (Literal){start, end - start};
    if (memchr(start, '%', end - start) == NULL) return 0;
invalid:
    PyErr_Format(PyExc_ValueError,
                 "expected 1 to %d placeholders in template, each with at most %d places",
                 MAX_COLUMNS, MAX_PLACES);
    return -1;
}

static PyObject *render_table(const Py_buffer *table, const RowFormat *format) {
    Py_ssize_t row_size_bytes = format->column_count * (Py_ssize_t)sizeof(int64_t);
    Py_ssize_t row_count = table->len / row_size_bytes;
    if (table->len % row_size_bytes) {
        return PyErr_Format(PyExc_ValueError, "table has %zd bytes, expected a multiple of %zd",
                            table->len, row_size_bytes);
    }
    if (row_count > PY_SSIZE_T_MAX / 2 / format->max_row_size_bytes) return PyErr_NoMemory();
    char *buffer = PyMem_Malloc(row_count * format->max_row_size_bytes + 2 + WORD_SIZE_BYTES);
    if (buffer == NULL) return PyErr_NoMemory();
    PyThreadState *thread = table->len >= MIN_GIL_RELEASE_BYTES ? PyEval_SaveThread() : NULL;
    char *end = write_rows(buffer, table->buf, row_count, format);
    if (thread != NULL) PyEval_RestoreThread(thread);
    PyObject *result = PyBytes_FromStringAndSize(buffer, end - buffer);
    PyMem_Free(buffer);
    return result;
}

static PyObject *format_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer table;
    Literal template, places;
    if (!PyArg_ParseTuple(arguments, "y*y#y#", &table, &template.text, &template.size_bytes,
                          &places.text, &places.size_bytes)) {
        return NULL;
    }
    RowFormat format;
    PyObject *result =
        parse_format(template, places, &format) < 0 ? NULL : render_table(&table, &format);
    PyBuffer_Release(&table);
    return result;
}

static PyMethodDef methods[] = {
    {"format_rows", format_rows, METH_VARARGS, "Render an int64 table as JSON; see _numbers.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_numbers", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__numbers(void) { return PyModuleDef_Init(&definition); }
