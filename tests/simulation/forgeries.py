"""What a lying site can report without the coordinator's key."""

import msgspec
from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.protocol.repair_messages import CommitRecord, ReadCommits
from tests.simulation.fixtures import ADMINISTRATOR


def forge_position(random, position):
    """Return a position that would prove a rollback. It keeps the signature of `position`."""
    changes = [
        {"sequence": position.sequence + 1000},
        {"epoch": position.epoch + 1, "sequence": position.sequence + 1000},
        {"chain_hash": random.randbytes(messages.SHORT_DIGEST_BYTES)},
    ]
    return replace(position, **random.choice(changes))


def forge_status(world, status):
    world.counters["position forged"] += 1
    return replace(status, log_position=forge_position(world.random, status.log_position))


def forge_records(world, site, answer):
    """Change the payer or the order of each decision in `answer`, and keep its signature."""
    if not isinstance(world.query_bodies[site, answer.query_id], ReadCommits):
        return answer
    records = msgspec.msgpack.decode(answer.body, type=list[CommitRecord])
    for index, record in enumerate(records):
        if decision := record.decision:
            world.counters["decision forged"] += 1
            world.models[record.dataset].attempts[record.attempt].forging_sites.add(site)
            changes = [{"payer": ADMINISTRATOR}, {"decision_number": decision.decision_number + 99}]
            decision = replace(decision, **world.random.choice(changes))
            records[index] = replace(record, analyst=decision.payer, decision=decision)
    return replace(answer, body=messages.encode(records))
