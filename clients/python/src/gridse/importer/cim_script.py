"""The OpenDSS script into which a CIM model is translated. No text of the model enters it, only numbers."""

from collections.abc import Hashable, Iterable, Sequence

from gridse.importer.cim_model import CimObject
from gridse.importer.network import Identity

_CONDUCTORS = {"A": 1, "B": 2, "C": 3, "s1": 1, "s2": 2, "s12": 1, "N": 0}
ALL_PHASES = (1, 2, 3)

Value = str | float | Sequence[float] | Sequence[str]


class Script:
    def __init__(self) -> None:
        self.commands: list[str] = []
        # By the name in the script, in lower case.
        self.identities: dict[str, Identity] = {}
        self._names: dict[CimObject, str] = {}
        # The names of the objects that several elements share, by what defines them.
        self.definitions: dict[Hashable, str] = {}

    def add_object(self, kind: str, identity: Identity | None, properties: dict[str, Value]) -> str:
        """Returns the new object's name, without its kind."""
        name = f"e{len(self.commands)}"
        if identity:
            self.identities[f"{kind}.{name}"] = identity
        self.commands.append(f"new {kind}.{name} {format_properties(properties.items())}")
        return name

    def get_bus(self, node: CimObject) -> str:
        if node not in self._names:
            self._names[node] = f"b{len(self._names)}"
            self.identities[self._names[node]] = node.identity
        return self._names[node]

    def format_terminal(self, terminal: CimObject, conductors: Iterable[int]) -> str:
        return ".".join([self.get_bus(terminal.get_reference("ConnectivityNode")), *map(str, conductors)])


def format_properties(properties: Iterable[tuple[str, Value]]) -> str:
    return " ".join(
        f"{key}={value}" if isinstance(value, str | float | int) else f"{key}=[{' '.join(map(str, value))}]"
        for key, value in properties
    )


def get_conductor(owner: CimObject, attribute: str = "phase") -> int:
    if (phase := owner.get_text(attribute)) not in _CONDUCTORS:
        raise owner.make_error(f"{attribute}: expected A, B, C, s1, s2, s12 or N, got {phase!r}")
    return _CONDUCTORS[phase]


def split_phase_code(code: str) -> list[int]:
    """Returns the conductors of a code such as ABN, s12 or Ns2, in its order."""
    phases = code.replace("s12", "s1s2").replace("s21", "s2s1").replace("s1", "A").replace("s2", "B")
    return [_CONDUCTORS[phase] for phase in phases if phase in _CONDUCTORS]


def list_terminals(equipment: CimObject, count: int) -> list[CimObject]:
    terminals = equipment.list_referrers("Terminal", "sequenceNumber")
    terminals = [terminal for terminal in terminals if terminal.references.get("ConductingEquipment") is equipment]
    if len(terminals) != count:
        raise equipment.make_error(f"expected {count} terminals, got {len(terminals)}")
    return terminals


def describe_service(equipment: CimObject) -> dict[str, Value]:
    """Equipment with several terminals needs open_disconnected_terminals too."""
    is_connected = any(terminal.get_flag("connected", True) for terminal in equipment.list_referrers("Terminal"))
    is_in_service = equipment.get_flag("inService", equipment.get_flag("normallyInService", True))
    if states := [state for state in equipment.list_referrers("SvStatus") if "inService" in state.values]:
        flags = {state.get_flag("inService") for state in states}
        phase_count = sum(len(phases) for kind, phases in equipment.referrers.items() if kind.endswith("Phase"))
        has_all_phases = len(states) in (phase_count, len(ALL_PHASES))
        if len(flags) > 1 or not (all(flags) or all("phase" not in state.values for state in states) or has_all_phases):
            raise equipment.make_error("its SvStatus.inService must be the same for all of its phases")
        is_in_service = flags.pop()
    return {} if is_connected and is_in_service else {"enabled": "no"}


def open_disconnected_terminals(script: Script, element_name: str, terminals: Iterable[CimObject]) -> None:
    for number, terminal in enumerate(terminals, 1):
        if not terminal.get_flag("connected", True):
            script.commands.append(f"open {element_name} {number}")
