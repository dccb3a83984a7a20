"""The status is healthy only when every store has checked the files that changed while it was stopped."""

import shutil

import pytest

from .harness import wait_until


def corrupt_segments(store_directory):
    for path in store_directory.glob("blobs-v3/[1-9]*.blobs"):
        path.write_bytes(bytes(path.stat().st_size))


def delete_segments(store_directory):
    for path in store_directory.glob("blobs-v3/[1-9]*.blobs*"):
        path.unlink()


def get_status(cluster):
    return cluster.send_request("GET", "/v1/status").json()


def publish_estimate(start_cluster):
    cluster = start_cluster("--workers", 2)
    cluster.publish_snapshots(1)
    estimate = cluster.read_estimate("latest")
    stop_when_healthy(cluster)
    return cluster, estimate


def stop_when_healthy(cluster):
    wait_until(lambda: get_status(cluster)["healthy"], "the cluster is healthy")
    cluster.stop_process()


def test_one_disk_fault_after_each_healthy_status_loses_nothing(start_cluster):
    cluster, expected = publish_estimate(start_cluster)
    for index, damage_disk in enumerate((corrupt_segments, corrupt_segments, shutil.rmtree)):
        damage_disk(cluster.directory / f"data/store-{index}")
        stop_when_healthy(start_cluster())
    assert start_cluster().read_estimate(expected.json()["snapshot_id"]).content == expected.content


@pytest.mark.parametrize("damage_disk", [corrupt_segments, delete_segments])
def test_loss_of_the_last_copy_is_a_problem_also_after_a_restart(start_cluster, damage_disk):
    cluster, _ = publish_estimate(start_cluster)
    for index in range(3):
        damage_disk(cluster.directory / f"data/store-{index}")
    for _ in range(2):
        cluster = start_cluster()
        wait_until(lambda c=cluster: "no intact copy" in str(get_status(c)["problems"]), "the loss is reported")
        cluster.stop_process()
