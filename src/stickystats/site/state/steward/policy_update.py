"""Changes to a dataset's policy. They are applied in the log, so concurrent ones all survive."""

from collections.abc import Callable

from msgspec.structs import replace

from stickystats.privacy.amounts import format_amount, parse_amount
from stickystats.protocol.messages import DatasetOffer, Policy
from stickystats.protocol.roster import MAX_MEMBERS, Roster, get_roster_id
from stickystats.query.errors import quote_input, suggest_name
from stickystats.query.events.form import list_input_names
from stickystats.query.schema.event_tables import DATE_COLUMNS
from stickystats.query.schema.model import Schema, decode_schema
from stickystats.site.state.commands import UpdatePolicy
from stickystats.site.state.model import Dataset
from stickystats.site.state.spending import SPENDING_HISTORY_DAYS

MAX_NAME_LENGTH = 200  # Of a `messages.Name`.


def update_policy(
    dataset: Dataset, command: UpdatePolicy, get_roster: Callable[[bytes], Roster]
) -> Policy:
    """Return the changed policy, or raise ValueError."""
    policy, schema = dataset.policy, decode_schema(dataset.schemas[-1])
    # Requests name a column as the schema declares it, so another spelling would forbid nothing.
    forbidden = {_resolve_input(schema, name) for name in command.forbidden_columns}
    allowed = {_resolve_input(schema, name) for name in command.allowed_columns}
    if both := sorted(forbidden & allowed):
        raise ValueError(f"column {both[0]!r} is both forbidden and allowed")
    blocked, unblocked = set(command.blocked_analysts), set(command.unblocked_analysts)
    if both := sorted(blocked & unblocked):
        raise ValueError(f"analyst {both[0]!r} is both blocked and unblocked")
    period_days = policy.period_days if command.period_days is None else command.period_days
    if not 1 <= period_days <= SPENDING_HISTORY_DAYS:
        raise ValueError(f"the period must be 1 to {SPENDING_HISTORY_DAYS} days, got {period_days}")
    return Policy(
        policy.is_paused if command.is_paused is None else command.is_paused,
        _update_cap(policy.statistic_cap, command.statistic_cap),
        _update_cap(policy.period_cap, command.period_cap),
        period_days,
        tuple(sorted(forbidden.union(policy.forbidden_columns) - allowed)),
        tuple(sorted(blocked.union(policy.blocked_analysts) - unblocked)),
        policy.requires_purpose if command.requires_purpose is None else command.requires_purpose,
        *_update_pooled_setting(dataset, command, get_roster),
        *_update_standing_approval(dataset, command, get_roster),
        policy.requires_source if command.requires_source is None else command.requires_source,
    )


def _resolve_input(schema: Schema, name: str) -> str:
    """Return the declared spelling of a column, an event table or a "table.column"."""
    if schema.has_column(name) or not schema.tables:
        return schema.get_column(name).name
    names = {declared.lower(): declared for declared in list_input_names(schema)}
    if name.lower() in names and len(name) <= MAX_NAME_LENGTH:
        return names[name.lower()]
    table_name, _, column_name = name.partition(".")
    if name.lower() in names or (schema.find_table(table_name) and column_name in DATE_COLUMNS):
        raise ValueError(f"a policy cannot name {quote_input(name)}; name the table {table_name!r}")
    raise ValueError(f"unknown column {quote_input(name)}; {suggest_name(name, names.values())}")


def restore_policy(local: Policy, remote: Policy) -> Policy:
    """Return the coordinator's copy `remote`, with the pooled setting that holds after a rollback.

    Only the steward can decide to trust other sites. So pooled output stays allowed only if both
    copies agree on it.
    """
    setting = (remote.pooled_max_colluding, remote.pooled_roster_id)
    if setting == (local.pooled_max_colluding, local.pooled_roster_id):
        return remote
    return replace(remote, pooled_max_colluding=None, pooled_roster_id=None)


def merge_policies(local: Policy, remote: Policy) -> Policy:
    """Return the policy after a rollback. It refuses all that `local` or `remote` refuses."""
    policies = (local, remote)
    period_days = [item.period_days for item in policies if item.period_cap is not None]
    has_same_roster = local.approved_roster_id == remote.approved_roster_id
    return replace(
        restore_policy(local, remote),
        max_dropped_sites=min(local.max_dropped_sites, remote.max_dropped_sites) * has_same_roster,
        approved_roster_id=local.approved_roster_id if has_same_roster else None,
        is_paused=local.is_paused or remote.is_paused,
        statistic_cap=_select_lower_cap(local.statistic_cap, remote.statistic_cap),
        period_cap=_select_lower_cap(local.period_cap, remote.period_cap),
        period_days=max(period_days, default=remote.period_days),
        forbidden_columns=tuple(sorted({*local.forbidden_columns, *remote.forbidden_columns})),
        blocked_analysts=tuple(sorted({*local.blocked_analysts, *remote.blocked_analysts})),
        requires_purpose=local.requires_purpose or remote.requires_purpose,
        requires_source=local.requires_source or remote.requires_source,
    )


def _select_lower_cap(*caps: str | None) -> str | None:
    return min(filter(None, caps), key=parse_amount, default=None)


def describe_policy(policy: Policy) -> str:
    """The audit chain hashes this text, so a new setting may appear only without its default."""
    text = (
        f"{'paused' if policy.is_paused else 'not paused'}; "
        f"cap per statistic {policy.statistic_cap or 'none'}; "
        f"cap per {policy.period_days} days {policy.period_cap or 'none'}; "
        f"forbidden columns: {', '.join(policy.forbidden_columns) or 'none'}"
    )
    if policy.blocked_analysts:
        text += f"; blocked analysts: {', '.join(policy.blocked_analysts)}"
    if policy.requires_purpose:
        text += "; a purpose is required"
    if not policy.requires_source:
        text += "; no source check is required of a host that is down"
    if policy.pooled_roster_id is not None:
        text += (
            f"; pooled output if at most {policy.pooled_max_colluding} sites of roster "
            f"{policy.pooled_roster_id.hex()} collude"
        )
    if policy.approved_roster_id is not None:
        text += (
            f"; standing approval to drop at most {policy.max_dropped_sites} sites of roster "
            f"{policy.approved_roster_id.hex()}"
        )
    return text


def select_pooled_roster(
    dataset: Dataset, command: UpdatePolicy, offer: DatasetOffer | None
) -> UpdatePolicy:
    """Return the command to log. Raise ValueError if the steward must name its roster.

    Only the coordinator knows that a proposal was withdrawn. If its word selected the roster, it
    could make a steward trust a dropped site, or replaced keys.
    """
    if command.confirmed_roster_id is not None:
        return replace(command, allows_older_roster=True)
    offered_ids = list(map(get_roster_id, offer.rosters if offer else ()))
    is_member = offered_ids and offered_ids[0] in dataset.roster_versions
    is_withdrawn = is_member and _get_newest_roster_id(dataset) not in offered_ids
    if _refers_to_roster(command) and is_withdrawn:
        raise ValueError(
            "the coordinator no longer proposes the newest roster that you have approved; check "
            "`site roster`, and pass the id of the roster that you trust as --confirm-roster"
        )
    return command


def _refers_to_roster(command: UpdatePolicy) -> bool:
    return isinstance(command.pooled_max_colluding, int) or bool(command.max_dropped_sites)


def _get_newest_roster_id(dataset: Dataset) -> bytes:
    return max(reversed(dataset.roster_versions), key=dataset.roster_versions.__getitem__)


def _update_pooled_setting(
    dataset: Dataset, command: UpdatePolicy, get_roster: Callable[[bytes], Roster]
) -> tuple[int | None, bytes | None]:
    """A new number refers to the newest roster that the steward has approved."""
    max_colluding = command.pooled_max_colluding
    if command.confirmed_roster_id is not None and not _refers_to_roster(command):
        raise ValueError(
            "--confirm-roster needs a number for --pooled-max-colluding or --max-dropped-sites"
        )
    if max_colluding is None:
        return dataset.policy.pooled_max_colluding, dataset.policy.pooled_roster_id
    if max_colluding == "none":
        return None, None
    if dataset.unit != "rho":
        raise ValueError(f"pooled output needs a budget in rho, and this one is in {dataset.unit}")
    roster_id = _select_trusted_roster(dataset, command, get_roster)
    site_count = len(get_roster(roster_id).members)
    if not 0 <= max_colluding < site_count:
        raise ValueError(
            f"the number of colluding sites must be 0 to {site_count - 1} on a roster of "
            f"{site_count} sites, got {max_colluding}"
        )
    return max_colluding, roster_id


def _update_standing_approval(
    dataset: Dataset, command: UpdatePolicy, get_roster: Callable[[bytes], Roster]
) -> tuple[int, bytes | None]:
    policy, max_dropped = dataset.policy, command.max_dropped_sites
    if not max_dropped:
        return policy.max_dropped_sites if max_dropped is None else 0, policy.approved_roster_id
    if not 0 < max_dropped < MAX_MEMBERS:
        raise ValueError(f"--max-dropped-sites must be 0 to {MAX_MEMBERS - 1}, got {max_dropped}")
    return max_dropped, _select_trusted_roster(dataset, command, get_roster)


def _select_trusted_roster(
    dataset: Dataset, command: UpdatePolicy, get_roster: Callable[[bytes], Roster]
) -> bytes:
    """A roster from a standing approval is selected only if the steward confirms its id."""
    approved_id = dataset.policy.approved_roster_id
    if approved_id is not None and command.confirmed_roster_id is None:
        return approved_id
    roster_id = _get_newest_roster_id(dataset)
    # A confirmation clears `has_unconfirmed_roster`, so it must then be of the newest roster.
    allows_older = command.allows_older_roster and not dataset.has_unconfirmed_roster
    # It may be unpinned: a restored site votes again on the pooled releases that a repair recovers.
    confirmed_id = command.confirmed_roster_id
    if allows_older and confirmed_id and get_roster(confirmed_id).lineage == dataset.lineage:
        roster_id = confirmed_id
    if command.confirmed_roster_id is None and dataset.has_unconfirmed_roster:
        raise ValueError(
            "a restore took the roster from the coordinator, and this setting trusts its keys; "
            "get its id from another steward's `site roster`, and pass it as --confirm-roster"
        )
    if command.confirmed_roster_id not in (None, roster_id):
        raise ValueError(
            "--confirm-roster is not the newest roster of this site; "
            "compare the fingerprints in `site roster` with the other stewards"
        )
    return roster_id


def _update_cap(cap: str | None, change: str | None) -> str | None:
    if change is None:
        return cap
    return format_amount(parse_amount(change)) if change else None
