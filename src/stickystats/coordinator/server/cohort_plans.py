"""Translates and validates a cohort design against a dataset. It runs in workers."""

from typing import Annotated, Any, TypedDict

import msgspec

from stickystats.cohorts.model import decode_design
from stickystats.cohorts.study import AnalysisName, Study, remove_unused_fields
from stickystats.coordinator.api.bodies.fields import refer_to
from stickystats.protocol.concepts import Concept
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.graph import Graph
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.schema.model import decode_cached_schema
from stickystats.store.vocabulary.reader import VocabularyFile
from stickystats.store.vocabulary.search import find_concepts


class CohortDefinitions(TypedDict):
    code_sets: dict[str, Annotated[Any, refer_to("CodeSet")]]
    define: dict[str, str]


class CohortPlan(CohortDefinitions):
    sentences: list[str]
    warnings: list[str]
    cohort: CohortDefinitions
    analyses: dict[AnalysisName, list[Annotated[Any, refer_to("Statistic")]]]


def build_study(
    design: bytes,
    encoded_schema: bytes,
    get_vocabulary: VocabularySource,
    analysis: AnalysisName | None = None,
) -> Study:
    """Raises InvalidRequest unless the definitions compile: all, or those that `analysis` uses."""
    schema = decode_cached_schema(encoded_schema)
    vocabulary = get_vocabulary(schema.vocabulary)

    def find_concept(system: str, code: str) -> Concept | None:
        if not isinstance(vocabulary, VocabularyFile):
            return None
        return next(iter(find_concepts(vocabulary, [code], [system], "", 1)), None)

    fields = decode_design(design)
    fields = remove_unused_fields(fields, analysis) if analysis else fields
    study = Study(fields, schema, find_concept)
    code_sets = msgspec.json.decode(msgspec.json.encode(study.code_sets))
    Compiler(Graph(schema, vocabulary), code_sets, study.define)
    return study


def create_plan(
    design: bytes, margin: int, encoded_schema: bytes, get_vocabulary: VocabularySource
) -> CohortPlan:
    study = build_study(design, encoded_schema, get_vocabulary)
    return {
        "sentences": study.sentences,
        "warnings": list(dict.fromkeys(study.warnings)),
        "cohort": {"code_sets": study.membership.code_sets, "define": study.membership.define},
        "code_sets": study.code_sets,
        "define": study.define,
        "analyses": study.list_analyses(margin),
    }
