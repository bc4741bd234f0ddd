"""Presents several options to Typer in place of one parameter of a command."""

import functools
import inspect
from collections.abc import Callable, Collection, Mapping
from dataclasses import is_dataclass
from typing import Any

Command = Callable[..., None]


def expand_parameters(
    command: Command,
    factories: Mapping[str, Callable[..., object]],
    omitted_names: Collection[str] = (),
) -> Command:
    """Replace each parameter in `factories` by those of its factory, which builds its value.

    A factory's parameters in `omitted_names` keep their defaults.
    """
    groups = {
        name: {
            field: parameter
            for field, parameter in inspect.signature(factory).parameters.items()
            if field not in omitted_names
        }
        for name, factory in factories.items()
    }
    parameters = [
        expanded.replace(kind=inspect.Parameter.KEYWORD_ONLY)
        for name, parameter in inspect.signature(command).parameters.items()
        for expanded in (groups[name].values() if name in groups else [parameter])
    ]

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        for name, fields in groups.items():
            arguments[name] = factories[name](**{field: arguments.pop(field) for field in fields})
        command(**arguments)

    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def expand_option_groups(command: Command) -> Command:
    """Present each dataclass parameter of `command` as one option per field."""
    factories = {
        name: parameter.annotation
        for name, parameter in inspect.signature(command).parameters.items()
        if isinstance(parameter.annotation, type) and is_dataclass(parameter.annotation)
    }
    return expand_parameters(command, factories)
