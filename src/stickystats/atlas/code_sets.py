"""Translates concept sets, and lists of concepts, to a request's `code_sets`."""

import re
from collections.abc import Iterable, Sequence
from typing import Any

from stickystats.atlas.model import Concept, ConceptSet, ConceptSetItem
from stickystats.query.errors import InvalidRequest

_MAX_NAME_LENGTH = 48


class CodeSetCollector:
    """`code_sets` has the sets that were used. Circe allows unknown concepts in all of them."""

    def __init__(self, concept_sets: Sequence[ConceptSet]) -> None:
        self.code_sets: dict[str, dict[str, Any]] = {}
        self._concept_sets: dict[int, ConceptSet] = {}
        self._list_names: dict[tuple[str, ...], str] = {}
        for concept_set in concept_sets:
            if self._concept_sets.setdefault(concept_set.id, concept_set) is not concept_set:
                raise InvalidRequest(f"ConceptSets has two sets with id {concept_set.id}")

    def add_concept_set(self, set_id: int) -> str:
        """Return the name of the code set."""
        concept_set = self._get_concept_set(set_id)
        words = re.findall("[a-z0-9]+", (concept_set.name or "").lower())
        name = "_".join([f"set{set_id}", *words])[:_MAX_NAME_LENGTH]
        if name not in self.code_sets:
            items = concept_set.expression.items
            fields = _translate_items([item for item in items if not item.is_excluded])
            if excluded := [item for item in items if item.is_excluded]:
                fields["exclude"] = _translate_items(excluded)
            self.code_sets[name] = fields | {"allow_unknown": True}
        return name

    def add_concept_list(self, concepts: Iterable[Concept]) -> str:
        """Return the name of the code set."""
        codes = _list_codes(concepts)
        name = self._list_names.setdefault(tuple(codes), f"concepts{len(self._list_names) + 1}")
        self.code_sets[name] = {"codes": codes, "allow_unknown": True}
        return name

    def is_empty(self, set_id: int) -> bool:
        """Return whether the concept set includes no item."""
        return all(item.is_excluded for item in self._get_concept_set(set_id).expression.items)

    def _get_concept_set(self, set_id: int) -> ConceptSet:
        if (concept_set := self._concept_sets.get(set_id)) is None:
            raise InvalidRequest(f"ConceptSets has no set with id {set_id}")
        return concept_set


def _translate_items(items: list[ConceptSetItem], is_mapped: bool = False) -> dict[str, Any]:
    mapped = [item for item in items if item.include_mapped and not is_mapped]
    fields = {
        "codes": _list_codes(item.concept for item in items if not item.include_descendants),
        "descendants": _list_codes(item.concept for item in items if item.include_descendants),
        "mapped": mapped and _translate_items(mapped, is_mapped=True),
    }
    return {name: value for name, value in fields.items() if value}


def _list_codes(concepts: Iterable[Concept]) -> list[str]:
    return list(map(str, sorted({concept.concept_id for concept in concepts})))
