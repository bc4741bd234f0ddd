"""A quorum is a majority of the group made of trusted replicas, or else every replica."""

from collections.abc import Mapping


class Quorum:
    def __init__(self, replica_count: int) -> None:
        self._replica_count = replica_count
        self._majority = replica_count // 2 + 1

    def get_index(self, trusted_indexes: list[int], indexes: list[int]) -> int:
        """Return the highest index that a quorum has reached. Each list has every replica.

        † A recovering replica counts only towards the every-replica quorum. Counterexample: A and
        B commit x, B loses its disk, and B and C elect C, which lacks x. If it never counted,
        neither a first boot nor a full restart could elect a leader.
        """
        return max(sorted(trusted_indexes)[-self._majority], min(indexes))

    def is_reached(self, voters: Mapping[str, bool]) -> bool:
        """Return whether `voters`, which maps replica names to their trust, form a quorum."""
        absent = [0] * (self._replica_count - len(voters))
        trusted = [int(is_trusted) for is_trusted in voters.values()]
        return self.get_index(trusted + absent, [1] * len(voters) + absent) == 1
