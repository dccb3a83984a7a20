"""Runs `gridse estimate` per phase, on readings from `gridse power-flow` or from `gridse generate`."""

import copy
import json
from dataclasses import dataclass

import numpy as np

SUFFIX_BY_TERMINAL = {0: "_from", 1: "_to", 6: "_1", 7: "_2", 8: "_3"}


def read_document(path):
    """Returns a PGM document with its elements in object form. Unlike the reference's reader, it keeps null phases."""
    document = json.loads(path.read_text())

    def convert(scenario):
        return {
            component: [
                row if isinstance(row, dict) else dict(zip(document["attributes"][component], row, strict=True))
                for row in rows
            ]
            for component, rows in scenario.items()
        }

    data = list(map(convert, document["data"])) if document["is_batch"] else convert(document["data"])
    return document | {"attributes": {}, "data": data}


def index_elements(scenario):
    return {element["id"]: element for elements in scenario.values() for element in elements}


def get_column(elements, attribute):
    """Returns one row of three phases per element, with NaN for null."""
    return np.array([element[attribute] for element in elements], dtype=float)


@dataclass
class PhaseEstimate:
    """One scenario, and the truth. Each array has one row of three phases per node."""

    output: dict
    report: dict
    truth: dict

    def __post_init__(self):
        self.elements, self.true_elements = index_elements(self.output), index_elements(self.truth)
        nodes = self.output["node"]
        true_nodes = [self.true_elements[node["id"]] for node in nodes]
        self.node_ids = np.array([node["id"] for node in nodes])
        self.statuses = np.array([node["status"] for node in nodes])
        self.magnitudes, self.true_magnitudes = get_column(nodes, "u_pu"), get_column(true_nodes, "u_pu")
        self.phasors = self.magnitudes * np.exp(1j * get_column(nodes, "u_angle"))
        self.true_phasors = self.true_magnitudes * np.exp(1j * get_column(true_nodes, "u_angle"))
        self.sigmas = get_column(nodes, "u_sigma_pu")
        self.has_value = self.magnitudes > 0
        self.errors = abs(self.magnitudes - self.true_magnitudes)
        suspect_ids = [node_id for zone in self.report["zones"] if zone["suspect"] for node_id in zone["node_ids"]]
        self.is_suspect = np.isin(self.node_ids, suspect_ids)[:, None] & np.ones(3, dtype=bool)

    def get_statuses(self):
        return set(self.statuses.flat) - {None}

    def get_rejected_channels(self):
        return {(value["id"], value["phase"]) for value in self.report["rejected_sensors"]}

    def get_named_ids(self):
        return {entry["id"] for entry in self.report["causes"] + self.report["rejected_states"]}

    def count_misleading_values(self):
        """Counts the magnitudes that are not suspect, and wrong by both 0.005 pu and 5 sigma."""
        return np.sum(self.has_value & ~self.is_suspect & (self.errors > np.maximum(0.005, 5 * self.sigmas)))


class PhaseCase:
    def __init__(self, run_gridse, directory):
        self.run_gridse = run_gridse
        self.directory = directory

    def write_document(self, name, document):
        path = self.directory / name
        path.write_text(json.dumps(document))
        return path

    def add_sensors(self, network_path, *options):
        """Returns the network with the generator's sensors."""
        self.run_gridse(
            "generate",
            "--network",
            network_path,
            "--three-phase",
            "--snapshots=0",
            "--output",
            self.directory,
            *options,
        )
        network = read_document(self.directory / "input.json")
        del network["gridse"]["streams"]
        network["gridse"]["three_phase"] = True
        return network

    def solve_power_flow(self, network):
        output = self.directory / "truth.json"
        self.run_gridse("power-flow", self.write_document("truth_input.json", network), "--output", output)
        return read_document(output)["data"]

    def estimate_network(self, network, truth, *options):
        (estimate,) = self.estimate_files([truth], self.write_document("measured.json", network), *options)
        return estimate

    def estimate_generated(self, *options):
        truths = read_document(self.directory / "truth.json")["data"]
        return self.estimate_files(
            truths, self.directory / "input.json", "--updates", self.directory / "updates.json", *options
        )

    def estimate_files(self, truths, *arguments):
        output = self.directory / "estimate.json"
        self.run_gridse("estimate", *arguments, "--three-phase", "--threads=2", "--output", output)
        document = read_document(output)
        assert document["type"] == "asym_output"
        scenarios = document["data"] if document["is_batch"] else [document["data"]]
        return [PhaseEstimate(*parts) for parts in zip(scenarios, document["gridse"]["snapshots"], truths, strict=True)]


def set_exact_readings(network, truth, has_phasors=True):
    """Gives the voltage and power sensors the values of a power flow, and removes the current sensors."""
    elements = index_elements(truth)
    network["data"].pop("asym_current_sensor", None)
    for sensor in network["data"]["asym_voltage_sensor"]:
        node = elements[sensor["measured_object"]]
        is_phasor = has_phasors and any(angle is not None for angle in sensor.get("u_angle_measured") or [])
        sensor |= {"u_measured": list(node["u"]), "u_angle_measured": list(node["u_angle"]) if is_phasor else None}
    for sensor in network["data"]["asym_power_sensor"]:
        element = elements[sensor["measured_object"]]
        suffix = SUFFIX_BY_TERMINAL.get(sensor["measured_terminal_type"], "")
        sensor |= {"p_measured": list(element[f"p{suffix}"]), "q_measured": list(element[f"q{suffix}"])}


def add_noise(network, random):
    """Adds its stated error to each magnitude and power."""

    def perturb(values, sigmas):
        noise = random.normal(size=3) * np.array(sigmas, dtype=float)
        return [None if value is None else value + error for value, error in zip(values, noise, strict=True)]

    for sensor in network["data"]["asym_voltage_sensor"]:
        sensor["u_measured"] = [value and abs(value) for value in perturb(sensor["u_measured"], sensor["u_sigma"])]
    for sensor in network["data"]["asym_power_sensor"]:
        for part in "pq":
            sigmas = sensor["power_sigma"] / 2**0.5 if sensor.get("power_sigma") else sensor[f"{part}_sigma"]
            sensor[f"{part}_measured"] = perturb(sensor[f"{part}_measured"], sigmas)


def convert_to_phases(dataset, has_symmetric_sensors=False):
    """Returns the per-phase network of a balanced dataset. By default each of its sensors measures each phase."""
    data = copy.deepcopy(dataset)
    for line in data["line"]:
        line |= {"r0": 3 * line["r1"], "x0": 3 * line["x1"], "c0": line["c1"], "tan0": line["tan1"]}
    for kind, scale in {} if has_symmetric_sensors else {"voltage": 3**-0.5, "power": 1 / 3}.items():
        sensors = data[f"asym_{kind}_sensor"] = data.pop(f"sym_{kind}_sensor", [])
        for sensor in sensors:
            for key in [name for name in sensor if name.endswith(("_measured", "_sigma"))]:
                sensor[key] = scale * sensor[key] if key == "u_sigma" else [scale * sensor[key]] * 3
    document = {"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": data}
    return document | {"gridse": {"three_phase": True}}
