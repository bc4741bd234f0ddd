"""What the event language needs from a vocabulary."""

from collections.abc import Callable, Collection, Iterable
from typing import NoReturn, Protocol

from stickystats.query.schema.model import Column


class VocabularyUnavailable(Exception):
    """This replica has not fetched and verified the file yet. Any look-up can raise it.

    It says nothing about the request: a site postpones its vote, and the API answers 503.
    """


class Vocabulary(Protocol):
    """`system` is a key of CODE_SYSTEMS, and every code has that system's official spelling.

    Results may have any order and may repeat codes. Callers stop iterating at their limits, so a
    large result must be produced lazily.
    """

    def has_system(self, system: str) -> bool: ...

    def get_domain(self, system: str, code: str) -> str | None:
        """Return None for an unknown code, and "" for a known code without a domain."""

    def iterate_codes(self, system: str, prefix: str) -> Iterable[str]:
        """Yield the known codes that start with `prefix`."""

    def iterate_descendants(self, system: str, codes: Collection[str]) -> Iterable[str]:
        """Yield the valid concepts below any of `codes`, at any distance."""

    def iterate_source_codes(self, system: str, codes: Collection[str]) -> Iterable[str]:
        """Yield the concepts that have a valid "Maps to" relationship to any of `codes`."""


# Maps the digest that a schema pins to its vocabulary, and None to None.
VocabularySource = Callable[[str | None], Vocabulary | None]


class _UnavailableVocabulary:
    def _raise_unavailable(self, *_: object, **__: object) -> NoReturn:
        raise VocabularyUnavailable("this process reads no vocabulary")

    has_system = get_domain = iterate_codes = _raise_unavailable
    iterate_descendants = iterate_source_codes = _raise_unavailable


def get_unavailable_vocabulary(digest: str | None) -> Vocabulary | None:
    """The `VocabularySource` of an event loop, which must not wait for a file's pages."""
    return None if digest is None else _UnavailableVocabulary()


def get_vocabulary_system(column: Column) -> str | None:
    """Return the system that a form's code set on `column` may name, for a site to expand."""
    return column.system if column.normalize else None
