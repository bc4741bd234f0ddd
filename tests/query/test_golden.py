"""Golden vectors. A change to any of them redraws noise and charges budgets again."""

from hashlib import sha256

import pytest

from stickystats.query import identity
from stickystats.query.statistics.codec import decode_statistic, encode_statistic
from tests.support.query import PATIENTS as SCHEMA
from tests.support.strategies import canonicalize_statistic

# (request fields, definition, statistic id)
GOLDEN_STATISTICS = [
    (
        {"kind": "count", "rho": "0.00005"},
        '{"kind":"count","rho":"0.00005","version":1}',
        "cec84172dcdba6735b755f1f8f394e255a942adc6b6c8883d7a95c849713e011",
    ),
    (
        {
            "kind": "count",
            "where": "age >= 65 AND has_code(diagnoses, 'E11*', 'E13*')",
            "epsilon": "0.1",
        },
        '{"kind":"count","where":{"and":[{"column":"age","type":"integer","ranges":[["65",'
        '"120"]]},{"column":"diagnoses","type":"codes","prefixes":["E11","E13"]}]},'
        '"epsilon":"0.1","version":1}',
        "5dcd23c29a8a11395e92e6313713ba47b3f3bec725861de8d2f535a17e8c93f2",
    ),
    (
        {
            "kind": "histogram",
            "where": "NOT smoker",
            "by": [{"column": "sex"}, {"column": "age", "edges": [0, 18, 65, 121]}],
            "epsilon": "0.1",
        },
        '{"kind":"histogram","where":{"column":"smoker","type":"boolean","values":["false"]},'
        '"by":[{"column":"age","type":"integer","edges":["0","18","65","121"]},{"column":"sex",'
        '"type":"category","values":["female","male","other"]}],"epsilon":"0.1","version":1}',
        "a040d86802c99a6942267b90c0d579d7c93b15c42e017d030be97bd9d1065c82",
    ),
    (
        {
            "kind": "mean",
            "column": "hba1c",
            "lower": 4,
            "upper": 14,
            "by": [{"column": "sex"}],
            "epsilon": "0.5",
        },
        '{"kind":"mean","column":"hba1c","type":"decimal","scale":1,"lower":"4","upper":"14",'
        '"by":[{"column":"sex","type":"category","values":["female","male","other"]}],'
        '"epsilon":"0.5","version":1}',
        "7c35839e86de66b4964d3079c05f5750a0176cfceed1d1e7d75787b63fa40ec2",
    ),
    (
        {
            "kind": "variance",
            "column": "systolic_bp",
            "where": "1 = 0",
            "by": [{"column": "smoker"}, {"column": "bmi", "edges": [0, 18.5, 25]}],
            "rho": 2,
        },
        '{"kind":"variance","column":"systolic_bp","type":"integer","lower":"60","upper":"260",'
        '"where":false,"by":[{"column":"bmi","type":"decimal","scale":1,"edges":["0","18.5",'
        '"25"],"null":true},{"column":"smoker","type":"boolean","values":["false","true"],'
        '"null":true}],"rho":"2","version":1}',
        "5153615bf990f8c67e2a64a618afe247ea72cb4a2fd5958f08d78749d22e4d30",
    ),
    (
        {
            "kind": "histogram",
            "where": "(race IN ('white', 'asian') OR race IS NULL OR bmi <> 22.5) AND zip3 IS NULL",
            "by": [
                {
                    "cases": [
                        "last_visit < '2020-01-01'",
                        "NOT has_code(medications, 'é\"', 'A10*')",
                        "TRUE",
                    ]
                },
                {"column": "last_visit", "edges": ["1999-01-01", "2025-07-01"]},
            ],
            "rho": "1e-12",
        },
        '{"kind":"histogram","where":{"and":[{"column":"zip3","type":"integer","null":true},'
        '{"or":[{"column":"bmi","type":"decimal","scale":1,"ranges":[["10","22.4"],["22.6",'
        '"80"]]},{"column":"race","type":"category","values":["asian","white"],'
        '"null":true}]}]},"by":[{"column":"last_visit","type":"date","edges":["1999-01-01",'
        '"2025-07-01"]},{"cases":[{"column":"last_visit","type":"date","ranges":[["2000-01-01",'
        '"2019-12-31"]]},{"column":"medications","type":"codes","negated":true,"codes":["é\\""],'
        '"prefixes":["A10"]},true]}],"rho":"0.000000000001","version":1}',
        "fd08df17b849bcb89e9b0d23ecdfee833d0c67fdffa38a58d99f824d16a203c6",
    ),
]


@pytest.mark.parametrize(("fields", "definition", "statistic_id"), GOLDEN_STATISTICS)
def test_definition_and_statistic_id(fields, definition, statistic_id):
    statistic = canonicalize_statistic(fields, SCHEMA)
    assert encode_statistic(statistic).decode() == definition
    assert decode_statistic(definition.encode()) == statistic
    assert identity.get_statistic_id(definition.encode()).hex() == statistic_id


def test_draw_snapshot_and_release_ids():
    lineage, roster_id, statistic_id = b"L" * 32, b"R" * 32, b"S" * 32
    draw_id = identity.get_draw_id(lineage, "2027-01", statistic_id)
    snapshot_id = identity.get_network_snapshot_id(roster_id, lineage, ["2027-01", "2027-02"])
    release_id = identity.get_release_id(snapshot_id, [statistic_id, b"T" * 32])
    assert draw_id.hex() == "38d8a44e80704358539bec5db5b550792cc250d5f1344f02ccee9e2603ad4acc"
    assert snapshot_id.hex() == "fc3230af9698298c8156cd0e89fb4d0e390f2f6eb47a1dae69abe6902703a398"
    assert release_id.hex() == "2aea0e4e3de278c3b57fce15765763c6c57e8c323f048de44bee611e336b183b"


def test_hash_input_is_versioned_and_length_prefixed():
    encoded = b"\0\0\0\0\0\0\0\x0dstickystats/1\0\0\0\0\0\0\0\x01a\0\0\0\0\0\0\0\x02bc"
    assert identity.hash_fields("a", b"bc") == sha256(encoded).digest()
    splits = [("a", b"bc"), ("ab", b"c"), ("a", b"b", b"c"), ("a", b"bc", b"")]
    assert len({identity.hash_fields(*fields) for fields in splits}) == len(splits)
