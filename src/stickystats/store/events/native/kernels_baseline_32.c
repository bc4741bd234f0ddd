#define VALUE_BITS 32
#define VECTOR_BYTES 16
#define KERNELS kernels_baseline_32
#include "kernels.h"
