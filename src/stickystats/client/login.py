"""The device flow of OpenID Connect (RFC 8628), for which the coordinator calls the provider."""

import os
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import msgspec

from stickystats.client.configuration import LOGIN_ADVICE, Configuration, Session
from stickystats.client.connections import ConnectionPool
from stickystats.client.endpoint import Response
from stickystats.client.errors import ConfigurationError, Unauthenticated, Unavailable

RETRY_TIMEOUT_S = 10.0
# A code is valid once, so a call must outlast the coordinator's calls to the provider.
RESPONSE_WAIT_S = 25.0
SLOW_DOWN_INCREMENT_S = 5


class DeviceAuthorization(msgspec.Struct):
    device_code: str
    code_verifier: str
    user_code: str
    verification_uri: str
    verification_uri_complete: str | None
    expires_in: int
    interval: int


def log_in(config: Configuration, show_code: Callable[[DeviceAuthorization], None]) -> Session:
    """Wait until the user has confirmed the code at the provider, and store the session."""
    config.session_path.parent.mkdir(0o700, parents=True, exist_ok=True)
    response = _send_call(config, None, "POST", "/v1/sign-on/devices")
    authorization = msgspec.json.decode(response.body, type=DeviceAuthorization)
    show_code(authorization)
    session = msgspec.structs.replace(_poll_session(config, authorization), urls=config.urls)
    with suppress(ConfigurationError, Unavailable):  # The previous session then expires by itself.
        _close_session(config, config.read_session())
    with tempfile.NamedTemporaryFile(dir=config.session_path.parent, delete=False) as file:
        file.write(msgspec.json.encode(session))  # The file has mode 0600.
    os.replace(file.name, config.session_path)
    return session


def log_out(config: Configuration) -> Session | None:
    """End and delete the stored session. If no coordinator answers, the file stays for a retry."""
    session = None
    with suppress(ConfigurationError):
        session = config.read_session()
    _close_session(config, session)
    config.session_path.unlink(missing_ok=True)
    return session


def _poll_session(config: Configuration, authorization: DeviceAuthorization) -> Session:
    grant = {
        "flow": "device",
        "device_code": authorization.device_code,
        "code_verifier": authorization.code_verifier,
    }
    interval_s = max(1, authorization.interval)
    deadline_s = time.monotonic() + authorization.expires_in
    while time.monotonic() < deadline_s:
        time.sleep(interval_s)
        response = _send_call(config, None, "POST", "/v1/sessions", grant)
        if response.status == 200:
            return msgspec.json.decode(response.body, type=Session)
        if msgspec.json.decode(response.body)["status"] == "slow_down":
            interval_s += SLOW_DOWN_INCREMENT_S
    raise Unauthenticated(f"the code expired before it was confirmed; {LOGIN_ADVICE} again")


def _close_session(config: Configuration, session: Session | None) -> None:
    """A session whose `urls` have changed is not sent anywhere, and expires by itself."""
    if session is not None and set(config.urls) <= set(session.urls):
        with suppress(Unauthenticated):  # It has already ended.
            _send_call(config, session.token, "DELETE", "/v1/sessions/current")


def _send_call(
    config: Configuration, token: str | None, method: str, path: str, fields: Any = None
) -> Response:
    pool = ConnectionPool(config.urls, token, config.ca_file, config.proxy)
    try:
        return pool.send_request(
            method,
            path,
            None if fields is None else msgspec.json.encode(fields),
            wait_s=RESPONSE_WAIT_S if method == "POST" else 0.0,
            deadline_s=time.monotonic() + RETRY_TIMEOUT_S,
        )
    finally:
        pool.close_connections()
