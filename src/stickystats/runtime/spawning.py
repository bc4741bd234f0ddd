"""Starts worker processes as new interpreters, for a replica that seldom needs one."""

import pickle
import socket
import subprocess
import sys
from collections.abc import Callable, Sequence


class Spawner:
    """A `ProcessStarter` that, unlike a fork server, costs nothing until its first use."""

    def start_process(
        self, main: Callable[[Sequence[socket.socket]], None], sockets: Sequence[socket.socket]
    ) -> Callable[[], None]:
        descriptors = [item.fileno() for item in sockets]
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, pickle.dumps((main, descriptors)).hex()],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            pass_fds=descriptors,
            start_new_session=True,  # For a CPU share of its own; see journal/scheduling.md.
        )

        def kill_process() -> None:
            process.kill()
            process.wait()

        return kill_process


def _run_main() -> None:
    main, descriptors = pickle.loads(bytes.fromhex(sys.argv[1]))
    main([socket.socket(fileno=descriptor) for descriptor in descriptors])


if __name__ == "__main__":
    _run_main()
