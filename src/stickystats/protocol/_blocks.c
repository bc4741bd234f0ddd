/* Writes Zstandard blocks (RFC 8878) that have Huffman-coded literals and no matches, and
 * a frame's checksum, which the library computes only for what it compresses itself.
 *
 * In noisy digits a match is an accident, and the library spends most of its time on them. Its
 * Python binding cannot turn the search off and keep the Huffman stage.
 * See journal/assembly-overlap.md. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "fields are copied as little-endian words"
#endif

#define MAX_BLOCK_BYTES 131072
#define MIN_CODED_BYTES 1024
#define SYMBOL_COUNT 128 /* The most that a tree description without compression can list. */
#define MAX_CODE_BITS 11
#define SYMBOLS_PER_STORE 5 /* Their codes and 7 pending bits fit in a word. */
#define STREAM_COUNT 4
#define BLOCK_HEADER_BYTES 3
#define LITERALS_HEADER_BYTES 5
#define JUMP_TABLE_BYTES 6
#define CHECKSUM_BYTES 4
#define STRIPE_BYTES 32
#define RAW_BLOCK 0
#define COMPRESSED_BLOCK 2
#define COMPRESSED_LITERALS_WITH_18_BIT_SIZES 14

typedef struct {
    uint8_t lengths[SYMBOL_COUNT]; /* 0 for an absent symbol. */
    uint16_t codes[SYMBOL_COUNT];
    int max_length, last_symbol;
} Code;

static uint8_t *write_field(uint8_t *output, uint64_t value, int size_bytes) {
    memcpy(output, &value, size_bytes);
    return output + size_bytes;
}

/* Huffman's algorithm, with every nonzero count raised to `min_count`. */
static void assign_lengths(Code *code, const uint32_t *counts, uint32_t min_count) {
    uint32_t weights[SYMBOL_COUNT];
    uint8_t roots[SYMBOL_COUNT];
    memset(code, 0, sizeof *code);
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
        weights[symbol] = counts[symbol] ? Py_MAX(counts[symbol], min_count) : 0;
        roots[symbol] = symbol;
        if (counts[symbol]) code->last_symbol = symbol;
    }
    for (;;) {
        int first = -1, second = -1;
        for (int root = 0; root <= code->last_symbol; root++) {
            if (weights[root] == 0) continue;
            if (first < 0 || weights[root] < weights[first]) {
                second = first, first = root;
            } else if (second < 0 || weights[root] < weights[second]) {
                second = root;
            }
        }
        if (second < 0) return;
        weights[first] += weights[second];
        weights[second] = 0;
        for (int symbol = 0; symbol <= code->last_symbol; symbol++) {
            if (roots[symbol] != first && roots[symbol] != second) continue;
            roots[symbol] = first;
            code->lengths[symbol]++;
            code->max_length = Py_MAX(code->max_length, code->lengths[symbol]);
        }
    }
}

/* Returns 0 unless `text` is ASCII with at least two different bytes. */
static int build_code(Code *code, const uint8_t *text, size_t size_bytes) {
    /* Several tables, since increments of one counter would wait for each other. */
    uint32_t counts[8][256] = {{0}};
    size_t index = 0;
    for (; index + 8 <= size_bytes; index += 8) {
        for (int lane = 0; lane < 8; lane++) counts[lane][text[index + lane]]++;
    }
    for (; index < size_bytes; index++) counts[0][text[index]]++;
    for (int symbol = 0; symbol < 256; symbol++) {
        for (int lane = 1; lane < 8; lane++) counts[0][symbol] += counts[lane][symbol];
        if (symbol >= SYMBOL_COUNT && counts[0][symbol]) return 0;
    }
    uint32_t min_count = size_bytes >> MAX_CODE_BITS | 1;
    do {
        assign_lengths(code, counts[0], min_count);
        min_count *= 2;
    } while (code->max_length > MAX_CODE_BITS);
    /* Section 4.2.1.3: the longest codes have the lowest values. */
    for (int length = code->max_length, next = 0; length > 0; length--, next >>= 1) {
        for (int symbol = 0; symbol <= code->last_symbol; symbol++) {
            if (code->lengths[symbol] == length) code->codes[symbol] = next++;
        }
    }
    return code->max_length > 0;
}

/* Section 4.2.1.1: four bits per weight. The last symbol's weight is implied. */
static uint8_t *write_tree(uint8_t *output, const Code *code) {
    *output++ = 127 + code->last_symbol;
    for (int symbol = 0; symbol < code->last_symbol; symbol++) {
        int weight = code->lengths[symbol] ? code->max_length + 1 - code->lengths[symbol] : 0;
        output[symbol / 2] = symbol % 2 ? output[symbol / 2] | weight : weight << 4;
    }
    return output + (code->last_symbol + 1) / 2;
}

/* Section 4.2.2: a stream is read backwards, from a final 1 bit. Stores up to 8 spare bytes. */
static uint8_t *write_stream(uint8_t *output, const Code *code, const uint8_t *text,
                             size_t size_bytes) {
    uint64_t pending = 0, pending_bits = 0;
    for (; size_bytes % SYMBOLS_PER_STORE; size_bytes--) {
        pending |= (uint64_t)code->codes[text[size_bytes - 1]] << pending_bits;
        pending_bits += code->lengths[text[size_bytes - 1]];
    }
    for (;; size_bytes -= SYMBOLS_PER_STORE) {
        memcpy(output, &pending, sizeof pending);
        output += pending_bits / 8;
        pending >>= pending_bits & ~7u;
        pending_bits %= 8;
        if (size_bytes == 0) return write_field(output, pending | 1u << pending_bits, 1);
        for (int index = 1; index <= SYMBOLS_PER_STORE; index++) {
            pending |= (uint64_t)code->codes[text[size_bytes - index]] << pending_bits;
            pending_bits += code->lengths[text[size_bytes - index]];
        }
    }
}

/* Returns the end of a compressed block's content, or NULL if `text` cannot be coded. */
static uint8_t *write_literals(uint8_t *output, const uint8_t *text, size_t size_bytes) {
    Code code;
    if (size_bytes < MIN_CODED_BYTES || !build_code(&code, text, size_bytes)) return NULL;
    uint8_t *jump_table = write_tree(output + LITERALS_HEADER_BYTES, &code);
    uint8_t *end = jump_table + JUMP_TABLE_BYTES;
    size_t part_bytes = (size_bytes + STREAM_COUNT - 1) / STREAM_COUNT;
    for (size_t index = 0, offset = 0; index < STREAM_COUNT; index++, offset += part_bytes) {
        uint8_t *start = end;
        end = write_stream(start, &code, text + offset, Py_MIN(part_bytes, size_bytes - offset));
        if (index < STREAM_COUNT - 1) write_field(jump_table + 2 * index, end - start, 2);
    }
    uint64_t coded_bytes = end - output - LITERALS_HEADER_BYTES;
    write_field(output, COMPRESSED_LITERALS_WITH_18_BIT_SIZES | size_bytes << 4 | coded_bytes << 22,
                LITERALS_HEADER_BYTES);
    return write_field(end, 0, 1); /* The number of sequences. */
}

static uint8_t *write_block(uint8_t *output, const uint8_t *text, size_t size_bytes) {
    uint8_t *content = output + BLOCK_HEADER_BYTES;
    uint8_t *end = write_literals(content, text, size_bytes);
    int type = end != NULL && end < content + size_bytes ? COMPRESSED_BLOCK : RAW_BLOCK;
    if (type == RAW_BLOCK) end = (uint8_t *)memcpy(content, text, size_bytes) + size_bytes;
    write_field(output, (end - content) << 3 | type << 1, BLOCK_HEADER_BYTES);
    return end;
}

static PyObject *encode_blocks(PyObject *Py_UNUSED(module), PyObject *argument) {
    char *text;
    Py_ssize_t size_bytes;
    if (PyBytes_AsStringAndSize(argument, &text, &size_bytes) < 0) return NULL;
    /* No block exceeds its text, but the attempt to code one may reach 11 bits a byte. */
    Py_ssize_t max_size_bytes = size_bytes + Py_MIN(size_bytes, MAX_BLOCK_BYTES) +
                                (size_bytes / MAX_BLOCK_BYTES + 1) * BLOCK_HEADER_BYTES;
    uint8_t *buffer = PyMem_Malloc(max_size_bytes), *end = buffer;
    if (buffer == NULL) return PyErr_NoMemory();
    PyThreadState *thread = size_bytes >= MAX_BLOCK_BYTES ? PyEval_SaveThread() : NULL;
    for (Py_ssize_t offset = 0; offset < size_bytes; offset += MAX_BLOCK_BYTES) {
        size_t block_bytes = Py_MIN(size_bytes - offset, MAX_BLOCK_BYTES);
        end = write_block(end, (uint8_t *)text + offset, block_bytes);
    }
    if (thread != NULL) PyEval_RestoreThread(thread);
    PyObject *result = PyBytes_FromStringAndSize((char *)buffer, end - buffer);
    PyMem_Free(buffer);
    return result;
}

static const uint64_t PRIMES[] = {0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9,
                                  0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5};

static inline uint64_t rotate_left(uint64_t word, int bits) {
    return word << bits | word >> (64 - bits);
}

static inline uint64_t read_field(const uint8_t *input, int size_bytes) {
    uint64_t value = 0;
    memcpy(&value, input, size_bytes);
    return value;
}

static inline uint64_t mix_word(uint64_t lane, uint64_t word) {
    return rotate_left(lane + word * PRIMES[1], 31) * PRIMES[0];
}

static inline void mix_stripe(uint64_t *restrict lanes, const uint8_t *stripe) {
    for (int index = 0; index < 4; index++) {
        lanes[index] = mix_word(lanes[index], read_field(stripe + 8 * index, 8));
    }
}

/* `rest` holds the bytes after the last whole stripe. */
static uint64_t finish_hash(const uint64_t *lanes, const uint8_t *rest, uint64_t size_bytes) {
    uint64_t hash = PRIMES[4];
    if (size_bytes >= STRIPE_BYTES) {
        hash = rotate_left(lanes[0], 1) + rotate_left(lanes[1], 7) + rotate_left(lanes[2], 12) +
               rotate_left(lanes[3], 18);
        for (int index = 0; index < 4; index++) {
            hash = (hash ^ mix_word(0, lanes[index])) * PRIMES[0] + PRIMES[3];
        }
    }
    hash += size_bytes;
    const uint8_t *end = rest + size_bytes % STRIPE_BYTES;
    for (; end - rest >= 8; rest += 8) {
        hash = rotate_left(hash ^ mix_word(0, read_field(rest, 8)), 27) * PRIMES[0] + PRIMES[3];
    }
    for (; end - rest >= 4; rest += 4) {
        hash = rotate_left(hash ^ read_field(rest, 4) * PRIMES[0], 23) * PRIMES[1] + PRIMES[2];
    }
    for (; rest < end; rest++) hash = rotate_left(hash ^ *rest * PRIMES[4], 11) * PRIMES[0];
    hash = (hash ^ hash >> 33) * PRIMES[1];
    hash = (hash ^ hash >> 29) * PRIMES[2];
    return hash ^ hash >> 32;
}

/* XXH64 with seed 0. `fragments` is a tuple of bytes, which is read without the GIL. */
static uint64_t hash_fragments(PyObject *fragments) {
    uint64_t lanes[] = {PRIMES[0] + PRIMES[1], PRIMES[1], 0, -PRIMES[0]}, size_bytes = 0;
    uint8_t rest[STRIPE_BYTES];
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(fragments); index++) {
        PyObject *fragment = PyTuple_GET_ITEM(fragments, index);
        const uint8_t *next = (const uint8_t *)PyBytes_AS_STRING(fragment);
        const uint8_t *end = next + PyBytes_GET_SIZE(fragment);
        while (next < end) {
            if (size_bytes % STRIPE_BYTES == 0 && end - next >= STRIPE_BYTES) {
                mix_stripe(lanes, next);
                next += STRIPE_BYTES, size_bytes += STRIPE_BYTES;
            } else {
                rest[size_bytes++ % STRIPE_BYTES] = *next++;
                if (size_bytes % STRIPE_BYTES == 0) mix_stripe(lanes, rest);
            }
        }
    }
    return finish_hash(lanes, rest, size_bytes);
}

static PyObject *compute_checksum(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *fragments;
    if (!PyArg_ParseTuple(arguments, "O!", &PyTuple_Type, &fragments)) return NULL;
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(fragments); index++) {
        if (PyBytes_Size(PyTuple_GET_ITEM(fragments, index)) < 0) return NULL;
    }
    uint64_t hash;
    Py_BEGIN_ALLOW_THREADS
    hash = hash_fragments(fragments);
    Py_END_ALLOW_THREADS
    return PyBytes_FromStringAndSize((const char *)&hash, CHECKSUM_BYTES);
}

static PyMethodDef methods[] = {
    {"compute_checksum", compute_checksum, METH_VARARGS, "Hash a frame's text; see _blocks.pyi."},
    {"encode_blocks", encode_blocks, METH_O, "Encode text as Zstandard blocks; see _blocks.pyi."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_blocks", .m_size = 0, .m_methods = methods};

PyMODINIT_FUNC PyInit__blocks(void) { return PyModuleDef_Init(&definition); }
