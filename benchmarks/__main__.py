"""The entry point of every benchmark: python -m benchmarks NAME [OPTIONS]."""

import argparse
import importlib
import signal
import sys

DESCRIPTIONS = {
    "network": "releases on a whole network: latency, throughput and faults",
    "publish": "publish one machine's share of a network's synthetic sites",
    "monitor": "one machine's CPU time, traffic and memory per release",
    "check_values": "check the values that `network --export-values` wrote",
    "partitions": "network faults, with real TCP over an emulated WAN on one machine",
    "locations": "a coordinator in three locations: their distance, and the loss of one",
    "etcd_writes": "the same faults' effect on the writes of an etcd cluster",
    "history": "latency, memory and restarts after millions of releases",
    "coordinator": "the coordinator's CPU time and bytes per release, by stage",
    "coordinator_rounds": "the CPU time of its event loops, with scripted sites",
    "replicated_write": "the latency and CPU time of one replicated write",
    "scan": "the CPU time of one site's scan",
    "load": "the time to validate and build one site's rows",
    "timing": "whether any wait depends on one patient",
    "timing.event_pairs": "the pairs of requests that detect a patient at max_events",
    "timing.event_observer": "the same, by a request on another core",
    "timing.event_threads": "both, for a scan on several threads or of a streamed table",
    "event_threads": "event scans by the number of threads, and by the memory limit",
    "event_release": "the latency of PhenotypeLibrary cohorts on a whole network",
    "interfaces": "HTTP, the Python client and the command",
    "console": "the web console",
    "vocabulary": "the build of 10 million concepts, and searches in them",
    "refusals": "the CPU time to accept or refuse a body of 1 MiB",
    "study_budget": "the privacy cost of the tutorial's study",
    "pooled": "pooled against per-site output: cost, coverage and latency",
}


def main() -> int | None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks",
        epilog="\n".join(f"  {name:20}{text}" for name, text in DESCRIPTIONS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("name", choices=DESCRIPTIONS, metavar="NAME", help="add --help after it")
    name = parser.parse_args(sys.argv[1:2]).name
    sys.argv[:2] = [f"{parser.prog} {name}"]
    return importlib.import_module(f"benchmarks.{name}").main()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that clean-up steps run.
    try:
        sys.exit(main())
    except (RuntimeError, ValueError) as error:
        sys.exit(f"error: {error}")
