"""Rolling restarts, and the peers and data of other releases."""

import os
import re
import signal
import socket
import struct
import subprocess
import tomllib

import pytest

from .harness import TIMEOUT_S, find_live_processes, wait_until


def test_rolling_restart_costs_no_snapshot(deployment, run_gridse):
    client, machines = deployment

    def wait_for_redundancy():
        return run_gridse("status", "--cluster", client.cluster_file, "--wait-s", TIMEOUT_S).stdout

    with client.expect_only_hits("--switch-every", 1):
        for machine in 2 * machines:
            wait_for_redundancy()
            assert machine.stop_process() == 0
            machine.start_process()
        assert f"release {run_gridse('--version').stdout.strip()}" in wait_for_redundancy()


def test_wait_fails_while_a_reachable_node_has_no_voting_etcd_member(cluster, run_gridse):
    def run_status(wait_s):
        return run_gridse("status", "--cluster", cluster.cluster_file, "--wait-s", wait_s, check=False)

    assert run_status(TIMEOUT_S).returncode == 0
    node_pid = cluster.get_pids()["consensus-0"]
    (etcd_pid,) = set(find_live_processes([node_pid])) - {node_pid}
    os.kill(etcd_pid, signal.SIGSTOP)
    wait_until(lambda: "consensus-0 is not ready" in run_status(1).stdout, "the wait fails and names the member")
    cluster.kill_node("consensus-0")
    assert run_status(TIMEOUT_S).returncode == 0


def test_node_refuses_a_peer_with_another_protocol_version(cluster):
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
    (node,) = (node for node in nodes if node["name"] == "worker-0")
    hello = b"\x08\x63\x1a\x09gateway-0"  # protocol_version 99 and node_name, in Protobuf
    with socket.create_connection(("127.0.0.1", node["port"]), TIMEOUT_S) as connection:
        connection.sendall(struct.pack(">I", len(hello)) + hello)
        with connection.makefile("rb") as file:
            reply = file.read()
    assert len(reply) == 4 + int.from_bytes(reply[:4]), "expected only the node's own Hello"
    expected_line = r"the peer \"gateway-0\" has the incompatible protocol_version 99"
    wait_until(lambda: expected_line in (cluster.directory / "logs/worker-0.log").read_text(), "the refusal is logged")
    cluster.publish_snapshots(1)


@pytest.mark.parametrize(
    ("node_name", "directory_name"), [("store-2", "blobs-v1"), ("consensus-2", "etcd"), ("consensus-2", "etcd-v99")]
)
def test_data_of_another_format_is_refused_and_left_unchanged(cluster, run_gridse, node_name, directory_name):
    def list_modification_times():
        return {path: path.stat().st_mtime_ns for path in cluster.directory.rglob("*")}

    cluster.stop_process()
    cluster.wait_for_node_exits()
    (current_path,) = (cluster.directory / "data" / node_name).glob("*-v*")
    path = current_path.rename(current_path.with_name(directory_name))
    (cluster.directory / "machine_name").write_text(node_name)
    expected_times = list_modification_times()
    for arguments in (
        ("up", "--data-dir", cluster.directory, "--retention", "1d"),
        ("start", cluster.directory),
        ("node", "--config", cluster.directory / "cluster.toml", "--name", node_name),
    ):
        process = run_gridse(*arguments, check=False)
        assert process.returncode == 2
        assert f"{path} has an unsupported format version" in process.stderr
    assert list_modification_times() == expected_times


def test_changed_consensus_node_count_is_refused(cluster, run_gridse, gridse_binary):
    run_gridse("status", "--cluster", cluster.cluster_file, "--wait-s", TIMEOUT_S)
    cluster.stop_process()
    cluster.wait_for_node_exits()
    config_file = cluster.directory / "cluster.toml"
    tables = re.split(r"(?m)^(?=\[)", config_file.read_text())
    config_file.write_text("".join(table for table in tables if not re.search("consensus-[12]", table)))
    command = [gridse_binary, "node", "--config", config_file, "--name", "consensus-0"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert process.returncode == 2
    assert re.search("has 1 consensus nodes, but .* belongs to a cluster with 3", process.stderr)
