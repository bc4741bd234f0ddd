import hashlib
import math
from fractions import Fraction

import numpy as np
import opendp.prelude as dp
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from scipy import stats

from stickystats.privacy import noise
from stickystats.privacy._sampler import add_keystream_noise
from stickystats.privacy.amounts import AMOUNT_SCALE, Cost, parse_cost
from stickystats.privacy.noise import (
    MAX_SCALE,
    check_noise_scale,
    get_distribution,
    get_key_check_value,
    sample_noise,
)
from tests.support.reference_sampler import ReferenceSampler

KEY, DRAW_ID, FINGERPRINT = bytes(range(32)), bytes(range(32, 64)), bytes(range(64, 96))
# Keys are fixed, so these tests are deterministic.
MIN_P_VALUE = 1e-3


def sample_values(cost, sensitivity, value_count):
    return sample_noise(KEY, DRAW_ID, FINGERPRINT, parse_cost(cost), sensitivity, value_count)


def get_exact_parameter(cost, sensitivity):
    amount = Fraction(cost.amount, AMOUNT_SCALE)
    return sensitivity / amount if cost.unit == "epsilon" else sensitivity**2 / (2 * amount)


@st.composite
def generate_parameters(draw):
    amount = draw(st.integers(1, 10**6)) * 10 ** draw(st.integers(13, 30))
    cost = Cost(draw(st.sampled_from(["epsilon", "rho"])), amount)
    sensitivity = draw(st.integers(1, 2 ** draw(st.integers(0, 32))))
    assume(cost.unit == "rho" or get_exact_parameter(cost, sensitivity) <= MAX_SCALE)
    assume(get_exact_parameter(cost, sensitivity) <= MAX_SCALE**2)
    return cost, sensitivity


@pytest.mark.parametrize(
    ("cost", "sensitivity", "first_values", "digest"),
    [
        ("epsilon=0.1", 1, [-10, 0, -8, 1, 13, -69], "6ff3fc237fd5c5c5"),
        ("epsilon=3.3", 1, [0, 0, 0, 0, 0, 0], "826f0d34dc490979"),
        ("epsilon=0.123456789012", 100, [192, 18, -599, 398, -600, -71], "b55abaff292df12c"),
        ("epsilon=0.0001", 2**32, [-69168349578825], "db004ec5c06de9f0"),
        ("rho=0.00005", 1, [45, 197, 170, 35, -137, -126], "697f49eeda2c5290"),
        ("rho=0.7", 1, [-1, -1, 0, 0, 0, 0], "03dc5e3c4ea6f863"),
        ("rho=0.123456789012", 100, [-545, 121, -65, -139, -184, 249], "4386e74005359624"),
        ("rho=0.000000002", 2**32, [81999719390694], "08ab9586aa1e16a9"),
    ],
)
def test_golden_vectors(cost, sensitivity, first_values, digest):
    """A failure here means that released statistics would be drawn a second time."""
    values = sample_values(cost, sensitivity, 60_000)
    assert values[: len(first_values)].tolist() == first_values
    assert hashlib.sha256(values.astype("<i8").tobytes()).hexdigest()[:16] == digest


def test_golden_key_check_value():
    assert get_key_check_value(KEY).hex()[:32] == "4bfda37c44ebdf5d5fb7870dc767f5e8"
    assert get_key_check_value(DRAW_ID) != get_key_check_value(KEY)


@settings(deadline=None, max_examples=150)
@given(generate_parameters(), st.binary(max_size=32))
def test_values_equal_the_reference_sampler(parameters, draw_id):
    reference = ReferenceSampler(KEY, draw_id, FINGERPRINT, *parameters)
    expected = [reference.sample_value() for _ in range(40)]
    assert sample_noise(KEY, draw_id, FINGERPRINT, *parameters, 40).tolist() == expected


@pytest.mark.parametrize(
    ("unit", "amount"), [("epsilon", AMOUNT_SCALE // 2**14), ("rho", AMOUNT_SCALE // 2**25)]
)
def test_largest_scale_equals_the_reference_sampler(unit, amount):
    parameters = Cost(unit, amount), 2**32 if unit == "epsilon" else 2**34
    assert get_exact_parameter(*parameters) in (MAX_SCALE, MAX_SCALE**2)
    reference = ReferenceSampler(KEY, DRAW_ID, FINGERPRINT, *parameters)
    expected = [reference.sample_value() for _ in range(2000)]
    assert sample_noise(KEY, DRAW_ID, FINGERPRINT, *parameters, 2000).tolist() == expected


@given(generate_parameters())
def test_parameter_is_only_rounded_up(parameters):
    exact = max(get_exact_parameter(*parameters), Fraction(1, 2**16))
    assert exact <= get_distribution(*parameters).parameter < exact * (1 + Fraction(1, 2**23))


@pytest.mark.parametrize(
    ("cost", "sensitivity"),
    [
        *(("epsilon=" + amount, 1) for amount in ("7", "1", "0.7", "0.1", "0.003")),
        *(("rho=" + amount, 1) for amount in ("6", "0.6", "0.5", "0.07", "0.00005")),
        ("epsilon=0.123456789012", 100),
        ("rho=0.123456789012", 100),
    ],
)
def test_frequencies_match_the_exact_probabilities(cost, sensitivity):
    values = sample_values(cost, sensitivity, 2_000_000)
    parameter = float(get_exact_parameter(parse_cost(cost), sensitivity))
    support = np.arange(-40_000, 40_001)
    exponents = np.abs(support) if cost.startswith("epsilon") else support**2 / 2
    weights = np.exp(-exponents / parameter)
    expected = weights / weights.sum() * len(values)
    observed = np.bincount(values - support[0], minlength=len(support))
    first, last = np.flatnonzero(expected >= 20)[[0, -1]]
    bin_starts = [0, *range(first + 1, last + 1)]
    result = stats.chisquare(*(np.add.reduceat(x, bin_starts) for x in (observed, expected)))
    assert result.pvalue > MIN_P_VALUE


@pytest.mark.parametrize(
    ("cost", "sensitivity"),
    [("epsilon=1e-12", 1), ("epsilon=0.0001", 2**32), ("rho=1e-12", 1), ("rho=2e-9", 2**32)],
)
def test_huge_scales_match_the_continuous_limit_and_hide_low_bits(cost, sensitivity):
    values = sample_values(cost, sensitivity, 500_000)
    parameter = float(get_exact_parameter(parse_cost(cost), sensitivity))
    is_laplace = cost.startswith("epsilon")
    limit = stats.laplace(0, parameter) if is_laplace else stats.norm(0, math.sqrt(parameter))
    assert stats.kstest(values, limit.cdf).pvalue > MIN_P_VALUE
    assert stats.chisquare(np.bincount(values % 1024)).pvalue > MIN_P_VALUE


@pytest.mark.parametrize("cost", ["epsilon=1000", "epsilon=1e29", "rho=1000", "rho=1e29"])
def test_huge_costs_add_no_noise(cost):
    assert not sample_values(cost, 1, 10_000).any()


@pytest.mark.parametrize(
    ("cost", "scale"), [("epsilon=2", 0.5), ("epsilon=0.1", 10), ("rho=2", 0.5), ("rho=0.005", 10)]
)
def test_distribution_matches_opendp(cost, scale):
    dp.enable_features("contrib")
    domain = dp.vector_domain(dp.atom_domain(T=int))
    if cost.startswith("epsilon"):
        measurement = dp.m.make_laplace(domain, dp.l1_distance(T=int), scale=float(scale))
    else:
        measurement = dp.m.make_gaussian(domain, dp.l2_distance(T=int), scale=float(scale))
    assert measurement.map(1) == pytest.approx(parse_cost(cost).amount / AMOUNT_SCALE)
    limit = math.ceil(2 * scale)
    table = [
        np.bincount(np.clip(values, -limit, limit) + limit)
        for values in (measurement([0] * 30_000), sample_values(cost, 1, 300_000))
    ]
    # OpenDP cannot be seeded, so the threshold makes a false failure negligible.
    assert stats.chi2_contingency(table).pvalue > 1e-8


def get_independence_p_value(left, right):
    bins = [np.digitize(x, np.quantile(x, np.arange(1, 8) / 8)) for x in (left, right)]
    return stats.chi2_contingency(stats.contingency.crosstab(*bins).count).pvalue


@pytest.mark.parametrize("cost", ["epsilon=0.01", "rho=0.0001"])
@pytest.mark.parametrize("lag", [1, 2, 3, 64])
def test_cells_are_independent(cost, lag):
    values = sample_values(cost, 1, 200_000)
    assert get_independence_p_value(values[:-lag], values[lag:]) > MIN_P_VALUE


@pytest.mark.parametrize(
    "change",
    [
        {"noise_key": bytes(32)},
        {"draw_id": bytes(32)},
        {"fingerprint": bytes(32)},
        {"draw_id": DRAW_ID + FINGERPRINT[:1], "fingerprint": FINGERPRINT[1:]},
        {"cost": parse_cost("epsilon=0.005")},
        {"cost": parse_cost("epsilon=0.010000000001")},
        {"cost": parse_cost("rho=0.01")},
        {"cost": parse_cost("epsilon=0.02"), "sensitivity": 2},
    ],
)
def test_any_other_input_gives_independent_noise(change):
    arguments = {
        "noise_key": KEY,
        "draw_id": DRAW_ID,
        "fingerprint": FINGERPRINT,
        "cost": parse_cost("epsilon=0.01"),
        "sensitivity": 1,
        "value_count": 50_000,
    }
    values, other_values = sample_noise(**arguments), sample_noise(**arguments | change)
    assert get_independence_p_value(values, other_values) > MIN_P_VALUE


@pytest.mark.parametrize("cost", ["epsilon=0.1", "rho=0.001"])
def test_values_depend_on_neither_the_count_nor_the_keystream_estimate(cost, monkeypatch):
    expected = sample_values(cost, 1, 5000)
    monkeypatch.setattr(noise, "_estimate_bytes_per_value", lambda _: 0)
    monkeypatch.setattr(noise, "_describe_sampler", noise._describe_sampler.__wrapped__)
    for value_count in (0, 1, 9, 100, 5000):
        assert np.array_equal(sample_values(cost, 1, value_count), expected[:value_count])


@pytest.mark.parametrize("cost", ["epsilon=0.3", "rho=0.003"])
def test_truncated_keystream_never_gives_other_values(cost):
    distribution = get_distribution(parse_cost(cost), 1)
    keystream = hashlib.shake_128(b"keystream").digest(1000)
    outputs = []
    for size_bytes in range(len(keystream)):
        if output := add_keystream_noise(np.arange(20), keystream[:size_bytes], *distribution):
            outputs.append(output)
    assert 0 < len(outputs) < 900
    assert len(set(outputs)) == 1


def test_kernel_refuses_a_constant_keystream_and_parameters_out_of_range():
    values = np.zeros(1, dtype=np.int64)
    with pytest.raises(OverflowError, match="not uniformly random"):
        add_keystream_noise(values, b"\0\1" + bytes(10_000), 10, 0, 0)
    for parameters in [(0, 0, 0), (2**48, 0, 0), (1, 41, 0), (1, -1, 0), (1, 30, 2**30)]:
        with pytest.raises(ValueError, match="out of range"):
            add_keystream_noise(values, bytes(100), *parameters)


@pytest.mark.parametrize(
    ("cost", "sensitivity", "message"),
    [
        ("epsilon=0", 1, "must be positive"),
        ("rho=1", 0, "must be positive"),
        ("epsilon=1e-12", 71, "above 2"),
        ("rho=1e-12", 2**32, "above 2"),
    ],
)
def test_unusable_parameters_are_refused(cost, sensitivity, message):
    with pytest.raises(ValueError, match=message):
        check_noise_scale(parse_cost(cost), sensitivity)


def test_short_noise_key_is_refused():
    with pytest.raises(ValueError, match="noise_key has 0 bytes"):
        sample_noise(b"", DRAW_ID, FINGERPRINT, parse_cost("rho=1"), 1, 1)
