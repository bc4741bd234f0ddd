from msgspec.structs import replace

from stickystats.protocol.keys import decode_site_keys, encode_site_keys
from tests.support.ages import request_new_counts
from tests.support.network import run_command


def test_start_error_names_the_path_without_an_errno(network):
    node = network.nodes[network.get_followers("site-01")[0]]
    network.stop_node(node.name)
    (lock_path := node.config_path.with_name("node.lock")).unlink()
    lock_path.mkdir()
    result = run_command("node", "run", node.config_path, check=False, timeout_s=60)
    lock_path.rmdir()
    assert (result.returncode, result.stderr) == (1, f"error: {lock_path}: Is a directory\n")


def test_replica_with_another_noise_key_does_not_start(network):
    request_new_counts(network)
    network.check_exceptions = False
    node = network.nodes[network.get_followers("site-01")[0]]
    network.stop_node(node.name)
    keys = decode_site_keys(node.config.keys_file.read_bytes())
    node.config.keys_file.write_bytes(encode_site_keys(replace(keys, noise_key=bytes(32))))
    result = run_command("node", "run", node.config_path, check=False, timeout_s=60)
    assert result.returncode != 0
    assert "noise key of this replica does not match" in result.stderr
