"""A command's start-up time is mostly imports, so it must not load what it does not use."""

import subprocess
import sys

import pytest


@pytest.mark.parametrize(
    ("command", "used_module", "unused_module"),
    [
        ("--version", "stickystats.cli.main", "stickystats.client"),
        ("cluster", "stickystats.cli.operator.cluster", "stickystats.client.client"),
        ("site", "stickystats.steward.client", "stickystats.runtime.host"),
    ],
)
def test_command_does_not_import_unused_module(command, used_module, unused_module):
    script = (
        "import sys; from stickystats.cli.main import create_app; "
        "create_app(sys.argv[1]); print(*sys.modules)"
    )
    modules = subprocess.check_output([sys.executable, "-c", script, command], text=True).split()
    assert used_module in modules
    assert unused_module not in modules
