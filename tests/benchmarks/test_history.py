from benchmarks.history import main


def test_a_filled_network_rereads_its_releases_and_verifies(tmp_path, capsys):
    arguments = (
        "--releases 300 --replicas 1 --rows 2000:2000 --workers 1 --fill-costs 2 --rounds 1 "
        "--rate 5 --seconds 1 --repeat-rate 20 --phases latency tools restore repair"
    )
    assert main([str(tmp_path), *arguments.split()]) == 0
    output = capsys.readouterr().out
    assert "300 old_repeats requests=80 " in output and "300 tool.reconcile " in output
    assert "300 restore lost_releases=5 " in output
    assert "300 repair lost_releases=5 " in output
