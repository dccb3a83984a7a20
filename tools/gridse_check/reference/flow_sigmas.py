"""The standard deviation of each branch's flow in the start sweep: without losses, on a tree of each feeder."""

import itertools
import math
from collections import defaultdict

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import FeederTree, build_feeder_trees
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
            variance = (real.variance + imaginary.variance) / 2 + real.independent_variance
            if real.origin == Origin.BUS:
                self._bus_variances[real.bus] = variance
            elif real.origin == Origin.SENSOR and real.quantity in (Quantity.POWER, Quantity.LOCAL_CURRENT):
                for branch, _ in network.list_branch_signs(real.bus, real.terms):
                    self._readings[branch].append((real.bus, variance))

    def compute_tree_sigmas(self, tree: FeederTree) -> dict[int, float]:
        branches, sigmas = tree.branches.keys() | tree.heads | tree.ties, {}
        rows: list[Terms] = [[(tie, 1 / (TIE_SIGMA * self.capacities[tie]))] for tie in tree.ties]
        for bus in tree.buses:
            variance = self._bus_variances.get(bus, math.inf)
            for branch, _ in self._signs[bus]:
                if branch not in branches:
                    sigmas[branch] = 0.0
                    variance += (TIE_SIGMA * self.capacities[branch]) ** 2
            rows.append([(item, sign / math.sqrt(variance)) for item, sign in self._signs[bus] if item in branches])
        for branch in branches:
            variances = [
                variance for bus, variance in self._readings[branch] if bus in tree.buses or branch in tree.heads
            ]
            rows.append([(branch, min(variances, default=math.inf) ** -0.5)])
        if columns := sorted(branches):
            matrix = stack_terms(rows, len(self.capacities))[:, columns].real
            information = sparse.csc_array(matrix.T @ matrix + sparse.diags_array(self.capacities[columns] ** -2))
            covariance = splu(information).solve(np.eye(len(columns)))
            sigmas.update(zip(columns, np.sqrt(abs(covariance.diagonal())), strict=True))
        return sigmas


def compute_flow_sigmas(network: Network, rows: list[Row], model: ErrorModel) -> FloatArray:
    """Returns one value per closed branch: the smaller one if the branch joins two feeders."""
    if not model.tolerances.impedance and not model.calibration.branches:
        return np.zeros(len(network.closed_branches))
    sweep = _StartSweep(network, rows)
    sigmas = MAX_SIGMA * sweep.capacities
    for tree in build_feeder_trees(network, model):
        for branch, sigma in sweep.compute_tree_sigmas(tree).items():
            sigmas[branch] = min(sigmas[branch], sigma)
    return sigmas
