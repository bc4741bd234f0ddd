"""Arguments and options that any command can import without loading the client or a site."""

from pathlib import Path
from typing import Annotated

import typer

ClusterDirectory = Annotated[Path, typer.Argument(help="The cluster's directory, or one group's.")]
GroupDirectory = Annotated[Path, typer.Argument(help="A site's or the coordinator's directory.")]
SiteDirectory = Annotated[
    Path, typer.Argument(metavar="SITE_DIRECTORY", help="The directory that holds group.toml.")
]
DatasetOption = Annotated[str, typer.Option(metavar="NAME", help="The dataset.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
JsonLinesOption = Annotated[bool, typer.Option("--json", help="Print one object per line.")]
CsvOption = Annotated[bool, typer.Option("--csv", help="Print CSV.")]
RemovedSitesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--removed-site",
        metavar="SITE",
        help="A site that must not regain access to the coordinator. Repeatable.",
    ),
]
TimeoutOption = Annotated[
    float,
    typer.Option(
        "--timeout",
        metavar="SECONDS",
        min=0.1,
        help="The longest wait for a site's leader or for the coordinator.",
    ),
]
BasePortOption = Annotated[
    int | None, typer.Option(help="The first of consecutive ports. Default: free ports.")
]
HostsOption = Annotated[
    str | None,
    typer.Option(
        metavar="H1,H2,...",
        help="The machines to spread replicas over. A coordinator's API then uses TLS.",
    ),
]


def parse_hosts(hosts: str | None) -> list[str] | None:
    return None if hosts is None else [host.strip() for host in hosts.split(",")]
