"""The URLs of moved coordinator replicas, which a client learns from its responses."""

import hmac
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec


class _Content(msgspec.Struct):
    urls: dict[str, str]  # By replica name.
    mac: str


class MovedUrlFile:
    """Keeps the learned URLs for later processes. A failure only costs learning them again.

    The token is sent to these URLs, so a MAC under that token authenticates them. It also covers
    the configured URLs, so that a changed configuration discards the file.
    """

    def __init__(self, path: Path, configured_urls: Sequence[str], token: str) -> None:
        self._path = path
        self._configured_urls = list(configured_urls)
        self._key = token.encode()

    def read_urls(self) -> dict[str, str]:
        with suppress(OSError, ValueError):
            content = msgspec.json.decode(self._path.read_bytes(), type=_Content)
            if content.mac == self._compute_mac(content.urls):
                return content.urls
        return {}

    def write_urls(self, urls: Mapping[str, str]) -> None:
        with suppress(OSError):
            self._path.touch(0o600)
            self._path.write_bytes(
                msgspec.json.encode(_Content(dict(urls), self._compute_mac(urls)))
            )

    def _compute_mac(self, urls: Mapping[str, str]) -> str:
        message = msgspec.json.encode(["moved urls 1", self._configured_urls, sorted(urls.items())])
        return hmac.new(self._key, message, "sha256").hexdigest()
