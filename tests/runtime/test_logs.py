import json
import logging

from stickystats.runtime.logs import JsonFormatter


def test_record_is_one_json_line_with_its_extra_fields():
    fields = {"msg": "peer %s", "args": ('a\n"b"',), "levelname": "INFO", "size_bytes": 3}
    line = JsonFormatter("site-01-r1").format(logging.makeLogRecord({**fields, "node": "other"}))
    record = json.loads(line)
    assert "\n" not in line
    assert record["message"] == 'peer a\n"b"'
    assert (record["node"], record["level"], record["size_bytes"]) == ("site-01-r1", "info", 3)
