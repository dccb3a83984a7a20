"""Checks the files of `gridse generate` against power-grid-model."""

import hashlib
import json

import numpy as np
import pytest
from power_grid_model import ComponentType, PowerGridModel
from power_grid_model.utils import json_deserialize_from_file
from power_grid_model.validation import assert_valid_input_data
from scipy import stats

ALL_ERRORS = "--switch-every 1 --unreported-switch-every 2 --gross-errors 0.05 --sensor-dropout 0.05"
RESULT_COMPONENTS = ("node", "line", "transformer", "sym_load", "sym_gen")


@pytest.fixture
def generate_files(run_gridse, tmp_path):
    def run_generator(arguments):
        run_gridse("generate", "--preset", "cuvara", "--power-flow-updates", "--output", tmp_path, *arguments.split())
        return tmp_path

    return run_generator


def compute_reference_power_flow(directory, *, is_batch=True, network_name="input.json"):
    model = PowerGridModel(json_deserialize_from_file(directory / network_name))
    return model.calculate_power_flow(
        update_data=json_deserialize_from_file(directory / "power_flow_updates.json") if is_batch else None,
        error_tolerance=1e-9,
        # Version 1.12 can crash if a power flow's output includes current sensors.
        output_component_types=[ComponentType(name) for name in RESULT_COMPONENTS],
    )


def get_phasors(nodes):
    return nodes["u_pu"] * np.exp(1j * nodes["u_angle"])


def select_elements(elements, ids):
    """Returns the elements with the given IDs, in every scenario of a batch."""
    element_ids = np.atleast_2d(elements["id"])[0]
    order = np.argsort(element_ids)
    return elements[..., order[np.searchsorted(element_ids, ids, sorter=order)]]


@pytest.mark.parametrize(
    "arguments",
    [
        "--snapshots 5 --switch-every 1",
        "--snapshots 9 --scale 1.7 --switch-every 1 --threads 2",  # four regions
        "--snapshots 40 --scale 0.005 --switch-every 1",
        f"--snapshots 30 --scale 0.1 --seed 7 --meshing dense --loading extreme {ALL_ERRORS}",
    ],
)
def test_truth_equals_reference_power_flow(generate_files, arguments):
    directory = generate_files(arguments)
    truth = json_deserialize_from_file(directory / "truth.json")["node"]
    expected = compute_reference_power_flow(directory)["node"]
    np.testing.assert_array_equal(truth["energized"], expected["energized"])
    np.testing.assert_allclose(get_phasors(truth), get_phasors(expected), rtol=0, atol=1e-8)

    without_updates = compute_reference_power_flow(directory, is_batch=False)["node"]
    np.testing.assert_allclose(get_phasors(truth[0]), get_phasors(without_updates), rtol=0, atol=1e-8)


@pytest.mark.parametrize("arguments", ["--scale 0.1 --meshing urban --severity 3", "--scale 1.7 --threads 2"])
def test_truth_under_harsh_conditions_is_the_power_flow_of_the_true_network(generate_files, arguments):
    directory = generate_files(f"--snapshots 2 --switch-every 1 --conditions harsh {arguments}")
    truth = get_phasors(json_deserialize_from_file(directory / "truth.json")["node"])
    expected = compute_reference_power_flow(directory, network_name="true_network.json")["node"]
    np.testing.assert_allclose(truth, get_phasors(expected), rtol=0, atol=1e-8)
    assert np.abs(truth - get_phasors(compute_reference_power_flow(directory)["node"])).max() > 0.015

    model, actual = (json_deserialize_from_file(directory / name) for name in ("input.json", "true_network.json"))
    wrong_ids = [
        model[component]["id"][model[component][attribute] != actual[component][attribute]].tolist()
        for component, attribute in [("transformer", "tap_nom"), ("shunt", "status")]
    ]
    assert all(wrong_ids)
    listed_ids = json.loads((directory / "errors.json").read_text())["wrong_element_ids"]
    assert sorted(listed_ids) == sorted(wrong_ids[0] + wrong_ids[1])

    labels = json.loads((directory / "updates.json").read_text())["gridse"]
    is_appliance = np.isin(model["sym_power_sensor"]["measured_terminal_type"], (4, 5))
    for origin in ("held", "pseudo"):
        share = np.isin(model["sym_power_sensor"]["id"][is_appliance], labels[origin]).mean()
        assert share == pytest.approx(0.5, abs=0.04)


def test_conditions_are_the_union_of_their_effects(generate_files):
    def read_updates(conditions):
        return (generate_files(f"--scale 0.02 --conditions {conditions}") / "updates.json").read_bytes()

    assert read_updates("harsh") == read_updates("field,forecast,held,capacitors") != read_updates("field,forecast")


def compute_terminal_powers(result, sensors):
    """Returns the true P + jQ at each sensor's terminal, by snapshot."""
    powers = {}
    for component, terminal, suffix in [
        ("line", 0, "_from"),
        ("line", 1, "_to"),
        ("transformer", 1, "_to"),
        ("sym_load", 4, ""),
        ("sym_gen", 5, ""),
    ]:
        for element in result[component].T:
            powers[element["id"][0], terminal] = element["p" + suffix] + 1j * element["q" + suffix]
    return np.array([powers[sensor["measured_object"], sensor["measured_terminal_type"]] for sensor in sensors]).T


def normalize_voltage_errors(network, result, sensors, readings):
    nodes = select_elements(result["node"], sensors["measured_object"])
    angle_sigma = sensors["u_sigma"] / select_elements(network["node"], sensors["measured_object"])["u_rated"]
    angle_errors = np.angle(np.exp(1j * (readings["u_angle_measured"] - nodes["u_angle"]))) / angle_sigma
    return [(readings["u_measured"] - nodes["u"]) / sensors["u_sigma"], angle_errors[~np.isnan(angle_errors)]]


def normalize_power_errors(_network, result, sensors, readings):
    has_total_sigma = np.isnan(sensors["p_sigma"])
    sigma = np.where(has_total_sigma, sensors["power_sigma"] / np.sqrt(2), sensors["p_sigma"])
    errors = (readings["p_measured"] + 1j * readings["q_measured"] - compute_terminal_powers(result, sensors)) / sigma
    return [part[:, mask] for part in (errors.real, errors.imag) for mask in (has_total_sigma, ~has_total_sigma)]


def normalize_current_errors(network, result, sensors, readings):
    lines = select_elements(network["line"], sensors["measured_object"])
    is_from_end = sensors["measured_terminal_type"] == 0
    nodes = select_elements(result["node"], np.where(is_from_end, lines["from_node"], lines["to_node"]))
    local = compute_terminal_powers(result, sensors) / (np.sqrt(3) * nodes["u"])
    is_global = sensors["angle_measurement_type"] == 1
    expected = np.where(is_global, np.conj(local) * np.exp(1j * nodes["u_angle"]), local)

    # PGM derives the variances from the reading, not from the true current.
    angle = readings["i_angle_measured"]
    radial = sensors["i_sigma"] ** 2 + readings["i_measured"] ** 2 * sensors["i_angle_sigma"] ** 4 / 2
    tangential = (readings["i_measured"] ** 2 + sensors["i_sigma"] ** 2) * sensors["i_angle_sigma"] ** 2
    real_variance = radial * np.cos(angle) ** 2 + tangential * np.sin(angle) ** 2
    errors = readings["i_measured"] * np.exp(1j * angle) - expected
    parts = errors.real / np.sqrt(real_variance), errors.imag / np.sqrt(radial + tangential - real_variance)
    return [part[:, mask] for part in parts for mask in (is_global, ~is_global)]


@pytest.mark.parametrize(
    ("component", "normalize_errors"),
    [
        ("sym_voltage_sensor", normalize_voltage_errors),
        ("sym_power_sensor", normalize_power_errors),
        ("sym_current_sensor", normalize_current_errors),
    ],
)
def test_noise_is_gaussian_with_the_sigmas_of_the_file(generate_files, component, normalize_errors):
    directory = generate_files("--snapshots 150 --scale 0.05")
    network = json_deserialize_from_file(directory / "input.json")
    sensors = network[component]
    readings = select_elements(json_deserialize_from_file(directory / "updates.json")[component], sensors["id"])
    for errors in normalize_errors(network, compute_reference_power_flow(directory), sensors, readings):
        assert errors.size >= 500
        assert np.abs(errors).max() < 5.5
        assert stats.kstest(errors.ravel(), "norm").pvalue > 1e-4
        assert np.mean(errors**2) == pytest.approx(1, abs=4 * np.sqrt(2 / errors.size))


def test_sparse_metering_is_observable_in_every_switch_state(generate_files):
    directory = generate_files("--snapshots 20 --scale 0.05 --metering sparse --switch-every 1")
    network = json_deserialize_from_file(directory / "input.json")
    assert_valid_input_data(network)
    estimate = PowerGridModel(network).calculate_state_estimation(
        update_data=json_deserialize_from_file(directory / "updates.json"), max_iterations=100
    )
    truth = json_deserialize_from_file(directory / "truth.json")
    errors = np.abs(get_phasors(estimate["node"]) - get_phasors(truth["node"]))
    assert np.sqrt(np.mean(errors**2)) < 0.005


def test_bytes_are_equal_on_every_machine(generate_files):
    directory = generate_files(f"--snapshots 6 --scale 0.02 --seed 3 --loading extreme {ALL_ERRORS}")
    content = b"".join(path.read_bytes() for path in sorted(directory.iterdir()))
    # An intended change to the generator or to the file layout changes this digest.
    assert hashlib.sha256(content).hexdigest()[:16] == "34dd0bf8f423eb6d"


def test_error_list_describes_each_snapshot(generate_files):
    directory = generate_files(f"--snapshots 4 --scale 0.02 {ALL_ERRORS}")
    snapshots = json.loads((directory / "errors.json").read_text())["snapshots"]
    assert [snapshot["unreported_switching"] is not None for snapshot in snapshots] == [False, True, False, True]
    assert snapshots[1]["unreported_switching"]["max_magnitude_change_pu"] > 0
    assert all(snapshot["gross_errors"] and snapshot["dropped_sensor_ids"] for snapshot in snapshots)


@pytest.mark.parametrize(
    "argument",
    [
        "--scale=0",
        "--scale=nan",
        "--scale=1e9",
        "--gross-errors=2",
        "--switch-every=-1",
        "--snapshots=-1",
        "--metering=x",
        "--conditions=field,x",
        "--severity=2",
        "--part=2/2",
        "--part=0/15",
    ],
)
def test_invalid_option_is_named_and_nothing_is_written(run_gridse, tmp_path, argument):
    process = run_gridse("generate", "--preset", "cuvara", "--output", tmp_path / "output", argument, check=False)
    assert process.returncode != 0
    assert argument.split("=")[0] in process.stderr
    assert not (tmp_path / "output").exists()
