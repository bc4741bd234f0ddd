"""The promises hold under load when the coordinator and a site return to old disks together."""

import json

from tests.faults.checker import check_record
from tests.faults.record import read_record
from tests.faults.recorder import SOURCES_NAME, Options
from tests.faults.run import record_local_run, summarize_record


def test_promises_hold_when_both_sides_lose_the_same_interval(tmp_path):
    options = Options(seed=1, duration_s=5, rate_per_s=10, action_interval_s=2)
    directory = record_local_run(tmp_path, options, ["roll_back_both", "kill"])
    record = read_record(directory)
    violations = check_record(record, directory / SOURCES_NAME)
    assert not violations, json.dumps(violations, indent=2)  # pytest truncates a comparison.
    assert summarize_record(record)["actions"].keys() >= {"lost_log", "lost_time", "account"}
