"""Reconciles the sites' ledgers with the coordinator's budgets and with the documents."""

import json
import time
from collections import defaultdict
from decimal import Decimal
from typing import Any

from benchmarks.checks.answers import DocumentFacts
from benchmarks.deployment import Deployment
from benchmarks.session import Session
from benchmarks.traffic import DATASET
from benchmarks.workers import create_pool

_RESERVATION_TIMEOUT_S = 120
_AMOUNT_NAMES = ("total", "charged", "reserved")

Budget = dict[str, Decimal]


def _parse_budget(budget: dict[str, Any]) -> Budget:
    if budget["unit"] != "rho":
        raise ValueError(f"the benchmark needs a budget in rho, got {budget['unit']}")
    return {name: Decimal(budget[name]) for name in _AMOUNT_NAMES}


def wait_for_settled_budgets(deployment: Deployment) -> dict[str, Budget]:
    """Return the coordinator's budgets by site, once nothing is reserved or the timeout passes."""
    deadline_s = time.monotonic() + _RESERVATION_TIMEOUT_S
    while True:
        sites = deployment.get_sites()
        budgets = {name: _parse_budget(site["budget"]) for name, site in sites.items()}
        is_settled = not any(budget["reserved"] for budget in budgets.values())
        if is_settled or time.monotonic() > deadline_s:
            return budgets
        time.sleep(0.2)


def check_site_ledger(deployment: Deployment, site_name: str, expected: Budget) -> list[str]:
    """Return the differences between `expected` and the site's own budget and ledger."""
    failures = []
    output = deployment.run_site_command("budget", site_name, "--dataset", DATASET, "--json")
    if (budget := _parse_budget(json.loads(output))) != expected:
        failures.append(f"{site_name} reports {budget}, the coordinator {expected}")
    lines = deployment.run_site_command("ledger", site_name, "--json").splitlines()
    entries = [entry for entry in map(json.loads, lines) if entry["dataset"] == DATASET]
    if len({entry["draw"] for entry in entries}) != len(entries):
        failures.append(f"the ledger of {site_name} lists a draw twice")
    for state in ("charged", "reserved"):
        total = sum(Decimal(entry["cost"]) for entry in entries if entry["state"] == state)
        if total != expected[state]:
            failures.append(f"{site_name} ledger has {total} {state}, expected {expected[state]}")
    return failures


def check_ledgers(
    session: Session,
    initial_budgets: dict[str, Budget],
    documents: list[DocumentFacts],
    reads_sites: bool = True,
) -> None:
    """Check that each site charged each statistic of this run exactly once, and nothing else."""
    deployment = session.deployment
    costs = {digest: cost for facts in documents for digest, cost in facts.costs.items()}
    statistic_count = sum(len(facts.costs) for facts in documents)
    if len(costs) != statistic_count:
        session.failures.append(f"only {len(costs)} of {statistic_count} statistics were distinct")
    expected_charges: dict[str, Decimal] = defaultdict(Decimal)
    for facts in documents:
        release_cost = sum(facts.costs.values())
        for name in facts.sources:
            expected_charges[name] += release_cost
    budgets = wait_for_settled_budgets(deployment)
    for name, budget in budgets.items():
        charge = budget["charged"] - initial_budgets[name]["charged"]
        if charge != expected_charges[name] or budget["reserved"]:
            session.failures.append(
                f"{name} was charged {charge} with {budget['reserved']} still reserved, "
                f"expected {expected_charges[name]} and 0"
            )
    # With only a client.toml, the stewards' credentials for the sites' own ledgers are absent.
    names = [name for name in budgets if (deployment.cluster_directory / name).is_dir()]
    names = names if reads_sites else []
    with create_pool(session.options.workers) as pool:
        futures = [
            pool.submit(check_site_ledger, deployment, name, budgets[name]) for name in names
        ]
        session.failures += [failure for future in futures for failure in future.result()]
    session.report.add_line(
        "check.ledgers",
        statistics=statistic_count,
        charged_rho=sum(costs.values()),
        coordinator_budgets=len(budgets),
        site_ledgers=len(names),
    )
