"""Gauss-Newton iteration on the augmented (Hachtel) system.

    [ R   H ] [ multipliers ]   [ residuals ]
    [ H'  -D ] [ step        ] = [ 0         ]

R holds the variances, so a zero injection is exact, and the condition number of H is never squared. D damps the step
and not the state: it keeps the matrix regular when buses are unobservable, and does not move the optimum.
"""

from contextlib import suppress

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from gridse_check.reference.arrays import ComplexArray, FloatArray, IntArray
from gridse_check.reference.problem import Problem

# The unit of the unknowns in the matrix. With 1 pu, partial pivoting selects the entries of D, which forms H H' and
# loses all precision on short cables (journal/reference-estimator.md).
COLUMN_SCALE_PU = 1e-5
STEP_DAMPING = 1.0
REGULARIZATION_SCHEDULE = 200 * 1.1 ** np.arange(50)
COVARIANCE_DAMPING = 1e-6
MAX_ITERATIONS = 30
MAX_DEVIATION_PU = 0.7
STEP_TOLERANCE_PU = 1e-9


class ConvergenceError(Exception):
    """Gauss-Newton iteration found no optimum."""


def _normalize_rows(jacobian: sparse.csr_array[np.float64]) -> tuple[sparse.csr_array[np.float64], FloatArray]:
    """Returns `jacobian` with rows of unit length, and the factor by which each row was multiplied."""
    norms = np.sqrt(jacobian.power(2).sum(axis=1))
    scales = 1 / np.where(norms > 0, norms, 1)
    return sparse.csr_array(sparse.diags_array(scales) @ jacobian), scales


class AugmentedSystem:
    """The factorized system at one linearization point."""

    def __init__(self, problem: Problem, voltages: ComplexArray, damping: float = COVARIANCE_DAMPING) -> None:
        jacobian, self._row_scales = _normalize_rows(problem.compute_jacobian(voltages))
        self._row_count, self._column_count = jacobian.shape
        self._row_scales /= COLUMN_SCALE_PU
        column_damping = np.full(self._column_count, damping * COLUMN_SCALE_PU**2)
        self._diagonal = np.concatenate([problem.variances * self._row_scales**2, -column_damping])
        off_diagonal = sparse.block_array([[None, jacobian], [jacobian.T.tocsr(), None]])
        self._matrix = sparse.csc_array(off_diagonal + sparse.diags_array(self._diagonal))
        try:
            self._factorization = splu(self._matrix, relax=1, panel_size=1)
        except RuntimeError as error:
            raise ConvergenceError(f"the augmented system with damping {damping:g} is singular") from error

    def _solve(self, right_hand_side: FloatArray) -> FloatArray:
        solution = self._factorization.solve(right_hand_side)
        solution += self._factorization.solve(right_hand_side - self._matrix @ solution)
        return COLUMN_SCALE_PU * solution[self._row_count :]

    def compute_step(self, residuals: FloatArray) -> ComplexArray:
        """Returns r + jt for each bus."""
        step = self._solve(np.concatenate([residuals * self._row_scales, np.zeros(self._column_count)]))
        radial, tangential = np.split(step, 2)
        return radial + 1j * tangential

    def _compute_covariance(self, columns: IntArray) -> FloatArray:
        unit_vectors = np.zeros((len(self._diagonal), len(columns)))
        unit_vectors[self._row_count + columns, np.arange(len(columns))] = -COLUMN_SCALE_PU
        return self._solve(unit_vectors)[columns]

    def compute_sigmas(self, columns: IntArray) -> FloatArray:
        """Returns the standard deviations of the unknowns at `columns`, with one solve for each."""
        return np.sqrt(abs(self._compute_covariance(columns).diagonal()))

    def compute_max_finite_sigma(self) -> float:
        """Returns the largest standard deviation of any unknown, after projecting out the null space.

        A null vector has the variance 1 / COVARIANCE_DAMPING. The cost is cubic in the number of buses.
        """
        covariance = self._compute_covariance(np.arange(self._column_count))
        variances, directions = np.linalg.eigh((covariance + covariance.T) / 2)
        is_finite = variances < 0.9 / COVARIANCE_DAMPING
        return float(np.sqrt(abs(directions[:, is_finite] ** 2 @ variances[is_finite]).max()))

    def sample_sigmas(self, sample_count: int) -> FloatArray:
        """Estimates the standard deviations of all unknowns, with a relative error of 1 / sqrt(2 sample_count)."""
        noise = np.random.default_rng(0).standard_normal((len(self._diagonal), sample_count))
        errors = self._solve(np.sqrt(abs(self._diagonal))[:, None] * noise)
        return np.sqrt(np.mean(errors**2, axis=1))


def compute_next_voltages(problem: Problem, voltages: ComplexArray, damping: float) -> ComplexArray:
    step = AugmentedSystem(problem, voltages, damping).compute_step(problem.compute_residuals(voltages))
    return voltages + step * voltages / abs(voltages)


def _apply_step(problem: Problem, voltages: ComplexArray, damping: float) -> ComplexArray:
    voltages = compute_next_voltages(problem, voltages, damping)
    if abs(voltages - problem.flat_start).max() > MAX_DEVIATION_PU:
        raise ConvergenceError(f"a voltage is more than {MAX_DEVIATION_PU} pu from the flat start")
    return voltages


def solve_wls(problem: Problem, initial_voltages: ComplexArray) -> ComplexArray:
    """Returns the optimal voltage of each bus. That of an unobservable or de-energized bus is arbitrary."""
    voltages = initial_voltages
    for _ in range(MAX_ITERATIONS):
        previous, voltages = voltages, _apply_step(problem, voltages, STEP_DAMPING)
        if abs(voltages - previous).max() < STEP_TOLERANCE_PU:
            return voltages
    raise ConvergenceError(f"the step is {abs(voltages - previous).max():.1e} pu after {MAX_ITERATIONS} iterations")


def solve_regularized_wls(problem: Problem, initial_voltages: ComplexArray) -> ComplexArray:
    """Iterated Tikhonov regularization, for problems that determine some direction only through losses or charging.

    Noise puts the optimum far along such a direction, if there is one, and solve_wls fails. Growing damping freezes it.
    A direction with a sigma of 0.1 pu covers 99% of its distance to the optimum, and one of 0.03 pu all but 3e-14.
    """
    voltages = initial_voltages
    for damping in REGULARIZATION_SCHEDULE[:-1]:
        # A step beyond MAX_DEVIATION_PU is retried with the next damping.
        with suppress(ConvergenceError):
            voltages = _apply_step(problem, voltages, damping)
    return _apply_step(problem, voltages, REGULARIZATION_SCHEDULE[-1])
