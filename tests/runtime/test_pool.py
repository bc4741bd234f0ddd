import asyncio
import errno
import os
import select
import signal
import socket
import subprocess
import sys
import time
from contextlib import closing
from functools import partial
from unittest.mock import patch

import pytest
import uvloop

from benchmarks.usage import list_process_tree
from stickystats.coordinator.server.fork_server import ForkServer
from stickystats.runtime import pool as pool_module
from stickystats.runtime.pool import WorkerError, WorkerPool
from tests.support.network import wait_until


@pytest.fixture
def fork_server():
    with closing(ForkServer()) as server:
        yield server


def run_with_pool(fork_server, scenario):
    async def run_scenario():
        pool = WorkerPool(fork_server, core_count=2)
        try:
            async with asyncio.timeout(60):
                await scenario(pool)
        finally:
            pool.close()

    uvloop.run(run_scenario())


def list_workers(fork_server):
    return list_process_tree(fork_server.pid)[1:]


def get_worker_pid(pool):
    return pool.run_job(os.getpid, is_heavy=False)


def exit_once(marker_path):
    if not marker_path.exists():
        marker_path.touch()
        os._exit(1)
    return "done"


def test_concurrent_jobs_get_their_own_results(fork_server):
    async def check_results(pool):
        inputs = [b"x" * size for size in (1, 5_000_000, *range(2, 200))]
        jobs = [pool.run_job(partial(bytes.upper, item), is_heavy=False) for item in inputs]
        assert await asyncio.gather(*jobs) == [item.upper() for item in inputs]
        assert len(list_workers(fork_server)) == 2

    run_with_pool(fork_server, check_results)


def test_exception_of_a_job_is_raised_and_its_worker_lives_on(fork_server):
    async def check_exception(pool):
        pid = await get_worker_pid(pool)
        with pytest.raises(ValueError, match="invalid literal"):
            await pool.run_job(partial(int, "x"), is_heavy=False)
        assert await get_worker_pid(pool) == pid

    run_with_pool(fork_server, check_exception)


def test_heavy_job_goes_to_the_worker_that_ran_the_previous_one(fork_server):
    async def check_workers(pool):
        expected_pid = await pool.run_job(os.getpid, is_heavy=True)
        for _ in range(20):
            await asyncio.gather(
                get_worker_pid(pool), get_worker_pid(pool)
            )  # Reorders the workers.
            assert await pool.run_job(os.getpid, is_heavy=True) == expected_pid

    run_with_pool(fork_server, check_workers)


def test_small_jobs_run_while_heavy_jobs_block(fork_server, tmp_path):
    paths = [tmp_path / "first", tmp_path / "second"]
    for path in paths:
        os.mkfifo(path)

    async def check_order(pool):
        heavy_results = asyncio.gather(
            *(pool.run_job(path.read_bytes, is_heavy=True) for path in paths)
        )
        with await asyncio.to_thread(paths[0].open, "wb") as first_fifo:
            assert await get_worker_pid(pool)
            first_fifo.write(b"1")
        await asyncio.to_thread(paths[1].write_bytes, b"2")
        assert await heavy_results == [b"1", b"2"]

    run_with_pool(fork_server, check_order)


def compute_and_read(path):
    stop_s = time.process_time() + 1.5 * pool_module.MAX_LIGHT_CPU_TIME_S
    while time.process_time() < stop_s:
        continue
    return path.read_bytes()


def test_light_jobs_that_compute_for_long_leave_a_worker_free(fork_server, tmp_path):
    paths = [tmp_path / "first", tmp_path / "second"]
    for path in paths:
        os.mkfifo(path)

    async def check_order(pool):
        jobs = [pool.run_job(partial(compute_and_read, path), is_heavy=False) for path in paths]
        results = asyncio.gather(*jobs)
        await asyncio.sleep(0)  # Both workers are occupied.
        assert await get_worker_pid(pool)
        await asyncio.gather(*[asyncio.to_thread(path.write_text, path.name) for path in paths])
        assert await results == [b"first", b"second"]

    run_with_pool(fork_server, check_order)


def test_job_is_retried_once_when_its_worker_dies(fork_server, tmp_path):
    async def check_retries(pool):
        assert await pool.run_job(partial(exit_once, tmp_path / "marker"), is_heavy=True) == "done"
        with pytest.raises(WorkerError, match="2 workers died"):
            await pool.run_job(partial(os._exit, 1), is_heavy=False)
        assert await get_worker_pid(pool)

    run_with_pool(fork_server, check_retries)


def test_job_fails_if_no_worker_can_start():
    fork, test_pid = os.fork, os.getpid()

    def fork_in_test_process_only():
        if os.getpid() != test_pid:
            raise OSError(errno.EAGAIN, "the process limit is reached")
        return fork()

    async def check_failure(pool):
        with pytest.raises(WorkerError, match="failed to start"):
            await get_worker_pid(pool)

    with patch.object(os, "fork", fork_in_test_process_only), closing(ForkServer()) as server:
        run_with_pool(server, check_failure)
        assert server.is_running()
        os.kill(server.pid, signal.SIGKILL)
        wait_until(lambda: not server.is_running())
        run_with_pool(server, check_failure)


def test_job_of_a_hung_worker_times_out_and_the_worker_is_killed(fork_server):
    async def check_timeout(pool):
        hung_pid = await get_worker_pid(pool)
        os.kill(hung_pid, signal.SIGSTOP)
        with (
            patch.object(pool_module, "JOB_TIMEOUT_S", 0.01),
            pytest.raises(WorkerError, match="did not finish"),
        ):
            await get_worker_pid(pool)
        new_pid = await get_worker_pid(pool)
        assert list_workers(fork_server) == [new_pid] != [hung_pid]

    run_with_pool(fork_server, check_timeout)


def test_idle_pool_keeps_one_worker_and_grows_again(fork_server, monkeypatch):
    async def check_exit(pool):
        for _ in range(2):
            pids = set(await asyncio.gather(get_worker_pid(pool), get_worker_pid(pool)))
            assert len(pids) == 2
            pool.stop_idle_workers()
            wait_until(lambda: len(list_workers(fork_server)) == 1)
            assert await get_worker_pid(pool) in pids

    monkeypatch.setattr(pool_module, "IDLE_TIMEOUT_S", 0)
    run_with_pool(fork_server, check_exit)


def test_cancelled_job_frees_its_slot(fork_server, tmp_path):
    os.mkfifo(path := tmp_path / "fifo")

    async def check_pool(pool):
        job = asyncio.create_task(pool.run_job(path.read_bytes, is_heavy=True))
        with await asyncio.to_thread(path.open, "wb"):
            job.cancel()
        assert await pool.run_job(partial(len, b"xy"), is_heavy=True) == 2
        assert pool.job_count == 0

    run_with_pool(fork_server, check_pool)


def test_workers_do_not_inherit_sockets(fork_server):
    async def check_socket_closes(pool):
        local, remote = socket.socketpair()
        remote.set_inheritable(True)
        await get_worker_pid(pool)
        remote.close()
        with local:
            assert local.recv(1, socket.MSG_DONTWAIT) == b""

    run_with_pool(fork_server, check_socket_closes)


def test_worker_runs_the_version_that_its_replica_imported(tmp_path, monkeypatch):
    module_path = tmp_path / "installed_module.py"
    module_path.write_text("def get_version(): return 1")
    monkeypatch.syspath_prepend(tmp_path)
    get_version = __import__("installed_module").get_version

    async def check_version(pool):
        assert await pool.run_job(get_version, is_heavy=False) == 1

    with closing(ForkServer()) as server:
        module_path.write_text("raise ImportError('half installed')")
        run_with_pool(server, check_version)


def test_busy_workers_exit_when_the_parent_is_killed():
    program = (
        "import asyncio, os, signal\n"
        "from stickystats.coordinator.server.fork_server import ForkServer\n"
        "from stickystats.runtime.pool import WorkerPool\n"
        "def kill_parent(pid=os.getpid()):\n"
        "    os.kill(pid, 9)\n"
        "    signal.pause()\n"
        "asyncio.run(WorkerPool(ForkServer(), 2).run_job(kill_parent, is_heavy=True))"
    )
    with subprocess.Popen([sys.executable, "-c", program], stderr=subprocess.PIPE) as parent:
        assert parent.wait() == -9
        # The workers share the parent's standard error, so EOF means that all have exited.
        assert select.select([parent.stderr], [], [], 30)[0]
        assert parent.stderr.read() == b""
