"""What a coordinator cannot get from honest sites, alone or with the keys of one site."""

from collections import defaultdict
from functools import cache
from itertools import chain, combinations, product
from random import Random

import pytest
from msgspec.structs import replace

from stickystats.privacy.amounts import parse_amount
from stickystats.protocol import messages
from stickystats.protocol.keys import get_member
from stickystats.protocol.seal import Sealer, SiteValues
from stickystats.query.identity import get_draw_id, get_statistic_id
from stickystats.site.commit import limits, responder
from stickystats.site.state import commands
from tests.simulation import fixtures
from tests.simulation.attacks import decrypt_reply, open_partial_batch
from tests.simulation.attempt_calls import (
    Abort,
    Aborted,
    Commit,
    Committed,
    NotPrepared,
    join_calls,
)
from tests.simulation.direct import ROSTER, SITE_NAMES, HonestSite, create_prepare
from tests.simulation.fixtures import DATASET, LINEAGE, PROBE_QUERIES, get_expected_values

FIRST, SECOND, THIRD, FOURTH = PROBE_QUERIES[:4]  # Each costs epsilon 0.1, of a total of 0.3.
ACCOMPLICE = "site-c"


@pytest.fixture
def site():
    return HonestSite("site-a")


def get_refusal(site, call):
    [vote] = site.send_calls(call)
    return vote.refusal


def commit_attempt(site, call):
    assert get_refusal(site, call) is None
    [reply] = site.send_calls(Commit(DATASET, call.attempt))
    return reply.sealed


def forge_reply(release_ids, roster=ROSTER, name=ACCOMPLICE, keys=None):
    """Return a reply with the shares that `keys`, by default the accomplice's, can derive."""
    sealer = Sealer(roster, name, keys or fixtures.get_site_keys(ACCOMPLICE))
    return sealer.seal_batch([SiteValues(key, "s0", None, bytes(8)) for key in release_ids])


def create_substituted_roster():
    """Return the roster with a key pair of the coordinator in place of that of site-b."""
    keys = fixtures.get_site_keys("impostor")
    members = (ROSTER.members[0], get_member("site-b", keys), ROSTER.members[2])
    return replace(ROSTER, members=members), keys


def test_only_the_complete_set_of_replies_opens():
    sites = [HonestSite(name) for name in SITE_NAMES]
    call, other_call = create_prepare(1, [FIRST]), create_prepare(2, [FIRST, FIRST])
    replies = {site.name: commit_attempt(site, call) for site in sites}
    substitutes = {site.name: commit_attempt(site, other_call) for site in sites}
    for names in (*combinations(SITE_NAMES, 1), *combinations(SITE_NAMES, 2)):
        subset = {name: replies[name] for name in names}
        assert open_partial_batch(SITE_NAMES, [call.release_id], subset, substitutes) == []
    for name in SITE_NAMES:
        [values] = decrypt_reply(SITE_NAMES, [call.release_id], name, replies)
        assert values == get_expected_values(name, "s0", FIRST.definition)


def test_accomplice_cannot_replace_the_share_of_an_honest_site(site):
    call = create_prepare(1, [FIRST])
    replies = {"site-a": commit_attempt(site, call), ACCOMPLICE: forge_reply([call.release_id])}
    roster, keys = create_substituted_roster()
    other_snapshot_call = create_prepare(1, [FIRST], snapshots=("s0", "s0", "invented"))
    for substitute in (
        forge_reply([call.release_id], roster, "site-b", keys),
        commit_attempt(HonestSite("site-b"), other_snapshot_call),
        replies[ACCOMPLICE],
    ):
        substitutes = {"site-b": substitute}
        assert open_partial_batch(SITE_NAMES, [call.release_id], replies, substitutes) == []
    replies["site-b"] = commit_attempt(HonestSite("site-b"), call)
    assert decrypt_reply(SITE_NAMES, [call.release_id], "site-a", replies) is not None


def test_replies_to_different_groupings_of_the_same_releases_never_combine():
    """Every site has committed the first release, and all but site-c the second."""
    calls = {1: create_prepare(1, [FIRST]), 2: create_prepare(2, [SECOND])}
    replies = defaultdict(dict)  # By site, then by batch.
    for name in SITE_NAMES:
        site = HonestSite(name)
        site.send_calls(join_calls(*calls.values()))
        for numbers in [(1,), (1, 1)] + [(2,), (1, 2), (2, 1)] * (name != "site-c"):
            replies[name][numbers] = site.send_calls(messages.Commit(DATASET, numbers))[0].sealed
    for batches in product(*replies.values()):
        selected = {name: replies[name][item] for name, item in zip(replies, batches, strict=True)}
        release_ids = [calls[number].release_id for number in batches[0]]
        values = decrypt_reply(SITE_NAMES, release_ids, "site-a", selected)
        assert (values is not None) == (len(set(batches)) == 1)


def test_equal_attempt_numbers_of_other_releases_give_other_shares():
    calls = [create_prepare(1, [query]) for query in (FIRST, SECOND, SECOND)]
    replies = dict(
        zip(SITE_NAMES, map(commit_attempt, map(HonestSite, SITE_NAMES), calls), strict=True)
    )
    assert decrypt_reply(SITE_NAMES, [calls[0].release_id], "site-a", replies) is None


@pytest.mark.parametrize("numbers", [(1, 2), (1, 3), ()])
def test_no_share_leaves_unless_the_whole_batch_is_charged(site, numbers):
    site.send_calls(create_prepare(1, [FIRST]), create_prepare(2, PROBE_QUERIES))
    body = messages.encode_body(messages.Commit(DATASET, numbers))
    site.receive(messages.Call(None, b"id", 1, body))
    assert [reply.answer for reply in site.take_replies()] == [messages.NotPrepared()]
    assert site.get_account() == ("0", "0.1")


def test_no_share_leaves_if_an_abort_overtakes_part_of_the_batch(site):
    site.send_calls(create_prepare(1, [FIRST]), create_prepare(2, [SECOND]))
    replies = site.send_calls(Abort(DATASET, 2), messages.Commit(DATASET, (1, 2)))
    assert replies == [Aborted(2), NotPrepared(1), NotPrepared(2)]


def test_release_cannot_be_sealed_under_the_smaller_roster_of_another(site):
    smaller_roster = fixtures.create_roster(["site-a"], version=2)
    site.submit(commands.PinRoster(DATASET, smaller_roster))
    commit_attempt(site, create_prepare(1, [FIRST], smaller_roster))
    commit_attempt(site, create_prepare(2, [SECOND]))
    for numbers in ((1, 2), (2, 1)):
        assert site.send_calls(messages.Commit(DATASET, numbers)) == list(map(NotPrepared, numbers))


def test_one_batch_cannot_overspend(site):
    calls = [create_prepare(number, [query]) for number, query in enumerate(PROBE_QUERIES, 1)]
    log_length, votes = len(site.log), site.send_calls(join_calls(*calls))
    assert [vote.attempt for vote in votes if vote.refusal is None] == [1, 2, 3]
    assert (len(site.log) - log_length, site.get_account()) == (1, ("0", "0.3"))


def test_no_value_leaves_without_a_yes_vote(site):
    assert site.send_calls(Commit(DATASET, 1)) == [NotPrepared(1)]
    assert get_refusal(site, create_prepare(2, PROBE_QUERIES)).code == "budget_exceeded"
    assert site.send_calls(Commit(DATASET, 2)) == [NotPrepared(2)]
    assert site.get_account() == ("0", "0")


@pytest.mark.parametrize(
    "roster",
    [
        fixtures.create_roster(["site-a"]),
        fixtures.create_roster(["site-a", ACCOMPLICE]),
        fixtures.create_roster(["site-a", ACCOMPLICE], version=2),
        create_substituted_roster()[0],
    ],
    ids=["alone", "with accomplice", "next version", "substituted key"],
)
def test_roster_cannot_shrink_or_change(site, roster):
    offer = messages.DatasetOffer("epsilon", (fixtures.ENCODED_SCHEMA,), (roster,))
    site.receive(messages.Acknowledgement(None, 0, {DATASET: roster.version}, 9, {DATASET: offer}))
    commit_attempt(site, create_prepare(1, [FIRST]))
    call = create_prepare(2, [FIRST], roster)
    assert "not approved this roster" in get_refusal(site, call).detail
    assert site.send_calls(Commit(DATASET, 2)) == [NotPrepared(2)]


def test_snapshot_vector_cannot_omit_a_site(site):
    refusal = get_refusal(site, create_prepare(1, [FIRST], snapshots=("s0", "s0")))
    assert refusal.detail == "the request names 2 snapshots for 3 sites"


def test_release_id_is_recomputed(site):
    """With the id of a complete release, its shares would open this site's other values."""
    complete = create_prepare(1, [FIRST])
    call = replace(create_prepare(2, [SECOND]), release_id=complete.release_id)
    assert get_refusal(site, call).detail == "the release id does not match the request"


def test_attempt_number_stays_bound_to_its_first_release(site):
    first_call, second_call = create_prepare(1, [FIRST]), create_prepare(1, [SECOND])
    votes = site.send_calls(first_call, second_call)
    assert [vote.refusal for vote in votes] == [None, messages.REUSED_REFUSAL]
    assert get_refusal(site, second_call) == messages.REUSED_REFUSAL
    assert commit_attempt(site, first_call) == commit_attempt(HonestSite("site-a"), first_call)


def read_values(site, attempt, query, accomplice_snapshot="s0"):
    """Return the site's values in a release that both other sites complete."""
    call = create_prepare(attempt, [query], snapshots=("s0", "s0", accomplice_snapshot))
    replies = {
        "site-a": commit_attempt(site, call),
        "site-b": commit_attempt(HonestSite("site-b", "100"), call),
        ACCOMPLICE: forge_reply([call.release_id]),
    }
    return int.from_bytes(
        decrypt_reply(SITE_NAMES, [call.release_id], "site-a", replies)[0], "little", signed=True
    )


def test_no_second_draw_for_one_statistic(site):
    values = {read_values(site, attempt, FIRST, f"rotation-{attempt}") for attempt in range(5)}
    assert len(values) == 1
    assert site.get_account() == ("0.1", "0")


def test_statistics_never_share_a_noise_stream():
    """These have one true value, so a shared stream would make the noise equal or proportional."""
    site = HonestSite("site-a", "100")
    rows = fixtures.Table(fixtures.get_fingerprint("site-a", "s0")).rows
    noise = [
        read_values(site, attempt, query) - query.evaluate(rows)[0]
        for attempt, query in enumerate(fixtures.SCALED_QUERIES)
    ]
    assert {value > 0 for value in noise} == {True, False}
    assert len(set(noise)) == len(noise)
    assert site.dataset.charged == parse_amount(
        f"{sum(q.epsilon for q in fixtures.SCALED_QUERIES):f}"
    )


@pytest.mark.parametrize(
    "definition",
    [b" " + FIRST.definition, FIRST.definition.replace(b"0.1", b"0.10"), b"{}", b""],
    ids=["whitespace", "trailing zero", "no fields", "empty"],
)
def test_noncanonical_definition_is_refused(site, definition):
    assert get_refusal(site, create_prepare(1, [definition])).code == "site_policy"


@pytest.mark.parametrize(
    "calls",
    [
        [Abort(DATASET, 1)],
        [create_prepare(2, [FIRST]), Abort(DATASET, 2)],
        [create_prepare(2, [FIRST]), Abort(DATASET, 2), Abort(DATASET, 1)],
        [create_prepare(2, [SECOND], floor=2), Abort(DATASET, 2), Abort(DATASET, 1)],
    ],
    ids=["abort", "shared draw", "both holders", "floor"],
)
def test_no_refund_for_a_value_that_left(site, calls):
    commit_attempt(site, create_prepare(1, [FIRST]))
    for call in calls:
        site.send_calls(call)
        site.restart()
    assert site.get_account() == ("0.1", "0")


@pytest.mark.parametrize("is_commit_first", [True, False])
def test_commit_and_abort_in_one_batch_exclude_each_other(site, is_commit_first):
    assert get_refusal(site, create_prepare(1, [FIRST])) is None
    if is_commit_first:
        committed, aborted = site.send_calls(Commit(DATASET, 1), Abort(DATASET, 1))
        assert isinstance(committed, Committed) and aborted == Aborted(1)
    else:
        replies = site.send_calls(Abort(DATASET, 1), Commit(DATASET, 1))
        assert replies == [Aborted(1), NotPrepared(1)]
    assert site.get_account() == ("0.1" if is_commit_first else "0", "0")


def test_abort_of_one_holder_does_not_free_a_shared_draw(site):
    site.send_calls(create_prepare(1, [FIRST]), create_prepare(2, [FIRST, SECOND, THIRD]))
    site.send_calls(Abort(DATASET, 1))
    assert get_refusal(site, create_prepare(3, [FOURTH])).code == "budget_exceeded"


def test_concurrent_prepares_cannot_overspend(site):
    votes = site.send_calls(
        *(create_prepare(n, [query]) for n, query in enumerate(PROBE_QUERIES, 1))
    )
    assert sum(vote.refusal is None for vote in votes) == 3
    replies = site.send_calls(*(Commit(DATASET, vote.attempt) for vote in votes))
    assert sum(isinstance(reply, Committed) for reply in replies) == 3
    assert site.get_account() == ("0.3", "0")


def test_refunded_draw_is_paid_for_again(site):
    site.send_calls(create_prepare(1, [FIRST]))
    site.send_calls(Abort(DATASET, 1))
    commit_attempt(site, create_prepare(2, [SECOND, THIRD, FOURTH]))
    assert get_refusal(site, create_prepare(3, [FIRST])).code == "budget_exceeded"


def answer_question(site, attempt):
    """Tell the site that `attempt` was never decided."""
    outcomes = (messages.AttemptOutcome(DATASET, attempt, None),)
    site.receive(messages.Acknowledgement(None, 0, {}, 0, None, outcomes=outcomes))
    site.flush()


def test_answer_to_a_question_refunds_only_a_reservation(site):
    commit_attempt(site, create_prepare(1, [FIRST]))
    site.send_calls(create_prepare(2, [FIRST, SECOND]))
    for attempt in (1, 2):
        answer_question(site, attempt)
    assert site.get_account() == ("0.1", "0")
    assert site.send_calls(Commit(DATASET, 2)) == [NotPrepared(2)]


@pytest.mark.parametrize("signatures", [bytes(24), b"x" * 8, b"x"])
def test_invented_vote_signature_does_not_skip_the_policy(site, signatures):
    site.submit(commands.UpdatePolicy(DATASET, is_paused=True))
    call = replace(create_prepare(1, [FIRST]), vote_signatures=signatures)
    assert get_refusal(site, call).code == "site_policy"


def test_floor_refunds_nothing_and_closes_finished_attempts_permanently(site):
    site.send_calls(create_prepare(1, [FIRST]))
    site.send_calls(create_prepare(5, [SECOND], floor=2**62))
    site.send_calls(create_prepare(6, [SECOND], floor=0))
    assert (site.dataset.floor, site.get_account()) == (5, ("0", "0.2"))
    assert get_refusal(site, create_prepare(2, [THIRD])) == responder.CLOSED_REFUSAL
    answer_question(site, 1)
    assert site.send_calls(Commit(DATASET, 1)) == [NotPrepared(1)]
    assert get_refusal(site, create_prepare(1, [FIRST])) == responder.CLOSED_REFUSAL
    assert site.get_account() == ("0", "0.1")


def test_forged_position_does_not_stop_a_site(site):
    other = HonestSite("site-b")
    commit_attempt(other, create_prepare(1, [FIRST]))
    own = site.application.machine.audit.get_position()
    log_length = len(site.log)
    for position in (
        other.application.machine.audit.get_position(),
        replace(own, sequence=own.sequence + 1, chain_hash=bytes(32)),
        replace(own, chain_hash=bytes(32)),
        messages.Position(2**62, bytes(32), bytes(32)),
    ):
        assert site.send_calls(Commit(DATASET, 1), position=position) == [NotPrepared(1)]
    assert len(site.log) == log_length


def test_authentic_lost_position_stops_a_site(site):
    commit_attempt(site, create_prepare(1, [FIRST]))
    position, restored = site.application.machine.audit.get_position(), HonestSite("site-a")
    assert restored.send_calls(create_prepare(2, [SECOND]), position=position) == []
    assert restored.send_calls(create_prepare(2, [SECOND])) == []


def test_tombstones_are_bounded(site, monkeypatch):
    monkeypatch.setattr(limits, "MAX_ATTEMPTS_PER_DATASET", 1000)
    for start in range(10_000, 14_000, 200):
        site.send_calls(messages.Abort(DATASET, tuple(range(start, start + 200))))
        assert len(site.dataset.attempts) <= 1000 + 200
    assert get_refusal(site, create_prepare(10**6, [FIRST], floor=10**6)) is None
    assert list(site.dataset.attempts) == [10**6]


def test_replies_to_one_batch_are_bounded(site, monkeypatch):
    sealed = commit_attempt(site, create_prepare(1, [FIRST]))
    replies = site.send_calls(*[Commit(DATASET, 2)] * 100_000)
    assert len(replies) == limits.MAX_ATTEMPTS_PER_FLUSH
    monkeypatch.setattr(limits, "MAX_SEALED_BYTES_PER_FLUSH", 10 * len(sealed))
    assert len(site.send_calls(*[Commit(DATASET, 1)] * 1000)) == 10


def test_bytes_in_progress_are_bounded(site, monkeypatch):
    monkeypatch.setattr(limits, "MAX_BYTES_IN_PROGRESS", 2**20)
    votes = site.send_calls(*(create_prepare(n, [bytes(300_000)]) for n in range(10)))
    assert len(votes) == 3


def test_oversized_definitions_are_refused_before_decoding(site):
    refusal = get_refusal(site, create_prepare(1, [bytes(2**20)] * 5))
    assert refusal.detail.startswith("definitions exceed")


def test_repeated_answers_abort_each_attempt_once(site):
    site.send_calls(create_prepare(1, [FIRST]))
    log_length, outcomes = len(site.log), (messages.AttemptOutcome(DATASET, 1, None),)
    for _ in range(100):
        site.receive(messages.Acknowledgement(None, 0, {}, 0, None, outcomes=outcomes))
    site.flush()
    assert (len(site.log) - log_length, site.get_account()) == (1, ("0", "0"))


def draw_hostile_call(random, prepares):
    attempt = random.randrange(12)
    if random.random() < 0.55:
        numbers = (attempt, *random.sample(range(12), random.choice([0, 0, 1])))
        return random.choice([messages.Commit, messages.Commit, messages.Abort])(DATASET, numbers)
    call = create_prepare(
        attempt,
        random.choices(PROBE_QUERIES[:5], k=random.choice([1, 1, 2])),
        snapshots=("s0", "s0", random.choice(["s0", "s0", "invented"])),
        floor=random.choice([0] * 9 + [random.randrange(12)]),
    )
    if prepares and random.random() < 0.5:
        call = replace(random.choice(prepares), attempt=attempt)
    prepares.append(call)
    return call


def get_charged_cost(site, definitions):
    """Assert that the site's draws of `definitions` are charged, and return their cost."""
    for definition in definitions:
        draw_id = get_draw_id(LINEAGE, "s0", get_statistic_id(definition))
        assert site.application.machine.ledger.get_draw(draw_id).state == "charged"
    return len(definitions) * parse_amount("0.1")


@pytest.mark.parametrize("seed", range(40))
def test_random_calls_get_no_unpaid_or_partial_value(seed):
    random, prepares = Random(seed), []
    sites = [HonestSite("site-a"), HonestSite("site-b")]
    replies_by_batch, sent_definitions = defaultdict(dict), defaultdict(set)
    for _ in range(120):
        site = random.choice(sites)
        calls = [draw_hostile_call(random, prepares) for _ in range(random.randint(1, 4))]
        for reply in site.send_calls(*calls):
            if isinstance(reply, Committed):
                batch = identify_batch(site.name, reply.sealed, prepares)
                release_ids = tuple(call.release_id for call in batch)
                replies_by_batch[release_ids][site.name] = reply.sealed
                sent_definitions[site.name].update(*(call.definitions for call in batch))
        dataset = site.dataset
        assert get_charged_cost(site, sent_definitions[site.name]) <= dataset.charged
        assert dataset.reserved >= 0 and dataset.charged + dataset.reserved <= dataset.total
        if random.random() < 0.05:
            site.restart()
    assert replies_by_batch
    for release_ids, replies in replies_by_batch.items():
        if len(replies) < len(sites):
            replies[ACCOMPLICE] = forge_reply(release_ids)
            assert open_partial_batch(SITE_NAMES, release_ids, replies, {}) == []


def identify_batch(site_name, sealed, prepares):
    """Return the calls for whose releases `sealed` is the site's one possible reply."""
    sealer = Sealer(ROSTER, site_name, fixtures.get_site_keys(site_name))
    sealer._sign_values = cache(sealer._sign_values)
    calls = {}
    for call in prepares:
        values = b"".join(get_expected_values(site_name, "s0", item) for item in call.definitions)
        calls[SiteValues(call.release_id, "s0", None, values)] = call
    for releases in chain(product(calls), product(calls, calls)):
        if sealer.seal_batch(releases) == sealed:
            return [calls[release] for release in releases]
    raise AssertionError(f"{site_name} sealed values that are not the draws of any request")
