"""A release request in a JSON file."""

from typing import Any, Literal

import msgspec

from stickystats.client.client import Client
from stickystats.client.cohorts import EventOptions, resolve_saved_names
from stickystats.client.errors import InvalidRequest
from stickystats.client.release import Release


class RequestFile(msgspec.Struct, forbid_unknown_fields=True):
    dataset: str
    statistics: list[dict[str, object]]
    snapshot: str | None = None
    purpose: str | None = None
    output: Literal["sites", "pooled"] | None = None
    code_sets: dict[str, Any] | None = None
    define: dict[str, str] | None = None
    saved_cohort: str | None = None

    @property
    def event_options(self) -> EventOptions:
        return EventOptions(
            code_sets=self.code_sets, define=self.define, saved_cohort=self.saved_cohort
        )


def is_request(content: bytes) -> bool:
    """Distinguish a request from a release document."""
    try:
        fields = msgspec.json.decode(content.decode("utf-8-sig"), type=dict[str, msgspec.Raw])
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False
    return "statistics" in fields and "format" not in fields


def decode_request_file(content: bytes) -> RequestFile:
    try:
        # Decimals stay text, so that no float touches a cost.
        return msgspec.json.Decoder(RequestFile, float_hook=str).decode(content.decode("utf-8-sig"))
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidRequest(f"the request file is invalid: {error}") from None


def fetch_saved_release(client: Client, request: RequestFile) -> Release:
    """Return the release of `request`, with the request's names. It never charges."""
    arguments = (request.dataset, request.statistics)
    # Names are resolved once, so that the release is the one that the estimate found saved.
    events = resolve_saved_names(
        request.dataset, request.event_options, client.cohorts.get, client.code_sets.get
    )
    estimate = client.estimate(
        *arguments, snapshot=request.snapshot, output=request.output, **events
    )
    if not estimate.saved:
        advice = "run `stickystats release` with it first"
        if estimate.earlier:
            advice += f', or add "snapshot": "{estimate.earlier.snapshot}" for the earlier answer'
        raise InvalidRequest(f"the request has no saved release on this snapshot; {advice}")
    return client.release(*arguments, snapshot=estimate.snapshot, output=request.output, **events)
