import json
import logging
import subprocess
import sys

from stickystats.runtime.logs import JsonFormatter


def test_record_is_one_json_line_with_its_extra_fields():
    fields = {"msg": "peer %s", "args": ('a\n"b"',), "levelname": "INFO", "size_bytes": 3}
    line = JsonFormatter("site-01-r1").format(logging.makeLogRecord({**fields, "node": "other"}))
    record = json.loads(line)
    assert "\n" not in line
    assert record["message"] == 'peer a\n"b"'
    assert (record["node"], record["level"], record["size_bytes"]) == ("site-01-r1", "info", 3)


ROTATION_SCRIPT = """
import logging, pathlib, sys
from stickystats.runtime import logs
logs.MAX_LOG_SIZE_BYTES = 1000
logs.configure_logging("site-01-r1", log_path=pathlib.Path(sys.argv[1]))
for index in range(100):
    logging.info("record %d", index)
sys.exit("fatal error")
"""


def test_log_file_is_rotated_and_stderr_follows_it(tmp_path):
    path = tmp_path / "node.log"
    with path.open("ab") as file:
        subprocess.run([sys.executable, "-c", ROTATION_SCRIPT, path], stderr=file, check=False)
    sizes = {item.name: item.stat().st_size for item in tmp_path.iterdir()}
    assert sorted(sizes) == ["node.log", "node.log.1", "node.log.2", "node.log.3"]
    assert max(sizes.values()) < 1100
    *_, record, last_line = path.read_text().splitlines()
    assert (json.loads(record)["message"], last_line) == ("record 99", "fatal error")


def test_log_file_is_ignored_when_stderr_is_elsewhere(tmp_path):
    path = tmp_path / "node.log"
    path.touch()
    command = [sys.executable, "-c", ROTATION_SCRIPT, path]
    assert subprocess.run(command, capture_output=True, check=False).stderr.count(b"record") == 100
    assert path.read_text() == ""
