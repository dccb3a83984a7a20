"""The reference estimate of one snapshot, by node."""

from dataclasses import dataclass

import numpy as np

from gridse_check.reference.arrays import ComplexArray, FloatArray, StringArray
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.network import Network
from gridse_check.reference.null_space import find_undetermined_unknowns
from gridse_check.reference.observability import SIGMA_LIMIT_PU, classify_buses
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, ConvergenceError, solve_regularized_wls, solve_wls

MAX_DENSE_BUS_COUNT = 600
MAX_NULL_SPACE_BUS_COUNT = 2500
SIGMA_SAMPLE_COUNT = 32
BORDERLINE_FACTOR = 2


@dataclass(frozen=True)
class ReferenceEstimate:
    """One entry per node, in the dataset's order.

    Attributes:
        bus_voltages: The solution by bus instead of by node, as Problem takes it.
        sigmas: Standard deviations of the magnitudes.
        borderline_statuses: The statuses with the sigma limit divided, and multiplied, by BORDERLINE_FACTOR.
        borderline_angle_statuses: The statuses with the limit multiplied for magnitudes and divided for angles.
        no_load_statuses: The statuses without the unknowns that only losses or shunt currents determine.
        null_space_statuses: The statuses without the sigma limit.
        no_load_null_space_statuses: no_load_statuses without the sigma limit.
        is_optimum: Whether the voltages come from solve_wls.
    """

    voltages: ComplexArray
    bus_voltages: ComplexArray
    sigmas: FloatArray
    angle_sigmas: FloatArray
    statuses: StringArray
    borderline_statuses: tuple[StringArray, StringArray]
    borderline_angle_statuses: StringArray
    no_load_statuses: StringArray
    null_space_statuses: StringArray
    no_load_null_space_statuses: StringArray
    is_optimum: bool


def _compute_sigmas(problem: Problem, voltages: ComplexArray) -> FloatArray:
    system = AugmentedSystem(problem, voltages)
    if len(voltages) <= MAX_DENSE_BUS_COUNT:
        sigmas = system.compute_sigmas(np.arange(2 * len(voltages)))
    else:
        sigmas = system.sample_sigmas(SIGMA_SAMPLE_COUNT)
        # Only COVARIANCE_DAMPING limits the sigma along a null vector, so small sigmas imply full rank.
        if len(voltages) > MAX_NULL_SPACE_BUS_COUNT or sigmas.max() <= SIGMA_LIMIT_PU:
            return sigmas
    return np.where(find_undetermined_unknowns(problem), np.inf, sigmas)


def compute_reference_estimate(
    dataset: Dataset, frequency_hz: float = 50, initial_bus_voltages: ComplexArray | None = None
) -> ReferenceEstimate:
    """Above MAX_DENSE_BUS_COUNT buses, the standard deviations are sampled, and accurate to about 12%.

    `initial_bus_voltages` replaces the flat start. It matters only where the optimum is not unique.
    """
    problem = Problem(dataset, Network(dataset, frequency_hz))
    start = problem.flat_start if initial_bus_voltages is None else problem.align_voltages(initial_bus_voltages)
    try:
        voltages, is_optimum = solve_wls(problem, start), True
    except ConvergenceError:
        voltages, is_optimum = solve_regularized_wls(problem, start), False
    return _evaluate_voltages(dataset, frequency_hz, problem, voltages, is_optimum)


def evaluate_true_voltages(
    dataset: Dataset, node_voltages: ComplexArray, frequency_hz: float = 50
) -> ReferenceEstimate:
    """Returns the statuses and standard deviations at the true `node_voltages`: the Cramer-Rao bound."""
    problem = Problem(dataset, Network(dataset, frequency_hz))
    bus_voltages = problem.flat_start.copy()
    bus_voltages[problem.network.node_buses] = node_voltages
    return _evaluate_voltages(dataset, frequency_hz, problem, problem.align_voltages(bus_voltages), is_optimum=False)


def _evaluate_voltages(
    dataset: Dataset, frequency_hz: float, problem: Problem, voltages: ComplexArray, is_optimum: bool
) -> ReferenceEstimate:
    sigmas = _compute_sigmas(problem, voltages)
    sigmas[len(voltages) :] /= abs(voltages)
    no_load_problem = Problem(dataset, Network(dataset, frequency_hz, is_idealized=True))
    no_load_sigmas = _compute_sigmas(no_load_problem, no_load_problem.flat_start)
    buses = problem.network.node_buses

    def classify_nodes(sigmas: FloatArray) -> StringArray:
        return classify_buses(problem, sigmas)[buses]

    return ReferenceEstimate(
        voltages=np.where(problem.network.is_energized, voltages, 0)[buses],
        bus_voltages=voltages,
        sigmas=sigmas[buses],
        angle_sigmas=sigmas[len(voltages) + buses],
        statuses=classify_nodes(sigmas),
        borderline_statuses=(classify_nodes(sigmas * BORDERLINE_FACTOR), classify_nodes(sigmas / BORDERLINE_FACTOR)),
        borderline_angle_statuses=classify_nodes(
            sigmas * np.repeat([1 / BORDERLINE_FACTOR, BORDERLINE_FACTOR], len(voltages))
        ),
        no_load_statuses=classify_nodes(np.maximum(sigmas, no_load_sigmas)),
        null_space_statuses=classify_nodes(np.where(np.isinf(sigmas), np.inf, 0)),
        no_load_null_space_statuses=classify_nodes(np.where(np.isinf(sigmas + no_load_sigmas), np.inf, 0)),
        is_optimum=is_optimum,
    )
