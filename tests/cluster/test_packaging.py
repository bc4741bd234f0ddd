"""Builds a wheel from the project's metadata. Its sources are omitted, so nothing is compiled."""

import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[2]


def test_wheel_has_the_service_units_and_alert_rules(tmp_path):
    for name in ("pyproject.toml", "README.md", "MANIFEST.in"):
        shutil.copy(ROOT_DIRECTORY / name, tmp_path)
    shutil.copytree(ROOT_DIRECTORY / "deploy", tmp_path / "deploy")
    (tmp_path / "src").mkdir()
    script = "from setuptools.build_meta import build_wheel; build_wheel('dist')"
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    with zipfile.ZipFile(*(tmp_path / "dist").glob("*.whl")) as wheel:
        names = {name.partition(".data/data/share/stickystats/")[2] for name in wheel.namelist()}
    assert {
        "stickystats@.service",
        "stickystats-metrics@.service",
        "stickystats.rules.yml",
    } <= names
