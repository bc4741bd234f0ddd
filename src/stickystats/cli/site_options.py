"""Options and warnings that the steward's commands share."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

import typer

from stickystats.cli.messages import print_warning
from stickystats.site.steward import CoordinatorTimeout

SiteDirectory = Annotated[
    Path, typer.Argument(metavar="SITE_DIRECTORY", help="The directory that holds group.toml.")
]
DatasetOption = Annotated[str, typer.Option(metavar="NAME", help="The dataset.")]
TimeoutOption = Annotated[
    float,
    typer.Option(
        "--timeout",
        metavar="SECONDS",
        min=0.1,
        help="How long to wait for the site's leader, and for the coordinator.",
    ),
]


@contextmanager
def tolerate_coordinator_timeout() -> Iterator[None]:
    """For changes that the site enforces, which take effect without the coordinator."""
    try:
        yield
    except CoordinatorTimeout as error:
        print_warning(str(error))
