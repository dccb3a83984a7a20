"""What the converters of OpenDSS's element kinds share."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridse.importer.network import Element, Identity, Leg, ModelError, Network, round_value
from gridse.importer.opendss_circuit import Circuit, CircuitElement, ComplexArray


@dataclass
class Context:
    circuit: Circuit
    network: Network
    get_identity: Callable[[str], Identity]
    referenced_pins: set[tuple[str, int]]
    # The loads and generators so far, by external ID.
    appliances: dict[str, Element] = field(default_factory=dict)

    def get_node(self, bus: str) -> str:
        return self.get_identity(bus).external_id

    def make_error(self, element: CircuitElement, message: str) -> ModelError:
        return ModelError(f"{self.get_identity(element.name).name}: {message}")

    def add_note(self, element: CircuitElement, note: str) -> None:
        self.network.notes[note].append(self.get_identity(element.name).name)

    def describe_ends(self, element: CircuitElement) -> dict[str, Any]:
        """Returns the nodes and statuses of a branch with two terminals."""
        first, second = list_statuses(element)
        nodes = [self.get_node(bus) for bus in element.buses]
        return {"from_node": nodes[0], "to_node": nodes[1], "from_status": first, "to_status": second}


def list_statuses(element: CircuitElement) -> list[int]:
    return [int(element.is_enabled and not element.is_open(terminal)) for terminal in range(len(element.buses))]


def make_branch_wiring(element: CircuitElement, terminals: list[list[Leg]]) -> dict[str, Any]:
    """Conductors that are open at a terminal whose status is closed go into the member `open`."""
    open_conductors = [
        [] if element.is_open(terminal) else sorted({element.conductors[terminal][index] for index in indices} - {0})
        for terminal, indices in enumerate(element.open_indices)
    ]
    return {"terminals": terminals} | ({"open": open_conductors} if any(open_conductors) else {})


def make_incidence(legs: Sequence[Leg], conductors: Sequence[int]) -> NDArray[np.float64]:
    """Returns the map from the voltages of `conductors`, which are all different, to those of `legs`."""
    return np.array([[float(first == own) - float(second == own) for own in conductors] for first, second in legs])


def list_entries(matrix: ComplexArray) -> list[list[float]]:
    return [[entry.real, entry.imag] for entry in matrix.ravel().tolist()]


def describe_shunt_admittance(admittance: complex) -> dict[str, float]:
    return {"g1": round_value(admittance.real), "b1": round_value(admittance.imag)}
