"""Compares the published status, voltage and standard deviation of each node with the reference estimate."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gridse_check.reference.arrays import BoolArray, FloatArray, StringArray
from gridse_check.reference.estimator import ReferenceEstimate
from gridse_check.reference.observability import BusStatus

SMALL_SIGMA_PU = 2e-3


class Limits(NamedTuple):
    """A value agrees within voltage_pu + voltage_sigmas * sigma. The limits of a sigma are relative.

    `small_sigma` applies below SMALL_SIGMA_PU if every bus is `estimated`. Counting one zone twice can change the
    sigmas by less than `sigma`. For the same reason, half of it applies to the median deficit of those sigmas in each
    feeder whose buses are all `estimated`.
    """

    voltage_pu: float
    voltage_sigmas: float
    small_sigma: float
    sigma: float


CONVERGED_LIMITS = Limits(1e-7, 1e-3, 0.01, 0.01)
ONE_PASS_LIMITS = Limits(2e-4, 0.1, 0.02, 0.1)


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
    value_count: int
    margin: float
    message: str

    @property
    def is_accepted(self) -> bool:
        return self.margin <= 1


def describe_violations(deviations: list[Deviation]) -> dict[str, str]:
    return {deviation.quantity: deviation.message for deviation in deviations if not deviation.is_accepted}


class Comparison:
    def __init__(self, published: PublishedNodes, reference: ReferenceEstimate) -> None:
        self.published, self.reference = published, reference

    @property
    def sigma_ratios(self) -> FloatArray:
        """The published sigma over the reference's, or NaN if none is published."""
        return np.where(self.published.sigmas > 0, self.published.sigmas, np.nan) / self.reference.sigmas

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
            f"with a sigma of {self.reference.sigmas[index]:.2g}"
        )
        return Deviation("status", len(is_wrong), 2.0 * is_wrong.any(), message)

    def find_wrong_statuses(self) -> BoolArray:
        """A value whose sigma is within a factor of 2 of the limit may be published or withheld."""
        statuses, expected = self.published.statuses, self.reference.rank_statuses
        relative_sigmas = self.reference.sigmas / self.reference.sigma_limits
        relative_sigmas *= ~np.isin(expected, [BusStatus.STALE, BusStatus.DEENERGIZED])
        is_rightly_withheld = (statuses == BusStatus.UNOBSERVABLE) & (relative_sigmas > 1 / 2)
        return np.asarray(~is_rightly_withheld & ((statuses != expected) | (relative_sigmas > 2)))

    def compare_statuses(self) -> Deviation:
        return self.summarize_statuses(self.find_wrong_statuses())

    def compare_voltages(self, limits: Limits) -> Iterator[Deviation]:
        published, voltages = self.published, self.reference.voltages
        sigmas = self.reference.polar_sigmas * (voltages != 0)
        magnitude_limits, angle_limits = limits.voltage_pu + limits.voltage_sigmas * sigmas
        yield self._summarize_errors("magnitude", published.magnitudes - abs(voltages), magnitude_limits)
        angle_errors = np.angle(np.exp(1j * published.angles) * voltages.conj()) * (voltages != 0)
        yield self._summarize_errors("angle", angle_errors, angle_limits)

    def _compute_feeder_medians(self, errors: FloatArray, is_complete: BoolArray) -> FloatArray:
        """Returns NaN, except at the node with the median of `errors` in each feeder whose nodes are all complete."""
        feeder_ids = np.array([self.reference.model.feeder_by_node.get(node_id, 0) for node_id in self.published.ids])
        medians, is_compared = np.full(len(errors), np.nan), ~np.isnan(errors)
        for feeder_id in np.setdiff1d(feeder_ids[is_compared], feeder_ids[~is_complete]):
            nodes = np.flatnonzero(is_compared & (feeder_ids == feeder_id))
            node = nodes[errors[nodes].argsort()[len(nodes) // 2]]
            medians[node] = errors[node]
        return medians

    def compare_sigmas(self, limits: Limits, *, is_upper_bound: bool) -> Iterator[Deviation]:
        direction, is_small = 1 if is_upper_bound else -1, self.reference.sigmas < SMALL_SIGMA_PU
        is_complete = np.isin(self.published.statuses, [BusStatus.ESTIMATED, BusStatus.DEENERGIZED])
        errors = direction * np.maximum(self.sigma_ratios**direction - 1, 0)
        yield self._summarize_errors(
            "relative sigma", errors, np.where(is_complete.all() & is_small, limits.small_sigma, limits.sigma)
        )
        if not is_upper_bound:
            medians = self._compute_feeder_medians(np.where(is_small, errors, np.nan), is_complete)
            yield self._summarize_errors(
                "feeder's median relative sigma", medians, np.full(len(errors), limits.small_sigma / 2)
            )

    def find_disagreements(self, limits: Limits) -> dict[str, str]:
        """Returns a description for each quantity that exceeds its limit."""
        lower, upper = (self.compare_sigmas(limits, is_upper_bound=is_upper) for is_upper in (False, True))
        return describe_violations([self.compare_statuses(), *self.compare_voltages(limits), *lower, *upper])
