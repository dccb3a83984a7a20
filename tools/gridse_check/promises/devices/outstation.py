"""An outstation of IEC 104 or DNP3, whose values change by events before each snapshot."""

import contextlib
import threading
from collections.abc import Iterator

import numpy as np

from gridse_check.outstation import Outstation, Settings, Value
from gridse_check.promises.devices.device import Device, Values
from gridse_check.promises.devices.sources import OUTSTATION_RATIOS, Source
from gridse_check.promises.grid import Grid


class OutstationDevice(Device):
    reading_lead_periods = 0.5

    def __init__(self, source: Source, grid: Grid, host: str) -> None:
        super().__init__(source, grid)
        values = self._list_values(self.states, is_state=True) + self._list_values({}, is_state=False)
        self._lock = threading.Lock()
        self.outstation = Outstation(Settings(source.protocol, source.port, host=host), values)
        self.outstation.start_process()

    def _list_values(self, numbers: Values, is_state: bool) -> list[Value]:
        return [
            Value(point.outstation_kind, index, numbers.get(point, 0), point in numbers)
            for index, point in enumerate(self.source.points)
            if point.is_state == is_state
        ]

    def _set_values(self, values: list[Value]) -> None:
        with self._lock:
            self.outstation.set_values(values)
            self.outstation.wait_until_applied()

    def send_states(self, time_ms: int) -> None:
        self._set_values(self._list_values(self.states, is_state=True))

    def send_readings(self, snapshot_id: int, readings: Values) -> Values:
        ratios = {point: OUTSTATION_RATIOS[point.attribute] for point in readings}
        numbers = {point: float(np.float32(round(value / ratios[point]))) for point, value in readings.items()}
        self._set_values(self._list_values(numbers, is_state=False))
        return {point: number * ratios[point] for point, number in numbers.items()}

    @contextlib.contextmanager
    def keep_stopped(self) -> Iterator[None]:
        """Kills the outstation, which loses its events, and then starts it with the current values."""
        self.close()
        yield
        with self._lock:
            self.outstation.start_process()

    def close(self) -> None:
        with self._lock:
            self.outstation.close()
