"""The overlay remembers absent keys, and never hides a record because of it."""

from unittest.mock import Mock

from stickystats.consensus.overlay import Overlay


def create_overlay_with_absent_key():
    stored = {}
    database = Mock(get=Mock(side_effect=stored.get))
    overlay = Overlay(database)
    assert overlay.get(b"key") is None
    assert overlay.get(b"key") is None
    assert database.get.call_count == 1
    return overlay, stored


def test_key_is_found_after_its_checkpoint():
    overlay, stored = create_overlay_with_absent_key()
    overlay.begin_entry(1)
    overlay.put(b"key", b"value")
    stored.update((row.key, row.value) for row in overlay.freeze_rows())
    overlay.release_frozen_rows()
    assert overlay.get(b"key") == b"value"


def test_key_is_found_after_a_state_transfer():
    overlay, stored = create_overlay_with_absent_key()
    stored[b"key"] = b"value"
    overlay.clear()
    assert overlay.get(b"key") == b"value"
