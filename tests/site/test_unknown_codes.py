from stickystats.ingest.vocabulary.build import build_vocabulary
from tests.support.events.exports import (
    SCHEMA_TEXT,
    TEXTS,
    list_arguments,
    publish_export,
    write_export,
)
from tests.support.network import run_command, start_network


def test_load_reports_the_share_of_unknown_codes(tmp_path):
    (tmp_path / "codes.csv").write_text("system,code,name,parent\nloinc,4548-4,HbA1c,\n")
    build_vocabulary(tmp_path / "codes.csv", path := tmp_path / "vocabulary")
    schema_text = SCHEMA_TEXT.replace('pattern = "[A-Z][0-9]"', 'system = "loinc"')
    (schema_path := tmp_path / "schema.toml").write_text(schema_text)
    texts = {"labs": TEXTS["labs"].replace("A1", "4548-4").replace("B2", "17856-6")}
    with start_network(
        tmp_path, 1, schema_path=schema_path, replica_count=1, vocabulary_path=path
    ) as network:
        published = publish_export(network, "site-01", "s1", tmp_path / "export", texts)
        command = ["site", "validate", network.directory / "site-01", "--dataset=clinical"]
        validated = run_command(*command, *list_arguments(*write_export(tmp_path / "copy", texts)))
    expected = "labs.code: the vocabulary lacks 1 (50.0%) of its codes, in 1 (33.3%) of its events"
    assert expected in published.stderr and expected in validated.stderr
    assert "17856-6" in published.stderr
