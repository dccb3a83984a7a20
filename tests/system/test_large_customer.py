"""Flow sensors decide between the meter and the prior of a customer whose reading exceeds its feeder's rating."""

from itertools import pairwise, product

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import find_element


class CustomerGrid(NetworkBuilder):
    """Two metered feeders with a rating of 2.1 MVA and a load of 1 MW. The second also supplies the customer."""

    def __init__(self, specified_power, node_count, flow_names):
        super().__init__()
        high_node, busbar = self.add_node(110e3), self.add_node()
        self.add_source(high_node)
        self.add_voltage_sensor(high_node, 0.002)
        self.add_voltage_sensor(busbar, 0.002)
        branches = {"transformer": [self.add_transformer(high_node, busbar, 4e7, uk=0.12)], "head": [], "middle": []}
        for _ in range(2):
            nodes = [busbar, *(self.add_node() for _ in range(node_count))]
            lines = [self.add_line(*pair, 8 / node_count, i_n=60) for pair in pairwise(nodes)]
            for node in nodes[1:]:
                self.add_power_sensor(self.add_load(node, (1e6 + 3e5j) / node_count), 2e4 / node_count)
            branches["head"].append(lines[0])
            branches["middle"].append(lines[node_count // 2])
        self.head = lines[0]
        self.customer = self.add_load(nodes[-2], specified_power * (1 + 0.3j))
        self.meter = self.add_power_sensor(self.customer, 0.02 * specified_power)
        for name in flow_names:
            for branch in branches[name]:
                self.add_power_sensor(branch, 5e4 if name == "transformer" else 1e4)

    def estimate_snapshot(self, case, true_power, reading):
        """Returns the estimate, and the largest error of a magnitude in sigmas."""
        load = {"id": self.customer, "p_specified": true_power, "q_specified": 0.3 * true_power}
        flow = PowerFlow(apply_update(self.dataset, {"sym_load": [load]}))
        network = apply_update(self.dataset, flow.simulate_readings(np.random.default_rng(1)))
        find_element(network, self.meter).update(p_measured=reading, q_measured=0.3 * reading)
        estimate = case.estimate_network(network)
        return estimate, estimate.compute_normalized_errors(abs(flow.node_voltages)).max(initial=0)

    def has_significant_overload(self, estimate):
        head = estimate.elements[self.head]
        return head.get("loading", 0) - 4 * head.get("loading_sigma", 0) > 1


@pytest.fixture(
    params=product([1e5, 5e5], [10, 100], [["transformer"], ["head", "transformer"], ["head", "middle"]]), ids=str
)
def grid(request):
    return CustomerGrid(*request.param)


@pytest.mark.parametrize("power", [2.5e6, 4.2e6, 8e6])
def test_overload_that_flows_confirm_is_significant(case, grid, power):
    estimate, largest_error = grid.estimate_snapshot(case, true_power=power, reading=power)

    assert estimate.rejected_sensor_ids == set()
    assert estimate.suspect_zones == []
    assert grid.has_significant_overload(estimate)
    assert largest_error < 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reading above 20 times its prior is no evidence")
def test_overload_that_only_a_meter_far_above_its_prior_shows_is_significant(case):
    grid = CustomerGrid(1e5, 10, flow_names=[])

    assert grid.has_significant_overload(grid.estimate_snapshot(case, true_power=4.2e6, reading=4.2e6)[0])


@pytest.mark.parametrize("reading", [1.8e6, 3.3e6, 6e6])
def test_faulty_meter_loses_against_flows(case, grid, reading):
    true_power = 0.7 * grid.elements[grid.customer]["p_specified"]

    estimate, largest_error = grid.estimate_snapshot(case, true_power, reading)

    assert estimate.rejected_sensor_ids == {grid.meter}
    assert estimate.suspect_zones == []
    assert not grid.has_significant_overload(estimate)
    assert largest_error < 6


def test_faulty_meter_loses_against_two_ammeters(case):
    grid = CustomerGrid(3e5, 100, flow_names=[])
    grid.add_current_sensor(grid.head, 1)
    grid.add_current_sensor(grid.dataset["transformer"][0]["id"], 2, branch_end=1)
    readings = PowerFlow(grid.dataset).simulate_readings(np.random.default_rng(1))
    for reading in readings["sym_current_sensor"]:
        del reading["i_angle_measured"]
    find_element(readings, grid.meter).update(p_measured=3e6, q_measured=9e5)
    case.tolerances = {"sensor_fault": 0.01}

    estimate = case.estimate_network(apply_update(grid.dataset, readings))

    assert estimate.rejected_sensor_ids == {grid.meter}
    assert not grid.has_significant_overload(estimate)
