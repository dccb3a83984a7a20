"""Stores and consensus members recover from lost and corrupt disks without an operator."""

import random
import re
import shlex
import shutil
import signal
from pathlib import Path

import pytest

from .harness import TIMEOUT_S, delete_boot_records, read_next_hits, wait_until


def get_data_directory(cluster, name):
    return next(Path(node["data_dir"]) for node in cluster.read_cluster_file()["nodes"] if node["name"] == name)


def corrupt_files(directory):
    """Overwrite 100 random bytes in the first megabyte of every file."""
    generator = random.Random(0)
    for path in sorted(directory.rglob("*")):
        if path.is_file() and (size := min(path.stat().st_size, 1 << 20)):
            with path.open("r+b") as file:
                for _ in range(100):
                    file.seek(generator.randrange(size))
                    file.write(generator.randbytes(1))


def restart_with_disk_fault(cluster, name, inject_fault):
    cluster.signal_node(name, signal.SIGSTOP)
    inject_fault(get_data_directory(cluster, name))
    cluster.kill_node(name)


def wait_until_synchronized(cluster):
    def count_synchronized_stores():
        return cluster.send_request("GET", "/v1/status").json()["redundancy"]["synchronized_store_count"]

    wait_until(lambda: count_synchronized_stores() == 3, "all stores are synchronized")


def assert_estimates_are_on_disk(cluster, expected):
    cluster.kill_all_processes()
    cluster.start_process()
    cluster.wait_until_ready()
    assert {snapshot_id: cluster.read_estimate(snapshot_id).content for snapshot_id in expected} == expected


def test_destroying_every_store_disk_in_turn_loses_nothing(cluster):
    with cluster.start_replay("--switch-every", 2) as replay:
        acknowledged = read_next_hits(cluster, replay, 2)
        for name in ("store-0", "store-1", "store-2"):
            restart_with_disk_fault(cluster, name, shutil.rmtree)
            acknowledged |= read_next_hits(cluster, replay, 1)
            wait_until_synchronized(cluster)
    assert_estimates_are_on_disk(cluster, acknowledged)


@pytest.mark.parametrize("inject_fault", [shutil.rmtree, corrupt_files])
def test_crash_of_everything_with_one_faulty_machine_loses_nothing(cluster, inject_fault):
    with cluster.start_replay() as replay:
        acknowledged = read_next_hits(cluster, replay, 2)
        cluster.kill_all_processes()
    for name in ("store-0", "consensus-0"):
        inject_fault(get_data_directory(cluster, name))
    assert_estimates_are_on_disk(cluster, acknowledged)
    cluster.publish_snapshots(1)
    wait_until_synchronized(cluster)


def test_restarted_process_resumes_while_another_member_is_unreachable(cluster, run_gridse):
    run_gridse("status", "--cluster", cluster.cluster_file, "--wait-s", TIMEOUT_S)
    cluster.signal_node("consensus-0", signal.SIGSTOP)
    cluster.kill_node("consensus-1")
    wait_until(lambda: cluster.send_request("GET", "/v1/status").json()["redundancy"]["etcd_quorum"], "a quorum exists")
    cluster.wait_until_ready()
    cluster.publish_snapshots(1)


def test_operator_continues_without_an_unreachable_member(cluster, run_gridse):
    def find_printed_commands():
        status = run_gridse("status", "--cluster", cluster.cluster_file, check=False).stdout
        return re.findall(r"gridse (consensus continue-without .*)", status)

    run_gridse("status", "--cluster", cluster.cluster_file, "--wait-s", TIMEOUT_S)
    cluster.signal_node("consensus-0", signal.SIGSTOP)
    restart_with_disk_fault(cluster, "consensus-1", lambda _: delete_boot_records(cluster.directory, "consensus-1"))
    arguments = ("consensus-9", "--no-disk-restored", "--data-dir", get_data_directory(cluster, "consensus-1"))
    assert "not accepted" in run_gridse("consensus", "continue-without", *arguments, check=False).stderr
    assert not cluster.is_ready()

    wait_until(find_printed_commands, "the status has a command")
    run_gridse(*shlex.split(find_printed_commands()[0]))
    cluster.wait_until_ready()
    cluster.publish_snapshots(1)
    cluster.signal_node("consensus-0", signal.SIGCONT)
    run_gridse("status", "--cluster", cluster.cluster_file, "--wait-s", TIMEOUT_S)


def test_etcd_ignores_the_environment(cluster, monkeypatch):
    cluster.stop_process()
    cluster.wait_for_node_exits()
    monkeypatch.setenv("ETCD_NAME", "other")  # etcd exits if a variable conflicts with a flag.
    cluster.start_process()
    cluster.wait_until_ready()
    cluster.publish_snapshots(1)
