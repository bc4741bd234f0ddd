import base64
import json
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from stickystats.client.release import Release
from stickystats.privacy.amounts import parse_cost
from stickystats.protocol.document import InvalidDocument, assemble_document, expand_document
from stickystats.protocol.document_verification import verify_document
from stickystats.protocol.masks import sum_masked_values
from stickystats.protocol.signed_values import InvalidReply
from stickystats.query.statistics.model import EdgesAxis, Measure, Statistic, ValuesAxis
from tests.support.documents import (
    create_assembly_job,
    create_mechanism,
    create_roster,
    mask_site_values,
)

GOLDEN_PATH = Path(__file__).with_name("golden_pooled_document.json")
COST, MECHANISM = parse_cost("rho=0.01"), create_mechanism(3, 1)
SEX = ValuesAxis("sex", "category", ("female", "male"), False)
MEASURE = Measure("hba1c", "decimal", 1, 40, 140)
COUNT = Statistic("count", COST, pooled=MECHANISM)
MEAN = Statistic("mean", COST, measure=MEASURE, pooled=MECHANISM)
STATISTICS = [
    COUNT,
    replace(COUNT, kind="histogram", axes=(SEX,)),
    MEAN,
    replace(MEAN, kind="variance"),
]
SITE_VALUES = [
    [1000, 600, -7, 30_000, 70_000, 4_000_000, 1_000_000, 5_000_000],
    [2000, 900, 2, 60_000, 140_000, 8_000_000, 2_000_000, 10_000_000],
    [-3, 0, 1, -120, 45, 9000, -20_000, 31_000],
]


def create_document(statistics=STATISTICS, site_values=SITE_VALUES):
    job = create_assembly_job(statistics, mask_site_values(statistics, site_values))
    return expand_document(assemble_document(job))


def test_document_is_frozen_and_verifies():
    assert create_document() + b"\n" == GOLDEN_PATH.read_bytes()
    verify_document(create_document(), create_roster(3))


def test_document_has_totals_and_no_site_values():
    fields = json.loads(create_document())
    count, histogram, mean, variance = fields["statistics"]
    assert fields["format"] == 2
    assert not any("sites" in result for result in fields["statistics"])
    # Three sites add variance 1 / (2 * 0.01 * 2) = 25 each, and 1.96 * sqrt(75) is 16.97.
    assert count["pooled"] == [{"estimate": 2997, "low": 2980, "high": 3014}]
    assert [cell["estimate"] for cell in histogram["pooled"]] == [1500, -4]
    assert mean["sums"] == [[89_880, 210_045]]
    assert mean["pooled"][0]["low"] < 7 < mean["pooled"][0]["high"]
    assert variance["pooled"][0]["low"] < 1 < variance["pooled"][0]["high"]


def test_client_derives_the_intervals_of_the_document():
    release = Release(create_document())
    count, histogram, mean, variance = release.statistics
    assert release.output == "pooled" and count.sites == {}
    assert count.get_totals().to_records() == [{"estimate": 2997, "low": 2980, "high": 3014}]
    assert histogram.get_totals().to_records() == [{"estimate": 1496, "low": 1472, "high": 1520}]
    assert mean.get_means()["low"] == pytest.approx([mean.pooled[0].low], abs=1e-6)
    assert variance.get_standard_deviations()["high"][0] ** 2 == pytest.approx(
        variance.pooled[0].high
    )
    assert len(count.get_plot_table(None)) == 1
    for read_sites in (count.to_site_table, lambda: release.to_table(include_sites=True)):
        with pytest.raises(ValueError, match="no site's own values"):
            read_sites()


@given(st.lists(st.tuples(*[st.integers(-(2**63), 2**63 - 1)] * 2), min_size=1, max_size=5))
def test_masked_sums_total_exactly_beyond_64_bits(site_values):
    totals = sum_masked_values(mask_site_values([MEAN], site_values), MEAN.words_per_value)
    assert totals == [sum(column) for column in zip(*site_values, strict=True)]


def test_total_of_all_sites_but_one_is_uniform_in_every_bit():
    statistic = replace(MEAN, axes=(EdgesAxis("age", "integer", 0, tuple(range(20_001)), False),))
    words = mask_site_values([statistic], np.zeros((5, statistic.value_count), np.int64))
    assert not any(sum_masked_values(words, 2))
    for index in range(5):
        totals = sum_masked_values(np.delete(words, index, axis=0), 2)
        encoded = b"".join(total.to_bytes(16, signed=True) for total in totals)
        bits = np.unpackbits(np.frombuffer(encoded, np.uint8)).reshape(-1, 128)
        assert np.abs(bits.mean(axis=0) - 0.5).max() < 0.015


def test_every_parameter_of_the_mechanism_changes_the_masks():
    variants = [
        COUNT,
        replace(COUNT, cost=parse_cost("rho=0.02")),
        replace(COUNT, pooled=replace(MECHANISM, max_colluding=2)),
        replace(COUNT, pooled=replace(MECHANISM, snapshot="0" * 64)),
    ]
    assert len(np.unique(mask_site_values(variants, [[0] * 4] * 3))) == 12


def test_masks_that_do_not_cancel_are_not_published():
    words = mask_site_values([COUNT], [[1], [2], [3]])
    words[1] = 2
    with pytest.raises(InvalidReply, match="masks do not cancel"):
        assemble_document(create_assembly_job([COUNT], words))


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b'"estimate":2997', b'"estimate":2998'),
        (b'"low":2980', b'"low":2990'),
        (b"89880", b"89881"),
        (b'"max_colluding":1', b'"max_colluding":2'),
        (b'"format":2', b'"format":1'),
        (b'"masked":{"site-001"', b'"masked":{"site-004"'),
    ],
)
def test_altered_document_is_rejected(old, new):
    assert old in create_document()
    with pytest.raises(InvalidDocument):
        verify_document(create_document().replace(old, new), create_roster(3))


def test_masked_values_with_the_same_total_are_rejected_by_their_signatures():
    document = create_document([COUNT], [[1], [2], [3]])
    words = mask_site_values([COUNT], [[1], [2], [3]])
    for row, change in zip(words, (1, -1, 0), strict=True):
        document = document.replace(base64.b64encode(row), base64.b64encode(row + change))
    with pytest.raises(InvalidDocument, match="site-001, site-002: the signature"):
        verify_document(document, create_roster(3))


def test_mechanism_of_another_network_is_rejected():
    statistic = replace(COUNT, pooled=create_mechanism(4, 1))
    with pytest.raises(InvalidDocument, match="of 4 sites"):
        verify_document(create_document([statistic], [[1], [2], [3]]), create_roster(3))
