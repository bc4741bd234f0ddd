"""What the API derives from a request: its definitions, its estimate and its catalogue matches."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stickystats.cluster.network import build_dataset_command
from stickystats.coordinator.api.endpoints.estimates import EstimateHandlers, create_estimate
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.server.search import Search, canonicalize_filter
from stickystats.coordinator.server.summaries import Forecast, summarize_release
from stickystats.coordinator.state import commands
from stickystats.query.canonical.form_version import CURRENT_FORM_VERSION
from stickystats.query.identity import get_statistic_id
from stickystats.query.schema.model import decode_schema, encode_schema
from tests.simulation.fixtures import ADMINISTRATOR, DATASET
from tests.support import coordinator_log
from tests.support.coordinator_log import SITES, CoordinatorLog, create_schema
from tests.support.events.fixtures import DATE, VOCABULARY, MemoryVocabulary
from tests.support.query import PATIENTS, build_definition

EVENT_TABLE = f"""
    events.visits.start = {{ {DATE} }}
    events.visits.end = {{ {DATE} }}
    events.visits.code = {{ type = "code", system = "omop" }}"""
DIABETES = "has_code(diagnoses, 'E11*')"


def request_estimate(log, body, analyst=ADMINISTRATOR, get_vocabulary=lambda _: None):
    """Return the response of the API's handler."""

    async def apply_command(command, call):
        assert log.submit_command(command).refusal is None

    async def run_job(analyst, size_bytes, job, **options):
        return job()

    async def authenticate_caller(request):
        return SimpleNamespace(name=analyst, token_hash=None)

    queues = SimpleNamespace(run_job=run_job)
    authenticator = SimpleNamespace(authenticate_caller=authenticate_caller)
    parser = BodyParser(log, queues, get_vocabulary)
    backend = SimpleNamespace(machine=log.machine, apply_command=apply_command)
    handlers = EstimateHandlers(backend, authenticator, parser, queues, get_vocabulary)
    request = ApiRequest("", None, {}, {}, None, json.dumps(body).encode())
    return json.loads(asyncio.run(handlers.estimate_release(request)).body)


def estimate_count(log, where, analyst=ADMINISTRATOR, get_vocabulary=lambda _: None, **fields):
    """Return the code and the sites of each refusal that the API's handler foresees."""
    body = {"dataset": DATASET, "statistics": [{"kind": "count", "where": where, "rho": 1}]}
    refusals = request_estimate(log, body | fields, analyst, get_vocabulary)["refusals"]
    return [(refusal["code"], tuple(refusal["sites"])) for refusal in refusals]


def list_refusals(log, cost):
    version = len(log.dataset.schemas)
    command = commands.Admit(ADMINISTRATOR, DATASET, None, version, (b"1",), (cost,), columns=())
    forecast = Forecast("", 1, "rho", "1", None, None, [])
    estimate = create_estimate(log.machine, command, [get_statistic_id(b"1")], [forecast], {})
    return [(refusal["code"], refusal["sites"]) for refusal in estimate["refusals"]]


@pytest.mark.parametrize(("is_new_lineage", "release_count"), [(False, 2), (True, 1)])
def test_lineage_selects_the_canonical_form(monkeypatch, is_new_lineage, release_count):
    if is_new_lineage:
        lineage = build_dataset_command(PATIENTS, "rho").lineage
        monkeypatch.setattr(coordinator_log, "LINEAGE", lineage)
    log = CoordinatorLog()
    log.admit_count({"where": "age >= 18 AND (age < 65 OR sex = 'male')", "rho": 1})
    log.admit_count({"where": "age >= 18 AND age < 65 OR age >= 18 AND sex = 'male'", "rho": 1})
    assert len(log.requests) == release_count


def test_huge_cost_is_refused_by_a_statistic_cap():
    log = CoordinatorLog()
    log.update_policy(SITES[0], statistic_cap="0.01")
    assert log.admit_names(["a"], costs=("epsilon=1e16",)).refusal.code == "site_policy"
    assert ("site_policy", SITES[:1]) in list_refusals(log, "epsilon=1e16")


def test_estimate_foresees_a_column_that_a_snapshot_lacks():
    log = CoordinatorLog()
    schema = create_schema(extra_text='columns.smoker = { type = "boolean" }')
    assert log.submit_command(commands.ExtendSchema(schema)).refusal is None
    log.rotate_snapshot(SITES[0], "s1", schema_version=2)
    assert estimate_count(log, "age > 1 AND smoker") == [("site_policy", SITES[1:])]
    assert estimate_count(log, "age > 1") == []


def publish_versions(log, *schemas):
    """All sites publish with the first of `schemas`, and only the first site with the second."""
    for version, schema in enumerate(schemas, 2):
        assert log.submit_command(commands.ExtendSchema(schema)).refusal is None
        for site in SITES if version == 2 else SITES[:1]:
            log.update_view(site, schema_count=version)
            log.rotate_snapshot(site, f"s{version}", schema_version=version)


def test_estimate_foresees_a_snapshot_without_observation_periods():
    log, texts = CoordinatorLog(), ("", '\nobservation_periods = "visits"')
    publish_versions(log, *[create_schema(extra_text=EVENT_TABLE + text) for text in texts])
    where = "exists(visits v WHERE v.start > v.period_start)"
    assert estimate_count(log, where) == [("site_policy", SITES[1:])]
    assert estimate_count(log, "exists(visits)") == []


def test_estimate_foresees_a_site_with_the_older_vocabulary():
    vocabularies = {
        digit * 64: MemoryVocabulary("omop", VOCABULARY.domains, {"10": codes}, {})
        for digit, codes in (("1", ["11"]), ("2", ["11", "12"]))
    }
    log, schema = CoordinatorLog(), decode_schema(create_schema(extra_text=EVENT_TABLE))
    publish_versions(log, *[encode_schema(replace(schema, vocabulary=key)) for key in vocabularies])

    def estimate_descendants(code):
        options = {"get_vocabulary": vocabularies.get, "code_sets": {"s": {"descendants": [code]}}}
        return estimate_count(log, "exists(visits[s])", **options)

    assert estimate_descendants("10") == [("site_policy", SITES[1:])]
    assert estimate_descendants("20") == []
    log.update_view(SITES[1], schema_count=3)
    assert estimate_descendants("10") == [("site_policy", SITES[2:])]


def test_estimate_foresees_the_quota_once_the_payer_has_cancelled():
    log = CoordinatorLog()
    log.create_analyst("ada")
    log.create_analyst("bob", quota="0.1")
    release_id = log.admit_count({"where": "age > 1", "rho": 1}, "ada").release_id
    assert estimate_count(log, "age > 1", "bob") == []
    assert log.submit_command(commands.CancelRelease("ada", release_id)).refusal is None
    assert [code for code, _ in estimate_count(log, "age > 1", "bob")] == ["quota_exceeded"]


@pytest.mark.parametrize(
    ("where", "statistics", "is_match"),
    [
        (DIABETES, [{"where": f"NOT {DIABETES}"}], False),
        ("smoker", [{"where": "NOT smoker"}], False),
        ("smoker", [{"where": "smoker IS NULL"}], False),
        ("smoker", [{"where": "age > 64 OR smoker"}], False),
        ("smoker", [{"kind": "histogram", "by": [{"column": "smoker"}]}], False),
        ("smoker AND age > 64", [{"where": "smoker"}, {"where": "age > 64"}], False),
        ("age >= 18", [{"where": "age >= 65 OR age >= 18 AND smoker"}], True),
        ("age >= 65", [{"where": "age >= 65 OR age >= 18 AND smoker"}], False),
        ("age >= 18", [{"where": "age >= 65 OR age >= 18 AND smoker OR hba1c > 7"}], False),
        ("age < 65", [{"where": "age < 18 AND hba1c > 7 OR age BETWEEN 18 AND 64"}], True),
        ("sex <> 'other'", [{"where": "sex = 'male' OR sex = 'female' AND smoker"}], True),
        ("hba1c > 7", [{"where": "hba1c IS NULL OR hba1c > 7 AND smoker"}], False),
        ("smoker = true", [{}, {"where": "age > 64 AND smoker"}], True),
        (f"NOT {DIABETES}", [{"where": f"NOT ({DIABETES} OR smoker)"}], True),
    ],
)
def test_catalogue_matches_whole_conditions_of_one_filter(where, statistics, is_match):
    filters = canonicalize_filter(where, [(encode_schema(PATIENTS), CURRENT_FORM_VERSION)])
    definitions = tuple(build_definition(**fields) for fields in statistics)
    assert bool(summarize_release(definitions, Search(filters=filters))) == is_match
