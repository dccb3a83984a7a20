"""A cluster with more than eight gateways, whose areas run on area nodes."""

import json

from .conftest import HOSTS
from .harness import ClusterClient


def test_area_nodes_publish_and_report_the_streams(
    run_gridse, gridse_binary, network_file, base_port, start_supervisor, tmp_path
):
    output_directory = tmp_path / "deployment"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--retention=forever")
    result = run_gridse("init", *arguments, "--area-size=100", "--gateways=9", "--output", output_directory)
    assert "9 area nodes" in result.stdout
    for directory in (output_directory / "machines").iterdir():
        start_supervisor(directory, "start", directory)
    cluster = ClusterClient(gridse_binary, output_directory)
    cluster.wait_until_ready()
    cluster.publish_snapshots(2)

    estimate = cluster.send_request("GET", "/v1/estimates/latest").json()
    assert {zone["status"] for zone in estimate["zones"]} == {"fresh"}
    assert cluster.send_request("GET", f"/v1/estimates/{estimate['snapshot_id']}/audit").json()["confirmed"]
    status = cluster.send_request("GET", "/v1/status").json()
    assert sum(node["role"] == "area" for node in status["nodes"]) == 9
    assert status["streams"]["count"] == len(json.loads(network_file.read_text())["gridse"]["streams"])
