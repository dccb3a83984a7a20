"""Bounds the shift of a voltage that would follow from another explanation of the readings (docs/hypotheses.md)."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Set

from gridse_check.reference.arrays import ComplexArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import FeederTree, build_feeder_trees
from gridse_check.reference.network import Network
from gridse_check.reference.problem import Problem
from gridse_check.reference.rows import Quantity

# A usual difference between the voltages of two feeders.
TIE_SHIFT_PU = 0.02
# With so many voltage readings and no rejection, their errors bound the shift of a transfer too.
REFUTING_VOLTAGE_COUNT = 4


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


def compute_shift_limits(
    problem: Problem, model: ErrorModel, state: ComplexArray, rejected_ids: Set[int], doubted_tie_ids: Set[int]
) -> dict[int, float]:
    """Returns, by bus, its feeder's largest voltage error plus the drop that its largest rejected flow could cause.

    The readings at the far ends of the feeder's head and ties count too. An open or closed tie may supply the feeder.
    Voltage readings refute that, unless the estimate lists the closure of that tie, in `doubted_tie_ids`, as a cause.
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
        if (tree.ties or not buses.isdisjoint(open_ends)) and not is_refuted:
            limit = max(limit, TIE_SHIFT_PU)
        limits |= dict.fromkeys(tree.buses, limit)
    return limits
