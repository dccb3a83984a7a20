"""Which zero readings show an outage, and which buses it then covers."""

from itertools import pairwise

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import PhaseCase, set_exact_readings
from small_networks import Feeder


class SolarFeeder(Feeder):
    """Has sensors at its head, unmetered loads, and a generator with a sensor at every other node."""

    def __init__(self, has_line_sensors=False):
        super().__init__(node_count=21)
        self.add_voltage_sensor(self.nodes[0])
        self.add_power_sensor(self.lines[0])
        self.generators = []
        for node in self.nodes[2::2]:
            spur = self.add_line(node, plant_node := self.add_node(), length_km=0.01)
            self.generators.append(self.add_load(plant_node, 2e5, "sym_gen"))
            self.add_power_sensor(spur if has_line_sensors else self.generators[-1], sigma=1e3)

    def estimate_state(self, case, idle_generators, opened_lines=()):
        state = {
            "sym_gen": [{"id": generator, "p_specified": 0} for generator in idle_generators],
            "line": [{"id": line, "from_status": 0} for line in opened_lines],
        }
        readings = PowerFlow(apply_update(self.dataset, state)).simulate_readings(np.random.default_rng(1))
        return case.estimate_network(apply_update(self.dataset, readings))


@pytest.mark.parametrize("has_line_sensors", [False, True], ids=["meters", "line_sensors"])
@pytest.mark.parametrize("running_count", [0, 1])
def test_idle_generators_show_no_outage(case, has_line_sensors, running_count):
    feeder = SolarFeeder(has_line_sensors)
    idle_generators = [key for key in feeder.generators if key not in feeder.generators[4 : 4 + running_count]]

    estimate = feeder.estimate_state(case, idle_generators)

    assert estimate.suspect_zones == []
    assert get_node_column(estimate.output, "u_sigma_pu").max() <= 0.05


def test_generators_that_read_zero_while_all_others_run_show_an_outage(case):
    feeder = SolarFeeder()

    estimate = feeder.estimate_state(case, [], opened_lines=[feeder.lines[15]])

    for node in set(feeder.nodes[16:]) - estimate.suspect_node_ids:
        assert estimate.elements[node]["u_sigma_pu"] > 0.2


@pytest.mark.parametrize("is_reversed", [False, True], ids=["ascending_ids", "descending_ids"])
def test_outage_is_found_in_each_part_of_a_split_feeder(case, is_reversed):
    """The planner splits a feeder of over 5,000 nodes. The IDs must not decide where a part is supplied."""
    network = NetworkBuilder()
    nodes = [network.add_node() for _ in range(5200)][:: -1 if is_reversed else 1]
    lines = [network.add_line(*ends, length_km=0.001) for ends in pairwise(nodes)]
    network.add_source(nodes[0])
    network.add_power_sensor(lines[0])
    for node in nodes[50::100]:
        network.add_load(node, 3e4)
    for node in nodes[::200]:
        network.add_voltage_sensor(node)
    opening = {"line": [{"id": lines[2300], "from_status": 0}]}
    power_flow = PowerFlow(apply_update(network.dataset, opening))

    estimate = case.estimate_network(
        apply_update(network.dataset, power_flow.simulate_readings(np.random.default_rng(1)))
    )

    assert len({zone["feeder_id"] for zone in estimate.report["zones"]}) > 3
    assert estimate.suspect_node_ids >= set(nodes[2301:])
    open_ids = {cause["id"] for cause in estimate.report["causes"] if cause["kind"] == "open_branch"}
    assert lines[2300] in open_ids and open_ids <= set(lines[2200:2400])


def test_dead_center_tap_covers_the_lines_above_its_transformer(run_gridse, gridse_binary, tmp_path):
    phase_case = PhaseCase(run_gridse, tmp_path)
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + BASES), tmp_path)
    network = phase_case.add_sensors(model.path)
    network["data"]["asym_power_sensor"] = []
    network["data"]["asym_voltage_sensor"] = [
        {"id": index + 1, "measured_object": model.get_id(name), "u_sigma": sigma}
        for index, (name, sigma) in enumerate([("head", 10), ("house", 0.3)])
    ]
    fused_line = model.get_element("Line.spur", network)
    fused_line["from_status"] = 0
    truth = phase_case.solve_power_flow(network)
    fused_line["from_status"] = 1
    set_exact_readings(network, truth)

    estimate = phase_case.estimate_network(network, truth, "--zone-size=1")

    assert fused_line["id"] in estimate.get_named_ids()
    assert estimate.count_misleading_values() == 0
