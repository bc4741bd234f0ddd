"""Extracts the `sh` code blocks of pages under docs/, and runs them with bash.

    guide = Guide("steward.md")
    output = guide.run_section("Approve an offer", hospital_directory, block=0)
    guide.run_section("Approve an offer", hospital_directory, block=1, DIGEST=digest)
    assert guide.get_unexecuted_blocks() == []

A page names values that differ between installations as shell variables, which a test passes as
keyword arguments. An unset variable fails the block. Blocks in other languages are not extracted.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
BLOCK_TIMEOUT_S = 300

_ELEMENT_PATTERN = re.compile(
    r"^#+ (?P<heading>[^\n]+)$|^ *```(?P<language>\w*)\n(?P<code>.*?)^ *```$",
    re.MULTILINE | re.DOTALL,
)


def extract_blocks(markdown):
    """Return the `sh` code blocks by the text of the nearest heading above them."""
    blocks, heading = {}, ""
    for match in _ELEMENT_PATTERN.finditer(markdown):
        if match["heading"]:
            heading = match["heading"]
        elif match["language"] == "sh":
            blocks.setdefault(heading, []).append(match["code"])
    return blocks


def run_script(script, directory, check=True, input_text="", **variables):
    """Return stdout and stderr."""
    prelude = 'stickystats() { "$GUIDE_PYTHON" -m stickystats "$@"; }\n'
    result = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", prelude + script],
        cwd=directory,
        env={
            **os.environ,
            "GUIDE_PYTHON": sys.executable,
            **{name: str(value) for name, value in variables.items()},
        },
        input=input_text,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=BLOCK_TIMEOUT_S,
    )
    assert not check or result.returncode == 0, f"{script}\n{result.stdout}"
    return result.stdout


class Guide:
    def __init__(self, *file_names):
        pages = [(DOCS_DIRECTORY / file_name).read_text() for file_name in file_names]
        self.blocks = extract_blocks("\n".join(pages))
        self._executed = set()

    def run_section(self, heading, directory, block=None, check=True, **variables):
        """Run the blocks under `heading`, or the one at index `block`; return stdout and stderr."""
        indexes = range(len(self.blocks[heading])) if block is None else [block]
        self._executed.update((heading, index) for index in indexes)
        script = "".join(self.blocks[heading][index] for index in indexes)
        return run_script(script, directory, check, **variables)

    def get_unexecuted_blocks(self):
        """Return (heading, index) of each block that no call has run."""
        return [
            (heading, index)
            for heading, blocks in self.blocks.items()
            for index in range(len(blocks))
            if (heading, index) not in self._executed
        ]
