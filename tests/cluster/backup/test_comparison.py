"""A backup and `cluster resync` both find a cohort or a code set that only one state has."""

import pytest

from stickystats.cluster.backup.comparison import describe_lost_records
from stickystats.coordinator.state.commands import SaveItem, WithdrawItem
from stickystats.coordinator.state.logical_view import create_logical_view
from tests.support.coordinator_log import CoordinatorLog


def create_machine(kind, *contents, is_withdrawn=False):
    log = CoordinatorLog()
    for content in contents:
        assert not log.submit_command(SaveItem(kind, "t2", "ada", "", "d", "", content)).refusal
    if is_withdrawn:
        log.submit_command(WithdrawItem(kind, "t2", "ada"))
    return log.machine


def list_backup_losses(earlier, current):
    return list(describe_lost_records(earlier.archive.records, current.archive.records))


def list_resync_losses(earlier, current):
    earlier_items = create_logical_view(lambda: earlier).list_state_commitments()
    current_items = create_logical_view(lambda: current).list_state_commitments()
    return [item for item in earlier_items if item not in current_items]


@pytest.mark.parametrize("list_losses", [list_backup_losses, list_resync_losses])
@pytest.mark.parametrize("kind", ["cohort", "code set"])
@pytest.mark.parametrize(
    ("contents", "loss_count"),
    [([], 2), ([b"1"], 1), ([b"1", b"3"], 1), ([b"1", b"2"], 0), ([b"1", b"3", b"2"], 0)],
)
def test_version_is_lost_until_its_content_is_saved_again(list_losses, kind, contents, loss_count):
    losses = list_losses(create_machine(kind, b"1", b"2"), create_machine(kind, *contents))
    assert len(losses) == loss_count
    assert all(loss.startswith(f"the {kind} 't2'") for loss in losses)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeated save has the same state")
@pytest.mark.parametrize("list_losses", [list_backup_losses, list_resync_losses])
def test_lost_withdrawal_is_reported(list_losses):
    earlier = create_machine("cohort", b"1", is_withdrawn=True)
    assert list_losses(earlier, create_machine("cohort", b"1"))
