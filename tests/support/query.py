"""Shortcuts for canonicalizing statistics on the demo schema."""

import re

from stickystats.demo.synthetic import SCHEMA_PATH
from stickystats.query.schema.model import parse_schema
from stickystats.query.statistics.codec import encode_statistic
from tests.support.strategies import canonicalize_statistic

# Any text is a code, so that tests can generate them freely.
PATIENTS = parse_schema(re.sub('system = ".*"', 'pattern = ".+"', SCHEMA_PATH.read_text()))


def build_statistic(schema=PATIENTS, **fields):
    """Return a canonical statistic; by default a count with epsilon 0.1."""
    return canonicalize_statistic({"kind": "count", "epsilon": "0.1", **fields}, schema)


def build_definition(schema=PATIENTS, **fields):
    return encode_statistic(build_statistic(schema, **fields))
