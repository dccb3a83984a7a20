"""Clusters with sites or with two tolerated failures lose nothing with the machines that they promise to survive."""

import contextlib
import re

import pytest

from cluster.harness import wait_until

from .deployment import Machine, start_deployment

SERVERS = {"127.0.0.2": "A", "127.0.0.3": "B", "127.0.0.4": "A", "127.0.0.5": "B"}
WITNESS = "127.0.0.6"
SITES = SERVERS | {WITNESS: "W"}
NAMED_HOSTS = [f"{host}@{site}" for host, site in SITES.items()]


def list_machines(deployment, site):
    return [machine for machine in deployment.machines if SITES.get(machine.directory.name) == site]


def destroy_machines(machines):
    for machine in machines:
        machine.cut_power()
        machine.replace_disk()


def read_estimate(deployment, snapshot_id="latest"):
    return wait_until(lambda: deployment.read_document(f"/v1/estimates/{snapshot_id}"), f"{snapshot_id} is readable")


def record_next_estimate(deployment):
    deployment.wait_for_complete_estimate()
    return read_estimate(deployment)


def expect_readable(deployment, estimates):
    """The gateways restart first, so that no cache answers."""
    for machine in deployment.machines:
        if machine.process.poll() is None:
            for name in machine.get_node_names("gateway"):
                machine.kill_node(name)
    for estimate in estimates:
        assert read_estimate(deployment, estimate["snapshot_id"]) == estimate


def restart_machines(machines):
    for machine in machines:
        machine.stop_process()
        machine.start_process()


@pytest.fixture
def start_sites(gridse_binary, workload_directory, tmp_path):
    with contextlib.ExitStack() as stack:

        def start(hosts, *options):
            deployment = stack.enter_context(
                start_deployment(gridse_binary, workload_directory, tmp_path, hosts=hosts, init_options=options)
            )
            stack.enter_context(deployment.start_replay())
            deployment.wait_for_recovery()
            return deployment

        yield start


def test_each_site_may_be_destroyed_once_the_status_is_healthy(start_sites):
    deployment = start_sites(NAMED_HOSTS[:-1], f"--witness={NAMED_HOSTS[-1]}", "--stores=5")
    estimates = []
    for site in "BAW":
        estimates.append(record_next_estimate(deployment))
        destroy_machines(list_machines(deployment, site))
        estimates.append(record_next_estimate(deployment))
        expect_readable(deployment, estimates)
        for machine in list_machines(deployment, site):
            machine.start_process()
        deployment.wait_for_recovery()


def test_two_machines_may_be_destroyed_before_a_catch_up(start_sites):
    deployment = start_sites(list(SITES), "--tolerated-failures=2")
    estimates = []
    for machine in deployment.machines[:2]:
        destroy_machines([machine])
        estimates.append(record_next_estimate(deployment))
    expect_readable(deployment, estimates)


def test_running_cluster_is_given_sites_and_replaces_a_destroyed_one(start_sites, gridse_binary, run_gridse):
    deployment = start_sites(list(SERVERS), f"--witness={WITNESS}")
    estimates = [record_next_estimate(deployment)]
    output = run_gridse("reconfigure", deployment.directory, f"--hosts={','.join(NAMED_HOSTS)}").stdout
    assert f"Added store-3 on {WITNESS}" in output
    restart_machines(reversed(deployment.machines))
    deployment.wait_for_recovery()

    destroyed = list_machines(deployment, "A")
    destroy_machines(destroyed)
    estimates.append(record_next_estimate(deployment))
    new_hosts = {machine.directory.name: f"127.0.0.1{index}" for index, machine in enumerate(destroyed)}
    run_gridse("reconfigure", deployment.directory, "--replace", ",".join(map("=".join, new_hosts.items())))
    restart_machines([machine for machine in deployment.machines if machine not in destroyed])
    with contextlib.ExitStack() as stack:
        for host in new_hosts.values():
            machine = Machine(gridse_binary, deployment.directory / "machines" / host, has_fake_clock=False)
            deployment.machines.append(stack.enter_context(contextlib.closing(machine)))
        stack.enter_context(deployment.start_replay())
        deployment.wait_for_recovery()
        destroy_machines(list_machines(deployment, "B"))
        estimates.append(record_next_estimate(deployment))
        expect_readable(deployment, estimates)


def test_init_gives_the_size_of_the_witness(run_gridse, workload_directory, tmp_path):
    options = (f"--hosts={','.join(NAMED_HOSTS[:-1])}", f"--witness={NAMED_HOSTS[-1]}", "--retention=30d")
    output = run_gridse("init", *options, "--network", workload_directory / "input.json", "--output", tmp_path).stdout
    assert "any one machine, or of one of the sites A, B, W" in output
    assert re.search(r"holds a store, which needs about [\d.]+ GB per day, or \d+ GB for the retention of 30d", output)
