"""Imports a CIM100 distribution model by translating it into an OpenDSS script."""

import math
from collections import defaultdict
from pathlib import Path

from gridse.importer.cim_appliances import (
    add_compensator,
    add_generator,
    add_grounded_impedance,
    add_load,
    describe_source,
)
from gridse.importer.cim_lines import add_line, add_switch
from gridse.importer.cim_model import CimObject, read_objects
from gridse.importer.cim_script import ALL_PHASES, Script, format_properties, split_phase_code
from gridse.importer.cim_solution import set_source_solution
from gridse.importer.cim_transformers import add_transformer
from gridse.importer.network import Identity, ModelError, Network
from gridse.importer.opendss import convert_circuit
from gridse.importer.opendss_appliances import find_referenced_pins
from gridse.importer.opendss_circuit import Circuit, read_circuit, run_commands

_DEFAULT_FREQUENCY_HZ = 60
_SWITCH_KINDS = {"Switch", "Breaker", "Recloser", "LoadBreakSwitch", "Fuse", "Sectionaliser", "Disconnector", "Jumper"}
_LOAD_KINDS = {"EnergyConsumer", "ConformLoad", "NonConformLoad"}
_GENERATOR_KINDS = {"PowerElectronicsConnection", "SynchronousMachine"}
# These have a terminal, but no electrical effect.
_IDEAL_KINDS = {"BusbarSection", "Junction", "SurgeArrester", "FaultIndicator"}
_CONTROL_KINDS = {"TapChangerControl", "RegulatingControl", "Analog", "Discrete"}
_DESCRIPTIVE_NAMES = {"mRID", "name", "aliasName", "description", "sequenceNumber", "xPosition", "yPosition"}


def import_cim(path: Path) -> Network:
    objects = read_objects(path)
    sources = [source for source in objects if source.kind == "EnergySource"]
    if not sources:
        raise ModelError("expected a CIM100 distribution model in one file, with an EnergySource")
    frequencies = [own.get_positive("frequency") for own in objects if own.kind == "BaseFrequency"]
    frequency_hz = frequencies[0] if frequencies else _DEFAULT_FREQUENCY_HZ
    script = Script()
    circuit = f"new circuit.cim {format_properties(describe_source(script, sources[0]).items())}"
    script.commands += [f"set defaultbasefrequency={frequency_hz}", circuit]
    script.identities["vsource.source"] = sources[0].identity
    for source in sources[1:]:
        script.add_object("vsource", source.identity, describe_source(script, source))
    generators = [own for own in objects if own.kind in _GENERATOR_KINDS]
    sign = _find_generation_sign(generators)
    terminals = [own for own in objects if own.kind == "Terminal"]
    for equipment in dict.fromkeys(terminal.get_reference("ConductingEquipment") for terminal in terminals):
        _add_equipment(script, equipment, 2 * math.pi * frequency_hz, sign)
    script.commands.append("set controlmode=off")
    if bases := {own.get_positive("nominalVoltage") / 1e3 for own in objects if own.kind == "BaseVoltage"}:
        script.commands += [f"set voltagebases={sorted(bases)}", "calcvoltagebases"]

    network = convert_circuit(
        _solve_script(script),
        lambda name: script.identities.get(name.lower(), Identity(name, name)),
    )
    _add_coordinates(terminals, network)
    set_source_solution(objects, network)
    network.notes.pop("Dropped RegControl", None)
    _add_unread_data(objects, network)
    if generators:
        direction = "produced" if sign > 0 else "consumed"
        network.notes[f"Positive p and q are read as {direction}"] += [own.identity.name for own in generators]
    return network


def _add_unread_data(objects: list[CimObject], network: Network) -> None:
    """Lists by class each attribute that no reader has used, unless it is empty or 0."""
    owners, attributes = defaultdict[str, list[str]](list), defaultdict[str, set[str]](set)
    for own in objects:
        names = own.values.keys() - own.read_names - _DESCRIPTIVE_NAMES
        if own.kind in _CONTROL_KINDS | _IDEAL_KINDS:
            network.notes[f"Dropped {own.kind}"].append(own.identity.name)
        elif names := {name for name in names if own.values[name].strip("0.")}:
            owners[own.kind].append(own.identity.name)
            attributes[own.kind] |= names
    for kind, owner_names in owners.items():
        network.notes[f"Ignored {', '.join(sorted(attributes[kind]))} of {kind}"] = owner_names


def _solve_script(script: Script) -> Circuit:
    """CIM gives a generator no connection. It is a grounded wye, unless its bus has no path to ground."""
    circuit = read_circuit(lambda: run_commands(script.commands))
    pins = find_referenced_pins(circuit)
    edits = [
        f"edit {element.name} conn=delta"
        for element in circuit.elements
        if element.kind == "generator" and element.phase_count == len(ALL_PHASES) and (element.buses[0], 0) not in pins
    ]
    return read_circuit(lambda: run_commands([*script.commands, *edits])) if edits else circuit


def _check_terminal_phases(equipment: CimObject) -> None:
    """The readers take the phases from the objects for single phases or tanks, and assume all three without any."""
    if any(kind.endswith("Phase") or kind == "TransformerTank" for kind in equipment.referrers):
        return
    for terminal in equipment.list_referrers("Terminal"):
        if not set(split_phase_code(code := terminal.get_text("phases", "ABC"))) >= set(ALL_PHASES):
            raise equipment.make_error(f"its Terminal.phases is {code}, which needs an object for each of its phases")


def _find_generation_sign(generators: list[CimObject]) -> float:
    """The standard counts production as negative, but the common exporters do not. Only a battery can consume."""
    producers = [own for own in generators if own.references.get("PowerElectronicsUnit", own).kind != "BatteryUnit"]
    return -1 if sum(own.get_number("p", 0) for own in producers) < 0 else 1


def _add_equipment(script: Script, equipment: CimObject, angular_frequency: float, generation_sign: float) -> None:
    if equipment.kind not in _IDEAL_KINDS:
        _check_terminal_phases(equipment)
    if equipment.kind == "SeriesCompensator" and len(equipment.list_referrers("Terminal")) == 1:
        add_grounded_impedance(script, equipment)
    elif equipment.kind in ("ACLineSegment", "SeriesCompensator"):
        add_line(script, equipment, angular_frequency)
    elif equipment.kind in _SWITCH_KINDS:
        add_switch(script, equipment)
    elif equipment.kind == "PowerTransformer":
        add_transformer(script, equipment)
    elif equipment.kind in _LOAD_KINDS:
        add_load(script, equipment)
    elif equipment.kind in _GENERATOR_KINDS:
        add_generator(script, equipment, generation_sign)
    elif equipment.kind == "LinearShuntCompensator":
        add_compensator(script, equipment)
    elif equipment.kind not in _IDEAL_KINDS | {"EnergySource"}:
        raise equipment.make_error("this class of equipment is not supported")


def _add_coordinates(terminals: list[CimObject], network: Network) -> None:
    """A terminal is at the corresponding point of its equipment, or at an end of its route. (0, 0) is unknown."""
    nodes = {element.identity.external_id for element in network.elements["node"]}
    for terminal in terminals:
        location = terminal.get_reference("ConductingEquipment").references.get("Location")
        points = location.list_referrers("PositionPoint", "sequenceNumber") if location else []
        node = terminal.references.get("ConnectivityNode")
        if points and node and node.identity.external_id in nodes:
            number = int(terminal.get_number("sequenceNumber", 1))
            is_one_to_one = len(points) == len(terminal.get_reference("ConductingEquipment").list_referrers("Terminal"))
            point = points[number - 1 if number == 1 or (is_one_to_one and number <= len(points)) else -1]
            if any(position := (point.get_number("xPosition", 0), point.get_number("yPosition", 0))):
                network.coordinates.setdefault(node.identity.external_id, position)
