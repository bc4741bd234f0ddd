"""A vocabulary's concepts, as the HTTP API returns them."""

import msgspec

DEFAULT_CONCEPT_LIMIT = 20
MAX_CONCEPT_LIMIT = 1000
RELATIONS = ("parents", "children", "maps_to")


class Concept(msgspec.Struct, frozen=True):
    """A text is empty if the vocabulary's source has none."""

    system: str
    code: str
    name: str
    domain: str
    source_vocabulary: str  # Athena's `vocabulary_id`.
    source_code: str  # Of an OMOP concept: its `concept_code`.
    concept_class: str
    is_standard: bool
    is_valid: bool
    descendant_count: int
    child_count: int


class ConceptList(msgspec.Struct, frozen=True):
    concepts: list[Concept]
    has_vocabulary: bool
    systems: list[str] = []  # Those that the vocabulary has.
