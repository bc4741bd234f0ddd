"""Production applications on an in-memory log that commits at once, driven by test messages."""

from decimal import Decimal

from stickystats.consensus.interface import Peer
from stickystats.consensus.storage.disk import DiskLevel
from stickystats.coordinator.commit.coordinator import Coordinator
from stickystats.privacy.amounts import format_amount
from stickystats.protocol import messages
from stickystats.protocol.batch import open_batch
from stickystats.protocol.document import assemble_document
from stickystats.protocol.roster import get_roster_id
from stickystats.protocol.signed_values import InvalidReply
from stickystats.query.identity import get_network_snapshot_id, get_release_id, get_statistic_id
from stickystats.site.commit.participant import Participant
from stickystats.site.server.workers import compute_noisy_values
from stickystats.versions import MAX_PROTOCOL_VERSION
from tests.simulation import fixtures
from tests.simulation.attempt_calls import Prepare, join_calls, split_answer
from tests.simulation.fixtures import DATASET

SITE_NAMES = ["site-a", "site-b", "site-c"]
ROSTER = fixtures.create_roster(SITE_NAMES)
COORDINATOR_PEER = Peer(messages.COORDINATOR_GROUP, "coordinator-r1")


class MemoryRecords(dict):
    put = dict.__setitem__

    def scan(self, prefix, start=b""):
        keys = sorted(key for key in self if key.startswith(prefix) and key >= prefix + start)
        return ((key, self[key]) for key in keys)


class DirectGroup:
    """A leader whose proposals apply at the next `flush`."""

    term, leader_name, is_trusted, peer_names = 1, "leader", True, ()
    protocol_version = MAX_PROTOCOL_VERSION
    disk_level = DiskLevel.OK

    def __init__(self, create_application):
        self.records = MemoryRecords()
        self.log = []
        self.tasks = []  # Run before the next entry is applied.
        self.now_ms = 0.0
        self._applied_count = 0
        self._create_application = create_application
        self._start_application(None)

    def _start_application(self, state):
        self.application = self._create_application(self)
        self.application.restore(state)
        self.application.set_leadership(True)

    def propose(self, command):
        self.log.append(command)

    def request_read(self, callback):
        self.tasks.append(callback)

    def flush(self, elapsed_ms=0):
        """Run until nothing is pending, and return the (peer, payload) output."""
        self.now_ms += elapsed_ms
        self.application.tick(self.now_ms)
        output = self.application.flush()
        while self.tasks or self._applied_count < len(self.log):
            while self.tasks:
                self.tasks.pop(0)()
            for command in self.log[self._applied_count :]:
                self._applied_count += 1
                self.application.apply(command)
            output += self.application.flush()
        return output

    def restart(self):
        """Continue from a checkpoint, which must decode to the state that it was made from."""
        self.flush()
        state = self.application.serialize()
        self._start_application(state)
        assert self.application.serialize() == state


class HonestSite(DirectGroup):
    def __init__(self, name, total="0.3", unit="epsilon"):
        keys = fixtures.get_site_keys(name)
        genesis = fixtures.create_join_commands(name, ROSTER, unit, Decimal(total))

        def run_job(job):
            true_values = fixtures.Table(job.fingerprint).evaluate(job.statistics)
            values = compute_noisy_values(true_values, job, keys.noise_key)
            self.application.finish_job(job, values)

        def start_job(job):
            self.tasks.append(lambda: run_job(job))

        self.name = name
        self._call_bodies = {}
        self.peer = Peer(name, f"{name}-r1")
        super().__init__(lambda group: Participant(group, name, keys, genesis, start_job, int))
        self.flush()

    @property
    def dataset(self):
        return self.application.machine.state.datasets[DATASET]

    def get_account(self):
        """Return (charged, reserved)."""
        return format_amount(self.dataset.charged), format_amount(self.dataset.reserved)

    def receive(self, message):
        self.application.receive(COORDINATOR_PEER, messages.encode(message))

    def send_calls(self, *calls, position=None):
        """Deliver `calls` before one flush, and return the answers, attempt by attempt.

        Each is the body of a call, or one of `attempt_calls`, which makes a batch of one.
        """
        for call in calls:
            body = call if isinstance(call, messages.CallBody) else join_calls(call)
            self._call_bodies[call_id := len(self._call_bodies).to_bytes(4)] = body
            self.receive(messages.Call(position, call_id, 1, messages.encode_body(body)))
        return [
            part
            for reply in self.take_replies()
            for part in split_answer(self._call_bodies[reply.call_id], reply.answer)
        ]

    def take_replies(self):
        output = [messages.decode_site_message(payload) for _, payload in self.flush()]
        return [item for item in output if isinstance(item, messages.Reply)]

    def submit(self, command):
        errors = []
        self.application.submit(command, errors.append)
        self.flush()
        assert errors == [None]


def create_prepare(attempt, queries, roster=ROSTER, snapshots=None, floor=0):
    """Return a valid call for `queries`, which may also be raw definitions."""
    roster_id, snapshots = get_roster_id(roster), snapshots or ("s0",) * len(roster.members)
    definitions = tuple(getattr(query, "definition", query) for query in queries)
    network_id = get_network_snapshot_id(roster_id, roster.lineage, snapshots)
    release_id = get_release_id(network_id, list(map(get_statistic_id, definitions)))
    network = messages.encode(messages.NetworkSnapshot(roster_id, tuple(snapshots)))
    return Prepare(DATASET, attempt, floor, release_id, network, definitions, "ana", "")


class HonestCoordinator(DirectGroup):
    """A coordinator connected to honest sites, in whose name a test can send other messages."""

    def __init__(self, unit="epsilon"):
        genesis = fixtures.create_coordinator_genesis(SITE_NAMES, {DATASET: SITE_NAMES}, unit, {})

        def run_assembly(job):
            try:
                documents = list(map(assemble_document, open_batch(job)))
            except InvalidReply:
                documents = [b""] * len(job.releases)
            self.application.finish_assembly(job.call_id, dict(enumerate(documents)))

        def create_application(group):
            return Coordinator(
                group,
                len(self.log).to_bytes(16),
                genesis,
                lambda job: self.tasks.append(lambda: run_assembly(job)),
                lambda: self.unix_time_ms,
            )

        self.unix_time_ms = 0
        super().__init__(create_application)
        self.sites = {name: HonestSite(name, "10", unit) for name in SITE_NAMES}
        for site in self.sites.values():
            site.application.set_connected(COORDINATOR_PEER, True)
        self.exchange_messages()

    def receive(self, site_name, message):
        self.application.receive(self.sites[site_name].peer, messages.encode(message))

    def answer_call(self, site_name, attempt, answer):
        """Answer the call that is in progress for `attempt`, in the name of a site."""
        rounds = self.application.driver.caller.rounds.values()
        [call_id] = [item.call_id for item in rounds if attempt in item.body.attempts]
        position = messages.Position(0, bytes(32), bytes(32))
        self.receive(site_name, messages.Reply(position, call_id, answer))

    def exchange_messages(self, elapsed_ms=0, silent_site=None):
        """Deliver messages until there are none. `silent_site` gets none and sends none."""
        sites = {name: site for name, site in self.sites.items() if name != silent_site}
        has_output = True
        while has_output:
            has_output = False
            for peer, payload in self.flush(elapsed_ms):
                if peer.group in sites:
                    sites[peer.group].application.receive(COORDINATOR_PEER, payload)
            for site in sites.values():
                for _, payload in site.flush(elapsed_ms):
                    has_output = True
                    self.application.receive(site.peer, payload)
            elapsed_ms = 0

    def submit(self, command):
        """Return the outcome of `command`. Calls that it causes are lost, and resent later."""
        outcomes = []
        self.application.submit(command, outcomes.append)
        self.flush()
        return outcomes[0]

    def admit_request(self, *queries):
        return self.submit(fixtures.create_admit_command(fixtures.ADMINISTRATOR, queries))
