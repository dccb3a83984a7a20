"""Beyond the conditions of docs/promises.md estimates are lost, and the cluster says so."""

import datetime
import re
import shutil
import signal

from .harness import delete_boot_records, wait_until


def test_loss_of_both_copies_is_a_problem_until_it_is_accepted(start_cluster, run_gridse):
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
    cluster = start_cluster()
    assert cluster.send_request("GET", f"/v1/estimates/{snapshot_id}").status_code == 503

    def read_status():
        return run_gridse("status", "--cluster", cluster.cluster_file, check=False).stdout

    pattern = r"Problem +acknowledged estimates from .* cannot be read \(snapshots (\d+) to (\d+)\)"
    first_id, last_id = wait_until(lambda: re.search(pattern, read_status()), "the status names the loss").groups()
    assert int(first_id) <= snapshot_id <= int(last_id)
    metric = "gridse_unreadable_estimate_ranges 1"
    wait_until(lambda: metric in cluster.send_request("GET", "/metrics").text, "the metrics have the loss")
    decided_id = cluster.exchange_json("GET", "/v1/status")["decided_snapshot_id"]
    run_gridse("accept-loss", "--cluster", cluster.cluster_file, "--from", 0, "--to", decided_id)
    wait_until(lambda: re.search("Health +healthy.*accepted their loss", read_status(), re.DOTALL), "it is a warning")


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
        result = run_gridse(*command, "--no-disk-restored", check=False)
        assert result.returncode != 0
        return "add --accept-loss" in result.stderr

    wait_until(is_refused, "the command names the loss")
    wait_until(lambda: run_gridse(*command, "--accept-loss", check=False).returncode == 0, "the loss is accepted")


def test_continuing_on_an_old_disk_is_reported_when_the_newer_disk_returns(deployment, run_gridse, tmp_path):
    client, (_, _, absent) = deployment
    expected, command = restart_with_old_copy(deployment, tmp_path, "data")

    def read_status():
        return run_gridse("status", "--cluster", client.cluster_file, check=False).stdout

    match = wait_until(lambda: re.search(r"voted until (.{19})", read_status()), "the status has the disk's time")
    voting_time = datetime.datetime.fromisoformat(match[1]).replace(tzinfo=datetime.UTC)
    assert voting_time.timestamp() * 1000 <= expected.json()["snapshot_id"]

    def is_declaration_required():
        result = run_gridse(*command, check=False)
        assert result.returncode != 0
        return re.search("cannot rule out.*--no-disk-restored", result.stderr)

    wait_until(is_declaration_required, "the command names the possible loss")
    assert not client.is_ready()
    # The declaration is wrong.
    wait_until(lambda: run_gridse(*command, "--no-disk-restored", check=False).returncode == 0, "it is accepted")
    wait_until(lambda: re.search(r"Last decided +\d", read_status()), "the members continue")
    absent.start_process()
    wait_until(lambda: re.search(r"Problem .*etcd\.lost-", read_status()), "the status names the dropped records")
