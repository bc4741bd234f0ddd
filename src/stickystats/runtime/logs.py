"""Structured logs: one JSON object per line on stderr.

Use the standard library: `logging.getLogger(__name__).info("connected", extra={"peer": name})`.
Never log a value, a row count, a key or a token.
"""

import json
import logging
import os
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

MAX_LOG_SIZE_BYTES = 16 << 20
LOG_BACKUP_COUNT = 3

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "asctime"}


class JsonFormatter(logging.Formatter):
    """Formats a record, with its `extra` fields, as one line of JSON."""

    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_ATTRIBUTES:
                fields.setdefault(name, value)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


class _StandardErrorFileHandler(RotatingFileHandler):
    """Rotates the file that stdout and stderr are redirected to, and redirects them again."""

    def doRollover(self) -> None:
        super().doRollover()
        assert self.stream is not None
        for descriptor in (1, 2):
            os.dup2(self.stream.fileno(), descriptor)


def configure_logging(node_name: str, level: str = "info", log_path: Path | None = None) -> None:
    """Log to stderr. If stderr is the file `log_path`, rotate it at MAX_LOG_SIZE_BYTES."""
    handler: logging.Handler = logging.StreamHandler()
    if log_path and log_path.is_file() and os.path.samestat(os.fstat(2), log_path.stat()):
        handler = _StandardErrorFileHandler(log_path, "a", MAX_LOG_SIZE_BYTES, LOG_BACKUP_COUNT)
    handler.setFormatter(JsonFormatter(node_name))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.captureWarnings(True)
