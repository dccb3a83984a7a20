"""Translates CIM's sources, loads, generators and shunt compensators."""

import math

from gridse.importer.cim_model import CimObject
from gridse.importer.cim_script import ALL_PHASES, Script, Value, describe_service, get_conductor, list_terminals

# CIM gives no range outside which a load turns into an impedance.
_VOLTAGE_RANGE: dict[str, Value] = {"vminpu": 0.6, "vmaxpu": 2}
_ZIP_PARTS = ("ConstantImpedance", "ConstantCurrent", "ConstantPower")
_PURE_MODELS = {(1, 0, 0) * 2: 2, (0, 1, 0) * 2: 5, (0, 0, 1) * 2: 1}
_MIN_SOURCE_REACTANCE = 1e-6
_UNGROUNDED_NEUTRAL = 4


def describe_source(script: Script, source: CimObject) -> dict[str, Value]:
    if len(source.list_referrers("EnergySourcePhase")) not in (0, len(ALL_PHASES)):
        raise source.make_error("a source needs three phases")
    nominal = source.get_positive("nominalVoltage")
    r1, x1 = source.get_number("r", 0), source.get_number("x", 0) or _MIN_SOURCE_REACTANCE
    return {
        "bus1": script.format_terminal(list_terminals(source, 1)[0], ALL_PHASES),
        "basekv": nominal / 1e3,
        "pu": source.get_number("voltageMagnitude", nominal) / nominal,
        "angle": math.degrees(source.get_number("voltageAngle", 0)),
        "r1": r1,
        "x1": x1,
        "r0": source.get_number("r0", r1),
        "x0": source.get_number("x0", 0) or x1,
        **describe_service(source),
    }


def _get_base_voltage(equipment: CimObject) -> float:
    if "BaseVoltage" in equipment.references or "ratedU" not in equipment.values:
        return equipment.get_reference("BaseVoltage").get_positive("nominalVoltage")
    return equipment.get_positive("ratedU")


def _describe_leg(script: Script, equipment: CimObject, phase: CimObject | None, is_delta: bool) -> dict[str, Value]:
    """Returns the connection of one phase of the equipment, or of all three."""
    terminal, base_voltage = list_terminals(equipment, 1)[0], _get_base_voltage(equipment)
    if phase is None:
        return {
            "phases": 3,
            "bus1": script.format_terminal(terminal, ALL_PHASES),
            "conn": "delta" if is_delta else "wye",
            "kv": base_voltage / 1e3,
        }
    first = get_conductor(phase)
    if phase.get_text("phase").startswith("s"):
        # The base of a split-phase secondary is given as 120, 208 or 240 V.
        to_ground = base_voltage / (1 if base_voltage < 150 else math.sqrt(3) if base_voltage < 220 else 2)
        second, voltage = (3 - first, 2 * to_ground) if is_delta else (0, to_ground)
    else:
        second, voltage = (first % 3 + 1, base_voltage) if is_delta else (0, base_voltage / math.sqrt(3))
    return {
        "phases": 1,
        "bus1": script.format_terminal(terminal, (first, second)),
        "conn": "delta",
        "kv": voltage / 1e3,
    }


def _has_repeated_total(equipment: CimObject, phases: list[CimObject]) -> bool:
    """OpenDSS exports a single leg between two phases as both phases, each with the whole power."""
    totals = [equipment.get_number(name, 0) for name in "pq"]
    return (
        len(phases) == 2
        and any(totals)
        and all([phase.get_number(name, 0) for name in "pq"] == totals for phase in phases)
    )


def _add_powers(script: Script, kind: str, equipment: CimObject, sign: float, model: dict[str, Value]) -> None:
    phases = equipment.list_referrers("EnergyConsumerPhase" if kind == "load" else f"{equipment.kind}Phase")
    phases = sorted((phase for phase in phases if get_conductor(phase) != 0), key=get_conductor)
    is_delta = equipment.get_text("phaseConnection") == "D" or any(phase.get_text("phase") == "s12" for phase in phases)
    if _has_repeated_total(equipment, phases):
        # The leg between A and C starts at C.
        is_delta, phases = True, [phases[get_conductor(phases[1]) - get_conductor(phases[0]) - 1]]
    for phase in phases or [None]:  # type: ignore[list-item]
        p, q = (equipment.get_number(name, 0) / max(len(phases), 1) for name in "pq")
        if phase:
            p, q = phase.get_number("p", p), phase.get_number("q", q)
        connection = _describe_leg(script, equipment, phase, is_delta)
        powers: dict[str, Value] = {"kw": sign * p / 1e3, "kvar": sign * q / 1e3}
        script.add_object(
            kind, equipment.identity, connection | powers | model | _VOLTAGE_RANGE | describe_service(equipment)
        )


def add_load(script: Script, load: CimObject) -> None:
    response = load.references.get("LoadResponse")
    model: dict[str, Value] = {}
    if response and response.get_flag("exponentModel"):
        model = {
            "model": 4,
            "cvrwatts": response.get_number("pVoltageExponent", 0),
            "cvrvars": response.get_number("qVoltageExponent", 0),
        }
    elif response:
        shares: list[float] = []
        for power in "pq":
            parts = [response.get_number(power + part, 0) for part in _ZIP_PARTS]
            shares += [part / sum(parts) for part in parts] if sum(parts) else [0, 0, 1]
        pure_model = next((number for key, number in _PURE_MODELS.items() if list(key) == shares), None)
        model = {"model": pure_model} if pure_model else {"model": 8, "zipv": [*shares, 0]}
    _add_powers(script, "load", load, 1, model)


def add_generator(script: Script, generator: CimObject, sign: float) -> None:
    _add_powers(script, "generator", generator, sign, {})


def add_grounded_impedance(script: Script, compensator: CimObject) -> None:
    """OpenDSS exports a shunt reactor as a SeriesCompensator with one terminal."""
    bus = script.format_terminal(list_terminals(compensator, 1)[0], ALL_PHASES)
    properties: dict[str, Value] = {"bus1": bus, "r": compensator.get_number("r"), "x": compensator.get_number("x")}
    script.add_object("reactor", compensator.identity, properties | describe_service(compensator))


def _count_closed_sections(compensator: CimObject, phases: list[CimObject], section_count: int) -> float:
    states = compensator.list_referrers("SvShuntCompensatorSections")
    sources = (
        (states, "sections"),
        (phases, "sections"),
        ([compensator], "sections"),
        (phases, "normalSections"),
        ([compensator], "normalSections"),
    )
    for owners, name in sources:
        if counts := {owner.get_number(name) for owner in owners if name in owner.values}:
            if len(counts) > 1:
                raise compensator.make_error(f"its phases must have equal {name}, got {sorted(counts)}")
            return counts.pop()
    return section_count


def add_compensator(script: Script, compensator: CimObject) -> None:
    phases = compensator.list_referrers("LinearShuntCompensatorPhase")
    terminal, is_delta = list_terminals(compensator, 1)[0], compensator.get_text("phaseConnection") == "D"
    conductors = [get_conductor(phase) for phase in phases] or list(ALL_PHASES)
    if is_delta and len(conductors) < len(ALL_PHASES):
        if len(conductors) > 1:
            raise compensator.make_error("a delta needs one phase or three")
        conductors.append(conductors[0] % 3 + 1)
    section_count = int(compensator.get_number("maximumSections", 1)) or 1
    closed_count = _count_closed_sections(compensator, phases, section_count)
    kv, susceptance = compensator.get_positive("nomU") / 1e3, compensator.get_number("bPerSection")
    properties: dict[str, Value] = {
        "phases": len(phases) or 3,
        "bus1": script.format_terminal(terminal, conductors),
        "kv": kv,
    }
    if is_delta:
        properties["conn"] = "delta"
    elif not compensator.get_flag("grounded", True):
        properties["bus2"] = script.format_terminal(terminal, [_UNGROUNDED_NEUTRAL] * len(conductors))
    kvar = 1e3 * abs(susceptance) * kv**2
    if susceptance < 0:
        properties |= {"kvar": kvar * (closed_count or 1), "enabled": "yes" if closed_count else "no"}
    else:
        states = [int(section < closed_count) for section in range(section_count)]
        properties |= {"numsteps": section_count, "kvar": [kvar] * section_count, "states": states}
    script.add_object(
        "reactor" if susceptance < 0 else "capacitor", compensator.identity, properties | describe_service(compensator)
    )
