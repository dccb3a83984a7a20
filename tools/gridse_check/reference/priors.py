"""The power of each appliance, as its readings and its prior give it."""

import math
from collections import defaultdict
from statistics import median_high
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
FAULT_SIGMAS = 50
UNUSUAL_DISTANCE = 2

ReadingsBySensor = dict[int, ComplexReading]


class Prior(NamedTuple):
    """`variance` is that of P and of Q. `common_error` is relative, and shared within a section.

    `distance_variance` replaces `variance` in the odds of a fault.
    """

    mean: complex
    variance: float
    common_error: float = 0
    distance_variance: float | None = None


def _fit_relative_prior(ratios: list[complex]) -> Prior | None:
    """Returns the prior of power / specified power, or None if `ratios` show that specified powers are arbitrary."""
    level = median_high([DEFAULT_LEVEL, DEFAULT_LEVEL, *(ratio.real for ratio in ratios)])
    distances = sorted([MAX_SPREAD, *(abs(ratio - level) for ratio in ratios)])
    if max(distances[int(0.75 * len(distances))], abs(level)) >= ARBITRARY_RATIO:
        return None
    spread = min(max(distances[int(0.9 * len(distances))] / 2, MIN_SPREAD), MAX_SPREAD)
    return Prior(level, spread**2, spread / math.sqrt(len(ratios) + COMMON_ERROR_COUNT))


def _compute_priors(network: Network, model: ErrorModel, readings: dict[int, ReadingsBySensor]) -> list[Prior]:
    def get_group(appliance: Appliance) -> tuple[int | None, int]:
        return model.feeder_by_node.get(appliance.node), appliance.sign

    ratios: dict[tuple[int | None, int], list[complex]] = {get_group(item): [] for item in network.appliances}
    for appliance in network.appliances:
        if appliance.specified_power and readings[appliance.id] and network.is_energized[appliance.bus]:
            power = average_readings(list(readings[appliance.id].values())).value
            ratios[get_group(appliance)].append(power / appliance.specified_power)
    relative_priors = {
        group: _fit_relative_prior(values) if model.fits_priors else Prior(DEFAULT_LEVEL, 1)
        for group, values in ratios.items()
    }
    capacity_sums = [0.0] * network.bus_count
    for closed in network.closed_branches:
        for bus in closed.buses:
            capacity_sums[bus] += closed.branch.capacity

    def compute_prior(appliance: Appliance) -> Prior:
        unrated = UNRATED_CAPACITY_A / get_base_current(network.rated_voltages[appliance.node])
        capacity = capacity_sums[appliance.bus] + unrated if appliance.is_source else network.capacities[appliance.bus]
        capacity, power = capacity or unrated, appliance.specified_power
        if 0 < abs(power) <= ARBITRARY_RATIO * capacity and (relative := relative_priors[get_group(appliance)]):
            return Prior(relative.mean * power, relative.variance * abs(power) ** 2, relative.common_error)
        reading = average_readings(list(readings[appliance.id].values()))
        fault_variance = abs(reading.value) ** 2 + FAULT_SIGMAS**2 * max(part.variance for part in reading)
        return Prior(0, min(capacity**2, fault_variance), distance_variance=(capacity / 4) ** 2)

    return [compute_prior(appliance) for appliance in network.appliances]


def _add_fault_variance(reading: ComplexReading, prior: Prior, model: ErrorModel) -> ComplexReading:
    """Uses the prior odds of a fault, which are the posterior odds as long as no other row can check `reading`."""
    means = prior.mean.real, prior.mean.imag
    parts = [(part, (part.value - mean) ** 2) for part, mean in zip(reading, means, strict=True)]
    distance_variance = prior.distance_variance or prior.variance
    squared_distance = sum(square / (distance_variance + part.variance) for part, square in parts)
    odds = model.tolerances.sensor_fault * (1 + squared_distance / 8) ** 2
    probability = max(odds / (1 + odds), model.injection_doubt * (squared_distance > UNUSUAL_DISTANCE**2))
    return ComplexReading(
        *(Scalar(part.value, part.variance + probability * (square + prior.variance)) for part, square in parts)
    )


def _label_sections(network: Network, model: ErrorModel) -> list[int]:
    branches = (
        network.closed_branches[index] for tree in build_feeder_trees(network, model) for index in tree.branches
    )
    edges = (closed.buses for closed in branches if closed.branch.kind != BranchKind.TRANSFORMER)
    return list(label_components(edges, network.bus_count))


def compute_appliance_powers(
    network: Network, model: ErrorModel, readings: defaultdict[int, ReadingsBySensor]
) -> list[ComplexReading]:
    """Returns one power for each of `network.appliances`. `readings` is by appliance ID, rejected ones included."""

    def list_good_readings(appliance: Appliance) -> list[ComplexReading]:
        return [item for key, item in readings[appliance.id].items() if key not in model.rejected_sensor_ids]

    if not model.has_priors:
        return [average_readings(list_good_readings(appliance)) for appliance in network.appliances]
    sections = _label_sections(network, model)
    unmeasured_sizes: dict[tuple[int, int], float] = defaultdict(float)
    for appliance in network.appliances:
        if not readings[appliance.id]:
            unmeasured_sizes[sections[appliance.bus], appliance.sign] += abs(appliance.specified_power)

    def compute_power(appliance: Appliance, prior: Prior) -> ComplexReading:
        variance = prior.variance
        real, imaginary = average_readings(
            [_add_fault_variance(reading, prior, model) for reading in list_good_readings(appliance)]
        )
        for sensor_id in readings[appliance.id].keys() & model.rejected_sensor_ids:
            variance += model.injection_doubt * abs(readings[appliance.id][sensor_id].value - prior.mean) ** 2
        if not readings[appliance.id]:
            total_size = unmeasured_sizes[sections[appliance.bus], appliance.sign]
            variance += prior.common_error**2 * abs(appliance.specified_power) * total_size
        return ComplexReading(
            Scalar(prior.mean.real, variance) if math.isinf(real.variance) else real,
            Scalar(prior.mean.imag, variance) if math.isinf(imaginary.variance) else imaginary,
        )

    return list(map(compute_power, network.appliances, _compute_priors(network, model, readings)))
