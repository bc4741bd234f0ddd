#include "parser.h"

#include <stdlib.h>
#include <string.h>

#define MAX_REGISTERS (1 << 20)
#define MAX_TERMS 1024

#define REQUIRE(condition) ((condition) ? (void)0 : reject_program(parser, #condition))
#define ALLOCATE(type, count) ((type *)allocate_bytes(parser, sizeof(type) * (count)))

static _Noreturn void reject_program(Parser *parser, const char *condition) {
    PyErr_Format(PyExc_ValueError, "invalid scan program: expected %s", condition);
    longjmp(parser->on_error, 1);
}

/* Returns uninitialized memory that is aligned to a cache line. */
static void *allocate_bytes(Parser *parser, size_t size_bytes) {
    void **allocation = malloc(sizeof(void *) + LINE_BYTES + size_bytes);
    if (!allocation) {
        PyErr_NoMemory();
        longjmp(parser->on_error, 1);
    }
    *allocation = parser->allocations;
    parser->allocations = allocation;
    return (char *)(allocation + 1) + -(uintptr_t)(allocation + 1) % LINE_BYTES;
}

void free_program(Parser *parser) {
    for (void **allocation; (allocation = parser->allocations); free(allocation))
        parser->allocations = *allocation;
}

static size_t get_length(Parser *parser, PyObject *sequence) {
    REQUIRE(PyTuple_Check(sequence) || PyList_Check(sequence));
    return (size_t)PySequence_Fast_GET_SIZE(sequence);
}

static PyObject *get_item(Parser *parser, PyObject *sequence, size_t index) {
    REQUIRE(index < get_length(parser, sequence));
    return PySequence_Fast_GET_ITEM(sequence, index);
}

static uint64_t get_integer(Parser *parser, PyObject *sequence, size_t index, uint64_t maximum) {
    uint64_t value = PyLong_AsSize_t(get_item(parser, sequence, index));
    REQUIRE(value <= maximum && !(value == SIZE_MAX && PyErr_Occurred()));
    return value;
}

static const void *get_array(Parser *parser, size_t offset, size_t size_bytes) {
    const Program *program = &parser->program;
    REQUIRE(offset <= program->mapping_size_bytes);
    REQUIRE(size_bytes <= program->mapping_size_bytes - offset);
    REQUIRE((uintptr_t)(program->mapping + offset) % LINE_BYTES == 0);
    return program->mapping + offset;
}

/* The item at `index` is the offset of an array in the mapping. */
static const void *parse_array(Parser *parser, PyObject *sequence, size_t index,
                               size_t size_bytes) {
    return get_array(parser, get_integer(parser, sequence, index, SIZE_MAX), size_bytes);
}

static Register *get_register(Parser *parser, PyObject *sequence, size_t index) {
    size_t number = get_integer(parser, sequence, index, parser->register_count - 1);
    return &parser->program.registers[number];
}

/* The first two `fields` are a location and a plane count. A location is an offset in the mapping,
 * (axis_index,) for the planes of a cases axis, or a buffer that the caller keeps open. With a
 * BlockSource, a buffer has one block. */
static Axis parse_planes(Parser *parser, PyObject *fields) {
    PyObject *location = get_item(parser, fields, 0);
    if (PyTuple_Check(location)) {
        Chunk **planes = &parser->case_planes[get_integer(parser, location, 0, MAX_AXES - 1)];
        size_t count = MAX_CASE_PLANES * BLOCK_CHUNKS;
        if (!*planes) *planes = memset(ALLOCATE(Chunk, count), 0, count * CHUNK_BYTES);
        return (Axis){*planes, .plane_count = get_integer(parser, fields, 1, MAX_CASE_PLANES)};
    }
    size_t plane_count = get_integer(parser, fields, 1, MAX_PLANES);
    size_t size_bytes = parser->program.chunk_count * plane_count * CHUNK_BYTES;
    Axis axis = {.block_stride = BLOCK_CHUNKS * plane_count, .plane_count = plane_count};
    if (PyLong_Check(location)) {
        axis.planes = parse_array(parser, fields, 0, size_bytes);
        return axis;
    }
    if (parser->program.source) size_bytes = axis.block_stride * CHUNK_BYTES, axis.block_stride = 0;
    Py_buffer buffer;
    REQUIRE(PyObject_GetBuffer(location, &buffer, PyBUF_WRITABLE) == 0);
    axis.planes = buffer.buf;
    size_t buffer_size_bytes = (size_t)buffer.len;
    PyBuffer_Release(&buffer);
    REQUIRE(size_bytes <= buffer_size_bytes && (uintptr_t)axis.planes % LINE_BYTES == 0);
    return axis;
}

/* (location, plane_count, (sort_column, key_mask) or None, starts, cells, stride) */
static void parse_axis(Parser *parser, PyObject *fields, bool is_decoded, size_t cell_count,
                       Axis *axis) {
    *axis = parse_planes(parser, fields);
    size_t plane_count = axis->plane_count;
    PyObject *starts = get_item(parser, fields, 3), *cells = get_item(parser, fields, 4);
    size_t count = get_length(parser, starts), stride = get_integer(parser, fields, 5, cell_count);
    REQUIRE(plane_count > 0 && count > 0);
    axis->interval_count = count;
    axis->starts = ALLOCATE(uint64_t, count + 1);
    axis->cells = ALLOCATE(uint16_t, count);
    PyObject *sort_key = get_item(parser, fields, 2);
    if (sort_key != Py_None && !is_decoded && parser->program.window_offset != NO_WINDOW) {
        axis->spans = ALLOCATE(Span, STRIPE_CHUNKS);
        axis->sort_column = get_integer(parser, sort_key, 0, MAX_SORT_COLUMNS - 1);
        axis->key_mask = (unsigned)get_integer(parser, sort_key, 1, (1 << SORT_KEY_BITS) - 1);
        REQUIRE((size_t)__builtin_popcount(axis->key_mask) <= plane_count);
    }
    uint64_t ordinal_count = UINT64_C(1) << plane_count, start_bits = ordinal_count;
    for (size_t index = 0; index < count; index++) {
        start_bits |= axis->starts[index] = get_integer(parser, starts, index, ordinal_count - 1);
        REQUIRE(index ? axis->starts[index - 1] < axis->starts[index] : axis->starts[0] == 0);
        size_t cell = get_integer(parser, cells, index, NO_CELL);
        REQUIRE(cell == NO_CELL || cell * stride < cell_count);
        axis->cells[index] = (uint16_t)(cell == NO_CELL ? cell : cell * stride);
    }
    axis->starts[count] = ordinal_count;
    axis->first_plane = MIN((size_t)__builtin_ctzll(start_bits), plane_count - 1);
    if (!is_decoded || plane_count > MAX_TABLE_PLANES) return;
    axis->table = ALLOCATE(uint16_t, ordinal_count);
    for (size_t index = 0; index < count; index++)
        for (size_t ordinal = axis->starts[index]; ordinal < axis->starts[index + 1]; ordinal++)
            axis->table[ordinal] = axis->cells[index];
}

static void parse_keys(Parser *parser, PyObject *keys, Lookup *lookup) {
    size_t word_count = 0;
    for (size_t index = 0; index < lookup->key_count; index++) {
        REQUIRE(PyBytes_Check(get_item(parser, keys, index)));
        word_count += (size_t)PyBytes_GET_SIZE(get_item(parser, keys, index)) / 8 + 1;
    }
    uint64_t *words = memset(ALLOCATE(uint64_t, word_count), 0, 8 * word_count);
    for (size_t index = 0; index < lookup->key_count; index++) {
        PyObject *key = get_item(parser, keys, index);
        size_t size_bytes = (size_t)PyBytes_GET_SIZE(key);
        lookup->keys[index] = create_key(words, PyBytes_AS_STRING(key), size_bytes);
        words += (size_bytes + 7) / 8;
    }
}

/* (code_count, text_offsets_offset, block_offsets_offset, is_negated, shared_rows, keys) */
static Lookup *parse_lookup(Parser *parser, PyObject *fields) {
    size_t chunk_count = parser->program.chunk_count;
    size_t block_count = (chunk_count + BLOCK_CHUNKS - 1) / BLOCK_CHUNKS;
    size_t code_count = get_integer(parser, fields, 0, INT32_MAX);
    PyObject *keys = get_item(parser, fields, 5);
    size_t key_count = get_length(parser, keys);
    REQUIRE(key_count % 2 == 0);
    Lookup *lookup = ALLOCATE(Lookup, 1);
    *lookup = (Lookup){
        .code_count = code_count,
        .text_offsets = parse_array(parser, fields, 1, 8 * (code_count + 2)),
        .block_offsets = parse_array(parser, fields, 2, 8 * block_count),
        .is_negated = get_integer(parser, fields, 3, 1),
        .shared_rows = get_register(parser, fields, 4),
        .key_count = key_count,
        .keys = ALLOCATE(Key, key_count),
        .ids = ALLOCATE(uint32_t, key_count),
        .positions = ALLOCATE(uint64_t, STRIPE_BLOCKS * key_count),
        .bitmap_ranges = ALLOCATE(Bitmaps, STRIPE_BLOCKS * key_count / 2),
    };
    parse_keys(parser, keys, lookup);
    return lookup;
}

static Factor *add_factor(Parser *parser, Aggregation *aggregation, size_t max_term_count) {
    Factor *factor = &aggregation->factors[aggregation->factor_count++];
    bool is_first = factor == aggregation->factors;
    factor->terms = is_first ? parser->terms : factor[-1].terms + factor[-1].term_count;
    REQUIRE((size_t)(factor->terms - parser->terms) + max_term_count <= MAX_TERMS);
    factor->output_offsets = ALLOCATE(size_t, max_term_count);
    factor->weights = ALLOCATE(uint64_t, max_term_count);
    return factor;
}

static void add_term(Factor *factor, size_t output_offset, uint64_t weight) {
    factor->output_offsets[factor->term_count] = output_offset;
    factor->weights[factor->term_count++] = weight;
    factor->stop_term = factor->term_count;
}

/* The terms are in the order in which count_chunk computes them. */
static void create_counters(Parser *parser, Aggregation *aggregation) {
    size_t values_per_cell = aggregation->values_per_cell, counter_count = 1;
    if (!parser->terms && aggregation->axis_count + values_per_cell > 1)
        parser->terms = ALLOCATE(Chunk, MAX_TERMS);
    for (size_t index = 0; index < aggregation->axis_count; index++) {
        const Axis *axis = &aggregation->axes[index];
        Factor *factor = add_factor(parser, aggregation, axis->interval_count);
        factor->axis = axis;
        factor->tails = ALLOCATE(const Chunk *, axis->interval_count + 1);
        /* The counters of an interval without a cell stay 0. */
        for (size_t interval = 0; interval < axis->interval_count; interval++)
            add_term(factor, axis->cells[interval] % NO_CELL * values_per_cell, 1);
        counter_count *= factor->term_count;
    }
    if (values_per_cell > 1) {
        size_t bit_count = get_bit_length(aggregation->width);
        size_t pair_count = values_per_cell > 2 ? bit_count * (bit_count - 1) / 2 : 0;
        Factor *factor = add_factor(parser, aggregation, 1 + bit_count + pair_count);
        add_term(factor, 0, 1);
        for (size_t bit = 0; bit < bit_count; bit++) add_term(factor, 1, UINT64_C(1) << bit);
        for (size_t high = 1; pair_count && high < bit_count; high++)
            for (size_t low = 0; low < high; low++)
                add_term(factor, 2, UINT64_C(2) << (high + low));
        counter_count *= factor->term_count;
    }
    aggregation->counters = ALLOCATE(Counter, counter_count);
    memset(aggregation->counters, 0, counter_count * sizeof(Counter));
}

static void create_tallies(Parser *parser, Aggregation *aggregation) {
    size_t plane_count = 0;
    for (size_t index = 0; index < aggregation->axis_count; index++)
        plane_count += aggregation->axes[index].plane_count - aggregation->axes[index].first_plane;
    if (plane_count == 0 || plane_count > MAX_INDEX_PLANES) return;
    aggregation->tallies = ALLOCATE(uint32_t, (size_t)1 << plane_count);
    memset(aggregation->tallies, 0, sizeof(uint32_t) << plane_count);
}

/* (output_offset, cell_count, values_per_cell, axes), then for a measure (axis, lower, width) */
static Aggregation *parse_aggregation(Parser *parser, PyObject *fields, bool is_decoded) {
    size_t offset = get_integer(parser, fields, 0, parser->output_length);
    size_t cell_count = get_integer(parser, fields, 1, NO_CELL), max_cell = 0;
    PyObject *axes = get_item(parser, fields, 3);
    Aggregation *aggregation = ALLOCATE(Aggregation, 1);
    *aggregation = (Aggregation){.output = parser->output + offset,
                                 .cell_count = cell_count,
                                 .values_per_cell = get_integer(parser, fields, 2, 3),
                                 .axis_count = get_length(parser, axes)};
    REQUIRE(aggregation->values_per_cell > 0 && aggregation->axis_count <= MAX_AXES);
    REQUIRE((cell_count + 1) * aggregation->values_per_cell <= parser->output_length - offset);
    for (size_t index = 0; index < aggregation->axis_count; index++) {
        Axis *axis = &aggregation->axes[index];
        parse_axis(parser, get_item(parser, axes, index), is_decoded, cell_count, axis);
        size_t axis_max_cell = 0;
        for (const uint16_t *cell = axis->cells; cell < axis->cells + axis->interval_count; cell++)
            if (*cell != NO_CELL && *cell > axis_max_cell) axis_max_cell = *cell;
        max_cell += axis_max_cell;
    }
    REQUIRE(max_cell < cell_count);
    if (aggregation->values_per_cell > 1) {
        Axis *measure = &aggregation->measure;
        parse_axis(parser, get_item(parser, fields, 4), false, CLAMP_SIDE_COUNT, measure);
        measure->first_plane = 0;
        aggregation->lower = get_integer(parser, fields, 5, UINT64_MAX);
        aggregation->width = get_integer(parser, fields, 6, UINT32_MAX);
        REQUIRE(aggregation->width > 0 && measure->interval_count <= CLAMP_SIDE_COUNT + 1);
    }
    if (!is_decoded) create_counters(parser, aggregation);
    else if (aggregation->values_per_cell == 1) create_tallies(parser, aggregation);
    return aggregation;
}

/* (opcode, source, destination, scope or None to prune, is_union, is_decoded, operand) */
static Instruction parse_instruction(Parser *parser, PyObject *fields) {
    bool can_prune = get_item(parser, fields, 3) == Py_None;
    Instruction instruction = {.opcode = (Opcode)get_integer(parser, fields, 0, AGGREGATE),
                               .source = get_register(parser, fields, 1),
                               .destination = get_register(parser, fields, 2),
                               .scope = get_register(parser, fields, can_prune ? 1 : 3),
                               .can_prune = can_prune,
                               .is_union = get_integer(parser, fields, 4, !can_prune),
                               .is_decoded = get_integer(parser, fields, 5, 1)};
    PyObject *operand = get_item(parser, fields, 6);
    switch (instruction.opcode) {
    case SELECT_VALUES:
        instruction.axis = ALLOCATE(Axis, 1);
        parse_axis(parser, operand, instruction.is_decoded, 1, instruction.axis);
        break;
    case SELECT_CODES: instruction.lookup = parse_lookup(parser, operand); break;
    case SELECT_REGISTER: instruction.other = get_register(parser, fields, 6); break;
    case ASSIGN_CASE: { /* (location, plane_count, case_index) */
        REQUIRE(!PyLong_Check(get_item(parser, operand, 0)));
        Axis axis = parse_planes(parser, operand);
        instruction.case_planes = (Chunk *)axis.planes;
        instruction.case_plane_count = axis.plane_count;
        instruction.case_block_stride = axis.block_stride;
        instruction.case_index = get_integer(parser, operand, 2, NO_CELL);
        break;
    }
    case AGGREGATE:
        instruction.aggregation = parse_aggregation(parser, operand, instruction.is_decoded);
    }
    return instruction;
}

bool parse_program(Parser *parser, PyObject *instructions) {
    if (setjmp(parser->on_error)) return false;
    Program *program = &parser->program;
    REQUIRE(program->chunk_count <= UINT32_MAX / CHUNK_ROWS);
    REQUIRE(program->scanned_chunk_count <= program->chunk_count);
    program->zones = get_array(parser, parser->zones_offset, sizeof(Zone) * program->chunk_count);
    REQUIRE(program->mapping_size_bytes >= CHUNK_BYTES);
    REQUIRE(parser->register_count - FIRST_FREE_REGISTER <= MAX_REGISTERS);
    program->registers = ALLOCATE(Register, parser->register_count);
    memset(&program->registers[NO_ROWS_REGISTER], 0, sizeof(Register));
    for (size_t index = 0; index < parser->register_count; index++)
        memset(program->registers[index].live_chunks, 0, sizeof program->registers->live_chunks);
    program->instruction_count = get_length(parser, instructions);
    program->instructions = ALLOCATE(Instruction, program->instruction_count);
    for (size_t index = 0; index < program->instruction_count; index++)
        program->instructions[index] =
            parse_instruction(parser, get_item(parser, instructions, index));
    return true;
}
