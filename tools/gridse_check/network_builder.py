"""Builds small power-grid-model networks, with typical 20 kV values as defaults."""

import itertools
from typing import Any

from gridse_check.reference.dataset import Dataset, Element

APPLIANCE_TERMINAL_TYPES = {"source": 2, "shunt": 3, "sym_load": 4, "sym_gen": 5}


class NetworkBuilder:
    """Each method adds one element to `dataset` and returns its ID. Keyword arguments override attributes."""

    def __init__(self) -> None:
        self.dataset: Dataset = {}
        self.elements: dict[int, Element] = {}
        self._components: dict[int, str] = {}
        self._ids = itertools.count(1)

    def add_element(self, component: str, **attributes: Any) -> int:
        element_id = next(self._ids)
        self.elements[element_id] = {"id": element_id, **attributes}
        self._components[element_id] = component
        self.dataset.setdefault(component, []).append(self.elements[element_id])
        return element_id

    def get_rated_voltage(self, node: int) -> float:
        return float(self.elements[node]["u_rated"])

    def add_node(self, rated_voltage: float = 20e3) -> int:
        return self.add_element("node", u_rated=rated_voltage)

    def add_branch(self, component: str, from_node: int, to_node: int, **attributes: Any) -> int:
        defaults = {"from_node": from_node, "to_node": to_node, "from_status": 1, "to_status": 1}
        return self.add_element(component, **defaults | attributes)

    def add_line(self, from_node: int, to_node: int, length_km: float = 1, **attributes: Any) -> int:
        defaults = {"r1": 0.2 * length_km, "x1": 0.12 * length_km, "c1": 3e-7 * length_km, "tan1": 0}
        return self.add_branch("line", from_node, to_node, **defaults | attributes)

    def add_transformer(self, from_node: int, to_node: int, rating: float, **attributes: Any) -> int:
        """Adds a Dyn5 transformer with taps of 2.5%."""
        u1, u2 = self.get_rated_voltage(from_node), self.get_rated_voltage(to_node)
        ratings = {"u1": u1, "u2": u2, "sn": rating, "uk": 0.06, "pk": 0.01 * rating, "i0": 0.003, "p0": 0.001 * rating}
        windings = {"winding_from": 2, "winding_to": 1, "clock": 5}
        taps = {"tap_side": 0, "tap_min": -2, "tap_max": 2, "tap_pos": 0, "tap_size": 0.025 * u1}
        return self.add_branch("transformer", from_node, to_node, **ratings | windings | taps | attributes)

    def add_source(self, node: int, **attributes: Any) -> int:
        return self.add_element("source", **{"node": node, "status": 1, "u_ref": 1.02} | attributes)

    def add_load(self, node: int, power: complex = 3e5 + 1e5j, component: str = "sym_load") -> int:
        return self.add_element(component, node=node, status=1, type=0, p_specified=power.real, q_specified=power.imag)

    def add_voltage_sensor(self, node: int, sigma_pu: float = 1e-3, *, has_angle: bool = False) -> int:
        angle = {"u_angle_measured": 0} if has_angle else {}
        sigma = sigma_pu * self.get_rated_voltage(node)
        return self.add_element("sym_voltage_sensor", measured_object=node, u_sigma=sigma, **angle)

    def add_power_sensor(self, element_id: int, sigma: float = 5e3, branch_end: int = 0) -> int:
        terminal_type = APPLIANCE_TERMINAL_TYPES.get(self._components[element_id], branch_end)
        terminal = {"measured_object": element_id, "measured_terminal_type": terminal_type}
        return self.add_element("sym_power_sensor", **terminal, p_sigma=sigma, q_sigma=sigma)

    def add_current_sensor(
        self, branch: int, sigma: float = 0.3, branch_end: int = 0, *, is_global: bool = False
    ) -> int:
        terminal = {"measured_object": branch, "measured_terminal_type": branch_end}
        sigmas = {"i_sigma": sigma, "i_angle_sigma": 0.01}
        return self.add_element("sym_current_sensor", **terminal, **sigmas, angle_measurement_type=int(is_global))
