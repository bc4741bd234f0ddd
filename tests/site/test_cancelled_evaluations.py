"""An attempt that is aborted while the site evaluates it is in the audit trail."""

import pytest

from stickystats.protocol import messages
from stickystats.steward.audit_report import describe_record, merge_events
from tests.simulation.attempt_calls import Abort
from tests.simulation.direct import HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, PROBE_QUERIES


def list_request_records(site):
    records = map(describe_record, merge_events(site.application.machine.audit.scan()))
    return [record for record in records if record["release"]]


@pytest.mark.parametrize("is_job_finished", [False, True])
def test_abort_before_the_vote_leaves_one_record(is_job_finished):
    site, jobs = HonestSite("site-a"), []
    responder, prepare = site.application._responder, create_prepare(1, PROBE_QUERIES[:1])
    start_job, responder._start_job = responder._start_job, jobs.append
    assert site.send_calls(prepare) == [] and len(jobs) == 1
    for _ in range(2):
        assert len(site.send_calls(Abort(DATASET, 1))) == 1
    if is_job_finished:
        start_job(*jobs)
        [reply] = site.take_replies()
        assert reply.answer.refusals[1].code == messages.ABORTED
    [record] = list_request_records(site)
    assert (record["kind"], record["analyst"], record["cost"]) == ("abort", "ana", "0")
    assert record["release"] == prepare.release_id.hex() and len(record["statistics"]) == 1
    assert site.get_account() == ("0", "0")
