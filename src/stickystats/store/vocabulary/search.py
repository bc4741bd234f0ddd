"""Search by name or code, and a concept's neighbours. These need a coordinator's complete file."""

from bisect import bisect_left
from collections.abc import Collection, Iterator, Sequence
from itertools import chain, pairwise

import numpy as np

from stickystats.protocol.concepts import Concept
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.store.vocabulary.reader import Indexes, VocabularyFile
from stickystats.store.vocabulary.words import CODE_WORD_PREFIX, split_words

MIN_PREFIX_BYTES = 3  # A shorter word of a search text matches only whole words.

_RANKS_PER_CHUNK = 16_384
# The cost of one binary search, and of one call to NumPy, in postings written to a bitmap.
_SEARCH_COST, _CALL_COST = 16, 2000


def search_concepts(
    file: VocabularyFile, text: str, systems: Sequence[str], domain: str, limit: int
) -> list[Concept]:
    """Return the concepts whose code is `text`, whose name has its words, or whose code it starts.

    An empty `systems` or `domain` means any.
    """
    systems = _select_systems(file, systems)
    is_allowed = np.array(
        [
            kind.system in systems and domain.lower() in ("", kind.domain.lower())
            for kind in file.header.contents.kinds
        ]
    )
    exact_indexes = [index for system in systems for index in _find_codes(file, system, [text])]
    indexes: dict[int, None] = {}
    for chunk in chain([np.array(exact_indexes, np.uint32)], _iterate_matches(file, text)):
        matches = chunk[is_allowed[file.get_array("kinds")[chunk]]]
        indexes |= dict.fromkeys(matches[:limit].tolist())
        if len(indexes) >= limit:
            break
    return [_read_concept(file, index) for index in list(indexes)[:limit]]


def find_concepts(
    file: VocabularyFile, codes: Collection[str], systems: Sequence[str], relation: str, limit: int
) -> list[Concept]:
    """Return the known concepts among `codes` or, with one of RELATIONS, their neighbours."""
    systems = _select_systems(file, systems)
    indexes = [index for system in systems for index in _find_codes(file, system, codes)]
    if relation:
        lists = (file.get_list(relation, index)[:limit].tolist() for index in indexes)
        indexes = list(dict.fromkeys(chain.from_iterable(lists)))
    return [_read_concept(file, index) for index in indexes[:limit]]


def _select_systems(file: VocabularyFile, systems: Sequence[str]) -> Sequence[str]:
    return systems or list(file.header.contents.first_indexes)


def _find_codes(file: VocabularyFile, system: str, texts: Collection[str]) -> list[int]:
    codes = (CODE_SYSTEMS[system].normalize(text.strip()) for text in texts)
    return file.find_indexes(system, list(filter(None, codes)))


def _read_concept(file: VocabularyFile, index: int) -> Concept:
    kind = file.get_kind(index)
    return Concept(
        kind.system,
        file.get_code(index),
        file.get_list("names", index).tobytes().decode(),
        kind.domain,
        kind.source_vocabulary,
        file.get_list("source_codes", index).tobytes().decode(),
        kind.concept_class,
        kind.is_standard,
        kind.is_valid,
        len(file.get_list("descendants", index)),
        len(file.get_list("children", index)),
    )


def _iterate_matches(file: VocabularyFile, text: str) -> Iterator[Indexes]:
    """Yield chunks of concept indexes, the best first."""
    if not (words := split_words(text)):
        return
    code = b"".join(words)
    code_word = CODE_WORD_PREFIX.encode() + code
    for terms in (
        {code_word: False},
        {word: len(word) >= MIN_PREFIX_BYTES and not word.isdigit() for word in words},
        {code_word: len(code) >= MIN_PREFIX_BYTES},
    ):
        ranks = _intersect_postings(file, [_find_offsets(file, *term) for term in terms.items()])
        for start in range(0, len(ranks), _RANKS_PER_CHUNK):
            chunk = np.unique(ranks[start : start + _RANKS_PER_CHUNK])
            yield file.get_array("ranked_concepts")[chunk]


def _find_offsets(file: VocabularyFile, word: bytes, is_prefix: bool) -> Indexes:
    """Return the bounds of each matching word's postings, which are adjacent."""
    offsets = file.get_array("postings.offsets")

    def read_word(index: int) -> bytes:
        return file.get_list("words", index).tobytes()

    start, end = (
        bisect_left(range(len(offsets) - 1), bound, key=read_word)
        for bound in (word, word + (b"\xff" if is_prefix else b"\0"))
    )
    return offsets[start : end + 1]


def _intersect_postings(file: VocabularyFile, term_offsets: list[Indexes]) -> Indexes:
    """Return the sorted ranks that occur in every term's postings. They can repeat."""
    postings = file.get_array("postings")
    rarest, *others = sorted(term_offsets, key=lambda offsets: int(offsets[-1] - offsets[0]))
    ranks = np.sort(postings[rarest[0] : rarest[-1]])
    for offsets in others:
        if not len(ranks):
            break
        if len(offsets) * (_CALL_COST + _SEARCH_COST * len(ranks)) < int(offsets[-1] - offsets[0]):
            is_match = np.zeros(len(ranks), np.bool_)
            for start, end in pairwise(offsets.tolist()):
                word_ranks = postings[start:end]
                is_match |= word_ranks.take(word_ranks.searchsorted(ranks), mode="clip") == ranks
        else:
            has_term = np.zeros(len(file.get_array("kinds")), np.bool_)
            has_term[postings[offsets[0] : offsets[-1]]] = True
            is_match = has_term[ranks]
        ranks = ranks[is_match]
    return ranks
