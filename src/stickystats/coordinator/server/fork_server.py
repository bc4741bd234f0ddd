"""Starts a replica's worker and front-end processes, as forks of one idle copy of the replica.

The copy is made at boot, after the imports and before any thread, key or state exists. So a process
starts in milliseconds, shares the memory of the imported modules, and runs the replica's own
version even while another one is being installed. See journal/coordinator-processes.md.
"""

import gc
import itertools
import logging
import os
import pickle
import signal
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from logging.handlers import WatchedFileHandler

logger = logging.getLogger(__name__)

MAX_COMMAND_BYTES = 64 << 10
MAX_SOCKET_COUNT = 64
MAX_UNANSWERED_CHECKS = 40
EXIT_TIMEOUT_S = 5.0

# The main function of a process. It gets the sockets that were passed to `start_process`.
ProcessMain = Callable[[Sequence[socket.socket]], None]


class ForkServer:
    """The replica's handle on the copy. If the replica exits, the copy kills every process."""

    def __init__(self) -> None:
        self._socket, server_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._numbers = itertools.count()
        self._unanswered_count = 0
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is ignored, `waitpid` fails.
        gc.freeze()  # A collection writes to each object that it visits, which unshares its page.
        with server_socket:
            self.pid = _fork_process(partial(_serve_commands, server_socket), self._socket)
        self._socket.setblocking(False)

    def start_process(
        self, main: ProcessMain, sockets: Sequence[socket.socket]
    ) -> Callable[[], None]:
        """Return a function that kills the process. `main` must be picklable. Raises `OSError`.

        This closes `sockets`, so their peers see the end of the stream once the process has ended
        or has failed to start.
        """
        number = next(self._numbers)
        try:
            descriptors = [item.fileno() for item in sockets]
            socket.send_fds(self._socket, [pickle.dumps((number, main))], descriptors)
        finally:
            for item in sockets:
                item.close()
        return partial(self._kill_process, number)

    def is_running(self) -> bool:
        """Return False if the copy has exited, or has answered none of the last calls."""
        self._unanswered_count += 1
        self._kill_process(-1)  # Every command is acknowledged, and this one does nothing else.
        try:
            while self._socket.recv(1):
                self._unanswered_count = 0
        except OSError as error:
            is_open = isinstance(error, BlockingIOError)
            return is_open and self._unanswered_count < MAX_UNANSWERED_CHECKS
        return False

    def close(self) -> None:
        """Return once every process has ended, and so has closed its listening sockets."""
        with self._socket, suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
            self._socket.settimeout(EXIT_TIMEOUT_S)
            while self._socket.recv(1):
                pass
        os.kill(self.pid, signal.SIGKILL)  # If it hangs, each process ends when its channel closes.
        os.waitpid(self.pid, 0)

    def _kill_process(self, number: int) -> None:
        with suppress(OSError):  # Without the fork server, a process ends when its channel closes.
            self._socket.send(pickle.dumps((number, None)))


def _fork_process(main: Callable[[], None], parent_socket: socket.socket) -> int:
    if pid := os.fork():
        return pid
    try:
        parent_socket.close()
        # Linux's autogroups divide CPU time by session, so on a busy host the processes of one
        # session would take most of the event loop's share. See journal/scheduling.md.
        os.setsid()
        main()
        os._exit(0)
    except Exception:
        logger.exception("a child process failed")
    finally:
        os._exit(1)  # Returning would continue the parent's program.


def _serve_commands(connection: socket.socket) -> None:
    _reset_inherited_handlers()
    pids: dict[int, int] = {}  # A process is reaped only after its kill, so no pid is reused.
    try:
        with suppress(ConnectionError):
            while (message := socket.recv_fds(connection, MAX_COMMAND_BYTES, MAX_SOCKET_COUNT))[0]:
                number, main = pickle.loads(message[0])
                with suppress(BlockingIOError):
                    connection.send(b"\0", socket.MSG_DONTWAIT)
                if main is None:
                    _kill_processes([pids.pop(number)] if number in pids else [])
                    continue
                sockets = [socket.socket(fileno=descriptor) for descriptor in message[1]]
                try:
                    pids[number] = _fork_process(partial(main, sockets), connection)
                except OSError as error:
                    logger.error("a child process failed to start: %s", error)
                for item in sockets:
                    item.close()
    finally:
        _kill_processes(list(pids.values()))


def _kill_processes(pids: Sequence[int]) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for pid in pids:
        os.waitpid(pid, 0)


def _reset_inherited_handlers() -> None:
    """A signal must not reach the replica's event loop, and only the replica rotates its log."""
    signal.set_wakeup_fd(-1)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_DFL)
    for index, handler in enumerate(logging.root.handlers):
        if isinstance(handler, logging.FileHandler):
            logging.root.handlers[index] = WatchedFileHandler(handler.baseFilename)
            logging.root.handlers[index].setFormatter(handler.formatter)
