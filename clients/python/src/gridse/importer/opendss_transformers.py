"""Converts a transformer with two or three windings from its nameplate, so that it keeps its tap changer."""

import math
from typing import Any

from gridse.importer.network import Leg, round_value
from gridse.importer.opendss_circuit import CircuitElement
from gridse.importer.opendss_context import Context, describe_shunt_admittance, list_statuses, make_branch_wiring

_WYE, _GROUNDED_WYE, _DELTA = 0, 1, 2
_DEFAULT_STRAY = 1e-6
# It replaces 0, with which an ungrounded island would have no defined voltages to ground.
_MIN_STRAY = 1e-9
_MAX_TAP_POSITION = 127
# The admittance, in S, of a neutral that OpenDSS grounds with an impedance of 0.
_SOLID_GROUNDING_ADMITTANCE = 1e6


def convert_transformer(context: Context, element: CircuitElement) -> None:
    windings, properties = element.windings, element.properties
    coils = [_list_coils(element, index) for index in range(len(windings))]
    if any(first == second for legs in coils for first, second in legs):
        raise context.make_error(element, "both ends of a coil are at one conductor")
    voltages = [
        1e3 * winding.kv / (1 if winding.is_delta or element.phase_count == 1 else math.sqrt(3)) for winding in windings
    ]
    ratings = [1e3 * winding.kva for winding in windings]
    tap_changer, fixed_taps = _describe_taps(element, voltages)
    types = [
        _DELTA if winding.is_delta else _WYE if all(legs[0]) else _GROUNDED_WYE
        for winding, legs in zip(windings, coils, strict=True)
    ]
    no_load_loss = float(properties["%noloadloss"]) / 100
    attributes: dict[str, Any] = {f"u{index + 1}": voltages[index] * tap for index, tap in enumerate(fixed_taps)}
    # The nameplate holds at the transformer's own base frequency.
    frequency_ratio = context.circuit.frequency_hz / float(properties["basefreq"])
    magnetizing_current = float(properties["%imag"]) / 100 / frequency_ratio
    attributes |= {"i0": math.hypot(no_load_loss, magnetizing_current), "p0": no_load_loss * ratings[0]}

    def describe_pair(first: int, second: int, rating: float, suffix: str) -> dict[str, float]:
        """OpenDSS gives every impedance relative to the rating of the first winding."""
        reactance = frequency_ratio * float(properties["xscarray"].strip("[]").split()[first + second - 1])
        resistance = windings[first].resistance_percent + windings[second].resistance_percent
        resistance *= frequency_ratio if properties["xrconst"] == "yes" else 1
        scale = rating / ratings[0] / 100
        magnitude = math.copysign(math.hypot(resistance, reactance), reactance)
        return {f"uk{suffix}": scale * magnitude, f"pk{suffix}": scale * resistance * rating}

    if len(windings) == 2:
        component = "transformer"
        attributes |= context.describe_ends(element) | describe_pair(0, 1, ratings[0], "")
        attributes |= {"sn": ratings[0], "winding_from": types[0], "winding_to": types[1], "clock": 0}
    else:
        component = "three_winding_transformer"
        for index, status in enumerate(list_statuses(element)):
            side = {
                "node": context.get_node(element.buses[index]),
                "status": status,
                "sn": ratings[index],
                "winding": types[index],
            }
            attributes |= {f"{key}_{index + 1}": value for key, value in side.items()}
        for first, second in ((0, 1), (0, 2), (1, 2)):
            attributes |= describe_pair(
                first, second, min(ratings[first], ratings[second]), f"_{first + 1}{second + 1}"
            )
        attributes |= {"clock_12": 0, "clock_13": 0}
    attributes = {
        key: round_value(value) if isinstance(value, float) else value
        for key, value in (attributes | tap_changer).items()
    }
    stray = round_value(1e-6 * float(properties["ppm_antifloat"])) or _MIN_STRAY
    wiring = make_branch_wiring(element, coils) | ({"stray": stray} if stray != _DEFAULT_STRAY else {})
    context.network.add_element(component, context.get_identity(element.name), attributes, wiring)
    for index in range(len(windings)):
        _add_neutral_shunt(context, element, index, frequency_ratio)


def _list_coils(element: CircuitElement, index: int) -> list[Leg]:
    conductors, count = element.conductors[index], element.phase_count
    if count == 1 or not element.windings[index].is_delta:
        return [(conductors[phase], conductors[count]) for phase in range(count)]
    # The direction of a delta makes the low side of the first two windings lag or lead, as `leadlag` says.
    first, second = element.windings[:2]
    is_high_side_delta = (first if first.kv >= second.kv else second).is_delta
    is_lagging = element.properties["leadlag"] in ("lag", "ansi")
    direction = -1 if first.is_delta != second.is_delta and is_high_side_delta == is_lagging else 1
    return [(conductors[phase], conductors[(phase + direction) % max(count, 3)]) for phase in range(count)]


def _describe_taps(element: CircuitElement, voltages: list[float]) -> tuple[dict[str, Any], list[float]]:
    """Returns the tap attributes, and the part of each winding's tap that they do not express.

    The tap changer is on the regulated winding, or else on one with a tap other than 1.
    """
    taps = [winding.tap for winding in element.windings]
    side = max(range(len(taps)), key=lambda index: (element.windings[index].is_regulated, taps[index] != 1))
    winding = element.windings[side]
    step = (winding.max_tap - winding.min_tap) / winding.tap_count if winding.tap_count > 0 else 0
    if step > 0 and (winding.is_regulated or winding.tap != 1):
        positions = [round((tap - 1) / step) for tap in (winding.tap, winding.min_tap, winding.max_tap)]
        if max(map(abs, positions)) <= _MAX_TAP_POSITION:
            taps[side] -= positions[0] * step
            limits = {"tap_min": min(positions), "tap_max": max(positions), "tap_size": step * voltages[side]}
            return {"tap_side": side, "tap_pos": positions[0], "tap_nom": 0} | limits, taps
    return dict.fromkeys(("tap_side", "tap_pos", "tap_nom", "tap_min", "tap_max", "tap_size"), 0), taps


def _add_neutral_shunt(context: Context, element: CircuitElement, index: int, frequency_ratio: float) -> None:
    winding, bus = element.windings[index], element.buses[index]
    neutral = element.conductors[index][element.phase_count]
    if winding.is_delta or neutral == 0 or winding.neutral_impedance.real < 0:
        return
    impedance = complex(winding.neutral_impedance.real, frequency_ratio * winding.neutral_impedance.imag)
    admittance = 1 / impedance if impedance else _SOLID_GROUNDING_ADMITTANCE
    attributes = {"node": context.get_node(bus), "status": int(element.is_enabled)} | describe_shunt_admittance(
        complex(admittance)
    )
    identity = context.get_identity(element.name).derive_part(f"neutral {index + 1}")
    context.network.add_element("shunt", identity, attributes, {"terminals": [[(neutral, 0)]]})
