"""Hypothesis strategies for wire messages, derived from their types to cover new ones too."""

from hypothesis import strategies as st
from msgspec import inspect

_INTEGERS = st.integers(0, 12) | st.sampled_from([-1, 2**31, 2**62, 2**63 - 1, 2**64 - 1])


def create_message_strategy(message_type, values_by_field=None):
    """`values_by_field` maps a field name to a strategy of plausible values, used most often."""
    return _convert_type(inspect.type_info(message_type), values_by_field or {})


def _convert_field(field, values_by_field):
    arbitrary = _convert_type(field.type, values_by_field)
    if (plausible := values_by_field.get(field.name)) is None:
        return arbitrary
    return st.integers(0, 7).flatmap(lambda choice: arbitrary if choice == 7 else plausible)


def _convert_type(info, values_by_field):
    def convert(item_info):
        return _convert_type(item_info, values_by_field)

    match info:
        case inspect.Metadata():
            return convert(info.type)
        case inspect.StructType() | inspect.NamedTupleType():
            fields = {field.name: _convert_field(field, values_by_field) for field in info.fields}
            return st.builds(info.cls, **fields)
        case inspect.UnionType():
            return st.one_of([convert(member) for member in info.types])
        case inspect.IntType():
            return _INTEGERS.map(
                lambda value: min(max(value, info.ge or 0), info.le) if info.le else value
            )
        case inspect.StrType() if info.pattern:
            return st.from_regex(info.pattern, fullmatch=True)
        case inspect.StrType():
            longest = "\U0001f600" * (info.max_length or 300)
            return st.text(max_size=5) | st.sampled_from(["patients", "s0", longest])
        case inspect.BytesType():
            return st.binary(min_size=info.min_length or 0, max_size=min(info.max_length or 40, 40))
        case inspect.ListType() | inspect.VarTupleType():
            return st.lists(convert(info.item_type), max_size=4)
        case inspect.FrozenSetType():
            return st.frozensets(convert(info.item_type), max_size=4)
        case inspect.TupleType():
            return st.tuples(*map(convert, info.item_types))
        case inspect.DictType():
            return st.dictionaries(convert(info.key_type), convert(info.value_type), max_size=2)
        case inspect.LiteralType():
            return st.sampled_from(info.values)
        case inspect.FloatType():
            return st.floats()
        case inspect.BoolType():
            return st.booleans()
        case inspect.NoneType():
            return st.none()
    raise TypeError(f"no strategy for {info}")


@st.composite
def corrupt_payloads(draw, payloads):
    """Draw one of `payloads` with a slice replaced, or arbitrary or deeply nested bytes."""
    payload = draw(payloads | st.sampled_from([b"", b"\x91" * 100_000, b"\xdd\xff\xff\xff\xff"]))
    start = draw(st.integers(0, len(payload)))
    end = draw(st.sampled_from([start, start + 1, len(payload)]))
    filler = st.sampled_from([b"\xdd\xff\xff\xff\xff", b"\xa1\xff", b"\x91" * 100_000])
    return payload[:start] + draw(st.binary(max_size=4) | filler) + payload[end:]
