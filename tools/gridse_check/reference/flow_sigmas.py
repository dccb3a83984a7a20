"""The standard deviation of each branch's flow in the start sweep: without losses, on a tree of each feeder."""

import itertools
import math
from collections import defaultdict

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.network import Network, Terms, stack_terms
from gridse_check.reference.rows import Origin, Quantity, Row

# Fractions of the capacity.
MAX_SIGMA = 0.1
TIE_SIGMA = 0.25


class _StartSweep:
    """A branch is its index in `closed_branches`. A variance is the mean of those of P and Q."""

    def __init__(self, network: Network, rows: list[Row]) -> None:
        self._network = network
        self.capacities = np.array([closed.branch.capacity for closed in network.closed_branches])
        self._signs = [network.list_branch_signs(*item) for item in enumerate(network.injections)]
        self._bus_variances: dict[int, float] = {}
        self._readings: dict[int, list[tuple[int, float]]] = defaultdict(list)
        for real, imaginary in itertools.pairwise(rows):
            if real.is_imaginary or not imaginary.is_imaginary or real.terms is not imaginary.terms:
                continue
            variance = (real.variance + imaginary.variance) / 2
            if real.origin == Origin.BUS:
                self._bus_variances[real.bus] = variance
            elif real.origin == Origin.SENSOR and real.quantity in (Quantity.POWER, Quantity.LOCAL_CURRENT):
                for branch, _ in network.list_branch_signs(real.bus, real.terms):
                    self._readings[branch].append((real.bus, variance))

    def _get_far_bus(self, branch: int, bus: int) -> int:
        return sum(self._network.closed_branches[branch].buses) - bus

    def _find_tree(self, buses: set[int], roots: list[int]) -> set[int]:
        tree, visited = set(), set()
        for root in [*roots, *sorted(buses)]:
            queue = [] if root in visited else [root]
            visited.add(root)
            for bus in queue:
                for branch, _ in self._signs[bus]:
                    if (far_bus := self._get_far_bus(branch, bus)) in buses and far_bus not in visited:
                        visited.add(far_bus)
                        queue.append(far_bus)
                        tree.add(branch)
        return tree

    def compute_feeder_sigmas(self, feeder_id: int | None, buses: set[int]) -> dict[int, float]:
        """A feeder has the ID of its head branch. The tree of one without a head starts at its source."""
        ends = {branch: bus for bus in buses for branch, _ in self._signs[bus]}
        heads = [branch for branch in ends if self._network.closed_branches[branch].branch.id == feeder_id]
        sources = [bus for bus in buses if self._network.source_buses.get(bus) == bus]
        tree = self._find_tree(buses, [ends[branch] for branch in heads] + sources).union(heads)
        rows: list[Terms] = []
        for bus in buses:
            variance = self._bus_variances.get(bus, math.inf)
            variance += sum((TIE_SIGMA * self.capacities[item]) ** 2 for item, _ in self._signs[bus] if item not in tree)
            rows.append([(branch, sign / math.sqrt(variance)) for branch, sign in self._signs[bus] if branch in tree])
        for branch in tree:
            variances = [variance for bus, variance in self._readings[branch] if bus in buses or branch in heads]
            rows.append([(branch, min(variances, default=math.inf) ** -0.5)])
        sigmas = dict.fromkeys(ends, 0.0)
        if branches := sorted(tree):
            matrix = stack_terms(rows, len(self.capacities))[:, branches].real
            information = sparse.csc_array(matrix.T @ matrix + sparse.diags_array(self.capacities[branches] ** -2))
            covariance = splu(information).solve(np.eye(len(branches)))
            sigmas.update(zip(branches, np.sqrt(abs(covariance.diagonal())), strict=True))
        return sigmas


def compute_flow_sigmas(network: Network, rows: list[Row], model: ErrorModel) -> FloatArray:
    """Returns one value per closed branch: 0 for a tie."""
    sigmas = np.zeros(len(network.closed_branches))
    if not model.tolerances.impedance:
        return sigmas
    sweep, buses_by_feeder = _StartSweep(network, rows), defaultdict(set)
    for node_id, bus in network.bus_by_node.items():
        if network.is_energized[bus] and node_id not in model.stale_node_ids:
            buses_by_feeder[model.feeder_by_node.get(node_id)].add(bus)
    for feeder_id, buses in buses_by_feeder.items():
        for branch, sigma in sweep.compute_feeder_sigmas(feeder_id, buses).items():
            sigmas[branch] = max(sigmas[branch], sigma)
    return np.minimum(sigmas, MAX_SIGMA * sweep.capacities)
