"""The health probes, `GET /v1/sites` and `GET /v1/pending`.

The last two report only whether a site is up. When it answered a round depends on its records.
"""

from collections.abc import Iterable
from functools import partial
from itertools import islice

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies import releases as bodies
from stickystats.coordinator.api.bodies.datasets import Site, Sites
from stickystats.coordinator.api.bodies.outcomes import Status
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    Routes,
)
from stickystats.coordinator.api.responses import create_json_response
from stickystats.coordinator.server.search import Search
from stickystats.coordinator.server.summaries import summarize_release
from stickystats.coordinator.state.model import Request
from stickystats.privacy.amounts import format_amount

MAX_LISTED_REQUESTS = 256


class StatusHandlers:
    def __init__(
        self, backend: Backend, authenticator: Authenticator, queues: AnalystQueues
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._queues = queues

    def get_routes(self) -> Routes:
        return {
            "GET /v1/sites": self.list_sites,
            "GET /v1/pending": self.list_pending,
            "GET /healthz": self.get_liveness,
            "GET /readyz": self.get_readiness,
        }

    async def get_liveness(self, request: ApiRequest) -> ApiResponse:
        return create_json_response(Status(status="ok"))

    async def get_readiness(self, request: ApiRequest) -> ApiResponse:
        await self._backend.wait_for_read_barrier()
        return create_json_response(Status(status="ready"))

    async def list_sites(self, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_caller(request)
        down_sites = self._get_down_sites()
        names = sorted(self._backend.machine.state.sites)
        sites = [Site(name=name, is_up=name not in down_sites) for name in names]
        return create_json_response(Sites(sites=sites))

    async def list_pending(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        machine = self._backend.machine
        pending: Iterable[Request]
        if caller.is_administrator:
            pending = (item for item in machine.state.requests.values() if item.active_requesters)
            count = machine.admission.queue.payer_counts.total()
        else:
            pending = machine.admission.queue.list_requests(caller.name)
            count = len(pending)
        selected = None
        if id_prefix := request.query.get("id", "").lower():
            matches = (item for item in pending if item.release_id.hex().startswith(id_prefix))
            selected = next(matches, None)
            pending = [selected] if selected else []
        down_sites = self._get_down_sites()
        releases = [
            self._describe_request(
                item,
                item.active_requesters[0].analyst if caller.is_administrator else caller.name,
                down_sites,
            )
            for item in islice(pending, MAX_LISTED_REQUESTS)
        ]
        if selected is not None:
            job = partial(summarize_release, selected.definitions, Search((), ()))
            statistics = await self._queues.run_job(caller.name, selected.size_bytes, job)
            releases[0]["statistics"] = statistics or []
        return create_json_response(bodies.PendingReleases(count=count, releases=releases))

    def _get_down_sites(self) -> set[str]:
        self._backend.host.wake()
        is_site_up = self._backend.host.application.is_site_up
        return {name for name in self._backend.machine.state.sites if not is_site_up(name)}

    def _select_sites(self, request: Request, sites: set[str]) -> list[str]:
        network = self._backend.machine.archive.get_network(request.network_snapshot_id)
        return sorted(sites & network.snapshots_by_site.keys())

    def _describe_request(
        self, request: Request, analyst: str, down_sites: set[str]
    ) -> bodies.PendingRelease:
        return {
            "id": request.release_id.hex(),
            "dataset": request.dataset,
            "analyst": analyst,
            "state": "reserved" if request.attempt else "waiting",
            "statistic_count": len(request.definitions),
            "cost": format_amount(sum(request.costs.values())),
            "down_sites": self._select_sites(request, down_sites),
        }
