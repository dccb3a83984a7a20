"""Applies events to an EventGrid, and compares gridse's estimate of the result with the power flow."""

import copy
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
from scipy.cluster.hierarchy import DisjointSet

from gridse_check.case import Case
from gridse_check.estimate import Estimate, get_node_column
from gridse_check.event_grid import VILLAGE_RATING, Chain, EventGrid, Metering
from gridse_check.reference.dataset import SENSORS, Dataset, Element, iterate_elements
from gridse_check.reference.solver import ConvergenceError
from gridse_check.simulation import PowerFlow

MISLEADING_SIGMA_COUNT, MISLEADING_ERROR_PU = 6, 0.005
VISIBLE_SIGMA_COUNT = 8
NORMAL_SNAPSHOT_COUNT = 3

Item = TypeVar("Item")


@dataclass(frozen=True)
class Outcome:
    """`wrong` has the true value, the published one and its sigma of each wrong node outside the suspect zones.

    `misleading` has those whose error a working sensor shows.
    """

    estimate: Estimate
    wrong: dict[int, tuple[float, float, float]]
    misleading: dict[int, tuple[float, float, float]]
    checked_count: int
    is_normal_state_suspect: bool

    def list_wrong_nodes(self, node_ids: Iterable[int]) -> list[int]:
        return sorted(self.wrong.keys() & set(node_ids))

    def __str__(self) -> str:
        node_id = max(
            self.misleading, key=lambda key: abs(self.misleading[key][0] - self.misleading[key][1]), default=0
        )
        true, value, sigma = self.misleading.get(node_id, (0, 0, 0))
        return f"{len(self.misleading)} misleading values; node {node_id} has {value:.4f} ± {sigma:.4f} for {true:.4f}"


class EventScenario:
    """A few normal snapshots, and then one after the events."""

    def __init__(self, grid: EventGrid, seed: int) -> None:
        self.grid, self._rng = grid, np.random.default_rng(seed)
        self._normal = grid.draw_true_dataset(self._rng)
        self._truth = copy.deepcopy(self._normal)
        self._true_elements = {item["id"]: item for item in iterate_elements(self._truth, *self._truth)}
        self._reports: Dataset = {}
        # A sensor's values by its ID: those of the last normal snapshot if frozen, and none if dead.
        self.frozen_ids: set[int] = set()
        self.dead_ids: set[int] = set()
        self.reading_changes: dict[int, Element] = {}
        self._nodes_before_joints: set[int] = set()
        self._nodes_behind_joints: set[int] = set()
        self._names: list[str] = []

    def __str__(self) -> str:
        return f"{self.grid.metering}, {len(self.grid.high_lines)} lines, {', '.join(self._names)}"

    def change_truth(self, element_id: int, **attributes: Any) -> None:
        self._true_elements[element_id].update(attributes)

    def report_state(self, element_id: int, **attributes: Any) -> None:
        component = next(key for key, items in self._truth.items() if self._true_elements[element_id] in items)
        self._reports.setdefault(component, []).append({"id": element_id, **attributes})

    def scale_loads(self, load_ids: Sequence[int], factor: float) -> None:
        for load in map(self._true_elements.__getitem__, load_ids):
            load.update(p_specified=factor * load["p_specified"], q_specified=factor * load["q_specified"])

    def _choose(self, items: Sequence[Item]) -> Item:
        return items[int(self._rng.integers(len(items)))]

    def _choose_chain(self) -> Chain:
        return self._choose(self.grid.chains)

    def _open_branch(self) -> int:
        transformers = self._choose(self.grid.substations).transformers
        chain = self._choose_chain()
        branch = self._choose(
            [self.grid.high_lines[0], transformers[0], chain.branches[0], self._choose(chain.branches)]
        )
        self.change_truth(branch, from_status=0, to_status=0)
        return branch

    def _report_closed_branch_open(self) -> int:
        branch = self._choose(self._choose_chain().branches[:4])
        self.report_state(branch, from_status=0)
        return branch

    def _close_tie(self) -> int:
        self.change_truth(tie := self._choose(self.grid.ties), to_status=1)
        return tie

    def _close_and_report(self) -> int:
        branch = self._choose(self.grid.ties + self.grid.links)
        if all(item["id"] != branch for item in iterate_elements(self._reports, *self._reports)):
            self.report_state(branch, to_status=1)
        self.change_truth(branch, to_status=1)
        return branch

    def _move_tap(self) -> int:
        if self._rng.random() < 0.5:
            transformers, limit = self._choose(self.grid.substations).transformers, 8
        else:
            transformers, limit = self._choose(self.grid.villages).branches[:1], 2
        position = int(self._rng.integers(1, limit + 1)) * self._choose([-1, 1])
        for transformer in transformers:
            self.change_truth(transformer, tap_pos=position)
        return transformers[0]

    def _overload_village(self) -> int:
        load = self._choose(self._choose(self.grid.villages).loads[:4])
        self.change_truth(load, p_specified=self._rng.uniform(0.7, 1.4) * VILLAGE_RATING)
        return load

    def _add_bad_joint(self) -> int:
        village, index = self._choose(self.grid.villages), self._choose([3, 4, 5])
        self.change_truth(village.branches[index], r1=self._rng.uniform(0.2, 0.8))
        self._nodes_before_joints.update(village.nodes[:index])
        self._nodes_behind_joints.update(village.nodes[index:])
        return village.branches[index]

    def _lower_supply_voltage(self) -> int:
        self.change_truth(self.grid.source, u_ref=self._rng.uniform(0.8, 0.95))
        return self.grid.source

    def _fail_stream(self) -> int:
        chain = self._choose_chain()
        self._choose([self.frozen_ids, self.dead_ids]).update(chain.meters)
        self.scale_loads(chain.loads, self._choose([0.4, 1.8]))
        return chain.branches[0]

    def _send_extreme_sigma(self) -> int:
        sensor = self._choose(self.grid.dataset["sym_power_sensor"])["id"]
        self.reading_changes[sensor] = dict.fromkeys(("p_sigma", "q_sigma"), 10 ** self._rng.uniform(6, 20))
        return int(sensor)

    @classmethod
    def draw(cls, seed: int) -> "EventScenario":
        """Returns a scenario with one to three events, whose power flow converges."""
        rng = np.random.default_rng(seed)
        while True:
            grid = EventGrid(list(Metering)[seed % len(Metering)], is_doubled=bool(rng.integers(2)))
            scenario = cls(grid, int(rng.integers(2**32)))
            events: list[Callable[[], int]] = [
                scenario._open_branch,
                scenario._report_closed_branch_open,
                scenario._close_tie,
                scenario._close_and_report,
                scenario._move_tap,
                scenario._overload_village,
                scenario._add_bad_joint,
                scenario._lower_supply_voltage,
                scenario._fail_stream,
                scenario._send_extreme_sigma,
            ]
            for index in rng.choice(len(events), rng.integers(1, 4), replace=False):
                scenario._names.append(f"{events[index].__name__[1:]} {events[index]()}")
            try:
                PowerFlow(scenario._truth)
            except ConvergenceError:
                continue
            return scenario

    def _simulate_snapshot(self, flow: PowerFlow) -> Dataset:
        snapshot = flow.simulate_readings(self._rng)
        for sensor in snapshot.get("sym_current_sensor", []):
            del sensor["i_angle_measured"]
        return snapshot

    def _list_working_sensors(self) -> list[Element]:
        failed_ids = self.frozen_ids | self.dead_ids | self.reading_changes.keys()
        return [sensor for sensor in iterate_elements(self.grid.dataset, *SENSORS) if sensor["id"] not in failed_ids]

    def _find_visible_errors(self, estimate: Estimate, flow: PowerFlow) -> dict[int, float]:
        """Returns, by node ID, the smallest error that a working sensor would show.

        A voltage sensor shows an error of 8 sigma at or before it in its feeder or village, except before a bad joint,
        whose position it does not show. Any error is shown in a de-energized section with a voltage or flow sensor,
        and beyond a sensor that the estimate rejects or calls de-energized. Only a voltage shows a bad joint.
        """
        grid, shown_ids, limits = self.grid, set[int](), dict[int, float]()
        voltages = dict(zip((node["id"] for node in grid.dataset["node"]), abs(flow.node_voltages), strict=True))
        energized_ids = {key for key, value in voltages.items() if value and estimate.elements[key]["energized"]}
        sections = DisjointSet(voltages)
        for branch in iterate_elements(self._truth, "line", "transformer"):
            if branch["from_status"] and branch["to_status"]:
                sections.merge(branch["from_node"], branch["to_node"])
        for sensor in self._list_working_sensors():
            element = grid.elements[sensor["measured_object"]]
            node: int = next(element[key] for key in ("to_node", "node", "id") if key in element)
            if "u_sigma" in sensor:
                earlier_ids = {key for chain in grid.chains if node in chain.nodes for key in chain.nodes if key < node}
                limit = VISIBLE_SIGMA_COUNT * sensor["u_sigma"] / element["u_rated"]
                limits |= dict.fromkeys({node} | (earlier_ids - self._nodes_before_joints), limit)
            # A load's meter shows no outage, since the load can be idle.
            if voltages[node] == 0 and "node" not in element:
                shown_ids |= sections.subset(node)
            if estimate.elements[node]["status"] == "deenergized":
                shown_ids |= grid.list_dependent_nodes(node)
            elif sensor["id"] in estimate.rejected_sensor_ids:
                hidden_ids = set() if "u_sigma" in sensor else self._nodes_behind_joints
                shown_ids |= (grid.list_dependent_nodes(node) & energized_ids) - hidden_ids
        return limits | dict.fromkeys(shown_ids, MISLEADING_ERROR_PU)

    def estimate_and_compare(self, case: Case, *options: str) -> Outcome:
        normal, flow = PowerFlow(self._normal), PowerFlow(self._truth)
        snapshots = [self._simulate_snapshot(normal) for _ in range(NORMAL_SNAPSHOT_COUNT)]
        last = self._simulate_snapshot(flow)
        for component, sensors in last.items():
            last[component] = [
                (old if new["id"] in self.frozen_ids else new) | self.reading_changes.get(new["id"], {})
                for old, new in zip(snapshots[-1][component], sensors, strict=True)
                if new["id"] not in self.dead_ids
            ]
        case.write_files(self.grid.dataset, [*snapshots, last | self._reports])
        *earlier, estimate = case.estimate_files(*options, thread_count=1)

        columns = (get_node_column(estimate.output, name) for name in ("id", "u_pu", "u_sigma_pu"))
        suspect_ids, limits = estimate.suspect_node_ids, self._find_visible_errors(estimate, flow)
        wrong = {
            int(node_id): (float(true), float(value), float(sigma))
            for true, node_id, value, sigma in zip(abs(flow.node_voltages), *columns, strict=True)
            if node_id not in suspect_ids
            and abs(value - true) > max(MISLEADING_SIGMA_COUNT * np.nan_to_num(sigma), MISLEADING_ERROR_PU)
        }
        misleading = {key: item for key, item in wrong.items() if abs(item[0] - item[1]) > limits.get(key, np.inf)}
        return Outcome(estimate, wrong, misleading, len(limits.keys() - suspect_ids), bool(earlier[-1].suspect_zones))
