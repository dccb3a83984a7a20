"""Inputs on which the estimator is known to miss a limit of its manual."""

import subprocess
import sys

import numpy as np
import pytest

from gridse_check.case import EXACT_MODEL
from gridse_check.estimate import get_node_column
from gridse_check.event_grid import EventGrid, Metering
from gridse_check.events import EventScenario
from gridse_check.planted_errors import scale_variances
from gridse_check.random_network import generate_random_network
from gridse_check.reference.dataset import apply_update
from gridse_check.reference.error_model import STARTING_TOLERANCES
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder, find_element


def mark_known_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "command",
    [
        "checker_limits.py --scale=0.02 --first-seed=107 --generate-option=--meshing=urban",
        pytest.param(
            "checker_limits.py --scale=0.02 --first-seed=117 --generate-option=--metering=sparse",
            marks=mark_known_failure("one pass misses the optimum of a sparsely metered feeder"),
        ),
        "calibration.py --scale=0.1 --first-seed=3203 --tests=findings",
        "calibration.py --scale=0.1 --first-seed=3203 --tests=harsh",
        pytest.param(
            "random_networks.py --first-seed=1317",
            marks=mark_known_failure("--keep-bad-data misses the optimum where a flow is barely determined"),
        ),
    ],
)
def test_benchmark_meets_its_limits_on_a_difficult_network(pytestconfig, gridse_binary, command):
    script_name, *options = command.split()
    script = pytestconfig.rootpath / "benchmarks/accuracy" / script_name
    options += [f"--gridse={gridse_binary}", "--networks=1", "--jobs=1"]

    process = subprocess.run([sys.executable, script, *options], capture_output=True, text=True)

    assert "FAILED" not in process.stdout


def test_checker_accepts_the_weights_of_a_network_of_mostly_unmeasured_taps(case):
    network = generate_random_network(270)
    case.tolerances = STARTING_TOLERANCES._asdict()

    assert case.estimate_network(network, "--weights").find_disagreements(network) == {}


@pytest.mark.parametrize(("factor", "probability_factor"), [(0.1, 1), (0.4, 1), (0.5, 1), (2, 1), (2, 3), (10, 15)])
def test_checker_reports_a_wrong_variance_of_unmeasured_taps(case, factor, probability_factor):
    """About 0.4 leaves the variance of a tap that is known to be right. A higher probability excuses no larger one."""
    network = generate_random_network(270)
    case.tolerances = STARTING_TOLERANCES._asdict()
    transformer_ids = {transformer["id"] for transformer in network["transformer"]}
    estimate = scale_variances(case.estimate_network(network, "--weights"), transformer_ids, factor)
    weights = estimate.report["weights"]
    rows = zip(weights["id"], weights["fault_probability"], strict=True)
    weights["fault_probability"] = [
        value * (probability_factor if key in transformer_ids else 1) for key, value in rows
    ]

    assert "listed branch" in estimate.find_disagreements(network)


def test_outage_behind_frozen_meters_is_suspect(case):
    scenario = EventScenario(EventGrid(Metering.SPARSE), seed=1)
    village = scenario.grid.villages[0]
    scenario.frozen_ids.update(village.meters)
    scenario.change_truth(village.branches[0], from_status=0)
    case.tolerances = {"sensor_fault": 0.01}

    assert scenario.estimate_and_compare(case).list_wrong_nodes(village.nodes) == []


@pytest.mark.parametrize("seed", [10516, 11230, 20537, 21860, 50956, 51348, 54705, 56487])
def test_combined_events_leave_no_misleading_value(case, seed):
    assert EventScenario.draw(seed).estimate_and_compare(case).misleading == {}


def test_heavily_loaded_exact_network_with_one_voltage_sensor_has_all_values(case):
    feeder = Feeder(3)
    feeder.add_voltage_sensor(feeder.nodes[0])
    for line in feeder.lines:
        feeder.elements[line].update(r1=1, x1=1)
    feeder.elements[feeder.lines[0]].update(r1=122, x1=30)
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)

    estimate = case.estimate_network(apply_update(feeder.dataset, PowerFlow(feeder.dataset).simulate_readings()))

    assert estimate.has_magnitude.all()


def test_small_exact_network_with_sparse_metering_stays_within_its_error_bars(case):
    """Its readings favor the exact model too weakly to drop the tolerances."""
    feeder, rng = Feeder(20), np.random.default_rng(1)
    for node, sigma in zip(feeder.nodes[::9], (1e-3, 4e-3, 4e-3), strict=True):
        feeder.add_voltage_sensor(node, sigma)
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    flow = PowerFlow(feeder.dataset)
    case.write_files(feeder.dataset, [flow.simulate_readings(rng) for _ in range(50)])

    def compute_error():
        magnitudes = [get_node_column(estimate.output, "u_pu") for estimate in case.estimate_files()]
        return np.sqrt(np.nanmean(np.subtract(magnitudes, abs(flow.node_voltages)) ** 2))

    learned_error = compute_error()
    normalized_errors = [item.compute_normalized_errors(abs(flow.node_voltages)) for item in case.estimate_files()]
    case.tolerances = EXACT_MODEL

    assert np.mean(np.less(normalized_errors, 1.96)) > 0.95
    assert learned_error < 2 * compute_error()


@pytest.mark.parametrize("max_ratio", [2.5, pytest.param(1.1, marks=mark_known_failure("K26: a zone doubts the tap"))])
def test_tap_that_only_all_readings_together_confirm_widens_only_the_sigmas_behind_it(case, max_ratio):
    case.generate_files("--scale=0.005", "--snapshots=1", "--seed=1404", "--meshing=dense")
    (snapshot,) = case.iterate_generated_snapshots()
    case.tolerances = EXACT_MODEL | {"impedance": 0.03, "sensor_fault": 0.002, "tap_fault": 0.03}

    comparison = case.estimate_network(snapshot.dataset).compare_with_reference(snapshot.dataset)

    assert 0.98 < np.nanmin(comparison.sigma_ratios) < np.nanmax(comparison.sigma_ratios) < max_ratio
    assert np.mean(comparison.sigma_ratios > 1.1) < 0.1


def test_two_faulty_phasors_of_one_substation_leave_most_zones_trusted(case):
    case.generate_files("--seed=501", "--scale=0.1", "--snapshots=1", "--conditions=field", "--metering=sparse")
    case.tolerances = STARTING_TOLERANCES._asdict()

    (estimate,) = case.estimate_files()

    assert len(estimate.suspect_zones) < len(estimate.report["zones"]) / 2


@pytest.mark.parametrize("tolerances", [{"ratio": 0.003}, {}], ids=["declared", "learned"])
def test_ratio_errors_stay_within_the_error_bars_under_harsh_conditions(case, tolerances):
    case.generate_files("--seed=3100", "--scale=0.2", "--snapshots=1", "--conditions=harsh")
    case.tolerances = tolerances
    (snapshot,) = case.iterate_generated_snapshots()

    (estimate,) = case.estimate_files()

    node_ids, magnitudes, sigmas = (get_node_column(estimate.output, name) for name in ("id", "u_pu", "u_sigma_pu"))
    is_wrong = abs(magnitudes - abs(snapshot.true_voltages)) > np.maximum(0.005, 6 * sigmas)
    assert set(node_ids[is_wrong].tolist()) <= set(estimate.suspect_node_ids)


def calibrate_suspect_feeder(case):
    """Returns the IDs of the findings, of the sensors whose faults make the feeder suspect, and of a wrong tap."""
    feeder, rng = MeteredFeeder(), np.random.default_rng(1)
    transformer = feeder.add_transformer(feeder.nodes[-1], low_node := feeder.add_node(400), 4e5)
    feeder.add_power_sensor(feeder.add_load(low_node, 1e5), 1e3)
    for _ in range(3):
        feeder.add_voltage_sensor(low_node)
    flow = PowerFlow(apply_update(feeder.dataset, {"transformer": [{"id": transformer, "tap_pos": 2}]}))
    snapshots, faulty_ids = [flow.simulate_readings(rng) for _ in range(42)], set(feeder.line_sensors[::3])
    for snapshot in snapshots:
        for sensor_id in faulty_ids:
            find_element(snapshot, sensor_id)["p_measured"] *= 2
    case.write_files(feeder.dataset, snapshots)
    if not all(estimate.suspect_zones for estimate in case.estimate_files()):
        pytest.fail("the feeder is not always suspect")
    return {finding["id"] for finding in case.calibrate_files()["findings"]}, faulty_ids, transformer


def test_faulty_sensors_that_make_their_feeder_suspect_are_listed(case):
    finding_ids, faulty_ids, transformer = calibrate_suspect_feeder(case)

    assert finding_ids - {transformer} == faulty_ids


def test_wrong_tap_of_a_suspect_feeder_is_listed(case):
    finding_ids, _, transformer = calibrate_suspect_feeder(case)

    assert transformer in finding_ids


@mark_known_failure("a transformer's ratio absorbs the noise of its power balance")
def test_power_imbalance_of_a_transformer_does_not_move_the_voltage_beyond_it(case):
    """Any ratio conserves the power, so an error of 3% in the flow says nothing about the tap."""
    feeder = MeteredFeeder()
    node = feeder.add_node(400)
    flow_sensor = feeder.add_power_sensor(feeder.add_transformer(feeder.nodes[-1], node, rating=250e3), sigma=1e3)
    feeder.add_power_sensor(feeder.add_load(node, 1e5 + 3e4j), sigma=1e3)
    case.tolerances = STARTING_TOLERANCES._asdict() | {"sensor_fault": 1e-5}
    network = feeder.simulate_network()
    first_magnitude = case.estimate_network(network).elements[node]["u_pu"]
    find_element(network, flow_sensor)["p_measured"] *= 1.03

    second_magnitude = case.estimate_network(network).elements[node]["u_pu"]

    assert abs(second_magnitude - first_magnitude) < 1e-3
