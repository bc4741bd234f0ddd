"""Builds assembly jobs from given site values, with fixed keys and no cluster."""

from functools import cache
from hashlib import sha256

import numpy as np

from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.keys import SiteKeys, get_member
from stickystats.protocol.masks import Masker
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.protocol.seal import Sealer, SiteValues, open_replies
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id
from stickystats.query.statistics.codec import encode_statistic
from stickystats.query.statistics.pooled import PooledMechanism


def create_site_keys(name):
    return SiteKeys(*(sha256(f"{name}/{index}".encode()).digest() for index in range(3)))


@cache
def create_roster(site_count):
    names = [f"site-{index + 1:03d}" for index in range(site_count)]
    members = tuple(get_member(name, create_site_keys(name)) for name in names)
    return Roster("patients", bytes(range(32)), 1, members)


@cache
def create_sealer(site_count, name):
    return Sealer(create_roster(site_count), name, create_site_keys(name))


def list_snapshots(site_count):
    return [f"2027-{index % 12 + 1:02d}" for index in range(site_count)]


def create_mechanism(site_count, max_colluding):
    roster, snapshots = create_roster(site_count), list_snapshots(site_count)
    network_id = get_network_snapshot_id(get_roster_id(roster), roster.lineage, snapshots)
    return PooledMechanism(network_id.hex(), site_count, max_colluding)


@cache
def create_masker(site_count, name):
    return Masker(create_roster(site_count), create_site_keys(name))


def mask_site_values(statistics, site_values):
    """Return the rows for `create_assembly_job`, from one row of unmasked values per site."""
    rows = []
    for name, values in zip(create_roster(len(site_values)).site_names, site_values, strict=True):
        masker, remaining, masked = create_masker(len(site_values), name), iter(values), b""
        for statistic in statistics:
            draw = np.fromiter(remaining, "<i8", statistic.value_count).tobytes()
            statistic_id = get_statistic_id(encode_statistic(statistic))
            masked += masker.mask_values(statistic_id, draw, statistic.words_per_value)
        rows.append(np.frombuffer(masked, "<i8"))
    return np.stack(rows)


def create_assembly_job(statistics, site_values, packed_size_bytes=0):
    """`site_values` holds one row per site: the values of all statistics, concatenated."""
    roster = create_roster(len(site_values))
    snapshots = list_snapshots(len(site_values))
    as_of = [None if index % 2 else "2026-12-31" for index in range(len(site_values))]
    definitions = [encode_statistic(statistic) for statistic in statistics]
    network_snapshot_id = get_network_snapshot_id(get_roster_id(roster), roster.lineage, snapshots)
    release_id = get_release_id(network_snapshot_id, list(map(get_statistic_id, definitions)))
    rows = [np.array(values, dtype="<i8").tobytes() for values in site_values]
    replies = [
        create_sealer(len(site_values), name).seal_batch(
            [SiteValues(release_id, snapshots[index], as_of[index], values, packed_size_bytes)]
        )
        for index, (name, values) in enumerate(zip(roster.site_names, rows, strict=True))
    ]
    [signed_values] = open_replies(roster, [release_id], replies)
    return AssemblyJob(
        release_id, roster, network_snapshot_id, snapshots, as_of, definitions, signed_values
    )


def remove_site_values(document):
    """Turn a decoded document into its totals view."""
    document.pop("masked", None)
    for site in document["sites"]:
        del site["signature"]
    for result in document["statistics"]:
        result.pop("sites", None)
    return document
