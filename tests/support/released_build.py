"""Builds an environment with an earlier release, from the repository's history."""

import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

RELEASED_COMMITS = {"0.7.0": "3f60734f", "0.8.0": "50c9a6ab"}
_GIT = ["git", "-C", str(Path(__file__).parents[2])]


def has_released_commit() -> bool:
    try:
        commit = RELEASED_COMMITS["0.7.0"]
        result = subprocess.run([*_GIT, "cat-file", "-e", commit], capture_output=True)
    except FileNotFoundError:
        return False
    return result.returncode == 0


def create_released_environment(directory: Path, version: str) -> Path:
    """Return the Python interpreter of a new environment, which shares this one's dependencies."""
    venv.create(directory, symlinks=True)
    (checkout := directory / "checkout").mkdir()
    paths = ("src", "setup.py", "pyproject.toml", "README.md")
    archive = subprocess.check_output([*_GIT, "archive", RELEASED_COMMITS[version], *paths])
    subprocess.run(["tar", "-x"], input=archive, cwd=checkout, check=True)
    command = [sys.executable, "setup.py", "--quiet", "build_ext", "--inplace", "--parallel", "2"]
    subprocess.run(command, cwd=checkout, check=True, capture_output=True)
    (packages_directory,) = directory.glob("lib/python*/site-packages")
    search_paths = f"{checkout / 'src'}\n{sysconfig.get_path('purelib')}\n"
    (packages_directory / "dependencies.pth").write_text(search_paths)
    return directory / "bin" / "python"


def run_released_command(interpreter: Path, *arguments) -> str:
    command = [interpreter, "-P", "-m", "stickystats", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command[4:]} failed: {result.stderr}")
    return result.stdout
