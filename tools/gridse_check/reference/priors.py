"""The power of each appliance, as its readings and its prior give it."""

import math
from collections import defaultdict
from statistics import fmean, median_high
from typing import NamedTuple

from gridse_check.reference.branches import UNRATED_CAPACITY_A, BranchKind, get_base_current
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import build_feeder_trees
from gridse_check.reference.network import Appliance, Network, label_components
from gridse_check.reference.readings import ComplexReading, Scalar, average_readings

DEFAULT_LEVEL = 0.7
MIN_SPREAD, MAX_SPREAD = 0.25, 2
ARBITRARY_RATIO = 4
COMMON_ERROR_COUNT = 16
SECTION_LEVEL_SIGMA = 0.15
FAULT_SIGMAS = 50
MAX_READING_SPREAD = 2
MAX_REACTIVE_SHARE = 1 / 3

ReadingsBySensor = dict[int, ComplexReading]


class Prior(NamedTuple):
    """`variance` is that of P and of Q. `common_error` is relative to `base`, and shared within a section.

    `distance_variance` replaces `variance` in the odds of a fault. Without any reading, the variance of Q is lower by
    `reactive_deficit`.
    """

    mean: complex
    variance: float
    common_error: float = 0
    distance_variance: float | None = None
    base: complex = 0
    reactive_deficit: float = 0

    @property
    def row(self) -> ComplexReading:
        return ComplexReading(
            Scalar(self.mean.real, self.variance), Scalar(self.mean.imag, self.variance - self.reactive_deficit)
        )


def _fit_relative_prior(ratios: list[complex]) -> Prior | None:
    """Returns the prior of power / specified power, or None if `ratios` show that specified powers are arbitrary."""
    level = median_high([DEFAULT_LEVEL, DEFAULT_LEVEL, *(ratio.real for ratio in ratios)])
    distances = sorted([MAX_SPREAD, *(abs(ratio - level) for ratio in ratios)])
    if max(distances[int(0.75 * len(distances))], abs(level)) >= ARBITRARY_RATIO:
        return None
    spread = min(max(distances[int(0.9 * len(distances))] / 2, MIN_SPREAD), MAX_SPREAD)
    return Prior(
        level, spread**2, math.hypot(spread / math.sqrt(len(ratios) + COMMON_ERROR_COUNT), SECTION_LEVEL_SIGMA)
    )


def _compute_independent_priors(
    network: Network, model: ErrorModel, readings: dict[int, ReadingsBySensor]
) -> list[Prior]:
    def get_group(appliance: Appliance) -> tuple[int | None, int]:
        return model.feeder_by_node.get(appliance.node), appliance.sign

    ratios: dict[tuple[int | None, int], list[complex]] = {get_group(item): [] for item in network.appliances}
    for appliance in network.appliances:
        measured = [item for key, item in readings[appliance.id].items() if model.origins.get(key) != "pseudo"]
        if appliance.specified_power and measured and network.is_energized[appliance.bus]:
            power = average_readings(measured).value
            ratios[get_group(appliance)].append(power / appliance.specified_power)
    relative_priors = {
        group: _fit_relative_prior(values) if model.fits_priors else Prior(DEFAULT_LEVEL, 1)
        for group, values in ratios.items()
    }
    sizes = defaultdict[int | None, list[float]](list)
    for appliance in network.appliances:
        if appliance.specified_power and network.is_energized[appliance.bus]:
            sizes[get_group(appliance)[0]].append(abs(appliance.specified_power))
    usual_sizes = {feeder_id: fmean(values) for feeder_id, values in sizes.items()}
    capacity_sums = [0.0] * network.bus_count
    for closed in network.closed_branches:
        for bus in closed.buses:
            capacity_sums[bus] += closed.branch.capacity

    def compute_prior(appliance: Appliance) -> Prior:
        unrated = UNRATED_CAPACITY_A / get_base_current(network.rated_voltages[appliance.node])
        capacity = capacity_sums[appliance.bus] + unrated if appliance.is_source else network.capacities[appliance.bus]
        capacity, power = capacity or unrated, appliance.specified_power
        base = (
            min(usual_sizes.get(get_group(appliance)[0], 0), capacity)
            if appliance.is_idle and model.fits_priors
            else power
        )
        if 0 < abs(base) <= ARBITRARY_RATIO * capacity and (relative := relative_priors[get_group(appliance)]):
            reactive_limit = max(MAX_REACTIVE_SHARE * (capacity if power else abs(base)), abs(base.imag))
            deficit = max(abs(base) ** 2 - reactive_limit**2, 0)
            deficit *= relative.variance * (model.fits_priors and not readings[appliance.id])
            return Prior(
                relative.mean * power, relative.variance * abs(base) ** 2, relative.common_error, None, base, deficit
            )
        reading = average_readings(list(readings[appliance.id].values()))
        fault_variance = abs(reading.value) ** 2 + FAULT_SIGMAS**2 * max(part.variance for part in reading)
        return Prior(0, min(capacity**2, fault_variance), distance_variance=(capacity / 4) ** 2)

    return [compute_prior(appliance) for appliance in network.appliances]


def limit_variances(network: Network, model: ErrorModel, readings: defaultdict[int, ReadingsBySensor]) -> None:
    """Limits the variance of each component in `readings` by the prior of its appliance."""
    for appliance, prior in zip(network.appliances, _compute_independent_priors(network, model, readings), strict=True):
        if prior.distance_variance is not None:
            continue
        for key, reading in readings[appliance.id].items():
            parts = zip(reading, (prior.mean.real, prior.mean.imag), strict=True)
            readings[appliance.id][key] = ComplexReading(
                *(
                    Scalar(
                        part.value,
                        min(part.variance, MAX_READING_SPREAD**2 * prior.variance + (part.value - mean) ** 2),
                    )
                    if math.isfinite(part.variance)
                    else part
                    for part, mean in parts
                )
            )
            break  # A further sensor of the appliance does not replace its prior.


def _compute_fault_probability(reading: ComplexReading, prior: Prior, model: ErrorModel) -> float:
    """Uses the prior odds of a fault, which are the posterior odds as long as no other row can check `reading`."""
    parts, variance = (
        zip(reading, (prior.mean.real, prior.mean.imag), strict=True),
        prior.distance_variance or prior.variance,
    )
    squared_distance = sum((part.value - mean) ** 2 / (variance + part.variance) for part, mean in parts)
    odds = model.tolerances.sensor_fault * (1 + squared_distance / 8) ** 2
    return odds / (1 + odds)


def mix_with_prior(reading: ComplexReading, prior: Prior, fault_probability: float) -> ComplexReading:
    """Returns the row of an injection reading that is not rejected."""
    parts = zip(reading, (prior.mean.real, prior.mean.imag), strict=True)
    return ComplexReading(
        *(
            Scalar(value, variance + fault_probability * ((value - mean) ** 2 + prior.variance))
            for (value, variance), mean in parts
        )
    )


def label_sections(network: Network, model: ErrorModel) -> list[int]:
    branches = (
        network.closed_branches[index] for tree in build_feeder_trees(network, model) for index in tree.branches
    )
    edges = (closed.buses for closed in branches if closed.branch.kind != BranchKind.TRANSFORMER)
    return list(label_components(edges, network.bus_count))


def compute_priors(network: Network, model: ErrorModel, readings: defaultdict[int, ReadingsBySensor]) -> list[Prior]:
    """Returns one prior for each of `network.appliances`. `readings` is by appliance ID, rejected ones included."""
    sections = label_sections(network, model)
    unmeasured_sizes: dict[tuple[int, int], float] = defaultdict(float)
    priors = _compute_independent_priors(network, model, readings)
    for appliance, prior in zip(network.appliances, priors, strict=True):
        if not readings[appliance.id]:
            unmeasured_sizes[sections[appliance.bus], appliance.sign] += abs(prior.base)

    def add_common_error(appliance: Appliance, prior: Prior) -> Prior:
        if readings[appliance.id]:
            return prior
        total_size = unmeasured_sizes[sections[appliance.bus], appliance.sign]
        return prior._replace(variance=prior.variance + prior.common_error**2 * abs(prior.base) * total_size)

    return list(map(add_common_error, network.appliances, priors))


def compute_appliance_powers(
    network: Network, model: ErrorModel, readings: defaultdict[int, ReadingsBySensor]
) -> list[ComplexReading]:
    """Returns one power for each of `network.appliances`. `readings` is by appliance ID, rejected ones included."""

    def list_good_readings(appliance: Appliance) -> list[ComplexReading]:
        return [item for key, item in readings[appliance.id].items() if key not in model.rejected_sensor_ids]

    if not model.has_priors:
        return [average_readings(list_good_readings(appliance)) for appliance in network.appliances]

    def compute_power(appliance: Appliance, prior: Prior) -> ComplexReading:
        real, imaginary = average_readings(
            [
                mix_with_prior(item, prior, _compute_fault_probability(item, prior, model))
                for item in list_good_readings(appliance)
            ]
        )
        return ComplexReading(
            prior.row.real if math.isinf(real.variance) else real,
            prior.row.imaginary if math.isinf(imaginary.variance) else imaginary,
        )

    return list(map(compute_power, network.appliances, compute_priors(network, model, readings)))
