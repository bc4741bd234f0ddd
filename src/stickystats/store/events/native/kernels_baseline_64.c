#define VALUE_BITS 64
#define VECTOR_BYTES 16
#define KERNELS kernels_baseline_64
#include "kernels.h"
