"""An overload that only one meter shows exceeds the loading limit by the alarms' default `significance_sigmas`."""

import copy
import json
from itertools import pairwise

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from phase_cases import PhaseCase, convert_to_phases
from small_networks import Feeder, find_element

RATING = 4e5
SIGNIFICANCE_SIGMAS = 4


class CustomerFeeder(Feeder):
    """Metered loads without a flow sensor. Transformers with a total of RATING supply one of them."""

    def __init__(self, component="sym_load", specified_loading=1, transformer_count=1):
        super().__init__(node_count=25)
        self.add_voltage_sensor(self.nodes[0])
        for load in self.loads.values():
            self.elements[load].update(p_specified=2e4, q_specified=6e3)
            self.add_power_sensor(load, 400)
        self.secondary = self.add_node(400)
        for _ in range(transformer_count):
            self.transformer = self.add_transformer(self.nodes[-1], self.secondary, RATING / transformer_count)
        self.appliance = self.add_load(self.secondary, specified_loading * RATING * (0.96 + 0.28j), component)
        self.meter = self.add_power_sensor(self.appliance, 0.01 * RATING)

    def simulate_loading(self, loading):
        truth = copy.deepcopy(self.dataset)
        power = loading * RATING
        find_element(truth, self.appliance).update(p_specified=0.96 * power, q_specified=0.28 * power)
        return apply_update(self.dataset, PowerFlow(truth).simulate_readings(np.random.default_rng(1)))

    def estimate_loading(self, case, network):
        case.tolerances = {"sensor_fault": 0.01}
        transformer = case.estimate_network(network).elements[self.transformer]
        return transformer.get("loading"), transformer.get("loading_sigma")


def assert_overload_is_significant(case, feeder, true_loading):
    loading, sigma = feeder.estimate_loading(case, feeder.simulate_loading(true_loading))

    assert loading is not None
    assert loading - SIGNIFICANCE_SIGMAS * sigma > 1
    assert sigma > 0.0099  # the meter's own


@pytest.mark.parametrize("component", ["sym_load", "sym_gen"])
@pytest.mark.parametrize("true_loading", [1.1, 1.4, 1.9, 2.6])
def test_overload_that_one_meter_shows_is_significant(case, component, true_loading):
    assert_overload_is_significant(case, CustomerFeeder(component), true_loading)


@pytest.mark.parametrize("has_symmetric_sensors", [False, True])
@pytest.mark.parametrize(
    ("specified_loading", "transformer_count", "true_loading"), [(1, 1, 1.1), (3, 1, 1.3), (0.5, 1, 2.9), (0.5, 2, 1.6)]
)
def test_overload_that_one_meter_shows_is_significant_per_phase(
    run_gridse, case, has_symmetric_sensors, specified_loading, transformer_count, true_loading
):
    feeder = CustomerFeeder(specified_loading=specified_loading, transformer_count=transformer_count)
    network = convert_to_phases(feeder.simulate_loading(true_loading), has_symmetric_sensors)
    network["gridse"]["tolerances"] = {"sensor_fault": 0.01}
    phase_case = PhaseCase(run_gridse, case.directory)

    transformer = phase_case.estimate_network(network, phase_case.solve_power_flow(network)).elements[
        feeder.transformer
    ]

    assert transformer["loading"] - SIGNIFICANCE_SIGMAS * transformer["loading_sigma"] > 1
    assert transformer["loading_sigma"] > 0.0099


@pytest.mark.parametrize("has_second_load", [False, True])
def test_overload_of_a_line_above_a_delta_winding_is_significant_unless_it_rests_on_a_prior(
    run_gridse, case, has_second_load
):
    feeder = CustomerFeeder(specified_loading=0.3)
    feeder.elements[feeder.lines[-1]]["i_n"] = 12
    if has_second_load:
        feeder.add_load(feeder.secondary, 0.5 * RATING)
    network = convert_to_phases(feeder.simulate_loading(1.3))
    network["gridse"]["tolerances"] = {"sensor_fault": 0.01}
    phase_case = PhaseCase(run_gridse, case.directory)

    line = phase_case.estimate_network(network, phase_case.solve_power_flow(network)).elements[feeder.lines[-1]]

    is_significant = line["loading"] is not None and line["loading"] - SIGNIFICANCE_SIGMAS * line["loading_sigma"] > 1
    assert is_significant != has_second_load


def test_loading_that_one_meter_shows_is_significantly_above_a_lowered_limit(case):
    feeder = CustomerFeeder(specified_loading=0.3)

    loading, sigma = feeder.estimate_loading(case, feeder.simulate_loading(0.9))

    assert loading - SIGNIFICANCE_SIGMAS * sigma > 0.8


def test_overload_below_the_specified_power_is_significant(case):
    assert_overload_is_significant(case, CustomerFeeder(specified_loading=3), 1.3)


def test_overload_of_parallel_transformers_that_one_meter_shows_is_significant(case):
    assert_overload_is_significant(case, CustomerFeeder(transformer_count=2), 2.6)


def test_overload_of_a_head_branch_that_one_meter_shows_is_significant(case):
    feeder = CustomerFeeder()
    feeder.elements[feeder.lines[0]]["i_n"] = 30
    case.tolerances = {"sensor_fault": 0.01}

    head = case.estimate_network(feeder.simulate_loading(2.6), "--zone-size=10").elements[feeder.lines[0]]

    assert head["loading"] - SIGNIFICANCE_SIGMAS * head["loading_sigma"] > 1


def test_fourfold_overload_that_one_meter_shows_is_significant(case):
    assert_overload_is_significant(case, CustomerFeeder(), 4)


def test_threefold_overload_with_a_low_specified_power_is_significant(case):
    assert_overload_is_significant(case, CustomerFeeder(specified_loading=0.5), 2.9)


def estimate_shared_overload(case, meter_count, total_load, specified_load=0.5):
    """Return the loading and its sigma for equal metered loads. Both totals are per RATING."""
    share = RATING * (0.96 + 0.28j) / meter_count
    feeder = CustomerFeeder(specified_loading=specified_load / meter_count)
    loads = [feeder.appliance]
    for _ in range(meter_count - 1):
        feeder.add_line(feeder.secondary, node := feeder.add_node(400), 0.01)
        loads.append(feeder.add_load(node, specified_load * share))
        feeder.add_power_sensor(loads[-1], 0.01 * RATING)
    true_power = {"p_specified": total_load * share.real, "q_specified": total_load * share.imag}
    true_loads = {"sym_load": [{"id": load} | true_power for load in loads]}
    readings = PowerFlow(apply_update(feeder.dataset, true_loads)).simulate_readings()
    return feeder.estimate_loading(case, apply_update(feeder.dataset, readings))


@pytest.mark.parametrize("meter_count", [2, 3, 6])
def test_overload_that_several_meters_show_is_significant(case, meter_count):
    loading, sigma = estimate_shared_overload(case, meter_count, total_load=1.15)

    assert loading - SIGNIFICANCE_SIGMAS * sigma > 1


def test_small_overload_that_two_meters_show_is_significant(case):
    loading, sigma = estimate_shared_overload(case, meter_count=2, total_load=1.1)

    assert loading - SIGNIFICANCE_SIGMAS * sigma > 1


def test_overload_behind_many_meters_with_low_specified_powers_is_significant(case):
    loading, sigma = estimate_shared_overload(case, meter_count=24, total_load=1.6, specified_load=0.25)

    assert loading - SIGNIFICANCE_SIGMAS * sigma > 1


def test_loading_sigma_includes_the_fault_rate_of_a_second_meter(case):
    _, sigma = estimate_shared_overload(case, meter_count=2, total_load=0.9)

    assert sigma**2 > 0.01 * (0.45 - 0.25) ** 2  # sensor_fault times the squared distance from the specified power


@pytest.mark.parametrize(("meter_count", "total_load", "specified_load"), [(2, 1.1, 0.5), (24, 1.6, 0.25)])
def test_loading_sigma_shrinks_only_until_the_overload_is_significant(case, meter_count, total_load, specified_load):
    loading, sigma = estimate_shared_overload(case, meter_count, total_load, specified_load)

    assert loading - 5 * sigma < 1


def test_overload_that_depends_on_an_unmetered_load_is_not_significant(case):
    feeder = CustomerFeeder(specified_loading=0.1, transformer_count=2)
    feeder.add_load(feeder.secondary, 0.8 * RATING)
    feeder.add_power_sensor(feeder.lines[-1], 0.3 * RATING)

    loading, sigma = feeder.estimate_loading(case, feeder.simulate_loading(0.8))

    assert 1 < loading < 1 + SIGNIFICANCE_SIGMAS * sigma


def test_loading_sigma_includes_the_fault_of_a_meter_that_reads_zero(case):
    feeder = CustomerFeeder()

    _, sigma = feeder.estimate_loading(case, feeder.simulate_loading(0))

    assert sigma > 0.1


def test_loading_sigma_of_a_lightly_loaded_branch_includes_the_fault_of_a_high_reading(case):
    feeder = CustomerFeeder(specified_loading=0.1)

    loading, sigma = feeder.estimate_loading(case, feeder.simulate_loading(0.4))

    assert loading - 5 * sigma < 0.1


@pytest.mark.parametrize("voltage_sigma_pu", [1e-3, 1e-2])
@pytest.mark.parametrize("transformer_count", [1, 2])
def test_high_reading_that_a_voltage_contradicts_is_no_significant_overload(case, voltage_sigma_pu, transformer_count):
    feeder = CustomerFeeder(transformer_count=transformer_count)
    feeder.add_voltage_sensor(feeder.secondary, voltage_sigma_pu)
    network = feeder.simulate_loading(0.6)
    find_element(network, feeder.meter).update(p_measured=1.8 * 0.96 * RATING, q_measured=1.8 * 0.28 * RATING)

    loading, sigma = feeder.estimate_loading(case, network)

    assert loading is None or loading - SIGNIFICANCE_SIGMAS * sigma < 1


class TiedFeeders(NetworkBuilder):
    """Two metered feeders without a flow sensor. A customer at their tie overloads the branch `branch_name` by 25%."""

    def __init__(self, branch_name, has_two_substations=False):
        super().__init__()
        high_node, busbar = self.add_node(110e3), self.add_node()
        self.add_source(high_node)
        self.add_voltage_sensor(busbar)
        self.branches = {"transformer": self.add_transformer(high_node, busbar, 2e7)}
        ends = []
        for name in ("own", "other"):
            if name == "other" and has_two_substations:
                high_node, busbar = self.add_node(110e3), self.add_node()
                self.add_source(high_node)
                self.add_transformer(high_node, busbar, 2e7)
                self.add_power_sensor(self.branches["own_head"], 1e4)
            nodes = [busbar, *(self.add_node() for _ in range(70))]
            lines = [self.add_line(*pair, 0.05, i_n=400) for pair in pairwise(nodes)]
            for node in nodes[1:]:
                self.add_power_sensor(self.add_load(node, 5e3 + 1e3j), 100)
            self.branches |= {f"{name}_head": lines[0], f"{name}_line": lines[30]}
            ends.append(nodes[-1])
        self.branches["tie"] = self.add_line(*ends, 0.05, to_status=0, i_n=400)
        self.overloaded_branch = self.branches[branch_name]
        rating = {"transformer": {"sn": 4.15e6}, "tie": {"i_n": 47}}.get(branch_name, {"i_n": 53})
        self.elements[self.overloaded_branch].update(rating)
        self.customer = self.add_load(ends[0], 1e6 + 3e5j)
        self.meter = self.add_power_sensor(self.customer, 2e4)

    def simulate_snapshot(self, customer_power=4e6 + 1.2e6j):
        switching = {"line": [{"id": self.branches["tie"], "to_status": 1}]}
        load = {"id": self.customer, "p_specified": customer_power.real, "q_specified": customer_power.imag}
        return PowerFlow(apply_update(self.dataset, switching | {"sym_load": [load]})).simulate_readings() | switching

    def estimate_loading(self, case, snapshot, areas=()):
        case.tolerances = {"sensor_fault": 0.01}
        case.write_files(self.dataset, [snapshot])
        path = case.directory / "updates.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"areas": areas}}))
        branch = case.estimate_files()[0].elements[self.overloaded_branch]
        return branch.get("loading"), branch.get("loading_sigma")


@pytest.mark.parametrize("branch_name", ["tie", "own_head", "own_line", "other_head", "other_line", "transformer"])
def test_overload_that_one_meter_shows_is_significant_in_tied_feeders(case, branch_name):
    grid = TiedFeeders(branch_name)

    loading, sigma = grid.estimate_loading(case, grid.simulate_snapshot())

    assert loading == pytest.approx(1.25, abs=0.07)
    assert loading - SIGNIFICANCE_SIGMAS * sigma > 1


def test_small_overload_that_a_meter_of_a_tied_feeder_shows_is_significant(case):
    grid = TiedFeeders("other_line")
    grid.elements[grid.overloaded_branch]["i_n"] = 58

    loading, sigma = grid.estimate_loading(case, grid.simulate_snapshot())

    assert 1 + SIGNIFICANCE_SIGMAS * sigma < loading < 1.15


@pytest.mark.parametrize("branch_name", ["other_head", "other_line"])
def test_overload_that_a_meter_of_another_group_in_the_area_shows_is_significant(case, branch_name):
    grid = TiedFeeders(branch_name, has_two_substations=True)

    loading, sigma = grid.estimate_loading(case, grid.simulate_snapshot(), areas=[[], []])

    assert loading - SIGNIFICANCE_SIGMAS * sigma > 1


def test_high_reading_that_the_flow_of_another_feeder_contradicts_is_no_significant_overload(case):
    grid = TiedFeeders("tie")
    grid.add_power_sensor(grid.branches["other_line"], 2e4)
    snapshot = grid.simulate_snapshot(customer_power=1e6 + 3e5j)
    find_element(snapshot, grid.meter).update(p_measured=4e6, q_measured=1.2e6)

    loading, sigma = grid.estimate_loading(case, snapshot)

    assert loading is None or loading - SIGNIFICANCE_SIGMAS * sigma < 1


def test_prior_of_a_tie_between_two_sources_does_not_hide_its_metered_overload(case):
    grid = TiedFeeders("tie", has_two_substations=True)

    loading, _ = grid.estimate_loading(case, grid.simulate_snapshot())

    assert loading == pytest.approx(1.25, abs=0.07)
