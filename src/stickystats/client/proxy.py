"""HTTPS connections through an HTTP CONNECT proxy."""

import http.client
import re
import ssl
from urllib.parse import urlsplit

from stickystats.client.errors import ConfigurationError
from stickystats.runtime.config import check_proxy, get_environment_proxy, get_proxy_headers

# The URLs, with their credentials, whose latest login in this process was accepted.
_ACCEPTED_PROXIES: set[str] = set()


def select_proxy(netloc: str, proxy: str | None) -> str | None:
    """Return the proxy for `netloc`: `proxy` if it is set, else by HTTPS_PROXY and NO_PROXY."""
    setting = "proxy"
    if proxy is None:
        proxy, setting = get_environment_proxy(netloc), "HTTPS_PROXY"
    try:
        check_proxy(proxy or None)
    except ValueError as error:
        raise ConfigurationError(f"invalid {setting}: {error}") from None
    return proxy or None


def has_untested_login(proxy: str | None) -> bool:
    """Return whether concurrent connections through `proxy` could each be a refused login."""
    return proxy is not None and proxy not in _ACCEPTED_PROXIES and bool(urlsplit(proxy).username)


class TunnelConnection(http.client.HTTPSConnection):
    """TLS ends at `host`, so the proxy sees neither the token nor any result."""

    def __init__(self, proxy: str, host: str, port: int | None, context: ssl.SSLContext) -> None:
        super().__init__(host, port or http.client.HTTPS_PORT, context=context)
        self._proxy, self._tls_context = proxy, context

    def connect(self) -> None:
        parts = urlsplit(self._proxy)
        tunnel = http.client.HTTPConnection(parts.hostname or "", parts.port or 80, self.timeout)
        # Early versions of Python 3.11 and 3.12 do not add an IPv6 address's brackets.
        target = f"[{self.host}]" if ":" in self.host else self.host
        tunnel.set_tunnel(target, self.port, get_proxy_headers(self._proxy))
        try:
            tunnel.connect()
        except OSError as error:
            tunnel.close()
            # http.client reports the status of CONNECT only in this message.
            if not (match := re.match(r"Tunnel connection failed: (\d+)", str(error))):
                raise
            if match[1] == "407":  # Not an `OSError`, because retries would lock the account.
                _ACCEPTED_PROXIES.discard(self._proxy)
                raise ConfigurationError(
                    f"proxy {tunnel.host} refused the login with status 407"
                ) from None
            raise ConnectionRefusedError(
                f"proxy {tunnel.host} refused CONNECT with status {match[1]}"
            ) from None
        _ACCEPTED_PROXIES.add(self._proxy)
        self.sock = self._tls_context.wrap_socket(tunnel.sock, server_hostname=self.host)
