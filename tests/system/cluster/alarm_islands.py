"""One network of many separate substations, each with one seeded event, so that one cluster scores them all."""

import copy
import math
from dataclasses import dataclass, field

import numpy as np

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import remove_elements
from gridse_check.simulation import PowerFlow

METERINGS = "dense", "sparse", "scada"
OVERLOADS = "load_rise", "customer_rise"
VIOLATIONS = *OVERLOADS, "capacitor", "substation_tap", "village_tap", "bad_joint", "sag"
SENSOR_FAULTS = "flow_gain", "meter_gain", "voltage_gain"
MISSING_SHARE = 0.02
RISE_FACTOR = 2.4


@dataclass
class Island:
    event: str
    metering: str
    element_ids: set[int] = field(default_factory=set)
    sensor_ids: list[int] = field(default_factory=list)
    meter_ids: list[int] = field(default_factory=list)
    # By element ID, during the event.
    attributes: dict[int, dict] = field(default_factory=dict)
    load_factors: dict[int, float] = field(default_factory=dict)
    gains: dict[int, float] = field(default_factory=dict)
    # The opened branch, followed by the lines of its feeder that it supplies.
    opened_ids: list[int] = field(default_factory=list)


class Islands(NetworkBuilder):
    """Each has two 20 kV feeders, and a 400 V village in the first. Lines and instrument transformers are inexact."""

    def __init__(self, seed, events, repetition_count):
        super().__init__()
        self.rng = np.random.default_rng(seed)
        self.load_levels, self.gains = {}, {}
        self.forecast_ids = set()
        self.islands = [
            self._add_island(Island(event, metering))
            for event in events
            for metering in METERINGS
            for _ in range(repetition_count)
        ]
        self.impedance_factors = {line["id"]: self.rng.normal(1, 0.08) for line in self.dataset["line"]}

    def _add_instrument(self, island, sensor_id):
        self.gains[sensor_id] = self.rng.uniform(0.997, 1.003)
        island.sensor_ids.append(sensor_id)
        return sensor_id

    def _add_customer(self, island, node, mean_power, *, is_metered=False):
        power = mean_power * self.rng.uniform(0.6, 1.4)
        load = self.add_load(node, power * (1 + 0.3j))
        self.load_levels[load] = self.rng.uniform(0.6, 1)
        meter = self.add_power_sensor(load, 0.02 * power)
        if is_metered or self.rng.random() < {"dense": 1, "sparse": 0.5, "scada": 0}[island.metering]:
            island.meter_ids.append(meter)
            island.sensor_ids.append(meter)
        else:
            self.elements[meter].update(p_sigma=0.3 * power, q_sigma=0.3 * power)
            self.forecast_ids.add(meter)
        if island.metering == "dense":
            island.sensor_ids.append(self.add_voltage_sensor(node, 0.004))
        return load

    def _add_chain(self, island, first_node, count, length_km, mean_power):
        nodes, lines, loads = [first_node], [], []
        for _ in range(count):
            nodes.append(self.add_node(self.get_rated_voltage(first_node)))
            lines.append(self.add_line(nodes[-2], nodes[-1], length_km, c1=1e-8 * length_km, i_n=1000))
            loads.append(self._add_customer(island, nodes[-1], mean_power))
        return nodes, lines, loads

    def _compute_power(self, loads):
        return sum(1.044 * self.load_levels[load] * self.elements[load]["p_specified"] for load in loads)

    def _add_island(self, island):
        first_id = len(self.elements) + 1
        primary, busbar, secondary = self.add_node(110e3), self.add_node(), self.add_node(400)
        source = self.add_source(primary, u_ref=1.015)
        supply = self.add_transformer(primary, busbar, 2.5e7, tap_min=-9, tap_max=9, tap_size=1375)
        nodes, lines, loads = self._add_chain(island, busbar, 8, 1.5, 2.5e5)
        other_lines = self._add_chain(island, busbar, 6, 1, 2.5e5)[1]
        transformer = self.add_transformer(nodes[4], secondary, 6.3e5, uk=0.04, tap_min=-4, tap_max=4)
        village_nodes, village_lines, village_loads = self._add_chain(island, secondary, 4, 0.02, 2.5e4)
        self.add_transformer(nodes[6], customer_node := self.add_node(400), 4e5, uk=0.02, pk=2e3)
        customer = self._add_customer(island, customer_node, 2.5e5, is_metered=True)
        customer_meter = island.meter_ids[-1]
        self.load_levels[customer] = 2.5e5 / self.elements[customer]["p_specified"]
        capacitor = self.add_element("shunt", node=nodes[-1], status=0, g1=0, b1=0.027)
        head_sensor = self._add_instrument(island, self.add_power_sensor(lines[0], 2e4))
        self._add_instrument(island, self.add_power_sensor(other_lines[0], 2e4))
        if self.rng.random() < 0.5:
            self._add_instrument(island, self.add_power_sensor(supply, 5e4, branch_end=1))
        for node in (primary, busbar, nodes[-1]):
            self._add_instrument(island, self.add_voltage_sensor(node, 0.002))
        voltmeter = self.add_voltage_sensor(village_nodes[-1], 0.002)
        island.sensor_ids.append(voltmeter)
        feeder_loads = [*loads, *village_loads, customer]
        if island.event in ("load_rise", "flow_gain"):
            # The customer's transformer keeps its loading, and the head line has 0.6 before the event.
            self.elements[lines[0]]["i_n"] = self._compute_power(feeder_loads) / (0.6 * math.sqrt(3) * 20e3)
        chain = [lines, village_lines][self.rng.integers(2)]
        opened_ids = chain[self.rng.integers(len(chain) - 1) :]
        island.opened_ids = opened_ids if island.event == "opening" else []
        island.load_factors = {
            "load_rise": dict.fromkeys(feeder_loads[:-1], RISE_FACTOR),
            "load_drop": dict.fromkeys(feeder_loads, 0.3),
            "load_stop": {feeder_loads[self.rng.integers(len(feeder_loads))]: 0},
            "customer_rise": {customer: RISE_FACTOR},
        }.get(island.event, {})
        island.attributes = {
            "capacitor": {capacitor: {"status": 1}},
            "substation_tap": {supply: {"tap_pos": 7}},
            "village_tap": {transformer: {"tap_pos": 4}},
            "bad_joint": {village_lines[2]: {"r1": 0.35}},
            "sag": {source: {"u_ref": 0.93}},
            "opening": {opened_ids[0]: {"from_status": 0}},
        }.get(island.event, {})
        island.gains = {
            "flow_gain": {head_sensor: RISE_FACTOR},
            "flow_zero": {head_sensor: 0},
            "meter_gain": {customer_meter: RISE_FACTOR},
            "voltage_gain": {voltmeter: 0.92},
        }.get(island.event, {})
        island.element_ids = set(range(first_id, len(self.elements) + 1))
        return island

    def find_island(self, element_id):
        return next(island for island in self.islands if element_id in island.element_ids)

    def simulate_snapshot(self, *, has_events, lost_ids=(), pseudo_ids=()):
        """Returns the readings, and the IDs of the pseudo values among them, which describe usual conditions."""
        truth = copy.deepcopy(self.dataset)
        elements = {element["id"]: element for rows in truth.values() for element in rows}
        gains, load_factors = dict(self.gains), {}
        for island in self.islands if has_events else []:
            gains |= island.gains
            load_factors |= island.load_factors
            for element_id, attributes in island.attributes.items():
                elements[element_id].update(attributes)
        for line in truth["line"]:
            line.update({name: line[name] * self.impedance_factors[line["id"]] for name in ("r1", "x1")})
        for load in truth["sym_load"]:
            factor = self.load_levels[load["id"]] * load_factors.get(load["id"], 1) * self.rng.normal(1, 0.01)
            load.update({name: load[name] * factor for name in ("p_specified", "q_specified")})
        readings = PowerFlow(truth).simulate_readings(self.rng)
        pseudo_ids = self.forecast_ids | set(pseudo_ids)
        for reading in (reading for rows in readings.values() for reading in rows):
            if reading["id"] in pseudo_ids:
                load = self.elements[self.elements[reading["id"]]["measured_object"]]
                reading.update(p_measured=0.8 * load["p_specified"], q_measured=0.8 * load["q_specified"])
            else:
                reading.update({name: reading[name] * gains.get(reading["id"], 1) for name in reading.keys() - {"id"}})
        missing_ids = [key for island in self.islands for key in island.sensor_ids if self.rng.random() < MISSING_SHARE]
        return remove_elements(readings, {*lost_ids, *missing_ids} - pseudo_ids), sorted(pseudo_ids)
