"""A design's analyses: the definitions and statistics of each, and the labels of its tables.

Every statistic has at most one cases axis, one boolean axis and one other axis. A document orders
axes by digest, so a reader identifies them by type.
"""

from functools import partial
from itertools import pairwise
from typing import Any, Literal, NamedTuple

from msgspec.structs import replace

from stickystats.cohorts import model
from stickystats.cohorts.criteria import (
    Clause,
    ConceptSource,
    CriterionTranslator,
    format_count,
    format_name,
)
from stickystats.cohorts.membership import COHORT_FILTER, COHORT_NAME, translate_membership
from stickystats.query.errors import InvalidRequest, call_at
from stickystats.query.schema.model import Schema

AnalysisName = Literal["count", "attrition", "baseline", "incidence", "survival"]
Statistic = dict[str, Any]

AGE_EDGES = (18, 40, 50, 60, 70, 80)
STRATUM_AGE_EDGES = (45, 55, 65, 75)
MAX_SURVIVAL_BINS = 8

_AGE_BOUND = 100_000  # Exceeds any difference of years, so no patient is outside an axis.
_BIN_WIDTHS_DAYS = (1, 2, 5, 7, 14, 30, 365 / 6, 365 / 4, 365 / 2, 365, 730, 1825, 3650)
_NOMINAL_ROW_COUNT = 1000
_SEX_COLUMN_NAMES = ("sex", "gender")
_OMOP_SEX_COLUMN, _OMOP_FEMALE = "gender_concept", "8532"
_ENTRY = "study_entry"


class Characteristic(NamedTuple):
    axis: dict[str, Any]
    labels: list[str | None]  # Per cell. None omits the cell's row.
    has_null_rows: bool = False  # Whether a patient can be in a last, null cell.


class Study:
    """The constructor raises InvalidRequest, with the location in `design` as a prefix."""

    def __init__(self, design: model.Design, schema: Schema, find_concept: ConceptSource) -> None:
        self._translator = translator = CriterionTranslator(schema, find_concept)
        self.membership = translate_membership(design, translator)
        translator.code_sets |= self.membership.code_sets
        self.code_sets, self.define = translator.code_sets, dict(self.membership.define)
        self.warnings = translator.warnings
        self.design, self.outcome = design, design.outcome
        self.outcome_sentence = self.comparison_sentence = ""
        self._add_definition(_ENTRY, f"first({self.membership.entry_events})")
        if translator.birth_column:
            self._add_definition("study_age", translator.translate_age(_ENTRY))
        if schema.observation_periods and self.membership.exit_text is None:
            self.warnings.append(
                "This cohort has no end, like any that was saved before the dataset had "
                "observation periods. It can include patients who were not under observation, and "
                "patients who left or died still count as followed. Build it again to use the "
                "periods."
            )
        if design.outcome:
            call_at("outcome", self._add_outcome, design.outcome)
        if design.comparison:
            text = self._add_condition("comparison", "study_in_group_a", design.comparison)
            self.comparison_sentence = f"Group A has {text}. Group B is the rest of the cohort."
        self.characteristics = self._list_demographics()
        self._characteristic_sentences = []
        for index, criterion in enumerate(design.characteristics):
            name = f"study_characteristic{index + 1}"
            text = self._add_condition(f"characteristics[{index}]", name, criterion)
            self.characteristics.append(Characteristic({"column": name}, [None, f"Have {text}"]))
            self._characteristic_sentences.append(f"The baseline table counts who has {text}.")
        criteria = [design.comparison, *[item for g in design.groups for item in g.criteria]]
        if design.outcome and any(map(_extends_after_entry, criteria)):
            self.warnings.append(
                "A criterion looks at days after entry, so patients are selected by what happens "
                "during follow-up. That can bias incidence and survival (immortal time bias)."
            )

    @property
    def sentences(self) -> list[str]:
        optional = (self.outcome_sentence, self.comparison_sentence)
        return [
            *self.membership.sentences,
            *filter(None, optional),
            *self._characteristic_sentences,
        ]

    @property
    def has_age_strata(self) -> bool:
        return bool(self.comparison_sentence and self._translator.birth_column)

    def list_analyses(self, margin: float) -> dict[AnalysisName, list[Statistic]]:
        """Each statistic costs about as much as one count with `margin`."""
        groups = [{"cases": ["study_in_group_a"]}] if self.comparison_sentence else []
        common = {"where": COHORT_FILTER, "margin": margin}

        def build_histogram(*axes: dict[str, Any]) -> Statistic:
            return {"kind": "histogram", "by": [*axes, *groups], **common}

        first_step, *later_steps = self.membership.steps
        analyses: dict[AnalysisName, list[Statistic]] = {"count": [{"kind": "count", **common}]}
        if later_steps:
            cases = [f"NOT exists({step.expression})" for step in later_steps]
            where = f"exists({first_step.expression})"
            analyses["attrition"] = [
                {"kind": "histogram", "by": [{"cases": cases}], "where": where, "margin": margin}
            ]
        if self.characteristics:
            analyses["baseline"] = [build_histogram(item.axis) for item in self.characteristics]
        if self.outcome:
            max_days, outcome_axis = self.outcome.max_days, {"column": "study_has_outcome"}
            strata = [[], *[[_build_age_axis(STRATUM_AGE_EDGES)]] * self.has_age_strata]
            analyses["incidence"] = [
                build_histogram(outcome_axis, *axes)
                | {"kind": "mean", "column": "study_days", "lower": 0, "upper": max_days}
                | {"margin": margin * max_days / _NOMINAL_ROW_COUNT}
                | {"expected_count": _NOMINAL_ROW_COUNT}
                for axes in strata
            ]
            edges = list_day_edges(max_days)
            if self.membership.exit_text:  # Patients with no day of follow-up get their own bin.
                edges = sorted({*edges, 1})
            time_axis = {"column": "study_days_without_outcome", "edges": edges}
            analyses["survival"] = [build_histogram(outcome_axis, time_axis)]
        return analyses

    def _add_definition(self, name: str, expression: str) -> None:
        if name in self.define:
            raise InvalidRequest(f"definitions: the name {name!r} is reserved for analyses")
        self.define[name] = expression

    def _add_condition(self, location: str, name: str, criterion: model.Criterion) -> str:
        records = self.membership.entry_records
        translate_criterion = partial(self._translator.translate_criterion, _ENTRY, records)
        clause: Clause = call_at(location, translate_criterion, criterion)
        self._add_definition(name, f"({clause.expression}) IS TRUE")
        return clause.text

    def _add_outcome(self, outcome: model.Outcome) -> None:
        events, conditions, text = self._translator.translate_selection(outcome)
        last_day, exit_text = f"{_ENTRY}.start + {outcome.max_days}", self.membership.exit_text
        conditions += [f"x.start > {_ENTRY}.start", "x.start <= study_last_day"]
        for name, expression in {
            "study_last_day": f"least(first({COHORT_NAME}).end, {last_day})",
            "study_outcomes": f"{events} x WHERE {' AND '.join(conditions)}",
            "study_has_outcome": "exists(study_outcomes)",
            "study_days": f"least(first(study_outcomes).start, study_last_day) - {_ENTRY}.start",
            # An outcome on day N follows N - 1 days without it, so a curve's day N includes it.
            "study_days_without_outcome": "study_days - if(study_has_outcome, 1, 0)",
        }.items():
            self._add_definition(name, expression)
        self.outcome_sentence = (
            f"The outcome is the first record {text} after the day of entry. Follow-up ends at the "
            f"outcome{f', at {exit_text},' if exit_text else ''} or after "
            f"{format_count(outcome.max_days, 'day')}."
        )
        if self._translator.schema.observation_periods is None:
            self.warnings.append(
                "The dataset has no observation periods, so patients who left or died still count "
                "as followed. Incidence is then too low, and survival too high."
            )

    def _list_demographics(self) -> list[Characteristic]:
        items, schema = [], self._translator.schema
        if birth_column := self._translator.birth_column:
            bands = [f"{low} to {high - 1}" for low, high in pairwise(AGE_EDGES)]
            bands = [f"under {AGE_EDGES[0]}", *bands, f"{AGE_EDGES[-1]} or more", "unknown"]
            labels: list[str | None] = [f"Age {band}" for band in bands]
            items.append(Characteristic(_build_age_axis(AGE_EDGES), labels, birth_column.nullable))
        for column in schema.columns:
            if column.name.lower() in _SEX_COLUMN_NAMES and column.type == "category":
                title = format_name(column.name).capitalize()
                labels = [f"{title}: {value}" for value in (*column.values, "not recorded")]
                items.append(Characteristic({"column": column.name}, labels, column.nullable))
            elif column.name == _OMOP_SEX_COLUMN and column.system == "omop":
                code_set = {"codes": [_OMOP_FEMALE], "allow_unknown": True}
                set_name = self._translator.register_code_set(code_set)
                self._add_definition("study_is_female", f"has_code({column.name}, {set_name})")
                labels = ["Sex: male, other or unknown", "Sex: female"]
                items.append(Characteristic({"column": "study_is_female"}, labels))
        return items


def remove_unused_fields(design: model.Design, analysis: AnalysisName) -> model.Design:
    """The fields that `analysis` does not use can name a table that its release's schema lacks."""
    return replace(
        design,
        outcome=design.outcome if analysis in ("incidence", "survival") else None,
        comparison=None if analysis in ("count", "attrition") else design.comparison,
        characteristics=design.characteristics if analysis == "baseline" else (),
    )


def _build_age_axis(edges: tuple[int, ...]) -> dict[str, Any]:
    return {"column": "study_age", "edges": [-_AGE_BOUND, *edges, _AGE_BOUND]}


def list_day_edges(max_days: int) -> list[int]:
    """The last bin holds the patients who completed follow-up. No bin is under half a width."""
    width = next(
        (width for width in _BIN_WIDTHS_DAYS if max_days < width * (MAX_SURVIVAL_BINS + 0.5)),
        2 * _BIN_WIDTHS_DAYS[-1],
    )
    starts = [round(index * width) for index in range(max(round(max_days / width), 1))]
    return [*starts, max_days, max_days + 1]


def _extends_after_entry(criterion: model.Criterion | None) -> bool:
    return isinstance(criterion, model.EventCriterion) and (
        criterion.to_day is None or criterion.to_day > 0
    )
