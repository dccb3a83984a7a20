"""The bus-branch model of a dataset: merged links, islands and currents, per unit.

The state is complex: the voltage of each bus, then the series current of each closed branch.
"""

import cmath
from collections import defaultdict
from collections.abc import Collection, Container, Iterable
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.cluster.hierarchy import DisjointSet
from scipy.sparse.csgraph import connected_components

from gridse_check.reference.arrays import BoolArray, IntArray
from gridse_check.reference.branches import BASE_POWER, Branch, iterate_branches
from gridse_check.reference.calibration import correct_branch
from gridse_check.reference.dataset import POWER_SENSORS, Dataset, Element, iterate_elements, remove_elements
from gridse_check.reference.error_model import PLAIN_WLS, ErrorModel

SHUNT_TERMINAL = 3
NODE_TERMINAL = 9
INJECTION_SIGNS = {"source": 1, "sym_gen": 1, "asym_gen": 1, "sym_load": -1, "asym_load": -1}

Terms = list[tuple[int, complex]]
"""A linear function of the state, as (state index, coefficient) pairs."""


class Terminal(NamedTuple):
    bus: int
    rated_voltage: float
    current: Terms


class ClosedBranch(NamedTuple):
    branch: Branch
    buses: tuple[int, int]
    state_index: int
    end_currents: tuple[Terms, Terms]


class Appliance(NamedTuple):
    """A connected source, load or generator. `sign` converts its power to an injection.

    It `is_idle` if its specified power is stated as 0, and no sensor measures it or its node.
    """

    id: int
    node: int
    bus: int
    sign: int
    is_source: bool
    specified_power: complex
    is_idle: bool


class Shunt(NamedTuple):
    id: int
    bus: int
    admittance: complex
    is_connected: bool


def stack_terms(rows: list[Terms], column_count: int) -> sparse.csr_array[np.complex128]:
    row_indices = np.array([index for index, row in enumerate(rows) for _ in row], dtype=np.int64)
    columns = np.array([column for row in rows for column, _ in row], dtype=np.int64)
    values = np.array([value for row in rows for _, value in row], dtype=np.complex128)
    return sparse.csr_array((values, (row_indices, columns)), shape=(len(rows), column_count))


def label_components(edges: Iterable[tuple[int, int]], vertex_count: int) -> IntArray:
    starts, ends = np.array(list(edges), dtype=np.int64).reshape(-1, 2).T
    graph = sparse.csr_array((np.ones(len(starts)), (starts, ends)), shape=(vertex_count, vertex_count))
    return connected_components(graph, directed=False)[1].astype(np.int64)


def find_feeder_end(feeder_ids: list[int | None], node_ids: Container[int]) -> int | None:
    """Returns the feeder's end of a branch between a substation and a feeder, given the feeder ID at each end."""
    is_substation = [feeder_id in node_ids for feeder_id in feeder_ids]
    return is_substation.index(False) if sorted(is_substation) == [False, True] else None


def _find_merged_links(dataset: Dataset) -> list[Element]:
    if any(sensor["measured_terminal_type"] == NODE_TERMINAL for sensor in iterate_elements(dataset, *POWER_SENSORS)):
        return []
    return [link for link in iterate_elements(dataset, "link") if link["from_status"] and link["to_status"]]


def _get_specified_power(appliance: Element) -> complex:
    parts = (appliance.get(name, 0) for name in ("p_specified", "q_specified"))
    return complex(*(sum(part) if isinstance(part, list) else part for part in parts)) / BASE_POWER


class Network:
    """A bus is a node, a set of nodes merged by closed links, or the star point of a three-winding transformer.

    Attributes:
        bus_by_node: Bus index by node ID.
        node_buses: Bus index of each node, in the dataset's order.
        terminals: Connected shunts and ends of closed branches, by (element ID, terminal type).
        injections: For each bus, the current that its sources, loads and generators inject.
        shunts: All shunts, connected or not.
        source_buses: For each energized bus, the bus of the first connected source of its island.
        phase_shifts: For each bus, the no-load angle relative to that source.
        capacities: For each bus, the largest capacity of its closed branches.
    """

    def __init__(self, dataset: Dataset, frequency_hz: float = 50, model: ErrorModel = PLAIN_WLS) -> None:
        self._model = model
        self.rated_voltages: dict[int, float] = {node["id"]: node["u_rated"] for node in dataset["node"]}
        merged_links = _find_merged_links(dataset)
        node_sets = DisjointSet(node["id"] for node in iterate_elements(dataset, "node", "three_winding_transformer"))
        for link in merged_links:
            node_sets.merge(link["from_node"], link["to_node"])
        self.bus_count: int = node_sets.n_subsets
        self.bus_by_node = {node: bus for bus, nodes in enumerate(node_sets.subsets()) for node in nodes}
        self.node_buses: IntArray = np.array([self.bus_by_node[node] for node in self.rated_voltages])

        self.terminals: dict[tuple[int, int], Terminal] = {}
        self.injections: list[Terms] = [[] for _ in range(self.bus_count)]
        self.appliances: list[Appliance] = []
        self.shunts: list[Shunt] = []
        self.closed_branches: list[ClosedBranch] = []
        self.open_branches: list[Branch] = []
        self.capacities = [0.0] * self.bus_count
        self._neighbor_shifts: dict[int, dict[int, float]] = defaultdict(dict)
        unmerged = remove_elements(dataset, {link["id"] for link in merged_links})
        for branch in iterate_branches(unmerged, self.rated_voltages, frequency_hz):
            (self._add_closed_branch if all(branch.is_closed) else self._add_open_branch)(branch)
        self._add_appliances(dataset)

        self.source_buses: dict[int, int] = {}
        self.phase_shifts = np.zeros(self.bus_count)
        for appliance in self.appliances:
            if appliance.is_source and appliance.bus not in self.source_buses:
                self._energize_island(appliance.bus)
        self.is_energized = np.isin(np.arange(self.bus_count), list(self.source_buses))

    @property
    def state_size(self) -> int:
        return self.bus_count + len(self.closed_branches)

    def select_buses(self, node_ids: Collection[int]) -> BoolArray:
        """Returns whether each bus has one of `node_ids`."""
        buses = [bus for node_id, bus in self.bus_by_node.items() if node_id in node_ids]
        return np.isin(np.arange(self.bus_count), buses)

    def list_branch_signs(self, bus: int, current: Terms) -> list[tuple[int, int]]:
        """Returns (index in `closed_branches`, direction at `bus`) for each series current in `current`."""
        terms = [(index - self.bus_count, coefficient) for index, coefficient in current if index >= self.bus_count]
        return [
            (index, -1 if coefficient == -1 and bus == self.closed_branches[index].buses[1] else 1)
            for index, coefficient in terms
        ]

    def build_expansion_matrix(self) -> sparse.csr_array[np.complex128]:
        """Returns the matrix that maps the bus voltages to the state, if the branch models are exact."""
        rows: list[Terms] = [[(bus, 1)] for bus in range(self.bus_count)]
        for branch, (from_bus, to_bus), *_ in self.closed_branches:
            rows.append([(from_bus, branch.model.series / branch.model.ratio), (to_bus, -branch.model.series)])
        return stack_terms(rows, self.bus_count)

    def _add_open_branch(self, branch: Branch) -> None:
        self.open_branches.append(branch)
        for end, admittance in enumerate(branch.model.get_open_admittances()):
            if branch.is_closed[end] and admittance:
                bus = self.bus_by_node[branch.nodes[end]]
                self.injections[bus].append((bus, admittance))

    def _add_closed_branch(self, branch: Branch) -> None:
        buses = self.bus_by_node[branch.nodes[0]], self.bus_by_node[branch.nodes[1]]
        (_, shunt, ratio), index = branch.model, self.state_size
        if branch.nodes[1] not in self._model.stale_node_ids:
            branch = correct_branch(branch, self._model.calibration)
        # Only the feeder of the to bus has the calibrated ratio.
        feeder_ids = [self._model.feeder_by_node.get(node_id) for node_id in branch.nodes]
        current_ratio = ratio if len(set(feeder_ids) - {None}) > 1 else branch.model.ratio
        currents: tuple[Terms, Terms] = (
            [(index, 1 / current_ratio.conjugate()), (buses[0], shunt / 2 / abs(ratio) ** 2)],
            [(index, -1), (buses[1], shunt / 2)],
        )
        self.closed_branches.append(ClosedBranch(branch, buses, index, currents))
        for bus, current in zip(buses, currents, strict=True):
            self.injections[bus] += current
            self.capacities[bus] = max(self.capacities[bus], branch.capacity)
        self._neighbor_shifts[buses[0]][buses[1]] = -cmath.phase(ratio)
        self._neighbor_shifts[buses[1]][buses[0]] = cmath.phase(ratio)
        if find_feeder_end(feeder_ids, self.bus_by_node) == 1:
            currents = [(index, 1 / branch.model.ratio.conjugate()), currents[0][1]], currents[1]
        for end, terminal_type in enumerate(branch.terminal_types):
            rated_voltage = self.rated_voltages[branch.nodes[end]]
            self.terminals[branch.id, terminal_type] = Terminal(buses[end], rated_voltage, currents[end])

    def _add_appliances(self, dataset: Dataset) -> None:
        measured_ids = {sensor["measured_object"] for sensor in iterate_elements(dataset, *POWER_SENSORS)}
        for component, sign in INJECTION_SIGNS.items():
            for item in iterate_elements(dataset, component):
                if item["status"]:
                    bus, power = self.bus_by_node[item["node"]], _get_specified_power(item)
                    is_idle = (
                        "p_specified" in item and not power and measured_ids.isdisjoint({item["id"], item["node"]})
                    )
                    self.appliances.append(
                        Appliance(item["id"], item["node"], bus, sign, component == "source", power, is_idle)
                    )
        for shunt in iterate_elements(dataset, "shunt"):
            bus, rated_voltage = self.bus_by_node[shunt["node"]], self.rated_voltages[shunt["node"]]
            admittance = rated_voltage**2 / BASE_POWER * complex(shunt["g1"], shunt["b1"])
            self.shunts.append(Shunt(shunt["id"], bus, admittance, bool(shunt["status"])))
            if shunt["status"]:
                self.injections[bus].append((bus, admittance))
                self.terminals[shunt["id"], SHUNT_TERMINAL] = Terminal(bus, rated_voltage, [(bus, admittance)])

    def _energize_island(self, source_bus: int) -> None:
        self.source_buses[source_bus] = source_bus
        queue = [source_bus]
        for bus in queue:
            for neighbor, shift in self._neighbor_shifts[bus].items():
                if neighbor not in self.source_buses:
                    self.source_buses[neighbor] = source_bus
                    self.phase_shifts[neighbor] = self.phase_shifts[bus] + shift
                    queue.append(neighbor)
