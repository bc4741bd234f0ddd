"""Refuses a request that needs a later protocol version than a group has reported."""

from collections.abc import Sequence

from stickystats.migrations.coordinator.model import CoordinatorState, Refused, describe_sites
from stickystats.migrations.protocol.added_fields import BASE_PROTOCOL_VERSION
from stickystats.migrations.protocol.messages import COORDINATOR_GROUP


def get_group_version(state: CoordinatorState, group: str) -> int:
    return state.protocol_versions.get(group, BASE_PROTOCOL_VERSION)


def check_group_versions(state: CoordinatorState, sites: Sequence[str], version: int) -> None:
    """Raise `Refused` unless the coordinator and all `sites` have protocol `version`.

    A replica that does not support `version` logs the same refusal, so it names no package version.
    """
    outdated_groups = [
        group for group in (COORDINATOR_GROUP, *sites) if get_group_version(state, group) < version
    ]
    if outdated_groups:
        details = describe_sites([f"{group} must upgrade" for group in outdated_groups])
        raise Refused(
            "site_policy",
            f"the request needs protocol version {version} of stickystats: {details}",
            tuple(group for group in outdated_groups if group != COORDINATOR_GROUP),
        )
