"""The operator's control of tokens, which needs no administrator's token."""

import tomllib
from pathlib import Path
from typing import Any

import tomli_w
from msgspec.structs import replace

from stickystats.cluster.checkpoint_edit import edit_checkpoint
from stickystats.cluster.monitoring.status import (
    get_cluster_status,
    list_members_with_running_addresses,
)
from stickystats.cluster.network import OperatorClient
from stickystats.coordinator.state.commands import SetToken
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.registry.tokens import create_token, hash_token
from stickystats.filesystem.presence import is_present
from stickystats.migrations.checkpoints import mark_restored_state, read_coordinator_state
from stickystats.runtime.files import open_private_file


def reset_token(directory: Path, name: str, client_config_path: Path | None = None) -> str:
    """Return the new token of `name`. A missing `client_config_path` is created."""
    client, token = OperatorClient(directory), create_token()
    command = SetToken(name, hash_token(token))
    if client_config_path is None:
        client.submit_command(command)
        return token
    if is_present(client_config_path):
        fields = _read_client_config(client_config_path)
    else:
        fields = _describe_api(directory)
    with open_private_file(client_config_path) as file:
        client.submit_command(command)
        tomli_w.dump(fields | {"token": token}, file)
    return token


def read_token_hash(client_config_path: Path) -> bytes:
    return hash_token(str(_read_client_config(client_config_path).get("token", "")))


def suspend_restored_tokens(data_directory: Path) -> CoordinatorState:
    """Suspend every token and site in the checkpoint of a coordinator's backup; return its state.

    The result must depend on the backup alone, since each machine may restore it separately.
    """
    checkpoint = edit_checkpoint(
        data_directory, lambda backup: replace(backup, state=mark_restored_state(backup.state))
    )
    return read_coordinator_state(checkpoint.state)


def _read_client_config(path: Path) -> dict[str, Any]:
    return tomllib.loads(path.read_text(encoding="utf-8-sig"))


def _describe_api(directory: Path) -> dict[str, Any]:
    configs = [node.config for node in list_members_with_running_addresses(directory)]
    has_tls = any(status.details.get("has_api_tls") for status in get_cluster_status(directory))
    if configs[0].api_certificate_file is None and not has_tls:
        return {"urls": [f"http://{config.api_address}" for config in configs]}
    urls = [f"https://{config.api_address}" for config in configs]
    return {"urls": urls, "ca_file": str(configs[0].authority_file)}
