"""The schema that imported definitions read, and each column's source in the OMOP CDM 5.3 or 5.4.

Results equal Circe's only if a load applies these rules:

- A missing end is the start plus `days_supply`, if the event has that, or else plus one day.
  An observation period has no default end.
- A missing `code` is concept 0.
- `visit` is the rank of `visit_occurrence_id` among the person's own. Every table has the column,
  so that a union keeps it, and it is null where it has no source.
- The source `TABLE.FIELD` is that field in the row of TABLE that the event's `TABLE_id` names. A
  visit must also belong to the event's person.
"""

from datetime import date
from typing import Any, NamedTuple

import msgspec

from stickystats.query.schema.model import Schema, decode_schema


class CdmTable(NamedTuple):
    sources: dict[str, str]  # By column.
    domain: str | None = None  # Of the column `code`.


def _map_dates(prefix: str) -> dict[str, str]:
    return {"start": f"{prefix}_start_date", "end": f"{prefix}_end_date"}


def _map_concepts(*columns: str, **prefixes: str) -> dict[str, str]:
    prefixes = {column: column for column in columns} | prefixes
    return {column: f"{prefix}_concept_id" for column, prefix in prefixes.items()}


def _map_numbers(*columns: str, **fields: str) -> dict[str, str]:
    return {column: column for column in columns} | fields


def _map_record(prefix: str) -> dict[str, str]:
    return {"visit": "visit_occurrence_id"} | _map_concepts(
        code=prefix,
        source_code=f"{prefix}_source",
        type=f"{prefix}_type",
        specialty="provider.specialty",
    )


def _map_clinical_event(prefix: str) -> dict[str, str]:
    return _map_record(prefix) | _map_concepts(visit_code="visit_occurrence.visit")


def _map_visit(prefix: str) -> dict[str, str]:
    care_site = _map_concepts(place_of_service="care_site.place_of_service")
    return _map_dates(prefix) | _map_record(prefix) | care_site


PERIOD_TABLE = "observation_period"
PROCEDURE_END_FIELD = "procedure_end_date"  # The CDM 5.3 lacks it.
PLAN_COLUMNS = tuple(
    name + suffix
    for name in ("payer", "plan", "sponsor", "stop_reason")
    for suffix in ("", "_source")
)
PERSON_SOURCES = {"birth_year": "year_of_birth"} | _map_concepts(
    gender_concept="gender", race_concept="race", ethnicity_concept="ethnicity"
)
CDM_TABLES = {
    "condition_era": CdmTable(
        _map_dates("condition_era")
        | _map_concepts(code="condition")
        | _map_numbers(occurrence_count="condition_occurrence_count"),
        "Condition",
    ),
    "condition_occurrence": CdmTable(
        _map_dates("condition")
        | _map_clinical_event("condition")
        | _map_concepts(status="condition_status"),
        "Condition",
    ),
    "death": CdmTable(
        {"start": "death_date"}
        | _map_concepts(code="cause", source_code="cause_source", type="death_type")
    ),
    "device_exposure": CdmTable(
        _map_dates("device_exposure") | _map_clinical_event("device") | _map_numbers("quantity"),
        "Device",
    ),
    "dose_era": CdmTable(
        _map_dates("dose_era")
        | _map_concepts("unit", code="drug")
        | _map_numbers(value="dose_value"),
        "Drug",
    ),
    "drug_era": CdmTable(
        _map_dates("drug_era")
        | _map_concepts(code="drug")
        | _map_numbers("gap_days", occurrence_count="drug_exposure_count"),
        "Drug",
    ),
    "drug_exposure": CdmTable(
        _map_dates("drug_exposure")
        | _map_clinical_event("drug")
        | _map_concepts("route")
        | _map_numbers("days_supply", "quantity", "refills"),
        "Drug",
    ),
    "measurement": CdmTable(
        {"start": "measurement_date"}
        | _map_clinical_event("measurement")
        | _map_concepts("operator", "unit", value_code="value_as")
        | _map_numbers("range_low", "range_high", value="value_as_number"),
        "Measurement",
    ),
    # The CDM stores the concepts of every domain without a table of its own here.
    "observation": CdmTable(
        {"start": "observation_date"}
        | _map_clinical_event("observation")
        | _map_concepts("qualifier", "unit", value_code="value_as")
        | _map_numbers(value="value_as_number")
    ),
    PERIOD_TABLE: CdmTable(_map_dates("observation_period") | _map_concepts(type="period_type")),
    "payer_plan_period": CdmTable(_map_dates("payer_plan_period") | _map_concepts(*PLAN_COLUMNS)),
    "procedure_occurrence": CdmTable(
        {"start": "procedure_date", "end": PROCEDURE_END_FIELD}
        | _map_clinical_event("procedure")
        | _map_concepts("modifier")
        | _map_numbers("quantity"),
        "Procedure",
    ),
    "specimen": CdmTable(
        {"start": "specimen_date"}
        | _map_concepts(code="specimen", type="specimen_type")
        | _map_concepts("anatomic_site", "disease_status", "unit")
        | _map_numbers("quantity"),
        "Specimen",
    ),
    "visit_detail": CdmTable(_map_visit("visit_detail"), "Visit"),
    "visit_occurrence": CdmTable(_map_visit("visit"), "Visit"),
}

DECIMAL_PLACES = 4  # Circe rounds every decimal threshold to these.
MIN_DATE, MAX_DATE = date(1921, 1, 1), date(2099, 12, 31)  # A day's index fits 16 bits.
MIN_BIRTH_DATE = date(1850, 1, 1)

_DATE = {"type": "date", "min": MIN_DATE, "max": MAX_DATE}
_CODE = {"type": "code", "system": "omop"}
_NUMBER = {"min": -(10**8), "max": 10**8, "nullable": True}
_DECLARATIONS: dict[str, dict[str, Any]] = {
    "start": _DATE,
    "end": _DATE,
    "code": _CODE,
    "visit": {"type": "integer", "min": 0, "max": 2**20 - 1, "nullable": True},
    **{
        name: {"type": "integer", **_NUMBER}
        for name in ("days_supply", "gap_days", "occurrence_count", "refills")
    },
    **{
        name: {"type": "decimal", "scale": DECIMAL_PLACES, **_NUMBER}
        for name in ("quantity", "range_high", "range_low", "value")
    },
}


def build_omop_document() -> dict[str, Any]:
    """Return the schema with the structure of its TOML file."""
    columns: dict[str, Any] = {name: _CODE | {"type": "codes"} for name in PERSON_SOURCES}
    columns["birth_year"] = {"type": "integer", "min": MIN_BIRTH_DATE.year, "max": MAX_DATE.year}
    tables = {name: _declare_table(table) for name, table in CDM_TABLES.items()}
    for name in ("start", "end"):  # A period can start at birth, and a load omits none.
        tables[PERIOD_TABLE][name]["min"] = MIN_BIRTH_DATE
    return {
        "dataset": "omop",
        "key": "person_id",
        "observation_periods": PERIOD_TABLE,
        "columns": columns,
        "events": tables,
    }


def build_omop_schema() -> Schema:
    return decode_schema(msgspec.json.encode(build_omop_document()))


def _declare_table(table: CdmTable) -> dict[str, Any]:
    declarations = {
        name: dict(_DECLARATIONS.get(name, {**_CODE, "nullable": True}))
        for name in ("start", "end", *table.sources, "visit")
    }
    if table.domain:
        declarations["code"]["domain"] = table.domain
    return declarations
