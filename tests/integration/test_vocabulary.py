"""A pinned vocabulary on a running cluster."""

import shutil
import subprocess
import sys
import time

from stickystats.ingest.vocabulary.build import build_vocabulary
from stickystats.store.vocabulary.directory import VocabularyDirectory

SCHEMA = 'dataset = "d"\nkey = "id"\n[columns]\ndx = { type = "codes", system = "icd10" }\n'
CODES = "System;Code;Name;Parent\nICD10;E11;Type 2 diabetes;\nICD10;e119;Uncomplicated;E11\n"


def run_command(*arguments):
    command = [sys.executable, "-m", "stickystats", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return result.stdout


def wait_for_copies(cluster, digest):
    directories = list(map(VocabularyDirectory, cluster.glob("*/*/data")))
    assert len(directories) == 4
    deadline_s = time.monotonic() + 30
    while not all(directory.is_verified(digest) for directory in directories):
        assert time.monotonic() < deadline_s
        time.sleep(0.05)


def test_replicas_repair_their_copies_and_serve_searches(tmp_path):
    cluster, schema, file = tmp_path / "cluster", tmp_path / "schema.toml", tmp_path / "file"
    schema.write_text(SCHEMA)
    (tmp_path / "codes.csv").write_text(CODES)
    digest = build_vocabulary(tmp_path / "codes.csv", file).digest
    options = ("--schema", schema, "--vocabulary", file)
    run_command("cluster", "init", cluster, "--sites=1", "--replicas=1", "--budget=rho=1", *options)
    deleted_copy, damaged_copy, _ = cluster.glob(f"coordinator/*/data/vocabularies/{digest}")
    shutil.rmtree(deleted_copy.parent)
    damaged_copy.write_bytes(file.read_bytes()[:-1] + b"!")
    try:
        run_command("cluster", "up", cluster)
        wait_for_copies(cluster, digest)
        assert deleted_copy.read_bytes() == damaged_copy.read_bytes() == file.read_bytes()
        search = ("codes", "--config", cluster / "client.toml")
        assert "E11" in run_command(*search, "diabet")
        assert "Uncomplicated" in run_command(*search, "e11", "--relation=children")

        schema.write_text(SCHEMA.replace('"d"', '"other"'))
        (tmp_path / "codes.csv").write_text(CODES + "icd10;I10;Hypertension;\n")
        build_vocabulary(tmp_path / "codes.csv", file)
        run_command("network", "create-dataset", cluster / "coordinator", *options)
        assert "I10" in run_command(*search, "hypertension", "--dataset=other")
        assert "I10" not in run_command(*search, "hypertension", "--dataset=d")
        schema.write_text(SCHEMA)
        run_command("network", "extend-schema", cluster / "coordinator", *options)
        assert "I10" in run_command(*search, "hypertension", "--dataset=d")
    finally:
        run_command("cluster", "down", cluster)
