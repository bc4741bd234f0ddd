"""A steward's operations on a running site. Every function blocks.

A refused or failed operation raises RpcError, and an invalid argument or source ValueError.
"""

import shutil
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import date
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from stickystats.privacy.amounts import Cost, format_amount
from stickystats.query.schema.model import decode_schema
from stickystats.runtime.net.rpc import RpcError
from stickystats.site.commit.sources.store_copies import StoreKey
from stickystats.site.server import methods
from stickystats.site.server.methods import DatasetStatus, LedgerEntry
from stickystats.site.server.storage.transfer import UploadCallback
from stickystats.site.state import commands
from stickystats.site.state.steward.administration import OVERTAKEN_PUBLICATION, check_snapshot_id
from stickystats.site.state.steward.offers import Approval
from stickystats.steward.builds import create_build_directory
from stickystats.steward.client import DEFAULT_TIMEOUT_S, StewardClient
from stickystats.steward.erasure import erase_retired_rows
from stickystats.steward.source_checks import check_sources
from stickystats.steward.unknown_codes import add_unknown_codes
from stickystats.store.manifest import (
    MANIFEST_NAME,
    DamagedStore,
    Manifest,
    decode_manifest,
    read_manifest,
)
from stickystats.store.options import LoadError, LoadOptions, ProgressCallback

if TYPE_CHECKING:
    from stickystats.ingest.load import LoadReport

MIN_REFRESH_ROW_SHARE = 0.5


@dataclass(frozen=True)
class Publication:
    report: "LoadReport"
    is_rebinding: bool  # The snapshot id was already bound to these rows.
    source_hosts: list[str]  # Those that can check the sources.
    host_count: int  # Of the group.
    # The reason for each replica that has yet to fetch the store, or to erase retired stores.
    replicas_without_store: dict[str, str]
    replicas_not_erased: dict[str, str]
    current_snapshot: str  # Another one, if the publication only replaced lost rows.
    requires_source: bool = False  # Releases need one of `source_hosts`.


def _refuse_refresh(reason: str) -> None:
    raise ValueError(f"{reason}; nothing was published, since `confirm_refresh` was not passed")


def publish_snapshot(
    site_directory: Path | str,
    dataset: str,
    snapshot: str,
    sources: Sequence[Path | str],
    as_of: str | None = None,
    options: LoadOptions | None = None,
    *,
    retire_previous: bool = False,
    is_unwatched: bool = False,
    makes_current: bool = False,
    confirm_refresh: Callable[[str], None] = _refuse_refresh,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_load_progress: ProgressCallback | None = None,
    on_upload_progress: UploadCallback | None = None,
) -> Publication:
    """Bind `snapshot` to the rows of `sources`, and return once new requests use it.

    If there are no rows, or far fewer or older ones than the current snapshot's, `confirm_refresh`
    is called with that reason before anything changes, and cancels the publication by raising.
    Unless `is_unwatched`, some replica must be able to read `sources`.
    An earlier snapshot whose rows were lost only gets them back, unless `makes_current` is set.
    With `retire_previous` alone, it raises ValueError.
    """
    from stickystats.ingest.load import load_snapshot  # Only loading needs Arrow.

    check_snapshot_id(snapshot)
    as_of = None if as_of is None else _normalize_date(as_of)
    with StewardClient(site_directory, timeout_s) as client:
        status = client.call_leader(methods.GetDataset(dataset))
        schema_version = _select_schema_version(status, snapshot, as_of)
        schema = decode_schema(status.schemas[schema_version - 1])
        is_rebinding = snapshot in status.snapshots
        options = msgspec.structs.replace(
            options or LoadOptions(), is_rebinding=is_rebinding, limits_row_codes=not is_rebinding
        )
        with create_build_directory(client, Path(site_directory), dataset) as build_directory:
            store_directory = build_directory / "store"
            paths = [Path(source) for source in sources]

            def build_store(options: LoadOptions) -> tuple["LoadReport", StoreKey]:
                _, report = load_snapshot(schema, paths, store_directory, options, on_load_progress)
                key = StoreKey(dataset, snapshot, report.fingerprint)
                client.call_leader(methods.CheckPublish(key))
                return add_unknown_codes(client, schema, report), key

            try:
                report, key = build_store(options)
            except (LoadError, RpcError):
                if not (is_rebinding and options.omop_directory):
                    raise
                shutil.rmtree(store_directory, ignore_errors=True)
                report, key = build_store(
                    msgspec.structs.replace(options, has_first_omop_ends=True)
                )
            on_progress = on_upload_progress or (lambda *_: None)
            upload_store = partial(
                client.upload_store, store_directory, key, status.erasure_count, on_progress
            )
            if not makes_current and _is_repair(client, status, key):
                current = status.current_snapshot or ""
                if retire_previous:
                    raise ValueError(
                        f"{snapshot} is an earlier snapshot, so --retire-previous would retire the "
                        f"current snapshot, {current}; omit it to restore the rows of {snapshot}, "
                        "or add --make-current"
                    )
                client.submit_command(commands.RepairSnapshot(dataset, snapshot, key.fingerprint))
                return Publication(report, True, [], 0, upload_store(), {}, current)
            source_files = () if is_unwatched else tuple(report.source_files)
            check_sources(client, dataset, source_files, timeout_s)  # Before any rows are uploaded.
            check_refresh = partial(
                _check_refresh, client, key, as_of, read_manifest(store_directory), confirm_refresh
            )
            check_refresh(status)
            upload_failures = upload_store()
        source_reports = check_sources(client, dataset, source_files, timeout_s)
        command = commands.PublishSnapshot(
            dataset,
            snapshot,
            as_of,
            schema_version,
            key.fingerprint,
            source_files,
            retire_previous,
            status.erasure_count,
            source_reports,
            is_unwatched,
            expected_snapshot=status.current_snapshot or "",
            missing_inputs=report.missing_inputs,
        )
        event_number = _submit_publication(client, command, check_refresh)
        erase_failures = erase_retired_rows(client, Path(site_directory)) if retire_previous else {}
        client.wait_for_coordinator(event_number, f"snapshot {snapshot}", erase_failures)
    source_hosts = [item.host for item in source_reports if item.has_all_sources()]
    return Publication(
        report,
        is_rebinding,
        source_hosts,
        len(set(client.hosts.values())),
        upload_failures,
        erase_failures,
        snapshot,
        status.policy.requires_source,
    )


def validate_snapshot(
    site_directory: Path | str,
    dataset: str,
    sources: Sequence[Path],
    options: LoadOptions | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    on_load_progress: ProgressCallback | None = None,
) -> "LoadReport":
    """Check `sources` against the latest schema version that the site has approved."""
    from stickystats.ingest.load import validate_sources

    schema = decode_schema(get_dataset_status(site_directory, dataset, timeout_s).schemas[-1])
    with (
        StewardClient(site_directory, timeout_s, warns_of_rollback=False) as client,
        create_build_directory(client, Path(site_directory), dataset) as build_directory,
    ):
        report = validate_sources(schema, sources, options, on_load_progress, build_directory)
        return add_unknown_codes(client, schema, report)


def retire_snapshot(
    site_directory: Path | str, dataset: str, snapshot: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> dict[str, str]:
    """Retire `snapshot`; return the reason for each replica that has yet to erase its store."""
    with StewardClient(site_directory, timeout_s) as client:
        event_number = client.submit_command(commands.RetireSnapshot(dataset, snapshot))
        erase_failures = erase_retired_rows(client, Path(site_directory))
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


def _is_repair(client: StewardClient, status: DatasetStatus, key: StoreKey) -> bool:
    """Return whether `key` is of an earlier snapshot whose rows may have been lost."""
    bound = status.snapshots.get(key.snapshot)
    if bound is None or key.snapshot == status.current_snapshot:
        return False
    return bound.is_repair_expected or not _has_intact_store(client, key)


def _has_intact_store(client: StewardClient, key: StoreKey) -> bool:
    """Return whether a replica verifies the store within LIST_TIMEOUT_S, and would scan it."""
    listings = client.call_replicas(methods.ListStoreFiles(key), methods.LIST_TIMEOUT_S)
    holders = [name for name, files in listings.items() if isinstance(files, dict) and files]
    request = methods.CanServeStore(key, ignores_other_stores=True)
    answers = client.call_replicas(request, methods.LIST_TIMEOUT_S) if holders else {}
    return any(answers[name] is True for name in holders)


def _submit_publication(
    client: StewardClient,
    command: commands.PublishSnapshot,
    check_refresh: Callable[[DatasetStatus], None],
) -> int:
    """Return the event number. `check_refresh` runs again if the current snapshot has changed."""
    while True:
        try:
            return client.submit_command(command)
        except RpcError as error:
            if OVERTAKEN_PUBLICATION not in str(error):
                raise
        check_refresh(status := client.call_leader(methods.GetDataset(command.dataset)))
        command = msgspec.structs.replace(command, expected_snapshot=status.current_snapshot or "")


def _check_refresh(
    client: StewardClient,
    key: StoreKey,
    as_of: str | None,
    manifest: Manifest,
    confirm_refresh: Callable[[str], None],
    status: DatasetStatus,
) -> None:
    if doubts := _list_refresh_doubts(client, status, key, as_of, manifest):
        confirm_refresh(f"snapshot {key.snapshot} {', and '.join(doubts)}")


def _list_refresh_doubts(
    client: StewardClient,
    status: DatasetStatus,
    key: StoreKey,
    as_of: str | None,
    manifest: Manifest,
) -> list[str]:
    """Return the signs of a truncated or outdated export."""
    name, row_count = status.current_snapshot, manifest.row_count
    if name is None:
        return ["has no rows"] * (row_count == 0)
    if name == key.snapshot:
        return []
    current = status.snapshots[name]
    doubts = []
    previous = _fetch_manifest(client, StoreKey(key.dataset, name, current.fingerprint))
    if previous is None:
        doubts += ["has no rows"] * (row_count == 0)
    else:
        sizes = _list_sizes(manifest, has_event_counts := bool(previous.event_counts))
        doubts += [
            f"has {sizes[unit]:,} {unit} where the current snapshot {name} has {previous_size:,}"
            for unit, previous_size in _list_sizes(previous, has_event_counts).items()
            if sizes.get(unit, previous_size) < MIN_REFRESH_ROW_SHARE * previous_size
        ]
    if key.snapshot in status.snapshots:
        as_of = status.snapshots[key.snapshot].as_of
    if as_of and current.as_of and as_of < current.as_of:
        doubts.append(
            f"is as of {as_of} where the current snapshot {name} is as of {current.as_of}"
        )
    return doubts


def _list_sizes(manifest: Manifest, has_event_counts: bool) -> dict[str, int]:
    """Return sizes by their unit. The manifest of an older store has only its tables' bytes."""
    sizes = Counter(rows=manifest.row_count)
    if has_event_counts:
        sizes.update({f"events in {name}": count for name, count in manifest.event_counts.items()})
    else:
        for part in (part for file in manifest.files.values() for part in file.parts if part.table):
            sizes[f"bytes in {part.table}"] += part.stop - part.start
    return sizes


def _fetch_manifest(client: StewardClient, key: StoreKey) -> Manifest | None:
    """Return None if no replica has an intact manifest. The log holds no row count."""
    # The leader comes first, since it is known to answer.
    calls: list[Callable[[Any], Any]] = [client.call_leader]
    calls += [partial(client.call_replica, name) for name in client.replica_names]
    for call_method in calls:
        with suppress(RpcError, DamagedStore):
            content = b""
            while chunk := call_method(methods.ReadChunk(key, MANIFEST_NAME, len(content))):
                content += chunk
            return decode_manifest(content)
    return None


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
    if not bound.schema_version:
        raise RpcError(
            f"snapshot {snapshot} is bound to a schema that a rollback lost; "
            "approve that schema again, or publish under a new snapshot id"
        )
    if bound.schema_version > len(status.schemas):
        raise RpcError(
            f"snapshot {snapshot} is bound to schema version {bound.schema_version}, "
            "which this site has not approved"
        )
    return bound.schema_version
