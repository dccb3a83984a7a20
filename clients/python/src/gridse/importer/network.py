"""The result of an import: a network whose elements are keyed by their identity in the source."""

import hashlib
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple

_ID_COUNT = 2**31
NODE_ATTRIBUTES = frozenset({"node", "from_node", "to_node", "node_1", "node_2", "node_3"})

# The two conductors across which a coil or a load lies. Conductor 0 is ground.
Leg = tuple[int, int]


class ModelError(Exception):
    """The model cannot be imported. The message names the element, if one is the cause."""


class Identity(NamedTuple):
    external_id: str
    name: str

    def derive_part(self, part: str) -> "Identity":
        return Identity(f"{self.external_id}/{part}", f"{self.name} {part}")


@dataclass
class Element:
    identity: Identity
    # Those of power-grid-model, without `id`. A reference to a node is the node's external ID.
    attributes: dict[str, Any]
    # The members of its entry in gridse.wiring, with a list of legs for each of `terminals`.
    wiring: dict[str, Any] | None = None


@dataclass
class Network:
    frequency_hz: float
    is_three_phase: bool
    elements: dict[str, list[Element]] = field(default_factory=lambda: defaultdict(list))
    # These two are by the external ID of a node. A voltage is that of the source's own power flow, in per unit.
    coordinates: dict[str, tuple[float, float]] = field(default_factory=dict)
    source_voltages: dict[str, dict[int, complex]] = field(default_factory=dict)
    has_source_angles: bool = True
    # What the comparison calls the origin of source_voltages.
    solution_name: str = "the source's"
    # The names of the source's elements, by a description of what the import did not keep of them.
    notes: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def add_element(
        self, component: str, identity: Identity, attributes: dict[str, Any], wiring: dict[str, Any] | None = None
    ) -> None:
        self.elements[component].append(Element(identity, attributes, wiring))

    def list_identities(self) -> list[Identity]:
        return [element.identity for elements in self.elements.values() for element in elements]

    def assign_ids(self) -> dict[str, int]:
        """Returns the ID of each external ID. It is a hash, so that an edit of the source leaves the others' IDs."""
        ids: dict[str, int] = {}
        used_ids: set[int] = set()
        for external_id, name in sorted(self.list_identities()):
            if external_id in ids:
                raise ModelError(f"{name}: another element has the same identity, {external_id}")
            digest = hashlib.sha256(external_id.encode()).digest()
            while (element_id := int.from_bytes(digest[:4]) % _ID_COUNT) in used_ids:
                digest = hashlib.sha256(digest).digest()
            ids[external_id] = element_id
            used_ids.add(element_id)
        return ids

    def format_json(self) -> str:
        ids = self.assign_ids()
        identities = {ids[identity.external_id]: identity for identity in self.list_identities()}
        extension = {
            "frequency_hz": self.frequency_hz,
            "three_phase": self.is_three_phase,
            "names": {element_id: identity.name for element_id, identity in identities.items()},
            "external_ids": {element_id: identity.external_id for element_id, identity in identities.items()},
            "coordinates": {ids[node]: point for node, point in self.coordinates.items()},
            "wiring": {
                ids[element.identity.external_id]: _convert_wiring(element.wiring)
                for elements in self.elements.values()
                for element in elements
                if element.wiring
            },
        }
        lists = ",\n".join(
            f'"{component}": [\n' + ",\n".join(_format_element(element, ids) for element in elements) + "]"
            for component, elements in self.elements.items()
        )
        header = '"version": "1.0", "type": "input", "is_batch": false, "attributes": {}'
        return f'{{{header}, "data": {{\n{lists}}},\n"gridse": {json.dumps(extension)}}}\n'


def _format_element(element: Element, ids: dict[str, int]) -> str:
    attributes = {"id": ids[element.identity.external_id]}
    for key, value in element.attributes.items():
        if isinstance(value, float) and not math.isfinite(value):
            raise ModelError(f"{element.identity.name}: {key} is {value}")
        attributes[key] = ids[value] if key in NODE_ATTRIBUTES else value
    return json.dumps(attributes)


def _convert_wiring(wiring: dict[str, Any]) -> dict[str, Any]:
    return wiring | {"terminals": [[leg if leg[1] else leg[0] for leg in legs] for legs in wiring["terminals"]]}


def round_value(value: float, digit_count: int = 12) -> float:
    """Removes the digits that are the rounding errors of a conversion."""
    return float(f"{value:.{digit_count}g}") + 0.0
