"""The checks of a record that concern a site's long outage and its return."""

from collections import defaultdict
from collections.abc import Iterator

from tests.faults.history import History, is_rejected
from tests.faults.record import NETWORK


def check_missing_sites_are_named(history: History) -> Iterator[str]:
    """While a site is out under standing approvals, an answer to a new request names it."""
    outages = history.get_actions("outage")
    for call in history.calls:
        if call.status != 200 or call.missing_sites is None:
            continue
        sites = history.releases[call.release_id].snapshots.keys()
        if not sites.isdisjoint(call.missing_sites):
            yield f"the release has a site that is named as missing: {call}"
        if call.method == "POST" and call.snapshot is None and call.idempotency_key is None:
            for outage in outages:
                is_during = outage.start_s < call.start_s and call.end_s < outage.end_s
                if is_during and outage.site not in call.missing_sites:
                    yield f"{outage.site} is not named as missing: {call}"


def check_equal_rosters_share_releases(history: History) -> Iterator[str]:
    """A saved release is never published again under a roster with the same sites and keys."""
    releases_by_key = defaultdict(list)
    for release in history.releases.values():
        definition = release.document["statistics"][0]["definition"]
        max_colluding = definition.get("pooled", {}).get("max_colluding")
        key = (release.statistic_ids, history.get_site_inputs(release), max_colluding)
        releases_by_key[key].append(release)
    for first, *others in releases_by_key.values():
        for release in others:
            # An earlier POST can have been admitted before `first` was saved.
            if not any(
                post.start_s < first.first_seen_s
                and post.release_id != first.id
                and not (
                    is_rejected(post) or (post.status == 200 and post.release_id != release.id)
                )
                for post in history.posts[release.statistic_ids]
            ) and not history.may_be_rolled_back(first.first_seen_s, release.first_seen_s):
                yield f"release {release.id} repeats {first.id} under an equal roster"


def check_pins_work_after_a_return(history: History) -> Iterator[str]:
    """A pin is refused for its roster only while another one can be active."""
    releases = {release.document["snapshot"]: release for release in history.releases.values()}
    key_changes = [fault for fault in history.faults if fault.kind == "replace_keys"]
    for call in history.calls:
        is_refused = call.fields.get("code") == "snapshot_retired" and not call.fields.get("sites")
        if not is_refused or (pinned := releases.get(call.snapshot)) is None:
            continue
        start_s = history.get_first_post_s(pinned.statistic_ids)
        rosters = history.get_possible_values("roster", NETWORK, call.start_s, call.end_s)
        if rosters == {",".join(sorted(pinned.snapshots))} and not any(
            start_s < fault.end_s and fault.start_s < call.end_s for fault in key_changes
        ):
            yield f"the pinned roster's sites are all members, but: {call}"
