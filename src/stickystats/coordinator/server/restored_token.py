"""Reactivates the operator's token and the confirmed sites after `backup restore`, through the log.

A restore suspends all of them, so that it writes the same checkpoint on every machine.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from stickystats.coordinator.api.backend import RECOVERY_POLL_INTERVAL_S, Backend
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.commands import decode_commands
from stickystats.coordinator.state.registry.tokens import RESTORED_TOKEN_NAME
from stickystats.filesystem.durability import sync_path
from stickystats.filesystem.presence import is_present


async def confirm_restored_token(backend: Backend, data_directory: Path) -> None:
    if not is_present(path := data_directory / RESTORED_TOKEN_NAME):
        return
    commands, backend.is_confirming_token = decode_commands(path.read_bytes()), True
    while backend.is_confirming_token:
        await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)
        if backend.host.get_state() == "recovering":
            continue
        with suppress(Problem):
            for command in commands:
                await backend.submit_command(command)
            backend.is_confirming_token = False
    path.unlink()
    sync_path(data_directory)
