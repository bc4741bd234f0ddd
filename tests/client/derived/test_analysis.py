"""Derived tables: exact values without noise, and the coverage of intervals by simulation."""

import datetime

import numpy as np
import pytest

from stickystats.privacy.amounts import parse_cost
from stickystats.privacy.derived import Noise, estimate_counts
from stickystats.privacy.noise import sample_noise
from stickystats.query.schema.model import parse_schema
from tests.support.results import EXACT, create_result, sum_moments

CASES = {"cases": ["age < 18", "smoker"]}
SEX = {"column": "sex"}
COUNTS = np.arange(1, 19).reshape(2, 3, 3) ** 2  # Site, sex, case.

# Each cell of this axis is one independent trial.
TRIAL_COUNT = 1000
TRIALS = {"column": "admissions", "edges": list(range(TRIAL_COUNT + 1))}
SEED_COUNT = 4
# Three standard errors below 95%, for 4,000 trials.
MIN_COVERAGE = 0.9396
COSTS = [{"rho": "0.005"}, {"epsilon": "0.1"}]


@pytest.fixture(scope="module")
def histogram():
    return create_result({"kind": "histogram", "by": [CASES, SEX], **EXACT}, COUNTS)


def test_totals_sum_the_other_axes(histogram):
    assert histogram.get_totals()["estimate"] == [COUNTS.sum()]
    table = histogram.get_totals(by=["case", "sex"], only={"sex": ["other", "female", "other"]})
    assert table["estimate"] == COUNTS.sum(axis=0)[[2, 0]].T.ravel().tolist()
    assert table["sex"] == ["other", "female"] * 3
    assert table["case"][::2] == [*histogram.axes[1].labels[:2], "otherwise"]


def test_grouping_of_none_is_absent(histogram):
    assert histogram.get_totals(by=None, only=None)["estimate"] == [COUNTS.sum()]
    arguments = ("sex", "male", "female")
    table = histogram.get_difference(*arguments, by=None, only=None, per_site=None)
    assert table["estimate"] == histogram.get_difference(*arguments)["estimate"]
    for grouping in ({"bye": None}, {"by": float("nan")}, {"only": 0}):
        with pytest.raises(TypeError):
            histogram.get_totals(**grouping)


@pytest.mark.parametrize("selector", [None, 2, "2", "otherwise"])
def test_totals_per_site(histogram, selector):
    table = histogram.get_totals(by="sex", only={"case": selector}, per_site=True)
    assert table["estimate"] == COUNTS[:, :, 2].T.ravel().tolist()
    assert table["site"] == ["site-001", "site-002"] * 3
    assert table.pooled["estimate"] == COUNTS[:, :, 2].sum(axis=0).tolist()


def test_attrition(histogram):
    table = histogram.get_attrition(["minor", "smoker"], only={"sex": "male"})
    cells = COUNTS[:, 1].sum(axis=0).tolist()
    assert table["step"] == ["all rows", "minor", "smoker"]
    assert "keeps rows whose case is null" in str(table)
    assert table["estimate"] == [sum(cells), sum(cells[1:]), cells[2]]
    assert table["excluded"] == [None, *cells[:2]]


def test_set_of_attrition_names_is_refused(histogram):
    with pytest.raises(ValueError, match="names must be a list"):
        histogram.get_attrition({"minor", "smoker"})


def test_sites_are_the_last_label_of_a_table_with_an_inner_axis(histogram):
    table = histogram.get_attrition(by="sex", per_site=True)
    assert table.header[:3] == ["sex", "step", "site"] and len(table.pooled) == 9
    remaining = np.cumsum(COUNTS[:, :, ::-1], axis=2)[:, :, ::-1]
    assert table["estimate"] == remaining.transpose(1, 2, 0).ravel().tolist()
    assert table["excluded"][:6] == [None, None, *COUNTS[:, 0, :2].T.ravel()]


def test_proportions(histogram):
    pooled = COUNTS.sum(axis=0)
    shares = histogram.get_proportions("sex", only={"sex": ["female", "male"]})
    assert shares["estimate"] == pytest.approx(pooled[:2].sum(axis=1) / pooled[:2].sum())
    union = histogram.get_proportions("case", [0, 2], by="sex")
    assert union["estimate"] == pytest.approx(pooled[:, [0, 2]].sum(axis=1) / pooled.sum(axis=1))


def test_sampling_error_alone_gives_the_wilson_interval():
    stats = pytest.importorskip("scipy.stats")
    fields = {"kind": "histogram", "by": [{"column": "smoker"}], **EXACT}
    result = create_result(fields, [[7 * 10**8, 3 * 10**8, 5]])
    only = {"smoker": [False, True]}
    table = result.get_proportions("smoker", True, only=only, sampling_error=True)
    expected = stats.binomtest(3 * 10**8, 10**9).proportion_ci(method="wilsoncc")
    assert (table["low"][0], table["high"][0]) == pytest.approx(expected, abs=1e-11)
    assert table.includes_sampling_error and "sampling error" in table.interval_note
    assert "noise only" in result.get_proportions("smoker").interval_note


def test_quantiles_are_exact_with_unit_bins_and_skip_nulls():
    units = np.random.default_rng(1).integers(50, 120, 1001)
    edges = [str(edge / 10) for edge in range(50, 121)]
    fields = {"kind": "histogram", "by": [{"column": "hba1c", "edges": edges}], **EXACT}
    result = create_result(fields, [[*np.bincount(units - 50, minlength=70), 9999]])
    expected = np.quantile(units / 10, [0.1, 0.5, 0.9], method="inverted_cdf")
    assert result.get_quantiles("hba1c", [0.1, 0.5, 0.9])["estimate"] == expected.tolist()


def test_quantile_of_dates_spans_its_bin():
    axis = {"column": "last_visit", "edges": ["2020-01-01", "2021-01-01", "2021-01-11"]}
    result = create_result({"kind": "histogram", "by": [axis], **EXACT}, [[1000, 3000]])
    (row,) = result.get_quantiles("last_visit", [0.5]).to_records()
    expected = [datetime.date(2021, 1, day) for day in (4, 1, 10)]
    assert [row["estimate"], row["low"], row["high"]] == expected


def test_quantile_bounds_are_exact_beyond_53_bits():
    column = f'size = {{type = "integer", min = {2**59}, max = {2**59 + 10}}}'
    schema = parse_schema(f'dataset = "patients"\nkey = "id"\n[columns]\n{column}')
    axis = {"column": "size", "edges": [2**59 + offset for offset in (0, 3, 7)]}
    result = create_result({"kind": "histogram", "by": [axis], **EXACT}, [10, 90], schema=schema)
    (row,) = result.get_quantiles("size", [0.5]).to_records()
    assert [row[name] - 2**59 for name in ("estimate", "low", "high")] == [4, 3, 6]


def test_moments_pool_cells_and_agree_with_the_document():
    samples = np.random.default_rng(2).integers(100, 500, (2, 3, 400))
    fields = {"kind": "variance", "column": "bmi", "lower": 15, "upper": 45, "by": [SEX]}
    sums, clamped = sum_moments(samples, 150, 450, "variance"), np.clip(samples, 150, 450) / 10
    exact = create_result({**fields, **EXACT}, sums)
    assert exact.get_totals(by="sex")["estimate"] == [800] * 3
    assert exact.get_means()["estimate"] == pytest.approx([clamped.mean()])
    deviations = exact.get_standard_deviations(per_site=True)
    assert deviations["estimate"] == pytest.approx(clamped.std(axis=(1, 2)))

    noisy = create_result({**fields, "rho": "0.1"}, sums)
    site_table = noisy.to_site_table()
    assert site_table["estimate"][1::2] == pytest.approx(noisy.sites["site-002"].values)
    for name in ("estimate", "low", "high"):
        assert site_table.pooled[name] == pytest.approx(noisy.to_table()[name])


def test_groups_without_rows_have_no_estimate_and_the_whole_range():
    axis = {"column": "age", "edges": [0, 10, 20]}
    empty = create_result({"kind": "histogram", "by": [axis], **EXACT}, [[0, 0]])
    fields = {"kind": "variance", "column": "age", "lower": 20, "upper": 60, **EXACT}
    moments = create_result(fields, [[0, 0, 0]])
    for table, low, high in (
        (empty.get_proportions("age", "[0, 10)", sampling_error=True), 0, 1),
        (empty.get_quantiles("age", [0.5]), 0, 19),
        (moments.get_means(sampling_error=True), 20, 60),
        (moments.get_standard_deviations(sampling_error=True), 0, 20),
    ):
        assert [table[name][0] for name in ("estimate", "low", "high")] == [None, low, high]


def test_axis_names_that_collide_stay_distinct():
    columns = "".join(f'{name} = {{type = "boolean"}}\n' for name in ("case", "site", "low"))
    schema = parse_schema(f'dataset = "patients"\nkey = "id"\n[columns]\n{columns}')
    axes = [{"column": "case"}, {"column": "site"}, {"cases": ["low"]}]
    result = create_result({"kind": "histogram", "by": axes, **EXACT}, range(8), schema=schema)
    assert result.to_site_table().header[:4] == ["case", "site", "case_", "site_"]
    assert result.get_totals(by="case_")["estimate"] == [12, 16]


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda result: result.get_totals(by="race"), "no axis 'race'"),
        (lambda result: result.get_totals(by=["sex", "sex"]), "used twice"),
        (lambda result: result.get_totals(only={"sex": 0}), "no cell 0"),
        (lambda result: result.get_totals(only={"sex": []}), "selects no cell"),
        (lambda result: result.get_totals(sampling_error=True), "unexpected keyword"),
        (lambda result: result.get_proportions("case", True), "no cell True"),
        (lambda result: result.get_proportions("sex", by="sex"), "used twice"),
        (lambda result: result.get_proportions("case", 0, only={"case": 1}), "outside"),
        (lambda result: result.get_attrition(["one"]), "2 names"),
        (lambda result: result.get_attrition(only={"case": 0}), "cannot restrict"),
        (lambda result: result.get_quantiles("sex"), "axis with edges"),
        (lambda result: result.get_means(), "not 'histogram'"),
    ],
)
def test_invalid_arguments_are_named(histogram, call, message):
    with pytest.raises((ValueError, TypeError), match=message):
        call(histogram)


def measure_coverage(create_table, expected):
    """Return, per row of a trial, the fraction of intervals that contain `expected`."""
    is_covered = []
    for seed in range(SEED_COUNT):
        table = create_table(np.random.default_rng(seed), seed)
        low, high = (np.array(table[name]).reshape(TRIAL_COUNT, -1) for name in ("low", "high"))
        is_covered.append((low <= expected) & (expected <= high))
    return np.concatenate(is_covered).mean(axis=0)


def simulate_histogram(axis, cost, site_counts, is_sampled, random, seed):
    """`site_counts` (sites, cells) are the true counts, or if `is_sampled` their expectations."""
    counts = [
        random.multinomial(row.sum(), row / row.sum(), TRIAL_COUNT)
        if is_sampled
        else np.tile(row, (TRIAL_COUNT, 1))
        for row in np.array(site_counts)
    ]
    return create_result({"kind": "histogram", "by": [TRIALS, axis], **cost}, counts, seed=seed)


@pytest.mark.parametrize("cost", COSTS)
@pytest.mark.parametrize("site_count", [1, 5])
def test_coverage_of_attrition(cost, site_count):
    def create_table(*state):
        result = simulate_histogram(CASES, cost, [[50, 7, 0]] * site_count, False, *state)
        return result.get_attrition(by="admissions")

    coverage = measure_coverage(create_table, site_count * np.array([57, 7, 0]))
    assert coverage.min() >= MIN_COVERAGE and coverage.max() <= 0.97


@pytest.mark.parametrize("cost", COSTS)
@pytest.mark.parametrize("is_sampled", [False, True])
@pytest.mark.parametrize("counts", [[5, 20, 15], [30, 300, 670], [300, 40_000, 59_700]])
def test_coverage_of_proportions(cost, is_sampled, counts):
    def create_table(*state):
        result = simulate_histogram(SEX, cost, [counts] * 2, is_sampled, *state)
        return result.get_proportions("sex", by="admissions", sampling_error=is_sampled)

    coverage = measure_coverage(create_table, np.array(counts) / sum(counts))
    assert coverage.min() >= MIN_COVERAGE
    assert sum(counts) < 1000 or coverage.max() <= 0.97


def test_noise_alone_does_not_cover_a_population_proportion():
    def create_table(*state):
        result = simulate_histogram(SEX, COSTS[0], [[40_000, 59_000, 1000]], True, *state)
        return result.get_proportions("sex", "female", by="admissions")

    assert measure_coverage(create_table, 0.4) < 0.3


@pytest.mark.parametrize("cost", COSTS)
@pytest.mark.parametrize("is_sampled", [False, True])
@pytest.mark.parametrize("scale", [1, 40])
def test_coverage_of_quantiles(cost, is_sampled, scale):
    counts = scale * np.array([1, 3, 7, 15, 25, 0, 22, 13, 7, 4, 2, 1]) * 10 + 1
    probabilities = [0.1, 0.51, 0.86]
    expected = np.quantile(np.repeat(np.arange(12), counts), probabilities, method="inverted_cdf")

    def create_table(*state):
        axis = {"column": "age", "edges": list(range(13))}
        result = simulate_histogram(axis, cost, [counts], is_sampled, *state)
        return result.get_quantiles(
            "age", probabilities, by="admissions", sampling_error=is_sampled
        )

    assert measure_coverage(create_table, expected).min() >= MIN_COVERAGE


@pytest.mark.parametrize("cost", [{"rho": "0.05"}, {"epsilon": "0.3"}, EXACT])
@pytest.mark.parametrize("row_count", [5, 500])
@pytest.mark.parametrize("shape", ["bell", "skewed"])
@pytest.mark.parametrize("kind", ["mean", "variance"])
def test_coverage_of_moments_with_sampling_error(cost, row_count, shape, kind):
    ages = np.arange(101)
    weights = np.exp(-(((ages - 45) / 20) ** 2) if shape == "bell" else -ages / 15)
    weights /= weights.sum()
    mean = weights @ ages
    fields = {"kind": kind, "column": "age", "lower": 0, "upper": 100, "by": [TRIALS], **cost}
    results = [
        create_result(fields, sum_moments(samples, 0, 100, kind), seed=seed)
        for seed in range(SEED_COUNT)
        for samples in [
            np.random.default_rng(seed).choice(ages, (TRIAL_COUNT, row_count), p=weights)
        ]
    ]
    options = {"by": "admissions", "sampling_error": True}
    assert (
        measure_coverage(lambda _, seed: results[seed].get_means(**options), mean) >= MIN_COVERAGE
    )
    if kind == "variance":
        coverage = measure_coverage(
            lambda _, seed: results[seed].get_standard_deviations(**options),
            np.sqrt(weights @ (ages - mean) ** 2),
        )
        assert coverage >= MIN_COVERAGE


@pytest.mark.parametrize("cost", [*COSTS, {"epsilon": "8"}, {"rho": "2"}])
def test_coverage_of_a_total_of_over_a_thousand_noise_terms(cost):
    ((unit, amount),) = cost.items()
    noise, key = Noise(parse_cost(f"{unit}={amount}"), 1, 1001), bytes(32)
    terms = sample_noise(key, key, key, noise.cost, 1, 1001 * SEED_COUNT * TRIAL_COUNT)
    _, low, high = estimate_counts(terms.reshape(-1, 1001).sum(axis=1, keepdims=True), noise)
    assert np.mean((low <= 0) & (high >= 0)) >= MIN_COVERAGE


@pytest.mark.parametrize(
    ("sums", "name", "expected"), [([1, 600], "low", 0), ([600, 1], "high", 10)]
)
def test_sampled_mean_within_half_a_row_of_a_clamp_includes_the_clamp(sums, name, expected):
    result = create_result({"kind": "mean", "column": "age", "upper": 10, **EXACT}, [sums])
    assert result.get_means(sampling_error=True)[name] == [expected]
