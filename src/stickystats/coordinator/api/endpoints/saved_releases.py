"""What follows from a saved release at no cost: its request, and further intervals."""

from functools import partial

import msgspec

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import (
    ApiRequest,
    ApiResponse,
    Routes,
)
from stickystats.coordinator.api.requests import parse_id, read_json
from stickystats.coordinator.api.responses import Problem, create_json_response
from stickystats.coordinator.server.derived_intervals import IntervalRequest, derive_intervals
from stickystats.coordinator.server.summaries import format_request
from stickystats.coordinator.state.archive import Archive, Saved
from stickystats.query.errors import quote_input


class SavedReleaseHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        queues: AnalystQueues,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._queues = queues

    def get_routes(self) -> Routes:
        return {
            "GET /v1/releases/{id}/request": self.get_request,
            "POST /v1/releases/{id}/intervals": self.derive_intervals,
        }

    async def get_request(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        number, machine = self._get_number(request.match_info["id"]), self._backend.machine
        entry = machine.archive.get_catalogue_entry(number)
        version = machine.archive.get_network(entry.network_snapshot_id).record.schema_version
        schema = machine.state.datasets[entry.dataset].schemas[version - 1]
        body = await self._queues.run_job(
            caller.name,
            sum(map(len, entry.definitions)),
            partial(format_request, entry, schema, machine.archive.get_source(number)),
        )
        return create_json_response(msgspec.Raw(body))

    async def derive_intervals(self, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        fields = read_json(request, IntervalRequest)
        number = self._get_number(request.match_info["id"])
        entry = self._backend.machine.archive.get_catalogue_entry(number)
        if fields.statistic >= len(entry.definitions):
            detail = f"`statistic` must be below {len(entry.definitions)}, got {fields.statistic}"
            raise Problem("invalid_request", detail)
        definition = entry.definitions[fields.statistic]
        sites = self._backend.machine.archive.get_network(entry.network_snapshot_id).record.sites
        intervals = await self._queues.run_job(
            caller.name,
            len(definition) + len(request.body),
            partial(derive_intervals, definition, len(sites), fields),
            # Each step of an attrition table has its own margin, which can take 0.1 s in epsilon.
            is_heavy=fields.table == "attrition",
        )
        return create_json_response(intervals)

    def _get_number(self, release_id: str) -> int:
        """Return the number of a saved release in the catalogue."""
        return get_saved_release(self._backend.machine.archive, release_id).number


def get_saved_release(archive: Archive, release_id: str) -> Saved:
    release = archive.get_release(parse_id(release_id) or b"")
    if not isinstance(release, Saved):
        raise Problem("not_found", f"there is no saved release {quote_input(release_id)}")
    return release
