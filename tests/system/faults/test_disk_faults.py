"""Slow, full, empty, old and corrupt disks. A machine's disk holds one store and one etcd member."""

import time

import pytest

from .deployment import start_deployment
from .injection import (
    FAILING_FSYNC,
    FULL_DISK,
    SLOW_DISK,
    corrupt_files,
    inject_disk_fault,
    list_data_files,
    requires_ptrace,
)


@requires_ptrace
@pytest.mark.parametrize("fault", [SLOW_DISK, FULL_DISK, FAILING_FSYNC], ids=["slow", "full", "failing_fsync"])
def test_fault_of_one_disk_and_then_two(deployment, fault):
    with deployment.expect_promises_kept(), inject_disk_fault(deployment.machines[0], *fault):
        time.sleep(2)
        with inject_disk_fault(deployment.machines[1], *fault):
            time.sleep(2)


def test_empty_disk_on_each_machine_in_turn(deployment):
    """No original copy remains, so the first estimates survive only if repair is complete when the status says so."""
    with deployment.expect_promises_kept():
        for machine in deployment.machines:
            with machine.keep_stopped():
                machine.replace_disk()
            deployment.wait_for_recovery()


def test_old_disk_on_each_machine_in_turn(deployment):
    with deployment.expect_promises_kept():
        backup_directories = [machine.back_up_disk() for machine in deployment.machines]
        for machine, backup_directory in zip(deployment.machines, backup_directories, strict=True):
            deployment.wait_for_recovery()
            with machine.keep_stopped():
                machine.replace_disk(backup_directory)


@pytest.mark.parametrize("first_offset", [0, 16384], ids=["headers_too", "contents_only"])
def test_corrupt_disk(deployment, first_offset):
    machine = deployment.machines[0]
    with deployment.expect_promises_kept():
        time.sleep(2)
        corrupt_files(list_data_files(machine, "store"), first_offset)
        time.sleep(2)
        with machine.keep_stopped():
            corrupt_files(list_data_files(machine), first_offset + 1)


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_lagging_machine_and_replaced_disk_cannot_outvote_the_newest_log(deployment, disk):
    """In this history plain etcd elects a leader among the two, and loses every write that the lagging one missed."""
    newest, replaced, lagging = deployment.machines
    with deployment.expect_promises_kept():
        backup_directory = replaced.back_up_disk() if disk == "old" else None
        deployment.wait_for_recovery()
        lagging.kill_all_processes()
        for _ in range(3):
            deployment.wait_for_complete_estimate()
        with newest.keep_stopped():
            with replaced.keep_stopped():
                replaced.replace_disk(backup_directory)
            lagging.start_process()
            time.sleep(4)


def test_power_loss_with_a_witness_one_dead_server_and_one_old_disk(gridse_binary, workload_directory, tmp_path):
    with start_deployment(gridse_binary, workload_directory, tmp_path, init_options=["--witness=127.0.0.5"]) as cluster:
        restored, dead, *_ = cluster.machines
        with cluster.expect_promises_kept():
            backup_directory = restored.back_up_disk()
            cluster.wait_for_recovery()
            for machine in cluster.machines:
                machine.cut_power()
            restored.replace_disk(backup_directory)
            for machine in cluster.machines:
                if machine is not dead:
                    machine.start_process()
            cluster.wait_for_complete_estimate()
            dead.start_process()


def test_power_loss_with_one_dead_server_if_disks_are_never_restored(gridse_binary, workload_directory, tmp_path):
    options = ["--disks-never-restored"]
    with (
        start_deployment(gridse_binary, workload_directory, tmp_path, init_options=options) as cluster,
        cluster.expect_promises_kept(),
    ):
        for machine in cluster.machines:
            machine.cut_power()
        for machine in cluster.machines[1:]:
            machine.start_process()
        cluster.wait_for_complete_estimate()
        cluster.machines[0].start_process()
