"""Bounds the shift of a voltage that would follow from another explanation of the readings (docs/hypotheses.md)."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Set

import numpy as np

from gridse_check.reference.arrays import ComplexArray, FloatArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import FeederTree, build_feeder_trees
from gridse_check.reference.network import Network
from gridse_check.reference.problem import Problem
from gridse_check.reference.readings import ComplexReading, Scalar
from gridse_check.reference.rows import Origin, Quantity

# A usual difference between the voltages of two feeders.
TIE_SHIFT_PU = 0.02
# With so many voltage readings and no rejection, their errors bound the shift of a transfer too.
REFUTING_VOLTAGE_COUNT = 4
# From a feeder to its tied neighbor, to the others of that one's busbar, and to the far ends of their ties.
PULL_HOP_COUNT = 3
USUAL_RATIO_ERROR_PU = 0.008
ZERO_CHI_SQUARE = 16
DEAD_VOLTAGE_PU = 0.05

Meters = list[tuple[int, int, ComplexReading]]
"""The bus, the ID and the reading of each appliance's sensor."""


def _compute_longest_path(network: Network, tree: FeederTree) -> float:
    """Returns the largest sum of |Z| from the busbar to a bus of the feeder."""

    def get_impedance(index: int) -> float:
        return abs(1 / network.closed_branches[index].branch.model.series)

    distances = defaultdict[int, float](float)
    for index, (parent, child) in tree.branches.items():
        distances[child] = distances[parent] + get_impedance(index)
    return max(distances.values(), default=0) + max(map(get_impedance, tree.heads | tree.ties), default=0)


def _find_largest_error(errors: dict[int, float], buses: Iterable[int]) -> float:
    return max(errors.get(bus, 0) for bus in buses)


def _count_zero_readings(problem: Problem, meters: Meters) -> tuple[Counter[int], set[int]]:
    """Returns by bus the zero powers and voltages less the others, and the buses at which a flow reads zero."""
    majorities, flow_buses = Counter[int](), set[int]()
    for bus, _, reading in meters:
        majorities[bus] += 1 if reading.real.value**2 < ZERO_CHI_SQUARE * reading.real.variance else -1
    for row in problem.rows:
        if row.sensor_id is None or row.is_imaginary or row.quantity == Quantity.ANGLE:
            continue
        if row.quantity == Quantity.MAGNITUDE:
            majorities[row.bus] += 1 if row.value < DEAD_VOLTAGE_PU else -1
        elif row.value**2 < ZERO_CHI_SQUARE * row.variance:
            flow_buses.add(row.bus)
    return majorities, flow_buses


def _find_supplied_buses(problem: Problem, model: ErrorModel, meters: Meters, doubted_ids: Set[int]) -> set[int]:
    """Returns the buses at which a trusted value is not zero. A held one may be older than an outage."""
    scalars = [(bus, key, part) for bus, key, reading in meters for part in reading]
    rows = (row for row in problem.rows if row.sensor_id is not None and row.quantity != Quantity.ANGLE)
    scalars += [(row.bus, row.sensor_id or 0, Scalar(row.value, row.variance)) for row in rows]
    return {
        bus
        for bus, key, (value, variance) in scalars
        if key not in model.origins and key not in doubted_ids and value**2 >= ZERO_CHI_SQUARE * variance
    }


def find_idle_buses(problem: Problem, model: ErrorModel, meters: Meters, doubted_ids: Set[int]) -> set[int]:
    """Returns the buses that may be without supply.

    They are in a subtree with mostly zero readings, or in one with a zero flow, in or above it, and no trusted value
    other than zero. It needs no zero flow after a late change or a step, or if it has held loads: loads that have
    moved to another feeder, or have dropped since their report, read like an outage.
    """
    (majorities, flow_buses), idle_buses = _count_zero_readings(problem, meters), set[int]()
    flow_roots, supplied_roots = set(flow_buses), _find_supplied_buses(problem, model, meters, doubted_ids)
    flow_roots |= {bus for bus, key, _ in meters if model.origins.get(key) == "held"}
    flow_roots |= set(np.flatnonzero(problem.network.select_buses(model.stepped_node_ids)).tolist())
    for tree in build_feeder_trees(problem.network, model):
        for parent, child in reversed(tree.branches.values()):
            majorities[parent] += majorities[child]
            for roots in flow_roots, supplied_roots:
                roots.update([parent] if child in roots else [])
        idle_buses |= {bus for bus in tree.buses if majorities[bus] > 0}
        idle_buses |= (tree.buses if model.has_late_change else tree.buses & flow_roots) - supplied_roots
        for index in tree.heads:
            if not flow_buses.isdisjoint(buses := problem.network.closed_branches[index].buses):
                idle_buses |= tree.buses.intersection(buses) - supplied_roots
        for parent, child in tree.branches.values():
            if parent in idle_buses or (parent in flow_buses and child not in supplied_roots):
                idle_buses.add(child)
    return idle_buses


def _compute_tap_errors(problem: Problem, residuals: FloatArray) -> dict[int, float]:
    """Returns by its to bus the drop that a transformer's ratio has absorbed, if a joint could as well explain it."""
    errors, network = dict[int, float](), problem.network
    for index, row in enumerate(problem.rows):
        if row.origin == Origin.BRANCH and row.is_imaginary:
            branch, buses, *_ = network.closed_branches[row.terms[0][0] - network.bus_count]
            if branch.tap_step and (error := math.hypot(*residuals[index - 1 : index + 1])) > USUAL_RATIO_ERROR_PU:
                errors[buses[1]] = error
    return errors


def _spread_limits(reaches: list[set[int]], limits: list[float]) -> list[float]:
    """Returns for each feeder the largest limit of those that share a bus of `reaches` with it."""
    largest = defaultdict[int, float](float)
    for buses, limit in zip(reaches, limits, strict=True):
        for bus in buses:
            largest[bus] = max(largest[bus], limit)
    return [max((largest[bus] for bus in buses), default=0) for buses in reaches]


def compute_shift_limits(
    problem: Problem,
    model: ErrorModel,
    state: ComplexArray,
    rejected_ids: Set[int],
    doubted_tie_ids: Set[int],
    suspect_buses: Set[int],
    widened_buses: Set[int],
) -> dict[int, float]:
    """Returns, by bus, its feeder's largest voltage error plus the drop that its largest rejected flow could cause.

    The readings at the far ends of the feeder's head and ties count too. An open or closed tie may supply the feeder.
    Voltage readings refute that, unless the estimate lists the closure of that tie, in `doubted_tie_ids`, as a cause.
    A busbar in `suspect_buses` may be off by as much. A feeder with a border bus in `widened_buses`, which only a
    coordinator can widen, may have been pulled by the errors of the feeders around it.
    """
    voltage_errors, flow_errors = defaultdict[int, float](float), defaultdict[int, float](float)
    voltage_counts, doubted_buses = Counter[int](), {row.bus for row in problem.rows if row.sensor_id in rejected_ids}
    residuals = problem.compute_residuals(state)
    tap_errors = _compute_tap_errors(problem, residuals)
    for row, residual in zip(problem.rows, residuals.tolist(), strict=True):
        if row.sensor_id is not None and row.quantity == Quantity.MAGNITUDE:
            voltage_errors[row.bus] = max(voltage_errors[row.bus], abs(residual))
            voltage_counts[row.bus] += 1
        if row.sensor_id in rejected_ids and row.quantity not in (Quantity.MAGNITUDE, Quantity.ANGLE):
            # The row is one of two components.
            flow_errors[row.bus] = max(flow_errors[row.bus], math.sqrt(2) * abs(residual))
    network, limits, pulls, borders = problem.network, list[float](), list[float](), list[set[int]]()
    open_ends = {network.bus_by_node[node] for branch in network.open_branches for node in branch.nodes}
    doubted_ties = (branch for branch in network.open_branches if branch.id in doubted_tie_ids)
    doubted_buses |= {network.bus_by_node[node] for branch in doubted_ties for node in branch.nodes}
    for tree in (trees := build_feeder_trees(network, model)):
        borders.append(set[int]().union(*(network.closed_branches[index].buses for index in tree.heads | tree.ties)))
        buses = tree.buses | borders[-1]
        drop = _find_largest_error(flow_errors, buses) * _compute_longest_path(network, tree)
        limit = _find_largest_error(voltage_errors, buses) + _find_largest_error(tap_errors, buses) + drop
        is_refuted = sum(voltage_counts[bus] for bus in buses) >= REFUTING_VOLTAGE_COUNT and buses.isdisjoint(
            doubted_buses
        )
        if ((tree.ties or not buses.isdisjoint(open_ends)) and not is_refuted) or not suspect_buses.isdisjoint(
            buses - tree.buses
        ):
            # An opening reverses the drop between it and the tie.
            limit = max(limit, TIE_SHIFT_PU, float(np.ptp(abs(state[list(buses)]))))
        limits.append(limit)
        pulls.append(limit if suspect_buses.isdisjoint(tree.buses) else max(limit, TIE_SHIFT_PU))
    for _ in range(PULL_HOP_COUNT):
        pulls = _spread_limits(borders, pulls)
    return {
        bus: limit if widened_buses.isdisjoint(border) else max(limit, pull)
        for tree, border, limit, pull in zip(trees, borders, limits, pulls, strict=True)
        for bus in tree.buses
    }
