"""Turns the body of a release request into its `Admit` command.

A front end usually sends the canonical form with the body. If that is missing, or was made for
another schema or roster, a worker makes it. So the replica's event loop never does.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import product

import msgspec
from msgspec.structs import replace

from stickystats.coordinator.api.authentication import Caller
from stickystats.coordinator.api.axis_orders import AxisOrderSelector
from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.cheapest_forms import (
    FormCombiner,
    create_restriction_job,
    find_repeated_form,
    get_release_order,
    merge_forms,
    resolve_site_counts,
)
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ApiRequest, ParsedBody
from stickystats.coordinator.api.requests import parse_id
from stickystats.coordinator.api.responses import Problem
from stickystats.coordinator.server.canonicalization import (
    MAX_BOUNDED_STEPS,
    CanonicalRequest,
    canonicalize_body,
    canonicalize_bounded,
)
from stickystats.coordinator.state.accounting.restrictions import (
    list_older_schemas,
)
from stickystats.coordinator.state.archive import (
    MAX_BYTES_WITHOUT_SOURCE,
    Saved,
)
from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.model import Refused, get_source_digest
from stickystats.coordinator.state.redirects import follow_source
from stickystats.coordinator.state.registry.returning_rosters import (
    find_active_equivalent,
    get_request_version,
    list_equivalent_networks,
)
from stickystats.coordinator.state.registry.site_counts import list_site_counts
from stickystats.query.canonical.form_version import get_form_version
from stickystats.query.errors import InvalidRequest, TooLarge, quote_input
from stickystats.query.events.vocabulary import VocabularySource, get_unavailable_vocabulary
from stickystats.query.identity import get_release_id
from stickystats.query.request import Pooling, decode_request
from stickystats.query.schema.code_declarations import get_request_schema
from stickystats.query.schema.model import decode_cached_schema, encode_schema
from stickystats.query.statistics.codec import has_events
from stickystats.query.statistics.pooled import PooledMechanism
from stickystats.query.statistics.restriction import has_category_test


class _Target(msgspec.Struct):
    """The fields of a request that select its schema. The decoder skips the others quickly."""

    dataset: str
    snapshot: str | None = None


_decode_target = msgspec.json.Decoder(_Target).decode


def read_target(body: bytes) -> tuple[str, bytes | None]:
    """Return the dataset's name and the pinned network snapshot id."""
    try:
        target = _decode_target(body)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        request = decode_request(body)  # Raises the error that describes the cause.
        target = _Target(request.dataset, request.snapshot)
    pinned_id = None if target.snapshot is None else parse_id(target.snapshot)
    if target.snapshot is not None and pinned_id is None:
        raise Problem(
            "invalid_request",
            "`snapshot` must be the 64-digit network snapshot id of a document, "
            f"got {quote_input(target.snapshot)}",
        )
    return target.dataset, pinned_id


class BodyParser:
    def __init__(
        self,
        backend: Backend,
        queues: AnalystQueues,
        get_vocabulary: VocabularySource = get_unavailable_vocabulary,
    ) -> None:
        self._backend = backend
        self._queues = queues
        self._get_vocabulary = get_vocabulary
        self._axis_orders = AxisOrderSelector(backend, queues, get_vocabulary)
        self._combiner = FormCombiner(backend, queues)

    async def build_command(
        self, caller: Caller, request: ApiRequest, idempotency_key: str | None = None
    ) -> tuple[Admit, ParsedBody]:
        """Make `request.parsed_body` valid for the snapshot that the request resolves to."""
        parsed = request.parsed_body
        name, pinned_id = (
            (parsed.dataset, parsed.pinned_id) if parsed else read_target(request.body)
        )
        target = Admit(caller.name, name, pinned_id, 0, (), (), "", idempotency_key)
        current_id = self._backend.machine.registry.get_dataset(name).network_snapshot_id

        async def build_with_pin(selected_id: bytes | None) -> tuple[Admit, ParsedBody]:
            command, parsed = await self._build_on_network(caller, request, target, selected_id)
            if selected_id != pinned_id or selected_id is None:
                command = replace(command, lookup_network_id=current_id or b"")
            return command, parsed

        searched_ids, selected_id = self._select_networks(target)
        repeats, own = {}, None
        for index, network_id in enumerate(searched_ids):
            with suppress(InvalidRequest):
                command, parsed = await build_with_pin(network_id if index else pinned_id)
                if await self._has_older_meaning(
                    caller, request.body, parsed, own := own or parsed
                ):
                    continue
                release_id, machine = parsed.get_release_id(network_id), self._backend.machine
                if self._is_repeat(command, release_id, pinned_id):
                    if parsed.is_pooled or not command.has_margin:
                        return command, parsed
                    target_id = follow_source(machine.archive, release_id, command.source_digest)
                    if not index and self._predates_equivalents(target_id):
                        return command, parsed
                    # Another body can later save a sufficient release on any of these.
                    repeats[get_release_order(machine, target_id)] = command, parsed
        if repeats:
            command, request.selected_body = repeats[min(repeats)]
            return command, request.selected_body
        command, parsed = await build_with_pin(selected_id)
        if pinned_id and selected_id != pinned_id:
            machine = self._backend.machine
            dataset = machine.registry.get_dataset(name)
            if not find_active_equivalent(machine.archive, dataset, pinned_id, parsed.is_pooled):
                return await build_with_pin(pinned_id)  # Admission refuses it.
        return command, parsed

    async def _has_older_meaning(
        self, caller: Caller, body: bytes, parsed: ParsedBody, own: ParsedBody
    ) -> bool:
        """An equivalent network snapshot can have an older schema, with other cells or codes.

        A pooled statistic has no restriction, so a filter's other form must not make it a new one.
        """
        if parsed.schema_version >= own.schema_version:
            return False
        if not parsed.is_pooled:
            return parsed.canonical.definitions != own.canonical.definitions
        if parsed.canonical.value_count != own.canonical.value_count:
            return True
        schemas = self._backend.machine.state.datasets[parsed.dataset].schemas
        old, new = (decode_cached_schema(schemas[it.schema_version - 1]) for it in (parsed, own))
        if old.vocabulary == new.vocabulary:
            return False
        first, second = [
            await self._canonicalize_body(caller, body, encode_schema(schema), parsed.pooling)
            for schema in (old, replace(old, vocabulary=new.vocabulary))
        ]
        return first.definitions != second.definitions

    def _predates_equivalents(self, release_id: bytes) -> bool:
        """Before version 0.8.0, each equivalent could save its own release of one body."""
        archive = self._backend.machine.archive
        release = archive.get_release(release_id)
        return isinstance(release, Saved) and not archive.get_catalogue_digest(release.number)

    def _is_repeat(self, command: Admit, release_id: bytes, pinned_id: bytes | None) -> bool:
        """A redirect leads to fewer sites, so only a pin from before that drop follows it."""
        archive, checks = self._backend.machine.archive, self._backend.machine.admission.checks
        if pinned_id is not None and command.network_snapshot_id is not None:
            pinned_version, version = (
                archive.get_roster(archive.get_network(item).record.roster_id).version
                for item in (pinned_id, command.network_snapshot_id)
            )
            if pinned_version <= version:
                return checks.has_live_target(release_id, command)
        return checks.is_live(release_id)

    def _select_networks(self, target: Admit) -> tuple[list[bytes], bytes | None]:
        """Return the network snapshots to search, `target`'s first, and a new release's pin."""
        machine, pinned_id = self._backend.machine, target.network_snapshot_id
        try:
            network_id = machine.admission.checks.resolve_network(target)
        except Refused:
            return [], pinned_id
        archive = machine.archive
        equivalent_ids = list_equivalent_networks(archive, network_id)
        if len(equivalent_ids) < 2 or machine.admission.checks.find_bound_network(target):
            return [], pinned_id
        roster_id = machine.registry.get_dataset(target.dataset).roster_id
        for equivalent_id in equivalent_ids if pinned_id else ():
            if archive.get_network(equivalent_id).record.roster_id == roster_id:
                pinned_id = equivalent_id
        return list(dict.fromkeys([network_id, *equivalent_ids])), pinned_id

    async def _build_on_network(
        self, caller: Caller, request: ApiRequest, target: Admit, selected_id: bytes | None
    ) -> tuple[Admit, ParsedBody]:
        """The command pins `selected_id`, instead of the network snapshot of `target`."""
        body, parsed = request.body, request.parsed_body
        name, pinned_id = target.dataset, target.network_snapshot_id
        machine = self._backend.machine
        dataset = machine.registry.get_dataset(name)
        schemas, form_version = dataset.schemas, get_form_version(dataset.lineage)
        inherited_release_count = dataset.inherited_release_count
        site_event_count = machine.admission.mechanisms.count_site_events()
        target = replace(target, network_snapshot_id=selected_id)
        try:
            network_id = machine.admission.checks.resolve_network(target)
        except Refused:
            # An invalid request gets its own error, not one that invites a retry.
            site_count = len(machine.archive.get_roster(dataset.roster_id).members) or 1
            mechanism = PooledMechanism("0" * 64, site_count, 0)
            pooling = Pooling(dataset.unit, site_count, mechanism, form_version)
            result = await self._canonicalize_body(caller, body, schemas[-1], pooling)
            if result.size_error:
                raise TooLarge(result.size_error) from None
            if result.spelling_error:
                raise InvalidRequest(result.spelling_error) from None
            raise
        record = machine.archive.get_network(network_id).record
        version = len(schemas)
        if record.dataset == name:
            version = get_request_version(machine.archive, network_id, pinned_id)
        # Before any await, since `dataset` can get another roster than that of `record`.
        site_counts, cached = list_site_counts(machine.archive, dataset, record), parsed
        if selected_id != pinned_id and (own_id := pinned_id or dataset.network_snapshot_id):
            # Otherwise a new release could duplicate one on this equivalent network snapshot.
            own_record = machine.archive.get_network(own_id).record
            own_counts = list_site_counts(machine.archive, dataset, own_record)
            site_counts += [
                it for it in own_counts if it not in site_counts and it > len(record.sites)
            ]

        async def parse_body(
            mechanism: PooledMechanism | None, site_count: int = record.context[1]
        ) -> ParsedBody:
            pooling = Pooling(dataset.unit, site_count, mechanism, form_version)
            schema, latest_version = get_request_schema(schemas, version), len(schemas)
            has_later_declarations = schema != schemas[version - 1]
            if (
                cached is not None
                and cached.is_valid_for(version, latest_version, pooling)
                and not (has_later_declarations and cached.canonical.spelling_error)
            ):
                return cached
            if has_later_declarations:
                arguments = (body, schema, schemas[version - 1], pooling, network_id)
                result = await self._canonicalize_declared_body(caller, *arguments)
            else:
                result = await self._canonicalize_body(caller, body, schema, pooling)
            return ParsedBody(name, pinned_id, version, schema, pooling, result, latest_version)

        inherited = None
        if record.dataset == name:
            arguments = (caller, request, pinned_id, network_id, version)
            inherited = await self._find_inherited_form(*arguments)
        if (parsed := inherited) is None:
            parsed = request.parsed_body = await self._select_mechanism(network_id, parse_body)
            if record.dataset == name:
                parsed = await self._select_form(
                    target, parsed, network_id, site_counts, parse_body
                )
        request.selected_body, canonical = parsed, parsed.canonical
        if canonical.size_error and not isinstance(
            self._backend.machine.archive.get_release(parsed.get_release_id(network_id)), Saved
        ):
            raise TooLarge(canonical.size_error)
        if canonical.spelling_error and not self._backend.machine.admission.checks.is_admitted(
            parsed.get_release_id(network_id)
        ):
            raise InvalidRequest(canonical.spelling_error)
        request.source_digest = get_source_digest(canonical.source)
        # For `format_request`, whose own text of such definitions can exceed a limit.
        is_large = sum(map(len, canonical.definitions)) > MAX_BYTES_WITHOUT_SOURCE
        needs_source = is_large or any(map(has_events, canonical.definitions))
        command = Admit(
            *(caller.name, name, selected_id, parsed.schema_version),
            definitions=canonical.definitions,
            costs=canonical.costs,
            purpose=canonical.purpose,
            idempotency_key=target.idempotency_key,
            site_count=parsed.pooling.site_count,
            value_count=canonical.value_count,
            token_hash=caller.token_hash,
            columns=canonical.columns,
            source=canonical.source if needs_source else b"",
            source_digest=request.source_digest,
            has_margin=canonical.has_margin,
            protocol_version=canonical.protocol_version,
            inherited_release_count=inherited_release_count,
            site_event_count=site_event_count if parsed.is_pooled else None,
            margin_site_counts=parsed.margin_site_counts,
        )
        return await self._add_restrictions(caller, command, parsed, network_id), parsed

    async def _select_form(
        self,
        target: Admit,
        parsed: ParsedBody,
        network_id: bytes,
        site_counts: list[int],
        parse_body: Callable[[None, int], Awaitable[ParsedBody]],
    ) -> ParsedBody:
        """Select the order of each statistic's axes, and the site count of its margin."""
        analyst, own_count = target.analyst, parsed.pooling.site_count
        if parsed.is_pooled or not parsed.canonical.has_margin:
            return await self._axis_orders.select_form(analyst, parsed, network_id)

        async def parse_for_count(site_count: int) -> ParsedBody:
            if site_count == own_count:
                return parsed
            return parsed.replace_canonical((await parse_body(None, site_count)).canonical)

        forms, forms_by_costs = {}, {}
        for site_count, form in (await resolve_site_counts(site_counts, parse_for_count)).items():
            if (costs := form.canonical.costs) not in forms_by_costs:
                form = await self._axis_orders.select_form(analyst, form, network_id)
                if site_count != own_count:
                    form = replace(form, margin_site_counts=(site_count,) * len(costs))
                forms_by_costs[costs] = form
            forms[site_count] = forms_by_costs[costs]
        if len(unmixed_forms := list(forms_by_costs.values())) == 1:
            return unmixed_forms[0]
        source_digest = get_source_digest(parsed.canonical.source)
        cheapest = await self._combiner.list_combinations(analyst, unmixed_forms, network_id)
        machine = self._backend.machine
        # The record finds a request that waits without a reservation, and one on older snapshots.
        candidates = (
            unmixed_forms
            + cheapest
            + [
                merge_forms([forms[count] for count in counts])
                for counts in machine.archive.list_mixed_counts(parsed.dataset, source_digest)
                if forms.keys() >= set(counts)
            ]
        )
        selected = find_repeated_form(machine, target, candidates, network_id) or cheapest[0]
        digests = tuple([form.get_request_digest() for form in candidates])
        return replace(selected, sufficient_digests=digests)

    async def _add_restrictions(
        self, caller: Caller, command: Admit, parsed: ParsedBody, network_id: bytes
    ) -> Admit:
        machine, definitions = self._backend.machine, command.definitions
        network = machine.archive.get_network(network_id)
        if (
            parsed.is_pooled
            or network.record.dataset != parsed.dataset
            or not has_category_test(definitions)
        ):
            return command
        if not (older_schemas := list_older_schemas(machine.registry, network)) or isinstance(
            machine.archive.get_release(parsed.get_release_id(network_id)), Saved
        ):
            return replace(command, older_schema_digests=())
        job = create_restriction_job(machine, parsed, older_schemas)
        size_bytes = sum(map(len, definitions))
        bounded_job = partial(job, MAX_BOUNDED_STEPS // len(older_schemas))
        ids = await self._queues.run_job(caller.name, size_bytes, job, bounded_job=bounded_job)
        return replace(command, restricted_ids=ids, older_schema_digests=tuple(older_schemas))

    async def _find_inherited_form(
        self,
        caller: Caller,
        request: ApiRequest,
        pinned_id: bytes | None,
        network_id: bytes,
        own_version: int,
    ) -> ParsedBody | None:
        """A repeat of a release that was pending during a drop gets that release's definitions.

        They can be from a later schema version than `own_version`, the request's, but not an older.
        """
        archive = self._backend.machine.archive
        record, cached = archive.get_network(network_id).record, request.parsed_body
        name, has_fixed_costs = record.dataset, cached and not cached.canonical.has_margin
        dataset = self._backend.machine.state.datasets[name]
        contexts, own_id = archive.list_inherited_contexts(network_id), b""
        if own_version < record.schema_version:  # The pin is older than each later version.
            contexts = [item for item in contexts if item[0] <= own_version]
        if has_fixed_costs and all(version <= own_version for version, _ in contexts):
            return None
        # The network snapshot's own context marks a recovered release, and so is listed with one.
        for version, site_count in sorted(contexts, key=lambda item: item != record.context):
            schema = dataset.schemas[version - 1]
            pooling = Pooling(dataset.unit, site_count, None, get_form_version(dataset.lineage))
            try:
                result = await self._canonicalize_body(caller, request.body, schema, pooling)
            except InvalidRequest:
                continue
            if version < own_version:
                with suppress(InvalidRequest):
                    own_schema = dataset.schemas[own_version - 1]
                    own = await self._canonicalize_body(caller, request.body, own_schema, pooling)
                    if own.definitions != result.definitions:
                        continue
            parsed = ParsedBody(name, pinned_id, version, schema, pooling, result)
            forms = await self._axis_orders.list_forms(caller.name, parsed)
            checks = self._backend.machine.admission.checks
            for form in forms:
                release_id = form.get_release_id(network_id)
                if (version, site_count) == record.context:
                    own_id = own_id if checks.is_admitted(own_id) else release_id
                elif checks.is_inherited(release_id, (version, site_count)) and not (
                    checks.is_inherited(release_id, record.context)
                    and checks.prefers_own_form(own_id, release_id)
                ):
                    return form
        if has_fixed_costs:
            return None
        return await self._find_inherited_pricing(caller, request.body, pinned_id, network_id)

    async def _find_inherited_pricing(
        self, caller: Caller, body: bytes, pinned_id: bytes | None, network_id: bytes
    ) -> ParsedBody | None:
        """A pooled release from version 0.5.0 or earlier keeps its costs through a drop."""
        archive = self._backend.machine.archive
        if not (pricings := archive.list_inherited_pricings(network_id)):
            return None
        record = archive.get_network(network_id).record
        dataset = self._backend.machine.state.datasets[record.dataset]
        (version, site_count), form_version = record.context, get_form_version(dataset.lineage)
        schema = dataset.schemas[version - 1]
        for pricing, max_colluding in product(pricings, archive.list_pooled_thresholds(network_id)):
            mechanism = PooledMechanism(network_id.hex(), site_count, max_colluding)
            pooling = Pooling(dataset.unit, site_count, mechanism, form_version, pricing)
            with suppress(InvalidRequest):
                result = await self._canonicalize_body(caller, body, schema, pooling)
                parsed = ParsedBody(record.dataset, pinned_id, version, schema, pooling, result)
                release_id = parsed.get_release_id(network_id)
                if pricing in self._backend.machine.archive.list_inherited_pricings(release_id):
                    return parsed
        return None

    async def _select_mechanism(
        self, network_id: bytes, parse_body: Callable[[PooledMechanism], Awaitable[ParsedBody]]
    ) -> ParsedBody:
        """A pooled repeat keeps its `max_colluding`, so a steward's change does not redraw it.

        A margin has another cost under each threshold, and can be invalid under some. Other
        requests can admit several of those releases, so the first one admitted is selected.
        """
        current = self._backend.machine.admission.mechanisms.get_current(network_id)
        try:
            result: ParsedBody | InvalidRequest = await parse_body(current)
        except TooLarge:
            raise
        except InvalidRequest as error:
            result = error
        if isinstance(result, ParsedBody) and not result.is_pooled:
            return result
        candidates = {}
        for max_colluding in self._backend.machine.archive.list_pooled_thresholds(network_id):
            mechanism = replace(current, max_colluding=max_colluding)
            with suppress(InvalidRequest):
                candidate = result if mechanism == current else await parse_body(mechanism)
                if isinstance(candidate, ParsedBody):
                    candidates[candidate.get_release_id(network_id)] = candidate
        machine = self._backend.machine
        if admitted_ids := list(filter(machine.admission.checks.is_admitted, candidates)):
            return candidates[min(admitted_ids, key=machine.archive.get_admission_order)]
        if isinstance(result, InvalidRequest):
            raise result
        return result

    async def _canonicalize_declared_body(
        self,
        caller: Caller,
        body: bytes,
        schema: bytes,
        own_schema: bytes,
        pooling: Pooling,
        network_id: bytes,
    ) -> CanonicalRequest:
        """`schema` is `own_schema` with later code declarations, which refuse only new releases."""
        result = None
        try:
            result = await self._canonicalize_body(caller, body, schema, pooling)
            if not (detail := result.spelling_error):
                return result
        except TooLarge:
            raise
        except InvalidRequest as error:
            detail = str(error)
        with suppress(InvalidRequest):
            own = await self._canonicalize_body(caller, body, own_schema, pooling)
            release_id = get_release_id(network_id, own.statistic_ids)
            if result is None or self._backend.machine.admission.checks.is_admitted(release_id):
                result = replace(own, spelling_error=detail)
        if result is None:
            raise InvalidRequest(detail)
        return result

    async def _canonicalize_body(
        self, caller: Caller, body: bytes, schema: bytes, pooling: Pooling
    ) -> CanonicalRequest:
        job = partial(canonicalize_body, body, schema, pooling, self._get_vocabulary)
        bounded_job = partial(canonicalize_bounded, body, schema, pooling, self._get_vocabulary)
        return await self._queues.run_job(caller.name, len(body), job, bounded_job=bounded_job)
