"""Refusing a `strptime` whose formats misread a value of its column."""

import re

from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.origins import format_argument, get_input_columns, is_computed
from stickystats.store.ingest.sql.text_uses import TextUse
from stickystats.store.options import LoadError

_MAX_TWO_DIGIT_YEAR = 2039  # `%y` yields years up to 2068, which are more likely years of birth.


def check_time_formats(facts: InputFacts, use: TextUse) -> None:
    """Raise LoadError if `use.time_formats` give a value a doubtful year, two dates, or none."""
    formats = list(map(format_argument, use.time_formats))
    result = f"try_strptime(value, [{', '.join(formats)}])"
    readings = ", ".join(f"try_strptime(value, {it})::DATE" for it in formats)
    conditions = {
        "reads {} with a doubtful century": (
            f"year({result}) NOT BETWEEN 100 AND {_MAX_TWO_DIGIT_YEAR} "
            f"AND NOT contains(value, lpad(least(year({result}), 9999)::VARCHAR, 4, '0'))"
        ),
    }
    if len(formats) > 1 and use.function != "CASE":
        conditions["has formats that read {} as different dates"] = (
            f"list_unique(list_filter([{readings}], lambda day: year(day) >= 100)) > 1"
        )
    if use.function == "try_strptime":
        date_formats = (re.sub(r"[ T:]%-?[HI].*", "", it) for it in use.time_formats)
        conditions["returns NULL for the date {}"] = (
            rf"{result} IS NULL AND try_strptime(regexp_replace(value, '[ T:]\d\d?:.*', ''), "
            f"[{', '.join(map(format_argument, date_formats))}]) IS NOT NULL"
        )
    for column in () if is_computed(use.origins) else get_input_columns(use.origins):
        for problem, condition in conditions.items():
            if row := facts.query_texts(f"FROM texts WHERE {condition}", [column]):
                raise LoadError(
                    f"column {column.name!r} of {column.view}: strptime "
                    f"{problem.format(repr(row[0]))}; correct its formats, or use "
                    f"parse_date({column.name}, EARLIEST, LATEST), or as_text({column.name}) if "
                    "that reading is intended"
                )
