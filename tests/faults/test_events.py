"""A short run with event requests, under load and faults."""

import json

from tests.faults.events import TABLE
from tests.faults.record import Call, Request, read_record
from tests.faults.recorder import Options
from tests.faults.run import record_local_run, report_record


def test_event_requests_keep_every_promise(tmp_path):
    options = Options(duration_s=8, rate_per_s=10, action_interval_s=2, has_events=True)
    directory = record_local_run(tmp_path, options, fault_interval_s=0.5)
    assert report_record(directory)
    record = read_record(directory)
    published = {call.request_number for call in record.select_events(Call) if call.status == 200}
    outputs = {
        request.output
        for request in record.select_events(Request)
        if request.number in published and TABLE in json.dumps(request.statistics)
    }
    assert outputs == {"sites", "pooled"}
