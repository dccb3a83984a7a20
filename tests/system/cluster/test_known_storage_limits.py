"""Limits of the storage that are known issues."""

import shutil
import signal

import pytest


@pytest.mark.xfail(strict=True, raises=LookupError, reason="with three stores, one that is down leaves two copies")
def test_estimate_survives_a_lagging_store_a_lost_disk_and_a_failed_store(start_cluster):
    cluster = start_cluster("--workers", 2)
    cluster.signal_node("store-0", signal.SIGSTOP)
    with cluster.start_replay():
        cluster.wait_for_first_estimate()
    snapshot_id = cluster.read_estimate("latest").json()["snapshot_id"]
    cluster.kill_all_processes()
    shutil.rmtree(cluster.directory / "data/store-1")
    # Without its segments, store-2 serves as little of the estimate as if it were down, however late it is stopped.
    for path in cluster.directory.glob("data/store-2/blobs-v3/[1-9]*.blobs*"):
        path.unlink()
    if start_cluster().send_request("GET", f"/v1/estimates/{snapshot_id}").status_code != 200:
        raise LookupError(f"estimate {snapshot_id} is unreadable")
