"""A wrongly reported switch state marks zones suspect and names the element. A wrong tap position is absorbed."""

import pytest

from gridse_check.simulation import PowerFlow
from small_networks import MeteredFeeder, assert_inaccurate_nodes_are_suspect, find_element


def assert_names_element(estimate, reason, element_id):
    diagnoses = {(zone["suspect_reason"], zone["suspect_element_id"]) for zone in estimate.suspect_zones}
    assert {diagnosis for diagnosis in diagnoses if diagnosis[1] is not None} == {(reason, element_id)}


@pytest.mark.parametrize("true_status", [0, 1])
def test_wrong_tie_state_is_named(case, zone_option, true_status):
    feeder = MeteredFeeder()
    tie = feeder.add_line(feeder.nodes[1], feeder.nodes[10], to_status=true_status)
    network = feeder.simulate_network()
    find_element(network, tie)["to_status"] = 1 - true_status

    estimate = case.estimate_network(network, zone_option)

    assert_inaccurate_nodes_are_suspect(estimate, feeder)
    assert_names_element(estimate, "switch_state", tie)


@pytest.mark.parametrize("reported_position", [-2, 1])
def test_wrong_tap_position_is_absorbed(case, zone_option, reported_position):
    feeder = MeteredFeeder()
    busbar = feeder.add_node(400)
    transformer = feeder.add_transformer(feeder.nodes[6], busbar, rating=630e3)
    for node in (feeder.add_node(400) for _ in range(4)):
        feeder.add_line(busbar, node, length_km=0.1)
        feeder.add_voltage_sensor(node)
        feeder.add_power_sensor(feeder.add_load(node, 2e4), sigma=200)
    network = feeder.simulate_network()
    find_element(network, transformer)["tap_pos"] = reported_position

    estimate = case.estimate_network(network, zone_option)

    assert set(estimate.statuses) == {"estimated"}
    assert estimate.compute_errors(PowerFlow(feeder.dataset).node_voltages).max() < 2e-3
    assert estimate.rejected_sensor_ids == set()
    assert estimate.suspect_zones == []
