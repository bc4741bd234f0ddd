/* Summing a block's selected rows into cells, by the method with the lowest estimated cost. Costs
 * are in CPU instructions. */

/* Of counting the bits of one line's intersection with a plane. */
#define LINE_COUNT_COST (VECTOR_BYTES == 64 ? 6 : VECTOR_BYTES == 32 ? 20 : 50)

static uint64_t estimate_compaction(const Reduction *reduction, const Bitmap *mask) {
    const Block *block = reduction->block;
    uint64_t row_count = mask->row_count, word_count = mask->line_count * LINE_WORDS, cost = 0;
    if (row_count == block->row_count) return 0;
    if (block->words_version != mask->version) cost = 3 * word_count;
    word_count = MIN(word_count, 5 * word_count * row_count / (4 * (word_count + row_count)));
    uint64_t plane_cost = 4 * word_count + row_count / 16, pass_cost = 14 * word_count + row_count;
    if (!block->program->has_fast_pext) {
        uint64_t range_count = row_count - row_count * row_count / (mask->line_count * LINE_ROWS);
        plane_cost += 3 * range_count;
        pass_cost += 40 * word_count + 10 * range_count;
    }
    for (size_t column = 0; column < count_columns(reduction); column++) {
        const Axis *axis = reduction->axes[column];
        if (!is_compacted(axis, mask))
            cost += (pass_cost + axis->plane_count * plane_cost) / axis->column->aggregation_count;
    }
    return cost;
}

static uint64_t estimate_bit_counting(const Reduction *reduction, uint64_t line_count) {
    uint64_t comparison_cost = 0, term_count = 1;
    for (size_t column = 0; column < count_columns(reduction); column++) {
        const Axis *axis = reduction->axes[column];
        if (!is_compared(axis)) return UINT64_MAX / 2;
        comparison_cost += (axis->interval_count - 1) * (axis->plane_count + 2) * (LINE_VECTORS + 1);
        uint64_t plane_count = 0;
        if (column == reduction->axis_count) plane_count = reduction->aggregation->inside_plane_count;
        if (reduction->aggregation->values_per_cell == 3) plane_count += plane_count * plane_count / 2;
        term_count *= axis->interval_count + plane_count;
    }
    uint64_t range_count = line_count / CHUNK_LINES + reduction->run_count;
    return comparison_cost * (line_count + GROUP_LINES / 2) +
           (term_count + 3) *
               (LINE_COUNT_COST * (line_count + reduction->run_count - 1) + 30 * range_count);
}

static uint64_t estimate_row_counting(const Reduction *reduction, uint64_t row_count) {
    uint64_t row_cost = reduction->aggregation->measure_source == MEASURE_NONE ? 8 : 30;
    uint64_t line_cost = 0;
    for (size_t column = 0; column < count_columns(reduction); column++) {
        const Axis *axis = reduction->axes[column];
        line_cost += (axis->plane_count + 7) / 8 * 150 * LINE_VECTORS;
        if (column == reduction->axis_count) row_cost += 1;
        else row_cost += axis->table ? 3 : 2 + 5 * get_bit_length(axis->interval_count);
    }
    if (has_single_table(reduction)) row_cost = 7;
    return row_cost * row_count + line_cost * (row_count / LINE_ROWS + 1) + 60 * reduction->run_count;
}

static void aggregate_runs(const Reduction *reduction, Bitmap *mask) {
    const Run *runs = reduction->block->program->selected_runs;
    rank_runs(reduction->block, mask, reduction->run_count);
    for (size_t index = 0, start = 0; index < reduction->run_count; start = runs[index++].stop)
        add_rows(reduction->aggregation, reduction->cell + runs[index].cell,
                 reduction->value + runs[index].value, runs[index].stop - start);
}

static void aggregate_bitmap(const Reduction *reduction, Bitmap *mask) {
    Block *block = reduction->block;
    size_t column_count = count_columns(reduction), row_count = count_rows(mask);
    if (column_count == 0) {
        aggregate_runs(reduction, mask);
        return;
    }
    uint64_t bit_cost = estimate_bit_counting(reduction, (row_count + LINE_ROWS - 1) / LINE_ROWS);
    uint64_t row_cost = estimate_row_counting(reduction, row_count);
    const uint64_t *planes[MAX_AXES + 1];
    if (estimate_bit_counting(reduction, mask->line_count) <=
        estimate_compaction(reduction, mask) + MIN(bit_cost, row_cost)) {
        for (size_t column = 0; column < column_count; column++)
            planes[column] = get_planes(block, reduction->axes[column], 0);
        locate_runs(block, mask, reduction->run_count);
        aggregate_bits(reduction, planes, mask);
        return;
    }
    for (size_t column = 0; column < column_count; column++)
        planes[column] = compact_planes(block, reduction->axes[column], mask);
    rank_runs(block, mask, reduction->run_count);
    if (bit_cost <= row_cost) aggregate_bits(reduction, planes, NULL);
    else aggregate_rows(reduction, planes);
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
