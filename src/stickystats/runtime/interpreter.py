"""Selects the Python interpreter, and so the installed code, of a replica's next restart.

`cluster restart` names its own in a file beside the replica's configuration. A path in the call
would let the administrator's certificate run any program on a remote machine.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from stickystats.runtime.files import write_private_file

INTERPRETER_FILE_NAME = "next-interpreter"
IMPORT_TIMEOUT_S = 30.0


@contextmanager
def request_own_interpreter(config_path: Path) -> Iterator[None]:
    """Make a restart within this context run the replica with the caller's interpreter."""
    path = config_path.with_name(INTERPRETER_FILE_NAME)
    write_private_file(path, os.fsencode(sys.executable))
    try:
        yield
    finally:
        path.unlink(missing_ok=True)


def take_next_interpreter(config_path: Path) -> str:
    """Return the requested interpreter, or the running one. Blocks while it tests the former.

    Raises `ValueError` or `OSError` if this process cannot run a replica with it.
    """
    path = config_path.with_name(INTERPRETER_FILE_NAME)
    try:
        executable = os.fsdecode(path.read_bytes())
    except FileNotFoundError:
        return sys.executable
    path.unlink(missing_ok=True)
    if executable != sys.executable:
        command = [executable, "-P", "-c", "import stickystats.cluster.node"]
        try:
            subprocess.run(command, check=True, timeout=IMPORT_TIMEOUT_S, capture_output=True)
        except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
            cause = os.fsdecode(error.stderr or b"").strip().rpartition("\n")[2] or error
            raise ValueError(f"{executable} cannot import stickystats: {cause}") from error
    return executable
