"""The `waiting_for` of a pending release. Only the leader knows it, so followers ask the leader.

An analyst who polls must not learn when each site answered, because a scan's duration depends on
the site's records. So a site that is up is singled out only once a round has stalled, and then
from a sample that is refreshed once a second.
"""

import asyncio
from contextlib import suppress

import msgspec

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.commit.site_states import get_site_state
from stickystats.coordinator.state.model import Request
from stickystats.protocol.messages import COORDINATOR_GROUP
from stickystats.runtime.host import get_monotonic_ms
from stickystats.runtime.net.rpc import NotLeader, RpcError
from stickystats.runtime.net.transport import Transport

METHOD = "get_waiting_sites"
STALLED_ROUND_MS = 400.0
SAMPLE_INTERVAL_S = 1.0
BATCH_DELAY_S = 0.002
LEADER_TIMEOUT_S = 0.5

_DELAYING_STATES = {
    "incompatible_version",
    "restoring",
    "source_unavailable",
    "store_missing",
    "disk_full",
}

SitesByRelease = dict[bytes, list[str]]


class WaitingSites:
    def __init__(self, backend: Backend, transport: Transport) -> None:
        self._backend = backend
        self._transport = transport
        self._samples: SitesByRelease = {}  # Bounded by the number of active attempts.
        self._next_ids: set[bytes] = set()
        self._next_call: asyncio.Task[SitesByRelease] | None = None
        transport.register_method(METHOD, self._handle_call)

    async def fetch_sites(self, release_id: bytes) -> list[str]:
        if self._backend.host.application.driver is None:
            self._next_ids.add(release_id)
            self._next_call = self._next_call or asyncio.create_task(self._call_leader())
            sites = (await asyncio.shield(self._next_call)).get(release_id)
            if sites is not None:
                return sites
        self._backend.host.wake()
        return self._get_local_sites(release_id)

    def get_reasons(self, request: Request, sites: list[str]) -> dict[str, str]:
        """Return the state of each of `sites` that is connected and still delays `request`."""
        coordinator, now_ms = self._backend.host.application, get_monotonic_ms()
        states = {it: get_site_state(coordinator, it, request.dataset, now_ms) for it in sites}
        reasons: dict[str, str] = {
            site: state for site, state in states.items() if state in _DELAYING_STATES
        }
        if self._backend.host.group.disk_level:
            reasons[COORDINATOR_GROUP] = "disk_full"
        return reasons

    def _get_local_sites(self, release_id: bytes) -> list[str]:
        coordinator, machine = self._backend.host.application, self._backend.machine
        request = machine.state.requests.get(release_id)
        if request is None:
            return []
        sites = coordinator.get_waiting_sites(request)
        down_sites = [site for site in sites if not coordinator.is_site_up(site)]
        if down_sites or not sites or coordinator.driver is None:
            return down_sites
        driver = coordinator.driver
        if driver.progress.get_round_age_ms(request, driver.now_ms) < STALLED_ROUND_MS:
            return list(machine.archive.get_network(request.network_snapshot_id).record.sites)
        if release_id not in self._samples:
            self._samples[release_id] = sites
            asyncio.get_running_loop().call_later(SAMPLE_INTERVAL_S, self._samples.pop, release_id)
        return self._samples[release_id]

    async def _call_leader(self) -> SitesByRelease:
        await asyncio.sleep(BATCH_DELAY_S)
        release_ids, self._next_ids, self._next_call = self._next_ids, set(), None
        leader = self._backend.host.group.leader_name
        if leader is not None and leader != self._backend.name:
            # Without a leader, the caller reports the sites that this replica knows to be down.
            with suppress(RpcError):
                payload = msgspec.msgpack.encode(release_ids)
                reply = await self._transport.call_replica(
                    leader, METHOD, payload, LEADER_TIMEOUT_S
                )
                return msgspec.msgpack.decode(reply, type=SitesByRelease)
        return {}

    async def _handle_call(self, payload: bytes) -> bytes:
        if self._backend.host.application.driver is None:
            raise NotLeader
        self._backend.host.wake()
        release_ids = msgspec.msgpack.decode(payload, type=list[bytes])
        return msgspec.msgpack.encode({item: self._get_local_sites(item) for item in release_ids})
