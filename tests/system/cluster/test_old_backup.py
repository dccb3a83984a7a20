"""A backup that release 0.1.0 made after it had shed load."""

import tarfile
from pathlib import Path

ARCHIVE_FILE = Path(__file__).parents[2] / "fixtures/backups/0.1.0-overload.tar.xz"


def test_backup_with_load_shedding_is_verified_restored_and_made_again(start_cluster, run_gridse, tmp_path):
    with tarfile.open(ARCHIVE_FILE) as archive:
        archive.extractall(tmp_path)
    backup = tmp_path / "backup"
    run_gridse("backup", "verify", backup)
    cluster = start_cluster("--await-restore", "--workers", 2, network=backup / "network.json")
    run_gridse("backup", "restore", backup, "--cluster", cluster.cluster_file)
    cluster.wait_until_ready()
    assert cluster.read_estimate("latest").json()["status"] == "published"
    run_gridse("backup", "create", tmp_path / "new", "--cluster", cluster.cluster_file)
    run_gridse("backup", "verify", tmp_path / "new")
