"""The checks of a record that concern ledgers, budgets, quotas and refusals."""

import math
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import chain, pairwise, product

from stickystats.coordinator.state.admission.refusals import PERSONAL_DETAIL
from tests.faults.analysts import ADMINISTRATOR
from tests.faults.cancellation_checks import has_cancellation, has_revocation
from tests.faults.decision_checks import iterate_posts_without_rows
from tests.faults.drift_checks import list_possible_drifts
from tests.faults.history import History, is_charged, is_forbidden
from tests.faults.pooled_checks import find_superseded_draws, is_threshold_refusal
from tests.faults.record import NETWORK, Action, Call, CoordinatorSample, Json, Ledger
from tests.faults.redaction_checks import is_sender_refused, list_redacted_posts


def iterate_ledgers(history: History, site: str) -> Iterator[Ledger]:
    """Yield the ledger as of each sample. The same dict is updated in place."""
    ledger: Ledger = {}
    for sample in history.site_samples[site]:
        ledger.update(sample.changes)
        yield ledger


def get_final_ledger(history: History, site: str) -> Ledger:
    *_, ledger = iterate_ledgers(history, site)
    return ledger


def check_charges_precede_documents(history: History) -> Iterator[str]:
    """Once a client has a document, every site's ledger shows its draws as charged."""
    for site in history.site_samples:
        releases_by_sample = defaultdict(list)
        for release in history.releases.values():
            if site in release.snapshots:
                index = history.get_next_sample_index(site, release.first_seen_s)
                releases_by_sample[index].append(release)
        for index, ledger in enumerate(iterate_ledgers(history, site)):
            for release in releases_by_sample[index]:
                for draw in history.get_draws(release, site):
                    if (row := ledger.get(draw)) is None or row[2] != "charged":
                        yield f"release {release.id} was visible while {site} had {draw} as {row}"


def check_ledgers_lose_nothing(history: History) -> Iterator[str]:
    """A charge is final, no charged total decreases, and only a rollback loses another draw."""
    for site, samples in history.site_samples.items():
        ledger: Ledger = {}
        rollbacks_by_index = {
            history.get_next_sample_index(site, rollback.end_s): rollback
            for rollback in history.actions["rollback", site]
        }
        for index, sample in enumerate(samples):
            rollback = rollbacks_by_index.get(index)
            lost_draws = _get_lost_draws(history, rollback) if rollback else {}
            rows = filter(None, map(ledger.get, lost_draws))
            lost_cost = sum(Decimal(cost) for _, cost, state in rows if state == "charged")
            earlier = samples[max(index - 1, 0)].budget
            if Decimal(sample.budget["charged"]) < Decimal(earlier["charged"]) - lost_cost:
                yield f"the budget of {site} went from {earlier} to {sample.budget}"
            for draw, row in sample.changes.items():
                old_row = ledger.get(draw)
                if old_row is None or old_row[2] == "absent":
                    continue
                is_rolled_back = row[2] == "absent" and rollback is not None
                is_valid = old_row[2] != "charged" and (old_row[:2] == row[:2] or is_rolled_back)
                if not is_valid and not (draw in lost_draws and row[2] != "charged"):
                    yield f"{site} changed {draw} from {old_row} to {row} at {sample.end_s}"
            ledger.update(sample.changes)
        for first, second in pairwise(x for x in history.coordinator_samples if site in x.sites):
            earlier, later = first.sites[site]["budget"], second.sites[site]["budget"]
            losses = history.actions["lost_time", site]
            is_lost = any(x.start_s < first.end_s < x.end_s < second.start_s for x in losses)
            if Decimal(later["charged"]) < Decimal(earlier["charged"]) and not is_lost:
                yield f"the coordinator's budget of {site} went from {earlier} to {later}"


def _get_lost_draws(history: History, rollback: Action) -> dict[str, bytes]:
    """Return the draws that neither the site's backup nor the coordinator's can have had."""
    losses = history.actions["lost_time", rollback.site]
    losses = [loss for loss in losses if rollback.start_s <= loss.start_s < rollback.end_s]
    return _get_possible_draws(history, rollback.site, history.get_interrupted_statistics(losses))


def _get_possible_draws(history: History, site: str, statistic_ids) -> dict[str, bytes]:
    """Return the statistic id by draw id, on every snapshot of `site`."""
    return {
        draw: statistic_id
        for action, statistic_id in product(history.actions["publish", site], statistic_ids)
        for draw in history.list_draws(action.value, statistic_id)
    }


def _list_requested_statistics(history: History, site: str, posts) -> set[tuple[str, bytes]]:
    """Return each snapshot of `site` on which one of `posts` can have requested a statistic id."""
    return {
        pair
        for post in posts
        for pair in product(
            history.get_possible_snapshots(post, site, math.inf),
            history.request_ids[post.request_number],
        )
    }


def check_charges_match_documents(history: History) -> Iterator[str]:
    """A site has charged each draw of a published release once, at its cost, and nothing else.

    A decided release has no document if a site lost its rows and then retired them, or if a
    rollback of the coordinator lost the decision while a site was dropped or rolled back too.
    Before an upgrade, a dropped site can have committed what only the remaining sites published.
    """
    ended_posts = [*iterate_posts_without_rows(history), *history.list_rolled_back_posts()]
    published_ids = {x for release in history.releases.values() for x in release.statistic_ids}
    for site, samples in history.site_samples.items():
        drops = [drop for drop in history.list_drops_before_upgrade() if drop.site == site]
        dropped_posts = chain(*map(history.iterate_interrupted_posts, drops))
        interrupted = _list_requested_statistics(history, site, ended_posts) | {
            (snapshot, statistic_id)
            for snapshot, statistic_id in _list_requested_statistics(history, site, dropped_posts)
            if statistic_id in published_ids
        }
        expected = {
            draw: (release.snapshots[site], history.get_cost([statistic_id]))
            for release in history.releases.values()
            if site in release.snapshots
            for draw, statistic_id in history.get_draws(release, site).items()
            if statistic_id in history.statistics
        }
        charges = {
            draw: (snapshot, Decimal(cost))
            for draw, (snapshot, cost, state) in get_final_ledger(history, site).items()
            if state == "charged"
        }
        for snapshot, statistic_id in interrupted:
            for draw in charges.keys() & history.list_draws(snapshot, statistic_id):
                expected[draw] = (snapshot, history.get_cost([statistic_id]))
        superseded = find_superseded_draws(history, site)
        expected |= {draw: superseded[draw] for draw in charges.keys() & superseded}
        for draw in expected.keys() | charges.keys():
            if expected.get(draw) != charges.get(draw):
                yield f"{site} charged {charges.get(draw)} for {draw}, not {expected.get(draw)}"
        expected_total = sum(cost for _, cost in expected.values())
        if Decimal(samples[-1].budget["charged"]) != expected_total:
            yield f"the budget of {site} is {samples[-1].budget}, but {expected_total} was released"


def _is_overspent(account: Json) -> bool:
    charged, reserved = Decimal(account["charged"]), Decimal(account["reserved"])
    total = Decimal(account["total"] or "Infinity")
    return min(charged, reserved) < 0 or charged + reserved > total


def check_nothing_is_overspent(history: History) -> Iterator[str]:
    for site, samples in history.site_samples.items():
        for sample in samples:
            if _is_overspent(sample.budget):
                yield f"{site} has {sample.budget} at {sample.end_s}"
    for sample in history.record.select_events(CoordinatorSample):
        for analyst, account in sample.quotas.items():
            if _is_overspent(account):
                yield f"{analyst} has {account} at {sample.end_s}"


def check_refusals_have_a_cause(history: History) -> Iterator[str]:
    """The stated cause of a refusal can have held between the first request and the refusal."""
    costs = {site: _list_spent_costs(history, site) for site in history.site_samples}
    for call in history.calls:
        code = call.fields.get("code")
        if call.status == 409 and code != "idempotency_conflict":
            posts = history.get_posts(call)
            if not posts or not _has_cause(history, call, posts, costs):
                yield f"no cause for {call}"


def _list_spent_costs(history: History, site: str) -> list[Decimal]:
    """Return the cost of the charged and the reserved draws, by sample."""
    return [
        sum(Decimal(cost) for _, cost, state in ledger.values() if state in ("charged", "reserved"))
        for ledger in iterate_ledgers(history, site)
    ]


def _get_refundable_cost(history: History, start_s: float, end_s: float) -> Decimal:
    """Return what can have been reserved and refunded between two samples."""
    refused = (x for x in history.calls if x.status == 409 and x.end_s > start_s)
    refused = (x for x in refused if not is_charged(x))
    return history.get_cost(
        statistic_id
        for posts in filter(None, map(history.get_posts, refused))
        if min(post.start_s for post in posts) < end_s
        for statistic_id in history.request_ids[posts[0].request_number]
    )


def _has_cause(history: History, call: Call, posts: list[Call], spent_costs) -> bool:
    start_s = min(post.start_s for post in posts)
    statistic_ids = history.request_ids[posts[0].request_number]
    cost = history.get_cost(statistic_ids)
    code, sites = call.fields["code"], call.fields.get("sites", [])
    if code == "snapshot_retired" and not sites:  # The snapshot of an earlier roster.
        is_bound = any(post.snapshot or post.idempotency_key for post in posts)
        changes = history.actions["roster", NETWORK][1:]
        return is_bound and any(change.start_s < call.end_s for change in changes)
    if code == "cancelled":
        return has_cancellation(history, call, posts) or has_revocation(history, call, posts)
    if code == "rolled_back":
        return history.overlaps_action("repair", start_s, call.end_s)
    if code == "roster_changed":
        return bool(sites) and all(
            any(start_s < x.end_s and x.start_s < call.end_s for x in history.actions["drop", site])
            for site in sites
        )
    is_redacted = call.fields.get("detail") == PERSONAL_DETAIL
    if is_redacted:
        posts = list_redacted_posts(history, call, posts)
    elif call.analyst != ADMINISTRATOR and code == "quota_exceeded":
        posts = [post for post in posts if post.analyst == call.analyst]
    if code == "quota_exceeded":
        accounts = [history.coordinator_samples[-1].quotas[post.analyst] for post in posts]
        return any(
            account["total"] and Decimal(account["charged"]) + cost > Decimal(account["total"])
            for account in accounts
        )
    if is_redacted:  # It names no site.
        return code == "site_policy" and any(is_sender_refused(history, x, call) for x in posts)

    # A GET can read an old refusal. A POST gets a new one, or that of a request which it joined.
    open_posts = [x for x in posts if history.may_be_open(x, call.start_s, call.end_s)]
    open_since_s = min(x.start_s for x in [call, *open_posts]) if call.method == "POST" else start_s

    def get_causes(site: str) -> set[str]:
        causes = set()
        totals = history.get_possible_values("budget", site, start_s, call.end_s)
        first, last = (history.get_next_sample_index(site, x) for x in (start_s, call.end_s))
        spent = max(spent_costs[site][max(first - 1, 0) : last + 1])
        if len(totals) > 1:  # What was admitted under another total does not wait for a refund.
            spent += _get_refundable_cost(history, start_s, call.end_s)
        if spent + cost > min(map(Decimal, totals)):
            causes.add("budget_exceeded")
        retired = {x.value for x in history.actions["retire", site] if x.start_s < call.end_s}
        if any(retired & history.get_possible_snapshots(x, site, call.end_s) for x in posts):
            causes.add("snapshot_retired")
        if list_possible_drifts(history, site, open_since_s, call):
            causes.add("data_drift")
        policies = history.get_possible_values("policy", site, start_s, call.end_s)
        statistics = [history.statistics[item] for item in statistic_ids]
        if any(is_forbidden(x, statistics, post.analyst) for x, post in product(policies, posts)):
            causes.add("site_policy")
        if any(
            start_s < x.end_s and x.start_s < call.end_s for x in history.actions["account", site]
        ):
            causes.add("site_policy")  # Until the steward has accounted, and allowed pooled output.
        is_pooled = history.outputs[posts[0].request_number] == "pooled"
        if is_pooled and is_threshold_refusal(history, call, site):
            causes.add("site_policy")
        return causes

    causes = [get_causes(site) for site in sites]
    return all(causes) and any(code in site_causes for site_causes in causes)


def check_no_reservation_remains(history: History) -> Iterator[str]:
    final = history.coordinator_samples[-1]
    accounts = {f"the coordinator's {name}": site["budget"] for name, site in final.sites.items()}
    accounts |= {site: samples[-1].budget for site, samples in history.site_samples.items()}
    for owner, account in (accounts | final.quotas).items():
        if Decimal(account["reserved"]):
            yield f"{owner} ends with {account}"
    for site in history.site_samples:
        for draw, row in get_final_ledger(history, site).items():
            if row[2] == "reserved":
                yield f"{site} ends with {draw} reserved"


def check_ledgers_agree(history: History) -> Iterator[str]:
    """Both ledgers show each confirmed change at once, and are equal in the end."""
    for site, samples in history.site_samples.items():
        first_change_s = history.actions["budget", site][0].end_s
        observations = [
            (x, "budget", x.budget["total"]) for x in samples if x.start_s > first_change_s
        ]
        for sample in history.coordinator_samples:
            if (fields := sample.sites.get(site)) is not None:
                observations.append((sample, "budget", fields["budget"]["total"]))
                observations.append((sample, "publish", fields["snapshot"]))
        for sample, kind, value in observations:
            values = history.get_possible_values(kind, site, sample.start_s, sample.end_s)
            convert = Decimal if kind == "budget" else str
            if convert(value) not in map(convert, values):
                yield f"{kind} of {site} is {value} at {sample.end_s}; expected one of {values}"
        final = history.coordinator_samples[-1]
        if not (final.is_final and samples[-1].is_final):
            yield f"the record lacks the final ledgers of {site}"
        elif (budget := final.sites.get(site, {}).get("budget")) != samples[-1].budget:
            yield f"{site} has {samples[-1].budget}, the coordinator {budget}"
