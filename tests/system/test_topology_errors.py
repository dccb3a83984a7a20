"""A wrongly reported switch state marks zones suspect and names the element. A wrong tap is only named."""

import json

import numpy as np
import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder, assert_inaccurate_nodes_are_suspect, find_element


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
    (state,) = estimate.report["rejected_states"]
    assert (state["id"], state["attribute"]) == (transformer, "tap_pos")
    assert state["estimated_offset"] == pytest.approx(-reported_position, abs=0.2)
    assert state["normalized_residual"] > 4


def add_low_voltage_grid(feeder, voltage_sensor_count=0, load_count=0, load_sigma=50, flow_sigma=None, from_status=1):
    """Returns the transformer and its low-voltage node."""
    busbar = feeder.add_node(400)
    transformer = feeder.add_transformer(feeder.nodes[6], busbar, rating=630e3, from_status=from_status)
    for _ in range(voltage_sensor_count):
        feeder.add_voltage_sensor(busbar)
    for _ in range(load_count):
        feeder.add_power_sensor(feeder.add_load(busbar, 2e3), sigma=load_sigma)
    if flow_sigma:
        feeder.add_power_sensor(transformer, flow_sigma, branch_end=1)
    return transformer, busbar


def simulate_unreported_switching(builder, switching):
    power_flow = PowerFlow(apply_update(builder.dataset, switching))
    return apply_update(builder.dataset, power_flow.simulate_readings(np.random.default_rng(1)))


@pytest.mark.parametrize("taps", [{"tap_min": 2, "tap_max": -2}, {"tap_side": 1, "tap_size": 10}], ids=str)
def test_offset_of_a_tap_is_in_its_own_direction(case, taps):
    feeder = MeteredFeeder()
    transformer, _ = add_low_voltage_grid(feeder, voltage_sensor_count=3)
    feeder.elements[transformer] |= taps
    network = simulate_unreported_switching(feeder, {"transformer": [{"id": transformer, "tap_pos": 1}]})

    (state,) = case.estimate_network(network).report["rejected_states"]

    assert state["estimated_offset"] == pytest.approx(1, abs=0.2)


def test_tap_is_not_named_for_the_error_of_a_lone_voltage_sensor(case, zone_option):
    feeder = MeteredFeeder()
    _, busbar = add_low_voltage_grid(feeder, load_count=2)
    sensor = feeder.add_voltage_sensor(busbar)
    network = feeder.simulate_network()
    find_element(network, sensor)["u_measured"] *= 1.025

    assert case.estimate_network(network, zone_option).named_element_ids == set()


@pytest.mark.parametrize("true_status", [0, 1])
def test_wrong_shunt_status_is_named(case, zone_option, true_status):
    feeder = MeteredFeeder()
    capacitor = feeder.add_element("shunt", node=feeder.nodes[8], status=1 - true_status, g1=0, b1=2e6 / 20e3**2)
    network = simulate_unreported_switching(feeder, {"shunt": [{"id": capacitor, "status": true_status}]})

    estimate = case.estimate_network(network, zone_option)

    (state,) = estimate.report["rejected_states"]
    assert (state["id"], state["attribute"], state["estimated_offset"]) == (capacitor, "status", 2 * true_status - 1)
    assert estimate.suspect_zones == []


@pytest.mark.parametrize(
    ("true_status", "metering"),
    [
        (0, {"voltage_sensor_count": 1}),
        (0, {"load_count": 4}),
        (0, {"load_count": 4, "load_sigma": 1e4, "flow_sigma": 100}),
        (0, {"load_count": 40, "load_sigma": 600}),
        (1, {"voltage_sensor_count": 1}),
        (1, {"load_count": 1}),
        (1, {"load_count": 4, "load_sigma": 1e4, "flow_sigma": 100}),
        (1, {"load_count": 8, "load_sigma": 1000}),
    ],
    ids=str,
)
def test_small_section_is_suspect_only_if_its_energization_is_wrong(case, zone_option, true_status, metering):
    feeder = MeteredFeeder()
    for sensor in (*feeder.line_sensors, feeder.source_sensor):
        feeder.elements[sensor]["power_sigma"] = 1e5
    transformer, busbar = add_low_voltage_grid(feeder, from_status=true_status, **metering)
    network = feeder.simulate_network()
    assert case.estimate_network(network, zone_option).suspect_zones == []
    find_element(network, transformer)["from_status"] = 1 - true_status

    estimate = case.estimate_network(network, zone_option)

    assert busbar in estimate.suspect_node_ids
    is_decided = true_status or metering.keys() >= {"load_count", "load_sigma"}
    assert estimate.named_element_ids == ({transformer} if is_decided else set())


@pytest.mark.parametrize("load_count", [1, 2])
def test_error_bars_cover_the_outage_of_a_few_metered_loads(case, zone_option, load_count):
    """Idle loads give the same readings."""
    feeder = MeteredFeeder()
    transformer, busbar = add_low_voltage_grid(feeder, load_count=load_count)
    supplied = case.estimate_network(feeder.simulate_network(), zone_option)
    network = simulate_unreported_switching(feeder, {"transformer": [{"id": transformer, "from_status": 0}]})

    estimate = case.estimate_network(network, zone_option)

    assert estimate.suspect_zones == []
    assert estimate.elements[busbar]["u_pu"] < 5 * estimate.elements[busbar]["u_sigma_pu"]
    assert max(estimate.elements[node]["u_sigma_pu"] for node in feeder.nodes) < 0.002
    assert supplied.elements[busbar]["u_sigma_pu"] < 0.01


def test_idle_loads_with_a_specified_power_of_zero_are_not_suspect(case, zone_option):
    feeder = MeteredFeeder()
    _, busbar = add_low_voltage_grid(feeder, flow_sigma=100)
    for _ in range(8):
        feeder.add_power_sensor(feeder.add_load(busbar, 0), sigma=1000)

    assert case.estimate_network(feeder.simulate_network(), zone_option).suspect_zones == []


def test_unreported_load_transfer_is_suspect_although_no_single_reading_is_far_off(case, zone_option):
    feeder = Feeder(16)
    for index, node in enumerate(feeder.nodes):
        feeder.add_voltage_sensor(node, sigma_pu=4e-3 if index >= 10 else 1e-3)
    for load in feeder.loads.values():
        feeder.elements[load] |= {"p_specified": 1e4, "q_specified": 0}
        feeder.add_power_sensor(load, sigma=200)
    other_busbar = feeder.add_node()
    other_source = feeder.add_source(other_busbar)
    feeder.elements[other_source]["u_ref"] += 0.012
    tie = feeder.add_line(feeder.nodes[-1], other_busbar, to_status=0)
    assert case.estimate_network(feeder.simulate_network(), zone_option).suspect_zones == []
    transfer = {"line": [{"id": tie, "to_status": 1}, {"id": feeder.lines[9], "to_status": 0}]}

    estimate = case.estimate_network(simulate_unreported_switching(feeder, transfer), zone_option)

    assert estimate.suspect_node_ids >= set(feeder.nodes[10:])


def test_unreported_tie_that_rejects_only_the_head_flow_is_suspect_on_both_sides(case):
    case.generate_files(
        "--seed=306", "--scale=0.1", "--snapshots=14", "--unreported-switch-every=2", "--conditions=field"
    )
    switching = json.loads((case.directory / "errors.json").read_bytes())["snapshots"][-1]["unreported_switching"]
    tie = find_element(case.read_network(), switching["id"])

    assert case.estimate_files()[-1].suspect_node_ids >= {tie["from_node"], tie["to_node"]}


def test_disputed_flow_that_the_other_side_confirms_is_suspect(case):
    switching = "--switch-every=2", "--unreported-switch-every=1"
    case.generate_files("--seed=224", "--scale=0.02", "--snapshots=5", "--conditions=field", *switching)

    assert case.estimate_files()[-1].suspect_zones != []


def test_substation_beside_contradicted_branches_is_suspect_where_faults_are_common(case):
    feeder = MeteredFeeder()
    tie = feeder.add_line(feeder.nodes[1], feeder.nodes[10], to_status=0)
    network = feeder.simulate_network()
    find_element(network, tie)["to_status"] = 1
    case.tolerances = {"sensor_fault": 0.01}

    assert_inaccurate_nodes_are_suspect(case.estimate_network(network, "--zone-size=4"), feeder)
