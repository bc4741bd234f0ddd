"""Builds assembly jobs from given site values, with fixed keys and no cluster."""

from functools import cache
from hashlib import sha256

import numpy as np

from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.keys import SiteKeys, get_member
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.protocol.seal import Sealer
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id
from stickystats.query.statistic_codec import encode_statistic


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


def create_assembly_job(statistics, site_values, is_narrow=False):
    """`site_values` holds one row per site: the values of all statistics, concatenated."""
    roster = create_roster(len(site_values))
    snapshots = [f"2027-{index % 12 + 1:02d}" for index in range(len(site_values))]
    as_of = [None if index % 2 else "2026-12-31" for index in range(len(site_values))]
    definitions = [encode_statistic(statistic) for statistic in statistics]
    network_snapshot_id = get_network_snapshot_id(get_roster_id(roster), roster.lineage, snapshots)
    release_id = get_release_id(network_snapshot_id, list(map(get_statistic_id, definitions)))
    replies = [
        create_sealer(len(site_values), name).seal(
            release_id,
            snapshots[index],
            as_of[index],
            np.array(values, dtype="<i8").tobytes(),
            is_narrow,
        )
        for index, (name, values) in enumerate(zip(roster.site_names, site_values, strict=True))
    ]
    return AssemblyJob(
        release_id, roster, network_snapshot_id, snapshots, as_of, definitions, replies
    )
