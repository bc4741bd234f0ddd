"""Orders the commits of different analysts' attempts that share an uncharged draw.

The first release to be published pays the draw's quota. After a rollback, a repair charges the
first that a site committed. These are the same if the second commits after that publication.
"""

from stickystats.coordinator.state.machine import CoordinatorMachine
from stickystats.coordinator.state.model import Request


def _list_keys(request: Request) -> list[tuple[str, bytes]]:
    """Return the dataset with the id of each statistic that a site may draw for `request`."""
    drawn_ids = set(request.costs).union(*(item.statistic_ids for item in request.restrictions))
    return [(request.dataset, drawn_id) for drawn_id in drawn_ids]


class SharedDraws:
    """Indexes the open attempts that sites may commit. Lives for one term of leadership."""

    def __init__(self, machine: CoordinatorMachine) -> None:
        self._ledger = machine.admission.ledger
        self._numbers: set[int] = set()
        # By dataset and drawn statistic id, then by attempt number.
        self._requests: dict[tuple[str, bytes], dict[int, Request]] = {}

    def add_request(self, request: Request) -> None:
        self._numbers.add(request.attempt)
        for key in _list_keys(request):
            self._requests.setdefault(key, {})[request.attempt] = request

    def remove_request(self, request: Request) -> None:
        if request.attempt in self._numbers:
            self._numbers.remove(request.attempt)
            for key in _list_keys(request):
                del self._requests[key][request.attempt]
                if not self._requests[key]:
                    del self._requests[key]

    def find_paying_attempt(self, request: Request) -> int:
        """Return another analyst's indexed attempt that may pay for a draw of `request`, or 0."""
        numbers = (
            other.attempt
            for dataset, drawn_id in _list_keys(request)
            if (others := self._requests.get((dataset, drawn_id)))
            and self._ledger.is_uncharged(request, drawn_id)
            for other in others.values()
            if other.analyst != request.analyst and self._ledger.is_uncharged(other, drawn_id)
        )
        return 0 if request.attempt in self._numbers else next(numbers, 0)
