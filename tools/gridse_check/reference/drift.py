"""The further variance of held and pseudo values (src/estimation/README.md#held-values)."""

from collections import Counter, defaultdict
from typing import NamedTuple

from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import build_feeder_trees
from gridse_check.reference.network import Network
from gridse_check.reference.priors import ReadingsBySensor, label_sections


class InjectionDrift(NamedTuple):
    """`change_variance` is that of the injection's change since a held voltage was measured."""

    bus: int
    extra_variance: float
    change_variance: float


def compute_injection_drifts(
    network: Network, model: ErrorModel, readings: dict[int, ReadingsBySensor]
) -> dict[int, InjectionDrift]:
    """Returns them by sensor ID. `readings` is by appliance ID, with the stated variances."""
    if not model.origins:
        return {}
    tolerances, sections = model.tolerances, label_sections(network, model)
    rows = [
        (appliance, sensor_id, reading)
        for appliance in network.appliances
        for sensor_id, reading in readings.get(appliance.id, {}).items()
        if sensor_id in model.origins
    ]
    total_sizes, drifts, bases = defaultdict[tuple[int, int, str], float](float), {}, {}
    for appliance, sensor_id, reading in rows:
        origin = model.origins[sensor_id]
        bases[sensor_id] = abs((origin == "held" and appliance.specified_power) or reading.value)
        total_sizes[sections[appliance.bus], appliance.sign, origin] += bases[sensor_id]
    for appliance, sensor_id, reading in rows:
        size = abs(appliance.specified_power or reading.value)
        total_size = total_sizes[sections[appliance.bus], appliance.sign, model.origins[sensor_id]]
        common_error = tolerances.common_generation if appliance.sign > 0 else tolerances.common_load
        common_variance = common_error**2 * bases[sensor_id] * total_size
        held_variance = common_variance + (tolerances.held_power * size) ** 2
        if model.origins[sensor_id] == "held":
            stated_variance = min(part.variance for part in reading)
            drifts[sensor_id] = InjectionDrift(appliance.bus, held_variance, stated_variance + held_variance)
        else:
            drifts[sensor_id] = InjectionDrift(appliance.bus, common_variance, held_variance)
    return drifts


def compute_voltage_drifts(
    network: Network, model: ErrorModel, injections: dict[int, InjectionDrift], held_buses: list[int]
) -> defaultdict[int, float]:
    """Returns the further variance of a held voltage, by bus. `held_buses` has the bus of each held voltage."""
    variances = defaultdict[int, float](lambda: model.tolerances.held_voltage**2)
    counts, changes, distances = Counter(held_buses), defaultdict[int, float](float), defaultdict[int, float](float)
    for bus, _, change_variance in injections.values():
        changes[bus] += change_variance
    for tree in build_feeder_trees(network, model) if held_buses else ():
        for parent, child in reversed(tree.branches.values()):
            counts[parent] += counts[child]
            changes[parent] += changes[child]
        edges = {index: (-1, min(tree.buses & set(network.closed_branches[index].buses))) for index in tree.heads}
        for index, (parent, child) in (edges | tree.branches).items():
            distances[child] = distances[parent] + abs(1 / network.closed_branches[index].branch.model.series)
            covariance = (distances[child] ** 2 - distances[parent] ** 2) * changes[child]
            variances[child] = variances[parent] + counts[child] * covariance
    return variances
