"""Compares pooled with per-site output on a local network: cost, interval coverage and latency.

Sites have one replica each, and a third of them may collude. Requests are sent one at a time, and
the two outputs alternate, so that both meet the same background load.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count

import numpy as np
from msgspec.structs import replace

from stickystats import Count
from stickystats.client.errors import InvalidRequest
from stickystats.demo.synthetic import SCHEMA_PATH
from tests.support.network import start_network
from tests.support.oracle import Oracle
from tests.support.pooled import check_pooled_result, set_max_colluding
from tests.support.tutorial import read_code_blocks, run_code_blocks

OUTPUTS = ("sites", "pooled")
TOTAL_ROW_COUNT = 300_000
RARE_DISEASE = {"where": "has_code(diagnoses, 'E27.1')", "rho": "0.0033"}
ZIP_AXIS = {"column": "zip3", "edges": list(range(1000))}
LARGE_AXES = [ZIP_AXIS, {"column": "age", "edges": list(range(0, 121, 6))}]
BMI = {"column": "bmi", "lower": 15, "upper": 60}
SHAPES = {
    "count": [{"kind": "count"}],
    "table of 20 means": [
        {"kind": "mean", **BMI, "upper": 40 + index, "by": [{"column": "sex"}]}
        for index in range(20)
    ],
    "histogram of 20,000 cells": [{"kind": "histogram", "by": LARGE_AXES}],
}


def print_costs(client):
    """The study's variances are requested by margin, so that both outputs are equally accurate."""
    study = [
        item
        if item.margin
        else replace(item, rho=None, margin=(item.upper - item.lower) / 20, expected_count=2000)
        for item in run_code_blocks(read_code_blocks("python")[:1])["statistics"]
    ]
    requests = {f"count within {margin}": [Count(margin=margin)] for margin in (200, 50, 20)}
    for name, statistics in (requests | {"tutorial study": study}).items():
        try:
            costs = [client.estimate("patients", statistics, output=x).cost for x in OUTPUTS]
        except InvalidRequest as error:
            print(f"  {name}: {error}")
        else:
            counts = " and ".join(f"{int(1 / cost):,} (rho {cost:f})" for cost in costs)
            print(f"  {name}, per budget of rho 1: {counts}")


def print_rare_disease(client, oracle):
    print(f"  rare disease: {oracle.evaluate_statistic({'kind': 'count', **RARE_DISEASE})[0, 0]}")
    for output in OUTPUTS:
        print(f"    {output}: {client.count('patients', output=output, **RARE_DISEASE).pooled}")


def print_coverage(client, oracle):
    """A moment's cell counts if it has 100 rows; with fewer, its interval is mostly the clamp."""
    width = BMI["upper"] - BMI["lower"]
    for kind in ("histogram", "mean", "variance"):
        for rho in (0.0001, 0.005, 0.05) if kind == "histogram" else (0.005, 0.05):
            covered = []
            for index in range(1 if kind == "histogram" else 20):
                fields = {"by": LARGE_AXES} if kind == "histogram" else {"by": [ZIP_AXIS], **BMI}
                statistic = {"kind": kind, "rho": f"{rho + index * 1e-12:.12f}", **fields}
                (result,) = client.release("patients", [statistic], output="pooled").statistics
                for cell, sums in zip(
                    result.pooled, oracle.evaluate_statistic(statistic).tolist(), strict=True
                ):
                    expected = total = sum(sums)
                    if kind != "histogram" and total < 100 * (10 * width) ** (len(sums) - 1):
                        continue
                    if kind == "mean":
                        expected = BMI["lower"] + width * sums[0] / total
                    elif kind == "variance":
                        center = (sums[1] + sums[0] / 2) / total
                        expected = (sums[1] / total - center**2) * width**2
                    covered.append(cell.low <= expected <= cell.high)
            print(
                f"  coverage, {kind}, rho {rho}: {np.mean(covered):.2%} of {len(covered):,} cells"
            )


def print_latency(network, oracle, run_count, request_count):
    numbers = count(1)
    for name, shape in SHAPES.items():
        times_ms, sizes_bytes = np.zeros((len(OUTPUTS), run_count, request_count)), {}
        for run, request, output_index in np.ndindex(run_count, request_count, len(OUTPUTS)):
            output, rho = OUTPUTS[output_index], f"{0.001 + next(numbers) * 1e-12:.12f}"
            statistics = [item | {"where": "age >= 18", "rho": rho} for item in shape]
            body = json.dumps({"dataset": "patients", "output": output, "statistics": statistics})
            start_s = time.perf_counter()
            response = network.call_api("POST", "/v1/releases", body.encode())
            times_ms[output_index, run, request] = 1000 * (time.perf_counter() - start_s)
            assert response.status == 200, response.body
            sizes_bytes[output] = len(response.body)
            if output == "pooled":
                true_totals = oracle.evaluate_statistic(statistics[-1])
                result = response.json()["statistics"][-1]
                check_pooled_result(oracle.columns, statistics[-1], result, true_totals, name)
        for output, runs_ms in zip(OUTPUTS, times_ms, strict=True):
            medians = ", ".join(f"{median:.1f}" for median in np.median(runs_ms, axis=1))
            print(f"  {name}, {output}: medians {medians} ms; {sizes_bytes[output]:,} bytes")


def measure_network(site_count, arguments):
    with (
        tempfile.TemporaryDirectory() as directory,
        start_network(
            directory, site_count, "rho=100", replica_count=1, coordinator_count=1
        ) as network,
    ):

        def prepare_site(site):
            network.publish(site, row_count=TOTAL_ROW_COUNT // site_count)
            set_max_colluding(network.directory / site, "patients", site_count // 3)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(prepare_site, network.sites))
        print(f"{site_count} sites, {site_count // 3} may collude; per-site, then pooled output")
        oracle = Oracle(SCHEMA_PATH.read_text(), list(network.sources.values()))
        with closing(oracle), network.create_client() as client:
            print_costs(client)
            print_rare_disease(client, oracle)
            print_coverage(client, oracle)
            print_latency(network, oracle, arguments.runs, arguments.requests)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, nargs="+", default=[40, 200])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--requests", type=int, default=7, help="per run, shape and output")
    arguments = parser.parse_args()
    for site_count in arguments.sites:
        measure_network(site_count, arguments)
