"""Follows the redirects that drops left, up to version 0.8.0.

Version 0.6.0 could give the requests that shared a release different successors. Such a redirect
has a target for each source digest, and for each analyst whose sources all have the same target.
"""

from stickystats.coordinator.state.archive import Archive, Redirect
from stickystats.coordinator.state.model import Refused

NO_TARGET_DETAIL = (
    "the roster changed, and no release under the new roster is known to answer this request; "
    "send it again for the current snapshot, with a new Idempotency-Key if it had one"
)


class MissingTarget(Refused):
    """`redirect` leads only to definitions that were derived from other requests."""

    def __init__(self, redirect: Redirect) -> None:
        super().__init__("roster_changed", NO_TARGET_DETAIL)
        self.redirect = redirect


def follow_source(
    archive: Archive, release_id: bytes, source_digest: bytes, has_margin: bool = False
) -> bytes:
    """Return the id that answers a request. Raises `MissingTarget`."""
    while isinstance(redirect := archive.get_release(release_id), Redirect):
        if redirect.source_digests and source_digest not in redirect.source_digests:
            raise MissingTarget(redirect)
        if has_margin and redirect.network_snapshot_id and not redirect.source_digests:
            raise MissingTarget(redirect)
        release_id = redirect.targets_by_source.get(source_digest, redirect.release_id)
    return release_id


def follow_analyst(archive: Archive, release_id: bytes, analyst: str) -> bytes:
    """Return the id that answers a poll of `release_id`. Raises `Refused`."""
    while isinstance(redirect := archive.get_release(release_id), Redirect):
        release_id = redirect.release_id
        if analyst in redirect.targets_by_analyst or redirect.targets_by_source:
            if len(targets := redirect.targets_by_analyst.get(analyst, ())) != 1:
                raise MissingTarget(redirect)
            if not (release_id := targets[0]):
                raise MissingTarget(redirect)
    return release_id
