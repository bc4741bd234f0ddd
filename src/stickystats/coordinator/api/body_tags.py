"""Records which request bodies recently reached the log, through any replica.

Under overload, a replica parses only bodies that may be repeats. This table tells it which those
are, at no cost per first-time body. It is a hint: it is not checkpointed, and both of its errors
are harmless. See journal/overload.md.
"""

from array import array

# 512 KiB, which holds almost all of the last 50,000 tags and most of the last 100,000.
BUCKET_COUNT = 1 << 14
BUCKET_SIZE = 8
_VALUE_COUNT = 1 << 31


def get_body_tag(digest: bytes) -> int:
    return int.from_bytes(digest[:8]) % (BUCKET_COUNT * _VALUE_COUNT)


def _split_tag(tag: int) -> tuple[int, int]:
    """Return the index of the bucket's first slot, and the value to store."""
    value, bucket = divmod(tag, BUCKET_COUNT)
    return bucket * BUCKET_SIZE, value % _VALUE_COUNT


class BodyTags:
    """A set-associative table. A full bucket drops its oldest tag."""

    def __init__(self) -> None:
        self._slots = array("i", [-1]) * (BUCKET_COUNT * BUCKET_SIZE)

    def add_tag(self, tag: int) -> None:
        start, value = _split_tag(tag)
        bucket = self._slots[start : start + BUCKET_SIZE]
        if value not in bucket:
            self._slots[start + 1 : start + BUCKET_SIZE] = bucket[:-1]
            self._slots[start] = value

    def contains_tag(self, tag: int) -> bool:
        start, value = _split_tag(tag)
        return value in self._slots[start : start + BUCKET_SIZE]
