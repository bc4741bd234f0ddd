"""Builds an environment with a copy of stickystats that is one protocol version ahead.

It follows the rules of docs/upgrades.md, and adds:
- the statistic `tally`, which counts rows;
- the message `Greeting`, from the coordinator to a site;
- the site's log entry `RecordGreeting`, which sets the new state field `greeting_count`.
"""

import shutil
import sysconfig
import venv
from pathlib import Path

import stickystats
from stickystats.versions import MAX_PROTOCOL_VERSION, PACKAGE_VERSION

NEXT_PACKAGE_VERSION = "99.0.0"
NEXT_PROTOCOL_VERSION = MAX_PROTOCOL_VERSION + 1
NEXT_STATISTIC = {"kind": "tally", "rho": "0.5"}
GREETING_LOG_MESSAGE = "applied a greeting"

_SEND_GREETING = f"""\
                    site_version = link.protocol_version
                    if min(self._group.protocol_version, site_version) >= {NEXT_PROTOCOL_VERSION}:
                        output.append((link.peer, encode(messages.Greeting())))
"""
_RECEIVE_GREETING = f"""\
        if isinstance(message, messages.Greeting):
            if self.reporter and self._group.protocol_version >= {NEXT_PROTOCOL_VERSION}:
                if not hasattr(self.reporter, "is_greeted"):  # Once per term of leadership.
                    self.reporter.is_greeted = True
                    self._propose(commands.RecordGreeting(self._get_time_ms()))
            return
"""
_APPLY_GREETING = f"""\
            case commands.RecordGreeting():
                import logging
                state.greeting_count = (state.greeting_count or 0) + 1
                logging.getLogger(__name__).info({GREETING_LOG_MESSAGE!r})
"""
# A file, a text that it contains once, and the replacement, in which "@" stands for that text.
_EDITS = [
    ("versions.py", f'= "{PACKAGE_VERSION}"', f'= "{NEXT_PACKAGE_VERSION}"'),
    (
        "versions.py",
        "}\nBASE_PROTOCOL_VERSION",
        f'    {NEXT_PROTOCOL_VERSION}: ProtocolVersion(PACKAGE_VERSION, ("tally",)),\n@',
    ),
    ("query/statistics/model.py", "Kind = Literal[", '@"tally", '),
    ("query/statistics/model.py", "_VALUES_PER_CELL = {", '@"tally": 1, '),
    (
        "protocol/messages/__init__.py",
        "CoordinatorMessage = ",
        "class Greeting(Message, frozen=True, tag=127): ...\n@Greeting | ",
    ),
    (
        "coordinator/commit/coordinator.py",
        "output.append((link.peer, encode(acknowledgement)))\n",
        "@" + _SEND_GREETING,
    ),
    (
        "site/commit/participant.py",
        "        if isinstance(message, messages.Call):\n",
        _RECEIVE_GREETING + "@",
    ),
    (
        "site/state/commands.py",
        "\nAnyEntry = ",
        "\nclass RecordGreeting(Entry, frozen=True, tag=127): ...@RecordGreeting | ",
    ),
    ("site/state/machine.py", "        match entry:\n", "@" + _APPLY_GREETING),
    (
        "site/state/model.py",
        "    restore_term: int = 0  # The Raft term of the latest `RecordRestore`.\n",
        "@    greeting_count: int | msgspec.UnsetType = msgspec.UNSET\n",
    ),
]


def create_next_environment(directory: Path) -> Path:
    """Return the Python interpreter of a new environment, which shares this one's dependencies."""
    venv.create(directory, symlinks=True)
    (packages_directory,) = directory.glob("lib/python*/site-packages")
    (packages_directory / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    package_directory = packages_directory / "stickystats"
    shutil.copytree(Path(stickystats.__file__).parent, package_directory)
    for name, text, replacement in _EDITS:
        source = (package_directory / name).read_text()
        assert source.count(text) == 1, f"{name} has {text!r} {source.count(text)} times"
        (package_directory / name).write_text(source.replace(text, replacement.replace("@", text)))
    return directory / "bin" / "python"
