"""A small event dataset without a vocabulary, and an extension of its schema.

Of 1,000 patients, 0 to 399 have E11.9 in January 2020, and 300 to 999 have I21.9 in June. Patients
0 to 49 have a null sex. The extension adds a sex, and observation periods for patients from 200.
"""

from contextlib import contextmanager

from tests.support.cohorts import NETWORK_OPTIONS
from tests.support.events.exports import DATE, write_export
from tests.support.network import run_command, start_network, wait_until
from tests.support.organisations import approve_all, list_approvals

DIABETES = {"table": "conditions", "code_set": {"codes": ["E11*"]}}
INFARCTION = {"table": "conditions", "code_set": {"codes": ["I21*"]}}
_SCHEMA = f"""
dataset = "clinical"
key = "id"
columns.sex = {{ type = "category", values = ["female"], nullable = true }}
events.conditions.start = {{ {DATE} }}
events.conditions.end = {{ {DATE} }}
events.conditions.code = {{ type = "code", system = "icd10" }}
"""
_PERIODS = f"""
observation_periods = "periods"
events.periods = {{ start = {{ {DATE} }}, end = {{ {DATE} }} }}
"""


def _publish_rows(network, snapshot, has_periods, sites):
    tables = {
        "patients": ["id,sex", *(f"{key},{'female' * (key >= 50)}" for key in range(1000))],
        "conditions": [
            "id,start,end,code",
            *(f"{key},2020-01-01,2020-01-10,E11.9" for key in range(400)),
            *(f"{key},2020-06-01,2020-06-01,I21.9" for key in range(300, 1000)),
        ],
    }
    if has_periods:
        rows = (f"{key},2010-01-01,2025-12-31" for key in range(200, 1000))
        tables["periods"] = ["id,start,end", *rows]
    texts = {name: "\n".join(rows) + "\n" for name, rows in tables.items()}
    directory = network.directory.parent / snapshot
    (source,), options = write_export(directory, {"labs": None, "periods": None} | texts)
    for site in sites:
        network.publish(site, snapshot, source=source, options=options)
    path = "/v1/datasets/clinical"
    wait_until(lambda: network.call_api("GET", path).json()["sites"][0]["snapshot"] == snapshot)


@contextmanager
def start_diagnosis_network(directory, site_count=1):
    (schema_path := directory / "schema.toml").write_text(_SCHEMA)
    with start_network(
        directory, site_count, schema_path=schema_path, **NETWORK_OPTIONS
    ) as network:
        _publish_rows(network, "s1", has_periods=False, sites=network.sites)
        network.url = next(iter(network.urls.values()))
        yield network


def publish_extension(network, adds_periods=True):
    """Only the first site approves it and publishes."""
    path, site = network.directory.parent / "extension.toml", network.directory / "site-01"
    path.write_text(_SCHEMA.replace('"female"', '"female", "other"') + _PERIODS * adds_periods)
    run_command("network", "extend-schema", network.directory / "coordinator", "--schema", path)
    wait_until(lambda: list_approvals(site))
    approve_all(site)
    _publish_rows(network, "s2", has_periods=adds_periods, sites=[site.name])
