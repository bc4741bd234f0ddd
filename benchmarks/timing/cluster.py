"""Sites and a coordinator on loopback, driven through the command and HTTP alone."""

import http.client
import json
import os
import random
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from typing import NamedTuple
from urllib.parse import urlsplit

from benchmarks.timing.probes import DATASETS, MAX_OBSERVED_DELAY_S, Probe, format_schema

TIMEOUT_S = 120
_PLANNING_TIME_S = 0.04  # From a prepare to the start of its event scan, at most.
_REPLICA_PATH = Path(__file__).with_name("replica.py")


class Trial(NamedTuple):
    request_ns: int
    concurrent_ns: int
    vote_ns: int  # From the coordinator's prepare to its receipt of the first vote.
    document: bytes


class Cluster:
    """One replica per group adds the least noise. `cleanup` stops the replicas."""

    def __init__(self, cleanup: ExitStack, directory: Path, python: str, probe: Probe) -> None:
        self._observed_core_count = probe.observed_core_count
        self._python, self._directory = python, directory / "cluster"
        site_count = 2 if probe.output == "pooled" else 1  # A mask belongs to a pair of sites.
        self._sites = [self._directory / f"site-{index + 1:02}" for index in range(site_count)]
        options = [
            f"--sites={site_count}",
            "--replicas=1",
            "--coordinators=1",
            "--budget=rho=100000000",
        ]
        for dataset in DATASETS:
            (path := directory / f"{dataset}.toml").write_text(
                format_schema(dataset, probe.has_events)
            )
            options += ["--schema", path]
        self._run_command("cluster", "init", self._directory, *options)
        self._events = SimpleQueue()
        for config_path in self._directory.glob("*/*/node.toml"):
            self._start_replica(cleanup, config_path)
        config = tomllib.loads((self._directory / "client.toml").read_text())
        self._headers = {
            "Authorization": f"Bearer {config['token']}",
            "Content-Type": "application/json",
        }
        self._address = urlsplit(config["urls"][0]).netloc
        self._executor = cleanup.enter_context(ThreadPoolExecutor(1))
        self._wait_until_ready()

    def publish_snapshot(self, dataset: str, snapshot: str, *sources: Path | str) -> None:
        options = ["--dataset", dataset, "--snapshot", snapshot, *sources]
        for site in self._sites:
            self._run_command("site", "publish", site, *options)
            if len(self._sites) > 1:
                self._run_command("site", "policy", site, *options[:2], "--pooled-max-colluding=1")

    def run_trial(self, body: dict, concurrent_body: dict) -> Trial:
        """Send `concurrent_body` as soon as the coordinator asks the site to prepare `body`."""
        encoded, concurrent = (json.dumps(item).encode() for item in (body, concurrent_body))
        started_ns = time.monotonic_ns()
        response = self._executor.submit(self._time_call, "POST", "/v1/releases?wait=100", encoded)
        call_ns, key = self._wait_for_event("call", started_ns)
        time.sleep(_PLANNING_TIME_S if self._observed_core_count else 0)
        concurrent_ns, _ = self._time_call("POST", "/v1/releases?wait=100", concurrent)
        request_ns, document = response.result()
        vote_ns, _ = self._wait_for_event("vote", call_ns, key)
        return Trial(request_ns, concurrent_ns, vote_ns - call_ns, document)

    def _run_command(self, *arguments: object) -> None:
        command = [self._python, "-m", "stickystats", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        if result.returncode:
            raise RuntimeError(f"{command} failed: {result.stderr}")

    def _start_replica(self, cleanup: ExitStack, config_path: Path) -> None:
        witness_path = Path(tomllib.loads(config_path.read_text())["witness_path"])
        cleanup.callback(witness_path.unlink, missing_ok=True)
        command = [self._python, "-P", _REPLICA_PATH, config_path]
        if self._observed_core_count and config_path.is_relative_to(self._sites[0]):
            cores = random.sample(list(os.sched_getaffinity(0)), self._observed_core_count)
            taskset = ["taskset", "--cpu-list", ",".join(map(str, cores))]
            command = [*taskset, *command, str(MAX_OBSERVED_DELAY_S)]
        with config_path.with_name("stderr.log").open("wb") as log:
            process = subprocess.Popen(
                command,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        cleanup.callback(process.wait)
        cleanup.callback(process.terminate)

        def read_events() -> None:
            with process.stdout:
                for line in process.stdout:
                    self._events.put(line.split())

        Thread(target=read_events, daemon=True).start()

    def _wait_until_ready(self) -> None:
        deadline_s = time.monotonic() + TIMEOUT_S
        while True:
            try:
                self._time_call("GET", "/readyz", None)
                return
            except (OSError, RuntimeError):
                if time.monotonic() > deadline_s:
                    raise
                time.sleep(0.1)

    def _wait_for_event(self, name: str, min_time_ns: int, key: str = "") -> tuple[int, str]:
        while True:
            event, time_ns, event_key = self._events.get(timeout=TIMEOUT_S)
            if event == name and int(time_ns) >= min_time_ns and key in ("", event_key):
                return int(time_ns), event_key

    def _time_call(self, method: str, path: str, body: bytes | None) -> tuple[int, bytes]:
        with closing(http.client.HTTPConnection(self._address, timeout=TIMEOUT_S)) as connection:
            connection.connect()
            started_ns = time.monotonic_ns()
            connection.request(method, path, body, self._headers)
            response = connection.getresponse()
            duration_ns, content = time.monotonic_ns() - started_ns, response.read()
        if response.status != 200:
            self._events.put(("call", started_ns, "failed"))  # Ends the wait for its prepare.
            raise RuntimeError(f"{method} {path} returned {response.status}: {content!r}")
        return duration_ns, content
