"""The nonlinear WLS problem of one snapshot.

A subnetwork is a set of buses that rows connect. One without a voltage reading is left out. One without a voltage
phasor loses its global current readings, and gets an exact angle at one bus: the island's source if it holds it.

Bus k has the unknowns (r, t), at columns k and bus_count + k, in dU = (r + jt) U / |U|: r is the change in magnitude.
"""

import copy

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from gridse_check.reference.arrays import BoolArray, ComplexArray, FloatArray, IntArray
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.network import Network, stack_admittance_rows
from gridse_check.reference.rows import Quantity, Row, build_rows


def _label_subnetworks(rows: list[Row], bus_count: int) -> IntArray:
    edges = np.array([(row.bus, bus) for row in rows for bus, _ in row.admittances], dtype=np.int64).reshape(-1, 2)
    graph = sparse.csr_array((np.ones(len(edges)), (edges[:, 0], edges[:, 1])), shape=(bus_count, bus_count))
    return connected_components(graph, directed=False)[1].astype(np.int64)


def _get_flat_start(network: Network, rows: list[Row]) -> ComplexArray:
    """Returns 1 pu at each bus's transformer shift, plus the mean offset of its island's voltage phasors."""
    offsets = np.zeros(network.bus_count, dtype=np.complex128)
    for row in rows:
        if row.quantity == Quantity.ANGLE:
            offsets[network.source_buses[row.bus]] += np.exp(1j * (row.value - network.phase_shifts[row.bus]))
    offsets[list(network.source_buses)] = offsets[list(network.source_buses.values())]
    return np.exp(1j * (network.phase_shifts + np.angle(offsets)))


class Problem:
    """Attributes:
    flat_start: Initial voltage of each bus.
    has_angle_reference: Whether a bus's subnetwork has a phasor or, in an island without phasors, the source.
    variances: Variance of each row; 0 for an exact constraint.
    """

    def __init__(self, dataset: Dataset, network: Network | None = None) -> None:
        self.network = network or Network(dataset)
        rows = build_rows(dataset, self.network)
        self._subnetworks = _label_subnetworks(rows, self.network.bus_count)
        phasor_buses = [row.bus for row in rows if row.quantity == Quantity.ANGLE]
        has_phasor = self._select_subnetworks(phasor_buses)
        rows = [row for row in rows if has_phasor[row.bus] or not row.needs_voltage_phasor]
        self._subnetworks = _label_subnetworks(rows, self.network.bus_count)
        has_voltage = self._select_subnetworks([row.bus for row in rows if row.measures_magnitude])
        source_buses = self.network.source_buses
        reference_sources = sorted(set(source_buses.values()) - {source_buses[bus] for bus in phasor_buses})

        self.flat_start = _get_flat_start(self.network, rows)
        self.has_angle_reference = self._select_subnetworks(phasor_buses + reference_sources)
        first_buses = np.unique(self._subnetworks, return_index=True)[1]
        self._fixed_angle_buses = [*reference_sources, *first_buses[~self.has_angle_reference[first_buses]]]
        for bus in self._fixed_angle_buses:
            rows.append(Row(Quantity.ANGLE, bus, [], float(np.angle(self.flat_start[bus])), variance=0))
        self._set_rows([row for row in rows if has_voltage[row.bus]])

    def _set_rows(self, rows: list[Row]) -> None:
        self.rows = rows
        self.variances: FloatArray = np.array([row.variance for row in rows], dtype=np.float64)
        self._values = np.array([row.value for row in rows], dtype=np.float64)
        self._quantities = np.array([row.quantity for row in rows], dtype=np.int64)
        self._buses = np.array([row.bus for row in rows], dtype=np.int64)
        self._selectors = np.array([-1j if row.is_imaginary else 1 for row in rows], dtype=np.complex128)
        self._admittances = stack_admittance_rows([row.admittances for row in rows], self.network.bus_count)

    def _select_subnetworks(self, buses: list[int]) -> BoolArray:
        return np.isin(self._subnetworks, self._subnetworks[buses])

    def copy_with_rows(self, additional_rows: list[Row]) -> "Problem":
        problem = copy.copy(self)
        problem._set_rows(self.rows + additional_rows)
        return problem

    def align_voltages(self, voltages: ComplexArray) -> ComplexArray:
        """Returns `voltages` with each subnetwork rotated to its exact angle, and the flat start where they are 0."""
        voltages = np.where(voltages == 0, self.flat_start, voltages)
        buses, rotations = self._fixed_angle_buses, np.zeros(len(voltages))
        rotations[self._subnetworks[buses]] = np.angle(self.flat_start[buses] / voltages[buses])
        return voltages * np.exp(1j * rotations[self._subnetworks])

    def compute_residuals(self, voltages: ComplexArray) -> FloatArray:
        """Returns measured minus computed for each row."""
        voltage, current = voltages[self._buses], np.asarray(self._admittances @ voltages)
        power = voltage * current.conj()
        computed = np.choose(self._quantities, [abs(voltage), np.angle(voltage), power, power / abs(voltage), current])
        residuals = self._values - (self._selectors * computed).real
        return np.where(self._quantities == Quantity.ANGLE, np.angle(np.exp(1j * residuals)), residuals)

    def compute_cost(self, voltages: ComplexArray) -> float:
        """Returns the weighted sum of squared residuals. `voltages` must satisfy the exact constraints."""
        is_reading = self.variances > 0
        return float(np.sum(self.compute_residuals(voltages)[is_reading] ** 2 / self.variances[is_reading]))

    def compute_jacobian(self, voltages: ComplexArray) -> sparse.csr_array[np.float64]:
        voltage, current = voltages[self._buses], np.asarray(self._admittances @ voltages)
        direction = voltage / abs(voltage)
        local_current = self._selectors * direction * current.conj()
        # A row changes by Re(a (r + jt) + b dI), where (r, t) are the unknowns of its own bus.
        a = np.choose(
            self._quantities, [1, -1j / abs(voltage), local_current, 1j * local_current.imag / abs(voltage), 0]
        )
        b = np.choose(
            self._quantities,
            [0, 0, (self._selectors * voltage).conj(), (self._selectors * direction).conj(), self._selectors],
        )
        own_terms = sparse.csr_array((a, (np.arange(len(a)), self._buses)), shape=self._admittances.shape)
        terms = own_terms + sparse.diags_array(b) @ self._admittances @ sparse.diags_array(voltages / abs(voltages))
        return sparse.csr_array(sparse.hstack([terms.real, -terms.imag]))
