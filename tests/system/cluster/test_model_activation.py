"""Replaces the network model of a running cluster."""

import json

import gridse
import pytest

from .model_revision import ADDED_BUS_ID, write_revision


@pytest.fixture
def revision_file(network_file, tmp_path):
    write_revision(network_file, tmp_path / "revision.json")
    return tmp_path / "revision.json"


def wait_for_bus_ids(cluster, activation_output):
    """Return the buses of the first estimate under the activated model."""
    snapshot_id = json.loads(activation_output)["effective_snapshot_id"]
    return cluster.read_estimate(f"{snapshot_id}?wait_ms=30000").json()["buses"]["id"]


def test_activation_and_rollback_under_switching_cost_no_snapshot(cluster, run_gridse, revision_file):
    def run_model_command(*arguments):
        return run_gridse("model", *arguments, "--cluster", cluster.cluster_file).stdout

    with cluster.expect_only_hits("--switch-every", 1):
        estimates = [cluster.read_estimate("latest")]
        difference = run_model_command("activate", revision_file, "--dry-run")
        assert f"added   node {ADDED_BUS_ID}: " in difference
        assert "sym_voltage_sensor: 0 added, 1 removed" in difference
        assert ADDED_BUS_ID in wait_for_bus_ids(cluster, run_model_command("activate", revision_file, "--json"))
        estimates.append(cluster.read_estimate("latest"))
        assert ADDED_BUS_ID not in wait_for_bus_ids(cluster, run_model_command("rollback", "--json"))

    assert len(run_model_command("list").splitlines()) == 4
    for estimate in estimates:
        snapshot_id = estimate.json()["snapshot_id"]
        assert cluster.read_estimate(snapshot_id, gateway_index=1).content == estimate.content
        run_gridse("audit", "--cluster", cluster.cluster_file, snapshot_id)


def test_restarted_cluster_uses_the_activated_model(cluster, revision_file):
    cluster.publish_snapshots(1)
    estimate = cluster.read_estimate("latest")
    with gridse.Client.from_cluster_file(cluster.cluster_file) as client:
        with pytest.raises(gridse.GridseError, match="no earlier model"):
            client.roll_back_model()
        difference = client.compare_model(json.loads(revision_file.read_text()))
        assert client.activate_model(revision_file).difference == difference

        cluster.kill_all_processes()
        cluster.start_process()
        cluster.wait_until_ready()
        cluster.publish_snapshots(3, "--switch-every", 1)
        assert ADDED_BUS_ID in client.get_latest_estimate().buses.index
        assert cluster.read_estimate(estimate.json()["snapshot_id"]).content == estimate.content
        assert client.roll_back_model().model_sha256 == client.list_models()[-1].model_sha256


def test_invalid_model_is_refused(cluster, run_gridse, revision_file):
    document = json.loads(revision_file.read_text())
    document["data"]["node"].pop()
    revision_file.write_text(json.dumps(document))
    result = run_gridse("model", "activate", revision_file, "--cluster", cluster.cluster_file, check=False)
    assert result.returncode != 0
    assert str(ADDED_BUS_ID) in result.stderr
    assert cluster.send_request("GET", "/v1/status").json()["topology_version"] == 1
