/* Sums of precomputed multiples of edwards25519 points. See signature_tables.py.
 *
 * Every input is public, so the running time may depend on it. No carry depends on a branch, so
 * the limb bounds below hold for all inputs. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define LIMB_COUNT 5
#define LIMB_BITS 51
#define LIMB_MASK ((UINT64_C(1) << LIMB_BITS) - 1)
#define ENCODED_BYTES 32
#define SCALAR_BITS 253
#define BASE_WINDOW_BITS 8 /* 32 additions, from 480 KiB. */
#define KEY_WINDOW_BITS 5  /* 51 additions, from 96 KiB per key. */
/* The last digit has a spare bit, so that it absorbs the carry of the signed digits. */
#define WINDOW_COUNT(bits) ((SCALAR_BITS + 1) / (bits) + 1)
#define ENTRY_COUNT(bits) (WINDOW_COUNT(bits) << ((bits)-1))
#define MAX_TERM_COUNT (WINDOW_COUNT(BASE_WINDOW_BITS) + WINDOW_COUNT(KEY_WINDOW_BITS))
#define INLINE static inline __attribute__((always_inline))

typedef unsigned __int128 Wide;

/* An integer modulo p = 2^255 - 19. It is "reduced" if every limb is below 2^51 + 2^14. */
typedef struct {
    uint64_t limbs[LIMB_COUNT];
} Element;

/* The affine point is (x / z, y / z), and t = x * y / z. All four are reduced. */
typedef struct {
    Element x, y, z, t;
} Point;

/* Of one point: y + x, y - x and 2 * d * t, with limbs below 2^54. In a table, z is 1. */
typedef struct {
    Element sum, difference, product;
} Entry;

typedef struct {
    const Entry *entry;
    int is_negative;
} Term;

static const Element ZERO = {{0}}, ONE = {{1}};
static Element doubled_d; /* d = -121665 / 121666 is the curve's parameter. */

INLINE Element add_elements(Element left, Element right) {
    for (int i = 0; i < LIMB_COUNT; i++) left.limbs[i] += right.limbs[i];
    return left;
}

/* `right` is reduced. Adding 4 * p keeps each limb positive, and raises it by under 2^53. */
INLINE Element subtract_elements(Element left, Element right) {
    for (int i = 0; i < LIMB_COUNT; i++) {
        left.limbs[i] += 4 * (LIMB_MASK - (i ? 0 : 18)) - right.limbs[i];
    }
    return left;
}

/* Limbs are below 2^54. So a column is below 77 * 2^108 and its carry fits 64 bits. The last
 * column is below 5.1 * 2^108, so 19 times its carry fits too. The result is reduced. */
INLINE Element multiply_elements(Element left, Element right) {
    Element result;
    uint64_t carry = 0;
#pragma GCC unroll 5
    for (int column = 0; column < LIMB_COUNT; column++) {
        Wide total = 0;
#pragma GCC unroll 5
        for (int i = 0; i < LIMB_COUNT; i++) {
            int j = column - i;
            total += (Wide)left.limbs[i] * (j < 0 ? 19 * right.limbs[j + LIMB_COUNT] : right.limbs[j]);
        }
        total += carry;
        result.limbs[column] = (uint64_t)total & LIMB_MASK;
        carry = (uint64_t)(total >> LIMB_BITS);
    }
    result.limbs[0] += 19 * carry;
    result.limbs[1] += result.limbs[0] >> LIMB_BITS;
    result.limbs[0] &= LIMB_MASK;
    return result;
}

/* Return value^(p - 2). That exponent has 255 bits, all set except bits 2 and 4. */
static Element invert_element(Element value) {
    Element result = ONE;
    for (int bit = 254; bit >= 0; bit--) {
        result = multiply_elements(result, result);
        if (bit != 2 && bit != 4) result = multiply_elements(result, value);
    }
    return result;
}

static Element decode_element(const uint8_t *encoded) {
    Element result = ZERO;
    for (int bit = 0; bit < LIMB_COUNT * LIMB_BITS; bit++) {
        uint64_t value = encoded[bit / 8] >> bit % 8 & 1;
        result.limbs[bit / LIMB_BITS] |= value << bit % LIMB_BITS;
    }
    return result;
}

/* Write the representative below p. `value` is reduced, so it is below 2 * p. */
static void encode_element(Element value, uint8_t *encoded) {
    uint64_t quotient = 19;
    for (int i = 0; i < LIMB_COUNT; i++) quotient = (value.limbs[i] + quotient) >> LIMB_BITS;
    Wide pending = 19 * quotient;
    int pending_bits = 0;
    for (int i = 0; i < LIMB_COUNT; i++) {
        pending += (Wide)value.limbs[i] << pending_bits;
        for (pending_bits += LIMB_BITS; pending_bits >= 8; pending_bits -= 8, pending >>= 8) {
            *encoded++ = (uint8_t)pending;
        }
    }
    *encoded = pending & 0x7f; /* This drops quotient * 2^255. */
}

/* The complete addition law of RFC 8032, section 5.1.4. `z_product` is that of the two points. */
INLINE void add_entry(Point *point, Term term, Element z_product) {
    const Entry *entry = term.entry;
    const Element *sum = term.is_negative ? &entry->difference : &entry->sum;
    const Element *difference = term.is_negative ? &entry->sum : &entry->difference;
    Element a = multiply_elements(subtract_elements(point->y, point->x), *difference);
    Element b = multiply_elements(add_elements(point->y, point->x), *sum);
    Element c = multiply_elements(point->t, entry->product), d = add_elements(z_product, z_product);
    Element factors[2] = {subtract_elements(d, c), add_elements(d, c)};
    Element e = subtract_elements(b, a), h = add_elements(b, a);
    Element f = factors[term.is_negative], g = factors[!term.is_negative];
    point->x = multiply_elements(e, f);
    point->y = multiply_elements(g, h);
    point->z = multiply_elements(f, g);
    point->t = multiply_elements(e, h);
}

static Entry create_entry(Point point) {
    return (Entry){add_elements(point.y, point.x), subtract_elements(point.y, point.x),
                   multiply_elements(point.t, doubled_d)};
}

static Point add_points(Point left, Point right) {
    Entry entry = create_entry(right);
    add_entry(&left, (Term){&entry, 0}, multiply_elements(left.z, right.z));
    return left;
}

/* Scale every point to z = 1, with one inversion. Meanwhile t holds the product of earlier z. */
static void normalize_points(Point *points, Py_ssize_t count) {
    Element product = ONE;
    for (Py_ssize_t i = 0; i < count; i++) {
        points[i].t = product;
        product = multiply_elements(product, points[i].z);
    }
    Element inverse = invert_element(product);
    for (Py_ssize_t i = count - 1; i >= 0; i--) {
        Element scale = multiply_elements(inverse, points[i].t);
        inverse = multiply_elements(inverse, points[i].z);
        Element x = multiply_elements(points[i].x, scale), y = multiply_elements(points[i].y, scale);
        points[i] = (Point){x, y, ONE, multiply_elements(x, y)};
    }
}

/* Append the table entries whose sum is `scalar` times the table's point. Return the new end. */
static Term *select_terms(Term *terms, const Entry *table, int window_bits, const uint8_t *scalar) {
    uint8_t padded[ENCODED_BYTES + 1] = {0};
    memcpy(padded, scalar, ENCODED_BYTES);
    int half = 1 << (window_bits - 1), carry = 0;
    for (int window = 0; window < WINDOW_COUNT(window_bits); window++) {
        int bit = window * window_bits, word = padded[bit / 8] | padded[bit / 8 + 1] << 8;
        int digit = (word >> bit % 8 & (2 * half - 1)) + carry;
        carry = digit > half;
        int magnitude = carry ? 2 * half - digit : digit;
        if (magnitude) {
            const Entry *entry = table + window * half + magnitude - 1;
            for (int offset = 0; offset < 3; offset++) __builtin_prefetch((char *)entry + 59 * offset);
            *terms++ = (Term){entry, carry};
        }
    }
    return terms;
}

static Point sum_terms(const Term *term, const Term *end) {
    Point point = {ZERO, ONE, ONE, ZERO};
    for (; term < end; term++) add_entry(&point, *term, point.z);
    return point;
}

static PyObject *create_table(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const uint8_t *coordinates;
    Py_ssize_t size_bytes;
    int is_base;
    if (!PyArg_ParseTuple(arguments, "y#p", &coordinates, &size_bytes, &is_base)) return NULL;
    if (size_bytes != 2 * ENCODED_BYTES) {
        return PyErr_Format(PyExc_ValueError, "coordinates has %zd bytes; expected 64", size_bytes);
    }
    int window_bits = is_base ? BASE_WINDOW_BITS : KEY_WINDOW_BITS;
    int count = ENTRY_COUNT(window_bits), half = 1 << (window_bits - 1);
    Point *points = PyMem_New(Point, count);
    if (!points) return PyErr_NoMemory();
    Element x = decode_element(coordinates), y = decode_element(coordinates + ENCODED_BYTES);
    points[0] = (Point){x, y, ONE, multiply_elements(x, y)};
    for (int i = 1; i < count; i++) {
        points[i] = add_points(points[i - 1], points[i % half ? i - i % half : i - 1]);
    }
    normalize_points(points, count);
    PyObject *table = PyBytes_FromStringAndSize(NULL, count * sizeof(Entry));
    for (int i = 0; table && i < count; i++) {
        ((Entry *)PyBytes_AS_STRING(table))[i] = create_entry(points[i]);
    }
    PyMem_Free(points);
    return table;
}

static const Entry *get_entries(PyObject *table, int window_bits) {
    Py_ssize_t size_bytes = ENTRY_COUNT(window_bits) * sizeof(Entry);
    if (PyBytes_Check(table) && PyBytes_GET_SIZE(table) == size_bytes) {
        return (const Entry *)PyBytes_AS_STRING(table);
    }
    PyErr_Format(PyExc_ValueError, "a table must be bytes of length %zd", size_bytes);
    return NULL;
}

static PyObject *add_multiples(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *base_table, *key_tables;
    const uint8_t *scalars;
    Py_ssize_t size_bytes;
    if (!PyArg_ParseTuple(arguments, "OO!y#", &base_table, &PyTuple_Type, &key_tables, &scalars,
                          &size_bytes)) {
        return NULL;
    }
    Py_ssize_t count = PyTuple_GET_SIZE(key_tables);
    if (size_bytes != 2 * ENCODED_BYTES * count) {
        return PyErr_Format(PyExc_ValueError, "scalars has %zd bytes; expected 64 * %zd",
                            size_bytes, count);
    }
    for (Py_ssize_t i = 1; i <= 2 * count; i++) {
        if (scalars[i * ENCODED_BYTES - 1] >> SCALAR_BITS % 8) {
            return PyErr_Format(PyExc_ValueError, "scalar %zd exceeds %d bits", i - 1, SCALAR_BITS);
        }
    }
    const Entry *base_entries = get_entries(base_table, BASE_WINDOW_BITS);
    if (!base_entries) return NULL;
    Point *points = PyMem_New(Point, count);
    if (!points) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < count; i++, scalars += 2 * ENCODED_BYTES) {
        const Entry *key_entries = get_entries(PyTuple_GET_ITEM(key_tables, i), KEY_WINDOW_BITS);
        if (!key_entries) {
            PyMem_Free(points);
            return NULL;
        }
        Term terms[MAX_TERM_COUNT];
        Term *end = select_terms(terms, base_entries, BASE_WINDOW_BITS, scalars);
        end = select_terms(end, key_entries, KEY_WINDOW_BITS, scalars + ENCODED_BYTES);
        points[i] = sum_terms(terms, end);
    }
    normalize_points(points, count);
    PyObject *result = PyBytes_FromStringAndSize(NULL, count * ENCODED_BYTES);
    for (Py_ssize_t i = 0; result && i < count; i++) {
        uint8_t *encoded = (uint8_t *)PyBytes_AS_STRING(result) + i * ENCODED_BYTES, x[ENCODED_BYTES];
        encode_element(points[i].x, x);
        encode_element(points[i].y, encoded);
        encoded[ENCODED_BYTES - 1] |= (x[0] & 1) << 7;
    }
    PyMem_Free(points);
    return result;
}

static PyObject *multiply_limbs(PyObject *Py_UNUSED(module), PyObject *limbs) {
    Element factors[2];
    if (!PyBytes_Check(limbs) || PyBytes_GET_SIZE(limbs) != sizeof factors) {
        return PyErr_Format(PyExc_ValueError, "limbs must be bytes of length %zu", sizeof factors);
    }
    memcpy(factors, PyBytes_AS_STRING(limbs), sizeof factors);
    Element product = multiply_elements(factors[0], factors[1]);
    uint8_t encoded[ENCODED_BYTES];
    encode_element(product, encoded);
    return Py_BuildValue("y#y#", &product, (Py_ssize_t)sizeof product, encoded,
                         (Py_ssize_t)sizeof encoded);
}

static PyMethodDef methods[] = {
    {"create_table", create_table, METH_VARARGS, "See _edwards.pyi."},
    {"add_multiples", add_multiples, METH_VARARGS, "See _edwards.pyi."},
    {"multiply_limbs", multiply_limbs, METH_O, "See _edwards.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_edwards", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__edwards(void) {
    Element numerator = subtract_elements(ZERO, (Element){{2 * 121665}});
    doubled_d = multiply_elements(numerator, invert_element((Element){{121666}}));
    return PyModuleDef_Init(&definition);
}
