"""A C37.118 concentrator over TCP, with one PMU for each point."""

import struct

import numpy as np

from gridse_check.phasor_frames import CONFIGURATION_FRAME, DATA_FRAME, TIME_BASE, PhasorServer, encode_frame
from gridse_check.promises.devices.device import Device, Values
from gridse_check.promises.devices.sources import Point, Source
from gridse_check.promises.grid import Grid

FRAMES_PER_S = 4
FLOAT_POLAR_FORMAT = 0b0011
DATA_ERROR = 0xC000


class Concentrator(PhasorServer, Device):
    """It sends a frame at each snapshot's time, and one with each switching, whose phasors are 0."""

    def __init__(self, source: Source, grid: Grid, host: str) -> None:
        Device.__init__(self, source, grid)
        PhasorServer.__init__(self, host, source.port)

    def encode_configuration(self) -> bytes:
        body = struct.pack(">IH", TIME_BASE, len(self.source.points))
        for pmu_id, point in enumerate(self.source.points, 1):
            unit = (point.attribute == "i_measured") << 24
            fields = pmu_id, FLOAT_POLAR_FORMAT, 1, 0, 1, b"PHASOR", b"CB", unit, 0, 1, 1, 0
            body += struct.pack(">16x5H16s256sI4H", *fields)
        return encode_frame(CONFIGURATION_FRAME, body + struct.pack(">H", FRAMES_PER_S))

    def _send_data(self, time_ms: int, readings: Values, has_phasors: bool) -> None:
        body = b""
        for point in self.source.points:
            angle_point = Point(*point[:2], point.attribute.replace("_measured", "_angle_measured"))
            status = DATA_ERROR if has_phasors and not point.is_state and point not in readings else 0
            phasor = readings.get(point, 0), readings.get(angle_point, 0)
            body += struct.pack(">H2f4xH", status, *phasor, int(self.states.get(point, 0)))
        self.send_frame(encode_frame(DATA_FRAME, body, time_ms))

    def send_states(self, time_ms: int) -> None:
        self._send_data(time_ms, {}, has_phasors=False)

    def send_readings(self, snapshot_id: int, readings: Values) -> Values:
        self._send_data(snapshot_id, readings, has_phasors=True)
        return {point: float(np.float32(value)) for point, value in readings.items()}
