"""Selects among forms of a request that all answer it, so that the sites' draws are used again."""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice, product

from msgspec.structs import replace

from stickystats.coordinator.api.backend import Backend
from stickystats.coordinator.api.fairness import AnalystQueues
from stickystats.coordinator.api.messages import ParsedBody
from stickystats.coordinator.state.accounting.restrictions import (
    assign_restrictions,
    list_older_schemas,
    select_statistic,
)
from stickystats.coordinator.state.archive import Saved, Unpublished, get_idempotency_id
from stickystats.coordinator.state.commands import Admit
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request
from stickystats.coordinator.state.request_parts import QuotaReservation
from stickystats.query.canonical.form_version import has_event_restrictions
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_release_id
from stickystats.query.statistics.restriction import restrict_definitions

MAX_SEARCHED_COMBINATIONS = 256  # Each costs a hash of the statistic ids and one record's lookup.


async def resolve_site_counts(
    site_counts: Sequence[int], parse_body: Callable[[int], Awaitable[ParsedBody]]
) -> dict[int, ParsedBody]:
    """Return the form for each of `site_counts` that has one, in their order.

    Costs rise with the count on a coarse grid, so a bisection skips the counts between equal costs.
    """
    counts, forms = sorted(site_counts), {}

    async def add_form(site_count: int) -> None:
        with suppress(InvalidRequest):  # No cost gives that many sites the margin.
            forms[site_count] = await parse_body(site_count)

    for site_count in {counts[0], counts[-1]}:
        await add_form(site_count)
    ranges = [counts]
    while ranges:
        if len(items := ranges.pop()) < 3:
            continue
        low, high, middle = forms.get(items[0]), forms.get(items[-1]), len(items) // 2
        if low and high and low.canonical.costs == high.canonical.costs:
            forms |= dict.fromkeys(items[1:-1], low)
        else:
            await add_form(items[middle])
            ranges += [items[: middle + 1], items[middle:]]
    return {count: forms[count] for count in site_counts if count in forms}


def find_repeated_form(
    machine: CoordinatorMachine, target: Admit, forms: Sequence[ParsedBody], network_id: bytes
) -> ParsedBody | None:
    """Return the form to which the key of `target` is bound, or else the oldest release's."""
    if target.idempotency_key is not None:
        idempotency_id = get_idempotency_id(target.analyst, target.idempotency_key)
        record = machine.archive.get_idempotency(idempotency_id)
        for form in forms:
            if record is not None and form.get_request_digest() == record.request_digest:
                return form
    forms_by_id = {form.get_release_id(network_id): form for form in forms}
    live_ids = list(filter(machine.admission.checks.is_live, forms_by_id))
    return forms_by_id[min(live_ids, key=partial(get_release_order, machine))] if live_ids else None


def get_release_order(machine: CoordinatorMachine, release_id: bytes) -> tuple[int, int]:
    """Return a key that sorts saved releases by age, and then open ones."""
    release = machine.get_release(release_id)
    assert isinstance(release, Saved | Unpublished | Request)
    return (1, release.sequence) if isinstance(release, Request) else (0, release.number)


def merge_forms(sources: Sequence[ParsedBody]) -> ParsedBody:
    """Take each statistic from the form at its index in `sources`."""
    first = sources[0]
    if all(source is first for source in sources):
        return first
    fields = {
        name: tuple([getattr(item.canonical, name)[index] for index, item in enumerate(sources)])
        for name in ("definitions", "statistic_ids", "costs", "axis_indexes")
    }
    merged = first.replace_canonical(replace(first.canonical, **fields))
    if any(source.margin_site_counts for source in sources):
        counts = [(item.margin_site_counts or (item.pooling.site_count,))[0] for item in sources]
        merged.margin_site_counts = tuple(counts)
    return merged


def create_restriction_job(
    machine: CoordinatorMachine, parsed: ParsedBody, older_schemas: dict[bytes, bytes]
) -> partial[dict[bytes, tuple[bytes, ...]]]:
    dataset = machine.state.datasets[parsed.dataset]
    return partial(
        restrict_definitions,
        *(parsed.canonical.definitions, dataset.schemas[parsed.schema_version - 1], older_schemas),
        restricts_events=has_event_restrictions(dataset.lineage),
    )


class FormCombiner:
    def __init__(self, backend: Backend, queues: AnalystQueues) -> None:
        self._backend = backend
        self._queues = queues

    async def combine_forms(
        self, analyst: str, forms: Sequence[ParsedBody], network_id: bytes
    ) -> ParsedBody:
        """Take each statistic from the first of `forms` in which it needs the fewest new draws."""
        return (await self.list_combinations(analyst, forms, network_id))[0]

    async def list_combinations(
        self, analyst: str, forms: Sequence[ParsedBody], network_id: bytes
    ) -> list[ParsedBody]:
        """Return the result of `combine_forms`, and then each equally cheap one with a release.

        A release's statistics need no new draw, so this finds it whichever body requested it.
        """
        statistic_ids = list(zip(*[form.canonical.statistic_ids for form in forms], strict=True))
        indexes = [index for index, ids in enumerate(statistic_ids) if len(set(ids)) > 1]
        if not indexes:
            return [forms[0]]
        counts = [await self._count_new_draws(analyst, form, network_id, indexes) for form in forms]
        choices: list[dict[bytes, ParsedBody]] = []  # Per statistic, by its id in that form.
        for ids, row in zip(statistic_ids, zip(*counts, strict=True), strict=True):
            choices.append({})
            for statistic_id, form, count in zip(ids, forms, row, strict=True):
                if count == min(row):
                    choices[-1].setdefault(statistic_id, form)
        first, *others = islice(product(*choices), MAX_SEARCHED_COMBINATIONS)
        is_live = self._backend.machine.admission.checks.is_live
        return [
            merge_forms([choice[key] for choice, key in zip(choices, ids, strict=True)])
            for ids in (first, *[it for it in others if is_live(get_release_id(network_id, it))])
        ]

    async def _count_new_draws(
        self, analyst: str, parsed: ParsedBody, network_id: bytes, indexes: Sequence[int]
    ) -> Sequence[int]:
        """Count, for each statistic at `indexes`, the sites without a charge or reservation."""
        machine, definitions = self._backend.machine, parsed.canonical.definitions
        network = machine.archive.get_network(network_id)
        older_schemas = list_older_schemas(machine.registry, network)
        job = create_restriction_job(machine, parsed, older_schemas)
        ids_by_schema = await self._queues.run_job(analyst, sum(map(len, definitions)), job)
        machine, costs = self._backend.machine, dict.fromkeys(parsed.canonical.statistic_ids, 1)
        restrictions = assign_restrictions(machine.registry, network, ids_by_schema)
        request = Request(b"", parsed.dataset, network_id, definitions, costs, [])
        request.restrictions, request.quota = restrictions, QuotaReservation()
        counts = [0] * len(definitions)
        for index in indexes:
            amounts = machine.admission.ledger.get_demand(select_statistic(request, index))
            counts[index] = sum(map(amounts.unreserved.get_amount, network.record.sites))
        return counts
