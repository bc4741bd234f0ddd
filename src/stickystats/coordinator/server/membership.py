"""The coordinator's side of joining, and the operator's view of sites, rosters and schemas."""

import msgspec

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.commit.site_states import get_site_state
from stickystats.coordinator.state.commands import RedeemInvitation
from stickystats.coordinator.state.registry.overview import DESCRIBE_METHOD, describe_network
from stickystats.protocol.joining import JoinRequest, JoinResponse
from stickystats.protocol.messages import encode
from stickystats.protocol.repair_messages import REPAIR_METHOD
from stickystats.runtime.host import get_monotonic_ms
from stickystats.runtime.net.certificates import check_authority
from stickystats.runtime.net.joining import JoinServer
from stickystats.runtime.net.rpc import NotLeader
from stickystats.runtime.net.transport import Transport


class MembershipServer:
    def __init__(self, backend: Backend, transport: Transport) -> None:
        self._backend = backend
        self._transport = transport
        self._join_server = transport.join_server = JoinServer(
            self._handle_join, transport.report_failure
        )
        transport.register_method(DESCRIBE_METHOD, self._describe_network)
        transport.register_method(REPAIR_METHOD, self._repair_history)

    def update_authorities(self) -> None:
        """Make the site port accept exactly the registered sites and the invitations."""
        machine = self._backend.host.application.machine
        state = machine.state
        invitations = state.invitations.values()
        self._join_server.certificate_hashes = {item.certificate_hash for item in invitations}
        self._transport.trust.add_invitation_authorities(item.authority for item in invitations)
        sites = {} if machine.are_sites_suspended() else state.sites
        self._transport.set_site_authorities(
            {name: site.authority for name, site in sites.items() if site.authority}
        )

    async def _handle_join(self, certificate_hash: bytes, payload: bytes) -> bytes:
        try:
            request = msgspec.msgpack.decode(payload, type=JoinRequest)
            check_authority(request.authority, request.member.name)
        except ValueError as error:
            return encode(JoinResponse(f"invalid join request: {error}"))
        try:
            await self._backend.wait_for_revocations()
            self._backend.require_site_reports()
            outcome = await self._backend.submit_command(
                RedeemInvitation(
                    certificate_hash,
                    request.member,
                    request.authority,
                    request.previous_members,
                    is_recorded_by_site=True,
                )
            )
        except Problem as problem:
            return encode(JoinResponse(problem.detail, is_retryable=True))
        if outcome.refusal is not None:
            return encode(JoinResponse(outcome.refusal.detail))
        state = self._backend.machine.state
        invitation = state.invitations.get(request.member.name)
        is_legacy = bool(invitation and invitation.is_used and not invitation.is_recorded_by_site)
        return encode(JoinResponse(is_legacy_repeat=is_legacy, rollback_id=state.rollback_id))

    async def _describe_network(self, _: bytes) -> bytes:
        try:
            await self._backend.wait_for_read_barrier()
        except Problem as problem:
            raise NotLeader(problem.detail) from None
        self._backend.host.wake()
        coordinator = self._backend.host.application
        now_ms = get_monotonic_ms()
        overview = describe_network(
            coordinator.machine, lambda site: coordinator.get_link(site).is_up(now_ms)
        )
        for dataset in overview.datasets:
            for site in dataset.sites:
                site.state = get_site_state(coordinator, site.name, dataset.name, now_ms)
        return encode(overview)

    async def _repair_history(self, payload: bytes) -> bytes:
        host, request_id = self._backend.host, msgspec.msgpack.decode(payload, type=int)
        host.wake()
        repairs = host.application.repairs
        if repairs is None or self._backend.machine.state.incarnation_term < host.group.term:
            raise NotLeader
        return encode(repairs.poll_request("", request_id, get_monotonic_ms()))
