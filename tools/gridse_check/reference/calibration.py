"""Applies a calibration to readings, shunts and branches (README.md#calibrated-rows)."""

import cmath
import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from gridse_check.reference.branches import Branch
from gridse_check.reference.dataset import SENSORS, Dataset, Element

ENTRY_LISTS = "branches", "sensors", "shunts", "buses", "causes"
MODEL_TOLERANCE = 1e-6
# In steps. The ratio is not linear in the position of a tap on the to side.
WHOLE_STEP_TOLERANCE = 0.25
# In steps. A larger ratio error does not outlast a step toward it.
HIDDEN_TAP_SHARE = 0.25


class Calibration(NamedTuple):
    """The entries by element ID, and those of branches by ID and leg."""

    branches: Mapping[tuple[int, int], Element]
    sensors: Mapping[int, Element]
    shunt_statuses: Mapping[int, bool]
    systematic_sigmas: Mapping[int, float]
    cause_ids: frozenset[int] = frozenset()


NO_CALIBRATION = Calibration({}, {}, {}, {})


def parse_calibration(document: Element) -> Calibration:
    """Of two entries for one element, the later one counts."""
    return Calibration(
        {(entry["id"], entry["leg"]): entry for entry in document["branches"]},
        {entry["id"]: entry for entry in document["sensors"]},
        {entry["id"]: entry["connected"] for entry in document["shunts"]},
        {entry["id"]: entry["systematic_sigma_pu"] for entry in document["buses"]},
        frozenset(entry["id"] for entry in document.get("causes", [])),
    )


def _correct_sensor(sensor: Element, entry: Element) -> Element:
    values = {name: np.array(value) if isinstance(value, list) else value for name, value in sensor.items()}
    gain, sigma_factor = 1 + entry["gain_error"], math.sqrt(entry["variance_factor"])
    bias = complex(gain, entry["phase_error"])
    if "i_angle_measured" in values:
        # The variances of the rectangular parts are those of the delivered angle.
        return sensor | {"bias": bias, "variance_factor": entry["variance_factor"]}
    changes = {name: value * sigma_factor for name, value in values.items() if name.endswith("_sigma")}
    changes |= {name: values[name] / gain for name in values.keys() & {f"{prefix}_measured" for prefix in "uipq"}}
    if "u_angle_measured" in values:
        changes["u_angle_measured"] = values["u_angle_measured"] - entry["phase_error"]
    elif values.keys() >= {"p_measured", "q_measured"}:
        power = (values["p_measured"] + 1j * values["q_measured"]) / bias
        changes.update(p_measured=power.real, q_measured=power.imag)
    changes = {name: value.tolist() if isinstance(value, np.ndarray) else value for name, value in changes.items()}
    return sensor | changes


def correct_dataset(dataset: Dataset, calibration: Calibration, origins: Mapping[int, str]) -> Dataset:
    """Returns `dataset` with corrected readings and shunts. A sensor also gets its entry's `has_bias` and `faulty`."""

    def apply_entry(sensor: Element) -> Element:
        entry = calibration.sensors.get(sensor["id"])
        if not entry or entry["measured_object"] != sensor["measured_object"]:
            return sensor
        if origins.get(sensor["id"]) == "pseudo" or not any(name.endswith("_measured") for name in sensor):
            return sensor | {"has_bias": entry["has_bias"]}
        return _correct_sensor(sensor, entry) | {"has_bias": entry["has_bias"], "faulty": entry["faulty"]}

    statuses = calibration.shunt_statuses
    shunts = [shunt | {"status": statuses.get(shunt["id"], shunt["status"])} for shunt in dataset.get("shunt", [])]
    return dataset | {name: list(map(apply_entry, dataset.get(name, []))) for name in SENSORS} | {"shunt": shunts}


def correct_branch(branch: Branch, calibration: Calibration) -> Branch:
    """Returns the closed `branch` itself if it has no entry, or if its model has changed since the calibration."""
    if not (entry := calibration.branches.get((branch.id, branch.leg))):
        return branch
    (series, _, ratio), tap_offset = branch.model, entry["tap_offset"]
    impedance_ratio = series * complex(entry["model_r_pu"], entry["model_x_pu"])
    allowed_ratios = 1, (abs(ratio) / entry["model_ratio"]) ** 2
    if not any(cmath.isclose(impedance_ratio, allowed, rel_tol=MODEL_TOLERANCE) for allowed in allowed_ratios):
        return branch
    if not math.isclose(abs(ratio), entry["model_ratio"], rel_tol=MODEL_TOLERANCE):
        step_count = branch.ratio_step and (entry["model_ratio"] / abs(ratio) - 1) / branch.ratio_step
        if not round(step_count) or abs(step_count - round(step_count)) > WHOLE_STEP_TOLERANCE:
            return branch
        error = entry["ratio_error"]
        if error * (abs(ratio) - entry["model_ratio"]) > 0 and abs(error) > HIDDEN_TAP_SHARE * abs(branch.ratio_step):
            return branch
        tap_offset = 0
    series /= complex(1 + entry["impedance_error"], entry["impedance_angle_error"])
    ratio *= (1 + tap_offset * branch.ratio_step) * (1 + entry["ratio_error"])
    return branch._replace(model=branch.model._replace(series=series, ratio=ratio), is_calibrated=True)
