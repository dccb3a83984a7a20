"""Turns the scenarios of an updates file into encoded frames and switch states."""

import json
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from gridse_check.promises.grid import Grid, SwitchState, extract_switch_state, parse_datasets
from gridse_check.reference.dataset import SENSORS, Dataset, Element, iterate_elements, parse_origins

# Large enough to identify the frame in the stored inputs, and too small to change an estimate measurably.
CONFLICT_FACTOR = 1 + 1e-9
# A value from another snapshot is undetectable if both snapshots have the same scenario.
MIN_SCENARIO_COUNT = 5


class Scenario(NamedTuple):
    """The frames are by stream. A conflicting frame has its voltage magnitudes multiplied by CONFLICT_FACTOR."""

    switch_state: SwitchState
    frames: dict[str, bytes]
    conflicting_frames: dict[str, bytes]


def _scale_voltage(reading: Element, factor: float) -> Element:
    if isinstance(value := reading.get("u_measured"), list):
        return reading | {"u_measured": [magnitude and magnitude * factor for magnitude in value]}
    return reading if value is None else reading | {"u_measured": value * factor}


def _encode_frame(readings: Dataset, origins: dict[int, str], voltage_factor: float) -> bytes:
    data = {
        component: [_scale_voltage(reading, voltage_factor) for reading in elements]
        for component, elements in readings.items()
    }
    document = {"version": "1.0", "type": "update", "is_batch": False, "data": data}
    labels = defaultdict(list)
    for reading in iterate_elements(readings, *SENSORS):
        if reading["id"] in origins:
            labels[origins[reading["id"]]].append(reading["id"])
    if labels:
        document["gridse"] = labels
    return json.dumps(document, separators=(",", ":")).replace("Infinity", '"inf"').encode()


def _build_scenario(grid: Grid, update: Dataset, origins: dict[int, str]) -> Scenario:
    readings_by_stream: dict[str, Dataset] = defaultdict(dict)
    for component, elements in update.items():
        for index, element in enumerate(elements):
            element_id = element.setdefault("id", grid.dataset[component][index]["id"])
            if element_id not in grid.elements:
                raise ValueError(f"{component} {element_id} of the updates is not in the network")
            if component in SENSORS:
                readings_by_stream[grid.stream_by_sensor[element_id]].setdefault(component, []).append(element)
    frames, conflicting_frames = (
        {stream: _encode_frame(readings, origins, factor) for stream, readings in readings_by_stream.items()}
        for factor in (1, CONFLICT_FACTOR)
    )
    return Scenario(extract_switch_state(update), frames, conflicting_frames)


def load_scenarios(grid: Grid, updates_path: Path) -> list[Scenario]:
    document = json.loads(updates_path.read_bytes())
    updates, origins = parse_datasets(document, grid.is_three_phase), parse_origins(document)
    if len(updates) < MIN_SCENARIO_COUNT:
        raise ValueError(f"{updates_path}: expected at least {MIN_SCENARIO_COUNT} scenarios, got {len(updates)}")
    return [_build_scenario(grid, update, origins) for update in updates]
