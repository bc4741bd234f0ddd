/* Expanding the layers of a codes column (see layout.py) into a bitmap. */

/* Returns the rows of a vector's slots: bit `slot` of each 32-bit lane, unless it is 32. */
INLINE Vector expand_slots(const uint8_t *slots) {
#if VECTOR_BYTES == 64
    __m512i shifts = _mm512_cvtepu8_epi32(_mm_load_si128((const void *)slots));
    return (Vector)_mm512_sllv_epi32(_mm512_set1_epi32(1), shifts);
#elif VECTOR_BYTES == 32
    __m256i shifts = _mm256_cvtepu8_epi32(_mm_loadl_epi64((const void *)slots));
    return (Vector)_mm256_sllv_epi32(_mm256_set1_epi32(1), shifts);
#else
    typedef uint32_t Lanes __attribute__((vector_size(VECTOR_BYTES)));
    Lanes shifts = {slots[0], slots[1], slots[2], slots[3]};
    return (Vector)(((Lanes)(shifts < SLOT_ROWS) & 1) << shifts % SLOT_ROWS);
#endif
}

/* Adds a layer's rows to `output`, or overwrites it if `is_first`. Prefetches another layer. */
INLINE void expand_layer(const uint8_t *layer, const uint8_t *later_layer, bool is_first,
                         Vector *output) {
    for (size_t first = 0; first < LAYER_BYTES; first += LINE_BYTES) {
        prefetch(later_layer, first);
#pragma GCC unroll 16
        for (size_t slot = 0; slot < LINE_BYTES; slot += VECTOR_BYTES / 4, output++) {
            Vector rows = expand_slots(layer + first + slot);
            if (!is_first) rows |= *output;
            *output = rows;
        }
    }
}

/* Sets `output` to the rows in the lookup's layers. Returns false for a damaged store. */
static bool expand_layers(const Block *block, const Lookup *lookup, uint64_t *output) {
    const Layers *layers = &lookup->layers;
    size_t block_count = block->program->block_count, step = block->index + 1 < block_count;
    bool is_first = true;
    for (size_t position = 0; position < lookup->layer_range_count; position++) {
        Range range = lookup->layer_ranges[position];
        const uint32_t *starts = layers->directory + range.start * block_count + block->index;
        const uint32_t *stops = layers->directory + range.stop * block_count + block->index;
        if (stops[0] > layers->layer_count) return false;
        for (size_t index = starts[0], later = starts[step]; index < stops[0]; index++, later++) {
            const uint8_t *layer = layers->slots + index * LAYER_BYTES, *later_layer = layer;
            if (later < MIN(stops[step], layers->layer_count))
                later_layer = layers->slots + later * LAYER_BYTES;
            if (is_first) expand_layer(layer, later_layer, true, (Vector *)output);
            else expand_layer(layer, later_layer, false, (Vector *)output);
            is_first = false;
        }
    }
    if (is_first) memset(output, 0, BLOCK_BYTES);
    return true;
}
