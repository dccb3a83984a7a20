"""An alarm outlasts the loss of the readings that have shown an error of the model."""

import copy
import time

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import remove_elements, write_dataset
from gridse_check.simulation import PowerFlow

from .harness import wait_until

PERIOD_MS = 500


def publish_readings(cluster, readings, zone_statuses=("fresh",), **origins):
    """Send `readings` until an estimate has them, and return the alarms after its evaluation."""
    frame = {"version": "1.0", "type": "update", "is_batch": False, "attributes": {}, "data": readings}
    frame["gridse"] = origins  # sensor IDs by origin, "held" or "pseudo"

    def publish_frame():
        snapshot_id = (int(time.time() * 1000) // PERIOD_MS + 2) * PERIOD_MS
        cluster.exchange_json("POST", f"/v1/snapshots/{snapshot_id}/streams/default", json=frame)
        estimate = cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}?wait_ms=10000")
        statuses = {zone["status"] for zone in estimate.get("zones", [])}
        return statuses and statuses <= set(zone_statuses) and snapshot_id

    published_id = wait_until(publish_frame, f"the zones of an estimate are {zone_statuses}")
    wait_until(
        lambda: (cluster.exchange_json("GET", "/v1/alarms")["complete_snapshot_id"] or 0) >= published_id,
        f"snapshot {published_id} is evaluated",
    )
    return cluster.exchange_json("GET", "/v1/alarms")["alarms"]


@pytest.fixture
def check_alarm_stays_active(start_cluster, tmp_path):
    def check_loss(model, truth, lost_sensor_ids):
        write_dataset(tmp_path / "network.json", model)
        cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=tmp_path / "network.json")
        cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
        flow, generator = PowerFlow(truth), np.random.default_rng(1)
        wait_until(lambda: publish_readings(cluster, flow.simulate_readings(generator)), "an alarm is raised")
        (alarm,) = publish_readings(cluster, remove_elements(flow.simulate_readings(generator), lost_sensor_ids))
        if alarm["state"] != "active":
            pytest.fail(f"the loss of the sensors {lost_sensor_ids} has cleared {alarm}")

    return check_loss


def test_overvoltage_from_an_unreported_shunt_outlasts_its_voltmeters(check_alarm_stays_active):
    builder = NetworkBuilder()
    node = builder.add_node(10e3)
    builder.add_source(node)
    builder.add_voltage_sensor(node)
    sensor_ids = []
    for _ in range(4):
        builder.add_line(node, node := builder.add_node(10e3), r1=0.6, x1=1, c1=0)
        builder.add_power_sensor(builder.add_load(node, 7e4 + 2e4j), 2e3)
        sensor_ids.append(builder.add_voltage_sensor(node))
    shunt = builder.add_element("shunt", node=node, status=1, g1=0, b1=0.012)
    truth = copy.deepcopy(builder.dataset)
    builder.elements[shunt]["status"] = 0
    check_alarm_stays_active(builder.dataset, truth, sensor_ids)


def test_overload_from_a_wrong_parallel_tap_outlasts_its_flow_sensors(check_alarm_stays_active):
    builder = NetworkBuilder()
    primary, secondary = builder.add_node(), builder.add_node(400)
    builder.add_source(primary, u_ref=1)
    builder.add_voltage_sensor(primary)
    builder.add_power_sensor(builder.add_load(secondary, 5.4e5 + 1.6e5j), 1.5e3)
    transformers = [builder.add_transformer(primary, secondary, 4e5, uk=0.04, pk=2400, tap_pos=tap) for tap in (-2, 0)]
    sensor_ids = [builder.add_power_sensor(transformer, 1.5e3, branch_end=1) for transformer in transformers]
    sensor_ids.append(builder.add_voltage_sensor(secondary))
    truth = copy.deepcopy(builder.dataset)
    builder.elements[transformers[0]]["tap_pos"] = 0
    check_alarm_stays_active(builder.dataset, truth, sensor_ids)
