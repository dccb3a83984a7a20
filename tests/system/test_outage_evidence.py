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

    def simulate_state(self, rng, idle_generators, opened_lines=()):
        state = {
            "sym_gen": [{"id": generator, "p_specified": 0} for generator in idle_generators],
            "line": [{"id": line, "from_status": 0} for line in opened_lines],
        }
        return PowerFlow(apply_update(self.dataset, state)).simulate_readings(rng)

    def estimate_state(self, case, idle_generators, opened_lines=()):
        readings = self.simulate_state(np.random.default_rng(1), idle_generators, opened_lines)
        return case.estimate_network(apply_update(self.dataset, readings))

    def estimate_states(self, case, states):
        rng = np.random.default_rng(1)
        case.write_files(self.dataset, [self.simulate_state(rng, *state) for state in states])
        return case.estimate_files()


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


@pytest.mark.parametrize("has_line_sensors", [False, True], ids=["meters", "line_sensors"])
def test_outage_of_all_generators_is_covered(case, has_line_sensors):
    feeder = SolarFeeder(has_line_sensors)
    idle_generators = feeder.generators[:-3]
    states = [(idle_generators,)] * 5 + [(idle_generators, [feeder.lines[15]])] * 3 + [(idle_generators,)]

    *_, outage, restoration = feeder.estimate_states(case, states)

    for node in set(feeder.nodes[16:]) - outage.suspect_node_ids:
        assert outage.elements[node]["u_sigma_pu"] > 0.2
    assert get_node_column(restoration.output, "u_sigma_pu").max() <= 0.05


@pytest.mark.parametrize("has_line_sensors", [False, True], ids=["meters", "line_sensors"])
def test_generators_that_stop_in_the_whole_feeder_show_no_outage(case, has_line_sensors):
    feeder = SolarFeeder(has_line_sensors)

    estimate = feeder.estimate_states(case, [([],)] * 5 + [(feeder.generators,)])[-1]

    assert estimate.suspect_zones == []
    assert get_node_column(estimate.output, "u_sigma_pu").max() <= 0.05


def estimate_split_feeder(case, is_reversed, voltmeter_indices, stuck_index=None):
    """Opens the line 2,300 of a chain that is so long that the planner splits it. Returns its nodes and lines too.

    With `stuck_index`, the line stays closed, and that entry of `voltmeter_indices` reads 0.
    """
    network = NetworkBuilder()
    nodes = [network.add_node() for _ in range(5200)][:: -1 if is_reversed else 1]
    lines = [network.add_line(*ends, length_km=0.001) for ends in pairwise(nodes)]
    network.add_source(nodes[0])
    network.add_power_sensor(lines[0])
    for node in nodes[50::100]:
        network.add_load(node, 3e4)
    for index in voltmeter_indices:
        network.add_voltage_sensor(nodes[index])
    update = {"line": [{"id": lines[2300], "from_status": int(stuck_index is not None)}]}
    readings = PowerFlow(apply_update(network.dataset, update)).simulate_readings(np.random.default_rng(1))
    if stuck_index is not None:
        readings["sym_voltage_sensor"][stuck_index]["u_measured"] = 0
    return case.estimate_network(apply_update(network.dataset, readings)), nodes, lines


@pytest.mark.parametrize("is_reversed", [False, True], ids=["ascending_ids", "descending_ids"])
def test_outage_is_found_in_each_part_of_a_split_feeder(case, is_reversed):
    estimate, nodes, lines = estimate_split_feeder(case, is_reversed, range(0, 5200, 200))

    assert len({zone["feeder_id"] for zone in estimate.report["zones"]}) > 3
    assert estimate.suspect_node_ids >= set(nodes[2301:])
    open_ids = {cause["id"] for cause in estimate.report["causes"] if cause["kind"] == "open_branch"}
    assert lines[2300] in open_ids and open_ids <= set(lines[2200:2400])


def test_outage_is_covered_two_borders_from_its_sensors(case):
    estimate, nodes, _ = estimate_split_feeder(case, False, [0, 2200, 2400, 2500])

    for node in set(nodes[2301:]) - estimate.suspect_node_ids:
        assert estimate.elements[node]["u_sigma_pu"] > 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K506: a refutation does not pass upstream")
def test_voltmeter_two_borders_downstream_refutes_an_outage(case):
    estimate, nodes, _ = estimate_split_feeder(case, False, [0, 2400, 5100], stuck_index=1)

    assert not estimate.suspect_node_ids
    assert max(estimate.elements[node]["u_sigma_pu"] for node in nodes) < 0.1


BACKFED_FEEDER = """
clear
new circuit.feeder bus1=head basekv=12.47 pu=1.02 mvasc3=300 mvasc1=250
new linecode.three nphases=3 units=km normamps=400 rmatrix=[0.25|0.06 0.25|0.06 0.06 0.25]
~ xmatrix=[0.6|0.27 0.6|0.23 0.25 0.6] cmatrix=[9|-2 9|-1 -2 9]
new line.first bus1=head bus2=n1 linecode=three length=1 units=km
new line.broken bus1=n1 bus2=n2 linecode=three length=1 units=km
new line.last bus1=n2 bus2=n3 linecode=three length=1 units=km
new load.n1 bus1=n1 kv=12.47 kw=600 kvar=200
new load.n2 bus1=n2 kv=12.47 kw=900 kvar=300 model=2
new load.n3 bus1=n3 kv=12.47 kw=900 kvar=300 model=2
new load.between bus1=n3.1.2 phases=1 conn=delta kv=12.47 kw={power_kw} pf=0.95 model=2
set voltagebases=[12.47]
calcvoltagebases
"""


@pytest.mark.parametrize(
    ("sensed_names", "power_kw"),
    [
        (["Line.first", "Line.broken", "Line.last"], 600),
        pytest.param(
            ["Line.first", "Load.between"],
            300,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K230: a backfeed reads like a low load"
            ),
        ),
    ],
    ids=["line_sensors", "meter_of_one_leg"],
)
def test_backfeed_refutes_no_open_conductor(run_gridse, gridse_binary, tmp_path, sensed_names, power_kw):
    phase_case = PhaseCase(run_gridse, tmp_path)
    model = import_model(gridse_binary, write_circuit(tmp_path, BACKFED_FEEDER.format(power_kw=power_kw)), tmp_path)
    network = phase_case.add_sensors(model.path)
    network["data"]["asym_voltage_sensor"] = [{"id": 1, "measured_object": model.get_id("head"), "u_sigma": 10}]
    network["data"]["asym_power_sensor"] = [
        {
            "id": index + 2,
            "measured_object": model.get_id(name),
            "measured_terminal_type": 0 if name.startswith("Line") else 4,
            "power_sigma": 2e3,
        }
        for index, name in enumerate(sensed_names)
    ]
    wiring = network["gridse"]["wiring"][str(model.get_id("Line.broken"))]
    wiring["open"] = [[2], []]
    truth = phase_case.solve_power_flow(network)
    del wiring["open"]
    set_exact_readings(network, truth)

    estimate = phase_case.estimate_network(network, truth)

    assert estimate.count_misleading_values() == 0
    assert model.get_id("Line.broken") in {cause["id"] for cause in estimate.report["causes"]}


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
