"""The covariance that inexact impedances and ratios, wrong taps and wrong shunt statuses add to the rows.

Each error is a column of its effect on all rows at one standard deviation, or at the full size of a fault.
"""

import numpy as np
from scipy import sparse

from gridse_check.reference.arrays import ComplexArray, IntArray
from gridse_check.reference.branches import BranchKind
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.flow_sigmas import compute_flow_sigmas
from gridse_check.reference.network import Network
from gridse_check.reference.rows import Origin, Quantity, Row

SHUNT_FAULT_SIGMA = 0.1


class EquipmentErrors:
    """Attributes:
    fault_odds: The prior odds of each possible fault: the taps, then the shunts.
    fault_means, fault_sigmas: The distribution of its error, in units of its full size.
    fault_buses: The from buses (first row) and the to buses (second row) of those elements.
    """

    def __init__(self, network: Network, rows: list[Row], model: ErrorModel) -> None:
        self._row_count, tolerances = len(rows), model.tolerances
        real_rows = [(index, row) for index, row in enumerate(rows) if not row.is_imaginary]
        self._rows = np.array([index for index, row in real_rows if row.origin == Origin.BRANCH], dtype=np.int64)
        self._currents = np.array([rows[index].terms[0][0] for index in self._rows], dtype=np.int64)
        closed_branches = [network.closed_branches[index - network.bus_count] for index in self._currents]
        branches = [closed.branch for closed in closed_branches]
        self._to_buses = np.array([closed.buses[1] for closed in closed_branches], dtype=np.int64)
        is_transformer = np.array([branch.kind == BranchKind.TRANSFORMER for branch in branches], dtype=np.bool_)
        impedances = np.array([1 / branch.model.series for branch in branches], dtype=np.complex128)
        is_calibrated = np.array([branch.is_calibrated for branch in branches], dtype=np.bool_)
        impedance_tolerances = np.where(is_calibrated, tolerances.calibrated_impedance, tolerances.impedance)
        self._impedance_errors = impedance_tolerances * np.where(is_transformer, 0.5, 1) * impedances
        self._ratio_errors = np.where(is_calibrated, tolerances.calibrated_ratio, tolerances.ratio) * is_transformer
        self._flow_sigmas = compute_flow_sigmas(network, rows, model)[self._currents - network.bus_count]

        self._tap_steps = np.array([branch.tap_step for branch in branches])
        self._taps = np.flatnonzero(self._tap_steps * tolerances.tap_fault)
        bus_rows = {
            row.bus: index
            for index, row in real_rows
            if row.origin == Origin.BUS and index + 1 < len(rows) and rows[index + 1].terms is row.terms
        }
        shunts = [shunt for shunt in network.shunts if shunt.bus in bus_rows and tolerances.shunt_fault]
        self._shunt_buses = np.array([shunt.bus for shunt in shunts], dtype=np.int64)
        self._shunt_rows = np.array([bus_rows[shunt.bus] for shunt in shunts], dtype=np.int64)
        self._shunt_admittances = np.array([shunt.admittance for shunt in shunts], dtype=np.complex128)
        self._is_shunt_row_power = [rows[index].quantity == Quantity.POWER for index in self._shunt_rows]
        tap_buses = np.array([closed_branches[index].buses for index in self._taps], dtype=np.int64).reshape(-1, 2)
        self.fault_buses = np.hstack([tap_buses.T, np.tile(self._shunt_buses, (2, 1))])
        self.is_tap = np.repeat([True, False], [len(self._taps), len(shunts)])
        self.fault_odds = np.where(self.is_tap, tolerances.tap_fault, tolerances.shunt_fault)
        self.fault_means = np.array([0] * len(self._taps) + [-1 if shunt.is_connected else 1 for shunt in shunts])
        self.fault_sigmas = np.where(self.is_tap, 1, SHUNT_FAULT_SIGMA)

    def _build_columns(self, real_rows: IntArray, errors: ComplexArray) -> sparse.csc_array[np.float64]:
        indices = np.concatenate([real_rows, real_rows + 1]), np.tile(np.arange(len(errors)), 2)
        values = np.concatenate([errors.real, errors.imag])
        return sparse.csc_array((values, indices), shape=(self._row_count, len(errors)))

    def compute_tolerance_effects(self, state: ComplexArray) -> sparse.csc_array[np.float64]:
        drop, unknown_drop = self._impedance_errors * state[self._currents], self._impedance_errors * self._flow_sigmas
        errors = [drop, 1j * drop / 3, unknown_drop, 1j * unknown_drop, self._ratio_errors * state[self._to_buses]]
        return self._build_columns(np.tile(self._rows, len(errors)), np.concatenate(errors))

    def compute_fault_effects(self, state: ComplexArray) -> sparse.csc_array[np.float64]:
        tap_errors = (self._tap_steps * state[self._to_buses])[self._taps]
        currents = self._shunt_admittances * state[self._shunt_buses]
        shunt_errors = np.where(self._is_shunt_row_power, state[self._shunt_buses] * currents.conj(), currents)
        rows = np.concatenate([self._rows[self._taps], self._shunt_rows])
        return self._build_columns(rows, np.concatenate([tap_errors, shunt_errors]))
