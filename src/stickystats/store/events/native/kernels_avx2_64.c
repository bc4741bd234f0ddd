#define VALUE_BITS 64
#define KERNELS kernels_avx2_64
#include "avx2.h"
