"""Options and error handling shared by the commands that call the HTTP API."""

import json
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.messages import escape_controls, print_error
from stickystats.client.client import CONFIG_VARIABLE, Client, print_progress
from stickystats.client.errors import ApiError, ClientError, Refused, ReleasePending, RosterChanged
from stickystats.client.resources import Pending

EXIT_ERROR = 1
EXIT_REFUSED = 3
EXIT_PENDING = 4
RETRY_TIMEOUT_S = 10.0

ConfigOption = Annotated[
    Path | None, typer.Option("--config", envvar=CONFIG_VARIABLE, help="The path of client.toml.")
]


def _print_pending_release(error: ReleasePending) -> None:
    message = f"{error}\nresume with: stickystats show {error.release_id}"
    message += f"\nor cancel with: stickystats cancel {error.release_id}"
    print(escape_controls(message), file=sys.stderr)


@contextmanager
def open_client(config: Path | None, timeout_s: float | None = None) -> Iterator[Client]:
    """Yield a client, and turn its exceptions into a message and an exit status."""
    reports: list[Pending] = []

    def record_progress(pending: Pending) -> None:
        reports.append(pending)
        print_progress(pending)

    try:
        with Client.from_config(
            config,
            timeout_s=timeout_s,
            retry_timeout_s=RETRY_TIMEOUT_S,
            on_progress=record_progress,
        ) as client:
            yield client
    except KeyboardInterrupt:
        if reports:
            last = reports[-1]
            _print_pending_release(ReleasePending(last.id, last.waiting_for, last.reasons))
        raise
    except ReleasePending as error:
        _print_pending_release(error)
        raise typer.Exit(EXIT_PENDING) from None
    except ClientError as error:
        code = f"{error.code}: " if isinstance(error, ApiError) else ""
        print_error(f"{code}{error}")
        if isinstance(error, RosterChanged) and error.request is not None:
            advice = "to ask the remaining sites, pass the next line to `stickystats release -`"
            print(advice, json.dumps(error.request), sep="\n", file=sys.stderr)
        raise typer.Exit(EXIT_REFUSED if isinstance(error, Refused) else EXIT_ERROR) from None
