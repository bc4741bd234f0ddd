"""Translates the part of a design that decides who is in the cohort, and from which date."""

from collections.abc import Sequence
from functools import partial
from typing import Any, NamedTuple

from stickystats.atlas import model as atlas_model
from stickystats.atlas.cohort import import_cohort
from stickystats.atlas.omop import CDM_TABLES
from stickystats.cohorts import model
from stickystats.cohorts.criteria import (
    ENTRY_ALIAS,
    Clause,
    CriterionTranslator,
    EntryRecords,
    format_count,
    join_alternatives,
)
from stickystats.query.errors import InvalidRequest, call_at, quote_input
from stickystats.query.events.compiler import COHORT_NAME as COHORT_NAME
from stickystats.query.schema.model import Column, Schema

COHORT_FILTER = f"exists({COHORT_NAME})"
OPEN_END = "DATE '9999-12-31'"

_DATE_RECORDS = EntryRecords((Column("start", "date"),))


class Membership(NamedTuple):
    code_sets: dict[str, Any]
    define: dict[str, str]  # It has COHORT_NAME.
    sentences: list[str]
    # Per attrition step: the events that remain after it. Each implies the previous one.
    steps: list[Clause]
    entry_records: EntryRecords
    exit_text: str | None  # What the end of a cohort's event means. None if it has no end.
    # The first of these events is the entry record. Unlike the cohort's, it keeps its own `end`.
    entry_events: str = COHORT_NAME


def format_default_end(schema: Schema) -> str:
    """Return the alias and the clause that follow events for as long as `schema` allows."""
    end = f"{ENTRY_ALIAS}.period_end" if schema.observation_periods else OPEN_END
    return f"{ENTRY_ALIAS} UNTIL {end}"


def translate_membership(design: model.Design, translator: CriterionTranslator) -> Membership:
    if design.entry:
        return _translate_entry(design.entry, design.groups, translator)
    if design.definitions:
        return _read_definitions(design.definitions, translator)
    if not any(map(translator.schema.find_table, CDM_TABLES)):
        raise InvalidRequest(
            f"an ATLAS cohort needs a dataset with the OMOP schema, which "
            f"{translator.schema.dataset!r} does not have"
        )
    return _import_atlas(design.atlas or {})


def _translate_entry(
    entry: model.Entry, groups: Sequence[model.Group], translator: CriterionTranslator
) -> Membership:
    events, conditions, text = call_at("entry", translator.translate_selection, entry)
    events += f" x WHERE {' AND '.join(conditions)}" if conditions else ""
    has_periods = translator.schema.observation_periods is not None
    columns = translator.get_table(entry.table).columns
    rules = []
    if has_periods:
        days = entry.prior_days
        rule = f"have at least {format_count(days, 'day')} of observation before entry"
        rule = rule if days else "are under observation at entry"
        expression = f"{ENTRY_ALIAS}.start - {ENTRY_ALIAS}.period_start >= {days}"
        rules.append(Clause(expression, f"Keep only those who {rule}"))
    elif entry.prior_days:
        raise InvalidRequest("entry: `prior_days` needs a dataset with observation periods")
    selection = f"({events})"
    # With "any", the steps test each record in turn, so they have no tie to resolve.
    records = EntryRecords(columns, selection if entry.occurrence == "first" else None)
    translate_group = partial(_translate_group, translator, records)
    rules += [call_at(f"groups[{i}]", translate_group, group) for i, group in enumerate(groups)]

    if is_first := entry.occurrence == "first" or not rules:
        events, opening = f"first({events})", f"Patients enter at their first record {text}."
    else:
        opening = f"Patients enter at their earliest record {text} that passes every step below."
    define = {alias: text for text, alias in translator.patient_aliases.items()}
    define["cohort_step0"] = events
    steps = [Clause("cohort_step0", f"Patients with a record {text}")]
    for index, rule_clause in enumerate(rules, start=1):
        name = f"cohort_step{index}"
        define[name] = f"{steps[-1].expression} {ENTRY_ALIAS} WHERE {rule_clause.expression}"
        steps.append(Clause(name, rule_clause.text))
    # The text form has only `define`, so the end of follow-up must be the event's end.
    last_step = steps[-1].expression
    define[COHORT_NAME] = f"first({last_step}) {format_default_end(translator.schema)}"
    sentences = [opening, *[f"{rule_clause.text}." for rule_clause in rules]]
    exit_text = "the end of observation" if has_periods else None
    code_sets = dict(translator.code_sets)
    records = EntryRecords(columns, selection if is_first else last_step)
    return Membership(code_sets, define, sentences, steps, records, exit_text, last_step)


def _translate_group(
    translator: CriterionTranslator, records: EntryRecords, group: model.Group
) -> Clause:
    translate_criterion = partial(translator.translate_criterion, ENTRY_ALIAS, records)
    clauses = [
        call_at(f"criteria[{index}]", translate_criterion, criterion)
        for index, criterion in enumerate(group.criteria)
    ]
    conjunction = "or" if group.match == "any" else "and"
    expression = f" {conjunction.upper()} ".join(clause.expression for clause in clauses)
    text = f"; {conjunction} ".join(clause.text for clause in clauses)
    columns_by_type = {
        model.PatientCriterion: translator.schema.columns,
        model.EntryCriterion: records.columns,
    }
    birth_column = translator.birth_column
    if any(
        bool(birth_column and birth_column.nullable)
        if isinstance(criterion, model.AgeCriterion)
        else isinstance(criterion, model.ColumnFilter)
        and any(
            column.nullable and column.name == criterion.column
            for column in columns_by_type[type(criterion)]
        )
        for criterion in group.criteria
    ):
        text += (
            f" (a missing value does not {'qualify' if group.action == 'include' else 'exclude'})"
        )
    if group.action == "include":
        return Clause(expression, f"Keep only those who have {text}")
    return Clause(f"({expression}) IS NOT TRUE", f"Exclude those who have {text}")


def _read_definitions(
    definitions: model.Definitions, translator: CriterionTranslator
) -> Membership:
    if COHORT_NAME not in definitions.define:
        raise InvalidRequest(f"definitions: `define` must have {COHORT_NAME!r}, as events")
    sentence = "Patients enter at their first event of “cohort”, which the text form defines."
    steps = [Clause(COHORT_NAME, "Patients in the cohort")]
    is_open = definitions.define[COHORT_NAME].rstrip().endswith(f"UNTIL {OPEN_END}")
    exit_text = None if is_open else "cohort exit"
    membership = Membership(
        definitions.code_sets, definitions.define, [sentence], steps, _DATE_RECORDS, exit_text
    )
    if (record := definitions.entry_record) is None:
        return membership
    if record.events not in definitions.define:
        raise InvalidRequest(
            f"definitions: `define` must have {quote_input(record.events)}, for `entry_record`"
        )
    columns = call_at("definitions", translator.get_table, record.table).columns
    records = EntryRecords(columns, record.events)
    return membership._replace(entry_records=records, entry_events=record.events)


def _import_atlas(definition: dict[str, Any]) -> Membership:
    imported = import_cohort(definition)
    cohort = atlas_model.convert_json(definition, atlas_model.Cohort)
    set_names = {item.id: item.name or f"concept set {item.id}" for item in cohort.concept_sets}
    sources = [
        f"“{set_names[fields['CodesetId']]}” in {domain}"
        if fields.get("CodesetId") is not None
        else domain
        for criterion in cohort.primary_criteria.criteria_list
        for domain, fields in criterion.items()
    ]
    text = f"an entry event of the ATLAS definition: {join_alternatives([*dict.fromkeys(sources)])}"
    steps = [Clause("primary_events", f"Patients with {text}")]
    if cohort.additional_criteria:
        steps.append(Clause("qualified_events", "Apply the definition's additional criteria"))
    steps += [
        Clause(f"after_rule{number}", f"Apply inclusion rule {number}, “{rule.name or 'unnamed'}”")
        for number, rule in enumerate(cohort.inclusion_rules, start=1)
    ]
    sentences = [
        f"Patients enter at {text}.",
        *[f"{step.text}." for step in steps[1:]],
        "These are the file's own names. The text form has its windows, limits and exit rules.",
    ]
    if cohort.end_strategy or cohort.censor_window:
        steps.append(Clause(COHORT_NAME, "Apply the definition's exit rules and censor window"))
    return Membership(
        imported["code_sets"], imported["define"], sentences, steps, _DATE_RECORDS, "cohort exit"
    )
