"""What a site's replicas compare: see `consensus.comparison`."""

from collections.abc import Callable

from stickystats.consensus.comparison import LogicalView
from stickystats.site.state.audit import AUDIT_PREFIX
from stickystats.site.state.draws import DRAW_PREFIX, VALUES_PREFIX, decode_draw
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.model import SiteState


def create_logical_view(get_machine: Callable[[], SiteMachine]) -> LogicalView:
    def get_record_commitment(draw_id: bytes) -> str | None:
        draw = get_machine().ledger.get_draw(draw_id)
        is_charged = draw is not None and draw.state == "charged"
        return f"the charge of draw {draw_id.hex()}" if is_charged else None

    return LogicalView(
        lambda: _describe_state(get_machine().state),
        _describe_record,
        lambda: _list_commitments(get_machine().state),
        DRAW_PREFIX,
        get_record_commitment,
    )


def _list_commitments(state: SiteState) -> list[str]:
    return [f"the revocation {item.hex()}" for item in state.revocation_ids] + [
        f"the {event} of snapshot {snapshot_id} of {name}"
        for name, dataset in state.datasets.items()
        for snapshot_id, snapshot in dataset.snapshots.items()
        for event in ("publication", "retirement")[: 1 + snapshot.is_retired]
    ]


def _describe_state(state: SiteState) -> dict[str, object]:
    parts: dict[str, object] = {
        "the audit trail": (state.sequence, state.chain_hash),
        "the revocations": sorted(state.revocation_ids),
    }
    for name, dataset in state.datasets.items():
        snapshots = {key: (it.binding, it.is_retired) for key, it in dataset.snapshots.items()}
        parts[f"the budget of {name}"] = dataset.get_budget()
        parts[f"the policy of {name}"] = dataset.policy
        parts[f"the rosters of {name}"] = sorted(dataset.roster_versions)
        parts[f"the snapshots of {name}"] = (dataset.current_snapshot, snapshots)
    return parts


def _describe_record(key: bytes, value: bytes) -> object:
    if key.startswith(DRAW_PREFIX):
        return decode_draw(value)
    return value if key.startswith((AUDIT_PREFIX, VALUES_PREFIX)) else None
