"""The bus-branch model of a dataset: merged links, islands and admittances, per unit."""

import cmath
from collections import defaultdict
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.cluster.hierarchy import DisjointSet

from gridse_check.reference.arrays import IntArray
from gridse_check.reference.branches import BASE_POWER, Branch, PiModel, iterate_branches
from gridse_check.reference.dataset import POWER_SENSORS, Dataset, Element, iterate_elements, remove_elements

SHUNT_TERMINAL = 3
NODE_TERMINAL = 9
INJECTION_SIGNS = {"source": 1, "sym_gen": 1, "asym_gen": 1, "sym_load": -1, "asym_load": -1}

AdmittanceRow = list[tuple[int, complex]]
"""A current, as the sum of admittance times voltage over (bus, admittance) pairs."""


class Terminal(NamedTuple):
    bus: int
    rated_voltage: float
    admittances: AdmittanceRow


def stack_admittance_rows(rows: list[AdmittanceRow], bus_count: int) -> sparse.csr_array[np.complex128]:
    row_indices = np.array([index for index, row in enumerate(rows) for _ in row], dtype=np.int64)
    buses = np.array([bus for row in rows for bus, _ in row], dtype=np.int64)
    values = np.array([value for row in rows for _, value in row], dtype=np.complex128)
    return sparse.csr_array((values, (row_indices, buses)), shape=(len(rows), bus_count))


def _find_merged_links(dataset: Dataset) -> list[Element]:
    if any(sensor["measured_terminal_type"] == NODE_TERMINAL for sensor in iterate_elements(dataset, *POWER_SENSORS)):
        return []
    return [link for link in iterate_elements(dataset, "link") if link["from_status"] and link["to_status"]]


class Network:
    """A bus is a node, a set of nodes merged by closed links, or the star point of a three-winding transformer.

    Attributes:
        bus_by_node: Bus index by node ID.
        node_buses: Bus index of each node, in the dataset's order.
        terminals: Shunts and ends of closed branches, by (element ID, terminal type).
        injections: For each bus, the current that its sources, loads and generators inject.
        appliance_signs: For each bus, the injection sign of each connected source, load and generator, by ID.
        source_buses: For each energized bus, the bus of the first connected source of its island.
        phase_shifts: For each bus, the no-load angle relative to that source.
    """

    def __init__(self, dataset: Dataset, frequency_hz: float = 50, *, is_idealized: bool = False) -> None:
        """`is_idealized` omits shunt currents, ratios and phase shifts, so that no current flows at 1 pu."""
        self.is_idealized = is_idealized
        self.rated_voltages: dict[int, float] = {node["id"]: node["u_rated"] for node in dataset["node"]}
        merged_links = _find_merged_links(dataset)
        node_sets = DisjointSet(node["id"] for node in iterate_elements(dataset, "node", "three_winding_transformer"))
        for link in merged_links:
            node_sets.merge(link["from_node"], link["to_node"])
        self.bus_count: int = node_sets.n_subsets
        self.bus_by_node = {node: bus for bus, nodes in enumerate(node_sets.subsets()) for node in nodes}
        self.node_buses: IntArray = np.array([self.bus_by_node[node] for node in self.rated_voltages])

        self.terminals: dict[tuple[int, int], Terminal] = {}
        self.injections: list[AdmittanceRow] = [[] for _ in range(self.bus_count)]
        self.appliance_signs: list[dict[int, int]] = [{} for _ in range(self.bus_count)]
        self._neighbor_shifts: dict[int, dict[int, float]] = defaultdict(dict)
        unmerged = remove_elements(dataset, {link["id"] for link in merged_links})
        for branch in iterate_branches(unmerged, self.rated_voltages, frequency_hz):
            self._add_branch(branch)
        self._add_appliances(dataset)

        self.source_buses: dict[int, int] = {}
        self.phase_shifts = np.zeros(self.bus_count)
        for source in iterate_elements(dataset, "source"):
            if source["status"] and self.bus_by_node[source["node"]] not in self.source_buses:
                self._energize_island(self.bus_by_node[source["node"]])
        self.is_energized = np.isin(np.arange(self.bus_count), list(self.source_buses))

    def _add_branch(self, branch: Branch) -> None:
        if self.is_idealized:
            branch = branch._replace(model=PiModel(branch.model.series))
        buses = [self.bus_by_node[node] for node in branch.nodes]
        rows = [
            [(bus, admittance) for bus, admittance in zip(buses, admittances, strict=True) if admittance]
            for admittances in branch.model.get_admittances(branch.is_closed)
        ]
        for bus, row in zip(buses, rows, strict=True):
            self.injections[bus] += row
        if not all(branch.is_closed):
            return
        self._neighbor_shifts[buses[0]][buses[1]] = -cmath.phase(branch.model.ratio)
        self._neighbor_shifts[buses[1]][buses[0]] = cmath.phase(branch.model.ratio)
        for end, terminal_type in enumerate(branch.terminal_types):
            rated_voltage = self.rated_voltages[branch.nodes[end]]
            self.terminals[branch.id, terminal_type] = Terminal(buses[end], rated_voltage, rows[end])

    def _add_appliances(self, dataset: Dataset) -> None:
        for component, sign in INJECTION_SIGNS.items():
            for appliance in iterate_elements(dataset, component):
                if appliance["status"]:
                    self.appliance_signs[self.bus_by_node[appliance["node"]]][appliance["id"]] = sign
        for shunt in iterate_elements(dataset, "shunt"):
            if shunt["status"]:
                bus, rated_voltage = self.bus_by_node[shunt["node"]], self.rated_voltages[shunt["node"]]
                row = [(bus, rated_voltage**2 / BASE_POWER * complex(shunt["g1"], shunt["b1"]))]
                self.injections[bus] += [] if self.is_idealized else row
                self.terminals[shunt["id"], SHUNT_TERMINAL] = Terminal(bus, rated_voltage, row)

    def _energize_island(self, source_bus: int) -> None:
        self.source_buses[source_bus] = source_bus
        queue = [source_bus]
        for bus in queue:
            for neighbor, shift in self._neighbor_shifts[bus].items():
                if neighbor not in self.source_buses:
                    self.source_buses[neighbor] = source_bus
                    self.phase_shifts[neighbor] = self.phase_shifts[bus] + shift
                    queue.append(neighbor)
