"""Meters that repeat their last values, offline and on a cluster."""

import copy
import signal
import time

import numpy as np
import pytest

from gridse_check.reference.dataset import SENSORS, apply_update, iterate_elements
from gridse_check.simulation import PowerFlow
from small_networks import MeteredFeeder, find_element

from .harness import wait_until

LIVE_SNAPSHOT_COUNT = 5
PERIOD_MS = 500


class FreezingFeeder(MeteredFeeder):
    """After LIVE_SNAPSHOT_COUNT snapshots the loads double, and their meters and the far voltmeters stop."""

    def __init__(self):
        super().__init__()
        self.frozen_ids = sorted([*self.load_sensors.values(), *self.voltage_sensors[1:]])
        doubled = [{"id": load, "p_specified": 6e5, "q_specified": 2e5} for load in self.loads.values()]
        self.flows = PowerFlow(self.dataset), PowerFlow(apply_update(self.dataset, {"sym_load": doubled}))
        self.snapshots, self.rng = [], np.random.default_rng(1)

    def add_snapshot(self):
        is_frozen = len(self.snapshots) >= LIVE_SNAPSHOT_COUNT
        snapshot = self.flows[is_frozen].simulate_readings(self.rng)
        for sensor in iterate_elements(snapshot, *SENSORS):
            if is_frozen and sensor["id"] in self.frozen_ids:
                sensor.update(copy.copy(find_element(self.snapshots[-1], sensor["id"])))
        self.snapshots.append(snapshot)
        return snapshot


@pytest.fixture
def feeder():
    return FreezingFeeder()


def test_batch_leaves_frozen_values_out(case, feeder):
    case.write_files(feeder.dataset, [feeder.add_snapshot() for _ in range(LIVE_SNAPSHOT_COUNT + 3)])

    *_, last_live, _, _, last = case.estimate_files()

    assert (last_live.report["frozen_sensors"], last.report["frozen_sensors"]) == ([], feeder.frozen_ids)
    assert (last.suspect_zones, last.rejected_sensor_ids) == ([], set())
    assert last.compute_normalized_errors(abs(feeder.flows[1].node_voltages)).max() < 4
    assert case.estimate_files("--keep-bad-data")[-1].report["frozen_sensors"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="flicker between two steps sets the repetition limit")
def test_coarse_voltmeter_that_is_right_is_not_frozen(case, feeder):
    """The true voltage is near the middle of two steps, each of two sigmas, and then settles at one."""
    sensor_id = feeder.voltage_sensors[1]
    step = 2 * find_element(feeder.dataset, sensor_id)["u_sigma"]
    snapshots = [feeder.flows[0].simulate_readings(feeder.rng) for _ in range(12)]
    voltage = step * round(find_element(snapshots[0], sensor_id)["u_measured"] / step)
    for index, snapshot in enumerate(snapshots):
        find_element(snapshot, sensor_id)["u_measured"] = voltage + (step if index in (1, 3) else 0)
    case.write_files(feeder.dataset, snapshots)

    assert case.estimate_files()[-1].report["frozen_sensors"] == []


def publish_snapshot(cluster, make_snapshot, gateway_indices=(0, 1)):
    """Returns the ID of the next published snapshot and its frozen sensors."""
    while True:
        snapshot_id = (int(time.time() * 1000) // PERIOD_MS + 2) * PERIOD_MS
        frame = {"version": "1.0", "type": "update", "is_batch": False, "attributes": {}, "data": make_snapshot()}
        for index in gateway_indices:
            cluster.send_request("POST", f"/v1/snapshots/{snapshot_id}/streams/default", index, json=frame)
        path = f"/v1/estimates/{snapshot_id}/frozen"
        wait_until(lambda path=path: cluster.send_request("GET", path).ok, "the snapshot is decided")
        if (outcome := cluster.exchange_json("GET", path))["status"] == "published":
            return snapshot_id, outcome["frozen"]["id"]


def test_verdict_is_stored_and_outlasts_an_activation_and_a_restart(case, feeder, start_cluster, run_gridse):
    case.write_files(feeder.dataset)
    cluster = start_cluster("--period-ms", PERIOD_MS, network=case.directory / "input.json")

    while len(feeder.snapshots) < LIVE_SNAPSHOT_COUNT + 2:
        publish_snapshot(cluster, feeder.add_snapshot)
    snapshot_id, frozen_ids = publish_snapshot(cluster, feeder.add_snapshot)
    assert frozen_ids == feeder.frozen_ids
    assert set(frozen_ids).isdisjoint(cluster.exchange_json("GET", "/v1/estimates/latest/inputs")["readings"]["id"])
    assert "confirmed" in run_gridse("audit", "--cluster", cluster.cluster_file, snapshot_id).stdout

    feeder.add_line(feeder.nodes[-1], feeder.add_node())
    case.write_files(feeder.dataset)
    run_gridse("model", "activate", "--cluster", cluster.cluster_file, case.directory / "input.json")
    assert publish_snapshot(cluster, feeder.add_snapshot)[1] == feeder.frozen_ids

    old_pids = cluster.get_pids()
    for name in ("gateway-0", "gateway-1"):
        cluster.signal_node(name, signal.SIGKILL)
    wait_until(
        lambda: all(cluster.get_pids()[name] != old_pids[name] for name in ("gateway-0", "gateway-1")), "restart"
    )
    cluster.wait_until_ready()
    assert publish_snapshot(cluster, feeder.add_snapshot)[1] == feeder.frozen_ids


def test_gateway_that_restarts_before_a_verdict_adopts_it(case, feeder, start_cluster):
    case.write_files(feeder.dataset)
    cluster = start_cluster("--period-ms", PERIOD_MS, network=case.directory / "input.json")
    sensor_id = feeder.voltage_sensors[1]

    def publish_voltage(voltage, gateway_indices=(0, 1)):
        """Returns whether the sensor is frozen."""
        snapshot = feeder.flows[0].simulate_readings(feeder.rng)
        find_element(snapshot, sensor_id)["u_measured"] = voltage
        return sensor_id in publish_snapshot(cluster, lambda: snapshot, gateway_indices)[1]

    for voltage in (19_900, 19_910, 19_920, 19_930):
        assert not publish_voltage(voltage)
    cluster.kill_node("gateway-1")
    cluster.wait_until_ready()
    wait_until(lambda: publish_voltage(19_930), "the sensor is frozen")
    assert any(publish_voltage(19_930, gateway_indices=[1]) for _ in range(3))
