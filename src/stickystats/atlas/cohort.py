"""Imports a definition: entry events, inclusion rules, end dates, and then the cohort's eras."""

import json
from collections import Counter
from collections.abc import Mapping
from functools import partial
from itertools import chain
from typing import Any

from stickystats.atlas import model
from stickystats.atlas.code_sets import CodeSetCollector
from stickystats.atlas.criteria import (
    CriteriaTranslator,
    format_period,
    reads_index_end,
    select_events,
    shift_date,
    translate_items,
)
from stickystats.atlas.omop import MAX_DATE, MIN_DATE
from stickystats.query.errors import InvalidRequest, TooLarge, call_at, prefix_error, quote_input

# Authors write "forever" as 99999 days or more. Beyond this, no offset changes the result.
_MAX_DAYS = 2 * (MAX_DATE - MIN_DATE).days


def import_cohort(definition: bytes | str | Mapping[str, Any]) -> dict[str, Any]:
    """Return a request's `code_sets` and `define` for ATLAS JSON, as text or decoded.

    `cohort` is defined as the person's eras, on the schema of `omop`. Raises InvalidRequest, which
    names any unknown or unsupported field.
    """
    try:
        value = decode_json(definition) if isinstance(definition, bytes | str) else definition
        if isinstance(value, Mapping) and "expression" in value:
            raise InvalidRequest(
                "it is a WebAPI response; use only its field `expression`, or the JSON of ATLAS's "
                "Export tab"
            )
        cohort = model.convert_json(value, model.Cohort)
        translator = CriteriaTranslator(CodeSetCollector(cohort.concept_sets))
        entries = _define_entries(cohort, translator)
        episodes = translator.add_definition("episodes", _set_ends(entries, cohort, translator))
        eras = f"eras({episodes}, {cohort.collapse_settings.era_pad})"
        eras = call_at("CensorWindow", partial(_trim_eras, eras), cohort.censor_window)
    except InvalidRequest as error:
        raise prefix_error("cannot import the ATLAS definition", error) from None
    except RecursionError:
        raise TooLarge("cannot import the ATLAS definition: it is nested too deeply") from None
    translator.add_definition("cohort", eras)
    return {"code_sets": translator.sets.code_sets, "define": translator.definitions}


def decode_json(text: bytes | str) -> object:
    try:
        return json.loads(text, object_pairs_hook=_build_object)
    except ValueError as error:
        raise InvalidRequest(f"invalid JSON: {error}") from None
    except RecursionError:
        raise TooLarge("the JSON is nested too deeply") from None


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(fields := dict(pairs)) < len(pairs):
        ((name, _),) = Counter([name for name, _ in pairs]).most_common(1)
        raise ValueError(f"an object repeats the field {quote_input(name)}")
    return fields


def _define_entries(cohort: model.Cohort, translator: CriteriaTranslator) -> str:
    groups = [rule.expression for rule in cohort.inclusion_rules]
    offset = cohort.end_strategy.date_offset if cohort.end_strategy else None
    reads_end = any(map(reads_index_end, [cohort.additional_criteria, *groups])) or (
        offset is not None and offset.date_field != "StartDate"
    )
    select_primary = partial(_select_primary, translator, reads_end)
    text = call_at("PrimaryCriteria", select_primary, cohort.primary_criteria)
    events = translator.add_definition("primary_events", text)
    # Without AdditionalCriteria, Circe ignores QualifiedLimit. An empty group counts as present.
    if group := cohort.additional_criteria:
        condition = call_at("AdditionalCriteria", translator.translate_group, group)
        text = _limit_events(select_events(events, [condition]), cohort.qualified_limit)
        events = translator.add_definition("qualified_events", text)
    conditions = translate_items("InclusionRules", translator.translate_group, groups)
    for number, condition in enumerate(conditions, start=1):
        events = translator.add_definition(
            f"after_rule{number}", select_events(events, [condition])
        )
    return translator.add_definition("entries", _limit_events(events, cohort.expression_limit))


def _select_primary(
    translator: CriteriaTranslator, reads_end: bool, primary: model.PrimaryCriteria
) -> str:
    define_criterion = partial(translator.define_criterion, reads_end=reads_end)
    names = translate_items("CriteriaList", define_criterion, primary.criteria_list)
    if all(entry_sets := list(map(translator.list_selecting_sets, primary.criteria_list))):
        for name in chain.from_iterable(entry_sets):  # Without a known one, the cohort is empty.
            translator.sets.code_sets[name]["allow_unknown"] = "some"
    limit, window = primary.primary_criteria_limit, primary.observation_window
    if limit.type != "All" and len(set(map(_has_user_defined_start, primary.criteria_list))) > 1:
        raise InvalidRequest(
            f"PrimaryCriteriaLimit {limit.type} is not supported where only some criteria have a "
            "UserDefinedPeriod with a StartDate, since Circe orders those by the period's own start"
        )
    earliest = shift_date("e.period_start", window.prior_days)
    latest = shift_date("e.period_end", -window.post_days)
    events = f"union({', '.join(names)})" if names[1:] else names[0]
    return _limit_events(f"{events} e WHERE e.start BETWEEN {earliest} AND {latest}", limit)


def _has_user_defined_start(criterion: model.Criterion) -> bool:
    (fields,) = criterion.values()
    return (fields.get("UserDefinedPeriod") or {}).get("StartDate") is not None


def _limit_events(events: str, limit: model.Limit) -> str:
    return events if limit.type == "All" else f"{limit.type.lower()}({events})"


def _set_ends(entries: str, cohort: model.Cohort, translator: CriteriaTranslator) -> str:
    """An entry ends at its earliest candidate that is not before its start, or else is dropped."""
    strategy = cohort.end_strategy or model.EndStrategy()
    censoring = cohort.censoring_criteria or ()
    candidates = [
        f"first({name} x WHERE x.start BETWEEN e.start AND e.period_end).start"
        for name in translate_items("CensoringCriteria", translator.define_criterion, censoring)
    ]
    if strategy.custom_era:
        eras = call_at("EndStrategy", partial(_define_drug_eras, translator), strategy.custom_era)
        candidates.append(f"first({eras} x WHERE e.start BETWEEN x.start AND x.end).end")
    conditions = []
    if offset := strategy.date_offset:
        is_from_start = offset.date_field == "StartDate"
        date = shift_date("e.start" if is_from_start else "e.end", min(offset.offset, _MAX_DAYS))
        if not is_from_start or offset.offset < 0:
            conditions.append(f"{date} >= e.start")
        if conditions and candidates:
            candidates.append(f"if({conditions[0]}, least(e.period_end, {date}), NULL)")
            ended = select_events(entries, [], end=f"least({', '.join(candidates)})")
            return select_events(ended, ["e.end IS NOT NULL"])
        candidates.append(date)
    end = f"least(e.period_end, {', '.join(candidates)})" if candidates else "e.period_end"
    return select_events(entries, conditions, end=end)


def _define_drug_eras(translator: CriteriaTranslator, era: model.CustomEra) -> str:
    name = translator.sets.add_concept_set(era.drug_codeset_id)
    date = "e.end" if era.days_supply_override is None else "e.start"
    end = shift_date(date, min(era.offset + (era.days_supply_override or 0), _MAX_DAYS))
    condition = f"has_code(e.code, {name}) OR has_code(e.source_code, {name})"
    exposures = select_events("drug_exposure", [condition], end=end)
    return translator.add_definition("exposure_eras", f"eras({exposures}, {era.gap_days})")


def _trim_eras(eras: str, window: model.Period | None) -> str:
    start, end = format_period(window)
    if not (start or end):
        return eras
    trimmed = select_events(
        eras, [], start and f"greatest(e.start, {start})", end and f"least(e.end, {end})"
    )
    return select_events(trimmed, ["e.start <= e.end"])
