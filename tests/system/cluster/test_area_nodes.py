"""A cluster with more than eight gateways, whose areas run on area nodes."""

import json
import signal

from .conftest import HOSTS
from .harness import ClusterClient, wait_until


def test_area_nodes_publish_and_report_also_without_both_hosts_of_an_area(
    run_gridse, gridse_binary, network_file, base_port, start_supervisor, tmp_path
):
    output_directory = tmp_path / "deployment"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--retention=forever")
    result = run_gridse("init", *arguments, "--area-size=100", "--gateways=9", "--output", output_directory)
    assert "9 area nodes" in result.stdout
    supervisors = [start_supervisor(path, "start", path) for path in (output_directory / "machines").iterdir()]
    cluster = ClusterClient(gridse_binary, output_directory)
    cluster.wait_until_ready()
    cluster.publish_snapshots(2)

    estimate = cluster.send_request("GET", "/v1/estimates/latest").json()
    assert {zone["status"] for zone in estimate["zones"]} == {"fresh"}
    assert cluster.send_request("GET", f"/v1/estimates/{estimate['snapshot_id']}/audit").json()["confirmed"]
    status = cluster.send_request("GET", "/v1/status").json()
    assert sum(node["role"] == "area" for node in status["nodes"]) == 9
    assert status["streams"]["count"] == len(json.loads(network_file.read_text())["gridse"]["streams"])

    def list_down_nodes():
        lines = cluster.send_request("GET", "/metrics").text.splitlines()
        samples = [line for line in lines if line.startswith("gridse_node_up{")]
        assert len(samples) == len(status["nodes"])
        return {line.split('node="')[1].split('"')[0] for line in samples if line.endswith(" 0")}

    wait_until(lambda: not list_down_nodes(), "every node reports")
    # They run area 0, and are the parents of area-8 and of the first gateways, workers and stores.
    paused_names = {"area-0", "area-1"}
    for supervisor in supervisors:
        for name in paused_names & supervisor.get_pids().keys():
            supervisor.signal_node(name, signal.SIGSTOP)
    wait_until(lambda: list_down_nodes() == paused_names, "only the paused nodes are down")
    assert cluster.send_request("GET", "/readyz").status_code == 200
    cluster.publish_snapshots(2, "--switch-every", "1")
