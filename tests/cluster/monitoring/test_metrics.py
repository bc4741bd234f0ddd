import http.client
import re
import shutil
import socket
import ssl
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from stickystats.cluster.monitoring import metrics
from stickystats.cluster.monitoring.wsgi_server import ServerCredentials
from stickystats.cluster.provisioning.groups import write_credentials
from stickystats.cluster.provisioning.ports import allocate_ports
from stickystats.runtime.net.certificates import create_authority, issue_certificate
from tests.support import ages
from tests.support.network import run_command, wait_until

ROW_COUNT = 73_519
DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"


@pytest.fixture
def network(create_network, tmp_path):
    schema_path = ages.write_schema(tmp_path)
    return create_network(
        site_count=1, coordinator_count=1, schema_path=schema_path, budget=ages.BUDGET
    )


def scrape_samples(connection):
    with closing(connection):
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def get_values(samples, name, **labels):
    return [
        sample.value
        for sample in samples
        if sample.name == metrics.PREFIX + name and labels.items() <= sample.labels.items()
    ]


def test_exporter_reports_every_metric_and_no_count_leaves_the_site(network):
    ages.publish_rows(network, "site-01", "s1", ROW_COUNT)
    statistic = ages.create_new_count()
    assert ages.get_counts(network.request_release([statistic])) == {"site-01": ("s1", ROW_COUNT)}
    network.call_api("GET", "/chosen-by-the-client")
    # A front end reports its responses to the replica only every REPORT_INTERVAL_S.
    wait_until(lambda: 'status="404"' in metrics.format_metrics(network.directory))
    follower = network.get_followers("site-01")[0]
    network.kill_node(follower)
    network.get_leader("site-01")  # `follower` can become the leader before it is killed.
    (port,) = allocate_ports(1)
    command = [sys.executable, "-m", "stickystats", "cluster", "metrics", network.directory]
    with subprocess.Popen(
        [*command, "--listen", f"127.0.0.1:{port}"], stdout=subprocess.PIPE
    ) as exporter:
        try:
            assert exporter.stdout.readline().startswith(b"Serving")
            samples = scrape_samples(http.client.HTTPConnection("127.0.0.1", port))
        finally:
            exporter.terminate()

    names = [*metrics.GAUGES, *(f"{name}_total" for name in metrics.COUNTERS)]
    assert [name for name in names if not get_values(samples, name)] == []
    assert get_values(samples, "up", replica=follower) == [0]
    assert sum(get_values(samples, "is_leader")) == 2
    assert get_values(samples, "budget_charged", site="site-01") == [float(statistic["epsilon"])]
    route = "POST /v1/releases"
    assert get_values(samples, "http_responses_total", route=route, status="200") == [1]
    assert get_values(samples, "http_duration_seconds_bucket", route=route, le="+Inf") == [1]
    assert "chosen" not in str(samples)
    assert ROW_COUNT not in [sample.value for sample in samples]
    status = run_command("cluster", "status", network.directory, "--json").stdout
    logs = "".join(line for name in network.nodes for line in network.read_log(name))
    assert not re.search(r"\b73,?519\b", status + logs)


@pytest.fixture
def tls_exporter(network, tmp_path):
    """Yields the port, and credentials that serve as the client's too."""
    (port,) = allocate_ports(1)
    authority = create_authority("monitoring")
    files = ServerCredentials(*(tmp_path / name for name in ("leaf", "key", "authority")))
    write_credentials(issue_certificate(authority, "monitoring", "leaf", ["127.0.0.1"]), *files[:2])
    files.client_authority_file.write_bytes(authority.certificate)
    server = metrics.start_exporter(network.directory, f"127.0.0.1:{port}", files)
    yield port, files
    server.shutdown()
    server.server_close()


def test_site_call_totals_are_counters(network):
    text = metrics.format_metrics(network.directory / "coordinator")
    for name in ("site_calls_total", "site_call_resends_total"):
        assert f"# TYPE {metrics.PREFIX}{name} counter\n" in text


def test_exporter_requires_client_certificates_beyond_loopback(network, tls_exporter):
    port, files = tls_exporter
    with pytest.raises(ValueError, match="not loopback"):
        metrics.start_exporter(network.directory, f"0.0.0.0:{port}", None)
    context = ssl.create_default_context(cafile=files.client_authority_file)
    with pytest.raises(OSError):
        scrape_samples(http.client.HTTPSConnection("127.0.0.1", port, context=context))
    context.load_cert_chain(*files[:2])
    samples = scrape_samples(http.client.HTTPSConnection("127.0.0.1", port, context=context))
    assert get_values(samples, "up") == [1] * 4


def test_connection_without_a_handshake_does_not_block_scrapes(tls_exporter):
    port, files = tls_exporter
    context = ssl.create_default_context(cafile=files.client_authority_file)
    context.load_cert_chain(*files[:2])
    with socket.create_connection(("127.0.0.1", port)):
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=20, context=context)
        assert get_values(scrape_samples(connection), "up") == [1] * 4


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
@pytest.mark.parametrize("template", ["stickystats@", "stickystats-metrics@"])
def test_systemd_unit_is_valid(template, tmp_path):
    unit = (DEPLOY_DIRECTORY / f"{template}.service").read_text()
    assert "\nRemoveIPC=no\n" in unit and "\nDynamicUser" not in unit
    path = tmp_path / f"{template}srv-site.service"
    # The verifier requires the executable to be installed.
    path.write_text(unit.replace("ExecStart=stickystats", f"ExecStart={sys.executable}"))
    result = subprocess.run(["systemd-analyze", "verify", path], capture_output=True, text=True)
    assert result.returncode == 0 and template not in result.stderr, result.stderr
