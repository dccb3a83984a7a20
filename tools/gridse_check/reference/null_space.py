"""The null space of the Jacobian, by dense Gaussian elimination in exact arithmetic.

Each admittance is a pair of binary fractions, and so has an exact image in the integers modulo PRIME. With the unknowns
(r, t) in dU = (r + jt) U, the Jacobian is a polynomial in admittances and voltages. No tolerance is involved. A result
is wrong only if a random value is a root of a minor, with a probability of the order of bus_count / PRIME.
"""

import numpy as np

from gridse_check.reference.arrays import BoolArray, IntArray
from gridse_check.reference.problem import Problem
from gridse_check.reference.rows import Quantity, Row

# -1 is not a square modulo PRIME, so complex numbers remain a field. A sum of two products fits in an int64.
PRIME = 2**31 - 1


def _convert_admittance(admittance: complex) -> IntArray:
    """Returns the 2x2 matrix that multiplies a (real, imaginary) column by `admittance`."""
    ratios = admittance.real.as_integer_ratio(), admittance.imag.as_integer_ratio()
    real, imaginary = (numerator * pow(denominator, -1, PRIME) % PRIME for numerator, denominator in ratios)
    return np.array([[real, -imaginary], [imaginary, real]])


def _write_gradient(row: Row, voltages: IntArray, gradient: IntArray) -> None:
    """`voltages` holds one 2x2 matrix per bus, whose transpose is the conjugate. `gradient` has the rows (r, t)."""
    if row.quantity in (Quantity.MAGNITUDE, Quantity.ANGLE):
        gradient[int(row.quantity == Quantity.ANGLE), row.bus] = 1
    part = int(row.is_imaginary)
    for bus, admittance in row.admittances:
        current = _convert_admittance(admittance) @ voltages[bus] % PRIME
        if row.quantity == Quantity.GLOBAL_CURRENT:
            gradient[:, bus] += current[part]
        else:
            power = voltages[row.bus] @ current.T % PRIME
            gradient[:, bus] += power[part] * [1, -1]
            gradient[:, row.bus] += power[part] * [row.quantity == Quantity.POWER, 1]
        gradient[:, [bus, row.bus]] %= PRIME


def _draw_null_vector(rows: list[Row], voltages: IntArray, rng: np.random.Generator) -> IntArray:
    """Returns a uniformly random null vector of the Jacobian of `rows`. Both halves have one entry per bus."""
    column_count = 2 * len(voltages)
    matrix = np.zeros((len(rows), column_count), dtype=np.int64, order="F")
    for row, gradient in zip(rows, matrix, strict=True):
        _write_gradient(row, voltages, gradient.reshape(2, -1))
    pivot_rows = {}
    # Datasets usually list a bus after its parent, so descending bus order causes little fill-in.
    for column in np.arange(column_count).reshape(2, -1).T.ravel()[::-1]:
        indices = np.flatnonzero(matrix[:, column])
        if len(indices):
            columns = np.flatnonzero(matrix[indices[0]])
            entries = matrix[indices[0], columns] * pow(int(matrix[indices[0], column]), -1, PRIME) % PRIME
            block = np.ix_(indices, columns)
            matrix[block] = (matrix[block] - np.outer(matrix[indices, column], entries)) % PRIME
            pivot_rows[column] = columns, entries
    vector = rng.integers(1, PRIME, column_count)
    for column, (columns, entries) in reversed(pivot_rows.items()):
        vector[column] = (vector[column] - np.sum(entries * vector[columns] % PRIME)) % PRIME
    return vector


def find_undetermined_unknowns(problem: Problem) -> BoolArray:
    """Returns whether a null vector of the Jacobian changes each unknown: the magnitudes, then the angles.

    An idealized network is linearized at no load, and any other at random voltages that satisfy its zero injections.
    """
    rng = np.random.default_rng(0)
    voltages = np.tile(np.eye(2, dtype=np.int64), (problem.network.bus_count, 1, 1))
    if not problem.network.is_idealized:
        zero_injections = [row for row in problem.rows if row.quantity == Quantity.GLOBAL_CURRENT and not row.variance]
        real, imaginary = np.split(_draw_null_vector(zero_injections, voltages, rng), 2)
        voltages = np.moveaxis(np.array([[real, -imaginary], [imaginary, real]]), 2, 0)
    is_undetermined = _draw_null_vector(problem.rows, voltages, rng).astype(np.bool_)
    rows = problem.rows
    while problem.network.is_idealized:
        # At no load, a current does not turn with its bus's voltage. Any load makes it depend on that angle.
        lacks_angle = is_undetermined[len(voltages) :]
        usable_rows = [row for row in rows if not (row.needs_voltage_phasor and lacks_angle[row.bus])]
        if len(usable_rows) == len(rows):
            break
        rows = usable_rows
        is_undetermined = _draw_null_vector(rows, voltages, rng).astype(np.bool_)
    return is_undetermined
