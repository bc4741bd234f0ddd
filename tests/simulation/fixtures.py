"""The simulated dataset: a schema, a catalogue of statistics, tiny tables and genesis commands."""

import json
from collections.abc import Callable
from decimal import Decimal
from functools import cache
from hashlib import sha256
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from stickystats.coordinator.state import commands as coordinator_commands
from stickystats.privacy.amounts import format_amount, format_cost, parse_cost
from stickystats.privacy.noise import sample_noise
from stickystats.protocol.keys import get_member
from stickystats.protocol.masks import Masker
from stickystats.protocol.packing import MIN_PACKED_VALUES
from stickystats.protocol.roster import Roster
from stickystats.protocol.source_file import SourceFile
from stickystats.query.canonical.form_version import ORIGINAL_FORM_VERSION, get_form_version
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.query.schema.model import encode_schema, parse_schema
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.model import Statistic, get_columns
from stickystats.query.statistics.pooled import read_mechanism
from stickystats.site.state import commands as site_commands
from tests.support.documents import create_site_keys
from tests.support.pooled import ANY_MECHANISM, get_requested_definition
from tests.support.strategies import canonicalize_statistic

DATASET = "patients"
LINEAGE = bytes(range(32))
ADMINISTRATOR = "administrator"
SECOND_DATASET = "visits"
LINEAGES = {DATASET: LINEAGE, SECOND_DATASET: bytes(range(1, 33))}
FORM_VERSION_2_LINEAGES = {
    name: (b"stickyform/2" + lineage)[: len(lineage)] for name, lineage in LINEAGES.items()
}
WARDS = {1: "ab", 2: "abcd"}  # The values of the category `ward`, by schema version.
SNAPSHOT_SUFFIXES = {1: "", 2: "-v2"}  # A snapshot id ends with that of its schema version.
_FIRST_VERSION = """
key = "id"
columns.age = { type = "integer", min = 0, max = 120 }
columns.smoker = { type = "boolean" }
"""
_SECOND_VERSION = _FIRST_VERSION + 'columns.weight = { type = "integer", min = 0, max = 255 }'
SCHEMAS = {
    name: [parse_schema(f'dataset = "{name}"{text}') for text in (_FIRST_VERSION, _SECOND_VERSION)]
    for name in LINEAGES
}
_WARD_VERSIONS = [
    f'{text}\ncolumns.ward = {{ type = "category", values = {list(WARDS[version])} }}'
    for version, text in enumerate((_FIRST_VERSION, _SECOND_VERSION), 1)
]
WARD_SCHEMAS = {
    name: [parse_schema(f'dataset = "{name}"{text}') for text in _WARD_VERSIONS]
    for name in LINEAGES
}
_TABLE = '\nevents.{}.start = {{ type = "date", min = 2000-01-01, max = 2030-12-31 }}'
_EVENT_VERSIONS = (
    _WARD_VERSIONS[0] + _TABLE.format("labs"),
    _WARD_VERSIONS[1] + _TABLE.format("labs") + _TABLE.format("drugs"),
)
EVENT_SCHEMAS = {
    name: [parse_schema(f'dataset = "{name}"{text}') for text in _EVENT_VERSIONS]
    for name in LINEAGES
}
SCHEMA = SCHEMAS[DATASET][0]
ENCODED_SCHEMA = encode_schema(SCHEMA)


class Query(NamedTuple):
    """A statistic with an evaluator and a cost that do not go through its canonical form."""

    statistic: Statistic
    definition: bytes
    epsilon: Decimal
    uses_smoker: bool
    evaluate: Callable
    schema_version: int  # The first that has its columns.
    source: str  # The statistic in a request's body.
    wards: str = WARDS[2]  # `evaluate` gets only the rows of these.
    source_version: int = 1  # The first schema version that has the values which `source` names.
    restriction: bytes = b""  # Another definition that selects the same rows under version 1.

    @property
    def first_definition(self):
        """Return the canonical form of `source` under the first schema version that accepts it."""
        return (self.source_version == 1 and self.restriction) or self.definition

    def get_cost(self, unit):
        return self.epsilon if unit == "epsilon" else self.epsilon**2 / 2


def create_query(minimum_age, epsilon="0.1", kind="count", schema_version=1):
    """Under `schema_version` 2 it filters on `weight`, which equals `age` in every row."""

    def evaluate(rows):
        selected = [(age, is_smoker) for age, is_smoker in rows if age >= minimum_age]
        if kind == "histogram":
            return [sum(is_smoker == cell for _, is_smoker in selected) for cell in (False, True)]
        if kind == "mean":
            return [sum(age for age, _ in selected), sum(120 - age for age, _ in selected)]
        return [len(selected)]

    column = "age" if schema_version == 1 else "weight"
    fields = {"kind": kind, "where": f"{column} >= {minimum_age}", "epsilon": epsilon} | {
        "count": {},
        "histogram": {"by": [{"column": "smoker"}]},
        "mean": {"column": "age", "lower": 0, "upper": 120},
    }[kind]
    statistic = canonicalize_statistic(fields, SCHEMAS[DATASET][schema_version - 1])
    definition = encode_statistic(statistic)
    uses_smoker, source = kind == "histogram", json.dumps(fields)
    return Query(
        statistic, definition, Decimal(epsilon), uses_smoker, evaluate, schema_version, source
    )


def create_packed_query(minimum_age):
    """Return a histogram of ages with just enough cells for its values to be packed."""

    def evaluate(rows):
        ages = [age for age, _ in rows if age >= minimum_age]
        return np.bincount(ages, minlength=MIN_PACKED_VALUES).tolist()

    axes = [{"column": "age", "edges": list(range(MIN_PACKED_VALUES + 1))}]
    fields = {"kind": "histogram", "where": f"age >= {minimum_age}", "by": axes, "epsilon": "0.1"}
    statistic = canonicalize_statistic(fields, SCHEMA)
    definition = encode_statistic(statistic)
    return Query(statistic, definition, Decimal("0.1"), False, evaluate, 1, json.dumps(fields))


def create_ward_queries(minimum_age):
    """Return four counts that are equal on a snapshot of schema version 1, and differ on others."""

    def create_ward_query(condition, **changes):
        fields = {"kind": "count", "where": f"age >= {minimum_age} AND {condition}"}
        fields["epsilon"] = "0.1"
        statistic = canonicalize_statistic(fields, WARD_SCHEMAS[DATASET][1])
        changes |= {"definition": encode_statistic(statistic), "source": json.dumps(fields)}
        return create_query(minimum_age)._replace(statistic=statistic, **changes)

    base = create_ward_query("ward = 'a'", wards="a")
    others = [
        create_ward_query("ward <> 'b'", wards="acd"),
        create_ward_query("ward IN ('a', 'c')", wards="ac", source_version=2),
        create_ward_query("ward IN ('a', 'd')", wards="ad", source_version=2),
    ]
    return [base, *(query._replace(restriction=base.definition) for query in others)]


def create_event_query(query, table="labs"):
    """Return `query` for the rows that have two events in `table`. A row has `age` % 3 events."""
    fields = json.loads(query.source)
    fields["where"] += f" AND count({table}) = 2"
    first_schema, second_schema = EVENT_SCHEMAS[DATASET]
    statistic = canonicalize_statistic(fields, second_schema)
    restricted = query.restriction and canonicalize_statistic(fields, first_schema)
    return query._replace(
        statistic=statistic,
        definition=encode_statistic(statistic),
        evaluate=lambda rows: query.evaluate([row for row in rows if row[0] % 3 == 2]),
        schema_version=1 if first_schema.find_table(table) else 2,
        source=json.dumps(fields),
        restriction=restricted and encode_statistic(restricted),
    )


def create_pooled_query(query, mechanism=ANY_MECHANISM):
    """Return `query` with pooled output, at the same cost under a budget in rho."""
    amount = str(query.get_cost("rho"))
    cost = parse_cost(f"rho={amount}")
    statistic = replace(query.statistic, cost=cost, pooled=mechanism)
    source = json.dumps(json.loads(query.source) | {"epsilon": None, "rho": amount})
    return query._replace(
        statistic=statistic, definition=encode_statistic(statistic), source=source
    )


class _Queries(dict):
    """Finds a pooled query by its definition under any mechanism."""

    def __getitem__(self, definition):
        return super().__getitem__(get_requested_definition(definition))


WORKLOAD_QUERIES = [
    create_query(age, "0.2" if age % 5 == 4 else "0.1", kind)
    for age, kind in enumerate(["count", "histogram", "count", "count", "mean", "count"] * 6, 1)
]
# Equal in cost and never part of the workload, so each is a new draw after the faults stop.
PROBE_QUERIES = [create_query(age) for age in range(60, 68)]
# One count at nearly equal noise scales.
SCALED_QUERIES = [create_query(70, f"0.00001{digit}") for digit in range(1, 10)]
NEW_COLUMN_QUERIES = [create_query(weight, schema_version=2) for weight in (10, 20, 30)]
WARD_QUERIES = [query for age in (5, 15, 25) for query in create_ward_queries(age)]
POOLED_QUERIES = list(map(create_pooled_query, WORKLOAD_QUERIES))
PACKED_QUERIES = list(map(create_packed_query, range(1, 13)))
EVENT_QUERIES = list(map(create_event_query, WORKLOAD_QUERIES[:12]))
POOLED_EVENT_QUERIES = list(map(create_pooled_query, EVENT_QUERIES))
EXTENSION_EVENT_QUERIES = [
    *(create_event_query(query) for query in WARD_QUERIES if query.source_version == 1),
    *(create_event_query(query, "drugs") for query in WORKLOAD_QUERIES[:3]),
]
QUERIES = _Queries(
    (query.definition, query)
    for query in WORKLOAD_QUERIES
    + PROBE_QUERIES
    + SCALED_QUERIES
    + NEW_COLUMN_QUERIES
    + WARD_QUERIES
    + POOLED_QUERIES
    + PACKED_QUERIES
    + EVENT_QUERIES
    + POOLED_EVENT_QUERIES
    + EXTENSION_EVENT_QUERIES
)
_QUERIES_BY_STATISTIC = {query.statistic: query for query in QUERIES.values()}

get_site_keys = cache(create_site_keys)


@cache
def get_site_member(name):
    return get_member(name, get_site_keys(name))


def convert_amount(amount):
    return Decimal(format_amount(amount))


def get_fingerprint(site, snapshot):
    return sha256(f"{site}/{snapshot}".encode()).digest()


def get_draw(snapshot, definition):
    """Return the snapshot id and the definition that identify a site's draw of `definition`."""
    has_restrictions = get_form_version(LINEAGES[DATASET]) != ORIGINAL_FORM_VERSION
    is_restricted = has_restrictions and get_schema_version(snapshot) == 1
    return snapshot, (is_restricted and QUERIES[definition].restriction) or definition


def get_schema_version(snapshot):
    return 2 if snapshot.endswith(SNAPSHOT_SUFFIXES[2]) else 1


class Table:
    """Replaces a store. The rows, (age, smoker), are a function of the fingerprint.

    A row's ward is a function of its age and of the schema version of `snapshot`.
    """

    def __init__(self, fingerprint, snapshot="s0"):
        self.rows = [(byte % 121, byte > 180) for byte in fingerprint]
        self._wards = WARDS[get_schema_version(snapshot)]

    def evaluate_query(self, query):
        wards = self._wards
        return query.evaluate([x for x in self.rows if wards[x[0] % len(wards)] in query.wards])

    def evaluate(self, statistics):
        statistics = [replace(item, pooled=item.pooled and ANY_MECHANISM) for item in statistics]
        queries = map(_QUERIES_BY_STATISTIC.get, statistics)
        return [np.array(self.evaluate_query(query), np.int64) for query in queries]


def get_expected_values(site, snapshot, definition, dataset=DATASET):
    """Return the one draw that exists for this identity: the true values plus the keyed noise."""
    return _compute_expected_values(site, snapshot, definition, LINEAGES[dataset])


@cache
def _compute_expected_values(site, snapshot, definition, lineage):
    query, fingerprint = QUERIES[definition], get_fingerprint(site, snapshot)
    true_values = Table(fingerprint, snapshot).evaluate_query(query)
    _, drawn_definition = get_draw(snapshot, definition)
    noise = sample_noise(
        get_site_keys(site).noise_key,
        get_draw_id(lineage, snapshot, get_statistic_id(drawn_definition)),
        fingerprint,
        replace(query.statistic, pooled=read_mechanism(definition)).noise_cost,
        query.statistic.sensitivity,
        len(true_values),
    )
    return (noise + true_values).astype("<i8").tobytes()


@cache
def get_expected_draw(site, snapshot, definition, roster):
    """Return what the site signs: its noisy values, with their masks if they are pooled."""
    values = get_expected_values(site, snapshot, definition, roster.dataset)
    if not (statistic := QUERIES[definition].statistic).pooled:
        return values
    masker = Masker(roster, get_site_keys(site))
    return masker.mask_values(get_statistic_id(definition), values, statistic.words_per_value)


def create_roster(site_names, version=1, dataset=DATASET):
    return Roster(
        dataset, LINEAGES[dataset], version, tuple(map(get_site_member, sorted(site_names)))
    )


def create_publish_command(
    site, snapshot, retire_previous=False, dataset=DATASET, schema_version=1
):
    """The path of the snapshot's one source file is the snapshot id."""
    fingerprint, sources = get_fingerprint(site, snapshot), (SourceFile(snapshot, 0, b""),)
    return site_commands.PublishSnapshot(
        dataset, snapshot, None, schema_version, fingerprint, sources, retire_previous
    )


def create_join_commands(site, roster, unit, total, schemas=SCHEMAS):
    return (
        site_commands.CreateDataset(
            roster, (encode_schema(schemas[roster.dataset][0]),), unit, f"{total:f}"
        ),
        create_publish_command(site, "s0", dataset=roster.dataset),
    )


def create_coordinator_genesis(site_names, members_by_dataset, unit, quotas, schemas=SCHEMAS):
    """`quotas` maps each analyst to an amount per dataset, or to `None` for no limit."""
    return (
        *(
            coordinator_commands.RegisterSite(get_site_member(name), b"authority")
            for name in site_names
        ),
        *(
            coordinator_commands.CreateDataset(
                LINEAGES[name], encode_schema(schemas[name][0]), unit, tuple(members)
            )
            for name, members in members_by_dataset.items()
        ),
        *(
            coordinator_commands.CreateAnalyst(
                name,
                name.encode(),
                name == ADMINISTRATOR,
                {} if quota is None else dict.fromkeys(members_by_dataset, f"{quota:f}"),
            )
            for name, quota in ({ADMINISTRATOR: None} | quotas).items()
        ),
    )


def create_admit_command(analyst, queries, pinned_id=None, idempotency_key=None, dataset=DATASET):
    definitions = tuple(query.first_definition for query in queries)
    costs = tuple(format_cost(query.statistic.cost) for query in queries)
    columns = tuple(sorted({name for query in queries for name in get_columns(query.statistic)}))
    fields = (analyst, dataset, pinned_id, 1, definitions, costs, "", idempotency_key)
    value_count = sum(query.statistic.value_count for query in queries)
    return coordinator_commands.Admit(*fields, columns=columns, value_count=value_count)


def create_request_body(queries, pinned_id, dataset):
    fields = {
        "dataset": dataset,
        "snapshot": pinned_id and pinned_id.hex(),
        "output": "pooled" if queries[0].statistic.pooled else "sites",
        "statistics": [json.loads(query.source) for query in queries],
    }
    return json.dumps(fields).encode()
