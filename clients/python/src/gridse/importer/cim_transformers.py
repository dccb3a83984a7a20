"""Translates CIM's transformers: those with three-phase ends, and banks of tanks."""

import math
from itertools import combinations

from gridse.importer.cim_model import CimObject
from gridse.importer.cim_script import (
    ALL_PHASES,
    Script,
    Value,
    describe_service,
    format_properties,
    open_disconnected_terminals,
    split_phase_code,
)

_UNGROUNDED_NEUTRAL = 4


def add_transformer(script: Script, transformer: CimObject) -> None:
    tanks = transformer.list_referrers("TransformerTank")
    if not tanks:
        ends = transformer.list_referrers("PowerTransformerEnd", "endNumber")
        _add_unit(script, transformer, ends, ends)
    for tank in tanks:
        assets = [
            asset.references["AssetInfo"] for asset in tank.list_referrers("Asset") if "AssetInfo" in asset.references
        ]
        info = assets[0] if assets else tank.get_reference("TransformerTankInfo")
        _add_unit(
            script,
            tank,
            tank.list_referrers("TransformerTankEnd", "endNumber"),
            info.list_referrers("TransformerEndInfo", "endNumber"),
        )


def _add_unit(script: Script, unit: CimObject, ends: list[CimObject], nameplates: list[CimObject]) -> None:
    if len(ends) not in (2, 3) or len(ends) != len(nameplates):
        raise unit.make_error(
            f"expected two or three ends, each with a nameplate, got {len(ends)} and {len(nameplates)}"
        )
    is_tank = unit.kind == "TransformerTank"
    codes = [split_phase_code(end.get_text("orderedPhases", end.get_text("phases", "ABC"))) for end in ends]
    phase_count = 3 if all(set(code) >= set(ALL_PHASES) for code in codes) else 1
    base_power = nameplates[0].get_positive("ratedS")
    bases = [nameplate.get_positive("ratedU") ** 2 / base_power for nameplate in nameplates]
    impedances = _read_test_impedances(unit, nameplates, bases) if is_tank else _read_mesh_impedances(unit, ends, bases)
    magnetizing = _read_test_admittance(nameplates, base_power) if is_tank else _read_core_admittance(ends, bases)
    properties: list[tuple[str, Value]] = [("phases", phase_count), ("windings", len(ends))]
    for index, (end, nameplate) in enumerate(zip(ends, nameplates, strict=True)):
        kind = nameplate.get_text("connectionKind", "Y")
        if kind not in ("Y", "Yn", "D", "I"):
            raise unit.make_error(f"the connectionKind {kind} is not supported")
        conductors = _list_conductors(unit, nameplates, index, end, codes[index], phase_count)
        # Each winding has half of the resistances of its pairs, less half of that of the other pair.
        resistance = sum((1 if index in pair else -1) * value.real for pair, value in impedances.items()) / 2
        properties += [("wdg", index + 1), ("bus", script.format_terminal(end.get_reference("Terminal"), conductors))]
        properties += [("conn", "delta" if kind == "D" else "wye"), ("kv", nameplate.get_positive("ratedU") / 1e3)]
        properties += [("kva", nameplate.get_positive("ratedS") / 1e3), ("%r", 100 * resistance), *_describe_tap(end)]
        if conductors[-1] == _UNGROUNDED_NEUTRAL and end.get_flag("grounded"):
            properties += [("rneut", end.get_number("rground", 0)), ("xneut", end.get_number("xground", 0))]
    properties += [("xscarray", [100 * value.imag for value in impedances.values()])]
    properties += [("%noloadloss", 100 * magnetizing.real), ("%imag", 100 * abs(magnetizing.imag))]
    properties += [("leadlag", "lead" if _get_clock(nameplates, 1) % 4 == 3 else "lag")]
    properties += describe_service(unit.references.get("PowerTransformer", unit)).items()
    name = script.add_object("transformer", unit.identity, {})
    script.commands[-1] += format_properties(properties)
    open_disconnected_terminals(script, f"transformer.{name}", (end.get_reference("Terminal") for end in ends))
    for number, end in enumerate(ends, 1):
        if end.list_referrers("RatioTapChanger"):
            script.add_object("regcontrol", None, {"transformer": name, "winding": number})


def _get_clock(nameplates: list[CimObject], index: int) -> int:
    """Returns by how many hours the side with the lower voltage lags, of that end and the first."""
    return int(nameplates[index].get_number("phaseAngleClock", 0) or nameplates[0].get_number("phaseAngleClock", 0))


def _list_conductors(
    unit: CimObject, nameplates: list[CimObject], index: int, end: CimObject, code: list[int], phase_count: int
) -> list[int]:
    kind = nameplates[index].get_text("connectionKind", "Y")
    if phase_count == 1:
        # OpenDSS appends N to a coil between two phases, unless it is declared as a delta.
        if not code or any(code[2:]):
            raise unit.make_error("expected ends with one coil each, or all with three phases")
        # Before `orderedPhases`, the second half of a center tap had no way to say that it is reversed.
        is_reversed = end.get_text("phases") in ("s2", "s2N")
        return [*code, 0][:2][:: -1 if is_reversed else 1]
    clock = _get_clock(nameplates, index) if index else 0
    if clock % 4 == 2:
        raise unit.make_error(f"the phaseAngleClock {clock} is not supported")
    # A rotation of the phases adds four hours to the shift of the connection.
    rotation = (
        (clock + 1) // 4 * (-1 if nameplates[index].get_number("ratedU") <= nameplates[0].get_number("ratedU") else 1)
    )
    phases = [conductor for conductor in code if conductor]
    phases = [phases[(phase + rotation) % 3] for phase in range(3)]
    if kind == "D":
        return phases
    has_impedance = end.get_number("rground", 0) or end.get_number("xground", 0)
    return [*phases, 0 if end.get_flag("grounded", kind == "Yn") and not has_impedance else _UNGROUNDED_NEUTRAL]


def _describe_tap(end: CimObject) -> list[tuple[str, Value]]:
    if shifter := end.references.get("PhaseTapChanger"):
        raise shifter.make_error("a phase shifter is not supported")
    for changer in end.list_referrers("RatioTapChanger"):
        if "RatioTapChangerTable" in changer.references:
            raise changer.make_error("a RatioTapChangerTable is not supported; give stepVoltageIncrement instead")
        increment, neutral = changer.get_number("stepVoltageIncrement") / 100, changer.get_number("neutralStep", 0)
        step = changer.get_number("step", changer.get_number("normalStep", neutral))
        for state in changer.list_referrers("SvTapStep"):
            step = state.get_number("position")
        controls = changer.list_referrers("TapChangerControl")
        if step != round(step) and any(control.get_flag("discrete") for control in controls):
            raise changer.make_error(f"step: expected the position of a discrete tap changer, not a ratio, got {step}")
        steps = changer.get_number("lowStep"), changer.get_number("highStep")
        lowest, highest = sorted(1 + (limit - neutral) * increment for limit in steps)
        tap = 1 + (step - neutral) * increment
        return [
            ("mintap", lowest),
            ("maxtap", highest),
            ("numtaps", max(1, int(abs(steps[1] - steps[0])))),
            ("tap", tap),
        ]
    return []


def _order_pairs(
    unit: CimObject, impedances: dict[frozenset[int], complex], count: int
) -> dict[frozenset[int], complex]:
    pairs = [frozenset(pair) for pair in combinations(range(count), 2)]
    if set(pairs) - set(impedances):
        raise unit.make_error("it lacks the short-circuit impedance of a pair of its ends")
    return {pair: impedances[pair] for pair in pairs}


def _read_mesh_impedances(unit: CimObject, ends: list[CimObject], bases: list[float]) -> dict[frozenset[int], complex]:
    """Returns per-unit impedances by pair of end indices, as _read_test_impedances does."""
    impedances = {}
    if not any(end.list_referrers("TransformerMeshImpedance") for end in ends):
        star = [
            complex(end.get_number("r", 0), end.get_number("x", 0)) / base
            for end, base in zip(ends, bases, strict=True)
        ]
        impedances = {frozenset(pair): star[pair[0]] + star[pair[1]] for pair in combinations(range(len(ends)), 2)}
    for index, end in enumerate(ends):
        for mesh in end.list_referrers("TransformerMeshImpedance"):
            if (
                mesh.get_reference("FromTransformerEnd") is end
                and (other := mesh.get_reference("ToTransformerEnd")) in ends
            ):
                impedances[frozenset((index, ends.index(other)))] = (
                    complex(mesh.get_number("r"), mesh.get_number("x")) / bases[index]
                )
    return _order_pairs(unit, impedances, len(ends))


def _read_test_impedances(unit: CimObject, infos: list[CimObject], bases: list[float]) -> dict[frozenset[int], complex]:
    impedances = {}
    for index, info in enumerate(infos):
        for test in info.list_referrers("ShortCircuitTest"):
            if test.get_reference("EnergisedEnd") is info and (other := test.get_reference("GroundedEnds")) in infos:
                resistance = sum(infos[end].get_number("r", 0) / bases[end] for end in (index, infos.index(other)))
                magnitude = test.get_positive("leakageImpedance") / bases[index]
                reactance = math.sqrt(max(magnitude**2 - resistance**2, 0))
                impedances[frozenset((index, infos.index(other)))] = complex(resistance, reactance)
    return _order_pairs(unit, impedances, len(infos))


def _read_core_admittance(ends: list[CimObject], bases: list[float]) -> complex:
    total = 0j
    for end, base in zip(ends, bases, strict=True):
        for owner in end.list_referrers("TransformerCoreAdmittance") or [end]:
            total += complex(owner.get_number("g", 0), owner.get_number("b", 0)) * base
    return total


def _read_test_admittance(infos: list[CimObject], base_power: float) -> complex:
    for test in (test for info in infos for test in info.list_referrers("NoLoadTest")):
        loss = 1e3 * test.get_number("loss", 0) / base_power
        current = test.get_number("excitingCurrent", 0) / 100 * test.get_number("basePower", base_power) / base_power
        return complex(loss, math.sqrt(max(current**2 - loss**2, 0)))
    return 0
