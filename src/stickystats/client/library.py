"""Named cohorts and code sets: `client.cohorts` and `client.code_sets`. Every call is free."""

from collections.abc import Callable, Mapping
from typing import Any, ClassVar, Generic, Protocol, TypeVar
from urllib.parse import urlencode

from stickystats.client.cohorts import CohortSource, read_design
from stickystats.client.errors import InvalidRequest
from stickystats.protocol.library import (
    COLLECTIONS,
    ItemKind,
    ItemPage,
    ItemVersion,
    NamedCodeSet,
    NamedCohort,
    parse_reference,
)
from stickystats.query import errors

T = TypeVar("T")
Item = TypeVar("Item", bound=ItemVersion)


class _CallApi(Protocol):
    def __call__(self, method: str, path: str, response_type: type[T], fields: Any = None) -> T: ...


class _Collection(Generic[Item]):
    """A `reference` is "NAME" for the latest version, or "NAME@VERSION"."""

    kind: ClassVar[ItemKind]
    _item_type: type[Item]

    def __init__(self, call_api: _CallApi, send_call: Callable[[str, str], object]) -> None:
        self._call_api = call_api
        self._send_call = send_call

    def get(self, reference: str) -> Item:
        return self._call_api("GET", self._build_path(reference), self._item_type)

    def search(self, text: str = "", *, dataset: str = "") -> list[ItemVersion]:
        """Return the latest version of each name whose name, title and author have the words."""
        items: list[ItemVersion] = []
        after: str | None = ""
        while after is not None:
            query = urlencode({"search": text, "dataset": dataset, "after": after})
            page = self._call_api("GET", f"/v1/{COLLECTIONS[self.kind]}?{query}", ItemPage)
            items, after = items + page.items, page.next
        return items

    def list_versions(self, name: str) -> list[ItemVersion]:
        """Return every version of `name`, newest first."""
        return self._call_api("GET", f"{self._build_path(name)}/versions", ItemPage).items

    def withdraw(self, name: str) -> None:
        """Remove `name` from searches. Each "NAME@VERSION" keeps working."""
        self._send_call("DELETE", self._build_path(name))

    def _save_item(self, name: str, **fields: Any) -> ItemVersion:
        return self._call_api("PUT", self._build_path(name), ItemVersion, fields)

    def _build_path(self, reference: str) -> str:
        try:
            parse_reference(self.kind, reference)
        except errors.InvalidRequest as error:
            raise InvalidRequest(str(error)) from None
        return f"/v1/{COLLECTIONS[self.kind]}/{reference}"


class Cohorts(_Collection[NamedCohort]):
    kind, _item_type = "cohort", NamedCohort

    def save(self, name: str, source: CohortSource, *, dataset: str, title: str) -> ItemVersion:
        """Add a version. `source` is ATLAS JSON, `code_sets` with `define`, or a design."""
        return self._save_item(name, title=title, dataset=dataset, design=read_design(source))


class CodeSets(_Collection[NamedCodeSet]):
    kind, _item_type = "code set", NamedCodeSet

    def save(
        self, name: str, code_set: Mapping[str, Any], *, dataset: str, column: str, title: str
    ) -> ItemVersion:
        """Add a version, validated for `column`: an event table, "table.column" or a column."""
        return self._save_item(name, title=title, dataset=dataset, column=column, code_set=code_set)
