"""Plain numbers in text are converted without the Python parser, and get its results."""

import random

import pyarrow as pa
import pytest

from stickystats.ingest.values import spelling
from stickystats.ingest.values.columns import ScalarNormalizer
from stickystats.ingest.values.conventions import MAX_PARSED_PROOFS
from stickystats.ingest.values.nulls import NullTokens
from stickystats.ingest.values.parsing import Conventions, ValueParser
from stickystats.store.encoding import get_null_ordinal
from stickystats.store.options import LoadOptions
from tests.support.loading import create_schema, read_values, write_csv

BOUNDS = "min = -500, max = 9000000, nullable = true"
INTEGER, DECIMAL = f'type = "integer", {BOUNDS}', f'type = "decimal", scale = 2, {BOUNDS}'


@pytest.mark.parametrize("declaration", [INTEGER, DECIMAL])
@pytest.mark.parametrize("field", ["decimal_separator", "inferred_separator"])
@pytest.mark.parametrize("separator", [None, ".", ","])
def test_results_equal_those_of_the_parser(declaration, field, separator):
    generator, (column,) = random.Random(1), create_schema(declaration).columns
    conventions = Conventions(NullTokens(frozenset(["9.999", "-1"])), **{field: separator})
    fractions = ["0", "000", "5", "005", "015", "999", "0" * 19 + "1", "005" + "0" * 16 + "1"]
    texts = [
        f"{sign}{whole}{suffix}"
        for sign in ["", "-", " 0"]
        for whole in [0, 1, 9, 500, 9999, 9_000_000, 10**15, *generator.sample(range(10**7), 30)]
        for suffix in ["", *(point + fraction for point in ".," for fraction in fractions)]
    ]
    parser = ValueParser(column, conventions)

    def parse_ordinal(text):
        try:
            units = parser.parse_units(text)
        except spelling.ParseError:
            units = None
        return get_null_ordinal(column) if units is None else units - column.minimum

    result = ScalarNormalizer(column, conventions, True).normalize_array(pa.array(texts))
    assert result.array.to_pylist() == list(map(parse_ordinal, texts))


@pytest.mark.parametrize(
    ("declaration", "suffix", "last_units"),
    [(INTEGER, "", 19_999), (DECIMAL, ".25", 1_999_925), (DECIMAL, ",25", 1_999_925)],
)
def test_parser_reads_only_the_proofs(tmp_path, monkeypatch, declaration, suffix, last_units):
    parsed_texts, parse_number = [], spelling.parse_number
    monkeypatch.setattr(
        spelling, "parse_number", lambda text: parsed_texts.append(text) or parse_number(text)
    )
    path = write_csv(tmp_path, "id;x\n" + "".join(f"{n};{n}{suffix}\n" for n in range(20_000)))
    assert read_values(path, create_schema(declaration), LoadOptions())[-1] == last_units
    assert len(parsed_texts) <= 2 * MAX_PARSED_PROOFS
