"""Compares a per-phase estimate with `gridse estimate` on the recorded frames, under the labelled topology version.

That shows the labels and the cluster's path to be right. Unlike the balanced solve, it shares the estimator's code.
"""

import json
import math
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.inputs import Channel, FramesByStream, get_origins, list_channels
from gridse_check.promises.checks.zones import get_phase_values
from gridse_check.promises.grid import Grid, SwitchState
from gridse_check.reference.dataset import SENSORS, Element

# In standard deviations. A conflicting frame differs by 1e-9, which may change how a value is rounded.
VALUE_TOLERANCE_SIGMAS = 0.02
OUTAGE_SIGMA_PU = 0.15
FLOW_TOLERANCE = 1e-4
FLOW_TOLERANCE_W = 10
SUFFIXES_BY_TERMINAL_COUNT = {1: ("",), 2: ("_from", "_to"), 3: ("_1", "_2", "_3")}


def _select_phases(reading: Element, channels: set[Channel]) -> Element:
    """Returns `reading` without its label, and without the phases that the estimate did not use."""
    return {
        name: [item if (reading["id"], phase) in channels else None for phase, item in enumerate(value, 1)]
        if name.endswith("_measured") and isinstance(value, list)
        else value
        for name, value in reading.items()
        if name != "origin"
    }


def _build_updates(grid: Grid, state: SwitchState, frames: FramesByStream, inputs: Document) -> Document:
    channels, received_ids = set(list_channels(inputs["readings"])), set(inputs["readings"]["id"])
    update = grid.compute_switch_update({}, state)
    for component in SENSORS:
        readings = (reading for frame, *_ in frames.values() for reading in frame.get(component, []))
        update[component] = [_select_phases(reading, channels) for reading in readings if reading["id"] in received_ids]
    labels = defaultdict(list)
    for sensor_id, origin in get_origins(inputs).items():
        labels[origin].append(sensor_id)
    return {"version": "1.0", "type": "update", "is_batch": True, "attributes": {}, "data": [update], "gridse": labels}


def _list_stale_options(estimate: Document) -> list[str]:
    live_feeder_ids = {zone["feeder_id"] for zone in estimate["zones"] if zone["status"] != "stale"}
    return sorted(
        {
            f"--stale-zone={zone['id']}"
            if zone["feeder_id"] in live_feeder_ids
            else f"--stale-feeder={zone['feeder_id']}"
            for zone in estimate["zones"]
            if zone["status"] == "stale"
        }
    )


def recompute_estimate(
    executable: str,
    grid: Grid,
    state: SwitchState,
    frames: FramesByStream,
    estimate: Document,
    inputs: Document,
    tolerances: Document,
    calibration: Document | None,
) -> dict[int, Element]:
    """Returns the output of `gridse estimate` by element ID."""
    assert grid.document
    documents = {
        "network": grid.document | {"gridse": grid.document["gridse"] | {"tolerances": tolerances}},
        "updates": _build_updates(grid, state, frames, inputs),
        "calibration": calibration,
    }
    with tempfile.TemporaryDirectory() as directory:
        for name, document in documents.items():
            Path(directory, name).write_text(json.dumps(document))
        command = [executable, "estimate", "network", "--updates=updates", "--output=output", "--threads=1"]
        command += [*_list_stale_options(estimate), *(["--calibration=calibration"] if calibration else [])]
        process = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            raise ValueError(f"snapshot {estimate['snapshot_id']}: `gridse estimate` failed: {process.stderr}")
        (scenario,) = json.loads(Path(directory, "output").read_bytes())["data"]
    return {element["id"]: element for elements in scenario.values() for element in elements}


def compare_phases(
    estimate: Document, expected: dict[int, Element], stepped_node_ids: set[int], findings: Findings
) -> None:
    """The offline estimate has no steps, and so lacks the error bars of an outage at `stepped_node_ids`."""
    values = get_phase_values(estimate)
    statuses = {
        (bus_id, phase): status
        for bus_id in estimate["buses"]["id"]
        for phase, status in enumerate(expected[bus_id]["status"], 1)
        if status
    }
    prefix = f"snapshot {estimate['snapshot_id']}"
    wrong_keys = {key for key, _ in statuses.items() ^ {key: value.status for key, value in values.items()}.items()}
    message = f"{prefix}: {len(wrong_keys)} phases are absent or have another status, such as {sorted(wrong_keys)[:1]}"
    findings.add_result(Check.OBSERVABILITY, not wrong_keys, message, len(values))
    for check, names in (Check.VOLTAGES, ("u_pu", "u_angle")), (Check.STANDARD_DEVIATIONS, ("u_sigma_pu",)):
        margins = [
            (abs(math.remainder(actual - (expected[key[0]][name][key[1] - 1] or 0), math.tau)) / value.u_sigma_pu, key)
            for key, value in values.items()
            if value.u_sigma_pu and key not in wrong_keys
            for name in names
            if (actual := getattr(value, name)) is not None
            and not (name == "u_sigma_pu" and key[0] in stepped_node_ids and actual > OUTAGE_SIGMA_PU)
        ]
        margin, key = max(margins, default=(0, None))
        message = f"{prefix}: the bus and phase {key} differs from the offline estimate by {margin:.3g} sigma"
        findings.add_result(check, margin <= VALUE_TOLERANCE_SIGMAS, message, len(margins))
        findings.add_margin(check, margin / VALUE_TOLERANCE_SIGMAS)


def compare_phase_flows(flows: Document, expected: dict[int, Element], findings: Findings) -> None:
    table, errors, count = flows["phases"], [], 0
    for element_id, terminal, phase, *powers in zip(
        *(table[name] for name in ("id", "terminal", "phase", "p", "q")), strict=True
    ):
        element = expected[element_id]
        suffix = next(names for names in SUFFIXES_BY_TERMINAL_COUNT.values() if f"p{names[0]}" in element)[terminal - 1]
        if (
            phase > 3
            or None in (expected_powers := [element[name + suffix][phase - 1] for name in "pq"])
            or None in powers
        ):
            continue
        count += 1
        if math.dist(powers, expected_powers) > FLOW_TOLERANCE_W + FLOW_TOLERANCE * math.hypot(*expected_powers):
            errors.append(f"phase {phase} of element {element_id} has {powers}; expected {expected_powers}")
    findings.add_result(Check.FLOWS, not errors, f"snapshot {flows['snapshot_id']}: {errors[:1]}", count)
