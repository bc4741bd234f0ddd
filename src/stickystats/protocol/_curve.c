/* Multiplies fixed points of edwards25519 (RFC 8032) by scalars, with a table of multiples per
 * point. No library offers such a table for a public key. See journal/signatures.md.
 *
 * Nothing here runs in constant time, so every input must be public. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define ENCODED_SIZE_BYTES 32 /* Of a point, a field element or a scalar. */
#define SCALAR_BITS 256
#define LIMB_COUNT 5
#define LIMB_BITS 51
#define LIMB_MASK ((UINT64_C(1) << LIMB_BITS) - 1)
#define CACHE_LINE_BYTES 64
#define CAPSULE_NAME "stickystats.protocol._curve.table"

typedef unsigned __int128 uint128_t;

/* An integer modulo p = 2**255 - 19. A product's limbs are below 2**51 + 2**18, and a factor's must
 * be below 2**54. So a factor may be a sum or difference of three products. */
typedef struct {
    uint64_t limbs[LIMB_COUNT];
} Element;

/* Extended coordinates: the point (x / z, y / z), with t = x * y / z. */
typedef struct {
    Element x, y, z, t;
} Point;

/* A point as the second operand of an addition: y + x, y - x and 2 * d * t. */
typedef struct {
    Element sum, difference, product;
} Addend;

/* Row i holds j * 2**(i * window_bits) * P for j = 1 to 2**(window_bits - 1), each with z = 1. */
typedef struct {
    int window_bits;
    Addend entries[];
} Table;

static const Element ZERO = {{0}}, ONE = {{1}};
static const Point IDENTITY = {.y = {{1}}, .z = {{1}}};
static Element curve_d, square_root_of_minus_one;

static inline Element add_elements(Element a, Element b) {
    for (int index = 0; index < LIMB_COUNT; index++) a.limbs[index] += b.limbs[index];
    return a;
}

/* Adds 2p first, so `b` must be a product. */
static inline Element subtract_elements(Element a, Element b) {
    for (int index = 0; index < LIMB_COUNT; index++) {
        a.limbs[index] += 2 * (LIMB_MASK - (index ? 0 : 18)) - b.limbs[index];
    }
    return a;
}

static inline __attribute__((always_inline)) Element multiply_elements(Element a, Element b) {
    Element result;
    uint128_t column = 0;
#pragma GCC unroll 5
    for (int index = 0; index < LIMB_COUNT; index++) {
#pragma GCC unroll 5
        for (int term = 0; term < LIMB_COUNT; term++) {
            /* 2**255 = 19 modulo p. */
            uint64_t factor = b.limbs[(index + LIMB_COUNT - term) % LIMB_COUNT];
            column += (uint128_t)a.limbs[term] * (term > index ? 19 * factor : factor);
        }
        result.limbs[index] = (uint64_t)column & LIMB_MASK;
        column >>= LIMB_BITS;
    }
    column = column * 19 + result.limbs[0];
    result.limbs[0] = (uint64_t)column & LIMB_MASK;
    result.limbs[1] += (uint64_t)(column >> LIMB_BITS);
    return result;
}

/* Returns base**(2**bit_count - deficit), for a deficit from 1 to 255. */
static Element raise_element(Element base, int bit_count, unsigned deficit) {
    Element result = ONE;
    for (int bit = bit_count - 1; bit >= 0; bit--) {
        result = multiply_elements(result, result);
        if (bit >= 8 || (256 - deficit) >> bit & 1) result = multiply_elements(result, base);
    }
    return result;
}

static Element invert_element(Element a) { return raise_element(a, 255, 21); }

/* Ignores bit 255. */
static Element decode_element(const uint8_t *encoded) {
    Element result = ZERO;
    for (int bit = 0; bit < LIMB_COUNT * LIMB_BITS; bit++) {
        result.limbs[bit / LIMB_BITS] |= (uint64_t)(encoded[bit / 8] >> bit % 8 & 1)
                                         << bit % LIMB_BITS;
    }
    return result;
}

/* Writes the least residue of `a`, which is a product and so is below 2p. */
static void encode_element(uint8_t *encoded, Element a) {
    uint64_t quotient = 19;
    for (int index = 0; index < LIMB_COUNT; index++) {
        quotient = (quotient + a.limbs[index]) >> LIMB_BITS;
    }
    uint128_t pending = 19 * quotient;
    for (int index = 0, limb_index = 0; index < ENCODED_SIZE_BYTES; index++, pending >>= 8) {
        if (limb_index < LIMB_COUNT && limb_index * LIMB_BITS < 8 * (index + 1)) {
            pending += (uint128_t)a.limbs[limb_index] << (limb_index * LIMB_BITS - 8 * index);
            limb_index++;
        }
        encoded[index] = (uint8_t)pending;
    }
    encoded[ENCODED_SIZE_BYTES - 1] &= 0x7F;
}

static int are_elements_equal(Element a, Element b) {
    uint8_t first[ENCODED_SIZE_BYTES], second[ENCODED_SIZE_BYTES];
    encode_element(first, multiply_elements(a, ONE));
    encode_element(second, multiply_elements(b, ONE));
    return memcmp(first, second, ENCODED_SIZE_BYTES) == 0;
}

static int is_element_odd(Element a) {
    uint8_t encoded[ENCODED_SIZE_BYTES];
    encode_element(encoded, a);
    return encoded[0] & 1;
}

/* RFC 8032, section 5.1.3. Returns 0 if no point has this y. */
static int decode_point(Point *point, const uint8_t *encoded) {
    Element y = decode_element(encoded), y_squared = multiply_elements(y, y);
    Element denominator = add_elements(multiply_elements(curve_d, y_squared), ONE);
    Element x_squared =
        multiply_elements(subtract_elements(y_squared, ONE), invert_element(denominator));
    Element x = raise_element(x_squared, 252, 2);
    if (!are_elements_equal(multiply_elements(x, x), x_squared)) {
        x = multiply_elements(x, square_root_of_minus_one);
    }
    if (is_element_odd(x) != encoded[ENCODED_SIZE_BYTES - 1] >> 7) {
        x = multiply_elements(subtract_elements(ZERO, x), ONE);
    }
    *point = (Point){x, y, ONE, multiply_elements(x, y)};
    return are_elements_equal(multiply_elements(x, x), x_squared);
}

static Addend create_addend(const Point *point) {
    return (Addend){add_elements(point->y, point->x), subtract_elements(point->y, point->x),
                    multiply_elements(point->t, add_elements(curve_d, curve_d))};
}

/* RFC 8032, section 5.1.4, which is valid for any two points. `z_product` is that of their z. */
static void add_addend(Point *point, const Addend *addend, Element z_product, int is_negated) {
    Element a = multiply_elements(subtract_elements(point->y, point->x),
                                  *(is_negated ? &addend->sum : &addend->difference));
    Element b = multiply_elements(add_elements(point->y, point->x),
                                  *(is_negated ? &addend->difference : &addend->sum));
    Element c = multiply_elements(point->t, addend->product);
    Element d = add_elements(z_product, z_product);
    Element e = subtract_elements(b, a), h = add_elements(b, a);
    Element terms[2] = {subtract_elements(d, c), add_elements(d, c)};
    Element f = terms[is_negated], g = terms[!is_negated];
    *point = (Point){multiply_elements(e, f), multiply_elements(g, h), multiply_elements(f, g),
                     multiply_elements(e, h)};
}

static Point add_points(Point a, const Point *b) {
    Addend addend = create_addend(b);
    add_addend(&a, &addend, multiply_elements(a.z, b->z), 0);
    return a;
}

/* Scales every point to z = 1 with one inversion. Meanwhile t holds the earlier z's product. */
static void normalize_points(Point *points, Py_ssize_t count) {
    Element product = ONE;
    for (Py_ssize_t index = 0; index < count; index++) {
        points[index].t = product;
        product = multiply_elements(product, points[index].z);
    }
    Element inverse = invert_element(product);
    for (Py_ssize_t index = count - 1; index >= 0; index--) {
        Point *point = &points[index];
        Element scale = multiply_elements(inverse, point->t);
        inverse = multiply_elements(inverse, point->z);
        Element x = multiply_elements(point->x, scale), y = multiply_elements(point->y, scale);
        *point = (Point){x, y, ONE, multiply_elements(x, y)};
    }
}

/* Adds scalar * P, for a scalar below 2**255. Its digits are signed, which halves the table. */
static void add_multiple(Point *point, const Table *table, const uint8_t *scalar) {
    int window_bits = table->window_bits, row_size = 1 << (window_bits - 1);
    const Addend *addends[SCALAR_BITS / 4];
    int is_negated[SCALAR_BITS / 4], count = 0, carry = 0;
    for (int row = 0, bit = 0; bit < SCALAR_BITS; row++, bit += window_bits) {
        int digit = (scalar[bit / 8] >> bit % 8 & (2 * row_size - 1)) + carry;
        carry = digit > row_size;
        int magnitude = carry ? 2 * row_size - digit : digit;
        if (magnitude == 0) continue;
        const Addend *addend = addends[count] = &table->entries[row * row_size + magnitude - 1];
        is_negated[count++] = carry;
        __builtin_prefetch(addend);
        __builtin_prefetch((const char *)addend + CACHE_LINE_BYTES);
        __builtin_prefetch((const char *)(addend + 1) - 1);
    }
    for (int index = 0; index < count; index++) {
        add_addend(point, addends[index], point->z, is_negated[index]);
    }
}

static void free_table(PyObject *capsule) { free(PyCapsule_GetPointer(capsule, CAPSULE_NAME)); }

static PyObject *create_table(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const uint8_t *encoded;
    Py_ssize_t size_bytes;
    int window_bits;
    Point base;
    if (!PyArg_ParseTuple(arguments, "y#i", &encoded, &size_bytes, &window_bits)) return NULL;
    if (window_bits != 4 && window_bits != 8) {
        return PyErr_Format(PyExc_ValueError, "window_bits is %d, expected 4 or 8", window_bits);
    }
    if (size_bytes != ENCODED_SIZE_BYTES || !decode_point(&base, encoded)) {
        return PyErr_Format(PyExc_ValueError, "point is not an encoded point of edwards25519");
    }
    int row_size = 1 << (window_bits - 1), count = SCALAR_BITS / window_bits * row_size;
    Point *points = malloc(count * sizeof(Point));
    Table *table = malloc(sizeof(Table) + count * sizeof(Addend));
    PyObject *capsule =
        points && table ? PyCapsule_New(table, CAPSULE_NAME, free_table) : PyErr_NoMemory();
    if (capsule == NULL) {
        free(table);
    } else {
        for (Point *row = points; row < points + count; row += row_size) {
            row[0] = row == points ? base : add_points(row[-1], &row[-1]);
            for (Point *item = row + 1; item < row + row_size; item++) {
                *item = add_points(item[-1], row);
            }
        }
        normalize_points(points, count);
        table->window_bits = window_bits;
        for (int index = 0; index < count; index++) {
            table->entries[index] = create_addend(&points[index]);
        }
    }
    free(points);
    return capsule;
}

static void write_sums(uint8_t *output, Point *points, const Table **tables, const uint8_t *scalars,
                       Py_ssize_t sum_count) {
    for (Py_ssize_t index = 0; index < 2 * sum_count; index++) {
        if (index % 2 == 0) points[index / 2] = IDENTITY;
        add_multiple(&points[index / 2], tables[index], scalars + index * ENCODED_SIZE_BYTES);
    }
    normalize_points(points, sum_count);
    for (Py_ssize_t index = 0; index < sum_count; index++, output += ENCODED_SIZE_BYTES) {
        encode_element(output, points[index].y);
        output[ENCODED_SIZE_BYTES - 1] |= is_element_odd(points[index].x) << 7;
    }
}

static PyObject *sum_multiples(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *capsules, *output = NULL;
    const uint8_t *scalars;
    Py_ssize_t size_bytes;
    if (!PyArg_ParseTuple(arguments, "O!y#", &PyTuple_Type, &capsules, &scalars, &size_bytes)) {
        return NULL;
    }
    Py_ssize_t table_count = PyTuple_GET_SIZE(capsules), sum_count = table_count / 2;
    if (table_count % 2 || size_bytes != table_count * ENCODED_SIZE_BYTES) {
        return PyErr_Format(PyExc_ValueError,
                            "got %zd tables and %zd bytes of scalars, expected pairs of tables "
                            "and %d bytes for each table",
                            table_count, size_bytes, ENCODED_SIZE_BYTES);
    }
    const Table **tables = PyMem_New(const Table *, table_count);
    Point *points = PyMem_New(Point, sum_count);
    if (tables == NULL || points == NULL) PyErr_NoMemory();
    for (Py_ssize_t index = 0; index < table_count && !PyErr_Occurred(); index++) {
        tables[index] = PyCapsule_GetPointer(PyTuple_GET_ITEM(capsules, index), CAPSULE_NAME);
        if (scalars[(index + 1) * ENCODED_SIZE_BYTES - 1] >> 7) {
            PyErr_Format(PyExc_ValueError, "scalar %zd is not below 2**255", index);
        }
    }
    if (!PyErr_Occurred()) output = PyBytes_FromStringAndSize(NULL, sum_count * ENCODED_SIZE_BYTES);
    if (output != NULL) {
        Py_BEGIN_ALLOW_THREADS
        write_sums((uint8_t *)PyBytes_AS_STRING(output), points, tables, scalars, sum_count);
        Py_END_ALLOW_THREADS
    }
    PyMem_Free(tables);
    PyMem_Free(points);
    return output;
}

static PyMethodDef methods[] = {
    {"create_table", create_table, METH_VARARGS, "Precompute a point's multiples; see _curve.pyi."},
    {"sum_multiples", sum_multiples, METH_VARARGS, "Compute a * P + b * Q; see _curve.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_curve", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__curve(void) {
    curve_d = multiply_elements(subtract_elements(ZERO, (Element){{121665}}),
                                invert_element((Element){{121666}}));
    square_root_of_minus_one = raise_element((Element){{2}}, 253, 5);
    return PyModuleDef_Init(&definition);
}
