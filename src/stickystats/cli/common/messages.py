"""Warnings and errors. They can quote text from an analyst, a site or the coordinator."""

import os
import sys


def escape_controls(text: str) -> str:
    """Escape every unprintable character except a line feed, so that none controls a terminal."""
    return "".join(
        character if character.isprintable() or character == "\n" else ascii(character)[1:-1]
        for character in text
    )


def print_warning(message: str) -> None:
    print(f"warning: {escape_controls(message)}", file=sys.stderr)


def print_error(message: str) -> None:
    print(f"error: {escape_controls(message)}", file=sys.stderr)


def needs_traceback(error: Exception) -> bool:
    is_own_error = type(error).__module__.startswith("stickystats.")
    is_expected = is_own_error or isinstance(error, ValueError | OSError)
    return not is_expected or bool(os.environ.get("STICKYSTATS_TRACEBACK"))
