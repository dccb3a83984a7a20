"""Translates CIM's lines and switches."""

from gridse.importer.cim_model import CimObject
from gridse.importer.cim_script import (
    ALL_PHASES,
    Script,
    Value,
    describe_service,
    get_conductor,
    list_terminals,
    open_disconnected_terminals,
)

# CIM's switches are ideal, and a sensor needs a branch with an impedance.
_IDEAL_CONNECTION: dict[str, Value] = {"length": 1, "r1": 1e-6, "r0": 1e-6, "x1": 0, "x0": 0, "c1": 0, "c0": 0}
_MICROSIEMENS = 1e6


def _find_rated_current(equipment: CimObject) -> float:
    """Returns the lowest current limit, which is the continuous one, or 0."""
    owners = [equipment, *equipment.list_referrers("Terminal")]
    limit_sets = [limit_set for owner in owners for limit_set in owner.list_referrers("OperationalLimitSet")]
    limits = [
        limit.get_number("value", 0) for limit_set in limit_sets for limit in limit_set.list_referrers("CurrentLimit")
    ]
    return min(filter(None, limits), default=equipment.get_number("ratedCurrent", 0))


def _add_line(script: Script, equipment: CimObject, ends: list[list[int]], properties: dict[str, Value]) -> str:
    terminals = list_terminals(equipment, 2)
    buses = [script.format_terminal(*end) for end in zip(terminals, ends, strict=True)]
    header: dict[str, Value] = {"phases": len(ends[0]), "bus1": buses[0], "bus2": buses[1]}
    trailer = {"normamps": _find_rated_current(equipment)} | describe_service(equipment)
    name = script.add_object("line", equipment.identity, header | properties | trailer)
    open_disconnected_terminals(script, f"line.{name}", terminals)
    return name


def add_switch(script: Script, switch: CimObject) -> None:
    poles = switch.list_referrers("SwitchPhase")
    ends = [[get_conductor(pole, side) for pole in poles] or list(ALL_PHASES) for side in ("phaseSide1", "phaseSide2")]
    name = _add_line(script, switch, ends, _IDEAL_CONNECTION)
    # The solved states by conductor, or by None for the whole switch. They replace all others.
    solved = {
        get_conductor(state) if state.get_text("phase") else None: state.get_flag("open")
        for state in switch.list_referrers("SvSwitch")
        if "open" in state.values
    }
    # A normal state applies only if neither the switch nor that pole has a present one.
    has_pole_states = bool(poles) and all("closed" in pole.values for pole in poles)
    is_open = switch.get_flag("open", switch.get_flag("normalOpen") and not has_pole_states)
    pole_states = [
        is_open or not pole.get_flag("closed", not pole.get_flag("normalOpen") or "open" in switch.values)
        for pole in poles
    ] or [is_open] * len(ALL_PHASES)
    for number, (conductor, is_pole_open) in enumerate(zip(ends[0], pole_states, strict=True), 1):
        if solved.get(conductor, solved.get(None, is_pole_open)):
            script.commands.append(f"open line.{name} 2 {number}")


def add_line(script: Script, line: CimObject, angular_frequency: float) -> None:
    wires = line.list_referrers("ACLineSegmentPhase", "sequenceNumber")
    conductors = [get_conductor(wire) for wire in wires] or list(ALL_PHASES)
    impedance = line.references.get("PerLengthImpedance")
    if line.get_number("length", 1) == 0 and not (line.get_number("r", 0) or line.get_number("x", 0)):
        conductors = [conductor for conductor in conductors if conductor]
        properties = _IDEAL_CONNECTION
    elif impedance and impedance.kind == "PerLengthPhaseImpedance":
        properties = _describe_matrices(impedance, angular_frequency) | {"length": line.get_positive("length")}
        count = int(impedance.get_positive("conductorCount"))
        if count != len(conductors):
            conductors = [conductor for conductor in conductors if conductor]
        if count != len(conductors):
            raise line.make_error(f"it has {len(conductors)} phases, and its impedance matrix {count}")
    elif spacing := None if impedance else line.references.get("WireSpacingInfo"):
        conductors = [conductor for conductor in conductors if conductor]
        geometry = _add_geometry(script, line, spacing, wires)
        properties = {"geometry": geometry, "units": "m", "length": line.get_positive("length")}
    else:
        conductors = [conductor for conductor in conductors if conductor]
        properties = _describe_sequences(impedance or line) | {
            "length": line.get_positive("length") if impedance else 1
        }
    _add_line(script, line, [conductors, conductors], properties)


def _describe_sequences(owner: CimObject) -> dict[str, Value]:
    r1, x1, b1 = owner.get_number("r"), owner.get_number("x"), owner.get_number("bch", 0)
    zero = {
        "r0": owner.get_number("r0", r1),
        "x0": owner.get_number("x0", x1),
        "b0": _MICROSIEMENS * owner.get_number("b0ch", b1),
    }
    return {"r1": r1, "x1": x1, "b1": _MICROSIEMENS * b1, **zero}


def _describe_matrices(impedance: CimObject, angular_frequency: float) -> dict[str, Value]:
    count = int(impedance.get_positive("conductorCount"))
    entries = {}
    for entry in impedance.list_referrers("PhaseImpedanceData"):
        row, column = int(entry.get_positive("row")), int(entry.get_positive("column"))
        entries[max(row, column), min(row, column)] = entry
    if len(entries) != count * (count + 1) // 2 or max(entries)[0] != count:
        raise impedance.make_error(f"expected the lower triangle of a matrix of {count} conductors")

    def format_matrix(name: str, scale: float) -> str:
        rows = (
            [scale * entries[row, column].get_number(name, 0) for column in range(1, row + 1)]
            for row in range(1, count + 1)
        )
        return "[" + " | ".join(" ".join(map(str, row)) for row in rows) + "]"

    return {
        "rmatrix": format_matrix("r", 1),
        "xmatrix": format_matrix("x", 1),
        "cmatrix": format_matrix("b", 1e9 / angular_frequency),
    }


def _add_geometry(script: Script, line: CimObject, spacing: CimObject, wires: list[CimObject]) -> str:
    positions = spacing.list_referrers("WirePosition", "sequenceNumber")
    if len(positions) != len(wires):
        raise line.make_error(f"it has {len(wires)} wires, and its WireSpacingInfo {len(positions)} positions")
    placed_wires = sorted(zip(wires, positions, strict=True), key=lambda pair: get_conductor(pair[0]) == 0)
    infos = [wire.get_reference("WireInfo") for wire, _ in placed_wires]
    phase_count = sum(get_conductor(wire) != 0 for wire in wires)
    key = (phase_count, *infos, *(position for _, position in placed_wires))
    if key not in script.definitions:
        members = [f"nconds={len(wires)} nphases={phase_count}"]
        for number, (info, (_, position)) in enumerate(zip(infos, placed_wires, strict=True), 1):
            x, height = position.get_number("xCoord"), position.get_number("yCoord")
            members.append(f"cond={number} {_add_wire(script, info)} x={x} h={height} units=m")
        script.definitions[key] = script.add_object("linegeometry", None, {})
        script.commands[-1] += " ".join([*members, "reduce=yes"])
    return script.definitions[key]


def _add_wire(script: Script, info: CimObject) -> str:
    """Returns the property of a geometry that refers to the wire."""
    resistance = next((info.get_number(name) for name in ("rAC50", "rAC75", "rAC25") if name in info.values), None)
    properties: dict[str, Value] = dict.fromkeys(("runits", "gmrunits", "radunits"), "m")
    properties |= {
        "rac": resistance or info.get_positive("rDC20"),
        "gmrac": info.get_positive("gmr"),
        "radius": info.get_positive("radius"),
    }
    if "rDC20" in info.values:
        properties["rdc"] = info.get_number("rDC20")
    if info.kind == "OverheadWireInfo":
        return "wire=" + script.add_object("wiredata", None, properties)
    properties |= {
        "epsr": info.get_number("relativePermittivity", 2.3),
        "inslayer": info.get_positive("insulationThickness"),
        "diains": info.get_positive("diameterOverInsulation"),
        "diacable": info.get_positive("diameterOverJacket"),
    }
    if info.kind == "TapeShieldCableInfo":
        shield = {
            "diashield": info.get_positive("diameterOverScreen") + 2 * info.get_positive("tapeThickness"),
            "tapelayer": info.get_positive("tapeThickness"),
            "tapelap": info.get_number("tapeLap"),
        }
        return "tscable=" + script.add_object("tsdata", None, properties | shield)
    strands = {
        "k": int(info.get_positive("neutralStrandCount")),
        "diastrand": 2 * info.get_positive("neutralStrandRadius"),
        "gmrstrand": info.get_positive("neutralStrandGmr"),
        "rstrand": info.get_positive("neutralStrandRDC20"),
    }
    return "cncable=" + script.add_object("cndata", None, properties | strands)
