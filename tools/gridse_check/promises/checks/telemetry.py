"""Checks the stored inputs and the logged switch states against what the devices sent."""

import bisect
import math
from collections import defaultdict
from typing import NamedTuple

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.inputs import FramesByStream, convert_inputs, get_origins
from gridse_check.promises.checks.topology import TopologyLog
from gridse_check.promises.devices.sources import HOLD_PERIODS, OUTSTATION_PROTOCOLS, Point, Source
from gridse_check.promises.grid import Grid, SwitchState, extract_switch_state
from gridse_check.promises.record import Kind, Operation, Record
from gridse_check.promises.workload.frame_writer import build_frame_request
from gridse_check.reference.dataset import CURRENT_SENSORS, SENSORS, Dataset, iterate_elements

VALUE_TOLERANCE = 1e-9
# The default tolerance_ms, and the 50 ms by which cluster times may differ.
TIME_TOLERANCE_MS = 150
# A master notices a lost link after timeout_ms, and the standby one a lost master after as long.
MAX_OUTSTATION_LAG_MS = 2 * 5000
# A silent outstation's states are unknown after 1.25 s, and a concentrator's after three periods.
MAX_STATE_LAG_MS, MAX_STATE_LAG_PERIODS = 1250 + 500, 3


class Interval(NamedTuple):
    """A device may have had the values of `operation` from its start until `end_ms`."""

    operation: Operation
    end_ms: float

    def overlaps_range(self, start_ms: float, end_ms: float) -> bool:
        return self.operation.start_ms <= end_ms and start_ms <= self.end_ms


def read_sources(record: Record) -> list[Source]:
    """Returns an empty list unless devices supplied the load."""
    bodies = [record.read_document(item.request_digest) for item in record.read_operations(Kind.SOURCES)]
    sources = [Source(*row) for body in bodies for row in body["sources"]]
    return [source._replace(points=[Point(*point) for point in source.points]) for source in sources]


def _group_intervals(operations: list[Operation]) -> dict[str, list[Interval]]:
    """Returns them by the last part of their path, which names the stream."""
    intervals: dict[str, list[Interval]] = defaultdict(list)
    for operation in operations:
        earlier = intervals[operation.path.rpartition("/")[2]]
        if earlier:
            earlier[-1] = earlier[-1]._replace(end_ms=operation.end_ms)
        earlier.append(Interval(operation, math.inf))
    return intervals


def _is_admissible(source: Source, interval: Interval, snapshot_id: int, origin: str | None, period_ms: int) -> bool:
    """`origin` is None for a measured value."""
    if origin not in (None, "held"):
        return False
    if source.protocol in OUTSTATION_PROTOCOLS:
        lag_ms = MAX_OUTSTATION_LAG_MS if origin else TIME_TOLERANCE_MS
        return interval.overlaps_range(snapshot_id - lag_ms, snapshot_id + TIME_TOLERANCE_MS)
    age_ms = snapshot_id - (interval.operation.snapshot_id or 0)
    return source.is_slow and 0 <= age_ms <= HOLD_PERIODS * period_ms if origin else age_ms == 0


def _is_close(name: str, received: float, sent: float | None) -> bool:
    if sent is None:
        return False
    difference = math.remainder(received - sent, math.tau) if "angle" in name else received - sent
    return abs(difference) <= VALUE_TOLERANCE * max(1, abs(sent))


def _check_stream_values(
    record: Record, source: Source, intervals: list[Interval], snapshot_id: int, frame: Dataset, findings: Findings
) -> None:
    period_ms = record.read_run().period_ms
    for origin in {reading.get("origin") for reading in iterate_elements(frame, *SENSORS)}:
        unmatched = {
            (reading["id"], name): value
            for reading in iterate_elements(frame, *SENSORS)
            for name, value in reading.items()
            if reading.get("origin") == origin and name.endswith("_measured")
        }
        count, label = len(unmatched), f"{origin or 'measured'} values of {source.protocol}"
        for interval in reversed(intervals):
            if unmatched and _is_admissible(source, interval, snapshot_id, origin, period_ms):
                dataset = record.read_document(interval.operation.request_digest)["data"]
                sent = {reading["id"]: reading for reading in iterate_elements(dataset, *SENSORS)}
                matches = [
                    key
                    for key, value in unmatched.items()
                    if _is_close(key[1], value, sent.get(key[0], {}).get(key[1]))
                ]
                for key in matches:
                    del unmatched[key]
                is_superseded = interval.end_ms < snapshot_id - TIME_TOLERANCE_MS
                findings.coverage[f"{label}{' that the device had superseded' * is_superseded}"] += len(matches)
        message = (
            f"{len(unmatched)} {label} in {source.stream} were not sent for it, such as {list(unmatched.items())[:2]}"
        )
        findings.add_result(Check.DEVICE_VALUES, not unmatched, f"snapshot {snapshot_id}: {message}", count)


def check_device_values(
    record: Record, grid: Grid, sources: list[Source], sent_frames: FramesByStream, inputs: Document, findings: Findings
) -> FramesByStream:
    """Returns the frames that the gateways built, according to `inputs`."""
    frames: dict[str, Dataset] = {source.stream: defaultdict(list) for source in sources}
    readings, origins = convert_inputs(grid, inputs, set(inputs["readings"]["id"])), get_origins(inputs)
    for reading in (item for frame, *_ in sent_frames.values() for item in iterate_elements(frame, *CURRENT_SENSORS)):
        # The inputs do not show the angle of a current of 0, which orients its variances.
        if readings.get(reading["id"], {}).get("i_measured") == 0:
            readings[reading["id"]]["i_angle_measured"] = reading["i_angle_measured"]
    for component in SENSORS:
        for key in (sensor["id"] for sensor in iterate_elements(grid.dataset, component) if sensor["id"] in readings):
            label = {"origin": origins[key]} if key in origins else {}
            frames[grid.stream_by_sensor[key]][component].append(readings[key] | label)
    intervals = _group_intervals(record.read_operations(Kind.FRAME))
    for source in sources:
        name = build_frame_request(0, source.stream, b"").path.rpartition("/")[2]
        _check_stream_values(record, source, intervals[name], inputs["snapshot_id"], frames[source.stream], findings)
    return {stream: [dict(frame)] for stream, frame in frames.items()}


class DeviceStates:
    """The states that the devices had at any time."""

    def __init__(self, record: Record, sources: list[Source]) -> None:
        self.source_names = {point: source.name for source in sources for point in source.points if point.is_state}
        self._histories: dict[Point, list[tuple[Interval, int]]] = defaultdict(list)
        for intervals in _group_intervals(record.read_operations(Kind.DEVICE_STATES)).values():
            for interval in intervals:
                update = record.read_document(interval.operation.request_digest)["data"]
                for key, state in extract_switch_state(update).items():
                    self._histories[Point(*key)].append((interval, state))

    def get_initial_state(self, point: Point) -> int:
        return self._histories[point][0][1]

    def list_states(self, point: Point, start_ms: float, end_ms: float) -> set[int]:
        return {state for interval, state in self._histories[point] if interval.overlaps_range(start_ms, end_ms)}

    def is_contradicted(self, state: SwitchState, time_ms: int) -> bool:
        """Returns whether some device had another state than `state` at `time_ms`."""
        return any(
            self.list_states(point, time_ms, time_ms) != {state.get(point, self.get_initial_state(point))}
            for point in self.source_names
        )


def _check_logged_reports(log: TopologyLog, devices: DeviceStates, lag_ms: float, findings: Findings) -> None:
    """Each logged state is one that its device had at the time that the log gives.

    For a delayed report without a time, that is the earliest possible one, and its arrival the latest.
    """
    for change in log.changes:
        for key, state in extract_switch_state(change["update"]).items():
            time_ms, point = change["effective_time_ms"], Point(*key)
            report = change.get("report", {})
            latest_ms = report.get("device_time_ms") or report.get("arrival_time_ms", time_ms)
            states = devices.list_states(point, time_ms - lag_ms, latest_ms + TIME_TOLERANCE_MS)
            is_reported = state in states and change["author"] == devices.source_names[point]
            findings.add_result(Check.DEVICE_STATES, is_reported, f"{change}: the device had {states} for {point}")
            findings.coverage[f"switch states logged from {change['author']}"] += 1


def _check_known_states(
    record: Record, log: TopologyLog, devices: DeviceStates, lag_ms: float, findings: Findings
) -> None:
    """A switch that a gateway does not list as unknown has its device's state in the log."""
    times_ms = [change["recorded_time_ms"] for change in log.changes]
    states = list(log.states.values())
    for read in filter(lambda read: read.is_ok, record.read_operations(Kind.TELEMETRY)):
        reports = {source["name"]: source for source in record.read_document(read.response_digest)["sources"]}
        first, last = (bisect.bisect(times_ms, time_ms) for time_ms in (read.start_ms - lag_ms, read.end_ms))
        for point, name in devices.source_names.items():
            if name not in reports or reports[name].get("standby"):
                continue
            if point.element_id in {switch["id"] for switch in reports[name]["unknown_switches"]}:
                findings.coverage["switch states that a gateway showed as unknown"] += 1
                continue
            logged = {state.get(point, devices.get_initial_state(point)) for state in states[first : last + 1]}
            actual = devices.list_states(point, read.start_ms - lag_ms, read.end_ms)
            message = f"{read} shows {point} as known; the log has {logged}, and the device {actual}"
            findings.add_result(Check.DEVICE_STATES, bool(logged & actual), message)


def check_device_states(record: Record, log: TopologyLog, devices: DeviceStates, findings: Findings) -> None:
    run = record.read_run()
    lag_ms = max(MAX_STATE_LAG_MS, MAX_STATE_LAG_PERIODS * run.period_ms + TIME_TOLERANCE_MS)
    _check_logged_reports(log, devices, lag_ms, findings)
    _check_known_states(record, log, devices, lag_ms, findings)
    final_state = log.states[max(log.states)]
    for point in devices.source_names:
        logged = final_state.get(point, devices.get_initial_state(point))
        actual = devices.list_states(point, run.last_snapshot_id, math.inf)
        message = f"the log ends with {logged} for {point}, and the device with {actual}"
        findings.add_result(Check.DEVICE_STATES, logged in actual, message)
