#include <string.h>

#include "machine.h"

#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__) && !defined(__SANITIZE_ADDRESS__)
#define CLONES __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define CLONES
#endif
#define KERNEL(name) CLONES static bool name(const Call *call)
#define INLINE static inline __attribute__((always_inline))
#define FOR_EACH(index, count) for (size_t index = 0, index##_stop = (count); index < index##_stop; index++)
#define INPUT(name, index) const int64_t *restrict name = call->vectors[index]
#define OUTPUT int64_t *restrict output = call->vectors[0]
#define PARAMETER(name, index) const int64_t name = call->parameters[index]

/* For scalar loops, in which the compiler could otherwise branch. */
INLINE int64_t select_scalar(bool flag, int64_t when_true, int64_t when_false) {
    return when_false ^ ((when_true ^ when_false) & (int64_t)expand_flag(flag));
}

/* For loops that the compiler vectorizes. */
INLINE int64_t select_lane(bool flag, int64_t when_true, int64_t when_false) {
    return when_false ^ ((when_true ^ when_false) & -(int64_t)flag);
}

/* A range of indexes is one element. */
INLINE int64_t pack_range(uint64_t start, uint64_t stop) { return (int64_t)(start | stop << 32); }
INLINE size_t get_start(int64_t range) { return (uint32_t)range; }
INLINE size_t get_stop(int64_t range) { return (uint64_t)range >> 32; }
INLINE bool is_range_within(int64_t range, size_t length) {
    return (get_start(range) <= get_stop(range)) & (get_stop(range) <= length);
}

#include "columns.h"
#include "elements.h"
#include "groups.h"
#include "windows.h"

#define DECLARE(name, signature, needs_scratch) {#name, signature, name, needs_scratch}
const EventKernel event_kernels[] = {
    DECLARE(read_column, "s", false),
    DECLARE(read_codes, "s", false),
    DECLARE(read_planes, "p", false),
    DECLARE(write_planes, "pp", false),
    DECLARE(fill_sequence, "a", false),
    DECLARE(concatenate_vectors, NULL, false),
    DECLARE(gather_values, "aba", false),
    DECLARE(map_values, "aa", false),
    DECLARE(add_terms, "aaa", false),
    DECLARE(multiply_values, "aaa", false),
    DECLARE(divide_values, "aaa", false),
    DECLARE(select_extreme, "aaa", false),
    DECLARE(select_values, "aaaa", false),
    DECLARE(extract_years, "aa", false),
    DECLARE(extract_bits, "aa", false),
    DECLARE(test_identical, "aaa", false),
    DECLARE(test_range, "aa", false),
    DECLARE(test_between, "aaaa", false),
    DECLARE(test_bounds, "aa", false),
    DECLARE(reduce_sum, "paa", false),
    DECLARE(reduce_extreme, "paaa", false),
    DECLARE(sort_digit, "aaa", false),
    DECLARE(invert_order, "aa", false),
    DECLARE(find_segments, "pa", false),
    DECLARE(merge_eras, "aaaa", true),
    DECLARE(find_periods, "aaapbb", false),
    DECLARE(narrow_ranges, "aaaaab", false),
    DECLARE(reduce_ranges, "appaab", true),
    DECLARE(sum_rectangles, "appaaabb", true),
    DECLARE(search_rectangles, "appaaabbb", true),
    {0},
};
