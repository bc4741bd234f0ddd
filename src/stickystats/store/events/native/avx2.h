/* The kernels for x86-64 with AVX2. module.c checks the same features. */
#ifdef __x86_64__
#include <immintrin.h>
#include <string.h>

#ifdef __clang__
#pragma clang attribute push(__attribute__((target("avx2,bmi,bmi2,popcnt"))), apply_to = function)
#else
#pragma GCC target("avx2,bmi,bmi2,popcnt")
#endif

#define VECTOR_BYTES 32
#include "kernels.h"

#ifdef __clang__
#pragma clang attribute pop
#endif
#endif
