"""Evaluates deploy/stickystats.rules.yml with Prometheus's own `promtool`."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from stickystats.cluster.monitoring.metrics import GAUGES

RULES_PATH = Path(__file__).parents[3] / "deploy" / "stickystats.rules.yml"
DURATION_MINUTES = 3000  # Over two days, the age at which a backup is old.
REPLICA = 'group="coordinator",replica="r1"'
SITE = f'{REPLICA},site="north",dataset="people"'
HEALTHY_SERIES = {
    'up{job="stickystats"}': 1,
    f"stickystats_up{{{REPLICA}}}": 1,
    f"stickystats_has_leader{{{REPLICA}}}": 1,
    f"stickystats_problems{{{REPLICA}}}": 0,
    f'stickystats_roster_excluded_sites{{{REPLICA},dataset="patients"}}': 0,
    f"stickystats_missing_stores{{{REPLICA}}}": 0,
    f"stickystats_skipped_source_hosts{{{SITE}}}": 0,
    f"stickystats_disk_free_bytes{{{REPLICA}}}": 500,
    f"stickystats_disk_size_bytes{{{REPLICA}}}": 1000,
    f"stickystats_is_group_disk_full{{{REPLICA}}}": 0,
    f'stickystats_replica_score_seconds{{{REPLICA},scored_replica="r1"}}': 0,
    f"stickystats_protocol_version{{{REPLICA}}}": 7,
    f"stickystats_last_backup_time_seconds{{{REPLICA}}}": 86400,
    'stickystats_last_backup_time_seconds{group="coordinator",replica="r2"}': 0,
    f"stickystats_site_protocol_version{{{SITE}}}": 7,
    f'stickystats_site_state{{{SITE},state="paused"}}': "stale",
    f'stickystats_site_state{{{SITE},state="serving"}}': 1,
    f"stickystats_budget_charged{{{SITE}}}": 90,
    f"stickystats_budget_total{{{SITE}}}": 100,
}


def test_rules_use_only_exported_metrics():
    assert set(re.findall(r"stickystats_(\w+)", RULES_PATH.read_text())) <= GAUGES.keys()


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
@pytest.mark.parametrize(
    ("metric", "value", "fault_minutes", "expected_alerts"),
    [
        ("up", 1, 70, []),
        ("up", 0, 5, ["ExporterDown"]),
        ("up", "stale", 5, ["ExporterDown"]),
        ("stickystats_up", 0, 1, []),
        ("stickystats_up", 0, 5, ["ReplicaDown"]),
        ("stickystats_has_leader", 0, 5, ["NoLeader"]),
        ("stickystats_has_leader", "stale", 5, ["NoLeader"]),
        ("stickystats_problems", 1, 5, ["Problem"]),
        ("stickystats_roster_excluded_sites", 1, 5, ["SiteExcluded"]),
        ("stickystats_site_state", 1, 5, ["SiteNotServing"]),
        ("stickystats_missing_stores", 1, 5, []),
        ("stickystats_missing_stores", 1, 35, ["StoreMissing"]),
        ("stickystats_skipped_source_hosts", 1, 5, ["SourceSkipped"]),
        ("stickystats_disk_free_bytes", 99, 15, ["DiskLow"]),
        ("stickystats_disk_free_bytes", 490, 120, []),
        ("stickystats_disk_free_bytes", 250, 120, ["DiskFilling"]),
        ("stickystats_is_group_disk_full", 1, 5, ["GroupDiskFull"]),
        ("stickystats_replica_score_seconds", 0.05, 15, ["ReplicaSlow"]),
        ("stickystats_budget_charged", 91, 5, ["BudgetLow"]),
        ("stickystats_protocol_version", 8, 70, ["SiteOutdated"]),
        ("stickystats_last_backup_time_seconds", 0, 70, ["BackupOld"]),
    ],
)
def test_fault_fires_exactly_its_alerts(tmp_path, metric, value, fault_minutes, expected_alerts):
    """The first series of `metric` has `value` for the last `fault_minutes`."""
    values = {series: [item] * (DURATION_MINUTES + 1) for series, item in HEALTHY_SERIES.items()}
    faulty_series = next(series for series in values if series.startswith(metric + "{"))
    values[faulty_series][-fault_minutes:] = [value] * fault_minutes
    expectation = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{DURATION_MINUTES}m",
        "exp_samples": [
            {"labels": f'{{alertname="Stickystats{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    inputs = [{"series": series, "values": " ".join(map(str, values[series]))} for series in values]
    case = {"interval": "1m", "input_series": inputs, "promql_expr_test": [expectation]}
    (path := tmp_path / "test.json").write_text(
        json.dumps({"rule_files": [str(RULES_PATH)], "tests": [case]})
    )
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
