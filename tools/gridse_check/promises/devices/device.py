"""What all devices share: each follows the schedule, and adds what it sends to the record."""

import json
import random
from abc import ABC, abstractmethod
from collections import defaultdict

from gridse_check.promises.devices.sources import SLOW_INTERVAL_PERIODS, Point, Source
from gridse_check.promises.grid import Grid
from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request, Response, get_time_ms
from gridse_check.promises.workload.frame_writer import build_frame_request
from gridse_check.promises.workload.schedule import Schedule
from gridse_check.reference.dataset import Element

SWITCHING_LEAD_PERIODS = 0.75

Values = dict[Point, float]
"""A reading that is absent is invalid."""


def _encode_values(values: Values) -> bytes:
    elements: dict[str, dict[int, Element]] = defaultdict(dict)
    for (component, element_id, attribute), value in values.items():
        elements[component].setdefault(element_id, {"id": element_id})[attribute] = value
    return json.dumps({"data": {component: list(items.values()) for component, items in elements.items()}}).encode()


class Device(ABC):
    """An operation's start and end enclose the moment at which the device took on the operation's values."""

    reading_lead_periods = 0.0

    def __init__(self, source: Source, grid: Grid) -> None:
        self.source = source
        self._default_states: Values = {
            point: grid.elements[point.element_id].get(point.attribute, 0) for point in source.points if point.is_state
        }
        self.states = self._default_states

    @abstractmethod
    def send_states(self, time_ms: int) -> None:
        """Reports `states`, which have changed at `time_ms`."""

    @abstractmethod
    def send_readings(self, snapshot_id: int, readings: Values) -> Values:
        """Returns `readings` as the protocol has rounded them."""

    @abstractmethod
    def close(self) -> None: ...

    def _read_readings(self, schedule: Schedule, snapshot_id: int) -> Values:
        frame = json.loads(schedule.get_scenario(snapshot_id).frames.get(self.source.stream, b'{"data": {}}'))
        return {
            Point(component, reading["id"], attribute): value
            for component, readings in frame["data"].items()
            for reading in readings
            for attribute, value in reading.items()
            if attribute.endswith("_measured")
        }

    def follow_schedule(self, client: ClusterClient, schedule: Schedule, _: random.Random) -> None:
        def record_values(request: Request, start_ms: float, values: Values) -> None:
            client.record_operation(request._replace(body=_encode_values(values)), 0, start_ms, Response(None, b""))

        state_request = Request(self.source.name, Kind.DEVICE_STATES, self.source.stream)
        record_values(state_request, 0, self.states)
        for index, snapshot_id in enumerate(schedule.iterate_snapshot_ids()):
            readings, switch_state = (
                self._read_readings(schedule, snapshot_id),
                schedule.get_scenario(snapshot_id).switch_state,
            )
            switching_time_ms = snapshot_id - round(SWITCHING_LEAD_PERIODS * schedule.period_ms)
            if not schedule.sleep_until(switching_time_ms):
                return
            states: Values = {point: switch_state.get(point, state) for point, state in self._default_states.items()}
            if states != self.states:
                start_ms, self.states = get_time_ms(), states
                self.send_states(switching_time_ms)
                record_values(state_request, min(start_ms, switching_time_ms), states)
            if self.source.is_slow and index % SLOW_INTERVAL_PERIODS:
                continue
            schedule.sleep_until(snapshot_id - self.reading_lead_periods * schedule.period_ms)
            start_ms, request = get_time_ms(), build_frame_request(snapshot_id, self.source.stream, b"")
            record_values(request, start_ms, self.send_readings(snapshot_id, readings))
