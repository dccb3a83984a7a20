"""Clients of a cluster that has two areas and three gateways."""

import io

import gridse
import pandas as pd
import pytest

from .conftest import HOSTS
from .harness import TIMEOUT_S, ClusterClient


@pytest.fixture
def cluster(run_gridse, gridse_binary, network_file, base_port, start_supervisor, tmp_path):
    output_directory = tmp_path / "deployment"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--retention=forever")
    run_gridse("init", *arguments, "--area-size=100", "--gateways=3", "--output", output_directory)
    for directory in (output_directory / "machines").iterdir():
        start_supervisor(directory, "start", directory)
    cluster = ClusterClient(gridse_binary, output_directory)
    cluster.wait_until_ready()
    cluster.publish_snapshots(1)
    return cluster


def test_area_reads_partition_the_estimate(cluster, run_gridse):
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        estimate = client.get_latest_estimate()
        area_buses = [client.get_latest_estimate(area=area["id"]).buses for area in client.get_areas()]
    assert len(area_buses) == 2
    assert pd.concat(area_buses).sort_index().to_csv() == estimate.buses.sort_index().to_csv()

    for area_id, buses in enumerate(area_buses):
        time_range = ("--from", estimate.snapshot_id, "--to", estimate.snapshot_id)
        result = run_gridse("export", "--cluster", cluster.cluster_file, *time_range, "--area", area_id, "--output=-")
        assert set(pd.read_csv(io.StringIO(result.stdout))["id"]) == set(buses.index)
        path = f"/v1/estimates/{estimate.snapshot_id}?area={area_id}"
        responses = [cluster.send_request("GET", path, gateway_index) for gateway_index in range(len(HOSTS))]
        assert all(response.ok and response.content == responses[0].content for response in responses)
