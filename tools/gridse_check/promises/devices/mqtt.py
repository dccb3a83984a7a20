"""A publisher of JSON messages with device times."""

import json

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from gridse_check.promises.devices.device import Device, Values
from gridse_check.promises.devices.sources import Point, Source, get_message_key, get_topic
from gridse_check.promises.grid import Grid
from gridse_check.promises.workload.client import get_time_ms


class MqttDevice(Device):
    """It retains its states, and repeats them after each connection, since a restarted broker has lost them."""

    def __init__(self, source: Source, grid: Grid, host: str) -> None:
        super().__init__(source, grid)
        self._state_message = self.states, round(get_time_ms())
        self._client = Client(CallbackAPIVersion.VERSION2)
        self._client.on_connect = lambda *_: self._publish_states()
        self._client.reconnect_delay_set(1, 1)
        self._client.connect_async(host, source.port)
        self._client.loop_start()

    def _publish_points(self, points: list[Point], values: Values, time_ms: int) -> None:
        message = {get_message_key(point): values.get(point) for point in points} | {"time_ms": time_ms}
        self._client.publish(get_topic(self.source, points[0]), json.dumps(message), retain=points[0].is_state)

    def _publish_states(self) -> None:
        states, time_ms = self._state_message
        if states:
            self._publish_points(list(states), states, time_ms)

    def send_states(self, time_ms: int) -> None:
        self._state_message = self.states, time_ms
        self._publish_states()

    def send_readings(self, snapshot_id: int, readings: Values) -> Values:
        self._publish_points([point for point in self.source.points if not point.is_state], readings, snapshot_id)
        return readings

    def close(self) -> None:
        self._client.disconnect()
        self._client.loop_stop()
