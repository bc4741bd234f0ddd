"""What a lying site can report without the coordinator's key."""

import msgspec
from msgspec.structs import replace

from stickystats.protocol import messages
from stickystats.protocol.repair_messages import CommitRecord
from tests.simulation.analysts import ANALYST_NAMES
from tests.simulation.fixtures import ADMINISTRATOR


def forge_position(random, position):
    """Return a position that would prove a rollback. It keeps the signature of `position`."""
    changes = [
        {"sequence": position.sequence + 1000},
        {"epoch": position.epoch + 1, "sequence": position.sequence + 1000},
        {"chain_hash": random.randbytes(messages.SHORT_DIGEST_BYTES)},
    ]
    return replace(position, **random.choice(changes))


def forge_decision(world):
    """Return a decision with no signature, a random one, or that of another attempt."""
    random = world.random
    signatures = [b"", random.randbytes(messages.SHORT_DIGEST_BYTES)]
    decisions = [
        messages.Decision(random.choice(ANALYST_NAMES), signature=signature)
        for signature in signatures
    ]
    return random.choice([*decisions, *world.coordinator.latest_decisions])


def forge_status(world, status):
    """Claim a commit of every attempt if `status` has proofs, and otherwise a lost position."""
    if status.commit_proofs is None:
        world.counters["position forged"] += 1
        position = forge_position(world.random, status.log_position)
        return replace(status, log_position=position)
    world.counters["commit proof forged"] += 1
    proofs = {number: forge_decision(world) for number in world.attempt_datasets}
    return replace(status, commit_proofs=proofs | status.commit_proofs)


def forge_payers(world, answer):
    """Name another payer in the record of each commit that has a second site."""
    try:
        records = msgspec.msgpack.decode(answer.body, type=list[CommitRecord])
    except msgspec.ValidationError:  # It answers another query.
        return answer
    for index, record in enumerate(records):
        model = world.models[record.dataset]
        if record.decision and len((attempt := model.attempts[record.attempt]).snapshots) > 1:
            world.counters["payer forged"] += 1
            decision = replace(record.decision, payer=ADMINISTRATOR)
            records[index] = replace(record, analyst=ADMINISTRATOR, decision=decision)
            attempt.may_cost_no_quota = True  # If no other site reports it at the same time.
    return replace(answer, body=messages.encode(records))
