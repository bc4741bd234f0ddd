/* Adding rows to cells. Few cells are counted as intersections of bitmaps, and many row by row.
 * Both methods process every row, whether or not it is selected. */

#define CLAMP_VECTORS (VECTOR_BYTES == 64 ? 8 : 4)

INLINE void intersect_chunks(const Chunk *first, const Chunk *second, Chunk *output) {
    FOR_EACH(index, CHUNK_VECTORS)
        get_vectors(output)[index] = get_vectors(first)[index] & get_vectors(second)[index];
}

/* Sets output[0] to the rows of `mask` whose measure is not null. The next chunks are the bit
 * planes of the clamped measure minus `lower`, and 0 for the other rows. */
static void clamp_measure(Block *block, const Aggregation *aggregation, size_t chunk,
                          const Chunk *mask, Chunk *output) {
    const Axis *axis = &aggregation->measure;
    Span span = get_span(axis, block->index, chunk);
    const Chunk *planes = get_planes(axis, block->index, chunk);
    Chunk buffer[CLAMP_SIDE_COUNT + 1];
    /* Per side, and then for null: the rows on that side or a later one. */
    const Chunk *tails[CLAMP_SIDE_COUNT + 2], *sides[CLAMP_SIDE_COUNT + 1];
    find_tails(axis, planes, span, buffer, tails);
    for (size_t side = CLAMP_INSIDE, tail = span.first_interval; side <= CLAMP_SIDE_COUNT; side++) {
        tail += tail <= span.last_interval && axis->cells[tail] < side;
        sides[side] = tails[tail];
    }
    uint64_t lower = aggregation->lower, width = aggregation->width;
    size_t plane_count = axis->plane_count, bit_count = get_bit_length(width);
    for (size_t first = 0; first < CHUNK_VECTORS; first += CLAMP_VECTORS) {
        Vector inside[CLAMP_VECTORS], above[CLAMP_VECTORS], carries[CLAMP_VECTORS];
        FOR_EACH(index, CLAMP_VECTORS) {
            Vector nulls = get_vectors(sides[CLAMP_SIDE_COUNT])[first + index];
            Vector rows = get_vectors(mask)[first + index] & ~nulls;
            above[index] = rows & get_vectors(sides[CLAMP_ABOVE])[first + index];
            inside[index] = (rows & get_vectors(sides[CLAMP_INSIDE])[first + index]) ^ above[index];
            get_vectors(output)[first + index] = rows;
            carries[index] = (Vector){0};
        }
        FOR_EACH(plane, bit_count) { /* A ripple-carry addition of -lower. */
            const Chunk *input = plane < plane_count ? planes + plane : &no_rows;
            Vector *bits = get_vectors(input) + first, sums[CLAMP_VECTORS];
            if (-lower >> plane & 1) {
                FOR_EACH(index, CLAMP_VECTORS) {
                    sums[index] = ~(bits[index] ^ carries[index]) & inside[index];
                    carries[index] |= bits[index];
                }
            } else {
                FOR_EACH(index, CLAMP_VECTORS) {
                    sums[index] = (bits[index] ^ carries[index]) & inside[index];
                    carries[index] &= bits[index];
                }
            }
            if (width >> plane & 1) FOR_EACH(index, CLAMP_VECTORS) sums[index] |= above[index];
            FOR_EACH(index, CLAMP_VECTORS)
                get_vectors(output + 1 + plane)[first + index] = sums[index];
        }
    }
}

INLINE void count_last_factor(Block *block, const Factor *factor, const Chunk *mask,
                              Counter *counters) {
    size_t term = factor->first_term, stop = factor->stop_term;
#if VECTOR_BYTES == 64
    Vector rows[CHUNK_VECTORS]; /* No counter can alias this copy, so it stays in CPU registers. */
    FOR_EACH(item, CHUNK_VECTORS) rows[item] = get_vectors(mask)[item];
    mask = (const Chunk *)rows;
#endif
    if (!factor->axis) {
        for (const Chunk *terms = factor->terms; term < stop; term++) {
            prefetch_queued_chunk(block);
            count_intersection(counters + term, mask, terms + term, &no_rows);
        }
        return;
    }
    const uint16_t *cells = factor->axis->cells;
    for (const Chunk **tails = factor->tails + term; term < stop; term++, tails++) {
        if (cells[term] == NO_CELL) continue;
        prefetch_queued_chunk(block);
        count_intersection(counters + term, mask, tails[0], tails[1]);
    }
}

/* Counts `mask` with each combination of terms of two or more factors. Counters are in row-major
 * order of the factors, and `index` is the position of `mask` among the earlier factors'
 * combinations. */
static void count_terms(Block *block, const Factor *factor, size_t factor_count, const Chunk *mask,
                        Counter *counters, size_t index) {
    size_t term = factor->first_term, stop = factor->stop_term;
    index *= factor->term_count;
    const uint16_t *cells = factor->axis->cells;
    for (const Chunk **tails = factor->tails + term; term < stop; term++, tails++) {
        if (cells[term] == NO_CELL) continue;
        prefetch_queued_chunk(block);
        Chunk rows;
        const Vector *tail = get_vectors(tails[0]), *next_tail = get_vectors(tails[1]);
        FOR_EACH(item, CHUNK_VECTORS)
            get_vectors(&rows)[item] = get_vectors(mask)[item] & tail[item] & ~next_tail[item];
        const Factor *next = factor + 1;
        if (factor_count > 2)
            count_terms(block, next, factor_count - 1, &rows, counters, index + term);
        else count_last_factor(block, next, &rows, counters + (index + term) * next->term_count);
    }
}

static void count_chunk(Block *block, Aggregation *aggregation, size_t chunk,
                        const Chunk *mask) {
    Factor *factors = aggregation->factors;
    FOR_EACH(index, aggregation->axis_count) {
        const Axis *axis = &aggregation->axes[index];
        Span span = get_span(axis, block->index, chunk);
        Factor *factor = &factors[index];
        find_tails(axis, get_planes(axis, block->index, chunk), span, factor->terms, factor->tails);
        factor->first_term = span.first_interval;
        factor->stop_term = span.last_interval + 1;
    }
    if (aggregation->values_per_cell > 1) {
        Chunk *terms = factors[aggregation->axis_count].terms, *bits = terms + 1;
        clamp_measure(block, aggregation, chunk, mask, terms);
        size_t bit_count = get_bit_length(aggregation->width), pair_index = bit_count;
        for (size_t high = 1; aggregation->values_per_cell > 2 && high < bit_count; high++)
            FOR_EACH(low, high) intersect_chunks(bits + high, bits + low, bits + pair_index++);
    }
    if (aggregation->factor_count == 0)
        count_intersection(aggregation->counters, mask, mask, &no_rows);
    else if (aggregation->factor_count == 1)
        count_last_factor(block, factors, mask, aggregation->counters);
    else count_terms(block, factors, aggregation->factor_count, mask, aggregation->counters, 0);
}

/* A row that is not selected adds 0 to its own cell, so the addresses do not depend on `mask`. */
NOINLINE void tally_chunk(Block *block, const Aggregation *aggregation, size_t chunk,
                          const Chunk *mask) {
    uint16_t cells[CHUNK_ROWS] = {0}, cell_count = (uint16_t)aggregation->cell_count;
    _Alignas(LINE_BYTES) uint16_t flags[CHUNK_ROWS];
    uint64_t *output = aggregation->output;
    FOR_EACH(index, aggregation->axis_count) {
        const Axis *axis = &aggregation->axes[index];
        add_cells(axis, get_planes(axis, block->index, chunk), cells);
        FOR_EACH(row, CHUNK_ROWS) cells[row] = MIN(cells[row], cell_count);
    }
    size_t values_per_cell = aggregation->values_per_cell;
    if (values_per_cell == 1) {
        decode_flags(mask, flags);
#pragma GCC unroll 8
        FOR_EACH(row, CHUNK_ROWS) output[cells[row]] += flags[row];
        return;
    }
    Chunk terms[1 + MAX_MEASURE_PLANES];
    uint32_t values[CHUNK_ROWS];
    clamp_measure(block, aggregation, chunk, mask, terms);
    decode_flags(terms, flags);
    DECODE_PLANES(terms + 1, get_bit_length(aggregation->width), values);
    FOR_EACH(row, CHUNK_ROWS) {
        uint64_t *sums = output + cells[row] * values_per_cell, value = values[row];
        sums[0] += flags[row];
        sums[1] += value;
        if (values_per_cell > 2) sums[2] += value * value;
    }
}

/* As tally_chunk, but a row's index is the axes' bits, with the last axis lowest. */
NOINLINE void tally_ordinals(Block *block, const Aggregation *aggregation, size_t chunk,
                             const Chunk *mask) {
    const Chunk *planes[MAX_INDEX_PLANES] = {0};
    size_t plane_count = 0;
    for (size_t index = aggregation->axis_count; index--;) {
        const Axis *axis = &aggregation->axes[index];
        for (size_t plane = axis->first_plane; plane < axis->plane_count; plane++)
            planes[plane_count++] = get_planes(axis, block->index, chunk) + plane;
    }
    _Alignas(LINE_BYTES) uint16_t low_bits[CHUNK_ROWS], high_bits[CHUNK_ROWS] = {0};
    transpose_planes(planes, MIN(plane_count, LANE_BITS), low_bits);
    for (size_t plane = plane_count; plane-- > LANE_BITS;) {
        FOR_EACH(index, CHUNK_VECTORS) {
            LaneVector rows = (LaneVector)get_vectors(planes[plane])[index];
            LaneVector *lanes = (LaneVector *)high_bits + index * LANE_BITS;
            FOR_EACH(bit, LANE_BITS) lanes[bit] += lanes[bit] + (rows >> bit & 1);
        }
    }
    uint32_t indexes[CHUNK_ROWS], *tallies = aggregation->tallies;
    FOR_EACH(row, CHUNK_ROWS) indexes[row] = (uint32_t)high_bits[row] << LANE_BITS | low_bits[row];
    uint16_t *flags = low_bits;
    decode_flags(mask, flags);
    for (size_t first = 0; first < CHUNK_ROWS; first += 128) {
        prefetch_queued_chunk(block);
#pragma GCC unroll 8
        FOR_EACH(row, 128) tallies[indexes[first + row]] += flags[first + row];
    }
}

/* Adds tallies to their cells, from axis `axis_index` on, and returns the one after the last. */
static const uint32_t *add_tallies(const Aggregation *aggregation, size_t axis_index, size_t cell,
                                   const uint32_t *tally) {
    const Axis *axis = &aggregation->axes[axis_index];
    FOR_EACH(interval, axis->interval_count) {
        size_t length = (axis->starts[interval + 1] - axis->starts[interval]) >> axis->first_plane;
        size_t next_cell = MIN(cell + axis->cells[interval], aggregation->cell_count);
        if (axis_index + 1 < MIN(aggregation->axis_count, MAX_AXES))
            FOR_EACH(index, length)
                tally = add_tallies(aggregation, axis_index + 1, next_cell, tally);
        else FOR_EACH(index, length) aggregation->output[next_cell] += *tally++;
    }
    return tally;
}

/* Adds counters to the output in the order of count_terms, and returns the one after the last. */
static const Counter *add_totals(const Aggregation *aggregation, size_t factor_index, size_t offset,
                                 uint64_t weight, const Counter *counter) {
    if (factor_index >= MIN(aggregation->factor_count, MAX_AXES + 1)) {
        uint64_t sum = get_total(counter) * weight;
        aggregation->output[offset] += sum;
        /* A bit's product with itself has no term of its own. */
        if (aggregation->values_per_cell > 2 && offset % 3 == 1)
            aggregation->output[offset + 1] += sum * weight;
        return counter + 1;
    }
    const Factor *factor = &aggregation->factors[factor_index];
    FOR_EACH(term, factor->term_count)
        counter = add_totals(aggregation, factor_index + 1, offset + factor->output_offsets[term],
                             factor->weights[term], counter);
    return counter;
}

/* Converts the sums of 1, a and a * a to the values of a Statistic, where b is width - a. */
static void finish_aggregation(const Aggregation *aggregation) {
    if (aggregation->counters) add_totals(aggregation, 0, 0, 1, aggregation->counters);
    if (aggregation->tallies) add_tallies(aggregation, 0, 0, aggregation->tallies);
    if (aggregation->values_per_cell == 1) return;
    FOR_EACH(cell, aggregation->cell_count) {
        uint64_t *sums = aggregation->output + cell * aggregation->values_per_cell;
        uint64_t width = aggregation->width, sum_b = sums[0] * width - sums[1];
        if (aggregation->values_per_cell == 2) {
            sums[0] = sums[1];
            sums[1] = sum_b;
        } else {
            uint64_t sum_ab = sums[1] * width - sums[2];
            sums[0] = 2 * sum_ab;
            sums[1] = sums[2];
            sums[2] = sum_b * width - sum_ab;
        }
    }
}
