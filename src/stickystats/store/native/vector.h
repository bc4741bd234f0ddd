/* The operations that differ between instruction sets. The includer defines VECTOR_BYTES. */
#include <string.h>

#include "program.h"

#if VECTOR_BYTES == 16 && defined(__aarch64__)
#include <arm_neon.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#define VECTOR_WORDS (VECTOR_BYTES / 8)

/* The time of transpose_word, relative to AVX-512. */
#define DECODE_COST (VECTOR_BYTES == 64 ? 1 : VECTOR_BYTES == 32 ? 5 : 8)

typedef uint64_t Vector __attribute__((vector_size(VECTOR_BYTES), may_alias));

#define VECTOR_AT(pointer) (*(Vector *)(pointer))

INLINE Vector count_lane_bits(Vector bits) {
#if VECTOR_BYTES == 64
    return (Vector)_mm512_popcnt_epi64((__m512i)bits);
#elif VECTOR_BYTES == 32
    const uint64_t nibbles = UINT64_C(0x0F0F0F0F0F0F0F0F);
    const __m256i counts =
        _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4));
    __m256i low = _mm256_shuffle_epi8(counts, (__m256i)(bits & nibbles));
    __m256i high = _mm256_shuffle_epi8(counts, (__m256i)(bits >> 4 & nibbles));
    return (Vector)_mm256_sad_epu8(_mm256_add_epi8(low, high), _mm256_setzero_si256());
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

INLINE uint64_t sum_lanes(Vector lanes) {
    uint64_t sum = 0;
    for (int lane = 0; lane < VECTOR_WORDS; lane++) sum += lanes[lane];
    return sum;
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

/* Transposes one word of each of up to 8 planes into a byte per row, and stores the bytes of the
 * rows in `mask`. May overwrite 64 bytes of `output`. */
INLINE void transpose_word(const uint64_t *planes, size_t plane_count, uint64_t mask,
                           uint8_t *output) {
#if VECTOR_BYTES == 64
    __m512i bytes = _mm512_setzero_si512();
    for (size_t plane = 0; plane < plane_count; plane++)
        bytes = _mm512_mask_add_epi8(bytes, planes[plane * LINE_WORDS], bytes,
                                     _mm512_set1_epi8((char)(1 << plane)));
    _mm512_storeu_si512(output, _mm512_maskz_compress_epi8(mask, bytes));
#elif VECTOR_BYTES == 32
    /* Each byte of the word is copied to its 8 rows, and each row tests its own bit. */
    const __m256i bit = _mm256_set1_epi64x((long long)UINT64_C(0x8040201008040201));
    const uint64_t ones = UINT64_C(0x0101010101010101);
    for (uint64_t half = 0; half < 2; half++, mask >>= 32) {
        const Vector spread = (Vector){0, ones, 2 * ones, 3 * ones} + 4 * half * ones;
        __m256i bytes = _mm256_setzero_si256();
        for (size_t plane = plane_count; plane--;) {
            __m256i word = _mm256_set1_epi64x((long long)planes[plane * LINE_WORDS]);
            __m256i bits = _mm256_and_si256(_mm256_shuffle_epi8(word, (__m256i)spread), bit);
            bytes = _mm256_sub_epi8(_mm256_add_epi8(bytes, bytes), _mm256_cmpeq_epi8(bits, bit));
        }
        Vector order;
        for (int lane = 0; lane < 4; lane++)
            order[lane] = compress_orders[mask >> 8 * lane & 255] + (lane & 1) * 8 * ones;
        Vector compressed = (Vector)_mm256_shuffle_epi8(bytes, (__m256i)order);
        for (int lane = 0; lane < 4; lane++) {
            uint64_t rows = compressed[lane];
            memcpy(output, &rows, sizeof rows);
            output += __builtin_popcountll(mask >> 8 * lane & 255);
        }
    }
#else
    /* Lane k collects bit k of every byte, so row 8j + k ends in byte j of lane k. */
    union {
        Vector vectors[8 / VECTOR_WORDS];
        uint8_t bytes[64];
    } rows = {0};
    for (size_t plane = 0; plane < plane_count; plane++) {
        Vector word;
        for (int lane = 0; lane < VECTOR_WORDS; lane++)
            word[lane] = planes[plane * LINE_WORDS] >> lane;
        for (int index = 0; index < 8 / VECTOR_WORDS; index++, word >>= VECTOR_WORDS)
            rows.vectors[index] |= (word & UINT64_C(0x0101010101010101)) << plane;
    }
    for (; mask; mask &= mask - 1) {
        int row = __builtin_ctzll(mask);
        *output++ = rows.bytes[(row & 7) * 8 + (row >> 3)];
    }
#endif
}
