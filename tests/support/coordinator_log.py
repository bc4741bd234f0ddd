"""A coordinator's state machine, to which a test applies entries. Sites are only their events."""

import asyncio
import json
from types import SimpleNamespace

from msgspec.structs import replace

from stickystats.coordinator.api.endpoints.saved_releases import create_retry_job
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.state import commands
from stickystats.coordinator.state.redirects import follow_analyst
from stickystats.protocol import messages
from stickystats.query.schema.model import encode_schema, parse_schema
from tests.simulation.fixtures import ADMINISTRATOR, DATASET, LINEAGE, get_site_member
from tests.simulation.replay import Replayer

SITES = ("site-a", "site-b", "site-c")
SPARE_SITE = "site-d"
POSITION = messages.Position(0, bytes(32), bytes(32))


def create_schema(sex_values=("female", "male"), extra_text=""):
    text = f"""
        dataset = "{DATASET}"
        key = "id"
        columns.age = {{ type = "integer", min = 0, max = 120 }}
        columns.sex = {{ type = "category", values = {json.dumps(sex_values)} }}
    """
    return encode_schema(parse_schema(text + extra_text))


def build_admit_command(*arguments, **options):
    return parse_request(*arguments, **options)[0]


def parse_request(backend, body, analyst=ADMINISTRATOR, key=None, on_job=None, **parser_options):
    """Run the API's parser on `backend.machine`. Return the command and the response's form."""

    async def run_job(analyst, size_bytes, job, **options):
        if on_job:
            on_job(options)
        return job()

    if hasattr(backend, "get_api_machine"):  # The API reads no frozen state.
        backend = SimpleNamespace(machine=backend.get_api_machine())
    request = ApiRequest("", None, {}, {}, key, json.dumps(body).encode())
    parser = BodyParser(backend, SimpleNamespace(run_job=run_job), **parser_options)
    caller = SimpleNamespace(name=analyst, token_hash=None)
    return asyncio.run(parser.build_command(caller, request, key))[0], request.selected_body


class CoordinatorLog(Replayer):
    def __init__(self, total="1000000"):
        super().__init__(messages.COORDINATOR_GROUP)
        self._sequence = 0
        genesis = (
            *(commands.RegisterSite(get_site_member(name), b"x") for name in (*SITES, SPARE_SITE)),
            commands.CreateDataset(LINEAGE, create_schema(), "rho", SITES),
            commands.CreateAnalyst(ADMINISTRATOR, b"token", True),
        )
        self._apply_genesis(genesis)
        roster_id = self.dataset.roster_id
        policy = messages.Policy(pooled_max_colluding=0, pooled_roster_id=roster_id)
        view = messages.DatasetView(LINEAGE, total, policy, (roster_id,), None, {})
        self.views = dict.fromkeys((*SITES, SPARE_SITE), view)
        for site in self.views:
            self.rotate_snapshot(site, "s0")

    def _apply_genesis(self, genesis):
        self.apply_entry(commands.Genesis(genesis))
        self.start_incarnation()

    @property
    def machine(self):
        return self.application.machine

    @property
    def dataset(self):
        return self.machine.state.datasets[DATASET]

    @property
    def requests(self):
        return self.machine.state.requests

    def apply_entry(self, entry):
        self.apply_command(messages.encode(entry))

    def start_incarnation(self):
        self.apply_entry(commands.StartIncarnation(1, 0, 1))
        self.confirm_epoch()

    def confirm_epoch(self):
        state = self.machine.state
        for site in filter(state.needs_report, state.sites):
            self.apply_entry(commands.ConfirmSite(state.fence_id, site, (), 0))
        if any(map(state.needs_repair, state.sites)):
            self.submit_command(commands.FinishRepair(state.epoch, tuple(state.sites), ()))

    def restart_replica(self):
        self.migration.restore(self.migration.serialize())

    def submit_command(self, command, call=None):
        sequence = self._sequence = self._sequence + 1
        self.apply_entry(commands.Submission(b"origin", sequence, sequence, 0, command, call=call))
        return self.machine.state.sessions[b"origin"].outcomes[sequence]

    def create_analyst(self, name, quota=None):
        command = commands.CreateAnalyst(name, name.encode(), False, {DATASET: quota})
        assert self.submit_command(command).refusal is None

    def update_view(self, site, **changes):
        view = self.views[site] = replace(self.views[site], **changes)
        number = self.machine.state.sites[site].event_number + 1
        event = messages.SiteEvent(number=number, position=POSITION, datasets={DATASET: view})
        self.apply_entry(commands.RecordSiteEvent(site, event))

    def update_policy(self, site, **changes):
        self.update_view(site, policy=replace(self.views[site].policy, **changes))

    def rotate_snapshot(self, site, name, schema_version=1):
        snapshot = messages.SnapshotView(None, schema_version, bytes(32), False)
        snapshots = self.views[site].snapshots | {name: snapshot}
        self.update_view(site, current_snapshot=name, snapshots=snapshots)

    def change_roster(self, sites):
        assert self.submit_command(commands.ProposeRoster(DATASET, tuple(sites))).refusal is None
        roster_ids = list(filter(None, [self.dataset.proposed_roster_id]))
        for site in sites:
            self.update_view(site, roster_ids=(*self.views[site].roster_ids, *roster_ids))

    def finish_sweeps(self):
        while self.machine.can_continue_sweeps():
            self.apply_entry(commands.ContinueSweeps())

    def finish_roster_change(self):
        """Log what a leader does once the remaining sites have acknowledged the aborts."""
        self.finish_sweeps()
        for request in list(self.requests.values()):
            if request.withdrawal:
                self.refuse_release(request.release_id, request.withdrawal)
        self.finish_sweeps()

    def admit_names(self, names, analyst=ADMINISTRATOR, pinned_id=None, **fields):
        """Each of `names` stands for the definition of a statistic that costs rho 1."""
        definitions, costs = tuple(map(str.encode, names)), ("rho=1",) * len(names)
        command = commands.Admit(analyst, DATASET, pinned_id, 1, definitions, costs, columns=())
        return self.submit_command(replace(command, **fields))

    def admit_count(self, statistic, analyst=ADMINISTRATOR, key=None, **fields):
        """Admit a count with the fields of `statistic`, through the API's parser."""
        body = {"dataset": DATASET, "statistics": [{"kind": "count"} | statistic]} | fields
        return self.submit_command(build_admit_command(self, body, analyst, key))

    def admit_decided_count(self, statistic, *arguments, **fields):
        release_id = self.admit_count(statistic, *arguments, **fields).release_id
        self.decide_release(release_id)
        return release_id

    def create_retry_body(self, release_id, get_vocabulary={}.get):
        """Return the `request` of the 409 answer for a decided release that a drop has closed."""
        job = create_retry_job(self.machine, self.machine.get_release(release_id), get_vocabulary)
        return json.loads(job())

    def get_final_release(self, release_id, analyst=ADMINISTRATOR):
        return self.machine.get_release(follow_analyst(self.machine.archive, release_id, analyst))

    def decide_release(self, release_id):
        vote = (release_id, self.requests[release_id].attempt, b"signatures")
        self.apply_entry(
            commands.RecordVotes(b"call", self.machine.state.log_sequence, 0, {}, (vote,))
        )

    def publish_release(self, release_id):
        self.decide_release(release_id)
        self.apply_entry(commands.Publish(release_id, self.requests[release_id].attempt, {}, b"x"))

    def refuse_release(self, release_id, refusal=None, **fields):
        refusal = refusal or messages.Refusal("data_drift", "", SITES[:1])
        attempt = self.requests[release_id].attempt
        self.apply_entry(commands.Refuse(release_id, attempt, {}, refusal, **fields))
