"""Field types that several bodies share."""

from typing import Annotated, Any

from msgspec import Meta

REFERENCE_TEMPLATE = "#/components/schemas/{name}"


def refer_to(name: str) -> Meta:
    """Describe a field that is not decoded with its body, as the type `name` of `RAW_TYPES`."""
    return Meta(extra_json_schema={"$ref": REFERENCE_TEMPLATE.format(name=name)})


def describe(text: str) -> Meta:
    return Meta(description=text)


Id = Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
Amount = Annotated[str, Meta(pattern=r"^[0-9]+(\.[0-9]+)?$")]
Date = Annotated[str, Meta(extra_json_schema={"format": "date"})]
Time = Annotated[str, Meta(extra_json_schema={"format": "date-time"})]
# Its handler checks the type, for a more specific error message.
QuotaTotal = Annotated[Any, Meta(extra_json_schema={"type": ["number", "string", "null"]})]
