"""The leader's index of the open attempts."""

from collections import OrderedDict

from stickystats.coordinator.state.model import Request


class Backlog:
    """Attempt numbers ascend, so the first item of each index is its oldest."""

    def __init__(self) -> None:
        self._by_dataset: dict[str, OrderedDict[int, Request]] = {}

    def add(self, request: Request) -> None:
        number, dataset = request.attempt, request.dataset
        self._by_dataset.setdefault(dataset, OrderedDict())[number] = request

    def remove(self, request: Request) -> None:
        self._by_dataset[request.dataset].pop(request.attempt)

    def has_attempts(self, dataset: str) -> bool:
        return bool(self._by_dataset.get(dataset))

    def get_floor(self, dataset: str) -> int:
        return next(iter(self._by_dataset[dataset]))
