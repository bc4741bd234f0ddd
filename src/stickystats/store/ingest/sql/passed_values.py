"""Finding the inputs whose values, of any type, a query passes on without arithmetic."""

from collections.abc import Mapping, Sequence

from stickystats.store.ingest.sql.origins import (
    PRESERVING_FUNCTION,
    Node,
    Origins,
    get_element_type,
    get_function_name,
    get_type,
)
from stickystats.store.ingest.sql.text_uses import PARSED_TYPES, PlanTracer


class ValueTracer(PlanTracer):
    def __init__(self, columns_by_view: Mapping[str, Sequence[str]]) -> None:
        super().__init__(columns_by_view)
        self.integer_origins = Origins()  # Of the arguments of `parse_integer`.

    def _derive_origins(self, node: Node, operands: list[Origins], origins: Origins) -> Origins:
        if "return_type" not in node:
            return super()._derive_origins(node, operands, origins)
        function, type_name = get_function_name(node), get_element_type(get_type(node))["id"]
        if function in PARSED_TYPES:
            if PARSED_TYPES[function] == "integer":
                self.integer_origins |= operands[0]
            return operands[0]
        is_conversion = type_name == "VARCHAR" or function in ("round", "strptime", "try_strptime")
        is_passed = is_conversion or PRESERVING_FUNCTION.fullmatch(function)
        return origins if is_passed and type_name != "BOOLEAN" else Origins()
