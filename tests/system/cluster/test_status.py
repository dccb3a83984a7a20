"""`gridse status` on a real cluster."""

import json
import signal
import tomllib

from .harness import wait_until


def test_status_names_paused_nodes_without_etcd_quorum(cluster, run_gridse):
    def run_status(*arguments):
        return run_gridse("status", "--cluster", cluster.cluster_file, *arguments, check=False)

    wait_until(lambda: run_status().returncode == 0, "the cluster is healthy")
    status = json.loads(run_status("--json").stdout)
    assert {node["name"] for node in status["nodes"]} == set(cluster.get_pids())
    assert status["redundancy"]["workers_per_feeder"] == 2

    paused_names = {"worker-0", "consensus-0", "consensus-1"}
    for name in paused_names:
        cluster.signal_node(name, signal.SIGSTOP)
    process = run_status()
    assert process.returncode == 1
    assert {line.split()[0] for line in process.stdout.splitlines() if "UNREACHABLE" in line} == paused_names
    assert "no quorum of etcd" in process.stdout
    assert cluster.send_request("GET", "/v1/estimates/latest").status_code == 503


def test_status_names_a_link_between_nodes_that_the_gateway_and_the_coordinators_reach(cluster):
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    ports = {node["name"]: node["port"] for node in tomllib.loads(text)["node"]}

    def read_status():
        return cluster.send_request("GET", "/v1/status").json()

    wait_until(lambda: read_status()["healthy"], "the cluster is healthy")
    # Only the restarted worker reads the wrong port.
    path.write_text(text.replace(f"port = {ports['store-2']}", f"port = {max(ports.values()) + 10}"))
    cluster.kill_node("worker-0")
    wait_until(lambda: "worker-0 cannot connect to store-2" in read_status()["problems"], "the link is named")
    path.write_text(text)
    cluster.kill_node("worker-0")
    wait_until(lambda: read_status()["healthy"], "the cluster is healthy")
