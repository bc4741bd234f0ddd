/* Selects a scan's segments from those of its `source`, which costs no run and no index read. */

/* Appends the segments of `source` whose patient `is_selected`. Returns the new count. */
INLINE size_t append_filtered_segments(Segments output, Segments source, const uint8_t *is_selected,
                                       bool has_codes) {
    size_t count = output.count;
#if VECTOR_BYTES == 32
    for (size_t item = 0; item < source.count; item += 8) {
        /* The last lanes can be the array's padding, which has arbitrary words. */
        Words words = *(Words *)(source.words + item) & WORD_MASK;
        uint32_t bits = test_words(words, is_selected, source.count - item);
        *(Words *)(output.words + count) = compress_words(words, bits);
        *(Words *)(output.positions + count) =
            compress_words(*(Words *)(source.positions + item), bits);
        if (has_codes)
            *(Words *)(output.codes + count) = compress_words(*(Words *)(source.codes + item), bits);
        count += (size_t)__builtin_popcount(bits);
    }
#else
    FOR_EACH(item, source.count) {
        output.words[count] = source.words[item], output.positions[count] = source.positions[item];
        if (has_codes) output.codes[count] = source.codes[item];
        count += is_selected[get_patient(source.words[item])];
    }
#endif
    return count;
}
