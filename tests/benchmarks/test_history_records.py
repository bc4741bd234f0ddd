import pytest

from benchmarks import history_records


@pytest.mark.parametrize("role", history_records.DIGEST_TYPES)
def test_each_interval_is_reported(tmp_path, capsys, monkeypatch, role):
    monkeypatch.setattr(history_records, "INTERVAL_S", 1)
    history_records.main([str(tmp_path), "--role", role, "--releases", "100", "--seconds", "2"])
    lines = capsys.readouterr().out.splitlines()
    assert [line.split()[:2] for line in lines] == [[role, "from_0_s"], [role, "from_1_s"]]
