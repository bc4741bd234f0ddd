"""The promises hold under load when drops and rollbacks interrupt decided releases."""

import json

from tests.faults.checker import check_record
from tests.faults.decision_faults import DECISION_FAULTS
from tests.faults.record import Fault, read_record
from tests.faults.recorder import SOURCES_NAME, Options
from tests.faults.run import record_local_run


def test_promises_hold_when_a_site_stops_between_its_votes_and_its_commits(tmp_path):
    options = Options(seed=1, duration_s=5, rate_per_s=10, actions=["rotate"])
    directory = record_local_run(tmp_path, options, list(DECISION_FAULTS))
    record = read_record(directory)
    violations = check_record(record, directory / SOURCES_NAME)
    assert not violations, json.dumps(violations, indent=2)  # pytest truncates a comparison.
    assert {fault.kind for fault in record.select_events(Fault)} >= DECISION_FAULTS.keys()
