"""Limits on requests and definitions. Exceeding one raises TooLarge."""

# Per request.
MAX_BODY_BYTES = 1 << 20
MAX_STATISTICS = 50
MAX_CELLS = 20_000
MAX_PURPOSE_LENGTH = 2000
MAX_REQUEST_DEFINITION_BYTES = 4 << 20
MAX_SCAN_WORK = 200_000  # See work.py.

# Per statistic.
MAX_AXES = 5
MAX_CASES = 256  # Per axis.
MAX_AXIS_CODES = 256
MAX_DEFINITION_BYTES = 2 << 20
MAX_PREDICATE_NODES = 8192
MAX_EXPECTED_COUNT = 10**12
# A variance sums values of up to (upper - lower)**2, which must not exceed 2**32.
MAX_VARIANCE_WIDTH = 2**16

# Per `where` or case.
MAX_WHERE_BYTES = 64 << 10
MAX_CODE_PATTERNS = 2000
MAX_CODE_LENGTH = 256
MAX_PARENTHESIS_DEPTH = 128
MAX_PREDICATE_DEPTH = 48

# Bounds the CPU time and memory of canonicalizing one request. A step visits one condition,
# range or code pattern, or copies one character of a category value.
MAX_CANONICALIZATION_STEPS = 4_000_000
# Within that, the steps so far are bounded by the size of the expressions read so far, so that a
# request whose work is out of proportion to its size is refused early.
BASE_CANONICALIZATION_STEPS = 1_000_000
CANONICALIZATION_STEPS_PER_BYTE = 3
