"""A backup on a full disk deletes the estimates that have expired in the cluster."""

import contextlib
import os
import shutil
import sqlite3
import struct
import subprocess
import tarfile
import time

import pytest

from faults.deployment import CLOCK_OFFSET_SOURCE

from .harness import wait_until
from .release_fixture import FIXTURE_DIRECTORY, PRESET, run_cluster
from .test_release_fixture import restart_with_retention

CAPACITY_BYTES = 200 << 20
RESERVED_BYTES = CAPACITY_BYTES // 10
SEGMENT_SPAN_MS = 600_000
NAMESPACE_COMMAND = ("unshare", "--map-root-user", "--mount")
SCRIPT = f"""
mkdir -p disk && mount -t tmpfs -o size={CAPACITY_BYTES} tmpfs disk && cp -r backup disk/ || exit 99
fallocate -l $(($(stat -fc '%a * %S' disk) - FREE_BYTES)) disk/filler || exit 99
"$@"
exit_code=$?
cp -r disk/backup "$OUTPUT_DIRECTORY" && exit $exit_code
"""


def create_backup_on_full_disk(cluster, free_bytes, output_directory):
    """Update a copy of the fixture's backup on a file system with `free_bytes`, and save it in `output_directory`."""
    command = (cluster.binary, "backup", "create", "disk/backup", "--cluster", cluster.cluster_file)
    return subprocess.run(
        [*NAMESPACE_COMMAND, "sh", "-c", SCRIPT, "sh", *command],
        cwd=cluster.directory,
        env=os.environ | {"FREE_BYTES": str(free_bytes), "OUTPUT_DIRECTORY": str(output_directory)},
        capture_output=True,
        text=True,
        check=False,
    )


@pytest.fixture(autouse=True)
def extract_fixture(tmp_path):
    if subprocess.run([*NAMESPACE_COMMAND, "true"], check=False).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:  # Its estimates are in an earlier segment.
        archive.extractall(tmp_path)


def back_up_and_expire(cluster, run_gridse):
    """Return the path of the fixture's last estimate, the backup's last estimate, and its IDs that no aggregate has."""
    access = ("--cluster", cluster.cluster_file)

    def publish_snapshots():
        run_gridse("replay", *access, *PRESET, "--snapshots=6", "--deadline-ms=7000", check=False)
        return cluster.read_estimate("latest").json()["snapshot_id"]

    def read_complete_time_ms():
        return cluster.exchange_json("GET", "/v1/aggregates?from=0&to=0")["complete_time_ms"]

    old_id = cluster.read_estimate("latest").json()["snapshot_id"]
    old_path = f"/v1/estimates/{old_id}"
    wait_until(lambda: publish_snapshots() > old_id, "a new estimate is published")
    wait_until(lambda: read_complete_time_ms() > old_id, "the fixture's estimates are aggregated")
    expected = cluster.read_estimate("latest")
    run_gridse("backup", "create", cluster.directory / "backup", *access)
    last_id = expected.json()["snapshot_id"]
    first_id = max(read_complete_time_ms(), last_id - 500)
    restart_with_retention(cluster, retention_s=1)
    wait_until(
        lambda: publish_snapshots() > last_id and cluster.send_request("GET", old_path).status_code == 410,
        "the fixture's estimates have expired",
    )
    return old_path, expected, range(first_id, last_id + 1, 100)


def test_disk_without_free_space_is_freed_of_aggregated_estimates_only(gridse_binary, run_gridse, tmp_path):
    old_segments = [path.name for path in tmp_path.glob("backup/store/*/[1-9]*.blobs")]
    with run_cluster(gridse_binary, tmp_path) as cluster:
        old_path, expected, unaggregated_ids = back_up_and_expire(cluster, run_gridse)

        def has_last_estimate_expired():
            access = ("--cluster", cluster.cluster_file)
            run_gridse("replay", *access, *PRESET, "--snapshots=6", "--deadline-ms=7000", check=False)
            return cluster.send_request("GET", f"/v1/estimates/{expected.json()['snapshot_id']}").status_code == 410

        wait_until(has_last_estimate_expired, "all estimates of the backup have expired")
        assert "o space" in create_backup_on_full_disk(cluster, 0, tmp_path / "failed").stderr
    assert not (tmp_path / "failed/store/blobs-v3" / min(old_segments)).exists()
    run_gridse("backup", "verify", tmp_path / "failed")

    (tmp_path / "restored").mkdir()
    (tmp_path / "input.json").rename(tmp_path / "restored/input.json")
    with run_cluster(gridse_binary, tmp_path / "restored", tmp_path / "failed") as restored:
        wait_until(lambda: restored.send_request("GET", old_path).status_code == 410, "the deleted ones have expired")
        for snapshot_id in unaggregated_ids:
            assert restored.send_request("GET", f"/v1/estimates/{snapshot_id}").status_code == 200


def test_shorter_retention_frees_a_full_backup_disk(gridse_binary, run_gridse, tmp_path):
    with run_cluster(gridse_binary, tmp_path) as cluster:
        old_path, expected, _ = back_up_and_expire(cluster, run_gridse)
        completed = create_backup_on_full_disk(cluster, RESERVED_BYTES, tmp_path / "completed")
        assert completed.returncode == 0, completed.stderr
        assert "has no space" in create_backup_on_full_disk(cluster, RESERVED_BYTES // 10, tmp_path / "failed").stderr
    for name in ("completed", "failed"):
        run_gridse("backup", "verify", tmp_path / name)

    (tmp_path / "restored").mkdir()
    (tmp_path / "input.json").rename(tmp_path / "restored/input.json")
    with run_cluster(gridse_binary, tmp_path / "restored", tmp_path / "failed") as restored:
        wait_until(lambda: restored.send_request("GET", old_path).status_code == 410, "the deleted ones have expired")
        assert restored.read_estimate("latest").json()["snapshot_id"] >= expected.json()["snapshot_id"]
        run_gridse("backup", "create", tmp_path / "failed", "--cluster", restored.cluster_file)


def test_expired_segment_of_a_failed_run_is_deleted(gridse_binary, run_gridse, tmp_path):
    segment_directory = tmp_path / "backup/store/blobs-v3"
    last_id = max(int(path.stem) for path in segment_directory.glob("*.blobs"))
    unreferenced_id = last_id + SEGMENT_SPAN_MS
    for path in list(segment_directory.glob(f"{last_id}.*")):
        shutil.copy(path, path.with_stem(str(unreferenced_id)))
    with run_cluster(gridse_binary, tmp_path) as cluster:
        restart_with_retention(cluster, retention_s=1)

        def has_expired():
            access = ("--cluster", cluster.cluster_file)
            run_gridse("replay", *access, *PRESET, "--snapshots=6", "--deadline-ms=7000", check=False)
            retained_id = cluster.exchange_json("GET", "/v1/snapshots")["first_retained_snapshot_id"]
            return retained_id >= unreferenced_id + SEGMENT_SPAN_MS

        wait_until(has_expired, "the segment has expired")
        assert "has no space" in create_backup_on_full_disk(cluster, RESERVED_BYTES // 10, tmp_path / "failed").stderr
    assert not (tmp_path / f"failed/store/blobs-v3/{unreferenced_id}.blobs").exists()
    run_gridse("backup", "verify", tmp_path / "failed")


@pytest.fixture
def run_cluster_at(start_cluster, tmp_path, monkeypatch):
    """A context manager that yields the cluster. Its wall clock, and that of any command, starts at `time_s`."""
    library, offset_file = tmp_path / "clock_offset.so", tmp_path / "clock-offset"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, CLOCK_OFFSET_SOURCE], check=True)

    @contextlib.contextmanager
    def run_with_offset(time_s, *options):
        offset_file.write_bytes(struct.pack("q", int(time_s - time.time())))
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("CLOCK_OFFSET_FILE", str(offset_file))
            cluster = start_cluster("--workers", 2, *options)
            yield cluster
            cluster.stop_process()

    return run_with_offset


def back_up_after_switching(cluster, run_gridse):
    def has_switched():
        response = cluster.send_request("GET", "/v1/estimates/latest")
        changes = cluster.exchange_json("GET", "/v1/topology/changes")["changes"]
        versions = [change["topology_version"] for change in changes if change["author"] != "gridse"]
        return response.ok and len(versions) >= 2 and response.json()["topology_version"] >= versions[1]

    with cluster.start_replay("--switch-every", 1):
        wait_until(has_switched, "an estimate follows two changes")
    run_gridse("backup", "create", cluster.directory / "backup", "--cluster", cluster.cluster_file)


def fail_backup_after_expiry(start_cluster, run_gridse, output_directory):
    cluster = start_cluster("--retention", "1s")
    limit_ms = (time.time() - 600) * 1000
    with cluster.start_replay():
        wait_until(
            lambda: cluster.exchange_json("GET", "/v1/snapshots")["first_retained_snapshot_id"] > limit_ms,
            "the plans have expired",
        )
    assert "has no space" in create_backup_on_full_disk(cluster, RESERVED_BYTES // 10, output_directory).stderr
    run_gridse("backup", "verify", output_directory)


def test_failed_run_keeps_the_plans_of_the_previous_backup(start_cluster, run_cluster_at, run_gridse, tmp_path):
    """At the default period, the plans of a switching are in a later segment than the estimates that use them."""
    with run_cluster_at(time.time() - 7200) as cluster:
        back_up_after_switching(cluster, run_gridse)
    fail_backup_after_expiry(start_cluster, run_gridse, tmp_path / "failed")


def test_failed_run_keeps_blobs_whose_index_entries_are_corrupt(start_cluster, run_cluster_at, run_gridse, tmp_path):
    with run_cluster_at(time.time() - 7200) as cluster:
        back_up_after_switching(cluster, run_gridse)
    for path in cluster.directory.glob("backup/store/*/[1-9]*.blobs-index"):
        with contextlib.closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE blobs SET content_offset = content_offset + 1")
    run_gridse("backup", "verify", cluster.directory / "backup")
    fail_backup_after_expiry(start_cluster, run_gridse, tmp_path / "failed")


@pytest.mark.parametrize("offset_ms", [-SEGMENT_SPAN_MS, 0])
def test_failed_run_near_the_expiry_of_the_previous_plans_is_deleted(
    start_cluster, run_cluster_at, run_gridse, tmp_path, offset_ms
):
    start_time_s = (time.time() // 3600 - 3) * 3600
    with run_cluster_at(start_time_s + 10, "--period-ms", 3000) as cluster:
        back_up_after_switching(cluster, run_gridse)
    backup = cluster.directory / "backup"

    def read_segment_sizes(directory):
        return {int(path.stem): path.stat().st_size for path in directory.glob("store/*/*.blobs")}

    sizes = read_segment_sizes(backup)
    segment_id = max(sizes) + offset_ms
    assert (segment_id in sizes) == (offset_ms == 0)
    checkpoints = {path: path.read_bytes() for path in backup.glob("checkpoint*")}
    with run_cluster_at(segment_id / 1000 + 10) as cluster, cluster.start_replay():
        wait_until(
            lambda: cluster.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"] > segment_id,
            "an estimate is published",
        )
        run_gridse("backup", "create", backup, "--cluster", cluster.cluster_file)
    for path, content in checkpoints.items():  # As if that run had failed at its end.
        path.write_bytes(content)
    assert read_segment_sizes(backup)[segment_id] > sizes.get(segment_id, 0)
    fail_backup_after_expiry(start_cluster, run_gridse, tmp_path / "failed")
    assert read_segment_sizes(tmp_path / "failed").get(segment_id, 0) <= sizes.get(segment_id, 0)
