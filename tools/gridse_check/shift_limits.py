"""Bounds the shift of a voltage that would follow if a rejected reading were right (docs/estimator.md)."""

import math
from collections import defaultdict
from collections.abc import Iterable, Set

from gridse_check.reference.arrays import ComplexArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import FeederTree, build_feeder_trees
from gridse_check.reference.network import Network
from gridse_check.reference.problem import Problem
from gridse_check.reference.rows import Quantity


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
    problem: Problem, model: ErrorModel, state: ComplexArray, rejected_ids: Set[int], contradicted_buses: Set[int]
) -> dict[int, float]:
    """Returns, by bus, its feeder's largest voltage error plus the drop that its largest rejected flow could cause.

    The readings at the far ends of the feeder's head and ties count too. Without a rejected or contradicted reading,
    the limit is 0.
    """
    voltage_errors, flow_errors = defaultdict[int, float](float), defaultdict[int, float](float)
    buses_with_evidence = set(contradicted_buses)
    for row, residual in zip(problem.rows, problem.compute_residuals(state).tolist(), strict=True):
        if row.sensor_id is not None and row.quantity == Quantity.MAGNITUDE:
            voltage_errors[row.bus] = max(voltage_errors[row.bus], abs(residual))
        if row.sensor_id in rejected_ids:
            buses_with_evidence.add(row.bus)
            if row.quantity not in (Quantity.MAGNITUDE, Quantity.ANGLE):
                # The row is one of two components.
                flow_errors[row.bus] = max(flow_errors[row.bus], math.sqrt(2) * abs(residual))
    network, limits = problem.network, dict[int, float]()
    for tree in build_feeder_trees(network, model):
        buses = tree.buses.union(*(network.closed_branches[index].buses for index in tree.heads | tree.ties))
        drop = _find_largest_error(flow_errors, buses) * _compute_longest_path(network, tree)
        limit = 0 if buses.isdisjoint(buses_with_evidence) else _find_largest_error(voltage_errors, buses) + drop
        limits |= dict.fromkeys(tree.buses, limit)
    return limits
