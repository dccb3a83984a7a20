"""Compares an estimate with centralized WLS on the recorded frames, under the labelled topology version.

The cluster's own reports only select the readings: those that it lacked, rejected or lost with a stale zone are left
out. All values come from the record of the writer. journal/promise-checker.md derives the tolerances.
"""

import itertools
from collections import defaultdict

import numpy as np

from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.inputs import FramesByStream
from gridse_check.promises.checks.zones import get_bus_values
from gridse_check.promises.grid import Grid, SwitchState
from gridse_check.promises.record import Document
from gridse_check.reference.arrays import ComplexArray, FloatArray, IntArray
from gridse_check.reference.dataset import SENSORS, Dataset, apply_snapshot
from gridse_check.reference.estimator import SIGMA_SAMPLE_COUNT
from gridse_check.reference.network import Network
from gridse_check.reference.observability import SIGMA_LIMIT_PU
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, ConvergenceError, solve_regularized_wls, solve_wls

VOLTAGE_TOLERANCE_PU = 2e-4
VOLTAGE_TOLERANCE_SIGMAS = 0.1
SIGMA_TOLERANCE = 0.02
# A larger standard deviation depends more on the linearization point.
WEAK_SIGMA_PU = 2e-3
WEAK_SIGMA_TOLERANCE = 0.1
SIGMA_BATCH_SIZE = 32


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


def _select_sigma_nodes(grid: Grid, estimate: Document, sigmas: FloatArray) -> IntArray:
    """Returns the indices of each feeder's nodes with the smallest and the largest sigma. Each costs one solve."""
    feeder_by_zone = {zone["id"]: zone["feeder_id"] for zone in estimate["zones"]}
    zone_by_node = dict(zip(estimate["buses"]["id"], estimate["buses"]["zone_id"], strict=True))
    nodes_by_feeder = defaultdict(list)
    for index in np.argsort(sigmas):
        if sigmas[index] > 0:
            nodes_by_feeder[feeder_by_zone[zone_by_node[grid.node_ids[index]]]].append(index)
    return np.array(sorted({nodes[end] for nodes in nodes_by_feeder.values() for end in (0, -1)}), dtype=np.int64)


def _solve_problem(problem: Problem) -> ComplexArray:
    try:
        return solve_wls(problem, problem.flat_start)
    except ConvergenceError:
        return solve_regularized_wls(problem, problem.flat_start)


def check_values(grid: Grid, dataset: Dataset, estimate: Document, findings: Findings) -> None:
    def check_errors(check: Check, quantity: str, nodes: IntArray, errors: FloatArray, tolerances: FloatArray) -> None:
        if len(nodes) == 0:
            return
        ratios = abs(errors) / tolerances
        worst = ratios.argmax()
        message = (
            f"snapshot {estimate['snapshot_id']}: {quantity} of {np.sum(ratios > 1)} buses differs from the reference; "
            f"at bus {grid.node_ids[nodes[worst]]} by {errors[worst]:.2e}, with a tolerance of {tolerances[worst]:.2e}"
        )
        findings.add_result(check, ratios[worst] <= 1, message, len(nodes))
        findings.add_margin(check, ratios[worst])

    problem = Problem(dataset, Network(dataset, grid.frequency_hz))
    try:
        voltages = _solve_problem(problem)
    except ConvergenceError:
        findings.coverage["estimates not compared: the reference found no solution"] += 1
        return
    findings.coverage["estimates compared with the reference"] += 1
    system, buses = AugmentedSystem(problem, voltages), problem.network.node_buses
    values = get_bus_values(estimate)
    magnitudes, angles, sigmas = np.array([values[node_id][1:] for node_id in grid.node_ids], dtype=np.float64).T

    # The cap keeps a bus that the readings do not determine from accepting any value.
    sampled_sigmas = np.minimum(system.sample_sigmas(SIGMA_SAMPLE_COUNT), SIGMA_LIMIT_PU).reshape(2, -1)
    is_energized = problem.network.is_energized[buses]
    tolerances = VOLTAGE_TOLERANCE_PU + VOLTAGE_TOLERANCE_SIGMAS * sampled_sigmas[:, buses] * is_energized
    magnitude_errors = magnitudes - abs(voltages[buses]) * is_energized
    angle_errors = np.angle(np.exp(1j * angles) * voltages[buses].conj()) * is_energized
    for quantity, errors, limits in zip(("u_pu", "u_angle"), (magnitude_errors, angle_errors), tolerances, strict=True):
        nodes = np.flatnonzero(np.isfinite(errors))
        check_errors(Check.VOLTAGES, quantity, nodes, errors[nodes], limits[nodes])

    nodes = _select_sigma_nodes(grid, estimate, sigmas)
    batches = np.array_split(buses[nodes], len(nodes) // SIGMA_BATCH_SIZE + 1)
    expected = np.minimum(np.concatenate([system.compute_sigmas(batch) for batch in batches]), 2 * SIGMA_LIMIT_PU)
    limits = expected * np.where(expected < WEAK_SIGMA_PU, SIGMA_TOLERANCE, WEAK_SIGMA_TOLERANCE)
    check_errors(Check.STANDARD_DEVIATIONS, "u_sigma_pu", nodes, sigmas[nodes] - expected, limits)
