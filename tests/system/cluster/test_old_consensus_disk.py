"""The consensus nodes do not continue unasked on logs that lack acknowledged records."""

import os
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path

import pytest

from .harness import delete_boot_records, wait_until

ADDED_HOST = "127.0.0.5"


def wait_until_healthy(client):
    wait_until(lambda: client.send_request("GET", "/v1/status").json()["healthy"], "the cluster is healthy")


def publish_estimate(client):
    with client.start_replay():
        return wait_until(lambda: client.send_request("GET", "/v1/estimates/latest"), "an estimate is published")


def is_loss_reported(run_gridse, client, pattern):
    """Return whether the status matches `pattern` instead of showing a quorum."""

    def read_decision():
        output = run_gridse("status", "--cluster", client.cluster_file, "--json", check=False).stdout
        return re.search(rf'({pattern})|"etcd_quorum": ?true', output)

    return wait_until(read_decision, "the members continue or report the loss")[1] is not None


def assert_estimate_is_kept(client, expected):
    client.wait_until_ready()
    assert client.exchange_json("GET", f"/v1/estimates/{expected.json()['snapshot_id']}") == expected.json()


def copy_disk(machine, tmp_path):
    """Stop `machine`, and return a function that replaces its data with that of now."""
    machine.stop_process()
    old_directory = shutil.copytree(machine.directory / "data", tmp_path / "old")

    def restore_disk(relative_path=""):
        shutil.rmtree(machine.directory / "data" / relative_path)
        (old_directory / relative_path).rename(machine.directory / "data" / relative_path)

    return restore_disk


def boot_machines(*machines):
    for machine in machines:
        delete_boot_records(machine.directory, *machine.get_pids())
        machine.start_process()


def wait_for_store(machine):
    """The members wait only 2 s for it, which a loaded machine can exceed."""
    nodes = tomllib.loads((machine.directory / "cluster.toml").read_text())["node"]
    store = next(node for node in nodes if node["role"] == "store" and node["host"] == machine.directory.name)

    def is_listening():
        with socket.socket() as connection:
            return connection.connect_ex((store["host"], store["port"])) == 0

    wait_until(is_listening, "the store runs")
    time.sleep(1)


def stop_machines(*machines):
    for machine in machines:
        machine.stop_process()


def test_machines_without_their_data_disks_create_no_cluster(deployment, run_gridse):
    client, machines = deployment
    wait_until_healthy(client)
    expected = publish_estimate(client)
    stop_machines(*machines)
    for machine in machines:
        (machine.directory / "data").rename(machine.directory / "unmounted")
    boot_machines(*machines)
    assert is_loss_reported(run_gridse, client, "no member has a log. Mount the disks")
    stop_machines(*machines)
    for machine in machines:
        shutil.rmtree(machine.directory / "data")
        (machine.directory / "unmounted").rename(machine.directory / "data")
    boot_machines(*machines)
    assert_estimate_is_kept(client, expected)


def test_store_prevents_a_resume_on_an_old_disk_that_was_never_to_be_restored(deployment, run_gridse, tmp_path):
    client, (lagging, restored, absent) = deployment
    wait_until_healthy(client)
    lagging.stop_process()
    restore_disk = copy_disk(restored, tmp_path)
    restored.start_process()
    expected = publish_estimate(client)
    stop_machines(restored, absent)
    restore_disk("consensus-1")
    for machine in (lagging, restored, absent):
        path = machine.directory / "cluster.toml"
        path.write_text("disks_never_restored = true\n" + path.read_text())
    boot_machines(restored)
    wait_for_store(restored)
    boot_machines(lagging)
    assert is_loss_reported(run_gridse, client, "store-1 has seen the cluster commit")
    boot_machines(absent)
    assert_estimate_is_kept(client, expected)


def test_store_shows_an_old_disk_while_the_lagging_member_runs(deployment, run_gridse, tmp_path):
    client, (lagging, restored, absent) = deployment
    wait_until_healthy(client)
    lagging.signal_node("consensus-0", signal.SIGSTOP)
    absent.stop_process()  # The paused member would later receive the entries in its open connections.
    restore_disk = copy_disk(restored, tmp_path)
    for machine in (restored, absent):
        machine.start_process()
    client.wait_until_ready()
    publish_estimate(client)
    stop_machines(restored, absent)
    restore_disk()
    lagging.signal_node("consensus-0", signal.SIGCONT)
    boot_machines(restored)
    assert is_loss_reported(run_gridse, client, "store-0 has seen the cluster commit.*--accept-loss")


def test_added_store_shows_an_old_disk(deployment, start_supervisor, run_gridse, base_port, tmp_path):
    client, (lagging, restored, absent) = deployment
    wait_until_healthy(client)
    restore_disk = copy_disk(restored, tmp_path)  # It does not know the added store.
    restored.start_process()
    client.wait_until_ready()
    wait_until_healthy(client)
    run_gridse("add", client.directory, "--hosts", ADDED_HOST, "--store", "--base-port", base_port)
    directory = shutil.copytree(client.directory / "machines" / ADDED_HOST, tmp_path / ADDED_HOST)
    added = start_supervisor(directory, "start", directory)

    def list_states():
        return {node["name"]: node["state"] for node in client.exchange_json("GET", "/v1/status")["nodes"]}

    wait_until(lambda: list_states().get("store-3") == "active", "the store has joined")
    wait_until_healthy(client)
    lagging.stop_process()
    publish_estimate(client)
    stop_machines(restored, absent, added)
    restore_disk()
    boot_machines(added, lagging, restored)
    assert is_loss_reported(run_gridse, client, "consensus-1 is not ready.*store-3 has seen the cluster commit")


def test_rollback_in_place_after_a_kill_is_noticed(deployment, run_gridse, tmp_path):
    client, (lagging, restored, absent) = deployment
    wait_until_healthy(client)
    lagging.stop_process()
    path, old_directory = restored.directory / "data/consensus-1", tmp_path / "old"

    position_path = restored.directory / "data/store-1/consensus_position"

    def move_leadership():
        """Of two members, the former leader usually wins again. So the third returns for the election."""
        lagging.start_process()
        restored.signal_node("consensus-1", signal.SIGSTOP)
        wait_until(client.is_ready, "the other two members have a quorum")
        restored.kill_node("consensus-1")
        wait_until_healthy(client)
        lagging.stop_process()

    def pause_follower():
        """Pause the node but not its etcd, to extend the time after its last poll. Return None for a leader."""
        wait_until(lambda: client.send_request("GET", "/v1/snapshots").ok, "etcd has a quorum")
        time.sleep(1)
        os.kill(restored.get_pids()["consensus-1"], signal.SIGSTOP)
        time.sleep(1)
        return is_position_recorded() or move_leadership()

    def is_position_recorded():
        position = position_path.read_bytes()
        time.sleep(2.5)
        return position_path.read_bytes() != position

    def publish_after_copy():
        wait_until(pause_follower, "the paused node is not the leader's")
        # A temporary file may vanish during the copy.
        subprocess.run(["rsync", "-a", "--checksum", "--delete", f"{path}/", old_directory], check=False)
        with client.start_replay():
            time_ms = time.time() * 1000
            client.wait_for_first_estimate()
            wait_until(
                lambda: client.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"] > time_ms, "one follows"
            )
        response = wait_until(lambda: client.send_request("GET", "/v1/estimates/latest"), "etcd has a quorum")
        return response if is_position_recorded() else move_leadership()

    expected = wait_until(publish_after_copy, "the store has recorded the commit of an estimate")
    restored.kill_all_processes()
    absent.stop_process()
    subprocess.run(["rsync", "-r", "--inplace", "--checksum", "--delete", f"{old_directory}/", path], check=True)
    restored.start_process()
    wait_for_store(restored)
    lagging.start_process()
    assert is_loss_reported(run_gridse, client, "store-1 has seen the cluster commit")
    absent.start_process()
    assert_estimate_is_kept(client, expected)


@pytest.mark.parametrize("is_paused", [False, True], ids=["rebooted", "paused"])
def test_old_disk_under_disks_never_restored_is_reported_when_the_newer_disk_returns(
    deployment, run_gridse, tmp_path, is_paused
):
    client, (lagging, restored, absent) = deployment
    wait_until_healthy(client)
    lagging.stop_process()
    restore_disk = copy_disk(restored, tmp_path)
    restored.start_process()
    publish_estimate(client)
    stop_machines(restored)
    if is_paused:
        for name in absent.get_pids():
            absent.signal_node(name, signal.SIGSTOP)
    else:
        absent.stop_process()
    restore_disk()
    for machine in (lagging, restored, absent):
        path = machine.directory / "cluster.toml"
        path.write_text("disks_never_restored = true\n" + path.read_text())
    boot_machines(lagging, restored)
    # The two disks equal those of an earlier power loss.
    assert not is_loss_reported(run_gridse, client, "has seen the cluster commit")
    if is_paused:
        for name in absent.get_pids():
            absent.signal_node(name, signal.SIGCONT)
    else:
        stop_machines(lagging, restored)  # The evidence must outlast a restart.
        boot_machines(lagging, restored, absent)
    wait_until(
        lambda: "etcd.lost-" in run_gridse("status", "--cluster", client.cluster_file, check=False).stdout,
        "the status names the dropped records",
    )
    (lost_directory,) = (absent.directory / "data/consensus-2").glob("etcd.lost-*")
    lost_directory.rename(tmp_path / "lost")
    wait_until_healthy(client)


@pytest.mark.parametrize("recovery", ["resume", "continue_without"])
def test_store_that_returns_reports_the_records_that_no_log_has(deployment, run_gridse, tmp_path, recovery):
    client, (lagging, restored, absent) = deployment

    def read_status():
        return run_gridse("status", "--cluster", client.cluster_file, check=False).stdout

    wait_until_healthy(client)
    lagging.stop_process()
    restore_disk = copy_disk(restored, tmp_path)
    restored.start_process()
    publish_estimate(client)
    position_path = absent.directory / "data/store-2/consensus_position"
    position = position_path.read_bytes()
    wait_until(lambda: position_path.read_bytes() != position, "the store has a position after the estimate")
    stop_machines(restored, absent)
    restore_disk()
    shutil.rmtree(absent.directory / "data/consensus-2")
    for machine in (lagging, restored, absent) if recovery == "resume" else ():
        path = machine.directory / "cluster.toml"
        path.write_text("disks_never_restored = true\n" + path.read_text())
    boot_machines(lagging, restored)
    if recovery == "continue_without":
        pattern = r"gridse (consensus continue-without consensus-2 --no-disk-restored --data-dir \S+)"
        run_gridse(*wait_until(lambda: re.search(pattern, read_status()), "the status has the command")[1].split())
    assert not is_loss_reported(run_gridse, client, "has seen the cluster commit")
    boot_machines(absent)

    pattern = r"store-2: .* has dropped records .* delete (\S+)"
    Path(wait_until(lambda: re.search(pattern, read_status()), "the status reports the loss")[1]).unlink()
    wait_until_healthy(client)


def test_only_survivor_continues_with_replacements_on_other_hosts(deployment, start_supervisor, run_gridse, tmp_path):
    client, (survivor, *destroyed) = deployment
    wait_until_healthy(client)
    expected = publish_estimate(client)
    stop_machines(survivor, *destroyed)
    new_hosts = {machine.directory.name: f"127.0.0.{5 + index}" for index, machine in enumerate(destroyed)}
    replacements = ",".join(map("=".join, new_hosts.items()))
    run_gridse("reconfigure", client.directory, "--offline", "--replace", replacements)
    shutil.copy(client.directory / "cluster.toml", survivor.directory)
    survivor.start_process()
    for host in new_hosts.values():
        directory = shutil.copytree(client.directory / "machines" / host, tmp_path / host)
        start_supervisor(directory, "start", directory)

    def find_command():
        output = run_gridse("status", "--cluster", client.cluster_file, check=False).stdout
        return re.search(r"gridse (consensus continue-without .*? --accept-loss --data-dir \S+)", output)

    run_gridse(*wait_until(find_command, "the status has the command")[1].split())
    client.wait_until_ready()
    assert client.exchange_json("GET", "/v1/snapshots")["last_snapshot_id"] >= expected.json()["snapshot_id"]


def test_old_disk_from_between_two_exclusions_needs_an_operator(deployment, run_gridse, tmp_path):
    client, (restored, lagging, absent) = deployment

    def continue_without(name):
        def find_command():
            output = run_gridse("status", "--cluster", client.cluster_file, check=False).stdout
            return re.search(rf"gridse (consensus continue-without {name} --no-disk-restored --data-dir \S+)", output)

        run_gridse(*wait_until(find_command, f"the status prints the command that excludes {name}")[1].split())
        wait_until(lambda: client.send_request("GET", "/v1/snapshots", 1).ok, "etcd has a quorum")

    wait_until_healthy(client)
    stop_machines(restored, lagging, absent)
    boot_machines(restored, lagging)
    continue_without("consensus-2")
    lagging.stop_process()
    restore_disk = copy_disk(restored, tmp_path)
    boot_machines(restored, absent)
    continue_without("consensus-1")
    client.wait_until_ready()
    expected = publish_estimate(client)
    stop_machines(restored, absent)
    restore_disk()
    boot_machines(restored, lagging)
    # The status may print the command before the members resume, so its first match proves nothing.
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        output = run_gridse("status", "--cluster", client.cluster_file, "--json", check=False).stdout
        assert not re.search(r'"etcd_quorum": ?true', output)
        time.sleep(0.5)
    assert "continue-without consensus-2" in output
    boot_machines(absent)
    assert_estimate_is_kept(client, expected)
