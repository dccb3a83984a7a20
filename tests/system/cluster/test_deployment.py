"""`gridse init` and `gridse start`, with a loopback address standing in for each machine."""

import stat
import tomllib

import gridse
import pytest
import requests

from .conftest import HOSTS
from .harness import TIMEOUT_S


def test_losing_and_restarting_one_machine_costs_no_snapshot(deployment):
    client, machines = deployment
    with client.expect_hits(4, "--switch-every", 2):
        client.wait_for_first_estimate()
        machines[0].kill_all_processes()
    expected = client.read_estimate("latest", gateway_index=0)
    with client.expect_hits(3):
        machines[0].start_process()
        client.wait_until_ready()
    assert client.read_estimate(expected.json()["snapshot_id"], gateway_index=1).content == expected.content
    with gridse.Client.from_cluster_file(client.cluster_file) as tls_client:
        assert tls_client.get_latest_estimate().snapshot_id > expected.json()["snapshot_id"]


def test_etcd_requires_client_certificate_and_gateway_requires_https(deployment):
    client, machines = deployment
    directory = machines[0].directory
    member = tomllib.loads((directory / "cluster.toml").read_text())["node"][0]
    certificate = (directory / "machine.crt", directory / "machine.key")

    def get_url(url, **options):
        with requests.Session() as session:
            session.trust_env = False
            return session.get(url, verify=str(directory / "ca.crt"), timeout=TIMEOUT_S, **options)

    for port in (member["etcd_client_port"], member["etcd_peer_port"]):
        url = f"https://{member['host']}:{port}/version"
        assert get_url(url, cert=certificate).ok
        with pytest.raises(requests.ConnectionError):
            get_url(url)
    with pytest.raises(requests.ConnectionError):
        get_url(client.read_cluster_file()["gateways"][0].replace("https:", "http:") + "/readyz")


def test_init_enables_tls_off_loopback_and_keeps_secrets_private(run_gridse, network_file, tmp_path):
    hosts_file = tmp_path / "hosts"
    hosts_file.write_text("# Never contacted.\na.invalid\r\n\nb.invalid  # rack 2\nc.invalid\n")
    output_directory = tmp_path / "deployment"
    arguments = (
        "init",
        "--retention=forever",
        "--hosts-file",
        hosts_file,
        "--network",
        network_file,
        "--output",
        output_directory,
    )
    run_gridse(*arguments)

    config_text = (output_directory / "cluster.toml").read_text()
    assert "tls" in tomllib.loads(config_text)
    machine_keys = list(output_directory.glob("machines/*/*.key"))
    assert len({path.read_text() for path in machine_keys}) == len(machine_keys) == 3
    for path in [*output_directory.rglob("*.key"), *output_directory.rglob("cluster.*")]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600, path

    assert "is not empty" in run_gridse(*arguments, check=False).stderr
    assert (output_directory / "cluster.toml").read_text() == config_text


@pytest.mark.parametrize(
    "options", [("--hosts", ",".join(HOSTS)), ("--hosts", "a.invalid,b.invalid,c.invalid", "--no-tls")]
)
def test_init_omits_tls_on_loopback_or_on_request(run_gridse, network_file, tmp_path, options):
    run_gridse("init", "--retention=forever", *options, "--network", network_file, "--output", tmp_path)
    assert "tls" not in tomllib.loads((tmp_path / "cluster.toml").read_text())
