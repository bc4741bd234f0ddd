"""As `file_faults`, but in the C library, so that the calls of SQLite and the log thread fail too.

A server process preloads system_call_faults.c, and forks a child for each function.
"""

import ctypes
import os
import signal
import subprocess
import sys
import traceback
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path

# "persistent" fails every later call too, and "killed" sends SIGKILL in place of the call.
MODES = ("once", "persistent", "killed")


class FaultServer:
    """Runs one child at a time."""

    def __init__(self, connection, report_path):
        self._connection, self._report_path = connection, report_path
        self._pid = self._exit_status = None

    def start_child(self, function, directory=None, call_index=0, mode="once"):
        """Fail call number `call_index` below `directory`. `function` returns the exit status."""
        self.kill_child()
        self._report_path.write_text("")
        self._connection.send((function, directory, call_index, mode, self._report_path))
        self._pid = self._connection.recv()

    def get_exit_status(self, timeout_s=0):
        """Return None while the child runs."""
        if self._pid and self._connection.poll(timeout_s):
            self._pid, self._exit_status = None, self._connection.recv()
        return None if self._pid else self._exit_status

    def run_child(self, *arguments):
        self.start_child(*arguments)
        return self.get_exit_status(timeout_s=None)

    def kill_child(self):
        if self.get_exit_status() is None and self._pid:
            with suppress(ProcessLookupError):
                os.kill(self._pid, signal.SIGKILL)
            self.get_exit_status(timeout_s=None)

    def get_failed_call(self):
        """Return the name and the path of the latest child's failed call, or ""."""
        return self._report_path.read_text()


@contextmanager
def start_fault_server(directory, module_names):
    """The server imports `module_names`, so that its children need not."""
    library_path, source_path = directory / "faults.so", Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", library_path, "-ldl"], check=True)
    preload = f"{os.environ.get('LD_PRELOAD', '')} {library_path}"
    connection, server_end = Pipe()
    process = subprocess.Popen(
        [sys.executable, "-m", __name__, str(server_end.fileno()), *module_names],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"LD_PRELOAD": preload, "OPENBLAS_NUM_THREADS": "1"},
        pass_fds=[server_end.fileno()],
    )
    server_end.close()
    with process, connection:
        server = FaultServer(connection, directory / "failed-call.txt")
        try:
            yield server
        finally:
            server.kill_child()


def _run_child(function, directory, call_index, mode, report_path):
    try:
        os.setsid()
        if directory is not None:
            descriptor = os.open(report_path, os.O_WRONLY)
            arguments = (bytes(directory.resolve()), call_index, MODES.index(mode), descriptor)
            ctypes.CDLL(None).set_fault(*arguments)
        os._exit(function() or 0)
    except BaseException:
        traceback.print_exc()
        os._exit(os.EX_SOFTWARE)


def _serve_requests(connection):
    while True:
        request = connection.recv()
        if not (pid := os.fork()):
            connection.close()
            _run_child(*request)
        connection.send(pid)
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        with suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)
        connection.send(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))


if __name__ == "__main__":
    for module_name in sys.argv[2:]:
        __import__(module_name)
    with suppress(EOFError):
        _serve_requests(Connection(int(sys.argv[1])))
