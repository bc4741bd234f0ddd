"""Checks that the links, command lines and paths in the Markdown files have existing targets."""

import re
from pathlib import Path

import typer

from stickystats.cli.main import create_app

ROOT_DIRECTORY = Path(__file__).parents[1]
MANUAL_PATHS = [ROOT_DIRECTORY / "README.md", *sorted(ROOT_DIRECTORY.glob("docs/*.md"))]
LINKING_PATHS = [
    *MANUAL_PATHS,
    *ROOT_DIRECTORY.glob("examples/*/README.md"),
    *(ROOT_DIRECTORY / name for name in ("CHANGELOG.md", "benchmarks/README.md")),
    ROOT_DIRECTORY / "journal" / "README.md",
]
CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```$", re.MULTILINE | re.DOTALL)


def read_prose(path):
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)$", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(path):
    prose = re.sub(r"`[^`]*`", "", read_prose(path))
    for link in re.findall(r"\]\(([^):\s]+)\)", prose):
        file_name, _, anchor = link.partition("#")
        target = path.parent / file_name if file_name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            yield f"{path.relative_to(ROOT_DIRECTORY)}: {link}"


def find_unknown_words(root_command, line):
    """Yield the subcommand or the options in `line` that the CLI does not define."""
    command, words = root_command, line.split()
    while hasattr(command, "commands") and words and re.fullmatch(r"[a-z][a-z-]*", words[0]):
        name = words.pop(0)
        if name not in command.commands:
            yield name
            return
        command = command.commands[name]
    options = {name for option in command.params for name in option.opts + option.secondary_opts}
    yield from {word for word in words if re.fullmatch(r"--[a-z-]+", word)} - options - {"--help"}


def test_links_have_targets():
    assert [link for path in LINKING_PATHS for link in find_broken_links(path)] == []


def test_commands_and_options_exist():
    root_command = typer.main.get_command(create_app())
    assert list(find_unknown_words(root_command, "site budget DIR --sett 1")) == ["--sett"]
    groups = "|".join(
        name for name, command in root_command.commands.items() if hasattr(command, "commands")
    )
    pattern = rf"(?:^ *|`)stickystats ([^`#\n]+)|`((?:{groups}) [a-z][^`]*)`"
    assert [
        f"{path.name}: {word} in {match[0]}"
        for path in MANUAL_PATHS
        for match in re.finditer(pattern, path.read_text().replace("\\\n", ""), re.MULTILINE)
        for word in find_unknown_words(root_command, match[1] or match[2])
    ] == []


def test_repository_paths_exist():
    assert [
        f"{path.name}: {pattern}"
        for path in MANUAL_PATHS
        for pattern in re.findall(r"`((?:tests|src|deploy)/[\w./*-]+)`", path.read_text())
        if not any(ROOT_DIRECTORY.glob(pattern))
    ] == []
