"""Every code of a request is compared with the vocabulary, in the spelling of its column."""

import json

import pytest

from stickystats.atlas.cohort import import_cohort
from stickystats.query.errors import UnmatchableCode
from stickystats.query.request import ReleaseRequest, define_request
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.binding import bind_statistics
from stickystats.query.statistics.empty_cells import EmptyCellFinder
from stickystats.query.statistics.warnings import iterate_warnings
from tests.atlas import definitions as atlas
from tests.support.events.evaluator import evaluate_outputs
from tests.support.events.fixtures import DATE, SCHEMA, VOCABULARY, MemoryVocabulary

ICD_CODES = ["E11", "E11.6", "E11.65", "E11.9", "I10"]
ICD_VOCABULARY = MemoryVocabulary(
    "icd10",
    dict.fromkeys(ICD_CODES, ""),
    {"E11": ["E11.6", "E11.65", "E11.9"], "E11.6": ["E11.65"]},
    {"I10": ["E11.9"]},
)
# The options of a column, and whether its rows and requests have the point.
SPELLINGS = [
    ("", True),
    (', ignore_characters = "."', False),
    (', ignore_characters = "-"', True),
    (", normalize = false", True),
    (', normalize = false, pattern = "[0-9A-Z]+"', False),
]


def create_schema(options, other_columns=""):
    return parse_schema(f"""
        dataset = "test"
        key = "id"
        columns.history = {{ type = "codes", system = "icd10"{options} }}
        events.conditions.start = {{ {DATE} }}
        events.conditions.code = {{ type = "code", system = "icd10"{options} }}
        {other_columns}
    """)


def define_count(where, schema, vocabulary, validates_codes=True, **fields):
    statistics = [{"kind": "count", "where": where, "rho": "1"}]
    request = ReleaseRequest(dataset=schema.dataset, statistics=statistics, **fields)
    return define_request(request, schema, validates_codes=validates_codes, vocabulary=vocabulary)


@pytest.mark.parametrize(("options", "has_point"), SPELLINGS)
@pytest.mark.parametrize(
    ("code_set", "expected"),
    [
        ("{'descendants': ['E11']}", "E11 E11.6 E11.65 E11.9"),
        ("{'descendants': ['E11.6'], 'codes': ['I10']}", "E11.6 E11.65 I10"),
        ("{'codes': ['E11*'], 'exclude': {'descendants': ['E11.6']}}", "E11 E11.9"),
        ("{'mapped': {'codes': ['I10']}}", "E11.9 I10"),
        ("{'codes': ['E11.9', 'E11.6*']}", "E11.6 E11.65 E11.9"),
    ],
)
def test_set_matches_the_stored_spelling(options, has_point, code_set, expected):
    def spell_codes(text):
        return text if has_point else text.replace(".", "")

    schema, code_sets = (
        create_schema(options),
        {"s": json.loads(spell_codes(code_set).replace("'", '"'))},
    )
    result = define_count("exists(conditions[s])", schema, ICD_VOCABULARY, code_sets=code_sets)
    nodes = bind_statistics([result.statistics[0].statistic], schema, ICD_VOCABULARY).nodes
    patients = {
        code: {"conditions": [{"start": 0, "code": spell_codes(code)}]} for code in ICD_CODES
    }
    matches = [
        code
        for code in ICD_CODES
        if evaluate_outputs(nodes.values(), schema, patients[code]) == [1]
    ]
    assert matches == expected.split()


@pytest.mark.parametrize(("options", "has_point"), SPELLINGS)
@pytest.mark.parametrize("where", ["has_code(history, '{}')", "first(conditions).code = '{}'"])
def test_unknown_code_is_refused_in_every_spelling(options, has_point, where):
    where = where.format("E11.99" if has_point else "E1199")
    with pytest.raises(UnmatchableCode, match="the vocabulary lacks code"):
        define_count(where, create_schema(options), ICD_VOCABULARY)


def test_set_keeps_its_form_if_ignored_characters_change_no_code():
    definitions = {
        define_count(
            "exists(conditions[s])",
            create_schema(options),
            ICD_VOCABULARY,
            code_sets={"s": {"descendants": ["E11"]}},
        )
        .statistics[0]
        .definition
        for options in ("", ', ignore_characters = "-"')
    }
    assert len(definitions) == 1


def test_set_on_a_union_tests_the_column_of_each_table():
    schema = create_schema(
        "",
        f"""
        events.conditions.reason = {{ type = "code", system = "icd10" }}
        events.drugs.start = {{ {DATE} }}
        events.drugs.code = {{ type = "code", system = "atc" }}
        events.drugs.reason = {{ type = "code", system = "icd10" }}
        """,
    )
    where, code_sets = "exists(union(conditions, drugs)[s])", {"s": {"codes": ["E11*"]}}
    with pytest.raises(UnmatchableCode, match="only code column is 'reason'"):
        define_count(where, schema, None, code_sets=code_sets)
    define_count(where, schema, None, validates_codes=False, code_sets=code_sets)  # For a repeat.
    define_count(where.replace("drugs", "first(conditions)"), schema, None, code_sets=code_sets)


@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("exists(conditions c WHERE has_code(c.code, 'E11'))", ["exact_code"]),
        ("if(smoker, first(conditions).code, last(conditions).code) = 'E11'", ["exact_code"]),
        ("has_code(history, 'E11') OR exists(labs)", ["exact_code"]),
        ("exists(labs m WHERE m.value > 10000)", ["matches_nobody"]),
        (
            "first(labs).code = '4548-4' AND has_code(last(conditions).code, 'E11*')",
            [],
        ),
    ],
)
def test_warnings_cover_event_conditions(where, expected):
    result = define_count(where, SCHEMA, VOCABULARY)
    warnings = iterate_warnings(result.statistics[0].statistic, EmptyCellFinder(SCHEMA))
    exact_codes = ["exact_code" for text in result.exact_code_warnings if text]
    assert [item.code for item in warnings] + exact_codes == expected


@pytest.mark.parametrize(
    ("codes", "expected"),
    [(["11", "12", "20"], "12"), (["10"], "10"), (["11", "12", "13"], None), (["20"], None)],
)
def test_exact_code_with_an_unlisted_descendant_has_a_warning(codes, expected):
    result = define_count("exists(drugs[s])", SCHEMA, VOCABULARY, code_sets={"s": {"codes": codes}})
    [warning] = result.exact_code_warnings
    assert warning.startswith(f"'{expected}' matches only") if expected else not warning


@pytest.mark.parametrize(
    ("table", "code_set", "expected"),
    [
        ("drugs", {"descendants": ["10"], "exclude": {"codes": ["10"]}}, None),
        ("drugs", {"codes": ["10"], "descendants": ["11", "12"]}, None),
        ("drugs", {"descendants": ["10"], "mapped": {"codes": ["10", "12"]}}, None),
        ("conditions", {"codes": ["E11*"], "exclude": {"codes": ["E11"]}}, None),
        ("drugs", {"descendants": ["10"], "exclude": {"codes": ["12"]}}, "12"),
        ("drugs", {"codes": ["10"], "descendants": ["12"]}, "10"),
        ("drugs", {"mapped": {"codes": ["12"]}}, "12"),
    ],
)
def test_exact_code_warning_reads_the_whole_set(table, code_set, expected):
    result = define_count(f"exists({table}[s])", SCHEMA, VOCABULARY, code_sets={"s": code_set})
    [warning] = result.exact_code_warnings
    assert warning.startswith(f"'{expected}' matches only") if expected else not warning


@pytest.mark.parametrize(
    ("table", "codes", "advice"),
    [
        ("conditions", ["E11"], "write 'E11*', in a `cases` axis"),
        ("drugs", ["11", "12", "13"], "`descendants`, in a `cases` axis"),
        ("drugs", ["11", "13"], ""),
    ],
)
def test_parent_code_on_an_axis_has_a_warning(table, codes, advice):
    statistic = {"kind": "histogram", "by": [{"column": "x", "values": codes}], "rho": "1"}
    define = {"x": f"first({table}).code"}
    request = ReleaseRequest(dataset="clinical", define=define, statistics=[statistic])
    [warning] = define_request(request, SCHEMA, vocabulary=VOCABULARY).exact_code_warnings
    assert warning.endswith(advice) and bool(warning) == bool(advice)


def define_cohort(entry_concepts, other_criteria=()):
    criteria = [{"DrugExposure": {"CodesetId": index}} for index in range(len(entry_concepts))]
    definition = atlas.build_definition(*criteria, *other_criteria)
    definition["ConceptSets"] = [
        {"id": index, "name": "drug", "expression": {"items": list(map(atlas.build_item, ids))}}
        for index, ids in enumerate(entry_concepts)
    ]
    return define_count("exists(cohort)", atlas.SCHEMA, VOCABULARY, **import_cohort(definition))


def test_cohort_needs_one_known_entry_concept():
    with pytest.raises(UnmatchableCode, match="no code of code set 'set0_drug' or 'set1_drug'"):
        define_cohort([[77], [78, 79]])
    assert len(define_cohort([[77], [11, 79]]).set_warnings) == 2
    assert len(define_cohort([[77]], [{"Death": {}}]).set_warnings) == 1
