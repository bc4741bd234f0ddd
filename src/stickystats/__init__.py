"""Atomic, sticky, differentially private statistics across hospital sites."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from stickystats.client.client import Client
    from stickystats.client.release import Release
    from stickystats.client.statistics import Cases, Codes, Count, Edges, Histogram, Mean, Variance

__all__ = ["Cases", "Client", "Codes", "Count", "Edges", "Histogram", "Mean", "Release", "Variance"]

_EXPORT_MODULES = {"Client": "client", "Release": "release"}


def __getattr__(name: str) -> Any:
    """Import the client on first use, so that a replica never loads it."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    module_name = _EXPORT_MODULES.get(name, "statistics")
    return getattr(import_module(f"stickystats.client.{module_name}"), name)
