"""The table of hypotheses names causes within a feeder and across feeders, at every level of the pass."""

import json

import pytest

from gridse_check.event_grid import EventGrid, Metering
from gridse_check.events import EventScenario
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import find_element
from test_feeder_pairs import FeederPair, count_misleading_estimates


def get_probabilities(estimate):
    return {(cause["id"], cause["kind"]): cause["probability"] for cause in estimate.report["causes"]}


def estimate_pair(case, grid, reported, unreported, area_count):
    updates, true_magnitudes = grid.simulate_event(reported, unreported)
    case.write_files(grid.dataset, updates[2:6])
    if area_count > 1:
        substation_ids = sorted({zone["feeder_id"] for zone in case.estimate_files()[0].report["zones"]})
        substation_ids = [key for key in substation_ids if key not in (grid.lines[0][0], grid.lines[1][0])]
        path = case.directory / "updates.json"
        areas = [[key] for key in substation_ids]
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"areas": areas}}))
    *_, normal, _, estimate = case.estimate_files()
    assert normal.suspect_zones == []
    assert count_misleading_estimates([estimate], true_magnitudes) == 0
    return estimate


def create_metered_pair(substation_count):
    return FeederPair(
        flow_indices=(0, 20), voltage_indices=(10, 39), has_load_meters=True, substation_count=substation_count
    )


@pytest.mark.parametrize(("substation_count", "area_count"), [(1, 1), (2, 1), (2, 2)])
def test_transfer_lists_the_tie_and_the_open_line(case, substation_count, area_count):
    grid = create_metered_pair(substation_count)

    estimate = estimate_pair(case, grid, {}, grid.build_transfer(25), area_count)

    probabilities = get_probabilities(estimate)
    assert probabilities[grid.tie, "closed_branch"] > 0.99
    assert probabilities[grid.lines[1][25], "open_branch"] > 0.3
    assert estimate.suspect_node_ids >= {*grid.nodes[0], *grid.nodes[1]}


@pytest.mark.parametrize(("substation_count", "area_count"), [(1, 1), (2, 1), (2, 2)])
def test_opening_of_a_ring_lists_the_open_line(case, substation_count, area_count):
    grid = create_metered_pair(substation_count)
    closing, opening = grid.build_transfer(12)["line"]

    estimate = estimate_pair(case, grid, {"line": [closing]}, {"line": [opening]}, area_count)

    assert get_probabilities(estimate)[opening["id"], "open_branch"] > 0.3
    assert estimate.suspect_node_ids >= {*grid.nodes[0], *grid.nodes[1]}


@pytest.mark.parametrize("line_index", [20, 24])
def test_transfer_between_feeders_with_only_head_sensors_is_listed(case, line_index):
    """One head flow rises as the other falls, although neighboring feeders have similar load levels."""
    grid = FeederPair()
    updates, _ = grid.simulate_event({}, grid.build_transfer(line_index))

    assert get_probabilities(grid.estimate_event(case, updates)[-1])[grid.tie, "closed_branch"] > 0.2


def test_faulty_head_sensor_is_no_transfer(case):
    grid = create_metered_pair(1)

    estimate = grid.estimate_event(case, grid.simulate_head_sensor_fault(0.5))[-1]

    assert {cause["kind"] for cause in estimate.report["causes"]} == {"sensor_fault"}
    assert get_probabilities(estimate)[grid.flow_sensors[grid.head], "sensor_fault"] > 0.99


def test_bad_joint_before_several_voltage_sensors_is_listed_with_its_resistance(case):
    scenario = EventScenario(EventGrid(Metering.DENSE), seed=1)
    village = scenario.grid.villages[0]
    line = scenario.grid.elements[village.branches[3]]
    scenario.change_truth(line["id"], r1=line["r1"] + 0.08)

    outcome = scenario.estimate_and_compare(case)

    (state,) = outcome.estimate.report["rejected_states"]
    assert (state["id"], state["attribute"]) == (line["id"], "r1")
    assert state["estimated_offset"] == pytest.approx(0.08, rel=0.3)
    assert outcome.list_wrong_nodes(village.nodes) == []


def test_causes_do_not_depend_on_the_thread_count(case):
    grid = create_metered_pair(2)
    readings = PowerFlow(apply_update(grid.dataset, grid.build_transfer(25))).simulate_readings()
    find_element(readings, grid.flow_sensors[grid.head])["p_measured"] *= 3
    case.write_files(grid.dataset, [readings])

    first, second = (case.estimate_files(thread_count=count)[0] for count in (1, 3))

    assert first.report["causes"] != []
    assert (first.report, first.output) == (second.report, second.output)
