"""Which steward commands a site can apply before it, or its coordinator, has upgraded."""

from stickystats.protocol.added_fields import reset_added_fields
from stickystats.query.schema.model import has_sort_ranks
from stickystats.site.state.commands import (
    ApproveSchemas,
    CreateDataset,
    PinRoster,
    PinTransitionalRoster,
    StewardCommand,
    UpdatePolicy,
)
from stickystats.versions import describe_required_upgrade


def convert_command(command: StewardCommand, protocol_version: int) -> StewardCommand:
    """Return `command` for a site with `protocol_version`, or raise `ValueError`."""
    _check_standing_approval(command, protocol_version, "this site")
    schemas = command.schemas if isinstance(command, ApproveSchemas | CreateDataset) else ()
    if protocol_version < 8 and any(map(has_sort_ranks, schemas)):
        feature = "an added event column whose name sorts before an existing one"
        raise ValueError(describe_required_upgrade(feature, "this site"))
    if protocol_version < 8 and isinstance(command, PinTransitionalRoster):
        return PinRoster(command.dataset, command.roster, command.is_restored)
    return reset_added_fields(command, protocol_version)


def check_coordinator_version(command: StewardCommand, protocol_version: int) -> None:
    """The coordinator must store the site's policy. `protocol_version` is 0 if unknown."""
    if protocol_version:
        _check_standing_approval(command, protocol_version, "the coordinator")


def _check_standing_approval(command: StewardCommand, protocol_version: int, group: str) -> None:
    if isinstance(command, UpdatePolicy) and command.max_dropped_sites and protocol_version < 8:
        raise ValueError(describe_required_upgrade("--max-dropped-sites", group))
