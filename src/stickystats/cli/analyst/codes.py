"""`stickystats codes`: search in a dataset's vocabulary."""

from typing import Annotated

import typer

from stickystats.cli.common.client_options import ConfigOption, open_client
from stickystats.cli.common.options import JsonOption
from stickystats.cli.common.output import print_json, print_table
from stickystats.protocol.concepts import DEFAULT_CONCEPT_LIMIT, RELATIONS, Concept

app = typer.Typer()


@app.command("codes")
def search_codes(
    words: Annotated[list[str], typer.Argument(help="A code, or words of a name.")],
    dataset: Annotated[str, typer.Option(help="By default, each that has a vocabulary.")] = "",
    system: Annotated[str, typer.Option(help="Only this code system, such as icd10.")] = "",
    domain: Annotated[str, typer.Option(help="Only this domain, such as Drug.")] = "",
    relation: Annotated[
        str, typer.Option(metavar="|".join(RELATIONS), help="List these of the given codes.")
    ] = "",
    limit: Annotated[int, typer.Option(min=1, help="The most to list.")] = DEFAULT_CONCEPT_LIMIT,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Search the vocabulary by name or code. It costs no budget."""
    if relation and domain:
        raise ValueError("--domain applies to a search, and not to --relation")
    concepts: list[Concept] = []
    with open_client(config) as client:
        names = (
            [dataset]
            if dataset
            else [item.name for item in client.list_datasets() if item.schema.get("vocabulary")]
        )
        if not names:
            raise ValueError("no dataset has a vocabulary; the operator pins one with --vocabulary")
        for name in names:
            concepts += (
                client.get_concepts(name, *words, system=system, relation=relation, limit=limit)
                if relation
                else client.search_codes(
                    name, " ".join(words), system=system, domain=domain, limit=limit
                )
            )
    concepts = list(dict.fromkeys(concepts))[:limit]
    if as_json:
        return print_json({"concepts": concepts})
    rows = [
        (
            item.system,
            item.code,
            item.name,
            item.domain,
            _describe_status(item),
            item.descendant_count,
        )
        for item in concepts
    ]
    print_table(["system", "code", "name", "domain", "status", "descendants"], rows, text_count=5)


def _describe_status(concept: Concept) -> str:
    if not concept.is_valid:
        return "invalid"
    return "standard" if concept.is_standard else "non-standard"
