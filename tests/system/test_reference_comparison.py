"""Checks that the comparison with the reference accepts correct estimates and reports injected errors."""

from dataclasses import replace

import numpy as np
import pytest

from gridse_check.case import EXACT_MODEL
from gridse_check.comparison import (
    CONVERGED_LIMITS,
    ONE_PASS_LIMITS,
    Comparison,
    PublishedNodes,
)
from gridse_check.network_builder import NetworkBuilder
from gridse_check.planted_errors import PLANTED_ERRORS, scale_variances
from gridse_check.reference.calibration import parse_calibration
from gridse_check.reference.dataset import apply_update, remove_elements
from gridse_check.reference.error_model import PLAIN_WLS
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.reference.weights import BUS_LEG, NO_WEIGHT, parse_weights
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder, find_element


def create_correct_comparison(network, model=PLAIN_WLS):
    """Returns the comparison of the reference with a copy of itself, which may be edited before its first use."""
    reference = compute_reference_estimate(network, model)
    columns = reference.statuses, abs(reference.voltages), np.angle(reference.voltages), reference.sigmas
    return Comparison(PublishedNodes([node["id"] for node in network["node"]], *map(np.copy, columns)), reference)


def test_correct_estimate_is_accepted():
    assert create_correct_comparison(MeteredFeeder().simulate_network()).find_disagreements(CONVERGED_LIMITS) == {}


@pytest.mark.parametrize("status", ["magnitude_only", "inferred", "unobservable", "deenergized"])
def test_wrong_status_is_reported(status):
    comparison = create_correct_comparison(MeteredFeeder().simulate_network())

    comparison.published.statuses[5] = status

    assert comparison.find_disagreements(ONE_PASS_LIMITS).keys() == {"status"}


@pytest.mark.parametrize(("limits", "error"), [(ONE_PASS_LIMITS, 5e-4), (CONVERGED_LIMITS, 2e-5)])
@pytest.mark.parametrize(
    ("column", "expected"), [("magnitudes", "magnitude"), ("angles", "angle"), ("sigmas", "relative sigma")]
)
def test_wrong_value_is_reported(limits, error, column, expected):
    comparison = create_correct_comparison(MeteredFeeder().simulate_network())

    getattr(comparison.published, column)[5] += error

    assert comparison.find_disagreements(limits).keys() == {expected}


@pytest.fixture
def field_network(case):
    """A snapshot with rejected sensors and a silent feeder, for which `case` has the learned tolerances."""
    case.generate_files("--scale=0.05", "--seed=1", "--snapshots=1", "--conditions=field")
    (snapshot,), (estimate,) = case.iterate_generated_snapshots(), case.estimate_files()
    assert estimate.rejected_sensor_ids and "inferred" in estimate.statuses
    case.tolerances = estimate.report["tolerances"]
    return snapshot.dataset


def test_estimate_under_field_conditions_is_accepted(case, field_network):
    assert case.estimate_network(field_network, "--weights").find_disagreements(field_network) == {}


def calibrate_case(case, conditions, snapshot_count):
    snapshots = f"--snapshots={snapshot_count}", "--snapshot-step=30"
    case.generate_files("--scale=0.02", "--seed=1", f"--conditions={conditions}", *snapshots)
    return parse_calibration(case.calibrate_files())


def estimate_calibrated_snapshot(case, conditions):
    calibrate_case(case, conditions, 24)
    *_, snapshot = case.iterate_generated_snapshots()
    return snapshot.dataset, case.estimate_files("--weights", "--calibration=calibration.json")[-1]


def test_only_the_right_calibration_is_accepted(case):
    earlier = calibrate_case(case, "field", 12)
    network, estimate = estimate_calibrated_snapshot(case, "field")

    def find_disagreements(**entries):
        return replace(estimate, calibration=estimate.calibration._replace(**entries)).find_disagreements(network)

    assert find_disagreements() == {}
    assert "listed mean" in find_disagreements(**earlier._asdict())
    assert "magnitude" in find_disagreements(branches={})
    assert "relative sigma" in find_disagreements(systematic_sigmas={})
    all_faulty = {key: entry | {"faulty": True} for key, entry in estimate.calibration.sensors.items()}
    assert "fault probability" in find_disagreements(sensors=all_faulty)


def test_held_and_pseudo_values_need_their_further_variance(case):
    network, estimate = estimate_calibrated_snapshot(case, "harsh")

    assert estimate.find_disagreements(network) == {}
    for component, origin in ("power", "held"), ("power", "pseudo"), ("voltage", "held"):
        ids = {item["id"] for item in network[f"sym_{component}_sensor"] if estimate.origins.get(item["id"]) == origin}
        assert "listed variance" in scale_variances(estimate, ids, 0.9).find_disagreements(network)


def test_disputed_flow_is_accepted(case):
    """A tie is reported wrongly. The substation confirms a head flow that its feeder has rejected."""
    switching = "--switch-every=2", "--unreported-switch-every=1"
    case.generate_files("--scale=0.02", "--seed=224", "--snapshots=5", "--conditions=field", *switching)
    *_, snapshot = case.iterate_generated_snapshots()

    estimate = case.estimate_files("--weights")[-1]

    weights = parse_weights(estimate.report["weights"])
    assert any(weights.get((line["id"], 0), NO_WEIGHT).is_disputed_branch for line in snapshot.dataset["line"])
    assert estimate.find_disagreements(snapshot.dataset) == {}


def test_mean_of_a_branch_inside_a_feeder_is_reported(case):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    estimate = case.estimate_network(network, "--weights")
    weights = estimate.report["weights"]

    weights["mean_0"][weights["id"].index(feeder.lines[-1])] = 1e-3

    assert "disputed branch" in estimate.find_disagreements(network)


@pytest.mark.parametrize(("offset", "is_reported"), [(2 * np.pi, False), (1e-3, True)])
def test_listed_angle_is_compared_modulo_a_full_turn(case, offset, is_reported):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    estimate = case.estimate_network(network, "--weights")
    weights = estimate.report["weights"]

    weights["mean_1"][weights["id"].index(feeder.voltage_sensors[0])] += offset

    assert ("listed mean" in estimate.find_disagreements(network)) == is_reported


def test_deenergized_bus_of_a_stale_zone_is_stale(case):
    network = MeteredFeeder().simulate_network()
    network["line"][-1]["to_status"] = 0
    estimate = case.estimate_network(network)
    assert "deenergized" in estimate.statuses

    options = {f"--stale-feeder={zone['feeder_id']}" for zone in estimate.report["zones"]}

    assert case.estimate_network(network, "--weights", *options).find_disagreements(network) == {}


@pytest.mark.parametrize("plant_error", PLANTED_ERRORS)
def test_planted_error_is_reported_under_field_conditions(case, field_network, plant_error):
    estimate = plant_error(case, field_network, case.estimate_network(field_network, "--weights"))

    assert PLANTED_ERRORS[plant_error] in estimate.find_disagreements(field_network)


@pytest.mark.parametrize(
    ("component", "factor", "expected"),
    [
        ("sym_voltage_sensor", 0.9, "listed variance"),
        ("sym_power_sensor", 0.9, "listed variance"),
        ("sym_voltage_sensor", 1.1, "doubted reading"),
        ("sym_power_sensor", 1.1, "doubted reading"),
        ("line", 0.5, "listed branch"),
        ("line", 2, "listed branch"),
    ],
)
def test_unjustified_weights_are_reported(case, field_network, component, factor, expected):
    estimate = case.estimate_network(field_network, "--weights")

    estimate = scale_variances(estimate, {element["id"] for element in field_network[component]}, factor)

    assert expected in estimate.find_disagreements(field_network)


def test_doubted_parallel_taps_may_have_one_step_of_further_variance(case):
    """The flows show that one of two taps is wrong, and the voltages do not show which."""
    builder = NetworkBuilder()
    nodes = builder.add_node(110e3), builder.add_node(20e3)
    builder.add_source(nodes[0])
    builder.add_load(nodes[1], 3e6 + 1e6j)
    transformer_ids = [builder.add_transformer(*nodes, 40e6, uk=0.13, tap_size=1650) for _ in range(2)]
    for transformer_id in transformer_ids:
        builder.add_power_sensor(transformer_id, 7e4, branch_end=1)
    for node in nodes:
        builder.add_voltage_sensor(node, 5e-3, has_angle=True)
    network = apply_update(builder.dataset, PowerFlow(builder.dataset).simulate_readings(np.random.default_rng(1)))
    find_element(network, transformer_ids[0])["tap_pos"] = 1
    case.tolerances = EXACT_MODEL | {"tap_fault": 0.01}

    estimate = case.estimate_network(network, "--weights")

    assert "listed branch" not in estimate.find_disagreements(network)
    assert "listed branch" in scale_variances(estimate, set(transformer_ids), 10).find_disagreements(network)


def test_gross_error_that_keeps_its_weight_is_reported(case):
    network = MeteredFeeder().simulate_network()
    estimate = case.estimate_network(network, "--weights")
    sensor, weights = network["sym_voltage_sensor"][-1], estimate.report["weights"]

    sensor["u_measured"] *= 1.1
    weights["mean_0"][weights["id"].index(sensor["id"])] *= 1.1

    assert "kept reading" in estimate.find_disagreements(network)


def list_accepted_statuses(feeder):
    """Returns those of the last node."""
    comparison = create_correct_comparison(feeder.simulate_network())

    def is_accepted(status):
        comparison.published.statuses[-1] = status
        return comparison.compare_statuses().is_accepted

    return list(filter(is_accepted, ["estimated", "magnitude_only", "inferred", "unobservable"]))


@pytest.mark.parametrize(
    ("sigma_pu", "expected"), [(0.05, ["estimated"]), (0.2, ["estimated", "unobservable"]), (0.6, ["unobservable"])]
)
def test_only_a_sigma_near_the_limit_allows_either_status(sigma_pu, expected):
    feeder = Feeder(node_count=2)
    feeder.add_power_sensor(feeder.lines[0])
    feeder.add_voltage_sensor(feeder.nodes[0], sigma_pu=sigma_pu)

    assert list_accepted_statuses(feeder) == expected


@pytest.mark.parametrize(("has_angle", "expected"), [(True, ["estimated"]), (False, ["unobservable"])])
def test_global_current_determines_the_far_end_only_with_a_phasor(has_angle, expected):
    feeder = Feeder(node_count=2)
    feeder.add_current_sensor(feeder.lines[0], is_global=True)
    feeder.add_voltage_sensor(feeder.nodes[0], has_angle=has_angle)

    assert list_accepted_statuses(feeder) == expected


def test_reference_converges_if_one_imprecise_reading_holds_many_buses(case):
    builder = NetworkBuilder()
    busbar = builder.add_node()
    builder.add_source(busbar, u_ref=1.2)
    builder.add_voltage_sensor(busbar, 0.5)
    for _ in range(200):
        builder.add_line(busbar, builder.add_node(), c1=0)
    truth = PowerFlow(builder.dataset)
    network = apply_update(builder.dataset, truth.simulate_readings())

    reference = case.estimate_network(network, "--weights").compare_with_reference(network).reference

    assert abs(reference.voltages) == pytest.approx(abs(truth.node_voltages), abs=1e-3)


@pytest.mark.parametrize("element", ["right shunt", "wrong shunt", "node sensor", "redundant node sensor"])
def test_weights_of_shunts_and_node_sensors_are_checked(case, element):
    feeder = MeteredFeeder()
    node_sensor = {"measured_terminal_type": 9, "p_sigma": 5e3, "q_sigma": 5e3}
    element_ids = {
        "right shunt": feeder.add_element("shunt", node=feeder.nodes[2], status=1, g1=0, b1=5e-6),
        "wrong shunt": feeder.add_element("shunt", node=feeder.nodes[8], status=1, g1=0, b1=1e-3),
        "node sensor": feeder.add_element("sym_power_sensor", measured_object=feeder.nodes[4], **node_sensor),
        "redundant node sensor": feeder.add_element("sym_power_sensor", measured_object=feeder.nodes[5], **node_sensor),
    }
    network = remove_elements(feeder.simulate_network(), {feeder.load_sensors[feeder.nodes[4]]})
    find_element(network, element_ids["wrong shunt"])["status"] = 0
    estimate = case.estimate_network(network, "--weights")
    assert estimate.find_disagreements(network) == {}

    assert "listed variance" in scale_variances(estimate, {element_ids[element]}, 0.1).find_disagreements(network)
    weights = estimate.report["weights"]
    weights["mean_1"][weights["id"].index(element_ids[element])] += 0.002
    assert "listed mean" in estimate.find_disagreements(network)


def test_listed_limit_of_a_sigma_requires_a_contradicted_reading(case):
    feeder = MeteredFeeder()
    network = apply_update(feeder.dataset, PowerFlow(feeder.dataset).simulate_readings())
    estimate = case.estimate_network(network, "--weights")
    assert estimate.find_disagreements(network) == {}

    node = find_element(estimate.output, feeder.nodes[-1])
    node["u_sigma_pu"] *= 3
    entry = {"id": node["id"], "leg": BUS_LEG, "variance_0": node["u_sigma_pu"] ** 2}
    for name, column in estimate.report["weights"].items():
        column.append(entry.get(name, 0))

    assert "widened bus" in estimate.find_disagreements(network)


@pytest.mark.parametrize("has_far_voltmeter", [False, True])
def test_sigma_may_cover_an_outage_near_a_zero_flow_unless_a_reading_shows_the_supply(case, has_far_voltmeter):
    feeder = Feeder(6)
    for node in feeder.nodes[: 6 if has_far_voltmeter else 3]:
        feeder.add_voltage_sensor(node)
    feeder.add_power_sensor(feeder.lines[-1], sigma=1e6)
    network = feeder.simulate_network()
    estimate = case.estimate_network(network, "--weights")
    assert estimate.find_disagreements(network) == {}

    for node_id in feeder.nodes[3:]:
        for sigma in 0.01, 0.23:
            entry = {"id": node_id, "leg": BUS_LEG, "variance_0": sigma**2}
            for name, column in estimate.report["weights"].items():
                column.append(entry.get(name, 0))
        find_element(estimate.output, node_id)["u_sigma_pu"] = 0.23

    assert estimate.find_disagreements(network).keys() == ({"widened bus"} if has_far_voltmeter else set())


def test_listed_limit_of_a_sigma_is_bounded_by_the_error_of_the_rejected_reading(case):
    feeder = MeteredFeeder()
    network = apply_update(feeder.dataset, PowerFlow(feeder.dataset).simulate_readings())
    find_element(network, feeder.voltage_sensors[-1])["u_measured"] *= 0.97
    estimate = case.estimate_network(network, "--weights")
    assert estimate.rejected_sensor_ids == {feeder.voltage_sensors[-1]}
    assert estimate.find_disagreements(network) == {}

    weights = estimate.report["weights"]
    weights["variance_0"][weights["leg"].index(BUS_LEG)] *= 3**2

    assert "widened bus" in estimate.find_disagreements(network)


@pytest.mark.parametrize(
    ("contradicted_count", "planted_factor", "finding"),
    [(0, 1.1, "doubted reading"), (1, 10, "doubted reading"), (11, 100, "load factor")],
)
def test_priors_may_widen_only_if_readings_contradict_them(case, contradicted_count, planted_factor, finding):
    feeder = MeteredFeeder()
    network = remove_elements(feeder.simulate_network(), set(feeder.load_sensors.values()))
    for load in network["sym_load"][:contradicted_count]:
        for attribute in "p_specified", "q_specified":
            load[attribute] /= 20
    load_ids = {load["id"] for load in network["sym_load"]}

    estimate = case.estimate_network(network, "--weights")

    assert estimate.find_disagreements(network) == {}
    assert finding in scale_variances(estimate, load_ids, planted_factor).find_disagreements(network)


def test_variance_of_a_widened_prior_is_bounded_for_the_reactive_power_too(case):
    feeder = MeteredFeeder()
    network = remove_elements(feeder.simulate_network(), set(feeder.load_sensors.values()))
    for load in network["sym_load"]:
        load.update(p_specified=load["p_specified"] / 20, q_specified=load["q_specified"] / 20)
    estimate = case.estimate_network(network, "--weights")

    planted = scale_variances(estimate, {load["id"] for load in network["sym_load"]}, 100)
    planted.report["weights"]["variance_0"] = estimate.report["weights"]["variance_0"]

    assert "load factor" in planted.find_disagreements(network)


@pytest.mark.parametrize("is_checked", [True, False])
def test_uncontradicted_voltages_may_have_no_extra_variance(case, is_checked):
    feeder = Feeder(2)
    feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    for _ in range(20):
        feeder.add_transformer(feeder.nodes[-1], low_node := feeder.add_node(400), 4e5, uk=0.04)
        feeder.add_load(low_node, 4e5 + 2e5j)
        feeder.add_voltage_sensor(feeder.nodes[-1] if is_checked else low_node, 0.002)
    network = feeder.simulate_network()
    sensor_ids = {sensor["id"] for sensor in network["sym_voltage_sensor"]}

    estimate = case.estimate_network(network, "--weights")

    assert "doubted reading" not in estimate.find_disagreements(network)
    assert "doubted reading" in scale_variances(estimate, sensor_ids, 1.1).find_disagreements(network)
