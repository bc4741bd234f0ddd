import pytest

from stickystats.runtime import steal
from stickystats.runtime.steal import CpuTicks, StealPolicy, read_cpu_ticks


def get_successors(own_steals, busy_ticks=1000, idle_ticks=3000, **peer_steals):
    """Return the decision at each check, given each machine's stolen ticks per interval."""

    def get_ticks(steals, index):
        return CpuTicks(busy_ticks * index, sum(steals[:index]), idle_ticks * index)

    policy, successors = StealPolicy(), []
    for index in range(len(own_steals) + 1):
        is_starved = policy.add_own_ticks(get_ticks(own_steals, index))
        peer_ticks = {name: get_ticks(steals, index) for name, steals in peer_steals.items()}
        successors.append(policy.select_successor(peer_ticks if is_starved else {}))
    return successors[1:]


def test_the_best_peer_is_selected_after_three_starved_intervals():
    assert get_successors([500] * 3, b=[60] * 3, c=[10] * 3) == [None, None, "c"]


@pytest.mark.parametrize(
    ("own_steals", "peer_steals", "busy_ticks"),
    [
        pytest.param([500, 900, 300, 700], [500, 900, 300, 700], 1000, id="same_machine"),
        pytest.param([500] * 4, [200] * 4, 1000, id="peer_slightly_better"),
        pytest.param([100] * 4, [0] * 4, 1000, id="little_steal"),
        pytest.param([10] * 4, [0] * 4, 10, id="idle_machine"),
        pytest.param([500, 500, 0, 500, 500], [0] * 5, 1000, id="short_bursts"),
        pytest.param([500] * 5, [0, 0, 500, 0, 500], 1000, id="peer_with_bursts"),
    ],
)
def test_leadership_stays(own_steals, peer_steals, busy_ticks):
    assert set(get_successors(own_steals, busy_ticks, b=peer_steals)) == {None}


@pytest.mark.parametrize(("busy_ticks", "idle_ticks"), [(1000, 500), (0, 0)])
def test_a_peer_that_is_busy_or_has_no_counters_is_not_selected(busy_ticks, idle_ticks):
    assert set(get_successors([500] * 4, busy_ticks, idle_ticks, b=[0] * 4)) == {None}


def test_ticks_are_grouped_by_kind_and_are_zero_without_the_file(tmp_path, monkeypatch):
    monkeypatch.setattr(steal, "PROC_STAT_PATH", tmp_path / "stat")
    assert read_cpu_ticks() == (0, 0, 0)
    (tmp_path / "stat").write_text("cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 1 2 4 8 16 32 64 128 0 0\n")
    assert read_cpu_ticks() == CpuTicks(busy=103, stolen=128, idle=24)
