"""Limits of the storage that are known issues."""

import contextlib
import shutil
import signal

import pytest
import requests

from .harness import delete_boot_records, wait_until


@pytest.mark.xfail(strict=True, raises=LookupError, reason="with three stores, one that is down leaves two copies")
def test_estimate_survives_a_lagging_store_a_lost_disk_and_a_failed_store(start_cluster):
    cluster = start_cluster("--workers", 2)
    cluster.signal_node("store-0", signal.SIGSTOP)
    with cluster.start_replay():
        latest = wait_until(lambda: cluster.send_request("GET", "/v1/estimates/latest"), "an estimate is published")
    snapshot_id = latest.json()["snapshot_id"]
    cluster.kill_all_processes()
    shutil.rmtree(cluster.directory / "data/store-1")
    # Without its segments, store-2 serves as little of the estimate as if it were down, however late it is stopped.
    for path in cluster.directory.glob("data/store-2/blobs-v3/[1-9]*.blobs*"):
        path.unlink()
    if start_cluster().send_request("GET", f"/v1/estimates/{snapshot_id}").status_code != 200:
        raise LookupError(f"estimate {snapshot_id} is unreadable")


@pytest.mark.xfail(strict=True, raises=LookupError, reason="the survivors' disks are those of an earlier power loss")
def test_continuing_on_an_old_disk_keeps_the_estimates(deployment, run_gridse, tmp_path):
    client, machines = deployment
    lagging, restored, absent = machines
    data_directory = restored.directory / "data/consensus-1"
    wait_until(lambda: client.send_request("GET", "/v1/status").json()["healthy"], "the cluster is healthy")
    lagging.stop_process()
    restored.stop_process()
    old_directory = shutil.copytree(data_directory, tmp_path / "old")
    restored.start_process()
    with client.start_replay():
        expected = wait_until(lambda: client.send_request("GET", "/v1/estimates/latest"), "an estimate is published")
    for machine in (restored, absent):
        machine.stop_process()
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    for machine in (lagging, restored):
        delete_boot_records(machine.directory, *machine.get_pids())
        machine.start_process()
    command = ("consensus", "continue-without", "consensus-2", "--data-dir", data_directory)
    wait_until(lambda: run_gridse(*command, check=False).returncode == 0, "the command is accepted")

    def read_outcome():
        with contextlib.suppress(requests.ConnectionError):
            response = client.send_request("GET", f"/v1/estimates/{expected.json()['snapshot_id']}", gateway_index=1)
            return response.ok and response.content
        return None

    if wait_until(read_outcome, "the snapshot has an outcome") != expected.content:
        raise LookupError("the estimate has been dropped")
