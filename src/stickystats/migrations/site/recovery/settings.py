"""Selects the steward's latest value of each setting, from the copies that a rollback left.

Every change gets an id. A site's view lists the ids per setting, under the site's signature, so the
coordinator can return a setting but cannot invent one. Where the ids show no order, as for a change
by version 0.6.0 or an earlier one, the stricter value applies.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from stickystats.migrations.protocol.messages import DatasetView, Policy
from stickystats.migrations.site.commands import UpdatePolicy
from stickystats.migrations.site.model import Dataset, SiteState
from stickystats.migrations.site.steward.policy_update import merge_policies
from stickystats.privacy.amounts import format_amount, parse_amount

TOTAL_SETTING = "total"
APPROVED_ROSTER_SETTING = "approved_roster_id"
TIME_BYTES, HASH_BYTES = 6, 4  # The two parts of a change id.
# Each name in these fields of `Policy` is a setting of its own.
LIST_FIELDS = ("forbidden_columns", "blocked_analysts")


def list_changed_settings(command: UpdatePolicy) -> list[str]:
    columns = command.forbidden_columns + command.allowed_columns
    analysts = command.blocked_analysts + command.unblocked_analysts
    fields = [field for field in Policy.__struct_fields__ if field not in LIST_FIELDS]
    return [
        *(field for field in fields if getattr(command, field, None) is not None),
        *(_get_list_setting("forbidden_columns", name) for name in columns),
        *(_get_list_setting("blocked_analysts", name) for name in analysts),
        *([APPROVED_ROSTER_SETTING] if command.max_dropped_sites else []),
    ]


def record_changes(state: SiteState, dataset: Dataset, settings: Iterable[str]) -> None:
    """Call after the audit event of the change, whose chain hash makes its id unique."""
    if state.rules_version >= 2:
        change_id = max(0, state.time_ms).to_bytes(TIME_BYTES) + state.chain_hash[:HASH_BYTES]
        for setting in settings:
            dataset.change_ids[setting] = (*dataset.change_ids.get(setting, ()), change_id)


def merge_settings(local: DatasetView, lost_views: Iterable[DatasetView]) -> DatasetView:
    """Return `local` with the latest policy and total.

    A lost view without `settings_signature` can only make them stricter.
    """
    for lost in sorted(lost_views, key=_get_latest_change_id, reverse=True):
        change_ids = {}
        for setting in (local.change_ids | lost.change_ids) if lost.settings_signature else ():
            latest_ids = (_find_later_view(local, lost, setting) or local).change_ids[setting]
            all_ids = {*local.change_ids.get(setting, ()), *lost.change_ids.get(setting, ())}
            change_ids[setting] = (*sorted(all_ids.difference(latest_ids)), *latest_ids)
        local = replace(
            local,
            total=_select_total(local, lost),
            lost_spending=max(local.lost_spending, lost.lost_spending, key=parse_amount),
            policy=_select_policy(local, lost),
            change_ids=local.change_ids | change_ids,
        )
    return local


def _get_list_setting(field: str, name: str) -> str:
    return f"{field} {name.lower() if field == 'forbidden_columns' else name}"


def _get_latest_change_id(view: DatasetView) -> bytes:
    return max((item for ids in view.change_ids.values() for item in ids), default=b"")


def _find_later_view(local: DatasetView, lost: DatasetView, setting: str) -> DatasetView | None:
    """Return the view with the later change of `setting`, or `None` if neither is known to be."""
    local_ids, lost_ids = ((b"", *view.change_ids.get(setting, ())) for view in (local, lost))
    if not lost.settings_signature or local_ids[-1] == lost_ids[-1]:
        return None
    if local_ids[-1] in lost_ids:
        return lost
    # A change that `lost` lacks followed the rollback, unless its timestamp contradicts that.
    is_ordered = local_ids[-1][:TIME_BYTES] >= lost_ids[-1][:TIME_BYTES]
    return local if is_ordered or lost_ids[-1] in local_ids else None


def _select_total(local: DatasetView, lost: DatasetView) -> str:
    if (later := _find_later_view(local, lost, TOTAL_SETTING)) is None:
        return min(local.total, lost.total, key=parse_amount)
    lost_spending = max(parse_amount(view.lost_spending) for view in (local, lost))
    unsubtracted = lost_spending - parse_amount(later.lost_spending)
    return format_amount(max(0, parse_amount(later.total) - unsubtracted))


def _select_policy(local: DatasetView, lost: DatasetView) -> Policy:
    stricter = merge_policies(local.policy, lost.policy)
    if _find_later_view(local, lost, APPROVED_ROSTER_SETTING):
        # `merge_policies` ends a standing approval if the rosters differ, but this one is known.
        max_dropped_sites = min(local.policy.max_dropped_sites, lost.policy.max_dropped_sites)
        stricter = replace(stricter, max_dropped_sites=max_dropped_sites)

    def get_policy(setting: str) -> Policy:
        later = _find_later_view(local, lost, setting)
        return stricter if later is None else later.policy

    values = {field: getattr(get_policy(field), field) for field in Policy.__struct_fields__}
    values["pooled_roster_id"] = get_policy("pooled_max_colluding").pooled_roster_id
    for field in LIST_FIELDS:
        values[field] = tuple(
            name
            for name in getattr(stricter, field)
            if name in getattr(get_policy(_get_list_setting(field, name)), field)
        )
    return Policy(**values)
