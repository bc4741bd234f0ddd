"""Writing strings and keys in TOML, for drafts and for the fixes that errors suggest."""

import json
import re


def quote_string(text: str) -> str:
    return json.dumps(text, ensure_ascii=False).replace("\x7f", "\\u007f")


def format_key(name: str) -> str:
    return name if re.fullmatch(r"\w+", name, re.ASCII) else quote_string(name)
