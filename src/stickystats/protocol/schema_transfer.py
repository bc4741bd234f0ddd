"""Schemas are identified by a digest of their content, and travel in parts of a bounded size."""

from collections.abc import Iterable
from functools import lru_cache
from hashlib import sha256

from stickystats.protocol.messages import SchemaPart, SchemaRange

SCHEMA_PART_BYTES = 512 << 10
MAX_SCHEMA_BYTES = 32 << 20  # Of one encoded version.
MAX_TOTAL_SCHEMA_BYTES = 256 << 20  # Of all versions of all datasets.


@lru_cache(maxsize=4096)
def get_schema_digest(schema: bytes) -> bytes:
    """The cache keeps `schema` alive, so pass only one that the replicated state holds."""
    return sha256(schema).digest()


def find_schema(schemas: Iterable[bytes], digest: bytes) -> bytes | None:
    return next((schema for schema in schemas if get_schema_digest(schema) == digest), None)


def read_schema_part(schema: bytes | None, schema_range: SchemaRange) -> SchemaPart:
    offset = schema_range.offset
    return SchemaPart(schema_range, (schema or b"")[offset : offset + SCHEMA_PART_BYTES])


class SchemaDownload:
    def __init__(self, dataset: str, digest: bytes) -> None:
        self._parts: list[bytes] = []
        self._hash = sha256()
        self.range = SchemaRange(dataset, digest, 0)  # Of the next part.

    def add_content(self, content: bytes) -> bytes | None:
        """Return the schema once it is complete. Raise ValueError if it cannot become so."""
        dataset, digest = self.range.dataset, self.range.digest
        self._parts.append(content)
        self._hash.update(content)
        self.range = SchemaRange(dataset, digest, self.range.offset + len(content))
        if self._hash.digest() == digest:
            return b"".join(self._parts)
        if len(content) != SCHEMA_PART_BYTES or self.range.offset > MAX_SCHEMA_BYTES:
            raise ValueError(f"the schema of {dataset!r} does not have the digest {digest.hex()}")
        return None
