"""Recognising identifiers: one is the key, and a draft declares none of the others."""

import re
from collections import Counter
from collections.abc import Mapping

from stickystats.ingest.table import MIN_PUBLIC_COUNT
from stickystats.ingest.values.spelling import fold_name, has_digit, parse_date
from stickystats.store.options import LoadError

MAX_DISTINCT_AGES = 150

_SUFFIX = "id|identifier|key|nbr|no|nr|num|number|guid|uuid|ref|sk"
_PERSON = "patient|pat|pt|person|subject|subj|usubj|member|bene|participant|individual|client"
# The expressions match a name in lower case, with `_` between its words.
_PERSON_IDENTIFIER = re.compile(
    rf"(\w+_)?(({_PERSON}|nhs|medical_record)_?({_SUFFIX}|code)|(mrn|empi|ssn)(_?({_SUFFIX}))?)"
    r"|patient|person|subject|participant|seqn|pid|uniquepid"
)
_PERSON_TABLE = re.compile(rf"({_PERSON}|demographic)s?|people")
_ROW_IDENTIFIER = re.compile(r"((record|study)_?)?id|guid|uuid")
_OTHER_IDENTIFIER = re.compile(rf"(\w+_)?({_SUFFIX}|csn|npi|account|accession)")
_CONTACT_DETAIL = re.compile(
    rf"(({_PERSON}|first|last|middle|full|given|family|maiden|sur|fore|f|l)_?)*name"
    r"|(\w+_)?(e_?mail|(tele)?phone|address|street|passport)(_\w+|\d+)?"
)
_LONG_CODE = re.compile(r"[A-Za-z#-]*\d{5,}(\.0)?")


def is_repeated(counts: Counter[str]) -> bool:
    return any(count > 1 for text, count in counts.items() if text)


def find_person_columns(counts_by_name: Mapping[str, Counter[str]]) -> list[str]:
    return [
        name
        for name, counts in counts_by_name.items()
        if _matches_name(_PERSON_IDENTIFIER, name)
        and (any(map(has_digit, counts)) or not is_repeated(counts))
    ]


def is_person_table(table_name: str) -> bool:
    return _matches_name(_PERSON_TABLE, table_name)


def is_key_column(name: str, counts: Counter[str]) -> bool:
    """Return whether the column `name` identifies a person or a row."""
    is_named = _matches_name(_PERSON_IDENTIFIER, name) or _matches_name(_ROW_IDENTIFIER, name)
    return is_named and any(map(has_digit, counts))


def is_identifier_name(name: str) -> bool:
    return _matches_name(_OTHER_IDENTIFIER, name) or _matches_name(_ROW_IDENTIFIER, name)


def is_identifier(name: str, counts: Counter[str]) -> bool:
    """Return whether a column's name or values suggest that it identifies persons or events."""
    if _matches_name(_PERSON_IDENTIFIER, name) or _matches_name(_CONTACT_DETAIL, name):
        return True
    values = Counter({text: count for text, count in counts.items() if text})
    rare_count = sum(count for count in values.values() if count < MIN_PUBLIC_COUNT)
    if is_identifier_name(name):
        # `admission_type_id` has a few values, each in many rows.
        return 2 * rare_count > values.total() or len(values) ** 2 > values.total()
    if all(map(parse_date, values)):
        return False
    if len(values) == values.total() > MAX_DISTINCT_AGES and all(map(str.isdigit, values)):
        return True  # No measurement differs in every row.
    long_code_count = sum(count for text, count in values.items() if _LONG_CODE.fullmatch(text))
    return 2 * min(rare_count, long_code_count) > values.total()


def choose_key(counts_by_name: Mapping[str, Counter[str]], key: str | None) -> str:
    """Return the column named `key`, or else the only plausible one. Raises LoadError."""
    if key is not None:
        for name in counts_by_name:
            if fold_name(name) == fold_name(key):
                return name
        raise LoadError(f"--key {key!r} is not one of the columns: {', '.join(counts_by_name)}")
    identifiers = [name for name, counts in counts_by_name.items() if is_identifier(name, counts)]
    candidates = rivals = find_person_columns(counts_by_name)
    if not candidates:
        candidates = [name for name in counts_by_name if _matches_name(_ROW_IDENTIFIER, name)]
        rivals = identifiers
    # Beside a repeated identifier, a unique one may number events.
    repeated = [name for name in rivals if is_repeated(counts_by_name[name])]
    if candidates and (not repeated or repeated == candidates[:1] == candidates):
        return candidates[0]
    descriptions = [
        f"{it} ({'repeated' if is_repeated(counts_by_name[it]) else 'unique'})"
        for it in identifiers
    ]
    raise LoadError(
        "it is not certain which column identifies a person; pass --key COLUMN, and if a person "
        "has several rows, group them with --sql. Columns that look like identifiers: "
        f"{', '.join(descriptions) or 'none; does the file have a header?'}"
    )


def _matches_name(expression: re.Pattern[str], name: str) -> bool:
    return bool(expression.fullmatch(fold_name(re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name))))
