"""The problems and metrics that follow from the coordinator's offers. Only a leader has any."""

from collections import Counter
from collections.abc import Iterator, Mapping

from stickystats.protocol.messages import DatasetOffer
from stickystats.runtime.operations import Sample
from stickystats.site.state.machine import SiteMachine
from stickystats.site.state.steward.offers import Approval, list_approvals

_SUBJECTS = {"dataset": "the new dataset", "roster": "a roster of", "schema": "a schema of"}


def list_offer_problems(machine: SiteMachine, offers: Mapping[str, DatasetOffer]) -> Iterator[str]:
    for approval in _list_required_approvals(machine, offers):
        yield (
            f"{_SUBJECTS[approval.kind]} {approval.dataset} awaits the steward's approval; "
            "see `stickystats site offers`"
        )
    for name in machine.state.datasets:
        if _is_excluded(machine, offers, name):
            yield (
                f"no roster of {name} lists this site; ask the operator to add it, or run "
                "`stickystats site policy --pause` if the drop is permanent"
            )


def list_offer_samples(
    machine: SiteMachine, offers: Mapping[str, DatasetOffer]
) -> Iterator[Sample]:
    counts = Counter(approval.dataset for approval in _list_required_approvals(machine, offers))
    for name in sorted(machine.state.datasets.keys() | counts.keys()):
        yield Sample("pending_offers", counts[name], {"dataset": name})
    for name in machine.state.datasets:
        yield Sample("is_excluded", _is_excluded(machine, offers, name), {"dataset": name})


def _list_required_approvals(
    machine: SiteMachine, offers: Mapping[str, DatasetOffer]
) -> list[Approval]:
    return [approval for approval in list_approvals(machine, offers) if not approval.is_optional]


def _is_excluded(machine: SiteMachine, offers: Mapping[str, DatasetOffer], name: str) -> bool:
    """The coordinator offers a dataset only to the sites of its active and proposed rosters."""
    return name not in offers and not machine.state.datasets[name].policy.is_paused
