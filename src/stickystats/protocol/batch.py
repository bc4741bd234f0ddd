"""Turns the sites' sealed replies to one commit into the documents of its releases."""

import msgspec
from msgspec.structs import replace

from stickystats.protocol.document import AssemblyJob
from stickystats.protocol.seal import open_replies


class BatchJob(msgspec.Struct, frozen=True):
    call_id: bytes
    releases: list[AssemblyJob]  # Of one roster, in the order of the commit, without their values.
    replies: list[bytes]  # In roster order.
    combined_shares: bytes = b""  # As for `open_replies`.
    batch_release_ids: tuple[bytes, ...] = ()  # Set if `releases` may be only some of the batch.


def open_batch(job: BatchJob) -> list[AssemblyJob]:
    """Return the releases with their values, for `assemble_document`. Raises `InvalidReply`."""
    release_ids = job.batch_release_ids or [release.release_id for release in job.releases]
    opened = open_replies(
        job.releases[0].roster, release_ids, job.replies, job.combined_shares, len(job.releases)
    )
    return [
        replace(release, signed_values=signed_values)
        for release, signed_values in zip(job.releases, opened, strict=True)
    ]
