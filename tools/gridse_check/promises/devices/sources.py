"""Assigns a network's streams and switches to telemetry sources, and writes the gateways' telemetry files."""

import itertools
from collections import defaultdict
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

from gridse_check.outstation import MASTER_ADDRESS, OUTSTATION_ADDRESS, Kind, format_address
from gridse_check.phasor_frames import STREAM_ID
from gridse_check.promises.grid import Grid
from gridse_check.promises.workload.scenarios import Scenario
from gridse_check.reference.dataset import SENSORS, Element, iterate_elements

HOLD_PERIODS = 5
"""The `hold_s` of the slow meters, in periods."""
SLOW_INTERVAL_PERIODS = 3
# So that a held value keeps the sigma of the network file, which the independent solve uses.
NEGLIGIBLE_DRIFT = 1e-9
DEFAULT_OUTSTATION_HOLD_S = 300
GLOBAL_ANGLE = 1
UNITS = {"u_measured": "V", "p_measured": "W", "q_measured": "var", "i_measured": "A", "i_angle_measured": "rad"}
# DNP3's values are integers.
OUTSTATION_RATIOS = {"u_measured": 0.01, "p_measured": 1, "q_measured": 1}


class Protocol(StrEnum):
    MQTT = "mqtt"
    C37118 = "c37.118"
    IEC104 = "iec104"
    DNP3 = "dnp3"


OUTSTATION_PROTOCOLS = Protocol.IEC104, Protocol.DNP3


class Point(NamedTuple):
    """One row of the point map. The point of a phasor is its magnitude."""

    component: str
    element_id: int
    attribute: str

    @property
    def is_state(self) -> bool:
        return self.component not in SENSORS

    @property
    def outstation_kind(self) -> Kind:
        return "analog" if not self.is_state else "tap" if self.attribute == "tap_pos" else "double"


class Source(NamedTuple):
    """A device that sends one stream and some switches. The sources of MQTT share one broker.

    A source with `is_slow` sends only every SLOW_INTERVAL_PERIODS, so that its values are held in between.
    """

    name: str
    protocol: Protocol
    stream: str
    port: int
    is_slow: bool
    points: list[Point]


def _list_sensor_points(component: str, sensor: Element) -> list[Point]:
    names = {"sym_voltage_sensor": ["u"], "sym_power_sensor": ["p", "q"], "sym_current_sensor": ["i", "i_angle"]}
    return [Point(component, sensor["id"], f"{name}_measured") for name in names[component]]


def _is_phasor(sensor: Element) -> bool:
    return "u_angle_measured" in sensor or sensor.get("angle_measurement_type") == GLOBAL_ANGLE


def plan_sources(grid: Grid, scenarios: list[Scenario], broker_port: int) -> list[Source]:
    """The streams with phasors use C37.118, the two smallest without a current use outstations, and the rest MQTT.

    The ports of the other sources follow `broker_port`.
    """
    if grid.is_three_phase or any(grid.dataset.get(name) for name in SENSORS if name.startswith("asym")):
        raise ValueError("the checker's devices need a balanced network with symmetric sensors")
    points_by_stream: dict[str, list[Point]] = defaultdict(list)
    for component in SENSORS:
        for sensor in iterate_elements(grid.dataset, component):
            points = _list_sensor_points(component, sensor)
            points_by_stream[grid.stream_by_sensor[sensor["id"]]] += points[:1] if _is_phasor(sensor) else points
    sources: list[Source] = []
    outstation_protocols, ports = list(OUTSTATION_PROTOCOLS), itertools.count(broker_port + 1)
    for stream, points in sorted(points_by_stream.items(), key=lambda item: (len(item[1]), item[0])):
        protocol, has_only_meters = Protocol.MQTT, all(point.attribute in OUTSTATION_RATIOS for point in points)
        if any(_is_phasor(grid.elements[point.element_id]) for point in points):
            protocol = Protocol.C37118
        elif has_only_meters and outstation_protocols:
            protocol = outstation_protocols.pop()
        is_slow = protocol == Protocol.MQTT and has_only_meters and not any(source.is_slow for source in sources)
        name, port = ("broker", broker_port) if protocol == Protocol.MQTT else (f"device{len(sources)}", next(ports))
        sources.append(Source(name, protocol, stream, port, is_slow, points))
    switch_sources = list({source.protocol: source for source in sources}.values())
    states = sorted({Point(*key) for scenario in scenarios for key in scenario.switch_state})
    for index, (_, group) in enumerate(itertools.groupby(states, key=lambda point: point[:2])):
        points = list(group)
        has_tap = any(point.attribute == "tap_pos" for point in points)
        eligible = [source for source in switch_sources if not (has_tap and source.protocol == Protocol.C37118)]
        eligible[index % len(eligible)].points.extend(points)
    return sources


def get_topic(source: Source, point: Point) -> str:
    return f"{source.stream}/states" if point.is_state else source.stream


def get_message_key(point: Point) -> str:
    return f"{point.attribute}{point.element_id}"


def _format_row(source: Source, index: int, period_ms: int) -> str:
    point, ratio, hold = source.points[index], 1.0, ","
    if source.protocol == Protocol.MQTT:
        address = f"{get_topic(source, point)}#{get_message_key(point)}"
        if source.is_slow and not point.is_state:
            hold = f"{HOLD_PERIODS * period_ms / 1000},{NEGLIGIBLE_DRIFT}"
    elif source.protocol == Protocol.C37118:
        address = f"{index + 1}#{'CB' if point.is_state else 'PHASOR'}"
    else:
        address = format_address(source.protocol, point.outstation_kind, index)
        if not point.is_state:
            ratio, hold = OUTSTATION_RATIOS[point.attribute], f"{DEFAULT_OUTSTATION_HOLD_S},{NEGLIGIBLE_DRIFT}"
    unit = UNITS.get(point.attribute, "tap" if point.attribute == "tap_pos" else point.attribute)
    return f"{source.name}/{address},{point.element_id},{unit},{ratio},{hold}"


def write_telemetry_files(sources: list[Source], host: str, period_ms: int, directory: Path) -> Path:
    """Returns the path of telemetry.toml. `host` is the address at which the gateways reach the devices."""
    settings = {
        Protocol.MQTT: 'time = "device"\ncomplete_messages = true\nstatus_encoding = "single_point"',
        Protocol.C37118: f"stream_id = {STREAM_ID}",
        Protocol.IEC104: f"poll_interval_s = {max(1, period_ms // 1000)}",
        Protocol.DNP3: f"outstation_address = {OUTSTATION_ADDRESS}\nmaster_address = {MASTER_ADDRESS}",
    }
    lines = ['format_version = 1\npoints = "points.csv"']
    for name, source in {source.name: source for source in sources}.items():
        lines.append(f'[sources.{name}]\nprotocol = "{source.protocol}"\naddress = "{host}:{source.port}"')
        lines.append(settings[source.protocol])
    rows = [_format_row(source, index, period_ms) for source in sources for index in range(len(source.points))]
    (directory / "points.csv").write_text("\n".join(["address,sensor,unit,ratio,hold_s,drift", *rows]))
    (directory / "telemetry.toml").write_text("\n".join(lines))
    return directory / "telemetry.toml"
