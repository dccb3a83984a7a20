"""Exact readings must give the power flow's voltage on every conductor, and plain WLS power-grid-model's result."""

import itertools
import json
import re
import shutil

import numpy as np
import pytest
from power_grid_model import CalculationMethod, PowerGridModel
from power_grid_model.utils import json_deserialize

import opendss_circuits
from imported_models import BASES, FEEDER, import_model, write_circuit
from opendss_circuits import PUBLIC_MASTERS
from pgm_networks import DELTA, GROUNDED_WYE, make_network
from phase_cases import PhaseCase, get_column, read_document, set_exact_readings

MAX_ERROR_PU = 1e-5
ADDITIONS = [
    "THREE_WIRE_DELTA",
    "CONNECTIONS",
    "FOUR_WIRES",
    "FLOATING_STARS",
    "OTHER_KINDS",
    "OTHER_BASE_FREQUENCY",
    "ASYMMETRIC_REACTOR",
]
PGM_OPTIONS = ("--converge", "--keep-bad-data", "--keep-unlisted-values")
PGM_CASES = [
    *(f"ill-conditioned-system/grid{grid}-{kind}-capacitance" for grid in (0, 2, 3, 5) for kind in ("no", "with")),
    "dummy-test-line-into-itself-minimal",
    "inf-measurement-with-injection",
    "link-after-3w-trafo-with-node-injection-sensor",
    "link-after-trafo",
    "link-after-trafo-with-node-injection-sensor",
    "node-injection-with-injection-sensor-sym-sensors",
    "single-node-source-asym-voltage-sensor",
    "single-node-source-sym-voltage-sensor",
    "single-node-source-sym-voltage-sensor-no-angle",
]


@pytest.fixture
def phase_case(run_gridse, tmp_path):
    return PhaseCase(run_gridse, tmp_path)


def measure_exactly(phase_case, network_path, has_phasors=True):
    network = phase_case.add_sensors(network_path)
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth, has_phasors)
    return network, truth


def assert_exact(estimate, limit=MAX_ERROR_PU):
    assert estimate.get_statuses() <= {"estimated", "magnitude_only", "inferred", "deenergized"}
    assert np.array_equal(np.isnan(estimate.magnitudes), np.isnan(estimate.true_magnitudes))
    assert not estimate.is_suspect.any() and not estimate.get_rejected_channels()
    assert estimate.errors[estimate.has_value].max() < limit


def write_pgm_network(phase_case, data):
    document = {"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": data}
    return phase_case.write_document("pgm.json", document)


@pytest.mark.parametrize("addition", ADDITIONS)
def test_every_connection_is_exact(phase_case, gridse_binary, tmp_path, addition):
    circuit = write_circuit(tmp_path, FEEDER + getattr(opendss_circuits, addition) + BASES)
    network, truth = measure_exactly(phase_case, import_model(gridse_binary, circuit, tmp_path).path)
    for options in ([], ["--zone-size=1", "--converge"], ["--zone-size=4", "--converge"]):
        estimate = phase_case.estimate_network(network, truth, *options)
        assert_exact(estimate)
        assert np.nanmax(abs(estimate.phasors - estimate.true_phasors)) < MAX_ERROR_PU


def test_backfeed_of_a_reported_open_conductor_is_exact_and_not_suspect(phase_case, gridse_binary, tmp_path):
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + opendss_circuits.SWITCHES + BASES), tmp_path)
    estimate = phase_case.estimate_network(*measure_exactly(phase_case, model.path))
    assert estimate.elements[model.get_id("s1")]["status"] == ["estimated", "magnitude_only", "estimated"]
    assert estimate.elements[model.get_id("s2")]["status"] == ["deenergized"] * 3
    assert estimate.errors[estimate.has_value].max() < MAX_ERROR_PU
    assert not estimate.is_suspect.any()


@pytest.mark.parametrize(("name", "phase_index"), [("reg_b", 1), ("open_cb", 2)])
def test_reported_opening_of_one_regulator_misleads_nobody(phase_case, gridse_binary, tmp_path, name, phase_index):
    circuit = write_circuit(tmp_path, FEEDER + opendss_circuits.THREE_WIRE_DELTA + BASES)
    model = import_model(gridse_binary, circuit, tmp_path)
    network = phase_case.add_sensors(model.path)
    regulator = model.get_element(f"Transformer.{name}", network)
    regulator["to_status"] = 0
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    update = {"version": "1.0", "type": "update", "is_batch": True, "attributes": {}}
    update["data"] = [{"transformer": [{"id": regulator["id"], "to_status": 0}]}]
    regulator["to_status"] = 1
    options = "--updates", phase_case.write_document("updates.json", update), "--keep-unlisted-values"
    estimate = phase_case.estimate_network(network, truth, *options)
    node, true_node = estimate.elements[regulator["to_node"]], estimate.true_elements[regulator["to_node"]]
    assert node["status"][phase_index] == "magnitude_only"
    assert node["u_pu"][phase_index] == pytest.approx(true_node["u_pu"][phase_index], abs=MAX_ERROR_PU)
    assert not (estimate.true_magnitudes[estimate.statuses == "deenergized"] > 0.05).any()
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize("master", PUBLIC_MASTERS)
def test_public_feeder_is_exact(phase_case, gridse_binary, reference_data, tmp_path, master):
    data_set = master.partition("/")[0]
    shutil.copytree(reference_data / data_set, tmp_path / data_set)
    network, truth = measure_exactly(phase_case, import_model(gridse_binary, tmp_path / master, tmp_path).path)
    estimate = phase_case.estimate_network(network, truth)
    assert_exact(estimate)
    assert abs(estimate.phasors - estimate.true_phasors)[estimate.has_value].max() < MAX_ERROR_PU

    # A feeder must then guess the angles between the phases at its head, which one pass corrects to first order.
    set_exact_readings(network, truth, has_phasors=False)
    assert_exact(phase_case.estimate_network(network, truth), 4 * MAX_ERROR_PU)
    assert_exact(phase_case.estimate_network(network, truth, "--converge"))


@pytest.mark.parametrize("transformer", [{}, {"to_status": 0}, {"from_status": 0}])
def test_flows_equal_those_of_the_power_flow(phase_case, transformer):
    network, truth = measure_exactly(phase_case, write_pgm_network(phase_case, make_network(**transformer)))
    output = phase_case.estimate_network(network, truth, "--converge", "--zone-size=2").output
    for component, elements in truth.items():
        for name in elements[0].keys() - {"u_angle", "pf"}:
            np.testing.assert_allclose(
                get_column(output[component], name), get_column(elements, name), 1e-5, 1, err_msg=f"{component} {name}"
            )


def test_every_pair_of_windings_is_exact(phase_case):
    for windings in itertools.product(range(5), repeat=2):
        clock = 11 if (windings[0] < DELTA) != (windings[1] < DELTA) else 4
        network, truth = measure_exactly(phase_case, write_pgm_network(phase_case, make_network(*windings, clock)))
        assert_exact(phase_case.estimate_network(network, truth, "--zone-size=2"))


def compute_cost(data, output):
    """Returns the weighted sum of the squared residuals of the magnitudes and the powers."""
    cost = 0
    for sensor, result in zip(data["asym_voltage_sensor"], output["asym_voltage_sensor"], strict=True):
        cost += np.sum(np.square(result["u_residual"])) / sensor["u_sigma"] ** 2
    for sensor, result in zip(data["asym_power_sensor"], output["asym_power_sensor"], strict=True):
        variances = sensor["power_sigma"] ** 2 / 2 if sensor["power_sigma"] else np.square(sensor["p_sigma"])
        cost += np.sum((np.square(result["p_residual"]) + np.square(result["q_residual"])) / variances)
    return cost


@pytest.mark.parametrize("zone_size", [2, 1000])
def test_plain_estimate_of_noisy_readings_fits_at_least_as_well_as_power_grid_model(phase_case, zone_size):
    data = make_network()
    del data["link"]  # the reference's links have rounding errors
    data["line"].append(data["line"][0] | {"id": 25, "from_node": 4, "to_node": 5})
    data["line"][3]["to_status"] = 1
    data["sym_gen"][0]["status"] = 1
    data["three_winding_transformer"][0] |= {"winding_3": GROUNDED_WYE, "clock_13": 0}
    network, truth = measure_exactly(phase_case, write_pgm_network(phase_case, data))
    random = np.random.default_rng(1)
    for sensor in network["data"]["asym_voltage_sensor"]:
        sensor["u_measured"] = list(random.normal(sensor["u_measured"], sensor["u_sigma"]))
    for sensor, part in itertools.product(network["data"]["asym_power_sensor"], "pq"):
        sigmas = sensor["power_sigma"] or sensor[f"{part}_sigma"]
        sensor[f"{part}_measured"] = list(random.normal(sensor[f"{part}_measured"], sigmas))

    estimate = phase_case.estimate_network(network, truth, *PGM_OPTIONS, f"--zone-size={zone_size}")

    model = PowerGridModel(json_deserialize(json.dumps(network)))
    reference = model.calculate_state_estimation(symmetric=False, calculation_method=CalculationMethod.newton_raphson)
    costs = [compute_cost(network["data"], output) for output in (estimate.output, reference)]
    assert costs[1] / 2 < costs[0] <= costs[1]
    reference_phasors = reference["node"]["u_pu"] * np.exp(1j * reference["node"]["u_angle"])
    assert abs(estimate.phasors - reference_phasors).max() < 0.01
    assert np.all(estimate.errors < 4 * estimate.sigmas)


def get_tolerance(parameters, attribute):
    tolerances = parameters["atol"] if isinstance(parameters["atol"], dict) else {"default": parameters["atol"]}
    return next((value for key, value in tolerances.items() if re.fullmatch(key, attribute)), tolerances["default"])


def estimate_pgm_case(run_gridse, directory, output, zone_size):
    updates = [f"--updates={path}" for path in directory.glob("update_batch.json")]
    arguments = [*updates, "--three-phase", *PGM_OPTIONS, f"--zone-size={zone_size}", "--output", output]
    run_gridse("estimate", directory / "input.json", *arguments)
    return read_document(output)["data"]


@pytest.mark.parametrize("zone_size", [1, 1000])
@pytest.mark.parametrize("name", PGM_CASES)
def test_validation_case_reproduces_the_expected_attributes(run_gridse, reference_data, tmp_path, name, zone_size):
    directory = reference_data / "pgm-state-estimation" / name
    parameters = json.loads((directory / "params.json").read_text())
    if name == "dummy-test-line-into-itself-minimal":
        # Its readings contradict each other, so the passes converge slowly, and end 1e-7 pu from the optimum.
        parameters["rtol"] = 1e-6
    (expected_path,) = directory.glob("asym_output*.json")
    data = estimate_pgm_case(run_gridse, directory, tmp_path / "output.json", zone_size)
    expected_data = read_document(expected_path)["data"]

    for actual, expected in zip(*(d if isinstance(d, list) else [d] for d in (data, expected_data)), strict=True):
        for scenario in (actual, expected):
            nodes = [node for node in scenario.get("node", []) if "u_angle" in node and None not in node["u_angle"]]
            offset = nodes[0]["u_angle"][0] if nodes else 0
            for node in nodes:
                node["u_angle"] = np.exp(1j * (np.array(node["u_angle"]) - offset)) if node.get("energized", 1) else 0
        for component, elements in expected.items():
            for element, actual_element in zip(elements, actual[component], strict=True):
                # The reference compares a symmetric sensor's angle with each phase's, without their shift.
                for attribute in element.keys() - (
                    {"u_angle_residual"} if component == "sym_voltage_sensor" else set()
                ):
                    np.testing.assert_allclose(
                        np.array(actual_element[attribute], dtype=complex),
                        np.array(element[attribute], dtype=complex),
                        parameters["rtol"],
                        get_tolerance(parameters, attribute),
                        err_msg=f"{component} {attribute}",
                    )


def test_readings_behind_a_delta_winding_do_not_determine_its_voltages_to_ground(run_gridse, reference_data, tmp_path):
    directory = reference_data / "pgm-state-estimation/observability-delta-trafo"
    delta_side, wye_side = estimate_pgm_case(run_gridse, directory, tmp_path / "output.json", 1000)["node"]
    assert delta_side["status"] == ["unobservable"] * 3
    assert wye_side["u"] == pytest.approx([230, 231, 232])
