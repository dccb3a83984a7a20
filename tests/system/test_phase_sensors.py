"""Each kind of sensor, topology changes and missing zones in a per-phase estimate."""

import copy

import numpy as np
import pytest

from imported_models import BASES, FEEDER, import_model, write_circuit
from opendss_circuits import THREE_WIRE_DELTA
from phase_cases import PhaseCase, add_noise, index_elements, read_document, set_exact_readings

SQRT3 = 3**0.5
ROTATIONS = np.exp(-2j * np.pi / 3 * np.arange(3))
BRANCH_FROM, NODE = 0, 9


@pytest.fixture
def phase_case(run_gridse, tmp_path):
    return PhaseCase(run_gridse, tmp_path)


@pytest.fixture
def model(gridse_binary, tmp_path):
    return import_model(gridse_binary, write_circuit(tmp_path, FEEDER + THREE_WIRE_DELTA + BASES), tmp_path)


@pytest.fixture
def measured(phase_case, model):
    """The network with exact readings, and its power flow."""
    network = phase_case.add_sensors(model.path)
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    return network, truth


def get_phasors(node):
    return np.array(node["u"], dtype=float) * np.exp(1j * np.array(node["u_angle"], dtype=float))


def assert_fits(estimate, sensor_id, residual, limit):
    assert not estimate.get_rejected_channels() and not estimate.is_suspect.any()
    assert np.nanmax(abs(np.array(estimate.elements[sensor_id][residual], dtype=float))) < limit


@pytest.mark.parametrize("zone_size", [2, 1000])
def test_sensors_between_phases_determine_a_three_wire_system(phase_case, model, measured, zone_size):
    network, truth = measured
    elements = index_elements(truth)
    delta_ids = [model.get_id(name) for name in ("d1", "d2", "d3", "d5")]
    sensors = network["data"]["asym_voltage_sensor"]
    sensors[:] = [sensor for sensor in sensors if sensor["measured_object"] not in [*delta_ids, model.get_id("d4")]]
    for sensor_id, node_id in enumerate(delta_ids, 1):
        phasors = get_phasors(elements[node_id])
        values = list(abs(phasors - np.roll(phasors, -1)))
        sensors.append({"id": sensor_id, "measured_object": node_id, "u_measured": values, "u_sigma": values[0] / 500})
        network["gridse"]["wiring"][str(sensor_id)] = {"terminals": [[[1, 2], [2, 3], [3, 1]]]}

    estimate = phase_case.estimate_network(network, truth, f"--zone-size={zone_size}")

    assert_fits(estimate, 1, "u_residual", 0.2)
    for node_id in delta_ids:
        assert estimate.elements[node_id]["status"] == ["inferred"] * 3
        assert estimate.elements[node_id]["u_line_pu"] == pytest.approx(elements[node_id]["u_line_pu"], abs=2e-5)
    assert np.all((estimate.errors < estimate.sigmas)[estimate.has_value])


def test_symmetric_sensors_measure_the_positive_sequence_and_the_total(phase_case, model, measured):
    network, truth = measured
    elements = index_elements(truth)
    node, line = elements[model.get_id("fork")], elements[model.get_id("Line.main")]
    assert max(line["p_from"]) > 1.3 * min(line["p_from"])
    voltage = SQRT3 * abs(np.mean(get_phasors(node) / ROTATIONS))
    network["data"]["sym_voltage_sensor"] = [
        {"id": 1, "measured_object": node["id"], "u_measured": voltage, "u_sigma": 5}
    ]
    network["data"]["sym_power_sensor"] = [
        {"id": 2, "measured_object": line["id"], "measured_terminal_type": BRANCH_FROM, "power_sigma": 1e3}
        | {"p_measured": sum(line["p_from"]), "q_measured": sum(line["q_from"])}
    ]

    estimate = phase_case.estimate_network(network, truth)

    assert_fits(estimate, 1, "u_residual", 0.5)
    assert_fits(estimate, 2, "p_residual", 0.01 * sum(line["p_from"]) / 3)
    assert estimate.errors[estimate.has_value].max() < 1e-4


def test_symmetric_voltmeter_at_a_center_tap_measures_both_halves(phase_case, model, measured):
    network, truth = measured
    node = index_elements(truth)[model.get_id("house")]
    voltage = SQRT3 * np.mean(node["u"][:2])
    network["data"]["sym_voltage_sensor"] = [
        {"id": 1, "measured_object": node["id"], "u_measured": voltage, "u_sigma": 0.2}
    ]
    assert_fits(phase_case.estimate_network(network, truth), 1, "u_residual", 0.05)


@pytest.mark.parametrize(
    "name",
    [
        "Line.triplex",
        "Line.lateral",
        pytest.param("Line.cable", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K540")),
    ],
)
def test_symmetric_ammeter_measures_the_mean_of_its_wires(phase_case, model, measured, name):
    network, _ = measured
    model.get_element("Capacitor.single", network)["status"] = 0
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    line = index_elements(truth)[model.get_id(name)]
    current = np.nanmean(np.array(line["i_from"], dtype=float))
    network["data"]["sym_current_sensor"] = [
        {"id": 1, "measured_object": line["id"], "measured_terminal_type": BRANCH_FROM, "angle_measurement_type": 0}
        | {"i_measured": current, "i_sigma": current / 500, "i_angle_sigma": 0.01}
    ]
    assert_fits(phase_case.estimate_network(network, truth), 1, "i_residual", 0.02 * current)


@pytest.mark.parametrize("angle_type", ["local", "global", "none"])
def test_current_sensor_fits(phase_case, model, measured, angle_type):
    network, truth = measured
    elements = index_elements(truth)
    line = elements[model.get_id("Line.cable")]
    angles = np.arctan2(line["q_from"], line["p_from"])
    if angle_type == "global":
        angles = elements[model.get_id("d2")]["u_angle"] - angles
    network["data"]["asym_current_sensor"] = [
        {"id": 1, "measured_object": line["id"], "measured_terminal_type": BRANCH_FROM}
        | {"angle_measurement_type": int(angle_type == "global"), "i_sigma": 0.5, "i_angle_sigma": 0.01}
        | {"i_measured": line["i_from"], "i_angle_measured": None if angle_type == "none" else list(angles)}
    ]
    assert_fits(phase_case.estimate_network(network, truth, "--zone-size=3"), 1, "i_residual", 0.01)


def test_exact_flows_of_a_coil_between_phases_are_no_sensor_fault(phase_case, model, measured):
    network, truth = measured
    network["data"]["asym_power_sensor"].append(
        {"id": 1, "measured_object": model.get_id("Transformer.open_ab"), "measured_terminal_type": BRANCH_FROM}
        | {"power_sigma": 2e3}
    )
    set_exact_readings(network, truth)
    causes = phase_case.estimate_network(network, truth).report["causes"]
    assert [cause for cause in causes if cause["kind"] == "sensor_fault"] == []


def test_power_of_a_node_replaces_the_meters_of_its_loads_between_phases(phase_case, model, measured):
    network, truth = measured
    node = index_elements(truth)[model.get_id("plant")]
    sensor = next(s for s in network["data"]["asym_power_sensor"] if s["measured_object"] == model.get_id("Load.plant"))
    sensor |= {
        "measured_object": node["id"],
        "measured_terminal_type": NODE,
        "p_measured": node["p"],
        "q_measured": node["q"],
    }
    estimate = phase_case.estimate_network(network, truth)
    assert_fits(estimate, sensor["id"], "p_residual", 1e3)
    assert estimate.errors[estimate.has_value].max() < 1e-4


def test_scenario_changes_a_tap_and_a_switch(phase_case, model, measured):
    network, _ = measured
    changes = {
        "transformer": [{"id": model.get_id("Transformer.reg_b"), "tap_pos": 1}],
        "asym_line": [{"id": model.get_id("Line.spur"), "from_status": 0}],
    }
    changed = copy.deepcopy(network)
    for (change,) in changes.values():
        index_elements(changed["data"])[change["id"]].update(change)
    truths = [phase_case.solve_power_flow(state) for state in (changed, network)]
    scenarios = []
    for truth in truths:
        set_exact_readings(changed, truth)
        scenarios.append(
            {
                component: [
                    {key: value for key, value in sensor.items() if key == "id" or key.endswith("_measured")}
                    for sensor in changed["data"][component]
                ]
                for component in ("asym_voltage_sensor", "asym_power_sensor")
            }
        )
    updates = {"version": "1.0", "type": "update", "is_batch": True, "attributes": {}}
    updates_path = phase_case.write_document("updates.json", updates | {"data": [scenarios[0] | changes, scenarios[1]]})

    estimates = phase_case.estimate_files(
        truths, phase_case.write_document("base.json", network), "--updates", updates_path
    )

    assert [estimate.elements[model.get_id("pole")]["status"][1] for estimate in estimates] == [
        "deenergized",
        "estimated",
    ]
    for estimate in estimates:
        assert estimate.errors[estimate.has_value].max() < 1e-5


def test_rejection_beside_a_deenergized_section(phase_case, model, measured):
    network, _ = measured
    index_elements(network["data"])[model.get_id("Line.lateral")]["from_status"] = 0
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    sensor = next(s for s in network["data"]["asym_voltage_sensor"] if s["measured_object"] == model.get_id("fork"))
    sensor["u_measured"][0] *= 1.1
    estimate = phase_case.estimate_network(network, truth)
    assert estimate.get_rejected_channels() == {(sensor["id"], 1)}
    assert estimate.errors[estimate.has_value].max() < 1e-3


def test_any_stale_zone_leaves_honest_values(phase_case, measured):
    network, truth = measured
    add_noise(network, np.random.default_rng(1))
    for zone in phase_case.estimate_network(network, truth, "--zone-size=3").report["zones"]:
        estimate = phase_case.estimate_network(network, truth, "--zone-size=3", f"--stale-zone={zone['id']}")
        is_stale = np.isin(estimate.node_ids, zone["node_ids"])
        assert set(estimate.statuses[is_stale].flat) <= {"stale", None}
        assert estimate.has_value.any() and estimate.count_misleading_values() == 0


def test_phase_without_a_voltage_reading_is_inferred_from_the_source(phase_case, model, measured):
    network, truth = measured
    sensor = next(
        s for s in network["data"]["asym_voltage_sensor"] if s["measured_object"] == model.get_id("sourcebus")
    )
    network["data"]["asym_voltage_sensor"] = [sensor | {"u_measured": [sensor["u_measured"][0], None, None]}]
    node = phase_case.estimate_network(network, truth).elements[model.get_id("sourcebus")]
    assert node["status"] == ["estimated", "inferred", "inferred"]
    assert min(node["u_sigma_pu"][1:]) > 0.005


def test_result_does_not_depend_on_the_thread_count(phase_case, run_gridse, measured, tmp_path):
    network, _ = measured
    add_noise(network, np.random.default_rng(1))
    path = phase_case.write_document("measured.json", network)
    outputs = []
    for count in (1, 4):
        run_gridse("estimate", path, "--zone-size=2", f"--threads={count}", "--output", tmp_path / "output.json")
        outputs.append((tmp_path / "output.json").read_text().partition('"gridse"')[0])
    assert outputs[0] == outputs[1]


def test_weights_name_each_phase_of_a_sensor(run_gridse, model, tmp_path):
    network = PhaseCase(run_gridse, tmp_path).add_sensors(model.path)
    run_gridse("estimate", tmp_path / "input.json", "--weights", "--output", tmp_path / "output.json")
    weights = read_document(tmp_path / "output.json")["gridse"]["snapshots"][0]["weights"]
    keys = list(zip(weights["id"], weights["leg"], weights["conductor"], strict=True))
    means = dict(zip(keys, weights["mean_0"], strict=True))
    nodes = index_elements(network["data"])
    for sensor in network["data"]["asym_voltage_sensor"]:
        base = nodes[sensor["measured_object"]]["u_rated"] / 3**0.5
        magnitudes = [means.get((sensor["id"], 0, phase)) for phase in (1, 2, 3)]
        assert magnitudes == [value and pytest.approx(value / base, abs=1e-3) for value in sensor["u_measured"]]
