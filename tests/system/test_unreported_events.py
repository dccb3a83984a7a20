"""Outages, overloads, sags and wrong taps that a reading shows are never published as a confident wrong value."""

import copy

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.event_grid import VILLAGE_RATING, EventGrid, Metering
from gridse_check.events import EventScenario
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update, remove_elements
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element


def create_scenario(metering, **options):
    return EventScenario(EventGrid(metering, **options), seed=1)


@pytest.mark.parametrize("metering", Metering)
@pytest.mark.parametrize("is_doubled", [False, True])
@pytest.mark.parametrize("is_transmission", [False, True])
def test_dead_substation_is_suspect_with_its_feeders(case, metering, is_doubled, is_transmission):
    scenario = create_scenario(metering, is_doubled=is_doubled)
    healthy, tripped = scenario.grid.substations
    for branch in scenario.grid.high_lines if is_transmission else tripped.transformers:
        scenario.change_truth(branch, from_status=0, to_status=0)

    suspect_ids = scenario.estimate_and_compare(case).estimate.suspect_node_ids

    assert scenario.grid.list_dependent_nodes(tripped.busbar) <= suspect_ids
    assert metering != Metering.SCADA or healthy.feeders[1].nodes[0] not in suspect_ids


def test_feeders_without_sensors_are_suspect_below_a_dead_busbar(case):
    scenario = create_scenario(Metering.SCADA)
    substation = scenario.grid.substations[1]
    scenario.dead_ids.update(feeder.head_sensor for feeder in substation.feeders[1:])
    scenario.change_truth(substation.transformers[0], to_status=0)

    outcome = scenario.estimate_and_compare(case)

    assert outcome.misleading == {}
    assert substation.feeders[1].nodes[0] in outcome.estimate.suspect_node_ids


def test_busbar_sensor_that_fails_to_zero_makes_no_zone_suspect(case):
    scenario = create_scenario(Metering.SCADA)
    sensor = scenario.grid.substations[1].voltage_sensor
    scenario.reading_changes[sensor] = {"u_measured": 1}

    estimate = scenario.estimate_and_compare(case).estimate

    assert (estimate.rejected_sensor_ids, estimate.suspect_zones) == ({sensor}, [])


@pytest.mark.parametrize("wrong_end", [None, "from_status", "to_status"])
def test_wrong_state_of_a_head_breaker_is_suspect(case, wrong_end):
    scenario = create_scenario(Metering.SCADA)
    feeder, neighbor, _ = scenario.grid.substations[1].feeders[::-1]
    if wrong_end:
        scenario.report_state(feeder.branches[0], **{wrong_end: 0})
    else:
        scenario.change_truth(feeder.branches[0], from_status=0)

    suspect_ids = scenario.estimate_and_compare(case).estimate.suspect_node_ids

    assert set(feeder.nodes) <= suspect_ids
    assert neighbor.nodes[0] not in suspect_ids


@pytest.mark.parametrize("has_busbar_sensor", [False, True])
def test_feeders_that_rest_on_a_contradicted_substation_are_not_confident(case, has_busbar_sensor):
    scenario = create_scenario(Metering.SCADA, is_doubled=True)
    substation = scenario.grid.substations[1]
    for chain in substation.feeders:
        scenario.scale_loads(chain.loads, 4)
    scenario.change_truth(scenario.grid.high_lines[0], from_status=0, to_status=0)
    scenario.dead_ids.update([] if has_busbar_sensor else [substation.voltage_sensor])

    outcome = scenario.estimate_and_compare(case)

    assert outcome.list_wrong_nodes(scenario.grid.list_dependent_nodes(substation.busbar)) == []


def test_meter_of_a_real_overload_stands(case):
    scenario = create_scenario(Metering.DENSE)
    village = scenario.grid.villages[0]
    scenario.dead_ids.update(item["id"] for item in scenario.grid.dataset["sym_voltage_sensor"][3:])
    scenario.change_truth(village.loads[1], p_specified=1.6 * VILLAGE_RATING)
    scenario.dead_ids.update(
        item["id"] for item in scenario.grid.dataset["sym_power_sensor"] if item["measured_terminal_type"] < 2
    )
    case.tolerances = {"sensor_fault": 0.01}

    outcome = scenario.estimate_and_compare(case)

    assert outcome.estimate.rejected_sensor_ids == set()
    assert outcome.list_wrong_nodes(village.nodes) == []
    assert outcome.estimate.elements[village.nodes[1]]["u_sigma_pu"] < 0.03


@pytest.mark.parametrize("is_frozen", [False, True])
def test_failed_meters_do_not_outvote_the_flow_above_them(case, is_frozen):
    scenario = create_scenario(Metering.DENSE)
    village = scenario.grid.villages[0]
    (scenario.frozen_ids if is_frozen else scenario.dead_ids).update(village.meters)
    scenario.scale_loads(village.loads, 2.2)

    outcome = scenario.estimate_and_compare(case)

    assert outcome.list_wrong_nodes(village.nodes) == []
    assert outcome.estimate.suspect_zones == []
    assert is_frozen or outcome.estimate.rejected_sensor_ids == set()


def test_error_bar_covers_a_sag_that_a_lone_meter_shows(case):
    scenario = create_scenario(Metering.DENSE)
    village = scenario.grid.villages[0]
    scenario.change_truth(village.branches[-1], r1=0.7)

    outcome = scenario.estimate_and_compare(case)

    assert outcome.list_wrong_nodes(village.nodes) == []
    assert outcome.estimate.suspect_zones == []
    assert outcome.estimate.elements[village.nodes[-2]]["u_sigma_pu"] < 0.003


@pytest.mark.parametrize("position", [-8, -4, 3, 6])
@pytest.mark.parametrize("metering", [Metering.SPARSE, Metering.DENSE])
def test_tap_is_named_anywhere_in_its_range(case, metering, position):
    scenario = create_scenario(metering)
    (transformer,) = scenario.grid.substations[0].transformers
    scenario.change_truth(transformer, tap_pos=position)

    outcome = scenario.estimate_and_compare(case)

    assert outcome.misleading == {}
    assert (outcome.estimate.rejected_sensor_ids, outcome.estimate.suspect_zones) == (set(), [])


def test_ratio_error_beyond_the_tap_range_is_suspect(case):
    scenario = create_scenario(Metering.DENSE)
    village = scenario.grid.villages[0]
    scenario.frozen_ids.update(village.meters)
    scenario.change_truth(scenario.grid.source, u_ref=0.94)

    assert scenario.estimate_and_compare(case).list_wrong_nodes(village.nodes) == []


@pytest.mark.parametrize("position", [-3, 2, 6])
def test_tap_on_side_1_of_a_three_winding_transformer_is_one_fault(case, position):
    builder = NetworkBuilder()
    nodes = [builder.add_node(voltage) for voltage in (110e3, 20e3, 10e3)]
    attributes = {
        "i0": 0,
        "p0": 0,
        "clock_12": 0,
        "clock_13": 0,
        "tap_side": 0,
        "tap_min": -9,
        "tap_max": 9,
        "tap_size": 1375,
    }
    attributes |= {f"{name}_{pair}": value for name, value in (("uk", 0.1), ("pk", 1e5)) for pair in (12, 13, 23)}
    for side, node in enumerate(nodes, 1):
        attributes |= {f"node_{side}": node, f"status_{side}": 1, f"winding_{side}": 1, f"sn_{side}": 2e7}
        attributes[f"u{side}"] = builder.get_rated_voltage(node)
        builder.add_power_sensor(builder.add_load(node, 4e6 + 1e6j) if side > 1 else builder.add_source(node), 4e4)
        for _ in range(2):
            builder.add_voltage_sensor(node)
    transformer = builder.add_element("three_winding_transformer", tap_pos=position, **attributes)
    flow = PowerFlow(builder.dataset)
    network = apply_update(builder.dataset, flow.simulate_readings())
    find_element(network, transformer)["tap_pos"] = 0

    estimate = case.estimate_network(network)

    (state,) = estimate.report["rejected_states"]
    assert (state["id"], round(state["estimated_offset"])) == (transformer, position)
    assert estimate.rejected_sensor_ids == set()
    assert np.abs(get_node_column(estimate.output, "u_pu") - abs(flow.node_voltages)).max() < 2e-3


@pytest.mark.parametrize("has_flow_sensor", [False, True])
def test_outage_of_three_metered_loads_without_a_voltage_sensor_is_suspect(case, has_flow_sensor):
    feeder = Feeder(12)
    if has_flow_sensor:
        feeder.add_power_sensor(feeder.lines[-3], 5e4)
    feeder.add_voltage_sensor(feeder.nodes[0])
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    snapshot = feeder.simulate_snapshot({"line": [{"id": feeder.lines[-3], "from_status": 0}]})

    estimate = case.estimate_network(apply_update(feeder.dataset, remove_elements(snapshot, feeder.lines)))

    assert feeder.nodes[-1] in estimate.suspect_node_ids


@pytest.mark.parametrize("load_count", [1, 2])
def test_outage_of_fewer_metered_loads_is_listed_as_a_cause(case, load_count):
    """Idle loads give the same readings, and are over 100 times as probable."""
    feeder = Feeder(12)
    feeder.add_voltage_sensor(feeder.nodes[0])
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    line = feeder.lines[-load_count]
    snapshot = feeder.simulate_snapshot({"line": [{"id": line, "from_status": 0}]})

    estimate = case.estimate_network(apply_update(feeder.dataset, remove_elements(snapshot, feeder.lines)))

    assert (line, "open_branch") in {(cause["id"], cause["kind"]) for cause in estimate.report["causes"]}


def test_wrong_tap_of_a_substation_leaves_its_sensor_accepted_where_faults_are_common(case):
    scenario = create_scenario(Metering.DENSE)
    scenario.change_truth(scenario.grid.substations[0].transformers[0], tap_pos=6)
    case.tolerances = {"sensor_fault": 0.01}

    assert scenario.estimate_and_compare(case).estimate.rejected_sensor_ids == set()


def test_flow_that_another_rejection_has_absorbed_refutes_no_overload(case):
    """The meters of the overloaded village are frozen, and a good meter elsewhere in its feeder is rejected."""
    case.tolerances = {"impedance": 0, "ratio": 0, "instrument": 0, "sensor_fault": 1e-5}

    assert EventScenario.draw(12893).estimate_and_compare(case).misleading == {}


def test_faulty_flows_at_different_buses_are_no_open_loop(case):
    grid = EventGrid(Metering.DENSE)
    network = apply_update(grid.dataset, PowerFlow(grid.dataset).simulate_readings(np.random.default_rng(1)))
    line_sensor, transformer_sensor = network["sym_power_sensor"][:2]
    line_sensor.update(p_measured=0, q_measured=0)
    transformer_sensor["p_measured"] *= -1
    case.tolerances = {"sensor_fault": 0.01}

    assert case.estimate_network(network).suspect_zones == []


def test_light_load_without_meters_is_no_outage(case):
    feeder = Feeder(9)
    feeder.add_voltage_sensor(feeder.nodes[0])
    feeder.add_power_sensor(feeder.lines[0], 1e4)
    feeder.add_current_sensor(feeder.lines[3], 1.5)
    truth = copy.deepcopy(feeder.dataset)
    for line in (*truth["line"], *feeder.dataset["line"]):
        line["c1"] = 0
    for load in truth["sym_load"]:
        load.update(p_specified=3e4, q_specified=1e4)
    readings = PowerFlow(truth).simulate_readings()
    del readings["sym_current_sensor"][0]["i_angle_measured"]

    assert case.estimate_network(apply_update(feeder.dataset, readings)).suspect_zones == []


def create_feeder_with_ammeter(line_index=1):
    feeder = Feeder(21)
    feeder.add_voltage_sensor(feeder.nodes[0])
    feeder.add_power_sensor(feeder.lines[0], 1e4)
    feeder.add_current_sensor(feeder.lines[line_index], 3)
    for line in feeder.dataset["line"]:
        line["c1"] = 0
    return feeder


def estimate_unreported_update(case, feeder, update):
    readings = PowerFlow(apply_update(feeder.dataset, update)).simulate_readings()
    readings["sym_current_sensor"][0].pop("i_angle_measured", None)
    return case.estimate_network(apply_update(feeder.dataset, readings))


@pytest.mark.parametrize("generator_power", [0, 5e4, 2e6])
def test_large_outage_does_not_pass_for_light_load(case, generator_power):
    feeder = create_feeder_with_ammeter()
    if generator_power:
        feeder.add_load(feeder.nodes[10], generator_power, "sym_gen")

    estimate = estimate_unreported_update(case, feeder, {"line": [{"id": feeder.lines[1], "from_status": 0}]})

    assert feeder.nodes[-1] in estimate.suspect_node_ids


@pytest.mark.parametrize("line_index", [1, 2, 4, 10])
@pytest.mark.parametrize("load_level", [0.2, 0.35])
def test_outage_of_most_of_a_feeder_at_light_load_is_suspect(case, load_level, line_index):
    feeder = create_feeder_with_ammeter(line_index)
    loads = [
        {"id": load["id"]} | {name: load_level * load[name] for name in ("p_specified", "q_specified")}
        for load in feeder.dataset["sym_load"]
    ]
    opening = {"line": [{"id": feeder.lines[line_index], "from_status": 0}]}
    flows = [PowerFlow(apply_update(feeder.dataset, {"sym_load": loads} | update)) for update in ({}, opening)]
    rng = np.random.default_rng(line_index)
    updates = [flow.simulate_readings(rng) for flow in flows for _ in range(40)]
    for update in updates:
        update["sym_current_sensor"][0].pop("i_angle_measured", None)
    case.write_files(feeder.dataset, updates)

    estimates = case.estimate_files()

    assert not any(estimate.suspect_zones for estimate in estimates[:40])
    unflagged = [estimate for estimate in estimates[40:] if feeder.nodes[-1] not in estimate.suspect_node_ids]
    # An ammeter that reads 2 sigma above zero also fits a lower level of all loads.
    assert len(unflagged) <= 4
    assert all("open_branch" in {cause["kind"] for cause in estimate.report["causes"]} for estimate in unflagged)


@pytest.mark.parametrize("has_rooftop_generators", [False, True])
def test_small_generators_hide_no_large_outage(case, has_rooftop_generators):
    feeder = create_feeder_with_ammeter()
    feeder.add_transformer(feeder.nodes[10], secondary := feeder.add_node(400), 5e4)
    feeder.add_load(secondary, 0, "sym_gen")
    for node in feeder.nodes[2:] if has_rooftop_generators else []:
        feeder.add_load(node, 7e4, "sym_gen")

    estimate = estimate_unreported_update(case, feeder, {"line": [{"id": feeder.lines[1], "from_status": 0}]})

    assert feeder.nodes[10] in estimate.suspect_node_ids


def test_generator_without_a_specified_power_at_a_strong_bus_hides_no_outage(case):
    feeder = create_feeder_with_ammeter()
    feeder.add_transformer(feeder.nodes[10], secondary := feeder.add_node(10e3), 1.2e7)
    feeder.add_load(secondary, 0, "sym_gen")

    estimate = estimate_unreported_update(case, feeder, {"line": [{"id": feeder.lines[1], "from_status": 0}]})

    assert feeder.nodes[10] in estimate.suspect_node_ids


@pytest.mark.parametrize(("line_index", "generator_power"), [(1, 2e6), (5, 6e6)])
def test_unmetered_generator_that_balances_a_section_is_no_certain_outage(case, line_index, generator_power):
    """An outage gives the same readings, so the zone may be suspect."""
    feeder = create_feeder_with_ammeter(line_index)
    generator = feeder.add_load(feeder.nodes[10], generator_power, "sym_gen")
    load_count = len(feeder.lines) - line_index
    update = {"sym_gen": [{"id": generator, "p_specified": load_count * 3e5, "q_specified": load_count * 1e5}]}

    estimate = estimate_unreported_update(case, feeder, update)

    assert sum(cause["probability"] for cause in estimate.report["causes"] if cause["kind"] == "open_branch") < 0.95


def test_lone_sensor_above_a_wrong_tap_is_covered_and_not_listed(case):
    builder = NetworkBuilder()
    high_node, busbar = builder.add_node(110e3), builder.add_node()
    builder.add_source(high_node)
    transformer = builder.add_transformer(high_node, busbar, 40e6, uk=0.12, tap_min=-9, tap_max=9, tap_size=1375)
    ends = [builder.add_node() for _ in range(3)]
    for node in ends:
        builder.add_line(busbar, node)
        builder.add_power_sensor(builder.add_load(node))
    for node in (high_node, busbar, *ends):
        builder.add_voltage_sensor(node)
    truth = copy.deepcopy(builder.dataset)
    find_element(truth, transformer)["tap_pos"] = 5
    flow, rng = PowerFlow(truth), np.random.default_rng(1)
    case.write_files(builder.dataset, [flow.simulate_readings(rng) for _ in range(20)])

    findings = case.calibrate_files()["findings"]
    estimate = case.estimate_files("--calibration=calibration.json")[-1]

    assert [finding for finding in findings if finding["kind"] == "faulty_sensor"] == []
    assert estimate.suspect_zones or estimate.compute_normalized_errors(abs(flow.node_voltages)).max() < 6


def test_node_behind_a_breaker_that_is_wrongly_reported_open_is_suspect(case):
    grid = EventGrid(Metering.DENSE)
    bay_node = grid.add_node()
    breaker = grid.add_branch("link", grid.substations[0].busbar, bay_node)
    grid.elements[grid.feeders[0].branches[0]]["from_node"] = bay_node
    switching = {"link": [{"id": breaker, "from_status": 0}]}
    truths = grid.dataset, apply_update(grid.dataset, switching)
    case.write_files(grid.dataset, [PowerFlow(truth).simulate_readings() | switching for truth in truths])

    wrong_state, right_state = case.estimate_files()

    assert {bay_node, grid.feeders[0].nodes[0]} <= wrong_state.suspect_node_ids
    assert grid.substations[0].busbar not in wrong_state.suspect_node_ids
    assert right_state.suspect_zones == []
