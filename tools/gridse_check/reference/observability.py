"""Bus statuses from the standard deviations, which are infinite for undetermined unknowns."""

from enum import StrEnum

import numpy as np

from gridse_check.reference.arrays import FloatArray, StringArray
from gridse_check.reference.problem import Problem

SIGMA_LIMIT_PU = 0.2


class BusStatus(StrEnum):
    ESTIMATED = "estimated"
    MAGNITUDE_ONLY = "magnitude_only"
    UNOBSERVABLE = "unobservable"
    DEENERGIZED = "deenergized"


def classify_buses(problem: Problem, sigmas: FloatArray) -> StringArray:
    """Returns the BusStatus of each bus. An unknown is determined if its sigma is at most SIGMA_LIMIT_PU."""
    has_magnitude, has_angle = np.split(sigmas <= SIGMA_LIMIT_PU, 2)
    return np.select(
        [~problem.network.is_energized, ~has_magnitude, has_angle & problem.has_angle_reference],
        [BusStatus.DEENERGIZED, BusStatus.UNOBSERVABLE, BusStatus.ESTIMATED],
        BusStatus.MAGNITUDE_ONLY,
    )
