"""Upgrades of the real version 0.8.0, on real processes."""

from functools import partial

import pytest

from tests.compatibility.old_installation import check_installation
from tests.faults.released_upgrade import run_released_upgrade
from tests.support.released_build import (
    create_released_environment,
    has_released_commit,
    run_released_command,
)

pytestmark = pytest.mark.skipif(not has_released_commit(), reason="needs the git history")


@pytest.fixture(scope="module")
def old_interpreter(tmp_path_factory):
    return create_released_environment(tmp_path_factory.mktemp("released"), "0.8.0")


@pytest.mark.parametrize(
    "groups",
    [("coordinator", "site-01", "site-02"), ("site-02", "coordinator", "site-01")],
    ids=str,
)
def test_upgrade_under_load_loses_no_request_and_charges_each_once(
    tmp_path, old_interpreter, groups
):
    run_released_upgrade(tmp_path, old_interpreter, groups)


def test_disks_and_backups_give_the_same_documents_and_charges(tmp_path, old_interpreter):
    check_installation(partial(run_released_command, old_interpreter), tmp_path)
