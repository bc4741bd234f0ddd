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
MAX_EVENT_WORK = 2_500_000_000  # Per patient. See work.py.
