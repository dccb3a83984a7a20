"""Compares the values of a scope with two solves that need no reading from outside it.

The network-wide optimum is also optimal in any subset of its unknowns while the others keep their values. So the first
solve fixes, at its published voltage, every bus that an unknown reading or constraint can involve, and the remaining
buses must agree as closely as with a solve of the whole network. The second fixes nothing. It has less information than
the cluster, and tests the fixed buses too, within its own standard deviations. The published standard deviations lie
between those of the two solves.

A load transfer brings in readings of other scopes' streams. Those are taken from the estimate's stored inputs.
Impedances are uncertain, so fixed voltages do not fix a flow. A feeder that has a bus with elements that the network
file lacks is therefore compared only with the second solve, and so is the neighbor of a fixed bus.

A gateway recomputes the weights of an area as if all others were stale. That changes the probabilities of hypotheses,
so the lower limits that it lists for the standard deviations are not the estimate's. The published standard deviations
replace them where they exceed those of the second solve, and a reading's error must explain each.
"""

import cmath
import itertools
from collections.abc import Iterable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridse_check.comparison import ONE_PASS_LIMITS, Comparison
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.values import DeviationsByCheck, create_comparison
from gridse_check.promises.checks.zones import BusValue
from gridse_check.promises.grid import Grid, get_element_nodes
from gridse_check.reference.dataset import SENSORS, Dataset, iterate_elements
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.observability import BusStatus
from gridse_check.reference.readings import ABSENT, ComplexReading, Scalar
from gridse_check.reference.rows import Origin
from gridse_check.reference.weights import BUS_LEG, Weight, Weights
from gridse_check.weight_comparison import WeightComparison

DETERMINED_STATUSES = [BusStatus.ESTIMATED, BusStatus.MAGNITUDE_ONLY]
LOCAL_VOLTAGE_TOLERANCE_SIGMAS = 6


class _Subnetwork(NamedTuple):
    """Sets of node IDs. `external` are the neighbors of `internal`, and all of them are `fixed`."""

    internal: set[int]
    external: set[int]
    fixed: set[int]


def _select_subnetwork(grid: Grid, node_ids: Iterable[int]) -> _Subnetwork:
    """A node is internal if it is in `node_ids`, and its branches, appliances and their readings are all known."""
    assert grid.scope
    internal = set(node_ids).intersection(grid.node_ids)
    foreign_nodes = [nodes for nodes in map(grid.get_sensor_nodes, grid.foreign_sensor_ids) if not nodes <= internal]
    internal.difference_update(grid.scope.border_bus_ids)
    external = grid.find_neighbors(internal)
    fixed = grid.find_neighbors(external).union(*foreign_nodes) & internal
    return _Subnetwork(internal, external, fixed | external)


def _select_voltages(comparison: Comparison, node_ids: list[int]) -> Comparison:
    published = comparison.published
    mask = np.where(np.isin(published.ids, node_ids), 1, np.nan)
    selected = published._replace(magnitudes=published.magnitudes * mask, angles=published.angles * mask)
    return Comparison(selected, comparison.reference)


def _align_angles(comparison: Comparison, boundary_ids: set[int]) -> Comparison:
    """Rotates the published angles of buses whose angle reference in the solve is one of `boundary_ids`.

    Without a phasor, the solve takes the source that replaces the rest of the network as the angle reference. The true
    one is outside the scope, so the solve determines only the differences from the angle of that source's node.
    """
    published, reference = comparison.published, comparison.reference
    problem, angles = reference.problem, published.angles.copy()
    node_buses = problem.network.node_buses
    unaligned_buses = {row.bus for row in problem.rows if row.origin == Origin.ANGLE_REFERENCE}
    for index in np.flatnonzero(np.isin(published.ids, list(boundary_ids)) & ~np.isnan(angles)):
        if (bus := int(node_buses[index])) in unaligned_buses:
            unaligned_buses.remove(bus)
            offset = angles[index] - np.angle(reference.voltages[index])
            angles[problem.select_subnetworks([bus])[node_buses]] -= offset
    return Comparison(published._replace(angles=angles), reference)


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


def _list_wider_sigmas(comparison: Comparison) -> Weights:
    """Returns, as lower limits, the published standard deviations that exceed the reference's."""
    published, is_wider = comparison.published, comparison.sigma_ratios > 1 + ONE_PASS_LIMITS.small_sigma
    return {
        (published.ids[index], BUS_LEG): Weight(ComplexReading(Scalar(0, published.sigmas[index] ** 2), ABSENT))
        for index in np.flatnonzero(is_wider)
    }


def compare_subnetwork(
    grid: Grid,
    dataset: Dataset,
    model: ErrorModel,
    values: dict[int, BusValue],
    suspect_node_ids: set[int],
    findings: Findings,
) -> DeviationsByCheck:
    """`values` has the buses of the estimate and their neighbors."""
    subnetwork = _select_subnetwork(grid, model.feeder_by_node.keys())
    boundary_ids = subnetwork.external - {source["node"] for source in dataset["source"] if source["status"]}
    dataset = _cut_dataset(dataset, subnetwork, values)
    row_weights = {key: weight for key, weight in (model.weights or {}).items() if key[1] != BUS_LEG}
    model = replace(model, weights=row_weights)
    local = _align_angles(create_comparison(grid, dataset, model, values), boundary_ids)
    local_limits = ONE_PASS_LIMITS._replace(voltage_sigmas=LOCAL_VOLTAGE_TOLERANCE_SIGMAS)
    voltage_deviations = list(local.compare_voltages(local_limits))

    published = {node: cmath.rect(*voltage) for node in subnetwork.fixed if (voltage := values[node].polar_voltage)}
    conditional = create_comparison(grid, dataset, replace(model, fixed_voltages=published), values)
    has_withheld_bus = len(published) < len(subnetwork.fixed)
    if has_withheld_bus:
        # The standard deviations are lower bounds only if the withheld buses are fixed too. Their voltages must come
        # from a solve with `published`: the local solve may have another angle reference, or no row for a bus.
        voltages = dict(zip(conditional.published.ids, conditional.reference.voltages, strict=True))
        fixed_voltages = {node_id: voltages[node_id] for node_id in subnetwork.fixed} | published
        conditional = create_comparison(grid, dataset, replace(model, fixed_voltages=fixed_voltages), values)
    incomplete_feeder_ids = {key for node_id, key in model.feeder_by_node.items() if node_id not in subnetwork.internal}
    free_ids = subnetwork.internal - subnetwork.fixed
    if has_withheld_bus:
        findings.coverage["estimates compared only with the local solve: a bus to be fixed has no value"] += 1
    else:
        inner_ids = free_ids - grid.find_neighbors(subnetwork.fixed)
        compared_ids = [node_id for node_id in inner_ids if model.feeder_by_node[node_id] not in incomplete_feeder_ids]
        voltage_deviations += _select_voltages(conditional, compared_ids).compare_voltages(ONE_PASS_LIMITS)
        findings.coverage["buses solved"] += len(compared_ids)
        findings.coverage["buses compared only with the local solve"] += len(free_ids) - len(compared_ids)
        findings.coverage["buses fixed at their published values"] += len(subnetwork.fixed)
    is_overstated = np.isin(conditional.published.statuses, DETERMINED_STATUSES)
    is_overstated &= ~np.isin(conditional.reference.rank_statuses, DETERMINED_STATUSES)
    weights = WeightComparison(conditional.reference, free_ids, suspect_node_ids, incomplete_feeder_ids)
    return {
        Check.VOLTAGES: voltage_deviations,
        Check.OBSERVABILITY: [conditional.summarize_statuses(is_overstated)],
        Check.STANDARD_DEVIATIONS: [
            *conditional.compare_sigmas(ONE_PASS_LIMITS, is_upper_bound=False),
            weights.check_widened_buses(_list_wider_sigmas(local)),
        ],
        Check.WEIGHTS: weights.list_deviations(),
    }
