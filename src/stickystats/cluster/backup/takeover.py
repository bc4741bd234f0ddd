"""What commands may do in a restored directory before one of its replicas has connected."""

from pathlib import Path

import uvloop

from stickystats.cluster.monitoring.status import list_local_nodes, list_nodes
from stickystats.runtime.config import load_group_config
from stickystats.runtime.net.connection import create_tls_context
from stickystats.runtime.net.restore_guard import (
    OriginalStillRunning,
    get_marker_path,
    read_peer_identities,
    read_restore_marker,
)
from stickystats.runtime.net.rpc import GroupClient


def check_original_is_unreachable(group_directory: Path) -> None:
    """Raise `OriginalStillRunning` if a revocation list from here would reach the original.

    Commands already refuse the backup's certificates, but not those that were issued since.
    """
    configs = [node.config for node in list_local_nodes(group_directory)]
    restore_times_s = [read_restore_marker(config) or 0 for config in configs]
    if not (not_before_s := min(restore_times_s, default=0)):
        return
    group = load_group_config(group_directory)
    files = (group.certificate_file, group.key_file, group.authority_file)
    is_revoked, context = GroupClient(group).is_revoked, create_tls_context(*files, is_server=False)
    if names := [
        identity.name
        for identity in uvloop.run(read_peer_identities(group.peers, context))
        if identity.not_before_s < not_before_s and not is_revoked(identity)
    ]:
        raise OriginalStillRunning(configs[0], names)


def allow_takeover(group_directory: Path) -> None:
    """Let the replicas and commands of `group_directory` revoke an original that still runs."""
    for node in list_nodes(group_directory):
        get_marker_path(node.config).unlink(missing_ok=True)
