import hashlib
import json
import re
from decimal import Decimal
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from stickystats.privacy.amounts import parse_cost
from stickystats.privacy.noise import sample_noise
from stickystats.protocol import parallel
from stickystats.protocol.document import InvalidDocument, assemble_document, expand_document
from stickystats.protocol.document_verification import verify_document
from stickystats.protocol.signed_values import InvalidReply
from stickystats.query.canonical.predicate import CategorySet
from stickystats.query.statistics.model import CasesAxis, EdgesAxis, Measure, Statistic, ValuesAxis
from tests.support.documents import create_assembly_job, create_roster

GOLDEN_PATH = Path(__file__).with_name("golden_document.json")

SMOKER = ValuesAxis("smoker", "boolean", ("false", "true"), True)
AGE = EdgesAxis("age", "integer", 0, (0, 65, 121), False)
IS_FEMALE = CategorySet("sex", ("f\u00e9minin",), False)
HBA1C = Measure("hba1c", "decimal", 1, 40, 140)
COUNT = Statistic("count", parse_cost("epsilon=0.1"), IS_FEMALE)
MEAN = Statistic("mean", parse_cost("epsilon=0.5"), axes=(SMOKER,), measure=HBA1C)
VARIANCE = Statistic("variance", parse_cost("rho=0.5"), measure=HBA1C)
HISTOGRAM = Statistic("histogram", parse_cost("rho=0.01"), axes=(AGE, CasesAxis((IS_FEMALE,))))
STATISTICS = [COUNT, HISTOGRAM, MEAN, VARIANCE]
# The variance is of 1,000 rows at 5.0 and 1,000 at 9.0, at each site.
VARIANCE_SUMS = [6_800_000, 2_600_000, 10_600_000]
SITE_VALUES = [
    [5120, 10, -4, 0, 77, 250_000, 750_000, -90, 20, 130, -10, *VARIANCE_SUMS],
    [-7, 31, 2, -1, 900, 100_000, 200_000, 15, -60, 300, 410, *VARIANCE_SUMS],
]


def render_document(statistics, site_values):
    job = create_assembly_job(statistics, site_values)
    document = expand_document(assemble_document(job))
    verify_document(document, job.roster)
    return document


def test_golden_document():
    """A failure here means that saved releases would no longer verify."""
    assert render_document(STATISTICS, SITE_VALUES) + b"\n" == GOLDEN_PATH.read_bytes()


def test_golden_digest_of_many_noisy_cells():
    axes = (EdgesAxis("age", "integer", 0, tuple(range(1001)), False),)
    measure = Measure("change", "decimal", 2, -3000, 1234)
    statistics = [
        Statistic(
            kind, parse_cost(cost), axes=axes, measure=None if kind == "histogram" else measure
        )
        for kind in ("histogram", "mean", "variance")
        for cost in ("epsilon=0.37", "rho=0.3")
    ]

    def generate_values(site_index, statistic):
        indexes, sensitivity = np.arange(statistic.value_count), statistic.sensitivity
        noise = sample_noise(
            site_index.to_bytes(32), b"", b"", statistic.cost, sensitivity, len(indexes)
        )
        return indexes * (indexes % 7) * sensitivity // 50 + noise

    site_values = [
        np.concatenate([generate_values(index, statistic) for statistic in statistics])
        for index in range(5)
    ]
    digest = hashlib.sha256(render_document(statistics, site_values)).hexdigest()
    assert digest == "a899800cd6b7438183fa123e8fce048b958a7d292a7aa87985938092177a7901"


def test_fields_follow_from_the_site_values():
    document = json.loads(render_document(STATISTICS, SITE_VALUES))
    assert list(document) == [
        "format",
        "id",
        "dataset",
        "snapshot",
        "roster",
        "sites",
        "statistics",
    ]
    assert [site["as_of"] for site in document["sites"]] == ["2026-12-31", None]
    count, histogram, mean, variance = document["statistics"]

    assert count["axes"] == []
    assert count["sites"] == {"site-001": {"values": [5120]}, "site-002": {"values": [-7]}}
    assert count["pooled"] == [{"estimate": 5113, "low": 5072, "high": 5154}]
    assert histogram["axes"][0] == {"column": "age", "labels": ["[0, 65)", "[65, 121)"]}
    assert [cell["estimate"] for cell in histogram["pooled"]] == [41, -2, -1, 977]

    assert mean["axes"] == [{"column": "smoker", "labels": ["false", "true", None]}]
    assert mean["sites"]["site-001"] == {
        "values": [6.5, None, 14.0],
        "sums": [[250_000, 750_000], [-90, 20], [130, -10]],
    }
    assert mean["pooled"][0]["estimate"] == round(4 + 10 * 35 / 130, 7)
    assert mean["pooled"][1] == {"estimate": None, "low": 4.0, "high": 14.0}

    assert variance["sites"]["site-002"] == {"values": [4.0], "sums": [VARIANCE_SUMS]}
    (cell,) = variance["pooled"]
    for interval, expected in ((cell, 4), (cell["standard_deviation"], 2), (cell["mean"], 7)):
        assert interval["estimate"] == expected
        assert expected - 0.1 < interval["low"] < expected < interval["high"] < expected + 0.1


def test_pooled_sums_may_exceed_int64():
    statistic = Statistic("mean", parse_cost("epsilon=1"), measure=HBA1C)
    document = json.loads(render_document([statistic], [[2**61, 3 * 2**61]] * 8))
    assert document["statistics"][0]["pooled"][0]["estimate"] == 6.5


@pytest.mark.parametrize("lower", [-(10**18), 10**18 - 100, 10**15])
@pytest.mark.parametrize("scale", [0, 12])
def test_means_of_huge_values_are_exact(lower, scale):
    measure = Measure("x", "decimal" if scale else "integer", scale, lower, lower + 100)
    statistic = Statistic("mean", parse_cost("epsilon=1"), measure=measure)
    document = json.loads(render_document([statistic], [[10**8, 3 * 10**8]]), parse_float=Decimal)
    assert document["statistics"][0]["pooled"][0]["estimate"] * 10**scale == lower + 25


@pytest.mark.parametrize(
    ("statistic", "valid_values", "invalid_values", "message"),
    [
        (COUNT, [1], [1, 2], "number of values differs"),
        (COUNT, [2**61], [2**61 + 1], "magnitude"),
        (VARIANCE, [1, 2, 1 - 2**63], [1, 2, -(2**63)], "magnitude"),
    ],
)
def test_unusable_values_name_their_site(statistic, valid_values, invalid_values, message):
    render_document([statistic], [valid_values, valid_values])
    with pytest.raises(InvalidReply, match=message) as error:
        assemble_document(create_assembly_job([statistic], [valid_values, invalid_values]))
    assert error.value.sites == ["site-002"]


def test_packed_and_plain_replies_give_the_same_document():
    plain, packed = (create_assembly_job(STATISTICS, SITE_VALUES, size) for size in (0, 80))
    assert len(packed.signed_values) == 2 * (64 + 80) < len(plain.signed_values)
    for job in (packed, plain):
        assert expand_document(assemble_document(job)) + b"\n" == GOLDEN_PATH.read_bytes()


@pytest.mark.parametrize("value", [2**60, -(2**60)])
def test_overflow_has_the_usual_reply_size_and_names_its_site(value):
    job = create_assembly_job(STATISTICS, [SITE_VALUES[0], [value, *SITE_VALUES[1][1:]]], 80)
    assert len(job.signed_values) == 2 * (64 + 80)
    with pytest.raises(InvalidReply, match="80 bytes") as error:
        assemble_document(job)
    assert error.value.sites == ["site-002"]


@pytest.mark.parametrize("thread_count", [1, 8])
def test_tasks_and_threads_change_no_byte_and_skip_no_signature(monkeypatch, thread_count):
    job = create_assembly_job(STATISTICS, SITE_VALUES * 13)
    expected = expand_document(assemble_document(job))
    monkeypatch.setattr("stickystats.protocol.document._MIN_STREAMED_VALUES", 1)
    monkeypatch.setattr(parallel, "VALUES_PER_TASK", 20)
    monkeypatch.setattr("stickystats.protocol.document._MIN_THREADED_VALUES", 1)
    assert expand_document(assemble_document(job, thread_count)) == expected
    for index, name in enumerate(job.roster.site_names):
        as_of = [*job.as_of[:index], "2000-01-01", *job.as_of[index + 1 :]]
        with pytest.raises(InvalidReply, match="signature") as error:
            assemble_document(replace(job, as_of=as_of), thread_count)
        assert error.value.sites == [name]


@pytest.mark.parametrize("packed_size_bytes", [0, 40_000])
@pytest.mark.parametrize("thread_count", [1, 8])
def test_large_histogram_verifies_and_each_fault_names_its_sites(packed_size_bytes, thread_count):
    axis = EdgesAxis("age", "integer", 0, tuple(range(20_001)), False)
    statistic = Statistic("histogram", parse_cost("rho=0.1"), axes=(axis,))
    values = np.random.default_rng(0).integers(-300, 5000, (11, statistic.value_count))
    job = create_assembly_job([statistic], values, packed_size_bytes)
    document = expand_document(assemble_document(job, thread_count))
    verify_document(document, job.roster)
    sites = json.loads(document)["statistics"][0]["sites"].values()
    assert [site["values"] for site in sites] == values.tolist()
    with pytest.raises(InvalidReply, match="signature") as error:
        assemble_document(replace(job, as_of=[None, *job.as_of[1:]]), thread_count)
    assert error.value.sites == ["site-001"]


def test_wrong_number_of_values_at_every_site_is_refused():
    with pytest.raises(InvalidReply, match="do not hold value_count=1 values"):
        assemble_document(create_assembly_job([COUNT], [[1, 2], [3, 4]]))


def test_signature_over_another_as_of_names_its_site():
    job = replace(create_assembly_job(STATISTICS, SITE_VALUES), as_of=[None, None])
    with pytest.raises(InvalidReply, match="signature") as error:
        assemble_document(job)
    assert error.value.sites == ["site-001"]


def test_job_with_inconsistent_identifiers_is_refused():
    job = replace(create_assembly_job(STATISTICS, SITE_VALUES), snapshots=["a", "b"])
    with pytest.raises(ValueError, match="does not follow"):
        assemble_document(job)


def test_every_altered_byte_is_detected():
    document, roster = render_document(STATISTICS, SITE_VALUES), create_roster(2)
    for offset, byte in enumerate(document):
        # Bit 0 keeps a digit a digit, and bit 5 changes the case of a letter.
        for mask in (0x01, 0x20):
            altered = document[:offset] + bytes([byte ^ mask]) + document[offset + 1 :]
            with pytest.raises(InvalidDocument):
                verify_document(altered, roster)


@pytest.mark.parametrize(
    ("pattern", "replacement", "message"),
    [
        (rb"\[5120\]", b"[5121]", "site-001: the signature"),
        (rb"\[5120\]", b"[%d]" % 2**70, "not a release document"),
        (rb"\[\[250000,750000\],", b"[[250000],", "not a release document"),
        (rb'"as_of":null', b'"as_of":"2027-01-01"', "site-002: the signature"),
        (rb'"2027-02"', b'"2027-03"', "has snapshot="),
        (rb'"epsilon":"0.1"', b'"epsilon":"0.2"', "has id="),
        (rb',\{"name":"site-002"[^}]*\}', b"", "has sites="),
        (rb',"site-002":\{"values":\[-7\]\}', b"", r"statistics\[0\] has no values of site-002"),
        (rb'"estimate":5113', b'"estimate":5114', "differs at byte"),
        (rb'"\[0, 65\)"', b'"[0, 64)"', "differs at byte"),
        (rb'"format":1,', b'"format":1,"note":"",', "differs at byte"),
        (rb'"format":1,', b'"format":3,', "has format 3; this version"),
        (rb"\}$", b"}\n", "differs at byte"),
        (rb"\}$", b"", "not a release document"),
    ],
)
def test_alteration_is_reported_with_its_cause(pattern, replacement, message):
    document = render_document(STATISTICS, SITE_VALUES)
    altered, replacement_count = re.subn(pattern, replacement, document, count=1)
    assert replacement_count == 1
    with pytest.raises(InvalidDocument, match=message):
        verify_document(altered, create_roster(2))


def test_another_roster_is_refused():
    with pytest.raises(InvalidDocument, match="has roster="):
        verify_document(render_document([COUNT], [[1], [2]]), replace(create_roster(2), version=2))


def test_damaged_stored_form_is_refused():
    stored = bytearray(assemble_document(create_assembly_job(STATISTICS, SITE_VALUES)))
    stored[len(stored) // 2] ^= 1
    with pytest.raises(InvalidDocument, match="damaged"):
        expand_document(bytes(stored))
