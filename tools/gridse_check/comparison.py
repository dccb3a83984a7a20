"""Compares the published status, voltage and standard deviation of each node with the reference estimate.

A zone weighs a doubtful row by its own readings, and the reference by all. Downweighting a row whose normalized
residual is r moves a value by at most r times the root of the variance that it gains. So a voltage may differ by more
where the two standard deviations differ. journal/reference-error-model.md derives the limits.
"""

from collections.abc import Callable, Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gridse_check.reference.arrays import BoolArray, FloatArray, IntArray, StringArray
from gridse_check.reference.error_model import Tolerances
from gridse_check.reference.estimator import ReferenceEstimate
from gridse_check.reference.observability import BusStatus

MAX_KEPT_RESIDUAL = 6
MAX_EXACT_SIGMA_COUNT = 4000
SMALL_SIGMA_PU = 2e-3
DOUBTED_TAP_STEP = 0.005
RARE_FAULT_PROBABILITY = 1e-4


class Limits(NamedTuple):
    """A value agrees within voltage_pu + voltage_sigmas * sigma. The limits of a sigma are relative.

    `small_sigma` applies below SMALL_SIGMA_PU if every bus is `estimated`. Counting one zone twice can change the
    sigmas by less than `sigma`.
    """

    voltage_pu: float
    voltage_sigmas: float
    small_sigma: float
    sigma: float


CONVERGED_LIMITS = Limits(1e-7, 1e-3, 0.01, 0.01)
EXACT_MODEL_LIMITS = Limits(2e-4, 0.1, 0.02, 0.1)
INEXACT_MODEL_LIMITS = Limits(2e-4, 1, 0.3, 0.3)


def select_limits(tolerances: Tolerances) -> Limits:
    """An impedance tolerance and frequent faults make the weights depend on what each zone knows alone."""
    is_exact = tolerances.impedance == 0 and tolerances.sensor_fault <= RARE_FAULT_PROBABILITY
    return EXACT_MODEL_LIMITS if is_exact else INEXACT_MODEL_LIMITS


class PublishedNodes(NamedTuple):
    """One entry per node, in the dataset's order, with NaN for a withheld value."""

    ids: list[int]
    statuses: StringArray
    magnitudes: FloatArray
    angles: FloatArray
    sigmas: FloatArray


class Deviation(NamedTuple):
    """`margin` is the largest error divided by its limit; 2 for a wrong status."""

    quantity: str
    node_count: int
    margin: float
    message: str

    @property
    def is_accepted(self) -> bool:
        return self.margin <= 1


class Comparison:
    def __init__(self, published: PublishedNodes, reference: ReferenceEstimate) -> None:
        self.published, self.reference = published, reference

    @cached_property
    def sigmas(self) -> FloatArray:
        """The reference's for each node whose sigma is compared, else NaN."""
        return self._evaluate_nodes(self.reference.compute_sigmas, self._nodes)

    @cached_property
    def _nodes(self) -> IntArray:
        """Each sigma costs a solve. Large networks use the nodes farthest off in magnitude or sampled sigma."""
        nodes = np.flatnonzero(self.published.sigmas > 0)
        if len(nodes) <= MAX_EXACT_SIGMA_COUNT:
            return nodes
        distances = abs(self.published.magnitudes - abs(self.reference.voltages))[nodes]
        sigma_distances = abs(np.log(self.published.sigmas[nodes] / self.reference.sampled_sigmas[0, nodes]))
        return np.unique(nodes[np.argsort([distances, sigma_distances])[:, -MAX_EXACT_SIGMA_COUNT // 2 :]])

    def _evaluate_nodes(self, compute_sigmas: Callable[[IntArray], FloatArray], nodes: IntArray) -> FloatArray:
        sigmas = np.full(len(self.published.ids), np.nan)
        sigmas[nodes] = compute_sigmas(nodes) if len(nodes) else []
        return sigmas

    def _summarize_errors(self, quantity: str, errors: FloatArray, limits: FloatArray) -> Deviation:
        margins = np.nan_to_num(abs(errors) / limits)
        worst = margins.argmax()
        message = (
            f"the {quantity} of {np.sum(margins > 1)} buses differs from the reference's; "
            f"at bus {self.published.ids[worst]} by {errors[worst]:.2e}, limit {limits[worst]:.2e}"
        )
        return Deviation(quantity, int(np.sum(~np.isnan(errors))), margins[worst], message)

    def summarize_statuses(self, is_wrong: BoolArray) -> Deviation:
        index = is_wrong.argmax()
        message = (
            f"the status of {is_wrong.sum()} buses is wrong; bus {self.published.ids[index]} is "
            f"{self.published.statuses[index]}, expected {self.reference.rank_statuses[index]} "
            f"with a sigma of about {self.reference.sampled_sigmas[0, index]:.2g}"
        )
        return Deviation("status", len(is_wrong), 2.0 * is_wrong.any(), message)

    def find_wrong_statuses(self) -> BoolArray:
        """A value whose sigma is within a factor of 2 of the limit may be published or withheld."""
        statuses, expected = self.published.statuses, self.reference.rank_statuses
        relative_sigmas = self.reference.sampled_sigmas[0] / self.reference.sigma_limit
        relative_sigmas *= ~np.isin(expected, [BusStatus.STALE, BusStatus.DEENERGIZED])
        is_rightly_withheld = (statuses == BusStatus.UNOBSERVABLE) & (relative_sigmas > 1 / 2)
        return np.asarray(~is_rightly_withheld & ((statuses != expected) | (relative_sigmas > 2)))

    def compare_statuses(self) -> Deviation:
        return self.summarize_statuses(self.find_wrong_statuses())

    def compare_voltages(self, limits: Limits, relative_variances: FloatArray | None = None) -> Iterator[Deviation]:
        """`relative_variances` is what doubtful rows add to each variance; by default the difference of the two."""
        published, voltages = self.published, self.reference.voltages
        if relative_variances is None:
            relative_variances = abs((published.sigmas / self.sigmas) ** 2 - 1)
        doubt = MAX_KEPT_RESIDUAL * np.sqrt(np.nan_to_num(relative_variances)) * self.reference.model.has_faults
        sigmas = self.reference.sampled_sigmas * (voltages != 0)
        magnitude_limits, angle_limits = limits.voltage_pu + (limits.voltage_sigmas + doubt) * sigmas
        yield self._summarize_errors("magnitude", published.magnitudes - abs(voltages), magnitude_limits)
        angle_errors = np.angle(np.exp(1j * published.angles) * voltages.conj()) * (voltages != 0)
        yield self._summarize_errors("angle", angle_errors, angle_limits)

    def _find_doubted_taps(self) -> BoolArray:
        """A tap that its zone doubts shows as a step in published sigma / reference sigma across the transformer."""
        problem = self.reference.problem
        ratios = np.ones(problem.network.bus_count)
        ratios[problem.network.node_buses[self._nodes]] = (self.published.sigmas / self.sigmas)[self._nodes]
        from_ratios, to_ratios = ratios[problem.equipment_errors.fault_buses]
        return np.asarray(abs(np.log(to_ratios / from_ratios)) > DOUBTED_TAP_STEP)

    def _compute_largest_sigmas(self, nodes: IntArray) -> FloatArray:
        fault_variances = np.maximum(self.reference.solution.fault_variances, self._find_doubted_taps())
        return self.reference.compute_largest_sigmas(nodes, fault_variances)

    def compare_sigmas(self, limits: Limits, *, is_upper_bound: bool) -> Deviation:
        """A sigma may be as small as without any fault, and as large as with the doubted taps unknown."""
        is_complete = np.isin(self.published.statuses, [BusStatus.ESTIMATED, BusStatus.DEENERGIZED]).all()
        relative_limits = np.where(is_complete & (self.sigmas < SMALL_SIGMA_PU), limits.small_sigma, limits.sigma)
        direction = 1 if is_upper_bound else -1
        excess = (self.published.sigmas / self.sigmas) ** direction - 1
        compute_bounds = self._compute_largest_sigmas if is_upper_bound else self.reference.compute_fault_free_sigmas
        bounds = self._evaluate_nodes(compute_bounds, np.flatnonzero(excess > relative_limits / 2))
        excess = np.fmin(excess, (self.published.sigmas / bounds) ** direction - 1)
        return self._summarize_errors("relative sigma", direction * np.maximum(excess, 0), relative_limits)

    def find_disagreements(self, limits: Limits) -> dict[str, str]:
        """Returns a description for each quantity that exceeds its limit."""
        sigma_deviations = (self.compare_sigmas(limits, is_upper_bound=is_upper) for is_upper in (False, True))
        deviations = self.compare_statuses(), *self.compare_voltages(limits), *sigma_deviations
        return {deviation.quantity: deviation.message for deviation in deviations if not deviation.is_accepted}
