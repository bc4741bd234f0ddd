/* Summing a block's selected rows into cells, by the method with the lowest estimated cost. Costs
 * are in CPU instructions. */

/* Per line: of counting its intersection with a plane, of compress_bytes, and of preparing that.
 * Without a byte shuffle, the last two also have a cost per selected byte. */
#define LINE_COUNT_COST (VECTOR_BYTES == 64 ? 6 : VECTOR_BYTES == 32 ? 20 : 50)
#define LINE_COMPRESSION_COST (VECTOR_BYTES == 64 ? 6 : 14)
#define LINE_PREPARATION_COST (VECTOR_BYTES == 64 ? 4 : VECTOR_BYTES == 32 ? 55 : 30)

INLINE uint64_t estimate_compression(uint64_t byte_count, uint64_t line_count) {
    return LINE_COMPRESSION_COST * line_count + (VECTOR_BYTES == 16 ? 2 * byte_count : 0);
}

INLINE uint64_t estimate_preparation(uint64_t byte_count, uint64_t line_count) {
    return LINE_PREPARATION_COST * line_count + (VECTOR_BYTES == 16 ? 5 * byte_count : 0);
}

static uint64_t estimate_compaction(const Reduction *reduction, const Bitmap *mask) {
    const Compaction *compaction = reduction->block->compaction;
    uint64_t plane_cost = estimate_compression(compaction->byte_count, mask->line_count), cost = 0;
    for (size_t column = 0; column < count_columns(reduction); column++) {
        const Axis *axis = reduction->axes[column];
        if (!is_compacted(axis, mask))
            cost += (axis->plane_count + 1) * plane_cost / MIN(axis->column->aggregation_count, 2);
    }
    if (compaction->is_prepared) return cost;
    return cost + plane_cost + estimate_preparation(compaction->byte_count, mask->line_count);
}

static uint64_t estimate_bit_counting(const Reduction *reduction, uint64_t line_count) {
    uint64_t comparison_cost = 0, term_count = 1;
    for (size_t column = 0; column < count_columns(reduction); column++) {
        const Axis *axis = reduction->axes[column];
        if (!is_compared(axis)) return UINT64_MAX / 2;
        comparison_cost +=
            (axis->interval_count - 1) * (axis->plane_count + 2) * (LINE_VECTORS + 1);
        uint64_t plane_count = 0;
        if (column == reduction->axis_count)
            plane_count = reduction->aggregation->inside_plane_count;
        if (reduction->aggregation->values_per_cell == 3)
            plane_count += plane_count * plane_count / 2;
        term_count *= axis->interval_count + plane_count;
    }
    uint64_t range_count = line_count / CHUNK_LINES + reduction->run_count;
    return comparison_cost * (line_count + GROUP_LINES / 2) +
           (term_count + 3) *
               (LINE_COUNT_COST * (line_count + reduction->run_count - 1) + 30 * range_count);
}

static uint64_t estimate_row_counting(const Reduction *reduction, uint64_t line_count,
                                      uint64_t row_count) {
    uint64_t row_cost = reduction->aggregation->measure_source == MEASURE_NONE ? 8 : 30;
    uint64_t word_count = line_count * LINE_WORDS;
    uint64_t cost = estimate_preparation(row_count, word_count);
    for (size_t column = 0; column < count_columns(reduction); column++) {
        const Axis *axis = reduction->axes[column];
        cost += (axis->plane_count + 7) / 8 *
                (150 * LINE_VECTORS * line_count + estimate_compression(row_count, word_count));
        if (column == reduction->axis_count) row_cost += 1;
        else row_cost += axis->table ? 3 : 2 + 5 * get_bit_length(axis->interval_count);
    }
    if (has_single_table(reduction)) row_cost = 4;
    return cost + row_cost * row_count + 60 * reduction->run_count;
}

static void aggregate_runs(const Reduction *reduction, Bitmap *mask) {
    const Program *program = reduction->block->program;
    Run *runs = program->selected_runs;
    rank_runs(program->runs, reduction->run_count, mask, runs);
    for (size_t index = 0, start = 0; index < reduction->run_count; start = runs[index++].stop)
        add_rows(reduction->aggregation, reduction->cell + runs[index].cell,
                 reduction->value + runs[index].value, runs[index].stop - start);
}

static uint64_t estimate_counting(const Reduction *reduction, uint64_t line_count,
                                  uint64_t row_count) {
    return MIN(estimate_bit_counting(reduction, line_count),
               estimate_row_counting(reduction, line_count, row_count));
}

static void aggregate_bitmap(const Reduction *reduction, Bitmap *mask) {
    Block *block = reduction->block;
    size_t column_count = count_columns(reduction);
    if (column_count == 0) {
        aggregate_runs(reduction, mask);
        return;
    }
    /* Each of these bytes has at least one row, which is exact enough for a sparse bitmap. */
    size_t byte_count = count_bytes(block, mask), line_count = byte_count / LINE_BYTES + 1;
    const Run *runs = block->program->runs;
    Planes planes[MAX_AXES + 1];
    if (estimate_compaction(reduction, mask) +
            estimate_counting(reduction, line_count, byte_count) <
        estimate_counting(reduction, mask->line_count, byte_count)) {
        Bitmap *compacted_mask = compact_bitmap(block, mask);
        for (size_t column = 0; column < column_count; column++)
            planes[column] = compact_planes(block, reduction->axes[column], mask);
        locate_runs(runs, reduction->run_count, mask, block->compaction->selections, byte_count,
                    block->program->selected_runs);
        runs = block->program->selected_runs;
        mask = compacted_mask;
    } else {
        for (size_t column = 0; column < column_count; column++)
            planes[column] = get_stored_planes(block, reduction->axes[column]);
    }
    uint64_t bit_cost = estimate_bit_counting(reduction, mask->line_count);
    if (bit_cost <= estimate_row_counting(reduction, mask->line_count, byte_count) ||
        bit_cost <= estimate_row_counting(reduction, mask->line_count, count_rows(mask)))
        aggregate_bits(reduction, planes, mask, runs);
    else aggregate_rows(reduction, planes, mask, runs);
}

/* Aggregates rows that are all in one interval of reduction->axes[column]. */
static void aggregate_interval(const Reduction *reduction, size_t column, size_t interval,
                               Bitmap *mask) {
    Reduction remainder = *reduction;
    Axis axis = *reduction->axes[column];
    if (column < reduction->axis_count) {
        remainder.cell += axis.cells[interval];
        remainder.axis_count--;
        for (; column < MAX_AXES; column++) remainder.axes[column] = remainder.axes[column + 1];
    } else if (axis.cells[interval] == CLAMP_INSIDE) {
        axis.plane_count = reduction->aggregation->inside_plane_count;
        axis.interval_count = 1;
        axis.cells += interval;
        remainder.axes[column] = &axis;
    } else {
        remainder.has_measure = false;
        remainder.value = axis.starts[interval];
    }
    aggregate_bitmap(&remainder, mask);
}

/* Splits `mask` by reduction->axes[column], the sort column. Most lines are in a single interval,
 * and their planes are not read. */
static void aggregate_zones(const Reduction *reduction, size_t column, const Bitmap *mask) {
    Block *block = reduction->block;
    const Axis *axis = reduction->axes[column];
    Zones zones;
    classify_zones(block, axis, &zones);
    /* Per interval, the set of lines whose zone starts in it or ends just before it. */
    uint64_t changes[MAX_COMPARED_INTERVALS + 1][BLOCK_LINES / 64];
    memset(changes, 0, (axis->interval_count + 1) * sizeof *changes);
    for (size_t index = 0; index < mask->line_count; index++) {
        size_t line = mask->lines[index];
        int64_t low = zones.intervals[line][0], high = MAX(low, zones.intervals[line][1]);
        changes[low][line / 64] ^= UINT64_C(1) << line % 64;
        changes[high + 1][line / 64] ^= UINT64_C(1) << line % 64;
        if (low != high) prefetch_zone_planes(block, axis, line);
    }
    _Alignas(LINE_BYTES) uint64_t remaining_words[BLOCK_WORDS];
    copy_lines(mask, remaining_words);
    uint64_t line_set[BLOCK_LINES / 64] = {0};
    Bitmap selected;
    for (size_t interval = 0; interval < axis->interval_count; interval++) {
        size_t line_count = 0;
        for (size_t part = 0; part < BLOCK_LINES / 64; part++) {
            for (uint64_t lines = line_set[part] ^= changes[interval][part]; lines;
                 lines &= lines - 1) {
                size_t line = 64 * part + (size_t)__builtin_ctzll(lines);
                Vector *remaining = (Vector *)(remaining_words + line * LINE_WORDS);
                Vector above[LINE_VECTORS] = {0}, rows[LINE_VECTORS];
                if (zones.intervals[line][1] > (int64_t)interval)
                    compare_zone(block, axis, line, axis->starts[interval + 1], above);
                for (size_t index = 0; index < LINE_VECTORS; index++) {
                    rows[index] = remaining[index] & ~above[index];
                    remaining[index] &= above[index];
                }
                line_count = append_line(&selected, line_count, line, rows);
            }
        }
        if (line_count == 0 || axis->cells[interval] == NO_CELL) continue;
        finish_bitmap(block, &selected, line_count);
        aggregate_interval(reduction, column, interval, &selected);
    }
}

/* Returns false for a damaged store. */
static bool aggregate_block(Block *block, const Aggregation *aggregation, Bitmap *mask,
                            size_t cell) {
    Reduction reduction = {
        .block = block,
        .aggregation = aggregation,
        .run_count = list_runs(block, &aggregation->grouping, aggregation->measure.segment_values),
        .cell = cell,
        .axis_count = aggregation->axis_count,
        .has_measure = aggregation->measure_source == MEASURE_PLANES,
    };
    if (reduction.run_count == 0) return false;
    if (reduction.run_count == 1 && block->program->runs->cell >= NO_CELL) return true;
    for (size_t column = 0; column < reduction.axis_count; column++)
        reduction.axes[column] = &aggregation->axes[column];
    reduction.axes[reduction.axis_count] = &aggregation->measure;
    for (size_t column = 0; column < count_columns(&reduction); column++) {
        if (reduction.axes[column]->zones && is_compared(reduction.axes[column])) {
            aggregate_zones(&reduction, column, mask);
            return true;
        }
    }
    aggregate_bitmap(&reduction, mask);
    return true;
}
