"""Correct readings at unusual positions or with unusual sigmas, and the values derived from an estimate."""

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder, find_element


def simulate_exact_readings(builder):
    return apply_update(builder.dataset, PowerFlow(builder.dataset).simulate_readings())


@pytest.mark.parametrize("options", [(), ("--keep-bad-data", "--converge")])
@pytest.mark.parametrize("add_sensor", [NetworkBuilder.add_power_sensor, NetworkBuilder.add_current_sensor])
def test_sensor_on_a_branch_with_both_ends_at_one_bus_is_no_voltage_reading(case, add_sensor, options):
    feeder = Feeder(3)
    feeder.add_voltage_sensor(feeder.nodes[0])
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    feeder.add_branch("link", *feeder.nodes[1:])
    add_sensor(feeder, feeder.lines[1])

    estimate = case.estimate_network(simulate_exact_readings(feeder), *options)

    assert set(estimate.statuses) == {"estimated"}
    errors = get_node_column(estimate.output, "u_pu") - abs(PowerFlow(feeder.dataset).node_voltages)
    assert abs(errors).max() < 2e-5
    assert estimate.rejected_sensor_ids == set()


@pytest.mark.parametrize("sigma", [1e8, 1e9, 1e13, 3.4e38])
def test_meter_with_a_large_sigma_is_equivalent_to_none(case, zone_option, sigma):
    feeder = Feeder(12)
    feeder.add_voltage_sensor(feeder.nodes[0])
    sensors = [feeder.add_power_sensor(load) for load in feeder.loads.values()]
    network = feeder.simulate_network()
    find_element(network, sensors[5]).update(p_sigma="inf", q_sigma="inf")
    expected = case.estimate_network(network, zone_option)
    find_element(network, sensors[5]).update(p_sigma=sigma, q_sigma=sigma)

    assert case.estimate_network(network, zone_option).output["node"] == expected.output["node"]


def test_meter_with_a_sigma_below_the_capacity_costs_little_more_than_none(case):
    feeder = Feeder(12)
    feeder.add_voltage_sensor(feeder.nodes[0], 1e-4)
    sensors = [feeder.add_power_sensor(load) for load in feeder.loads.values()]
    network = simulate_exact_readings(feeder)
    find_element(network, sensors[-1]).update(p_sigma="inf", q_sigma="inf")
    expected = get_node_column(case.estimate_network(network).output, "u_sigma_pu")
    find_element(network, sensors[-1]).update(p_sigma=2e7, q_sigma=2e7)

    assert all(get_node_column(case.estimate_network(network).output, "u_sigma_pu") < 2 * expected)


@pytest.mark.parametrize("capacitance", [1e150, 1e300])
def test_feeder_without_a_finite_solution_does_not_reach_the_others(case, capacitance):
    case.generate_files("--scale=0.02", "--snapshots=1")
    (expected,) = case.estimate_files()
    feeder_id = max(expected.report["zones"], key=lambda zone: len(zone["node_ids"]))["feeder_id"]
    inner_ids = {
        node for zone in expected.report["zones"] if zone["feeder_id"] == feeder_id for node in zone["node_ids"]
    }
    snapshot = next(case.iterate_generated_snapshots())
    lines = [line for line in snapshot.dataset["line"] if {line["from_node"], line["to_node"]} <= inner_ids]
    lines[len(lines) // 2]["c1"] = capacitance

    estimate = case.estimate_network(snapshot.dataset)

    is_outside = ~np.isin(get_node_column(estimate.output, "id"), list(inner_ids))
    assert estimate.has_magnitude[is_outside].all()
    assert estimate.compute_errors(snapshot.true_voltages)[is_outside].max() < 2e-3


@pytest.mark.parametrize("measured_indices", [(0,), (1,), (0, 1)])
@pytest.mark.parametrize("tap_position", [0, 1, 2])
@pytest.mark.parametrize("power", [1e6, 4e6, 6e7])
def test_ammeter_on_a_parallel_transformer_does_no_harm(case, power, tap_position, measured_indices):
    builder = NetworkBuilder()
    high, low = builder.add_node(110e3), builder.add_node()
    builder.add_source(high)
    builder.add_voltage_sensor(high)
    builder.add_power_sensor(builder.add_load(low, power * (1 + 0.3j)), 0.01 * power)
    attributes = {"uk": 0.12, "pk": 150e3, "tap_size": 1375}
    transformers = [builder.add_transformer(high, low, 40e6, tap_pos=tap, **attributes) for tap in (0, tap_position)]
    expected = case.estimate_network(simulate_exact_readings(builder))
    sensors = [builder.add_current_sensor(transformers[index], 0.2) for index in measured_indices]
    network = simulate_exact_readings(builder)
    for sensor in sensors:
        del find_element(network, sensor)["i_angle_measured"]

    estimate = case.estimate_network(network)

    assert (estimate.rejected_sensor_ids, estimate.suspect_zones) == (set(), [])
    assert estimate.elements[low]["u_sigma_pu"] < 1.1 * expected.elements[low]["u_sigma_pu"]
    for transformer in transformers:
        assert estimate.elements[transformer]["loading"] == pytest.approx(
            expected.elements[transformer]["loading"], abs=2e-3
        )


@pytest.mark.parametrize("true_status", [0, 1])
def test_power_of_a_rejected_shunt_is_not_that_of_the_load_at_its_bus(case, zone_option, true_status):
    feeder = MeteredFeeder()
    node = feeder.nodes[8]
    capacitor = feeder.add_element("shunt", node=node, status=true_status, g1=0, b1=2e6 / 20e3**2)
    network = feeder.simulate_network()
    find_element(network, capacitor)["status"] = 1 - true_status

    elements = case.estimate_network(network, zone_option).elements

    assert elements[feeder.loads[node]]["q"] == pytest.approx(1e5, abs=2e4)
    assert elements[node]["q"] == pytest.approx(-1e5, abs=2e4)
    assert elements[capacitor]["q"] == pytest.approx(-2e6 * true_status, abs=1e5)
    assert elements[capacitor]["energized"] == true_status


def test_link_has_a_flow_only_if_the_readings_determine_it(case):
    feeder = Feeder(2)
    feeder.add_voltage_sensor(feeder.nodes[0])
    feeder.add_power_sensor(feeder.lines[0])
    unmetered_node, metered_node = feeder.add_node(), feeder.add_node()
    undetermined_link = feeder.add_branch("link", feeder.nodes[1], unmetered_node)
    determined_link = feeder.add_branch("link", unmetered_node, metered_node)
    feeder.add_load(unmetered_node, 2e6)
    feeder.add_power_sensor(feeder.add_load(metered_node, 1e5))

    elements = case.estimate_network(simulate_exact_readings(feeder)).elements

    assert "p_from" not in elements[undetermined_link]
    assert "p" not in elements[unmetered_node]
    assert elements[determined_link]["p_from"] == pytest.approx(1e5)


def test_estimate_that_does_not_converge_says_so(case, run_gridse):
    case.generate_files("--scale=0.005", "--seed=3", "--snapshots=6", "--sensor-dropout=0.2")
    options = ["--converge", "--keep-bad-data", "--zone-size=7"]
    paths = [case.directory / name for name in ("input.json", "updates.json", "output.json")]

    process = run_gridse("estimate", paths[0], "--updates", paths[1], "--output", paths[2], *options)

    estimates = case.estimate_files(*options)
    for index, estimate in enumerate(estimates):
        reasons = {zone["suspect_reason"] for zone in estimate.suspect_zones}
        assert reasons or f"scenario {index}:" not in process.stderr
    assert "--converge reached its pass limit" in process.stderr
