"""The bodies that report an error, or that a call has no result yet."""

from collections.abc import Sequence
from typing import Any, Literal, NotRequired, TypedDict

from stickystats.coordinator.api.bodies.fields import (
    Id,
)


class EarlierRelease(TypedDict):
    """The saved, free answer on an earlier snapshot."""

    id: Id
    snapshot: Id


class Problem(TypedDict):
    type: str
    title: str
    status: int
    code: str
    detail: str
    sites: NotRequired[Sequence[str]]
    earlier: NotRequired[EarlierRelease]
    is_charged: NotRequired[bool]
    id: NotRequired[Id]
    request: NotRequired[dict[str, Any]]


class OpenRelease(TypedDict):
    id: Id
    status: Literal["pending", "superseded"]
    waiting_for: list[str]
    reasons: NotRequired[dict[str, str]]


class Status(TypedDict):
    status: str
