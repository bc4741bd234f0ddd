"""Options of the commands that create replicas."""

from typing import Annotated

import typer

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
