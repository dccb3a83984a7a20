"""The error bars cover a sensor that is wrong in all its phases, and the loadings cover a listed fault."""

import copy
import itertools
import shutil

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from imported_models import import_model
from phase_cases import PhaseCase, add_noise, convert_to_phases, get_column, read_document, set_exact_readings
from small_networks import Feeder, find_element


@pytest.mark.parametrize("gain", [0.93, 1, 1.06])
def test_phases_of_the_only_voltmeter_do_not_confirm_each_other(run_gridse, case, gain):
    feeder, phase_case = Feeder(6), PhaseCase(run_gridse, case.directory)
    for line in feeder.lines:
        feeder.elements[line] |= {"r0": 0.6, "x0": 0.4, "c0": 3e-7, "tan0": 0}
    feeder.add_element("asym_voltage_sensor", measured_object=feeder.nodes[0], u_sigma=25, u_measured=[11547] * 3)
    for load in feeder.loads.values():
        feeder.add_element("asym_power_sensor", measured_object=load, measured_terminal_type=4, power_sigma=2e3)
    case.write_files(feeder.dataset)
    network = read_document(case.directory / "input.json") | {"gridse": {"three_phase": True}}
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(1))
    (sensor,) = network["data"]["asym_voltage_sensor"]
    sensor["u_measured"] = [gain * value for value in sensor["u_measured"]]

    estimate = phase_case.estimate_network(network, truth)

    assert estimate.has_value.all()
    assert not estimate.is_suspect.any()
    assert estimate.count_misleading_values() == 0
    balanced_sigma = 2 * np.hypot(0.05, 1.02 * gain - 1) / 4.5
    np.testing.assert_allclose(estimate.sigmas, balanced_sigma, rtol=0.15)


@pytest.mark.parametrize("gain", [0, 0.5])
def test_loadings_cover_a_listed_fault_of_a_flow_sensor(case, gain):
    feeder = Feeder(30)
    feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    for line in feeder.lines:
        feeder.elements[line] |= {"i_n": 400, "r1": 0.05, "x1": 0.03}
    sensors = [feeder.add_power_sensor(feeder.lines[index], 2e4) for index in (0, 10, 13)]
    network = apply_update(feeder.dataset, PowerFlow(feeder.dataset).simulate_readings())
    good = case.estimate_network(network)
    for key in ("p_measured", "q_measured"):
        find_element(network, sensors[2])[key] *= gain

    estimate = case.estimate_network(network)

    assert sensors[2] in {cause["id"] for cause in estimate.report["causes"]}
    assert good.elements[feeder.lines[13]]["loading_sigma"] < 0.01
    for line in (feeder.lines[index] for index in (0, 10, 13)):
        error = abs(estimate.elements[line]["loading"] - good.elements[line]["loading"])
        assert error < max(6 * estimate.elements[line]["loading_sigma"], 0.05)


def simulate_head_sensor(gain, load_level):
    """Returns an unmetered feeder's network with readings, the ID of its head sensor, and the true magnitudes."""
    feeder = Feeder(40)
    for line in feeder.lines:
        feeder.elements[line] |= {"i_n": 600, "c1": 1e-8}
    for _ in range(3):
        feeder.add_voltage_sensor(feeder.nodes[0])
    sensor = feeder.add_power_sensor(feeder.lines[0], 5e4)
    power = {"p_specified": 3e5 * load_level, "q_specified": 1e5 * load_level}
    flow = PowerFlow(
        apply_update(feeder.dataset, {"sym_load": [{"id": load} | power for load in feeder.loads.values()]})
    )
    network = apply_update(feeder.dataset, flow.simulate_readings(np.random.default_rng(1)))
    for key in ("p_measured", "q_measured"):
        find_element(network, sensor)[key] *= gain
    return network, sensor, abs(flow.node_voltages)


@pytest.mark.parametrize("mode", ["balanced", "phase_sensors", "symmetric_sensors"])
@pytest.mark.parametrize("load_level", [0.2, 0.3, 0.6])
@pytest.mark.parametrize("gain", [-1, 1])
def test_error_bars_cover_a_reversed_head_sensor_above_unmetered_loads(run_gridse, case, mode, load_level, gain):
    network, sensor, true_magnitudes = simulate_head_sensor(gain, load_level)

    if mode == "balanced":
        estimate = case.estimate_network(network)
    else:
        phase_case, document = (
            PhaseCase(run_gridse, case.directory),
            convert_to_phases(network, mode == "symmetric_sensors"),
        )
        estimate = phase_case.estimate_network(document, phase_case.solve_power_flow(document))

    magnitudes, sigmas = (get_column(estimate.output["node"], key).T for key in ("u_pu", "u_sigma_pu"))
    assert not np.any(abs(magnitudes - true_magnitudes) > np.maximum(6 * sigmas, 0.005))
    # A total leaves the shares of the phases unknown.
    assert mode == "symmetric_sensors" or np.isfinite(magnitudes).all()
    assert (sensor in {cause["id"] for cause in estimate.report["causes"]}) == (gain < 0)
    if gain > 0:
        assert not any(zone["suspect"] for zone in estimate.report["zones"])
        # A fifth of the load could also be an outage of the rest.
        assert mode == "symmetric_sensors" or load_level < 0.3 or np.median(sigmas) < 0.02


def mark_known_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def ieee13_model(gridse_binary, reference_data, tmp_path):
    directory = shutil.copytree(reference_data / "opendss-epri", tmp_path / "circuits")
    return import_model(gridse_binary, directory / "13Bus/IEEE13Nodeckt.dss", tmp_path)


@pytest.mark.parametrize("gain", [1, pytest.param(-1, marks=mark_known_failure("K615: the reversal is no cause"))])
def test_error_bars_cover_a_reversed_head_sensor_at_peak_load(ieee13_model, run_gridse, tmp_path, gain):
    network, truth = ieee13_model.network, ieee13_model.output["data"]
    network["data"]["asym_voltage_sensor"] = [
        {"id": sensor_id, "measured_object": ieee13_model.get_id("rg60"), "u_sigma": 4.8} for sensor_id in (1, 2, 3)
    ]
    head_line_id = ieee13_model.get_id("Line.650632")
    (sensor,) = network["data"]["asym_power_sensor"] = [
        {"id": 4, "measured_object": head_line_id, "measured_terminal_type": 0, "power_sigma": 1.2e4}
    ]
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(1))
    for key in ("p_measured", "q_measured"):
        sensor[key] = [gain * value for value in sensor[key]]

    estimate = PhaseCase(run_gridse, tmp_path).estimate_network(network, truth)

    assert estimate.count_misleading_values() == 0
    if gain > 0:
        assert not estimate.is_suspect.any()
        assert np.median(estimate.sigmas[estimate.has_value]) < 0.02


@pytest.mark.parametrize(
    ("gain", "seed"),
    [(0.97, 1), (1.08, 2), pytest.param(0.95, 2, marks=mark_known_failure("K570: the busbar is not widened"))],
)
def test_error_bars_cover_a_fault_of_one_of_two_three_phase_voltmeters(ieee13_model, run_gridse, tmp_path, gain, seed):
    network, truth = ieee13_model.network, ieee13_model.output["data"]
    element_ids = {name: int(key) for key, name in network["gridse"]["names"].items()}
    voltmeters = network["data"]["asym_voltage_sensor"] = [
        {"id": 1, "measured_object": element_ids["rg60"], "u_sigma": 4.8},
        {"id": 2, "measured_object": element_ids["632"], "u_sigma": 7.2},
    ]
    network["data"]["asym_power_sensor"] = [
        {"id": 3, "measured_object": element_ids["Line.650632"], "measured_terminal_type": 0, "power_sigma": 1.2e4}
    ]
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(seed))
    voltmeters[0]["u_measured"] = [gain * value for value in voltmeters[0]["u_measured"]]

    assert PhaseCase(run_gridse, tmp_path).estimate_network(network, truth).count_misleading_values() == 0


@pytest.mark.parametrize("load_factor", [1, 3, 8])
def test_loading_covers_a_listed_fault_above_a_load_that_exceeds_its_prior(case, load_factor):
    feeder = Feeder(6)
    feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    for line in feeder.lines:
        feeder.elements[line]["i_n"] = 60
    *_, sensor = (feeder.add_power_sensor(feeder.lines[index], 1e4) for index in (0, 1, 4))
    powers = {feeder.nodes[2]: 9e4, feeder.nodes[5]: 3e5 * load_factor}
    loads = [{"id": feeder.loads[node], "p_specified": power} for node, power in powers.items()]
    readings = PowerFlow(apply_update(feeder.dataset, {"sym_load": loads})).simulate_readings()
    network = apply_update(feeder.dataset, readings)
    true_loading = case.estimate_network(network).elements[feeder.lines[4]]["loading"]
    find_element(network, sensor).update(p_measured=0, q_measured=0)

    estimate = case.estimate_network(network)

    if sensor not in {cause["id"] for cause in estimate.report["causes"]}:
        pytest.fail(f"the fault of sensor {sensor} is not listed")
    line = estimate.elements[feeder.lines[4]]
    assert estimate.suspect_zones or abs(line["loading"] - true_loading) < 6 * line["loading_sigma"]


@pytest.mark.parametrize(
    "load_seed", [None, pytest.param(12, marks=mark_known_failure("K616: another lateral takes the error"))]
)
def test_loading_of_another_lateral_covers_a_listed_fault(ieee13_model, run_gridse, tmp_path, load_seed):
    """With a `load_seed`, the true loads are 70% of the specified ones, with a spread of 30%."""
    network, truth = ieee13_model.network, ieee13_model.output["data"]
    if load_seed is not None:
        true_network, rng = copy.deepcopy(network), np.random.default_rng(load_seed)
        for load in true_network["data"]["asym_load"]:
            factor = 0.7 * rng.lognormal(0, 0.3)
            load |= {key: [power and factor * power for power in load[key]] for key in ("p_specified", "q_specified")}
        truth = PhaseCase(run_gridse, tmp_path).solve_power_flow(true_network)
    element_ids = {name: int(key) for key, name in network["gridse"]["names"].items()}
    network["data"]["asym_voltage_sensor"] = [
        {"id": index + 1, "measured_object": element_ids[name], "u_sigma": 7}
        for index, name in enumerate(["rg60", "671", "633", "670"])
    ]
    sigmas = {"Line.650632": 1.4e4, "Line.670671": 1e4, "Line.632633": 1.6e3, "Line.632670": 1e4}
    sensors = network["data"]["asym_power_sensor"] = [
        {"id": index + 5, "measured_object": element_ids[name], "measured_terminal_type": 0, "power_sigma": sigma}
        for index, (name, sigma) in enumerate(sigmas.items())
    ]
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(2))
    for key in ("p_measured", "q_measured"):
        sensors[2][key] = [2 * value for value in sensors[2][key]]

    estimate = PhaseCase(run_gridse, tmp_path).estimate_network(network, truth)

    if sensors[2]["id"] not in {cause["id"] for cause in estimate.report["causes"]}:
        pytest.fail("the fault is not listed")
    for true_line in truth["asym_line"]:
        line = estimate.elements[true_line["id"]]
        if line["loading"] is not None and line["loading_sigma"]:
            assert abs(line["loading"] - true_line["loading"]) < max(6 * line["loading_sigma"], 0.05)


@mark_known_failure("K570: the shift does not reach the feeder above")
def test_error_bars_above_the_busbar_cover_a_reversed_head_sensor(run_gridse, case):
    feeder = Feeder(40)
    for line in feeder.lines:
        feeder.elements[line] |= {"i_n": 600, "r1": 0.05, "x1": 0.03, "c1": 1e-8}
    feeder.elements[feeder.source]["node"] = supply = feeder.add_node(110e3)
    feeder.elements[feeder.add_transformer(supply, feeder.nodes[0], 2e7, uk=0.2)]["tap_size"] = 0
    feeder.add_line(feeder.nodes[0], feeder.add_node())
    for _ in range(3):
        feeder.add_voltage_sensor(feeder.nodes[0])
    sensor = feeder.add_power_sensor(feeder.lines[0], 5e4)
    network = feeder.simulate_network()
    for key in ("p_measured", "q_measured"):
        find_element(network, sensor)[key] *= -1
    phase_case, document = PhaseCase(run_gridse, case.directory), convert_to_phases(network)

    estimate = phase_case.estimate_network(document, phase_case.solve_power_flow(document), "--zone-size=20")

    if sensor not in {cause["id"] for cause in estimate.report["causes"]}:
        pytest.fail("the fault is not listed")
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize(("meter_index", "gain"), [(8, 18), (14, 14), (29, 14)])
def test_meter_that_only_the_priors_of_ties_confirm_is_rejected(case, meter_index, gain):
    mesh = NetworkBuilder()
    mesh.add_source(busbar := mesh.add_node())
    for _ in range(2):
        mesh.add_voltage_sensor(busbar)
    nodes, meters = [[], [], []], [[], [], []]
    for feeder, index in itertools.product(range(3), range(30)):
        line = mesh.add_line(nodes[feeder][-1] if index else busbar, node := mesh.add_node(), 0.1, i_n=10)
        nodes[feeder].append(node)
        meters[feeder].append(mesh.add_power_sensor(mesh.add_load(node, 3e4 + 1e4j), 500))
        if index % 7 == 0:
            mesh.add_power_sensor(line)
    for neighbor, index in zip(itertools.cycle([0, 2]), range(29, 3, -4)):
        mesh.add_line(nodes[1][index], nodes[neighbor][index], 0.5, i_n=10)
    network = apply_update(mesh.dataset, PowerFlow(mesh.dataset).simulate_readings(np.random.default_rng(1)))
    for key in ("p_measured", "q_measured"):
        find_element(network, meters[1][meter_index])[key] *= gain
    case.tolerances = {"resistance": 0, "impedance": 0.06, "instrument": 0.002, "sensor_fault": 0.0025}

    estimate = case.estimate_network(network, "--zone-size=10")

    assert estimate.rejected_sensor_ids == {meters[1][meter_index]}
    assert estimate.suspect_zones == []
