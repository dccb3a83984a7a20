"""Checks an estimate's stored inputs against the frames that the writer sent for that snapshot."""

import cmath
import math
from collections import defaultdict
from typing import Any
from urllib.parse import unquote

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.zones import get_bus_values
from gridse_check.promises.grid import Grid, SwitchState
from gridse_check.promises.record import Kind, Record, Run
from gridse_check.reference.branches import BASE_POWER, NODE_ATTRIBUTE_BY_TERMINAL, get_base_current
from gridse_check.reference.dataset import SENSORS, VOLTAGE_SENSORS, Dataset, Element, iterate_elements, parse_origins

UNIT_CONVERSION_TOLERANCE = 1e-12
# The writer sends each snapshot to two random gateways. After so many, each has had one.
UNPROVABLE_SNAPSHOT_COUNT = 10
INPUT_COLUMNS = "id", "quantity", "value"

FramesByStream = dict[str, list[Dataset]]
Channel = tuple[int, int]
"""A sensor ID, and the phase of an asymmetric sensor in a per-phase estimate, or else 0."""


def read_sent_frames(record: Record, snapshot_id: int) -> FramesByStream:
    """Returns each stream's distinct frames, whether or not a gateway confirmed them. A label is an `origin`."""
    operations = record.read_operations(Kind.FRAME, snapshot_id=snapshot_id)
    frames: FramesByStream = {}
    for path, digest in sorted({(operation.path, operation.request_digest) for operation in operations}):
        document = record.read_document(digest)
        origins = parse_origins(document)
        for reading in iterate_elements(document["data"], *SENSORS):
            if reading["id"] in origins:
                reading["origin"] = origins[reading["id"]]
        frames.setdefault(unquote(path.rpartition("/")[2]), []).append(document["data"])
    return frames


def list_channels(table: Document) -> list[Channel]:
    return list(zip(table["id"], table.get("phase", [0] * len(table["id"])), strict=True))


def _select_phase(value: Any, phase: int) -> Any:
    return value[phase - 1] if phase else value


def _list_sent_values(frames: FramesByStream, channels: set[Channel]) -> set[tuple[Channel, str]]:
    datasets = (dataset for bodies in frames.values() for dataset in bodies)
    sensor_ids = {sensor_id for sensor_id, _ in channels}
    return {
        (
            (reading["id"], phase),
            repr([_select_phase(value, phase) for key, value in reading.items() if key.endswith("_measured")]),
        )
        for dataset in datasets
        for reading in iterate_elements(dataset, *SENSORS)
        if reading["id"] in sensor_ids
        for phase in range(4)
        if (reading["id"], phase) in channels
    }


def has_earlier_load(record: Record, run: Run) -> bool:
    changes = (change for page in record.read_responses(Kind.TOPOLOGY_LOG) for change in page["changes"])
    return any(change["recorded_time_ms"] < run.first_snapshot_id - run.period_ms for change in changes)


def check_frozen_sensors(record: Record, snapshot_id: int, frames: FramesByStream, findings: Findings) -> set[int]:
    """Returns the sensors that the estimate left out as frozen. Each must have sent its value before.

    If the cluster had another load before the run, a gateway compares the first frames that it gets with that load's.
    """
    responses = record.read_responses(Kind.FROZEN, snapshot_id)
    channels = {channel for body in responses for channel in list_channels(body["frozen"])}
    frozen_ids = {sensor_id for sensor_id, _ in channels}
    run = record.read_run()
    is_early = snapshot_id in run.snapshot_ids[:UNPROVABLE_SNAPSHOT_COUNT]
    if not frozen_ids or (is_early and has_earlier_load(record, run)):
        return frozen_ids
    values = _list_sent_values(frames, channels)
    unproven = {channel for channel, _ in values}
    sent_ids = {operation.snapshot_id or 0 for operation in record.read_operations(Kind.FRAME)}
    for earlier_id in sorted((sent_id for sent_id in sent_ids if sent_id < snapshot_id), reverse=True):
        repeated = values & _list_sent_values(read_sent_frames(record, earlier_id), unproven)
        unproven -= {channel for channel, _ in repeated}
        if not unproven:
            break
    message = f"snapshot {snapshot_id}: sensors {sorted(unproven)} count as frozen, but their values are new"
    findings.add_result(Check.INPUTS, not unproven, message, len(frozen_ids))
    return frozen_ids


def get_origins(inputs: Document) -> dict[int, str]:
    """Returns the label of each held or pseudo value, by sensor ID."""
    rows = zip(inputs["readings"]["id"], inputs["readings"]["origin"], strict=True)
    return {sensor_id: origin for sensor_id, origin in rows if origin != "measured"}


def _convert_input(grid: Grid, sensor_id: int, values: dict[str, float]) -> Element:
    """`values` is by the quantity's name in the inputs. The reading keeps the sigmas of the network file."""
    sensor = grid.elements[sensor_id]
    measured = grid.elements[sensor["measured_object"]]
    if "u_pu" in values:
        phase = {"u_angle_measured": values["u_angle"]} if "u_angle" in values else {}
        return {"u_measured": values["u_pu"] * measured["u_rated"], **phase}
    if "angle_measurement_type" not in sensor:
        return {f"{name[0]}_measured": value * BASE_POWER for name, value in values.items()}
    node = grid.elements[measured[NODE_ATTRIBUTE_BY_TERMINAL[sensor["measured_terminal_type"]]]]
    base_current = get_base_current(node["u_rated"])
    if "i_pu" in values:
        return {"i_measured": values["i_pu"] * base_current}
    magnitude, angle = cmath.polar(complex(values["i_real_pu"], values["i_imag_pu"]))
    return {"i_measured": magnitude * base_current, "i_angle_measured": angle}


def convert_inputs(grid: Grid, inputs: Document, sensor_ids: set[int]) -> dict[int, Element]:
    """Returns, by sensor ID, the stored readings of `sensor_ids`, as their frames had them."""
    values_by_sensor = defaultdict[int, dict[str, float]](dict)
    for sensor_id, quantity, value in zip(*(inputs["readings"][name] for name in INPUT_COLUMNS), strict=True):
        if sensor_id in sensor_ids:
            values_by_sensor[sensor_id][quantity] = value
    return {key: {"id": key, **_convert_input(grid, key, values)} for key, values in values_by_sensor.items()}


def _get_sensor_ids(frame: Dataset) -> set[int]:
    """Returns the sensors that have a value and are not disabled by an infinite sigma in the frame."""
    return {
        reading["id"]
        for reading in iterate_elements(frame, *SENSORS)
        if any(name.endswith("_measured") for name in reading) and "inf" not in reading.values()
    }


def _contains_inputs(
    grid: Grid, frame: Dataset, labels: set[tuple[int, str | None]], magnitudes: dict[int, dict[int, float]]
) -> bool:
    """`labels` has the ID of each sensor, and its origin unless it is measured. `magnitudes` is by ID and phase."""
    for reading in iterate_elements(frame, *(VOLTAGE_SENSORS if grid.is_three_phase else ["sym_voltage_sensor"])):
        for phase, magnitude in magnitudes.get(reading["id"], {}).items():
            voltage = magnitude * grid.elements[grid.elements[reading["id"]]["measured_object"]]["u_rated"]
            sent = _select_phase(reading["u_measured"], phase) if "u_measured" in reading else None
            scale = math.sqrt(3) if phase else 1
            if sent is None or not math.isclose(voltage, scale * sent, rel_tol=UNIT_CONVERSION_TOLERANCE):
                return False
    return labels <= {(reading["id"], reading.get("origin")) for reading in iterate_elements(frame, *SENSORS)}


def check_inputs(grid: Grid, frames: FramesByStream, inputs: Document, findings: Findings) -> None:
    """All inputs of a stream must come from one frame of this snapshot. The voltage magnitudes identify the frame."""
    labels_by_stream: dict[str, set[tuple[int, str | None]]] = defaultdict(set)
    magnitudes, origins = defaultdict[int, dict[int, float]](dict), get_origins(inputs)
    table = inputs["readings"]
    for (sensor_id, phase), quantity, value in zip(
        list_channels(table), table["quantity"], table["value"], strict=True
    ):
        if grid.scope and sensor_id not in grid.stream_by_sensor:
            continue
        labels_by_stream[grid.stream_by_sensor[sensor_id]].add((sensor_id, origins.get(sensor_id)))
        if quantity == "u_pu":
            magnitudes[sensor_id][phase] = value
    for stream, labels in labels_by_stream.items():
        is_sent = any(_contains_inputs(grid, frame, labels, magnitudes) for frame in frames.get(stream, []))
        message = f"the inputs of stream {stream} match none of its {len(frames.get(stream, []))} frames"
        findings.add_result(Check.INPUTS, is_sent, f"snapshot {inputs['snapshot_id']}: {message}", len(labels))
    findings.coverage["estimates with conflicting frames"] += any(len(bodies) > 1 for bodies in frames.values())


def check_missing_streams(
    grid: Grid,
    state: SwitchState,
    frames: FramesByStream,
    estimate: Document,
    received_ids: set[int],
    findings: Findings,
) -> None:
    """A sensor that was not received must be in a stream that the estimate names, or at a stale or de-energized bus.

    A per-phase estimate also stores no reading of an open terminal.
    """
    values = get_bus_values(estimate)
    live_nodes = {bus_id for bus_id, value in values.items() if value.status not in ("stale", "deenergized")}
    expected_ids = {sensor_id for sensor_id, stream in grid.stream_by_sensor.items() if stream not in frames}
    expected_ids.update(*(_get_sensor_ids(bodies[0]) for bodies in frames.values()))
    incomplete_streams = {
        grid.stream_by_sensor[sensor_id]
        for sensor_id in expected_ids - received_ids
        if grid.get_sensor_nodes(sensor_id) <= live_nodes
        and not (grid.is_three_phase and grid.has_open_terminal(grid.elements[sensor_id]["measured_object"], state))
    }
    unreported = sorted(incomplete_streams - set(estimate["missing_streams"]))
    message = f"snapshot {estimate['snapshot_id']} lacks readings of {unreported}, which are not in missing_streams"
    findings.add_result(Check.MISSING_STREAMS, not unreported, message, len(expected_ids))
    findings.coverage["estimates with a missing stream"] += bool(estimate["missing_streams"])
