"""Stores that an earlier version rewrote, wrongly or not, on real processes."""

import shutil
from contextlib import nullcontext, suppress

import numpy as np
import pytest

from stickystats.demo import synthetic
from stickystats.query.schema.model import load_schema
from stickystats.store.build import format_4
from stickystats.store.build.creation import create_store
from stickystats.store.build.migration import ACCEPTED_ROWS_NAME, UNVERIFIED_ROWS_NAME
from stickystats.store.build.unverified_stores import compute_row_checksum
from stickystats.store.layout import ROWS_NAME
from stickystats.store.manifest import MANIFEST_NAME, DamagedStore, read_manifest, write_manifest
from stickystats.store.options import LoadOptions, ignore_progress
from stickystats.store.verified_file import read_verified_file
from tests.site.test_drift import wait_for_problem
from tests.support import ages
from tests.support.network import run_command, wait_until
from tests.support.stores import build_store


class FaultyBlock(format_4._Block):
    """Returns what a short read gave the migrations of versions 0.4.0 and 0.5.0."""

    fault = None

    def _read_postings(self, column_name):
        rows, ids = super()._read_postings(column_name)
        is_read = ids < (ids.max() // 2 if self.fault == "postings" else np.inf)
        return rows[is_read], ids[is_read]

    def get_ordinals(self, column_name):
        ordinals = super().get_ordinals(column_name)
        return np.zeros_like(ordinals) if self.fault == "planes" else ordinals


def migrate_with_fault(directory, fault):
    manifest, output_directory = read_manifest(directory), directory.with_name("rewrite")
    table = format_4.Format4Table(read_verified_file(directory, manifest), manifest)
    if fault == "vocabulary":
        table.vocabularies = {name: [""] * len(it) for name, it in table.vocabularies.items()}
    output_directory.mkdir()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(format_4, "_Block", FaultyBlock)
        patch.setattr(FaultyBlock, "fault", fault)
        directories = (output_directory, output_directory)
        create_store(table, manifest.fingerprint, *directories, LoadOptions(), ignore_progress)
    shutil.rmtree(directory)
    output_directory.rename(directory)
    (directory / MANIFEST_NAME).unlink()
    (directory / ROWS_NAME).rename(directory / UNVERIFIED_ROWS_NAME)
    row_count = manifest.row_count + {"rows": 1, "chunks": 100_000}.get(fault, 0)
    return write_manifest(directory, manifest.schema, row_count, manifest.fingerprint)


def request_count(network, wait_s=60):
    statistic = ages.create_new_count() | {"where": "has_code(diagnoses, 'I*') AND age >= 50"}
    return network.request_release([statistic], wait_s=wait_s)


def start_migrated_site(create_network, faults):
    """Return the network, and the counts from before each replica's migration with its fault."""
    options = {"site_count": 1, "coordinator_count": 1, "replica_count": len(faults)}
    network = create_network(budget=ages.BUDGET, **options)
    network.publish("site-01")
    expected_counts, names = ages.get_counts(request_count(network)), network.get_names("site-01")
    wait_until(lambda: all(ages.list_stores(network, name) for name in names))
    network.kill_node(*names)
    for name, fault in zip(names, faults, strict=True):
        migrate_with_fault(ages.list_stores(network, name)[0], fault)
    network.start_node(*names)
    return network, expected_counts


@pytest.mark.parametrize("fault", [None, "postings", "vocabulary", "rows", "chunks"])
def test_row_checksum_marks_a_store_that_no_load_can_build(tmp_path, fault):
    synthetic.write_site(source := tmp_path / "rows.parquet", 1, 2000, seed=1)
    build_store(load_schema(synthetic.SCHEMA_PATH), [source], directory := tmp_path / "store")
    migrate_with_fault(directory, fault)
    with pytest.raises(DamagedStore) if fault else nullcontext():
        assert compute_row_checksum(directory)


def run_acceptance(network, *options):
    snapshot = network.call_api("GET", "/v1/datasets/patients").json()["sites"][0]["snapshot"]
    arguments = (network.directory / "site-01", "--dataset", "patients", "--snapshot", snapshot)
    return run_command("cluster", "accept-store", *arguments, *options, check=False)


@pytest.mark.parametrize(
    ("faults", "refusal"),
    [
        (["postings"], "no replica has a consistent store"),
        (["postings"] * 3, "no replica has a consistent store"),
        (["planes", None, "planes"], "differ (site-01-r1 has"),
        (["planes"], None),
        (["planes"] * 3, None),
    ],
)
def test_wrong_rows_are_not_scanned_and_a_publication_replaces_them(
    create_network, faults, refusal
):
    network, expected_counts = start_migrated_site(create_network, faults)
    assert request_count(network).status == 409
    wait_for_problem(network, "nothing proves that its rows are unchanged")
    if refusal:
        assert refusal in run_acceptance(network, "--yes").stderr
    network.publish("site-01", source=network.sources["site-01"])
    assert ages.get_counts(request_count(network)) == expected_counts


@pytest.mark.parametrize("faults", [[None], ["postings", None, "postings"]], ids=["one", "three"])
def test_accepted_rewrite_is_scanned_and_replaces_inconsistent_ones(create_network, faults):
    network, expected_counts = start_migrated_site(create_network, faults)
    assert request_count(network).status == 409
    assert "no proof" in run_acceptance(network).stdout
    if len(faults) > 1:
        network.stop_node("site-01-r3")
        assert "site-01-r3" in run_acceptance(network, "--yes").stderr
        network.start_all()
    assert request_count(network).status == 409
    assert run_acceptance(network, "--yes").returncode == 0
    assert ages.get_counts(request_count(network)) == expected_counts
    paths = [ages.list_stores(network, name)[0] for name in network.get_names("site-01")]

    def has_equal_copies():
        with suppress(FileNotFoundError):
            return len({(path / ACCEPTED_ROWS_NAME).read_bytes() for path in paths}) == 1

    wait_until(has_equal_copies)
