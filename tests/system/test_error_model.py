"""Priors, tolerances and their learning, on small networks and under the generator's field conditions."""

import subprocess
import sys

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import apply_update, read_scenarios
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder, find_element


def simulate_without_noise(feeder):
    return apply_update(feeder.dataset, PowerFlow(feeder.dataset).simulate_readings())


def get_errors_and_sigmas(estimate, true_magnitudes):
    return abs(get_node_column(estimate.output, "u_pu") - true_magnitudes), get_node_column(
        estimate.output, "u_sigma_pu"
    )


@pytest.mark.parametrize("voltage", [0.6, 0.3])
def test_sag_on_which_the_sensors_agree_is_estimated(case, zone_option, voltage):
    feeder = MeteredFeeder()
    feeder.elements[feeder.source]["u_ref"] = voltage
    for load in feeder.loads.values():
        feeder.elements[load].update(p_specified=2e4, q_specified=5e3)

    estimate = case.estimate_network(feeder.simulate_network(), zone_option)

    assert set(estimate.statuses) == {"estimated"}
    assert estimate.compute_errors(PowerFlow(feeder.dataset).node_voltages).max() < 2e-3
    assert estimate.rejected_sensor_ids == set()


@pytest.mark.parametrize("specified_power", [None, 0, 1e3, 1e9])
def test_arbitrary_specified_powers_do_not_move_noise_free_readings(case, zone_option, specified_power):
    feeder = Feeder(12)
    feeder.add_voltage_sensor(feeder.nodes[0])
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    network = simulate_without_noise(feeder)
    for load in network["sym_load"]:
        load.update(p_specified=specified_power, q_specified=0)

    estimate = case.estimate_network(network, zone_option)

    assert set(estimate.statuses) == {"estimated"}
    errors, _ = get_errors_and_sigmas(estimate, abs(PowerFlow(feeder.dataset).node_voltages))
    assert errors.max() < 2e-5
    assert estimate.rejected_sensor_ids == set()


def test_unmetered_loads_give_inferred_voltages_whose_error_bars_hold(case):
    feeder = Feeder(8)
    for node in feeder.nodes[:2]:
        feeder.add_voltage_sensor(node)
    feeder.add_power_sensor(feeder.lines[0])

    estimate = case.estimate_network(feeder.simulate_network())

    errors, sigmas = get_errors_and_sigmas(estimate, abs(PowerFlow(feeder.dataset).node_voltages))
    assert estimate.statuses.tolist() == ["estimated"] * 2 + ["inferred"] * 6
    assert all(errors < 2 * sigmas)
    assert sigmas[1] < sigmas[-1] < 0.01


@pytest.mark.parametrize(("voltmeter_count", "max_sigma_pu"), [(1, 0.025), (2, 0.005)])
def test_rejected_load_falls_back_to_its_prior(case, zone_option, voltmeter_count, max_sigma_pu):
    feeder = Feeder(12)
    for _ in range(voltmeter_count):
        feeder.add_voltage_sensor(feeder.nodes[0])
    *_, leaf_sensor = (feeder.add_power_sensor(load) for load in feeder.loads.values())
    network = feeder.simulate_network()
    find_element(network, leaf_sensor)["p_measured"] *= 1000

    estimate = case.estimate_network(network, zone_option)

    errors, sigmas = get_errors_and_sigmas(estimate, abs(PowerFlow(feeder.dataset).node_voltages))
    assert estimate.rejected_sensor_ids == {leaf_sensor}
    assert set(estimate.statuses[1:]) == {"inferred"}
    assert all(errors < 2 * sigmas)
    assert sigmas.max() < max_sigma_pu


def test_capacitor_that_is_on_although_reported_off_is_absorbed(case, zone_option):
    feeder = MeteredFeeder()
    capacitor = feeder.add_element("shunt", node=feeder.nodes[8], status=1, g1=0, b1=2e6 / 20e3**2)
    network = feeder.simulate_network()
    find_element(network, capacitor)["status"] = 0

    estimate = case.estimate_network(network, zone_option)

    errors, _ = get_errors_and_sigmas(estimate, abs(PowerFlow(feeder.dataset).node_voltages))
    assert errors.max() < 1e-3
    assert estimate.rejected_sensor_ids == set()


def estimate_generated_network(case, *options, seed=7):
    """Returns the last snapshot's tolerances, and the errors and sigmas of all published magnitudes."""
    case.generate_files("--scale=0.2", "--snapshots=4", f"--seed={seed}", *options)
    estimates = case.estimate_files()
    truths = [get_node_column(truth, "u_pu") for truth in read_scenarios(case.directory / "truth.json")]
    errors, sigmas = np.hstack(list(map(get_errors_and_sigmas, estimates, truths)))
    return estimates[-1].report["tolerances"], errors[sigmas > 0], sigmas[sigmas > 0]


def test_exact_model_is_recognized(case):
    tolerances, errors, _ = estimate_generated_network(case)

    assert tolerances["impedance"] < 0.02
    assert (tolerances["resistance"], tolerances["instrument"]) == (0, 0)
    assert tolerances["sensor_fault"] < 1e-4
    assert np.sqrt(np.mean(errors**2)) < 1.5e-4


def test_biased_instruments_leave_the_branches_exact(case):
    tolerances, _, _ = estimate_generated_network(case, "--conditions=bias", seed=1201)

    assert (tolerances["resistance"], tolerances["impedance"], tolerances["ratio"]) == (0, 0, 0)
    assert tolerances["instrument"] == pytest.approx(0.003, rel=0.3)


@pytest.mark.parametrize("severity", [0.5, 2])
def test_tolerances_follow_the_severity_of_field_conditions(case, severity):
    tolerances, errors, sigmas = estimate_generated_network(case, "--conditions=field", f"--severity={severity}")

    assert tolerances["impedance"] == pytest.approx(0.11 * severity, rel=0.5)
    assert tolerances["instrument"] == pytest.approx(0.003 * severity, rel=0.3)
    assert 0.88 < np.mean(errors < 1.96 * sigmas) < 0.99


@pytest.mark.parametrize("options", [("--conditions=field", "--metering=sparse"), ("--conditions=harsh",)])
def test_error_bars_allow_for_wrong_taps_that_few_readings_show(case, options):
    tolerances, errors, sigmas = estimate_generated_network(case, *options, seed=1)

    assert 0.01 < tolerances["tap_fault"] < 0.09
    assert np.mean(errors > np.maximum(6 * sigmas, 0.005)) < 5e-4
    assert 0.9 < np.mean(errors < 1.96 * sigmas) < 0.99


@pytest.mark.parametrize("seed", [402, 403])
def test_small_errors_of_lines_are_learned_once_the_model_is_known_to_be_inexact(case, seed):
    tolerances, _, _ = estimate_generated_network(case, "--conditions=field", "--severity=0.3", seed=seed)

    assert tolerances["resistance"] == pytest.approx(0.018, rel=0.5)
    assert 0.01 < tolerances["impedance"] < 0.06


def test_reported_tolerances_are_those_that_the_snapshot_used(case):
    case.generate_files("--scale=0.02", "--snapshots=1", "--conditions=field")
    case.tolerances = {"instrument": 0.001}
    (learned,) = case.estimate_files()
    assert learned.report["tolerances"]["instrument"] == 0.001

    case.tolerances = learned.report["tolerances"]

    assert case.estimate_files()[0].output == learned.output
    assert case.estimate_files("--keep-bad-data")[0].report["tolerances"] is None


def test_stale_feeder_has_no_values(case):
    case.generate_files("--scale=0.02", "--snapshots=1")
    feeder_id = case.estimate_files()[0].report["zones"][-1]["feeder_id"]

    (estimate,) = case.estimate_files(f"--stale-feeder={feeder_id}")

    node_ids = {
        node for zone in estimate.report["zones"] if zone["feeder_id"] == feeder_id for node in zone["node_ids"]
    }
    assert {node["id"] for node in estimate.output["node"] if node["status"] == "stale"} == node_ids


def test_noise_free_readings_give_the_exact_voltages_of_public_networks(pytestconfig, gridse_binary):
    script = pytestconfig.rootpath / "benchmarks/accuracy/noise_free.py"
    options = [f"--gridse={gridse_binary}", "--networks=8", "--jobs=2"]

    process = subprocess.run([sys.executable, script, *options], capture_output=True, text=True)

    assert process.returncode == 0, process.stdout + process.stderr


def test_tolerances_are_learned_when_the_starting_values_make_every_zone_suspect(case):
    case.generate_files("--seed=208", "--scale=0.2", "--snapshots=1", "--conditions=field", "--severity=3")

    (estimate,) = case.estimate_files()

    assert estimate.report["tolerances"]["impedance"] > 0.24
    assert len(estimate.suspect_zones) < len(estimate.report["zones"]) / 10


def test_rejection_at_a_feeder_border_counts_once_toward_a_cluster(case):
    case.generate_files("--seed=402", "--scale=0.2", "--snapshots=1", "--conditions=field", "--severity=0.3")

    (estimate,) = case.estimate_files()

    assert 562717269 in estimate.rejected_sensor_ids
    assert estimate.suspect_zones == []


def test_faulty_meter_near_its_prior_is_rejected_by_the_flows_of_other_zones(case):
    case.generate_files("--seed=6", "--scale=0.2", "--snapshots=1", "--conditions=field", "--severity=0.3")

    (estimate,) = case.estimate_files()

    assert 351008311 in estimate.rejected_sensor_ids
    assert estimate.suspect_zones == []


@pytest.mark.parametrize("seed", [18, 21])
def test_chance_does_not_remove_a_tolerance_of_a_small_inexact_network(case, seed):
    case.generate_files("--scale=0.01", "--snapshots=8", f"--seed={seed}", "--conditions=field")

    for estimate in case.estimate_files():
        assert estimate.report["tolerances"]["impedance"] > 0.036
        assert estimate.report["tolerances"]["ratio"] > 0.0009
        assert estimate.report["tolerances"]["sensor_fault"] > 1e-4


def test_chance_leaves_no_tolerance_in_an_exact_model(case):
    case.generate_files("--scale=0.2", "--snapshots=1", "--seed=1208")

    tolerances = case.estimate_files()[0].report["tolerances"]

    assert [tolerances[name] for name in ("resistance", "impedance", "ratio", "instrument")] == [0] * 4


def test_exact_model_with_voltage_sensors_only_at_its_sources_is_recognized(case):
    case.generate_files("--scale=0.05", "--snapshots=1", "--seed=7301")
    ((network, true_voltages, _),) = case.iterate_generated_snapshots()
    source_nodes = {source["node"] for source in network["source"]}
    sensors = [sensor for sensor in network["sym_voltage_sensor"] if sensor["measured_object"] in source_nodes]

    estimate = case.estimate_network(network | {"sym_voltage_sensor": sensors})

    errors, _ = get_errors_and_sigmas(estimate, abs(true_voltages))
    assert np.sqrt(np.nanmean(errors**2)) < 3e-4
