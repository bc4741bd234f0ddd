/* Lists the segments that a scan reads in a batch. */

#define PREFETCH_RUNS 16
#define WORD_MASK ((1 << (PATIENT_BITS + LENGTH_BITS)) - 1)

INLINE size_t get_patient(uint32_t word) { return word >> LENGTH_BITS; }
INLINE uint32_t get_length(uint32_t word) { return word % SEGMENT_LENGTH + 1; }

typedef struct {
    const uint8_t *bytes;
    size_t item_bytes;
} StoredIndex;

INLINE uint32_t read_word(StoredIndex index, size_t item) {
    uint16_t word;
    memcpy(&word, index.bytes + item * index.item_bytes, sizeof word);
    return word & WORD_MASK;
}

INLINE uint32_t find_patient(StoredIndex index, Run run, size_t patient) {
    for (uint32_t length = run.stop - run.start; length; length /= 2)
        run.start += (length - length / 2) &
                     expand_flag(get_patient(read_word(index, run.start + length / 2)) < patient);
    return run.start;
}

/* Sets the scan's batch_runs. Returns their number of segments, or SIZE_MAX for a damaged store. */
INLINE size_t select_runs(const Context *context, Scan *scan, StoredIndex index,
                          size_t *batch_run_count) {
    const uint32_t *run_indexes = scan->run_indexes;
    size_t run_count = scan->block_run_count;
    /* Adjacent runs become one, unless a kernel or a later batch needs them apart. */
    bool joins_runs =
        context->stop_patient - context->first_patient == BLOCK_PATIENTS && !scan->reads_codes;
    size_t previous_stop = SIZE_MAX, count = 0;
    size_t item_count =
        (size_t)(scan->mapping + scan->mapping_size_bytes - MAX_READ_BYTES - index.bytes) /
        index.item_bytes;
    size_t segment_count = 0;
    FOR_EACH(number, run_count) {
        Run run = scan->runs[run_indexes[number]];
        const Run *later_run = scan->runs + run_indexes[MIN(number + PREFETCH_RUNS, run_count - 1)];
        __builtin_prefetch(later_run), __builtin_prefetch(&later_run->position);
        if (context->first_patient) {
            Run previous = scan->previous_runs[number];
            run.start = previous.stop, run.position = previous.position;
            for (size_t item = previous.start; item < previous.stop; item++)
                run.position += get_length(read_word(index, item));
        }
        if (run.start > run.stop || run.stop > item_count) return SIZE_MAX;
        if (count < PREFETCH_RUNS) __builtin_prefetch(index.bytes + run.start * index.item_bytes);
        if (context->stop_patient < BLOCK_PATIENTS)
            run.stop = find_patient(index, run, context->stop_patient);
        scan->batch_runs[count] = run;
        count += !(joins_runs & (run.start == previous_stop));
        previous_stop = scan->batch_runs[count - 1].stop = run.stop;
        segment_count += run.stop - run.start;
    }
    *batch_run_count = count;
    return segment_count;
}

/* Appends the run's segments whose patient `is_selected`. Returns the new count. */
INLINE size_t append_segments(Segments output, size_t count, StoredIndex index, Run run,
                              const uint8_t *is_selected) {
    StoredSegment segment = {0, run.position, run.code};
    for (size_t item = run.start; item < run.stop; item++) {
        if (index.item_bytes == sizeof segment)
            memcpy(&segment, index.bytes + item * sizeof segment, sizeof segment);
        uint32_t word = output.words[count] = read_word(index, item);
        output.positions[count] = segment.position, output.codes[count] = segment.code;
        segment.position += get_length(word);
        count += is_selected[get_patient(word)];
    }
    return count;
}

#if VECTOR_BYTES == 32
typedef uint32_t Words __attribute__((vector_size(32), aligned(4), may_alias));

/* Returns `*totals` plus the lengths of the earlier lanes, and adds all lengths to `*totals`. */
INLINE Words accumulate_lengths(Words words, Words *totals) {
    Words lengths = words % SEGMENT_LENGTH + 1;
    return (Words)accumulate_lanes((__m256i)lengths, (__m256i *)totals, false) - lengths;
}

INLINE Words load_words(StoredIndex index, size_t item, Run run) {
    __builtin_prefetch(index.bytes + 2 * MIN(item + 256, run.stop));
    return (Words)_mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)(index.bytes + 2 * item))) &
           WORD_MASK;
}

/* Returns a bit for each of the first `count` lanes whose patient `is_selected`. */
INLINE uint32_t test_words(Words words, const uint8_t *is_selected, size_t count) {
    __m256i flags =
        _mm256_i32gather_epi32((const void *)is_selected, (__m256i)(words >> LENGTH_BITS), 1);
    return _bzhi_u32((uint32_t)_mm256_movemask_ps((__m256)_mm256_slli_epi32(flags, 31)),
                     (uint32_t)MIN(count, 8));
}

/* Moves the lanes in `bits` to the front. */
INLINE Words compress_words(Words words, uint32_t bits) {
    __m256i lanes = _mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)set_bit_indexes[bits]));
    return (Words)_mm256_permutevar8x32_epi32((__m256i)words, lanes);
}

/* As append_segments, for the first index. */
INLINE size_t append_words(Segments output, size_t count, StoredIndex index, Run run,
                           const uint8_t *is_selected, bool has_codes) {
    Words totals __attribute__((aligned(32))) = (Words){0} + run.position;
    for (size_t item = run.start; item < run.stop; item += 8) {
        Words words = load_words(index, item, run), positions = accumulate_lengths(words, &totals);
        uint32_t bits = test_words(words, is_selected, run.stop - item);
        *(Words *)(output.words + count) = compress_words(words, bits);
        *(Words *)(output.positions + count) = compress_words(positions, bits);
        if (has_codes) *(Words *)(output.codes + count) = (Words){0} + run.code;
        count += (size_t)__builtin_popcount(bits);
    }
    return count;
}

/* Appends all of the run's segments, whose offsets and positions then differ by a constant. */
INLINE void append_run(Segments *output, StoredIndex index, Run run, bool has_codes) {
    size_t count = output->count;
    uint32_t first_offset = output->offsets[count];
    Words totals __attribute__((aligned(32))) = {0};
    for (size_t item = run.start; item < run.stop; item += 8, count += 8) {
        Words words = load_words(index, item, run), sums = accumulate_lengths(words, &totals);
        *(Words *)(output->words + count) = words;
        *(Words *)(output->positions + count) = sums + run.position;
        *(Words *)(output->offsets + count) = sums + first_offset;
        if (has_codes) *(Words *)(output->codes + count) = (Words){0} + run.code;
    }
    output->offsets[count] = totals[0] + first_offset;
    output->count += run.stop - run.start;
    size_t stop = (size_t)run.position + (output->offsets[output->count] - first_offset);
    output->max_stop = MAX(output->max_stop, stop);
}
#endif

INLINE void compute_offsets(Segments *segments) {
    uint32_t *words = segments->words, *positions = segments->positions,
             *offsets = segments->offsets, max_position = 0;
    size_t count = segments->count;
#if VECTOR_BYTES == 32
    Words totals __attribute__((aligned(32))) = {0}, maxima = {0};
    for (size_t item = 0; item <= count; item += 8) {
        *(Words *)(offsets + item) = accumulate_lengths(*(Words *)(words + item), &totals);
        maxima = (Words)_mm256_max_epu32((__m256i)maxima, (__m256i) * (Words *)(positions + item));
    }
    FOR_EACH(lane, 8) max_position = MAX(max_position, maxima[lane]);
#else
    FOR_EACH(item, count) {
        offsets[item + 1] = offsets[item] + get_length(words[item]);
        max_position = MAX(max_position, positions[item]);
    }
#endif
    segments->max_stop = (size_t)max_position + 1;
}

#include "filtering.h"

static bool select_segments(const Context *context, const Domain *domains, Domain *domain,
                            uint32_t **cursor, const uint32_t *stop) {
    Scan *scan = &domain->scan;
    StoredIndex index = {locate_column(context, scan, scan->index_number, 0, 0),
                         scan->index_number ? sizeof(StoredSegment) : sizeof(uint16_t)};
    size_t run_count,
        capacity = index.bytes ? select_runs(context, scan, index, &run_count) : SIZE_MAX;
    if (capacity == SIZE_MAX) return false;
    Segments source = domains[domain->source].scan.segments;
    capacity = (capacity + source.count) / 16 * 16 + 16 + PREFETCH_SEGMENTS;
    if (capacity > MIN((size_t)(stop - *cursor) / 4, MAX_LENGTH / SEGMENT_LENGTH))
        return *cursor = NULL, true;
    Segments output = {
        *cursor, *cursor + capacity, *cursor + 3 * capacity, *cursor + 2 * capacity, 0, 0};
    *cursor += 4 * capacity, output.offsets[0] = 0;
    uint8_t is_selected[BLOCK_PATIENTS + 4];
    bool uses_lanes = VECTOR_BYTES == 32 && !scan->index_number;
    if (domain->part_count || !uses_lanes)
        memset(is_selected, !domain->part_count, sizeof is_selected);
    FOR_EACH(part, domain->part_count) {
        const uint32_t *words = domains[domain->parts[part]].scan.segments.words;
        FOR_EACH(item, domains[domain->parts[part]].scan.segments.count)
            is_selected[get_patient(words[item])] = 1;
    }
    const Run *runs = scan->batch_runs;
    bool is_restricted = domain->part_count, has_codes = scan->reads_codes;
    FOR_EACH(number, run_count) {
        __builtin_prefetch(index.bytes + runs[MIN(number + PREFETCH_RUNS, run_count - 1)].start *
                                             index.item_bytes);
        if (!uses_lanes)
            output.count = append_segments(output, output.count, index, runs[number], is_selected);
#if VECTOR_BYTES == 32
        else if (is_restricted)
            output.count =
                append_words(output, output.count, index, runs[number], is_selected, has_codes);
        else append_run(&output, index, runs[number], has_codes);
#endif
    }
    output.count = append_filtered_segments(output, source, is_selected, has_codes);
    memset(output.positions + output.count, 0, PREFETCH_SEGMENTS * sizeof *output.positions);
    if (is_restricted || !uses_lanes) compute_offsets(&output);
    scan->segments = output, domain->length = output.offsets[output.count];
    return true;
}
