"""Search by name or code, and a concept's neighbours. These need a coordinator's complete file."""

from bisect import bisect_left
from collections.abc import Collection, Iterator, Sequence
from itertools import chain, pairwise

import numpy as np
import numpy.typing as npt

from stickystats.protocol.concepts import Concept
from stickystats.query.schema.code_systems import CODE_SYSTEMS
from stickystats.store.vocabulary.reader import Indexes, VocabularyFile
from stickystats.store.vocabulary.words import CODE_WORD_PREFIX, split_words

MIN_PREFIX_BYTES = 3  # A shorter word of a search text matches only whole words.

_RANKS_PER_CHUNK = 256
_RANKS_PER_BLOCK = 32_768
_MIN_WINDOW_POSTINGS = 2048
_WINDOW_GROWTH = 16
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
    kinds = file.get_array("kinds")
    indexes = dict.fromkeys(index for index in exact_indexes if is_allowed[kinds[index]])
    for chunk in _iterate_matches(file, text, is_allowed):
        indexes |= dict.fromkeys(chunk)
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
        len(file.get_bounds("descendants", index)),
        len(file.get_bounds("children", index)),
    )


def _iterate_matches(
    file: VocabularyFile, text: str, is_allowed: npt.NDArray[np.bool_]
) -> Iterator[list[int]]:
    """Yield chunks of the indexes of concepts with an allowed kind, the best first."""
    if not (words := split_words(text)):
        return
    concepts, code = file.get_array("ranked_concepts"), b"".join(words)
    code_word = CODE_WORD_PREFIX.encode() + code
    for terms in (
        {code_word: False},
        {word: len(word) >= MIN_PREFIX_BYTES and not word.isdigit() for word in words},
        {code_word: len(code) >= MIN_PREFIX_BYTES},
    ):
        term_offsets = [_find_offsets(file, *term) for term in terms.items()]
        rarest, *others = sorted(term_offsets, key=lambda offsets: int(offsets[-1] - offsets[0]))
        for window in _list_windows(len(concepts), int(rarest[-1] - rarest[0])):
            ranks = _select_postings(file, rarest, window)
            if not is_allowed.all():
                ranks = _filter_by_kind(file, ranks, is_allowed)
            for offsets in others:
                if len(ranks):
                    ranks = _filter_by_term(file, ranks, offsets, window)
            ranks = np.sort(ranks)
            for start in range(0, len(ranks), _RANKS_PER_CHUNK):
                yield concepts.take(ranks[start : start + _RANKS_PER_CHUNK]).tolist()


def _list_windows(rank_count: int, posting_count: int) -> list[range]:
    """Split the ranks, so that a search for frequent words ends after the best few thousand."""
    bounds = [rank_count]
    while (posting_count := posting_count // _WINDOW_GROWTH) >= _MIN_WINDOW_POSTINGS:
        bounds.append(bounds[-1] // _WINDOW_GROWTH)
    return [range(start, end) for start, end in pairwise([0, *reversed(bounds)])]


def _find_offsets(file: VocabularyFile, word: bytes, is_prefix: bool) -> Indexes:
    """Return the bounds of each matching word's postings, which are adjacent."""
    offsets = file.get_array("postings.offsets")

    def read_word(index: int) -> bytes:
        return file.get_list("words", index).tobytes()

    start, end = (
        bisect_left(range(len(offsets) - 1), bound, key=read_word)
        for bound in (word, word + (b"\xff" if is_prefix else b"\0"))
    )
    bounds: Indexes = offsets[start : end + 1]
    return bounds


def _select_postings(file: VocabularyFile, offsets: Indexes, window: range) -> Indexes:
    """Return a term's ranks within `window`. They are sorted only for one word, and can repeat."""
    ranks: Indexes = file.get_array("postings")[offsets[0] : offsets[-1]]
    if len(offsets) == 2:
        start, end = ranks.searchsorted(np.array([window.start, window.stop], np.uint32))
        return ranks[start:end]
    return ranks[(ranks < window.stop) & (ranks >= window.start)]


def _filter_by_kind(
    file: VocabularyFile, ranks: Indexes, is_allowed: npt.NDArray[np.bool_]
) -> Indexes:
    """`take` copies its indexes to 64 bits. In blocks, that copy stays in the CPU's cache."""
    kinds, concepts = file.get_array("kinds"), file.get_array("ranked_concepts")
    blocks = np.split(ranks, range(_RANKS_PER_BLOCK, len(ranks), _RANKS_PER_BLOCK))
    return np.concatenate(
        [block[is_allowed.take(kinds.take(concepts.take(block)))] for block in blocks]
    )


def _filter_by_term(
    file: VocabularyFile, ranks: Indexes, offsets: Indexes, window: range
) -> Indexes:
    """Return those of `ranks`, which are within `window`, that occur in the term's postings."""
    postings = file.get_array("postings")
    if len(offsets) * (_CALL_COST + _SEARCH_COST * len(ranks)) < int(offsets[-1] - offsets[0]):
        is_match = np.zeros(len(ranks), np.bool_)
        for start, end in pairwise(offsets.tolist()):
            word_ranks = postings[start:end]
            is_match |= word_ranks.take(word_ranks.searchsorted(ranks), mode="clip") == ranks
        return ranks[is_match]
    has_term = np.zeros(window.stop, np.bool_)
    has_term[_select_postings(file, offsets, window)] = True
    return ranks[has_term.take(ranks)]
