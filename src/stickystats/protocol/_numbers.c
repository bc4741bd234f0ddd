/* Renders a table of fixed-point numbers as a JSON array, without a Python object per number.
 * The output is part of the document format, so it depends on no library's float formatting. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define MAX_COLUMNS 16
#define MAX_PLACES 64
#define WORD_SIZE_BYTES 8
#define MIN_GIL_RELEASE_BYTES 65536
#define MAX_FIELDS 2
#define SMALL_MINIMUM (-256)
#define SMALL_COUNT 4096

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
    int is_plain_integer;
} RowFormat;

/* One member of every object: a name, and that object's rows of a table. */
typedef struct {
    Literal name;
    Py_buffer table;
    RowFormat format;
    Py_ssize_t row_count; /* Per object. */
} Field;

/* Most cells of a large histogram are small. Each entry is the text of an integer and a comma, with
 * their size in its last byte. */
static char small_integers[SMALL_COUNT][WORD_SIZE_BYTES];

static inline char *write_literal(char *output, Literal literal) {
    if (literal.size_bytes > 2) {
        memcpy(output, literal.text, literal.size_bytes);
    } else if (literal.size_bytes > 0) {
        output[0] = literal.text[0];
        output[literal.size_bytes - 1] = literal.text[literal.size_bytes - 1];
    }
    return output + literal.size_bytes;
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

static inline int64_t read_value(const char *table) {
    int64_t value;
    memcpy(&value, table, sizeof value);
    return value;
}

/* Writes a comma after every integer. */
static inline char *write_integers(char *output, const char *table, Py_ssize_t count) {
#pragma GCC unroll 4
    for (Py_ssize_t index = 0; index < count; index++) {
        int64_t value = read_value(table + index * WORD_SIZE_BYTES);
        uint64_t small_index = (uint64_t)value - SMALL_MINIMUM;
        if (__builtin_expect(small_index < SMALL_COUNT, 1)) {
            /* Read before the store, which may alias the table as far as the processor knows. */
            uint8_t size_bytes = small_integers[small_index][WORD_SIZE_BYTES - 1];
            memcpy(output, small_integers[small_index], WORD_SIZE_BYTES);
            output += size_bytes;
        } else {
            output = write_number(output, value, 0, 1);
            *output++ = ',';
        }
    }
    return output;
}

static char *write_rows(char *output, const char *table, Py_ssize_t row_count,
                        const RowFormat *format) {
    *output++ = '[';
    if (format->is_plain_integer && row_count > 0) {
        output = write_integers(output, table, row_count);
        output[-1] = ']';
        return output;
    }
    for (Py_ssize_t row = 0; row < row_count; row++) {
        if (row > 0) *output++ = ',';
        for (Py_ssize_t column = 0; column < format->column_count; column++) {
            int64_t value = read_value(table);
            table += WORD_SIZE_BYTES;
            output = write_literal(output, format->literals[column]);
            output = format->places[column]
                         ? write_number(output, value, format->places[column],
                                        format->divisors[column])
                         : write_integers(output, (const char *)&value, 1) - 1;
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
    format->is_plain_integer = template.size_bytes == 1 && format->places[0] == 0;
    format->literals[format->column_count] = (Literal){start, end - start};
    if (memchr(start, '%', end - start) == NULL) return 0;
invalid:
    PyErr_Format(PyExc_ValueError,
                 "expected 1 to %d placeholders in template, each with at most %d places",
                 MAX_COLUMNS, MAX_PLACES);
    return -1;
}

/* An "O&" converter for a table of native int64. "y*" would leave `itemsize` undefined. */
static int convert_table(PyObject *object, void *address) {
    Py_buffer *table = address;
    if (object != NULL) { /* NULL requests the cleanup after a later argument has failed. */
        if (PyObject_GetBuffer(object, table, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT) < 0) return 0;
        const char *type_code = table->format + strspn(table->format, "@=");
        int is_signed = strlen(type_code) == 1 && strchr("lq", *type_code);
        if (is_signed && table->itemsize == WORD_SIZE_BYTES) return Py_CLEANUP_SUPPORTED;
        PyErr_Format(PyExc_ValueError, "table has format '%s', expected native int64",
                     table->format);
    }
    PyBuffer_Release(table);
    return 0;
}

/* Parses `field->format`, divides `field->table` among the objects, and adds the field's largest
 * output to `max_size_bytes`. Returns -1 with an exception set. */
static int prepare_field(Field *field, Literal template, Literal places, Py_ssize_t object_count,
                         Py_ssize_t *max_size_bytes) {
    if (parse_format(template, places, &field->format) < 0) return -1;
    Py_ssize_t unit_bytes = object_count * field->format.column_count * WORD_SIZE_BYTES;
    if (unit_bytes == 0 || field->table.len % unit_bytes) {
        PyErr_Format(PyExc_ValueError, "table has %zd bytes, expected a multiple of %zd",
                     field->table.len, unit_bytes);
        return -1;
    }
    field->row_count = field->table.len / unit_bytes;
    double size_bytes = (double)field->row_count * field->format.max_row_size_bytes;
    size_bytes = (size_bytes + field->name.size_bytes + sizeof ":[],") * object_count;
    if (size_bytes > INT32_MAX) {
        PyErr_NoMemory();
        return -1;
    }
    *max_size_bytes += (Py_ssize_t)size_bytes;
    return 0;
}

/* `keys` is a tuple of bytes, which is immutable and so is read without the GIL. */
static char *write_objects(char *output, PyObject *keys, const Field *fields, int field_count) {
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(keys); index++) {
        PyObject *key = PyTuple_GET_ITEM(keys, index);
        if (index > 0) *output++ = ',';
        output = write_literal(output, (Literal){PyBytes_AS_STRING(key), PyBytes_GET_SIZE(key)});
        *output++ = ':';
        for (const Field *field = fields; field < fields + field_count; field++) {
            *output++ = field == fields ? '{' : ',';
            output = write_literal(output, field->name);
            *output++ = ':';
            Py_ssize_t offset = field->table.len / PyTuple_GET_SIZE(keys) * index;
            const char *rows = (const char *)field->table.buf + offset;
            output = write_rows(output, rows, field->row_count, &field->format);
        }
        *output++ = '}';
    }
    return output;
}

/* Renders one object per key, or without `keys` the rows of the one field. */
static PyObject *render_fields(PyObject *keys, const Field *fields, int field_count,
                               Py_ssize_t max_size_bytes) {
    PyObject *result = PyBytes_FromStringAndSize(NULL, max_size_bytes + WORD_SIZE_BYTES);
    if (result == NULL) return NULL;
    char *buffer = PyBytes_AS_STRING(result);
    PyThreadState *thread = fields->table.len >= MIN_GIL_RELEASE_BYTES ? PyEval_SaveThread() : NULL;
    char *end = keys ? write_objects(buffer, keys, fields, field_count)
                     : write_rows(buffer, fields->table.buf, fields->row_count, &fields->format);
    if (thread != NULL) PyEval_RestoreThread(thread);
    return _PyBytes_Resize(&result, end - buffer) < 0 ? NULL : result;
}

static PyObject *format_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Field field = {0};
    Literal template, places;
    if (!PyArg_ParseTuple(arguments, "O&y#y#", convert_table, &field.table, &template.text,
                          &template.size_bytes, &places.text, &places.size_bytes)) {
        return NULL;
    }
    Py_ssize_t max_size_bytes = 0;
    int status = prepare_field(&field, template, places, 1, &max_size_bytes);
    PyObject *result = status < 0 ? NULL : render_fields(NULL, &field, 1, max_size_bytes);
    PyBuffer_Release(&field.table);
    return result;
}

static PyObject *format_objects(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *keys, *specifications[MAX_FIELDS] = {NULL}, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "O!O!|O!", &PyTuple_Type, &keys, &PyTuple_Type,
                          &specifications[0], &PyTuple_Type, &specifications[1])) {
        return NULL;
    }
    Py_ssize_t key_count = PyTuple_GET_SIZE(keys), max_size_bytes = 0;
    for (Py_ssize_t index = 0; index < key_count; index++) {
        Py_ssize_t size_bytes = PyBytes_Size(PyTuple_GET_ITEM(keys, index));
        if (size_bytes < 0) return NULL;
        max_size_bytes += size_bytes + sizeof ":{},";
    }
    Field fields[MAX_FIELDS];
    int field_count = 0;
    while (field_count < MAX_FIELDS && specifications[field_count] != NULL) {
        Field *field = &fields[field_count];
        Literal template, places;
        if (!PyArg_ParseTuple(specifications[field_count], "y#O&y#y#", &field->name.text,
                              &field->name.size_bytes, convert_table, &field->table, &template.text,
                              &template.size_bytes, &places.text, &places.size_bytes)) {
            goto release_tables;
        }
        field_count++;
        if (prepare_field(field, template, places, key_count, &max_size_bytes) < 0) {
            goto release_tables;
        }
    }
    result = render_fields(keys, fields, field_count, max_size_bytes);
release_tables:
    while (field_count > 0) PyBuffer_Release(&fields[--field_count].table);
    return result;
}

static PyMethodDef methods[] = {
    {"format_rows", format_rows, METH_VARARGS, "Render a table as JSON; see _numbers.pyi."},
    {"format_objects", format_objects, METH_VARARGS, "Render keyed tables; see _numbers.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_numbers", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__numbers(void) {
    for (int index = 0; index < SMALL_COUNT; index++) {
        char text[2 * WORD_SIZE_BYTES] = {0};
        char *end = write_number(text, SMALL_MINIMUM + index, 0, 1);
        *end++ = ',';
        text[WORD_SIZE_BYTES - 1] = end - text;
        memcpy(small_integers[index], text, WORD_SIZE_BYTES);
    }
    return PyModuleDef_Init(&definition);
}
