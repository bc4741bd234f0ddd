"""Translates criteria and groups of them. The alias `e` is the index event, and `x` a window's."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Any, TypeVar

from stickystats.atlas import model
from stickystats.atlas.attributes import (
    ConceptListTest,
    ConceptSetTest,
    exclude_concepts,
    format_date,
)
from stickystats.atlas.code_sets import CodeSetCollector
from stickystats.atlas.domains import DEMOGRAPHIC_ATTRIBUTES, DOMAINS, Attributes, Domain
from stickystats.atlas.omop import CDM_TABLES
from stickystats.query.errors import InvalidRequest, call_at, quote_input, read_object

# `CountColumn`, besides DOMAIN_CONCEPT.
_COUNTED_COLUMNS = {
    "START_DATE": "start",
    "END_DATE": "end",
    "VISIT_ID": "visit",
    "ERA_OCCURRENCES": "occurrence_count",
    "VALUE_AS_NUMBER": "value",
    **{name.upper(): name for name in ("days_supply", "gap_days", "quantity", "refills", "unit")},
    **{name.upper(): name for name in ("range_high", "range_low")},
}

Item = TypeVar("Item")


class CriteriaTranslator:
    """Each criterion becomes a definition, so nesting in the JSON does not nest the text."""

    def __init__(self, sets: CodeSetCollector) -> None:
        self.sets = sets
        self.definitions: dict[str, str] = {}
        self._criterion_names: dict[str, str] = {}  # By text.

    def add_definition(self, name: str, text: str) -> str:
        self.definitions[name] = text
        return name

    def define_criterion(self, criterion: model.Criterion, reads_end: bool = False) -> str:
        """Return the name of a definition of the criterion's events.

        `reads_end` is whether the caller reads their ends.
        """
        translate = partial(self._translate_criterion, reads_end=reads_end)
        text = call_at(next(iter(criterion)), translate, criterion)
        name = self._criterion_names.setdefault(text, f"criterion{len(self._criterion_names) + 1}")
        return self.add_definition(name, text)

    def list_selecting_sets(self, criterion: model.Criterion) -> list[str]:
        """Return the names of the concept sets that select the events of a defined criterion."""
        (fields,) = criterion.values()
        return [
            self.sets.add_concept_set(model.convert_json(fields[name], int))
            for name, attribute in _get_domain(criterion).selectors.items()
            if isinstance(attribute, ConceptSetTest) and fields.get(name) is not None
        ]

    def translate_group(self, group: model.Group) -> str:
        """Return a condition on an index event that lies in an observation period."""
        if group.is_empty:
            return "TRUE"
        terms = translate_items("CriteriaList", self._translate_count, group.criteria_list)
        terms += translate_items(
            "DemographicCriteriaList", self._translate_demographics, group.demographic_criteria_list
        )
        terms += translate_items("Groups", self.translate_group, group.groups)
        match group.type, group.count:
            case "ALL", _:
                return " AND ".join(terms)
            case ("ANY", _) | ("AT_LEAST", 1):
                return f"({' OR '.join(terms)})"
            case "AT_MOST", 0:
                return f"({' OR '.join(terms)}) IS NOT TRUE"
            case _, None:
                raise InvalidRequest(f"Type {group.type} requires the field `Count`")
        total = " + ".join([f"if({term}, 1, 0)" for term in terms])
        return f"{total} {'>=' if group.type == 'AT_LEAST' else '<='} {group.count}"

    def _translate_criterion(self, criterion: model.Criterion, reads_end: bool) -> str:
        domain = _get_domain(criterion)
        names = [*domain.selectors, *domain.filters, *domain.options, "CorrelatedCriteria"]
        fields = read_object(next(iter(criterion.values())), "the criterion", names)
        group = _read_option(fields, "CorrelatedCriteria", model.Group)
        reads_end = reads_end or reads_index_end(group) or bool(fields.get("DateAdjustment"))
        # Circe ignores procedure_end_date.
        end = "e.start + 1" if reads_end and domain.table == "procedure_occurrence" else ""
        selectors = self._translate_attributes(domain.selectors, fields)
        events = select_events(domain.table, selectors, end=end)
        conditions = self._translate_attributes(domain.filters, fields)
        if _read_option(fields, "First", bool):
            events = f"first({events})"
        if adjustment := _read_option(fields, "DateAdjustment", model.DateAdjustment):
            events = _adjust_dates(events, adjustment, domain)
            conditions.append("e.end >= e.start")
        period = _read_option(fields, "UserDefinedPeriod", model.Period)
        dates = call_at("UserDefinedPeriod", format_period, period)
        conditions += [f"{date} BETWEEN e.start AND e.end" for date in dates if date]
        events = select_events(events, conditions, *dates)
        if group and not group.is_empty:
            condition = call_at("CorrelatedCriteria", self.translate_group, group)
            events = select_events(events, ["e.period_start IS NOT NULL", condition])
        return events

    def _translate_attributes(self, attributes: Attributes, fields: dict[str, Any]) -> list[str]:
        conditions = []
        for name, attribute in attributes.items():
            translate_value = partial(attribute.translate_value, sets=self.sets)
            if name in fields and (condition := call_at(name, translate_value, fields[name])):
                if isinstance(attribute, ConceptListTest) and fields.get(attribute.exclusion_field):
                    condition = exclude_concepts(attribute.subject, condition)
                conditions.append(condition)
        return conditions

    def _translate_demographics(self, value: dict[str, Any]) -> str:
        fields = read_object(value, "the criterion", DEMOGRAPHIC_ATTRIBUTES)
        return " AND ".join(self._translate_attributes(DEMOGRAPHIC_ATTRIBUTES, fields)) or "TRUE"

    def _translate_count(self, criterion: model.CorrelatedCriterion) -> str:
        occurrence, bounds = criterion.occurrence, _list_window_bounds(criterion)
        reads_end = any(bound.startswith("x.end") for bound in bounds) or bool(
            occurrence.is_distinct and occurrence.count_column == "END_DATE"
        )
        define_criterion = partial(self.define_criterion, reads_end=reads_end)
        events = call_at("Criteria", define_criterion, criterion.criteria)
        if bounds:
            events += f" x WHERE {' AND '.join(bounds)}"
        count = f"count({events})"
        if occurrence.is_distinct:
            column = _get_counted_column(occurrence.count_column, _get_domain(criterion.criteria))
            count = f"count_distinct(({events}).{column})"
        return f"{count} {('=', '<=', '>=')[occurrence.type]} {occurrence.count}"


def translate_items(
    field: str, translate: Callable[[Item], str], items: Iterable[Item]
) -> list[str]:
    """Translate the items of the array `field`. An error names the item's index."""
    return [call_at(f"{field}[{index}]", translate, item) for index, item in enumerate(items)]


def reads_index_end(group: model.Group | None) -> bool:
    return group is not None and (
        any("e.end" in bound for it in group.criteria_list for bound in _list_window_bounds(it))
        or any(it.get("OccurrenceEndDate") for it in group.demographic_criteria_list)
        or any(map(reads_index_end, group.groups))
    )


def select_events(events: str, conditions: Sequence[str], start: str = "", end: str = "") -> str:
    clauses = {"WHERE": " AND ".join(conditions), "FROM": start, "UNTIL": end}
    text = " ".join([f"{keyword} {clause}" for keyword, clause in clauses.items() if clause])
    if not text:
        return events
    return f"{events} e {text}" if events.isidentifier() else f"({events}) e {text}"


def shift_date(date: str, days: int) -> str:
    return f"{date} {'-' if days < 0 else '+'} {abs(days)}" if days else date


def format_period(period: model.Period | None) -> tuple[str, str]:
    """Return the literals of the start and the end. That of an absent date is empty."""
    dates = (period.start_date, period.end_date) if period else (None, None)
    start, end = ("" if date is None else format_date(date) for date in dates)
    return start, end


def _get_domain(criterion: model.Criterion) -> Domain:
    (name,) = criterion
    if name not in DOMAINS:
        raise InvalidRequest(f"this criterion type is not supported; use {', '.join(DOMAINS)}")
    return DOMAINS[name]


def _read_option(
    fields: dict[str, Any], name: str, option_type: type[model.Model]
) -> model.Model | None:
    if name not in fields:
        return None
    return call_at(name, partial(model.convert_json, model=option_type), fields[name])


def _adjust_dates(events: str, adjustment: model.DateAdjustment, domain: Domain) -> str:
    columns = (_COUNTED_COLUMNS[adjustment.start_with], _COUNTED_COLUMNS[adjustment.end_with])
    if domain.table == "death" and columns != ("start", "end"):
        raise InvalidRequest(
            "DateAdjustment: Circe's SQL ignores `StartWith` and `EndWith` for Death; remove them"
        )
    offsets = (adjustment.start_offset, adjustment.end_offset)
    return select_events(events, [], *map(shift_date, map("e.{}".format, columns), offsets))


def _list_window_bounds(criterion: model.CorrelatedCriterion) -> list[str]:
    is_in_period = not criterion.ignore_observation_period
    bounds = ["x.start >= e.period_start", "x.start <= e.period_end"] if is_in_period else []
    for window, column in ((criterion.start_window, "start"), (criterion.end_window, "end")):
        if window is None:
            continue
        if window.use_event_end is not None:
            column = "end" if window.use_event_end else "start"
        index_date = "e.end" if window.use_index_end else "e.start"
        for endpoint, operator in ((window.start, ">="), (window.end, "<=")):
            if endpoint.days is not None:
                date = shift_date(index_date, endpoint.coeff * endpoint.days)
            elif is_in_period:
                date = "e.period_start" if endpoint.coeff < 0 else "e.period_end"
            else:
                continue
            bounds.append(f"x.{column} {operator} {date}")
    if criterion.restrict_visit:
        bounds.append("x.visit = e.visit")
    return list(dict.fromkeys(bounds))


def _get_counted_column(name: str | None, domain: Domain) -> str:
    if name is None or name == "DOMAIN_CONCEPT":
        return domain.concept_column
    column = _COUNTED_COLUMNS.get(name, "")
    is_circe_error = column == "visit" and domain.table in ("condition_era", "visit_detail")
    if is_circe_error or column not in ("end", "visit", *CDM_TABLES[domain.table].sources):
        raise InvalidRequest(
            f"Occurrence: CountColumn {quote_input(name)} is not supported for {domain.table}"
        )
    return column
