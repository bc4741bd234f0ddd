"""`stickystats sign-on`: the OpenID Connect provider of the coordinator."""

import re
import secrets
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.common.options import TimeoutOption

MAX_SESSION_HOURS = 24 * 30
SETTINGS_ID_BYTES = 32

app = typer.Typer(help="Enable or disable single sign-on.", no_args_is_help=True)

CoordinatorDirectory = Annotated[Path, typer.Argument(help="The coordinator's directory.")]


def read_authorities(path: Path) -> str:
    """Return only the certificates of a DER file, or of a PEM file in any encoding, as PEM."""
    import ssl

    content = path.read_bytes()
    pattern = rb"-----BEGIN CERTIFICATE-----[\w+/=\s]+-----END CERTIFICATE-----"
    blocks = re.findall(pattern, content.replace(b"\0", b""))  # UTF-16 pads ASCII with zeros.
    text = b"\n".join(blocks).decode() if blocks else ssl.DER_cert_to_PEM_cert(content)
    try:
        ssl.create_default_context(cadata=text)
    except ssl.SSLError:
        message = (
            f"--ca-file {path} must hold certificates as DER or in `CERTIFICATE` blocks of PEM"
        )
        raise typer.BadParameter(message) from None
    return text


@app.command("enable")
def enable_sign_on(
    directory: CoordinatorDirectory,
    issuer: Annotated[str, typer.Option(metavar="URL", help="Exactly as the provider states it.")],
    client_id: Annotated[str, typer.Option(metavar="ID", help="As registered at the provider.")],
    analyst_groups: Annotated[
        list[str] | None,
        typer.Option("--analyst-group", metavar="GROUP", help="May request releases. Repeatable."),
    ] = None,
    administrator_groups: Annotated[
        list[str] | None,
        typer.Option("--administrator-group", metavar="GROUP", help="Has no quota. Repeatable."),
    ] = None,
    client_secret_file: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Omit it for a public client.")
    ] = None,
    ca_file: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="The provider's authority. Default: the system's."),
    ] = None,
    scope: Annotated[str, typer.Option(help="Scopes, separated by spaces.")] = "openid profile",
    name_claim: Annotated[
        str, typer.Option(metavar="CLAIM", help="Names a new account. Users must not control it.")
    ] = "preferred_username",
    groups_claim: Annotated[
        str, typer.Option(metavar="CLAIM", help="Lists a user's groups.")
    ] = "groups",
    session_hours: Annotated[
        float, typer.Option(metavar="HOURS", help="How long a session lasts.")
    ] = 8.0,
    is_linked_only: Annotated[
        bool, typer.Option("--linked-only", help="Create no accounts; see `analyst link`.")
    ] = False,
    timeout_s: TimeoutOption = 30.0,
) -> None:
    """Check the provider and replace all sign-on settings. This ends every session."""
    import asyncio

    from stickystats.cluster.network import OperatorClient
    from stickystats.coordinator.api.identity_provider import check_provider_url, discover_provider
    from stickystats.coordinator.state.commands import ConfigureSignOn
    from stickystats.coordinator.state.sign_on_settings import SignOnSettings

    if not (analyst_groups or administrator_groups):
        raise typer.BadParameter("pass at least one --analyst-group or --administrator-group")
    if not 0 < session_hours <= MAX_SESSION_HOURS:
        raise typer.BadParameter(f"--session-hours must be above 0 and at most {MAX_SESSION_HOURS}")
    if "openid" not in scope.split():
        raise typer.BadParameter("--scope must include `openid`")
    check_provider_url(issuer, issuer)
    client = OperatorClient(directory, timeout_s)
    settings = SignOnSettings(
        settings_id=secrets.token_bytes(SETTINGS_ID_BYTES),
        issuer=issuer,
        client_id=client_id,
        client_secret=client_secret_file.read_text("utf-8-sig").strip()
        if client_secret_file
        else None,
        authority=read_authorities(ca_file) if ca_file else None,
        scope=scope,
        name_claim=name_claim,
        groups_claim=groups_claim,
        analyst_groups=tuple(analyst_groups or ()),
        administrator_groups=tuple(administrator_groups or ()),
        session_duration_ms=int(session_hours * 3_600_000),
        creates_accounts=not is_linked_only,
    )
    metadata = asyncio.run(discover_provider(settings)).metadata
    client.submit_command(ConfigureSignOn(settings))
    print(f"Single sign-on is enabled, with sessions of {session_hours:g} hours.")
    print("At the provider, register each URL in client.toml, plus `/`, as a redirect URI.")
    if metadata.device_authorization_endpoint is None:
        print("The provider does not offer the device flow, so `stickystats login` will fail.")


@app.command("disable")
def disable_sign_on(directory: CoordinatorDirectory, timeout_s: TimeoutOption = 30.0) -> None:
    """End every session and allow no sign-in. Accounts, charges and tokens stay."""
    from stickystats.cluster.network import OperatorClient
    from stickystats.coordinator.state.commands import ConfigureSignOn

    OperatorClient(directory, timeout_s).submit_command(ConfigureSignOn(None))
    print("Single sign-on is disabled.")
