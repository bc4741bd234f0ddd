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
# Version 0.7.0 reads this as version 2, which gives the same definitions.
_EVENT_RESTRICTION_PREFIX = _VERSION_2_PREFIX + b"+events/"


def create_lineage(size_bytes: int) -> bytes:
    prefix = _EVENT_RESTRICTION_PREFIX
    return prefix + secrets.token_bytes(size_bytes - len(prefix))


def has_event_restrictions(lineage: bytes) -> bool:
    """An earlier lineage can have draws under the ids of unrestricted event forms."""
    return lineage.startswith(_EVENT_RESTRICTION_PREFIX)


def get_form_version(lineage: bytes) -> int:
    return CURRENT_FORM_VERSION if lineage.startswith(_VERSION_2_PREFIX) else ORIGINAL_FORM_VERSION
