"""A vocabulary in the spelling that one column stores."""

from collections.abc import Collection, Iterable

from stickystats.query.errors import InvalidRequest, quote_input
from stickystats.query.events.vocabulary import Vocabulary
from stickystats.query.schema.codes import find_stored_spelling, get_official_spelling
from stickystats.query.schema.model import Column


class ColumnVocabulary:
    """As `Vocabulary`, but every argument and result is spelled as `column` stores it."""

    def __init__(self, vocabulary: Vocabulary, column: Column) -> None:
        self._vocabulary = vocabulary
        self._column = column

    def has_system(self, system: str) -> bool:
        return self._vocabulary.has_system(system)

    def get_domain(self, system: str, code: str) -> str | None:
        return self._vocabulary.get_domain(system, get_official_spelling(self._column, code))

    def iterate_codes(self, system: str, prefix: str) -> Iterable[str]:
        prefix = get_official_spelling(self._column, prefix, is_prefix=True)
        codes = self._vocabulary.iterate_codes(system, prefix)
        return filter(None, (find_stored_spelling(self._column, code) for code in codes))

    def iterate_descendants(self, system: str, codes: Collection[str]) -> Iterable[str]:
        ancestors = [get_official_spelling(self._column, code) for code in codes]
        return map(self._spell_code, self._vocabulary.iterate_descendants(system, ancestors))

    def iterate_source_codes(self, system: str, codes: Collection[str]) -> Iterable[str]:
        targets = [get_official_spelling(self._column, code) for code in codes]
        return map(self._spell_code, self._vocabulary.iterate_source_codes(system, targets))

    def _spell_code(self, code: str) -> str:
        if spelling := find_stored_spelling(self._column, code):
            return spelling
        raise InvalidRequest(
            f"the vocabulary's code {quote_input(code)} has no spelling that matches the pattern "
            f"of column {self._column.name!r}; list the codes in `codes`"
        )
