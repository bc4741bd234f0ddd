"""`client.toml`, and the session that `stickystats login` stores for it."""

import os
import tomllib
from datetime import UTC, datetime
from hashlib import sha256
from pathlib import Path
from typing import Annotated

import msgspec

from stickystats.client.errors import ConfigurationError, Unauthenticated

CONFIG_VARIABLE = "STICKYSTATS_CONFIG"
LOGIN_ADVICE = "run `stickystats login`"


class Session(msgspec.Struct, frozen=True):
    name: str
    role: str
    token: str
    expires_at: Annotated[datetime, msgspec.Meta(tz=True)]
    urls: list[str] = []  # Those of client.toml at the sign-in. No other may get the token.


class _Fields(msgspec.Struct):
    urls: list[str]
    token: str | None = None
    ca_file: str | None = None
    proxy: str | None = None


class Configuration:
    def __init__(self, path: str | os.PathLike[str] | None) -> None:
        path = os.environ.get(CONFIG_VARIABLE) if path is None else path
        if not path:
            raise ConfigurationError(
                f"no client configuration: give the path of client.toml, or set {CONFIG_VARIABLE}"
            )
        self.path = Path(path)
        try:
            fields = msgspec.convert(tomllib.loads(self.path.read_text("utf-8-sig")), _Fields)
        except (OSError, ValueError) as error:
            raise ConfigurationError(f"cannot read client configuration {path}: {error}") from None
        self.urls = fields.urls
        self.ca_file = self.path.parent / fields.ca_file if fields.ca_file else None
        self.proxy = fields.proxy
        self._token = fields.token
        key = os.fsencode(self.path.resolve())  # Per user, since users can share a client.toml.
        state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        self.session_path = Path(state_directory, "stickystats/sessions", sha256(key).hexdigest())

    def read_session(self) -> Session | None:
        if not os.path.exists(self.session_path):
            return None
        try:
            return msgspec.json.decode(self.session_path.read_bytes(), type=Session)
        except (OSError, ValueError) as error:
            message = f"cannot read the session in {self.session_path}: {error}; {LOGIN_ADVICE}"
            raise ConfigurationError(message) from None

    def select_token(self) -> tuple[str, bool]:
        """Return the token, and whether it is a session's.

        An unusable session is an error. Using the file's token instead would charge another quota.
        """
        if (session := self.read_session()) is not None:
            has_new_url = not set(self.urls) <= set(session.urls)
            if has_new_url or session.expires_at <= datetime.now(UTC):
                cause = (
                    f"is for other `urls` than {self.path} has" if has_new_url else "has expired"
                )
                detail = f"the session of {session.name!r} {cause}; {LOGIN_ADVICE}"
                suffix = ", or `stickystats logout` to use the token" if self._token else ""
                raise Unauthenticated(detail + suffix)
            return session.token, True
        if self._token is None:
            raise ConfigurationError(f"{self.path} has no `token`; add one, or {LOGIN_ADVICE}")
        return self._token, False
