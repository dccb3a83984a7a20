"""Seeded random networks of 6 to 150 nodes, with random sensors and whole areas missing."""

import math
import random

import numpy as np

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import Dataset, apply_update
from gridse_check.reference.solver import ConvergenceError
from gridse_check.simulation import PowerFlow

HIGH_VOLTAGE, MEDIUM_VOLTAGE, LOW_VOLTAGE = 110e3, 20e3, 400.0
MIN_LINE_LENGTH_KM = 1e-3
MAX_LINE_LENGTH_KM = {MEDIUM_VOLTAGE: 5, LOW_VOLTAGE: 0.15}
MAX_LOAD_POWER = {HIGH_VOLTAGE: 1e6, MEDIUM_VOLTAGE: 5e5, LOW_VOLTAGE: 1e4}
VOLTAGE_RANGE_PU = 0.85, 1.15


class _RandomNetwork:
    def __init__(self, rng: random.Random) -> None:
        self._rng = rng
        self.builder = NetworkBuilder()
        self._neighbors: dict[int, list[int]] = {}
        self._add_substations()
        for _ in range(round(self._draw_log_uniform(4, 145))):
            self._add_leaf()
        for _ in range(rng.choice([0, 1, 3, len(self._neighbors) // 5])):
            self._add_tie()
        missing_nodes = {node for _ in range(rng.choice([0, 0, 1, 2])) for node in self._draw_area()}
        self._add_appliances(missing_nodes)
        self._add_voltage_sensors(missing_nodes)
        self._add_branch_sensors(missing_nodes)

    def _draw_boolean(self, probability: float) -> bool:
        return self._rng.random() < probability

    def _draw_log_uniform(self, minimum: float, maximum: float) -> float:
        return math.exp(self._rng.uniform(math.log(minimum), math.log(maximum)))

    def _draw_area(self) -> list[int]:
        area = [self._rng.choice(list(self._neighbors))]
        for node in area:
            area += [neighbor for neighbor in self._neighbors[node] if neighbor not in area]
        return area[: self._rng.randint(1, len(area) // 4)]

    def _add_child(self, parent: int, rated_voltage: float) -> int:
        node = self.builder.add_node(rated_voltage)
        self._neighbors[node] = [parent]
        self._neighbors[parent].append(node)
        return node

    def _add_substations(self) -> None:
        root = self.builder.add_node(HIGH_VOLTAGE)
        self._neighbors[root] = []
        self.builder.add_source(root, u_ref=self._rng.uniform(0.98, 1.05), u_ref_angle=self._rng.uniform(-3.14, 3.14))
        for _ in range(self._rng.randint(1, 2)):
            busbar = self._add_child(root, MEDIUM_VOLTAGE)
            self.builder.add_transformer(root, busbar, rating=20e6, tap_pos=self._rng.randint(-1, 0))

    def _add_line(self, from_node: int, to_node: int, open_probability: float) -> None:
        length_km = self._draw_log_uniform(
            MIN_LINE_LENGTH_KM, MAX_LINE_LENGTH_KM[self.builder.get_rated_voltage(to_node)]
        )
        attributes = {"x1": self._rng.uniform(0.05, 0.4) * length_km, "c1": self._rng.choice([0, 3e-7]) * length_km}
        if self._draw_boolean(open_probability):
            attributes[self._rng.choice(["from_status", "to_status"])] = 0
        self.builder.add_line(from_node, to_node, length_km, **attributes)

    def _add_leaf(self) -> None:
        candidates = list(self._neighbors)[1:]
        parent = candidates[-1] if self._draw_boolean(0.6) else self._rng.choice(candidates)
        rated_voltage = self.builder.get_rated_voltage(parent)
        if rated_voltage == MEDIUM_VOLTAGE and self._draw_boolean(0.06):
            node = self._add_child(parent, LOW_VOLTAGE)
            self.builder.add_transformer(parent, node, rating=630e3, tap_pos=self._rng.randint(-1, 1))
        elif self._draw_boolean(0.04):
            self.builder.add_branch("link", parent, self._add_child(parent, rated_voltage))
        else:
            self._add_line(parent, self._add_child(parent, rated_voltage), open_probability=0.01)

    def _add_tie(self) -> None:
        from_node, to_node = self._rng.sample(list(self._neighbors), 2)
        if self.builder.get_rated_voltage(from_node) == self.builder.get_rated_voltage(to_node):
            self._add_line(from_node, to_node, open_probability=0.3)

    def _add_appliances(self, missing_nodes: set[int]) -> None:
        meter_probability = self._rng.choice([1, 0.97, 0.9, 0.7, 0.4])
        for node in self._neighbors:
            rated_voltage = self.builder.get_rated_voltage(node)
            max_power = MAX_LOAD_POWER[rated_voltage]
            # An unmetered load removes the zero injection, which a zone that misses its deadline also loses.
            load_count = 1 if node in missing_nodes else self._rng.choice([0, 0, 1, 1, 1, 1, 2])
            appliances = []
            for _ in range(load_count):
                power = max_power * self._rng.uniform(0.05, 1) * complex(1, self._rng.uniform(-0.1, 0.5))
                appliances.append(
                    self.builder.add_load(node, power, "sym_gen" if self._draw_boolean(0.25) else "sym_load")
                )
            if self._draw_boolean(0.02):
                appliances.append(
                    self.builder.add_element("shunt", node=node, status=1, g1=0, b1=max_power / rated_voltage**2)
                )
            for appliance in appliances:
                if node not in missing_nodes and self._draw_boolean(meter_probability):
                    self.builder.add_power_sensor(appliance, max_power * self._draw_log_uniform(0.005, 0.2))

    def _add_voltage_sensors(self, missing_nodes: set[int]) -> None:
        sensor_probability = self._rng.choice([0.02, 0.1, 0.4])
        angle_probability = self._rng.choice([0, 0.2, 1])
        for index, node in enumerate(self._neighbors):
            if node not in missing_nodes and self._draw_boolean(sensor_probability if index > 0 else 0.7):
                sigma_pu = self._draw_log_uniform(5e-4, 5e-3)
                self.builder.add_voltage_sensor(node, sigma_pu, has_angle=self._draw_boolean(angle_probability))

    def _add_branch_sensors(self, missing_nodes: set[int]) -> None:
        dataset = self.builder.dataset
        has_phasor = any("u_angle_measured" in sensor for sensor in dataset.get("sym_voltage_sensor", []))
        sensor_probability = self._rng.choice([0, 0.05, 0.3])
        for branch in dataset["transformer"] + dataset.get("line", []):
            for end, node in enumerate([branch["from_node"], branch["to_node"]]):
                if node in missing_nodes or not self._draw_boolean(sensor_probability):
                    continue
                if self._draw_boolean(0.15):
                    is_global = has_phasor and self._draw_boolean(0.5)
                    self.builder.add_current_sensor(branch["id"], branch_end=end, is_global=is_global)
                else:
                    max_power = MAX_LOAD_POWER[self.builder.get_rated_voltage(node)]
                    self.builder.add_power_sensor(branch["id"], max_power * self._draw_log_uniform(0.01, 0.2), end)


def generate_random_network(seed: int) -> Dataset:
    """Returns a network with one snapshot of noisy readings, whose true voltages are within VOLTAGE_RANGE_PU."""
    rng = random.Random(seed)
    while True:
        dataset = _RandomNetwork(rng).builder.dataset
        try:
            power_flow = PowerFlow(dataset)
        except ConvergenceError:
            continue
        magnitudes = abs(power_flow.voltages[power_flow.network.is_energized])
        if VOLTAGE_RANGE_PU[0] <= magnitudes.min() and magnitudes.max() <= VOLTAGE_RANGE_PU[1]:
            return apply_update(dataset, power_flow.simulate_readings(np.random.default_rng(seed)))
