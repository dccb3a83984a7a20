"""Kills, pauses, slow processors and wrong clocks. Each test asserts the promises and recovery, and no speed."""

import contextlib
import random
import time

from .deployment import pause_processes, start_deployment
from .injection import throttle_processes

ROLES = ("worker", "coordinator", "gateway", "store", "consensus")
FAILED_READS = "reads without a response or with status 5xx"


def test_sigkill_of_each_node(deployment):
    with deployment.expect_promises_kept(FAILED_READS):
        for role in ROLES:
            for machine, name in deployment.find_nodes(role):
                machine.kill_node(name)
                time.sleep(0.43)


def test_pause_of_each_node(deployment):
    with deployment.expect_promises_kept():
        for role in ROLES:
            for group_id in deployment.get_group_ids(role):
                with pause_processes([group_id]):
                    time.sleep(0.83)


def test_slow_cpu_on_each_machine(deployment):
    with deployment.expect_promises_kept():
        for machine in deployment.machines:
            throttle_processes(machine.get_pids().values(), duration_s=2.5)


def test_loss_of_both_twins(deployment):
    with deployment.expect_promises_kept("estimates with a stale zone"):
        for role in ("worker", "coordinator", "gateway"):
            with pause_processes(deployment.get_group_ids(role)[:2]):
                time.sleep(3)
            deployment.wait_for_recovery()


def test_loss_of_store_quorum_and_etcd_quorum(deployment):
    with deployment.expect_promises_kept(FAILED_READS):
        for role in ("store", "consensus"):
            with pause_processes(deployment.get_group_ids(role)[:2]):
                time.sleep(2)
                if role == "consensus":
                    assert deployment.send_request("GET", "/v1/estimates/latest").status_code == 503
            deployment.wait_for_recovery()
        with deployment.machines[0].keep_stopped(), deployment.machines[1].keep_stopped():
            time.sleep(2)


def test_sigkill_of_every_process(deployment):
    with deployment.expect_promises_kept(FAILED_READS):
        # The kills after a short uptime interrupt the recovery from the previous one.
        for uptime_s in (0.3, 0.7, 1.1, 3, 0):
            with contextlib.ExitStack() as stack:
                for machine in deployment.machines:
                    machine.process.kill()
                for machine in deployment.machines:
                    stack.enter_context(machine.keep_stopped())
            time.sleep(uptime_s)


def test_wrong_clock_on_each_machine(gridse_binary, workload_directory, tmp_path):
    with (
        start_deployment(gridse_binary, workload_directory, tmp_path, has_fake_clocks=True) as deployment,
        deployment.expect_promises_kept(),
    ):
        for machine in deployment.machines:
            for offset_s in (3600, -3600, 2, 0):
                machine.set_clock_offset(offset_s)
                deployment.wait_for_recovery()


def test_overlapping_faults(deployment):
    rng = random.Random(1)
    with deployment.expect_promises_kept():
        for _ in range(4):
            stopped, paused, slow = rng.sample(deployment.machines, 3)
            with stopped.keep_stopped(), pause_processes(rng.sample(list(paused.get_pids().values()), 2)):
                throttle_processes(slow.get_pids().values(), duration_s=0.6)
                slow.kill_node(rng.choice(slow.get_node_names()))
                time.sleep(0.5)
            deployment.wait_for_recovery()
