"""The faults. Each public method of `Faults` is named in `profile.FAULT_NAMES`."""

from math import inf
from typing import NamedTuple

from tests.simulation.hosts import SYNC_MS
from tests.simulation.model.lost_time import has_justified_lost_time
from tests.simulation.scheduler import wait_until
from tests.support.memory_disk import Files, SimulatedCrash

MILLISECONDS_PER_DAY = 86_400_000
RESYNC_POLL_INTERVAL_MS = 100
SLOW_RESOURCES = [("send_delay_ms", 100), ("batch_delay_ms", 140), ("cpu_load", 8)]


class GroupBackup(NamedTuple):
    files: list  # By replica index.
    applied_index: int
    unapplied_commits: set
    saved_models: object


class Faults:
    def __init__(self, world):
        self._world, self._random = world, world.random
        self._scheduler, self._network = world.scheduler, world.network
        self._backups = {}  # Node -> earlier contents of its data directory.
        self._damaged_nodes = []  # They may lack data that they acknowledged.

    def run_faults(self):
        world, random = self._world, self._random
        while True:
            yield random.expovariate(1 / world.profile.fault_interval_ms)
            if not world.is_faulty:
                return
            group = random.choice([world.coordinator, *world.groups])
            node = (random.random() < 0.5 and group.get_leader()) or random.choice(group.nodes)
            name = random.choice(world.profile.fault_names)
            if not group.is_shut_down:
                world.counters[f"fault: {name}"] += 1
                self._save_backup(random.choice(group.nodes))
                getattr(self, name)(node)

    def stop_faults(self):
        self._network.heal()
        self._world.coordinator.on_commit = None
        for group in self._world.groups:
            group.on_election = None
            for node in group.nodes:
                node.disk.fail_after, node.is_disk_full = None, False
                node.disk.on_unsynced_write = None
                node.sync_ms, node.remaining_send_count = SYNC_MS, inf
                node.send_delay_ms = node.batch_delay_ms = node.cpu_load = 0
                if node.disk.files.corrupt_keys:  # No read has found the damage yet.
                    node.crash()
                    node.disk.files.is_marked_damaged = True
                node.start()

    def _draw_duration_ms(self):
        return self._random.uniform(0, self._random.choice([5, 300, 2000]))

    def _block_links(self, links, duration_ms):
        partitions = self._network.partitions
        partitions.append(links)
        self._scheduler.schedule(duration_ms, partitions.remove, links)

    def _separate_nodes(self, side, others, duration_ms):
        links = {(node, other) for node in side for other in others if other not in side}
        self._block_links(links | {link[::-1] for link in links}, duration_ms)

    def degrade_network(self, _):
        network, choice = self._network, self._random.choice
        network.loss_rate = choice([0, 0.03, 0.2])
        network.duplication_rate = choice([0, 0.05, 0.2])
        network.delay_ms = choice([1, 20, 150])

    def partition_group(self, node):
        """Split a group. Every replica still reaches the other groups."""
        nodes = node.group.nodes
        side = [node, *self._random.sample(nodes, len(nodes) // 4)]
        self._separate_nodes(side, nodes, self._random.uniform(0, 3000))

    def partition_one_way(self, node):
        nodes = self._network.nodes.values()
        links = {(node, other) for other in nodes if self._random.random() < 0.7}
        if self._random.random() < 0.5:
            links = {link[::-1] for link in links}
        self._block_links(links, self._random.uniform(0, 2500))

    def isolate_group(self, node):
        nodes = self._network.nodes.values()
        self._separate_nodes(node.group.nodes, nodes, self._random.uniform(0, 4500))

    def interrupt_commit(self, _):
        """Let the next commit reach only one site. Only presets select this fault."""
        world, random = self._world, self._random

        def isolate_sites():
            for group in random.sample(world.groups[1:], len(world.sites) - 1):
                self._separate_nodes(group.nodes, world.coordinator.nodes, random.uniform(0, 2000))

        world.coordinator.on_commit = isolate_sites

    def pause_process(self, node):
        node.pause(self._draw_duration_ms())

    def skew_clock(self, node):
        node.set_clock_rate(self._random.uniform(0.6, 1.6))
        node.wall_clock_offset_ms = self._random.uniform(-3, 3) * MILLISECONDS_PER_DAY

    def crash_process(self, node):
        node.crash(self._draw_duration_ms(), closes_connections=self._random.random() < 0.7)

    def crash_at_write(self, node):
        """Interrupt a later write: by a crash, or by a failed write or sync."""
        node.disk.fail_after = self._random.randrange(10)
        node.disk.failure = self._random.choice([SimulatedCrash, OSError])

    def crash_at_send(self, node):
        node.remaining_send_count = self._random.randrange(20)

    def fill_disk(self, node):
        """Fail every write for a while, also those of a boot."""
        node.is_disk_full, node.disk.fail_after, node.disk.failure = True, 0, OSError
        self._scheduler.schedule(self._draw_duration_ms(), setattr, node, "is_disk_full", False)

    def slow_disk(self, node):
        node.sync_ms = self._random.choice([SYNC_MS, 30, 400])

    def slow_machine(self, node):
        """Delay what a machine sends, slow its event loop, or load its cores."""
        name, value = self._random.choice(SLOW_RESOURCES)
        setattr(node, name, value)
        self._scheduler.schedule(self._random.uniform(0, 3000), setattr, node, name, 0)

    def cut_power(self, node):
        self.crash_process(node)
        self._world.counters["unsynced write lost"] += bool(node.disk.files.synced_sizes)
        node.disk.lose_power()

    def cut_group_power(self, node):
        for member in node.group.nodes:
            self.cut_power(member)
        world = self._world
        if node.group is world.coordinator and world.profile.isolates_site_at_reboot:
            self.isolate_group(self._random.choice(world.groups[1:]).nodes[0])

    def cut_power_at_write(self, node):
        """Cut the power of a replica, or of its group, between a log write and its sync."""
        cut_power = self._random.choice([self.cut_power, self.cut_group_power])
        node.disk.on_unsynced_write = lambda: self._scheduler.schedule(0, cut_power, node)

    def transfer_leadership(self, node):
        if node.replica:
            node.call(node.replica.transfer_leadership)

    def _save_backup(self, node):
        if not node.disk.files.corrupt_keys:
            self._backups.setdefault(node, []).append(node.disk.copy_files())

    def _get_damaged_nodes(self, group):
        self._damaged_nodes = [
            node
            for node in self._damaged_nodes
            if not (node.replica and node.replica.is_trusted)
            or node.disk.files.corrupt_keys
            or node.group.history.may_be_discarded(node.replica)
        ]
        return [node for node in self._damaged_nodes if node.group is group]

    def _replace_files(self, node, files, restart_delay_ms):
        """Return `False`, and do nothing, if a majority could then lack an acknowledged entry."""
        group = node.group
        damaged_count = len({node, *self._get_damaged_nodes(group)})
        if damaged_count > len(group.nodes) // 2 or group.is_shut_down or not self._world.is_faulty:
            return False
        node.crash(restart_delay_ms)
        node.disk.restore(files)
        self._damaged_nodes.append(node)
        self._world.counters["disk replaced"] += 1
        return True

    def _draw_old_files(self, node):
        return self._random.choice([Files(), *self._backups.get(node, [])[-2:]])

    def damage_disk(self, node):
        """Give a replica an old disk, an empty one, or a corrupt log or database."""
        disk, random = node.disk, self._random
        if random.random() < 0.5:
            is_replaced = self._replace_files(
                node, self._draw_old_files(node), self._draw_duration_ms()
            )
            if is_replaced and random.random() < 0.3:
                disk.lose_power()
        elif self._replace_files(node, disk.files, self._draw_duration_ms()):
            self._world.counters["disk corrupted"] += 1
            random.choice([disk.corrupt_log, disk.corrupt_database])()

    def revive_stale_leader(self, node):
        """Depose a paused leader, then let it reach only a follower that has lost its disk."""
        group, leader = node.group, node.group.get_leader()
        if leader is None or len(group.nodes) == 1:
            return
        follower = self._random.choice([other for other in group.nodes if other is not leader])
        duration_ms = self._random.uniform(1100, 1500)
        files = self._random.choice([Files(), follower.disk.copy_files()])
        leader.pause(duration_ms)
        self._separate_nodes([leader], group.nodes, duration_ms)

        def replace_follower_disk(rollback_count=group.rollback_count):
            if group.rollback_count == rollback_count and self._replace_files(follower, files, 1):
                self._separate_nodes([leader, follower], group.nodes, duration_ms)

        self._scheduler.schedule(duration_ms - 1, replace_follower_disk)

    def roll_back_elected_leader(self, node):
        """The next winner restarts from a disk that predates its term, and gets duplicates."""
        group, leader = node.group, node.group.get_leader()
        backups = {member: member.disk.copy_files() for member in group.nodes}

        def roll_back(winner):
            if self._replace_files(winner, backups[winner], 0):
                self._world.counters["elected leader rolled back"] += 1
                for index, message in enumerate(list(winner.recent_messages)[-8:], 1):
                    self._scheduler.schedule(0.01 * index, winner.receive, *message)

        if leader is not None:
            group.on_election = roll_back
            leader.crash(0)

    def roll_back_group(self, group, rollback_count):
        """Back up every disk of a group at one instant, and later restore them.

        Each further rollback restores the same backup, or one from after the previous rollback.
        """
        world, random, backup = self._world, self._random, None
        max_delay_ms = world.profile.duration_ms / 2 / rollback_count
        for _ in range(rollback_count):
            if backup is None or random.random() < 0.5:
                yield random.uniform(0, max_delay_ms)
                yield from wait_until(
                    lambda: not self._get_damaged_nodes(group) or not world.is_faulty
                )
                backup = GroupBackup(
                    [node.disk.copy_files() for node in group.nodes],
                    len(group.history.entries),
                    group.history.list_unapplied_commits(),
                    group.save_models(),
                )
            yield random.uniform(0, max_delay_ms)
            if world.profile.rolls_back_at_commit:
                yield from self._wait_for_commit()
            if not world.is_faulty or group.is_shut_down:
                return
            yield from self._restore_group(group, backup)

    def _wait_for_commit(self):
        world, count = self._world, self._world.counters["commit sent"]
        yield from wait_until(
            lambda: world.counters["commit sent"] > count or not world.is_faulty, 5
        )
        yield self._random.uniform(0, world.profile.delay_ms)

    def _restore_group(self, group, backup):
        world, random = self._world, self._random
        group.shut_down()
        group.rollback_count += 1
        group.on_election = None
        if group is not world.coordinator:
            group.had_lost_time |= has_justified_lost_time(group)
        group.history.roll_back(backup.applied_index, backup.unapplied_commits)
        group.roll_back_models(backup.saved_models)
        self._count_double_rollbacks(group)
        is_override = world.profile.overrides_quorum and not self._get_damaged_nodes(group)
        dead_nodes = random.sample(group.nodes, len(group.nodes) // 2) if is_override else []
        self._damaged_nodes = [node for node in self._damaged_nodes if node.group is not group]
        self._damaged_nodes += dead_nodes
        for node, files in zip(group.nodes, backup.files, strict=True):
            self._backups.pop(node, None)
            node.is_held_down = node in dead_nodes
            if not node.is_held_down:
                node.overrides_quorum = is_override
                node.disk.restore(files)
                node.disk.lose_power()
        yield self._draw_duration_ms()
        if not group.is_offline:
            group.start()
        if is_override:
            yield from self._return_after_override(group, dead_nodes)

    def _count_double_rollbacks(self, group):
        world = self._world
        for other in world.groups:
            if other.rollback_count > (other is group):
                kinds = sorted(item.name.partition("-")[0] for item in (group, other))
                name = f"{kinds[0]} twice" if other is group else " and ".join(kinds)
                world.counters[f"rolled back: {name}"] += 1

    def _return_after_override(self, group, dead_nodes):
        """Start `dead_nodes`, whose disks hold committed entries that the override discarded."""
        yield from group.wait_for_leader()
        self._world.counters["quorum overridden"] += 1
        group.history.diverged_names = {node.name for node in dead_nodes}
        for node in group.nodes:
            node.overrides_quorum = node.is_held_down = False
            node.start()
        for node in dead_nodes:
            self._resync_stopped_node(node, group.rollback_count)

    def _resync_stopped_node(self, node, rollback_count):
        """As the operator, resync a bypassed replica once it reports a conflict."""
        group, replica = node.group, node.replica
        has_caught_up = (
            replica and replica.is_trusted and not group.history.may_be_discarded(replica)
        )
        if group.rollback_count != rollback_count or has_caught_up:
            return
        if replica and replica.raft.history.list_blocking_peers():
            node.resync()
        self._scheduler.schedule(
            RESYNC_POLL_INTERVAL_MS, self._resync_stopped_node, node, rollback_count
        )
