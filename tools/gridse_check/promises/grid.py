"""The network file, and switch states relative to it."""

from collections import defaultdict

from gridse_check.promises.record import Document
from gridse_check.reference.dataset import SENSORS, Dataset, Element, iterate_elements, parse_scenarios

SWITCH_ATTRIBUTES = ("from_status", "to_status", "status", "status_1", "status_2", "status_3", "tap_pos")
NODE_ATTRIBUTES = ("node", "from_node", "to_node", "node_1", "node_2", "node_3")

SwitchState = dict[tuple[str, int, str], int]
"""Statuses and taps by (component, element ID, attribute). An absent key has the network file's value."""


def parse_datasets(document: Document) -> list[Dataset]:
    return parse_scenarios({"attributes": {}} | document)


def extract_switch_state(update: Dataset) -> SwitchState:
    return {
        (component, element["id"], attribute): element[attribute]
        for component, elements in update.items()
        if component not in SENSORS
        for element in elements
        for attribute in SWITCH_ATTRIBUTES
        if attribute in element
    }


class Grid:
    def __init__(self, document: Document) -> None:
        (self.dataset,) = parse_datasets(document)
        extension = document.get("gridse", {})
        self.frequency_hz: float = extension.get("frequency_hz", 50)
        self.elements = {element["id"]: element for element in iterate_elements(self.dataset, *self.dataset)}
        self.node_ids: list[int] = [node["id"] for node in self.dataset["node"]]
        self.stream_by_sensor = {sensor["id"]: "default" for sensor in iterate_elements(self.dataset, *SENSORS)}
        for stream, sensor_ids in extension.get("streams", {}).items():
            self.stream_by_sensor.update(dict.fromkeys(sensor_ids, stream))

    def get_sensor_nodes(self, sensor_id: int) -> set[int]:
        """Returns the measured node, or the nodes of the measured element."""
        element = self.elements[self.elements[sensor_id]["measured_object"]]
        return {element[attribute] for attribute in NODE_ATTRIBUTES if attribute in element} or {element["id"]}

    def compute_switch_update(self, old_state: SwitchState, new_state: SwitchState) -> Dataset:
        """Returns the `update` of the topology change from `old_state` to `new_state`; empty if they are equal."""
        changes: dict[str, dict[int, Element]] = defaultdict(dict)
        for key in sorted(old_state.keys() | new_state.keys()):
            component, element_id, attribute = key
            element = self.elements[element_id]
            default = element.get(attribute, element.get("tap_nom", 0))
            if (value := new_state.get(key, default)) != old_state.get(key, default):
                changes[component].setdefault(element_id, {"id": element_id})[attribute] = value
        return {component: list(elements.values()) for component, elements in changes.items()}
