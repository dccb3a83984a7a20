"""Converts a solved OpenDSS circuit into a per-phase network."""

import math
from collections.abc import Callable
from itertools import combinations
from pathlib import Path

from gridse.importer.network import Identity, ModelError, Network, round_value
from gridse.importer.opendss_appliances import convert_appliance, convert_source, find_referenced_pins
from gridse.importer.opendss_branches import convert_linear_element
from gridse.importer.opendss_circuit import Bus, Circuit, is_plausible_base, read_circuit, run_file
from gridse.importer.opendss_context import Context
from gridse.importer.opendss_transformers import convert_transformer

# In V. A lower one is induced, or that of a neutral with a phase's number.
_MIN_SUPPLIED_VOLTAGE = 50


def import_opendss(path: Path) -> Network:
    return convert_circuit(read_circuit(lambda: run_file(path.resolve())), lambda name: Identity(name, name))


def convert_circuit(circuit: Circuit, get_identity: Callable[[str], Identity]) -> Network:
    """`get_identity` takes the name of a bus, or that of an element with its class, such as Line.l1."""
    network = Network(circuit.frequency_hz, is_three_phase=True)
    referenced_pins = find_referenced_pins(circuit)
    for name, bus in circuit.buses.items():
        identity = get_identity(name)
        is_grounded = (name, 0) in referenced_pins
        if base := _find_better_base(circuit, bus, is_grounded):
            bus.base_voltage = base
            quantity = "phases" if is_grounded else "line-to-line voltage"
            network.notes[f"Its voltage base is replaced by that of its {quantity}"].append(identity.name)
        if not bus.base_voltage > 0:
            raise ModelError(f"bus {identity.name}: it has no voltage base; add `set voltagebases` and `calcv`")
        network.add_element("node", identity, {"u_rated": round_value(bus.base_voltage * math.sqrt(3))})
        phases = {number - 1: value / bus.base_voltage for number, value in bus.voltages.items() if number <= 3}
        network.source_voltages[identity.external_id] = phases
        if bus.position:
            network.coordinates[identity.external_id] = bus.position

    context = Context(circuit, network, get_identity, referenced_pins)
    for element in circuit.elements:
        if element.kind == "vsource":
            convert_source(context, element)
        elif element.is_appliance:
            convert_appliance(context, element)
        elif element.admittances:
            convert_linear_element(context, element)
        else:
            convert_transformer(context, element)
    # After the elements, because an invalid one also distorts the voltages.
    for name in (name for name in circuit.buses if (name, 0) in referenced_pins):
        _check_voltage_base(circuit.buses[name], get_identity(name).name)
    _add_notes(circuit, get_identity, network)
    return network


def _find_better_base(circuit: Circuit, bus: Bus, is_grounded: bool) -> float | None:
    """OpenDSS chooses a base by the first conductor's voltage to ground, which may be a neutral's or float."""
    phases = [voltage for number, voltage in bus.voltages.items() if number <= 3]
    voltage = max((abs(first - second) for first, second in combinations(phases, 2)), default=0) / math.sqrt(3)
    if is_grounded:
        voltage = _find_contradicting_voltage(bus) or 0
    nearest = min(circuit.base_voltages, key=lambda base: abs(voltage / base - 1), default=0)
    return nearest if is_plausible_base(nearest, voltage) and not is_plausible_base(bus.base_voltage, voltage) else None


def _find_contradicting_voltage(bus: Bus) -> float | None:
    """Returns a grounded bus's voltage without load, unless its base fits that."""
    voltage = max(map(abs, bus.no_load_voltages), default=0)
    line_voltages = [abs(first - second) / math.sqrt(3) for first, second in combinations(bus.no_load_voltages, 2)]
    is_plausible = any(is_plausible_base(bus.base_voltage, own) for own in (voltage, *line_voltages))
    return None if voltage < _MIN_SUPPLIED_VOLTAGE or is_plausible else voltage


def _check_voltage_base(bus: Bus, name: str) -> None:
    if voltage := _find_contradicting_voltage(bus):
        kv = voltage * math.sqrt(3) / 1e3
        raise ModelError(
            f"bus {name}: no voltage base fits its {voltage:.0f} V to ground; add about {kv:.3g} to `set voltagebases`"
        )


def _add_notes(circuit: Circuit, get_identity: Callable[[str], Identity], network: Network) -> None:
    for name in circuit.control_names:
        network.notes[f"Dropped {name.partition('.')[0]}"].append(name)
    for name in circuit.outside_names:
        network.notes["Dropped, since it is disabled and no enabled element has its bus"].append(
            get_identity(name).name
        )
    if not circuit.have_controls_settled:
        network.notes["The controls did not settle, and their last states are kept"] += circuit.control_names[:1]
