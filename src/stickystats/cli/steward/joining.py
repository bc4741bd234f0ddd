"""`stickystats site`: joining a network, the site's keys, and offers and rosters."""

from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from stickystats.cli.common.messages import print_warning
from stickystats.cli.common.options import (
    BasePortOption,
    DatasetOption,
    HostsOption,
    JsonOption,
    SiteDirectory,
    TimeoutOption,
    parse_hosts,
)
from stickystats.cli.common.output import print_json, print_table
from stickystats.cli.steward.coordinator_timeout import tolerate_coordinator_timeout
from stickystats.client.columns import format_value
from stickystats.privacy.amounts import parse_cost
from stickystats.protocol.roster import Roster, get_key_fingerprint, get_roster_id
from stickystats.query.schema.model import (
    DEFAULT_MAX_ROW_CODES,
    SETTING_DEFAULTS,
    decode_schema,
    encode_schema,
)
from stickystats.site.state.steward.offers import Approval
from stickystats.steward import operations as steward
from stickystats.steward.client import DEFAULT_TIMEOUT_S, StewardClient

app = typer.Typer()


@app.command("init")
def create_site(
    directory: Annotated[Path, typer.Argument(help="A new directory, or that of an earlier try.")],
    invitation_file: Annotated[
        Path, typer.Option("--invitation", metavar="FILE", help="From the network's operator.")
    ],
    replicas: Annotated[int | None, typer.Option(help="The replica count. Default: 3.")] = None,
    hosts: HostsOption = None,
    base_port: BasePortOption = None,
    proxy: Annotated[
        str | None,
        typer.Option(
            metavar="URL",
            envvar="STICKYSTATS_PROXY",
            help="An HTTP CONNECT proxy to the coordinator: http://USER:PASSWORD@HOST:PORT.",
        ),
    ] = None,
    timeout_s: TimeoutOption = 15.0,
) -> None:
    """Make the site's keys on this machine, and join a network. Safe to run again."""
    from stickystats.cluster.provisioning import joining
    from stickystats.runtime.net.certificates import get_fingerprint

    invitation = joining.load_invitation(invitation_file)
    member = joining.init_site(
        directory, invitation, replicas, base_port, parse_hosts(hosts), proxy or None, timeout_s
    )
    print(f"Joined as {member.name}. Back up {directory}: its noise key cannot be replaced.")
    print(f"Key fingerprint:         {get_key_fingerprint(member)}")
    print(f"Coordinator fingerprint: {get_fingerprint(invitation.coordinator_authority.encode())}")
    print(f"Next: stickystats cluster up {directory}")


@app.command("fingerprint")
def show_fingerprint(site_directory: SiteDirectory) -> None:
    """Print the fingerprint of this site's public keys, which other stewards compare."""
    from stickystats.cluster.certificates.site_keys import read_member

    member = read_member(site_directory)
    print(member.name, get_key_fingerprint(member))


@app.command("replace-keys")
def replace_keys(site_directory: SiteDirectory) -> None:
    """Make new signing and exchange keys. Draws, charges and saved documents stay valid."""
    from stickystats.cluster.certificates import site_keys

    path = site_keys.replace_site_keys(site_directory)
    print(f"New key fingerprint: {get_key_fingerprint(site_keys.read_member(site_directory))}")
    print(f"Copy {path} to the machine of each replica, and make a new backup.")
    print(f"Then: stickystats cluster restart {site_directory}")
    print(f"Send the operator the file from: stickystats site export-keys {site_directory} FILE")


@app.command("export-keys")
def export_keys(
    site_directory: SiteDirectory, file: Annotated[Path, typer.Argument(help="A new file.")]
) -> None:
    """Write the site's public keys and authority, for the operator's `network update-site`."""
    from stickystats.cluster.certificates.site_keys import export_public_keys

    print(export_public_keys(site_directory, file).format_fingerprints())
    print(f"Send {file} to the operator, and confirm the fingerprints over another channel.")


@app.command("offers")
def list_offers(
    site_directory: SiteDirectory,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show the datasets, rosters and schema versions that await this site's approval."""
    with StewardClient(site_directory, timeout_s) as client:
        approvals = client.list_approvals()
    offers = []
    for approval in approvals:
        try:
            offers.append(describe_approval(approval))
        except ValueError as error:
            print_warning(format_value(f"ignored an offer for {approval.dataset}: {error}"))
    if as_json:
        return print_json({"offers": offers})
    for offer in offers:
        _print_offer(offer)
        budget = f" --budget {offer['unit']}=AMOUNT" if offer["kind"] == "dataset" else ""
        print(
            f"\nTo approve: stickystats site approve {site_directory} {offer['digest']}{budget}\n"
        )
    print(f"Pending offers: {len(offers)}")


@app.command("approve")
def approve_offer(
    site_directory: SiteDirectory,
    digest: Annotated[str, typer.Argument(help="As `site offers` shows it.")],
    budget: Annotated[
        str | None,
        typer.Option(metavar="UNIT=AMOUNT", help="This site's budget for a new dataset."),
    ] = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Approve exactly the offer that has this digest."""
    total = None if budget is None else parse_cost(budget)
    with tolerate_coordinator_timeout():
        approval = steward.approve_offer(site_directory, digest, total, timeout_s)
        subject = "dataset" if approval.kind == "dataset" else f"the {approval.kind} of"
        print(f"Approved {subject} {approval.dataset}.")
        if approval.kind != "roster":
            options = f"--dataset {approval.dataset} --snapshot ID"
            print(f"Next: stickystats site publish {site_directory} {options} PATH...")
        if approval.kind == "schema":
            print("A version that only adds a code system or a pattern needs no new snapshot.")


@app.command("roster")
def show_rosters(
    site_directory: SiteDirectory,
    dataset: DatasetOption,
    as_json: JsonOption = False,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Show the roster that this site serves, with the id that `verify --roster-id` takes."""
    pinned = steward.get_dataset_status(site_directory, dataset, timeout_s).rosters
    rosters = [_describe_roster(pinned[0], roster) for roster in pinned]
    if as_json:
        return print_json({"rosters": rosters})
    print(f"This site serves {dataset} under:")
    for roster in rosters:
        _print_roster(roster)
    if len(rosters) > 1:
        print("\nA change is in progress or was withdrawn. A release may name any of these.")


def describe_approval(approval: Approval) -> dict[str, Any]:
    """Return the offer as JSON values. Raise ValueError if a schema is invalid."""
    offer: dict[str, Any] = {
        "digest": approval.digest,
        "kind": approval.kind,
        "dataset": approval.dataset,
        "unit": approval.unit,
    }
    if (roster := approval.roster) is not None:
        offer["roster"] = _describe_roster(approval.previous_roster, roster)
        offer["roster"]["is_optional"] = approval.is_optional
    if approval.schemas:
        count = approval.previous_schema_count
        schemas = [{}, *map(_describe_schema, approval.schemas)]
        offer["schema"] = _compare_schemas(schemas[count], schemas[-1], len(approval.schemas))
        # The approval accepts each of these, even a setting that a later one reverts.
        offer["schema_versions"] = [
            _compare_schemas(schemas[version - 1], schemas[version], version)
            for version in range(count + 1, len(schemas))
        ]
    return offer


def _describe_schema(encoded: bytes) -> dict[str, Any]:
    return {**SETTING_DEFAULTS, **msgspec.json.decode(encode_schema(decode_schema(encoded)))}


def _compare_schemas(
    previous: dict[str, Any], schema: dict[str, Any], version: int
) -> dict[str, Any]:
    """`previous` is empty for a first version. A field without its own key is a setting."""
    settings = _compare_fields(previous or schema | SETTING_DEFAULTS, schema)
    for name in ("columns", "events", "max_row_codes"):
        settings.pop(name, None)
    return {
        "version": version,
        "key": schema["key"],
        "columns": _compare_columns(_list_declarations(previous), _list_declarations(schema)),
        "max_row_codes": schema["max_row_codes"],
        "previous_max_row_codes": previous.get("max_row_codes"),
        "event_settings": settings,
    }


def _list_declarations(schema: dict[str, Any]) -> dict[str, Any]:
    """Return every column's declaration. That of an event table has the name TABLE.COLUMN."""
    tables = schema.get("events", {})
    columns = {f"{table}.{name}": it for table in tables for name, it in tables[table].items()}
    return {**schema.get("columns", {}), **columns}


def _describe_roster(previous: Roster | None, roster: Roster) -> dict[str, Any]:
    old = {member.name: member for member in (previous or roster).members}
    new = {member.name: member for member in roster.members}
    sites = []
    for name, member in sorted((old | new).items()):
        change = "" if old.get(name) == member else "KEYS CHANGED" if name in old else "added"
        fingerprint = get_key_fingerprint(member)
        sites.append(
            {
                "name": name,
                "fingerprint": fingerprint,
                "change": change if name in new else "dropped",
            }
        )
    return {"id": get_roster_id(roster).hex(), "version": roster.version, "sites": sites}


def _compare_columns(previous: dict[str, Any], columns: dict[str, Any]) -> list[dict[str, Any]]:
    """Return the columns that are new or differ, with the category values that they gain."""
    changes = []
    for name, fields in columns.items():
        if (old_fields := previous.get(name)) == fields:
            continue
        changed_fields, added_values = _compare_fields(old_fields or fields, fields), None
        if old_fields is not None:
            old_values, values = old_fields.get("values", []), fields.get("values", [])
            known_values = set(old_values)
            added_values = [value for value in values if value not in known_values]
            if values == old_values + added_values:
                changed_fields.pop("values", None)
        changes.append(
            {
                "name": name,
                "definition": fields,
                "changed_fields": changed_fields,
                "added_values": added_values,
            }
        )
    return changes


def _compare_fields(previous: dict[str, Any], fields: dict[str, Any]) -> dict[str, Any]:
    """Return the old and the new value of each field that differs."""
    return {
        key: {"old": previous.get(key), "new": fields.get(key)}
        for key in previous | fields
        if previous.get(key) != fields.get(key)
    }


def _print_roster(roster: dict[str, Any]) -> None:
    print(f"\nRoster version {roster['version']}, id {roster['id']}")
    if roster.get("is_optional"):
        print("Optional: your standing approval covers it. Approve it only for a permanent drop.")
    rows = [list(site.values()) for site in roster["sites"]]
    print_table(["site", "key fingerprint", "change"], rows, text_count=3)


def _print_offer(offer: dict[str, Any]) -> None:
    title = "New dataset" if offer["kind"] == "dataset" else f"New {offer['kind']} of"
    print(format_value(f"{title} {offer['dataset']}, with budgets in {offer['unit']}"))
    if roster := offer.get("roster"):
        _print_roster(roster)
    for schema in offer.get("schema_versions", ()):
        print("\n" + format_value(f"Schema version {schema['version']}, key {schema['key']}"))
        if (previous := schema["previous_max_row_codes"]) not in (None, schema["max_row_codes"]):
            print(f"  max_row_codes changes from {previous:,} to {schema['max_row_codes']:,}")
        elif previous is None and schema["max_row_codes"] < DEFAULT_MAX_ROW_CODES:
            print(f"  max_row_codes is {schema['max_row_codes']:,}")
        if schema["max_row_codes"] > DEFAULT_MAX_ROW_CODES:
            print(
                f"  WEAKER PRIVACY: max_row_codes is {schema['max_row_codes']:,}. Response times "
                f"can reveal a patient with far more than {DEFAULT_MAX_ROW_CODES:,} codes."
            )
        for name, change in schema["event_settings"].items():
            print(format_value(f"  {name} changes {_format_change(change)}"))
        for column in schema["columns"]:
            if column["added_values"] is None:
                fields = ", ".join(f"{key} {value}" for key, value in column["definition"].items())
                print(format_value(f"  new column {column['name']}: {fields}"))
            elif column["added_values"]:
                print(format_value(f"  column {column['name']} gains {column['added_values']}"))
            for key, change in column["changed_fields"].items():
                values = _format_change(change)
                print(format_value(f"  column {column['name']} changes its {key} {values}"))


def _format_change(change: dict[str, Any]) -> str:
    old, new = ("none" if change[key] is None else change[key] for key in ("old", "new"))
    return f"from {old} to {new}"
