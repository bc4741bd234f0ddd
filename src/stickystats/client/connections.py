"""Calls to the coordinators, with retries."""

import http.client
import itertools
import os
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from urllib.parse import parse_qsl

from stickystats.client.configuration import LOGIN_ADVICE
from stickystats.client.endpoint import Endpoint, ExpiredConnection, Request, Response
from stickystats.client.errors import (
    ApiError,
    ConfigurationError,
    Unauthenticated,
    Unavailable,
    decode_problem,
)
from stickystats.client.failover import Failover
from stickystats.client.moved_replicas import MovedUrlFile
from stickystats.runtime.config import MOVED_REPLICAS_HEADER

# The allowance beyond the requested wait. It doubles after each timeout, so a slow one succeeds.
INITIAL_RESPONSE_TIMEOUT_S = 2.0
MAX_RESPONSE_TIMEOUT_S = 60.0
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})
# A coordinator does not log these outcomes, so they do not bind the other copies of a call.
UNLOGGED_STATUSES = frozenset({401, 429})
UNKNOWN_OUTCOME_DETAIL = "an earlier copy of the call has no outcome, and may still take effect"


class ConnectionPool:
    """Sends each request to the coordinator that was last found to be responsive. Thread-safe."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        ca_file: str | os.PathLike[str] | None = None,
        proxy: str | None = None,
    ) -> None:
        """`token` is `None` for the calls of a sign-in."""
        if isinstance(urls, str) or not urls:
            raise ConfigurationError("urls must be a list of at least one coordinator URL")
        if token is not None and not (token and token.isascii() and token.isprintable()):
            raise ConfigurationError("token must be a non-empty string of printable ASCII")
        self._endpoints = [Endpoint(url, ca_file, proxy) for url in urls]
        self._preferred_endpoint = self._endpoints[random.randrange(len(urls))]
        self._token, self._ca_file, self._proxy = token or "", ca_file, proxy
        self.has_session = False  # Whether `token` is from `stickystats login`.
        # By replica name. It is replaced and never modified, so threads need no lock.
        self._moved_endpoints: dict[str, Endpoint] = {}
        self._moved_header = ""  # The latest one.
        self._moved_url_file: MovedUrlFile | None = None
        self._headers = {"Content-Type": "application/json", "Accept-Encoding": "zstd"}
        if token is not None:
            self._headers["Authorization"] = f"Bearer {token}"

    def use_moved_url_file(self, path: Path) -> None:
        """Load the URLs of moved replicas from `path`, and save those that are learned later."""
        urls = [endpoint.url for endpoint in self._endpoints]
        self._moved_url_file = MovedUrlFile(path, urls, self._token)
        self._add_moved_endpoints(self._moved_url_file.read_urls())

    def send_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] | None = None,
        wait_s: float = 0.0,
        deadline_s: float,
        is_hedged: bool = False,
    ) -> Response:
        """Return the first response below status 400, retrying until monotonic `deadline_s`.

        `wait_s` is how long the server may hold the request. Every coordinator is tried at least
        once, so that an expired deadline still yields a response from a healthy cluster. Set
        `is_hedged` only if a second copy of the request is harmless, whenever it takes effect.
        """
        call_id = os.urandom(16).hex()
        call_ids = None if method == "GET" else map(f"{call_id}.{{}}".format, itertools.count())
        request = Request(method, path, body, {**self._headers, **(headers or {})}, call_ids)
        timeout_s, backoff_s = INITIAL_RESPONSE_TIMEOUT_S, MIN_BACKOFF_S
        has_undecided_copy = False
        while True:
            failures: list[tuple[str, Exception]] = []
            reconnected_endpoints: set[Endpoint] = set()
            retry_after_s = 0.0
            failover = Failover(self._get_endpoint_order(), request, wait_s, is_hedged)
            while result := failover.wait_for_result(timeout_s):
                endpoint, response = result
                has_undecided_copy |= call_ids is not None and _may_take_effect(response)
                is_expired = isinstance(response, ExpiredConnection)
                if is_expired and endpoint not in reconnected_endpoints:
                    reconnected_endpoints.add(endpoint)
                    failover.untried_endpoints.append(endpoint)
                    continue
                if isinstance(response, Exception):
                    if not isinstance(response, OSError | http.client.HTTPException):
                        raise response
                    if isinstance(response, TimeoutError):
                        timeout_s = min(2 * timeout_s, MAX_RESPONSE_TIMEOUT_S)
                    failures.append((endpoint.url, response))
                    continue
                self._learn_moved_replicas(endpoint, response)
                if response.status not in RETRYABLE_STATUSES:
                    response = failover.finish(response)
                    self._preferred_endpoint = failover.faster_endpoint or endpoint
                    if response.status == 401 and self.has_session:
                        detail = _decode_error(response, has_undecided_copy).detail
                        raise Unauthenticated(f"{detail}; {LOGIN_ADVICE}", response.status)
                    if response.status >= 400:
                        raise _decode_error(response, has_undecided_copy)
                    return response
                failures.append((endpoint.url, _decode_error(response, has_undecided_copy)))
                retry_after_s = max(retry_after_s, _get_retry_after_s(response))
                if response.status == 429:
                    # The limit is the analyst's, so another coordinator is no remedy.
                    failover.untried_endpoints.clear()
            delay_s = max(retry_after_s, backoff_s) + random.uniform(0, backoff_s)
            is_untrusted = all(isinstance(e, ssl.SSLCertVerificationError) for _, e in failures)
            if is_untrusted:
                raise ConfigurationError(f"check ca_file: {_describe_failures(failures)}")
            if all(isinstance(e, Unavailable) and e.sites for _, e in failures):
                # A steward has to publish. Wait only for a publication that is still in transit.
                deadline_s = min(deadline_s, time.monotonic() + MAX_BACKOFF_S)
            if time.monotonic() + delay_s >= deadline_s:
                last_error = failures[-1][1]
                if isinstance(last_error, ApiError) and last_error.status == 429:
                    raise last_error
                # Such as sites that have yet to publish: the coordinators are up, and agree.
                if isinstance(last_error, Unavailable) and len({str(e) for _, e in failures}) == 1:
                    raise last_error
                raise Unavailable(f"no coordinator is available: {_describe_failures(failures)}")
            time.sleep(delay_s)
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)

    def close_connections(self) -> None:
        for endpoint in self._get_endpoint_order():
            endpoint.close_connections()

    def _get_endpoint_order(self) -> list[Endpoint]:
        endpoints = list(dict.fromkeys([*self._endpoints, *self._moved_endpoints.values()]))
        preferred = self._preferred_endpoint
        first_index = endpoints.index(preferred) if preferred in endpoints else 0
        return endpoints[first_index:] + endpoints[:first_index]

    def _learn_moved_replicas(self, sender: Endpoint, response: Response) -> None:
        """Only a `sender` that TLS has authenticated can name a recipient of the token."""
        header = response.headers.get(MOVED_REPLICAS_HEADER)
        if sender.has_tls and header and header != self._moved_header:
            self._moved_header, previous_endpoints = header, self._moved_endpoints
            self._add_moved_endpoints(dict(parse_qsl(header)))
            if self._moved_url_file and (endpoints := self._moved_endpoints) != previous_endpoints:
                self._moved_url_file.write_urls(
                    {name: item.url for name, item in endpoints.items()}
                )

    def _add_moved_endpoints(self, urls: Mapping[str, str]) -> None:
        """Each needs TLS: behind a tunnel, the coordinator's loopback is not the client's."""
        known_endpoints = {endpoint.url: endpoint for endpoint in self._get_endpoint_order()}
        for name, url in urls.items():
            with suppress(ConfigurationError):
                endpoint = known_endpoints.get(url) or Endpoint(url, self._ca_file, self._proxy)
                if endpoint.has_tls:
                    self._moved_endpoints = self._moved_endpoints | {name: endpoint}
        for endpoint in set(known_endpoints.values()).difference(self._get_endpoint_order()):
            endpoint.close_connections()


def _may_take_effect(result: Response | Exception) -> bool:
    """Return whether a coordinator can still apply the copy of a call that ended with `result`."""
    if isinstance(result, Exception):
        return not isinstance(result, ConnectionRefusedError)
    return result.status >= 500


def _decode_error(response: Response, has_undecided_copy: bool) -> ApiError:
    error = decode_problem(response.status, response.body)
    if has_undecided_copy and response.status in UNLOGGED_STATUSES:
        return type(error)(f"{error.detail}; {UNKNOWN_OUTCOME_DETAIL}", error.status, error.sites)
    return error


def _get_retry_after_s(response: Response) -> float:
    text = response.headers.get("Retry-After", "")
    return float(text) if text.isdecimal() else 0.0


def _describe_failures(failures: Sequence[tuple[str, Exception]]) -> str:
    urls_by_error: dict[str, list[str]] = {}
    for url, error in failures:
        urls_by_error.setdefault(str(error), []).append(url)
    return "; ".join(f"{', '.join(urls)}: {error}" for error, urls in urls_by_error.items())
