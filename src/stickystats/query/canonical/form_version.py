"""Which rules turn a request into definitions. A lineage keeps its rules forever.

Other rules would give a repeated request a second draw and a second charge. The version is part
of the lineage itself, so no restore or recovery can separate the two.
"""

import secrets

ORIGINAL_FORM_VERSION = 1
# Adds `normal_form.py` and `restriction.py`, and prices the margin of a mean by the radius that its
# interval uses.
CURRENT_FORM_VERSION = 2

# Lineages of version 1 are uniformly random, and have this prefix with probability 2**-96.
_VERSION_2_PREFIX = b"stickyform/2"


def create_lineage(size_bytes: int) -> bytes:
    return _VERSION_2_PREFIX + secrets.token_bytes(size_bytes - len(_VERSION_2_PREFIX))


def get_form_version(lineage: bytes) -> int:
    return CURRENT_FORM_VERSION if lineage.startswith(_VERSION_2_PREFIX) else ORIGINAL_FORM_VERSION
