"""Limits of the storage that are known issues."""

import contextlib
import re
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


def restart_with_old_copy(deployment, tmp_path, relative_path):
    """Return an estimate that only the stopped member has, and the command that continues without that member."""
    client, machines = deployment
    lagging, restored, absent = machines
    data_directory = restored.directory / relative_path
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
    return expected, (
        "consensus",
        "continue-without",
        "consensus-2",
        "--data-dir",
        restored.directory / "data/consensus-1",
    )


def test_store_shows_that_a_consensus_disk_is_old(deployment, run_gridse, tmp_path):
    client, _ = deployment
    _, command = restart_with_old_copy(deployment, tmp_path, "data/consensus-1")

    def read_status():
        return run_gridse("status", "--cluster", client.cluster_file, check=False).stdout

    pattern = "consensus-1 is not ready.*store-1 has seen the cluster commit.*--accept-loss"
    wait_until(lambda: re.search(pattern, read_status()), "the status names the loss")

    def is_refused():
        result = run_gridse(*command, check=False)
        assert result.returncode != 0
        return "add --accept-loss" in result.stderr

    wait_until(is_refused, "the command names the loss")
    wait_until(lambda: run_gridse(*command, "--accept-loss", check=False).returncode == 0, "the loss is accepted")


@pytest.mark.xfail(strict=True, raises=LookupError, reason="the survivors' disks are those of an earlier power loss")
def test_continuing_on_an_old_disk_keeps_the_estimates(deployment, run_gridse, tmp_path):
    client, _ = deployment
    expected, command = restart_with_old_copy(deployment, tmp_path, "data")
    wait_until(lambda: run_gridse(*command, check=False).returncode == 0, "the command is accepted")

    def read_outcome():
        with contextlib.suppress(requests.ConnectionError):
            response = client.send_request("GET", f"/v1/estimates/{expected.json()['snapshot_id']}", gateway_index=1)
            return response.ok and response.content
        return None

    if wait_until(read_outcome, "the snapshot has an outcome") != expected.content:
        raise LookupError("the estimate has been dropped")
