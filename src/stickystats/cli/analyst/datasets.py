"""`stickystats datasets`."""

from collections.abc import Mapping
from textwrap import shorten
from typing import Any

import typer

from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.default_margin import format_default_margin
from stickystats.cli.common.options import JsonOption
from stickystats.cli.common.output import print_json, print_table
from stickystats.client.columns import Value, format_value
from stickystats.client.resources import Dataset, DatasetSite

MAX_DOMAIN_LENGTH = 60

app = typer.Typer()


@app.command("datasets")
def list_datasets(as_json: JsonOption = False, config: ConfigOption = None) -> None:
    """List the datasets, with their columns and every site's snapshot, budget and policy."""
    with open_client(config) as client:
        datasets = client.list_datasets()
    if as_json:
        print_json({"datasets": datasets})
        return
    for dataset in datasets:
        _print_dataset(dataset)


def _print_dataset(dataset: Dataset) -> None:
    snapshot = dataset.snapshot or "not published by every site"
    print(format_value(f"{dataset.name}: snapshot {snapshot}"))
    if dataset.default_margin is not None and dataset.sites:
        print(format_default_margin(dataset.default_margin, dataset.sites[0].budget.unit))
    _print_columns("column", dataset.schema["columns"])
    for name, columns in dataset.schema.get("events", {}).items():
        _print_columns(format_value(f"event table {name}"), columns)
    print()
    header = ["site", "snapshot", "as of", "unit", "total", "charged", "reserved"]
    header += ["as (epsilon, delta)", "state"]
    print_table(header, map(_describe_site, dataset.sites), text_count=4)
    for site in dataset.sites:
        if site.policy and (limits := _list_limits(site.policy, site.budget.unit)):
            print(format_value(f"Policy of {site.name}: {'; '.join(limits)}"))
    print()


def _print_columns(title: str, columns: Mapping[str, Mapping[str, Any]]) -> None:
    print()
    rows = [
        [name, fields["type"], "yes" if fields.get("nullable") else "no", _describe_domain(fields)]
        for name, fields in columns.items()
    ]
    print_table([title, "type", "nullable", "values"], rows, text_count=4)


def _describe_domain(fields: Mapping[str, Any]) -> str | None:
    if "min" in fields:
        return f"{fields['min']} to {fields['max']}"
    if "values" in fields:
        return shorten(", ".join(fields["values"]), MAX_DOMAIN_LENGTH, placeholder=" ...")
    return fields.get("system") or fields.get("pattern")


def _list_limits(policy: Mapping[str, Any], unit: str) -> list[str]:
    templates = {
        "is_paused": "paused",
        "blocked_analysts": "blocks {}",
        "statistic_cap": f"at most {unit} {{}} per statistic",
        "period_cap": f"at most {unit} {{}} per {policy['period_days']}-day period",
        "forbidden_columns": "forbids {}",
        "requires_purpose": "requires a purpose",
    }
    limits = [
        template.format(", ".join(value) if isinstance(value, list) else value)
        for name, template in templates.items()
        if (value := policy.get(name))
    ]
    if (max_colluding := policy.get("pooled_max_colluding")) is not None:
        limits.append(f"allows pooled output (colluding sites: at most {max_colluding})")
    return limits


def _describe_site(site: DatasetSite) -> list[Value]:
    budget, approximate = site.budget, site.approximate
    amounts = [f"{amount:f}" for amount in (budget.total, budget.charged, budget.reserved)]
    guarantee = None
    if approximate is not None:
        guarantee = (
            f"{approximate.charged_epsilon:.3g} of {approximate.total_epsilon:.3g}, "
            f"{approximate.delta:g}"
        )
    return [site.name, site.snapshot, site.as_of, budget.unit, *amounts, guarantee, site.state]
