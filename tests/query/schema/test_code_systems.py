"""Each system has one spelling per code, and refuses text that cannot be one of its codes."""

import pytest

from stickystats.demo.codes import get_vocabulary
from stickystats.query.schema.code_systems import CODE_SYSTEMS, propose_systems

CODES = {
    "icd10": "E11.9 I10 S72.001A C4A.0 M1A.00X0 W19.XXXA X37.0XXA J09.X1 G43.A01 T45.AX1A N02.A "
    "M45.AB O35.AXX0 QA0.0101",
    "icd9": "250.00 401.9 470 038.9 042 V58.69 V22 E950.0 E887 E000.8",
    "icd9_procedure": "47.01 47.0 00.66 88.88",
    "icd10_pcs": "0DTJ4ZZ 02100Z9 B2111ZZ GZFZZZZ XW033E5 0016070",
    "cpt": "99213 00100 3044F 0042T 0001U",
    "hcpcs": "J1815 E1165 G0008 99213",
    "atc": "A10BA02 A10BA A10B A10 A L01XX02",
    "loinc": "4548-4 17856-6 100000-9 LA6576-8",
    "rxnorm": "860975 161 6809",
    "snomed": "44054006 900000000000207008",
    "omop": "0 201826 2000000001",
}
NON_CODES = {
    "icd10": "E1 E11. E.119 E11.X E11.x E11x E11.9.1 E11.91234 A10BA02 L01XX02 250.00 ICD9:V10.3",
    "icd9": "42 47.01 4019.0 250.001 E119 E11.9 I10 250000 ICD10:V10.3",
    "icd9_procedure": "47 250.0 47.011 99213",
    "icd10_pcs": "0DTJ4Z 0DTJ4ZZZ 0DTI4ZZ ODTJ4ZZ BENZENE A10BA02",
    "cpt": "100 992130 99213-25 J1815 99213.0",
    "hcpcs": "J181 E11.65 Z1815",
    "atc": "A1 A10BA0 A10BA021 E11 A10.BA02",
    "loinc": "4548 45484 4548-44 4548-",
    "rxnorm": "0 0860975 860975.0 00002143380 SNOMED:860975",
    "snomed": "12345 4.4E+07 9000000000002070081",
    "omop": "0201826 201826.0 2e+05 -1 12345678901",
}


@pytest.mark.parametrize("name", CODE_SYSTEMS)
def test_every_spelling_of_a_code_has_one_result(name):
    system = CODE_SYSTEMS[name]
    assert system.example in CODES[name].split()
    for code in CODES[name].split():
        for text in (code, code.replace(".", "")):
            labelled = [f"{label}{mark}{text}" for label in system.labels for mark in (":", "/")]
            for spelling in (text, *labelled):
                assert system.normalize(spelling) == system.normalize(spelling.lower()) == code


@pytest.mark.parametrize("name", CODE_SYSTEMS)
def test_text_that_cannot_be_a_code_has_no_spelling(name):
    for text in [
        *NON_CODES[name].split(),
        "",
        "metformin",
        "unknown",
        "NA",
        "\u013110",
        "\uff11" * 7,
    ]:
        assert CODE_SYSTEMS[name].normalize(text) is None, text
    assert CODE_SYSTEMS[name].normalize("metformin", is_prefix=True) is None


@pytest.mark.parametrize("name", CODE_SYSTEMS)
def test_prefix_matches_its_code_with_or_without_the_point(name):
    for code in CODES[name].split():
        for text in (code, code.replace(".", "")):
            for length in range(1, len(text) + 1):
                prefix = CODE_SYSTEMS[name].normalize(text[:length], is_prefix=True)
                if name in ("loinc", "rxnorm", "snomed", "omop"):
                    assert prefix is None
                else:
                    assert code.startswith(prefix)
                    assert prefix.replace(".", "") == text[:length].replace(".", "")


def test_category_without_subdivisions_keeps_three_characters():
    assert CODE_SYSTEMS["icd10"].normalize("I10X") == "I10"
    assert CODE_SYSTEMS["icd10"].normalize("ICD-10-CM: I10") == "I10"
    assert CODE_SYSTEMS["icd10"].normalize("I10.", is_prefix=True) == "I10"


@pytest.mark.parametrize(("column", "name"), [("diagnoses", "icd10"), ("medications", "atc")])
def test_synthetic_codes_have_their_official_spelling(column, name):
    codes = get_vocabulary(column).codes
    assert tuple(map(CODE_SYSTEMS[name].normalize, codes)) == codes


@pytest.mark.parametrize(
    ("codes", "expected"),
    [
        ("e119 I10", ["icd10"]),
        ("A10BA02 C09AA03", ["atc"]),
        ("4548-4", ["loinc"]),
        ("RXNORM:860975", ["rxnorm"]),
        ("J45 N18", ["icd10", "atc"]),
        ("201826 44054006", ["rxnorm", "snomed", "omop"]),
        ("25000 99213", ["icd9", "cpt", "hcpcs", "rxnorm", "omop"]),
        ("E11.9 250.00", []),
        ("", []),
    ],
)
def test_proposal_lists_every_system_that_fits(codes, expected):
    assert propose_systems(codes.split()) == expected
