"""The check that a query spells category values and codes as its inputs and its result do."""

import re
from bisect import bisect_left
from collections.abc import Iterator, Sequence

from stickystats.ingest.problems import quote_value
from stickystats.ingest.sql.staging import StagedInput
from stickystats.ingest.sql.tokens import CASE_FUNCTIONS, Constant
from stickystats.ingest.values.parsing import fold_category_value
from stickystats.ingest.values.spelling import has_digit
from stickystats.query.schema.codes import normalize_code
from stickystats.query.schema.model import Column, Schema

# The text of a constant without the wildcards or anchors at its ends.
_LITERAL_PART = re.compile(r"[%^]?(.*?)(?:%|\.?\*|\$)?\Z", re.DOTALL)


def find_constant_errors(
    constants: Sequence[Constant], inputs: Sequence[StagedInput], schema: Schema
) -> Iterator[str]:
    """Describe each of `constants` that equals no value of a column, but normalises to one.

    The values of a category are declared, and those of a code or text column occur in its input.
    """
    values: set[str] = set()
    domains = []
    vocabularies: list[tuple[str, Column, list[str]]] = []
    for staged in inputs:
        values = values.union(*staged.vocabularies.values())
        for column in staged.input.table.columns:
            if column.domain:
                label = f"{staged.input.table.name}.{column.name}"
                domains.append((label, column.domain))
                if codes := staged.vocabularies[column.name]:
                    vocabularies.append((label, column.domain, sorted(codes)))
    categories: dict[str, tuple[str, str]] = {}
    for label, domain in domains:
        values.update(domain.values)
        for value in domain.values:
            categories.setdefault(fold_category_value(value), (label, value))
    # The result can have the schema's spelling of an input's value, but a comparison would miss it.
    compared_texts = {
        _get_literal_part(constant)
        for constant in constants
        if not (constant.is_branch or _ignores_case(constant))
    }
    input_categories = set(categories)
    for output in schema.columns:
        for value in output.values:
            folded_value = fold_category_value(value)
            categories.setdefault(folded_value, (f"the schema's {output.name}", value))
            if value not in compared_texts or folded_value not in input_categories:
                values.add(value)
    texts = {constant.text for constant in constants}
    for constant in constants:
        text = _get_literal_part(constant)
        function = constant.case_function
        if (
            function
            and (expected_text := CASE_FUNCTIONS[function](text)) != text
            and text in values
        ):
            yield (
                f"line {constant.line_number}: the constant {quote_value(constant.text)} matches "
                f"no result of {function}; write {quote_value(expected_text)}"
            )
        if constant.text in values or text in values:
            continue
        match = categories.get(fold_category_value(text.strip())) or _find_code(text, vocabularies)
        if match is None or (_ignores_case(constant) and match[1].lower() == text.lower()):
            continue
        if text == f"{match[1]}." and match[1] in texts & values:
            continue  # `code = 'I10' OR code LIKE 'I10.%'`, where no code is below I10.
        yield (
            f"line {constant.line_number}: the constant {quote_value(constant.text)} matches no "
            f"value, since {match[0]} spells it {quote_value(match[1])}; use that spelling"
        )


def _ignores_case(constant: Constant) -> bool:
    """Return whether the comparison with `constant` matches a value in any letter case."""
    if constant.case_function:
        return CASE_FUNCTIONS[constant.case_function](constant.text) == constant.text
    return constant.previous_token == "ilike"


def _get_literal_part(constant: Constant) -> str:
    return _LITERAL_PART.sub(r"\1", constant.text, count=1)


def _find_code(
    text: str, vocabularies: Sequence[tuple[str, Column, list[str]]]
) -> tuple[str, str] | None:
    """Return a column's label, and its code or prefix of which `text` is another spelling."""
    if any(_find_completion(codes, text) for _, _, codes in vocabularies):
        return None
    for label, domain, codes in vocabularies:
        code = normalize_code(domain, text)
        if _find_completion(codes, code) == code:
            return label, code
        prefix = normalize_code(domain, text, is_prefix=True)
        if has_digit(prefix) and _find_completion(codes, prefix):
            return label, prefix
    return None


def _find_completion(sorted_codes: list[str], prefix: str) -> str | None:
    index = bisect_left(sorted_codes, prefix)
    return next((code for code in sorted_codes[index : index + 1] if code.startswith(prefix)), None)
