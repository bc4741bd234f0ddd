"""`/v1/cohorts` and `/v1/code-sets`, and their names in a release request."""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import asdict, replace

from stickystats.coordinator.api.authentication import Authenticator
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.bodies import cohorts as bodies
from stickystats.coordinator.api.endpoints.codes import get_current_schema
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ApiRequest, ApiResponse, Routes
from stickystats.coordinator.api.requests import (
    get_integer_parameter,
    get_text_parameter,
    read_json,
)
from stickystats.coordinator.api.responses import Problem, create_json_response
from stickystats.coordinator.server.library_content import (
    build_code_set_content,
    build_cohort_content,
    substitute_saved_names,
)
from stickystats.coordinator.state.commands import SaveItem, WithdrawItem
from stickystats.coordinator.state.registry.library import StoredVersion, is_saved_by
from stickystats.protocol.library import (
    COLLECTIONS,
    MAX_TITLE_LENGTH,
    ItemKind,
    ItemPage,
    ItemVersion,
    parse_reference,
)
from stickystats.protocol.times import format_time
from stickystats.query.errors import InvalidRequest, check_limit
from stickystats.query.events.limits import MAX_CODE_SETS
from stickystats.query.events.vocabulary import VocabularySource
from stickystats.query.limits import MAX_BODY_BYTES

DEFAULT_LIMIT = 50
MAX_LIMIT = 200
MAX_SCANNED_NAMES = 2000  # Per call, which keeps it at a few milliseconds of the event loop.

Handler = Callable[[ApiRequest], Awaitable[ApiResponse]]


class _References(msgspec.Struct):
    """The fields of a release request that can hold names. The decoder skips the others."""

    dataset: str
    saved_cohort: msgspec.Raw = msgspec.Raw()
    code_sets: dict[str, msgspec.Raw] | None = None


def _describe_version(name: str, version: StoredVersion) -> ItemVersion:
    return ItemVersion(
        *(name, version.number, version.title, version.author, format_time(version.time_ms)),
        *(version.dataset, version.column, version.digest.hex()),
    )


def _read_name(kind: ItemKind, request: ApiRequest) -> str:
    name, number = parse_reference(kind, request.match_info["name"])
    if number is not None:
        raise InvalidRequest(f"this call takes the name {name!r} without a version")
    return name


def _list_references(request: ApiRequest) -> list[tuple[ItemKind, object]] | None:
    """Return None if the body needs no substitution, or is invalid, which its parser reports."""
    body = request.body
    if request.parsed_body is not None or not (b'"saved_cohort"' in body or b'"code_sets"' in body):
        return None
    try:
        fields = msgspec.json.decode(body, type=_References)
        texts = list((fields.code_sets or {}).values())[: MAX_CODE_SETS + 1]
        references: list[tuple[ItemKind, object]] = [
            ("code set", msgspec.json.decode(text))
            for text in texts
            if memoryview(text)[0] == ord('"')
        ]
        if (cohort := msgspec.json.decode(fields.saved_cohort or b"null")) is not None:
            references.append(("cohort", cohort))
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return None
    check_limit("the number of code sets", len(texts), MAX_CODE_SETS)
    return references if references or fields.saved_cohort else None


class LibraryHandlers:
    def __init__(
        self,
        backend: Backend,
        authenticator: Authenticator,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource,
    ) -> None:
        self._backend = backend
        self._authenticator = authenticator
        self._queues = queues
        self._get_vocabulary = get_vocabulary

    def get_routes(self) -> Routes:
        handlers = {
            "GET /v1/%s": self.list_items,
            "GET /v1/%s/{name}": self.get_item,
            "GET /v1/%s/{name}/versions": self.list_versions,
            "PUT /v1/%s/{name}": self.save_item,
            "DELETE /v1/%s/{name}": self.withdraw_item,
        }
        return {
            route % collection: partial(handler, kind)
            for kind, collection in COLLECTIONS.items()
            for route, handler in handlers.items()
        }

    async def list_items(self, kind: ItemKind, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_caller(request)
        limit = get_integer_parameter(request, "limit", DEFAULT_LIMIT, 1, MAX_LIMIT)
        search, dataset, after = (
            get_text_parameter(request, name, MAX_TITLE_LENGTH)
            for name in ("search", "dataset", "after")
        )
        words, items = search.casefold().split(), []
        names = self._backend.machine.library.scan_names(kind, after)
        for after, version in islice(names, MAX_SCANNED_NAMES):
            if version and dataset in ("", version.dataset):
                text = f"{after} {version.title} {version.author}".casefold()
                if all(word in text for word in words):
                    items.append(_describe_version(after, version))
            if len(items) == limit:
                break
        return create_json_response(ItemPage(items, after if next(names, None) else None))

    async def get_item(self, kind: ItemKind, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_caller(request)
        return create_json_response(msgspec.Raw(self._read_item(kind, request.match_info["name"])))

    async def list_versions(self, kind: ItemKind, request: ApiRequest) -> ApiResponse:
        await self._authenticator.authenticate_caller(request)
        name = _read_name(kind, request)
        versions = self._backend.machine.library.list_versions(kind, name)
        return create_json_response(ItemPage([_describe_version(name, item) for item in versions]))

    async def save_item(self, kind: ItemKind, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        name = _read_name(kind, request)
        fields: bodies.NewCohort | bodies.NewCodeSet
        if kind == "cohort":
            fields = read_json(request, bodies.NewCohort)
            build_content = partial(build_cohort_content, bytes(fields.design))
        else:
            fields = read_json(request, bodies.NewCodeSet)
            build_content = partial(build_code_set_content, bytes(fields.code_set), fields.column)
        title = fields.title.strip()
        if not (0 < len(title) <= MAX_TITLE_LENGTH and title.isprintable()):
            raise InvalidRequest(f"`title` must have 1 to {MAX_TITLE_LENGTH} printable characters")
        schema = get_current_schema(self._backend.machine, fields.dataset)
        job = partial(build_content, schema, self._get_vocabulary)
        column, content = await self._queues.run_job(caller.name, len(request.body), job)
        command = SaveItem(kind, name, caller.name, title, fields.dataset, column, content)
        await self._backend.apply_command(command, request.call)
        for version in self._backend.machine.library.list_versions(kind, name):
            if is_saved_by(version, command):
                return create_json_response(_describe_version(name, version))
        # An earlier copy of this call saved a translation from another vocabulary.
        raise Problem("invalid_request", f"this call has already saved a version of {name!r}")

    async def withdraw_item(self, kind: ItemKind, request: ApiRequest) -> ApiResponse:
        caller = await self._authenticator.authenticate_caller(request)
        command = WithdrawItem(kind, _read_name(kind, request), caller.name)
        await self._backend.apply_command(command, request.call)
        return ApiResponse(204, {}, b"")

    async def resolve_names(self, handler: Handler, request: ApiRequest) -> ApiResponse:
        """Call the handler of a release request, with the content in place of each name.

        The handler gets a copy. The meaning of a name changes, so no cache may keep a parsed form
        under the digest of the original body.
        """
        if (references := _list_references(request)) is None:
            return await handler(request)
        caller = await self._authenticator.authenticate_caller(request)
        items, size_bytes = {}, 0
        for kind, reference in references:
            item = items[kind, str(reference)] = self._read_item(kind, reference)
            size_bytes += len(item)
            check_limit("the size in bytes of what the request names", size_bytes, MAX_BODY_BYTES)
        job = partial(substitute_saved_names, request.body, items)
        body = await self._queues.run_job(caller.name, len(request.body) + size_bytes, job)
        request.body = b""  # A long-poll lasts minutes.
        return await handler(replace(request, body=body))

    def _read_item(self, kind: ItemKind, reference: object) -> bytes:
        """Return the version's fields and those of its content, as one JSON object."""
        name, number = parse_reference(kind, reference)
        library = self._backend.machine.library
        version = library.get_version(kind, name, number)
        fields = msgspec.json.encode(asdict(_describe_version(name, version)))
        return fields[:-1] + b"," + library.get_content(version)[1:]
