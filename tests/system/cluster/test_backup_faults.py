"""Backups of a cluster that has lost a blob, and restores that are repeated or use the hosts of the lost cluster."""

import re
import shutil

from .conftest import HOSTS
from .harness import ClusterClient, wait_until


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


def test_restore_can_be_repeated_after_it_has_succeeded(start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"
    original = start_cluster("--workers", 2)
    publish_estimates(original, 1)
    run_gridse("backup", "create", backup, "--cluster", original.cluster_file)
    original.stop_process()
    restored = start_cluster("--await-restore", "--workers", 2, network=backup / "network.json", name="restored")
    for _ in range(2):
        run_gridse("backup", "restore", backup, "--cluster", restored.cluster_file)
        restored.wait_until_ready()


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
