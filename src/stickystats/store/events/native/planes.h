/* Kernels that read or write the patients' bit planes. */

#define WORD_BITS 32
#define WORD_VECTORS (WORD_BITS / LANE_COUNT)
#define PLANE_WORDS (CHUNK_ROWS / WORD_BITS)

INLINE Lanes decode_ordinals(Lanes ordinals, Value minimum, Value null_ordinal) {
    return select_lanes(ordinals == null_ordinal, NULLS, ordinals + minimum);
}

/* Returns the tile's first word of the lowest plane, or NULL. The first parameter counts planes. */
INLINE uint32_t *locate_planes(const Step *step, const Context *context) {
    size_t plane_count = (size_t)step->parameters[0];
    size_t block = step->is_streamed ? context->output_block : context->block;
    if (step->domain != 0 || plane_count - 1 >= VALUE_BITS ||
        (block + 1) * plane_count * CHUNK_BYTES > step->buffer_size_bytes)
        return NULL;
    return (uint32_t *)step->buffer + block * plane_count * PLANE_WORDS +
           context->offset / WORD_BITS;
}

/* Appends `plane_count` bits, at most 8, to each of one word's ordinals. */
INLINE void load_bits(Lanes *ordinals, size_t plane_count, const uint32_t *words) {
#if USES_INTRINSICS
    /* Byte b of lane l collects the bits of patient 8 * b + l. */
    UnsignedLanes bytes = {0};
    for (size_t plane = plane_count; plane--;)
        bytes += bytes + ((UnsignedLanes)fill_lanes((Value)words[plane * PLANE_WORDS]) >>
                              (UnsignedLanes)get_lane_indexes() &
                          0x01010101);
    FOR_EACH(part, WORD_VECTORS)
        ordinals[part] =
            (Lanes)((UnsignedLanes)ordinals[part] << plane_count | (bytes >> 8 * part & 255));
#else
    for (size_t plane = plane_count; plane--;) {
        Lanes word = fill_lanes((Value)words[plane * PLANE_WORDS]);
        FOR_EACH(part, WORD_VECTORS) {
            Lanes bits = (Lanes)((UnsignedLanes)fill_lanes(1)
                                 << (get_lane_indexes() + (Value)(part * LANE_COUNT)));
            ordinals[part] += ordinals[part] - ((bits & word) == bits);
        }
    }
#endif
}

KERNEL(read_planes) {
    OUTPUT_TILE;
    PARAMETER(minimum, 1);
    PARAMETER(null_ordinal, 2);
    const uint32_t *words = locate_planes(step, context);
    if (!words) return false;
    size_t plane_count = (size_t)step->parameters[0], low_count = (plane_count - 1) / 8 * 8;
    for (size_t row = 0; row < TILE_LENGTH; row += WORD_BITS, words++) {
        Lanes ordinals[WORD_VECTORS] = {0};
        load_bits(ordinals, plane_count - low_count, words + low_count * PLANE_WORDS);
        for (size_t plane = low_count; plane; plane -= 8)
            load_bits(ordinals, 8, words + (plane - 8) * PLANE_WORDS);
        FOR_EACH(part, WORD_VECTORS)
            LANES(output + row + part * LANE_COUNT) =
                decode_ordinals(ordinals[part], minimum, null_ordinal);
    }
    return true;
}

/* Stores `plane_count` bits, at most 8, of one word's ordinals, which have no higher ones. */
INLINE void store_bits(const Lanes *ordinals, size_t plane_count, uint32_t mask, uint32_t *words) {
#if USES_INTRINSICS
    __m256i bytes =
        _mm256_packus_epi16(_mm256_packus_epi32((__m256i)ordinals[0], (__m256i)ordinals[1]),
                            _mm256_packus_epi32((__m256i)ordinals[2], (__m256i)ordinals[3]));
    bytes = _mm256_permutevar8x32_epi32(bytes, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
    bytes = _mm256_slli_epi16(bytes, 8 - (int)plane_count);
    for (size_t plane = plane_count; plane--; bytes = _mm256_add_epi8(bytes, bytes))
        words[plane * PLANE_WORDS] |= (uint32_t)_mm256_movemask_epi8(bytes) & mask;
#else
    FOR_EACH(plane, plane_count)
        FOR_EACH(part, WORD_VECTORS) {
            Lanes signs = (Lanes)((UnsignedLanes)ordinals[part] << (VALUE_BITS - 1 - plane));
            words[plane * PLANE_WORDS] |= collect_signs(signs) << part * LANE_COUNT & mask;
        }
#endif
}

/* Returns a bit for each patient of the word that is below `patient`. */
INLINE uint32_t mask_patients(size_t word_patient, size_t patient) {
    size_t count = MAX(patient, word_patient) - word_patient;
    return (uint32_t)((UINT64_C(1) << MIN(count, WORD_BITS)) - 1);
}

/* Only a column of 64-bit values can be narrower than they are. */
INLINE Lanes encode_values(Lanes values, Value minimum, Value null_ordinal) {
#if USES_INTRINSICS
    return (Lanes)_mm256_min_epu32((__m256i)(values - minimum), (__m256i)fill_lanes(null_ordinal));
#else
    Lanes lows = fill_lanes(minimum), highs = lows + null_ordinal - 1;
    return select_lanes(values == NULLS, fill_lanes(null_ordinal),
                        get_minima(get_maxima(values, lows), highs) - lows);
#endif
}

INLINE void store_tile(const Step *step, const Context *context, size_t plane_count,
                       bool is_whole_block, uint32_t *words) {
    INPUT_TILE(values, 0);
    PARAMETER(minimum, 1);
    PARAMETER(null_ordinal, 2);
    size_t first = context->first_patient, stop = context->stop_patient;
    for (size_t row = 0, offset = context->offset; row < TILE_LENGTH; row += WORD_BITS, words++) {
        uint32_t mask = UINT32_MAX;
        if (!is_whole_block)
            mask = mask_patients(offset + row, stop) & ~mask_patients(offset + row, first);
        Lanes ordinals[WORD_VECTORS], bytes[WORD_VECTORS];
        FOR_EACH(part, WORD_VECTORS)
            ordinals[part] =
                encode_values(LANES(values + row + part * LANE_COUNT), minimum, null_ordinal);
        size_t plane = 0;
        for (; plane + 8 < plane_count; plane += 8) {
            FOR_EACH(part, WORD_VECTORS) bytes[part] = ordinals[part] & 255, ordinals[part] >>= 8;
            store_bits(bytes, 8, mask, words + plane * PLANE_WORDS);
        }
        store_bits(ordinals, plane_count - plane, mask, words + plane * PLANE_WORDS);
    }
}

/* The planes start as zeros, and each batch sets its own patients' bits. */
KERNEL(write_planes) {
    uint32_t *words = locate_planes(step, context);
    if (!words) return false;
    /* A synthetic batch sets no bit, but its stores would undo those of another thread. */
    if (context->synthetic_offsets) words = context->scratch;
    size_t plane_count = (size_t)step->parameters[0];
    bool is_whole_block = context->stop_patient - context->first_patient == BLOCK_PATIENTS;
    if (is_whole_block && plane_count == 1) store_tile(step, context, 1, true, words);
    else if (is_whole_block && plane_count == 2) store_tile(step, context, 2, true, words);
    else store_tile(step, context, plane_count, is_whole_block, words);
    return true;
}
