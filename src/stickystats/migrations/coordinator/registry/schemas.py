"""A dataset's schema versions, and their relation to those that the sites have approved.

Each side numbers its own versions, and after a rollback here the numbers differ. So a site's schema
is identified by its digest, which maps to the first version here that has all of its values. Under
any earlier version, a negated condition would omit some of the site's rows.

`Dataset.schema_aliases` has that version for a schema which is not itself a version here. A version
is withdrawn if no steward had approved it when a recovered version replaced it.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from hashlib import sha256

from msgspec.structs import replace

from stickystats.migrations.coordinator.model import CoordinatorState, Dataset, describe_sites
from stickystats.migrations.protocol.messages import DatasetView
from stickystats.protocol.schema_transfer import (
    MAX_SCHEMA_BYTES,
    MAX_TOTAL_SCHEMA_BYTES,
    find_schema,
    get_schema_digest,
)
from stickystats.query.schema.model import (
    InvalidSchema,
    Schema,
    decode_cached_schema,
    decode_schema,
    encode_schema,
    is_schema_subset,
)

SORT_RANK_PROTOCOL_VERSION = 8


def get_schema_versions(dataset: Dataset) -> dict[bytes, int]:
    """Return the version for each known digest."""
    versions: dict[bytes, int] = {}
    for version, schema in enumerate(dataset.schemas, 1):
        if version not in dataset.withdrawn_schema_versions:
            versions.setdefault(get_schema_digest(schema), version)
    return dataset.schema_aliases | versions


def find_schema_version(dataset: Dataset, digest: bytes, start_version: int) -> int | None:
    """Prefer one from `start_version` on, since a return to a vocabulary repeats a digest."""
    for version in _list_live_versions(dataset):
        if version >= start_version and get_schema_digest(dataset.schemas[version - 1]) == digest:
            return version
    return get_schema_versions(dataset).get(digest)


def find_snapshot_version(dataset: Dataset, view: DatasetView, snapshot: str) -> int | None:
    """Return the version here for a site's snapshot, or `None` if its schema is unknown."""
    number = view.snapshots[snapshot].schema_version
    if not view.schema_digests:  # The site compares the digests itself, before it votes.
        return number if number <= len(dataset.schemas) else None
    if not 1 <= number <= len(view.schema_digests):
        return None
    digest = view.schema_digests[number - 1]
    if (
        number <= len(dataset.schemas)
        and get_schema_digest(dataset.schemas[number - 1]) == digest
        and number not in dataset.withdrawn_schema_versions
    ):
        return number
    return get_schema_versions(dataset).get(digest)


def get_kept_version(dataset: Dataset, views: Iterable[DatasetView | None]) -> int:
    """Return the last version up to `min_schema_version` whose vocabulary all `views` approve.

    A site refuses the code sets that another vocabulary expands differently.
    """
    if dataset.min_schema_version == 1:
        return 1
    approvals = {list_approved_digests(dataset, view) for view in views if view}
    for version in range(dataset.min_schema_version, 1, -1):
        if version not in dataset.withdrawn_schema_versions and all(
            _has_vocabulary(dataset, digests, dataset.schemas[version - 1]) for digests in approvals
        ):
            return version
    return 1


def _has_vocabulary(dataset: Dataset, digests: Sequence[bytes], schema: bytes) -> bool:
    """Return whether one of the schemas with `digests` pins the vocabulary of `schema`, if any."""
    if get_schema_digest(schema) in digests:
        return True
    vocabulary = decode_cached_schema(schema).vocabulary
    approved = filter(None, (find_schema_content(dataset, item) for item in reversed(digests)))
    return not vocabulary or any(
        decode_cached_schema(it).vocabulary == vocabulary for it in approved
    )


def find_schema_content(dataset: Dataset, digest: bytes) -> bytes | None:
    return find_schema((*dataset.schemas, *dataset.aliased_schemas), digest)


def list_offered_digests(dataset: Dataset) -> tuple[bytes, ...]:
    """Return the newest versions that fit one entry of a site's log, oldest first."""
    digests: list[bytes] = []
    size_bytes = 0
    for version in reversed(_list_live_versions(dataset)):
        size_bytes += len(schema := dataset.schemas[version - 1])
        if digests and size_bytes > MAX_SCHEMA_BYTES:
            break
        digests.append(get_schema_digest(schema))
    return tuple(reversed(digests))


def check_schema_size(state: CoordinatorState, schema: bytes) -> None:
    if state.rules_version < 1:
        return
    if len(schema) > MAX_SCHEMA_BYTES:
        raise ValueError(f"the schema has {len(schema):,} bytes; the limit is {MAX_SCHEMA_BYTES:,}")
    total_bytes = len(schema) + sum(
        len(other)
        for dataset in state.datasets.values()
        for other in (*dataset.schemas, *dataset.aliased_schemas)
    )
    if total_bytes > MAX_TOTAL_SCHEMA_BYTES:
        raise ValueError(
            f"the schema versions of all datasets would have {total_bytes:,} bytes; "
            f"the limit is {MAX_TOTAL_SCHEMA_BYTES:,}"
        )


def check_rank_support(state: CoordinatorState, schema: bytes, sites: Sequence[str]) -> None:
    versions = state.protocol_versions
    old_sites = [site for site in sites if versions.get(site, 0) < SORT_RANK_PROTOCOL_VERSION]
    if old_sites and has_sort_ranks(schema):
        raise ValueError(
            f"{describe_sites(old_sites)} must upgrade to version 0.8.0 and connect, before it can "
            "approve an added event column whose name sorts before an existing one"
        )


def check_legacy_patterns(state: CoordinatorState, old: Schema, new: Schema) -> None:
    """Versions up to 0.3.0, whose logs have no incarnation, refused every change of a pattern."""
    if state.incarnation_term or state.rules_version:
        return
    for column in old.columns:
        if column.pattern != new.get_column(column.name).pattern:
            raise InvalidSchema(f"column {column.name!r}: pattern cannot change")


def recover_schema(state: CoordinatorState, name: str, encoded: bytes, may_append: bool) -> None:
    """Make a site's schema known, or raise `ValueError` before any change."""
    dataset, digest = state.datasets[name], sha256(encoded).digest()
    if digest in get_schema_versions(dataset):
        return
    check_schema_size(state, encoded)
    schema, live_versions = decode_schema(encoded), _list_live_versions(dataset)

    def decode_version(version: int) -> Schema:
        return decode_schema(dataset.schemas[version - 1])

    index = bisect_left(
        live_versions, True, key=lambda n: is_schema_subset(schema, decode_version(n))
    )
    is_latest_included = is_schema_subset(decode_version(live_versions[-1]), schema)
    if index < len(live_versions) and not (may_append and is_latest_included):
        dataset.schema_aliases[digest] = live_versions[index]
        dataset.aliased_schemas.append(encoded)
        return
    approved_version = _get_approved_version(state, name)
    if not may_append or not is_schema_subset(decode_version(approved_version), schema):
        raise ValueError(
            f"no schema version of {name!r} has every column and value that the site has approved; "
            "the operator must add them with `network extend-schema`"
        )
    if not is_latest_included:
        dataset.withdrawn_schema_versions += [n for n in live_versions if n > approved_version]
    vocabulary = decode_version(live_versions[-1]).vocabulary
    dataset.schemas.append(encoded)
    if state.rules_version >= 3 and dataset.is_open and vocabulary not in (None, schema.vocabulary):
        # The operator can have pinned it since the repair, so it must stay the latest.
        dataset.schemas.append(encode_schema(replace(schema, vocabulary=vocabulary)))


def append_version(state: CoordinatorState, name: str, encoded: bytes, version: int) -> None:
    """Restore a lost `version`, which can equal an earlier one, unless that number is in use."""
    dataset = state.datasets[name]
    if version != len(dataset.schemas) + 1:
        return
    check_schema_size(state, encoded)
    if is_schema_subset(decode_schema(dataset.schemas[-1]), decode_schema(encoded)):
        dataset.schemas.append(encoded)


def list_approved_digests(dataset: Dataset, view: DatasetView) -> tuple[bytes, ...]:
    numbered_schemas = dataset.schemas[: view.schema_count]
    return view.schema_digests or tuple(map(get_schema_digest, numbered_schemas))


def _get_approved_version(state: CoordinatorState, name: str) -> int:
    """Return the highest version that any steward has approved."""
    versions = get_schema_versions(dataset := state.datasets[name])
    return max(
        (
            versions.get(item, 1)
            for site in state.sites.values()
            if name in site.datasets
            for item in list_approved_digests(dataset, site.datasets[name])
        ),
        default=1,
    )


def _list_live_versions(dataset: Dataset) -> list[int]:
    """Each of these versions has every column and value of those before it."""
    versions = range(1, len(dataset.schemas) + 1)
    return [version for version in versions if version not in dataset.withdrawn_schema_versions]


def has_sort_ranks(encoded: bytes) -> bool:
    """Version 0.7.0 cannot decode such a schema."""
    return any(column.sort_rank for column in decode_schema(encoded).list_all_columns())
