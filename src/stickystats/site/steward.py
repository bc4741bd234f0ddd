"""A steward's operations on a running site. Every function blocks.

A refused or failed operation raises RpcError, and an invalid argument or source ValueError.
"""

import asyncio
import fcntl
import logging
import os
import shutil
import tempfile
import time
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import date
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Self

from stickystats.privacy.amounts import Cost, format_amount
from stickystats.query.schema import decode_schema
from stickystats.runtime.config import ConfigError, load_group_config
from stickystats.runtime.rpc import GroupClient, RpcError, RpcUnavailable
from stickystats.site import commands, methods
from stickystats.site.administration import check_snapshot_id
from stickystats.site.history_server import ROLLBACK_MESSAGE, GetLocalState
from stickystats.site.methods import DatasetStatus, LedgerEntry, Request, ResponseT, call_method
from stickystats.site.offers import Approval
from stickystats.site.stores import StoreKey
from stickystats.site.transfer import UploadCallback, upload_to_majority
from stickystats.store.options import LoadOptions, ProgressCallback

if TYPE_CHECKING:
    from stickystats.store.ingest import LoadReport

DEFAULT_TIMEOUT_S = 30.0
LEADER_CALL_TIMEOUT_S = 4.0
ERASE_TIMEOUT_S = 10.0
_BUILD_DIRECTORY_PREFIX = ".publish-"

logger = logging.getLogger(__name__)


class CoordinatorTimeout(RpcError):
    """The site has applied a command, but the coordinator has not logged it yet."""


@dataclass(frozen=True)
class Publication:
    report: "LoadReport"
    is_rebinding: bool  # The snapshot id was already bound to these rows.
    can_leader_read_sources: bool
    # The reason for each replica that has yet to fetch the store, or to erase retired stores.
    replicas_without_store: dict[str, str]
    replicas_not_erased: dict[str, str]


class StewardClient:
    """A blocking client of one site's replicas. `timeout_s` bounds each wait for a leader."""

    def __init__(
        self,
        site_directory: Path | str,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        warns_of_rollback: bool = True,
    ) -> None:
        config = load_group_config(site_directory)
        if config.role != "site":
            raise ConfigError(f"{site_directory} is the coordinator's directory, not a site's")
        self._timeout_s = timeout_s
        self._is_rollback_check_due = warns_of_rollback
        self._client = GroupClient(config)
        self._channels = {name: partial(self._client.call, name) for name in config.peers}
        self._runner = asyncio.Runner()
        self.site_name = config.group
        self.replica_names = list(config.peers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._runner:
            self._runner.run(self._client.__aexit__())

    def call_leader(self, request: Request[ResponseT]) -> ResponseT:
        """Send an idempotent `request` to the leader, across elections."""
        if self._is_rollback_check_due:
            self._is_rollback_check_due = False
            if self.call_leader(GetLocalState()).missing_position is not None:
                logger.warning("warning: %s: %s", self.site_name, ROLLBACK_MESSAGE)
        return self._runner.run(self._call_leader(request))

    def read_ledger(self) -> Iterator[LedgerEntry]:
        """Yield one entry per draw identity. Each page is at least as recent as the first call."""
        start = b""
        while True:
            page = self.call_leader(methods.ReadLedger(start))
            yield from page
            if len(page) < methods.LEDGER_PAGE_SIZE:
                return
            start = bytes.fromhex(page[-1].draw) + b"\x00"

    def call_replica(self, name: str, request: Request[ResponseT]) -> ResponseT:
        """Send `request` to one replica, once."""
        return self._runner.run(call_method(self._channels[name], request, LEADER_CALL_TIMEOUT_S))

    def list_approvals(self) -> list[Approval]:
        deadline_s = time.monotonic() + self._timeout_s
        while time.monotonic() < deadline_s:
            if (approvals := self.call_leader(methods.ListApprovals())) is not None:
                return approvals
        raise RpcUnavailable(
            f"the coordinator has not answered {self.site_name} within {self._timeout_s:g} s; "
            "the replicas' node.log files name the cause"
        )

    def submit_command(self, command: commands.StewardCommand) -> int:
        """Apply `command` at the site, and return its event number."""
        return self.call_leader(methods.SubmitCommand(command))

    def wait_for_coordinator(
        self, event_number: int, description: str, unerased_replicas: Collection[str] = ()
    ) -> None:
        """Return once the coordinator has logged the event; else raise CoordinatorTimeout."""
        if unerased_replicas:
            description += f" ({', '.join(unerased_replicas)} did not confirm the erasure)"
        deadline_s = time.monotonic() + self._timeout_s
        with suppress(RpcUnavailable):
            while time.monotonic() < deadline_s:
                if self.call_leader(methods.WaitForEvent(event_number)):
                    return
                if self.call_leader(GetLocalState()).missing_position is not None:
                    raise CoordinatorTimeout(
                        f"{self.site_name} has saved {description}, but {ROLLBACK_MESSAGE}"
                    )
        raise CoordinatorTimeout(
            f"{self.site_name} has saved {description}, but the coordinator has not confirmed it "
            f"within {self._timeout_s:g} s; the site keeps reporting it, so no retry is needed"
        )

    def upload_store(
        self, directory: Path, key: StoreKey, erasure_count: int, on_progress: UploadCallback
    ) -> dict[str, str]:
        return self._runner.run(
            upload_to_majority(self._channels, directory, key, erasure_count, on_progress)
        )

    def erase_retired_stores(self) -> dict[str, str]:
        """Return the reason for each replica that did not confirm; it erases them by itself."""
        failures = {}

        async def erase_on_replica(name: str) -> None:
            try:
                request = methods.EraseRetiredStores()
                await call_method(self._channels[name], request, ERASE_TIMEOUT_S)
            except RpcError as error:
                failures[name] = str(error)

        async def erase_on_all_replicas() -> None:
            await asyncio.gather(*map(erase_on_replica, self._channels))

        self._runner.run(erase_on_all_replicas())
        return failures

    async def _call_leader(self, request: Request[ResponseT]) -> ResponseT:
        deadline_s = time.monotonic() + self._timeout_s
        call_timeout_s = min(self._timeout_s, LEADER_CALL_TIMEOUT_S)
        while True:
            try:
                return await call_method(self._client.call_leader, request, call_timeout_s)
            except RpcUnavailable as error:
                if time.monotonic() >= deadline_s:
                    raise RpcUnavailable(
                        f"no answer from {self.site_name} within {self._timeout_s:g} s; "
                        f"last attempt: {error}"
                    ) from None
                # A paused leader keeps its connection open, but completes no new handshake.
                self._client.close()


def publish_snapshot(
    site_directory: Path | str,
    dataset: str,
    snapshot: str,
    sources: Sequence[Path | str],
    as_of: str | None = None,
    options: LoadOptions | None = None,
    *,
    retire_previous: bool = False,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_load_progress: ProgressCallback | None = None,
    on_upload_progress: UploadCallback | None = None,
) -> Publication:
    """Bind `snapshot` to the rows of `sources`, and return once new requests use it."""
    from stickystats.store.ingest import load_snapshot  # Imports Arrow, which nothing else needs.

    check_snapshot_id(snapshot)
    as_of = None if as_of is None else _normalize_date(as_of)
    with StewardClient(site_directory, timeout_s) as client:
        status = client.call_leader(methods.GetDataset(dataset))
        schema_version = _select_schema_version(status, snapshot, as_of)
        schema = decode_schema(status.schemas[schema_version - 1])
        with _create_build_directory(Path(site_directory)) as build_directory:
            store_directory = build_directory / "store"
            paths = [Path(source) for source in sources]
            _, report = load_snapshot(schema, paths, store_directory, options, on_load_progress)
            key = StoreKey(dataset, snapshot, report.fingerprint)
            client.call_leader(methods.CheckPublish(key))
            upload_failures = client.upload_store(
                store_directory, key, status.erasure_count, on_upload_progress or (lambda *_: None)
            )
        source_files = tuple(report.source_files)
        is_readable = _check_sources(client, methods.CheckSources(dataset, source_files))
        command = commands.PublishSnapshot(
            dataset,
            snapshot,
            as_of,
            schema_version,
            key.fingerprint,
            source_files,
            retire_previous,
            status.erasure_count,
        )
        event_number = client.submit_command(command)
        erase_failures = client.erase_retired_stores() if retire_previous else {}
        client.wait_for_coordinator(event_number, f"snapshot {snapshot}", erase_failures)
    is_rebinding = snapshot in status.snapshots
    return Publication(report, is_rebinding, is_readable, upload_failures, erase_failures)


def validate_snapshot(
    site_directory: Path | str,
    dataset: str,
    sources: Sequence[Path],
    options: LoadOptions | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_load_progress: ProgressCallback | None = None,
) -> "LoadReport":
    """Check `sources` against the latest schema version that the site has approved."""
    from stickystats.store.ingest import validate_sources

    schema = decode_schema(get_dataset_status(site_directory, dataset, timeout_s).schemas[-1])
    with _create_build_directory(Path(site_directory)) as build_directory:
        return validate_sources(schema, sources, options, on_load_progress, build_directory)


def retire_snapshot(
    site_directory: Path | str, dataset: str, snapshot: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> dict[str, str]:
    """Retire `snapshot`; return the reason for each replica that has yet to erase its store."""
    with StewardClient(site_directory, timeout_s) as client:
        event_number = client.submit_command(commands.RetireSnapshot(dataset, snapshot))
        erase_failures = client.erase_retired_stores()
        client.wait_for_coordinator(
            event_number, f"the retirement of snapshot {snapshot}", erase_failures
        )
    return erase_failures


def get_dataset_status(
    site_directory: Path | str, dataset: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> DatasetStatus:
    with StewardClient(site_directory, timeout_s) as client:
        return client.call_leader(methods.GetDataset(dataset))


def get_budget(
    site_directory: Path | str, dataset: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> dict[str, str]:
    """Return `unit`, and `total`, `charged` and `reserved` as decimal strings."""
    return get_dataset_status(site_directory, dataset, timeout_s).budget


def set_budget(
    site_directory: Path | str, dataset: str, total: Cost, timeout_s: float = DEFAULT_TIMEOUT_S
) -> None:
    with StewardClient(site_directory, timeout_s) as client:
        command = commands.SetBudget(dataset, total.unit, format_amount(total.amount))
        client.wait_for_coordinator(client.submit_command(command), "the new budget")


def approve_offer(
    site_directory: Path | str,
    digest: str,
    budget: Cost | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> Approval:
    """Approve the offer with `digest`, which is computed here from the content that is applied."""
    with StewardClient(site_directory, timeout_s) as client:
        approval = next((it for it in client.list_approvals() if it.digest == digest.lower()), None)
        if approval is None:
            raise ValueError(
                f"no pending offer has digest {digest[:80]!r}: it is approved already, or the "
                "coordinator changed it; run `site offers` again"
            )
        event_number = client.submit_command(approval.create_command(budget))
        client.wait_for_coordinator(event_number, f"the approval of the {approval.kind}")
    return approval


def read_ledger(
    site_directory: Path | str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Iterator[LedgerEntry]:
    with StewardClient(site_directory, timeout_s) as client:
        yield from client.read_ledger()


def _check_sources(client: StewardClient, request: methods.CheckSources) -> bool:
    """Return whether the leader can read the sources; raise RpcError if it sees other content."""
    while (result := client.call_leader(request)) == "pending":
        pass
    if result == "changed":
        raise RpcError(
            "the source files changed after the load, or the leader's host has other content at "
            "their paths; nothing was published"
        )
    return result == "unchanged"


def _normalize_date(text: str) -> str:
    try:
        return date.fromisoformat(text).isoformat()
    except ValueError:
        raise ValueError(f"--as-of must be a date in the form YYYY-MM-DD, not {text!r}") from None


def _select_schema_version(status: DatasetStatus, snapshot: str, as_of: str | None) -> int:
    """Return the version that `snapshot` is bound to, or the latest for a new snapshot id."""
    bound = status.snapshots.get(snapshot)
    if bound is None:
        return len(status.schemas)
    if bound.is_retired:
        raise RpcError(f"snapshot {snapshot} is retired; publish under a new snapshot id")
    if as_of not in (None, bound.as_of):
        raise RpcError(
            f"snapshot {snapshot} is bound to as_of {bound.as_of or '(none)'}, not {as_of}; "
            "omit --as-of, or publish under a new snapshot id"
        )
    if bound.schema_version > len(status.schemas):
        raise RpcError(
            f"snapshot {snapshot} is bound to schema version {bound.schema_version}, "
            "which this site has not approved"
        )
    return bound.schema_version


@contextmanager
def _create_build_directory(site_directory: Path) -> Iterator[Path]:
    """Yield a directory with mode 0700, and erase the rows that a killed publication left.

    Every running publication holds a shared lock on `site_directory`.
    """
    descriptor = os.open(site_directory, os.O_RDONLY)
    try:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for path in site_directory.glob(f"{_BUILD_DIRECTORY_PREFIX}*"):
                shutil.rmtree(path)
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        with tempfile.TemporaryDirectory(
            prefix=_BUILD_DIRECTORY_PREFIX, dir=site_directory
        ) as name:
            yield Path(name)
    finally:
        os.close(descriptor)
