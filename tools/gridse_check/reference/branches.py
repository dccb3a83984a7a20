"""Per-unit pi models of lines, links, generic branches and transformers."""

import cmath
import math
from collections.abc import Iterator
from enum import Enum, auto
from typing import NamedTuple

from gridse_check.reference.dataset import Dataset, Element, iterate_elements

BASE_POWER = 1e6
LINK_ADMITTANCE = 1e8 + 1e8j
UNRATED_CAPACITY_A = 1e3
MIN_LINE_RATING_A = 10
MAX_CAPACITY_A = 30e3
BRANCH_TERMINALS = 0, 1
NODE_ATTRIBUTE_BY_TERMINAL = {0: "from_node", 1: "to_node", 6: "node_1", 7: "node_2", 8: "node_3"}


class PiModel(NamedTuple):
    series: complex
    shunt: complex = 0
    ratio: complex = 1

    def get_open_admittances(self) -> tuple[complex, complex]:
        """Returns the admittance at the (from, to) end while the other end is open."""
        charging = 0 if abs(self.shunt) < 1e-8 else self.shunt / 2 + 1 / (1 / self.series + 2 / self.shunt)
        return charging / abs(self.ratio) ** 2, charging


class BranchKind(Enum):
    LINE = auto()
    LINK = auto()
    TRANSFORMER = auto()


class Branch(NamedTuple):
    """A two-terminal branch. The star point of a three-winding transformer is a node with the transformer's ID.

    `capacity` is in pu. `tap_step` is the relative change of the ratio by one step, or 0 without a tap changer.
    `ratio_step` is the signed one by a step up from the present position.
    """

    id: int
    nodes: tuple[int, int]
    is_closed: tuple[bool, bool]
    model: PiModel
    kind: BranchKind
    capacity: float
    tap_step: float = 0
    terminal_types: tuple[int, ...] = BRANCH_TERMINALS
    leg: int = 0
    ratio_step: float = 0
    is_calibrated: bool = False


def get_base_current(rated_voltage: float) -> float:
    return BASE_POWER / (math.sqrt(3) * rated_voltage)


def _get_capacity(element: Element, rated_voltage: float) -> float:
    base_current = get_base_current(rated_voltage)
    line_rating_a: float = element["i_n"] if element.get("i_n", 0) >= MIN_LINE_RATING_A else 0
    rating_a = line_rating_a or element.get("sn", 0) / BASE_POWER * base_current or UNRATED_CAPACITY_A
    return min(rating_a, MAX_CAPACITY_A) / base_current


def _get_tap_step(transformer: Element) -> float:
    step: float = transformer["tap_size"] / transformer[f"u{transformer['tap_side'] + 1}"]
    return step if transformer["tap_min"] != transformer["tap_max"] else 0


def _get_ratio_step(transformer: Element, exponent: int) -> float:
    """`exponent` is that of the tapped winding's voltage in the ratio."""
    step = math.copysign(1, transformer["tap_max"] - transformer["tap_min"]) * _get_tap_step(transformer)
    return (1 + step) ** exponent - 1


def _apply_tap(transformer: Element, interpolated_names: list[str]) -> Element:
    """Returns `transformer` with the voltage and short-circuit attributes of its tap position."""
    nominal: int = transformer.get("tap_nom", 0)
    minimum, maximum = transformer["tap_min"], transformer["tap_max"]
    position = sorted([minimum, transformer.get("tap_pos", nominal), maximum])[1]
    step_count = (position - nominal) * (1 if maximum > minimum else -1)
    adjusted = dict(transformer)
    adjusted[f"u{transformer['tap_side'] + 1}"] += step_count * transformer["tap_size"]
    limit, suffix = (maximum, "max") if step_count > 0 else (minimum, "min")
    if limit != nominal:
        for name in interpolated_names:
            span = transformer.get(f"{name}_{suffix}", transformer[name]) - transformer[name]
            adjusted[name] += span * (position - nominal) / (limit - nominal)
    return adjusted


def _get_imaginary_part(magnitude: float, real_part: float) -> float:
    return math.copysign(math.sqrt(max(magnitude**2 - real_part**2, 0)), magnitude)


def _build_transformer_model(transformer: Element, from_voltage: float, to_voltage: float) -> PiModel:
    rating = transformer["sn"]
    rated_admittance = rating / BASE_POWER * (to_voltage / transformer["u2"]) ** 2
    resistance, conductance = transformer["pk"] / rating, transformer["p0"] / rating
    ratio_magnitude = transformer["u1"] / transformer["u2"] * to_voltage / from_voltage
    return PiModel(
        series=rated_admittance / complex(resistance, _get_imaginary_part(transformer["uk"], resistance)),
        shunt=rated_admittance * complex(conductance, -_get_imaginary_part(transformer["i0"], conductance)),
        ratio=cmath.rect(ratio_magnitude, transformer["clock"] * math.pi / 6),
    )


def _convert_to_star(transformer: Element, name: str, side: str, rating_exponent: int) -> float:
    total = 0.0
    for pair in ("12", "13", "23"):
        rating_ratio = transformer[f"sn_{side}"] / min(transformer[f"sn_{member}"] for member in pair)
        total += (1 if side in pair else -1) * transformer[f"{name}_{pair}"] * rating_ratio**rating_exponent
    return total / 2


def _iterate_legs(element: Element, rated_voltages: dict[int, float]) -> Iterator[Branch]:
    transformer = _apply_tap(element, [f"{name}_{pair}" for name in ("uk", "pk") for pair in ("12", "13", "23")])
    for terminal_type, side in enumerate("123", start=6):
        leg = {
            "u1": transformer[f"u{side}"],
            "u2": transformer["u1"],
            "sn": transformer[f"sn_{side}"],
            "uk": _convert_to_star(transformer, "uk", side, 1),
            "pk": _convert_to_star(transformer, "pk", side, 2),
            "i0": transformer["i0"] * (side == "1"),
            "p0": transformer["p0"] * (side == "1"),
            "clock": -transformer.get(f"clock_1{side}", 0),
        }
        node = transformer[f"node_{side}"]
        model = _build_transformer_model(leg, rated_voltages[node], rated_voltages[transformer["node_1"]])
        is_closed = bool(transformer[f"status_{side}"]), True
        yield Branch(
            element["id"],
            (node, element["id"]),
            is_closed,
            model,
            BranchKind.TRANSFORMER,
            _get_capacity(leg, rated_voltages[node]),
            _get_tap_step(transformer) * (int(side) == transformer["tap_side"] + 1),
            (terminal_type,),
            int(side) - 1,
            _get_ratio_step(transformer, int(side) == transformer["tap_side"] + 1),
        )


def iterate_branches(dataset: Dataset, rated_voltages: dict[int, float], frequency_hz: float) -> Iterator[Branch]:
    def create_branch(element: Element, model: PiModel, kind: BranchKind, tap_step: float = 0) -> Branch:
        nodes = element["from_node"], element["to_node"]
        is_closed = bool(element["from_status"]), bool(element["to_status"])
        capacity = _get_capacity(element, rated_voltages[nodes[1]])
        return Branch(element["id"], nodes, is_closed, model, kind, capacity, tap_step)

    for line in iterate_elements(dataset, "line"):
        base_impedance = rated_voltages[line["to_node"]] ** 2 / BASE_POWER
        shunt = base_impedance * math.tau * frequency_hz * line["c1"] * complex(line["tan1"], 1)
        yield create_branch(line, PiModel(base_impedance / complex(line["r1"], line["x1"]), shunt), BranchKind.LINE)
    for link in iterate_elements(dataset, "link"):
        yield create_branch(link, PiModel(LINK_ADMITTANCE), BranchKind.LINK)
    for branch in iterate_elements(dataset, "generic_branch"):
        base_impedance = rated_voltages[branch["to_node"]] ** 2 / BASE_POWER
        series = base_impedance / complex(branch["r1"], branch["x1"])
        shunt = base_impedance * complex(branch["g1"], branch["b1"])
        model = PiModel(series, shunt, cmath.rect(branch.get("k", 1), branch.get("theta", 0)))
        yield create_branch(branch, model, BranchKind.LINE if model.ratio == 1 else BranchKind.TRANSFORMER)
    for element in iterate_elements(dataset, "transformer"):
        transformer = _apply_tap(element, ["uk", "pk"])
        voltages = rated_voltages[transformer["from_node"]], rated_voltages[transformer["to_node"]]
        model = _build_transformer_model(transformer, *voltages)
        tapped_branch = create_branch(transformer, model, BranchKind.TRANSFORMER, _get_tap_step(transformer))
        yield tapped_branch._replace(ratio_step=_get_ratio_step(transformer, -1 if transformer["tap_side"] else 1))
    for transformer in iterate_elements(dataset, "three_winding_transformer"):
        yield from _iterate_legs(transformer, rated_voltages)
