"""Random changes of a network whose loads and impedances differ from its model, with their true results."""

import copy
import json

import numpy as np
import pandas as pd

from gridse_check.reference.dataset import SENSORS, apply_update, iterate_elements, parse_scenarios

LINES = ("line", "asym_line")
TERMINAL_TYPES = {"sym_load": 4, "asym_load": 4, "sym_gen": 5, "asym_gen": 5}
# The shares of the appliances and of the buses that have a sensor.
METERING = {"full": (1, 0.1), "partial": (0.3, 0.03), "substation": (0, 0)}
VOLTAGE_SIGMA_PU = 0.002


class StudyTrials:
    """`document` is the model with its sensors, and `output` the power flow of the true network."""

    def __init__(self, run_gridse, directory, path, metering, seed=1):
        self.run_gridse, self.directory, self.random = run_gridse, directory, np.random.default_rng(seed)
        document = json.loads(path.read_text())
        self.is_three_phase = document.get("gridse", {}).get("three_phase", False)
        (model,) = parse_scenarios(document, is_three_phase=True)
        self.model = {name: rows for name, rows in model.items() if name not in SENSORS}
        self.document = document | {"attributes": {}, "data": self.model}
        self.truth = self.perturb_model()
        self.output = self.solve_power_flow({})
        self.sensors, self.frame = {}, {}
        self.add_sensors(*METERING[metering])
        self.document["data"] = self.model | self.sensors

    def perturb_model(self):
        def scale_attributes(element, names, factor):
            for name in element.keys() & names:
                value = element[name]
                element[name] = [x and x * factor for x in value] if isinstance(value, list) else value * factor

        truth = copy.deepcopy(self.model)
        for component in TERMINAL_TYPES:
            level = self.random.uniform(0.4, 1)
            for appliance in truth.get(component, []):
                scale_attributes(appliance, {"p_specified", "q_specified"}, level * abs(self.random.normal(1, 0.4)))
        for line in iterate_elements(truth, *LINES):
            names = {name for name in line if name[0] in "rx"}
            scale_attributes(line, names, self.random.normal(1, 0.05))
        return truth

    def solve_power_flow(self, update):
        """Returns the output by element ID, or None if it diverges."""
        input_path, output_path = self.directory / "truth.json", self.directory / "truth_output.json"
        input_path.write_text(json.dumps(self.document | {"data": apply_update(self.truth, update)}))
        if self.run_gridse("power-flow", input_path, "--output", output_path, check=False).returncode != 0:
            return None
        return {row["id"]: row for rows in json.loads(output_path.read_text())["data"].values() for row in rows}

    def add_sensor(self, kind, attributes, readings, sigma):
        component = f"{'asym' if self.is_three_phase else 'sym'}_{kind}_sensor"
        sensor_id = 2_147_000_000 + sum(map(len, self.sensors.values()))
        self.sensors.setdefault(component, []).append({"id": sensor_id, **attributes})
        columns = self.frame.setdefault(component, {})
        columns.setdefault("id", []).append(sensor_id)
        for name, value in readings.items():
            value = np.array(value, dtype=float)
            columns.setdefault(name, []).append((value + self.random.normal(0, sigma, value.shape)).tolist())

    def add_voltage_sensor(self, node):
        sigma = VOLTAGE_SIGMA_PU * node["u_rated"] / (3**0.5 if self.is_three_phase else 1)
        attributes = {"measured_object": node["id"], "u_sigma": sigma}
        self.add_sensor("voltage", attributes, {"u_measured": self.output[node["id"]]["u"]}, sigma)

    def add_power_sensor(self, element, terminal_type, suffix):
        p, q = (self.output[element["id"]][name + suffix] for name in "pq")
        sigma = 10 + 0.02 * float(np.nanmax(np.hypot(np.array(p, dtype=float), np.array(q, dtype=float))))
        attributes = {"measured_object": element["id"], "measured_terminal_type": terminal_type}
        self.add_sensor(
            "power", attributes | {"power_sigma": sigma * 2**0.5}, {"p_measured": p, "q_measured": q}, sigma
        )

    def add_sensors(self, appliance_share, bus_share):
        nodes = {node["id"]: node for node in self.model["node"]}
        sources = {source["node"] for source in self.model["source"]}
        busbars = sources | {
            transformer["to_node"]
            for transformer in self.model.get("transformer", [])
            if transformer["from_node"] in sources or nodes[transformer["from_node"]]["u_rated"] > 60e3
        }
        for node_id, node in nodes.items():
            for _ in range(3 if node_id in busbars else int(self.random.random() < bus_share)):
                if self.output[node_id]["energized"]:
                    self.add_voltage_sensor(node)
        for line in iterate_elements(self.model, *LINES):
            for terminal_type, end in enumerate(("from", "to")):
                if line[f"{end}_node"] in busbars and line["from_status"] and line["to_status"]:
                    self.add_power_sensor(line, terminal_type, f"_{end}")
        for component, terminal_type in TERMINAL_TYPES.items():
            for appliance in self.model.get(component, []):
                if self.random.random() < appliance_share:
                    self.add_power_sensor(appliance, terminal_type, "")

    def select_line(self, lines, weights, status):
        component, line = lines[self.random.choice(len(lines), p=weights / weights.sum())]
        return {component: [{"id": line["id"], "from_status": status, "to_status": status}]}

    def generate_updates(self):
        """Yields one update of each kind that the network permits."""

        def list_powers(output):
            return np.array([np.nansum(np.array(output[line["id"]]["p_from"], dtype=float)) for _, line in closed])

        lines = [(component, line) for component in LINES for line in self.model.get(component, [])]
        closed = [entry for entry in lines if entry[1]["from_status"] and entry[1]["to_status"]]
        ties = [entry for entry in lines if not (entry[1]["from_status"] and entry[1]["to_status"])]
        yield "opening", self.select_line(closed, abs(list_powers(self.output)), 0)
        if ties:
            closing = self.select_line(ties, np.ones(len(ties)), 1)
            yield "closing", closing
            # The flows change most in the loop.
            changes = abs(list_powers(self.solve_power_flow(closing) or self.output) - list_powers(self.output))
            opening = self.select_line(closed, (changes >= 0.9 * changes.max()).astype(float), 0)
            yield "transfer", {name: closing.get(name, []) + opening.get(name, []) for name in closing | opening}
        if taps := [item for item in self.model.get("transformer", []) if item["tap_min"] != item["tap_max"]]:
            ratings = np.array([item["sn"] for item in taps]) ** 2
            item = taps[self.random.choice(len(taps), p=ratings / ratings.sum())]
            position = item.get("tap_pos", 0) + self.random.choice([-2, -1, 1, 2])
            position = int(np.clip(position, *sorted([item["tap_min"], item["tap_max"]])))
            yield "tap", {"transformer": [{"id": item["id"], "tap_pos": position}]}
        component = self.random.choice([name for name in (*TERMINAL_TYPES, "shunt") if self.model.get(name)])
        ids = [appliance["id"] for appliance in self.model[component]]
        ids = self.random.choice(ids, min(1 + len(ids) // 3, 1000), replace=False)
        yield "disconnection", {str(component): [{"id": int(element_id), "status": 0} for element_id in ids]}

    def get_true_magnitudes(self, output):
        """Returns those of the energized buses, by ID and phase. A balanced bus has phase 1."""
        magnitudes = {
            (node["id"], phase): value
            for node in self.model["node"]
            for phase, value in enumerate(np.array(output[node["id"]]["u_pu"], dtype=float, ndmin=1), 1)
        }
        return pd.Series(magnitudes).loc[lambda values: values > 0.5]

    def score_study(self, study, output, min_change_pu=1e-4):
        """Returns one row for each bus and phase whose true voltage the change moves."""
        table = study.tables["phases"] if self.is_three_phase else study.buses.assign(phase=1)
        table = table.set_index(table.phase.astype(int), append=True).rename_axis([None, None])
        truth = self.get_true_magnitudes(output)
        before = self.get_true_magnitudes(self.output).reindex(truth.index, fill_value=1)
        listed_ids = {*study.violations.element_id, *study.possible_violations.element_id}
        excess, base_excess = (abs(values - 1) - 0.05 for values in (truth, before))
        levels = {node["id"]: node["u_rated"] for node in self.model["node"]}
        ids = truth.index.get_level_values(0)
        scores = pd.DataFrame(
            {
                "error": table.u_pu.reindex(truth.index) - truth,
                "sigma": table.u_sigma_pu.reindex(truth.index),
                "is_violation": (excess > np.maximum(base_excess, 0) + 0.005) & (ids.map(levels) < 60e3),
                "is_listed": ids.isin(listed_ids),
            }
        )
        return scores[abs(truth - before) >= min_change_pu]
