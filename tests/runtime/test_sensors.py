"""The sensors and the watchdog, with real threads."""

import asyncio
import errno
import os
import socket
import threading
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
import uvloop

from stickystats.runtime import sensors as sensors_module
from stickystats.runtime.net.connection import Connection, SegmentCounts
from stickystats.runtime.sensors import Sensors, StealTime, ThreadTimes
from stickystats.runtime.watchdog import BUSY_METHOD, CHECK_INTERVAL_S, Watchdog
from tests.support.network import wait_until


class CountingConnection:
    sent_count = lost_count = 0

    def read_segment_counts(self):
        return SegmentCounts(self.sent_count, self.lost_count)


def measure_loss_rates(monkeypatch, get_lost_counts):
    """`get_lost_counts` maps a reading's index to the losses of two connections, of 10 segments."""
    connections, rates = [CountingConnection(), CountingConnection()], []
    clock = SimpleNamespace(monotonic=lambda: 0, process_time=time.process_time)
    monkeypatch.setattr(sensors_module, "time", clock)
    with closing(Sensors(lambda: connections)) as sensors:
        clock.monotonic = lambda: 0.2 * (len(rates) + 1)
        for index in range(20):
            for connection, lost_count in zip(connections, get_lost_counts(index), strict=True):
                connection.sent_count += 10
                connection.lost_count += lost_count
            rates.append(sensors.read_sensors().loss_rate)
    return rates


def test_steady_loss_on_every_connection_is_reported(monkeypatch):
    assert 0.08 < measure_loss_rates(monkeypatch, lambda index: (1, 1))[-1] <= 0.1


def test_loss_on_one_connection_is_not_reported(monkeypatch):
    assert max(measure_loss_rates(monkeypatch, lambda index: (5, 0))) == 0


def test_burst_counts_as_one_loss_per_connection(monkeypatch):
    assert max(measure_loss_rates(monkeypatch, lambda index: [9 * (index == 15)] * 2)) < 0.01


def test_busy_time_includes_the_cpu_time():
    with closing(Sensors(list)) as sensors:
        first, end_s = sensors.read_sensors(), time.process_time() + 0.05
        while time.process_time() < end_s:
            pass
        second = sensors.read_sensors()
    assert second.busy_time_ms - first.busy_time_ms >= 50
    assert second.cpu_set_id == first.cpu_set_id != 0


@pytest.mark.parametrize(
    ("steal_percentages", "expected_load"), [([40] * 20, 9.9), ([8] * 20, 0), ([0, 0, 30], 0)]
)
def test_lasting_steal_time_counts_as_load(tmp_path, monkeypatch, steal_percentages, expected_load):
    path, steal_count, total_count = tmp_path / "stat", 5000, 5000

    def write_counts():
        path.write_text(f"cpu  7 0 7 {total_count - steal_count} 0 0 0 {steal_count} 0 0\ncpu0 1")

    write_counts()
    clock = SimpleNamespace(monotonic=lambda: total_count / 100, process_time=time.process_time)
    monkeypatch.setattr(sensors_module, "time", clock)
    monkeypatch.setattr(sensors_module, "StealTime", lambda: StealTime(str(path)))
    monkeypatch.setattr(Sensors, "_read_machine_load", lambda self: 0)
    monkeypatch.setattr(ThreadTimes, "take_durations_s", lambda self: (0, 0))
    with closing(Sensors(list)) as sensors:
        for percentage in steal_percentages:
            steal_count, total_count = steal_count + percentage, total_count + 100
            write_counts()
            readings = sensors.read_sensors()
    assert readings.cpu_load == pytest.approx(expected_load, abs=0.1)


def test_thread_times_survive_the_limit_on_descriptors(monkeypatch):
    def fail_open(*arguments):
        raise OSError(errno.EMFILE, "Too many open files")

    with closing(ThreadTimes()) as times, monkeypatch.context() as patch:
        patch.setattr(sensors_module.os, "open", fail_open)
        assert times.take_durations_s() == (0, 0)


def test_descriptor_of_an_ended_thread_is_closed():
    with closing(ThreadTimes()) as times:
        is_finished = threading.Event()
        thread = threading.Thread(target=is_finished.wait)
        thread.start()
        times.take_durations_s()
        descriptor = times._files[thread].descriptor
        is_finished.set()
        thread.join()
        assert min(times.take_durations_s()) >= 0
        assert thread not in times._files
        with pytest.raises(OSError):
            os.fstat(descriptor)


def test_segment_counts_never_close_the_socket_of_the_transport():
    async def read_counts(address):
        transport, _ = await asyncio.get_running_loop().create_connection(
            asyncio.Protocol, *address
        )
        for sent_count in range(3):
            connection = Connection(print)  # This frees the previous one.
            connection._transport = transport
            assert connection.read_segment_counts().sent_count >= min(sent_count, 1)
            transport.write(b"x")
            await asyncio.sleep(0)
        transport.abort()
        assert connection.read_segment_counts() is None

    with socket.create_server(("127.0.0.1", 0)) as server:
        uvloop.run(read_counts(server.getsockname()))


@pytest.mark.parametrize("is_busy", [True, False])
def test_watchdog_reports_a_late_loop_only_while_the_process_is_busy(is_busy, monkeypatch):
    monkeypatch.setattr(ThreadTimes, "take_durations_s", lambda self: (0, 0))
    calls, errors = [], []

    async def record_call(name, method, payload, timeout_s):
        calls.append((name, method, payload))
        await asyncio.sleep(0)

    client = SimpleNamespace(call=record_call, close=list)
    with closing(Watchdog("a", ["b"], client, errors.append)) as watchdog:
        watchdog.set_deadline(time.monotonic() + 3600)
        wait_until(lambda: calls)  # The first call opens the connection.
        watchdog.set_deadline(time.monotonic())
        while is_busy and len(calls) < 3 and not errors:
            pass
        time.sleep(5 * CHECK_INTERVAL_S)
    assert set(calls) == {("b", BUSY_METHOD, b"a")} and not errors
    assert (len(calls) > 1) == is_busy
