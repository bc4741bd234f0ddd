"""Refusing a query that treats numbers or dates as text: '9.5' > '10.2', and '7.0' <> '7'.

A use of text that has digits is accepted only if a rule here shows it to be safe. One value of a
column suffices for a refusal, since a filter may select exactly the rows like it.
"""

import re
from dataclasses import replace

from stickystats.store.ingest import spelling
from stickystats.store.ingest.conventions import get_unbounded_column
from stickystats.store.ingest.keys import BYTES_LITERAL
from stickystats.store.ingest.sql.facts import InputFacts
from stickystats.store.ingest.sql.inference import QueryInference
from stickystats.store.ingest.sql.origins import (
    NUMERIC_TYPE,
    Computed,
    InputColumn,
    Origins,
    apply_steps,
    format_argument,
    get_element_type,
    get_input_columns,
    is_computed,
)
from stickystats.store.ingest.sql.text_formats import (
    ISO_DATE,
    ISO_TIME,
    are_numbers_concatenated,
    choose_parse_function,
    find_two_date_formats,
    get_date_format,
    get_shape,
    has_dates,
    has_times,
    is_number_changed,
    is_short_range,
    label_date_fields,
)
from stickystats.store.ingest.sql.text_order import concatenate_timestamps, is_order_safe
from stickystats.store.ingest.sql.text_uses import TextUse
from stickystats.store.ingest.sql.time_formats import check_time_formats
from stickystats.store.options import DecimalSeparator, LoadError

_NON_FINITE = r"(?i)^\s*[-+]?(nan(\(.*)?|inf|infinity)\s*$"
# Beside H or 2, N and 0 need not be false. U and 9 are a flag's codes for unknown.
_OTHER_THAN_FLAG = r"(?i)^[a-eg-mo-sv-xz]$|[2-8]|[01]\d|\d[01]"
_PLAIN_NUMBER = re.compile(r"[+-]?\d*\.?(?P<fraction>\d*?)0*")
_INTEGER = re.compile(r"0|-?[1-9][0-9]*")
# Folds a value or a pattern: its case, a decimal comma, and for a pattern like ICD, the point.
_FOLDED_TEXT = r"""if(regexp_matches(pattern, '^%\pL\d\d\.?\d'), replace(lower({0}), '.', ''),
    regexp_replace(regexp_replace(lower({0}), '^(\d+),', '\1.'),
        '^([a-z\d]\d\d)(\d\w{{0,3}}%?)$',
        if(regexp_matches(pattern, '^\w\d\d[\d.]'), '\1.\2', '\1\2')))"""
# A value as it is, without the point of its ICD-like words, and with one at each possible index.
_OTHER_SPELLINGS = r"""[value,
    regexp_replace(codes, '\b(\d{2,3})\.(\w{1,4})\b', '\1\2', 'g'),
    if($has_letter, regexp_replace(codes, '\b(\pL\d\w\d?)\.(\w{1,4})\b', '\1\2', 'g'), NULL),
    regexp_replace(codes, '(^|[^\w.])(\pL\d\w)(\w{1,4})\b', '\1\2.\3', 'g'),
    regexp_replace(codes, '(^|[^\w.])(\pL?\d{3})(\d\d?)\b', '\1\2.\3', 'g'),
    regexp_replace(codes, '(^|[^\w.])(\d\d)(\d\d?)($|[^\w.])', '\1\2.\3\4', 'g')]"""
_DOSE = r"(?i)\b\d[\d.]* ?((mc?g|g|ml|meq|iu|units?)\b|%)"  # `375 mg` is no spelling of `37.5 mg`.
# Unlike `^[A-Z]\d+$`, which tests a format, such a pattern has a part of a code or of a word.
_LITERAL_PART = re.compile(r"(?<![-{,\\])[^\W_](\d|\[\d)|(?<![\w:{])[^\W\d_]{3}")
_ISO_DAY = "try_cast(left(value, 10) AS DATE)"
_ICD_9_CODE = re.compile(r"\d{3}\.?\d\d?")
_ICD_SUBCATEGORY = re.compile(r"([A-Za-z\d]\d\d)(\.?)\d\w{0,3}")
_ICD_10_QUERY = r"""
    SELECT count(*) FROM texts WHERE regexp_matches(value, '^\pL.*\d')
    HAVING bool_and(regexp_full_match(value, '\pL\d\w(\.?\w{1,4})?'))
        AND (bool_or(contains(value, '.')) OR count(DISTINCT upper(value[1])) >= 3)
"""
_SHORT_ICD_9_CODE = re.compile(r"(?<![\w.])[1-9]\d{2,3}(?!\d|\\?\.\d)")
# Every ICD-9 diagnosis has at least 3 characters, so `42` beside `V5861` and `4111` was `042`.
_UNPADDED_ICD_9_QUERY = r"""
    FROM texts WHERE regexp_full_match(value, '[1-9]\d?') AND value NOT IN ('9', '99')
        AND EXISTS (FROM texts WHERE regexp_full_match(value, 'V\d{2,4}|E[89]\d{2,3}'))
        AND EXISTS (FROM texts WHERE regexp_full_match(value, '[1-9]\d{3}'))
        AND NOT EXISTS (FROM texts WHERE regexp_full_match(value, '0\d{2,4}'))
"""
_SUBSTRING_STEP = re.compile(r'"(left|substr|substring|array_slice)"')
_IDENTIFIER_NAME = re.compile(r"(.*_)?(id|key|mrn)")
_ROUNDED_KEY = re.compile(r"\d([.,]\d+)?E\+\d\d")
# Excel rounds an integer of 12 digits or more, and a float one of 16 or more.
_ROUNDED_INTEGER = r"-?\d([.,]\d{0,5})?E\+1[1-4]|-?\d([.,]\d+)?[eE]\+?1[5-8]|-?(9\d{15}|\d{17,})\.0"
# R and Go also write exact integers with an exponent, but beside values that have all their digits.
_SHORT_MANTISSA_QUERY = r"""
    FROM texts WHERE regexp_full_match(value, '(?i)-?\d[.,](\d{4,}e\+\d+|\d{2,}e\+0?1[1-9])')
        AND try_cast(split_part(value, '+', 2) AS INT) >= (
            SELECT max(length(regexp_replace(value, '[eE].*|\.0$|\D', '', 'g'))) FROM texts)
"""
_DIGIT_KEEPING_STEP = re.compile(r"regexp_replace.*(\[\^|\\D)")
_NUMBER_CLEANING_STEP = re.compile(r"regexp_replace.*\[\^[^]]*\.")
_FORMATTED_FLOAT = re.compile(r"\d[.,]\d+[eE]\+?(\d\d?)")
_CAST_EXAMPLES = {
    Computed.INTEGER: "7",
    Computed.FRACTION: "7.5",
    Computed.DATE: "2024-01-31",
    Computed.TIMESTAMP: "2024-01-31 00:00:00",
}


class TextChecker:
    def __init__(self, facts: InputFacts, inference: QueryInference, key_name: str) -> None:
        self._facts = facts
        self._inference = inference
        self._key_name = spelling.fold_name(key_name)
        self._checked_uses: list[TextUse] = []
        self._zero_checked_columns: set[InputColumn] = set()

    def check_use(self, use: TextUse) -> None:
        """Raise LoadError unless `use` gives the same result as on parsed values."""
        is_parsed = use.kind in ("integer", "decimal")
        if is_parsed or NUMERIC_TYPE.search(get_element_type(use.target_type or {"id": ""})["id"]):
            self._check_cleaned_numbers(use)
        if use.kind in ("integer", "strptime") and use not in self._checked_uses:
            self._checked_uses.append(use)
            if use.time_formats:
                check_time_formats(self._facts, use)
            else:
                self._check_rounded_identifiers(use)
        describe_problem = {
            "offset": self._describe_offset_problem,
            "order": self._describe_order_problem,
            "equality": self._describe_equality_problem,
            "cast": self._describe_cast_problem,
            "substring": self._describe_substring_problem,
            "pattern": self._describe_pattern_problem,
            "other": self._describe_other_problem,
        }.get(use.kind)
        if describe_problem is None or not use.origins or use in self._checked_uses:
            return
        self._checked_uses.append(use)
        columns = list(filter(self._facts.get_examples, get_input_columns(use.origins)))
        if not columns:
            _check_formatted_numbers(use)
            return
        texts = {text.strip() for it in columns for text in self._facts.get_examples(it)}
        texts.update(text for origin, text in _CAST_EXAMPLES.items() if origin in use.origins)
        if problem := describe_problem(use, columns, texts):
            columns = [it.remove_steps() if self._has_dates([it]) else it for it in columns]
            functions = {it: choose_parse_function(self._facts.get_examples(it)) for it in columns}
            column = next(filter(functions.get, columns), columns[0])
            function = functions[column] or "lower" * (use.kind in ("equality", "pattern"))
            if function == "parse_number" and self._has_dates([column]):
                function = "parse_date"
            arguments = column.name + ", FORMAT" * (function == "strptime")
            advice = f"use {function}({arguments})" if function else "extract and parse its numbers"
            if function == "parse_date" and has_times(self._facts.get_examples(column)):
                advice = (
                    f"use strptime({column.name}, FORMAT) to keep its time of day, or {advice} "
                    "to drop the time"
                )
            if use.kind == "pattern" and not self._has_dates(columns):
                advice = "match that spelling too, or use lower or replace to unify the spellings"
            raise LoadError(
                f"column {column.name!r} of {column.view} is text, and the query {problem}; "
                f"{advice}, or as_text({column.name}) to treat it as text"
            )
        if use.kind in ("equality", "pattern") and any(map(_SHORT_ICD_9_CODE.search, use.literals)):
            self._check_leading_zeros(columns)

    def _is_identifier(self, column: InputColumn) -> bool:
        name = spelling.fold_name(column.name)
        return name == self._key_name or bool(_IDENTIFIER_NAME.fullmatch(name))

    def _check_rounded_identifiers(self, use: TextUse) -> None:
        """`parse_integer` would expand `1.23457E+11` into an identifier that joins no row."""
        for column in get_input_columns(use.origins):
            is_identifier = self._is_identifier(column)
            if not is_identifier or all(map(_INTEGER.fullmatch, self._facts.get_examples(column))):
                continue
            query = "FROM texts WHERE regexp_full_match(value, $pattern)"
            row = self._facts.query_texts(query, [column], pattern=_ROUNDED_INTEGER)
            if row := row or self._facts.query_texts(_SHORT_MANTISSA_QUERY, [column]):
                raise LoadError(
                    f"column {column.name!r} of {column.view} has the identifier {row[0]!r}, but "
                    "the export may have rounded it; export the column with all its digits"
                )

    def _describe_offset_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        """A column's last step must select the same fields of `1/5/2024` and `12/15/2024`."""
        for column in (it for it in columns if it.steps and self._has_dates([it])):
            examples = self._facts.get_examples(replace(column, steps=column.steps[:-1]))
            dates = sorted(filter(get_date_format, examples))
            if len({len(spelling.remove_time(it)) for it in dates}) < 2:
                dates = _list_dates_with_varying_hour_width(dates)
            last_step = replace(column, steps=column.steps[-1:])
            dates_by_fields = {}
            for text in dates:
                labels = "".join(apply_steps(last_step, label_date_fields(text))).strip()
                dates_by_fields[re.sub(r"(\d)\1+", r"\1", labels)] = text
            if len(dates_by_fields) > 1:
                first, second, *_ = dates_by_fields.values()
                return f"reads different fields of {first!r} and {second!r} at a fixed offset"
        return None

    def _check_leading_zeros(self, columns: list[InputColumn]) -> None:
        """Without its leading zero, the ICD-9 code `04111` equals another code."""
        for column in sorted({it.remove_steps() for it in columns} - self._zero_checked_columns):
            self._zero_checked_columns.add(column)
            if row := self._facts.query_texts(_UNPADDED_ICD_9_QUERY, [column]):
                raise LoadError(
                    f"column {column.name!r} of {column.view} has {row[0]!r} among ICD-9 codes, so "
                    "its codes may have lost leading zeros, and '4111' may mean '04111'; export "
                    f"the column as text, or use as_text({column.name}) to match it as it is"
                )

    def _check_cleaned_numbers(self, use: TextUse) -> None:
        """Removing a unit must not remove a decimal comma or a sign, as `[^0-9.]` does."""
        for column in (it for it in get_input_columns(use.origins) if it.steps):
            is_date = self._has_dates([column])
            examples = self._facts.get_examples(column.remove_steps())
            is_cleaned = any(map(_NUMBER_CLEANING_STEP.search, column.steps))
            # `[^0-9]` also cleans identifiers such as `12-345`, which have one shape.
            may_have_ranges = (
                any(map(_DIGIT_KEEPING_STEP.search, column.steps))
                and not self._is_identifier(column)
                and len(set(map(get_shape, filter(spelling.has_digit, examples)))) > 1
            )
            for text in sorted(examples):
                results = apply_steps(column, text)
                is_part = len(results) == 1 and get_date_format(min(results)) is None
                if (
                    is_date
                    and is_part
                    and has_dates([text])
                    and re.search(r"\d[-/.]", min(results))
                ):
                    advice = f"use parse_date({column.name})"
                elif not is_date and is_number_changed(text, results):
                    advice = "keep its sign and separators, and use parse_number"
                elif (
                    not is_date
                    and (is_cleaned or (may_have_ranges and is_short_range(text)))
                    and are_numbers_concatenated(text, results)
                ):
                    advice = "extract one number with its exponent, and use parse_number"
                else:
                    continue
                raise LoadError(
                    f"column {column.name!r} of {column.view} is text, and the query reads "
                    f"{text!r} as the number {min(results)!r}; {advice}, or as_text({column.name}) "
                    "to treat it as text"
                )

    def _describe_order_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        inputs = [it.remove_steps() for it in columns]
        if text := self._find_iso_text(inputs, f"{_ISO_DAY} IS NULL"):
            return f"compares or sorts it, which treats the invalid date {text!r} as valid"
        if is_order_safe(self._facts, use, columns, texts):
            return None
        return "compares or sorts it, which can differ from the order of its values"

    def _describe_other_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        if not any(map(spelling.has_digit, texts)):
            return None
        return f"passes it to {use.function}, whose result the load cannot check"

    def _describe_cast_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        target_type = get_element_type(use.target_type or {})
        type_name, scale = target_type["id"], (target_type.get("type_info") or {}).get("scale", 0)
        if is_computed(use.origins) and any(map(spelling.has_digit, texts)):
            timestamps = concatenate_timestamps(self._facts, use, columns)
            if timestamps is None:
                return f"converts text that it computes from it to {type_name}"
            texts = timestamps
        if type_name in ("FLOAT", "DOUBLE") and self._facts.has_match(
            columns, "regexp_matches", _NON_FINITE
        ):
            return f"converts it to {type_name}, in which NaN or Inf exceeds every number"
        if type_name.startswith(("DATE", "TIMESTAMP")) and not is_computed(use.origins):
            condition = f"{_ISO_DAY} IS NOT NULL AND try_cast(value AS {type_name}) IS NULL"
            if unread := self._find_iso_text(columns, condition):
                return f"converts it to {type_name}, which does not preserve the value {unread!r}"
        for text in sorted(texts):
            number, readings = _PLAIN_NUMBER.fullmatch(text), spelling.parse_number(text)
            if type_name.startswith(("DATE", "TIMESTAMP")):
                is_changed = spelling.has_digit(text) and not ISO_DATE.match(text)
                is_changed |= type_name != "DATE" and text.lower().endswith(("am", "pm"))
            elif type_name.startswith("TIME"):
                is_changed = spelling.has_digit(text) and not any(
                    map(ISO_TIME.fullmatch, (text, "0" + text))
                )
            elif type_name == "BOOLEAN":
                is_changed = text.lower() in ("checked", "unchecked", "1.0", "0.0")
            elif not readings:
                is_changed = False
            elif spelling.is_ambiguous_number(text) and self._get_separators(use.origins) != (".",):
                is_changed = True
            elif type_name in ("FLOAT", "DOUBLE"):
                is_changed = "." not in readings or bool(re.search(r"[^-+.\deE]", text))
                is_changed |= text.isdigit() and int(text) > 2 ** (
                    24 if type_name == "FLOAT" else 53
                )
            else:
                is_changed = not number or len(number["fraction"]) > scale
            if is_changed:
                return f"converts it to {type_name}, which does not preserve the value {text!r}"
        if type_name == "DECIMAL":
            type_name += f"({target_type['type_info']['width']}, {scale})"
        query = "FROM texts WHERE isfinite(try_cast(value AS DOUBLE)) AND "
        query += f"try_cast(value AS {type_name}) IS NULL"
        if re.search("INT|DECIMAL", type_name) and (
            row := self._facts.query_texts(query, [], texts)
        ):
            return f"converts it to {type_name}, which does not preserve the value {row[0]!r}"
        return None

    def _describe_equality_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        literals = use.literals
        constants = {it for it in use.origins if isinstance(it, str)}
        numbered = sorted(filter(spelling.has_digit, literals))
        is_unknown = is_computed(use.origins) if literals else Computed.TEXT in use.origins
        is_unknown &= use.is_comparison and bool(numbered or not literals)
        if is_unknown and any(map(spelling.has_digit, texts)):
            return "matches computed text, whose format the load cannot check"
        if numbered and self._has_dates(columns):
            shapes = set(map(get_shape, texts))
            for literal in (it for it in numbered if get_shape(it) not in shapes):
                return (
                    f"matches values in different formats, such as {min(texts)!r} and {literal!r}"
                )
        if problem := self._describe_code_prefix_problem(literals, columns):
            return problem
        codes = frozenset(filter(_ICD_9_CODE.fullmatch, literals))
        if codes and not self._has_dates(columns):
            like = TextUse("pattern", use.origins, literals=codes, function="~~")
            if problem := self._describe_pattern_problem(like, columns, texts):
                return problem
        if all(map(_INTEGER.fullmatch, texts | constants)):
            return None
        pair = None
        if not literals or any(map(get_date_format, literals)):
            pair = find_two_date_formats(texts | literals)
        if not pair and not literals and self._has_uncertain_date_order(columns):
            return "matches dates that are not proven to have one order of day and month"
        if not pair and not use.origins.isdisjoint([Computed.INTEGER, Computed.FRACTION]):
            numbers = sorted(filter(spelling.parse_number, texts))
            pair = next((("7", it) for it in numbers if not _INTEGER.fullmatch(it)), None)
        names = [spelling.fold_name(it.name) for it in columns]
        rules = {
            "boolean": any(text.lower() in spelling.BOOLEANS for text in texts)
            and (
                any(text.lower() in ("yes", "true", "checked") for text in texts)
                or not self._facts.has_match(columns, "regexp_matches", _OTHER_THAN_FLAG)
            ),
            "key": all(it == self._key_name or _IDENTIFIER_NAME.fullmatch(it) for it in names)
            or (  # The key I010 is a spelling of I10, but ICD-10's I010 is another code.
                use.is_comparison
                and len(columns) > 1
                and (
                    not self._facts.query_texts(_ICD_10_QUERY, columns)
                    or self._facts.has_padded_keys(columns)
                )
            ),
            "words": use.is_comparison,
        }
        if rules["key"] and not literals and any(len(it) > 6 and it.isdigit() for it in texts):
            for text in self._list_rounded_keys(columns, texts):
                raise LoadError(
                    f"the query matches {text!r} with long integers in column {columns[0].name!r}, "
                    "but the export may have rounded it; export the column with all its digits"
                )
        has_ambiguous_number = any(map(spelling.is_ambiguous_number, texts | literals))
        separators = self._get_separators(use.origins) if has_ambiguous_number else (".",)
        has_comma = separators == (",",) or any("," in text for text in texts)
        for literal in filter(spelling.is_ambiguous_number, literals) if has_comma else ():
            return f"matches it with {literal!r}, which has two readings"
        for separator in separators:
            pair = pair or self._facts.find_two_spellings(
                columns, constants, literals, [separator, *filter(rules.get, rules)]
            )
        for text in (it for it in pair or () if re.match(BYTES_LITERAL, it)):
            raise LoadError(
                f"the query matches {text}, which is the text of Python bytes, with another format "
                f"of that value in column {columns[0].name!r}; export the column as decoded text, "
                "as pandas.read_sas does with its encoding argument"
            )
        return pair and f"matches values in different formats, such as {pair[0]!r} and {pair[1]!r}"

    def _list_rounded_keys(self, columns: list[InputColumn], texts: set[str]) -> list[str]:
        """Return the exponent forms that may stand for an integer with other digits.

        R writes `1.05e+08` only if it is exact, so its column also has integers of that length.
        """
        keys = list(filter(_ROUNDED_KEY.fullmatch, texts))
        lengths = {len(it) for it in texts if it.isdigit()}
        for examples in map(self._facts.get_examples, columns):
            missing_lengths = lengths - {len(it) for it in examples if it.isdigit()}
            matches = filter(None, map(_FORMATTED_FLOAT.fullmatch, examples))
            keys += [it[0] for it in matches if int(it[1]) + 1 in missing_lengths]
        return sorted(keys)

    def _describe_code_prefix_problem(
        self, literals: frozenset[str], columns: list[InputColumn]
    ) -> str | None:
        """The point shifts a code's digits, so `left('E11.9', 4)` is no spelling of `E119`."""
        columns = [it for it in columns if any(map(_SUBSTRING_STEP.match, it.steps))]
        matches = filter(None, map(_ICD_SUBCATEGORY.fullmatch, literals))
        patterns = set()
        for match in matches:
            other = match[1] + "." * (not match[2]) + match[0][match.end(2) :]
            if other in literals:  # It misses only a part that is longer or shorter than it.
                patterns.add(re.escape(other) + ".")
                prefixes = {other[:length] for length in range(4, len(other))} - literals
                patterns.update(re.escape(it) + "$" for it in prefixes)
            else:
                patterns.add(match[1] + (r"\d" if match[2] else r"\."))
        pattern = "|".join(sorted(patterns))
        if (
            columns
            and pattern
            and self._facts.has_match(columns, "regexp_matches", f"(?i)^({pattern})")
        ):
            return "compares a part of a code with a constant that differs in its use of the point"
        return None

    def _describe_substring_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        pair = find_two_date_formats(set(map(spelling.remove_time, texts)))
        return (
            pair
            and f"reads parts of dates in different formats, such as {pair[0]!r} and {pair[1]!r}"
        )

    def _describe_pattern_problem(
        self, use: TextUse, columns: list[InputColumn], texts: set[str]
    ) -> str | None:
        if self._has_dates(columns):
            if problem := self._describe_substring_problem(use, columns, texts):
                return problem
            if not use.literals:
                return "matches dates with a pattern that is not a constant"
            for pattern in sorted(use.literals):
                if not self._is_date_pattern_safe(use.function, pattern, columns, texts):
                    return (
                        f"matches {min(texts)!r} with {pattern!r}, which may assume another format"
                    )
        elif text := self._find_missed_spelling(use, columns):
            return f"has a constant that misses {text!r} only because of its spelling"
        return None

    def _find_missed_spelling(self, use: TextUse, columns: list[InputColumn]) -> str | None:
        if not use.literals or use.function == "try_strptime":
            return None
        function, folded_test = f'"{use.function}"', "false"
        if use.function.startswith("regexp"):
            test = f"has_literal AND {function}({{}}, '(?i)' || pattern)"
        else:
            test = f"has_literal AND {function}(lower({{}}), lower(pattern))::BOOLEAN"
            folded = ", ".join(map(_FOLDED_TEXT.format, ("value", "pattern")))
            folded_test = f"{function}({folded})::BOOLEAN"
        # DuckDB compiles a regular expression once only if it is a constant.
        matches, matches_folded, matches_other, matches_any_separator = (
            " OR ".join(_bind_pattern(expression, it) for it in sorted(use.literals))
            for expression in (
                f"{function}(value, pattern)::BOOLEAN",
                folded_test,
                test.format("other"),
                test.format("replace(other, '.', chr(10))"),  # A regex's `.` can mean the point.
            )
        )
        # If `LIKE '250_1'` matches 25001, its wildcard is for a digit, and not for 250.1's point.
        query = f"""
            SELECT value FROM (
                SELECT value, unnest(list_distinct({_OTHER_SPELLINGS})) AS other
                FROM (SELECT value, regexp_replace(value, '{_DOSE}', ' ', 'g') AS codes FROM texts)
                WHERE NOT ({matches}))
            WHERE {matches_folded} OR ({matches_other}) AND NOT (
                length(other) > length(value) AND ({matches_any_separator})
                AND EXISTS (FROM texts WHERE ({matches}) AND NOT regexp_matches(value, $dotted)))
            """
        has_letter = any(map(str.isalpha, "".join(use.literals)))
        row = self._facts.query_texts(query, columns, has_letter=has_letter, dotted=r"\w\w\.\w")
        return str(row[0]) if row else None

    def _is_date_pattern_safe(
        self, function: str, pattern: str, columns: list[InputColumn], texts: set[str]
    ) -> bool:
        """The pattern must match some date in the format of `columns`."""
        if function == "try_strptime":
            return self._facts.has_match(columns, function, pattern)
        if not spelling.has_digit(re.sub(r"\{[\d,]+\}|0-9", "", pattern)):
            return True
        has_year = re.search(r"\d{3}|(19|20)\)?(\\d|\[0-9\])(\{2\}|\2)", pattern)
        dates = filter(spelling.has_digit, texts)
        if not has_year and not all(ISO_DATE.match(it) or ISO_TIME.match(it) for it in dates):
            return False  # Two digits may be meant as another field.
        if self._facts.has_match(columns, function, pattern):
            return True
        return bool(has_year or re.search("[-:]", pattern)) and self._facts.has_match(
            columns,
            function,
            re.sub(r"\d\d", "11", pattern),
            r"regexp_replace(value, '\d\d', '11', 'g')",
        )

    def _find_iso_text(self, columns: list[InputColumn], condition: str) -> str | None:
        """Return a `value` that starts like an ISO date and satisfies the SQL `condition`."""
        columns = [it for it in columns if any(map(ISO_DATE.match, self._facts.get_examples(it)))]
        query = f"FROM texts WHERE regexp_matches(value, '^{ISO_DATE.pattern}') AND {condition}"
        row = self._facts.query_texts(query, columns) if columns else None
        return str(row[0]) if row else None

    def _has_dates(self, columns: list[InputColumn]) -> bool:
        return any(has_dates(self._facts.get_examples(it.remove_steps())) for it in columns)

    def _get_separators(self, origins: Origins) -> tuple[DecimalSeparator, ...]:
        column = get_unbounded_column("", "decimal")
        return self._inference.infer_conventions(
            Origins(get_input_columns(origins)), column
        ).possible_separators

    def _has_uncertain_date_order(self, columns: list[InputColumn]) -> bool:
        """Equal texts from two files or columns can be different dates."""
        dated = [it for it in columns if any(map(_needs_date_order, self._facts.get_examples(it)))]
        orders = self._inference.list_date_orders(Origins(dated))
        return len(orders) > 1 and (None in orders or len(set(orders)) > 1)


def _list_dates_with_varying_hour_width(dates: list[str]) -> list[str]:
    """Return two of `dates` whose shapes differ only in the width of the hour, or none."""
    dates_by_shape = {get_shape(it): it for it in dates}
    for shape, text in dates_by_shape.items():
        padded_shape = re.sub(r"(?<=[ T])0:", "00:", shape)
        if padded_shape != shape and padded_shape in dates_by_shape:
            return [text, dates_by_shape[padded_shape]]
    return []


def _check_formatted_numbers(use: TextUse) -> None:
    literals = (it for it in use.literals if f"{it}.0" not in use.literals)
    has_integer = Computed.INTEGER in use.origins or any(map(_INTEGER.fullmatch, literals))
    has_integer &= Computed.EDITED_FRACTION not in use.origins
    if use.kind == "equality" and Computed.FRACTION in use.origins and has_integer:
        raise LoadError(
            "the query converts floats or decimals to text and matches them with integers, but "
            "'470.0' differs from '470'; apply parse_integer before the cast"
        )


def _bind_pattern(expression: str, pattern: str) -> str:
    """Replace the names `pattern` and `has_literal` in an SQL `expression` with constants."""
    has_literal = str(bool(_LITERAL_PART.search(pattern)))
    return expression.replace("has_literal", has_literal).replace(
        "pattern", format_argument(pattern)
    )


def _needs_date_order(text: str) -> bool:
    return any(spelling.parse_date(re.sub(r"\d", "1", text)))
