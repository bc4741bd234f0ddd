"""The RPC methods of a site replica. A request's type names its method and its response type."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from typing import Annotated, Any, Generic, Literal, TypeVar, get_args

import msgspec

from stickystats.protocol.messages import Name, Policy, encode
from stickystats.protocol.roster import Roster
from stickystats.protocol.source_file import SourceFile
from stickystats.runtime.net.rpc import RpcError
from stickystats.runtime.net.transport import Transport
from stickystats.site.commit.sources.drift import CheckProgress
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server.storage.stores import FileName
from stickystats.site.state.commands import StewardCall, StewardCommand
from stickystats.site.state.model import Snapshot
from stickystats.site.state.steward.offers import Approval

# Linux caches a write of a whole huge page as one, which makes scans of the copy faster.
CHUNK_SIZE_BYTES = 2 << 20
LIST_TIMEOUT_S = 10.0
MAX_LOOKUP_CODES = 5000
LEDGER_PAGE_SIZE = 256

ResponseT = TypeVar("ResponseT")
Offset = Annotated[int, msgspec.Meta(ge=0, le=2**48)]
UploadId = Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)]
# Sends (method, payload, timeout_s) to one replica or to the leader, and returns the response.
Channel = Callable[[str, bytes, float], Awaitable[bytes]]


class Request(msgspec.Struct, Generic[ResponseT], frozen=True, forbid_unknown_fields=True):
    """Base of the requests. `ResponseT` is the type of the response."""


RequestT = TypeVar("RequestT", bound=Request[Any])


class DatasetStatus(msgspec.Struct, forbid_unknown_fields=True):
    budget: dict[str, str]
    schemas: tuple[bytes, ...]
    snapshots: dict[str, Snapshot]
    current_snapshot: str | None
    drifted_hosts: list[str]
    policy: Policy
    period_spending: str  # Charged or reserved in the policy's period, up to now.
    erasure_count: int
    rosters: list[Roster]  # Those that are pinned, oldest first.
    source_hosts: list[str] = []  # Those that have reported on the current sources.
    is_unwatched: bool = False
    recent_spending: str = "0"  # In the last `recent_day_count` days.
    recent_day_count: int = 1
    current_day: int = 0  # Since 1970, on the site's clock.


class LedgerEntry(msgspec.Struct, gc=False, forbid_unknown_fields=True):
    draw: str  # The draw identity in hex.
    dataset: str
    snapshot: str
    cost: str  # In the unit of the dataset's budget.
    state: Literal["reserved", "charged", "refunded"]


# Served by the leader.


class GetDataset(Request[DatasetStatus], frozen=True):
    dataset: str


class ListApprovals(Request[list[Approval] | None], frozen=True):
    """Long-poll: return what the coordinator offers now, or None if it does not answer."""


class CheckPublish(Request[None], frozen=True):
    """Fail unless the snapshot id can be bound to the fingerprint."""

    key: StoreKey


class ReadLedger(Request[list[LedgerEntry]], frozen=True):
    """Return the entries from draw id `start` on, in order: all, or LEDGER_PAGE_SIZE at least."""

    start: bytes


class GetLastCallId(Request[bytes], frozen=True):
    """Return the `previous_id` for a new `StewardCall`."""


class SubmitCommand(Request[int | None], frozen=True):
    """Replicate and apply `command`; return the event number to pass to `WaitForEvent`.

    Return `None`, without effect, if another call has followed `call.previous_id`.
    """

    command: StewardCommand
    actor: Name
    call: StewardCall


class WaitForEvent(Request[bool], frozen=True):
    """Long-poll: return whether the coordinator has logged the event."""

    event_number: int


# Served by every replica.


class CheckSources(Request[CheckProgress], frozen=True):
    """Compare `sources` with the files on the replica's machine, as they are after this call."""

    dataset: str
    sources: tuple[SourceFile, ...]
    check_id: bytes  # A repeated call with this id polls the same check.
    is_for_vote: bool = False  # As in `Check`.


class BeginUpload(Request[bool], frozen=True):
    """Return whether the replica has an intact store, and postpone its erasure if unbound."""

    upload_id: UploadId
    key: StoreKey
    erasure_count: int


class RenewStore(Request[bool], frozen=True):
    """As `BeginUpload`, for the leader that is about to bind the store."""

    key: StoreKey


class CanServeStore(Request[bool], frozen=True):
    """Return whether the replica could scan this store, and every current one, now."""

    key: StoreKey
    ignores_other_stores: bool = False


class GetRowChecksum(Request[bytes | None], frozen=True):
    """Hash the rows of an unverified rewrite. Return None if it is missing or damaged."""

    dataset: str
    snapshot: str


class AcceptStore(Request[None], frozen=True):
    """Let an unverified rewrite be scanned and copied."""

    dataset: str
    snapshot: str


class IsLedgerComplete(Request[bool], frozen=True):
    """Return whether the replica leads, and has the ledger position that the coordinator knows."""


class Build(msgspec.Struct, frozen=True, order=True, forbid_unknown_fields=True):
    """A directory in which a steward's command holds rows."""

    machine: str  # Its host name.
    path: str


class RecordBuild(Request[None], frozen=True):
    build: Build
    is_erased: bool = False


class ListBuilds(Request[list[Build]], frozen=True):
    """Return the builds that the replica does not know to be erased."""

    includes_unrecorded: bool = True  # Those that it finds in its own site directory.


class ListStoreFiles(Request[dict[FileName, Offset] | Literal["verifying"] | None], frozen=True):
    """Return the size in bytes of each file; empty if the store is missing or damaged.

    After "verifying", an equal request gets the result of the same verification.
    """

    key: StoreKey
    is_full_read: bool = False


class ReadChunk(Request[bytes], frozen=True):
    key: StoreKey
    file_name: FileName
    offset: Offset


class WriteChunk(Request[None], frozen=True):
    upload_id: UploadId
    file_name: FileName
    offset: Offset
    content: bytes


class InstallStore(Request[None], frozen=True):
    """Return once the upload is synced, verified and installed."""

    upload_id: UploadId
    key: StoreKey


class DiscardUpload(Request[None], frozen=True):
    upload_id: UploadId


class FindKnownCodes(Request[list[str]], frozen=True):
    """Return those of `codes` that the vocabulary with `digest` has."""

    digest: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    system: Name
    codes: Annotated[list[str], msgspec.Meta(max_length=MAX_LOOKUP_CODES)]


class EraseRetiredStores(Request[None], frozen=True):
    """Erase the retired stores and uploads, and fail unless no copy of their rows can remain."""


class ListRetiredCopies(Request[tuple[Build, list[Build]]], frozen=True):
    """Return the replica's data directory, and the stores and uploads that can hold retired rows.

    The replica searches its own copy of the site's directory, and adds those of `candidates`.
    """

    candidates: list[Build]


async def call_method(channel: Channel, request: Request[ResponseT], timeout_s: float) -> ResponseT:
    request_type: Any = type(request)
    payload = await channel(request_type.__name__, encode(request), timeout_s)
    (response_type,) = get_args(request_type.__orig_bases__[0])
    response: ResponseT = msgspec.msgpack.decode(payload, type=response_type)
    return response


async def poll_replicas(
    channels: Mapping[str, Channel], request: Request[bool], required_count: int, timeout_s: float
) -> dict[str, bool]:
    """Return the answers by replica, once `required_count` are true or every call has ended."""
    answers: dict[str, bool] = {}

    async def call_replica(name: str) -> None:
        with suppress(RpcError):
            answers[name] = await call_method(channels[name], request, timeout_s)

    async with asyncio.TaskGroup() as task_group:
        pending = {task_group.create_task(call_replica(name)) for name in channels}
        while pending and sum(answers.values()) < required_count:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        for task in pending:
            task.cancel()
    return answers


def register_method(
    transport: Transport,
    request_type: type[RequestT],
    handler: Callable[[RequestT], Awaitable[object]],
) -> None:
    """Serve `request_type`. A ValueError or OSError of `handler` reaches the caller as RpcError."""

    async def handle_payload(payload: bytes) -> bytes:
        try:
            response = await handler(msgspec.msgpack.decode(payload, type=request_type))
            return encode(response)
        except (ValueError, OSError) as error:
            raise RpcError(str(error)) from error

    transport.register_method(request_type.__name__, handle_payload)
