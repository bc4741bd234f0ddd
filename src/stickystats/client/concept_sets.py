"""Concept sets of OHDSI's ATLAS, as filters on the columns of the OMOP recipe."""

from collections.abc import Collection, Iterable, Mapping
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any

import msgspec
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.omop.export_files import list_table_files
from stickystats.ingest.vocabulary.tables import INVALID_REASONS, VOCABULARY_TABLES, read_fields
from stickystats.query.errors import check_limit
from stickystats.query.limits import MAX_CODE_PATTERNS
from stickystats.store.options import LoadOptions

RECORDED_SUFFIX = "_recorded"


class _Concept(msgspec.Struct, rename="upper"):
    concept_id: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]


class _Item(msgspec.Struct, rename="camel"):
    concept: _Concept
    is_excluded: bool = False
    include_descendants: bool = False
    include_mapped: bool = False


class _Expression(msgspec.Struct):
    items: list[_Item]


class Vocabulary:
    """The tables `concept` and `concept_ancestor` in a directory, such as a download from Athena.

    `concept_relationship` is needed only for items that include mapped concepts. Each table is read
    into memory at its first use.
    """

    def __init__(self, directory: Path | str) -> None:
        self._directory = Path(directory)
        self._files = list_table_files(self._directory, VOCABULARY_TABLES)

    def find_unknown_ids(self, concept_ids: Collection[int]) -> set[int]:
        return set(concept_ids) - _select_ids(self._concepts, 0, 0, concept_ids)

    def find_descendants(self, concept_ids: Collection[int]) -> set[int]:
        """A concept is not its own descendant or ancestor."""
        return _select_ids(self._hierarchy, 0, 1, concept_ids)

    def find_ancestors(self, concept_ids: Collection[int]) -> set[int]:
        return _select_ids(self._hierarchy, 1, 0, concept_ids)

    def find_mapped_ids(self, concept_ids: Collection[int]) -> set[int]:
        """Return the concepts that map to any of `concept_ids`."""
        return _select_ids(self._mappings, 1, 0, concept_ids) if concept_ids else set()

    def find_ingredients(self, concept_ids: Collection[int]) -> set[int]:
        """Return those of `concept_ids` that are drug ingredients."""
        return _select_ids(self._ingredients, 0, 0, concept_ids)

    @cached_property
    def _ingredients(self) -> pa.Table:
        return self._read_ids("concept", ["concept_id"], concept_class_id="Ingredient")

    @cached_property
    def _concepts(self) -> pa.Table:
        return self._read_ids("concept", ["concept_id"])

    @cached_property
    def _hierarchy(self) -> pa.Table:
        table = self._read_ids("concept_ancestor", ["ancestor_concept_id", "descendant_concept_id"])
        table = table.filter(pc.not_equal(table[0], table[1]))
        if not table.num_rows:
            raise ValueError(
                f"concept_ancestor in {self._directory} lists no ancestor of another concept; "
                "export it from the complete vocabulary"
            )
        return table

    @cached_property
    def _mappings(self) -> pa.Table:
        conditions = {"relationship_id": "Maps to", "invalid_reason": ""}
        return self._read_ids(
            "concept_relationship", ["concept_id_1", "concept_id_2"], **conditions
        )

    def _read_ids(self, table_name: str, id_names: list[str], **conditions: str) -> pa.Table:
        """Return the columns `id_names` of the rows that have the values in `conditions`."""
        if table_name not in self._files:
            raise ValueError(f"the vocabulary in {self._directory} has no table {table_name}")
        schema = pa.schema(dict.fromkeys(id_names, pa.int32()))
        tables = [schema.empty_table()]
        paths = self._files[table_name]
        for table in read_fields(table_name, paths, id_names, list(conditions), (), LoadOptions()):
            for name, value in conditions.items():
                texts = pc.utf8_upper(table[name])
                if name == "invalid_reason":
                    texts = pc.if_else(pc.is_in(texts, pa.array(INVALID_REASONS)), texts, "")
                table = table.filter(pc.equal(texts, value.upper()))
            tables.append(table.select(id_names))
        return pa.concat_tables(tables)


def expand_concept_set(concept_set: Mapping[str, Any], vocabulary: Vocabulary) -> set[int]:
    """Return the ids that a concept set includes and does not exclude.

    `concept_set` is the parsed JSON that ATLAS exports, or one of a cohort definition's
    `ConceptSets`. Raises ValueError if it is malformed or has an id that `vocabulary` lacks.
    """
    try:
        items = msgspec.convert(concept_set.get("expression", concept_set), _Expression).items
    except (msgspec.ValidationError, AttributeError) as error:
        raise ValueError(f"concept_set is not the parsed JSON of a concept set: {error}") from None
    if unknown_ids := vocabulary.find_unknown_ids({item.concept.concept_id for item in items}):
        raise ValueError(f"the vocabulary has no concepts with the ids {sorted(unknown_ids)}")
    included = _expand_items([item for item in items if not item.is_excluded], vocabulary)
    return included - _expand_items([item for item in items if item.is_excluded], vocabulary)


def build_concept_filter(
    column: str, concept_set: Mapping[str, Any], vocabulary: Vocabulary
) -> str:
    """Return a `where` that is true if `column`, such as `conditions`, has a concept of the set.

    One ancestor stands for a subtree that lies wholly in the set. The other concepts are listed
    against the column of recorded concepts; all are, if that is `column`. Raises ValueError, also
    if the set is empty.
    """
    concept_ids = expand_concept_set(concept_set, vocabulary)
    if not concept_ids:
        raise ValueError("concept_set is empty after its exclusions, so it matches nobody")
    recorded_column = column.removesuffix(RECORDED_SUFFIX) + RECORDED_SUFFIX
    single_ids = concept_ids
    if column != recorded_column:
        outside_ids = vocabulary.find_descendants(concept_ids) - concept_ids
        single_ids = concept_ids & vocabulary.find_ancestors(outside_ids)
    subtree_ids = concept_ids - single_ids
    root_ids = subtree_ids - vocabulary.find_descendants(subtree_ids)
    root_ids = subtree_ids - vocabulary.find_descendants(root_ids)  # Keeps any cycle of concepts.
    check_limit("the filter's number of codes", len(root_ids) + len(single_ids), MAX_CODE_PATTERNS)
    terms = [
        f"has_code({name}, {', '.join(repr(str(concept_id)) for concept_id in sorted(ids))})"
        for name, ids in ((column, root_ids), (recorded_column, single_ids))
        if ids
    ]
    return f"({' OR '.join(terms)})"


def _expand_items(items: list[_Item], vocabulary: Vocabulary) -> set[int]:
    def add_descendants(selected: list[_Item]) -> set[int]:
        parent_ids = {item.concept.concept_id for item in selected if item.include_descendants}
        return {item.concept.concept_id for item in selected} | vocabulary.find_descendants(
            parent_ids
        )

    target_ids = add_descendants([item for item in items if item.include_mapped])
    return add_descendants(items) | vocabulary.find_mapped_ids(target_ids)


def _select_ids(
    table: pa.Table, key_index: int, result_index: int, keys: Iterable[int]
) -> set[int]:
    is_selected = pc.is_in(table[key_index], pa.array(keys, pa.int32()))
    return set(pc.unique(table[result_index].filter(is_selected)).to_pylist())
