"""Sums, rates, stratified ratios and life tables without noise, against their textbook formulas."""

import numpy as np
import pytest
from matplotlib import pyplot

from stickystats.query.schema.model import parse_schema
from tests.support.results import EXACT, OUTCOME_SCHEMA, create_result, sum_moments

BATCH = {"column": "batch", "edges": [0, 1, 2]}
EXPOSED, OUTCOME, EVENT = {"column": "exposed"}, {"column": "outcome"}, ("outcome", True)
NULLABLE_SCHEMA = parse_schema("""
dataset = "trials"
key = "id"
columns.age = { type = "integer", min = 0, max = 100, nullable = true }
columns.outcome = { type = "boolean" }
""")
# Over a bin of 30 days, a censored row is at risk on 15.5.
CURVE = np.cumprod([1, 1 - 900 / (10_000 - 2000 * 14.5 / 30), 1 - 1400 / (7100 - 200 * 14.5 / 30)])
GROUPS = ("exposed", True, False)
# By site, batch, exposure and outcome.
COUNTS = np.random.default_rng(0).integers(500, 20_000, (3, 2, 2, 2))
DAYS = COUNTS * np.random.default_rng(1).integers(10, 90, COUNTS.shape)


def create_exact_result(values, **fields):
    return create_result({**fields, **EXACT}, values, schema=OUTCOME_SCHEMA)


@pytest.fixture
def mean():
    sums = np.stack([DAYS, 100 * COUNTS - DAYS], axis=-1)
    return create_exact_result(sums, kind="mean", column="days", by=[BATCH, EXPOSED, OUTCOME])


@pytest.fixture
def histogram():
    # By bin, exposure and outcome.
    counts = np.array([[[2000, 900], [0, 0]], [[200, 1400], [0, 500]], [[5000, 500], [500, 0]]])
    days = {"column": "days", "edges": [0, 30, 60, 101]}
    return create_exact_result([counts, 0 * counts], kind="histogram", by=[days, EXPOSED, OUTCOME])


@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_sum_is_that_of_the_clamped_values(kind):
    sums = sum_moments(np.array([150, 255, 301, 700]), 200, 400, kind)
    result = create_result({"kind": kind, "column": "bmi", "lower": 20, "upper": 40, **EXACT}, sums)
    assert result.get_sums()["estimate"] == pytest.approx([20 + 25.5 + 30.1 + 40])


def test_rates_divide_events_by_the_time_of_all_rows(mean):
    table = mean.get_rates(*EVENT, per=365, by="exposed", only={"batch": "[1, 2)"}, per_site=True)
    expected = 365 * COUNTS[:, 1, :, 1] / DAYS[:, 1].sum(axis=-1)
    assert table["estimate"] == pytest.approx(expected.T.ravel())


@pytest.mark.parametrize(("measure", "bases"), [("proportion", COUNTS), ("rate", DAYS)])
@pytest.mark.parametrize("standardized", [False, True])
@pytest.mark.parametrize(
    ("options", "summed_axes"),
    [
        ({"strata": ["site", "batch"]}, (0, 1)),
        ({"strata": "site", "by": "batch"}, 0),
        ({"strata": "batch", "per_site": True}, 1),
    ],
)
def test_stratified_ratios(mean, measure, bases, standardized, options, summed_axes):
    n0, n1 = np.moveaxis(bases.sum(axis=-1), -1, 0)
    c, a = np.moveaxis(COUNTS[..., 1], -1, 0)
    terms = (a, n1 * c / n0) if standardized else (a * n0 / (n0 + n1), c * n1 / (n0 + n1))
    expected = np.ravel(terms[0].sum(axis=summed_axes) / terms[1].sum(axis=summed_axes))
    table = mean.get_ratio(*GROUPS, standardized=standardized, **{measure: EVENT}, **options)
    assert table["estimate"] == pytest.approx(expected)
    assert table["omitted_share"] == [0] * len(expected)


def test_mantel_haenszel_interval_matches_greenland_and_robins():
    counts = np.array([[[19_000, 1000], [1800, 200]], [[2100, 900], [3600, 5400]]])
    result = create_exact_result(counts, kind="histogram", by=[BATCH, EXPOSED, OUTCOME])
    table = result.get_ratio(*GROUPS, proportion=EVENT, strata="batch", sampling_error=True)
    (n0, n1), (c, a), n = counts.sum(axis=-1).T, counts[..., 1].T, counts.sum(axis=(1, 2))
    variance = ((n0 * n1 * (a + c) - a * c * n) / n**2).sum() / (a @ (n0 / n)) / (c @ (n1 / n))
    expected = 2 * np.exp(1.96 * np.sqrt(variance) * np.array([-1, 1]))
    assert [*table["low"], *table["high"]] == pytest.approx(expected, rel=0.002)


def test_stratum_without_a_reference_group_is_omitted_and_reported():
    counts = [[[900, 100], [240, 60]], [[0, 0], [50, 50]]]
    result = create_exact_result(counts, kind="histogram", by=[BATCH, EXPOSED, OUTCOME])
    table = result.get_ratio(*GROUPS, proportion=EVENT, strata="batch", standardized=True)
    assert (table["estimate"], table["omitted_share"]) == (pytest.approx([2]), [0.25])


def test_life_table(histogram):
    table = histogram.get_survival("days", EVENT, max_time=100, by="exposed", sampling_error=True)
    assert table["days"] == [0, 30, 60] * 2
    assert table["estimate"] == pytest.approx([*CURVE, 1, 1, 0.5])
    assert table["at_risk"] == [10_000, 7100, 5500, 1000, 1000, 500]
    greenwood_margin = 1.96 * 0.72 * np.sqrt(900 / 9000 / 8100 + 1400 / 7000 / 5600)
    censoring_range = (1 - 900 / 10_000) * (1 - 1400 / 7100) - (1 - 900 / 8000) * (1 - 1400 / 6900)
    expected_width = 2 * greenwood_margin + censoring_range
    assert table["high"][2] - table["low"][2] == pytest.approx(expected_width, rel=0.01)


@pytest.mark.parametrize(("censors_first", "expected"), [(False, [0.9, 0.72]), (True, [0.8, 0.4])])
def test_bins_of_one_day_give_the_kaplan_meier_estimate(censors_first, expected):
    days = {"column": "days", "edges": [0, 1, 2, 100_000]}
    counts = np.array([[500, 100], [240, 80], [80, 0]]) * 1000
    result = create_exact_result(counts, kind="histogram", by=[days, OUTCOME])
    table = result.get_survival("days", EVENT, censors_first=censors_first, sampling_error=True)
    assert table["estimate"] == pytest.approx([1, *expected])
    assert np.subtract(table["high"], table["low"]).max() < 0.01


@pytest.mark.parametrize(
    "options",
    [{"only": {"outcome": True}}, {"proportion": EVENT}, {"proportion": EVENT, "strata": "site"}],
    ids=str,
)
def test_ratio_to_no_event_has_only_a_lower_bound(options):
    result = create_exact_result([[500, 0], [470, 30]], kind="histogram", by=[EXPOSED, OUTCOME])
    table = result.get_ratio(*GROUPS, sampling_error=True, **options)
    assert (table["estimate"], table["high"]) == ([None], [None])
    assert 4 < table["low"][0] < 8.1  # The exact conditional bound is 8.0.


def test_ratio_of_small_noisy_counts_has_no_estimate_without_bounds():
    fields = {
        "kind": "histogram",
        "by": [BATCH | {"edges": list(range(401))}, EXPOSED],
        "rho": "0.01",
    }
    result = create_result(fields, [[5, 20]] * 400, schema=OUTCOME_SCHEMA)
    table = result.get_ratio(*GROUPS, by="batch")
    estimate, low, high = (np.array(table[name], float) for name in ("estimate", "low", "high"))
    assert (np.isnan(estimate) == np.isnan(high)).all() and np.isnan(high).sum() > 200
    assert (low[np.isnan(high)] > 0).sum() > 100 and not (low < 0).any()
    assert ((low > 4) | (high < 4)).mean() < 0.05


def test_site_without_rows_has_no_curve(histogram):
    table = histogram.get_survival("days", EVENT, max_time=100, per_site=True)
    assert [table[name][-1] for name in ("estimate", "low", "high")] == [None, 0, 1]
    assert table["estimate"][::2] == table.pooled["estimate"]


def test_survival_plot_has_one_curve_per_group(histogram):
    figure = histogram.get_survival("days", EVENT, max_time=100, by="exposed").plot()
    points = np.array([line.get_xydata() for line in figure.axes[0].lines])
    pyplot.close(figure)
    expected = np.array([[[0, 1], [30, CURVE[1]], [60, CURVE[2]]], [[0, 1], [30, 1], [60, 0.5]]])
    assert points == pytest.approx(expected)


def test_survival_refuses_edges_that_can_omit_survivors(histogram):
    with pytest.raises(ValueError, match="last edge of 'days' is 101"):
        histogram.get_survival("days", EVENT)


def test_survival_refuses_edges_that_can_omit_early_events():
    days = {"column": "days", "edges": [30, 60, 100_000]}
    result = create_exact_result([[0, 10], [50, 0]], kind="histogram", by=[days, OUTCOME])
    with pytest.raises(ValueError, match="first edge of 'days' is 30"):
        result.get_survival("days", EVENT)
    assert result.get_survival("days", EVENT, min_time=30)["estimate"] == pytest.approx([1, 5 / 6])


@pytest.mark.parametrize("cost", [EXACT, {"epsilon": "0.1"}], ids=str)
def test_survival_refuses_null_times_beyond_the_noise(cost):
    def get_survival(null_count, seed):
        days = {"column": "age", "edges": [0, 30, 100_000]}
        fields = {"kind": "histogram", "by": [days, OUTCOME], **cost}
        counts = [[100, 50], [500, 50], [null_count, 0]]
        result = create_result(fields, counts, schema=NULLABLE_SCHEMA, seed=seed)
        return result.get_survival("age", EVENT)

    assert all(len(get_survival(0, seed)) == 2 for seed in range(200))
    with pytest.raises(ValueError, match="'age' is null in about"):
        get_survival(900, 0)


def test_sampling_error_of_a_rate_names_its_assumption(mean):
    for is_sampled in (False, True):
        for table in (
            mean.get_rates(*EVENT, sampling_error=is_sampled),
            mean.get_ratio(*GROUPS, rate=EVENT, strata="batch", sampling_error=is_sampled),
        ):
            assert ("constant hazard" in str(table)) == is_sampled
            assert (b"constant hazard" in table.to_json()) == is_sampled


def test_table_names_the_edges_that_it_sums_over(mean):
    assert mean.get_rates("outcome", np.True_).subset == "without batch outside [0, 2)"


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"strata": "batch"}, "exactly one of"),
        ({"rate": EVENT, "proportion": EVENT}, "exactly one of"),
        ({"rate": EVENT, "standardized": True}, "needs `strata`"),
        ({"rate": EVENT, "strata": "exposed"}, "cannot use the groups'"),
        ({"rate": EVENT, "strata": "outcome"}, "used twice"),
        ({"rate": EVENT, "strata": "site", "per_site": True}, "cannot include 'site'"),
        ({"rate": "outcome"}, "must be a pair"),
        ({"rate": EVENT, "only": {"outcome": False}}, "outside the cells"),
    ],
)
def test_invalid_ratios_are_refused(mean, options, message):
    with pytest.raises(ValueError, match=message):
        mean.get_ratio(*GROUPS, **options)


def test_rate_needs_a_mean(histogram):
    with pytest.raises(ValueError, match="a rate needs a statistic of kind 'mean'"):
        histogram.get_rates(*EVENT)
