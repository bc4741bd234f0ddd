/* Comparing bit planes with the starts of an axis's intervals. */

/* Lines are compared in groups, which share the branch on each bit of an interval's start. */
#define GROUP_LINES (VECTOR_BYTES == 16 ? 2 : 4)
#define GROUP_VECTORS (GROUP_LINES * LINE_VECTORS)
#define FOR_EACH_MEMBER(member) \
    _Pragma("GCC unroll 8") for (size_t member = 0; member < GROUP_VECTORS; member++)

INLINE size_t get_line_words(const Axis *axis) { return axis->column->plane_count * LINE_WORDS; }

INLINE const uint64_t *get_planes(const Block *block, const Axis *axis, size_t line) {
    return axis->column->planes + (block->index * BLOCK_LINES + line) * get_line_words(axis);
}

INLINE void prefetch_planes(const uint64_t *planes, size_t first_word, size_t plane_count) {
    size_t plane = 0;
    for (; plane + 2 <= plane_count; plane += 2) {
        prefetch(planes, first_word * 8 + plane * LINE_BYTES);
        prefetch(planes, first_word * 8 + (plane + 1) * LINE_BYTES);
    }
    if (plane < plane_count) prefetch(planes, first_word * 8 + plane * LINE_BYTES);
}

/* Returns how many of a bitmap's lines the prefetches run ahead, if each has `plane_count`. */
INLINE size_t get_prefetch_distance(size_t plane_count) {
    return MIN(2 * PREFETCH_LINES / plane_count + 1, PREFETCH_LINES - CHUNK_LINES);
}

/* Prefetches the planes of mask->lines[start:stop]. */
INLINE void prefetch_lines(const Block *block, const Axis *axis, const Bitmap *mask, size_t start,
                           size_t stop) {
    const uint64_t *planes = get_planes(block, axis, 0);
    size_t line_words = get_line_words(axis), plane_count = axis->plane_count;
    for (size_t index = start; index < stop; index++)
        prefetch_planes(planes, mask->lines[index] * line_words, plane_count);
}

/* A column's planes in one block, in the store or compacted. */
typedef struct {
    const uint64_t *words;
    size_t line_words;  /* From one line to the next. */
    size_t plane_words; /* From one plane to the next. */
    bool is_stored;
} Planes;

INLINE Planes get_stored_planes(const Block *block, const Axis *axis) {
    return (Planes){get_planes(block, axis, 0), get_line_words(axis), LINE_WORDS, true};
}

/* Sets `at_least` to the rows of a group of lines whose value is at least `start`. */
INLINE void compare_group(const uint64_t *const *lines, size_t plane_count, size_t plane_words,
                          uint64_t start, Vector *at_least) {
    FOR_EACH_MEMBER(member) at_least[member] = ~(Vector){0};
    /* From the lowest plane up: at least `start` in the planes so far. */
    size_t first_plane = (size_t)__builtin_ctzll(start | UINT64_C(1) << 63);
    start >>= first_plane;
    for (size_t word = first_plane * plane_words; word < plane_count * plane_words;
         word += plane_words, start >>= 1) {
#define BITS(member) \
    VECTOR_AT(lines[member / LINE_VECTORS] + word + member % LINE_VECTORS * VECTOR_WORDS)
        if (start & 1) {
            FOR_EACH_MEMBER(member) at_least[member] &= BITS(member);
        } else {
            /* Keeps the loads in the branches, where they are operands and need no register. */
            __asm__ volatile("" : "+r"(word));
            FOR_EACH_MEMBER(member) at_least[member] |= BITS(member);
        }
#undef BITS
    }
}
