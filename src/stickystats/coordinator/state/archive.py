"""The coordinator's unbounded history, as typed views of its replicated records."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache

import msgspec
from msgspec.structs import astuple

from stickystats.consensus.interface import Records
from stickystats.protocol.messages import (
    Cancellation,
    Message,
    NetworkSnapshot,
    Refusal,
    ReleaseOrigin,
    Restriction,
    decode_roster,
    encode,
)
from stickystats.protocol.roster import Roster, get_roster_id
from stickystats.query.identity import hash_fields

ID_SIZE_BYTES = 32
# Of definitions. A larger release keeps a source, since its rewritten request may not fit a body.
MAX_BYTES_WITHOUT_SOURCE = 64 << 10

# Documents and catalogue entries are keyed by their number in order of publication, so the bulk of
# the history is appended, and only small records have random keys.
_CATALOGUE, _DOCUMENT, _CHARGES, _IDEMPOTENCY = b"c", b"d", b"s", b"k"
_NETWORK, _RELEASE, _ROSTER, _DOCUMENT_PART = b"n", b"i", b"r", b"p"
_LATEST_RELEASE, _POOLED_THRESHOLDS = b"l", b"t"
RELEASE_PREFIX = _RELEASE
LIBRARY_PREFIX = b"L"  # See `registry.library`.
_QUOTA_CHARGES, _ORIGIN, _SOURCE = b"q", b"O", b"Y"
_CHARGE_BITMAPS, _SNAPSHOT_INDEX, _INHERITED_CONTEXTS, _RELEASED_KEYS = b"B", b"X", b"C", b"K"
_ADMISSION_ORDER, _RECOVERABLE_KEYS, _SUPERSEDED_PIN = b"A", b"G", b"w"
_EQUAL_ROSTERS, _ROSTER_SIZES, _MIXED_COUNTS = b"E", b"M", b"m"
_ABORTED_KEYS, _CANCELLATION = b"F", b"x"
_UNPUBLISHED_DECISION, _AWAITED_DOCUMENT = b"J", b"j"
# Archives of released versions also have records under H, N, P, Q, U, V and u.
_ANSWERS, _CATALOGUE_DIGEST = b"a", b"D"
_POOLED_SUFFIX = b"p"
_ABORTED_MARKER = b"\x02"


class NetworkRecord(Message, frozen=True):
    """A network snapshot. Every tuple is in roster order."""

    dataset: str
    roster_id: bytes
    schema_version: int
    sites: tuple[str, ...]
    snapshots: tuple[str, ...]
    as_of: tuple[str | None, ...]
    missing_sites: tuple[str, ...] = ()  # As `Dataset.missing_sites`, when it was recorded.

    @property
    def context(self) -> tuple[int, int]:
        """What a request's canonical form depends on: the schema version and the member count."""
        return self.schema_version, len(self.sites) + len(self.missing_sites)


@dataclass(frozen=True, slots=True)
class Network:
    record: NetworkRecord
    snapshots_by_site: dict[str, str]
    encoded: bytes  # As sent to sites.


class Saved(Message, frozen=True, tag=1):
    number: int
    part_keys: tuple[bytes, ...] = ()  # The parts that precede the document's own record.


class Redirect(Message, frozen=True, tag=2):
    """Up to version 0.8.0, a drop continued a decided request under this other id."""

    release_id: bytes
    # The other fields are set if the request was canonicalized again; see `redirects`.
    source_digests: tuple[bytes, ...] = ()  # The targets answer only these sources.
    # Of every target. If set without `source_digests`, the target answers no `margin`.
    network_snapshot_id: bytes = b""
    targets_by_source: dict[bytes, bytes] = msgspec.field(default_factory=dict)  # If another.
    # Empty unless the sources differ in their targets. An empty id stands for a refusal.
    targets_by_analyst: dict[str, tuple[bytes, ...]] = msgspec.field(default_factory=dict)


class RefusedRelease(Message, frozen=True, tag=3):
    refusal: Refusal
    personal_refusals: dict[str, Refusal] = msgspec.field(default_factory=dict)  # By analyst.
    requesters: tuple[str, ...] = ()  # Of this and earlier refusals. Empty before version 0.8.0.
    dataset: str = ""  # Set together with `requesters`.
    has_lost_commit: bool = False  # Version 0.8.0 stored it. Nothing reads it.

    @property
    def is_retryable(self) -> bool:
        """Return whether any requester's refusal has left idempotency keys bound."""
        refusals = (self.refusal, *self.personal_refusals.values())
        return any(refusal.code == "unavailable" for refusal in refusals)


class Unpublished(Message, frozen=True, tag=4):
    """Decided and charged, and closed without a document; see `admission.unpublished`."""

    number: int  # Of the catalogue entry with its charges.
    dropped_sites: tuple[str, ...]  # Empty unless their drop closed it, and it was never published.
    retry_network_id: bytes | None  # Has the same snapshots at the sites that stayed.
    vote_signatures: bytes
    key_groups: tuple[int, ...]


ClosedRelease = Saved | Redirect | RefusedRelease | Unpublished


class CatalogueEntry(Message, frozen=True):
    """A saved release; or, with no `release_id`, charges that have no document."""

    release_id: bytes | None
    dataset: str
    network_snapshot_id: bytes
    definitions: tuple[bytes, ...]
    restrictions: tuple[Restriction, ...] = ()


class Answer(Message, frozen=True):
    """A saved release; see `question_index`."""

    release_id: bytes
    costs: tuple[str, ...]  # One per statistic, such as "rho=0.1".
    pooled_pricing: tuple[int, int] | None  # `PooledMechanism.pricing`, for pooled output.


class IdempotencyRecord(Message, frozen=True):
    request_digest: bytes
    network_snapshot_id: bytes
    key_group: int = 0  # Shared by the keys of one open request, whose refusal releases them all.


_decode_network = msgspec.msgpack.Decoder(NetworkRecord).decode
_decode_release = msgspec.msgpack.Decoder(ClosedRelease).decode
_decode_catalogue_entry = msgspec.msgpack.Decoder(CatalogueEntry).decode
_decode_idempotency = msgspec.msgpack.Decoder(IdempotencyRecord).decode
_decode_origin = msgspec.msgpack.Decoder(ReleaseOrigin).decode
_decode_bitmaps = msgspec.msgpack.Decoder(dict[str, bytes]).decode


def get_idempotency_id(analyst: str, key: str) -> bytes:
    return hash_fields("idempotency key", analyst.encode(), key.encode())


def get_partial_network_id(network_snapshot_id: bytes, sites: tuple[str, ...]) -> bytes:
    return hash_fields("partial", network_snapshot_id, *map(str.encode, sites))


def _get_quota_charges_key(analyst: str, dataset: str) -> bytes:
    return _QUOTA_CHARGES + hash_fields("quota charges", analyst.encode(), dataset.encode())


def _omit_empty_end(*fields: object) -> tuple[object, ...]:
    """Without its newest field, a record has the bytes that earlier versions wrote."""
    return fields if fields[-1] else fields[:-1]


def _get_snapshot_index_key(*names: str) -> bytes:
    return _SNAPSHOT_INDEX + hash_fields("snapshot index", *map(str.encode, names))


@lru_cache(maxsize=64)
def _intern_sites(sites: tuple[str, ...]) -> tuple[str, ...]:
    """The ledger's caches recognize the network snapshots of one roster by this identity."""
    return sites


def describe_record(key: bytes, value: bytes) -> object:
    """Return what replicas compare of a record, or `None` if it is only an index."""
    kind = key[:1]
    if kind == _RELEASE:
        release = _decode_release(value)
        # Versions 0.4.0 and 0.5.0 replayed a refusal of 0.3.0 with its sites in another order.
        return release.refusal.code if isinstance(release, RefusedRelease) else release
    if kind == _CATALOGUE:
        return _decode_catalogue_entry(value)
    if kind == _NETWORK:
        return _decode_network(value)
    if kind == _IDEMPOTENCY and value:
        return _decode_idempotency(value)
    return value if kind in (_DOCUMENT, _DOCUMENT_PART, _ROSTER, _CHARGES, LIBRARY_PREFIX) else None


class Archive:
    def __init__(self, records: Records) -> None:
        self.records = self._records = records
        # Only `set_schema_version` changes one. A missing id raises an uncached `KeyError`.
        self.get_roster = lru_cache(maxsize=64)(self._read_roster)
        self.get_network = lru_cache(maxsize=256)(self._read_network)
        # Every request asks for these; see `registry.returning_rosters`.
        self.list_equal_roster_ids = lru_cache(maxsize=64)(self._read_equal_roster_ids)
        self.list_earlier_site_counts = lru_cache(maxsize=64)(self._read_earlier_site_counts)

    def put_roster(self, roster: Roster) -> bytes:
        roster_id = get_roster_id(roster)
        self._records.put(_ROSTER + roster_id, encode(roster))
        return roster_id

    def find_roster(self, roster_id: bytes) -> Roster | None:
        record = self._records.get(_ROSTER + roster_id)
        return None if record is None else decode_roster(record)

    def list_network_ids(self, dataset: str, site: str, snapshot: str) -> list[bytes]:
        """Return the network snapshots in which `site` has `snapshot`. It reads all of them."""
        return [
            key.removeprefix(_NETWORK)
            for key, value in self._records.scan(_NETWORK)
            if (record := _decode_network(value)).dataset == dataset
            and (site, snapshot) in zip(record.sites, record.snapshots, strict=True)
        ]

    def _read_equal_roster_ids(self, roster_id: bytes) -> tuple[bytes, ...]:
        members_id = self._records.get(_EQUAL_ROSTERS + roster_id)
        return tuple(self._list_roster_ids(members_id)) if members_id else ()

    def add_equal_roster_id(self, members_id: bytes, roster_id: bytes) -> None:
        """`members_id` is a hash of the roster without its version."""
        roster_ids = [*self._list_roster_ids(members_id), roster_id]
        self._records.put(_EQUAL_ROSTERS + members_id, encode(roster_ids))
        self._records.put(_EQUAL_ROSTERS + roster_id, members_id)
        self.list_equal_roster_ids.cache_clear()

    def _list_roster_ids(self, members_id: bytes) -> list[bytes]:
        record = self._records.get(_EQUAL_ROSTERS + members_id)
        return msgspec.msgpack.decode(record, type=list[bytes]) if record else []

    def _read_earlier_site_counts(self, roster_id: bytes, is_active: bool) -> tuple[int, ...]:
        """Return the distinct sizes of the larger rosters that preceded this one, newest first.

        All of them preceded the active one, which after a rollback can have a lower version.
        """
        roster = self.get_roster(roster_id)
        counts = [
            count
            for version, count in self._list_roster_sizes(roster.lineage)
            if (is_active or version <= roster.version) and count > len(roster.members)
        ]
        return tuple(dict.fromkeys(counts))

    def add_roster_size(self, roster: Roster) -> None:
        """Call for each roster that has a network snapshot; see `registry.site_counts`."""
        sizes, size = self._list_roster_sizes(roster.lineage), (roster.version, len(roster.members))
        if size not in sizes:
            sizes = sorted([*sizes, size], reverse=True)
            self._records.put(_ROSTER_SIZES + roster.lineage, encode(sizes))
            self.list_earlier_site_counts.cache_clear()

    def _list_roster_sizes(self, lineage: bytes) -> list[tuple[int, int]]:
        record = self._records.get(_ROSTER_SIZES + lineage)
        return msgspec.msgpack.decode(record, type=list[tuple[int, int]]) if record else []

    def list_mixed_counts(self, dataset: str, source_digest: bytes) -> list[tuple[int, ...]]:
        """Return the body's `Admit.margin_site_counts` that have several values, newest first."""
        record = self._records.get(_MIXED_COUNTS + source_digest + dataset.encode())
        return msgspec.msgpack.decode(record, type=list[tuple[int, ...]]) if record else []

    def put_mixed_counts(
        self, dataset: str, source_digest: bytes, combinations: list[tuple[int, ...]]
    ) -> None:
        self._records.put(_MIXED_COUNTS + source_digest + dataset.encode(), encode(combinations))

    def find_network(self, network_snapshot_id: bytes) -> Network | None:
        try:
            return self.get_network(network_snapshot_id)
        except KeyError:
            return None

    def put_network(self, network_snapshot_id: bytes, record: NetworkRecord) -> None:
        if self.find_network(network_snapshot_id) is None:
            self._records.put(_NETWORK + network_snapshot_id, encode(record))

    def set_schema_version(self, network_snapshot_id: bytes, version: int) -> None:
        """Correct a network snapshot that was recorded again after a rollback."""
        record = self.get_network(network_snapshot_id).record
        record = msgspec.structs.replace(record, schema_version=version)
        self._records.put(_NETWORK + network_snapshot_id, encode(record))
        self.get_network.cache_clear()

    def put_partial_network(self, network_snapshot_id: bytes, sites: tuple[str, ...]) -> bytes:
        """Return the id of a network snapshot of `sites` alone, which only the ledger uses."""
        network = self.get_network(network_snapshot_id)
        snapshots = tuple(network.snapshots_by_site[site] for site in sites)
        partial_id = get_partial_network_id(network_snapshot_id, sites)
        # The empty dataset name keeps an analyst from pinning it.
        record = NetworkRecord("", network.record.roster_id, 0, sites, snapshots, ())
        self.put_network(partial_id, record)
        return partial_id

    def get_release(self, release_id: bytes) -> ClosedRelease | None:
        record = self._records.get(_RELEASE + release_id)
        return None if record is None else _decode_release(record)

    def find_saved_release(self, id_prefix: str) -> Saved | None:
        """`id_prefix` has enough lower-case hexadecimal digits to select only a few records."""
        key_prefix = _RELEASE + bytes.fromhex(id_prefix[: len(id_prefix) // 2 * 2])
        for key, record in self._records.scan(key_prefix):
            release = _decode_release(record)
            if isinstance(release, Saved) and key[len(_RELEASE) :].hex().startswith(id_prefix):
                return release
        return None

    def put_release(self, release_id: bytes, release: Saved | RefusedRelease | Unpublished) -> None:
        self._records.put(_RELEASE + release_id, encode(release))

    def list_refused_requesters(self, release_id: bytes) -> tuple[str, ...]:
        """A refusal's record stays while a later request for the release is open."""
        release = self.get_release(release_id)
        return release.requesters if isinstance(release, RefusedRelease) else ()

    def get_document(self, saved: Saved) -> bytes:
        """Return the document in its stored form."""
        keys = [
            *(_DOCUMENT_PART + key for key in saved.part_keys),
            _DOCUMENT + saved.number.to_bytes(8),
        ]
        return b"".join(map(self._read_record, keys))

    def put_document_part(self, key: bytes, content: bytes) -> None:
        self._records.put(_DOCUMENT_PART + key, content)

    def put_document(self, number: int, document: bytes) -> None:
        self._records.put(_DOCUMENT + number.to_bytes(8), document)

    def get_catalogue_entry(self, number: int) -> CatalogueEntry:
        """Entries are numbered from 0 to `CoordinatorState.catalogue_size` - 1."""
        return _decode_catalogue_entry(self._read_record(_CATALOGUE + number.to_bytes(8)))

    def get_origin(self, number: int, entry: CatalogueEntry, site: str) -> ReleaseOrigin:
        """Return the origin of catalogue entry `number`. Versions up to 0.5.0 recorded none."""
        key = _ORIGIN + number.to_bytes(8)
        record = self._records.get(key + site.encode()) or self._records.get(key)
        origin: ReleaseOrigin = _decode_origin(record) if record else ReleaseOrigin(b"")
        return msgspec.structs.replace(origin, release_id=entry.release_id or origin.release_id)

    def read_origin(self, number: int) -> ReleaseOrigin:
        return self.get_origin(number, self.get_catalogue_entry(number), "")

    def read_site_times(self, number: int, sites: Iterable[str]) -> dict[str, int]:
        """Return `ReleaseOrigin.time_ms` by site, where it differs from the common one."""
        prefix = _ORIGIN + number.to_bytes(8)
        return {
            site: _decode_origin(record).time_ms
            for site in sites
            if (record := self._records.get(prefix + site.encode()))
        }

    def put_origin(self, number: int, origin: ReleaseOrigin, site: str = "") -> None:
        """An origin with a `site` replaces the common one for that site."""
        self._records.put(_ORIGIN + number.to_bytes(8) + site.encode(), encode(origin))

    def get_source(self, number: int) -> bytes:
        """Return an `Admit.source` of catalogue entry `number`, or b"" if none is stored."""
        return self._records.get(_SOURCE + number.to_bytes(8)) or b""

    def put_source(self, number: int, source: bytes) -> None:
        self._records.put(_SOURCE + number.to_bytes(8), source)

    def put_catalogue_entry(self, number: int, entry: CatalogueEntry) -> None:
        self._records.put(_CATALOGUE + number.to_bytes(8), encode(_omit_empty_end(*astuple(entry))))

    def get_catalogue_digest(self, number: int) -> bytes:
        """Return a hash chain of the release ids through `number`; b"" before version 0.8.0."""
        return self._records.get(_CATALOGUE_DIGEST + number.to_bytes(8)) or b""

    def extend_catalogue_digest(self, number: int, release_id: bytes | None) -> None:
        previous = self.get_catalogue_digest(number - 1) if number else b""
        digest = hash_fields("catalogue", previous, release_id or b"")
        self._records.put(_CATALOGUE_DIGEST + number.to_bytes(8), digest)

    def list_charged_network_ids(self, dataset: str, statistic_id: bytes) -> tuple[bytes, ...]:
        """Return them oldest first. The statistic's bitmaps have all later charges."""
        if not (ids := self._records.get(_CHARGES + statistic_id + dataset.encode())):
            return ()
        starts = range(0, len(ids), ID_SIZE_BYTES)
        return tuple(ids[start : start + ID_SIZE_BYTES] for start in starts)

    def put_charged_network_ids(
        self, dataset: str, statistic_id: bytes, network_ids: tuple[bytes, ...]
    ) -> None:
        self._records.put(_CHARGES + statistic_id + dataset.encode(), b"".join(network_ids))

    def get_charge_bitmaps(self, dataset: str, statistic_id: bytes) -> dict[str, int]:
        """Return them by site; see `charges`."""
        record = self._records.get(_CHARGE_BITMAPS + statistic_id + dataset.encode())
        bitmaps = _decode_bitmaps(record) if record else {}
        return {site: int.from_bytes(bitmap) for site, bitmap in bitmaps.items()}

    def put_charge_bitmaps(
        self, dataset: str, statistic_id: bytes, bitmaps: dict[str, int]
    ) -> None:
        record = {site: item.to_bytes(item.bit_length() // 8 + 1) for site, item in bitmaps.items()}
        self._records.put(_CHARGE_BITMAPS + statistic_id + dataset.encode(), encode(record))

    def get_snapshot_index(self, dataset: str, site: str, snapshot: str) -> int | None:
        record = self._records.get(_get_snapshot_index_key(dataset, site, snapshot))
        return None if record is None else int.from_bytes(record)

    def allocate_snapshot_index(self, dataset: str, site: str, snapshot: str) -> int:
        """Return the snapshot's index, which is the site's next one unless it has one already."""
        if (index := self.get_snapshot_index(dataset, site, snapshot)) is None:
            count_key = _get_snapshot_index_key(dataset, site)
            index = int.from_bytes(self._records.get(count_key) or b"")
            self._records.put(count_key, (index + 1).to_bytes(8))
            self._records.put(_get_snapshot_index_key(dataset, site, snapshot), index.to_bytes(8))
        return index

    def list_inherited_contexts(self, identifier: bytes) -> list[tuple[int, int]]:
        """Return each `NetworkRecord.context` from which a release has kept its definitions.

        `identifier` is a release id, or a network snapshot id for all of its releases.
        """
        record = self._records.get(_INHERITED_CONTEXTS + identifier)
        return msgspec.msgpack.decode(record, type=list[tuple[int, int]]) if record else []

    def add_inherited_contexts(self, identifier: bytes, contexts: list[tuple[int, int]]) -> None:
        contexts = list(dict.fromkeys(self.list_inherited_contexts(identifier) + contexts))
        self._records.put(_INHERITED_CONTEXTS + identifier, encode(contexts))

    def clear_inherited_contexts(self, release_id: bytes) -> None:
        for identifier in (release_id, release_id + _POOLED_SUFFIX):
            if self.list_inherited_contexts(identifier):
                self._records.put(_INHERITED_CONTEXTS + identifier, b"")

    def get_superseded_pin(self, release_id: bytes) -> bytes | None:
        """Return the pin from before a drop that gave the release a later schema's snapshot."""
        return self._records.get(_SUPERSEDED_PIN + release_id)

    def list_inherited_pricings(self, identifier: bytes) -> list[tuple[int, int]]:
        """Return each site count and `max_colluding` from which a pooled release kept its costs.

        `identifier` is as in `list_inherited_contexts`.
        """
        return self.list_inherited_contexts(identifier + _POOLED_SUFFIX)

    def get_quota_charges(self, analyst: str, dataset: str) -> dict[str, int]:
        """Return the amounts by site. They are JSON, since MessagePack holds only 64 bits."""
        record = self._records.get(_get_quota_charges_key(analyst, dataset))
        return {} if record is None else msgspec.json.decode(record, type=dict[str, int])

    def put_quota_charges(self, analyst: str, dataset: str, charges: dict[str, int]) -> None:
        self._records.put(_get_quota_charges_key(analyst, dataset), msgspec.json.encode(charges))

    def get_latest_release(self, request_key: bytes) -> tuple[bytes, bytes] | None:
        """Return the release id and the network snapshot id."""
        record = self._records.get(_LATEST_RELEASE + request_key)
        return (record[:ID_SIZE_BYTES], record[ID_SIZE_BYTES:]) if record else None

    def put_latest_release(self, request_key: bytes, release_id: bytes, network_id: bytes) -> None:
        self._records.put(_LATEST_RELEASE + request_key, release_id + network_id)

    def list_answers(self, question_key: bytes) -> list[Answer]:
        record = self._records.get(_ANSWERS + question_key)
        return msgspec.msgpack.decode(record, type=list[Answer]) if record else []

    def put_answers(self, question_key: bytes, answers: list[Answer]) -> None:
        self._records.put(_ANSWERS + question_key, encode(answers))

    def list_pooled_thresholds(self, network_id: bytes) -> list[int]:
        """Return each `max_colluding` with which a pooled request was admitted, oldest first."""
        record = self._records.get(_POOLED_THRESHOLDS + network_id)
        return msgspec.msgpack.decode(record, type=list[int]) if record else []

    def add_pooled_threshold(self, network_id: bytes, max_colluding: int) -> None:
        if max_colluding not in (thresholds := self.list_pooled_thresholds(network_id)):
            self._records.put(_POOLED_THRESHOLDS + network_id, encode([*thresholds, max_colluding]))

    def get_admission_order(self, release_id: bytes) -> int:
        """Return 0 for a pooled release from when its network snapshot had only one threshold."""
        return int.from_bytes(self._records.get(_ADMISSION_ORDER + release_id) or b"")

    def put_admission_order(self, release_id: bytes, order: int) -> None:
        self._records.put(_ADMISSION_ORDER + release_id, order.to_bytes(8))

    def get_idempotency(self, idempotency_id: bytes) -> IdempotencyRecord | None:
        if not (encoded := self._records.get(_IDEMPOTENCY + idempotency_id)):
            return None
        record: IdempotencyRecord = _decode_idempotency(encoded)
        is_released = self._records.get(_RELEASED_KEYS + record.key_group.to_bytes(8)) == b""
        return None if is_released else record

    def put_idempotency(self, idempotency_id: bytes, record: IdempotencyRecord | None) -> None:
        encoded = b"" if record is None else encode(_omit_empty_end(*astuple(record)))
        self._records.put(_IDEMPOTENCY + idempotency_id, encoded)

    def release_key_group(self, key_group: int) -> None:
        self._records.put(_RELEASED_KEYS + key_group.to_bytes(8), b"")

    def abort_key_group(self, key_group: int) -> None:
        """Its keys keep their network snapshot, and a retry binds each to a new group."""
        self._records.put(_RELEASED_KEYS + key_group.to_bytes(8), _ABORTED_MARKER)

    def is_key_group_aborted(self, key_group: int) -> bool:
        return self._records.get(_RELEASED_KEYS + key_group.to_bytes(8)) == _ABORTED_MARKER

    def list_aborted_key_groups(self, release_id: bytes) -> list[tuple[int, str]]:
        """Return each with its analyst, who is empty if the group is shared."""
        record = self._records.get(_ABORTED_KEYS + release_id)
        return msgspec.msgpack.decode(record, type=list[tuple[int, str]]) if record else []

    def put_aborted_key_groups(self, release_id: bytes, groups: list[tuple[int, str]]) -> None:
        self._records.put(_ABORTED_KEYS + release_id, encode(groups))

    def has_cancellation(self, cancellation_id: bytes) -> bool:
        return self._records.get(_CANCELLATION + cancellation_id) is not None

    def put_cancellation(self, cancellation: Cancellation) -> None:
        self._records.put(_CANCELLATION + cancellation.cancellation_id, b"")

    def add_recoverable_key_groups(self, release_id: bytes, key_groups: list[int]) -> None:
        """Record released `key_groups` for `rebind_key_groups`."""
        encoded = self._records.get(key := _RECOVERABLE_KEYS + release_id) or b""
        self._records.put(key, encoded + b"".join(item.to_bytes(8) for item in key_groups))

    def rebind_key_groups(self, release_id: bytes) -> None:
        """Undo `release_key_group`. A key that was used again since then has another group."""
        encoded = self._records.get(_RECOVERABLE_KEYS + release_id) or b""
        for start in range(0, len(encoded), 8):
            self._records.put(_RELEASED_KEYS + encoded[start : start + 8], b"\x01")

    def find_unpublished_decision(self, attempt: int, release_id: bytes) -> int | None:
        """Return the number of the catalogue entry, if the attempt was closed as unpublished."""
        record = self._records.get(_UNPUBLISHED_DECISION + attempt.to_bytes(8) + release_id)
        return None if record is None else int.from_bytes(record)

    def put_unpublished_decision(self, attempt: int, release_id: bytes, number: int) -> None:
        key = _UNPUBLISHED_DECISION + attempt.to_bytes(8) + release_id
        self._records.put(key, number.to_bytes(8))

    def put_awaited_document(self, roster_id: bytes, number: int, release_id: bytes) -> None:
        """An empty `release_id` removes catalogue entry `number` from the roster's index."""
        self._records.put(_AWAITED_DOCUMENT + roster_id + number.to_bytes(8), release_id)

    def find_awaited_number(self, roster_id: bytes, start: int) -> int | None:
        """Return the first number from `start` on. A lookup costs far less than a scan."""
        if self._records.get(_AWAITED_DOCUMENT + roster_id + start.to_bytes(8)):
            return start
        return next((number for number, _ in self.scan_awaited_documents(roster_id, start)), None)

    def scan_awaited_documents(self, roster_id: bytes, start: int) -> Iterator[tuple[int, bytes]]:
        """Yield each catalogue number from `start` on, with its release id."""
        for key, release_id in self._records.scan(_AWAITED_DOCUMENT + roster_id, start.to_bytes(8)):
            if release_id:
                yield int.from_bytes(key[-8:]), release_id

    def _read_record(self, key: bytes) -> bytes:
        record = self._records.get(key)
        if record is None:
            raise KeyError(key)
        return record

    def _read_roster(self, roster_id: bytes) -> Roster:
        return decode_roster(self._read_record(_ROSTER + roster_id))

    def _read_network(self, network_snapshot_id: bytes) -> Network:
        record: NetworkRecord = _decode_network(self._read_record(_NETWORK + network_snapshot_id))
        return Network(
            msgspec.structs.replace(record, sites=_intern_sites(record.sites)),
            dict(zip(record.sites, record.snapshots, strict=True)),
            encode(NetworkSnapshot(record.roster_id, record.snapshots)),
        )
