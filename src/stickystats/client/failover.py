"""Sends one request to the coordinator replicas in turn, and avoids a slow one.

A slow replica looks like a long-poll, so the wait alone says nothing. The client probes the replica
instead, and sends a copy of the request (a hedge) only to a replica whose probe is clearly faster.
An overload or a slow site delays every replica alike, and so causes no hedge.
"""

import http.client
import threading
import time
from collections import deque
from collections.abc import Sequence

from stickystats.client.endpoint import Endpoint, Request, Response
from stickystats.client.proxy import has_untested_login

# Between probes during one request; it doubles with each.
PROBE_INTERVAL_S = 0.25
# A request starts with a probe if the last one is older than this.
MAX_PROBE_AGE_S = 1.0
# After a probe has taken this long, the other replicas are probed too.
SLOW_PROBE_S = 0.03
# The slower request reads a body up to this size, so that its connection can be reused.
MAX_DISCARDED_BODY_BYTES = 64 << 10

Result = tuple[Endpoint, Response | Exception]


class Failover:
    """If `is_hedged`, two copies of the request can overlap."""

    def __init__(
        self, endpoints: Sequence[Endpoint], request: Request, wait_s: float, is_hedged: bool
    ) -> None:
        self.untried_endpoints = deque(endpoints)
        self.faster_endpoint: Endpoint | None = None  # The one that got a hedge.
        self._request = request
        self._wait_s = wait_s
        self._is_hedged = is_hedged and len(endpoints) > 1
        self._condition = threading.Condition()  # Notified after each request and each probe.
        self._results: deque[Result] = deque()
        self._running_endpoints: list[Endpoint] = []
        self._has_document = self._is_finished = False

    def wait_for_result(self, timeout_s: float) -> Result | None:
        """Return the next response or error, or None after the last."""
        if not self._running_endpoints and not self.untried_endpoints:
            return None
        if not self._running_endpoints:
            self._start_request(self.untried_endpoints[0], timeout_s)
        with self._condition:
            may_hedge = len(self._running_endpoints) == 1 and self.untried_endpoints
            if may_hedge and (endpoint := self._wait_for_faster_endpoint(timeout_s)):
                self.faster_endpoint = endpoint
                self._start_request(endpoint, timeout_s)
            self._condition.wait_for(lambda: self._results)
            result = self._results.popleft()
        self._running_endpoints.remove(result[0])
        return result

    def finish(self, response: Response) -> Response:
        """Return the final response, given the first one that needs no retry.

        An error that is not in the log, such as an invalid request, binds no other copy of that
        POST. If one is admitted, the caller gets that copy's response.
        """
        if response.status >= 400 and self._request.method == "POST" and self._running_endpoints:
            with self._condition:
                self._condition.wait_for(lambda: self._results)
            _, other = self._results[0]
            if isinstance(other, Response) and other.status < 400:
                response = other
        self._is_finished = True
        return response

    def _wait_for_faster_endpoint(self, timeout_s: float) -> Endpoint | None:
        """Return an untried endpoint that beats the running one, or None once that responds."""
        (running,) = self._running_endpoints
        is_recent = time.monotonic() - running.ready_at_s < MAX_PROBE_AGE_S
        interval_s = PROBE_INTERVAL_S if is_recent else 0.0
        while not self._wait_for_response(interval_s):
            interval_s = max(2 * interval_s, PROBE_INTERVAL_S)
            if has_untested_login(running.proxy):  # Repeated refusals would lock the account.
                continue
            own_ready = self._start_probes([running], timeout_s)
            if self._wait_for_response(SLOW_PROBE_S, own_ready):
                continue
            others_ready, duration_s = self._time_probes(timeout_s, own_ready)
            if duration_s > PROBE_INTERVAL_S and not self._wait_for_response(0, own_ready):
                # They may have waited for an election, which says nothing about their speed.
                others_ready, duration_s = self._time_probes(timeout_s, own_ready)
            # The allowance covers a handshake that only the running endpoint's probe needed.
            allowance_s = 2 * duration_s
            if others_ready and not self._wait_for_response(allowance_s, own_ready):
                return others_ready[0]
        return None

    def _time_probes(
        self, timeout_s: float, own_ready: list[Endpoint]
    ) -> tuple[list[Endpoint], float]:
        """Probe the untried endpoints. Return the ready ones, and the time until the first."""
        start_s = time.monotonic()
        ready_endpoints = self._start_probes(self.untried_endpoints, timeout_s)
        self._wait_for_response(timeout_s, own_ready, ready_endpoints)
        return ready_endpoints, time.monotonic() - start_s

    def _wait_for_response(self, timeout_s: float, *ready_lists: list[Endpoint]) -> bool:
        """Return whether the request has a response, or one of `ready_lists` an entry, in time."""
        # A document that is being downloaded counts: a second download would slow it further.
        return self._condition.wait_for(
            lambda: self._has_document or any((self._results, *ready_lists)), timeout_s
        )

    def _start_probes(self, endpoints: Sequence[Endpoint], timeout_s: float) -> list[Endpoint]:
        """Return a list to which each endpoint is appended when its probe succeeds."""
        ready_endpoints: list[Endpoint] = []

        def run_probe(endpoint: Endpoint) -> None:
            if endpoint.probe_readiness(timeout_s):
                with self._condition:
                    ready_endpoints.append(endpoint)
                    self._condition.notify()

        for endpoint in endpoints:
            threading.Thread(target=run_probe, args=(endpoint,), daemon=True).start()
        return ready_endpoints

    def _start_request(self, endpoint: Endpoint, timeout_s: float) -> None:
        self.untried_endpoints.remove(endpoint)
        self._running_endpoints.append(endpoint)
        arguments = (endpoint, self._request.create_copy(), self._wait_s + timeout_s)
        if self._is_hedged:
            threading.Thread(target=self._send_request, args=arguments, daemon=True).start()
        else:
            self._send_request(*arguments)

    def _send_request(self, endpoint: Endpoint, request: Request, timeout_s: float) -> None:
        result: Response | Exception
        try:
            result = endpoint.send_request(request, timeout_s, self._accept_headers)
        except Exception as error:
            result = error
        with self._condition:
            self._results.append((endpoint, result))
            self._condition.notify()

    def _accept_headers(self, reply: http.client.HTTPResponse) -> bool:
        self._has_document |= reply.status == 200
        is_small = reply.length is not None and reply.length <= MAX_DISCARDED_BODY_BYTES
        return is_small or not self._is_finished
