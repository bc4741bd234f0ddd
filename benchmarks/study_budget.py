"""Compares the cost of the tutorial's study with one OpenDP Laplace query per number.

Run from the repository's root: python -m benchmarks study_budget

Both designs add noise at every site and pool the sums. Accuracy is the standard deviation of a
number's noise, to first order; a simulation with both real samplers checks it. The baseline is
given every advantage that one query per number allows: centred sums, per-site values at no extra
cost, and the cheapest split of epsilon over its queries, chosen with knowledge of the true values.
"""

import argparse
import os
import tempfile
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import opendp.prelude as dp
from scipy.optimize import minimize

from stickystats.client.statistics import encode_request
from stickystats.demo import synthetic
from stickystats.privacy.amounts import AMOUNT_SCALE, format_amount
from stickystats.privacy.margins import resolve_margin
from stickystats.privacy.noise import sample_noise
from tests.support.oracle import Oracle
from tests.support.query import PATIENTS
from tests.support.strategies import canonicalize_statistic
from tests.support.tutorial import read_code_blocks, run_code_blocks

SAMPLE_ROW_COUNT = 1_000_000
BUDGET_RHO = 1.0
DELTA = 1e-6
REPORTED_SEX_COUNT = 2

dp.enable_features("contrib")


class Queries(NamedTuple):
    """Noisy sums (one per entry of `values`), and the function from them to a table's numbers."""

    values: np.ndarray
    sensitivities: np.ndarray
    compute_numbers: Callable[[np.ndarray], np.ndarray]

    def get_weights(self):
        """Return, per number and query, the squared change for one sensitivity of noise."""
        steps = np.diag(self.sensitivities * 1.0)
        ahead, behind = (
            np.array([self.compute_numbers(self.values + sign * step) for step in steps])
            for sign in (1, -1)
        )
        return ((ahead - behind).T / 2) ** 2


class StudyTable(NamedTuple):
    """`baselines` are alternative query sets. Numbers with equal `kinds` have the same unit."""

    name: str
    statistic: object
    own: Queries
    baselines: list[Queries]
    kinds: np.ndarray


def build_counts(values, compute_numbers):
    return Queries(values, np.ones(len(values)), compute_numbers)


def build_attrition(statistic, cells):
    def sum_remaining(cells):
        return np.cumsum(cells[::-1])[::-1]

    own = build_counts(cells.ravel(), sum_remaining)
    direct = build_counts(sum_remaining(cells.ravel()), lambda remaining: remaining)
    return StudyTable("attrition", statistic, own, [direct, own], np.zeros(len(cells)))


def build_prevalence(statistic, cells):
    """The numerator and its complement are a cheaper pair than the numerator and the total."""
    own = build_counts(cells.ravel(), lambda counts: counts[::2] / (counts[::2] + counts[1::2]))
    return StudyTable("prevalence by race", statistic, own, [own], np.zeros(len(cells) // 2))


def build_moments(statistic, cells, reports_count):
    cells, width = cells[:REPORTED_SEX_COUNT], statistic.measure.upper - statistic.measure.lower

    def center_sums(values):
        """Return the count, Σ(x - middle), and Σ((x - middle)² - width² / 8)."""
        products, lower_squares, upper_squares = values.reshape(-1, 3).T
        count = (products + lower_squares + upper_squares) / width**2
        first = (lower_squares - upper_squares) / (2 * width)
        return np.concatenate([count, first, count * width**2 / 8 - products / 2])

    def compute_numbers(values):
        count, first, second = values.reshape(3, -1)
        mean = first / count
        deviation = np.sqrt(np.maximum(second / count + width**2 / 8 - mean**2, 0))
        return np.concatenate([mean, deviation, count[: len(count) * reports_count]])

    own = Queries(
        cells.ravel(),
        np.full(cells.size, width**2),
        lambda sums: compute_numbers(center_sums(sums)),
    )
    sensitivities = np.repeat([1, width / 2, width**2 / 8], len(cells))
    baseline = Queries(center_sums(cells), sensitivities, compute_numbers)
    kinds = np.repeat(np.arange(2 + reports_count), len(cells))
    return StudyTable(f"baseline: {statistic.measure.column}", statistic, own, [baseline], kinds)


def evaluate_study():
    """Return the tutorial's statistics as requests, with their true values per row."""
    statistics = run_code_blocks(read_code_blocks("python")[:1])["statistics"]
    requests = msgspec.json.decode(encode_request("patients", statistics, None, None))["statistics"]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "site.parquet"
        synthetic.write_site(path, 1, SAMPLE_ROW_COUNT, seed=1)
        with closing(Oracle(synthetic.SCHEMA_PATH.read_text(), path)) as oracle:
            return [(item, oracle.evaluate_statistic(item) / SAMPLE_ROW_COUNT) for item in requests]


def build_tables(study, site_count, row_count, cost_factor):
    tables = []
    for index, (request, rates) in enumerate(study):
        fields = dict(request)
        if "margin" in fields:
            cost = resolve_margin(fields.pop("margin"), "rho", site_count)
            fields["rho"] = format_amount(cost.amount)
        fields["rho"] = f"{float(fields['rho']) * cost_factor:.12f}"
        statistic, cells = canonicalize_statistic(fields, PATIENTS), rates * row_count
        if statistic.measure:
            tables.append(build_moments(statistic, cells, reports_count=index == 2))
        else:
            tables.append((build_prevalence if index else build_attrition)(statistic, cells))
    return tables


def get_rho(table):
    return table.statistic.cost.amount / AMOUNT_SCALE


def get_target_variances(table, is_matched):
    """Per site. Unless `is_matched`, a number only needs the accuracy of the worst of its kind."""
    variances = table.own.get_weights().sum(axis=1) / (2 * get_rho(table))
    if is_matched:
        return variances
    return np.array([variances[table.kinds == kind].max() for kind in table.kinds])


def allocate_epsilons(queries, variances, power):
    """Minimize Σ epsilon**power, given that a query's Laplace noise has variance 2 / epsilon²."""
    weights = 2 * queries.get_weights() / variances[:, np.newaxis]
    start = np.sqrt(weights.max(axis=0) * len(queries.values))
    costs = start**power / (start**power).sum()
    solution = minimize(
        lambda logs: costs @ np.exp(power * logs),
        np.zeros(len(start)),
        constraints={
            "type": "ineq",
            "fun": lambda logs: -np.log(weights @ (start * np.exp(logs)) ** -2.0),
        },
        method="SLSQP",
        options={"maxiter": 2000, "ftol": 1e-10},
    )
    assert solution.success, solution.message
    return start * np.exp(solution.x)


def plan_baseline(table, is_matched, power):
    """Return the cheapest of the table's query sets, and its epsilons."""
    variances = get_target_variances(table, is_matched)
    plans = [(queries, allocate_epsilons(queries, variances, power)) for queries in table.baselines]
    return min(plans, key=lambda plan: (plan[1] ** power).sum())


def create_laplace(epsilon):
    """Return the OpenDP measurement of one query, in units of its sensitivity."""
    domain = dp.vector_domain(dp.atom_domain(T=float, nan=False))
    return dp.m.make_laplace(domain, dp.l1_distance(T=float), 1 / float(epsilon))


def get_baseline_cost(table, is_matched, uses_zcdp):
    """Return the sum of OpenDP's own privacy maps: in rho with `uses_zcdp`, or else in epsilon."""
    measurements = map(create_laplace, plan_baseline(table, is_matched, 1 + uses_zcdp)[1])
    if uses_zcdp:
        measurements = map(dp.c.make_pureDP_to_zCDP, measurements)
    return sum(measurement.map(1.0) for measurement in measurements)


def get_budget_epsilon():
    space = dp.atom_domain(T=float, nan=False), dp.absolute_distance(T=float)
    gaussian = dp.m.make_gaussian(*space, (2 * BUDGET_RHO) ** -0.5)
    return dp.c.make_zCDP_to_approxDP(gaussian).map(1.0).epsilon(DELTA)


def simulate_error_ratios(table, site_count, trial_count):
    """Return, per number, the matched baseline's root-mean-square error over ours."""

    def measure_error(queries, noise):
        expected = queries.compute_numbers(queries.values)
        pooled = noise.reshape(-1, trial_count, site_count).sum(axis=2).T
        errors = [queries.compute_numbers(queries.values + row) - expected for row in pooled]
        return np.sqrt(np.mean(np.square(errors), axis=0))

    queries, epsilons = plan_baseline(table, True, 2)
    zeros = [0.0] * (trial_count * site_count)
    laplace = np.array([create_laplace(epsilon)(zeros) for epsilon in epsilons])
    key, statistic, size = os.urandom(32), table.statistic, len(table.own.values) * len(zeros)
    gaussian = sample_noise(key, key, key, statistic.cost, statistic.sensitivity, size)
    baseline_errors = measure_error(queries, laplace * queries.sensitivities[:, np.newaxis])
    return baseline_errors / measure_error(table.own, gaussian)


def print_comparison(tables, budget_epsilon):
    own_rho = sum(map(get_rho, tables))
    print(f"  stickystats: rho {own_rho:.6g}, {BUDGET_RHO / own_rho:,.1f} studies")
    for is_matched in (True, False):
        for uses_zcdp in (False, True):
            costs = [get_baseline_cost(table, is_matched, uses_zcdp) for table in tables]
            unit, budget = ("rho", BUDGET_RHO) if uses_zcdp else ("epsilon", budget_epsilon)
            ratio = (BUDGET_RHO / own_rho) / (budget / sum(costs))
            accuracy = "each number" if is_matched else "worst number"
            print(
                f"  baseline, {accuracy}, composed in {unit}: {sum(costs):.4g}, "
                f"{budget / sum(costs):,.1f} studies, ratio {ratio:.1f}"
            )
            if uses_zcdp:
                pairs = zip(tables, costs, strict=True)
                print("   ", ", ".join(f"{t.name} {cost / get_rho(t):.1f}" for t, cost in pairs))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=400)
    arguments = parser.parse_args()
    study, budget_epsilon = evaluate_study(), get_budget_epsilon()
    print(f"budget: rho {BUDGET_RHO:g} = epsilon {budget_epsilon:.3f} at delta {DELTA:g}")
    for site_count, row_count, cost_factor in ((3, 3e5, 1), (40, 4.4e8, 1), (40, 4.4e8, 0.01)):
        print(f"{site_count} sites, {row_count:,.0f} rows, {cost_factor} x the tutorial's costs")
        tables = build_tables(study, site_count, row_count, cost_factor)
        print_comparison(tables, budget_epsilon)
    ratios = np.concatenate([simulate_error_ratios(t, 40, arguments.trials) for t in tables])
    print(
        f"simulated error of the baseline over ours, {len(ratios)} numbers, {arguments.trials} "
        f"trials: median {np.median(ratios):.2f}, range {ratios.min():.2f} to {ratios.max():.2f}"
    )
