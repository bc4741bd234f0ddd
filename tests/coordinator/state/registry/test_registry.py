from types import SimpleNamespace

import pytest

from stickystats.coordinator.state.commands import UpdateQuota
from stickystats.coordinator.state.model import Analyst, CoordinatorState, Dataset
from stickystats.coordinator.state.registry.datasets import Registry
from stickystats.privacy.amounts import parse_amount


def test_quota_updates_of_different_datasets_are_all_kept():
    analyst = Analyst(None, False, {"c": 1})
    datasets = {name: Dataset(b"", "rho", [], b"") for name in "abc"}
    state = CoordinatorState(analysts={"ada": analyst}, datasets=datasets)
    registry = Registry(state, SimpleNamespace())
    for changes in ({"a": "0.5"}, {"b": "2"}, {"c": None}):
        registry.apply(UpdateQuota("ada", changes))
    expected = {"a": parse_amount("0.5"), "b": parse_amount("2"), "c": None}
    assert analyst.quota == expected
    with pytest.raises(ValueError, match="unknown dataset 'd'"):
        registry.apply(UpdateQuota("ada", {"a": None, "d": None}))
    assert analyst.quota == expected
