"""Converts sources, loads and generators.

gridse has three load types, and OpenDSS has many more, with voltage ranges and inverter controls. So each leg gets the
nearest type, and the specified power with which it draws the current of OpenDSS's solution.
"""

import cmath
import math
from collections import defaultdict
from itertools import zip_longest
from typing import Any

import numpy as np

from gridse.importer.network import Leg, round_value
from gridse.importer.opendss_circuit import Circuit, CircuitElement, ComplexArray
from gridse.importer.opendss_context import Context, list_entries, list_statuses, make_incidence

_CONSTANT_POWER, _CONSTANT_IMPEDANCE, _CONSTANT_CURRENT = 0, 1, 2
_EXPONENTS = {_CONSTANT_POWER: 0, _CONSTANT_IMPEDANCE: 2, _CONSTANT_CURRENT: 1}
_LOAD_TYPES = {"1": _CONSTANT_POWER, "2": _CONSTANT_IMPEDANCE, "5": _CONSTANT_CURRENT}
_GENERATOR_TYPES = {"1": _CONSTANT_POWER, "2": _CONSTANT_IMPEDANCE}
_LOAD_KINDS = {"load", "indmach012"}
# Relative to the rated voltage. Below the first, a constant power could be beyond the point of voltage collapse.
_MIN_CONSTANT_POWER_VOLTAGE = 0.8
_MIN_ENERGIZED_VOLTAGE = 1e-3
_PHASE_SHIFT = 2 * math.pi / 3


def _list_legs(context: Context, element: CircuitElement) -> list[Leg]:
    first, count = element.conductors[0], element.phase_count
    if len(element.buses) > 1:
        if len(element.buses) > 2 or (any(element.conductors[1]) and element.buses[0] != element.buses[1]):
            raise context.make_error(element, "a source or converter between two buses is not supported")
        return list(zip(first, element.conductors[1], strict=True))
    if element.properties.get("conn") == "delta":
        return [(first[phase], first[(phase + 1) % len(first)]) for phase in range(count)]
    return [(first[phase], first[count] if count < len(first) else 0) for phase in range(count)]


def _orient_legs(context: Context, element: CircuitElement) -> list[Leg]:
    """Returns legs that start at different phases."""
    legs: dict[int, int] = {}
    for leg in _list_legs(context, element):
        if leg[0] == leg[1]:
            continue
        start = next((end for end in leg if 1 <= end <= 3 and end not in legs), None)
        if start is None:
            raise context.make_error(element, f"the leg {leg[0]}-{leg[1]} needs a phase of its own among nodes 1 to 3")
        legs[start] = sum(leg) - start
    return list(legs.items())


def convert_source(context: Context, element: CircuitElement) -> None:
    legs, properties = _list_legs(context, element), element.properties
    starts = [first for first, _ in legs]
    is_positive = starts in ([1, 2, 3], [2, 3, 1], [3, 1, 2]) and properties["sequence"].startswith("pos")
    if not is_positive and starts not in ([1], [2], [3]):
        raise context.make_error(element, "a source needs one phase, or three in positive sequence, on nodes 1 to 3")
    if element.is_enabled and not math.isclose(float(properties["frequency"]), context.circuit.frequency_hz):
        frequencies = f"{properties['frequency']} Hz, and that of the circuit {context.circuit.frequency_hz:g} Hz"
        raise context.make_error(element, f"its frequency is {frequencies}")
    admittance = element.admittances[0][: len(legs), : len(legs)]
    u_rated = 1e3 * float(properties["basekv"]) / math.sqrt(len(legs))
    positive = complex(admittance[0] @ np.exp(-1j * _PHASE_SHIFT * np.arange(len(legs))))
    attributes = {
        "node": context.get_node(element.buses[0]),
        "status": int(all(list_statuses(element))),
        "u_ref": float(properties["pu"]),
        "u_ref_angle": math.radians(float(properties["angle"])) + _PHASE_SHIFT * (starts[0] - 1),
        "sk": round_value(len(legs) * u_rated**2 * abs(positive)),
    }
    wiring = {"terminals": [legs], "admittance": list_entries(admittance), "u_rated": round_value(u_rated)}
    context.network.add_element("source", context.get_identity(element.name), attributes, wiring)


def find_referenced_pins(circuit: Circuit) -> set[tuple[str, int]]:
    """Returns ground at each bus of a grounded island, and each further conductor that a branch has."""
    neighbors = defaultdict(list)
    pending = []
    pins = set()
    for element in circuit.elements:
        if element.kind == "vsource" or element.windings or element.kind == "autotrans":
            terminals = zip(element.buses, element.conductors, strict=True)
            counts = [max(element.phase_count, 2) if winding.is_delta else None for winding in element.windings]
            pending += [bus for (bus, numbers), count in zip_longest(terminals, counts) if 0 in numbers[:count]]
        elif not element.is_appliance and len(set(element.buses)) == 2:
            neighbors[element.buses[0]].append(element.buses[1])
            neighbors[element.buses[1]].append(element.buses[0])
        elif not element.is_appliance and any(number > 3 for number in element.conductors[0]):
            pending.append(element.buses[0])  # a grounding impedance
        if not element.is_appliance:
            pins |= {pin for pin in element.pins if pin[1] > 3}
    while pending:
        if (pin := (pending.pop(), 0)) not in pins:
            pins.add(pin)
            pending += neighbors[pin[0]]
    return pins


def _has_floating_star(context: Context, bus: str, legs: list[Leg]) -> bool:
    """Constant powers do not determine the voltage of a star point through which no other current can return."""
    return any(not 1 <= second <= 3 and (bus, second) not in context.referenced_pins for _, second in legs)


def convert_appliance(context: Context, element: CircuitElement) -> None:
    legs, properties, bus = _orient_legs(context, element), element.properties, context.circuit.buses[element.buses[0]]
    if not legs:
        context.add_note(element, "Dropped, since both ends of each leg are at one conductor")
        return
    is_load = element.kind in _LOAD_KINDS
    is_wye = properties.get("conn") != "delta" and element.phase_count > 1
    u_rated = 1e3 * float(properties.get("kv", 0)) / (math.sqrt(3) if is_wye else 1) or bus.base_voltage
    own_type = (_LOAD_TYPES if element.kind == "load" else _GENERATOR_TYPES).get(properties.get("model", ""))
    is_floating = _has_floating_star(context, element.buses[0], legs)
    load_type = _CONSTANT_IMPEDANCE if is_floating else own_type or _CONSTANT_POWER
    powers = np.full(len(legs), element.nominal_power / len(legs), complex)

    voltages = np.array([bus.voltages.get(first, 0j) - bus.voltages.get(second, 0j) for first, second in legs])
    ratios = abs(voltages) / u_rated
    is_live = ratios > _MIN_ENERGIZED_VOLTAGE
    status = int(all(list_statuses(element)))
    if status and any(element.open_indices):  # OpenDSS keeps injecting a current into such a conductor.
        raise context.make_error(element, "only some of its conductors are open; open those of a line instead")
    if status and is_live.any():
        if ratios.min() < _MIN_CONSTANT_POWER_VOLTAGE:
            load_type = _CONSTANT_IMPEDANCE
        weights = ratios ** _EXPONENTS[load_type]
        solved_powers = _compute_leg_powers(element, legs, voltages, weights * is_live)
        powers[is_live] = (1 if is_load else -1) * solved_powers[is_live] / weights[is_live]
        limits = float(properties.get("vminpu", 0)), float(properties.get("vmaxpu", math.inf))
        if own_type != _CONSTANT_IMPEDANCE and (
            own_type != load_type or ratios.min() < limits[0] or ratios.max() > limits[1]
        ):
            context.add_note(element, "Its dependence on the voltage is simplified, at the power of the solution")

    identity = context.get_identity(element.name)
    if identity.external_id not in context.appliances:
        component = "asym_load" if is_load else "asym_gen"
        attributes = {"node": context.get_node(element.buses[0]), "status": status, "type": load_type}
        wiring: dict[str, Any] = {"terminals": [[]]} | ({"u_rated": round_value(u_rated)} if load_type else {})
        context.network.add_element(
            component, identity, attributes | {"p_specified": [None] * 3, "q_specified": [None] * 3}, wiring
        )
        context.appliances[identity.external_id] = context.network.elements[component][-1]
    # Elements with one identity are the legs of one appliance.
    appliance = context.appliances[identity.external_id]
    assert appliance.wiring is not None
    appliance.wiring["terminals"][0] += legs
    for (first, _), power in zip(legs, powers.tolist(), strict=True):
        digit_count = 8 - math.floor(math.log10(abs(power))) if cmath.isfinite(power) and abs(power) > 1 else 8
        appliance.attributes["p_specified"][first - 1] = round(power.real, digit_count) + 0.0
        appliance.attributes["q_specified"][first - 1] = round(power.imag, digit_count) + 0.0


def _compute_leg_powers(element: CircuitElement, legs: list[Leg], voltages: ComplexArray, weights: Any) -> ComplexArray:
    """Returns the consumed powers that give the element's currents. A delta's are near the ratios of `weights`."""
    assert element.currents is not None
    conductors = [first for first, _ in legs]
    currents = make_incidence([(number, 0) for number in element.conductors[0]], conductors).T @ element.currents
    if len(element.buses) > 1:
        currents -= make_incidence([(number, 0) for number in element.conductors[1]], conductors).T @ element.currents
    incidence = make_incidence(legs, conductors).T
    leg_currents = currents if len(legs) == 1 else np.linalg.lstsq(incidence, currents)[0]
    if len(legs) > 1 and not incidence.sum(axis=0).any():
        total = (voltages * leg_currents.conj()).sum()
        shares = np.divide(weights / weights.sum(), voltages, where=weights > 0, out=np.zeros(len(legs), complex))
        leg_currents += (np.conj(total * shares) - leg_currents).mean()
    return voltages * leg_currents.conj()
