"""Heartbeats, quality codes and configuration types, which only a declaration tells apart."""

import contextlib
import socket
import struct
import subprocess

import pytest

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .phasor_unit import FRAME_INTERVAL_MS, PhasorUnit
from .telemetry_site import GATEWAY_INDICES, run_periodically
from .test_unsolicited_stream import DATA_FRAME, encode_frame

ESTIMATE_COUNT = 3


def check_power(site, sensor_id, expected_kw):
    """Raise LookupError unless the last two of the next estimates have `expected_kw`, or no reading if it is None."""
    readings = [site.read_next_readings().get(sensor_id) for _ in range(ESTIMATE_COUNT)]
    powers_kw = [reading and round(reading["value"] * 1000) for reading in readings]
    if powers_kw[-2:] != [expected_kw] * 2:
        raise LookupError(f"sensor {sensor_id}: expected {expected_kw} kW, got {powers_kw}")


def publish_text(broker, payload):
    broker.publish_messages([{"topic": "load", "payload": payload}])


@pytest.mark.parametrize(
    ("key", "payload", "expected_kw"),
    [
        ("", "alive", 100),
        ("#p", "false", None),
        ("#p", "", None),
    ],
)
def test_only_a_heartbeat_keeps_an_unchanged_value(telemetry_site, broker, key, payload, expected_kw):
    site = telemetry_site
    site.start_gateways([f"meters/load{key},{site.meters[0]},kW,900,yes"])
    broker.publish_json("load", {"p": 100} if key else 100)
    site.wait_for_power(site.meters[0], 100)
    publish_text(broker, payload)
    check_power(site, site.meters[0], expected_kw)


def test_integer_reactive_power_is_no_quality(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900,,192,none"], last_column="good_values,quality_key")
    broker.publish_json("load", {"p": 50, "q": 0})
    check_power(site, site.meters[0], 50)


@pytest.mark.parametrize("quality_key", ["", "q"])
def test_bad_quality_after_a_fraction_and_a_rolling_restart_ends_a_hold(telemetry_site, broker, quality_key):
    site = telemetry_site
    site.start_gateways(
        [f"meters/load#p,{site.meters[0]},kW,900,,192,{quality_key}"], last_column="good_values,quality_key"
    )
    for power_kw, quality in ((200, 0.5), (100, 192)):
        broker.publish_json("load", {"p": power_kw, "q": quality})
    site.wait_for_power(site.meters[0], 100)
    for index in GATEWAY_INDICES:
        site.restart_gateway(index)
    site.wait_for_power(site.meters[0], 100)
    broker.publish_json("load", {"p": 50, "q": 0})
    check_power(site, site.meters[0], None)


@pytest.mark.parametrize(
    ("setting", "findings"),
    [
        ("configuration = 2", ["1 points, 0 silent"]),
        ("configuration = 3", ["1 points, 1 silent", "set configuration to the type that the device sends"]),
        ("", ["edit: sources: pdc: add `configuration = 2`, because the device sends CFG-2"]),
    ],
)
def test_unsolicited_stream_needs_its_configuration_type(gridse_binary, base_port, tmp_path, setting, findings):
    feeder = Feeder(node_count=2)
    sensor_id = feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(tmp_path / "network.json", feeder.dataset)
    (tmp_path / "points.csv").write_text(f"address,sensor,unit\npdc/1#V,{sensor_id},V")
    (tmp_path / "telemetry.toml").write_text(
        'format_version = 1\npoints = "points.csv"\n[sources.pdc]\nprotocol = "c37.118"\nstream_id = 9\n'
        f'listen = ["127.0.0.1:{base_port}"]\n{setting}'
    )
    command = [gridse_binary, "points", "check", "network.json", "--telemetry=telemetry.toml", "--period-ms=1000"]
    with socket.socket(type=socket.SOCK_DGRAM) as sender, contextlib.closing(PhasorUnit()) as unit:

        def send_frames(time_ms):
            data_frame = encode_frame(DATA_FRAME, struct.pack(">HH6xH", 0, 20_000, 1), time_ms)
            for frame in (unit.encode_configuration(), data_frame):
                sender.sendto(frame, ("127.0.0.1", base_port))

        with run_periodically(FRAME_INTERVAL_MS, send_frames):
            process = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True)
    assert all(finding in process.stdout for finding in findings), process.stdout
    assert (process.returncode == 0) == (setting == "configuration = 2")
