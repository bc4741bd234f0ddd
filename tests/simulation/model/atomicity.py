"""P1 and P6: a client sees every site's values or none, and nobody sees any before all commits."""

from stickystats.protocol.packing import encode_reply_values
from tests.simulation.attacks import decrypt_reply, get_ciphertext, open_partial_batch
from tests.simulation.scheduler import require


def check_votes_of_decision(model, attempt):
    has_every_yes = attempt.yes_times_ms.keys() == attempt.snapshots.keys()
    require(has_every_yes, f"P6: attempt {attempt.number} was decided without every yes")
    is_withdrawn = attempt.number in model.log.withdrawn_numbers
    require(not is_withdrawn, f"P4: the withdrawn attempt {attempt.number} was decided")


def check_commit_call(attempt, record):
    require(attempt.was_decided, f"P6: commit of attempt {attempt.number} without logged votes")
    is_valid = (record.release_id, record.payer) == (attempt.release_id, attempt.call.analyst)
    is_valid = is_valid and record.sort_key in attempt.sort_keys
    require(is_valid, f"P4: the record of attempt {attempt.number} differs from its decision")


def check_abort_call(model, number):
    """A deposed leader can abort a decided attempt, which matters only if a site obeys."""
    attempt = model.attempts.get(number)
    has_cause = number in model.withdrawn_numbers or (attempt and attempt.no_sites)
    require(has_cause, f"P2: abort of attempt {number} without a no or a withdrawal")


def check_outcome(model, number, record):
    """The coordinator tells a site to commit with `record`, or to abort if that is `None`."""
    if record is not None:
        model.counters["question answered with a decision"] += 1
        return check_commit_call(model.attempts[number], record)
    require(number not in model.log.decisions, f"P2: abort of the decided attempt {number}")


def check_commits_of_document(model, release_id):
    attempts = model.list_attempts(release_id)
    require(attempts, "P1: a release was published that no site has prepared")
    missing_sites = sorted(attempts[0].snapshots.keys() - model.sealing_sites[release_id])
    require(not missing_sites, f"P1: a release was published that {missing_sites} had not sealed")


def check_sealed_reply(model, site, attempts, sizes, sealed):
    """Try to open every reply to this batch that any coordinator can have received."""
    release_ids = tuple(attempt.release_id for attempt in attempts)
    for release_id in release_ids:
        model.sealing_sites[release_id].add(site)
    site_names = list(attempts[0].snapshots)
    model.counters["release regrouped"] += release_ids not in model.sealed_replies and any(
        release_ids[0] in other_ids for other_ids in model.sealed_replies
    )
    # A cheating coordinator can ask for other packed `sizes`. Each choice has one reply.
    batch = model.sealed_replies[release_ids]
    if sizes in batch.setdefault(site, {}):
        return require(batch[site][sizes] == sealed, f"P3: {site} sent two replies for one batch")
    batch[site][sizes] = sealed
    ciphertext = get_ciphertext(sealed, len(site_names))
    for size_bytes, part in zip(sizes, _list_plaintexts(attempts, site, sizes), strict=True):
        require(part not in ciphertext, f"P1: the reply of {site} holds its values in plaintext")
        if size_bytes:
            model.counters["reply packed" if any(part) else "packed reply overflowed"] += 1
    replies = {name: [*replies_by_sizes.values()][-1] for name, replies_by_sizes in batch.items()}
    if len(replies) < len(site_names):
        model.counters["partial opening tried"] += 1
        opened = open_partial_batch(site_names, release_ids, replies, model.latest_replies)
        require(not opened, f"P1: {len(replies)} of {len(site_names)} replies opened {opened}")
    else:
        for name in site_names:
            for packed_sizes, reply in batch[name].items():
                parts = decrypt_reply(site_names, release_ids, name, replies | {name: reply})
                is_expected = parts == _list_plaintexts(attempts, name, packed_sizes)
                require(is_expected, f"P3: {name} sealed another draw")
            model.sites[name].opened_draws.update(*(item.get_draws(name) for item in attempts))
    model.latest_replies[site] = sealed


def _list_plaintexts(attempts, site, packed_sizes):
    rows = [attempt.get_values(site) for attempt in attempts]
    return list(map(encode_reply_values, rows, packed_sizes))
