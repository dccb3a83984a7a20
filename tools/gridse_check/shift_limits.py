"""Bounds the shift of a voltage that would follow from another explanation of the readings (docs/hypotheses.md)."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Set

from gridse_check.reference.arrays import ComplexArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import FeederTree, build_feeder_trees
from gridse_check.reference.network import Network
from gridse_check.reference.problem import Problem
from gridse_check.reference.readings import ComplexReading
from gridse_check.reference.rows import Quantity

# A usual difference between the voltages of two feeders.
TIE_SHIFT_PU = 0.02
# With so many voltage readings and no rejection, their errors bound the shift of a transfer too.
REFUTING_VOLTAGE_COUNT = 4
ZERO_CHI_SQUARE = 16
DEAD_VOLTAGE_PU = 0.05

Meters = Iterable[tuple[int, ComplexReading]]
"""The bus and the reading of each appliance's sensor."""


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
    for bus, reading in meters:
        majorities[bus] += 1 if reading.real.value**2 < ZERO_CHI_SQUARE * reading.real.variance else -1
    for row in problem.rows:
        if row.sensor_id is None or row.is_imaginary or row.quantity == Quantity.ANGLE:
            continue
        if row.quantity == Quantity.MAGNITUDE:
            majorities[row.bus] += 1 if row.value < DEAD_VOLTAGE_PU else -1
        elif row.value**2 < ZERO_CHI_SQUARE * row.variance:
            flow_buses.add(row.bus)
    return majorities, flow_buses


def find_idle_buses(problem: Problem, model: ErrorModel, meters: Meters) -> set[int]:
    """Returns the buses that may be without supply: beyond a zero flow, or in a subtree with mostly zero readings."""
    (majorities, flow_buses), idle_buses = _count_zero_readings(problem, meters), set[int]()
    for tree in build_feeder_trees(problem.network, model):
        for parent, child in reversed(tree.branches.values()):
            majorities[parent] += majorities[child]
        idle_buses |= {bus for bus in tree.buses if majorities[bus] > 0 or bus in flow_buses}
        for index in tree.heads:
            if not flow_buses.isdisjoint(buses := problem.network.closed_branches[index].buses):
                idle_buses |= tree.buses.intersection(buses)
        for parent, child in tree.branches.values():
            if parent in idle_buses:
                idle_buses.add(child)
    return idle_buses


def compute_shift_limits(
    problem: Problem,
    model: ErrorModel,
    state: ComplexArray,
    rejected_ids: Set[int],
    doubted_tie_ids: Set[int],
    suspect_buses: Set[int],
) -> dict[int, float]:
    """Returns, by bus, its feeder's largest voltage error plus the drop that its largest rejected flow could cause.

    The readings at the far ends of the feeder's head and ties count too. An open or closed tie may supply the feeder.
    Voltage readings refute that, unless the estimate lists the closure of that tie, in `doubted_tie_ids`, as a cause.
    A busbar in `suspect_buses` may be off by as much.
    """
    voltage_errors, flow_errors = defaultdict[int, float](float), defaultdict[int, float](float)
    voltage_counts, doubted_buses = Counter[int](), {row.bus for row in problem.rows if row.sensor_id in rejected_ids}
    for row, residual in zip(problem.rows, problem.compute_residuals(state).tolist(), strict=True):
        if row.sensor_id is not None and row.quantity == Quantity.MAGNITUDE:
            voltage_errors[row.bus] = max(voltage_errors[row.bus], abs(residual))
            voltage_counts[row.bus] += 1
        if row.sensor_id in rejected_ids and row.quantity not in (Quantity.MAGNITUDE, Quantity.ANGLE):
            # The row is one of two components.
            flow_errors[row.bus] = max(flow_errors[row.bus], math.sqrt(2) * abs(residual))
    network, limits = problem.network, dict[int, float]()
    open_ends = {network.bus_by_node[node] for branch in network.open_branches for node in branch.nodes}
    doubted_ties = (branch for branch in network.open_branches if branch.id in doubted_tie_ids)
    doubted_buses |= {network.bus_by_node[node] for branch in doubted_ties for node in branch.nodes}
    for tree in build_feeder_trees(network, model):
        buses = tree.buses.union(*(network.closed_branches[index].buses for index in tree.heads | tree.ties))
        drop = _find_largest_error(flow_errors, buses) * _compute_longest_path(network, tree)
        limit = _find_largest_error(voltage_errors, buses) + drop
        is_refuted = sum(voltage_counts[bus] for bus in buses) >= REFUTING_VOLTAGE_COUNT and buses.isdisjoint(
            doubted_buses
        )
        if ((tree.ties or not buses.isdisjoint(open_ends)) and not is_refuted) or not suspect_buses.isdisjoint(
            buses - tree.buses
        ):
            limit = max(limit, TIE_SHIFT_PU)
        limits |= dict.fromkeys(tree.buses, limit)
    return limits
