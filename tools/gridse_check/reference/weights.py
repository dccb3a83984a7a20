"""The weights that gridse lists for an estimate (docs/estimator.md#weights)."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

from gridse_check.reference.readings import ABSENT, ComplexReading, Scalar

COLUMNS = "id", "leg", "mean_0", "variance_0", "mean_1", "variance_1", "covariance", "fault_probability"
# A smaller mean of a branch's row is a rounding error.
MIN_DISPUTED_MEAN_PU = 1e-7
# The entry of a bus has this leg, and the lower limit of the variance of its magnitude.
BUS_LEG = 3
# The further entry of a load, and of a generator, whose feeder has a load factor.
LOAD_FACTOR_LEGS = 4, 5
# The further entry of a closed tie between two feeders, with the prior of its current.
TIE_LEG = 6


class Weight(NamedTuple):
    reading: ComplexReading
    covariance: float = 0
    fault_probability: float = 0

    @property
    def total_variance(self) -> float:
        return self.reading.real.variance + self.reading.imaginary.variance

    @property
    def is_disputed_branch(self) -> bool:
        return abs(self.reading.value) > MIN_DISPUTED_MEAN_PU


NO_WEIGHT = Weight(ComplexReading(ABSENT, ABSENT))

Weights = Mapping[tuple[int, int], Weight]
"""By element ID and leg."""


def parse_weights(table: dict[str, list[Any]]) -> Weights:
    """A branch that two zones list gets the smaller covariance, and a bus with two lower limits the larger one."""
    weights: dict[tuple[int, int], Weight] = {}
    columns = ([math.inf if value is None else value for value in table[name]] for name in COLUMNS)
    for element_id, leg, mean_0, variance_0, mean_1, variance_1, *others in zip(*columns, strict=True):
        weight = Weight(ComplexReading(Scalar(mean_0, variance_0), Scalar(mean_1, variance_1)), *others)
        select_weight = max if leg == BUS_LEG else min
        candidates = weight, weights.get((element_id, leg), weight)
        weights[element_id, leg] = select_weight(candidates, key=lambda item: item.total_variance)
    return weights
