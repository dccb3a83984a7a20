"""Gauss-Newton iteration on the augmented (Hachtel) system.

    [ R   H ] [ multipliers ]   [ residuals ]
    [ H'  -D ] [ step        ] = [ 0         ]

R is the covariance, so a row can be exact, and the condition number of H is never squared. D damps the step of the
voltages and not the state: it keeps the matrix regular when buses are unobservable, and does not move the optimum.
An error that many rows share would fill R. It is a further column of H instead, with the inverse of its variance in D.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse, special
from scipy.sparse.linalg import splu

from gridse_check.reference.arrays import ComplexArray, FloatArray, IntArray
from gridse_check.reference.problem import Problem
from gridse_check.reference.selected_inverse import compute_inverse_entries

STEP_DAMPING = 1.0
COVARIANCE_DAMPING = 1e-6
MAX_ITERATIONS = 50
MAX_DEVIATION_PU = 0.7
# A withheld voltage with a sigma of several pu may have no optimum. So with listed weights, from this iteration on, a
# step is also negligible below this fraction of its bus's sigma.
RELATIVE_TOLERANCE_ITERATION = 10
STEP_TOLERANCE_SIGMAS = 1e-3
# The damping of n buses that move together adds up to a prior of 1 / sqrt(n) pu, which can exceed what their rows
# know. So from the same iteration on, it is divided by this factor while the steps stay below MAX_DAMPED_STEP_PU.
DAMPING_FACTOR = 4
MAX_DAMPED_STEP_PU = 0.01
FAULT_SWEEP_COUNT = 3
CHECKED_TAP_SIGMAS = 4
IGNORED_PROBABILITY = 0.05
VOLTAGE_FAULT_SIGMA_PU = 0.05
HIDDEN_SAG_SCALE = 2
HIDDEN_SAG_SIGMA_PU = 0.03
MAX_HIDDEN_SHIFT_PU = 0.12
UNKNOWN_LEVEL_SIGMA_PU = 0.3
COVERED_SIGMA_COUNT = 4.5
MIN_LEARNED_PROBABILITY = 1e-5
BATCH_SIZE = 32
MAX_SHARING_ROW_COUNT = 8
# A typical variance. In this unit, R has the size of H, without which pivoting costs the sigmas up to 8 digits.
VARIANCE_UNIT = 1e-6


class ConvergenceError(Exception):
    """Gauss-Newton iteration found no optimum."""


class Solution(NamedTuple):
    """The arguments of Problem.compute_covariance_root."""

    state: ComplexArray
    fault_variances: FloatArray
    voltage_variances: FloatArray | float = 0


class AugmentedSystem:
    """The factorized system at one linearization point."""

    def __init__(self, problem: Problem, point: Solution, damping: float = COVARIANCE_DAMPING) -> None:
        self._problem, self._point = problem, point
        jacobian = problem.compute_jacobian(point.state)
        is_voltage = np.arange(problem.network.state_size) < problem.network.bus_count
        dampings = damping * VARIANCE_UNIT * (np.tile(is_voltage, 2) | (abs(jacobian).sum(axis=0) == 0))
        root = problem.compute_covariance_root(*point).tocsc()
        root.data /= VARIANCE_UNIT**0.5
        is_dense = np.diff(root.indptr) > MAX_SHARING_ROW_COUNT
        jacobian, root = sparse.csr_array(sparse.hstack([jacobian, root[:, is_dense]])), root[:, ~is_dense]
        self._row_count, self._column_count = jacobian.shape
        damping_block = sparse.diags_array(-np.concatenate([dampings, np.ones(is_dense.sum())])).tocsr()
        blocks = [[(root @ root.T).tocsr(), jacobian], [jacobian.T.tocsr(), damping_block]]
        self._matrix = sparse.csc_array(sparse.block_array(blocks))
        try:
            self._factorization = splu(self._matrix, "MMD_ATA", relax=1, panel_size=1)
        except RuntimeError as error:
            raise ConvergenceError(f"the augmented system with damping {damping:g} is singular") from error

    def _solve_residuals(self) -> FloatArray:
        right_side = np.concatenate([self._problem.compute_residuals(self._point.state), np.zeros(self._column_count)])
        solution = self._factorization.solve(right_side)
        return solution + self._factorization.solve(right_side - self._matrix @ solution)

    def _compute_quadratic_forms(self, vectors: sparse.csc_array[np.float64]) -> FloatArray:
        """Returns v' inverse(matrix) v for each column v, with one solve for each."""
        forms = np.zeros(vectors.shape[1])
        for start in range(0, len(forms), BATCH_SIZE):
            batch = vectors[:, start : start + BATCH_SIZE].toarray()
            forms[start : start + BATCH_SIZE] = np.einsum("ij,ij->j", batch, self._factorization.solve(batch))
        return forms

    def compute_next_state(self) -> ComplexArray:
        radial, tangential = np.split(self._solve_residuals()[self._row_count :][: 2 * len(self._point.state)], 2)
        return self._point.state + (radial + 1j * tangential) * self._problem.get_directions(self._point.state)

    def compute_fault_variances(self) -> FloatArray:
        """Returns the probability of each equipment fault times its expected squared error, by Bayes' rule."""
        errors = self._problem.equipment_errors
        padding = sparse.eye_array(self._matrix.shape[0], self._row_count, format="csc")
        effects = padding @ errors.compute_fault_effects(self._point.state)
        forms = self._compute_quadratic_forms(effects) / VARIANCE_UNIT
        # Without its own variance, the log-likelihood of the error e is slope e - information e^2 / 2.
        factors = 1 / np.maximum(1 - forms * self._point.fault_variances, 1e-12)
        information, slopes = abs(forms) * factors, effects.T @ (self._solve_residuals() / VARIANCE_UNIT) * factors
        precisions = errors.fault_sigmas**-2
        variances = 1 / (precisions + information)
        means = (slopes + precisions * errors.fault_means) * variances
        log_odds = (
            np.log(errors.fault_odds)
            + (np.log(variances * precisions) + means**2 / variances - precisions * errors.fault_means**2) / 2
        )
        is_checked_tap = errors.is_tap & (information >= CHECKED_TAP_SIGMAS**2)
        probabilities = np.maximum(special.expit(log_odds) - IGNORED_PROBABILITY * is_checked_tap, 0)
        return np.asarray(probabilities * np.where(errors.is_tap, means**2 + variances, 1 + 1 / precisions))

    def compute_covering_variances(self) -> FloatArray:
        """Returns the variance with which the error bars cover a fault of each of the problem's `voltage_rows`."""
        problem, indices = self._problem, self._problem.voltage_rows
        # These are 1 / s and e / s, for the error e of a reading against all other rows, which has the variance s.
        precisions = abs(compute_inverse_entries(self._factorization, indices, indices)) / VARIANCE_UNIT
        multipliers = self._solve_residuals()[indices] / VARIANCE_UNIT
        readings = np.array([problem.rows[index].value for index in indices])
        fault_variances = VOLTAGE_FAULT_SIGMA_PU**2 + (readings - 1) ** 2
        variances = fault_variances / np.maximum(fault_variances * precisions, 1)
        squared_shifts = (multipliers * variances) ** 2 + variances
        excess = (HIDDEN_SAG_SCALE**2 - 1) * variances * (1 - HIDDEN_SAG_SIGMA_PU**2 * precisions)
        hidden_squares = np.minimum(squared_shifts + excess, MAX_HIDDEN_SHIFT_PU**2) * (
            precisions * UNKNOWN_LEVEL_SIGMA_PU**2 > 1
        )
        hidden_squares *= ~problem.select_single_voltage_buses(())[[problem.rows[index].bus for index in indices]]
        share = min(problem.sensor_fault_probability / MIN_LEARNED_PROBABILITY, 1) / COVERED_SIGMA_COUNT**2
        return np.asarray(share * np.maximum(squared_shifts, hidden_squares))

    def predict_rows(self, rows: list[int]) -> tuple[FloatArray, FloatArray]:
        """Returns the residuals of `rows` against what all other rows predict, and their covariance."""
        unit_vectors = np.zeros((self._matrix.shape[0], len(rows)))
        unit_vectors[rows, range(len(rows))] = 1
        covariance = np.linalg.pinv(self._factorization.solve(unit_vectors)[rows])
        return covariance @ self._solve_residuals()[rows], covariance * VARIANCE_UNIT

    def compute_sigmas(self, columns: IntArray) -> FloatArray:
        """Returns the standard deviations of the unknowns at `columns`."""
        indices = self._row_count + columns
        return np.sqrt(VARIANCE_UNIT * abs(compute_inverse_entries(self._factorization, indices, indices)))


def solve_problem(problem: Problem, step_tolerance_pu: float) -> Solution:
    """The voltage of an unobservable or de-energized bus is arbitrary."""
    point, buses = Solution(problem.flat_start, problem.equipment_errors.fault_odds), slice(problem.network.bus_count)
    # Residuals show faults only after two steps have removed the error of the flat start.
    fault_sweeps = range(2, 2 + FAULT_SWEEP_COUNT) if len(point.fault_variances) else range(0)
    tolerances, damping = np.full(problem.network.bus_count, step_tolerance_pu), STEP_DAMPING
    for iteration in range(MAX_ITERATIONS):
        if iteration == RELATIVE_TOLERANCE_ITERATION and problem.has_listed_weights:
            sigmas = AugmentedSystem(problem, point).compute_sigmas(np.arange(len(tolerances)))
            tolerances += STEP_TOLERANCE_SIGMAS * sigmas
        system = AugmentedSystem(problem, point, damping)
        state = system.compute_next_state()
        steps = abs(state - point.state)[buses]
        if abs(state - problem.flat_start)[buses].max() > MAX_DEVIATION_PU:
            raise ConvergenceError(f"a voltage is more than {MAX_DEVIATION_PU} pu from the flat start")
        variances = system.compute_fault_variances() if iteration in fault_sweeps else point.fault_variances
        point = Solution(state, variances)
        if (steps < tolerances).all() and iteration >= fault_sweeps.stop:
            return point
        if iteration >= RELATIVE_TOLERANCE_ITERATION and problem.has_listed_weights:
            damping *= 1 / DAMPING_FACTOR if steps.max() < MAX_DAMPED_STEP_PU else DAMPING_FACTOR
            damping = min(max(damping, COVARIANCE_DAMPING), STEP_DAMPING)
    raise ConvergenceError(f"the step is {steps.max():.1e} pu after {MAX_ITERATIONS} iterations")
