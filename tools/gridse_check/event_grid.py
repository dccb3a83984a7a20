"""A small grid of two substations, whose model is inexact, with one of three kinds of metering."""

import copy
from dataclasses import dataclass, field
from enum import StrEnum

import numpy as np

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import Dataset

FEEDER_NODE_COUNT, VILLAGE_NODE_COUNT = 10, 6
FEEDER_LOAD, VILLAGE_LOAD = 2.5e5 + 8e4j, 1.5e4 + 4e3j
VILLAGE_RATING = 160e3


class Metering(StrEnum):
    SCADA = "scada"  # voltages at the busbars, and flows in the substations and at the feeders' heads
    SPARSE = "sparse"  # also half of the loads, each village's transformer, and one voltage per feeder and village
    DENSE = "dense"  # every load and voltage


@dataclass
class Chain:
    """A feeder or a 400 V village. branches[i] ends at nodes[i], and the first is its head."""

    nodes: list[int] = field(default_factory=list)
    branches: list[int] = field(default_factory=list)
    loads: list[int] = field(default_factory=list)
    meters: list[int] = field(default_factory=list)  # all its sensors but those at its head
    head_sensor: int | None = None


@dataclass
class Substation:
    high_node: int
    busbar: int
    transformers: list[int]
    voltage_sensor: int
    feeders: list[Chain] = field(default_factory=list)
    villages: list[Chain] = field(default_factory=list)  # one per feeder


class EventGrid(NetworkBuilder):
    """`dataset` is the model. The second substation is supplied through `high_lines`."""

    def __init__(self, metering: Metering, *, is_doubled: bool = False) -> None:
        """With `is_doubled`, the second substation has two lines, and two transformers of which one has an ammeter."""
        super().__init__()
        self.metering = metering
        self.ammeters: list[int] = []
        near, far = self.add_node(110e3), self.add_node(110e3)
        self.source = self.add_source(near, u_ref=1.03)
        for _ in range(2):
            self.add_voltage_sensor(near)
        self.high_lines = [self.add_line(near, far, r1=10, x1=35, i_n=600) for _ in range(1 + is_doubled)]
        for line in self.high_lines:
            self.add_power_sensor(line, 1e5)
        self.substations = [self._add_substation(near, 1), self._add_substation(far, 1 + is_doubled)]
        self.feeders = [feeder for substation in self.substations for feeder in substation.feeders]
        self.villages = [village for substation in self.substations for village in substation.villages]
        self.chains = self.feeders + self.villages
        self.ties = [
            self.add_line(self.feeders[index].nodes[-1], self.feeders[index + 1].nodes[-1], i_n=300, to_status=0)
            for index in (0, 3)
        ]
        # A regulator's bypass, say. It is open.
        self.links = [self.add_branch("link", *feeder.nodes[2:4], to_status=0) for feeder in self.feeders[::2]]
        if metering != Metering.SCADA:
            for feeder in self.feeders[::2]:
                self.add_power_sensor(feeder.branches[3], 15e3)

    def _add_substation(self, high_node: int, transformer_count: int) -> Substation:
        busbar = self.add_node()
        attributes = {"uk": 0.12, "pk": 15e4, "tap_min": -9, "tap_max": 9, "tap_size": 1375}
        transformers = [self.add_transformer(high_node, busbar, 40e6, **attributes) for _ in range(transformer_count)]
        self.add_power_sensor(transformers[0], 5e4, branch_end=1)
        self.ammeters += [self.add_current_sensor(item, 2, branch_end=1) for item in transformers[1:]]
        substation = Substation(high_node, busbar, transformers, self.add_voltage_sensor(busbar))
        for _ in range(3):
            substation.feeders.append(self._add_chain(busbar, is_village=False))
            substation.villages.append(self._add_chain(substation.feeders[-1].nodes[5], is_village=True))
        return substation

    def _add_chain(self, parent: int, *, is_village: bool) -> Chain:
        chain = Chain()
        count, power = (VILLAGE_NODE_COUNT, VILLAGE_LOAD) if is_village else (FEEDER_NODE_COUNT, FEEDER_LOAD)
        for index in range(count):
            node = self.add_node(400 if is_village else 20e3)
            if is_village and index == 0:
                chain.branches.append(self.add_transformer(parent, node, VILLAGE_RATING, uk=0.04))
            else:
                chain.branches.append(self.add_line(parent, node, 0.1 if is_village else 2, i_n=300))
            chain.nodes.append(parent := node)
            chain.loads.append(self.add_load(node, power))
            if self.metering == Metering.DENSE or (self.metering == Metering.SPARSE and index % 2 == 1):
                chain.meters.append(self.add_power_sensor(chain.loads[-1], 0.02 * abs(power)))
            if self.metering == Metering.DENSE or (self.metering == Metering.SPARSE and index == count - 1):
                chain.meters.append(self.add_voltage_sensor(node, 0.004 if is_village else 0.002))
        if not is_village:
            chain.head_sensor = self.add_power_sensor(chain.branches[0], 15e3)
        elif self.metering != Metering.SCADA:
            chain.head_sensor = self.add_power_sensor(chain.branches[0], 400, branch_end=1)
        return chain

    def list_dependent_nodes(self, node: int) -> set[int]:
        """Returns `node` and the nodes that it supplies in the normal state."""
        node_ids = {node}
        for branch in sorted(self.dataset["line"] + self.dataset["transformer"], key=lambda element: element["id"]):
            if branch["to_status"] and branch["from_node"] in node_ids:
                node_ids.add(branch["to_node"])
        return node_ids

    def draw_true_dataset(self, rng: np.random.Generator) -> Dataset:
        """Returns the equipment with 10% errors of the lines' lengths, and with loads at 80% ± 10% of their rating."""
        dataset = copy.deepcopy(self.dataset)
        for elements, names, mean in (
            (dataset["line"], ("r1", "x1"), 1),
            (dataset["sym_load"], ("p_specified", "q_specified"), 0.8),
        ):
            for element in elements:
                factor = rng.normal(mean, 0.1)
                element.update({name: factor * element[name] for name in names})
        return dataset
