"""Backs up a running group: its keys and configuration, and one checkpoint of its state.

A backup holds no store, so retiring a snapshot still erases every copy of its rows.
"""

import asyncio
import io
import shutil
import sqlite3
import tarfile
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO, Any

import msgspec
import uvloop

from stickystats.cluster.backup.comparison import (
    describe_lost_records,
    describe_lost_state,
    may_have_lost_entries,
)
from stickystats.cluster.backup.encryption import MAGIC_PREFIX, DecryptingReader, EncryptingWriter
from stickystats.cluster.backup.vocabularies import (
    MissingVocabularies,
    find_missing_vocabularies,
    is_vocabulary_member,
    list_vocabulary_members,
    restore_vocabularies,
)
from stickystats.cluster.certificates.authority import add_authority, keep_newest_authority
from stickystats.cluster.certificates.credentials import (
    SUPERSEDED_NAME,
    read_superseded,
    replace_restored_certificates,
)
from stickystats.cluster.checkpoint_edit import edit_checkpoint
from stickystats.cluster.monitoring.status import (
    Node,
    StatusClient,
    get_member_pid,
    get_running_addresses,
    list_members,
    list_nodes,
)
from stickystats.cluster.network import check_removed_sites
from stickystats.cluster.node import check_node_files
from stickystats.cluster.processes import POLL_INTERVAL_S, ClusterError
from stickystats.cluster.provisioning.groups import (
    AUTHORITY_KEY_NAME,
    MEMORY_DIRECTORY,
    create_missing_replica,
    create_witness_path,
    read_authority,
)
from stickystats.cluster.provisioning.staging import stage_directory
from stickystats.cluster.tokens import read_token_hash, suspend_restored_tokens
from stickystats.consensus.errors import DamagedState, UnsupportedFormat
from stickystats.consensus.lineage import fork_checkpoint
from stickystats.consensus.storage.overlay import Overlay
from stickystats.coordinator.state.commands import Command, ConfirmOperatorToken, ConfirmSites
from stickystats.coordinator.state.model import CoordinatorState
from stickystats.coordinator.state.registry.tokens import RESTORED_TOKEN_NAME
from stickystats.filesystem.page_cache import evict_cached_pages
from stickystats.filesystem.presence import is_present
from stickystats.migrations.checkpoints import read_coordinator_state, read_site_state
from stickystats.privacy.amounts import format_amount
from stickystats.protocol.keys import SiteKeys
from stickystats.protocol.state_format import encode_state
from stickystats.runtime.backup_directory import lock_backup_directory, write_backup_time
from stickystats.runtime.config import (
    COORDINATOR_GROUP,
    GROUP_CONFIG_NAME,
    Role,
    load_group_config,
    write_config,
)
from stickystats.runtime.files import (
    copy_private_file,
    open_private_file,
    write_private_file,
)
from stickystats.runtime.net.addresses import get_learned_path, read_learned_addresses
from stickystats.runtime.net.certificates import CLOCK_SKEW, get_fingerprint
from stickystats.runtime.net.restore_guard import write_restore_marker
from stickystats.runtime.net.revocations import LIST_SUFFIX
from stickystats.runtime.net.rpc import RpcUnavailable
from stickystats.runtime.records.database import DATABASE_NAME, DATABASE_NAMES, RecordDatabase
from stickystats.site.server.backup_marker import write_backup_marker
from stickystats.site.server.keys_file import load_keys
from stickystats.site.server.methods import RecordBuild
from stickystats.site.server.storage.builds import UNKNOWN_BUILDS, BuildRecords
from stickystats.site.state.machine import NoiseKeyMismatch, SiteMachine
from stickystats.site.state.model import SiteState
from stickystats.site.state.steward.administration import OutdatedKeys
from stickystats.store.vocabulary.directory import VocabularyDirectory

DESCRIPTION_NAME = "backup.json"
CHECKPOINT_TIMEOUT_S = 60.0
RESTART_TIMEOUT_S = 10.0
LOG_RESERVE_BYTES = 16 << 20  # For the running replica, on the same disk.
VOCABULARY_REMEDY = "wait until a peer has supplied it, or run `vocabulary upload`"


class Description(msgspec.Struct, frozen=True):
    group: str
    role: Role
    time: datetime  # The backup holds everything that was committed before it.
    sites: tuple[str, ...] = ()  # Set by a coordinator's restore: those that could connect then.
    # By replica: fields of its configuration, whose copy in the backup may be absent or outdated.
    addresses: dict[str, dict[str, str | dict[str, str] | None]] = {}
    authorities: dict[str, str] = {}  # Set by a restore: the trusted fingerprints, by group.


def create_backup(group_directory: Path, path: Path, passphrase: str) -> Description:
    group_directory = group_directory.resolve()
    config, nodes = load_group_config(group_directory), list_nodes(group_directory)
    members = list_members(group_directory)
    description = Description(config.group, config.role, datetime.now(UTC).replace(microsecond=0))
    paths = _list_files(group_directory, nodes)
    source, required_index = uvloop.run(_write_checkpoint(members))
    if config.role == "coordinator":
        addresses = get_running_addresses(group_directory)
    else:
        fields = {
            "coordinators": source.config.coordinators | read_learned_addresses(source.config)
        }
        addresses = {node.name: fields for node in members if not get_member_pid(node)}
    description = msgspec.structs.replace(description, addresses=addresses)
    database_path = source.config.data_directory / DATABASE_NAME
    vocabularies = list_vocabulary_members(nodes)
    with (
        open_private_file(path) as output,
        _create_work_directory(source, *vocabularies.values()) as work_directory,
    ):
        writer = EncryptingWriter(output, passphrase)
        try:
            _copy_database(database_path, work_directory / DATABASE_NAME)
            # Keys stay in memory: a killed process leaves its files in `work_directory`.
            contents = {str(file.relative_to(group_directory)): file.read_bytes() for file in paths}
            contents[DESCRIPTION_NAME] = msgspec.json.encode(description)
            site_keys = _check_group_files(group_directory, paths, contents)
            _write_archive(writer, work_directory / DATABASE_NAME, contents, vocabularies)
            output.flush()
            written_path = Path(f"/proc/self/fd/{output.fileno()}")
            evict_cached_pages(written_path, syncs_first=True)
            restored = work_directory / "group"
            if _extract_database(written_path, passphrase, restored) != contents:
                raise ValueError(f"{path} does not read back as it was written")
            _verify_ledger(restored, required_index, config.group, site_keys, is_present(path))
            missing = _check_vocabularies(restored, config.role)
            if config.role == "coordinator" and is_present(path):
                _check_replaced_backup(path, passphrase, restored, missing.pinned_digests)
        except (sqlite3.Error, DamagedState) as error:
            reason = str(error).replace(str(work_directory / "group" / DATABASE_NAME), "it")
            raise ClusterError(
                f"cannot copy {database_path}: {reason}. No backup was written; restart that "
                "replica, which then verifies its records and replaces damaged ones from a peer"
            ) from error
        except (ValueError, UnsupportedFormat, NoiseKeyMismatch, OutdatedKeys) as error:
            raise ClusterError(f"{error}. No backup was written") from error
    if omission := missing.description:  # Even so, the ledger needs its backup.
        raise ClusterError(f"{path} was written, but it lacks {omission}; {VOCABULARY_REMEDY}")
    with suppress(OSError):  # The backup is complete. Without its time, an alert fires.
        write_backup_time(source.config_path, description.time.timestamp())
    return description


def restore_backup(
    path: Path,
    group_directory: Path,
    passphrase: str,
    confirm: Callable[[Description], None],
    client_config_path: Path | None = None,
    removed_sites: tuple[str, ...] = (),
    replaces_authority: bool = False,
) -> Description:
    """Create `group_directory`, with the checkpoint in every replica. `confirm` may raise.

    A coordinator's tokens are suspended, except an administrator's in `client_config_path`.
    `confirm` also confirms its sites, except `removed_sites`. With `replaces_authority`, the group
    gets a new certificate authority, and trusts no earlier one.
    """
    group_directory = group_directory.resolve()
    with stage_directory(group_directory) as work_directory:
        _extract_files(path, passphrase, work_directory)
        description_path = work_directory / DESCRIPTION_NAME
        description = msgspec.json.decode(description_path.read_bytes(), type=Description)
        if description.role == "coordinator":
            state = suspend_restored_tokens(work_directory)
            sites = tuple(name for name, site in state.sites.items() if site.authority)
            check_removed_sites(removed_sites, sites)
            description = msgspec.structs.replace(description, sites=sites)
        else:
            site_state = _read_site_state(work_directory)
        confirm(msgspec.structs.replace(description, authorities=_read_authorities(work_directory)))
        edit_checkpoint(work_directory, fork_checkpoint)
        not_before_s = int((datetime.now(UTC) - CLOCK_SKEW).timestamp())
        _renew_replicas(work_directory, description, replaces_authority)
        for config_path, config in list_nodes(work_directory):
            # With no witness, each replica is recovering, so the group waits for all of them.
            restored = msgspec.structs.replace(
                config,
                data_directory=config_path.parent / "data",
                witness_path=create_witness_path(config.name, config.witness_path.parent),
            )
            write_config(config_path, restored)
            write_restore_marker(restored, not_before_s)
            restored.data_directory.mkdir(mode=0o700, exist_ok=True)
            copy_private_file(
                work_directory / DATABASE_NAME, restored.data_directory / DATABASE_NAME
            )
            if description.role == "coordinator":
                commands: list[Command] = [ConfirmSites(removed_sites, b"", state.last_attempt)]
                if client_config_path is not None:
                    token_hash = read_token_hash(client_config_path)
                    commands.append(ConfirmOperatorToken(token_hash, state.last_attempt))
                encoded = msgspec.msgpack.encode(commands)
                write_private_file(restored.data_directory / RESTORED_TOKEN_NAME, encoded)
            else:
                write_backup_marker(restored.data_directory, site_state.chain_hash)
                BuildRecords(restored.data_directory).save_record(RecordBuild(UNKNOWN_BUILDS))
        restore_vocabularies(work_directory, list_nodes(work_directory))
        description_path.unlink()
        (work_directory / DATABASE_NAME).unlink()
    return description


def verify_backup(path: Path, passphrase: str) -> tuple[Description, list[str]]:
    """Restore `path` into temporary directories, and load the result as its replicas would.

    Return also a summary of the ledger. No socket is opened, and no key is written to a disk.
    """
    with (
        TemporaryDirectory(prefix="stickystats-verify-") as ledger_name,
        TemporaryDirectory(prefix="stickystats-verify-", dir=MEMORY_DIRECTORY) as group_name,
    ):
        ledger_directory, group_directory = Path(ledger_name).resolve(), Path(group_name).resolve()
        _check_free_space(ledger_directory, path.stat().st_size)
        contents = _extract_database(path, passphrase, ledger_directory)
        description = msgspec.json.decode(contents.pop(DESCRIPTION_NAME), type=Description)
        for name, content in contents.items():
            _write_member(group_directory, name, io.BytesIO(content))
        try:
            _renew_replicas(group_directory, description, replaces_authority=False)
            site_keys = _check_group_files(group_directory, [], {})
            _verify_ledger(ledger_directory, 0, description.group, site_keys, False)
            if omission := _check_vocabularies(ledger_directory, description.role).description:
                raise ClusterError(
                    f"{path} lacks {omission}, so a restore would need `vocabulary upload`"
                )
            if description.role == "site":
                return description, _summarize_site(ledger_directory)
            return description, _summarize_coordinator(suspend_restored_tokens(ledger_directory))
        except (sqlite3.Error, ValueError, DamagedState, NoiseKeyMismatch, OutdatedKeys) as error:
            raise ClusterError(f"{path} cannot be restored: {error}") from error


def _read_site_state(directory: Path) -> SiteState:
    with closing(RecordDatabase(directory, directory, lambda error: None)) as database:
        checkpoint = database.open()
    return SiteState() if checkpoint is None else read_site_state(checkpoint.state)


def _summarize_site(directory: Path) -> list[str]:
    return [
        f"{name}: {dataset.unit} {format_amount(dataset.charged)} charged of "
        f"{format_amount(dataset.total)}; current snapshot: {dataset.current_snapshot or 'none'}"
        for name, dataset in _read_site_state(directory).datasets.items()
    ]


def _summarize_coordinator(state: CoordinatorState) -> list[str]:
    return [
        f"Datasets: {len(state.datasets)}. Sites: {len(state.sites)}. "
        f"Analysts: {len(state.analysts)}. Catalogue entries: {state.catalogue_size}."
    ]


def _read_authorities(directory: Path) -> dict[str, str]:
    config = list_nodes(directory)[0].config
    paths = {COORDINATOR_GROUP: config.coordinator_authority_file}
    paths[config.group] = config.authority_file
    return {group: get_fingerprint(path.read_bytes()) for group, path in paths.items() if path}


def _renew_replicas(directory: Path, description: Description, replaces_authority: bool) -> None:
    """Give every replica of the extracted backup a directory, its addresses and a certificate."""
    if replaces_authority:
        add_authority(directory)
    for config_path, config in list_members(directory):
        fields: dict[str, Any] = description.addresses.get(config.name, {})
        updated = msgspec.structs.replace(config, **fields)
        if is_present(config_path):
            write_config(config_path, updated)
        else:
            create_missing_replica(config_path.parent, updated)
    replace_restored_certificates(directory, description.time, replaces_authority)
    if replaces_authority:
        keep_newest_authority(directory)


def _list_files(group_directory: Path, nodes: list[Node]) -> list[Path]:
    """Return the files that the configuration names. A steward's other files stay out."""
    files = {group_directory / GROUP_CONFIG_NAME, group_directory / AUTHORITY_KEY_NAME}
    files.update(node.config_path for node in nodes)
    files.update(filter(is_present, (get_learned_path(node.config) for node in nodes)))
    for directory in {file.parent for file in files}:
        paths = directory.iterdir()
        files.update(it for it in paths if it.suffix == LIST_SUFFIX or it.name == SUPERSEDED_NAME)
    for config in (load_group_config(group_directory), *(node.config for node in nodes)):
        fields = msgspec.structs.asdict(config)
        files.update(file for name, file in fields.items() if name.endswith("_file") and file)
    for file in files:
        if not file.is_relative_to(group_directory):
            raise ValueError(
                f"{file} is outside {group_directory}, so a restore could not put it back; "
                "name a symbolic link inside that directory in the configuration"
            )
    return sorted(files)


async def _write_checkpoint(nodes: list[Node]) -> tuple[Node, int]:
    """As `_request_checkpoint`, but wait for a replica that restarts, or for an election."""
    deadline_s = time.monotonic() + RESTART_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with suppress(ClusterError, RpcUnavailable):
            return await _request_checkpoint(nodes)
        await asyncio.sleep(POLL_INTERVAL_S)
    return await _request_checkpoint(nodes)


async def _request_checkpoint(nodes: list[Node]) -> tuple[Node, int]:
    """Return a local replica whose checkpoint has all that is committed, and that entry's index."""
    async with StatusClient() as client:
        statuses = await client.get_statuses(nodes)
        leader = next((status for status in statuses if status.state == "leader"), None)
        candidates = [
            node
            for node, status in zip(nodes, statuses, strict=True)
            if status.is_trusted and get_member_pid(node)
        ]
        if leader is None or not candidates:
            raise ClusterError(
                f"a backup needs a leader of {nodes[0].config.group}, and a trusted replica that "
                "runs on this machine; see `stickystats cluster status`"
            )
        node, deadline_s = candidates[0], time.monotonic() + CHECKPOINT_TIMEOUT_S
        # A new leader may not know yet that the last entries of its log are committed.
        required_index = leader.details["last_index"]
        while (await client.call(node, "checkpoint"))["checkpoint_index"] < required_index:
            if time.monotonic() > deadline_s:
                raise ClusterError(f"{node.name} wrote no checkpoint in {CHECKPOINT_TIMEOUT_S:g} s")
            await asyncio.sleep(POLL_INTERVAL_S)
        return node, required_index


@contextmanager
def _create_work_directory(source: Node, *vocabulary_paths: Path) -> Iterator[Path]:
    with lock_backup_directory(source.config_path) as directory:
        paths = [source.config.data_directory / name for name in DATABASE_NAMES]
        paths += vocabulary_paths
        size_bytes = sum(path.stat().st_size for path in paths if is_present(path))
        _check_free_space(directory.parent, size_bytes)
        directory.mkdir(mode=0o700)
        try:
            yield directory
        finally:
            shutil.rmtree(directory)


def _check_free_space(directory: Path, size_bytes: int) -> None:
    required_bytes = size_bytes + LOG_RESERVE_BYTES
    if (free_bytes := shutil.disk_usage(directory).free) < required_bytes:
        raise ClusterError(
            f"a backup needs {required_bytes >> 20} MiB in {directory}, which has "
            f"{free_bytes >> 20} MiB free"
        )


def _copy_database(source_path: Path, target_path: Path) -> None:
    """Copy one transaction's view. In WAL mode that does not block the replica."""
    with (
        closing(sqlite3.connect(f"{source_path.as_uri()}?mode=ro", uri=True)) as source,
        closing(sqlite3.connect(target_path)) as target,
    ):
        source.backup(target)


def _check_group_files(
    directory: Path, paths: list[Path], contents: dict[str, bytes]
) -> list[SiteKeys]:
    """Raise unless a restore could use `contents`, as read from `paths`. Return a site's keys."""
    read_authority(directory)
    read_superseded(directory)
    configs = [node.config for node in list_nodes(directory)]
    for config in configs:
        check_node_files(config)
    site_keys = [load_keys(config) for config in configs if config.role == "site"]
    for path in paths:
        if path.read_bytes() != contents[str(path.relative_to(directory))]:
            raise ValueError(f"{path} changed while it was read; repeat the command")
    return site_keys


def _write_archive(
    writer: EncryptingWriter,
    database_path: Path,
    contents: dict[str, bytes],
    vocabularies: dict[str, Path],
) -> None:
    """Delete `database_path` afterwards, so that the verification needs no further space."""
    with tarfile.open(fileobj=writer, mode="w|") as archive:
        archive.add(database_path, DATABASE_NAME)
        for name, path in vocabularies.items():
            archive.add(path, name)
        for name, content in contents.items():
            member = tarfile.TarInfo(name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
    writer.finish()
    database_path.unlink()


def _verify_ledger(
    directory: Path,
    required_index: int,
    group: str,
    site_keys: list[SiteKeys],
    replaces_backup: bool,
) -> None:
    """Raise unless replicas could start from the extracted database, with `required_index`."""
    with closing(RecordDatabase(directory, directory, lambda error: None)) as database:
        database.request_verification()
        checkpoint = database.open()
        if checkpoint is None or checkpoint.index < required_index:
            raise DamagedState(f"it lacks the committed entry {required_index}")
        for keys in site_keys:
            state = encode_state(read_site_state(checkpoint.state))
            machine = SiteMachine(group, keys, Overlay(database), state)
            if replaces_backup and not machine.is_serving:
                raise ValueError(
                    "the ledger was rolled back, so it may not replace an earlier backup; "
                    "run `site restore` first, or name a new file"
                )


@contextmanager
def _open_coordinator_ledger(directory: Path) -> Iterator[tuple[int, CoordinatorState, Overlay]]:
    """Yield the log index, the state and the records of the extracted backup in `directory`."""
    with closing(RecordDatabase(directory, directory, lambda error: None)) as database:
        if (checkpoint := database.open()) is None:
            raise DamagedState("it has no checkpoint")
        yield checkpoint.index, read_coordinator_state(checkpoint.state), Overlay(database)


def _check_vocabularies(directory: Path, role: Role) -> MissingVocabularies:
    """Verify and delete the extracted files, and return the pinned vocabularies that they omit."""
    if role == "site":
        return MissingVocabularies()
    with _open_coordinator_ledger(directory) as (_, state, _):
        missing = find_missing_vocabularies(directory, state)
    restore_vocabularies(directory, [])
    return missing


def _check_replaced_backup(
    path: Path, passphrase: str, directory: Path, missing_digests: frozenset[str]
) -> None:
    """Raise if `path` has a vocabulary of `missing_digests`, or data that a rollback lost.

    `directory` has the extracted new backup.
    """
    with _open_coordinator_ledger(directory) as (index, state, records):
        may_be_rolled_back = may_have_lost_entries(state)
        if not (may_be_rolled_back or missing_digests):
            return
        with open(path, "rb") as file:
            if file.read(len(MAGIC_PREFIX)) != MAGIC_PREFIX:
                return
        _check_free_space(directory.parent, path.stat().st_size)
        earlier_directory, loss = directory.with_name("earlier"), None
        try:
            _extract_database(path, passphrase, earlier_directory)
            if may_be_rolled_back:
                loss = _describe_loss(earlier_directory, index, state, records)
        except (ValueError, DamagedState, UnsupportedFormat) as error:
            doubt = "may have been rolled back" if may_be_rolled_back else "pins a lost vocabulary"
            raise ValueError(
                f"the ledger {doubt}, and cannot be compared with {path} ({error}); "
                "move that file, or name a new file"
            ) from error
    if digests := missing_digests & set(VocabularyDirectory(earlier_directory).list_digests()):
        raise ValueError(
            f"no replica on this machine has an intact copy of vocabulary {min(digests)[:12]}, so "
            f"{path} is not replaced; {VOCABULARY_REMEDY}, or name a new file"
        )
    if loss:
        raise ValueError(
            f"the ledger was rolled back, so it may not replace an earlier backup: it lacks "
            f"{loss}, which {path} has; move that file and keep it, or name a new file"
        )


def _describe_loss(
    earlier_directory: Path, index: int, state: CoordinatorState, records: Overlay
) -> str | None:
    """Name something that the extracted earlier backup has, and the ledger at `index` lacks."""
    with _open_coordinator_ledger(earlier_directory) as earlier_ledger:
        earlier_index, earlier_state, earlier_records = earlier_ledger
        loss = next(describe_lost_state(earlier_state, state), None)
        loss = loss or next(describe_lost_records(earlier_records, records), None)
    return loss or (f"the log entry {earlier_index}" if earlier_index > index else None)


def _extract_files(path: Path, passphrase: str, directory: Path) -> None:
    with closing(_read_members(path, passphrase)) as members:
        for name, content in members:
            _write_member(directory, name, content)


def _extract_database(path: Path, passphrase: str, directory: Path) -> dict[str, bytes]:
    """Write only the database to `directory`, and return the other files' contents by name."""
    contents = {}
    with closing(_read_members(path, passphrase)) as members:
        for name, content in members:
            if name == DATABASE_NAME or is_vocabulary_member(name):
                _write_member(directory, name, content)
            else:
                contents[name] = content.read()
    return contents


def _read_members(path: Path, passphrase: str) -> Generator[tuple[str, IO[bytes]], None, None]:
    with open(path, "rb") as source:
        reader = io.BufferedReader(DecryptingReader(source, passphrase))
        with tarfile.open(fileobj=reader, mode="r|") as archive:
            for member in archive:
                if (content := archive.extractfile(member)) is None:
                    raise ValueError(f"the backup has the invalid member {member.name!r}")
                yield member.name, content
        reader.read()  # The archive ends before its padding; the final chunk must verify too.


def _write_member(directory: Path, name: str, content: IO[bytes]) -> None:
    if not (target := (directory / name).resolve()).is_relative_to(directory):
        raise ValueError(f"the backup has the invalid member {name!r}")
    target.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    with open_private_file(target) as file:
        shutil.copyfileobj(content, file)
