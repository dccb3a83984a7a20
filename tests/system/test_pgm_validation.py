"""Runs power-grid-model's state estimation validation cases through `gridse estimate`."""

import cmath
import json
import re
import shutil

import pytest

from gridse_check.reference.dataset import read_scenarios
from gridse_check.reference.estimator import compute_reference_estimate

EXACT_CASES = [
    "1os2msr",
    "current-sensor/global-current-sensor",
    "current-sensor/local-current-sensor",
    "distribution-case",
    "dummy-test-line-into-itself-minimal",
    "dummy-test-sym",
    "high-variance-measurement",
    *(f"ill-conditioned-system/grid{grid}-{kind}-capacitance" for grid in (0, 2, 3, 5) for kind in ("no", "with")),
    "ill-conditioned-system/leaf-without-power-sensor",
    "ill-conditioned-system/middle-without-power-sensor",
    "inf-measurement-with-injection",
    "node-injection-sensor-and-zero-injection",
    "node-injection-with-injection-sensor-sym-sensors",
    "residual-test",
    "sensor-update-initially-empty",
    "single-node-source-asym-voltage-sensor",
    "single-node-source-sym-voltage-sensor",
    "single-node-source-sym-voltage-sensor-no-angle",
    "three_winding_transformer",
    "unbalanced-power-measurements-newton-raphson",
]
CASES_WITHOUT_VALUES = [
    "meshed-network-observability/01-observable-with-branch-measurement",
    "meshed-network-observability/03-observable-without-branch-measurement",
    "meshed-network-observability/07-observable-2-voltage-sensors",
]
CASES_THAT_PGM_FAILS = [
    "ill-conditioned-by-line-meshed",
    "meshed-network-observability/08-starting-candidate-dominance",
    "node-injection-sensor-and-zero-injection-deprecated",
]
UNOBSERVABLE_CASES = [
    "meshed-network-observability/02-unobservable-with-branch-measurement",
    "not-independent-sensor/not-independent-sensor",
]

pytestmark = pytest.mark.parametrize("zone_size", [1000, 1])


def estimate_validation_case(case, source_directory, zone_size):
    shutil.copyfile(source_directory / "input.json", case.directory / "input.json")
    if (source_directory / "update_batch.json").exists():
        shutil.copyfile(source_directory / "update_batch.json", case.directory / "updates.json")
    return case.estimate_files("--converge", "--keep-bad-data", "--keep-unlisted-values", f"--zone-size={zone_size}")


def get_absolute_tolerance(parameters, attribute):
    tolerances = parameters["atol"]
    if not isinstance(tolerances, dict):
        return tolerances
    matches = (tolerance for pattern, tolerance in tolerances.items() if re.fullmatch(pattern, attribute))
    return next(matches, tolerances["default"])


def get_comparable_value(element, attribute, first_node):
    """Angles compare as unit phasors relative to the first node, because many expected files have a common offset."""
    value = element.get(attribute, float("nan"))
    return cmath.rect(1, value - first_node["u_angle"]) if attribute == "u_angle" else value


def find_differences(estimate, expected_output, parameters):
    expected_first_node = (expected_output.get("node") or estimate.output["node"])[0]
    actual_first_node = estimate.elements[expected_first_node["id"]]
    for component, expected_elements in expected_output.items():
        for index, expected_element in enumerate(expected_elements):
            for attribute in expected_element:
                expected = get_comparable_value(expected_element, attribute, expected_first_node)
                actual = get_comparable_value(estimate.output[component][index], attribute, actual_first_node)
                tolerance = get_absolute_tolerance(parameters, attribute) + parameters["rtol"] * abs(expected)
                if not abs(actual - expected) <= tolerance:
                    yield f"{component}[{index}].{attribute} is {actual}, expected {expected}"


@pytest.mark.parametrize("name", EXACT_CASES + CASES_WITHOUT_VALUES + CASES_THAT_PGM_FAILS)
def test_case_reproduces_every_expected_attribute(case, reference_data, name, zone_size):
    directory = reference_data / "pgm-state-estimation" / name
    parameters = json.loads((directory / "params.json").read_text())
    (expected_path,) = directory.glob("sym_output*.json")

    estimates = estimate_validation_case(case, directory, zone_size)

    for estimate, expected_output in zip(estimates, read_scenarios(expected_path), strict=True):
        assert set(estimate.statuses.tolist()) <= {"estimated", "deenergized"}
        assert list(find_differences(estimate, expected_output, parameters)) == []


@pytest.mark.parametrize("name", UNOBSERVABLE_CASES)
def test_unobservable_case_has_nodes_without_values(case, reference_data, name, zone_size):
    (estimate,) = estimate_validation_case(case, reference_data / "pgm-state-estimation" / name, zone_size)

    assert "unobservable" in estimate.statuses
    assert estimate.statuses.tolist() == compute_reference_estimate(case.read_network()).statuses.tolist()
    assert all("u_pu" not in node for node in estimate.output["node"] if node["status"] == "unobservable")
