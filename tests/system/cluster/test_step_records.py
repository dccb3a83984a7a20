"""The steps of a cluster's readings in an exported case, and at a gateway that has restarted."""

import signal

import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from test_flow_steps import NORMAL_SNAPSHOT_COUNT, HeadMeteredFeeder, expect_known_issue

from .harness import wait_until
from .test_frozen_readings import PERIOD_MS, publish_snapshot


@pytest.fixture
def feeder():
    return HeadMeteredFeeder()


@pytest.fixture
def cluster(case, feeder, start_cluster):
    case.write_files(feeder.dataset)
    return start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=case.directory / "input.json")


def publish_state(cluster, feeder, true_state, gateway_indices=(0, 1)):
    """Returns the snapshot ID, and whether its inputs list a step."""
    flow = PowerFlow(apply_update(feeder.dataset, true_state))
    snapshot_id, _ = publish_snapshot(cluster, lambda: flow.simulate_readings(feeder.rng), gateway_indices)
    return snapshot_id, "steps" in cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}/inputs")


def publish_normal_states(cluster, feeder):
    for _ in range(NORMAL_SNAPSHOT_COUNT):
        publish_state(cluster, feeder, {})


@expect_known_issue("K631: an exported case has no steps")
def test_exported_case_reproduces_the_error_bars_of_a_step(case, feeder, cluster, run_gridse):
    has_step = False
    while not has_step:  # A gap between the frames restarts the sensor's history.
        publish_normal_states(cluster, feeder)
        snapshot_id, has_step = publish_state(cluster, feeder, feeder.open_line(15))
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot", snapshot_id, "--output", case.directory)

    (estimate,) = case.estimate_files()

    assert estimate.elements[feeder.nodes[-1]]["u_sigma_pu"] > 0.15


@expect_known_issue("K630: the gateways exchange steps, but no histories")
def test_gateway_that_has_restarted_finds_a_step(feeder, cluster):
    publish_normal_states(cluster, feeder)
    old_pid = cluster.get_pids()["gateway-1"]
    cluster.signal_node("gateway-1", signal.SIGKILL)
    wait_until(lambda: cluster.get_pids()["gateway-1"] != old_pid, "gateway-1 has restarted")
    cluster.wait_until_ready()

    _, has_step = publish_state(cluster, feeder, feeder.open_line(15), gateway_indices=[1])

    assert has_step
