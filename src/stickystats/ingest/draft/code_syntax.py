"""Inferring the syntax of a column's codes.

Only well-formed texts contribute, so a damaged code stays outside the draft and stops the load.
"""

import re
from collections.abc import Collection

from stickystats.query.schema.code_systems import CODE_SYSTEMS, propose_systems
from stickystats.query.schema.codes import FLOAT_SPELLING, find_notation_error

# Such a text can be a valid code of an unlisted system, such as the NDC 00093104801.
_WELL_FORMED_CODE = re.compile(r"(?=.*\d)[\w.:/-]{3,}")


def infer_systems(codes: Collection[str]) -> list[str]:
    """Return the systems that fit the distinct `codes`, or else their well-formed majority."""
    well_formed = list(filter(_WELL_FORMED_CODE.fullmatch, remove_notation_errors(codes)))
    is_majority = 2 * len(well_formed) > len(codes)
    return propose_systems(codes) or (propose_systems(well_formed) if is_majority else [])


def has_both_icd_versions(codes: Collection[str]) -> bool:
    """Return whether `codes` are ICD-10 and ICD-9 codes. The latter have several widths."""
    icd10_codes = set(filter(CODE_SYSTEMS["icd10"].normalize, codes))
    is_hcpcs = all(map(CODE_SYSTEMS["hcpcs"].normalize, icd10_codes))  # J1815 fits both.
    return not is_hcpcs and "icd9" in propose_systems(set(codes) - icd10_codes)


def infer_pattern(codes: Collection[str]) -> str:
    """Return an RE2 expression for letters, digits and the other characters of `codes`.

    The first character has its own class, since a leading bracket would disable array literals.
    """
    codes = remove_notation_errors(codes)
    first_class = _format_character_class("".join(code[0] for code in codes))
    return infer_padded_pattern(codes) or f"{first_class}{_format_character_class(''.join(codes))}*"


def infer_padded_pattern(codes: Collection[str]) -> str | None:
    """Return an RE2 expression for the width of `codes`, if they are zero-padded integers."""
    widths = set(map(len, codes))
    is_padded = len(widths) == 1 and any(code.startswith("0") for code in codes)
    is_numeric = re.fullmatch("[0-9]+", "".join(codes))
    return f"[0-9]{{{widths.pop()}}}" if is_padded and is_numeric else None


def _format_character_class(characters: str) -> str:
    marks = "".join(sorted(set(re.sub("[0-9A-Za-z]", "", characters))))
    return "[0-9A-Za-z" + re.sub(r"[-\\\[\]^]", r"\\\g<0>", marks) + "]"


def remove_notation_errors(codes: Collection[str]) -> list[str]:
    """Remove texts such as 1.58E+07 and E10-E14. In most `codes`, 100-200 is a local syntax."""
    remaining = [code for code in codes if not find_notation_error(code, is_prefix=False)]
    if 2 * len(remaining) > len(codes):
        return remaining
    return [code for code in codes if not FLOAT_SPELLING.fullmatch(code)]
