"""The cases in which text is ordered as its values are. Any other ordering is refused."""

import re
from collections import defaultdict

from stickystats.store.ingest import spelling
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.origins import Computed, InputColumn, Origins, is_computed
from stickystats.store.ingest.sql.text_formats import (
    CALENDAR_TEXT,
    ISO_DATE,
    ISO_TIME,
    MONTH_NAME,
    YEAR_AND_PERIOD,
    get_shape,
)
from stickystats.store.ingest.sql.text_uses import TextUse

_ISO_MONTH = re.compile(r"\d{4}(-\d\d)?")
_ISO_PERIOD = re.compile(r"\d{4}(-\d\d){0,2}")
_TIMESTAMP_PART = re.compile(r"[ TZ]|(00)?(:00)+Z?")
_CODE_OR_WORD = re.compile(r"[A-Za-z](\d\d[\w.]*|\D*)")
# The categories of ICD-10-CM that have a second letter.
_LETTERED_CATEGORY = r"(C[47]A|C7B|D3A|I[15]A|J4A|M1A|O9A|QA\d|Z3A)"
# These start with a letter as a name does: `USD 1,200`, `EUR -5`, and months such as `Okt 23`.
_AMOUNT_OR_MONTH = (
    r"^(\pL+[ \p{Sc}]+|[A-Z]{3})\d{1,3}[,' ]\d{3}\b"
    r"|^([A-Z]{3} |\pL+ ?\p{Sc} ?)(-\d|\d{1,3}\.\d{3}\b)"
    r"|(?i)^(jän|januar|janv|janvier|ene|gen|februar|f[eé]vr?|février|mär|märz|mrz|mrt|mars|avr"
    r"|avril|abr|mai|mag|mei|juni|juin|giu|juli|juil|juillet|lug|août|ago|set|okt|oktober|ott|out"
    r"|dez|dezember|déc|dic)[-/., ]*\d\d(\d\d)?$"
)
# Returns a row unless every text with a digit is a hash, or is a name or code such as `5-FU` or
# `E11.9` whose numbers give the same order. `Visit 10` and `Visit 9` do not, and with a year, or
# with two numbers as in `W02-23`, a later part may be the more significant one. ICD-10-CM's `M1A`
# has no number to compare with that of `M10`, but only a subcategory shows that it is a code.
# If every text is one of 2 to 12 words before two digits, they may be months of any language.
_UNORDERED_NAME_QUERY = r"""
    WITH names AS (
        SELECT value, regexp_replace(value, '\d+', '0', 'g') AS template,
               regexp_replace(
                   regexp_replace(value, '(^|\D\.|[^.\d])(\d)',
                                  '\1' || repeat('0', 30) || '\2', 'g'),
                   '0*(\d{30})', '\1', 'g') AS padded,
               lower(regexp_extract(value, '^([\pL\pM]{3,})[-/., '']+\d\d$', 1)) AS word,
               CASE WHEN NOT regexp_full_match(value, '\pL\d[\dAB][\w.]{0,5}')
                   THEN regexp_extract(value, '^\D*([\d.]+)[^\d.]+\d', 1) END AS first_number
        FROM texts
        WHERE regexp_matches(value, '\d') AND NOT (
            regexp_full_match(value, '\{?[-\da-fA-F]{16,}\}?') AND regexp_matches(value, '\pL'))
    )
    SELECT value FROM names
    QUALIFY NOT regexp_matches(value, '^(\d+(,\d+)*-)?\pL')
        OR regexp_matches(value, $calendar_text)
        OR regexp_matches(value, $amount_or_month)
        OR min(word) OVER () <> '' AND (SELECT count(DISTINCT word) FROM names) BETWEEN 2 AND 12
        OR padded < lag(padded) OVER (ORDER BY value)
            AND NOT (bool_and(regexp_full_match(value, $icd_10_code)) OVER ()
                     AND bool_or(contains(value, '.')) OVER ())
        OR first_number <> min(first_number) OVER (PARTITION BY template)
        OR regexp_matches(value, '(\pL{3}|\W)(19|20)\d\d$')
            AND min(template) OVER () <> max(template) OVER ()
"""


def is_order_safe(
    facts: InputFacts, use: TextUse, columns: list[InputColumn], texts: set[str]
) -> bool:
    """`texts` has examples of every format of `columns`."""
    if len(texts) > 1 and all(re.fullmatch(MONTH_NAME, it, re.IGNORECASE) for it in texts):
        return False
    constants = {it for it in use.origins if isinstance(it, str) and spelling.has_digit(it)}
    if use.literals and all(map(_CODE_OR_WORD.fullmatch, use.literals)):
        # As in `code BETWEEN 'E10' AND 'E14'`. Beside V9 or V9A, V10 is no code.
        letters = "".join(it[0] for it in use.literals & constants)
        patterns = [
            rf"[{letters}]\d(\D|$)",
            *map(_format_other_spellings, use.literals & constants),
        ]
        pattern = f"^({'|'.join(patterns)})"
        inputs, subject = [it.remove_steps() for it in columns], "value"
        if letters and facts.has_match(inputs, "regexp_matches", rf"^{_LETTERED_CATEGORY}[.\d]"):
            subject = f"regexp_replace(value, '^{_LETTERED_CATEGORY}.*', '')"
        return not (letters and facts.has_match(columns, "regexp_matches", pattern, subject))
    if not use.is_comparison and (groups := _group_parts(facts, use, columns)):
        return all(
            is_order_safe(
                facts, TextUse("order", Origins(group)), group, _get_examples(facts, group)
            )
            for group in groups
        )
    if is_computed(use.origins):
        timestamps = concatenate_timestamps(facts, use, columns)
        if timestamps is None:
            return not any(map(spelling.has_digit, texts))
        texts = timestamps
    if all(text.lower() in spelling.BOOLEANS for text in texts | constants):
        values = [spelling.BOOLEANS[text.lower()] for text in sorted(texts | constants)]
        return values == sorted(values)
    periods = filter(_ISO_PERIOD.fullmatch, use.literals if use.has_period_start else ())
    # A prefix sorts before every text that starts with it.
    prefixes = {it for it in periods if len(it) < min(map(len, texts))}
    if prefixes and not all(get_shape(a).startswith(get_shape(b)) for a in texts for b in prefixes):
        return False
    return _has_one_sortable_format(
        facts, columns, texts, constants - prefixes
    ) or not facts.query_texts(
        _UNORDERED_NAME_QUERY,
        columns,
        texts | constants,
        amount_or_month=_AMOUNT_OR_MONTH,
        calendar_text=CALENDAR_TEXT.pattern,
        icd_10_code=rf"([A-Z]\d\d|{_LETTERED_CATEGORY})(\.\w{{1,4}})?",
    )


def _format_other_spellings(code: str) -> str:
    """Return an RE2 expression for the start of ICD codes with another case or use of the point."""
    patterns = [rf"{code[0].swapcase()}\d\d"]
    if re.match(r"[.\d]", code[3:]):
        patterns.append(code[:3] + (r"\d" if code[3] == "." else r"\."))
    return "|".join(patterns)


def _get_examples(facts: InputFacts, columns: list[InputColumn]) -> set[str]:
    """Leave out the separator of `day || ' '` and of `'T' || clock`."""
    texts = (text for column in columns for text in facts.get_examples(column))
    return {re.sub(r"^[ T](?=\d\d:)|(?<=-\d\d)[ T]$", "", text) for text in texts}


def _group_parts(
    facts: InputFacts, use: TextUse, columns: list[InputColumn]
) -> list[list[InputColumn]]:
    """Split the columns of `day || clock` or `(day, visit)` into dates, times and the others."""
    others = use.origins - {Computed.CONCATENATION, Computed.SORTED, *columns}
    if not all(isinstance(it, str) and _TIMESTAMP_PART.fullmatch(it) for it in others):
        return []
    groups = defaultdict(list)
    for column in columns:
        texts = _get_examples(facts, [column])
        groups[tuple(all(map(it.fullmatch, texts)) for it in (ISO_DATE, ISO_TIME))].append(column)
    return list(groups.values()) if len(groups) > 1 else []


def concatenate_timestamps(
    facts: InputFacts, use: TextUse, columns: list[InputColumn]
) -> set[str] | None:
    """Return examples of `day || ' ' || clock`, or None for any other computed text."""
    others = use.origins - {Computed.CONCATENATION, *columns, *use.literals}
    if not others <= {" ", "T"}:
        return None
    texts = {text for column in columns for text in facts.get_examples(column)}
    times = {it for it in texts if ISO_TIME.fullmatch(it.lstrip(" T"))}
    return {
        f"{day}{separator}{time}"
        for day in texts - times
        for separator in others or [""]
        for time in times
    } or None


def _has_one_sortable_format(
    facts: InputFacts, columns: list[InputColumn], texts: set[str], constants: set[str]
) -> bool:
    texts = texts | constants
    if len(columns) == 1 and not constants:
        texts = {re.sub(r"(:\d\d)\.\d+$", r"\1", text) for text in texts}
    if len(set(map(get_shape, texts))) > 1:
        return False
    if all(it.steps for it in columns) and all(map(_ISO_MONTH.fullmatch, texts)):
        texts = {text for it in columns for text in facts.get_examples(it.remove_steps())}
    formats = (ISO_DATE, ISO_TIME, YEAR_AND_PERIOD)
    return all(any(it.fullmatch(text) for it in formats) for text in texts)
