"""Seeded coverage of sums, rates, stratified ratios and survival curves, with real noise."""

import numpy as np
import pytest

from tests.support.results import OUTCOME_SCHEMA, create_result, sum_moments

DOCUMENT_COUNT, TRIAL_COUNT = 4, 500  # Trials per document.
TRIALS = {"column": "batch", "edges": list(range(TRIAL_COUNT + 1))}
EXPOSED, OUTCOME, EVENT = {"column": "exposed"}, {"column": "outcome"}, ("outcome", True)
MIN_COVERAGE = 0.935  # Three standard errors below 95%.

pytestmark = [
    pytest.mark.parametrize(
        "cost", [{"rho": "0.002"}, {"epsilon": "0.3"}, {"epsilon": "3.7"}], ids=str
    ),
    pytest.mark.parametrize("is_sampled", [False, True]),
]


def create_results(fields, draw_values):
    return [
        create_result(
            fields, draw_values(np.random.default_rng(seed)), schema=OUTCOME_SCHEMA, seed=seed
        )
        for seed in range(DOCUMENT_COUNT)
    ]


def check_coverage(tables, expected, is_bounded=True):
    """A bound of None is infinite. `expected` has one value per row of a trial."""
    low, high = (
        np.array([table[name] for table in tables], dtype=float).reshape(-1, np.size(expected))
        for name in ("low", "high")
    )
    coverage = 1 - ((low > expected + 1e-9) | (high < expected - 1e-9)).mean(axis=0)
    assert coverage.min() >= MIN_COVERAGE, tables[0].title
    assert not (is_bounded and np.isnan(high).any())


@pytest.mark.parametrize("kind", ["mean", "variance"])
@pytest.mark.parametrize(
    ("row_count", "hazards"),
    [(1000, (0.01, 0.02)), (1000, (0.004, 0.00002)), (150, (0.1, 0.003)), (40, (0.002, 0.004))],
)
def test_sums_rates_and_rate_ratios_cover(cost, is_sampled, kind, row_count, hazards):
    def draw_values(generator):
        generator = generator if is_sampled else np.random.default_rng(0)
        shape = (TRIAL_COUNT if is_sampled else 1, 2, row_count)
        times = generator.geometric(np.reshape(hazards, (2, 1)), shape)
        censored = (times > 100).sum(axis=-1)[..., None] * sum_moments(
            np.array([100]), 0, 100, kind
        )
        sums = np.stack([censored, sum_moments(times, 0, 100, kind) - censored], axis=-2)
        return np.broadcast_to(sums, (TRIAL_COUNT, *sums.shape[1:]))

    fields = {"kind": kind, "column": "days", "by": [TRIALS, EXPOSED, OUTCOME], **cost}
    results, rates = create_results(fields, draw_values), np.array(hazards)
    by = ["batch", "exposed"]
    if not is_sampled:
        times = np.random.default_rng(0).geometric(np.reshape(hazards, (2, 1)), (2, row_count))
        sums = np.minimum(times, 100).sum(axis=1)
        rates = (times <= 100).sum(axis=1) / sums
        check_coverage([result.get_sums(by=by) for result in results], sums)
    tables = [result.get_rates(*EVENT, by=by, sampling_error=is_sampled) for result in results]
    check_coverage(tables, rates, row_count == 1000)
    options = {"rate": EVENT, "by": "batch", "sampling_error": is_sampled}
    tables = [result.get_ratio("exposed", True, False, **options) for result in results]
    check_coverage(tables, rates[1] / rates[0], row_count == 1000)


# Per stratum: the unexposed and the exposed rows, and then the risk of each.
STRATA = {
    "large": [(20_000, 2000, 0.05, 0.1), (3000, 9000, 0.3, 0.6), (8000, 8000, 0.1, 0.2)],
    "large, unequal ratios": [(20_000, 2000, 0.02, 0.4), (1500, 9000, 0.5, 0.2)],
    "large, 20 empty": [(9000, 3000, 0.1, 0.3), *[(0, 0, 0, 0)] * 20],
    "rare outcome": [(5000, 1000, 0.0006, 0.001)] * 4,
    "rare exposure": [(5000, 10, 0.1, 0.3)] * 20,
    "small": [(100, 40, 0.1, 0.4)] * 30,
    "many at the threshold": [(90, 40, 0.1, 0.4)] * 100,
    "many above the threshold": [(160, 40, 0.1, 0.4)] * 100,
    "near the noise": [(5000, 2000, 0.1, 0.3), *[(60, 30, 0.1, 0.3), (20, 10, 0.1, 0.3)] * 10],
    "certain": [(1000, 500, 0.95, 1.0)] * 3,
    "no exposed event": [(4000, 500, 0.1, 0.0)] * 3,
}


@pytest.mark.parametrize("name", STRATA)
def test_stratified_ratios_cover(cost, is_sampled, name):
    strata = np.array(STRATA[name])
    sizes, risks = strata[:, None, :2].astype(int), strata[:, None, 2:]

    def draw_values(generator):
        shape = (len(strata), TRIAL_COUNT, 2)
        events = np.broadcast_to(np.rint(sizes * risks), shape)
        events = generator.binomial(sizes, risks, shape) if is_sampled else events
        return np.stack([sizes - events, events], axis=-1)

    fields = {"kind": "histogram", "by": [TRIALS, EXPOSED, OUTCOME], **cost}
    results = create_results(fields, draw_values)
    unexposed, exposed, unexposed_risks, exposed_risks = strata[strata[:, 0] > 0].T
    options = {"proportion": EVENT, "strata": "site", "by": "batch", "sampling_error": is_sampled}
    for standardized, weights in (
        (False, exposed * unexposed / (exposed + unexposed)),
        (True, exposed),
    ):
        tables = [
            result.get_ratio("exposed", True, False, standardized=standardized, **options)
            for result in results
        ]
        expected = (weights @ exposed_risks) / (weights @ unexposed_risks)
        check_coverage(tables, expected, name.startswith("large"))


@pytest.mark.parametrize(
    ("row_count", "bin_count", "event_share", "censored_share"),
    [
        (20_000, 12, 0.02, 0.05),
        (3000, 18, 0.0005, 0.1),
        (3000, 18, 0.25, 0.1),
        (5000, 10, 0, 0.2),
        (300, 8, 0.05, 0.4),
        (60, 4, 0.1, 0.1),
    ],
)
def test_survival_covers(cost, is_sampled, row_count, bin_count, event_share, censored_share):
    at_risk = (1 - event_share - censored_share) ** np.arange(bin_count + 1)
    shares = np.outer(at_risk, [censored_share, event_share])
    shares[-1] = at_risk[-1], 0
    counts = row_count * shares if is_sampled else np.rint(row_count * shares)

    def draw_values(generator):
        if is_sampled:
            return generator.multinomial(row_count, shares.ravel(), TRIAL_COUNT)
        return np.tile(counts.ravel(), TRIAL_COUNT)

    expected = [1.0]  # Kaplan and Meier's estimate, since each bin is one day.
    for index, (_, events) in enumerate(counts[:-1]):
        expected.append(expected[-1] * (1 - events / counts[index:].sum()))
    days = {"column": "days", "edges": [*range(bin_count + 1), 100_000]}
    results = create_results(
        {"kind": "histogram", "by": [TRIALS, days, OUTCOME], **cost}, draw_values
    )
    options = {"by": "batch", "sampling_error": is_sampled}
    tables = [result.get_survival("days", EVENT, **options) for result in results]
    check_coverage(tables, np.array(expected))
    if row_count == 20_000:
        assert np.subtract(tables[0]["high"], tables[0]["low"]).max() < 0.03
