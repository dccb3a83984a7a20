"""A cluster under field conditions calibrates itself, and an operator inspects, backs up and rolls back the result."""

import contextlib
import io
import json
import shutil

import gridse
import pandas as pd
import pytest

from .harness import SMALL_PRESET, TIMEOUT_S, wait_until
from .release_fixture import SINGLE_ETCD_NODE_COUNTS, run_cluster

FIELD = ("--conditions", "field")
# The cluster's period is 100 ms. A round takes six samples, one every ten periods, so only those snapshots get frames.
REPLAY_OPTIONS = (*FIELD, "--period-ms", 1000, "--deadline-ms", 7000)


@pytest.fixture
def start_cluster(gridse_binary, tmp_path):
    with contextlib.ExitStack() as stack:

        def run_up(name, network, backup=None):
            directory = tmp_path / name
            directory.mkdir()
            shutil.copy(network, directory / "input.json")
            return stack.enter_context(
                run_cluster(gridse_binary, directory, backup, node_counts=SINGLE_ETCD_NODE_COUNTS)
            )

        yield run_up


def open_client(cluster):
    return gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S)


@pytest.fixture
def field_network(run_gridse, tmp_path):
    run_gridse("generate", *SMALL_PRESET, *FIELD, "--snapshots", 0, "--output", tmp_path / "network")
    return tmp_path / "network/input.json"


def wait_for_version(client, version):
    def read_estimate():
        estimate = client.get_latest_estimate()
        is_complete = "stale" not in set(estimate.zones["status"])
        return estimate if estimate.topology_version >= version and is_complete else None

    return wait_until(read_estimate, f"a complete estimate has topology version {version}")


def test_per_phase_calibration_is_found_exported_and_restored(start_cluster, run_gridse, tmp_path):
    run_gridse("generate", *SMALL_PRESET, *FIELD, "--three-phase", "--snapshots", 0, "--output", tmp_path / "network")
    cluster = start_cluster("cluster", tmp_path / "network/input.json")

    def run_command(*arguments):
        return run_gridse(*arguments, "--cluster", cluster.cluster_file).stdout

    with cluster.start_replay(*REPLAY_OPTIONS, "--three-phase"), open_client(cluster) as client:
        wait_until(lambda: client.get_calibration_status()["finding_count"], "the calibration has a finding")
        snapshot_id = wait_for_version(client, client.freeze_calibration().topology_version).snapshot_id
        assert set(client.get_findings()["phase"].dropna()) & {1, 2, 3}
    assert "No corrected_network.json" in run_command("calibration", "export", "--output", tmp_path / "export")

    case = tmp_path / "case"
    run_command("export", "--snapshot", snapshot_id, "--output", case)
    files = "--updates", case / "updates.json", "--calibration", case / "calibration.json"
    run_gridse("estimate", case / "input.json", *files, "--output", case / "output.json")
    (scenario,) = json.loads((case / "output.json").read_text())["data"]
    expected = {node["id"]: pytest.approx(node["u_pu"], abs=1e-6) for node in scenario["node"]}
    published = json.loads((case / "asym_output.json").read_text())["data"]["node"]
    assert {node["id"]: node["u_pu"] for node in published} == expected

    content = cluster.read_estimate(snapshot_id).content
    backup = tmp_path / "backup"
    run_command("backup", "create", backup)
    cluster.stop_process()
    cluster = start_cluster("restored", backup / "network.json", backup)
    run_command("audit", snapshot_id)
    assert cluster.read_estimate(snapshot_id).content == content


def test_calibration_is_found_exported_restored_and_rolled_back(start_cluster, field_network, run_gridse, tmp_path):
    cluster = start_cluster("cluster", field_network)

    def run_command(*arguments):
        return run_gridse(*arguments, "--cluster", cluster.cluster_file).stdout

    with cluster.start_replay(*REPLAY_OPTIONS), open_client(cluster) as client:
        wait_until(lambda: client.get_calibration_status()["round_snapshot_id"], "a round has finished")
        cluster.kill_node("worker-0")
        wait_until(lambda: client.get_calibration_status()["finding_count"], "the calibration has a finding")
        version = client.freeze_calibration().topology_version
        estimate = wait_for_version(client, version)
        flows = client.get_outcome(estimate.snapshot_id, "flows").tables["branches"]
        findings = client.get_findings()
        calibration = client.get_calibration(version)
        assert client.get_network() == client.get_network(1) != client.get_corrected_network()
    assert len(findings) > 0
    assert findings["effect_pu"].is_monotonic_decreasing
    pd.testing.assert_frame_equal(pd.read_csv(io.StringIO(run_command("calibration", "findings"))), findings)
    assert "State: frozen" in run_command("calibration", "status")
    assert "gridse_calibration_frozen 1" in cluster.send_request("GET", "/metrics").text
    run_command("calibration", "export", "--output", tmp_path / "export")
    run_gridse("validate", tmp_path / "export/corrected_network.json")

    case = tmp_path / "case"
    run_command("export", "--snapshot", estimate.snapshot_id, "--output", case)
    files = "--updates", case / "updates.json", "--calibration", case / "calibration.json"
    run_gridse("estimate", case / "input.json", *files, "--output", case / "output.json")
    (scenario,) = json.loads((case / "output.json").read_text())["data"]
    expected = estimate.buses["u_pu"].dropna().to_dict()
    assert {node["id"]: node["u_pu"] for node in scenario["node"] if node["id"] in expected} == pytest.approx(
        expected, abs=1e-6
    )
    powers = {transformer["id"]: transformer["p_from"] for transformer in scenario["transformer"]}
    assert flows["p_from"][list(powers)].to_dict() == pytest.approx(powers, rel=1e-4)

    backup = tmp_path / "backup"
    run_command("backup", "create", backup)
    cluster.stop_process()
    cluster = start_cluster("restored", backup / "network.json", backup)
    run_command("audit", estimate.snapshot_id)
    with cluster.start_replay(*REPLAY_OPTIONS), open_client(cluster) as client:
        assert client.get_calibration(version) == calibration
        assert client.get_calibration_status()["frozen"]
        assert client.get_calibration_status()["round_snapshot_id"]
        rollback = json.loads(run_command("calibration", "rollback", "--json"))
        assert rollback["restored_topology_version"] < version
        estimate = wait_for_version(client, client.roll_back_calibration(1).topology_version)
        assert client.get_findings().empty
        run_command("audit", estimate.snapshot_id)
        run_command("calibration", "resume")
        assert not client.get_calibration_status()["frozen"]
