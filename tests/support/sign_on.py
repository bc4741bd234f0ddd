"""Log entries of single sign-on, for tests that need no identity provider."""

from msgspec.structs import replace

from stickystats.coordinator.state import commands
from stickystats.coordinator.state.sign_on_settings import SignOnSettings

SETTINGS = SignOnSettings(
    settings_id=b"first",
    issuer="https://id.example",
    client_id="client",
    scope="openid",
    name_claim="name",
    groups_claim="groups",
    analyst_groups=("analysts",),
    administrator_groups=(),
    session_duration_ms=1000,
)


def build_sign_in(session_hash, subject="s-1", name="ada", **changes):
    command = commands.OpenSession(b"first", subject, 0, False, session_hash, 0, name, b"token of ")
    return replace(command, initial_token_hash=b"token of " + session_hash, **changes)
