"""The fields of each of Circe's criterion types, and the column that each one tests."""

from typing import NamedTuple

from stickystats.atlas.attributes import (
    AbnormalTest,
    Attribute,
    ConceptListTest,
    ConceptSetTest,
    Flag,
    RangeTest,
    RatioTest,
    SelectionTest,
    Unsupported,
    format_date,
    format_decimal,
)
from stickystats.atlas.omop import PLAN_COLUMNS

Attributes = dict[str, Attribute]


class Domain(NamedTuple):
    table: str
    selectors: Attributes  # These apply before `First`.
    filters: Attributes  # These apply after `First` and `DateAdjustment`.
    options: tuple[str, ...] = ("First", "DateAdjustment")  # Besides `CorrelatedCriteria`.
    concept_column: str = "code"


def _declare_selectors(source_field: str = "") -> Attributes:
    selectors: Attributes = {"CodesetId": ConceptSetTest("e.code")}
    return (
        selectors | {source_field: ConceptSetTest("e.source_code")} if source_field else selectors
    )


def _declare_concepts(**subjects: str) -> Attributes:
    """Each field takes a list of concepts, or with the suffix CS a concept set."""
    attributes: Attributes = {}
    for field, subject in subjects.items():
        attributes |= {field: ConceptListTest(subject), f"{field}CS": SelectionTest(subject)}
    return attributes


def _declare_integers(**subjects: str) -> Attributes:
    return {field: RangeTest(subject) for field, subject in subjects.items()}


def _declare_decimals(**subjects: str) -> Attributes:
    return {field: RangeTest(subject, format_decimal) for field, subject in subjects.items()}


def _declare_dates(prefix: str) -> Attributes:
    return {f"{prefix}StartDate": _START_DATE, f"{prefix}EndDate": RangeTest("e.end", format_date)}


def _declare_record(type_field: str) -> Attributes:
    return {
        **_declare_concepts(**{type_field: "e.type"}),
        type_field: ConceptListTest("e.type", f"{type_field}Exclude"),
        f"{type_field}Exclude": Flag(),
        "OccurrenceStartDate": _START_DATE,
        "Age": _AGE_AT_START,
        **_GENDER,
    }


def _declare_interval(prefix: str) -> Attributes:
    ages: Attributes = {"AgeAtStart": _AGE_AT_START, "AgeAtEnd": _AGE_AT_END}
    return _declare_dates(prefix) | {f"{prefix}Length": _LENGTH} | ages


_START_DATE = RangeTest("e.start", format_date)
_LENGTH = RangeTest("e.end - e.start")
_AGE_AT_START = RangeTest("year(e.start) - birth_year")
_AGE_AT_END = RangeTest("year(e.end) - birth_year")
_GENDER = _declare_concepts(Gender="gender_concept")
_ENCOUNTER = _declare_concepts(ProviderSpecialty="e.specialty", VisitType="e.visit_code")
_RESULT = _declare_decimals(ValueAsNumber="e.value")
_RESULT |= _declare_concepts(ValueAsConcept="e.value_code", Unit="e.unit")
_ERA = _declare_interval("Era") | _GENDER
_PERIOD_OPTIONS = ("First", "DateAdjustment", "UserDefinedPeriod")
_FREE_TEXT = Unsupported("event tables hold no free text")
_OTHER_CDM = Unsupported("CDM 5.3 and 5.4 lack the column or table that it reads")
_IGNORED = Unsupported("Circe's SQL ignores it; remove it to get Circe's result")

DEMOGRAPHIC_ATTRIBUTES: Attributes = {
    "Age": _AGE_AT_START,
    **_GENDER,
    **_declare_concepts(Race="race_concept", Ethnicity="ethnicity_concept"),
    **_declare_dates("Occurrence"),
}
DOMAINS = {
    "ConditionEra": Domain(
        "condition_era",
        _declare_selectors(),
        _ERA | _declare_integers(OccurrenceCount="e.occurrence_count"),
    ),
    "ConditionOccurrence": Domain(
        "condition_occurrence",
        _declare_selectors("ConditionSourceConcept"),
        _declare_record("ConditionType")
        | _declare_dates("Occurrence")
        | _ENCOUNTER
        | _declare_concepts(ConditionStatus="e.status")
        | {"StopReason": _FREE_TEXT},
    ),
    "Death": Domain(
        "death",
        _declare_selectors("DeathSourceConcept"),
        _declare_record("DeathType"),
        options=("DateAdjustment",),
    ),
    "DeviceExposure": Domain(
        "device_exposure",
        _declare_selectors("DeviceSourceConcept"),
        _declare_record("DeviceType")
        | _declare_dates("Occurrence")
        | _ENCOUNTER
        | _declare_integers(Quantity="e.quantity")
        | {"UniqueDeviceId": _FREE_TEXT},
    ),
    "DoseEra": Domain(
        "dose_era",
        _declare_selectors(),
        _ERA | _declare_concepts(Unit="e.unit") | _declare_decimals(DoseValue="e.value"),
    ),
    "DrugEra": Domain(
        "drug_era",
        _declare_selectors(),
        _ERA | _declare_integers(OccurrenceCount="e.occurrence_count", GapDays="e.gap_days"),
    ),
    "DrugExposure": Domain(
        "drug_exposure",
        _declare_selectors("DrugSourceConcept"),
        _declare_record("DrugType")
        | {"OccurrenceEndDate": Unsupported("Circe's SQL tests the start date instead")}
        | _ENCOUNTER
        | _declare_concepts(RouteConcept="e.route")
        | _declare_integers(Refills="e.refills", DaysSupply="e.days_supply")
        | _declare_decimals(Quantity="e.quantity")
        | {"StopReason": _FREE_TEXT, "LotNumber": _FREE_TEXT, "EffectiveDrugDose": _OTHER_CDM}
        | {"DoseUnit": _OTHER_CDM, "DoseUnitCS": _OTHER_CDM},
    ),
    "Measurement": Domain(
        "measurement",
        _declare_selectors("MeasurementSourceConcept"),
        _declare_record("MeasurementType")
        | _ENCOUNTER
        | _RESULT
        | _declare_concepts(Operator="e.operator")
        | _declare_decimals(RangeLow="e.range_low", RangeHigh="e.range_high")
        | {"RangeLowRatio": RatioTest("e.range_low"), "RangeHighRatio": RatioTest("e.range_high")}
        | {"Abnormal": AbnormalTest()},
    ),
    "Observation": Domain(
        "observation",
        _declare_selectors("ObservationSourceConcept"),
        _declare_record("ObservationType")
        | _ENCOUNTER
        | _RESULT
        | _declare_concepts(Qualifier="e.qualifier")
        | {"ValueAsString": _FREE_TEXT},
    ),
    "ObservationPeriod": Domain(
        "observation_period",
        {},
        _declare_interval("Period") | _declare_concepts(PeriodType="e.type"),
        _PERIOD_OPTIONS,
        concept_column="type",
    ),
    "PayerPlanPeriod": Domain(
        "payer_plan_period",
        {},
        _declare_interval("Period")
        | _GENDER
        | {
            column.title().replace("_", "") + "Concept": ConceptSetTest(f"e.{column}")
            for column in PLAN_COLUMNS
        },
        _PERIOD_OPTIONS,
        concept_column="payer",
    ),
    "ProcedureOccurrence": Domain(
        "procedure_occurrence",
        _declare_selectors("ProcedureSourceConcept"),
        _declare_record("ProcedureType")
        | _ENCOUNTER
        | _declare_concepts(Modifier="e.modifier")
        | _declare_integers(Quantity="e.quantity"),
    ),
    "Specimen": Domain(
        "specimen",
        _declare_selectors(),
        _declare_record("SpecimenType")
        | _declare_concepts(AnatomicSite="e.anatomic_site", DiseaseStatus="e.disease_status")
        | _declare_concepts(Unit="e.unit")
        | _declare_decimals(Quantity="e.quantity")
        | {"SourceId": _FREE_TEXT, "SpecimenSourceConcept": _IGNORED, "DateAdjustment": _IGNORED},
        options=("First",),
    ),
    "VisitDetail": Domain(
        "visit_detail",
        _declare_selectors("VisitDetailSourceConcept"),
        {
            **_declare_dates("VisitDetail"),
            "VisitDetailLength": _LENGTH,
            "VisitDetailTypeCS": SelectionTest("e.type"),
            "Age": _AGE_AT_END,  # As in Circe, and unlike every other domain.
            "GenderCS": _GENDER["GenderCS"],
            "ProviderSpecialtyCS": _ENCOUNTER["ProviderSpecialtyCS"],
            "PlaceOfServiceCS": SelectionTest("e.place_of_service"),
            "PlaceOfServiceLocation": _OTHER_CDM,
        },
    ),
    "VisitOccurrence": Domain(
        "visit_occurrence",
        _declare_selectors("VisitSourceConcept"),
        _declare_record("VisitType")
        | _declare_dates("Occurrence")
        | _declare_concepts(ProviderSpecialty="e.specialty", PlaceOfService="e.place_of_service")
        | {"VisitLength": _LENGTH, "PlaceOfServiceLocation": _OTHER_CDM},
    ),
}
