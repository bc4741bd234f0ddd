"""A cluster directory of each released version opens whole, with byte-identical reads."""

import json
from pathlib import Path

import pytest

from stickystats.steward.operations import get_dataset_status
from tests.compatibility import stored_cluster
from tests.compatibility.stored_cluster import read_ledgers, request_document, request_events
from tests.support.network import run_command


@pytest.mark.parametrize("version", [f"0.{minor}.0" for minor in range(1, 9)])
def test_stored_cluster_gives_the_same_answers(version, tmp_path):
    archive_path = Path(__file__).with_name(f"{version}.tar.xz")
    with stored_cluster.start_stored_cluster(archive_path, tmp_path) as (network, expected):
        assert not list(network.directory.rglob("damaged"))
        for document in expected["documents"]:
            for node in network.urls:
                response = network.get_release(json.loads(document)["id"], node=node)
                assert response.body.decode() == document
        # The key still resolves to the snapshot from before the rotation.
        options = {"token": expected["token"], "headers": {"Idempotency-Key": "first"}}
        repeated = request_document(network, stored_cluster.CHECKPOINTED_STATISTICS, **options)
        assert repeated == expected["documents"][0]
        if version >= "0.7.0":  # The last two documents were pending.
            event_requests = [stored_cluster.SAVED_EVENT_STATISTICS]
            event_requests += stored_cluster.PENDING_EVENT_REQUESTS
            documents = [request_events(network, item) for item in event_requests]
            assert documents == [expected["documents"][index] for index in (1, -2, -1)]
        assert read_ledgers(network) == expected["ledgers"]

        for site in network.sites:
            assert get_dataset_status(
                network.directory / site, network.dataset
            ).policy.requires_source

        # The exports are on the file system of the machine that made the archive.
        for site in network.sites if version >= "0.6.0" else ():
            arguments = (network.directory / site, "--dataset", network.dataset, "--yes")
            run_command("site", "unwatch", *arguments)
        first_time = request_document(network, stored_cluster.UNASKED_STATISTICS)
        assert first_time == expected["unasked_document"]
        if version >= "0.7.0":
            first_time = request_events(network, stored_cluster.UNASKED_EVENT_STATISTICS)
            assert first_time == expected["unasked_event_document"]
        run_command("cluster", "reconcile", network.directory)
        for site in network.sites:
            run_command("site", "audit", network.directory / site, "--verify")
