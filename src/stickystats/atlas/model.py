"""The structure of an ATLAS definition. Criteria stay JSON, and `domains` lists their fields."""

from typing import Annotated, Any, Literal, TypeVar

import msgspec

from stickystats.query.errors import InvalidRequest

Days = Annotated[int, msgspec.Meta(ge=-(2**31), lt=2**31)]
Count = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
# One domain's name, with the criterion's fields.
Criterion = Annotated[dict[str, dict[str, Any]], msgspec.Meta(min_length=1, max_length=1)]
Model = TypeVar("Model")


def convert_json(value: object, model: type[Model]) -> Model:
    try:
        return msgspec.convert(value, model)
    except msgspec.ValidationError as error:
        raise InvalidRequest(str(error)) from None


class _Pascal(msgspec.Struct, frozen=True, forbid_unknown_fields=True, rename="pascal"):
    pass


class _Camel(msgspec.Struct, frozen=True, forbid_unknown_fields=True, rename="camel"):
    pass


class Concept(msgspec.Struct, forbid_unknown_fields=True, rename="upper"):
    """Only `concept_id` affects the cohort."""

    concept_id: Count
    concept_name: str | None = None
    concept_code: str | None = None
    concept_class_id: str | None = None
    domain_id: str | None = None
    vocabulary_id: str | None = None
    standard_concept: str | None = None
    standard_concept_caption: str | None = None
    invalid_reason: str | None = None
    invalid_reason_caption: str | None = None
    valid_start_date: str | int | None = None
    valid_end_date: str | int | None = None


class ConceptSetItem(_Camel, frozen=True):
    concept: Concept
    is_excluded: bool | None = None
    include_descendants: bool | None = None
    include_mapped: bool | None = None


class ConceptSetExpression(_Camel, frozen=True):
    items: list[ConceptSetItem]


class ConceptSet(_Camel, frozen=True):
    id: Count
    expression: ConceptSetExpression
    name: str | None = None


class ConceptSetSelection(_Pascal, frozen=True):
    codeset_id: Count | None = None
    is_exclusion: bool | None = None


class Range(_Pascal, frozen=True):
    """Of numbers or of dates. `extent` is the upper bound of "bt" (between) and "!bt"."""

    op: Literal["lt", "lte", "eq", "!eq", "gt", "gte", "bt", "!bt"]
    value: float | str
    extent: float | str | None = None


class Period(_Pascal, frozen=True):
    start_date: str | None = None
    end_date: str | None = None


class DateAdjustment(_Pascal, frozen=True):
    start_with: Literal["START_DATE", "END_DATE"] = "START_DATE"
    start_offset: Days = 0
    end_with: Literal["START_DATE", "END_DATE"] = "END_DATE"
    end_offset: Days = 0


class Endpoint(_Pascal, frozen=True):
    coeff: Literal[-1, 1]
    days: Days | None = None  # None is "all days".


class Window(_Pascal, frozen=True):
    start: Endpoint
    end: Endpoint
    use_index_end: bool | None = None
    use_event_end: bool | None = None


class Occurrence(_Pascal, frozen=True):
    type: Literal[0, 1, 2]  # Exactly, at most, at least.
    count: Count
    is_distinct: bool | None = None
    count_column: str | None = None


class CorrelatedCriterion(_Pascal, frozen=True):
    criteria: Criterion
    start_window: Window
    occurrence: Occurrence
    end_window: Window | None = None
    restrict_visit: bool | None = None
    ignore_observation_period: bool | None = None


class Group(_Pascal, frozen=True):
    type: Literal["ALL", "ANY", "AT_LEAST", "AT_MOST"]
    count: Count | None = None
    criteria_list: tuple[CorrelatedCriterion, ...] = ()
    demographic_criteria_list: tuple[dict[str, Any], ...] = ()
    groups: tuple["Group", ...] = ()

    @property
    def is_empty(self) -> bool:
        return not (self.criteria_list or self.demographic_criteria_list or self.groups)


class Limit(_Pascal, frozen=True):
    type: Literal["First", "Last", "All"] = "First"


class ObservationWindow(_Pascal, frozen=True):
    prior_days: Count = 0
    post_days: Count = 0


class PrimaryCriteria(_Pascal, frozen=True):
    criteria_list: Annotated[list[Criterion], msgspec.Meta(min_length=1)]
    observation_window: ObservationWindow
    primary_criteria_limit: Limit = Limit()


class InclusionRule(_Camel, frozen=True):
    expression: Group
    name: str | None = None
    description: str | None = None


class DateOffset(_Pascal, frozen=True):
    date_field: Literal["StartDate", "EndDate"] = "StartDate"
    offset: Days = 0


class CustomEra(_Pascal, frozen=True):
    drug_codeset_id: Count
    gap_days: Count = 0
    offset: Days = 0
    days_supply_override: Days | None = None


class EndStrategy(_Pascal, frozen=True):
    date_offset: DateOffset | None = None
    custom_era: CustomEra | None = None

    def __post_init__(self) -> None:
        if self.date_offset and self.custom_era:
            raise ValueError("Expected only one of `DateOffset` and `CustomEra`")


class CollapseSettings(_Pascal, frozen=True):
    collapse_type: Literal["ERA"] = "ERA"
    era_pad: Count = 0


class Cohort(_Pascal, frozen=True):
    primary_criteria: PrimaryCriteria
    concept_sets: tuple[ConceptSet, ...] = ()
    additional_criteria: Group | None = None
    qualified_limit: Limit = Limit()
    inclusion_rules: tuple[InclusionRule, ...] = ()
    expression_limit: Limit = Limit()
    end_strategy: EndStrategy | None = None
    censoring_criteria: tuple[Criterion, ...] | None = None
    collapse_settings: CollapseSettings = CollapseSettings()
    censor_window: Period | None = None
    title: str | None = None
    cdm_version_range: str | None = msgspec.field(default=None, name="cdmVersionRange")
