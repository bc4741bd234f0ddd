"""The bodies that hold cohort designs and saved code sets."""

from typing import Annotated, Any, TypedDict

import msgspec
from msgspec import Meta

from stickystats.cohorts.study import AnalysisName
from stickystats.coordinator.api.bodies.fields import (
    refer_to,
)
from stickystats.coordinator.server.cohort_tables import CohortTable
from stickystats.protocol import library

# Its handler removes the surrounding spaces, and then checks the length.
_Title = Annotated[str, Meta(extra_json_schema={"maxLength": library.MAX_TITLE_LENGTH})]
_CodeSet = Annotated[Any, refer_to("CodeSet")]


class CohortPlanRequest(msgspec.Struct, forbid_unknown_fields=True):
    design: Annotated[msgspec.Raw, refer_to("Design")]
    margin: Annotated[int, msgspec.Meta(ge=1, le=10**9)]


class CohortTableRequest(msgspec.Struct, forbid_unknown_fields=True):
    design: Annotated[msgspec.Raw, refer_to("Design")]
    analysis: AnalysisName


class NewCohort(msgspec.Struct, forbid_unknown_fields=True):
    title: _Title
    dataset: str
    design: Annotated[msgspec.Raw, refer_to("Design")]


class NewCodeSet(msgspec.Struct, forbid_unknown_fields=True):
    title: _Title
    dataset: str
    column: str
    code_set: Annotated[msgspec.Raw, refer_to("CodeSet")]


class CohortTables(TypedDict):
    tables: list[CohortTable]


class NamedCohort(library.NamedCohort, frozen=True):
    design: Annotated[Any, refer_to("Design")]
    code_sets: dict[str, _CodeSet]


class NamedCodeSet(library.NamedCodeSet, frozen=True):
    code_set: _CodeSet
