"""Confirmation of a command that cannot be undone."""

from typing import Annotated

import typer

YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]


def confirm_action(question: str, is_confirmed: bool) -> None:
    """Return if `is_confirmed` or the user answers yes; else raise `ValueError`."""
    try:
        is_confirmed = is_confirmed or typer.confirm(question)
    except typer.Abort:
        print()
    if not is_confirmed:
        raise ValueError("not confirmed, so nothing was changed; answer y or pass --yes")
