"""Faults that the readings cannot tell from another explanation."""

import numpy as np
import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder, find_element


def test_error_bar_covers_a_lone_meter_with_a_small_gain_error_at_an_unmetered_load(case):
    feeder = Feeder(4)
    feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    low_node = feeder.add_node(400)
    feeder.add_transformer(feeder.nodes[-1], low_node, 4e5, uk=0.04)
    feeder.add_load(low_node, 2e5 + 6e4j)
    sensor = feeder.add_voltage_sensor(low_node, 0.004)
    flow = PowerFlow(feeder.dataset)
    readings = flow.simulate_readings()
    find_element(readings, sensor)["u_measured"] *= 0.97

    estimate = case.estimate_network(apply_update(feeder.dataset, readings))

    assert estimate.suspect_zones or estimate.compute_normalized_errors(abs(flow.node_voltages)).max() < 6


@pytest.mark.parametrize("tap_position", [3, 4])
def test_undervoltage_of_a_lone_meter_behind_an_unreported_tap_lists_both_causes(case, tap_position):
    """A sensor that reads 7 to 10% low at the reported tap position gives the same readings."""
    feeder = Feeder(2)
    for _ in range(2):
        feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    low_node = feeder.add_node(400)
    transformer = feeder.add_transformer(feeder.nodes[-1], low_node, 4e5, uk=0.06, tap_min=-4, tap_max=4, tap_size=500)
    feeder.add_load(low_node, 3e5 + 9e4j)
    sensor = feeder.add_voltage_sensor(low_node, 0.002)
    true_states = {"transformer": [{"id": transformer, "tap_pos": tap_position}]}
    readings = PowerFlow(apply_update(feeder.dataset, true_states)).simulate_readings()

    estimate = case.estimate_network(apply_update(feeder.dataset, readings))

    bus = estimate.elements[low_node]
    assert bus["u_pu"] == pytest.approx(find_element(readings, sensor)["u_measured"] / 400, abs=0.004)
    magnitude_at_reported_tap = abs(PowerFlow(feeder.dataset).node_voltages[-1])
    # The error bar covers that state at 4.5 sigma, together with the uncertainty of its load.
    assert 2.5 < (magnitude_at_reported_tap - bus["u_pu"]) / bus["u_sigma_pu"] < 4.5
    causes = {(cause["id"], cause["kind"]) for cause in estimate.report["causes"]}
    assert causes >= {(transformer, "tap_position"), (sensor, "sensor_fault")}


def estimate_shunts(case, rated_powers, wrong_count, node_indices=(3, 3, 3)):
    """Returns the estimate, and each shunt's share of its rated power. All are reported on; `wrong_count` are off."""
    feeder = MeteredFeeder()
    shunts = [
        feeder.add_element("shunt", node=feeder.nodes[index], status=1, g1=0, b1=power / 20e3**2)
        for power, index in zip(rated_powers, node_indices, strict=False)
    ]
    true_states = {"shunt": [{"id": shunt, "status": 0} for shunt in shunts[:wrong_count]]}
    readings = PowerFlow(apply_update(feeder.dataset, true_states)).simulate_readings()
    estimate = case.estimate_network(apply_update(feeder.dataset, readings))
    return estimate, np.array([estimate.elements[shunt].get("q", np.nan) for shunt in shunts]) / -np.array(rated_powers)


def test_tripped_shunt_beside_a_smaller_one_has_no_power(case):
    _, shares = estimate_shunts(case, [1e6, 6.7e5], wrong_count=1)

    assert shares == pytest.approx([0, 1], abs=0.1)


@pytest.mark.parametrize(("shunt_count", "wrong_count"), [(2, 1), (2, 2), (3, 1), (3, 2)])
def test_equal_shunts_with_wrong_statuses_reject_no_good_sensor(case, shunt_count, wrong_count):
    estimate, shares = estimate_shunts(case, [1e6] * shunt_count, wrong_count)

    assert estimate.rejected_sensor_ids == set()
    assert shares.sum() == pytest.approx(shunt_count - wrong_count, abs=0.1)


def test_equal_shunts_with_one_wrong_status_get_no_impossible_power(case):
    estimate, shares = estimate_shunts(case, [1e6, 1e6], wrong_count=1)

    assert estimate.suspect_zones or not any(abs(shares - 0.5) < 0.3)


def test_equal_shunts_with_one_wrong_status_make_their_zone_suspect_and_are_not_named(case):
    estimate, _ = estimate_shunts(case, [1e6] * 3, wrong_count=1)

    assert estimate.suspect_zones
    assert estimate.named_element_ids == set()


@pytest.mark.parametrize("node_indices", [(3, 3), (3, 8), (8, 3)], ids=str)
@pytest.mark.parametrize("rated_powers", [(1e5, 1e6), (1e5, 3e6), (3e5, 1e6), (3e5, 3e6)], ids=str)
def test_tripped_shunt_beside_a_much_larger_one_has_no_power(case, rated_powers, node_indices):
    _, shares = estimate_shunts(case, rated_powers, wrong_count=1, node_indices=node_indices)

    assert shares == pytest.approx([0, 1], abs=0.1)


def estimate_faulty_reactive_flow(case, gain):
    """Returns the estimate, the only flow sensor, whose Q has `gain`, and each capacitor's share of its rated power."""
    feeder = Feeder(node_count=8)
    for node in feeder.nodes[:3]:
        feeder.add_voltage_sensor(node, 0.002)
    flow_sensor = feeder.add_power_sensor(feeder.lines[0], 2e4)
    for load in feeder.loads.values():
        feeder.elements[load].update(p_specified=1e5, q_specified=1e4)
        feeder.add_power_sensor(load, 2e3)
    rated_powers = {
        feeder.add_element("shunt", node=feeder.nodes[index], status=1, g1=0, b1=power / 20e3**2): power
        for index, power in ((3, 6e5), (6, 9e5))
    }
    network = feeder.simulate_network()
    find_element(network, flow_sensor)["q_measured"] *= gain
    estimate = case.estimate_network(network)
    return estimate, flow_sensor, [-estimate.elements[shunt]["q"] / power for shunt, power in rated_powers.items()]


def test_reversed_reactive_flow_is_rejected_above_two_capacitors(case):
    estimate, flow_sensor, shares = estimate_faulty_reactive_flow(case, gain=-1)

    assert estimate.rejected_sensor_ids == {flow_sensor}
    assert shares == pytest.approx([1, 1], abs=0.1)


def test_zero_reactive_flow_disconnects_no_capacitor_without_a_flag(case):
    estimate, _, shares = estimate_faulty_reactive_flow(case, gain=0)

    assert estimate.suspect_zones or shares == pytest.approx([1, 1], abs=0.1)


@pytest.mark.parametrize("sentinel", [2**31 - 1, -3.4e38])
def test_sentinel_on_an_open_branch_makes_no_zone_suspect(case, sentinel):
    feeder = MeteredFeeder()
    sensor = feeder.add_power_sensor(feeder.add_line(feeder.nodes[2], feeder.nodes[-1], to_status=0))
    network = feeder.simulate_network()
    find_element(network, sensor)["p_measured"] = sentinel

    assert case.estimate_network(network).suspect_zones == []


def test_good_flow_keeps_its_influence_against_faulty_load_meters(case):
    flow_sensor = 597914733
    case.generate_files("--seed=1", "--scale=0.1", "--snapshots=1", "--conditions=field")
    (snapshot,) = case.iterate_generated_snapshots()
    if flow_sensor in snapshot.bad_sensor_ids:
        pytest.fail(f"the generator made sensor {flow_sensor} faulty")

    (estimate,) = case.estimate_files()

    sigma = find_element(snapshot.dataset, flow_sensor)["power_sigma"]
    assert abs(estimate.elements[flow_sensor]["p_residual"]) < 6 * sigma


# Its few readings cannot show the larger errors.
DECLARED_TOLERANCES = {"impedance": 0.36, "ratio": 0.009, "instrument": 0.009, "resistance": 0.18, "tap_fault": 0.09}


@pytest.mark.parametrize(
    ("seed", "scale", "tolerances"),
    [
        (1402, 0.1, {}),
        (1405, 0.1, {}),
        (1400, 0.05, DECLARED_TOLERANCES),
        pytest.param(1400, 0.05, {}, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K125")),
    ],
)
def test_intervals_cover_a_sparsely_metered_network_with_three_times_the_usual_errors(case, seed, scale, tolerances):
    case.tolerances = tolerances
    case.generate_files(
        f"--seed={seed}", f"--scale={scale}", "--snapshots=1", "--conditions=field", "--metering=sparse", "--severity=3"
    )
    (snapshot,) = case.iterate_generated_snapshots()

    (estimate,) = case.estimate_files()

    assert np.mean(estimate.compute_normalized_errors(abs(snapshot.true_voltages)) < 1.96) > 0.9


def test_undeclared_errors_of_three_times_the_usual_size_leave_no_value_far_outside_its_error_bar(case):
    case.generate_files(
        "--seed=1400", "--scale=0.05", "--snapshots=1", "--conditions=field", "--metering=sparse", "--severity=3"
    )
    (snapshot,) = case.iterate_generated_snapshots()

    errors = case.estimate_files()[0].compute_normalized_errors(abs(snapshot.true_voltages))

    assert np.mean(errors < 1.96) > 0.75
    assert errors.max() < 3.5


def test_tolerance_with_few_degrees_of_freedom_does_not_rise_alone(case):
    case.generate_files("--seed=57010", "--scale=0.05", "--snapshots=1", "--conditions=field")

    (estimate,) = case.estimate_files()

    assert estimate.report["tolerances"]["impedance"] <= 0.12


def test_village_with_good_meters_and_a_few_silent_ones_has_values(case):
    case.generate_files("--seed=16", "--scale=0.4", "--snapshots=1", "--conditions=field", "--metering=sparse")

    (estimate,) = case.estimate_files()

    assert [node["id"] for node in estimate.output["node"] if node.get("reason") == "sigma_above_limit"] == []
