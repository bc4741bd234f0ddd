from hashlib import sha256

from stickystats.coordinator.api.body_tags import BodyTags, get_body_tag


def test_recent_tags_are_kept_and_old_and_absent_ones_are_not():
    tags = [get_body_tag(sha256(b"%d" % number).digest()) for number in range(410_000)]
    table = BodyTags()
    for tag in tags[:400_000]:
        table.add_tag(tag)
    assert sum(map(table.contains_tag, tags[350_000:400_000])) > 49_500
    assert sum(map(table.contains_tag, tags[:10_000])) < 10
    assert not any(map(table.contains_tag, tags[400_000:]))
