"""`gridse rotate` on three machines with TLS."""

import hashlib
import re
import shutil
import socket
import ssl
import time
import tomllib

import pytest

from .harness import TIMEOUT_S, wait_until

SECONDS_PER_DAY = 86400


def copy_site(site, machines):
    """Overwrite the files in place, so that the nodes also see partial files and mismatched pairs."""
    for machine in machines:
        shutil.copytree(site / "machines" / machine.directory.name, machine.directory, dirs_exist_ok=True)


def list_addresses(site, *port_keys):
    nodes = tomllib.loads((site / "cluster.toml").read_text())["node"]
    return [(node["host"], node[key]) for node in nodes for key in port_keys if key in node]


def fetch_server_certificate(address, site, credentials_directory):
    context = ssl.create_default_context(cafile=site / "ca.crt")
    context.maximum_version = ssl.TLSVersion.TLSv1_2  # With 1.3, a refusal arrives only after the handshake.
    context.load_cert_chain(credentials_directory / "machine.crt", credentials_directory / "machine.key")
    with context.wrap_socket(socket.create_connection(address, TIMEOUT_S), server_hostname=address[0]) as connection:
        return connection.getpeercert(binary_form=True)


def assert_servers_use_site_certificates(site):
    for address in list_addresses(site, "port", "http_port", "etcd_client_port", "etcd_peer_port"):
        directory = site / "machines" / address[0]
        expected = ssl.PEM_cert_to_DER_cert((directory / "machine.crt").read_text())
        assert fetch_server_certificate(address, site, directory) == expected, address


def read_expiry_times(client):
    metrics = client.send_request("GET", "/metrics").text
    return {float(value) for value in re.findall(r"^gridse_certificate_expiry\S+ (\S+)$", metrics, re.MULTILINE)}


def test_certificates_and_authority_rotate_without_a_miss(deployment, run_gridse, tmp_path):
    client, machines = deployment
    site = client.directory
    old_credentials = shutil.copytree(site / "machines" / machines[0].directory.name, tmp_path / "old")
    expected_pids = [machine.get_pids() for machine in machines]
    with client.expect_only_hits("--switch-every", 2):
        run_gridse("rotate", "certificates", site, "--validity-days", 10)
        copy_site(site, machines)
        run_gridse("rotate", "verify", site)
        assert_servers_use_site_certificates(site)
        expected_times = [pytest.approx(time.time() + 10 * SECONDS_PER_DAY, abs=600)]
        wait_until(lambda: list(read_expiry_times(client)) == expected_times, "the metrics have the new expiry time")
        assert "a certificate expires" in run_gridse("status", "--cluster", client.cluster_file, check=False).stdout

        run_gridse("rotate", "authority", site)
        copy_site(site, machines[:-1])
        refusal = run_gridse("rotate", "authority", site, "--timeout-s", 0, check=False)
        assert refusal.returncode == 1
        assert all(name in refusal.stderr for name in expected_pids[-1])
        copy_site(site, machines)
        for step in (2, 3):
            assert f"Step {step} of 3" in run_gridse("rotate", "authority", site).stderr
            copy_site(site, machines)
        run_gridse("rotate", "verify", site)

    assert [machine.get_pids() for machine in machines] == expected_pids
    assert_servers_use_site_certificates(site)
    for address in list_addresses(site, "port", "etcd_client_port", "etcd_peer_port"):
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            fetch_server_certificate(address, site, old_credentials)


@pytest.mark.parametrize("file_name", ["machine.crt", "machine.key"])
def test_start_waits_for_a_partially_copied_file(deployment, run_gridse, file_name):
    client, (machine, *_) = deployment
    machine.stop_process()
    path = machine.directory / file_name
    path.write_bytes(path.read_bytes()[:100])
    machine.start_process()

    def has_restarted_every_node():
        assert machine.process.poll() is None
        logs = [log.read_text() for log in machine.directory.glob("logs/*.log")]
        return min(log.count("cannot load the TLS files") for log in logs) >= 2

    wait_until(has_restarted_every_node, "every node has reported the file twice")
    copy_site(client.directory, [machine])
    run_gridse("status", "--cluster", client.cluster_file, "--wait-s", TIMEOUT_S)


def test_verification_ignores_a_drained_node(deployment, run_gridse):
    client, _ = deployment
    run_gridse("drain", "--cluster", client.cluster_file, "worker-0")
    assert "Every node uses" in run_gridse("rotate", "verify", client.directory, "--timeout-s", 20).stderr


def test_token_rotates_without_a_miss(deployment, run_gridse):
    client, machines = deployment
    site = client.directory

    def is_answered_with(status, secret):
        headers = {"Authorization": f"Bearer {secret}"}
        return all(client.send_request("GET", "/v1/timings", index, headers).status_code == status for index in (0, 1))

    old_secret = client.read_cluster_file()["token"]
    old_config = (site / "cluster.toml").read_text()
    with client.expect_only_hits("--switch-every", 2):
        new_secret = run_gridse("rotate", "token", site).stdout.strip()
        copy_site(site, machines)
        wait_until(lambda: is_answered_with(200, new_secret), "the new secret is accepted")
    assert is_answered_with(200, old_secret)
    with client.expect_only_hits("--switch-every", 2):
        run_gridse("rotate", "token", site, "--revoke-old")
        copy_site(site, machines)
        wait_until(lambda: is_answered_with(401, old_secret), "the old secret is refused")
    new_config = (site / "cluster.toml").read_text()
    assert tomllib.loads(new_config)["revocation_count"] == 1
    assert new_config.replace("revocation_count = 1\n", "", 1) == old_config.replace(old_secret, new_secret)


def test_named_token_keeps_its_role_and_only_its_newest_secret(run_gridse, network_file, tmp_path):
    hosts = "a.invalid,b.invalid,c.invalid"
    run_gridse("init", "--retention=forever", "--hosts", hosts, "--network", network_file, "--output", tmp_path)
    with (tmp_path / "cluster.toml").open("a") as config:
        config.write('[[access_token]]\nname = "desk-1"\nrole = "operator"\nsecret = "first_secret_of_desk"\n')
    secrets = [run_gridse("rotate", "token", tmp_path, "--name=desk-1").stdout.strip() for _ in range(2)]
    run_gridse("rotate", "token", tmp_path, "--name=desk-1", "--revoke-old")

    tokens = tomllib.loads((tmp_path / "machines/a.invalid/cluster.toml").read_text())["access_token"]
    assert tokens == [{"name": "desk-1", "role": "operator", "secret": secrets[-1]}]
    assert "desk-2" in run_gridse("rotate", "token", tmp_path, "--name=desk-2", check=False).stderr


def test_machine_certificate_is_valid_for_at_most_825_days(deployment):
    site = deployment[0].directory
    address = list_addresses(site, "http_port")[0]
    context = ssl.create_default_context(cafile=site / "ca.crt")
    with context.wrap_socket(socket.create_connection(address, TIMEOUT_S), server_hostname=address[0]) as connection:
        start_s, end_s = (ssl.cert_time_to_seconds(connection.getpeercert()[key]) for key in ("notBefore", "notAfter"))
    assert time.time() + 730 * SECONDS_PER_DAY < end_s < start_s + 825 * SECONDS_PER_DAY
    assert "a certificate expires" not in deployment[0].send_request("GET", "/v1/status").text


def test_consensus_node_reports_the_certificate_that_its_etcd_presents(deployment, run_gridse):
    client, machines = deployment
    site = client.directory

    def read_certificate_digests():
        nodes = client.exchange_json("GET", "/v1/status")["nodes"]
        return [node.get("tls", {}).get("certificate_sha256") for node in nodes]

    for _ in range(3):
        run_gridse("rotate", "certificates", site)
        files = site.glob("machines/*/machine.crt")
        expected_digests = {hashlib.sha256(path.read_bytes()).hexdigest() for path in files}
        copy_site(site, machines)
        wait_until(lambda expected=expected_digests: set(read_certificate_digests()) == expected, "all nodes report")
        assert_servers_use_site_certificates(site)
