"""The client's exceptions: one class per problem `code` of the HTTP API."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from importlib import import_module
from typing import Any

import msgspec

from stickystats.client.resources import EarlierRelease


class ClientError(Exception):
    """The base class of every exception that the client raises."""


class ConfigurationError(ClientError):
    """The client configuration is missing or invalid, or a server certificate is untrusted."""


class UnsupportedFormat(ClientError):
    """A response is not in a format that this version reads."""


@contextmanager
def convert_document_errors() -> Iterator[None]:
    """Raise UnsupportedFormat for an error in decoding a part of a release document."""
    try:
        yield
    except (msgspec.DecodeError, ValueError) as error:
        raise UnsupportedFormat(f"not a release document: {error}") from None


class VerificationFailed(ClientError):
    """A document was altered, or is not signed by the sites of the given roster."""


class MissingDependency(ClientError, ImportError):
    """A package of the optional extra `analysis` is not installed."""


def describe_delays(sites: Sequence[str], reasons: Mapping[str, str]) -> str:
    names = dict.fromkeys((*sites, *reasons))
    return ", ".join(f"{name} ({reasons[name]})" if name in reasons else name for name in names)


class ReleasePending(ClientError):
    """The timeout expired. The request is durable; `get_release(release_id)` resumes the wait."""

    def __init__(
        self, release_id: str, waiting_for: Sequence[str], reasons: Mapping[str, str] = {}
    ) -> None:
        super().__init__(release_id, tuple(waiting_for))
        self.release_id = release_id
        self.waiting_for = tuple(waiting_for)
        self.reasons = dict(reasons)

    def __str__(self) -> str:
        sites = describe_delays(self.waiting_for, self.reasons)
        sites = sites and f", waiting for {sites}"
        return f"release {self.release_id} is pending{sites}; it finishes without the client"


class ApiError(ClientError):
    """An error response. `sites` names the sites that refused, if any did."""

    code = "error"
    earlier: EarlierRelease | None = None  # Of a refusal, if the request has a saved answer.
    is_charged = False  # The release was decided, so it has cost quota, but has no document.
    release_id: str | None = None  # Of an accepted release whose poll failed, or a charged one.

    def __init__(self, detail: str, status: int = 0, sites: Sequence[str] = ()) -> None:
        super().__init__(detail)
        self.detail = detail
        self.status = status
        self.sites = tuple(sites)


class InvalidRequest(ApiError):
    code = "invalid_request"


class Unauthenticated(ApiError):
    code = "unauthenticated"


class Forbidden(ApiError):
    code = "forbidden"


class NotFound(ApiError):
    code = "not_found"


class TooLarge(ApiError):
    code = "too_large"


class RateLimited(ApiError):
    code = "rate_limited"


class Unavailable(ApiError):
    code = "unavailable"


class AlreadyDecided(ApiError):
    """The release cannot be cancelled: it is charged, and is or will be published."""

    code = "already_decided"


class Refused(ApiError):
    """Nothing was charged, unless `is_charged`. The request succeeds once the cause is gone."""


class BudgetExceeded(Refused):
    code = "budget_exceeded"


class QuotaExceeded(Refused):
    code = "quota_exceeded"


class DataDrift(Refused):
    code = "data_drift"


class SnapshotRetired(Refused):
    code = "snapshot_retired"


class SitePolicy(Refused):
    code = "site_policy"


class RosterChanged(Refused):
    """`sites` left the roster. Sending the request again gets an answer without them."""

    code = "roster_changed"
    # With `is_charged`: a body for `Client.release` that reuses the remaining sites' draws.
    request: dict[str, Any] | None = None


class RolledBack(Refused):
    """The coordinator lost its latest log entries, and aborted the release. Request it again."""

    code = "rolled_back"


class Cancelled(Refused):
    code = "cancelled"


class IdempotencyConflict(Refused):
    code = "idempotency_conflict"


_ERROR_CLASSES = {
    error_class.code: error_class
    for error_class in (*ApiError.__subclasses__(), *Refused.__subclasses__())
    if error_class is not Refused
}


class _Problem(msgspec.Struct):
    code: str
    detail: str
    sites: tuple[str, ...] = ()
    earlier: EarlierRelease | None = None
    id: str | None = None
    is_charged: bool = False
    request: dict[str, Any] | None = None


def import_optional(module_name: str) -> Any:
    """Import a module of the extra `analysis`, or raise `MissingDependency`."""
    try:
        return import_module(module_name)
    except ModuleNotFoundError as error:
        raise MissingDependency(
            f"{error}; data frames and plots need: pip install 'stickystats[analysis]'"
        ) from error


def decode_problem(status: int, body: bytes) -> ApiError:
    """Return the exception for an error response, which may come from a reverse proxy."""
    try:
        problem = msgspec.json.decode(body, type=_Problem)
    except msgspec.DecodeError:
        return ApiError(f"HTTP {status} without a problem document: {body[:200]!r}", status)
    error_class = _ERROR_CLASSES.get(problem.code, Refused if status == 409 else ApiError)
    error = error_class(problem.detail, status, problem.sites)
    error.code, error.earlier, error.is_charged = problem.code, problem.earlier, problem.is_charged
    error.release_id = problem.id
    if isinstance(error, RosterChanged):
        error.request = problem.request
    return error
