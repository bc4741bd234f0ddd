"""Builds ATLAS definitions for tests, and compiles them."""

import random

from stickystats.atlas import attributes
from stickystats.atlas.cohort import import_cohort
from stickystats.atlas.domains import DEMOGRAPHIC_ATTRIBUTES, DOMAINS
from stickystats.atlas.omop import build_omop_schema
from stickystats.query.events.codec import decode_form
from stickystats.query.events.graph import Graph
from tests.support.events.fixtures import encode_text

SCHEMA = build_omop_schema()
_LIMITS = ("All", "All", "First", "Last")


def compile_cohort(definition, vocabulary):
    """Return the node of the cohort's eras, as a site decodes it."""
    fields = import_cohort(definition)
    encoded = encode_text(
        "count(cohort)", fields["define"], fields["code_sets"], SCHEMA, vocabulary
    )
    return decode_form(encoded, Graph(SCHEMA, vocabulary))[0].operands[0]


def build_item(concept_id, *flags):
    return {"concept": {"CONCEPT_ID": concept_id}} | dict.fromkeys(flags, True)


def build_definition(*criteria, limit="All", prior_days=0, **fields):
    item_lists = [
        [build_item(10, "includeDescendants"), build_item(12, "isExcluded")],
        [build_item(20), build_item(12, "includeMapped", "includeDescendants")],
        [
            build_item(10, "includeMapped"),
            build_item(20),
            build_item(12, "isExcluded", "includeMapped"),
        ],
    ]
    return {
        "ConceptSets": [
            {"id": index, "name": f"[Test] Set {index}", "expression": {"items": items}}
            for index, items in enumerate(item_lists)
        ],
        "PrimaryCriteria": {
            "CriteriaList": list(criteria),
            "ObservationWindow": {"PriorDays": prior_days, "PostDays": 0},
            "PrimaryCriteriaLimit": {"Type": limit},
        },
        "ExpressionLimit": {"Type": "All"},
    } | fields


def build_window(first_day, last_day, **fields):
    """A day of None is "all days"."""

    def build_endpoint(day, default_sign):
        if day is None:
            return {"Coeff": default_sign}
        return {"Days": abs(day), "Coeff": -1 if day < 0 else 1}

    return {"Start": build_endpoint(first_day, -1), "End": build_endpoint(last_day, 1)} | fields


def build_count(criterion, first_day=None, last_day=None, **fields):
    """By default, at least one occurrence."""
    return {
        "Criteria": criterion,
        "StartWindow": build_window(first_day, last_day),
        "Occurrence": {"Type": 2, "Count": 1},
    } | fields


def build_group(*counts, **fields):
    return {"Type": "ALL", "CriteriaList": list(counts)} | fields


def list_supported_fields(domain_name):
    fields = DOMAINS[domain_name].selectors | DOMAINS[domain_name].filters
    return {
        name: attribute
        for name, attribute in fields.items()
        if not isinstance(attribute, attributes.Unsupported | attributes.Flag)
    }


class DefinitionGenerator:
    """Random definitions that use every supported construct."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.domain_names = self.random.sample(sorted(DOMAINS), 3)

    def generate_definition(self):
        choice = self.random.choice
        primary = [self.generate_criterion(1) for _ in range(choice([1, 2]))]
        has_fixed_dates = "UserDefinedPeriod" in str(primary) and primary[1:]
        offset = {"DateField": choice(["StartDate", "EndDate"]), "Offset": choice([-2, 0, 7, 400])}
        era = {
            "DrugCodesetId": choice([0, 1]),
            "GapDays": choice([0, 30]),
            "Offset": choice([0, 7]),
        }
        era["DaysSupplyOverride"] = choice([None, 14])
        definition = build_definition(
            *primary,
            limit="All" if has_fixed_dates else choice(_LIMITS),
            prior_days=choice([0, 0, 180]),
            AdditionalCriteria=choice([None, self.generate_group(1)]),
            QualifiedLimit={"Type": choice(_LIMITS)},
            InclusionRules=[{"expression": self.generate_group(2)} for _ in range(choice([0, 1]))],
            ExpressionLimit={"Type": choice(_LIMITS)},
            EndStrategy=choice([None, {"DateOffset": offset}, {"CustomEra": era}]),
            CensoringCriteria=[self.generate_criterion(1) for _ in range(choice([0, 0, 1, 2]))],
            CollapseSettings={"CollapseType": "ERA", "EraPad": choice([0, 1, 30])},
            CensorWindow=choice([{}, self.generate_period()]),
        )
        definition["PrimaryCriteria"]["ObservationWindow"]["PostDays"] = choice([0, 0, 30])
        return definition

    def generate_period(self):
        choice = self.random.choice
        return {"StartDate": choice([None, "2019-6-1"]), "EndDate": choice([None, "2021-03-01"])}

    def generate_value(self, attribute):
        choice = self.random.choice
        if isinstance(attribute, attributes.ConceptListTest):
            return [{"CONCEPT_ID": 10}, {"CONCEPT_ID": 20}]
        if isinstance(attribute, attributes.ConceptSetTest):
            return choice([0, 1, 2])
        if isinstance(attribute, attributes.SelectionTest):
            has_join = attribute.subject in ("e.visit_code", "e.place_of_service")
            set_id = choice([0, 1, 2] if has_join else [0, 1, 2, None])
            return {"CodesetId": set_id, "IsExclusion": choice([False, True])}
        if isinstance(attribute, attributes.AbnormalTest):
            return True
        operators, bounds = ["lt", "lte", "gt", "gte", "bt", "!bt"], choice([(1, 5), (1.5, 3.25)])
        if getattr(attribute, "format_bound", None) is attributes.format_date:
            bounds = ("2021-09-01", "2023-01-01")
        elif "birth_year" in getattr(attribute, "subject", ""):
            bounds = (40, 65)
        else:
            operators += ["eq", "!eq"]
        return {"Op": choice(operators), "Value": bounds[0], "Extent": bounds[1]}

    def generate_fields(self, candidates, count):
        fields = {}
        for name in self.random.sample(sorted(candidates), count):
            fields[name] = self.generate_value(candidates[name])
            if flag := getattr(candidates[name], "exclusion_field", ""):
                fields[flag] = self.random.random() < 0.5
        if "Abnormal" in fields:  # Without this field, Circe's SQL lacks a column that it reads.
            fields["ValueAsConcept"] = [{"CONCEPT_ID": item} for item in (10, 4155142, 4155143)]
        return fields

    def generate_criterion(self, depth):
        choice = self.random.choice
        name = choice(self.domain_names)
        fields = self.generate_fields(list_supported_fields(name), choice([0, 0, 1]))
        adjustment = {"StartOffset": choice([-30, 0, 1]), "EndOffset": choice([0, 7])}
        if name != "Death":
            adjustment |= {
                key: choice(["START_DATE", "END_DATE"]) for key in ("StartWith", "EndWith")
            }
        options = {"First": True, "DateAdjustment": adjustment}
        options["UserDefinedPeriod"] = self.generate_period()
        fields |= {
            key: options[key] for key in DOMAINS[name].options if self.random.random() < 0.25
        }
        if DOMAINS[name].selectors and self.random.random() < 0.5:
            fields["CodesetId"] = choice([0, 1, 2])
        if depth and self.random.random() < 0.3:
            fields["CorrelatedCriteria"] = self.generate_group(depth - 1)
        return {name: fields}

    def generate_window(self):
        choice = self.random.choice
        return build_window(
            choice([None, None, -365, -30, 0, 1]),
            choice([None, None, 365, 30, 0, -1]),
            UseIndexEnd=choice([None, False, True]),
            UseEventEnd=choice([None, False, True]),
        )

    def generate_count(self, depth):
        choice = self.random.choice
        occurrence = {"Type": choice([0, 1, 2, 2]), "Count": choice([0, 1, 1, 2])}
        if self.random.random() < 0.3:
            columns = [None, "DOMAIN_CONCEPT", "START_DATE", "END_DATE", "VISIT_ID"]
            occurrence |= {"IsDistinct": True, "CountColumn": choice(columns)}
            depth = 0  # With nested criteria, Circe's SQL lacks the counted column.
        criterion = self.generate_criterion(depth)
        # Circe fails on some counted columns of these domains.
        if criterion.keys() & {"ConditionEra", "PayerPlanPeriod", "VisitDetail"}:
            occurrence["CountColumn"] = "START_DATE"
        return build_count(
            criterion,
            StartWindow=self.generate_window(),
            EndWindow=choice([None, None, self.generate_window()]),
            Occurrence=occurrence,
            RestrictVisit=self.random.random() < 0.15,
            IgnoreObservationPeriod=self.random.random() < 0.3,
        )

    def generate_group(self, depth):
        choice = self.random.choice
        demographics = self.generate_fields(DEMOGRAPHIC_ATTRIBUTES, choice([0, 1, 1, 2]))
        return build_group(
            *[self.generate_count(depth) for _ in range(choice([0, 1, 1, 2, 3]))],
            Type=choice(["ALL", "ANY", "ANY", "AT_LEAST", "AT_MOST"]),
            Count=choice([0, 1, 2]),
            DemographicCriteriaList=choice([[], [], [demographics]]),
            Groups=[
                self.generate_group(depth - 1) for _ in range(choice([0, 0, 1]) if depth else 0)
            ],
        )
