"""Builds the search index: for each word, the ranks of the concepts that have it."""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from stickystats.ingest.vocabulary.arrays import Arrays, build_index_lists, build_text_lists
from stickystats.ingest.vocabulary.staging import StagingDatabase
from stickystats.store.vocabulary.words import CODE_WORD_PREFIX, WORD_BYTE_TABLE, fold_non_ascii

_OCCURRENCES = pa.schema({"word": pa.string(), "rank": pa.int64()})
_BATCH_ROW_COUNT = 100_000
# The order of search results. A shorter name is a broader concept, or a closer match.
_RANKED_CONCEPTS = """
SELECT index, name, if(source_code = '', code, source_code) AS code FROM concepts
ORDER BY NOT is_valid, NOT is_standard, strlen(name), index
"""


def build_word_index(database: StagingDatabase) -> Arrays:
    concepts = database.read_table(_RANKED_CONCEPTS)

    def register_occurrences() -> None:
        reader = pa.RecordBatchReader.from_batches(_OCCURRENCES, _iterate_occurrences(concepts))
        database.connection.register("occurrences", reader)

    register_occurrences()
    database.connection.execute(
        "CREATE TABLE words AS SELECT word, row_number() OVER (ORDER BY word) - 1 AS index "
        "FROM (SELECT DISTINCT word FROM occurrences WHERE word != '')"
    )
    words = database.read_table("SELECT word FROM words ORDER BY index")["word"]
    register_occurrences()
    # The planner knows no size for a stream, and would build its hash table from that side.
    database.connection.execute("SET disabled_optimizers = 'join_order,build_side_probe_side'")
    postings = "SELECT index, rank FROM occurrences JOIN words USING (word)"
    arrays = build_index_lists(database, "postings", postings, len(words))
    database.connection.execute("RESET disabled_optimizers; DROP TABLE words")
    arrays["ranked_concepts"] = concepts["index"].to_numpy().astype("<u4")
    return arrays | build_text_lists("words", words)


def _iterate_occurrences(concepts: pa.Table) -> Iterator[pa.RecordBatch]:
    first_rank = 0
    for batch in concepts.to_batches(_BATCH_ROW_COUNT):
        words = pc.ascii_split_whitespace(_fold_texts(batch["name"]))
        ranks = pc.add(pc.list_parent_indices(words), first_rank)
        yield pa.record_batch([words.flatten(), ranks], _OCCURRENCES)
        codes = pc.replace_substring(_fold_texts(batch["code"]), " ", "")
        code_words = pc.binary_join_element_wise(CODE_WORD_PREFIX, codes, "")
        yield pa.record_batch([code_words, first_rank + np.arange(len(batch))], _OCCURRENCES)
        first_rank += len(batch)


def _fold_texts(texts: pa.Array) -> pa.Array:
    """Return each text with the words of `split_words`, separated by spaces."""
    is_other = pc.invert(pc.string_is_ascii(texts))
    folded = pa.array(map(fold_non_ascii, texts.filter(is_other).to_pylist()), pa.string())
    texts = pc.replace_with_mask(texts, is_other, folded)
    _, offsets, content = texts.buffers()
    content = pa.py_buffer(content.to_pybytes().translate(WORD_BYTE_TABLE))
    return pa.StringArray.from_buffers(len(texts), offsets, content, offset=texts.offset)
