"""What the operator's command does once an overridden coordinator leads again."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from stickystats.cluster.network import CLIENT_CONFIG_NAME, OperatorClient
from stickystats.coordinator.state.commands import ConfirmOperatorToken
from stickystats.runtime.net.rpc import RpcError

RESET_ADVICE = "`stickystats cluster reset-token` gives an administrator a new token"


def find_client_config(directory: Path) -> Path | None:
    """`network init` writes it in the coordinator's directory, and `cluster init` beside it."""
    paths = (directory / CLIENT_CONFIG_NAME, directory.resolve().with_name(CLIENT_CONFIG_NAME))
    return next(filter(Path.exists, paths), None)


def resume_coordinator(
    directory: Path, token_hash: bytes | None, removed_sites: Sequence[str]
) -> Iterator[str]:
    """Readmit sites and the operator's token, and recover lost entries. Yield each problem."""
    client = OperatorClient(directory)
    try:
        client.confirm_sites(removed_sites, is_override=True)
        report = client.repair_history()
        yield from report.problems + report.notices
        if token_hash is None:
            yield f"every token is suspended; {RESET_ADVICE}"
        else:
            client.submit_command(ConfirmOperatorToken(token_hash))
    except (RpcError, ValueError) as error:
        raise ValueError(
            f"the quorum is overridden, but: {error}. Once the coordinator has a leader, run "
            f"`stickystats network confirm-sites`; if your token is suspended, {RESET_ADVICE}"
        ) from error
