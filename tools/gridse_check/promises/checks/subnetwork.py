"""Compares the values of a scope with two solves that need no reading from outside it.

The network-wide optimum is also optimal in any subset of its unknowns while the others keep their values. So the first
solve fixes, at its published voltage, every bus that an unknown reading or constraint can involve, and the remaining
buses must agree as closely as with a solve of the whole network. The second fixes nothing. It has less information than
the cluster, and tests the fixed buses too, within its own standard deviations. The published standard deviations lie
between those of the two solves.
"""

import itertools
from typing import NamedTuple

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Findings
from gridse_check.promises.checks.values import Bound, Comparison
from gridse_check.promises.checks.zones import BusValue
from gridse_check.promises.grid import Grid, get_element_nodes
from gridse_check.reference.dataset import SENSORS, VOLTAGE_SENSORS, Dataset, iterate_elements, remove_elements

FIXED_VOLTAGE_SIGMA_PU = 1e-10
LOCAL_VOLTAGE_TOLERANCE_SIGMAS = 6


class _Subnetwork(NamedTuple):
    """Sets of node IDs. `external` are the neighbors of `internal`, and all of them are `fixed`."""

    internal: set[int]
    external: set[int]
    fixed: set[int]


def _select_subnetwork(grid: Grid, estimate: Document) -> _Subnetwork:
    """A node is internal if the estimate has it, and its branches, appliances and their readings are all known."""
    assert grid.scope
    foreign_nodes = [grid.get_sensor_nodes(sensor_id) for sensor_id in grid.foreign_sensor_ids]
    internal = set(estimate["buses"]["id"]).intersection(grid.node_ids)
    internal.difference_update(grid.scope.border_bus_ids, *(nodes for nodes in foreign_nodes if len(nodes) == 1))
    external = grid.find_neighbors(internal)
    fixed = grid.find_neighbors(external).union(*foreign_nodes) & internal
    return _Subnetwork(internal, external, fixed | external)


def _allocate_ids(dataset: Dataset) -> "itertools.count[int]":
    return itertools.count(max(element["id"] for element in iterate_elements(dataset, *dataset)) + 1)


def _cut_dataset(dataset: Dataset, subnetwork: _Subnetwork, values: dict[int, BusValue]) -> Dataset:
    """An unmetered source at each external node replaces the rest of the network."""
    nodes = subnetwork.internal | subnetwork.external
    result = {
        component: [element for element in elements if get_element_nodes(element) <= nodes]
        for component, elements in dataset.items()
        if component not in SENSORS
    }
    element_ids = {element["id"] for element in iterate_elements(result, *result)}
    for component in SENSORS:
        result[component] = [item for item in dataset.get(component, []) if item["measured_object"] in element_ids]
    for source_id, node_id in zip(_allocate_ids(result), sorted(subnetwork.external), strict=False):
        is_energized = values[node_id].status != "deenergized"
        result["source"].append({"id": source_id, "node": node_id, "status": is_energized})
    return result


def _fix_voltages(grid: Grid, dataset: Dataset, voltages: dict[int, tuple[float, float]]) -> Dataset:
    """`voltages` has magnitudes in pu and angles, by node ID."""
    sensors = iterate_elements(dataset, *VOLTAGE_SENSORS)
    result = remove_elements(dataset, {sensor["id"] for sensor in sensors if sensor["measured_object"] in voltages})
    for sensor_id, (node_id, (magnitude, angle)) in zip(_allocate_ids(dataset), voltages.items(), strict=False):
        u_rated = grid.elements[node_id]["u_rated"]
        sensor = {"id": sensor_id, "measured_object": node_id, "u_sigma": FIXED_VOLTAGE_SIGMA_PU * u_rated}
        result["sym_voltage_sensor"].append(sensor | {"u_measured": magnitude * u_rated, "u_angle_measured": angle})
    return result


def check_subnetwork_values(
    grid: Grid, dataset: Dataset, estimate: Document, values: dict[int, BusValue], findings: Findings
) -> None:
    """`values` has the buses of `estimate` and their neighbors."""
    subnetwork = _select_subnetwork(grid, estimate)
    dataset = _cut_dataset(dataset, subnetwork, values)
    local = Comparison(dataset, grid.frequency_hz, estimate, values, findings)
    local.check_voltages(LOCAL_VOLTAGE_TOLERANCE_SIGMAS)

    # Fixing a withheld bus at another value moves the solution, but the standard deviations remain lower bounds.
    voltages = {node_id: local.get_reference_voltage(node_id) for node_id in sorted(subnetwork.fixed)}
    published = {node_id: voltage for node_id in voltages if (voltage := values[node_id].polar_voltage)}
    fixed_dataset = _fix_voltages(grid, dataset, voltages | published)
    conditional = Comparison(fixed_dataset, grid.frequency_hz, estimate, values, findings)
    conditional.check_observability()
    conditional.check_sigmas(Bound.LOWER)
    local.check_sigmas(Bound.UPPER)
    if len(published) < len(voltages):
        findings.coverage["estimates compared only with the local solve: a bus to be fixed has no value"] += 1
        return
    conditional.check_optimum()
    findings.coverage["buses solved"] += len(subnetwork.internal - subnetwork.fixed)
    findings.coverage["buses fixed at their published values"] += len(subnetwork.fixed)
