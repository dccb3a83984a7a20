"""`gridse generate` on a user's network, and the unbalanced form of the preset."""

import json

import numpy as np
import pytest

from imported_models import BASES, FEEDER, import_model, write_circuit
from pgm_networks import make_network
from test_power_flow import write_network


def read_scenarios(path):
    """Returns each scenario as a map from ID to element, with its `component`."""
    dataset = json.loads(path.read_text())
    return [
        {
            element["id"]: element | {"component": component}
            for component, rows in scenario.items()
            for row in rows
            for element in [
                row if isinstance(row, dict) else dict(zip(dataset["attributes"][component], row, strict=True))
            ]
        }
        for scenario in (dataset["data"] if dataset["is_batch"] else [dataset["data"]])
    ]


def to_array(values):
    return np.atleast_1d(np.array(values, float))


def assert_readings_follow_the_power_flow(run_gridse, directory):
    """input.json holds snapshot 0, so its power flow is the truth, and the sensors' errors must be standard normal."""
    run_gridse("power-flow", directory / "input.json", "--output", directory / "flow.json")
    (network,), (flow,) = read_scenarios(directory / "input.json"), read_scenarios(directory / "flow.json")
    for node_id, node in read_scenarios(directory / "truth.json")[0].items():
        np.testing.assert_allclose(to_array(node["u_pu"]), to_array(flow[node_id]["u_pu"]), atol=1e-8)
    errors = []
    for sensor in network.values():
        if sensor["component"].endswith("voltage_sensor"):
            comparisons = [("u", "u", sensor["u_sigma"])]
        elif sensor["component"].endswith("power_sensor"):
            suffix = {0: "_from", 1: "_to", 6: "_1", 7: "_2", 8: "_3"}.get(sensor["measured_terminal_type"], "")
            sigma = sensor.get("power_sigma")
            comparisons = [(part, part + suffix, sigma / 2**0.5 if sigma else sensor[f"{part}_sigma"]) for part in "pq"]
        else:
            continue
        for part, key, sigma in comparisons:
            measured, true = to_array(sensor[f"{part}_measured"]), to_array(flow[sensor["measured_object"]][key])
            np.testing.assert_array_equal(np.isnan(measured), np.isnan(true))
            errors += list(((measured - true) / to_array(sigma))[~np.isnan(true)])
    assert max(map(abs, errors)) < 5 and np.std(errors) == pytest.approx(1, abs=3 / len(errors) ** 0.5)
    return network, flow


@pytest.fixture(scope="module")
def imported_feeder(gridse_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("feeder")
    return import_model(gridse_binary, write_circuit(directory, FEEDER + BASES), directory).path


def test_imported_feeder_gets_sensors_on_its_conductors(run_gridse, imported_feeder, tmp_path):
    run_gridse("generate", "--network", imported_feeder, "--output", tmp_path)
    network, _ = assert_readings_follow_the_power_flow(run_gridse, tmp_path)
    measured_ids = {element.get("measured_object") for element in network.values()}
    assert {key for key, element in network.items() if element["component"] in ("asym_load", "asym_gen")} < measured_ids

    run_gridse("generate", "--network", tmp_path / "input.json", "--seed", 9, "--output", tmp_path / "again")
    assert read_scenarios(tmp_path / "again/input.json")[0].keys() == network.keys()


def test_imported_feeder_is_simulated_under_every_condition(run_gridse, imported_feeder, tmp_path):
    arguments = "--snapshots 6 --conditions harsh --switch-every 1 --gross-errors 0.2 --power-flow-updates"
    run_gridse("generate", "--network", imported_feeder, *arguments.split(), "--output", tmp_path)
    scenarios = read_scenarios(tmp_path / "updates.json")
    assert any("tap_pos" in element for element in scenarios[1].values())
    errors = json.loads((tmp_path / "errors.json").read_text())["snapshots"]
    assert {error["phase"] for snapshot in errors for error in snapshot["gross_errors"]} == {0, 1, 2}


@pytest.mark.parametrize("arguments", [[], ["--three-phase"]])
def test_every_component_is_simulated(run_gridse, tmp_path, arguments):
    run_gridse("generate", "--network", write_network(tmp_path, make_network()), *arguments, "--output", tmp_path)
    assert_readings_follow_the_power_flow(run_gridse, tmp_path)


def test_own_sensors_of_every_terminal_type_are_simulated(run_gridse, tmp_path):
    terminals = [(20, 0), (30, 1), (40, 2), (41, 3), (53, 4), (57, 5), (31, 6), (31, 7), (31, 8), (7, 9)]
    sensors = [
        {"id": 100 + terminal, "measured_object": element_id, "measured_terminal_type": terminal, "power_sigma": 10}
        for element_id, terminal in terminals
    ]
    for component, arguments in (("sym_power_sensor", []), ("asym_power_sensor", ["--three-phase"])):
        path = write_network(tmp_path, make_network() | {component: sensors})
        run_gridse("generate", "--network", path, *arguments, "--output", tmp_path)
        network, _ = assert_readings_follow_the_power_flow(run_gridse, tmp_path)
        assert sum("sensor" in element["component"] for element in network.values()) == len(sensors)


def test_balanced_network_is_estimated_from_its_added_sensors(run_gridse, tmp_path):
    run_gridse("generate", "--network", write_network(tmp_path, make_network()), "--snapshots", 3, "--output", tmp_path)
    output = tmp_path / "estimate.json"
    run_gridse("estimate", tmp_path / "input.json", "--updates", tmp_path / "updates.json", "--output", output)
    for estimate, truth in zip(read_scenarios(output), read_scenarios(tmp_path / "truth.json"), strict=True):
        assert max(abs(estimate[key]["u_pu"] - node["u_pu"]) for key, node in truth.items()) < 0.005


def test_unbalanced_preset_has_a_mix_of_conductors(run_gridse, tmp_path):
    run_gridse("generate", "--preset", "cuvara", "--scale", 0.1, "--three-phase", "--output", tmp_path)
    network, flow = assert_readings_follow_the_power_flow(run_gridse, tmp_path)
    ammeters = [sensor for sensor in network.values() if sensor["component"] == "asym_current_sensor"]
    assert len(ammeters) > 10
    for sensor in ammeters:
        true = to_array(flow[sensor["measured_object"]]["i_to" if sensor["measured_terminal_type"] else "i_from"])
        np.testing.assert_allclose(to_array(sensor["i_measured"]), true, rtol=0.04, atol=5 * sensor["i_sigma"])
    voltages = np.array(
        [node["u_pu"] for node in flow.values() if node["component"] == "node" and node["energized"]], float
    )
    assert (np.bincount((~np.isnan(voltages)).sum(axis=1))[1:] > 0.1 * len(voltages)).all()
    assert np.nanmin(voltages) > 0.8 and np.nanmax(voltages) < 1.15
    assert np.nanmax(np.ptp(voltages, axis=1)) > 0.03


def test_switching_needs_something_to_switch(run_gridse, tmp_path):
    data = {"node": [{"id": 1, "u_rated": 400}], "source": [{"id": 2, "node": 1, "status": 1}]}
    arguments = ("generate", "--network", write_network(tmp_path, data), "--switch-every", 1, "--output", tmp_path)
    process = run_gridse(*arguments, check=False)
    assert process.returncode == 2 and "need a tap changer or an open tie" in process.stderr
