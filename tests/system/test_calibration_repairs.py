"""A calibration entry that makes its feeder suspect once the element is repaired."""

import copy

import numpy as np

from gridse_check.network_builder import NetworkBuilder
from gridse_check.simulation import PowerFlow
from small_networks import find_element
from test_calibration import calibrate_network, list_findings


def test_entry_of_a_repaired_capacitor_ends_beside_an_equal_open_one(case):
    builder = NetworkBuilder()
    nodes = [builder.add_node() for _ in range(36)]
    builder.add_source(nodes[0])
    lines = [builder.add_line(nodes[index], nodes[index + 1], 0.5) for index in range(35)]
    for node in nodes[1:]:
        builder.add_power_sensor(builder.add_load(node, 7e4 + 2e4j), 2e3)
    for line, node in (lines[0], nodes[0]), (lines[5], nodes[-1]):
        builder.add_power_sensor(line, 1e4)
        builder.add_voltage_sensor(node)
    capacitor = builder.add_element("shunt", node=nodes[10], status=1, g1=0, b1=7.5e-4)
    builder.add_element("shunt", node=nodes[12], status=0, g1=0, b1=7.5e-4)
    faulty_network = copy.deepcopy(builder.dataset)
    find_element(faulty_network, capacitor)["status"] = 0
    generator = np.random.default_rng(1)
    flows = [PowerFlow(faulty_network)] * 24 + [PowerFlow(builder.dataset)] * 18
    history = [flow.simulate_readings(generator) for flow in flows]

    assert list_findings(calibrate_network(case, builder, history[:24])) == [(capacitor, "wrong_shunt_status")]
    assert list_findings(calibrate_network(case, builder, history)) == []
