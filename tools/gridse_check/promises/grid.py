"""The network file, and switch states relative to it."""

import itertools
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from gridse_check.promises.bodies import Document
from gridse_check.promises.record import Record
from gridse_check.reference.dataset import SENSORS, Dataset, Element, iterate_elements, parse_scenarios

SWITCH_ATTRIBUTES = ("from_status", "to_status", "status", "status_1", "status_2", "status_3", "tap_pos")
NODE_ATTRIBUTES = ("node", "from_node", "to_node", "node_1", "node_2", "node_3")

SwitchState = dict[tuple[str, int, str], int]
"""Statuses and taps by (component, element ID, attribute). An absent key has the network file's value."""


def parse_datasets(document: Document, is_three_phase: bool = False) -> list[Dataset]:
    return parse_scenarios({"attributes": {}} | document, is_three_phase)


def extract_switch_state(update: Dataset) -> SwitchState:
    return {
        (component, element["id"], attribute): element[attribute]
        for component, elements in update.items()
        if component not in SENSORS
        for element in elements
        for attribute in SWITCH_ATTRIBUTES
        if attribute in element
    }


def get_element_nodes(element: Element) -> set[int]:
    """Returns the nodes of a branch or an appliance, or a node itself."""
    return {element[attribute] for attribute in NODE_ATTRIBUTES if attribute in element} or {element["id"]}


class Scope(NamedTuple):
    """The feeders to read, the streams whose frames are known, and the buses with elements that the file lacks."""

    feeder_ids: list[int]
    streams: list[str]
    border_bus_ids: list[int]


def parse_scope(document: Document) -> Scope:
    if not all(isinstance(document.get(name), list) for name in Scope._fields):
        raise ValueError(f"a scope needs the lists {', '.join(Scope._fields)}")
    return Scope(*(document[name] for name in Scope._fields))


class Grid:
    """With a `scope`, the file may be a part of the network, and `stream_by_sensor` has only the scope's streams."""

    def __init__(self, document: Document, scope: Scope | None = None) -> None:
        self.scope = scope
        extension = document.get("gridse", {})
        self.is_three_phase: bool = extension.get("three_phase", False)
        if self.is_three_phase and scope:
            raise ValueError("a per-phase network has one area and no scope; use `run` or `observe-area`")
        self.document = document if self.is_three_phase else None
        (self.dataset,) = parse_datasets(document, self.is_three_phase)
        self.frequency_hz: float = extension.get("frequency_hz", 50)
        self.elements = {element["id"]: element for element in iterate_elements(self.dataset, *self.dataset)}
        self.node_ids: list[int] = [node["id"] for node in self.dataset["node"]]
        self.stream_by_sensor = {sensor["id"]: "default" for sensor in iterate_elements(self.dataset, *SENSORS)}
        for stream, sensor_ids in extension.get("streams", {}).items():
            self.stream_by_sensor.update(dict.fromkeys(sensor_ids, stream))
        streams = set(scope.streams if scope else self.stream_by_sensor.values())
        self.foreign_sensor_ids = [key for key, stream in self.stream_by_sensor.items() if stream not in streams]
        for sensor_id in self.foreign_sensor_ids:
            del self.stream_by_sensor[sensor_id]
        self._adjacent_nodes: dict[int, list[int]] = defaultdict(list)
        for nodes in map(get_element_nodes, self.elements.values()):
            for node_id, neighbor_id in itertools.permutations(nodes, 2):
                self._adjacent_nodes[node_id].append(neighbor_id)

    def find_neighbors(self, node_ids: Collection[int]) -> set[int]:
        """Returns the other nodes that an open or closed branch joins to one of `node_ids`."""
        return {other for node_id in node_ids for other in self._adjacent_nodes.get(node_id, ())}.difference(node_ids)

    def get_sensor_nodes(self, sensor_id: int) -> set[int]:
        """Returns the measured node, or the nodes of the measured element."""
        return get_element_nodes(self.elements[self.elements[sensor_id]["measured_object"]])

    def has_open_terminal(self, element_id: int, state: SwitchState) -> bool:
        changes = {attribute: value for (_, key, attribute), value in state.items() if key == element_id}
        return any(value == 0 for name, value in (self.elements[element_id] | changes).items() if "status" in name)

    def restrict_state(self, state: SwitchState) -> SwitchState:
        """Returns `state` without the elements that the file lacks."""
        return {key: value for key, value in state.items() if key[1] in self.elements}

    def compute_switch_update(self, old_state: SwitchState, new_state: SwitchState) -> Dataset:
        """Returns the `update` of the topology change from `old_state` to `new_state`; empty if they are equal."""
        changes: dict[str, dict[int, Element]] = defaultdict(dict)
        for key in sorted(old_state.keys() | new_state.keys()):
            component, element_id, attribute = key
            if not (element := self.elements.get(element_id)):
                continue
            default = element.get(attribute, element.get("tap_nom", 0))
            if (value := new_state.get(key, default)) != old_state.get(key, default):
                changes[component].setdefault(element_id, {"id": element_id})[attribute] = value
        return {component: list(elements.values()) for component, elements in changes.items()}


def read_grid(record: Record, model_digest: str | None = None) -> Grid | None:
    """`model_digest` selects an activated model instead of the network file."""
    run = record.read_run()
    scope = parse_scope(record.read_document(run.scope_digest)) if run.scope_digest else None
    digest = model_digest or run.network_digest
    return Grid(record.read_document(digest), scope) if digest else None
