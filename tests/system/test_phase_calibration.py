"""`gridse calibrate` on per-phase networks."""

import copy
import json
import shutil

import numpy as np
import pytest

from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import PhaseCase, add_noise, index_elements, read_document, set_exact_readings

HISTORY_LENGTH = 24


@pytest.fixture
def phase_case(run_gridse, tmp_path):
    return PhaseCase(run_gridse, tmp_path)


def generate_history(phase_case, *options):
    """Returns the updates, which have three snapshots beyond the history."""
    counts = ("--snapshots", HISTORY_LENGTH + 3, "--snapshot-step", 30)
    phase_case.run_gridse("generate", "--three-phase", *counts, "--output", phase_case.directory, *options)
    return read_document(phase_case.directory / "updates.json")


def calibrate_network(phase_case, network, updates):
    """Returns the findings, and the estimates of the later snapshots without and with the calibration."""
    history = phase_case.write_document("history.json", updates | {"data": updates["data"][:HISTORY_LENGTH]})
    later = phase_case.write_document("later.json", updates | {"data": updates["data"][HISTORY_LENGTH:]})
    path = phase_case.directory / "calibration.json"
    phase_case.run_gridse("calibrate", network, "--updates", history, "--threads=2", "--output", path)
    truths = read_document(phase_case.directory / "truth.json")["data"][HISTORY_LENGTH:]
    estimates = [
        phase_case.estimate_files(truths, network, "--updates", later, *options)
        for options in ((), ("--calibration", path))
    ]
    return json.loads(path.read_text())["findings"], *estimates


def collect_values(estimates, name):
    return np.concatenate([getattr(estimate, name)[estimate.has_value] for estimate in estimates])


def test_calibration_lowers_the_error_and_lists_only_real_sensor_faults(phase_case):
    updates = generate_history(phase_case, "--preset=cuvara", "--scale=0.015", "--conditions=field")
    findings, before, after = calibrate_network(phase_case, phase_case.directory / "input.json", updates)
    errors = collect_values(after, "errors")
    assert np.linalg.norm(errors) < 0.9 * np.linalg.norm(collect_values(before, "errors"))
    assert np.mean(errors < 1.96 * collect_values(after, "sigmas")) > 0.9
    snapshots = json.loads((phase_case.directory / "errors.json").read_text())["snapshots"]
    faults = {(error["sensor_id"], error["phase"] + 1) for entry in snapshots for error in entry["gross_errors"]}
    listed = {(finding["id"], finding["phase"]) for finding in findings if finding["kind"] == "faulty_sensor"}
    assert listed and listed <= faults


def test_faulty_phase_is_listed_alone(phase_case, gridse_binary, tmp_path):
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + BASES), tmp_path)
    updates = generate_history(phase_case, "--network", model.path)
    sensors = read_document(tmp_path / "input.json")["data"]["asym_voltage_sensor"]
    sensor_id = next(sensor["id"] for sensor in sensors if sensor["measured_object"] == model.get_id("fork"))
    for scenario in updates["data"]:
        index_elements(scenario)[sensor_id]["u_measured"][0] *= 1.5
    findings, _, after = calibrate_network(phase_case, tmp_path / "input.json", updates)
    assert [(entry["id"], entry["kind"], entry["phase"]) for entry in findings] == [(sensor_id, "faulty_sensor", 1)]
    assert findings[0]["estimated"] == pytest.approx(7200, rel=0.05)
    assert all(estimate.get_rejected_channels() == {(sensor_id, 1)} for estimate in after)


def test_wrong_tap_is_corrected_in_all_cores(phase_case):
    updates = generate_history(phase_case, "--preset=cuvara", "--scale=0.015")
    network = read_document(phase_case.directory / "input.json")
    transformer = max(network["data"]["transformer"], key=lambda entry: entry["sn"] * (entry["u2"] < 1000))
    offset = 2 if transformer["tap_pos"] + 2 <= max(transformer["tap_min"], transformer["tap_max"]) else -2
    transformer["tap_pos"] += offset
    findings, _, after = calibrate_network(phase_case, phase_case.write_document("model.json", network), updates)
    assert [(entry["id"], entry["kind"], entry["estimated"]) for entry in findings] == [
        (transformer["id"], "wrong_tap", -offset)
    ]
    for estimate in after:
        assert not estimate.is_suspect.any() and not estimate.report["rejected_states"]
        assert np.nanmax(estimate.errors / estimate.sigmas) < 5
        powers = [sum(estimate.elements[transformer["id"]][name]) for name in ("p_from", "p_to")]
        assert 0 < sum(powers) < 0.03 * transformer["sn"]


def test_corrected_network_is_refused(phase_case, tmp_path):
    phase_case.run_gridse("generate", "--preset=cuvara", "--scale=0.015", "--three-phase", "--output", tmp_path)
    files = (tmp_path / "input.json", "--updates", tmp_path / "updates.json", "--output", tmp_path / "output.json")
    process = phase_case.run_gridse("calibrate", *files, "--corrected-network", tmp_path / "network.json", check=False)
    assert process.returncode == 2 and "per-phase network has no corrected form" in process.stderr


@pytest.mark.parametrize("load_level", [0.4, 0.55, 0.7])
def test_capacitor_that_switches_unreported_gets_no_ammeter_listed(
    phase_case, gridse_binary, reference_data, tmp_path, load_level
):
    directory = shutil.copytree(reference_data / "opendss-epri", tmp_path / "circuits")
    model = import_model(gridse_binary, directory / "13Bus/IEEE13Nodeckt.dss", tmp_path)
    network, rng = model.network, np.random.default_rng(1)
    actual = copy.deepcopy(network)
    index_elements(actual["data"])[model.get_id("Capacitor.cap1")]["status"] = 0
    for load in actual["data"]["asym_load"]:
        load |= {key: [power and load_level * power for power in load[key]] for key in ("p_specified", "q_specified")}
    truth = phase_case.solve_power_flow(actual)
    data, line_ids = network["data"], [model.get_id(f"Line.{name}") for name in ("650632", "671692", "692675")]
    data["asym_voltage_sensor"] = [{"id": 1, "measured_object": model.get_id("rg60"), "u_sigma": 4.8}]
    data["asym_power_sensor"] = [
        {"id": 10 + index, "measured_object": load["id"], "measured_terminal_type": 4, "power_sigma": 2e3}
        for index, load in enumerate(data["asym_load"][1:])
    ]
    set_exact_readings(network, truth)
    ammeter = {"measured_terminal_type": 0, "angle_measurement_type": 0, "i_sigma": 2}
    data["asym_current_sensor"] = [
        ammeter | {"id": 2 + index, "measured_object": line} for index, line in enumerate(line_ids)
    ]
    snapshots = []
    for _ in range(60):
        snapshot = copy.deepcopy({component: rows for component, rows in data.items() if "sensor" in component})
        add_noise({"data": snapshot}, rng)
        for sensor in snapshot["asym_current_sensor"]:
            sensor["i_measured"] = list(
                index_elements(truth)[sensor["measured_object"]]["i_from"] + rng.normal(0, 2, 3)
            )
        snapshots.append(
            {
                component: [{key: row[key] for key in row if key == "id" or key.endswith("_measured")} for row in rows]
                for component, rows in snapshot.items()
            }
        )
    updates = {"version": "1.0", "type": "update", "is_batch": True, "attributes": {}, "data": snapshots}
    paths = phase_case.write_document("input.json", network), phase_case.write_document("updates.json", updates)

    phase_case.run_gridse("calibrate", paths[0], "--updates", paths[1], "--output", tmp_path / "calibration.json")

    findings = json.loads((tmp_path / "calibration.json").read_text())["findings"]
    assert "faulty_sensor" not in {finding["kind"] for finding in findings}
