"""Drives a new, running network with analysts and stewards, and records it. It injects no fault.

It needs the cluster directory's `client.toml` and each group's `admin` credentials, and reaches the
replicas over the network alone.
"""

import asyncio
import random
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from benchmarks.traffic import DATASET
from stickystats.cluster.network import CLIENT_CONFIG_NAME
from stickystats.runtime.net.rpc import RpcError
from tests.faults import stewards
from tests.faults.analysts import ADMINISTRATOR, RETRY_DELAY_S, Analysts, Api
from tests.faults.processes import create_audit_pool, create_process_pool
from tests.faults.record import (
    Catalogue,
    CoordinatorSample,
    Failure,
    PooledDefinitions,
    RecordWriter,
)
from tests.faults.rosters import Operator

SETTLE_TIMEOUT_S = 180.0
SAMPLE_INTERVAL_S = 0.5
MAX_LEDGER_SAMPLES_PER_S = 8  # Each reads a whole ledger.
SITES_PER_SAMPLE_PROCESS = 12  # On the recorder's threads, samples would delay the load.
FINAL_READ_CONCURRENCY = 16
SOURCES_NAME = "sources"
ACTION_NAMES = (*stewards.ACTIONS, "roster")


@dataclass(frozen=True)
class Options:
    seed: int = 1
    duration_s: float = 60.0
    rate_per_s: float = 20.0
    action_interval_s: float = 1.5
    actions: Sequence[str] = ACTION_NAMES
    extra_row_count: int = 0
    has_events: bool = False  # The schema must be that of `events.write_schema`.
    extra_weights: Mapping[str, float] = field(default_factory=dict)  # Of analysts' behaviours.
    has_margins: bool = False  # Every drop then relies on standing approvals.
    fixed_sites: Sequence[str] = ()  # They keep their first source, which other machines change.
    publishes_in_processes: bool = False  # Faster with many sites; excludes `private_directories`.
    # By site replica: a directory that only it can read, from which its site publishes.
    private_directories: Mapping[str, Path] = field(default_factory=dict)


class Recorder:
    def __init__(self, cluster_directory: Path, directory: Path, options: Options):
        self._cluster_directory = cluster_directory
        self._source_directory = directory.absolute() / SOURCES_NAME
        self._options = options
        self.writer = RecordWriter(directory, options.seed)
        self.operator = Operator(cluster_directory, self.writer, options.seed, options.fixed_sites)
        self.stewards = self.operator.stewards
        self._sample_executors: list[Executor] = []
        self._publish_executor = (
            create_process_pool() if options.publishes_in_processes else ThreadPoolExecutor(256)
        )

    def record_run(self, inject_faults: Callable[[], None] | None = None) -> None:
        """Apply load for the duration, and until `inject_faults` returns; then read everything."""
        try:
            asyncio.run(self._record_run(inject_faults))
            self._print_stage("audit")
            self._audit_sites()
        finally:
            self.writer.close()
            for executor in (*self._sample_executors, self._publish_executor):
                executor.shutdown()

    async def _record_run(self, inject_faults: Callable[[], None] | None) -> None:
        options = self._options
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(256))
        self._api = Api(self._cluster_directory / CLIENT_CONFIG_NAME, self.operator.moved_urls)
        self._analysts = Analysts(self._api, self.writer, options.seed, options.has_events)
        async with self._api.session:
            await self._prepare_network()
            self._print_stage("load")
            should_stop = asyncio.Event()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._analysts.run_load(options.rate_per_s, should_stop))
                tasks.create_task(self._run_actions(should_stop))
                tasks.create_task(self._repeat_sample(self._sample_coordinator, should_stop))
                interval_s = max(SAMPLE_INTERVAL_S, len(self.stewards) / MAX_LEDGER_SAMPLES_PER_S)
                for steward in self.stewards.values():
                    sample = lambda item=steward: asyncio.to_thread(item.sample_ledger)  # noqa: E731
                    tasks.create_task(self._repeat_sample(sample, should_stop, interval_s))
                duration = tasks.create_task(asyncio.sleep(options.duration_s))
                await asyncio.to_thread(self.operator.add_every_site, options.has_margins)
                if options.has_margins:
                    self._analysts.enable_margins(len(self.stewards))
                await asyncio.to_thread(inject_faults or (lambda: None))
                await duration
                should_stop.set()
            await asyncio.to_thread(self.operator.add_every_site)
            self._print_stage("final read")
            await self._read_final_state()

    def _print_stage(self, name: str) -> None:
        print(f"{name} starts at {self.writer.get_time_s():.1f} s", flush=True)

    async def _prepare_network(self) -> None:
        options = self._options
        dataset = await self._api.fetch_json(f"/v1/datasets/{DATASET}")
        if dataset["snapshot"] is not None:
            raise ValueError("the network already has a snapshot; the recorder needs a new one")
        for site in (await asyncio.to_thread(self.operator.client.get_overview)).sites:
            if len(self.stewards) % SITES_PER_SAMPLE_PROCESS == 0:
                self._sample_executors.append(create_process_pool(1))
            self.stewards[site.name] = stewards.Steward(
                self._cluster_directory / site.name,
                self._source_directory,
                self.writer,
                options.seed,
                options.extra_row_count,
                self._sample_executors[-1],
                self._publish_executor,
                options.has_events,
            )
        for node, directory in options.private_directories.items():
            steward = self.stewards[node.rpartition("-")[0]]
            steward.source_holder, steward.published_directory = node, directory
        await self._run_on_every_site(
            lambda x: self.operator.is_member(x.site) and stewards.prepare_site(x)
        )
        await self._analysts.create_accounts(options.rate_per_s * options.duration_s)
        self._analysts.enable_behaviours(options.extra_weights)
        await self._analysts.request_exact_values()  # So that every record has such a document.
        await self._analysts.request_pooled()

    async def _run_on_every_site(self, function: Callable[[stewards.Steward], object]) -> None:
        await asyncio.gather(*(asyncio.to_thread(function, x) for x in self.stewards.values()))

    async def _run_actions(self, should_stop: asyncio.Event) -> None:
        def run_action(name: str, actor: stewards.Steward | Operator) -> None:
            try:
                stewards.ACTIONS.get(name, Operator.change_roster)(actor)
            except TimeoutError as error:
                self.writer.write_event(Failure(f"action {name}: {error}"))
            finally:
                actor.action_lock.release()

        source, names, actions = random.Random(self._options.seed), [], self._options.actions
        async with asyncio.TaskGroup() as tasks:
            while actions and not should_stop.is_set():
                name = (names := names or source.sample(actions, len(actions))).pop()
                actors = [
                    steward
                    for steward in self.stewards.values()
                    if steward.live_sources and (name != "drift" or steward.can_read_sources)
                    if steward.site not in self._options.fixed_sites
                    or name not in stewards.SOURCE_ACTIONS
                ]
                actors = [self.operator] if name == "roster" else actors
                for actor in source.sample(actors, len(actors)):
                    if actor.action_lock.acquire(blocking=False):
                        tasks.create_task(asyncio.to_thread(run_action, name, actor))
                        break
                await asyncio.sleep(source.uniform(0.5, 1.5) * self._options.action_interval_s)

    async def _repeat_sample(
        self, take_sample: Callable, should_stop: asyncio.Event, interval_s=SAMPLE_INTERVAL_S
    ) -> None:
        await asyncio.sleep(random.uniform(0, interval_s))
        while not should_stop.is_set():
            with suppress(RpcError, TimeoutError):
                await take_sample()
            with suppress(TimeoutError):
                await asyncio.wait_for(should_stop.wait(), interval_s)

    async def _sample_coordinator(self, is_final: bool = False) -> None:
        start_s = self.writer.get_time_s()
        dataset = await self._api.fetch_json(f"/v1/datasets/{DATASET}")
        analysts = (await self._api.fetch_json("/v1/analysts"))["analysts"]
        sites = {site["name"]: site for site in dataset["sites"]}
        quotas = {analyst["name"]: analyst["quota"][DATASET] for analyst in analysts}
        end_s = self.writer.get_time_s()
        self.writer.write_event(CoordinatorSample(start_s, end_s, sites, quotas, is_final))

    async def _read_final_state(self) -> None:
        """Wait, with no client retry, until nothing is pending. Then read every release."""
        await self._wait_for_pending_releases()
        probe = self._analysts.create_request()
        for _ in range(10):
            call = await self._analysts.post_request(probe, ADMINISTRATOR, wait_s=15, is_final=True)
            if call.status not in (0, 202, 503):
                break
            await asyncio.sleep(1)
        pending_count = await self._wait_for_pending_releases()
        # The catalogue lists an unpublished release only once it has its document.
        await self._read_releases(list(self._analysts.release_ids))
        while True:
            release_ids = await self._list_releases()
            if not (new_ids := [x for x in release_ids if x not in self._analysts.release_ids]):
                break
            self._analysts.release_ids |= dict.fromkeys(new_ids)
            await self._read_releases(new_ids)
        self._analysts.record_totals_calls()
        rosters = {
            roster_id: await self._api.fetch_json(f"/v1/rosters/{roster_id}")
            for roster_id in self._analysts.roster_ids
        }
        self.writer.write_event(Catalogue(release_ids, pending_count, rosters))
        await self._sample_coordinator(is_final=True)
        await self._run_on_every_site(
            lambda steward: stewards.retry_command(lambda: steward.sample_ledger(is_final=True))
        )

    async def _list_releases(self) -> list[str]:
        release_ids, query = [], ""
        while query is not None:
            page = await self._api.fetch_json(f"/v1/releases?limit=200{query}")
            release_ids += [release["id"] for release in page["releases"]]
            query = page["next"] and f"&before={page['next']}"
        return release_ids

    def _audit_sites(self) -> None:
        directories = [steward.site_directory for steward in self.stewards.values()]
        with create_audit_pool(len(directories)) as executor:
            for errors in executor.map(stewards.audit_site, directories):
                for error in errors:
                    self.writer.write_event(Failure(error))
            for definitions in executor.map(stewards.list_pooled_definitions, directories):
                self.writer.write_event(PooledDefinitions(definitions))

    async def _wait_for_pending_releases(self) -> int:
        deadline_s = self.writer.get_time_s() + SETTLE_TIMEOUT_S
        while count := (await self._api.fetch_json("/v1/pending"))["count"]:
            if self.writer.get_time_s() > deadline_s:
                break
            await asyncio.sleep(RETRY_DELAY_S)
        return count

    async def _read_releases(self, release_ids: list[str]) -> None:
        reads = iter([(release_id, url) for release_id in release_ids for url in self._api.urls])
        deadline_s = self.writer.get_time_s() + SETTLE_TIMEOUT_S

        async def run_reads() -> None:
            for release_id, url in reads:
                while True:
                    call = await self._analysts.get_release(
                        release_id, 0, ADMINISTRATOR, url=url, is_final=True
                    )
                    if call.status not in (0, 503) or call.end_s > deadline_s:
                        break
                    await asyncio.sleep(RETRY_DELAY_S)

        await asyncio.gather(*(run_reads() for _ in range(FINAL_READ_CONCURRENCY)))
