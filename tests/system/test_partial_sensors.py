"""Sensors that deliver only a part of their values, or are excluded by a scenario."""

import json
import re

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from small_networks import Feeder, MeteredFeeder, find_element


def test_scenario_excludes_and_restores_a_sensor(case):
    feeder = MeteredFeeder()
    first_id, second_id = feeder.voltage_sensors[4:6]

    def estimate_snapshots(excluded_ids, *statuses):
        snapshots = [feeder.simulate_snapshot() for _ in statuses]
        for snapshot, status_by_id in zip(snapshots, statuses, strict=True):
            find_element(snapshot, first_id)["u_measured"] += 50
            for sensor_id, status in status_by_id.items():
                find_element(snapshot, sensor_id)["status"] = status
        case.write_files(feeder.dataset, snapshots)
        path = case.directory / "input.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"excluded_sensors": excluded_ids}}))
        return [get_node_column(estimate.output, "u_pu") for estimate in case.estimate_files("--keep-bad-data")]

    swapped, unchanged = estimate_snapshots([second_id], {first_id: 0, second_id: 1}, {})
    np.testing.assert_array_equal(swapped, *estimate_snapshots([first_id], {}))
    np.testing.assert_array_equal(unchanged, *estimate_snapshots([second_id], {}))
    assert not np.array_equal(swapped, unchanged)


AMMETER = {"measured_terminal_type": 0, "angle_measurement_type": 0}


@pytest.mark.parametrize(
    ("component", "attributes", "reading"),
    [
        ("sym_current_sensor", AMMETER | {"i_sigma": 0.1}, {"i_measured": 9}),
        ("sym_current_sensor", AMMETER | {"i_sigma": "inf"}, {"i_measured": 9}),
        ("sym_power_sensor", {"measured_terminal_type": 0, "p_sigma": 1e3}, {"p_measured": 3e5}),
        ("sym_power_sensor", {"measured_terminal_type": 0, "q_sigma": 1e3}, {"q_measured": 1e5}),
    ],
)
def test_validate_lists_the_nodes_that_a_partial_sensor_leaves_undetermined(
    case, run_gridse, component, attributes, reading
):
    feeder = Feeder(node_count=2)
    snapshot = {"sym_voltage_sensor": [{"id": feeder.add_voltage_sensor(feeder.nodes[0]), "u_measured": 2e4}]}
    snapshot[component] = [
        {"id": feeder.add_element(component, measured_object=feeder.lines[0], **attributes)} | reading
    ]
    case.write_files(feeder.dataset, [snapshot])
    (estimate,) = case.estimate_files()
    assert estimate.statuses[1] != "estimated"
    result = run_gridse("validate", case.directory / "input.json")
    assert re.search(rf": node (\d+, )*{feeder.nodes[1]}\b", result.stdout)
    assert "has no sigma" not in result.stdout + result.stderr
