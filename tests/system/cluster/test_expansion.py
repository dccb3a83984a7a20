"""`gridse add`, `drain`, `rotate` and `up` after failed calls and removed nodes."""

import shutil

import pytest

from .commands import run_until_available

NEW_HOST = "127.0.0.5"


@pytest.fixture
def add_host(deployment, run_gridse, base_port):
    def run_add(host, *roles, check=True):
        options = ("--hosts", host, *roles, "--base-port", base_port)
        return run_until_available(run_gridse, "add", deployment[0].directory, *options, check=check)

    return run_add


def remove_nodes(client, *names):
    for name in names:
        client.exchange_json("DELETE", f"/v1/nodes/{name}")


def list_names(client, state):
    return {node["name"] for node in client.exchange_json("GET", "/v1/nodes")["nodes"] if node["state"] == state}


def test_add_does_not_reuse_the_name_of_a_removed_node(deployment, add_host):
    add_host(NEW_HOST, "--store", "--worker")
    remove_nodes(deployment[0], "store-3", "worker-3")
    add_host(NEW_HOST, "--worker")
    assert "store-4" in add_host("127.0.0.6", "--store").stdout


def test_add_can_be_repeated_after_a_failure(deployment, add_host, tmp_path):
    client, _ = deployment
    site = client.directory
    (site / "ca.key").rename(tmp_path / "ca.key")
    assert "ca.key" in add_host(NEW_HOST, "--store", "--worker", check=False).stderr
    (tmp_path / "ca.key").rename(site / "ca.key")
    obstacle = site / "machines" / NEW_HOST / "machine.crt"
    obstacle.mkdir(parents=True)
    assert "machine.crt" in add_host(NEW_HOST, "--store", "--worker", check=False).stderr
    obstacle.rmdir()
    for _ in range(2):
        add_host(NEW_HOST, "--store", "--worker")
    assert list_names(client, "joining") == {"store-3", "worker-3"}
    expected_names = {"cluster.toml", "machine_name", "ca.crt", "machine.crt", "machine.key"}
    assert {path.name for path in obstacle.parent.iterdir()} == expected_names
    assert "already runs store-3" in add_host(NEW_HOST, "--worker", check=False).stderr


def test_refused_drain_changes_nothing(deployment, run_gridse):
    client, _ = deployment
    refusal = run_until_available(
        run_gridse, "drain", "--cluster", client.cluster_file, "worker-2", "store-1", check=False
    )
    assert "without store-1" in refusal.stderr
    assert "draining" not in refusal.stderr
    assert "worker-2" in list_names(client, "active")


def test_rotations_omit_removed_machines(deployment, add_host, run_gridse):
    client, _ = deployment
    machines_directory = client.directory / "machines"
    expected_paths = {*machines_directory.iterdir(), machines_directory / "127.0.0.7"}
    add_host("127.0.0.5,127.0.0.6,127.0.0.7", "--worker")
    remove_nodes(client, "worker-3", "worker-4")
    shutil.rmtree(machines_directory / "127.0.0.6")
    for command in ("certificates", "token"):
        run_until_available(run_gridse, "rotate", command, client.directory)
        assert set(machines_directory.iterdir()) == expected_paths


def test_up_with_fewer_workers_starts_no_removed_one(start_cluster, run_gridse):
    cluster = start_cluster()
    run_until_available(run_gridse, "drain", "--cluster", cluster.cluster_file, "worker-0", "worker-1")
    cluster.stop_process()
    resumed = start_cluster("--workers", 2)
    with resumed.start_replay():
        resumed.wait_for_first_estimate()
    assert len({name for name in list_names(resumed, "active") if name.startswith("worker")}) == 2


def test_add_refuses_a_directory_of_up(cluster, run_gridse):
    expected = (cluster.directory / "cluster.toml").read_text()
    result = run_gridse("add", cluster.directory, "--hosts", NEW_HOST, "--store", check=False)
    assert "is not the output directory of `gridse init`" in result.stderr
    assert (cluster.directory / "cluster.toml").read_text() == expected
    assert "store-3" not in cluster.send_request("GET", "/v1/status").text
