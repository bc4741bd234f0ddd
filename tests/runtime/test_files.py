import pytest

from stickystats.runtime import files


def test_directory_is_synced_after_the_replacement(tmp_path, monkeypatch):
    path, synced = tmp_path / "backup", []
    monkeypatch.setattr(files, "sync_path", lambda it: synced.append((it, path.read_bytes())))
    files.write_private_file(path, b"new")
    assert synced == [(tmp_path, b"new")]
    assert path.stat().st_mode & 0o777 == 0o600


def test_failure_keeps_the_previous_content(tmp_path):
    path = files.write_private_file(tmp_path / "backup", b"old")
    with pytest.raises(RuntimeError), files.open_private_file(path) as file:
        file.write(b"new")
        raise RuntimeError
    assert [it.read_bytes() for it in tmp_path.iterdir()] == [b"old"]
