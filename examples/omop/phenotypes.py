"""Count the cohort definitions of OHDSI's PhenotypeLibrary that the recipe can express.

A definition is expressible if it translates to a `where` that selects the persons who enter the
cohort, given the events that start by the index date. The translation ignores when a person leaves
the cohort. If gaps in observation would change its result, the schema must rule them out.
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from stickystats.client.concept_sets import (
    RECORDED_SUFFIX,
    Vocabulary,
    build_concept_filter,
    expand_concept_set,
)
from stickystats.query.schema.model import Schema, load_schema

COLUMNS = {
    "ConditionEra": "conditions",
    "ConditionOccurrence": "conditions",
    "DeviceExposure": "devices",
    "DrugEra": "drugs",
    "DrugExposure": "drugs",
    "Measurement": "measurements",
    "Observation": "observations",
    "ProcedureOccurrence": "procedures",
    "VisitOccurrence": "visits",
}
SOURCE_ATTRIBUTES = {"ConditionSourceConcept", "ProcedureSourceConcept"}
SEXES = {8507: "male", 8532: "female"}
# The columns of the diagnoses that start during a visit, by the visit's concepts.
VISIT_COLUMNS = {
    frozenset({262, 9201}): ["inpatient_conditions"],
    frozenset({262, 9203}): ["emergency_conditions"],
    frozenset({262, 9201, 9203}): ["inpatient_conditions", "emergency_conditions"],
}
EARLY_PERIOD_DAYS = 365  # Of the columns `early_*`.
CONTINUITY_COLUMN = "observation_continuity"
# ATLAS encodes "exactly" as 0, "at most" as 1 and "at least" as 2.
NEVER = [(0, 0), (1, 0)]
AT_LEAST_ONCE = (2, 1)
INFINITY = float("inf")
# Results of `read_windows`.
CONTAINS_ENTRY = [("start", -INFINITY, 0), ("end", 0, INFINITY)]
STARTS_DURING_ENTRY = [("start", 0, INFINITY), ("start_from_entry_end", -INFINITY, 0)]

Json = dict[str, Any]
Event = tuple[str, Json]  # A criterion's domain and attributes.


class Inexpressible(Exception):
    """The first feature of a definition that the recipe lacks."""


class Translator:
    """Without a vocabulary, a concept set translates to a placeholder, and is not checked."""

    def __init__(self, definition: Json, schema: Schema, vocabulary: Vocabulary | None) -> None:
        if "PrimaryCriteria" not in definition:
            raise Inexpressible("not a definition from ATLAS")
        self._definition = definition
        self._schema = schema
        self._vocabulary = vocabulary
        self._entry = definition["PrimaryCriteria"]
        self._concept_sets = {it["id"]: it["expression"] for it in definition["ConceptSets"]}
        self._needs_continuity = False

    def translate_definition(self) -> str:
        definition = self._definition
        events = [read_criterion(criterion) for criterion in self._entry["CriteriaList"]]
        groups = [rule["expression"] for rule in definition.get("InclusionRules", ())]
        rules = list(split_rules([*filter(None, [definition.get("AdditionalCriteria")]), *groups]))
        prior_days = self._entry["ObservationWindow"]["PriorDays"]
        limits = {self._entry["PrimaryCriteriaLimit"]["Type"]}
        if definition.get("AdditionalCriteria"):
            limits.add(definition["QualifiedLimit"]["Type"])
        # If no limit drops an entry event first, a rule on its visit is a part of the event.
        visit_rules = list(filter(self._get_visit_columns, rules)) if limits == {"All"} else []
        all_rules = list(rules)
        if limits == {"All"} and not (prior_days or visit_rules):
            # An event passes a rule that requires that event, so whoever has one enters on it.
            for rule in list(rules):
                if is_entry_event_rule(rule, events):
                    events = [read_criterion(rule["Criteria"])]
                    rules.remove(rule)
        if not (prior_days or "Last" in limits):
            # A person's first entry event has no earlier one, so it always passes such a rule.
            rules = [rule for rule in rules if not self._is_washout_rule(rule, events, visit_rules)]
        if any(rule.get("IgnoreObservationPeriod") for rule in all_rules if rule not in rules):
            self._require_continuity()  # The removed rule would also see unobserved events.
        terms = [self._translate_rule(rule) for rule in rules if rule not in visit_rules]
        entry_terms = [self._translate_entry(*event, visit_rules, prior_days) for event in events]
        if self._entry["ObservationWindow"]["PostDays"]:
            raise Inexpressible("days of observation after the entry")
        if any(definition.get("CensorWindow", {}).values()) or not events:
            raise Inexpressible("a calendar window, or no entry event")
        if self._needs_continuity and not is_observation_continuous(self._schema):
            raise Inexpressible(f"the column {CONTINUITY_COLUMN}")
        if prior_days:
            terms.append("has_code(source_tables, 'observation_period')")
        return join_terms("AND", [join_terms("OR", entry_terms), *terms])

    def _translate_entry(
        self, domain: str, attributes: Json, visit_rules: list[Json], prior_days: int
    ) -> str:
        is_first = attributes.pop("First", False)  # Whoever has an event has a first one.
        if is_first and (visit_rules or "CorrelatedCriteria" in attributes):
            raise Inexpressible("a window around the entry")
        term = self._translate_event(domain, attributes, visit_rules)
        # `early_*` describes the first event of each code, but not the first of several codes.
        if is_first and not (prior_days and self._is_one_code(attributes)):
            self._require_continuity()
        if not prior_days:
            return term
        if not is_first or prior_days != EARLY_PERIOD_DAYS:
            raise Inexpressible("days of observation before the entry")
        return f"({term} AND NOT {self._translate_event(domain, attributes, [], 'early_')})"

    def _require_continuity(self) -> None:
        self._needs_continuity = True

    def _is_one_code(self, attributes: Json) -> bool:
        if "CodesetId" not in attributes:
            return False
        items = self._concept_sets[attributes["CodesetId"]]["items"]
        return len(items) == 1 and not items[0].get("includeMapped")

    def _is_washout_rule(self, rule: Json, events: list[Event], visit_rules: list[Json]) -> bool:
        """Return whether `rule` only forbids earlier `events` that pass `visit_rules`."""
        if "Criteria" not in rule or read_occurrence(rule) not in NEVER:
            return False
        domain, attributes = read_criterion(rule["Criteria"])
        if visit_rules:
            columns = list(map(self._get_visit_columns, pop_correlated_rules(attributes)))
            if columns != list(map(self._get_visit_columns, visit_rules)):
                return False
        return (domain, attributes) in events and any(
            date == "start" and last < 0 for date, _, last in read_windows(rule)
        )

    def _get_visit_columns(self, rule: Json) -> list[str]:
        """Return the columns of the diagnoses that pass `rule`, if it requires a current visit."""
        if "Criteria" not in rule or read_occurrence(rule) != AT_LEAST_ONCE:
            return []
        if read_windows(rule) != CONTAINS_ENTRY:
            return []
        return self._get_diagnosis_columns(*read_criterion(rule["Criteria"]))

    def _get_diagnosis_columns(self, domain: str, attributes: Json) -> list[str]:
        """Return the columns of the diagnoses that start during such an event, if there are any."""
        if (domain, list(attributes)) != ("VisitOccurrence", ["CodesetId"]):
            return []
        items = self._concept_sets[attributes["CodesetId"]]["items"]
        if not all(map(is_whole_subtree, items)):
            return []
        return VISIT_COLUMNS.get(frozenset(item["concept"]["CONCEPT_ID"] for item in items), [])

    def _translate_rule(self, rule: Json) -> str:
        if "Type" in rule:
            if rule["Type"] not in ("ALL", "ANY"):
                raise Inexpressible("a count of criteria")
            terms = list(map(self._translate_rule, list_members(rule)))
            return join_terms("AND" if rule["Type"] == "ALL" else "OR", terms)
        if "Criteria" not in rule:
            return translate_demographics(remove_defaults(rule))
        if any(window[1:] != (-INFINITY, INFINITY) for window in read_windows(rule)):
            raise Inexpressible("a window around the entry")
        if read_occurrence(rule) not in (*NEVER, AT_LEAST_ONCE):
            raise Inexpressible("a count of events, or events in the same visit")
        self._require_continuity()  # The event must be in the observation period of the entry.
        term = self._translate_event(*read_criterion(rule["Criteria"]), [])
        # With NOT, a null `sex` in the term would drop a person who has no such event.
        return f"{term} IS NOT TRUE" if read_occurrence(rule) in NEVER else term

    def _translate_event(
        self, domain: str, attributes: Json, rules: list[Json], prefix: str = ""
    ) -> str:
        """Return a filter for the persons who have such an event that passes `rules`."""
        attributes = dict(attributes)
        rules = [*rules, *pop_correlated_rules(attributes)]
        if len(attributes) == 1 and attributes.keys() <= SOURCE_ATTRIBUTES:
            prefix, attributes = f"{prefix}source_", {"CodesetId": attributes.popitem()[1]}
        if domain not in COLUMNS or "CodesetId" not in attributes:
            raise Inexpressible(f"any event of {domain}")
        columns = [prefix + COLUMNS[domain]]
        if rules:
            if is_diagnosis_rule(rules[0]):
                # Whoever has a visit with the diagnosis has the diagnosis during a visit.
                columns = self._get_diagnosis_columns(domain, attributes)
                domain, attributes = read_criterion(rules[0]["Criteria"])
            else:
                columns = self._get_visit_columns(rules[0])
            if not columns or len(rules) > 1 or prefix or domain != "ConditionOccurrence":
                raise Inexpressible("a window around the entry")
            # The columns have the observed diagnoses during any visit, observed or not.
            if is_diagnosis_rule(rules[0]) or not rules[0].get("IgnoreObservationPeriod"):
                self._require_continuity()
        if domain.endswith("Era"):
            self._require_continuity()  # An era can start before its first observed event.
        concept_set = self._concept_sets[attributes.pop("CodesetId")]
        terms = [self._translate_concept_set(domain, column, concept_set) for column in columns]
        return join_terms("AND", [join_terms("OR", terms), translate_demographics(attributes)])

    def _translate_concept_set(self, domain: str, column: str, concept_set: Json) -> str:
        needed = column + RECORDED_SUFFIX * (not all(map(is_whole_subtree, concept_set["items"])))
        if not self._schema.has_column(needed):
            raise Inexpressible(f"the column {needed}")
        if self._vocabulary is None:
            return f"has_code({needed}, ...)"
        try:
            if domain == "DrugEra":
                concept_set = build_era_concept_set(concept_set, self._vocabulary)
            return build_concept_filter(column, concept_set, self._vocabulary)
        except ValueError as error:
            raise Inexpressible(str(error)) from None


def is_observation_continuous(schema: Schema) -> bool:
    """Return whether `schema` refuses every export that has a gap in observation."""
    if not schema.has_column(CONTINUITY_COLUMN):
        return False
    column = schema.get_column(CONTINUITY_COLUMN)
    return column.values == ("continuous",) and not (column.nullable or column.rare_value)


def build_era_concept_set(concept_set: Json, vocabulary: Vocabulary) -> Json:
    """Return the drugs whose era is in `concept_set`: every product of each of its ingredients."""
    ingredient_ids = vocabulary.find_ingredients(expand_concept_set(concept_set, vocabulary))
    return {
        "items": [
            {"concept": {"CONCEPT_ID": concept_id}, "includeDescendants": True}
            for concept_id in ingredient_ids
        ]
    }


def translate_demographics(attributes: Json) -> str:
    concept_ids = {concept["CONCEPT_ID"] for concept in attributes.pop("Gender", ())}
    if attributes or not concept_ids <= SEXES.keys():
        raise Inexpressible(f"the attribute {min(attributes, default='Gender')}")
    return join_terms("OR", [f"sex = '{SEXES[it]}'" for it in sorted(concept_ids)])


def is_diagnosis_rule(rule: Json) -> bool:
    """Return whether `rule` only requires a diagnosis that starts during the entry event."""
    if "Criteria" not in rule or read_occurrence(rule) != AT_LEAST_ONCE:
        return False
    domain, attributes = read_criterion(rule["Criteria"])
    is_diagnosis = (domain, list(attributes)) == ("ConditionOccurrence", ["CodesetId"])
    return is_diagnosis and read_windows(rule) == STARTS_DURING_ENTRY


def is_entry_event_rule(rule: Json, events: list[Event]) -> bool:
    """Return whether `rule` only requires one of `events` in a window that includes day 0."""
    return (
        "Criteria" in rule
        and read_criterion(rule["Criteria"]) in events
        and read_occurrence(rule) == AT_LEAST_ONCE
        and all(date == "start" and first <= 0 <= last for date, first, last in read_windows(rule))
    )


def is_whole_subtree(item: Json) -> bool:
    return bool(item.get("includeDescendants")) and not item.get("isExcluded")


def split_rules(rules: list[Json]) -> Iterator[Json]:
    """Replace each group whose members must all hold with its members."""
    for rule in rules:
        members = list_members(rule)
        is_conjunction = rule.get("Type") == "ALL" or (rule.get("Type"), len(members)) == ("ANY", 1)
        yield from split_rules(members) if is_conjunction else [rule]


def pop_correlated_rules(attributes: Json) -> list[Json]:
    group = attributes.pop("CorrelatedCriteria", None)
    return list(split_rules([group])) if group else []


def list_members(group: Json) -> list[Json]:
    names = ("CriteriaList", "DemographicCriteriaList", "Groups")
    return [member for name in names for member in group.get(name, ())]


def remove_defaults(attributes: Json) -> Json:
    """A concept set's id can be 0, which equals False."""
    return {name: value for name, value in attributes.items() if value or type(value) is int}


def read_criterion(criterion: Json) -> Event:
    ((domain, attributes),) = criterion.items()
    return domain, remove_defaults(attributes)


def read_occurrence(rule: Json) -> tuple[int, int] | None:
    occurrence = rule["Occurrence"]
    return None if rule.get("RestrictVisit") else (occurrence["Type"], occurrence["Count"])


def read_windows(rule: Json) -> list[tuple[str, float, float]]:
    """Return which date of the event each window bounds, and its days from the entry."""
    windows = []
    for name in filter(rule.get, ("StartWindow", "EndWindow")):
        window = rule[name]
        first, last = (
            bound["Coeff"] * (INFINITY if bound.get("Days") is None else int(bound["Days"]))
            for bound in (window["Start"], window["End"])
        )
        date = "end" if window.get("UseEventEnd", name == "EndWindow") else "start"
        windows.append(
            (f"{date}_from_entry_end" if window.get("UseIndexEnd") else date, first, last)
        )
    return windows


def join_terms(operator: str, terms: list[str]) -> str:
    return f"({f' {operator} '.join(terms)})" if terms else "TRUE"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", type=Path, help="a checkout of OHDSI/PhenotypeLibrary")
    parser.add_argument("--schema", type=Path, default=Path(__file__).with_name("schema.toml"))
    parser.add_argument("--vocabulary", type=Vocabulary, help="also expand each concept set")
    arguments = parser.parse_args()
    paths = sorted(arguments.library.glob("inst/cohorts/*.json")) or sorted(
        arguments.library.glob("*.json")
    )
    if not paths:
        parser.error(f"{arguments.library} has neither inst/cohorts/*.json nor *.json")
    schema = load_schema(arguments.schema)
    reasons: Counter[str] = Counter()
    for path in paths:
        # Only ids and keywords matter, so a name in another encoding does no harm.
        definition = json.loads(path.read_text("utf-8-sig", errors="replace"))
        try:
            Translator(definition, schema, arguments.vocabulary).translate_definition()
        except Inexpressible as reason:
            reasons[str(reason)] += 1
    count = len(paths) - reasons.total()
    print(f"{count} of {len(paths)} definitions ({count / len(paths):.1%}) are expressible.")
    for reason_text, reason_count in reasons.most_common():
        print(f"{reason_count:5}  {reason_text}")


if __name__ == "__main__":
    main()
