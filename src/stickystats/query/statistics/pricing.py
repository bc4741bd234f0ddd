"""The cost of a definition that another organisation sent."""

from stickystats.privacy.amounts import Unit, format_amount
from stickystats.query.errors import InvalidRequest
from stickystats.query.statistics.codec import decode_statistic


def get_definition_cost(definition: bytes, unit: Unit) -> str:
    """Return what `definition` charges to a budget in `unit`; raises InvalidRequest."""
    cost = decode_statistic(definition).cost.convert(unit)
    if cost is None:
        raise InvalidRequest("a budget in epsilon does not accept rho")
    return format_amount(cost)
