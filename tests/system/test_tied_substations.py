"""Silent streams leave the flow through a chain of tied substations nearly undetermined."""

import json
from itertools import pairwise

import numpy as np
import pytest

from gridse_check.comparison import ONE_PASS_LIMITS
from gridse_check.estimate import get_node_column
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update, read_scenarios, remove_elements
from gridse_check.simulation import PowerFlow

SUBSTATION_COUNT = 5


class TiedSubstations(NetworkBuilder):
    """Each substation has a source and two metered feeders, with a closed tie to the next. No flow is measured."""

    def __init__(self, ampacity=350):
        super().__init__()
        self.ampacity = ampacity
        self.busbars, self.substation_sensor_ids, end_nodes = [], [], []
        for index in range(SUBSTATION_COUNT):
            high_node, busbar = self.add_node(110e3), self.add_node()
            self.add_source(high_node, u_ref=1.01 + 0.01 * (index % 3))
            self.add_transformer(high_node, busbar, 4e7, uk=0.12)
            self.busbars.append(busbar)
            self.substation_sensor_ids.append({self.add_voltage_sensor(node, 0.002) for node in (high_node, busbar)})
            end_nodes.append([self.add_metered_feeder(busbar) for _ in range(2)])
        for first, second in pairwise(end_nodes):
            self.add_line(first[1], second[0], i_n=self.ampacity)

    def add_metered_feeder(self, busbar):
        nodes = [self.add_node() for _ in range(8)]
        for parent, node in pairwise([busbar, *nodes]):
            self.add_line(parent, node, i_n=self.ampacity)
            self.add_power_sensor(self.add_load(node))
        for node in nodes[1::3]:
            self.add_voltage_sensor(node, 0.002)
        return nodes[-1]

    def estimate_snapshots(self, case, silent_indices, area_size, *options):
        """Returns the estimates without the readings of the substations `silent_indices`, and the true magnitudes."""
        flow, random = PowerFlow(self.dataset), np.random.default_rng(1)
        silent_ids = set().union(*(self.substation_sensor_ids[index] for index in silent_indices))
        case.write_files(self.dataset, [remove_elements(flow.simulate_readings(random), silent_ids) for _ in range(20)])
        areas = [self.busbars[index : index + area_size] for index in range(0, SUBSTATION_COUNT, area_size)]
        path = case.directory / "updates.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"areas": areas}}))
        return case.estimate_files(*options), abs(flow.node_voltages)


def find_wrong_node_ids(estimate, true_magnitudes):
    errors = abs(get_node_column(estimate.output, "u_pu") - true_magnitudes)
    is_wrong = errors > np.maximum(0.005, 6 * get_node_column(estimate.output, "u_sigma_pu"))
    return {estimate.output["node"][index]["id"] for index in np.flatnonzero(is_wrong)}


@pytest.mark.parametrize("area_size", [1, 3, SUBSTATION_COUNT])
@pytest.mark.parametrize("silent_indices", [(0, 2), (0, 4)], ids=str)
def test_silent_substations_leave_magnitudes_accurate(case, silent_indices, area_size):
    estimates, true_magnitudes = TiedSubstations().estimate_snapshots(case, silent_indices, area_size)

    for estimate in estimates:
        assert find_wrong_node_ids(estimate, true_magnitudes) == set()
        assert estimate.suspect_zones == []
        assert estimate.has_magnitude.all()


@pytest.mark.parametrize(("ampacity", "area_size"), [(30000, SUBSTATION_COUNT), (30000, 3), (1000, 3)])
def test_unconverged_magnitudes_are_suspect(case, ampacity, area_size):
    """A tie's prior is relative to its rating, so it is too weak for these."""
    estimates, true_magnitudes = TiedSubstations(ampacity).estimate_snapshots(case, (0, 4), area_size)

    for estimate in estimates:
        assert find_wrong_node_ids(estimate, true_magnitudes) <= estimate.suspect_node_ids


@pytest.mark.parametrize(("area_size", "options"), [(1, ()), (5, ()), (5, ("--zone-size=1000",))], ids=str)
@pytest.mark.parametrize("silent_indices", [(0, 1), (0, 1, 4), (0, 4)], ids=str)
def test_wrong_magnitudes_of_plain_least_squares_are_suspect(case, silent_indices, area_size, options):
    options = "--keep-bad-data", *options
    estimates, true_magnitudes = TiedSubstations().estimate_snapshots(case, silent_indices, area_size, *options)

    for estimate in estimates:
        assert find_wrong_node_ids(estimate, true_magnitudes) <= estimate.suspect_node_ids


@pytest.mark.parametrize("area_size", [1, SUBSTATION_COUNT])
def test_error_bars_cover_the_truth(case, area_size):
    estimates, true_magnitudes = TiedSubstations().estimate_snapshots(case, (0, 2, 4), area_size)

    errors = np.array([estimate.compute_normalized_errors(true_magnitudes) for estimate in estimates])

    assert np.mean(errors < 1.96) > 0.9
    assert errors.max() < 4.5


def test_sigmas_agree_with_the_reference(case):
    grid = TiedSubstations()
    estimates, _ = grid.estimate_snapshots(case, (0, 2), SUBSTATION_COUNT, "--weights")
    network = apply_update(grid.dataset, read_scenarios(case.directory / "updates.json")[0])

    assert np.nanmin(estimates[0].compare_with_reference(network).sigma_ratios) > 1 - ONE_PASS_LIMITS.sigma


def test_area_size_moves_no_magnitude_by_a_fifth_of_its_sigma(case):
    """Each level linearizes and weights by itself, so the results are not equal."""
    estimates, other_estimates = (
        TiedSubstations().estimate_snapshots(case, (0, 1), size)[0] for size in (1, SUBSTATION_COUNT)
    )

    for estimate, other in zip(estimates, other_estimates, strict=True):
        assert estimate.compute_normalized_errors(get_node_column(other.output, "u_pu")).max() < 0.2
