"""`gridse init` and `gridse start`, with a loopback address standing in for each machine."""

import shutil
import stat
import tomllib

import gridse
import pytest
import requests

from .conftest import HOSTS
from .harness import TIMEOUT_S, wait_until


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


def test_adding_and_draining_nodes_costs_no_snapshot_and_no_estimate(
    deployment, run_gridse, start_supervisor, base_port
):
    client, machines = deployment

    def add_hosts(*hosts, check=True):
        options = ("--hosts", ",".join(hosts), "--store", "--worker", "--base-port", base_port)
        return run_gridse("add", client.directory, *options, check=check)

    def start_machine(host):
        directory = client.directory / "machines" / host
        return start_supervisor(directory, "start", directory)

    def drain_nodes(*arguments, check=True):
        return run_gridse("drain", "--cluster", client.cluster_file, *arguments, check=check)

    def wait_until_active(name):
        def is_settled():
            statuses = [client.send_request("GET", "/v1/status", index).json() for index in range(2)]
            states = [{node["name"]: node["state"] for node in status["nodes"]} for status in statuses]
            return statuses[0]["healthy"] and all(name in state and {*state.values()} == {"active"} for state in states)

        wait_until(is_settled, f"{name} and all other nodes are active")

    assert "needs at least 3" in drain_nodes("store-0", check=False).stderr
    assert "is reachable" in drain_nodes("--lost", "worker-0", check=False).stderr
    assert "already runs" in add_hosts(HOSTS[0], check=False).stderr
    new_hosts = ("127.0.0.5", "127.0.0.6", "127.0.0.7")
    with client.expect_hits(12, "--switch-every", 2):
        client.wait_for_first_estimate()
        expected = client.read_estimate("latest")
        add_hosts(*new_hosts)
        new_machines = [start_machine(host) for host in new_hosts]
        wait_until_active("worker-5")
        drain_nodes(*(f"{role}-{index}" for role in ("store", "worker") for index in range(3)))

    # The first machines restart without their stores' disks, and with the configuration of `gridse init`.
    for index, machine in enumerate(machines):
        machine.kill_all_processes()
        shutil.rmtree(machine.directory / f"data/store-{index}")
    for machine in machines:
        machine.start_process()
    client.wait_until_ready()
    assert client.read_estimate(expected.json()["snapshot_id"]).content == expected.content

    add_hosts("127.0.0.8")
    start_machine("127.0.0.8")
    wait_until_active("worker-6")
    new_machines[0].kill_all_processes()
    drain_nodes("--lost", "store-3")
    drain_nodes("worker-3")
    assert "store-7" in add_hosts(new_hosts[0]).stdout
    new_machines[0].start_process()
    wait_until_active("worker-7")
    client.publish_snapshots(2)
