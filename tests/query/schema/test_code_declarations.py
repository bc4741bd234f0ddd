"""A declaration that an extension adds validates, and changes no spelling."""

import pytest

from stickystats.query.schema.code_declarations import get_request_schema, keep_code_spellings
from stickystats.query.schema.model import (
    InvalidSchema,
    check_schema_extension,
    decode_schema,
    encode_schema,
    parse_schema,
)
from stickystats.query.statistics.exact_codes import list_exact_code_warnings
from tests.support.query import build_statistic


def encode_version(*fields):
    lines = ['dataset = "d"', 'key = "id"', "[columns.x]", 'type = "codes"', *fields]
    return encode_schema(parse_schema("\n".join(lines)))


def check_extension(old, new):
    check_schema_extension(decode_schema(old), decode_schema(new))


def test_column_without_a_system_keeps_its_encoding():
    assert encode_version('ignore_characters = "."', 'pattern = "E.+"') == (
        b'{"format":1,"dataset":"d","key":"id","columns":'
        b'{"x":{"type":"codes","ignore_characters":".","pattern":"E.+"}}}'
    )


def test_added_system_only_validates_in_every_later_version():
    plain, declared = encode_version(), encode_version('system = "icd10"')
    with pytest.raises(InvalidSchema, match="system cannot change"):
        check_extension(plain, declared)
    extension = keep_code_spellings(plain, declared)
    assert extension == encode_version('system = "icd10"', "normalize = false")
    check_extension(plain, extension)
    assert keep_code_spellings(extension, declared) == extension
    check_extension(extension, keep_code_spellings(extension, encode_version('system = "atc"')))


@pytest.mark.parametrize("fields", ["", 'system = "icd9"', 'system = "icd10"\nnormalize = false'])
def test_system_that_normalizes_cannot_change(fields):
    old = encode_version('system = "icd10"')
    with pytest.raises(InvalidSchema, match="cannot change"):
        check_extension(old, keep_code_spellings(old, encode_version(fields)))


def test_requests_get_the_latest_declarations_but_no_unpublished_column():
    old = encode_version()
    new = encode_version('pattern = "[0-9]+"', "[columns.y]", 'type = "codes"', 'system = "icd9"')
    assert keep_code_spellings(old, new) == new == get_request_schema([old, new], 2)
    assert get_request_schema([old, new], 1) == encode_version('pattern = "[0-9]+"')


@pytest.mark.parametrize(
    ("fields", "code", "is_advised"),
    [
        ("", "E11", True),
        ('system = "atc"', "A10", True),
        ('system = "icd9"', "250", True),
        ('pattern = "[0-9A-Z]+"', "E116", True),
        ("", "A10BA02", False),
        ('system = "cpt"', "99213", False),
        ('system = "omop"', "373200", False),
        ('pattern = "[0-9]+"', "373200", False),
        ('pattern = "[a-z]+"', "metformin", False),
    ],
)
def test_estimate_advises_a_prefix_only_for_a_code_with_subdivisions(fields, code, is_advised):
    schema = decode_schema(encode_version(fields))
    statistic = build_statistic(schema, where=f"has_code(x, '{code}')")
    [warning] = list_exact_code_warnings([statistic], schema, None, {})
    assert (f"write '{code}*'" in warning) if is_advised else not warning
