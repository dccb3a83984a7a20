"""Reads a circuit from the OpenDSS engine. This is the only module that calls the engine."""

import codecs
import contextlib
import math
import re
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import opendssdirect as dss  # type: ignore[import-untyped]
from numpy.typing import NDArray

from gridse.importer.network import ModelError

ComplexArray = NDArray[np.complex128]

_CIRCUIT_DEFINITION = re.compile(rb"^[ \t]*new\s+(object=)?\"?circuit\..*\n", re.IGNORECASE | re.MULTILINE)
_CONTROL_LIMIT_ERROR = 485
_MAX_BASE_RATIO = 1.4
_MIN_ENERGIZED_VOLTAGE_PU = 0.05
_BRANCH_KINDS = {"line", "transformer", "autotrans", "reactor", "capacitor", "fault", "gictransformer"}
_PASSIVE_KINDS = {
    *("regcontrol", "capcontrol", "swtcontrol", "invcontrol", "expcontrol", "storagecontroller", "gendispatcher"),
    *("upfccontrol", "espvlcontrol", "fuse", "recloser", "relay", "monitor", "energymeter", "sensor", "fmonitor"),
}
_APPLIANCE_PROPERTIES = ("conn", "kv", "kw", "kvar", "model", "vminpu", "vmaxpu")
_PROPERTIES = {
    "vsource": ("basekv", "pu", "angle", "sequence", "frequency"),
    "transformer": ("xscarray", "%imag", "%noloadloss", "ppm_antifloat", "leadlag", "basefreq", "xrconst"),
    "pvsystem": ("conn", "kv", "pmpp", "irradiance", "kva", "model", "vminpu", "vmaxpu"),
    "indmach012": ("conn", "kv", "kw"),
    "storage": _APPLIANCE_PROPERTIES,
    **dict.fromkeys(("load", "generator"), (*_APPLIANCE_PROPERTIES, "status")),
}


@dataclass
class Bus:
    base_voltage: float  # line to neutral
    voltages: dict[int, complex]  # in V, by conductor
    position: tuple[float, float] | None
    # Of its phases, with every switch closed and no load. Those of the solution if closing lowers them.
    no_load_voltages: list[complex] = field(default_factory=list)


@dataclass
class Winding:
    is_delta: bool
    kv: float
    kva: float
    resistance_percent: float
    neutral_impedance: complex  # its real part is negative if there is none
    tap: float
    min_tap: float
    max_tap: float
    tap_count: int
    is_regulated: bool


@dataclass
class CircuitElement:
    index: int  # among the elements of the engine
    name: str
    is_enabled: bool
    phase_count: int
    buses: list[str]  # by terminal, like the next two
    open_indices: list[list[int]]  # into `conductors`
    conductors: list[list[int]] = field(default_factory=list)
    # The bus and conductor of each row of its matrix. Some of an autotransformer's are at another terminal's bus.
    pins: list[tuple[str, int]] = field(default_factory=list)
    properties: dict[str, str] = field(default_factory=dict)
    # Of an appliance: the VA that it has at its rated voltage, which a de-energized one does not show.
    nominal_power: complex = 0
    # Of an appliance: into its first terminal, in the solution.
    currents: ComplexArray | None = None
    # The primitive matrix when it is enabled and closed. A capacitor has one for each step.
    admittances: list[ComplexArray] = field(default_factory=list)
    step_states: list[int] = field(default_factory=lambda: [1])
    rated_current: float = 0
    windings: list[Winding] = field(default_factory=list)

    @property
    def kind(self) -> str:
        return self.name.partition(".")[0].lower()

    @property
    def is_appliance(self) -> bool:
        return self.kind not in _BRANCH_KINDS

    def list_conductors(self, bus: str) -> list[int]:
        return sorted({number for own, number in self.pins if own == bus})

    def is_open(self, terminal: int) -> bool:
        return set(self.open_indices[terminal]) >= set(range(self.phase_count))


@dataclass
class Circuit:
    """The equipment, in the state in which the controls leave it in a snapshot solution."""

    frequency_hz: float
    base_voltages: list[float]  # line to neutral
    buses: dict[str, Bus]
    elements: list[CircuitElement]
    control_names: list[str]  # of controls, protection and meters
    outside_names: list[str]  # of the disabled elements with a bus that no enabled one has
    have_controls_settled: bool


def is_plausible_base(base_voltage: float, voltage: float) -> bool:
    return base_voltage / _MAX_BASE_RATIO < voltage < base_voltage * _MAX_BASE_RATIO


def run_commands(commands: Iterable[str | bytes]) -> None:
    """Runs commands that define no element twice.

    The engine's search for an earlier definition takes most of its time for a large circuit, since it is quadratic.
    """
    for command in commands:
        dss.Text.Commands(command)
        if dss.Basic.NumCircuits() > 0:
            dss.Settings.AllowDuplicates(True)


def run_file(path: Path) -> None:
    """Runs a master file, without the search for earlier definitions if that gives the same circuit."""
    text = path.read_bytes().removeprefix(codecs.BOM_UTF8)
    definition = _CIRCUIT_DEFINITION.search(text)
    if definition and text.rfind(b"/*", 0, definition.end()) <= text.rfind(b"*/", 0, definition.end()):
        with contextlib.suppress(dss.DSSException):
            run_commands([f'cd "{path.parent}"', text[: definition.end()], text[definition.end() :]])
            names = dss.Circuit.AllElementNames()
            if len(set(names)) == len(names):
                return
    # This also gives errors with their file and line.
    _clear_engine()
    dss.Text.Command(f'redirect "{path}"')


def _clear_engine() -> None:
    dss.Text.Command("clear")
    dss.Text.Command("set defaultbasefrequency=60")  # `clear` keeps that of an earlier circuit.


def read_circuit(define_circuit: Callable[[], None]) -> Circuit:
    """Calls `define_circuit` with an empty engine, and solves the result."""
    for configure in (dss.Basic.AllowEditor, dss.Basic.AllowForms, dss.Basic.AllowChangeDir, dss.Basic.AllowDOScmd):
        configure(False)
    try:
        _clear_engine()
        define_circuit()
        if dss.Basic.NumCircuits() == 0:
            raise ModelError("the file defines no circuit")
        return _read_active_circuit()
    except dss.DSSException as error:
        raise ModelError(f"OpenDSS: {' '.join(str(error).split())}") from None
    except UnicodeDecodeError as error:
        raise ModelError(f"expected text in UTF-8, got {error.object!r}") from None


def _activate_element(index: int) -> None:
    """The search by name takes a time that grows with the circuit."""
    dss.dss_lib.Circuit_SetCktElementIndex(index)


def _read_active_circuit() -> Circuit:
    dss.Text.Command("makebuslist")
    if not any(bus.base_voltage for bus in _read_buses(has_solution=False).values()):
        _set_nameplate_bases()
    have_controls_settled = _solve_circuit()
    buses = _read_buses(has_solution=True)
    names = dss.Circuit.AllElementNames()
    control_names = [name for name in names if name.partition(".")[0].lower() in _PASSIVE_KINDS]
    regulated_windings = set()
    for _ in dss.RegControls:
        regulated_windings.add((dss.RegControls.Transformer().lower(), dss.RegControls.TapWinding()))
    skipped_names = set(control_names)
    elements = [
        _read_state(index, name, regulated_windings) for index, name in enumerate(names) if name not in skipped_names
    ]
    outside_names = [element.name for element in elements if not buses.keys() >= set(element.buses)]
    elements = [element for element in elements if buses.keys() >= set(element.buses)]

    # The engine has neither conductors nor a matrix for a disabled element, nor a base for a de-energized bus.
    for element in elements:
        _close_element(element)
    dss.Text.Command("calcvoltagebases")
    for name, closed_bus in _read_buses(has_solution=True).items():
        bus = buses[name]
        reference = bus if _is_shorted_by_closing(bus, closed_bus) else closed_bus
        bus.base_voltage = _select_base(bus, reference)
        bus.no_load_voltages = [voltage for number, voltage in reference.voltages.items() if number <= 3]
    for step in range(max(len(element.step_states) for element in elements)):
        _read_matrices([element for element in elements if step < len(element.step_states)], step)
    bases = [1e3 * kv / math.sqrt(3) for kv in dss.Settings.VoltageBases() if kv > 0]
    return Circuit(
        dss.Solution.Frequency(), bases, buses, elements, control_names, outside_names, have_controls_settled
    )


def _get_largest_voltage(bus: Bus) -> float:
    return max(map(abs, bus.voltages.values()), default=0)


def _is_shorted_by_closing(bus: Bus, closed_bus: Bus) -> bool:
    """Closing an earthing switch, or a tie between different phases, lowers a voltage that fits its base."""
    own_voltage, closed_voltage = map(_get_largest_voltage, (bus, closed_bus))
    return closed_voltage < own_voltage and is_plausible_base(bus.base_voltage, own_voltage)


def _select_base(bus: Bus, closed_bus: Bus) -> float:
    """A script may compute its bases while a switch or a phase is open. `closed_bus` has the voltages without load."""
    own_voltage, closed_voltage = map(_get_largest_voltage, (bus, closed_bus))
    if is_plausible_base(bus.base_voltage, closed_voltage):
        return bus.base_voltage
    is_energized = own_voltage > _MIN_ENERGIZED_VOLTAGE_PU * bus.base_voltage > 0
    if is_energized and not is_plausible_base(closed_bus.base_voltage, closed_voltage):
        return bus.base_voltage
    return closed_bus.base_voltage or bus.base_voltage


def _set_nameplate_bases() -> None:
    bases = {dss.Vsources.BasekV() * (math.sqrt(3) if dss.Vsources.Phases() == 1 else 1) for _ in dss.Vsources}
    for _ in dss.Transformers:
        for winding in _read_windings(set()):
            bases.add(winding.kv * (math.sqrt(3) if dss.CktElement.NumPhases() == 1 and not winding.is_delta else 1))
    dss.Settings.VoltageBases(sorted(bases))
    dss.Text.Command("calcvoltagebases")


def _solve_circuit() -> bool:
    """Returns whether the controls have settled."""
    if dss.Solution.Mode() != 0:
        dss.Text.Command("set mode=snapshot")
    dss.Text.Command("set maxiterations=500 maxcontroliter=200 tolerance=1e-6")
    have_controls_settled = True
    try:
        dss.Solution.Solve()
    except dss.DSSException as error:
        if error.args[0] != _CONTROL_LIMIT_ERROR:
            raise
        have_controls_settled = False
        dss.Text.Command("solve controlmode=off")
    has_converged = dss.Solution.Converged()
    # Rounding errors may keep the voltages from reaching this tolerance.
    dss.Text.Command("set controlmode=off maxiterations=100 tolerance=1e-11")
    dss.Solution.Solve()
    magnitudes = np.array(dss.Circuit.AllBusMagPu())
    is_solved = has_converged and np.isfinite(magnitudes).all()
    # An inverter control can make the matrix singular. The engine may then report arbitrary voltages as converged.
    if not is_solved or any(name.startswith(("InvControl.", "ExpControl.")) for name in dss.Circuit.AllElementNames()):
        _check_system_matrix()
    if not is_solved:
        worst_node = dss.Circuit.AllNodeNames()[np.argmax(np.where(magnitudes == 0, 0, abs(magnitudes - 1)))]
        raise ModelError(f"the power flow of OpenDSS does not converge; the voltage deviates most at node {worst_node}")
    return have_controls_settled


def _check_system_matrix() -> None:
    """Raises ModelError if an element makes the engine's matrix singular or not finite."""
    equipment_nodes, control_names = {0}, dict[int, str]()
    for index, name in enumerate(dss.Circuit.AllElementNames()):
        _activate_element(index)
        if not dss.CktElement.Enabled():
            continue
        if name.partition(".")[0].lower() in _PASSIVE_KINDS:
            control_names |= dict.fromkeys(dss.CktElement.NodeRef(), name)
        elif np.isfinite(dss.CktElement.YPrim()).all():
            equipment_nodes.update(dss.CktElement.NodeRef())
        else:
            raise ModelError(f"{name}: its admittance is not finite")
    for node in sorted(control_names.keys() - equipment_nodes):
        node_name = dss.Circuit.YNodeOrder()[node - 1].lower()
        raise ModelError(
            f"{control_names[node]}: it adds the unconnected node {node_name}, so OpenDSS has no solution;"
            " define one control for each number of phases"
        )


def _read_complex(values: Iterable[float]) -> ComplexArray:
    return np.array(values, float).view(complex)


def _read_buses(*, has_solution: bool) -> dict[str, Bus]:
    buses = {}
    for index, name in enumerate(dss.Circuit.AllBusNames()):
        dss.Circuit.SetActiveBusi(index)
        # The voltages are in ascending order of the conductors.
        voltages = _read_complex(dss.Bus.Voltages()).tolist() if has_solution else []
        position = (dss.Bus.X(), dss.Bus.Y()) if dss.Bus.Coorddefined() else None
        buses[name] = Bus(1e3 * dss.Bus.kVBase(), dict(zip(sorted(dss.Bus.Nodes()), voltages, strict=False)), position)
    return buses


def _read_state(element_index: int, name: str, regulated_windings: set[tuple[str, int]]) -> CircuitElement:
    _activate_element(element_index)
    buses = [terminal.partition(".")[0].lower() for terminal in dss.CktElement.BusNames()]
    count = dss.CktElement.NumConductors()
    open_indices = [
        [index for index in range(count) if dss.CktElement.IsOpen(terminal, index + 1)]
        if dss.CktElement.IsOpen(terminal, 0)
        else []
        for terminal in range(1, len(buses) + 1)
    ]
    element = CircuitElement(
        element_index, name, dss.CktElement.Enabled(), dss.CktElement.NumPhases(), buses, open_indices
    )
    element.properties = {key: dss.Properties.Value(key).lower() for key in _PROPERTIES.get(element.kind, ())}
    element.nominal_power = _compute_nominal_power(element.kind, element.properties)
    if element.is_appliance and element.is_enabled:
        element.currents = _read_complex(dss.CktElement.Currents())[:count]
    elif element.kind == "transformer":
        dss.Transformers.Name(name.partition(".")[2])
        element.windings = _read_windings(regulated_windings)
    elif element.kind == "capacitor":
        dss.Capacitors.Name(name.partition(".")[2])
        element.step_states = list(dss.Capacitors.States())
    elif element.kind == "line":
        element.rated_current = dss.CktElement.NormalAmps()
    return element


def _compute_nominal_power(kind: str, properties: dict[str, str]) -> complex:
    if kind == "pvsystem":
        return 1e3 * min(float(properties["pmpp"]) * float(properties["irradiance"]), float(properties["kva"]))
    power = 1e3 * complex(float(properties.get("kw", 0)), float(properties.get("kvar", 0)))
    if properties.get("status") == "variable":
        power *= dss.Solution.LoadMult() if kind == "load" else dss.Solution.GenMult()
    return power


def _read_windings(regulated_windings: set[tuple[str, int]]) -> list[Winding]:
    windings, unit = [], dss.Transformers
    for number in range(1, unit.NumWindings() + 1):
        unit.Wdg(number)
        nameplate = unit.IsDelta(), unit.kV(), unit.kVA(), unit.R(), complex(unit.Rneut(), unit.Xneut())
        taps = unit.Tap(), unit.MinTap(), unit.MaxTap(), unit.NumTaps()
        windings.append(Winding(*nameplate, *taps, (unit.Name().lower(), number) in regulated_windings))
    return windings


def _close_element(element: CircuitElement) -> None:
    """An element at one bus keeps single open conductors, since its wiring cannot describe them."""
    if element.is_enabled and not any(element.open_indices):
        return
    _activate_element(element.index)
    dss.CktElement.Enabled(True)
    for terminal, indices in enumerate(element.open_indices):
        if len(set(element.buses)) > 1 or element.kind == "line" or element.is_open(terminal):
            for index in indices:
                dss.CktElement.Close(terminal + 1, index + 1)


def _read_matrices(elements: list[CircuitElement], step: int) -> None:
    for element in elements:
        if element.kind == "capacitor":
            states = [int(index == step) for index in range(len(element.step_states))]
            dss.Text.Command(f'edit "{element.name}" states={states}')
    dss.Solution.BuildYMatrix(2, 1)
    node_buses = ["", *(name.rpartition(".")[0].lower() for name in dss.Circuit.YNodeOrder())]
    for element in elements:
        _activate_element(element.index)
        order = dss.CktElement.NodeOrder()
        count = len(order) // len(element.buses)
        element.conductors = [order[first : first + count] for first in range(0, len(order), count)]
        element.pins = [
            (node_buses[node], number) for node, number in zip(dss.CktElement.NodeRef(), order, strict=True)
        ]
        if element.kind == "vsource" or not (element.is_appliance or 1 < len(element.windings) <= 3):
            element.admittances.append(_read_complex(dss.CktElement.YPrim()).reshape(len(order), -1).T)
