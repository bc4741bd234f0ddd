"""The cost of an encoded definition."""

from stickystats.privacy.amounts import Cost, Unit, format_amount
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.codec import decode_statistic


def get_definition_cost(definition: bytes, unit: Unit) -> str:
    """Return what `definition` charges to a budget in `unit`; raises InvalidRequest."""
    return convert_cost(decode_statistic(definition).cost, unit)


def convert_cost(cost: Cost, unit: Unit) -> str:
    if (amount := cost.convert(unit)) is None:
        raise InvalidRequest("a budget in epsilon does not accept rho")
    return format_amount(amount)


def split_cost(definition: bytes) -> tuple[bytes, str]:
    """Return the fields of a valid definition that precede its cost, and the cost as "rho=0.1"."""
    head, _, cost_field = definition.rpartition(b',"version":')[0].rpartition(b",")
    return head, cost_field.replace(b'"', b"").replace(b":", b"=").decode()
