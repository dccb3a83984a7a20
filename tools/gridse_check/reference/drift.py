"""The further variance of held and pseudo values (src/estimation/README.md#held-values)."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Set
from typing import NamedTuple

import numpy as np

from gridse_check.reference.arrays import ComplexArray, FloatArray
from gridse_check.reference.branches import Branch
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.feeder_trees import FeederTree, build_feeder_trees
from gridse_check.reference.network import Appliance, Network
from gridse_check.reference.priors import SECTION_LEVEL_SIGMA, ReadingsBySensor, label_sections

# From src/estimation/README.md.
START_DIFFERENCE_SIGMA = 0.0015
FEEDERS_PER_SUBSTATION = 16
SUPPLY_CHANGE_SIGMA = 0.01
START_POWER_SHARE = 0.02
SHOWN_CHANGE_SIGMA = 0.25


class VoltageRow(NamedTuple):
    """`variance` lacks the drift."""

    sensor_id: int
    bus: int
    variance: float


class SupplyDrift(NamedTuple):
    """Of the held voltages of one tree.

    Each has the further `variance`, and up to `contradicted_variance` more if measured readings show a change.
    `difference_variance` is that of the difference between the two groups.
    """

    root: int
    sensor_ids_by_section: dict[int, list[int]]
    variance: float
    contradicted_variance: float
    difference_variance: float
    measured_ids_by_section: dict[int, list[int]]

    def compute_difference(self, residuals: dict[int, float]) -> float:
        """Returns the largest difference between the two groups in a section. `residuals` is by sensor ID."""
        measured_ids = list(itertools.chain.from_iterable(self.measured_ids_by_section.values()))
        differences = [
            np.median([residuals[key] for key in held_ids])
            - np.median([residuals[key] for key in self.measured_ids_by_section.get(section, measured_ids)])
            for section, held_ids in (self.sensor_ids_by_section.items() if measured_ids else ())
        ]
        return float(max(map(abs, differences), default=0))


def _get_common_error(model: ErrorModel, appliance: Appliance) -> float:
    return model.tolerances.common_generation if appliance.sign > 0 else model.tolerances.common_load


def compute_injection_drifts(
    network: Network, model: ErrorModel, readings: dict[int, ReadingsBySensor]
) -> dict[int, float]:
    """Returns the further variances by sensor ID. `readings` is by appliance ID, with the stated variances."""
    if not model.origins:
        return {}
    sections = label_sections(network, model)
    rows = [
        (appliance, sensor_id, reading)
        for appliance in network.appliances
        for sensor_id, reading in readings.get(appliance.id, {}).items()
        if sensor_id in model.origins
    ]
    total_sizes, variances, bases = defaultdict[tuple[int, int, str], float](float), {}, {}
    for appliance, sensor_id, reading in rows:
        origin = model.origins[sensor_id]
        bases[sensor_id] = abs((origin == "held" and appliance.specified_power) or reading.value)
        total_sizes[sections[appliance.bus], appliance.sign, origin] += bases[sensor_id]
    for appliance, sensor_id, _ in rows:
        total_size = total_sizes[sections[appliance.bus], appliance.sign, model.origins[sensor_id]]
        variances[sensor_id] = _get_common_error(model, appliance) ** 2 * bases[sensor_id] * total_size
        if model.origins[sensor_id] == "held":
            variances[sensor_id] += (model.tolerances.held_power * bases[sensor_id]) ** 2
    return variances


def iterate_supply_drifts(network: Network, model: ErrorModel, rows: list[VoltageRow]) -> Iterator[SupplyDrift]:
    """`rows` are the voltage readings that have a weight."""
    if not any(model.origins.get(row.sensor_id) == "held" for row in rows):
        return
    sections, roots = label_sections(network, model), dict[int, int]()
    for tree in build_feeder_trees(network, model):
        for parent, child in tree.branches.values():
            roots[child] = roots.get(parent, parent)
    rows_by_root, held_variance = defaultdict(list), SUPPLY_CHANGE_SIGMA**2
    for row in rows:
        rows_by_root[roots.get(row.bus, row.bus)].append(row)
    for root, tree_rows in rows_by_root.items():
        held_ids = defaultdict(list)
        for row in (row for row in tree_rows if model.origins.get(row.sensor_id) == "held"):
            held_ids[sections[row.bus]].append(row.sensor_id)
        stated_variance = model.tolerances.held_voltage**2
        total = held_variance * sum(map(len, held_ids.values()))
        if not (measured := [row for row in tree_rows if row.sensor_id not in model.origins]):
            yield SupplyDrift(root, held_ids, max(total - stated_variance, 0), 0, math.inf, {})
        elif held_ids:
            measured_ids: dict[int, list[int]] = {}
            for row in measured:
                measured_ids.setdefault(sections[row.bus], []).append(row.sensor_id)
            precision = sum(
                1 / (held_variance / len(ids) + (section not in measured_ids) * model.tolerances.ratio**2)
                for section, ids in held_ids.items()
            )
            variance = 1 / sum(1 / row.variance for row in measured) + 1 / precision + START_DIFFERENCE_SIGMA**2
            share = variance / (held_variance + variance)
            excess = max(share**2 * total - stated_variance, 0)
            yield SupplyDrift(root, held_ids, excess, (FEEDERS_PER_SUBSTATION + 1) * total, variance, measured_ids)


class InjectionDrift:
    """The variance by which a change of the loads and generators has moved the held voltages.

    `readings` is by appliance ID, and `flow_variances` has that of the best measured power of each branch, by its ID.
    """

    def __init__(
        self,
        network: Network,
        model: ErrorModel,
        readings: dict[int, ReadingsBySensor],
        flow_variances: dict[int, float],
    ) -> None:
        self._network, self._model, self._flow_variances = network, model, flow_variances
        self._sections, self._trees = label_sections(network, model), build_feeder_trees(network, model)
        # By bus, and by section. Each has one entry for the loads and one for the generators.
        self._sizes, self._section_sizes = np.zeros((2, network.bus_count, 2))
        self._own_variances = np.zeros(network.bus_count)
        held_sizes, assumed_sizes = np.zeros((network.bus_count, 2)), np.zeros(network.bus_count)
        for appliance in (item for item in network.appliances if not item.is_source):
            sensor_id, reading = next(iter(readings.get(appliance.id, {}).items()), (appliance.id, None))
            size, kind = abs(appliance.specified_power or (reading.value if reading else 0)), int(appliance.sign > 0)
            self._sizes[appliance.bus, kind] += size
            self._section_sizes[self._sections[appliance.bus], kind] += size
            self._own_variances[appliance.bus] += (model.tolerances.held_power * size) ** 2
            if reading and model.origins.get(sensor_id) == "held":
                held_sizes[appliance.bus, kind] += size
                self._own_variances[appliance.bus] += min(part.variance for part in reading)
            elif not reading or sensor_id in model.origins:
                assumed_sizes[appliance.bus] += size
        self._held_sizes = self.sum_subtrees(held_sizes)
        self._sum_variances = (START_POWER_SHARE * self.sum_subtrees(self._sizes.sum(axis=1))) ** 2
        self._sum_variances += (SECTION_LEVEL_SIGMA * self.sum_subtrees(assumed_sizes)) ** 2

    def sum_subtrees(self, values: FloatArray) -> FloatArray:
        """`values` and the result are by bus."""
        sums = values.copy()
        for tree in self._trees:
            for parent, child in reversed(tree.branches.values()):
                sums[parent] += sums[child]
        return sums

    def sum_absorbed_drops(self, state: ComplexArray) -> FloatArray:
        """Returns by bus how far the errors of the branches above it have raised its magnitude in `state`."""
        offsets = np.zeros(self._network.bus_count)
        for tree in self._trees:
            for index, (parent, child) in tree.branches.items():
                branch, (from_bus, to_bus), state_index, _ = self._network.closed_branches[index]
                nominal_voltage = state[from_bus] / branch.model.ratio - state[state_index] / branch.model.series
                error = abs(state[to_bus]) - abs(nominal_voltage)
                offsets[child] = offsets[parent] + (error if child == to_bus else -error)
        return offsets

    def sum_losses(self, state: ComplexArray) -> FloatArray:
        """Returns by bus the apparent series losses in `state` of its subtree and of the branch above it."""
        losses = np.zeros(self._network.bus_count)
        for tree in self._trees:
            for index, (_, child) in self._list_edges(tree).items():
                branch, _, state_index, _ = self._network.closed_branches[index]
                losses[child] += abs(state[state_index] ** 2 / branch.model.series)
        return self.sum_subtrees(losses)

    def _list_edges(self, tree: FeederTree) -> dict[int, tuple[int, int]]:
        """Returns by branch index the parent bus, which is -1 for a head, and the child bus."""
        closed = self._network.closed_branches
        return {index: (-1, min(tree.buses & set(closed[index].buses))) for index in tree.heads} | tree.branches

    def _iterate_edges(self, tree: FeederTree) -> Iterator[tuple[Branch, int, int]]:
        """Yields each branch with its parent bus and its child bus."""
        closed = self._network.closed_branches
        return ((closed[index].branch, *buses) for index, buses in self._list_edges(tree).items())

    def iterate_measured_subtrees(self) -> Iterator[tuple[int, int, float]]:
        """Yields the ID of each measured branch, its child bus, and the variance of its flow minus the injections."""
        for branch, _, child in itertools.chain.from_iterable(map(self._iterate_edges, self._trees)):
            if branch.id in self._flow_variances:
                yield branch.id, child, self._flow_variances[branch.id] + self._sum_variances[child]

    def compute_variances(self, held_buses: list[int], changed_buses: Set[int] = frozenset()) -> FloatArray:
        """Returns them by bus. The measured flow above each of `changed_buses` shows a change."""
        tolerances = np.array([self._model.tolerances.common_load, self._model.tolerances.common_generation])
        sum_variances = {child: variance for _, child, variance in self.iterate_measured_subtrees()}
        edges = list(itertools.chain.from_iterable(map(self._iterate_edges, self._trees)))
        sigmas = np.tile(tolerances, (self._network.bus_count + 1, 1))
        for _, parent, child in edges:
            sigmas[child] = np.maximum(tolerances, SHOWN_CHANGE_SIGMA) if child in changed_buses else sigmas[parent]
            if child in sum_variances and child not in changed_buses:
                limits = np.minimum(tolerances, sigmas[parent])
                with np.errstate(divide="ignore"):
                    sigmas[child] = np.fmin(limits, math.sqrt(sum_variances[child]) / self._held_sizes[child])
        common_variances = sigmas[:-1] ** 2 * self._sizes * self._section_sizes[self._sections]
        changes = self.sum_subtrees(self._own_variances + common_variances.sum(axis=1))
        counts = self.sum_subtrees(np.bincount(held_buses, minlength=self._network.bus_count).astype(float))
        distances, variances = np.zeros((2, self._network.bus_count + 1))
        for branch, parent, child in edges:
            distances[child] = distances[parent] + abs(1 / branch.model.series)
            covariance = (distances[child] ** 2 - distances[parent] ** 2) * changes[child]
            variances[child] = variances[parent] + counts[child] * covariance
        return np.asarray(variances[:-1])
