"""The nonlinear least-squares problem of one snapshot.

A subnetwork is a set of buses that rows connect. One without a voltage reading is left out. One without a voltage
phasor loses its global current readings, and gets an exact angle at one bus: the island's source if it holds it.

Entry k of the state has the unknowns (r, t), at columns k and state_size + k. A current changes by r + jt, and a
voltage by (r + jt) U / |U|, so that r is the change in its magnitude.
"""

from collections.abc import Container, Hashable
from typing import Any

import numpy as np
from scipy import sparse

from gridse_check.reference.arrays import BoolArray, ComplexArray, FloatArray, IntArray
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.equipment_errors import EquipmentErrors
from gridse_check.reference.error_model import PLAIN_WLS, ErrorModel
from gridse_check.reference.network import Network, Terms, label_components, stack_terms
from gridse_check.reference.rows import Origin, Quantity, Row, RowBuilder


def _label_subnetworks(rows: list[Row], network: Network) -> IntArray:
    """A branch connects its ends only if another row involves its current."""
    indices = {index for row in rows if row.origin != Origin.BRANCH for index, _ in row.terms}
    edges = (closed.buses for closed in network.closed_branches if closed.state_index in indices)
    return label_components(edges, network.bus_count)


def _get_flat_start(network: Network, rows: list[Row]) -> ComplexArray:
    """Returns no current, and 1 pu at each bus's transformer shift plus the mean offset of its island's phasors."""
    offsets = np.zeros(network.bus_count, dtype=np.complex128)
    for row in rows:
        if row.quantity == Quantity.ANGLE:
            offsets[network.source_buses[row.bus]] += np.exp(1j * (row.value - network.phase_shifts[row.bus]))
    offsets[list(network.source_buses)] = offsets[list(network.source_buses.values())]
    voltages = np.exp(1j * (network.phase_shifts + np.angle(offsets)))
    return np.concatenate([voltages, np.zeros(len(network.closed_branches))])


def _compute_noise_root(rows: list[Row]) -> sparse.csc_array[np.float64]:
    """Returns a column for each row's own error, and one for each shared error."""
    columns: dict[Hashable, int] = {}
    effects: list[Terms] = [
        [(columns.setdefault(key, len(columns)), effect) for key, effect in row.shared_errors] for row in rows
    ]
    own_errors = sparse.diags_array(np.sqrt([row.variance for row in rows])).tocsr()
    return sparse.csc_array(sparse.hstack([own_errors, stack_terms(effects, len(columns)).real]))


class Problem:
    """Attributes:
    is_live: Whether each bus is energized and not stale.
    has_voltage_reading: Whether each bus's subnetwork has one.
    has_angle_reference: Whether it has a phasor or, in an island without phasors, the source.
    voltage_rows: The indices of the magnitudes that a sensor has measured.
    """

    def __init__(self, dataset: Dataset, network: Network, model: ErrorModel = PLAIN_WLS) -> None:
        self.network, self.has_listed_weights = network, model.weights is not None
        builder = RowBuilder(dataset, network, model)
        self.is_live, rows = builder.is_live, builder.build_rows()
        self._subnetworks = _label_subnetworks(rows, network)
        phasor_buses = [row.bus for row in rows if row.quantity == Quantity.ANGLE]
        has_phasor = self.select_subnetworks(phasor_buses)
        rows = [row for row in rows if has_phasor[row.bus] or not row.needs_voltage_phasor]
        self._subnetworks = _label_subnetworks(rows, network)
        self.has_voltage_reading = self.select_subnetworks(
            [row.bus for row in rows if row.quantity == Quantity.MAGNITUDE]
        )
        sources = set(network.source_buses.values()) - {network.source_buses[bus] for bus in phasor_buses}
        reference_sources = sorted(bus for bus in sources if self.is_live[bus])

        self.flat_start = _get_flat_start(network, rows)
        self.has_angle_reference = self.select_subnetworks(phasor_buses + reference_sources)
        first_buses = np.unique(self._subnetworks, return_index=True)[1]
        for bus in [*reference_sources, *first_buses[~self.has_angle_reference[first_buses]].tolist()]:
            angle = float(np.angle(self.flat_start[bus]))
            rows.append(Row(Origin.ANGLE_REFERENCE, Quantity.ANGLE, bus, [], angle, variance=0))

        self.rows = rows = [row for row in rows if self.has_voltage_reading[row.bus]]
        # Listed weights already include the equipment's errors.
        self.equipment_errors = EquipmentErrors(network, rows, model if model.weights is None else PLAIN_WLS)
        self._noise_root = _compute_noise_root(rows)
        self._values = np.array([row.value for row in rows], dtype=np.float64)
        self._quantities = np.array([row.quantity for row in rows], dtype=np.int64)
        self._buses = np.array([row.bus for row in rows], dtype=np.int64)
        is_measured = [row.sensor_id is not None and model.origins.get(row.sensor_id) != "pseudo" for row in rows]
        self.voltage_rows = np.flatnonzero((self._quantities == Quantity.MAGNITUDE) & np.array(is_measured, dtype=bool))
        self.sensor_fault_probability = model.tolerances.sensor_fault
        self._selectors = np.array([-1j if row.is_imaginary else 1 for row in rows], dtype=np.complex128)
        self._terms = stack_terms([row.terms for row in rows], network.state_size)

    def select_subnetworks(self, buses: list[int]) -> BoolArray:
        return np.isin(self._subnetworks, self._subnetworks[buses])

    def select_single_voltage_buses(self, rejected_ids: Container[int]) -> BoolArray:
        """Returns whether each bus's subnetwork has only one magnitude that is used, and that is measured."""
        magnitudes = np.flatnonzero(self._quantities == Quantity.MAGNITUDE).tolist()
        used = [index for index in magnitudes if self.rows[index].sensor_id not in rejected_ids]
        counts = np.bincount(self._subnetworks[self._buses[used]], minlength=len(self._subnetworks))
        is_measured = self.select_subnetworks(self._buses[np.intersect1d(used, self.voltage_rows).astype(int)].tolist())
        return np.asarray(is_measured & (counts[self._subnetworks] == 1))

    def get_directions(self, state: ComplexArray) -> ComplexArray:
        """Returns the change of each entry of `state` per unit of its unknown r."""
        voltages, currents = np.split(state, [self.network.bus_count])
        return np.concatenate([voltages / abs(voltages), np.ones(len(currents))])

    def compute_residuals(self, state: ComplexArray) -> FloatArray:
        """Returns measured minus computed for each row."""
        voltage, current = state[self._buses], np.asarray(self._terms @ state)
        power = voltage * current.conj()
        choices = [abs(voltage), np.angle(voltage), power, power / abs(voltage), current, abs(current)]
        residuals = self._values - (self._selectors * np.choose(self._quantities, choices)).real
        return np.where(self._quantities == Quantity.ANGLE, np.angle(np.exp(1j * residuals)), residuals)

    def compute_jacobian(self, state: ComplexArray) -> sparse.csr_array[np.float64]:
        voltage, current = state[self._buses], np.asarray(self._terms @ state)
        direction, selectors = voltage / abs(voltage), self._selectors
        local_current = selectors * direction * current.conj()
        # At the flat start, a current has no direction in which its magnitude could act.
        current_direction = np.sign(current) * state[self.network.bus_count :].any()
        # A row changes by Re(a (r + jt) + conj(b) dI), where (r, t) are the unknowns of its own bus.
        a: list[Any] = [1, -1j / abs(voltage), local_current, 1j * local_current.imag / abs(voltage), 0, 0]
        b: list[Any] = [0, 0, selectors * voltage, selectors * direction, selectors.conj(), current_direction]
        indices = np.arange(len(voltage)), self._buses
        own_terms = sparse.csr_array((np.choose(self._quantities, a), indices), shape=self._terms.shape)
        row_factors = sparse.diags_array(np.choose(self._quantities, b).conj())
        terms = own_terms + row_factors @ self._terms @ sparse.diags_array(self.get_directions(state))
        return sparse.csr_array(sparse.hstack([terms.real, -terms.imag]))

    def compute_covariance_root(
        self, state: ComplexArray, fault_variances: FloatArray, voltage_variances: FloatArray | float = 0
    ) -> sparse.csr_array[np.float64]:
        """Returns L such that L L' is the covariance of the rows.

        `fault_variances` has one entry per possible equipment fault, in units of its squared size.
        `voltage_variances` are the further ones of `voltage_rows`.
        """
        tolerances = self.equipment_errors.compute_tolerance_effects(state)
        faults = self.equipment_errors.compute_fault_effects(state) @ sparse.diags_array(np.sqrt(fault_variances))
        sigmas = np.zeros(len(self.rows))
        sigmas[self.voltage_rows] = np.sqrt(voltage_variances)
        voltages = sparse.diags_array(sigmas).tocsc()[:, np.flatnonzero(sigmas)]
        return sparse.csr_array(sparse.hstack([self._noise_root, tolerances, faults, voltages]))
