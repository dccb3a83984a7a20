"""A backup of a cluster under load restores into a new cluster."""

import subprocess

from .harness import read_next_hits, wait_until


def read_responses(cluster, snapshot_ids):
    paths = [f"/v1/estimates/{snapshot_id}{suffix}" for snapshot_id in snapshot_ids for suffix in ("", "/audit")]
    versions = {cluster.read_estimate(snapshot_id).json()["topology_version"] for snapshot_id in snapshot_ids}
    paths += [f"/v1/topology/{version}" for version in versions]
    responses = {path: cluster.send_request("GET", path) for path in paths}
    assert all(response.ok for response in responses.values()), responses
    return {path: response.content for path, response in responses.items()}


def test_restored_cluster_reads_back_identically_and_continues(start_cluster, run_gridse, tmp_path):
    backup = tmp_path / "backup"

    def run_backup(command, cluster, **options):
        return run_gridse("backup", command, backup, "--cluster", cluster.cluster_file, **options)

    original = start_cluster()
    with original.start_replay("--switch-every", 1) as replay:
        estimates = read_next_hits(original, replay, 2)
        command = [original.binary, "backup", "create", backup, "--cluster", original.cluster_file]
        with subprocess.Popen(command) as interrupted:
            wait_until(lambda: list(backup.rglob("*.blobs")), "the backup has a segment")
            interrupted.kill()
        for _ in range(2):
            estimates |= read_next_hits(original, replay, 1)
            run_backup("create", original)
        read_next_hits(original, replay, 1)
    expected = read_responses(original, estimates)
    assert "already has a log" in run_backup("restore", original, check=False).stderr
    original.stop_process()
    assert "Verified" in run_gridse("backup", "verify", backup).stdout

    restored = start_cluster("--await-restore", "--workers", 2, network=backup / "network.json", name="restored")
    assert "not in this cluster's log" in run_backup("create", restored, check=False).stderr
    run_backup("restore", restored)
    restored.wait_until_ready()
    assert read_responses(restored, estimates) == expected
    restored_id = restored.read_estimate("latest").json()["snapshot_id"]
    assert restored_id >= max(map(int, estimates))
    restored.publish_snapshots(2, "--switch-every", 1)
    assert restored.read_estimate("latest").json()["snapshot_id"] > restored_id
    run_backup("create", restored)


def test_backup_accepts_the_root_of_a_new_file_system(start_cluster, run_gridse, tmp_path):
    (tmp_path / "disk/lost+found").mkdir(parents=True)
    run_gridse("backup", "create", tmp_path / "disk", "--cluster", start_cluster("--workers", 2).cluster_file)
    run_gridse("backup", "verify", tmp_path / "disk")
    assert (tmp_path / "disk/lost+found").is_dir()


def test_backup_does_not_write_into_an_unrelated_directory(run_gridse, tmp_path):
    (tmp_path / "network.json").write_text("{}")
    process = run_gridse("backup", "create", tmp_path, "--cluster", tmp_path / "cluster.json", check=False)
    assert "neither empty nor a backup" in process.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["network.json"]
