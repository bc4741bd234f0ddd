"""Logs sign-ins, failures and administrators' changes, and never a token, a code or a secret."""

import logging
import time

from stickystats.coordinator.api.limits import RateLimiter
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.state import commands

# Anyone can cause a failure, and an unbounded number would rotate the other records out of the log.
FAILURES_PER_S = 0.2
FAILURE_BURST = 100
MAX_LOGGED_BODY_BYTES = 2000

logger = logging.getLogger("stickystats.access")


def log_event(event: str, **fields: object) -> None:
    logger.info(event.replace("_", " "), extra={"event": event, **fields})


def log_administrator_call(request: ApiRequest, status: int | None) -> None:
    """`status` is `None` after a disconnect. A rejected body is omitted: it may hold a secret."""
    body = b"" if status in range(400, 500) else request.body[:MAX_LOGGED_BODY_BYTES]
    log_event(
        "administrator_change",
        administrator=request.administrator,
        route=request.route,
        parameters=dict(request.match_info),
        body=body.decode(errors="replace"),
        status=status,
    )


def log_operator_command(command: commands.Command) -> None:
    fields: dict[str, object] = {"command": type(command).__name__}
    if isinstance(command, commands.SetToken):
        fields["analyst"] = command.name
    if isinstance(command, commands.ConfigureSignOn):
        fields["settings"] = command.settings and command.settings.get_public_fields()
    log_event("operator_change", **fields)


class FailureLog:
    """Each event type has its own rate limit. A record counts those omitted since the last one."""

    def __init__(self) -> None:
        self._limiter = RateLimiter(FAILURES_PER_S, FAILURE_BURST)
        self._omitted_counts: dict[str, int] = {}

    def log_failure(self, event: str, **fields: object) -> None:
        if self._limiter.acquire_tokens(event, 1, time.monotonic()):
            self._omitted_counts[event] = self._omitted_counts.get(event, 0) + 1
        else:
            log_event(event, omitted_count=self._omitted_counts.pop(event, 0), **fields)
