#define VALUE_BITS 32
#define KERNELS kernels_avx2_32
#include "avx2.h"
