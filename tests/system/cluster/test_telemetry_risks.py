"""The status says when telemetry is not read, or would not be after one failure."""

import shutil

from .conftest import HOSTS
from .harness import SMALL_PRESET, ClusterClient, wait_until


def generate_case(run_gridse, base_port, directory):
    options = ("--snapshots", 0, "--telemetry", "--telemetry-port", base_port + 30)
    run_gridse("generate", *SMALL_PRESET, *options, "--output", directory)
    return directory / "input.json", directory / "telemetry.toml"


def test_restore_without_telemetry_is_a_problem(start_cluster, run_gridse, base_port, tmp_path):
    network_file, telemetry_file = generate_case(run_gridse, base_port, tmp_path / "case")
    cluster = start_cluster("--workers", 2, "--telemetry", telemetry_file, network=network_file)
    run_gridse("points", "activate", telemetry_file, "--cluster", cluster.cluster_file)
    run_gridse("backup", "create", tmp_path / "backup", "--cluster", cluster.cluster_file)
    cluster.stop_process()

    restored = start_cluster("--workers", 2, "--await-restore", network=network_file, name="restored")
    run_gridse("backup", "restore", tmp_path / "backup", "--cluster", restored.cluster_file)

    wait_until(
        lambda: "no gateway reads their sources" in str(restored.exchange_json("GET", "/v1/status")["problems"]),
        "the status names the telemetry",
    )


def test_domain_of_all_telemetry_gateways_is_a_risk(run_gridse, gridse_binary, base_port, start_supervisor, tmp_path):
    network_file, telemetry_file = generate_case(run_gridse, base_port, tmp_path / "case")
    telemetry_file.write_text('gateways = ["gateway-0"]\n' + telemetry_file.read_text())
    site = tmp_path / "site"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port)
    run_gridse("init", "--retention=1d", *arguments, "--telemetry", telemetry_file, "--output", site)
    for host in HOSTS:
        directory = shutil.copytree(site / "machines" / host, tmp_path / host)
        start_supervisor(directory, "start", directory)
    client = ClusterClient(gridse_binary, site)
    client.wait_until_ready()
    (host,) = (node["host"] for node in client.read_cluster_file()["nodes"] if node["name"] == "gateway-0")

    expected = [{"machine": host, "stops_publication": True, "loses_data": False, "needs_operator": False}]
    wait_until(
        lambda: client.exchange_json("GET", "/v1/status")["redundancy"]["risks"] == expected, "only that is a risk"
    )
