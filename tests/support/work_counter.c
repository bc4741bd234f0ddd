/* The callbacks of a kernel that is compiled with -fsanitize-coverage=trace-pc, which reports each
 * basic block, and -fsanitize=kernel-address, which reports each memory access. */
#include <stddef.h>
#include <stdint.h>

#define MULTIPLIER UINT64_C(0x9E3779B97F4A7C15)

struct {
    uint64_t basic_block_count, path_hash, address_hash, mapping_start, mapping_size_bytes;
} counters;
uint8_t is_line_read[1 << 16]; /* Per cache line of the mapping's first 4 MiB. */

void __sanitizer_cov_trace_pc(void) {
    counters.basic_block_count++;
    counters.path_hash = counters.path_hash * MULTIPLIER + (uintptr_t)__builtin_return_address(0);
}

/* This also replaces __builtin_prefetch. */
void record_line(uintptr_t address) {
    uintptr_t offset = address - counters.mapping_start;
    if (offset < counters.mapping_size_bytes && offset / 64 < sizeof is_line_read)
        is_line_read[offset / 64] = 1;
}

static void record_access(uintptr_t address) {
    uintptr_t offset = address - counters.mapping_start;
    record_line(address);
    if (offset < counters.mapping_size_bytes)
        counters.address_hash = counters.address_hash * MULTIPLIER + offset;
}

#define DEFINE_CALLBACKS(size)                                                         \
    void __asan_load##size##_noabort(uintptr_t address) { record_access(address); }    \
    void __asan_store##size##_noabort(uintptr_t address) { record_access(address); }

DEFINE_CALLBACKS(1)
DEFINE_CALLBACKS(2)
DEFINE_CALLBACKS(4)
DEFINE_CALLBACKS(8)
DEFINE_CALLBACKS(16)
DEFINE_CALLBACKS(N)

void __asan_handle_no_return(void) {}
void __asan_poison_memory_region(void) {}
void __asan_unpoison_memory_region(void) {}
