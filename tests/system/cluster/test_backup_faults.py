"""Backups of a cluster that has lost a blob, and restores that are repeated or use the hosts of the lost cluster."""

import contextlib
import hashlib
import json
import re
import shutil
import signal
import sqlite3
import subprocess
import tarfile

import pytest

from .conftest import HOSTS
from .harness import ClusterClient, wait_until
from .release_fixture import CHANGE_COUNT, FIXTURE_DIRECTORY, run_cluster

PERMANENT_SEGMENT = "store/blobs-v3/0.blobs"


def publish_estimates(cluster, count):
    estimates = {}
    with cluster.start_replay():
        for _ in range(count):
            cluster.wait_for_next_estimate()
            response = cluster.read_estimate("latest")
            estimates[response.json()["snapshot_id"]] = response.content
    return estimates


def corrupt_blobs(cluster, snapshot_id):
    """Overwrite the first content byte of the snapshot's blobs in every store."""
    groups = [snapshot_id >> shift & 0x7F for shift in range(0, snapshot_id.bit_length(), 7)]
    reference_end = b"\x18" + bytes(group | 0x80 for group in groups[:-1]) + bytes(groups[-1:])
    for path in cluster.directory.glob("data/store-*/blobs-v3/[1-9]*.blobs"):
        pattern = b"(?s)(?<=" + re.escape(reference_end) + b")."
        path.write_bytes(re.sub(pattern, b"?", path.read_bytes()))


def read_segment(path):
    """Return the content of each blob by its digest."""
    log = path.read_bytes()
    with contextlib.closing(sqlite3.connect(f"{path}-index")) as index:
        rows = index.execute("SELECT digest, content_offset, content_size FROM blobs").fetchall()
    return {digest: log[offset : offset + size] for digest, offset, size in rows}


def corrupt_content(path, content):
    path.write_bytes(path.read_bytes().replace(content, bytes(len(content))))


def find_path_to_plan(backup):
    """Return the contents of the blobs from the first LayoutIndex down to one feeder's Plan."""
    blobs = read_segment(backup / PERMANENT_SEGMENT)
    network_digest = hashlib.sha256((backup / "network.json").read_bytes()).digest()
    (model,) = (content for content in blobs.values() if network_digest in content)
    model_digests = {digest for digest in blobs if digest in model}
    # Only a LayoutIndex shares a reference with the Model: that of the Directory.
    (index,) = (content for content in blobs.values() if content != model and any(d in content for d in model_digests))
    path = [index]
    while child_digests := [digest for digest in blobs.keys() - model_digests if digest in path[-1]]:
        path.append(blobs[min(child_digests)])
    return path


def back_up_and_replace(cluster, start_cluster, run_gridse, backup, *options):
    """Stop `cluster` after its backup, and return one that awaits a restore."""
    run_gridse("backup", "create", backup, "--cluster", cluster.cluster_file)
    cluster.stop_process()
    return start_cluster("--await-restore", "--workers", 2, *options, network=backup / "network.json", name="restored")


def test_lost_blob_does_not_prevent_the_backup_and_restore_of_the_rest(start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"
    original = start_cluster("--workers", 2)
    estimates = publish_estimates(original, 3)
    lost_id = sorted(estimates)[1]
    del estimates[lost_id]
    original.stop_process()
    corrupt_blobs(original, lost_id)
    original.start_process()
    original.wait_until_ready()
    creation = run_gridse("backup", "create", backup, "--cluster", original.cluster_file, check=False)
    assert creation.returncode == 1
    assert f"snapshots {lost_id} to {lost_id}). The backup has everything else" in creation.stderr
    original.stop_process()

    restored = start_cluster("--await-restore", "--workers", 2, network=backup / "network.json", name="restored")
    command = ("backup", "restore", backup, "--cluster", restored.cluster_file)
    assert "--allow-missing" in run_gridse(*command, check=False).stderr
    assert str(lost_id) in run_gridse(*command, "--allow-missing").stderr
    restored.wait_until_ready()
    assert {snapshot_id: restored.read_estimate(snapshot_id).content for snapshot_id in estimates} == estimates
    publish_estimates(restored, 1)


@pytest.mark.parametrize("outage_s", [20.6, 30])  # A gateway waits 20 s for a blob, and then 1 s for a probe.
def test_outage_of_all_stores_keeps_the_previous_checkpoint(start_cluster, run_gridse, tmp_path, outage_s):
    backup = tmp_path / "backup"
    cluster = start_cluster("--workers", 2)
    command = ("backup", "create", backup, "--cluster", cluster.cluster_file)
    run_gridse(*command)
    expected = (backup / "checkpoint").read_bytes()
    publish_estimates(cluster, 1)
    for index in range(3):
        cluster.signal_node(f"store-{index}", signal.SIGSTOP)
    with subprocess.Popen([cluster.binary, *command]) as process:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(timeout=outage_s)
        content = (backup / "checkpoint").read_bytes()
        for index in range(3):
            cluster.signal_node(f"store-{index}", signal.SIGCONT)
    assert content == expected
    assert process.returncode == 0
    run_gridse("backup", "verify", backup)


def test_index_with_a_corrupt_write_version_is_rebuilt(start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"
    cluster = start_cluster("--workers", 2)
    command = ("backup", "create", backup, "--verify", "--cluster", cluster.cluster_file)
    run_gridse(*command)
    with (backup / f"{PERMANENT_SEGMENT}-index").open("r+b") as file:
        file.seek(18)
        file.write(b"\x03")
    cluster.exchange_json("POST", "/v1/models?request_id=model", data=(backup / "network.json").read_bytes())
    result = run_gridse(*command, check=False)
    assert result.returncode == 0, result.stderr
    run_gridse("backup", "verify", backup)


def test_restore_can_be_repeated_after_it_has_succeeded(start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"
    original = start_cluster("--workers", 2)
    publish_estimates(original, 1)
    restored = back_up_and_replace(original, start_cluster, run_gridse, backup)
    for _ in range(2):
        run_gridse("backup", "restore", backup, "--cluster", restored.cluster_file)
        restored.wait_until_ready()


def test_restore_of_an_intact_copy_adds_the_missing_blobs(start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"
    original = start_cluster("--workers", 2)
    estimates = publish_estimates(original, 2)
    restored = back_up_and_replace(original, start_cluster, run_gridse, backup)
    incomplete = shutil.copytree(backup, tmp_path / "incomplete", ignore=shutil.ignore_patterns("[1-9]*.blobs*"))
    command = ("backup", "restore", "--cluster", restored.cluster_file)
    assert "missing or corrupt" in run_gridse(*command, incomplete, "--allow-missing").stderr
    restored.wait_until_ready()
    assert "missing or corrupt" in run_gridse(*command, incomplete, check=False).stderr
    run_gridse(*command, backup)
    assert {snapshot_id: restored.read_estimate(snapshot_id).content for snapshot_id in estimates} == estimates


@pytest.mark.parametrize("depth", [0, -1], ids=["layout_index", "plan"])
def test_activation_of_the_current_model_replaces_a_lost_blob(depth, start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"
    original = start_cluster("--workers", 2)
    restored = back_up_and_replace(original, start_cluster, run_gridse, backup)
    corrupt_content(backup / PERMANENT_SEGMENT, find_path_to_plan(backup)[depth])
    access = ("--cluster", restored.cluster_file)
    restore = run_gridse("backup", "restore", backup, "--allow-missing", *access, check=False)
    run_gridse("model", "activate", backup / "network.json", *access)
    restored.wait_until_ready()
    publish_estimates(restored, 1)
    assert restore.returncode == 1
    assert "gridse model activate" in restore.stderr


def test_changes_are_accepted_without_a_recent_archive_of_the_log(start_cluster, run_gridse, network_file, tmp_path):
    backup = tmp_path / "backup"
    load_id = json.loads(network_file.read_text())["data"]["sym_load"][0][0]
    update = {"sym_load": [{"id": load_id, "status": 0}]}
    period_option = "--period-ms=250"  # Coordinators check every 64 periods whether there is something to archive.
    original = start_cluster("--workers", 2, period_option)
    for index in range(CHANGE_COUNT):
        original.exchange_json("POST", "/v1/topology/changes", json={"request_id": str(index), "update": update})

    def copy_archives():
        run_gridse("backup", "create", backup, "--cluster", original.cluster_file)
        return [blob for blob in read_segment(backup / PERMANENT_SEGMENT).values() if b"TopologyRecord" in blob]

    archive, *_ = wait_until(copy_archives, "the backup has an archive of the topology log")
    restored = back_up_and_replace(original, start_cluster, run_gridse, backup, period_option)
    corrupt_content(backup / PERMANENT_SEGMENT, archive)
    command = ("backup", "restore", backup, "--allow-missing", "--cluster", restored.cluster_file)
    assert "to accept topology changes" in run_gridse(*command, check=False).stderr
    restored.wait_until_ready()

    def send_change(request_id):
        change = {"request_id": request_id, "update": update}
        return restored.exchange_json("POST", "/v1/topology/changes", json=change)["topology_version"]

    new_version = send_change("new")
    assert send_change(str(CHANGE_COUNT - 1)) < new_version == send_change("new")


def test_status_reports_an_unreadable_archive_that_blocks_changes(gridse_binary, run_gridse, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    segment = tmp_path / "data/store-0/blobs-v3/0.blobs"
    for content in read_segment(segment).values():
        if b"TopologyRecord" in content:
            corrupt_content(segment, content)
    with run_cluster(gridse_binary, tmp_path, awaits_readiness=False) as cluster:
        command = ("status", "--cluster", cluster.cluster_file)
        wait_until(lambda: "accepts no change" in run_gridse(*command, check=False).stdout, "the status says so")


def test_data_of_another_cluster_is_refused_or_moved_aside_for_a_restore(
    deployment, run_gridse, network_file, base_port, tmp_path
):
    client, machines = deployment
    estimates = publish_estimates(client, 1)
    backup = tmp_path / "backup"
    run_gridse("backup", "create", backup, "--cluster", client.cluster_file)
    for machine in machines:
        machine.stop_process()
    survivor = machines[0]

    def install_cluster(site, *options):
        options += ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--tls")
        run_gridse("init", "--retention=forever", *options, "--output", site)
        for machine in machines:
            shutil.copytree(site / "machines" / machine.directory.name, machine.directory, dirs_exist_ok=True)
        return ClusterClient(client.binary, site)

    for machine in machines[1:]:
        shutil.rmtree(machine.directory)
    install_cluster(tmp_path / "unrelated")
    survivor.start_process()
    logs = [survivor.directory / f"logs/{role}-0.log" for role in ("store", "consensus")]
    wait_until(lambda: any("holds the data of cluster" in log.read_text() for log in logs), "a node has refused")
    survivor.kill_all_processes()

    for machine in machines:
        shutil.rmtree(machine.directory / "network.model")
    restored = install_cluster(tmp_path / "restored", "--await-restore")
    for machine in machines:
        machine.start_process()
    command = ("backup", "restore", backup, "--cluster", restored.cluster_file)
    wait_until(lambda: run_gridse(*command, check=False).returncode == 0, "the backup is restored")
    restored.wait_until_ready()
    assert {snapshot_id: restored.read_estimate(snapshot_id).content for snapshot_id in estimates} == estimates
    assert list(survivor.directory.glob("data/store-0/other-cluster-*/blobs-v3/0.blobs"))
