"""Converts lines, reactors, capacitors and other linear elements, from their primitive admittance matrices."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridse.importer.network import Identity, Leg, round_value
from gridse.importer.opendss_circuit import CircuitElement, ComplexArray
from gridse.importer.opendss_context import (
    Context,
    describe_shunt_admittance,
    list_entries,
    list_statuses,
    make_branch_wiring,
    make_incidence,
)

_WIRE_NAMES = {1: "a", 2: "b", 3: "c", 4: "n"}
# Relative to the largest entry of a matrix, a smaller difference is a rounding error.
_ROUNDING_ERROR = 1e-14
_MATCH_TOLERANCE = 1e-9


def convert_linear_element(context: Context, element: CircuitElement) -> None:
    # The conductors of the from end name a line's wires, and ground has no name. A line's matrix is the same both ways.
    if element.kind == "line" and any(end and not start for start, end in zip(*element.conductors, strict=True)):
        count = len(element.conductors[0])
        element.pins = element.pins[count:] + element.pins[:count]
        for by_terminal in (element.buses, element.conductors, element.open_indices):
            by_terminal.reverse()
    identity = context.get_identity(element.name)
    buses = list(dict.fromkeys(bus for bus in element.buses if element.list_conductors(bus)))
    if len(buses) > 2:
        raise context.make_error(element, "only a transformer with three windings can join more than two buses")
    if element.kind == "line" and not any(_has_wire(context, element, wire) for wire in range(element.phase_count)):
        context.add_note(element, "Dropped, since it is disabled and no enabled element has its conductors")
        return
    for step, matrix in enumerate(element.admittances):
        if not np.isfinite(matrix).all():
            raise context.make_error(element, "its admittance is not finite")
        part = identity.derive_part(f"step {step + 1}") if step else identity
        line = _describe_line(context, element, matrix) if len(buses) == 2 or element.kind == "line" else None
        if line:
            ends = context.describe_ends(element)
            ends["from_status"] &= element.step_states[step]
            context.network.add_element("asym_line", part, ends | line[0], make_branch_wiring(element, line[1]))
        elif len(buses) == 2:
            _add_generic_branch(context, element, part, step, buses)
        elif buses:
            _add_shunt(context, element, part, step, buses[0])
        else:
            context.add_note(element, "Dropped, since all its conductors are ground")


def _has_wire(context: Context, line: CircuitElement, wire: int) -> bool:
    """Returns whether both ends of the wire are at ground or at conductors of enabled elements."""
    ends = line.pins[wire :: len(line.conductors[0])]
    return all(number == 0 or number in context.circuit.buses[bus].voltages for bus, number in ends)


def _reduce_matrix(element: CircuitElement, matrix: ComplexArray, pins: list[tuple[str, int]]) -> ComplexArray:
    """Returns the matrix over `pins`, each a bus and a conductor. The element's other pins are ground."""
    selection = np.array([[float(own == pin) for pin in pins] for own in element.pins])
    return selection.T @ matrix @ selection


def _is_close(first: NDArray[np.inexact], second: ComplexArray) -> bool:
    return bool(abs(first - second).max() <= _MATCH_TOLERANCE * abs(second).max())


def _add_shunt(context: Context, element: CircuitElement, identity: Identity, step: int, bus: str) -> None:
    conductors = element.list_conductors(bus)
    matrix = _reduce_matrix(element, element.admittances[step], [(bus, number) for number in conductors])
    first = element.conductors[0]
    ends = element.conductors[1] if len(element.conductors) == 2 else first[1:] + first[:1]
    legs = [
        leg if leg[0] else (leg[1], 0)
        for leg in zip(first[: element.phase_count], ends, strict=False)
        if leg[0] != leg[1]
    ]
    pattern = (incidence := make_incidence(legs, conductors)).T @ incidence
    admittance = complex(matrix.trace() / pattern.trace()) if legs else 0j
    wiring: dict[str, Any] = {"terminals": [legs]}
    if not legs or not _is_close(admittance * pattern, matrix):
        wiring = {"terminals": [[(number, 0) for number in conductors]], "admittance": list_entries(matrix)}
    status = int(all(list_statuses(element)) and element.step_states[step])
    attributes = {"node": context.get_node(bus), "status": status} | describe_shunt_admittance(admittance)
    context.network.add_element("shunt", identity, attributes, wiring)


def _add_generic_branch(
    context: Context, element: CircuitElement, identity: Identity, step: int, buses: list[str]
) -> None:
    terminals = [[(number, 0) for number in element.list_conductors(bus)] for bus in buses]
    if len(element.buses) == 2:
        ends, wiring = context.describe_ends(element), make_branch_wiring(element, terminals)
    elif any(element.open_indices):
        raise context.make_error(element, "with more than two windings, it cannot have an open terminal")
    else:
        ends = {"from_node": context.get_node(buses[0]), "to_node": context.get_node(buses[1])}
        ends, wiring = (
            ends | dict.fromkeys(("from_status", "to_status"), int(element.is_enabled)),
            {"terminals": terminals},
        )
    ends["from_status"] &= element.step_states[step]
    pins = [(bus, number) for bus in buses for number in element.list_conductors(bus)]
    wiring["admittance"] = list_entries(_reduce_matrix(element, element.admittances[step], pins))
    context.add_note(element, "Kept only as an admittance matrix, without a rating or a tap changer")
    context.network.add_element("generic_branch", identity, ends | dict.fromkeys(("r1", "x1", "g1", "b1"), 0), wiring)


def _describe_line(
    context: Context, element: CircuitElement, matrix: ComplexArray
) -> tuple[dict[str, float], list[list[Leg]]] | None:
    """Returns the attributes and terminals of an asym_line with that matrix, if there is one."""
    if element.kind not in ("line", "reactor", "capacitor", "fault"):
        return None
    first, second = element.conductors
    wires = sorted(
        (index for index, pair in enumerate(zip(first, second, strict=True)) if any(pair)), key=first.__getitem__
    )
    names = [_WIRE_NAMES.get(first[wire]) for wire in wires]
    if not wires or None in names or len(set(names)) < len(names):
        return None
    own = matrix[np.ix_(wires, wires)]
    series = -matrix[np.ix_(wires, [wire + len(first) for wire in wires])]
    if not _is_close(series.T, series):  # An asym_line has only the lower triangle.
        return None
    try:
        impedance = np.linalg.inv(series)
    except np.linalg.LinAlgError:
        return None
    susceptance = (own - series).imag
    susceptance[abs(susceptance) < _ROUNDING_ERROR * abs(series).max()] = 0
    # A disabled switch often has three phases between buses with fewer.
    kept = [index for index, wire in enumerate(wires) if _has_wire(context, element, wire)]
    matrices = {"r": impedance.real, "x": impedance.imag, "c": susceptance / (math.pi * context.circuit.frequency_hz)}
    attributes = {
        f"{symbol}_{names[row]}{names[column]}": round_value(entries[row][column], 10)
        for symbol, array in matrices.items()
        for entries in [array.tolist()]
        for row in kept
        for column in kept
        if column <= row
    }
    if element.rated_current > 0:
        attributes["i_n"] = round_value(element.rated_current)
    return attributes, [[(numbers[wires[index]], 0) for index in kept] for numbers in (first, second)]
