"""Reactivates the operator's token after `backup restore`, through the log.

A restore suspends every token, so that it writes the same checkpoint on every machine.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from stickystats.coordinator.api.backend import RECOVERY_POLL_INTERVAL_S, Backend
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.state.commands import ConfirmToken
from stickystats.coordinator.state.tokens import RESTORED_TOKEN_NAME
from stickystats.store.manifest import sync_path


async def confirm_restored_token(backend: Backend, data_directory: Path) -> None:
    if not (path := data_directory / RESTORED_TOKEN_NAME).exists():
        return
    token_hash, backend.is_confirming_token = path.read_bytes(), True
    while backend.is_confirming_token:
        await asyncio.sleep(RECOVERY_POLL_INTERVAL_S)
        if backend.host.get_state() == "recovering":
            continue
        with suppress(Problem):
            for name, analyst in list(backend.machine.state.analysts.items()):
                if analyst.is_administrator and analyst.token_hash == token_hash:
                    await backend.submit_command(ConfirmToken(name))
            backend.is_confirming_token = False
    path.unlink()
    sync_path(data_directory)
