"""A small schema with event tables, and CSV exports for it."""

from stickystats.query.schema.model import parse_schema
from stickystats.store.options import LoadOptions
from tests.support.network import run_command

DATE = 'type = "date", min = 1990-01-01, max = 2030-12-31'
SCHEMA_TEXT = f"""
dataset = "clinical"
key = "id"
observation_periods = "periods"

[columns]
age = {{ type = "integer", min = 0, max = 120 }}

[events.periods]
start = {{ {DATE} }}
end = {{ type = "date", min = 2000-01-01, max = 2030-12-31 }}

[events.labs]
start = {{ {DATE} }}
code = {{ type = "code", pattern = "[A-Z][0-9]" }}
value = {{ type = "decimal", scale = 2, min = 0, max = 100, nullable = true }}
"""
SCHEMA = parse_schema(SCHEMA_TEXT)
TEXTS = {
    "patients": "id,age\n1,40\n2,50\n3,60\n",
    "periods": "id,start,end\n1,2010-01-01,2020-12-31\n2,2015-01-01,2025-12-31\n",
    "labs": "id,start,code,value\n1,2020-01-15,A1,6.5\n1,2020-02-20,B2,\n2,2021-03-25,A1,7.25\n",
}


def write_export(directory, texts=None, **options):
    """Return the patients' paths and the load's options. `texts` replaces or removes tables."""
    directory.mkdir(exist_ok=True)
    paths = {}
    for name, text in (TEXTS | (texts or {})).items():
        if text is not None:
            paths[name] = directory / f"{name}.csv"
            paths[name].write_text(text)
    return [paths.pop("patients")], LoadOptions(event_paths=tuple(paths.items()), **options)


def list_arguments(paths, options):
    return [*map(str, paths), *(f"--events={name}={path}" for name, path in options.event_paths)]


def publish_export(network, site, snapshot, directory, texts=None, *flags, check=True):
    command = ["site", "publish", network.directory / site, "--dataset=clinical", "--yes"]
    sources = list_arguments(*write_export(directory, texts))
    return run_command(*command, f"--snapshot={snapshot}", *sources, *flags, check=check)
