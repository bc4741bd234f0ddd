"""The errors that an invalid request raises, and functions that format their messages."""

from collections.abc import Callable, Iterable
from itertools import islice
from typing import Any, TypeVar

_MAX_QUOTED_LENGTH = 60
_MAX_LISTED_NAMES = 20
_MAX_COMPARED_NAMES = 2000

Input = TypeVar("Input")
Output = TypeVar("Output")


class InvalidRequest(ValueError):
    """A request or definition is malformed, or does not fit the schema."""


class TooLarge(InvalidRequest):
    """A request or definition exceeds a stated limit."""


class ExpressionTooLong(TooLarge):
    """The text of a filter or case exceeds its limit, which a saved release's request may do."""


class TooCostly(TooLarge):
    """Evaluating a request exceeds a limit, which a request for a saved release may do."""


class UnmatchableCode(InvalidRequest):
    """A code pattern has a canonical form, but no new snapshot can have a code that matches it.

    Likewise for any other misleading input that a released version accepted, so that a saved
    release stays repeatable. `validates_codes` enables all of these checks.
    """


def check_limit(description: str, value: int, limit: int) -> None:
    """Raise TooLarge if `value` exceeds `limit`."""
    if value > limit:
        raise TooLarge(f"{description} is {value:,}; the limit is {limit:,}")


def quote_input(value: object) -> str:
    """Return a short, printable rendering of untrusted input for an error message."""
    if isinstance(value, list | dict):
        return "an array" if isinstance(value, list) else "an object"
    text = str(value)
    if len(text) > _MAX_QUOTED_LENGTH:
        text = text[:_MAX_QUOTED_LENGTH] + "..."
    return repr(text) if isinstance(value, str) else text


def suggest_name(name: str, valid_names: Iterable[str]) -> str:
    """Return a message clause with the closest of `valid_names`, or else a list of them."""
    from difflib import get_close_matches

    names = list(islice(valid_names, _MAX_COMPARED_NAMES))
    by_lower_case = {valid_name.lower(): valid_name for valid_name in names}
    matches = get_close_matches(name[:_MAX_QUOTED_LENGTH].lower(), by_lower_case, n=1)
    if matches:
        return f"did you mean {by_lower_case[matches[0]]!r}?"
    suffix = ", ..." if len(names) > _MAX_LISTED_NAMES else ""
    return f"expected one of {', '.join(map(repr, names[:_MAX_LISTED_NAMES]))}{suffix}"


def prefix_error(location: str, error: InvalidRequest) -> InvalidRequest:
    return type(error)(f"{location}: {error}")


def call_at(location: str, function: Callable[[Input], Output], argument: Input) -> Output:
    """Return `function(argument)`, and prefix an `InvalidRequest` with `location`."""
    try:
        return function(argument)
    except InvalidRequest as error:
        raise prefix_error(location, error) from None


def read_object(value: object, description: str, field_names: Iterable[str]) -> dict[str, Any]:
    """Return the fields of a JSON object. A null field counts as absent."""
    if not isinstance(value, dict):
        raise InvalidRequest(
            f"{description} must be a JSON object with fields among {', '.join(field_names)}; "
            f"got {quote_input(value)}"
        )
    for name in value:
        if name not in field_names:
            raise InvalidRequest(
                f"{description} has no field {quote_input(name)}; {suggest_name(name, field_names)}"
            )
    if None in value.values():
        return {name: field for name, field in value.items() if field is not None}
    return value
