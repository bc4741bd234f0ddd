"""What follows from a saved release at no cost: its request, and further intervals."""

from collections.abc import Callable
from functools import partial

import msgspec
from msgspec.structs import replace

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
from stickystats.coordinator.server.saved_requests import format_first_request, format_request
from stickystats.coordinator.state.archive import Archive, CatalogueEntry, Saved, Unpublished
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.registry.returning_rosters import find_release_pin
from stickystats.query.canonical.form_version import get_form_version
from stickystats.query.errors import quote_input
from stickystats.query.events.vocabulary import VocabularySource


class SavedReleaseHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource,
    ) -> None:
        self._get_vocabulary = get_vocabulary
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
        size_bytes = sum(map(len, machine.archive.get_catalogue_entry(number).definitions))
        job = create_request_job(machine, number, self._get_vocabulary)
        body = await self._queues.run_job(caller.name, size_bytes, job)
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


def list_schema_versions(archive: Archive, entry: CatalogueEntry) -> list[int]:
    """A release that was pending during a drop has the definitions of its first schema version."""
    versions = [version for version, _ in archive.list_inherited_contexts(entry.release_id or b"")]
    versions.append(archive.get_network(entry.network_snapshot_id).record.schema_version)
    return list(dict.fromkeys(versions))


def create_request_job(
    machine: CoordinatorMachine, number: int, get_vocabulary: VocabularySource
) -> Callable[[], bytes]:
    archive = machine.archive
    entry = archive.get_catalogue_entry(number)
    dataset = machine.state.datasets[entry.dataset]
    versions, network_id = list_schema_versions(archive, entry), entry.network_snapshot_id
    form_version, jobs = get_form_version(dataset.lineage), []
    # The release's own id is preferred, since a pin from before a drop admits no new release.
    pins = (network_id, find_release_pin(archive, entry.release_id or b"", network_id))
    for pin in dict.fromkeys(filter(None, pins)):
        pin_version = archive.get_network(pin).record.schema_version
        # Under a later version than the release's, a body can be another statistic.
        schemas = [dataset.schemas[version - 1] for version in versions if version >= pin_version]
        source = archive.get_source(number) if versions[0] >= pin_version else b""
        pinned_entry = replace(entry, network_snapshot_id=pin)
        jobs.append(
            partial(format_request, pinned_entry, schemas, source, form_version, get_vocabulary)
        )
    return partial(format_first_request, jobs)


def create_retry_job(
    machine: CoordinatorMachine, release: Unpublished, get_vocabulary: VocabularySource
) -> Callable[[], bytes] | None:
    """The job writes a request for the same statistics and costs at the sites that stayed."""
    if release.retry_network_id is None:
        return None
    archive = machine.archive
    entry = archive.get_catalogue_entry(release.number)
    dataset = machine.state.datasets[entry.dataset]
    own_version, version = (
        archive.get_network(network_id).record.schema_version
        for network_id in (entry.network_snapshot_id, release.retry_network_id)
    )
    # Under another version, the same body can be another statistic.
    source = archive.get_source(release.number) if version == own_version else b""
    return partial(
        format_request,
        replace(entry, network_snapshot_id=release.retry_network_id),
        *([dataset.schemas[version - 1]], source, get_form_version(dataset.lineage)),
        get_vocabulary,
    )
