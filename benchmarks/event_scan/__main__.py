"""python -m benchmarks.event_scan {sql,circe,patient,scattered} --directory DIRECTORY"""

import argparse
from pathlib import Path

from benchmarks.event_scan.against_circe import compare_definitions
from benchmarks.event_scan.against_sql import compare_queries
from benchmarks.event_scan.patient_time import check_patient_time
from benchmarks.event_scan.scattered_patient import check_scattered_patient

COMMANDS = {
    "sql": compare_queries,
    "circe": compare_definitions,
    "patient": check_patient_time,
    "scattered": check_scattered_patient,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "command",
        choices=COMMANDS,
        help="CPU time against DuckDB's SQL or Circe's, or the time that one patient adds",
    )
    parser.add_argument("--directory", type=Path, required=True, help="its data is reused")
    parser.add_argument("--patients", type=int, default=200_000, help="of about 500 events each")
    parser.add_argument("--seed", type=int, default=0, help="draws the code sets or definitions")
    parser.add_argument("--library", type=Path, help="a checkout of OHDSI's PhenotypeLibrary")
    parser.add_argument("--definitions", type=int, default=30, help="the size of its sample")
    arguments = parser.parse_args()
    if arguments.command == "circe" and not arguments.library:
        parser.error("circe requires --library")
    COMMANDS[arguments.command](arguments)


if __name__ == "__main__":
    main()
