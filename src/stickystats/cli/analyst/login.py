"""`stickystats login` and `logout`."""

import typer

from stickystats.cli.common.client_options import ConfigOption
from stickystats.cli.common.messages import escape_controls
from stickystats.client.configuration import Configuration
from stickystats.client.login import DeviceAuthorization, log_in, log_out

app = typer.Typer()


def _print_code(authorization: DeviceAuthorization) -> None:
    url = authorization.verification_uri_complete or authorization.verification_uri
    print(escape_controls(f"In a browser on any device, open {url}"))
    print(escape_controls(f"and enter or confirm the code {authorization.user_code}"), flush=True)


@app.command("login")
def open_session(config: ConfigOption = None) -> None:
    """Sign in with single sign-on. The commands and the Python client then use that session."""
    session = log_in(Configuration(config), _print_code)
    expiry = f"{session.expires_at.astimezone():%Y-%m-%d %H:%M %Z}"
    print(escape_controls(f"Signed in as {session.name} ({session.role}) until {expiry}."))


@app.command("logout")
def close_session(config: ConfigOption = None) -> None:
    """End the session of `login`."""
    session = log_out(Configuration(config))
    print(escape_controls(f"Signed out {session.name}.") if session else "There is no session.")
