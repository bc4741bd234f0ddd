"""Translates and validates a cohort design against a dataset. It runs in workers."""

from typing import Annotated, Any, TypedDict

import msgspec

from stickystats.cohorts.follow_up import describe_missing_end
from stickystats.cohorts.membership import COHORT_NAME, format_default_end
from stickystats.cohorts.model import decode_design
from stickystats.cohorts.study import AnalysisName, Study, remove_unused_fields
from stickystats.coordinator.api.bodies.fields import refer_to
from stickystats.protocol.concepts import Concept
from stickystats.query.errors import InvalidRequest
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
    compiler = Compiler(Graph(schema, vocabulary), code_sets, study.define)
    if study.outcome:
        cohort = compiler.compile_value(f"count({COHORT_NAME})").operands[0]
        if cause := describe_missing_end(cohort, schema):
            if fields.atlas is None:
                raise InvalidRequest(
                    f"outcome: {cause}, so the cohort has no follow-up; define {COHORT_NAME!r} as "
                    f"(EVENTS) {format_default_end(schema)}"
                )
            study.warnings.append(
                "The definition's exit rule can end an entry on the day that it starts. Such "
                "patients have no follow-up and no outcome. Change the cohort exit in ATLAS."
            )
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
