"""HTTPS connections through an HTTP CONNECT proxy."""

import http.client
import re
import ssl
from urllib.parse import urlsplit

from stickystats.client.errors import ConfigurationError
from stickystats.runtime.config import check_proxy, get_proxy_headers


def select_proxy(netloc: str, proxy: str | None) -> str | None:
    """Return the proxy for `netloc`: `proxy` if it is set, else by HTTPS_PROXY and NO_PROXY."""
    setting = "proxy"
    if proxy is None:
        from urllib.request import getproxies, proxy_bypass

        if not (proxy := getproxies().get("https")) or proxy_bypass(netloc):
            return None
        proxy, setting = proxy if "://" in proxy else f"http://{proxy}", "HTTPS_PROXY"
    try:
        check_proxy(proxy or None)
    except ValueError as error:
        raise ConfigurationError(f"invalid {setting}: {error}") from None
    return proxy or None


class TunnelConnection(http.client.HTTPSConnection):
    """TLS ends at `host`, so the proxy sees neither the token nor any result."""

    def __init__(self, proxy: str, host: str, port: int | None, context: ssl.SSLContext) -> None:
        parts = urlsplit(proxy)
        super().__init__(parts.hostname or "", parts.port or 80, context=context)
        self.set_tunnel(host, port or http.client.HTTPS_PORT, get_proxy_headers(proxy))

    def connect(self) -> None:
        try:
            super().connect()
        except OSError as error:
            # http.client reports the status of CONNECT only in this message.
            if not (match := re.match(r"Tunnel connection failed: (\d+)", str(error))):
                raise
            if match[1] == "407":  # Not an `OSError`, because retries would lock the account.
                raise ConfigurationError(
                    f"proxy {self.host} refused the login with status 407"
                ) from None
            raise ConnectionRefusedError(
                f"proxy {self.host} refused CONNECT with status {match[1]}"
            ) from None
