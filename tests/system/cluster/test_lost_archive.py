"""A cluster that was restored without the first archive of its topology log."""

import json
import shutil

import pytest

from . import harness
from .harness import wait_until
from .release_fixture import CHANGE_COUNT
from .telemetry_site import PERIOD_MS
from .test_backup_faults import PERMANENT_SEGMENT, back_up_and_replace, corrupt_content, read_segment

PERIOD_OPTION = "--period-ms=250"  # Coordinators check every 64 periods whether there is something to archive.


def post_change(cluster, request_id, update):
    change = {"request_id": request_id, "update": update}
    return cluster.exchange_json("POST", "/v1/topology/changes", json=change)["topology_version"]


def activate_with_loss(cluster, network_json):
    return cluster.exchange_json("POST", "/v1/models?request_id=accepted&accept_loss=true", data=network_json)


def back_up_first_archive(cluster, run_gridse, backup, update):
    """Repeat `update` until the topology log has an archive, and return its content."""
    for index in range(CHANGE_COUNT):
        post_change(cluster, str(index), update)

    def copy_archives():
        run_gridse("backup", "create", backup, "--cluster", cluster.cluster_file)
        return [blob for blob in read_segment(backup / PERMANENT_SEGMENT).values() if b"TopologyRecord" in blob]

    return wait_until(copy_archives, "the backup has an archive of the topology log")[0]


@pytest.fixture
def restore_without_archive(start_cluster, run_gridse, tmp_path):
    """A function that repeats `update` until there is an archive, and returns the restored cluster."""

    def run_restore(original, update, *options, has_checkpoints=True):
        backup = tmp_path / "backup"
        archive = back_up_first_archive(original, run_gridse, backup, update)
        restored = back_up_and_replace(original, start_cluster, run_gridse, backup, *options)
        incomplete = shutil.copytree(backup, tmp_path / "incomplete")
        corrupt_content(incomplete / PERMANENT_SEGMENT, archive)
        for blob in () if has_checkpoints else read_segment(backup / PERMANENT_SEGMENT).values():
            if any(f'{{"{component}":'.encode() in blob[:32] for component in update):
                corrupt_content(incomplete / PERMANENT_SEGMENT, blob)
        command = ("backup", "restore", incomplete, "--allow-missing", "--cluster", restored.cluster_file)
        assert "Everything else is restored" in run_gridse(*command, check=False).stderr
        if has_checkpoints:
            restored.wait_until_ready()
        return restored

    return run_restore


def list_loads(cluster):
    document = cluster.exchange_json("GET", "/v1/topology/latest/network")
    names = document["attributes"].get("sym_load")
    return [dict(zip(names, load, strict=True)) if names else load for load in document["data"]["sym_load"]]


@pytest.fixture
def lost_change(start_cluster, restore_without_archive):
    """A restored cluster, and the update and the version of the lost request "lost", which disconnects a load."""
    original = start_cluster("--workers", 2, PERIOD_OPTION)
    first_load, second_load, *_ = list_loads(original)
    update = {"sym_load": [{"id": first_load["id"], "status": 0}]}
    version = post_change(original, "lost", update)
    other_update = {"sym_load": [{"id": second_load["id"], "status": 1}]}
    return restore_without_archive(original, other_update, PERIOD_OPTION), update, version


def test_replay_starts_from_the_current_states(lost_change):
    cluster, _, _ = lost_change
    assert list_loads(cluster)[0]["status"] == 0
    with cluster.start_replay():
        cluster.wait_for_next_estimate()
        wait_until(lambda: list_loads(cluster)[0]["status"] == 1, "the replayer reverts the lost change")
    wait_until(lambda: cluster.send_request("GET", "/v1/topology/changes").status_code == 410, "the loss is named")


def test_intact_copy_restores_the_request_ids(lost_change, run_gridse, tmp_path):
    cluster, update, version = lost_change
    post_change(cluster, "new", update)
    run_gridse("backup", "restore", tmp_path / "backup", "--cluster", cluster.cluster_file)
    assert post_change(cluster, "lost", update) == version


@pytest.mark.parametrize("is_activated", [False, True])
def test_current_model_and_its_bus_history_are_readable(
    start_cluster, restore_without_archive, run_gridse, network_file, is_activated
):
    original = start_cluster("--workers", 2, PERIOD_OPTION)
    if is_activated:
        original.exchange_json("POST", "/v1/models?request_id=model", data=network_file.read_bytes())
    expected = original.exchange_json("GET", "/v1/models")["models"][0]
    load = list_loads(original)[0]
    cluster = restore_without_archive(original, {"sym_load": [{"id": load["id"], "status": 1}]}, PERIOD_OPTION)
    (model,) = cluster.exchange_json("GET", "/v1/models")["models"]
    assert not model.pop("update", None)
    known_keys = ("topology_version", "model_version", "model_sha256")
    assert model == {key: expected[key] for key in known_keys} | {"effective_snapshot_id": 0}
    with cluster.start_replay():
        cluster.wait_for_next_estimate()
    assert any(cluster.exchange_json("GET", f"/v1/buses/{load['node']}/history")["history"]["u_pu"])
    if is_activated:
        result = run_gridse("model", "rollback", "--cluster", cluster.cluster_file, check=False)
        assert result.returncode == 2
        assert "the previous model is unknown" in result.stderr
        assert cluster.exchange_json("GET", "/v1/topology/latest")["model_version"] == model["model_version"]


@pytest.mark.parametrize(("is_activated", "has_checkpoints"), [(False, True), (True, True), (False, False)])
def test_switch_telemetry_continues_from_the_current_states(
    telemetry_site, broker, restore_without_archive, monkeypatch, is_activated, has_checkpoints
):
    site = telemetry_site
    monkeypatch.setattr(harness, "TIMEOUT_S", harness.TIMEOUT_S + 64 * PERIOD_MS // 1000)  # See PERIOD_OPTION.

    def wait_for_status(state, expected_status):
        def has_status():
            broker.publish_json("bay", {"s": state})
            update = site.cluster.exchange_json("GET", "/v1/topology/latest").get("update")
            return update == {"line": [{"id": site.breaker, "from_status": expected_status}]}

        wait_until(has_status, f"the breaker is {state}")

    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"])
    wait_for_status("open", 0)
    if is_activated:
        site.activate_model(site.dataset)
    update = {"line": [{"id": site.lines[0], "to_status": 1}]}
    options = ("--telemetry", site.directory / "telemetry.toml", "--period-ms", PERIOD_MS)
    site.cluster = restore_without_archive(site.cluster, update, *options, has_checkpoints=has_checkpoints)
    if not has_checkpoints:
        assert "difference" not in activate_with_loss(site.cluster, json.dumps(site.dataset))
        wait_for_status("open", 0)
    wait_for_status("closed", 1)


@pytest.fixture
def cluster_without_states(start_cluster, restore_without_archive):
    original = start_cluster("--workers", 2, PERIOD_OPTION)
    update = {"sym_load": [{"id": list_loads(original)[0]["id"], "status": 0}]}
    return restore_without_archive(original, update, PERIOD_OPTION, has_checkpoints=False)


def test_status_names_lost_changes_that_no_checkpoint_covers(cluster_without_states):
    cluster = cluster_without_states
    wait_until(lambda: "the switch states are unknown" in cluster.send_request("GET", "/v1/status").text, "it is named")


def test_activation_without_confirmation_is_refused(cluster_without_states, network_file):
    cluster = cluster_without_states
    wait_until(lambda: "--accept-loss" in cluster.send_request("GET", "/v1/status").text, "the remedy is named")
    response = cluster.send_until_available("POST", "/v1/models?request_id=model", data=network_file.read_bytes())
    assert response.status_code == 409
    assert "--accept-loss" in response.text
    assert len(cluster.exchange_json("GET", "/v1/models")["models"]) == 1


@pytest.mark.parametrize("is_file_edited", [False, True])
def test_activation_replaces_lost_changes_that_no_checkpoint_covers(
    cluster_without_states, start_cluster, run_gridse, network_file, tmp_path, is_file_edited
):
    cluster = cluster_without_states
    document = json.loads(network_file.read_text())
    if is_file_edited:
        names, loads = document["attributes"].get("sym_load"), document["data"]["sym_load"]
        loads[1][names.index("status") if names else "status"] = 0
    path = tmp_path / "current.json"
    path.write_text(json.dumps(document) if is_file_edited else network_file.read_text())
    result = run_gridse("model", "activate", path, "--accept-loss", "--cluster", cluster.cluster_file)
    assert "The difference is unknown" in result.stdout
    version = cluster.exchange_json("GET", "/v1/models")["models"][0]["topology_version"]
    cluster.wait_until_ready()
    assert [load["status"] for load in list_loads(cluster)[:2]] == [1, int(not is_file_edited)]
    cluster.stop_process()
    cluster = start_cluster(name=cluster.directory.name)
    with cluster.start_replay():
        cluster.wait_for_next_estimate()
        assert cluster.exchange_json("GET", "/v1/estimates/latest")["topology_version"] >= version
        wait_until(lambda: cluster.exchange_json("GET", "/v1/status")["healthy"], "the cluster is healthy")


def test_accepted_loss_keeps_states_that_are_known(lost_change, network_file):
    cluster, _, _ = lost_change
    assert activate_with_loss(cluster, network_file.read_bytes())["difference"]["retained_states"]["sym_load"]
    assert list_loads(cluster)[0]["status"] == 0
