"""The request bodies, or *sources*, that version 0.6.0 stored to canonicalize them after a drop.

`LegacyFields.sources` has each source with its first sender, and `senders` is by source digest.
"""

from stickystats.migrations.coordinator.archive import Redirect
from stickystats.migrations.coordinator.model import Request, get_source_digest
from stickystats.migrations.coordinator.request_parts import Senders

MAX_SOURCES = 16  # Per request.
UNSTORED_SOURCE = b""  # Stands for the digest of each source beyond a limit.


def merge_requests(request: Request, other: Request) -> None:
    request.merge_requesters(other)
    if not request.legacy.sources or not list_source_digests(other):
        request.legacy.sources, request.legacy.senders = {}, {}
        return
    senders = {digest: get_senders(request, digest) for digest in list_source_digests(request)}
    for digest in list_source_digests(other):
        senders[digest] = senders.get(digest, Senders()) | get_senders(other, digest)
    request.legacy.sources = request.legacy.sources | other.legacy.sources | request.legacy.sources
    request.legacy.senders = senders


def list_source_digests(request: Request) -> list[bytes]:
    return list(request.legacy.senders or map(get_source_digest, request.legacy.sources))


def get_senders(request: Request, source_digest: bytes) -> Senders:
    """Without a record of them, every requester counts as a sender."""
    if source_digest in request.legacy.senders:
        return request.legacy.senders[source_digest]
    return Senders(
        tuple(item.analyst for item in request.requesters), tuple(request.delivery.key_groups)
    )


def select_sources(request: Request, digests: tuple[bytes, ...]) -> Request:
    """Return a copy that answers only the senders of the sources with `digests`."""
    senders = {digest: get_senders(request, digest) for digest in digests}
    analysts = {name for item in senders.values() for name in item.analysts}
    part = request.copy(
        requesters=[item for item in request.requesters if item.analyst in analysts]
    )
    part.delivery.key_groups = [group for item in senders.values() for group in item.key_groups]
    part.legacy.sources = {
        source: analyst
        for source, analyst in request.legacy.sources.items()
        if get_source_digest(source) in digests
    }
    part.legacy.senders = senders
    return part


def create_redirect(old: Request, targets_by_source: dict[bytes, bytes]) -> Redirect:
    """`targets_by_source` has the new release id for the digest of each source that has one."""
    first_id = next(iter(targets_by_source.values()))
    targets_by_analyst: dict[str, list[bytes]] = {}
    if any(targets_by_source.get(digest) != first_id for digest in list_source_digests(old)):
        for digest in list_source_digests(old):
            target = targets_by_source.get(digest, b"")
            for analyst in get_senders(old, digest).analysts:
                targets_by_analyst.setdefault(analyst, []).append(target)
    if UNSTORED_SOURCE in old.legacy.senders:  # Only their bodies can select a target.
        targets_by_analyst |= {name: [] for name in old.legacy.senders[UNSTORED_SOURCE].analysts}
    return Redirect(
        first_id,
        tuple(targets_by_source),
        old.legacy.target_network_id,
        {digest: target for digest, target in targets_by_source.items() if target != first_id},
        {name: tuple(dict.fromkeys(targets)) for name, targets in targets_by_analyst.items()},
    )
