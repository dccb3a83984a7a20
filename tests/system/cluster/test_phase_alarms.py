"""Alarms of a per-phase cluster: for each phase, between phases where there is no ground, and for unbalance."""

import copy
import json

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import write_dataset
from gridse_check.simulation import PowerFlow
from imported_models import BASES, FEEDER, import_model, write_circuit
from opendss_circuits import THREE_WIRE_DELTA
from phase_cases import PhaseCase, add_noise, index_elements, set_exact_readings

from .test_alarm_lost_readings import PERIOD_MS, publish_readings

ZONE_STATUSES = "fresh", "unobservable"
MEASURED_ATTRIBUTES = {"asym_voltage_sensor": ("u_measured",), "asym_power_sensor": ("p_measured", "q_measured")}
LINE_WIRING = {"terminals": [[[1, 2], [2, 3], [3, 1]]]}
LOW_PU = 0.9
SETTINGS = {"delay_ms": 0, "voltage_levels": [{"low_pu": LOW_PU, "high_pu": 1.1}], "loading_limit": 100}
ROTATIONS = np.exp(2j * np.pi / 3 * np.arange(3))
FUSED_LATERAL = (
    FEEDER
    + "new line.fused bus1=reg_in bus2=street linecode=three length=1 units=km\n"
    + "".join(
        f"new load.street{index} bus1=street.{index % 3 + 1} phases=1 kv=7.2 kw=40 kvar=10\n" for index in range(12)
    )
)


def compute_unbalance(node):
    phasors = np.array(node["u_pu"]) * np.exp(1j * np.array(node["u_angle"]))
    return abs(phasors @ ROTATIONS.conj()) / abs(phasors @ ROTATIONS)


def list_active(alarms):
    return {(alarm["kind"], alarm["phase"]) for alarm in alarms if alarm["state"] == "active"}


def remove_first_phase(sensor):
    for name in sensor.keys() - {"id"}:
        sensor[name][0] = None


class PhaseSite:
    """A cluster for an imported circuit. `actual` is the true network, and `truth` its last power flow."""

    def __init__(self, case, model):
        self.case, self.model = case, model
        self.network = case.add_sensors(model.path)
        set_exact_readings(self.network, case.solve_power_flow(self.network), has_phasors=False)
        self.random = np.random.default_rng(1)
        self.actual = self.cluster = self.truth = None

    def start(self, start_cluster, **settings):
        self.actual = copy.deepcopy(self.network)
        path = self.case.write_document("network.json", self.network)
        self.cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=path)
        self.cluster.exchange_json("PUT", "/v1/alarms/settings", json=SETTINGS | settings)

    def scale_load(self, name, factor):
        load, nominal = (self.model.get_element(name, network) for network in (self.actual, self.network))
        for attribute in "p_specified", "q_specified":
            powers = nominal[attribute]
            load[attribute] = (
                [power and factor * power for power in powers] if isinstance(powers, list) else factor * powers
            )

    def publish_snapshot(self, edit_sensor=lambda sensor: None):
        scenario = self.case.solve_power_flow(self.actual)
        self.truth = index_elements(scenario)
        measured = copy.deepcopy(self.actual)
        set_exact_readings(measured, scenario, has_phasors=False)
        for sensor in measured["data"]["asym_voltage_sensor"]:
            if measured["gridse"]["wiring"].get(str(sensor["id"])) == LINE_WIRING:
                node = self.truth[sensor["measured_object"]]
                phasors = np.array(node["u"]) * np.exp(1j * np.array(node["u_angle"]))
                sensor["u_measured"] = list(abs(phasors - np.roll(phasors, -1)))
        add_noise(measured, self.random)
        readings = {
            component: [{name: sensor[name] for name in ("id", *names)} for sensor in measured["data"][component]]
            for component, names in MEASURED_ATTRIBUTES.items()
        }
        for sensor in (sensor for sensors in readings.values() for sensor in sensors):
            edit_sensor(sensor)
        return publish_readings(self.cluster, readings, ZONE_STATUSES)

    def get_published_phase(self, alarm):
        path = f"/v1/estimates/{alarm['observed_snapshot_id']}?bus={alarm['element_id']}"
        table = self.cluster.exchange_json("GET", path)["phases"]
        return {name: values[table["phase"].index(alarm["phase"])] for name, values in table.items()}


@pytest.fixture
def create_site(run_gridse, gridse_binary, tmp_path):
    def import_circuit(circuit):
        model = import_model(gridse_binary, write_circuit(tmp_path, circuit + BASES), tmp_path)
        return PhaseSite(PhaseCase(run_gridse, tmp_path), model)

    return import_circuit


def test_load_on_one_phase_raises_its_undervoltage_and_an_unbalance(create_site, start_cluster):
    site = create_site(FEEDER)
    site.start(start_cluster, voltage_levels=[{"low_pu": LOW_PU, "high_pu": 1.2}], unbalance_limit=0.04)
    assert site.publish_snapshot() == []

    site.scale_load("Load.a", 3)
    alarms = site.publish_snapshot()

    assert list_active(alarms) == {("undervoltage", 1), ("unbalance", None)}
    for alarm in alarms:
        node = site.truth[alarm["element_id"]]
        expected = compute_unbalance(node) if alarm["kind"] == "unbalance" else node["u_pu"][0]
        assert alarm["value"] == pytest.approx(expected, abs=4 * alarm["sigma"])
        assert not alarm["unconfirmed"]
        if alarm["phase"]:
            assert alarm["value"] == site.get_published_phase(alarm)["u_pu"]

    for _ in range(3):
        assert list_active(site.publish_snapshot(remove_first_phase)) == list_active(alarms)
    site.scale_load("Load.a", 1)
    site.publish_snapshot()
    assert list_active(site.publish_snapshot()) == set()


def test_limits_of_an_ungrounded_system_apply_between_phases(create_site, start_cluster):
    site = create_site(FEEDER + THREE_WIRE_DELTA)
    delta_ids = [site.model.get_id(name) for name in ("d1", "d2", "d3", "d5", "d4")]
    sensors = site.network["data"]["asym_voltage_sensor"]
    sensors[:] = [sensor for sensor in sensors if sensor["measured_object"] not in delta_ids]
    for sensor_id, node_id in enumerate(delta_ids[:4], 1):
        u_rated = index_elements(site.network["data"])[node_id]["u_rated"]
        sensors.append({"id": sensor_id, "measured_object": node_id, "u_sigma": u_rated / 500})
        site.network["gridse"]["wiring"][str(sensor_id)] = LINE_WIRING
    site.start(start_cluster, unbalance_limit=1)
    assert site.publish_snapshot() == []

    site.scale_load("Load.d3", 6)
    alarms = [alarm for alarm in site.publish_snapshot() if alarm["element_id"] in delta_ids]

    assert ("undervoltage", 1) in list_active(alarms)
    for alarm in alarms:
        assert alarm["value"] == site.get_published_phase(alarm)["u_line_pu"]
        expected = site.truth[alarm["element_id"]]["u_line_pu"][alarm["phase"] - 1]
        assert alarm["value"] == pytest.approx(expected, abs=4 * alarm["sigma"])
    site.scale_load("Load.d3", 1)
    site.publish_snapshot()
    assert list_active(site.publish_snapshot()) == set()


def test_blown_fuse_raises_an_opening_until_its_own_phase_has_a_supply(create_site, start_cluster):
    site = create_site(FUSED_LATERAL)
    site.start(start_cluster, voltage_levels=[{"low_pu": 0.01, "high_pu": 2}], unbalance_limit=1)
    assert site.publish_snapshot() == []
    line_id = str(site.model.get_id("Line.fused"))
    wiring = site.actual["gridse"]["wiring"].setdefault(line_id, {"terminals": [[1, 2, 3], [1, 2, 3]]})

    wiring["open"] = [[1], []]
    assert list_active(site.publish_snapshot()) == {("unreported_opening", None)}
    assert list_active(site.publish_snapshot()) == {("unreported_opening", None)}
    assert list_active(site.publish_snapshot(remove_first_phase)) == {("unreported_opening", None)}

    del wiring["open"]
    assert list_active(site.publish_snapshot()) == set()


def test_activation_of_the_other_mode_clears_the_alarms_of_the_first(run_gridse, start_cluster, tmp_path):
    builder = NetworkBuilder()
    node = builder.add_node()
    builder.add_source(node, u_ref=0.85)
    builder.add_line(node, end := builder.add_node(), r0=1, x0=1, c0=0, tan0=0)
    builder.add_power_sensor(builder.add_load(end, 1e5), 2e3)
    for measured_node in node, end:
        builder.add_voltage_sensor(measured_node)
    write_dataset(path := tmp_path / "network.json", builder.dataset)
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=path)
    cluster.exchange_json("PUT", "/v1/alarms/settings", json=SETTINGS)
    readings = PowerFlow(builder.dataset).simulate_readings()
    assert list_active(publish_readings(cluster, readings)) == {("undervoltage", None)}

    for is_three_phase, phases in (True, {1, 2, 3}), (False, {None}):
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"three_phase": is_three_phase}}))
        run_gridse("model", "activate", "--cluster", cluster.cluster_file, path)
        publish_readings(cluster, readings)
        alarms = publish_readings(cluster, readings)
        assert {phase for _, phase in list_active(alarms)} <= phases
