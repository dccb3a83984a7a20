"""The reference estimate of one snapshot, by node."""

from dataclasses import dataclass

import numpy as np

from gridse_check.reference.arrays import ComplexArray, FloatArray, StringArray
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.observability import SIGMA_LIMIT_PU, classify_buses, compute_dense_sigmas
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, ConvergenceError, solve_regularized_wls, solve_wls

MAX_DENSE_BUS_COUNT = 600
SIGMA_SAMPLE_COUNT = 32
BORDERLINE_FACTOR = 2


@dataclass(frozen=True)
class ReferenceEstimate:
    """One entry per node, in the dataset's order.

    A standard deviation depends on the linearization point, so a status is ambiguous when one is close to the limit.
    `borderline_statuses` are the statuses with the limit divided, and multiplied, by BORDERLINE_FACTOR.
    `is_optimum` is false if the voltages come from solve_regularized_wls.
    """

    voltages: ComplexArray
    sigmas: FloatArray
    statuses: StringArray
    borderline_statuses: tuple[StringArray, StringArray]
    is_optimum: bool


def compute_reference_estimate(dataset: Dataset, frequency_hz: float = 50) -> ReferenceEstimate:
    """Above MAX_DENSE_BUS_COUNT buses, the standard deviations are sampled, and accurate to about 12%."""
    problem = Problem(dataset, frequency_hz)
    try:
        voltages, is_optimum = solve_wls(problem), True
    except ConvergenceError:
        voltages, is_optimum = solve_regularized_wls(problem), False
    if len(voltages) <= MAX_DENSE_BUS_COUNT:
        sigmas = compute_dense_sigmas(problem, voltages)
    else:
        sigmas = AugmentedSystem(problem, voltages).sample_sigmas(SIGMA_SAMPLE_COUNT)
    buses = problem.network.node_buses
    statuses, strict_statuses, lenient_statuses = (
        classify_buses(problem, sigmas, SIGMA_LIMIT_PU * factor)[buses]
        for factor in (1, 1 / BORDERLINE_FACTOR, BORDERLINE_FACTOR)
    )
    node_voltages = np.where(problem.network.is_energized, voltages, 0)[buses]
    return ReferenceEstimate(node_voltages, sigmas[buses], statuses, (strict_statuses, lenient_statuses), is_optimum)
