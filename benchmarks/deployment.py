"""The network under test, reached only through the `stickystats` command and the HTTP API."""

import json
import os
import ssl
import subprocess
import tomllib
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from prometheus_client.parser import text_string_to_metric_families

from benchmarks.sources import Source
from benchmarks.traffic import DATASET
from stickystats.cluster.monitoring.metrics import PREFIX, format_metrics


def signal_processes(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        os.kill(pid, signal_number)


@dataclass
class Deployment:
    executable: str
    client_config_path: Path
    is_local: bool  # Whether the benchmark started the replicas, and so may signal their pids.

    @property
    def cluster_directory(self) -> Path:
        return self.client_config_path.parent

    @cached_property
    def client_config(self) -> dict[str, Any]:
        return tomllib.loads(self.client_config_path.read_text())

    @property
    def ca_file(self) -> str | None:
        ca_file = self.client_config.get("ca_file")
        return ca_file and str(self.cluster_directory / ca_file)

    def run_command(self, *arguments: object) -> str:
        """Run `stickystats` and return its standard output. Raise RuntimeError if it fails."""
        command = [self.executable, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if result.returncode:
            raise RuntimeError(
                f"{' '.join(command)} exited with {result.returncode}: {result.stderr[-2000:]}"
            )
        return result.stdout

    def run_cluster_command(self, verb: str, *arguments: object) -> str:
        return self.run_command("cluster", verb, self.cluster_directory, *arguments)

    def run_site_command(self, verb: str, site_name: str, *arguments: object) -> str:
        return self.run_command("site", verb, self.cluster_directory / site_name, *arguments)

    def call_api(self, path: str, body: object = None, url_index: int = 0) -> Any:
        """GET `path`, or POST `body` to it, as the administrator."""
        request = urllib.request.Request(
            self.client_config["urls"][url_index] + path,
            None if body is None else json.dumps(body).encode(),
            {
                "Authorization": f"Bearer {self.client_config['token']}",
                "Content-Type": "application/json",
            },
        )
        context = ssl.create_default_context(cafile=self.ca_file) if self.ca_file else None
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(request, timeout=60) as response:
                return json.load(response)
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"{path} returned {error.code}: {error.read().decode()}") from None

    def get_sites(self) -> dict[str, dict[str, Any]]:
        """Return the coordinator's snapshot and budget for each site, by name."""
        return {site["name"]: site for site in self.call_api(f"/v1/datasets/{DATASET}")["sites"]}

    def get_sources(self) -> dict[str, Source]:
        sites = self.get_sites()
        return {name: Source.parse_snapshot(site["snapshot"]) for name, site in sites.items()}

    def read_coordinator_metrics(self) -> dict[str, float]:
        """Return each metric's maximum over its labels; nothing without the group's directory."""
        directory = self.cluster_directory / "coordinator"
        text = format_metrics(directory) if directory.is_dir() else ""
        maximums: dict[str, float] = defaultdict(float)
        for family in text_string_to_metric_families(text):
            for sample in family.samples:
                name = sample.name.removeprefix(PREFIX)
                maximums[name] = max(maximums[name], sample.value)
        return maximums

    def get_local_nodes(self) -> list[dict[str, Any]]:
        if not self.is_local:
            raise ValueError("this phase signals replicas, so it cannot run with --client-config")
        return self._get_nodes()

    def _get_nodes(self) -> list[dict[str, Any]]:
        return json.loads(self.run_cluster_command("status", "--json"))["nodes"]

    def get_pids_by_group(self) -> dict[str, list[int]]:
        pids = defaultdict(list)
        for node in self.get_local_nodes():
            pids[node["group"]].append(node["pid"])
        return pids

    def read_term_total(self) -> int:
        """Return the sum of the terms of the groups in the directory. Every election raises it."""
        terms: dict[str, int] = {}
        has_groups = (self.cluster_directory / "coordinator").is_dir()
        for node in self._get_nodes() if has_groups else ():
            terms[node["group"]] = max(terms.get(node["group"], 0), node["details"].get("term", 0))
        return sum(terms.values())

    def publish_source(self, site_name: str, source: Source, path: Path) -> None:
        self.run_site_command(
            "publish", site_name, "--dataset", DATASET, "--snapshot", source.snapshot, path
        )
