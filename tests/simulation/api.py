"""Calls one coordinator replica as the HTTP API does, and with the API's own parser."""

from functools import lru_cache
from types import SimpleNamespace

from msgspec.structs import replace

from stickystats.coordinator.api.authentication import Caller
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.server.canonicalization import canonicalize_body
from stickystats.coordinator.state.archive import Redirect, Saved
from stickystats.coordinator.state.model import Outcome, Refused
from stickystats.protocol.messages import Refusal
from stickystats.query.errors import InvalidRequest
from stickystats.query.identity import get_release_id, get_statistic_id
from tests.simulation.scheduler import run_coroutine

INVALID_REQUEST = "invalid_request"


@lru_cache(maxsize=32_768)
def _call_cached(function, *arguments):
    return function(*arguments)


async def _run_job(analyst, size_bytes, job, **options):
    return _call_cached(job.func, *job.args) if job.func is canonicalize_body else job()


def _check_dataset_is_open(machine, command):
    """As the release handler does, refuse a new request to a closed dataset without an entry."""
    if not machine.admission.gate.is_open(command.dataset):
        statistic_ids = list(map(get_statistic_id, command.definitions))
        release_id = get_release_id(
            machine.admission.checks.resolve_network(command), statistic_ids
        )
        if not isinstance(machine.archive.get_release(release_id), Saved | Redirect):
            machine.admission.gate.check_dataset(command.dataset)


def _build_command(coordinator, analyst, body, key):
    """Return the `Admit`, or the `Refusal` of a request that needs no log entry."""
    parser = BodyParser(coordinator, SimpleNamespace(run_job=_run_job))
    request = ApiRequest("POST /v1/releases", None, {}, {}, key, body)
    try:
        command, _ = run_coroutine(parser.build_command(Caller(analyst, False, None), request, key))
        _check_dataset_is_open(coordinator.machine, command)
    except Refused as error:
        return error.refusal
    except InvalidRequest as error:
        return Refusal(INVALID_REQUEST, str(error))
    return command


def submit_body(node, analyst, body, key, **changes):
    """Return a future for the `Outcome`, as `Node.request` does. `changes` alter the command."""
    fields = (analyst, body, key)

    def submit_command(coordinator, resolve, is_current=False):
        # Most calls are retries at a closed dataset, whose state has not changed since.
        result = coordinator.cached_refusals.get(fields) or _build_command(coordinator, *fields)
        if not isinstance(result, Refusal):
            return coordinator.submit(replace(result, **changes), resolve)
        coordinator.cached_refusals[fields] = result
        if is_current:
            return resolve(Outcome(refusal=result))
        node.replica.request_read(lambda: submit_command(coordinator, resolve, is_current=True))

    return node.request(submit_command)


def select_node(world):
    return world.random.choice(world.api_nodes or world.coordinator.nodes)


def confirm_command(world, command):
    """Submit `command` to any replica, and return whether it is known to have taken effect."""
    node = select_node(world)
    outcome = yield node.request(lambda coordinator, resolve: coordinator.submit(command, resolve))
    return outcome is not None and outcome.refusal is None


def read_state(world, read_machine):
    """Read any replica behind a barrier, as the API does. Return `None` if the replica stops."""
    node = select_node(world)

    def request_read(coordinator, resolve):
        node.replica.request_read(lambda: resolve(read_machine(coordinator.machine)))

    return (yield node.request(request_read))
