"""Bus statuses from the null space of the Jacobian and the standard deviations."""

from enum import StrEnum

import numpy as np
from scipy import linalg

from gridse_check.reference.arrays import ComplexArray, FloatArray, StringArray
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, normalize_rows

SIGMA_LIMIT_PU = 0.2
RANK_TOLERANCE = 1e-12
NULL_SPACE_TOLERANCE = 1e-6


class BusStatus(StrEnum):
    ESTIMATED = "estimated"
    MAGNITUDE_ONLY = "magnitude_only"
    UNOBSERVABLE = "unobservable"
    DEENERGIZED = "deenergized"


def compute_dense_sigmas(problem: Problem, voltages: ComplexArray) -> FloatArray:
    """Returns the standard deviation of each unknown, infinite if a null vector of the Jacobian changes it.

    The singular value decomposition is dense, which limits this function to some thousand buses.
    """
    jacobian, _ = normalize_rows(problem.compute_jacobian(voltages))
    null_space = linalg.null_space(jacobian.toarray(), rcond=RANK_TOLERANCE, lapack_driver="gesvd")
    sigmas = AugmentedSystem(problem, voltages).compute_sigmas(np.arange(2 * len(voltages)))
    return np.where(np.linalg.norm(null_space, axis=1) > NULL_SPACE_TOLERANCE, np.inf, sigmas)


def classify_buses(problem: Problem, sigmas: FloatArray) -> StringArray:
    """Returns the BusStatus of each bus. An unknown is determined if its sigma is at most SIGMA_LIMIT_PU."""
    has_magnitude, has_angle = np.split(sigmas <= SIGMA_LIMIT_PU, 2)
    return np.select(
        [~problem.network.is_energized, ~has_magnitude, has_angle & problem.has_angle_reference],
        [BusStatus.DEENERGIZED, BusStatus.UNOBSERVABLE, BusStatus.ESTIMATED],
        BusStatus.MAGNITUDE_ONLY,
    )
