"""The code blocks of docs/analyst.md."""

import re
from pathlib import Path

TUTORIAL_PATH = Path(__file__).parents[2] / "docs" / "analyst.md"


def read_code_blocks(language, path=TUTORIAL_PATH):
    return re.findall(rf"^```{language}\n(.*?)^```", path.read_text(), re.M | re.S)


def run_code_blocks(blocks, **namespace):
    """Run Python `blocks` in one namespace, and return it."""
    for block in blocks:
        exec(compile(block, TUTORIAL_PATH, "exec"), namespace)
    return namespace
