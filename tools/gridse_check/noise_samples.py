"""Compares estimates of one network under repeated noise with the truth and the Cramer-Rao bound.

These criteria replace the distance from the WLS optimum where that optimum depends on second-order terms.
"""

import numpy as np
from scipy import stats

from gridse_check.comparison import compute_published_distances, get_polar_sigmas
from gridse_check.estimate import Estimate, get_node_column
from gridse_check.reference.arrays import BoolArray, FloatArray
from gridse_check.reference.estimator import ReferenceEstimate
from gridse_check.reference.observability import SIGMA_LIMIT_PU, BusStatus

# Per value. A run tests about 100,000 values.
FALSE_ALARM_PROBABILITY = 1e-8
MAX_SIGMA_RATIO = 2
MAX_ALWAYS_PUBLISHED_SIGMA_PU = SIGMA_LIMIT_PU / 10
# The sigma of a reference angle is 0 but for rounding.
MIN_SIGMA = 1e-9


def _exceeds_chi_square_limit(normalized_errors: FloatArray) -> BoolArray:
    """`normalized_errors` has one row per sample, with NaN for a withheld value."""
    sample_counts = np.isfinite(normalized_errors).sum(axis=0)
    limits = stats.chi2.isf(FALSE_ALARM_PROBABILITY, np.maximum(sample_counts, 1))
    return np.asarray(np.nansum(normalized_errors**2, axis=0) > limits)


class NoiseSamples:
    """`estimates` have independent noise. `bound` is the reference at the true voltages.

    Attributes:
        errors_in_published_sigmas: Magnitude errors by sample and node, with NaN for a withheld value.
        errors_in_bound_sigmas: Errors by sample, quantity (magnitude, angle) and node.
    """

    def __init__(self, estimates: list[Estimate], bound: ReferenceEstimate) -> None:
        self._node_ids = [node["id"] for node in estimates[0].output["node"]]
        self._bound = bound
        errors = np.array([compute_published_distances(estimate, bound) for estimate in estimates])
        self._has_magnitude = np.array([estimate.has_magnitude for estimate in estimates])
        sigmas = [get_node_column(estimate.output, "u_sigma_pu") for estimate in estimates]
        self._sigmas = np.where(self._has_magnitude, sigmas, np.nan)
        self.errors_in_published_sigmas = errors[:, 0] / self._sigmas
        bound_sigmas = get_polar_sigmas(bound)
        self.errors_in_bound_sigmas = errors / np.where(bound_sigmas > MIN_SIGMA, bound_sigmas, np.nan)

    def find_violations(self) -> dict[str, str]:
        """Returns a description of the first violating node, for each criterion that has one."""
        is_well_determined = self._bound.sigmas < MAX_ALWAYS_PUBLISHED_SIGMA_PU
        is_well_determined &= np.isin(self._bound.no_load_statuses, [BusStatus.ESTIMATED, BusStatus.MAGNITUDE_ONLY])
        violations = {
            "magnitude error above the bound": _exceeds_chi_square_limit(self.errors_in_bound_sigmas[:, 0]),
            "angle error above the bound": _exceeds_chi_square_limit(self.errors_in_bound_sigmas[:, 1]),
            "sigma too small": _exceeds_chi_square_limit(self.errors_in_published_sigmas),
            "sigma too large": np.mean(self._sigmas > MAX_SIGMA_RATIO * self._bound.sigmas, axis=0) >= 0.25,
            "withheld magnitude": is_well_determined & ~self._has_magnitude.all(axis=0),
        }
        return {
            criterion: f"{criterion} at {is_violated.sum()} nodes, first at node {self._node_ids[is_violated.argmax()]}"
            for criterion, is_violated in violations.items()
            if is_violated.any()
        }
