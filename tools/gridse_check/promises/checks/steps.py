"""Checks the steps in an estimate's inputs against the frames that the writer sent up to its snapshot."""

from collections import defaultdict
from urllib.parse import unquote

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.inputs import has_earlier_load
from gridse_check.promises.grid import Grid
from gridse_check.promises.record import Kind, Record
from gridse_check.reference.branches import BASE_POWER
from gridse_check.reference.dataset import Element

# The gateways require 4 standard deviations of the difference of two readings, but an earlier model can have had
# smaller sigmas.
FALL_SIGMA_COUNT = 3
# A size is a sum of single-precision numbers.
SIZE_TOLERANCE = 1e-4

_readings_by_digest: dict[tuple[str, int], Element | None] = {}


def _read_sent_readings(record: Record, stream: str, sensor_id: int, last_snapshot_id: int) -> list[list[Element]]:
    """Returns the readings of a `sym_power_sensor` that have an active power, by ascending snapshot."""
    readings = defaultdict[int, list[Element]](list)
    operations = record.read_operations(Kind.FRAME)
    for snapshot_id, path, digest in {(item.snapshot_id or 0, item.path, item.request_digest) for item in operations}:
        if snapshot_id > last_snapshot_id or unquote(path.rpartition("/")[2]) != stream:
            continue
        if (digest, sensor_id) not in _readings_by_digest:
            rows = record.read_document(digest)["data"].get("sym_power_sensor", [])
            _readings_by_digest[digest, sensor_id] = next((row for row in rows if row["id"] == sensor_id), None)
        if (reading := _readings_by_digest[digest, sensor_id]) and isinstance(reading.get("p_measured"), int | float):
            readings[snapshot_id].append(reading)
    return [readings[snapshot_id] for snapshot_id in sorted(readings)]


def _compute_largest_step(sensor: Element, snapshots: list[list[Element]], sign: int) -> float:
    """Returns the largest sum of significant, disjoint falls of `sign` times the power. A gateway can miss frames."""
    largest_sum = 0.0
    # Each earlier power, and the largest sum up to its snapshot.
    starts: list[tuple[float, float]] = []
    for readings in snapshots:
        for reading in readings:
            sigmas = (row.get(name) for row in (sensor, reading) for name in ("p_sigma", "power_sigma"))
            sigma = min((value for value in sigmas if isinstance(value, int | float)), default=0)
            for earlier_power, earlier_sum in starts:
                if (fall := earlier_power - sign * reading["p_measured"]) > FALL_SIGMA_COUNT * sigma:
                    largest_sum = max(largest_sum, earlier_sum + fall)
        starts += [(sign * reading["p_measured"], largest_sum) for reading in readings]
    return largest_sum


def check_steps(record: Record, grid: Grid, inputs: Document, findings: Findings) -> None:
    """The sent powers of a `sym_power_sensor` must have fallen by the size of its step.

    That needs a balanced network, and a record with all earlier frames of the cluster.
    """
    if "steps" not in inputs:
        return
    is_verifiable = not (grid.is_three_phase or grid.scope or has_earlier_load(record, record.read_run()))
    power_sensor_ids = {sensor["id"] for sensor in grid.dataset.get("sym_power_sensor", [])}
    for sensor_id, size in zip(inputs["steps"]["id"], inputs["steps"]["size"], strict=True):
        if not is_verifiable or sensor_id not in power_sensor_ids:
            findings.coverage["steps not compared with the frames"] += 1
            continue
        snapshots = _read_sent_readings(record, grid.stream_by_sensor[sensor_id], sensor_id, inputs["snapshot_id"])
        limit = _compute_largest_step(grid.elements[sensor_id], snapshots, 1 if size > 0 else -1) / BASE_POWER
        message = f"sensor {sensor_id} has a step of {size:.4g} pu, but its sent powers allow only {limit:.4g} pu"
        is_sent = abs(size) <= (1 + SIZE_TOLERANCE) * limit
        findings.add_result(Check.INPUTS, is_sent, f"snapshot {inputs['snapshot_id']}: {message}")
        findings.coverage["steps compared with the frames"] += 1
