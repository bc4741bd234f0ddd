"""The power cut of the fault runs loses exactly what was not synced."""

import os

import pytest

from tests.faults.volumes import move_to_image


def test_power_cut_discards_only_unsynced_writes(tmp_path):
    directory = tmp_path / "cluster" / "site-01" / "site-01-r1" / "data"
    directory.mkdir(parents=True)
    (path := directory / "log").write_bytes(b"old ")
    with move_to_image(directory) as discard_unsynced_writes:
        if not directory.is_mount():
            pytest.skip("needs the right to mount a loop device")
        with path.open("ab", buffering=0) as file:
            file.write(b"synced")
            os.fsync(file.fileno())
            file.write(b" unsynced")
        discard_unsynced_writes()
    assert path.read_bytes() == b"old synced"
