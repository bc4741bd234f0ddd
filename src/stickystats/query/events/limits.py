"""Limits of the event language. No canonical form depends on one, so each can be raised."""

# Per expression. These bound the recursion of the parser and of the compiler.
MAX_PARENTHESIS_DEPTH = 48
MAX_SYNTAX_DEPTH = 96

# Per node, with definitions expanded.
MAX_NODE_DEPTH = 128
MAX_EXPANDED_SIZE = 8192
MAX_UNION_OPERANDS = 256
MAX_GAP_DAYS = 10_000_000
MAX_SET_CODES = 200_000

# Per request.
MAX_CODE_SETS = 1000
MAX_CODE_SET_DEPTH = 4
MAX_VISITED_CODES = 2_000_000  # In all expansions, before exclusion.
MAX_GRAPH_STEPS = 1_000_000  # See graph.py.

# Per request that is not a repeat of a saved release. See work.py.
MAX_PLANNED_CODES = 4_000_000  # A set counts for each scan and each union that has it.
MAX_EVENT_WORK = 2_500_000_000  # Per patient.
MAX_WORK_PER_EVENT = 40_000  # About what the previous limit allows at the default `max_events`.
MAX_PATIENT_BYTES = 512 << 20  # It grows in proportion to a `max_events` above the default.
MAX_DERIVED_PLANES = 16_384  # Each takes 8 KiB.
MAX_PATIENT_CODE_SETS = 128  # Each takes 1 bit per row.
