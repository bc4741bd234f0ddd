"""P2 and P3: a release id has one document, whose values are the only possible draws."""

import json

import numpy as np

from stickystats.protocol.document import expand_document
from tests.simulation.fixtures import get_expected_values
from tests.simulation.model import atomicity
from tests.simulation.model.state import NetworkSnapshot, Release
from tests.simulation.scheduler import require
from tests.support.pooled import get_totals


def record_document(model, release_id, stored_document):
    require(release_id not in model.log.releases, "P2: a release was published twice")
    atomicity.check_commits_of_document(model, release_id)
    attempts = [item for item in model.log.decisions.values() if item.release_id == release_id]
    require(attempts, "P4: a release was published without a decision")
    content = expand_document(stored_document)
    is_same = model.documents.setdefault(release_id, content) == content
    require(is_same, "P2: a recovered release has other bytes")
    attempt, document = attempts[0], json.loads(content)
    snapshots = {site["name"]: site["snapshot"] for site in document["sites"]}
    require(snapshots == attempt.snapshots, f"P8: the document names {snapshots}")
    if attempt.mechanism:
        model.counters["pooled release published"] += 1
        _check_totals(attempt, document)
    else:
        _check_site_values(attempt, document)
    network = NetworkSnapshot(bytes.fromhex(document["snapshot"]), attempt.roster, snapshots)
    model.log.releases[release_id] = Release(attempt, stored_document, network)
    model.counters["release recovered"] += release_id in model.log.recovered_ids
    model.counters["release published"] += 1


def _check_site_values(attempt, document):
    for site in attempt.snapshots:
        entries = [result["sites"][site] for result in document["statistics"]]
        values = [np.array(entry.get("sums") or entry["values"], "<i8") for entry in entries]
        is_exact = b"".join(array.tobytes() for array in values) == attempt.get_values(site)
        require(is_exact, f"P3: the values of {site} are not its true values plus its noise")


def _check_totals(attempt, document):
    is_bound = attempt.mechanism.snapshot == document["snapshot"]
    require(is_bound, "P3: a pooled draw was used on another network snapshot")
    for definition, result in zip(attempt.call.definitions, document["statistics"], strict=True):
        expected = sum(
            np.frombuffer(get_expected_values(*item, definition, attempt.call.dataset), "<i8")
            for item in attempt.snapshots.items()
        )
        is_exact = "sites" not in result and np.array_equal(get_totals(result).flat, expected)
        require(is_exact, "P3: the totals are not the true values plus every site's noise")


def check_read(model, release_id, stored_document):
    release = model.log.releases.get(release_id)
    is_same = release is not None and release.stored_document == stored_document
    require(is_same, "P2: a read returned other bytes than were published")
