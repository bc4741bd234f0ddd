/* All kernels, for the VALUE_BITS and VECTOR_BYTES that the including file defines. */
#include <string.h>

#include "machine.h"

#if VALUE_BITS == 32
typedef int32_t Value;
typedef uint32_t Unsigned;
#define MAX_VALUE INT32_MAX
#else
typedef int64_t Value;
typedef uint64_t Unsigned;
#define MAX_VALUE INT64_MAX
#endif
#define NULL_VALUE (-MAX_VALUE - 1)
#define USES_INTRINSICS (VECTOR_BYTES == 32 && VALUE_BITS == 32)
#define LANE_COUNT (8 * VECTOR_BYTES / VALUE_BITS)
typedef Value Lanes __attribute__((vector_size(VECTOR_BYTES), aligned(sizeof(Value)), may_alias));
typedef Unsigned UnsignedLanes __attribute__((vector_size(VECTOR_BYTES)));

#define KERNEL(name) static bool name(Step *step, __attribute__((unused)) const Context *context)
#define TILE(vector) ((Value *)(vector)->data + (context->offset & (vector)->offset_mask))
#define OUTPUT_TILE Value *restrict output = TILE(step)
#define INPUT_TILE(name, index) const Value *restrict name = TILE(step->operands[index])
#define OUTPUT Value *restrict output = step->data
#define INPUT(name, index) Value *name = step->operands[index]->data
#define PARAMETER(name, index) \
    const Value name =         \
        step->parameters[index] == INT64_MIN ? NULL_VALUE : (Value)step->parameters[index]

/* This includes padding, so that a loop has no remainder. */
#define FOR_EACH_LANES(row, length)                                                       \
    _Pragma("GCC unroll 4") for (size_t row = 0, row##_stop = (length); row < row##_stop; \
                                 row += LANE_COUNT)
#define LANES(pointer) (*(Lanes *)(pointer))

/* The compiler can turn a scalar's condition into a branch, but not a vector's or this one. */
INLINE int64_t select_scalar(bool flag, int64_t when_true, int64_t when_false) {
    return when_false ^ ((when_true ^ when_false) & (int64_t)expand_flag(flag));
}

/* Returns `left < right ? when_less : other`. */
INLINE int64_t select_less(int64_t left, int64_t right, int64_t when_less, int64_t other) {
#ifdef __x86_64__
    __asm__("cmp %2, %1\n\tcmovl %3, %0"
            : "+r"(other)
            : "r"(left), "r"(right), "r"(when_less)
            : "cc");
    return other;
#else
    return select_scalar(left < right, when_less, other);
#endif
}

INLINE Value get_maximum(Value left, Value right) {
    return (Value)select_less(left, right, right, left);
}

INLINE Lanes fill_lanes(Value value) { return (Lanes){0} + value; }

INLINE Lanes get_lane_indexes(void) {
    static const Value indexes[8] = {0, 1, 2, 3, 4, 5, 6, 7};
    return LANES(indexes);
}

/* Each lane of `mask` is a comparison's result. */
INLINE Lanes select_lanes(Lanes mask, Lanes when_true, Lanes when_false) {
#if VECTOR_BYTES == 32
    return (Lanes)_mm256_blendv_epi8((__m256i)when_false, (__m256i)when_true, (__m256i)mask);
#else
    return (when_true & mask) | (when_false & ~mask);
#endif
}

INLINE Lanes get_maxima(Lanes left, Lanes right) {
#if USES_INTRINSICS
    return (Lanes)_mm256_max_epi32((__m256i)left, (__m256i)right);
#else
    return select_lanes(left > right, left, right);
#endif
}

INLINE Lanes get_minima(Lanes left, Lanes right) {
#if USES_INTRINSICS
    return (Lanes)_mm256_min_epi32((__m256i)left, (__m256i)right);
#else
    return select_lanes(left > right, right, left);
#endif
}

/* Returns the highest bit of each lane. */
INLINE uint32_t collect_signs(Lanes lanes) {
#if USES_INTRINSICS
    return (uint32_t)_mm256_movemask_ps((__m256)lanes);
#elif VECTOR_BYTES == 32
    return (uint32_t)_mm256_movemask_pd((__m256d)lanes);
#else
    uint32_t bits = 0;
    FOR_EACH(lane, LANE_COUNT)
        bits |= (uint32_t)((Unsigned)lanes[lane] >> (VALUE_BITS - 1)) << lane;
    return bits;
#endif
}

#if VECTOR_BYTES == 32
INLINE __m256i combine_lanes(__m256i left, __m256i right, bool is_maximum) {
    return is_maximum ? _mm256_max_epu32(left, right) : _mm256_add_epi32(left, right);
}

/* Returns the running sums or maxima of eight uint32_t, after `*totals`, which it advances. */
INLINE __m256i accumulate_lanes(__m256i lanes, __m256i *totals, bool is_maximum) {
    lanes = combine_lanes(lanes, _mm256_slli_si256(lanes, 4), is_maximum);
    lanes = combine_lanes(lanes, _mm256_slli_si256(lanes, 8), is_maximum);
    __m256i halves = _mm256_shuffle_epi32(lanes, 0xFF),
            swapped = _mm256_permute2x128_si256(halves, halves, 1);
    lanes =
        combine_lanes(lanes, _mm256_blend_epi32(swapped, _mm256_setzero_si256(), 0x0F), is_maximum);
    lanes = combine_lanes(lanes, *totals, is_maximum);
    *totals = combine_lanes(*totals, combine_lanes(halves, swapped, is_maximum), is_maximum);
    return lanes;
}
#endif

#define NULLS fill_lanes(NULL_VALUE)

INLINE void fill_array(Value *values, size_t length, Value value) {
    FOR_EACH_LANES(row, length) LANES(values + row) = fill_lanes(value);
}

#include "planes.h"
#include "selection.h"
#include "segments.h"
#include "elements.h"
#include "indexing.h"
#include "sequences.h"
#include "windows.h"

#define DECLARE(name, signature, scratch_bytes) {#name, signature, name, scratch_bytes}
static const Kernel kernels[] = {
    DECLARE(read_column, "t", 0),
    DECLARE(test_column, "t", 0),
    DECLARE(read_codes, "t", 0),
    DECLARE(repeat_values, "ta", 0),
    DECLARE(count_segments, "at", 0),
    DECLARE(reduce_segments, "at", 0),
    DECLARE(reduce_starts, "at", 0),
    DECLARE(read_planes, "t", 0),
    DECLARE(write_planes, "tt", 0),
    DECLARE(fill_sequence, "t", 0),
    DECLARE(add_terms, "ttt", 0),
    DECLARE(multiply_values, "ttt", 0),
    DECLARE(divide_values, "ttt", 0),
    DECLARE(select_extreme, "ttt", 0),
    DECLARE(select_values, "tttt", 0),
    DECLARE(extract_years, "tt", 0),
    DECLARE(extract_bits, "tt", 0),
    DECLARE(append_bits, "ttt", 0),
    DECLARE(test_identical, "ttt", 0),
    DECLARE(test_range, "tt", 0),
    DECLARE(test_between, "tttt", 0),
    DECLARE(test_bounds, "tt", 0),
    DECLARE(concatenate_vectors, NULL, 0),
    DECLARE(gather_values, "tat", 0),
    DECLARE(map_values, "tt", 0),
    DECLARE(scatter_values, "att", 0),
    DECLARE(reduce_sum, "att", 0),
    DECLARE(reduce_extreme, "att", 0),
    DECLARE(accumulate_values, "tt", 0),
    DECLARE(sort_keys, "aa", 8),
    DECLARE(sort_indexes, "aa", 8),
    DECLARE(rank_keys, "aab", 0),
    DECLARE(rank_pairs, "aaabb", 0),
    DECLARE(find_group_maxima, "aaa", 0),
    DECLARE(mark_distinct, "aaa", 0),
    DECLARE(merge_eras, "aaaa", 0),
    DECLARE(reduce_ranges, "aabaab", 8),
    DECLARE(sum_rectangles, "aabaaaabb", 40),
    DECLARE(search_rectangles, "aabaaaabbb", 1),
    {0},
};
const KernelSet KERNELS = {kernels, select_segments};
