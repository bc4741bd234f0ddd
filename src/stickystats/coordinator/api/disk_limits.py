"""Which commands a coordinator still logs while a majority of its replicas lack disk space."""

from stickystats.consensus.storage.disk import DiskLevel
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state import commands

RETRY_AFTER_S = 5.0
DISK_FULL_DETAIL = (
    "the coordinator's disks are full, so this call was not accepted; repeat it once the operator "
    "has freed space"
)
# Any other command, such as a cancellation or a revocation, is logged while any space is left.
_REFUSAL_LEVELS: dict[type, DiskLevel] = {
    commands.SaveItem: DiskLevel.FULL,
    # These serve saved releases, and analysts can cause any number of them.
    commands.Admit: DiskLevel.CRITICAL,  # Its handler refuses a first-time request from FULL on.
    commands.BindIdempotencyKey: DiskLevel.CRITICAL,
    commands.RecordOutcome: DiskLevel.CRITICAL,
    commands.RecordEquivalentNetwork: DiskLevel.CRITICAL,
    commands.OpenSession: DiskLevel.CRITICAL,
}


def create_disk_problem() -> Problem:
    return Problem("unavailable", DISK_FULL_DETAIL, retry_after_s=RETRY_AFTER_S)


def is_command_refused(command: commands.Command, level: DiskLevel) -> bool:
    return level >= _REFUSAL_LEVELS.get(type(command), DiskLevel.EXHAUSTED)
