/* Summing a block's selected rows into cells. Each block takes the cheaper of two methods:
 * splitting the bitmap into one bitmap per cell and counting bits, or decoding the rows.
 * Sums are unsigned and may wrap on the way; every final value fits an int64. */

#define TALLY_COPIES 4
#define TALLY_VALUES 2048

typedef struct {
    const Block *block;
    const Aggregation *aggregation;
    size_t run_count;
} Reduction;

INLINE uint64_t *get_cell_values(const Aggregation *aggregation, size_t cell) {
    return aggregation->output + MIN(cell, aggregation->cell_count) * aggregation->values_per_cell;
}

/* Adds `count` rows whose measure has the stored `value`. */
INLINE void add_measure(const Aggregation *aggregation, size_t cell, uint64_t value,
                        uint64_t count) {
    uint64_t *output = get_cell_values(aggregation, cell);
    int64_t offset = (int64_t)(value - aggregation->lower);
    uint64_t a = MIN((uint64_t)MAX(offset, 0), aggregation->width), b = aggregation->width - a;
    count *= value != aggregation->null_value;
    if (aggregation->values_per_cell == 2) {
        output[0] += a * count;
        output[1] += b * count;
    } else {
        output[0] += 2 * a * b * count;
        output[1] += a * a * count;
        output[2] += b * b * count;
    }
}

/* Returns the sum of the stored values of the rows of `mask` in [start, stop). */
INLINE uint64_t sum_lines(const Block *block, const Axis *axis, size_t plane_count,
                          const uint64_t *mask, size_t start, size_t stop) {
    Vector total = {0};
    for (size_t word = start / (64 * VECTOR_WORDS) * VECTOR_WORDS; word * 64 < stop;
         word += VECTOR_WORDS) {
        Vector rows = VECTOR_AT(mask + word), sum = {0};
        if (word * 64 < start) rows &= ~get_rows_below(word, start);
        if ((word + VECTOR_WORDS) * 64 > stop) rows &= get_rows_below(word, stop);
        if (!has_any_bit(rows)) continue;
        const uint64_t *bits = get_planes(block, axis, word / LINE_WORDS) + word % LINE_WORDS;
#pragma GCC unroll 16
        for (size_t plane = 0; plane < plane_count; plane++)
            sum += count_lane_bits(rows & VECTOR_AT(bits + plane * LINE_WORDS)) << plane;
        total += sum;
    }
    return sum_lanes(total);
}

static uint64_t sum_planes(const Block *block, const Axis *axis, const uint64_t *mask, size_t start,
                           size_t stop) {
    SPECIALIZE_PLANES(axis->plane_count, return sum_lines(block, axis, planes, mask, start, stop));
}

/* Adds rows that share their cell on every plane axis, and their side of the measure's clamp. */
static void reduce_runs(const Reduction *reduction, const uint64_t *mask, size_t cell,
                        uint32_t clamp_side) {
    const Aggregation *aggregation = reduction->aggregation;
    const Run *runs = reduction->block->program->runs;
    for (size_t index = 0; index < reduction->run_count; index++) {
        Run run = runs[index];
        size_t start = index ? runs[index - 1].stop : 0;
        if (run.cell >= NO_CELL) continue;
        uint64_t count = count_rows(mask, start, run.stop);
        uint64_t *output = get_cell_values(aggregation, cell + run.cell);
        if (aggregation->measure_source == MEASURE_NONE) {
            output[0] += count;
        } else if (aggregation->measure_source == MEASURE_SEGMENTS) {
            add_measure(aggregation, cell + run.cell, run.value, count);
        } else if (count) {
            uint64_t sum = clamp_side == CLAMP_ABOVE ? aggregation->width * count : 0;
            if (clamp_side == CLAMP_INSIDE)
                sum = sum_planes(reduction->block, &aggregation->measure, mask, start, run.stop) -
                      aggregation->lower * count;
            output[0] += sum;
            output[1] += aggregation->width * count - sum;
        }
    }
}

/* Counts on the last axis of a block with one run, without writing a bitmap per interval. */
static void count_intervals(const Reduction *reduction, const Axis *axis, const uint64_t *mask,
                            size_t cell, uint64_t *scratch) {
    compare_planes(reduction->block, axis, mask, scratch, COMPARE_COUNT);
    uint64_t above_count = 0;
    for (size_t interval = axis->interval_count; interval--;) {
        uint64_t count = sum_lanes(VECTOR_AT(scratch + interval * VECTOR_WORDS));
        *get_cell_values(reduction->aggregation, cell + axis->cells[interval]) +=
            count - above_count;
        above_count = count;
    }
}

static void split_axes(const Reduction *reduction, size_t axis_index, const uint64_t *mask,
                       size_t cell, uint32_t clamp_side, uint64_t *scratch) {
    if (axis_index >= MIN(reduction->aggregation->axis_count, MAX_AXES)) {
        reduce_runs(reduction, mask, cell, clamp_side);
        return;
    }
    const Axis *axis = &reduction->aggregation->axes[axis_index];
    if (axis_index + 1 == reduction->aggregation->axis_count && reduction->run_count == 1 &&
        reduction->aggregation->measure_source == MEASURE_NONE) {
        count_intervals(reduction, axis, mask, cell + reduction->block->program->runs->cell,
                        scratch);
        return;
    }
    compare_planes(reduction->block, axis, mask, scratch, COMPARE_SPLIT);
    for (size_t interval = 0; interval < axis->interval_count; interval++)
        if (axis->cells[interval] != NO_CELL)
            split_axes(reduction, axis_index + 1, scratch + interval * BLOCK_WORDS,
                       cell + axis->cells[interval], clamp_side,
                       scratch + axis->interval_count * BLOCK_WORDS);
}

static void aggregate_bitmaps(const Reduction *reduction, const uint64_t *mask, size_t cell) {
    uint64_t *scratch = reduction->block->program->scratch;
    if (reduction->aggregation->measure_source != MEASURE_PLANES) {
        split_axes(reduction, 0, mask, cell, CLAMP_INSIDE, scratch);
        return;
    }
    const Axis *measure = &reduction->aggregation->measure;
    compare_planes(reduction->block, measure, mask, scratch, COMPARE_SPLIT);
    for (size_t interval = 0; interval < measure->interval_count; interval++)
        if (measure->cells[interval] != NO_CELL)
            split_axes(reduction, 0, scratch + interval * BLOCK_WORDS, cell,
                       measure->cells[interval], scratch + measure->interval_count * BLOCK_WORDS);
}

/* Counts rows of one run when a single axis with a table is decoded. */
static void count_table_rows(const Aggregation *aggregation, const Values *values, size_t start,
                             size_t stop, size_t cell) {
    if (cell >= aggregation->cell_count) return;
    const uint8_t *low = values->bytes[0], *high = values->bytes[1];
    const uint32_t *table = aggregation->axes[0].table;
    uint64_t *counts = aggregation->output + cell;
    uint32_t limit = (uint32_t)(aggregation->cell_count - cell);
    if (aggregation->axes[0].plane_count <= 8) {
#pragma GCC unroll 4
        for (size_t row = start; row < stop; row++) counts[MIN(table[low[row]], limit)]++;
    } else {
#pragma GCC unroll 4
        for (size_t row = start; row < stop; row++)
            counts[MIN(table[low[row] | high[row] << 8], limit)]++;
    }
}

/* Row counts by stored value, for a run that is long enough to pay for adding them to the cells.
 * Consecutive rows use different copies, so that equal values do not wait for each other. */
typedef struct {
    uint16_t counts[TALLY_COPIES][TALLY_VALUES + 24]; /* Padded against 4 KiB aliasing. */
} Tally;

static void tally_values(Tally *restrict tally, const Values *values, size_t plane_count,
                         size_t start, size_t stop) {
    uint16_t wide[CHUNK_ROWS];
    size_t count = stop - start, row = 0;
    const uint8_t *low = values->bytes[0] + start, *high = values->bytes[1] + start;
    for (size_t index = 0; index < count; index++)
        wide[index] = (uint16_t)(plane_count > 8 ? low[index] | high[index] << 8 : low[index]);
#pragma GCC unroll 2
    for (; row + TALLY_COPIES <= count; row += TALLY_COPIES) {
        uint64_t group;
        memcpy(&group, wide + row, sizeof group);
        for (size_t copy = 0; copy < TALLY_COPIES; copy++)
            tally->counts[copy][(uint16_t)(group >> 16 * copy)]++;
    }
    for (; row < count; row++) tally->counts[0][wide[row]]++;
}

static void flush_tally(const Aggregation *aggregation, const Tally *tally, size_t cell) {
    const Axis *axis = aggregation->axes;
    for (size_t value = 0; value < (size_t)1 << axis->plane_count; value++) {
        uint64_t count = 0;
        for (size_t copy = 0; copy < TALLY_COPIES; copy++) count += tally->counts[copy][value];
        if (count)
            aggregation->output[MIN(cell + axis->table[value], aggregation->cell_count)] += count;
    }
}

static void aggregate_rows(const Reduction *reduction, const uint64_t *mask, const LineList *list,
                           size_t first_cell) {
    const Block *block = reduction->block;
    const Aggregation copy = *reduction->aggregation, *aggregation = &copy; /* Cannot alias sums. */
    MeasureSource source = aggregation->measure_source;
    bool is_fused =
        source == MEASURE_NONE && aggregation->axis_count == 1 && aggregation->axes[0].table;
    Values values;
    uint32_t cells[CHUNK_ROWS];
    uint64_t measures[CHUNK_ROWS];
    Tally tally;
    size_t plane_count = aggregation->axes[0].plane_count, value_count = (size_t)1 << plane_count;
    bool is_tallied = false;
    const Run *run = NULL;
    size_t run_row_count = 0; /* Selected, and not yet added. */
    for (size_t first = 0; first < list->count; first += CHUNK_LINES) {
        size_t count = 0;
        if (!is_fused) memset(cells, 0, sizeof cells);
        for (size_t index = 0; index < aggregation->axis_count; index++) {
            count = decode_chunk(block, &aggregation->axes[index], mask, list, first, &values);
            if (!is_fused) add_cells(&aggregation->axes[index], &values, count, cells);
        }
        if (source == MEASURE_PLANES) {
            count = decode_chunk(block, &aggregation->measure, mask, list, first, &values);
            widen_values(&values, aggregation->measure.plane_count, count, measures);
        }
        for (size_t start = 0, stop; start < count; start = stop) {
            while (run_row_count == 0) {
                size_t run_start = run ? run->stop : 0;
                run = run ? run + 1 : block->program->runs;
                run_row_count = count_rows(mask, run_start, run->stop);
                is_tallied = is_fused && value_count <= TALLY_VALUES && run->cell < NO_CELL &&
                             run_row_count >= 6 * value_count;
                for (size_t copy = 0; is_tallied && copy < TALLY_COPIES; copy++)
                    memset(tally.counts[copy], 0, value_count * sizeof **tally.counts);
            }
            stop = MIN(start + run_row_count, count);
            run_row_count -= stop - start;
            size_t cell = first_cell + run->cell;
            if (is_tallied) {
                tally_values(&tally, &values, plane_count, start, stop);
                if (run_row_count == 0) flush_tally(aggregation, &tally, cell);
            } else if (is_fused) {
                count_table_rows(aggregation, &values, start, stop, cell);
            } else if (source == MEASURE_NONE) {
                for (size_t row = start; row < stop; row++)
                    aggregation->output[MIN(cell + cells[row], aggregation->cell_count)]++;
            } else {
                for (size_t row = start; row < stop; row++)
                    add_measure(aggregation, cell + cells[row],
                                source == MEASURE_PLANES ? measures[row] : run->value, 1);
            }
        }
    }
}

/* Compares estimates of the two methods in cycles. */
static bool is_splitting_cheaper(const Reduction *reduction, size_t line_count, size_t row_count) {
    const Aggregation *aggregation = reduction->aggregation;
    size_t bitmap_count = 1, split_cycles = 0, decode_cycles = 0, row_cycles = 0;
    size_t vectors_per_line = LINE_BYTES / VECTOR_BYTES;
    if (aggregation->measure_source == MEASURE_PLANES) {
        bitmap_count = aggregation->measure.interval_count;
        split_cycles = line_count * aggregation->measure.plane_count * bitmap_count;
        decode_cycles = line_count * aggregation->measure.plane_count * 6;
        row_cycles += 5;
    }
    for (size_t index = 0; index < aggregation->axis_count; index++) {
        const Axis *axis = &aggregation->axes[index];
        bitmap_count *= axis->interval_count;
        split_cycles += bitmap_count * line_count * (axis->plane_count / 2 + 2);
        decode_cycles += line_count * (axis->plane_count * 6 + 16);
        row_cycles += !axis->table ? 5 : aggregation->axis_count == 1 ? 1 : 2;
    }
    if (reduction->run_count > 1 || aggregation->measure_source != MEASURE_NONE)
        split_cycles += bitmap_count * (8 * BLOCK_LINES + 40 * reduction->run_count);
    else if (aggregation->axis_count > 1)
        split_cycles += bitmap_count /
                        aggregation->axes[aggregation->axis_count - 1].interval_count *
                        (8 * BLOCK_LINES);
    return split_cycles * vectors_per_line <= decode_cycles * DECODE_COST + row_cycles * row_count;
}

/* Returns false for a damaged store. */
static bool aggregate_block(const Block *block, const Aggregation *aggregation,
                            const uint64_t *mask, size_t cell) {
    MeasureSource source = aggregation->measure_source;
    const uint8_t *values = source == MEASURE_SEGMENTS ? aggregation->measure.data : NULL;
    Reduction reduction = {block, aggregation, list_runs(block, &aggregation->grouping, values)};
    if (reduction.run_count == 0) return false;
    if (aggregation->axis_count == 0 && source != MEASURE_PLANES) {
        reduce_runs(&reduction, mask, cell, CLAMP_INSIDE);
        return true;
    }
    LineList list;
    list_lines(block, mask, &list);
    if (get_split_register_count(aggregation) &&
        is_splitting_cheaper(&reduction, list.count, count_rows(mask, 0, block->row_count)))
        aggregate_bitmaps(&reduction, mask, cell);
    else aggregate_rows(&reduction, mask, &list, cell);
    return true;
}
