"""A voltage sensor that no other confirms proves neither a voltage nor a wrong tap."""

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element

SNAPSHOT_COUNT = 60
DEEP_HIDDEN_SAG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K111: the sag exceeds 6 sigma")


def build_substation(has_low_voltage_sensors):
    """Returns the builder and its voltage sensors: two at 110 kV, one at 20 kV, and any at 400 V."""
    builder = NetworkBuilder()
    high_node, busbar = builder.add_node(110e3), builder.add_node()
    builder.add_source(high_node)
    builder.add_transformer(high_node, busbar, 4e7, uk=0.12, tap_min=-9, tap_max=9, tap_size=1375)
    sensors = [builder.add_voltage_sensor(node, 0.002) for node in (high_node, high_node, busbar)]
    for _ in range(3):
        parent = busbar
        for index in range(8):
            node, low_node = builder.add_node(), builder.add_node(400)
            line = builder.add_line(parent, node, 0.6)
            if index == 0:
                builder.add_power_sensor(line, 7e3)
            builder.add_transformer(node, low_node, 4e5, uk=0.04)
            builder.add_power_sensor(builder.add_load(low_node, 1.4e5 + 4e4j), 3e3)
            if has_low_voltage_sensors:
                sensors.append(builder.add_voltage_sensor(low_node, 0.004))
            parent = node
    return builder, sensors


def estimate_with_gain(case, builder, sensor, gain):
    """Returns the estimates, and each one's largest error in standard deviations."""
    flow, rng = PowerFlow(builder.dataset), np.random.default_rng(1)
    updates = [flow.simulate_readings(rng) for _ in range(SNAPSHOT_COUNT)]
    for update in updates:
        next(row for row in update["sym_voltage_sensor"] if row["id"] == sensor)["u_measured"] *= gain
    case.write_files(builder.dataset, updates)
    estimates = case.estimate_files()
    assert all(np.isfinite(get_node_column(estimate.output, "u_pu")).all() for estimate in estimates)
    return estimates, [abs(estimate.compute_normalized_errors(abs(flow.node_voltages))).max() for estimate in estimates]


@pytest.mark.parametrize("gain", [0.93, 0.97, 1.02, 1.06])
def test_error_bar_covers_a_faulty_low_voltage_meter(case, gain):
    builder, sensors = build_substation(has_low_voltage_sensors=True)

    estimates, errors = estimate_with_gain(case, builder, sensors[8], gain)

    assert max(errors) < 6
    assert not any(estimate.suspect_zones for estimate in estimates)


def test_faulty_meter_stays_in_doubt_with_a_large_tap_error(case):
    builder, sensors = build_substation(has_low_voltage_sensors=True)

    _, errors = estimate_with_gain(case, builder, sensors[8], 1.06)

    assert np.median(errors) < 3


@pytest.mark.parametrize("gain", [0.96, 1.025, 1.04])
def test_faulty_busbar_sensor_names_no_tap(case, gain):
    builder, sensors = build_substation(has_low_voltage_sensors=False)

    estimates, errors = estimate_with_gain(case, builder, sensors[2], gain)

    assert not any(estimate.report["rejected_states"] for estimate in estimates)
    assert max(errors) < 6


def estimate_faulty_feeder(case, feeder, sensor, gain):
    """Returns the errors in standard deviations after eight good snapshots, and the last of those."""
    flow, rng = PowerFlow(feeder.dataset), np.random.default_rng(1)
    updates = [flow.simulate_readings(rng) for _ in range(9)]
    find_element(updates[-1], sensor)["u_measured"] *= gain
    case.write_files(feeder.dataset, updates)
    *_, good, faulty = case.estimate_files()
    return faulty.compute_normalized_errors(abs(flow.node_voltages)), good.elements


@pytest.mark.parametrize("gain", [0.6, 0.88, 0.95, 1.03, 1.08, 1.2])
def test_error_bars_cover_the_fault_of_the_only_voltage_sensor(case, gain):
    """A supply voltage that has changed by `gain` gives the same readings."""
    feeder = Feeder(6)
    sensor = feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)

    errors, good = estimate_faulty_feeder(case, feeder, sensor, gain)

    assert len(errors) == len(feeder.nodes)
    assert errors.max() < 5
    assert good[feeder.nodes[0]]["u_sigma_pu"] < 0.025


@pytest.mark.parametrize(
    ("true_voltage", "gain"), [(0.9, 1.11), (0.88, 1.14), (0.88, 1.2), pytest.param(0.82, 1.22, marks=DEEP_HIDDEN_SAG)]
)
def test_error_bars_cover_a_sag_that_the_only_voltage_sensor_hides(case, true_voltage, gain):
    feeder = Feeder(6)
    sensor = feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    true_network = apply_update(feeder.dataset, {"source": [{"id": feeder.source, "u_ref": true_voltage}]})
    flow = PowerFlow(true_network)
    network = apply_update(feeder.dataset, flow.simulate_readings(np.random.default_rng(1)))
    find_element(network, sensor)["u_measured"] *= gain

    errors = case.estimate_network(network).compute_normalized_errors(abs(flow.node_voltages))

    assert len(errors) == len(feeder.nodes)
    assert abs(errors).max() < 6


@pytest.mark.parametrize("gain", [0.88, 0.94, 0.97, 1.03, 1.06])
def test_error_bars_cover_the_fault_of_a_lone_sensor_beside_unmetered_loads(case, gain):
    """Other loads give the same readings. The value of a good sensor stays."""
    feeder = Feeder(8)
    for line in feeder.lines:
        feeder.elements[line]["r1"] = 3
    for _ in range(2):
        feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    sensor = feeder.add_voltage_sensor(feeder.nodes[-1], 0.002)

    errors, good = estimate_faulty_feeder(case, feeder, sensor, gain)

    assert len(errors) == len(feeder.nodes)
    assert errors.max() < 6
    assert abs(good[sensor]["u_residual"]) < 0.001 * 20e3
