"""Marks the fields that protocol version 8 added to released types."""

from typing import Annotated, TypeVar

import msgspec

Value = TypeVar("Value")
Since8 = Annotated[Value, msgspec.Meta(extra={"protocol_version": 8})]
