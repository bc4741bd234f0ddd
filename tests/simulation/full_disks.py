"""Disks that run out of space and get it back, beside the other faults of a run."""

from stickystats.consensus.storage.disk import DiskLevel

MAX_SHORTAGE_MS = 4000


def fill_disks(world):
    """Give some replicas of one group at a time a random level each."""
    random = world.random
    while world.is_faulty:
        group = random.choice([world.coordinator, *world.groups])
        nodes = random.sample(group.nodes, random.randint(1, len(group.nodes)))
        for node in nodes:
            node.disk.level = random.choice(list(DiskLevel)[1:])
        yield random.uniform(0, MAX_SHORTAGE_MS)
        if (leader := group.get_leader()) is not None:
            world.counters[f"group disk level: {leader.replica.disk_level.label}"] += 1
        for node in nodes:
            node.disk.level = DiskLevel.OK
        yield random.uniform(0, 500)
