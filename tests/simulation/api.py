"""Submits a request's body to one coordinator replica, through the HTTP API's own parser."""

from functools import lru_cache
from types import SimpleNamespace

from msgspec.structs import replace

from stickystats.coordinator.api.authentication import Caller
from stickystats.coordinator.api.messages import ApiRequest
from stickystats.coordinator.api.parsing import BodyParser
from stickystats.coordinator.server.canonicalization import canonicalize_body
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
    if not machine.state.datasets[command.dataset].is_open:
        statistic_ids = list(map(get_statistic_id, command.definitions))
        release_id = get_release_id(machine.admission.resolve_network(command), statistic_ids)
        if not machine.admission.is_admitted(release_id):
            machine.registry.check_dataset_is_open(command.dataset)


def submit_body(node, analyst, body, key, **changes):
    """Return a future for the `Outcome`, as `Node.request` does. `changes` alter the command."""

    def submit_command(coordinator, resolve, is_current=False):
        parser = BodyParser(coordinator, SimpleNamespace(run_job=_run_job))
        request = ApiRequest("POST /v1/releases", None, {}, {}, key, body)
        try:
            caller = Caller(analyst, False, None)
            command, _ = run_coroutine(parser.build_command(caller, request, key))
            _check_dataset_is_open(coordinator.machine, command)
        except Refused as error:
            refusal = error.refusal
        except InvalidRequest as error:
            refusal = Refusal(INVALID_REQUEST, str(error))
        else:
            return coordinator.submit(replace(command, **changes), resolve)
        if is_current:
            return resolve(Outcome(refusal=refusal))
        node.replica.request_read(lambda: submit_command(coordinator, resolve, is_current=True))

    return node.request(submit_command)
