"""Follows the redirects that superseded requests leave.

Requests that shared a release can get different ones when they are resolved again. A redirect then
has a target for each source, and for each analyst whose sources all have the same target.
"""

from stickystats.coordinator.state.archive import Archive, Redirect
from stickystats.coordinator.state.model import UNSTORED_SOURCE, Refused, Request
from stickystats.protocol.messages import Refusal

UNRESOLVABLE_REFUSAL = Refusal(
    "snapshot_retired",
    "the roster changed, and the request can have another canonical form on the current snapshot; "
    "send it again for that snapshot",
)
SPLIT_RELEASE_REFUSAL = Refusal(
    "release_split",
    "the requests that shared this release can have different releases since a roster change; "
    "send the request again, with its Idempotency-Key if it had one, to get its own",
)


class UnknownSource(Refused):
    """`redirect` leads only to definitions that were derived from other sources."""

    def __init__(self, redirect: Redirect) -> None:
        super().__init__(UNRESOLVABLE_REFUSAL.code, UNRESOLVABLE_REFUSAL.detail)
        self.redirect = redirect


def create_redirect(old: Request, targets_by_source: dict[bytes, bytes]) -> Redirect:
    """`targets_by_source` has the new release id for the digest of each source that has one."""
    first_id = next(iter(targets_by_source.values()))
    targets_by_analyst: dict[str, list[bytes]] = {}
    if any(targets_by_source.get(digest) != first_id for digest in old.list_source_digests()):
        for digest in old.list_source_digests():
            target = targets_by_source.get(digest, b"")
            for analyst in old.get_senders(digest).analysts:
                targets_by_analyst.setdefault(analyst, []).append(target)
    if UNSTORED_SOURCE in old.senders:  # Only their bodies can select a target.
        targets_by_analyst |= {name: [] for name in old.senders[UNSTORED_SOURCE].analysts}
    return Redirect(
        first_id,
        tuple(targets_by_source),
        old.target_network_id,
        {digest: target for digest, target in targets_by_source.items() if target != first_id},
        {name: tuple(dict.fromkeys(targets)) for name, targets in targets_by_analyst.items()},
    )


def follow_source(
    archive: Archive, release_id: bytes, source_digest: bytes, has_margin: bool = False
) -> bytes:
    """Return the id that answers a request. Raises `UnknownSource`."""
    while isinstance(redirect := archive.get_release(release_id), Redirect):
        if redirect.source_digests and source_digest not in redirect.source_digests:
            raise UnknownSource(redirect)
        if has_margin and redirect.network_snapshot_id and not redirect.source_digests:
            raise UnknownSource(redirect)
        release_id = redirect.targets_by_source.get(source_digest, redirect.release_id)
    return release_id


def follow_analyst(archive: Archive, release_id: bytes, analyst: str) -> bytes:
    """Return the id that answers a poll of `release_id`. Raises `Refused`."""
    while isinstance(redirect := archive.get_release(release_id), Redirect):
        release_id = redirect.release_id
        if analyst in redirect.targets_by_analyst or redirect.targets_by_source:
            if len(targets := redirect.targets_by_analyst.get(analyst, ())) != 1:
                raise Refused(SPLIT_RELEASE_REFUSAL.code, SPLIT_RELEASE_REFUSAL.detail)
            if not (release_id := targets[0]):
                raise UnknownSource(redirect)
    return release_id
