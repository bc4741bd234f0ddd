/* The operations that differ between instruction sets. The includer defines VECTOR_BYTES. */
#include <string.h>

#include "program.h"

#if VECTOR_BYTES == 16 && defined(__aarch64__)
#include <arm_neon.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#define VECTOR_WORDS (VECTOR_BYTES / 8)
#define LINE_VECTORS (LINE_BYTES / VECTOR_BYTES)

typedef uint64_t Vector __attribute__((vector_size(VECTOR_BYTES), may_alias));

#define VECTOR_AT(pointer) (*(Vector *)(pointer))

#define FOR_EACH_VECTOR(word) \
    _Pragma("GCC unroll 4") for (size_t word = 0; word < LINE_WORDS; word += VECTOR_WORDS)

/* Returns partial bit counts. Those of up to CHUNK_LINES lines may be added before sum_counts. */
INLINE Vector count_bits(Vector bits) {
#if VECTOR_BYTES == 64
    return (Vector)_mm512_popcnt_epi64((__m512i)bits);
#elif VECTOR_BYTES == 32
    const uint64_t nibbles = UINT64_C(0x0F0F0F0F0F0F0F0F);
    const __m256i counts =
        _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4));
    __m256i low = _mm256_shuffle_epi8(counts, (__m256i)(bits & nibbles));
    __m256i high = _mm256_shuffle_epi8(counts, (__m256i)(bits >> 4 & nibbles));
    return (Vector)_mm256_add_epi8(low, high);
#elif defined(__aarch64__)
    return (Vector)vpaddlq_u32(vpaddlq_u16(vpaddlq_u8(vcntq_u8((uint8x16_t)bits))));
#else
    bits -= bits >> 1 & UINT64_C(0x5555555555555555);
    bits = (bits & UINT64_C(0x3333333333333333)) + (bits >> 2 & UINT64_C(0x3333333333333333));
    bits = (bits + (bits >> 4)) & UINT64_C(0x0F0F0F0F0F0F0F0F);
    bits += bits >> 8;
    bits += bits >> 16;
    return (bits + (bits >> 32)) & 0x7F;
#endif
}

INLINE bool has_any_bit(Vector bits) {
#if VECTOR_BYTES == 64
    return _mm512_test_epi64_mask((__m512i)bits, (__m512i)bits) != 0;
#elif VECTOR_BYTES == 32
    return !_mm256_testz_si256((__m256i)bits, (__m256i)bits);
#else
    return (bits[0] | bits[1]) != 0;
#endif
}

INLINE uint64_t sum_counts(Vector counts) {
#if VECTOR_BYTES == 64
    return (uint64_t)_mm512_reduce_add_epi64((__m512i)counts);
#elif VECTOR_BYTES == 32
    __m256i lanes = _mm256_sad_epu8((__m256i)counts, _mm256_setzero_si256());
    __m128i pair = _mm_add_epi64(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256(lanes, 1));
    return (uint64_t)_mm_cvtsi128_si64(_mm_add_epi64(pair, _mm_unpackhi_epi64(pair, pair)));
#else
    return counts[0] + counts[1];
#endif
}

INLINE uint64_t count_line_bits(const uint64_t *line) {
#if VECTOR_BYTES == 32
    uint64_t count = 0;
    for (size_t word = 0; word < LINE_WORDS; word++) count += (uint64_t)_mm_popcnt_u64(line[word]);
    return count;
#else
    Vector counts = {0};
    FOR_EACH_VECTOR(word) counts += count_bits(VECTOR_AT(line + word));
    return sum_counts(counts);
#endif
}

/* Returns the vector at word index `word` of a bitmap that has the rows below `row`. */
INLINE Vector get_rows_below(size_t word, size_t row) {
    int64_t distance = (int64_t)row - (int64_t)word * 64;
#if VECTOR_BYTES == 64
    __m512i offsets = _mm512_setr_epi64(0, 64, 128, 192, 256, 320, 384, 448);
    __m512i shifts = _mm512_sub_epi64(_mm512_set1_epi64(distance), offsets);
    shifts = _mm512_max_epi64(shifts, _mm512_setzero_si512());
    return ~(Vector)_mm512_sllv_epi64(_mm512_set1_epi64(-1), shifts);
#elif VECTOR_BYTES == 32
    __m256i offsets = _mm256_setr_epi64x(0, 64, 128, 192);
    __m256i shifts = _mm256_sub_epi64(_mm256_set1_epi64x(distance), offsets);
    shifts = _mm256_max_epi32(shifts, _mm256_setzero_si256());
    return ~(Vector)_mm256_sllv_epi64(_mm256_set1_epi64x(-1), shifts);
#else
    Vector rows = {0};
    for (int lane = 0; lane < VECTOR_WORDS; lane++, distance -= 64)
        rows[lane] = distance >= 64 ? UINT64_MAX : (UINT64_C(1) << MAX(distance, 0)) - 1;
    return rows;
#endif
}

/* The address may lie outside the mapping. */
INLINE void prefetch(const void *base, size_t offset_bytes) {
    __builtin_prefetch((const void *)((uintptr_t)base + offset_bytes));
}

/* Expands `statement` with a constant `planes` equal to `count`, which is from 1 to 8 or to 12, so
 * that loops over the planes are unrolled. */
#define PLANES_CASE(count, statement) case count: { const size_t planes = count; statement; break; }
#define PLANES_CASES(first, statement)                                  \
    PLANES_CASE(first, statement) PLANES_CASE(first + 1, statement)     \
    PLANES_CASE(first + 2, statement) PLANES_CASE(first + 3, statement)
#define SPECIALIZE_8_PLANES(count, statement) \
    switch (count) { PLANES_CASES(1, statement) PLANES_CASES(5, statement) }
#define SPECIALIZE_12_PLANES(count, statement)                                                   \
    switch (count) {                                                                             \
        PLANES_CASES(1, statement) PLANES_CASES(5, statement) PLANES_CASES(9, statement)         \
    }
