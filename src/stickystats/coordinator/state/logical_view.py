"""What the coordinator's replicas compare: see `consensus.comparison`.

Indexes, counters and messages are left out. Earlier versions could rebuild them differently on each
replica, depending on where its checkpoint fell at an upgrade, with no effect on any answer.
"""

from collections.abc import Callable
from zlib import crc32

from stickystats.consensus.comparison import LogicalView
from stickystats.coordinator.state.archive import RELEASE_PREFIX, Saved, describe_record
from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Account, CoordinatorState
from stickystats.coordinator.state.registry.library import describe_versions


def create_logical_view(get_machine: Callable[[], CoordinatorMachine]) -> LogicalView:
    def get_record_commitment(release_id: bytes) -> str | None:
        is_saved = isinstance(get_machine().archive.get_release(release_id), Saved)
        return f"the saved release {release_id.hex()}" if is_saved else None

    def list_state_commitments() -> list[str]:
        machine = get_machine()
        return [*_list_commitments(machine.state), *describe_versions(machine.archive.records)]

    return LogicalView(
        lambda: _describe_state(get_machine().state),
        describe_record,
        list_state_commitments,
        RELEASE_PREFIX,
        get_record_commitment,
    )


def _list_commitments(state: CoordinatorState) -> list[str]:
    commitments = [f"the removal of {name}" for name, it in state.sites.items() if not it.authority]
    for name, analyst in state.analysts.items():
        if analyst.token_hash is None:
            commitments.append(f"the revocation of the token of {name}")
        else:
            commitments.append(f"the token {analyst.token_hash[:4].hex()} of {name}")
    return commitments + [f"the revocation {item.hex()}" for item in state.revocation_ids]


def _describe_state(state: CoordinatorState) -> dict[str, object]:
    parts: dict[str, object] = {
        "the number of saved releases": state.catalogue_size,
        "the pending releases": sorted((key, it.attempt) for key, it in state.requests.items()),
        "the attempt numbers": state.last_attempt,
        "the protocol versions": sorted(state.protocol_versions.items()),
        "the invitations": state.invitations,
        "the revocations": sorted(state.revocation_ids),
    }
    parts |= {"the sign-on settings": state.sign_on, "the sessions": state.analyst_sessions}
    for name, analyst in state.analysts.items():
        parts[f"the token of {name}"] = (
            analyst.token_hash,
            analyst.is_administrator,
            analyst.token_expires_ms,
            analyst.is_token_suspended,
        )
        parts[f"the quota of {name}"] = analyst.quota
        if analyst.identity is not None:
            parts[f"the identity of {name}"] = analyst.identity
    for name, site in state.sites.items():
        parts[f"the keys and authority of {name}"] = (site.member, site.authority)
    for name, dataset in state.datasets.items():
        parts[f"the schemas of {name}"] = (dataset.lineage, list(map(crc32, dataset.schemas)))
        parts[f"the roster of {name}"] = (dataset.roster_id, dataset.proposed_roster_id)
        parts[f"the snapshot of {name}"] = dataset.network_snapshot_id
        accounts = {site: it for site, it in dataset.accounts.items() if it != Account()}
        parts[f"the budgets of {name}"] = (dataset.totals, accounts)
    return parts
