"""Finds the site's new keys in a roster that the steward approves.

Replicas may load a new keys file at different times, so the state machine does not consult that
file to accept a roster. It accepts the site's first keys, and those that `ReplaceKeys` has logged.
"""

import asyncio
from collections.abc import Mapping

from stickystats.protocol.roster import Member
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.server.methods import Channel, Request, call_method, register_method
from stickystats.site.server.replica import READ_TIMEOUT_S, SiteReplica
from stickystats.site.state import commands


class HoldsKeys(Request[bool], frozen=True):
    """Return whether the replica has loaded the private keys of `member`."""

    member: Member


class KeyReplacement:
    def __init__(self, replica: SiteReplica, name: str, peers: Mapping[str, Channel]) -> None:
        self._replica = replica
        self._name = name
        self._peers = peers

    def register_methods(self, transport: Transport) -> None:
        register_method(transport, HoldsKeys, self._holds_keys)

    async def find_new_member(self, command: commands.StewardCommand) -> Member | None:
        """Return the keys to log before `command`; raise ValueError if a replica lacks them."""
        if isinstance(command, commands.PinRoster | commands.CreateDataset):
            members = list(command.roster.members)
        elif isinstance(command, commands.RestoreReleases) and command.rosters:
            # A replaced roster with lost keys must not block the restore of its charges.
            loaded = self._replica.machine.administration.loaded_members
            members = [it for roster in command.rosters for it in roster.members if it in loaded]
        else:
            return None
        machine = await self._replica.read_machine()
        member = next((item for item in members if item.name == machine.name), None)
        if member is None or member in machine.administration.list_accepted_members():
            return None

        async def ask_peer(channel: Channel) -> bool:
            try:
                return await call_method(channel, request, READ_TIMEOUT_S)
            except RpcError:
                return False

        request = HoldsKeys(member)
        results = await asyncio.gather(
            self._holds_keys(request), *map(ask_peer, self._peers.values())
        )
        pairs = zip((self._name, *self._peers), results, strict=True)
        if names := sorted(name for name, holds_keys in pairs if not holds_keys):
            raise ValueError(
                f"the roster does not list {machine.name} with its public keys as loaded by "
                f"{', '.join(names)}; after `site replace-keys`, copy the keys file to every "
                "replica's machine, and have every replica running from it"
            )
        return member

    async def _holds_keys(self, request: HoldsKeys) -> bool:
        return request.member in self._replica.machine.administration.loaded_members
