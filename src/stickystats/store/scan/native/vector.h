/* The operations that differ between instruction sets. VECTOR_BYTES selects one. */
#include <string.h>

#include "program.h"

#define INLINE static inline __attribute__((always_inline))
#define NOINLINE static __attribute__((noinline)) /* Its loops get all CPU registers. */
#define VECTOR_WORDS (VECTOR_BYTES / 8)
#define CHUNK_VECTORS (CHUNK_BYTES / VECTOR_BYTES)
#define STRIP_VECTORS MIN(CHUNK_VECTORS, 16) /* As many as stay in CPU registers. */
#define FOR_EACH(index, count) for (size_t index = 0; index < (count); index++)
#define FOR_EACH_BIT(index, bits) \
    for (size_t rest = (bits), index; rest && (index = __builtin_ctzl(rest), true); \
         rest &= rest - 1)

typedef uint64_t Vector __attribute__((vector_size(VECTOR_BYTES), may_alias));
typedef int16_t ShortVector __attribute__((vector_size(VECTOR_BYTES), may_alias));
typedef uint16_t LaneVector __attribute__((vector_size(VECTOR_BYTES), may_alias));

static const Chunk no_rows, all_rows = {{[0 ... CHUNK_BYTES - 1] = UINT8_MAX}};

INLINE Vector *get_vectors(const void *memory) { return (Vector *)memory; }

/* The address need not be valid. */
INLINE void prefetch_line(const void *base, size_t offset) {
    __builtin_prefetch((const void *)((uintptr_t)base + offset));
}

/* Returns the number of set bits in each word. */
INLINE Vector count_bits(Vector bits) {
#if VECTOR_BYTES == 64
    return (Vector)_mm512_popcnt_epi64((__m512i)bits);
#elif VECTOR_BYTES == 32
    __m256i table = _mm256_broadcastsi128_si256(
        _mm_setr_epi8(0, 1, 1, 2, 1, 2, 2, 3, 1, 2, 2, 3, 2, 3, 3, 4));
    __m256i low = _mm256_shuffle_epi8(table, (__m256i)(bits & 0x0F0F0F0F0F0F0F0F));
    __m256i high = _mm256_shuffle_epi8(table, (__m256i)(bits >> 4 & 0x0F0F0F0F0F0F0F0F));
    return (Vector)_mm256_sad_epu8(_mm256_add_epi8(low, high), _mm256_setzero_si256());
#else
    bits -= bits >> 1 & 0x5555555555555555;
    bits = (bits & 0x3333333333333333) + (bits >> 2 & 0x3333333333333333);
    bits = (bits + (bits >> 4)) & 0x0F0F0F0F0F0F0F0F;
    for (unsigned shift = 8; shift < 64; shift *= 2) bits += bits >> shift;
    return bits & 0x7F;
#endif
}

/* A carry-save adder: adds two bits to each bit of `sums`, and returns the carries. */
INLINE Vector add_bits(Vector *sums, Vector first, Vector second) {
    Vector differences = first ^ second, carries = (first & second) | (*sums & differences);
    *sums ^= differences;
    return carries;
}

/* A counter's vector 0 holds totals. Without a population count instruction, vectors 1 to 3 hold
 * bits of weight 1, 2 and 4, so that only one vector in eight is counted (Harley and Seal). */
#define COUNTER_VECTORS (VECTOR_BYTES == 64 ? 1 : 4)

/* Counts the rows of both `first` and `second` that are not in `excluded`. */
INLINE void count_intersection(Counter *counter, const Chunk *first, const Chunk *second,
                               const Chunk *excluded) {
#define ROWS(index) \
    (get_vectors(first)[index] & get_vectors(second)[index] & ~get_vectors(excluded)[index])
    Vector state[COUNTER_VECTORS];
    FOR_EACH(index, COUNTER_VECTORS) state[index] = get_vectors(counter)[index];
#if VECTOR_BYTES == 64
    FOR_EACH(index, CHUNK_VECTORS) state[0] += count_bits(ROWS(index));
#else
    FOR_EACH(strip, CHUNK_VECTORS / 8) {
        Vector fours[2];
        FOR_EACH(half, 2) {
            size_t index = 8 * strip + 4 * half;
            Vector low = add_bits(&state[1], ROWS(index), ROWS(index + 1));
            Vector high = add_bits(&state[1], ROWS(index + 2), ROWS(index + 3));
            fours[half] = add_bits(&state[2], low, high);
        }
        state[0] += count_bits(add_bits(&state[3], fours[0], fours[1])) << 3;
    }
#endif
    FOR_EACH(index, COUNTER_VECTORS) get_vectors(counter)[index] = state[index];
}

INLINE uint64_t get_total(const Counter *counter) {
    Vector totals = get_vectors(counter)[0];
    for (size_t index = 1; index < COUNTER_VECTORS; index++)
        totals += count_bits(get_vectors(counter)[index]) << (index - 1);
    uint64_t total = 0;
    FOR_EACH(word, VECTOR_WORDS) total += totals[word];
    return total;
}
