"""An alarm clears on evidence of a recovery, whatever held values and activations occur before it."""

import copy

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update, remove_elements, write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import find_element

from .harness import wait_until
from .test_alarm_lost_readings import PERIOD_MS, publish_readings


class Substation(NetworkBuilder):
    def __init__(self):
        super().__init__()
        self.primary, self.busbar = self.add_node(110e3), self.add_node()
        self.source = self.add_source(self.primary, u_ref=1)
        self.transformer = self.add_transformer(self.primary, self.busbar, 4e7, uk=0.12, tap_max=9, tap_size=1375)

    def add_feeder(self, line_length_km, meter_interval=1):
        nodes = [self.add_node() for _ in range(35)]
        for index, node in enumerate(nodes):
            self.add_line(nodes[index - 1] if index else self.busbar, node, line_length_km, i_n=350)
            load = self.add_load(node, 1e5 + 3e4j)
            if index % meter_interval == 0:
                self.add_power_sensor(load, 1.5e3)
        return nodes

    def simulate_readings(self, element_id, **attributes):
        """Returns the readings of the network in which `element_id` has `attributes`."""
        truth = copy.deepcopy(self.dataset)
        next(row for rows in truth.values() for row in rows if row["id"] == element_id).update(attributes)
        return PowerFlow(truth).simulate_readings(np.random.default_rng(1))


def has_active_alarm(cluster, readings, **origins):
    return any(alarm["state"] == "active" for alarm in publish_readings(cluster, readings, **origins))


@pytest.fixture
def start_alarmed_cluster(start_cluster, tmp_path):
    def start_and_raise_alarm(model, readings, **origins):
        write_dataset(tmp_path / "network.json", model)
        cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=tmp_path / "network.json")
        cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
        publish_readings(cluster, readings, **origins)
        assert has_active_alarm(cluster, readings, **origins)
        return cluster

    return start_and_raise_alarm


@pytest.mark.parametrize("variant", ["fresh", "held", "remote"])
def test_voltmeter_above_a_wrong_tap_does_not_clear_an_undervoltage(start_alarmed_cluster, variant):
    grid = Substation()
    nodes = grid.add_feeder(0.5)
    sensor_node = grid.primary
    if variant == "remote":
        grid.add_line(grid.primary, sensor_node := grid.add_node(110e3), 0.1)
        grid.elements[grid.source]["node"] = sensor_node
    sensor_id = grid.add_voltage_sensor(sensor_node, 2e-3)
    lost_ids = [grid.add_voltage_sensor(node, 2e-3) for node in (grid.busbar, nodes[14], nodes[-1])]
    readings = grid.simulate_readings(grid.transformer, tap_pos=4)
    cluster = start_alarmed_cluster(grid.dataset, readings)

    held_ids = [sensor_id] if variant == "held" else []
    assert has_active_alarm(cluster, remove_elements(readings, lost_ids), held=held_ids)


@pytest.mark.parametrize("is_held", [False, True])
def test_pseudo_voltage_in_another_feeder_does_not_clear_an_undervoltage(start_alarmed_cluster, is_held):
    grid = Substation()
    grid.add_feeder(0.8)
    sensor_id = grid.add_voltage_sensor(grid.add_feeder(0.05)[5], 2e-3)
    readings = grid.simulate_readings(grid.source, u_ref=0.925)
    cluster = start_alarmed_cluster(grid.dataset, readings, held=[sensor_id] if is_held else [])

    readings["sym_voltage_sensor"] = grid.simulate_readings(grid.source, u_ref=1.02)["sym_voltage_sensor"]
    assert has_active_alarm(cluster, readings, pseudo=[sensor_id])


def test_held_meters_that_pseudo_flows_outweigh_do_not_clear_an_overload(start_alarmed_cluster):
    grid = Substation()
    grid.add_feeder(0.1)
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    meter_ids = [sensor["id"] for sensor in grid.dataset["sym_power_sensor"]]
    cable = grid.dataset["line"][2]
    cable["i_n"] = 75
    sensor_id = grid.add_power_sensor(cable["id"], 3e5)
    readings = grid.simulate_readings(grid.source)
    next(row for row in readings["sym_power_sensor"] if row["id"] == sensor_id).update(p_measured=1.2e6, q_measured=4e5)
    cluster = start_alarmed_cluster(grid.dataset, readings, pseudo=[sensor_id])

    assert has_active_alarm(cluster, readings, pseudo=[sensor_id], held=meter_ids)


@pytest.mark.parametrize("load_interval", [1, 2])
def test_alarm_clears_after_an_activation_has_corrected_specified_powers(
    start_alarmed_cluster, run_gridse, tmp_path, load_interval
):
    grid = Substation()
    grid.add_feeder(1.2, meter_interval=2)
    for node in (grid.primary, grid.busbar):
        grid.add_voltage_sensor(node, 2e-3)
    model = copy.deepcopy(grid.dataset)
    for load in model["sym_load"][load_interval - 1 :: load_interval]:
        load.update(p_specified=load["p_specified"] / 3, q_specified=load["q_specified"] / 3)
    cluster = start_alarmed_cluster(model, grid.simulate_readings(grid.source, u_ref=0.93))
    write_dataset(tmp_path / "corrected.json", grid.dataset)
    run_gridse("model", "activate", "--cluster", cluster.cluster_file, tmp_path / "corrected.json")

    readings = grid.simulate_readings(grid.source, u_ref=1)
    publish_readings(cluster, readings)
    assert not has_active_alarm(cluster, readings)


def test_head_sensor_that_fails_to_zero_does_not_clear_an_overload(start_alarmed_cluster):
    grid = Substation()
    for node in grid.add_feeder(0.1, meter_interval=100)[:8]:
        grid.add_load(node, 2e5 + 0j, "sym_gen")
    head = grid.dataset["line"][0]
    head["i_n"] = 80
    grid.add_feeder(0.1, meter_interval=100)
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    grid.add_power_sensor(grid.dataset["line"][35]["id"], 2e4)
    grid.add_power_sensor(grid.dataset["line"][25]["id"], 2e4)
    sensor_id = grid.add_power_sensor(head["id"], 2e4)
    truth = copy.deepcopy(grid.dataset)
    del truth["sym_gen"]
    readings = PowerFlow(truth).simulate_readings(np.random.default_rng(1))
    cluster = start_alarmed_cluster(grid.dataset, readings)
    reading = next(row for row in readings["sym_power_sensor"] if row["id"] == sensor_id)
    reading.update(p_measured=0, q_measured=0)

    assert all(has_active_alarm(cluster, readings) for _ in range(6))


ABSORBED_FAULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K240: the busbar's load absorbs it")


@pytest.mark.parametrize(
    ("gain", "busbar_power", "is_ammeter"),
    [
        pytest.param(0, 0, False, id="zero"),
        pytest.param(0.5, 0, False, id="ratio"),
        pytest.param(None, 0, False, id="healthy"),
        pytest.param(0.5, 1.5e6, False, id="ratio_beside_load"),
        pytest.param(None, 1.5e6, False, id="healthy_beside_load"),
        pytest.param(0.5, 5e6, False, id="ratio_beside_large_load"),
        pytest.param(None, 5e6, False, id="healthy_beside_large_load"),
        pytest.param(0.5, 5e6, True, id="ammeter_beside_large_load", marks=ABSORBED_FAULT),
    ],
)
def test_overload_clears_when_the_transformer_confirms_the_head_sensor(
    start_alarmed_cluster, gain, busbar_power, is_ammeter
):
    grid = Substation()
    for _ in range(3):
        grid.add_feeder(0.1, meter_interval=100)
    heads = grid.dataset["line"][::35]
    heads[0]["i_n"] = 80
    if busbar_power:
        grid.add_load(grid.busbar, busbar_power + 0j)
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    grid.add_power_sensor(grid.transformer, 1e5)
    sensor_id = (
        grid.add_current_sensor(heads[0]["id"], 0.6) if is_ammeter else grid.add_power_sensor(heads[0]["id"], 2e4)
    )
    for head in heads[1:]:
        grid.add_power_sensor(head["id"], 2e4)

    def simulate_readings(load_factor, gain):
        truth = copy.deepcopy(grid.dataset)
        for load in truth["sym_load"][1:35]:
            load.update({key: load_factor * load[key] for key in ("p_specified", "q_specified")})
        readings = PowerFlow(truth).simulate_readings(np.random.default_rng(1))
        reading = find_element(readings, sensor_id)
        reading.update(
            {key: gain * reading[key] for key in reading.keys() & {"p_measured", "q_measured", "i_measured"}}
        )
        return readings

    cluster = start_alarmed_cluster(grid.dataset, simulate_readings(1, 1))
    if gain is not None:
        readings = simulate_readings(1, gain)
        assert all(has_active_alarm(cluster, readings) for _ in range(6))
    readings = simulate_readings(0.4, 1)
    wait_until(lambda: not has_active_alarm(cluster, readings), "the alarm has cleared")


@pytest.mark.parametrize(
    ("is_pseudo", "neighbor_factor"),
    [
        (True, 1),
        pytest.param(False, 1.4, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K505: no fall")),
    ],
    ids=["pseudo_flow", "load_moves_to_unmetered_feeder"],
)
def test_real_recovery_clears_although_the_transformer_shows_no_fall(start_alarmed_cluster, is_pseudo, neighbor_factor):
    grid = Substation()
    for _ in range(2):
        grid.add_feeder(0.1, meter_interval=100)
    head = grid.dataset["line"][0]
    head["i_n"] = 80
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    grid.add_power_sensor(head["id"], 2e4)
    transformer_sensor_id = grid.add_power_sensor(grid.transformer, 1e5)
    pseudo_ids = [transformer_sensor_id] if is_pseudo else []
    earlier = PowerFlow(grid.dataset).simulate_readings(np.random.default_rng(1))
    truth = copy.deepcopy(grid.dataset)
    for index, load in enumerate(truth["sym_load"]):
        factor = 0.5 if index < 35 else neighbor_factor
        load.update({key: factor * load[key] for key in ("p_specified", "q_specified")})
    later = PowerFlow(truth).simulate_readings(np.random.default_rng(1))
    if is_pseudo:
        later["sym_power_sensor"][-1] = earlier["sym_power_sensor"][-1]
    cluster = start_alarmed_cluster(grid.dataset, earlier, pseudo=pseudo_ids)

    if is_pseudo:
        wait_until(lambda: not has_active_alarm(cluster, later, pseudo=pseudo_ids), "the alarm has cleared")
    else:
        assert not all(has_active_alarm(cluster, later) for _ in range(3))


def test_overload_clears_after_a_reported_transfer_to_an_unmetered_feeder(start_alarmed_cluster):
    grid = Substation()
    ends = [grid.add_feeder(0.1, meter_interval=100)[-1] for _ in range(2)]
    head, section = grid.dataset["line"][0], grid.dataset["line"][22]
    head["i_n"] = 80
    tie_id = grid.add_line(*ends, 0.1, from_status=0)
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    grid.add_power_sensor(grid.transformer, 1e5)
    grid.add_power_sensor(head["id"], 2e4)
    cluster = start_alarmed_cluster(grid.dataset, grid.simulate_readings(grid.source))

    transfer = {"line": [{"id": section["id"], "from_status": 0}, {"id": tie_id, "from_status": 1}]}
    cluster.exchange_json("POST", "/v1/topology/changes", json={"request_id": "transfer", "update": transfer})
    readings = PowerFlow(apply_update(grid.dataset, transfer)).simulate_readings(np.random.default_rng(1))
    wait_until(lambda: not has_active_alarm(cluster, readings), "the alarm has cleared")


@pytest.mark.parametrize("component", ["sym_load", pytest.param("line", marks=ABSORBED_FAULT)])
def test_unrelated_switching_clears_no_overload_whose_sensor_has_failed(start_alarmed_cluster, component):
    grid = Substation()
    ends = [grid.add_feeder(0.1, meter_interval=100)[-1] for _ in range(3)]
    heads = grid.dataset["line"][::35]
    heads[0]["i_n"] = 80
    grid.add_load(grid.busbar, 5e6 + 0j)
    changes = {
        "sym_load": {"id": grid.add_load(ends[0], 1e3 + 0j), "status": 0},
        "line": {"id": grid.dataset["line"][34]["id"], "from_status": 0},
    }
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    grid.add_power_sensor(grid.transformer, 1e5)
    sensor_ids = [grid.add_power_sensor(head["id"], 2e4) for head in heads]

    def simulate_failure(dataset):
        readings = PowerFlow(dataset).simulate_readings(np.random.default_rng(1))
        reading = find_element(readings, sensor_ids[0])
        reading.update({key: reading[key] / 2 for key in ("p_measured", "q_measured")})
        return readings

    cluster = start_alarmed_cluster(grid.dataset, PowerFlow(grid.dataset).simulate_readings(np.random.default_rng(1)))
    readings = simulate_failure(grid.dataset)
    if not all(has_active_alarm(cluster, readings) for _ in range(3)):
        pytest.fail("the alarm has cleared before the switching")

    update = {component: [changes[component]]}
    cluster.exchange_json("POST", "/v1/topology/changes", json={"request_id": "switching", "update": update})

    readings = simulate_failure(apply_update(grid.dataset, update))
    assert all(has_active_alarm(cluster, readings) for _ in range(6))


def test_small_overload_that_only_a_doubted_head_sensor_shows_raises_an_alarm(start_alarmed_cluster):
    grid = Substation()
    grid.add_feeder(0.1, meter_interval=100)
    head, load = grid.dataset["line"][0], grid.dataset["sym_load"][3]
    grid.add_voltage_sensor(grid.busbar, 2e-3)
    grid.add_power_sensor(head["id"], 2e4)
    readings = grid.simulate_readings(load["id"], p_specified=8.95e6)
    cluster = start_alarmed_cluster(grid.dataset, readings)

    (alarm,) = (alarm for alarm in publish_readings(cluster, readings) if alarm["kind"] == "overload")
    assert 1 < alarm["value"] < 1.05  # within the deadband of the limit
    assert alarm["unconfirmed"]
    readings = grid.simulate_readings(load["id"])
    wait_until(lambda: not has_active_alarm(cluster, readings), "the alarm has cleared")
