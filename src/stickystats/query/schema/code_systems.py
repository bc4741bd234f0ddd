"""The syntax and the official spelling of each code system.

Fingerprints and draw identities depend on the spellings. A later version may accept more texts,
but must not change the result for a text that this one accepts.
"""

import re
from collections.abc import Collection

_LABEL = re.compile(r"([A-Z]{3}[A-Z0-9 _-]{0,16})(?::|//?) *")  # As in i2b2's ICD10:E11.9.
_PADDED_CATEGORY = re.compile(r"[A-Z][0-9]{2}X")  # The NHS writes I10 as I10X.
_LABEL_PUNCTUATION = str.maketrans("", "", " _-")


class CodeSystem:
    """`code` and `prefix` are regular expressions for the official spelling.

    Without `prefix`, the leading characters of a code identify no group. `stem` matches what
    precedes the point. `labels` are the system's names in exports, without punctuation.
    """

    def __init__(
        self, title: str, example: str, labels: str, code: str, prefix: str = "", stem: str = ""
    ) -> None:
        self.title = title
        self.example = example
        self.labels = labels.split()
        self.has_prefixes = bool(prefix)
        self.has_point = bool(stem)
        self.code_expression = code
        self._match_code = re.compile(code, re.ASCII).fullmatch
        self._match_prefix = re.compile(
            f"{code}|{prefix}" if prefix else "(?!)", re.ASCII
        ).fullmatch
        self._match_stem = re.compile(rf"(?:{stem})(?=\w)", re.ASCII).match

    def normalize(self, text: str, is_prefix: bool = False) -> str | None:
        """Return the official spelling of the stripped `text`, or None if it has none."""
        match_text = self._match_prefix if is_prefix else self._match_code
        if match_text(text):
            return text
        if not text.isascii():  # `upper` maps some other letters to ASCII.
            return None
        label, code = split_label(text.upper())
        if label and label not in self.labels:
            return None
        if not is_prefix and _PADDED_CATEGORY.fullmatch(text[-len(code) :]) and self.has_point:
            code = code[:-1]
        elif self.has_point and "." not in code and (stem := self._match_stem(code)):
            code = f"{stem[0]}.{code[stem.end() :]}"
        elif is_prefix and code.endswith(".") and self._match_code(code + "0"):
            return code[:-1]  # I10.* must match I10, which has no subdivisions.
        return code if match_text(code) else None


# The lookahead excludes ATC's A10BA and A10BA02, but not M45.AB or O35.AXX0.
_ICD_10_CODE = (
    r"(?![A-DGHJLMNPRSV][01]\d\.[A-Z]{2}|...\.[A-Z]{2}\d\d)"
    r"(?:[A-Z]\d[\dAB]|QA\d)(?:\.[\dA-Z]{1,4})?"
)
_CPT_CODE, _CPT_LABELS = r"\d{4}[\dAFMTU]", "CPT CPT4"

CODE_SYSTEMS = {
    "icd10": CodeSystem(
        "an ICD-10 code",
        "E11.9",
        "ICD10 ICD10CM ICD10GM ICD10AM ICD10CA",
        code=f"{_ICD_10_CODE}(?<!X)",  # X is a placeholder before a later character.
        prefix=rf"[A-Z]\d?|QA|{_ICD_10_CODE}",
        stem="...",
    ),
    "icd9": CodeSystem(
        "an ICD-9 diagnosis code",
        "250.00",
        "ICD9 ICD9CM",
        code=r"[\dV]\d\d(?:\.\d\d?)?|E(?:0[0-3]|[89]\d)\d(?:\.\d)?",
        prefix=r"[\dV]\d?|E(?:0[0-3]?|[89]\d?)?",
        stem="E...|[^E]..",
    ),
    "icd9_procedure": CodeSystem(
        "an ICD-9 procedure code",
        "47.01",
        "ICD9 ICD9CM ICD9PROC ICD9PCS",
        code=r"\d\d\.\d\d?",
        prefix=r"\d\d?",
        stem="..",
    ),
    # The lookaheads exclude words such as BENZENE.
    "icd10_pcs": CodeSystem(
        "an ICD-10-PCS code",
        "0DTJ4ZZ",
        "ICD10 ICD10PCS",
        code=r"(?=.*(?:\d|ZZ))[\dB-DF-HX][\dA-HJ-NP-Z]{6}",
        prefix=r"(?![A-Y]{6})[\dB-DF-HX][\dA-HJ-NP-Z]{0,5}",
    ),
    "cpt": CodeSystem(
        "a CPT code", "99213", f"{_CPT_LABELS} HCPCS", code=_CPT_CODE, prefix=r"\d{1,4}"
    ),
    # CPT is level I of HCPCS, and claims have both levels in one field.
    "hcpcs": CodeSystem(
        "a HCPCS code",
        "J1815",
        f"{_CPT_LABELS} HCPCS",
        code=rf"[A-V]\d{{4}}|{_CPT_CODE}",
        prefix=r"[\dA-V]\d{0,3}",
    ),
    "atc": CodeSystem(
        "an ATC code",
        "A10BA02",
        "ATC",
        code=r"[A-DGHJLMNPRSV](?:\d\d(?:[A-Z](?:[A-Z](?:\d\d)?)?)?)?",
        prefix=r"[A-DGHJLMNPRSV](?:\d\d[A-Z]{2})?\d",
    ),
    "loinc": CodeSystem("a LOINC code", "4548-4", "LOINC LNC", code=r"(?:L[AGLP])?[1-9]\d{0,6}-\d"),
    "rxnorm": CodeSystem("an RxNorm code", "860975", "RXNORM RXCUI", code=r"[1-9]\d{0,7}"),
    "snomed": CodeSystem(
        "a SNOMED CT code", "44054006", "SNOMED SNOMEDCT SCT", code=r"[1-9]\d{5,17}"
    ),
    "omop": CodeSystem("an OMOP concept id", "201826", "OMOP", code=r"0|[1-9]\d{0,9}"),
}
_LABELS = frozenset(label for system in CODE_SYSTEMS.values() for label in system.labels)


def split_label(text: str) -> tuple[str, str]:
    """Return the system's name that starts the upper-case `text`, or else "", and the rest."""
    if (match := _LABEL.match(text)) and (
        label := match[1].translate(_LABEL_PUNCTUATION)
    ) in _LABELS:
        return label, text[match.end() :]
    return "", text


def propose_systems(codes: Collection[str], min_share: float = 0.95) -> list[str]:
    """Return the names of the systems that accept at least `min_share` of the distinct `codes`.

    With several names, the values do not determine the system, and the caller must not pick one.
    """
    return [
        name
        for name, system in CODE_SYSTEMS.items()
        if sum(system.normalize(code) is not None for code in codes) >= min_share * len(codes) > 0
    ]
