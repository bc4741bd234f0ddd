import random
import re
from itertools import count, product

import pytest

from stickystats.query.errors import InvalidRequest, TooLarge
from stickystats.query.events import limits
from stickystats.query.events.code_sets import SetWarning
from stickystats.query.events.codec import decode_form, encode_form
from stickystats.query.events.compiler import Compiler
from stickystats.query.events.expansion import Expander, SetExpression
from stickystats.query.events.graph import Graph
from tests.support.events.fixtures import SCHEMA, VOCABULARY, MemoryVocabulary, encode_text


def expand_drugs(fields):
    compiler = Compiler(Graph(SCHEMA, VOCABULARY), {"s": fields}, {})
    return compiler.compile_value("has_code(first(drugs).code, s)").operands[1].type


def build_vocabulary(descendants):
    return MemoryVocabulary("omop", VOCABULARY.domains, VOCABULARY.descendants | descendants, {})


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"codes": [" 12", "10", "12"]}, "10 12"),
        ({"descendants": ["12"], "codes": ["20"]}, "12 13 20"),
        ({"descendants": ["10"], "exclude": {"descendants": ["12"]}}, "10 11"),
        ({"mapped": {"codes": ["11", "12"]}}, "11 12 91"),
        ({"mapped": {"descendants": ["10"], "exclude": {"codes": ["11"]}}}, "10 12 13 92"),
        ({"codes": ["91", "92"], "exclude": {"mapped": {"codes": ["11"]}}}, "92"),
    ],
)
def test_set_has_the_codes_and_digest_of_its_expansion(fields, expected):
    expansion = expand_drugs(fields)
    assert list(expansion.iterate_codes()) == expected.split()
    assert expansion.digest == expand_drugs({"codes": expected.split()}).digest


def test_expansion_of_nested_exclusions_matches_their_definition():
    generator = random.Random(0)
    texts = ["".join(letters) for size in (1, 2) for letters in product("aé", repeat=size)]
    codes = [text + suffix for text in texts for suffix in ("", "\x01", "\U0010ffff")] + ["z"]

    def generate_set(depth):
        exact, prefixes = (
            tuple(sorted(generator.sample(choices, generator.randint(0, 2))))
            for choices in (texts, ["", *texts])
        )
        members = {code for code in codes if code in exact or code.startswith(prefixes)}
        excluded, excluded_members = generate_set(depth - 1) if depth else (None, set())
        return SetExpression(exact, prefixes, exclude=excluded), members - excluded_members

    digests = {}
    for _ in range(2000):
        expression, members = generate_set(generator.randint(0, 3))
        expansion = Expander(None).expand_set(None, expression)
        assert {code for code in codes if code in expansion} == members
        assert digests.setdefault(frozenset(members), expansion.digest) == expansion.digest
    assert len(set(digests.values())) == len(digests)


@pytest.mark.parametrize(
    ("table", "fields", "message"),
    [
        ("drugs", ["10"], "code_sets.s: a code set must be a JSON object"),
        ("drugs", {"descendents": ["10"]}, "did you mean 'descendants'?"),
        ("drugs", {"codes": "10"}, "code_sets.s: codes: expected an array"),
        ("drugs", {"exclude": {"codes": [10]}}, "exclude: codes: expected a code as a string"),
        ("drugs", {"codes": ["\ud800"]}, "invalid character"),
        ("drugs", {"codes": ["10"], "allow_unknown": 1}, "must be true or false"),
        ("drugs", {"exclude": {"allow_unknown": True}}, "nested code set has no field"),
        ("drugs", {"codes": ["metformin"]}, "'metformin'"),
        ("drugs", {"codes": ["10", "77"]}, "code set 's': the vocabulary lacks code '77'"),
        ("drugs", {"codes": ["10"], "exclude": {"descendants": ["77", "78"]}}, "'77' and 1 more"),
        ("drugs", {"codes": ["50"]}, "no code is of domain 'Drug'"),
        ("drugs", {"codes": ["10", "50"], "exclude": {"codes": ["10"]}}, "of domain 'Drug'"),
        ("conditions", {}, "the set is empty"),
        ("conditions", {"codes": ["E11.9"], "exclude": {"codes": ["E*"]}}, "the set is empty"),
        ("conditions", {"descendants": ["E11*"]}, "move 'E11*' to `codes`"),
        ("conditions", {"descendants": ["E11"]}, "has none for system 'icd10'"),
        ("drugs", {"mapped": {"codes": ["*"]}}, "`mapped` takes no prefixes"),
    ],
)
def test_invalid_set_is_refused(table, fields, message):
    with pytest.raises(InvalidRequest, match=re.escape(message)):
        encode_text(f"exists({table}[s])", {}, {"s": fields})


def test_inline_code_and_prefix_are_checked_against_the_vocabulary():
    vocabulary = MemoryVocabulary("icd10", {"E11.9": ""}, {}, {})
    text = "exists(conditions c WHERE has_code(c.code, '{}'))"
    for pattern in ("e119", "E1*"):
        assert encode_text(text.format(pattern), {}, vocabulary=vocabulary)
    for pattern in ("E11.8", "E2*"):
        with pytest.raises(InvalidRequest, match=re.escape(f"lacks code '{pattern}'")):
            encode_text(text.format(pattern), {}, vocabulary=vocabulary)


def test_allow_unknown_reports_the_codes_and_keeps_the_form():
    fields = {"codes": ["50", "77"]}
    lenient = Compiler(Graph(SCHEMA, VOCABULARY), {"s": fields | {"allow_unknown": True}}, {})
    unchecked = Compiler(Graph(SCHEMA, VOCABULARY), {"s": fields}, {}, validates_codes=False)
    first, second = (
        encode_form([compiler.compile_condition("exists(drugs[s])")], compiler.graph)
        for compiler in (lenient, unchecked)
    )
    assert first == second
    assert lenient.resolver.warnings == [SetWarning("s", "code", ("77",), "Drug")]


def test_site_accepts_a_form_only_if_its_vocabulary_gives_the_same_codes():
    encoded = encode_text("entry.start")
    assert decode_form(encoded, Graph(SCHEMA, build_vocabulary({"20": ["91"]})))
    with pytest.raises(InvalidRequest, match="digest differs"):
        decode_form(encoded, Graph(SCHEMA, build_vocabulary({"10": ["11", "12"]})))
    with pytest.raises(InvalidRequest, match="need a vocabulary"):
        decode_form(encoded, Graph(SCHEMA))


def test_expansion_is_limited():
    codes = [str(1000 + index) for index in range(limits.MAX_SET_CODES)]
    assert encode_text("entry.start", vocabulary=build_vocabulary({"10": codes[1:]}))
    with pytest.raises(TooLarge, match="codes in a set is 200,001"):
        encode_text("entry.start", vocabulary=build_vocabulary({"10": codes}))
    with pytest.raises(TooLarge, match="before exclusion"):
        encode_text("entry.start", vocabulary=build_vocabulary({"10": map(str, count())}))


def test_nesting_is_limited():
    fields = {}
    for _ in range(2000):
        fields = {"exclude": fields}
    with pytest.raises(TooLarge, match="nesting depth"):
        encode_text("TRUE", {}, {"s": fields})
