"""The prior of unmetered loads, and the model attributes that bound it, against readings."""

import json
import subprocess
import sys

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import apply_update, remove_elements
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element


class MeteredChain(Feeder):
    """Has a voltage sensor at the source, a flow sensor at the head, and a meter at each load."""

    def __init__(self, node_count=5):
        super().__init__(node_count)
        for line in self.lines:
            self.elements[line].update(r1=4.8 / len(self.lines), x1=3.6 / len(self.lines), i_n=400)
        self.add_voltage_sensor(self.nodes[0], 0.002)
        self.head_sensor = self.add_power_sensor(self.lines[0], 1e4)
        self.meters = [self.add_power_sensor(load, 3e3) for load in self.loads.values()]

    def simulate_exact_network(self):
        return apply_update(self.dataset, PowerFlow(self.dataset).simulate_readings())

    def compute_largest_error(self, estimate):
        return abs(get_node_column(estimate.output, "u_pu") - abs(PowerFlow(self.dataset).node_voltages)).max()


@pytest.mark.parametrize("first_line", [0, 3])
@pytest.mark.parametrize(("rating", "has_specified_powers"), [(0.4, True), (0.4, False), (1.5, False), (10, True)])
def test_rating_that_is_too_small_rejects_no_reading(case, zone_option, rating, has_specified_powers, first_line):
    grid = MeteredChain()
    for load in grid.loads.values():
        grid.elements[load].update(p_specified=2e6, q_specified=5e5)
    for line in grid.lines:
        grid.elements[line].update(r1=0.3, x1=0.2)
    network = grid.simulate_exact_network()
    for line in network["line"][first_line:]:
        line["i_n"] = rating
    for load in network["sym_load"] if not has_specified_powers else []:
        load.update(p_specified=0, q_specified=0)

    estimate = case.estimate_network(network, zone_option)

    assert estimate.rejected_sensor_ids == set()
    assert grid.compute_largest_error(estimate) < 1e-4


def test_validate_warns_of_ratings_that_are_too_small(case, run_gridse):
    grid = MeteredChain()
    grid.elements[grid.lines[0]]["i_n"] = 0.4
    grid.elements[grid.lines[1]]["i_n"] = 10
    grid.elements[grid.loads[grid.nodes[-1]]]["p_specified"] = 2e6
    case.write_files(grid.simulate_exact_network())

    warnings = [
        line for line in run_gridse("validate", case.directory / "input.json").stdout.splitlines() if "warning" in line
    ]

    assert len(warnings) == 2
    assert f"line {grid.lines[0]}: i_n: 0.4 A is too small for any line" in warnings[0]
    assert f"line {grid.lines[1]}: i_n: 10 A is too small for the specified power of 2617250 VA" in warnings[1]


@pytest.mark.parametrize("node_count", [5, 12])
@pytest.mark.parametrize("attributes", [["p_measured"], ["q_measured"], ["p_measured", "q_measured"]], ids="+".join)
@pytest.mark.parametrize("code", [1.2e6, 3.2767e6, -3.2768e6, 9.999e6])
def test_no_data_code_of_a_meter_loses_against_a_flow(case, node_count, attributes, code):
    grid = MeteredChain(node_count)
    network = grid.simulate_exact_network()
    find_element(network, grid.meters[-1]).update(dict.fromkeys(attributes, code))

    estimate = case.estimate_network(network)

    assert estimate.rejected_sensor_ids == {grid.meters[-1]}
    assert grid.compute_largest_error(estimate) < 1e-3


class Village(MeteredChain):
    """A 400 V grid with a voltmeter ends the chain. Its last household has no meter."""

    def __init__(self):
        super().__init__(node_count=3)
        self.elements[self.head_sensor].update(p_sigma=1e5, q_sigma=1e5)
        self.add_voltage_sensor(self.nodes[-1], 0.002)
        self.transformer = self.add_transformer(self.nodes[-1], node := self.add_node(400), 1e5, uk=0.04)
        for _ in range(5):
            self.add_line(node, node := self.add_node(400), r1=0.005, x1=0.002, c1=0, i_n=270)
            self.household = self.add_load(node, 3e3 + 4e2j)
            meter = self.add_power_sensor(self.household, 30)
        self.dataset = remove_elements(self.dataset, {meter})
        self.voltmeter = self.add_voltage_sensor(node, 0.004)


@pytest.mark.parametrize("gain", [0.8, 0.9, 1.1, 1.27])
def test_silent_household_does_not_explain_the_spike_of_a_voltmeter(case, gain):
    grid = Village()
    network = grid.simulate_exact_network()
    find_element(network, grid.voltmeter)["u_measured"] *= gain

    estimate = case.estimate_network(network)

    assert grid.compute_largest_error(estimate) < 0.015


def test_silent_household_takes_the_power_that_two_sensors_show(case):
    grid = Village()
    grid.add_power_sensor(grid.transformer, 1e3)
    find_element(grid.dataset, grid.household)["p_specified"] = 1.2e5
    network = grid.simulate_exact_network()
    find_element(network, grid.household)["p_specified"] = 3e3

    estimate = case.estimate_network(network)

    assert estimate.rejected_sensor_ids == set()
    assert grid.compute_largest_error(estimate) < 2e-3


@pytest.mark.parametrize("zone_size", [10, 1000])
@pytest.mark.parametrize("factor", [0.001, 0.1, 0.4, 2.5])
def test_head_flow_scales_specified_powers_that_are_all_wrong(case, factor, zone_size):
    grid = MeteredChain(node_count=31)
    grid.dataset = remove_elements(grid.dataset, set(grid.meters))
    for load in grid.dataset["sym_load"]:
        load.update(p_specified=1e5, q_specified=3e4)
    network = grid.simulate_exact_network()
    for load in network["sym_load"]:
        load.update(p_specified=factor * 1e5, q_specified=factor * 3e4)

    estimate = case.estimate_network(network, f"--zone-size={zone_size}")

    assert estimate.rejected_sensor_ids == set()
    assert estimate.suspect_zones == []
    assert grid.compute_largest_error(estimate) < 1e-3


def test_zone_without_sensors_is_inferred_and_one_whose_sensors_are_silent_is_not(case):
    grid = MeteredChain(node_count=30)
    grid.dataset = remove_elements(grid.dataset, set(grid.meters[:-1]))
    case.write_files(grid.dataset, [remove_elements(PowerFlow(grid.dataset).simulate_readings(), {grid.meters[-1]})])

    (estimate,) = case.estimate_files("--zone-size=8")

    (silent_zone,) = (zone for zone in estimate.report["zones"] if grid.nodes[-1] in zone["node_ids"])
    assert len(estimate.report["zones"]) > 3
    assert {node["id"] for node in estimate.output["node"] if "u_pu" not in node} == set(silent_zone["node_ids"])
    assert estimate.compute_normalized_errors(abs(PowerFlow(grid.dataset).node_voltages)).max() < 2


def test_public_networks_with_only_substation_sensors_have_values_within_their_error_bars(
    pytestconfig, gridse_binary, reference_data
):
    script = pytestconfig.rootpath / "benchmarks/accuracy/unmetered_networks.py"
    command = [sys.executable, script, reference_data, f"--gridse={gridse_binary}", "--errors=low and independent"]

    process = subprocess.run(command, capture_output=True, text=True)

    assert process.stdout.count("coverage") == 3
    assert process.returncode == 0, process.stdout


@pytest.mark.parametrize("name", ["rating-too-small", "no-data-code-believed", "silent-load-absorbs-spike"])
def test_reported_case_has_the_expected_voltages(case, reference_data, name):
    directory = reference_data / "reported-cases-0.3" / name
    expected = json.loads((directory / "expected.json").read_bytes())
    (case.directory / "input.json").write_bytes((directory / "input.json").read_bytes())

    (estimate,) = case.estimate_files()

    magnitudes = [estimate.elements[node["id"]]["u_pu"] for node in expected["node"]]
    np.testing.assert_allclose(magnitudes, [node["u_pu"] for node in expected["node"]], atol=expected["tolerance_pu"])
    assert len(estimate.report["rejected_sensors"]) <= expected.get("max_rejected", np.inf)
