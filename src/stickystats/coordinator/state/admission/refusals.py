"""Ends an open request with a refusal, and selects what each reader of its id may learn.

A refusal for a block, a missing purpose or a quota is *personal*: it concerns one requester, and
says nothing about another analyst's equal request. Each requester reads the outcome of their own
latest request, which another analyst's later refusal does not replace.
"""

from msgspec.structs import replace

from stickystats.coordinator.state.admission.open_requests import OpenRequests
from stickystats.coordinator.state.admission.saved_release_lookup import add_earlier_release
from stickystats.coordinator.state.archive import Archive, ClosedRelease, RefusedRelease
from stickystats.coordinator.state.model import Refused, Request
from stickystats.protocol.messages import Refusal
from stickystats.protocol.policy import is_requester_refusal

PERSONAL_DETAIL = (
    "the request was refused for a reason that concerns only the analyst who sent it; "
    "send it to get your own answer"
)


class QuotaExceeded(Refused):
    """No requester's quota can ever cover the request."""

    def __init__(self, details: dict[str, str]) -> None:
        """`details` are by analyst."""
        super().__init__("quota_exceeded", next(iter(details.values())))
        self.refusals = {name: Refusal("quota_exceeded", text) for name, text in details.items()}


def refuse_request(
    archive: Archive,
    queue: OpenRequests,
    request: Request,
    refusal: Refusal,
) -> None:
    """`refusal` is for every reader who has none in `collect_personal_refusals`."""
    refusal = add_earlier_release(archive, request, refusal)
    names = [*archive.list_refused_requesters(request.release_id), *_list_requester_names(request)]
    dataset = request.dataset
    personal_refusals = collect_personal_refusals(archive, request)
    release = RefusedRelease(refusal, personal_refusals, tuple(dict.fromkeys(names)), dataset)
    archive.put_release(request.release_id, release)
    archive.clear_inherited_contexts(request.release_id)
    if refusal.code == "unavailable":
        for key_group in request.delivery.key_groups:
            archive.abort_key_group(key_group)
        if request.delivery.key_groups:  # For a later cancellation.
            analysts = {item: name for name, item in request.delivery.key_groups_by_analyst.items()}
            groups = archive.list_aborted_key_groups(request.release_id)
            groups += [(item, analysts.get(item, "")) for item in request.delivery.key_groups]
            archive.put_aborted_key_groups(request.release_id, groups)
    else:
        for key_group in request.delivery.key_groups:
            archive.release_key_group(key_group)
    for key_group, name in archive.list_aborted_key_groups(request.release_id):
        if name and select_refusal(release, name, False).code != "unavailable":
            archive.release_key_group(key_group)
    queue.remove_request(request)


def collect_personal_refusals(archive: Archive, request: Request) -> dict[str, Refusal]:
    """Return those of `request`, after the refusals of analysts who only sent earlier requests."""
    earlier, refusals = archive.get_release(request.release_id), {}
    if isinstance(earlier, RefusedRelease):
        requester_names = set(_list_requester_names(request))
        names = [name for name in earlier.requesters if name not in requester_names]
        refusals = {name: select_refusal(earlier, name, False) for name in names}
    return refusals | request.delivery.personal_refusals


def _list_requester_names(request: Request) -> list[str]:
    return [*request.delivery.personal_refusals, *(item.analyst for item in request.requesters)]


def redact_refusal(refusal: Refusal) -> Refusal:
    """A combined refusal can have the code of another site's cause, which the text omits."""
    code = refusal.code if refusal.code == "quota_exceeded" else "site_policy"
    return replace(refusal, code=code, detail=PERSONAL_DETAIL, sites=())


def find_missed_refusal(archive: Archive, request: Request, analyst: str) -> Refusal | None:
    """Return what ended the earlier request of `analyst` for the same release as `request`."""
    release = archive.get_release(request.release_id)
    earlier = (
        select_refusal(release, analyst, False) if isinstance(release, RefusedRelease) else None
    )
    return request.delivery.personal_refusals.get(analyst, earlier)


def find_own_refusal(
    archive: Archive, release: Request | ClosedRelease | None, analyst: str
) -> Refusal | None:
    """Return what ended the latest request of `analyst`, also while another analyst's is open."""
    if isinstance(release, RefusedRelease):
        return select_refusal(release, analyst, False)
    if isinstance(release, Request) and all(
        item.analyst != analyst for item in release.active_requesters
    ):
        return find_missed_refusal(archive, release, analyst)
    return None


def select_refusal(release: RefusedRelease, analyst: str, is_administrator: bool) -> Refusal:
    refusal, personal = release.refusal, release.personal_refusals
    if analyst in personal:
        return replace(personal[analyst], earlier=refusal.earlier)
    if is_administrator and personal and refusal.detail == PERSONAL_DETAIL:
        return replace(next(reversed(personal.values())), earlier=refusal.earlier)
    # Versions up to 0.5.0 stored a personal refusal for every reader.
    is_personal = refusal.code == "quota_exceeded" or is_requester_refusal(refusal)
    return redact_refusal(refusal) if is_personal and not is_administrator else refusal
