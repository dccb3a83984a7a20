"""Compares an estimate of one small network with the reference and the truth.

Where flows are undetermined, the optimum is not unique, and the results for other nodes depend slightly on which one is
linearized. The reference is therefore solved twice, from the flat start and from the truth, and its spread is accepted.

In an ill-conditioned network, a standard deviation can differ by orders of magnitude between the optimum and the truth.
The status at the truth is accepted there too.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridse_check.estimate import Estimate, get_node_column
from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.cost import Descent, complete_voltages, minimize_cost
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.estimator import ReferenceEstimate, compute_reference_estimate, evaluate_true_voltages
from gridse_check.reference.observability import BusStatus
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem
from gridse_check.simulation import PowerFlow

References = tuple[ReferenceEstimate, ReferenceEstimate]

VALUE_ATTRIBUTES = frozenset({"magnitude", "angle"})
# One linearization leaves an error of (2 sigma)^2 / 2, which equals ONE_PASS.tolerance_pu at this sigma.
WELL_CONDITIONED_SIGMA = 0.01


class Mode(NamedTuple):
    """A magnitude or angle agrees within tolerance_pu + tolerance_in_sigmas * (its standard deviation)."""

    name: str
    arguments: tuple[str, ...]
    tolerance_pu: float
    tolerance_in_sigmas: float
    relative_sigma_tolerance: float


ONE_PASS = Mode("one-pass", (), 2e-4, 0.1, 0.1)
CONVERGED = Mode("converged", ("--converge",), 1e-7, 1e-3, 0.01)


def get_polar_values(reference: ReferenceEstimate) -> FloatArray:
    return np.array([abs(reference.voltages), np.angle(reference.voltages)])


def get_polar_sigmas(reference: ReferenceEstimate) -> FloatArray:
    """Returns the rows (magnitude, angle), with NaN where the status has no such value."""
    has_angle = reference.statuses == BusStatus.ESTIMATED
    has_magnitude = has_angle | (reference.statuses == BusStatus.MAGNITUDE_ONLY)
    return np.where([has_magnitude, has_angle], [reference.sigmas, reference.angle_sigmas], np.nan)


def compute_polar_distances(values: FloatArray, reference: ReferenceEstimate) -> FloatArray:
    magnitude_differences, angle_differences = values - get_polar_values(reference)
    return np.abs([magnitude_differences, np.angle(np.exp(1j * angle_differences))])


def compute_published_distances(estimate: Estimate, reference: ReferenceEstimate) -> FloatArray:
    values = np.array([get_node_column(estimate.output, attribute) for attribute in ("u_pu", "u_angle")])
    return compute_polar_distances(values, reference)


def _find_disagreements(
    estimate: Estimate, references: References, mode: Mode, *status_references: ReferenceEstimate
) -> dict[str, str]:
    """Returns a description of the first disagreeing node, for each attribute that has one."""
    first, second = references
    is_comparable = estimate.has_magnitude & (first.statuses != BusStatus.UNOBSERVABLE)
    has_angle = (estimate.statuses == BusStatus.ESTIMATED) & (first.statuses == BusStatus.ESTIMATED)
    distances = compute_published_distances(estimate, first)
    spread = compute_polar_distances(get_polar_values(second), first)
    is_close = distances <= mode.tolerance_pu + mode.tolerance_in_sigmas * get_polar_sigmas(first) + spread
    sigmas = get_node_column(estimate.output, "u_sigma_pu")
    min_sigmas = np.minimum(first.sigmas, second.sigmas) * (1 - mode.relative_sigma_tolerance)
    max_sigmas = np.maximum(first.sigmas, second.sigmas) * (1 + mode.relative_sigma_tolerance)
    disagreements = {}
    for attribute, disagrees in (
        ("undetermined value", estimate.find_undetermined_values(first)),
        ("rank deficiency", estimate.find_false_rank_deficiencies(first)),
        ("status", estimate.find_status_mismatches(*references, *status_references)),
        ("magnitude", is_comparable & ~is_close[0]),
        ("angle", has_angle & ~is_close[1]),
        ("sigma", is_comparable & ~((min_sigmas <= sigmas) & (sigmas <= max_sigmas))),
    ):
        for index in np.flatnonzero(disagrees)[:1]:
            node = estimate.output["node"][index]
            disagreements[attribute] = (
                f"{attribute} of {disagrees.sum()} of {len(disagrees)} nodes; node {node['id']} is {node['status']} "
                f"with sigma {sigmas[index]:.3g}, expected {first.statuses[index]} with {first.sigmas[index]:.3g}, "
                f"distance {distances[0, index]:.2g} pu and {distances[1, index]:.2g} rad"
            )
    return disagreements


class NetworkComparison:
    """Attributes:
    is_well_conditioned: Whether the reference has an optimum, and no sigma at the truth exceeds WELL_CONDITIONED_SIGMA
        outside the null space. It does not depend on the estimate.
    """

    def __init__(self, network: Dataset) -> None:
        self.truth = PowerFlow(network)
        self.reference = compute_reference_estimate(network)
        self.references = self.reference, compute_reference_estimate(network, initial_bus_voltages=self.truth.voltages)
        self._problem = Problem(network)
        self._reference_cost = self._problem.compute_cost(self.reference.bus_voltages)
        self.reference_at_truth = evaluate_true_voltages(network, self.truth.node_voltages)
        max_sigma = AugmentedSystem(self._problem, self.reference_at_truth.bus_voltages).compute_max_finite_sigma()
        self.is_well_conditioned = self.reference.is_optimum and max_sigma <= WELL_CONDITIONED_SIGMA

    def _complete_voltages(self, estimate: Estimate) -> Descent:
        start_points = [self.reference.bus_voltages, self._problem.align_voltages(self.truth.voltages)]
        return complete_voltages(self._problem, estimate.output["node"], start_points)

    def compute_excess_cost(self, estimate: Estimate) -> float:
        """Returns the lowest WLS cost found for the published values, minus that of the reference."""
        return self._complete_voltages(estimate).cost - self._reference_cost

    def _is_at_lower_optimum(self, estimate: Estimate, mode: Mode) -> bool:
        optimum = minimize_cost(self._problem, self._complete_voltages(estimate).voltages)
        if not optimum.has_converged or optimum.cost > self._reference_cost:
            return False
        reference = replace(self.reference, voltages=optimum.voltages[self._problem.network.node_buses])
        return VALUE_ATTRIBUTES.isdisjoint(_find_disagreements(estimate, (reference, reference), mode))

    def find_disagreements(self, estimate: Estimate, mode: Mode) -> dict[str, str]:
        """Returns a description by attribute.

        A regularized reference is approximate, so the tolerances of ONE_PASS apply to it. Values that differ from it
        still agree with WLS if they are within the tolerances of `mode` of an optimum with a lower cost.
        """
        status_references = () if self.is_well_conditioned else (self.reference_at_truth,)
        if self.reference.is_optimum:
            return _find_disagreements(estimate, self.references, mode, *status_references)
        disagreements = _find_disagreements(estimate, self.references, ONE_PASS, *status_references)
        if VALUE_ATTRIBUTES.isdisjoint(disagreements) or not self._is_at_lower_optimum(estimate, mode):
            return disagreements
        return {attribute: text for attribute, text in disagreements.items() if attribute not in VALUE_ATTRIBUTES}
