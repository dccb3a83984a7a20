"""Each kind of gross error, on a feeder whose redundancy identifies any one wrong sensor."""

import json
import math

import pytest

from gridse_check.reference.dataset import remove_elements
from gridse_check.reference.estimator import compute_reference_estimate
from small_networks import Feeder, MeteredFeeder, assert_inaccurate_nodes_are_suspect, find_element

SCALE_FACTORS = {
    "spike": 1.2,
    "sqrt3": math.sqrt(3),
    "1/sqrt3": 1 / math.sqrt(3),
    "kilo": 1e3,
    "milli": 1e-3,
    "zero": 0,
}
POWER_SCALE_FACTORS = SCALE_FACTORS | {"reversed": -1}


def scale_reading(network, sensor_id, factor):
    sensor = find_element(network, sensor_id)
    for attribute in sensor.keys() & {"u_measured", "p_measured", "q_measured"}:
        sensor[attribute] *= factor


def assert_rejects_exactly(estimate, network, bad_sensors):
    """The tolerance allows for gridse's keeping the good value of a sensor that the reference loses entirely."""
    reference = compute_reference_estimate(remove_elements(network, bad_sensors))
    assert estimate.rejected_sensor_ids == bad_sensors
    assert set(estimate.statuses) == {"estimated"}
    assert all(estimate.compute_errors(reference.voltages) < reference.sigmas)


@pytest.mark.parametrize("kind", SCALE_FACTORS)
@pytest.mark.parametrize("node_index", [0, 5])
def test_scaled_voltage_is_rejected(case, zone_option, node_index, kind):
    feeder = MeteredFeeder()
    network, sensor = feeder.simulate_network(), feeder.voltage_sensors[node_index]
    scale_reading(network, sensor, SCALE_FACTORS[kind])

    assert_rejects_exactly(case.estimate_network(network, zone_option), network, {sensor})


@pytest.mark.parametrize("kind", POWER_SCALE_FACTORS)
@pytest.mark.parametrize("terminal", ["load", "feeder_head"])
def test_scaled_power_is_rejected(case, zone_option, terminal, kind):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    sensor = feeder.load_sensors[feeder.nodes[5]] if terminal == "load" else feeder.line_sensors[0]
    scale_reading(network, sensor, POWER_SCALE_FACTORS[kind])

    assert_rejects_exactly(case.estimate_network(network, zone_option), network, {sensor})


@pytest.mark.parametrize("terminal", ["load", "feeder_head"])
def test_error_that_cannot_be_located_leaves_no_wrong_value_unflagged(case, zone_option, terminal):
    feeder = Feeder(12)
    feeder.add_voltage_sensor(feeder.nodes[0])
    load_sensors = [feeder.add_power_sensor(load) for load in feeder.loads.values()]
    head_sensor = feeder.add_power_sensor(feeder.lines[0])
    network = feeder.simulate_network()
    find_element(network, load_sensors[5] if terminal == "load" else head_sensor)["p_measured"] += 5e6

    assert_inaccurate_nodes_are_suspect(case.estimate_network(network, zone_option), feeder)


def test_overload_that_no_other_reading_contradicts_is_kept(case, zone_option):
    feeder = Feeder(31)
    for load in feeder.loads.values():
        feeder.elements[load] |= {"p_specified": 70e3, "q_specified": 0}
        feeder.add_power_sensor(load)
    feeder.add_voltage_sensor(feeder.nodes[0])
    overloaded_load = feeder.loads[feeder.nodes[-1]]
    feeder.elements[overloaded_load]["p_specified"] = 500e3
    network = feeder.simulate_network()
    find_element(network, overloaded_load)["p_specified"] = 70e3

    estimate = case.estimate_network(network, zone_option)

    assert estimate.rejected_sensor_ids == set()
    assert estimate.elements[overloaded_load]["p"] == pytest.approx(500e3, rel=0.05)


def test_frozen_value_is_rejected_once_the_load_has_changed(case, zone_option):
    feeder = MeteredFeeder()
    node = feeder.nodes[6]
    frozen_sensor = find_element(feeder.simulate_network(), feeder.load_sensors[node])
    feeder.elements[feeder.loads[node]]["p_specified"] *= 1.5
    network = feeder.simulate_network()
    find_element(network, frozen_sensor["id"]).update(frozen_sensor)

    assert_rejects_exactly(case.estimate_network(network, zone_option), network, {frozen_sensor["id"]})


@pytest.mark.parametrize("clock_offset_s", [1e-4, 1e-3, 1e-2])
@pytest.mark.parametrize("node_index", [0, 6])
def test_phasor_with_a_clock_offset_is_rejected(case, zone_option, node_index, clock_offset_s):
    feeder = MeteredFeeder()
    network, sensor = feeder.simulate_network(), feeder.voltage_sensors[node_index]
    find_element(network, sensor)["u_angle_measured"] += math.tau * 50 * clock_offset_s

    assert_rejects_exactly(case.estimate_network(network, zone_option), network, {sensor})


def test_several_simultaneous_errors_are_all_rejected(case, zone_option):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    factors = {
        feeder.voltage_sensors[1]: 1 / math.sqrt(3),
        feeder.voltage_sensors[7]: 1.05,
        feeder.load_sensors[feeder.nodes[2]]: -1,
        feeder.line_sensors[5]: 0,
        feeder.load_sensors[feeder.nodes[9]]: 1000,
    }
    for sensor, factor in factors.items():
        scale_reading(network, sensor, factor)

    assert_rejects_exactly(case.estimate_network(network, zone_option), network, set(factors))


@pytest.mark.parametrize("seed", [33, 72])
def test_no_thousandfold_load_beside_a_busbar_or_a_tie_is_kept(case, seed):
    case.generate_files(f"--seed={seed}", "--snapshots=3", "--gross-errors=0.02")
    snapshots = json.loads((case.directory / "errors.json").read_bytes())["snapshots"]

    for estimate, snapshot in zip(case.estimate_files(), snapshots, strict=True):
        sensors = {error["sensor_id"] for error in snapshot["gross_errors"] if error["normalized_error"] > 30_000}
        assert len(sensors) > 50
        assert sensors - estimate.rejected_sensor_ids == set()


def test_report_gives_the_reading_the_expected_value_and_the_normalized_residual(case, zone_option):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    sensor = find_element(network, feeder.voltage_sensors[5])
    scale_reading(network, sensor["id"], 1.05)

    estimate = case.estimate_network(network, zone_option)

    (rejection,) = estimate.report["rejected_sensors"]
    assert rejection["id"] == sensor["id"]
    assert rejection["measured"] == pytest.approx(sensor["u_measured"])
    assert rejection["expected"] == pytest.approx(estimate.elements[feeder.nodes[5]]["u"], abs=sensor["u_sigma"])
    error_in_sigmas = (rejection["measured"] - rejection["expected"]) / sensor["u_sigma"]
    assert error_in_sigmas / 2 < abs(rejection["normalized_residual"]) < 1.05 * error_in_sigmas


def test_report_lists_exactly_the_sensors_that_nothing_can_check(case, zone_option):
    feeder = Feeder(8)
    voltage_sensor = feeder.add_voltage_sensor(feeder.nodes[0])
    _, *critical_flow_sensors = (feeder.add_power_sensor(line) for line in feeder.lines)
    feeder.add_power_sensor(feeder.source)
    network = feeder.simulate_network()
    for load in network["sym_load"]:
        del load["p_specified"]  # Its prior would check the flows.

    estimate = case.estimate_network(network, zone_option)

    assert set(estimate.report["unchecked_sensors"]) == {voltage_sensor, *critical_flow_sensors}


def test_meter_that_decides_a_status_is_not_rejected_by_a_coordinator(case):
    """Its neighbor's reading is missing, which only their zone knows."""
    case.generate_files("--seed=14", "--scale=0.05", "--snapshots=4", "--conditions=field", "--severity=2")
    snapshot, *_ = case.iterate_generated_snapshots()

    assert case.estimate_files("--weights")[0].find_disagreements(snapshot.dataset) == {}
