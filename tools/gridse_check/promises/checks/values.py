"""Compares an estimate with centralized WLS on the recorded frames, under the labelled topology version.

The cluster's own reports only select the readings: those that it lacked, rejected or lost with a stale zone are left
out. All values come from the record of the writer. journal/promise-checker.md derives the tolerances.
"""

import cmath
import itertools
from collections import defaultdict
from enum import Enum

import numpy as np

from gridse_check.comparison import WELL_CONDITIONED_SIGMA
from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.inputs import FramesByStream
from gridse_check.promises.checks.zones import BusValue, get_bus_values
from gridse_check.promises.grid import Grid, SwitchState
from gridse_check.reference.arrays import ComplexArray, FloatArray, IntArray
from gridse_check.reference.dataset import SENSORS, Dataset, apply_snapshot
from gridse_check.reference.estimator import SIGMA_SAMPLE_COUNT
from gridse_check.reference.network import Network
from gridse_check.reference.observability import SIGMA_LIMIT_PU
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, ConvergenceError, solve_regularized_wls, solve_wls

# The limits of docs/promises.md. An estimate is degraded if it withholds a value or a sigma reaches WEAK_SIGMA_PU.
WEAK_SIGMA_PU = 0.02
VOLTAGE_TOLERANCE_PU = 2e-4
VOLTAGE_TOLERANCE_SIGMAS = 0.1
DEGRADED_VOLTAGE_TOLERANCE_SIGMAS = 0.5
ILL_CONDITIONED_VOLTAGE_TOLERANCE_SIGMAS = 3
SIGMA_TOLERANCE = 0.1
# Stricter than documented, because counting one feeder twice can change the sigmas by less than SIGMA_TOLERANCE.
SMALL_SIGMA_PU = 2e-3
SMALL_SIGMA_TOLERANCE = 0.02
UNDETERMINED_SIGMA_PU = 10 * SIGMA_LIMIT_PU
SIGMA_BATCH_SIZE = 32
MEDIAN_SAMPLE_SIZE = 255


class Bound(Enum):
    """What a reference sigma is to the published one. Each value is the range of relative errors that count."""

    EXACT = -np.inf, np.inf
    LOWER = -np.inf, 0
    UPPER = 0, np.inf


def build_dataset(
    grid: Grid, state: SwitchState, frames: FramesByStream, estimate: Document, inputs: Document, sensors: Document
) -> Dataset:
    """Returns the network in `state`, with the readings of `frames` that the estimate claims to use."""
    used_ids = set(inputs["readings"]["id"])
    used_ids -= {rejected["id"] for rejected in sensors["rejected"] if rejected["quantity"] != "u_angle"}
    rejected_angles = {(rejected["id"], "u_angle_measured") for rejected in sensors["rejected"]}
    update = grid.compute_switch_update({}, state)
    for component in SENSORS:
        update[component] = [
            {name: value for name, value in reading.items() if (reading["id"], name) not in rejected_angles}
            for frame, *_ in frames.values()
            for reading in frame.get(component, [])
            if reading["id"] in used_ids
        ]
    dataset = apply_snapshot(grid.dataset, update)
    # A stale zone also loses its zero injections. An unmetered load has that effect.
    stale_nodes = [bus_id for bus_id, value in get_bus_values(estimate).items() if value.status == "stale"]
    for load_id, node_id in zip(itertools.count(max(grid.elements) + 1), stale_nodes):
        dataset.setdefault("sym_load", []).append({"id": load_id, "node": node_id, "status": 1})
    return dataset


def _select_sigma_nodes(node_ids: list[int], estimate: Document, sigmas: FloatArray) -> IntArray:
    """Returns the indices of each feeder's nodes with the smallest and the largest sigma. Each costs one solve."""
    feeder_by_zone = {zone["id"]: zone["feeder_id"] for zone in estimate["zones"]}
    zone_by_node = dict(zip(estimate["buses"]["id"], estimate["buses"]["zone_id"], strict=True))
    nodes_by_feeder = defaultdict(list)
    for index in np.argsort(sigmas):
        if sigmas[index] > 0 and node_ids[index] in zone_by_node:
            nodes_by_feeder[feeder_by_zone[zone_by_node[node_ids[index]]]].append(index)
    return np.array(sorted({nodes[end] for nodes in nodes_by_feeder.values() for end in (0, -1)}), dtype=np.int64)


def _solve_problem(problem: Problem) -> ComplexArray:
    try:
        return solve_wls(problem, problem.flat_start)
    except ConvergenceError:
        return solve_regularized_wls(problem, problem.flat_start)


class Comparison:
    """The arrays have one entry per node. Those with two rows hold the magnitudes, then the angles."""

    def __init__(
        self, dataset: Dataset, frequency_hz: float, estimate: Document, values: dict[int, BusValue], findings: Findings
    ) -> None:
        self._estimate, self._findings = estimate, findings
        self._node_ids: list[int] = [node["id"] for node in dataset["node"]]
        problem = Problem(dataset, Network(dataset, frequency_hz))
        bus_voltages = _solve_problem(problem)
        self._system = AugmentedSystem(problem, bus_voltages)
        self._buses = problem.network.node_buses
        is_energized = problem.network.is_energized[self._buses]
        self._reference_voltages = bus_voltages[self._buses] * is_energized
        self._reference_sigmas = self._system.sample_sigmas(SIGMA_SAMPLE_COUNT).reshape(2, -1)[:, self._buses]
        self._reference_sigmas *= is_energized
        columns = np.array([values[node_id][1:] for node_id in self._node_ids], dtype=np.float64).T
        self._magnitudes, self._angles, self._sigmas = columns
        self.is_well_determined = np.isfinite(self._angles).all() and self._reference_sigmas.max() < WEAK_SIGMA_PU

    def _check_errors(
        self, check: Check, quantity: str, nodes: IntArray, errors: FloatArray, tolerances: FloatArray
    ) -> None:
        if len(nodes) == 0:
            return
        ratios = abs(errors) / tolerances
        worst = ratios.argmax()
        message = (
            f"snapshot {self._estimate['snapshot_id']}: {quantity} of {np.sum(ratios > 1)} buses exceeds its limit; "
            f"at bus {self._node_ids[nodes[worst]]} it is {errors[worst]:.2e}, limit {tolerances[worst]:.2e}"
        )
        self._findings.add_result(check, ratios[worst] <= 1, message, len(nodes))
        self._findings.add_margin(check, ratios[worst])

    def get_reference_voltage(self, node_id: int) -> tuple[float, float]:
        return cmath.polar(self._reference_voltages[self._node_ids.index(node_id)])

    def check_optimum(self) -> None:
        """Compares the voltages with the tolerance for a reference that has the same optimum as the cluster."""
        if self.is_well_determined:
            quality, sigma_factor = "well determined", VOLTAGE_TOLERANCE_SIGMAS
        elif self._reference_sigmas[:, np.isfinite(self._magnitudes)].max(initial=0) <= WELL_CONDITIONED_SIGMA:
            quality, sigma_factor = "degraded", DEGRADED_VOLTAGE_TOLERANCE_SIGMAS
        else:
            quality, sigma_factor = "ill-conditioned", ILL_CONDITIONED_VOLTAGE_TOLERANCE_SIGMAS
        self._findings.coverage[f"estimates compared as {quality}"] += 1
        self.check_voltages(sigma_factor)

    def check_voltages(self, sigma_factor: float) -> None:
        tolerances = VOLTAGE_TOLERANCE_PU + sigma_factor * self._reference_sigmas
        angle_errors = np.angle(np.exp(1j * self._angles) * self._reference_voltages.conj())
        errors_by_quantity = {
            "the error of u_pu": self._magnitudes - abs(self._reference_voltages),
            "the error of u_angle": angle_errors * (self._reference_voltages != 0),
        }
        for (quantity, errors), limits in zip(errors_by_quantity.items(), tolerances, strict=True):
            nodes = np.flatnonzero(np.isfinite(errors))
            self._check_errors(Check.VOLTAGES, quantity, nodes, errors[nodes], limits[nodes])

    def check_observability(self) -> None:
        nodes = np.flatnonzero(self._sigmas > 0)
        limits = np.full(len(nodes), UNDETERMINED_SIGMA_PU)
        self._check_errors(Check.OBSERVABILITY, "the reference sigma", nodes, self._reference_sigmas[0, nodes], limits)

    def _compute_exact_sigmas(self, nodes: IntArray) -> FloatArray:
        batches = np.array_split(self._buses[nodes], len(nodes) // SIGMA_BATCH_SIZE + 1)
        return np.concatenate([self._system.compute_sigmas(batch) for batch in batches])

    def check_sigmas(self, bound: Bound) -> None:
        (self._check_extreme_sigmas if self.is_well_determined else self._check_median_sigma)(bound)

    def _check_extreme_sigmas(self, bound: Bound) -> None:
        nodes = _select_sigma_nodes(self._node_ids, self._estimate, self._sigmas)
        expected = self._compute_exact_sigmas(nodes)
        limits = np.where(expected < SMALL_SIGMA_PU, SMALL_SIGMA_TOLERANCE, SIGMA_TOLERANCE)
        errors = np.clip(self._sigmas[nodes] / expected - 1, *bound.value)
        self._check_errors(Check.STANDARD_DEVIATIONS, "the relative error of u_sigma_pu", nodes, errors, limits)

    def _check_median_sigma(self, bound: Bound) -> None:
        nodes = np.random.default_rng(0).permutation(np.flatnonzero(self._sigmas > 0))[:MEDIAN_SAMPLE_SIZE]
        errors = np.clip(self._sigmas[nodes] / self._compute_exact_sigmas(nodes) - 1, *bound.value)
        median = np.argsort(errors)[len(nodes) // 2 :][:1]
        quantity, limits = "the median relative error of u_sigma_pu", np.array([SIGMA_TOLERANCE])
        self._check_errors(Check.STANDARD_DEVIATIONS, quantity, nodes[median], errors[median], limits)


def check_values(
    grid: Grid, dataset: Dataset, estimate: Document, values: dict[int, BusValue], findings: Findings
) -> None:
    comparison = Comparison(dataset, grid.frequency_hz, estimate, values, findings)
    comparison.check_optimum()
    comparison.check_observability()
    comparison.check_sigmas(Bound.EXACT)
