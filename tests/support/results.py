"""Signed releases from given true values, with real noise and no cluster."""

from hashlib import sha256

import msgspec
import numpy as np

from stickystats.client.release import Release
from stickystats.privacy.noise import sample_noise
from stickystats.protocol.document import assemble_document, expand_document
from stickystats.query.schema.model import parse_schema
from tests.support.documents import create_assembly_job, create_roster
from tests.support.query import PATIENTS
from tests.support.strategies import canonicalize_statistic

# Noise is nonzero with a probability below 1e-40 for the sensitivities that tests use.
EXACT = {"epsilon": "100000000"}
OUTCOME_SCHEMA = parse_schema(
    """
    dataset = "trials"
    key = "id"
    [columns]
    batch = { type = "integer", min = 0, max = 10000 }
    days = { type = "integer", min = 0, max = 100 }
    exposed = { type = "boolean" }
    outcome = { type = "boolean" }
    """
)


def create_release(*pairs, schema=PATIENTS, seed=0):
    """Each pair is a request statistic and its true values, with one leading entry per site."""
    statistics = [canonicalize_statistic(fields, schema) for fields, _ in pairs]
    tables = []
    for index, (statistic, (_, values)) in enumerate(zip(statistics, pairs, strict=True)):
        values = np.array(values, dtype=np.int64).reshape(-1, statistic.value_count)
        key = sha256(f"{seed}/{index}".encode()).digest()
        noise = sample_noise(key, key, key, statistic.cost, statistic.sensitivity, values.size)
        tables.append(values + noise.reshape(values.shape))
    job = create_assembly_job(statistics, np.hstack(tables))
    return Release(expand_document(assemble_document(job)))


def create_result(fields, values, **options):
    return create_release((fields, values), **options).statistics[0]


def sum_moments(samples, lower, upper, kind):
    """Return a mean's or variance's true values over the last dimension of `samples`, in units."""
    a, b = np.clip(samples, lower, upper) - lower, upper - np.clip(samples, lower, upper)
    terms = [a, b] if kind == "mean" else [2 * a * b, a * a, b * b]
    return np.stack([term.sum(axis=-1) for term in terms], axis=-1)


def encode_roster(site_count):
    """Return the roster of `create_release` as `/v1/rosters` serves it."""
    roster = create_roster(site_count)
    members = [
        {
            "name": member.name,
            "signing_key": member.signing_key.hex(),
            "exchange_key": member.exchange_key.hex(),
        }
        for member in roster.members
    ]
    fields = {"dataset": roster.dataset, "lineage": roster.lineage.hex(), "version": roster.version}
    return msgspec.json.encode({"format": 1, **fields, "members": members})
