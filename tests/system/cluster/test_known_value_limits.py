"""Last wills, backlogs and heartbeats. A test of an open bug states the correct behavior, and raises LookupError."""

import contextlib
import socket
import struct
import subprocess

import pytest

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .harness import wait_until
from .phasor_unit import FRAME_INTERVAL_MS, PhasorUnit
from .telemetry_site import GATEWAY_INDICES, get_time_ms, run_periodically
from .test_unsolicited_stream import DATA_FRAME, encode_frame

ESTIMATE_COUNT = 3


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=LookupError, reason=reason)


def check_power(site, sensor_id, expected_kw):
    """Raise LookupError unless the last two of the next estimates have `expected_kw`, or no reading if it is None."""
    readings = [site.read_next_readings().get(sensor_id) for _ in range(ESTIMATE_COUNT)]
    powers_kw = [reading and round(reading["value"] * 1000) for reading in readings]
    if powers_kw[-2:] != [expected_kw] * 2:
        raise LookupError(f"sensor {sensor_id}: expected {expected_kw} kW, got {powers_kw}")


def publish_text(broker, payload):
    broker.publish_messages([{"topic": "load", "payload": payload}])


def disconnect_link(site, link, gateway_index):
    link.is_up = False
    wait_until(lambda: not site.read_source(gateway_index)["connected"], f"gateway {gateway_index} is disconnected")


@contextlib.contextmanager
def disconnect_links(site, links):
    for index, link in enumerate(links):
        disconnect_link(site, link, index)
    yield
    for link in links:
        link.is_up = True
    site.wait_until_connected()


def test_last_will_from_a_disconnect_ends_a_hold(telemetry_site, broker):
    site, last_will = telemetry_site, {"p": None, "time_ms": get_time_ms()}
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"])
    links = [site.insert_link(index) for index in GATEWAY_INDICES]
    broker.publish_json("load", {"p": 100, "time_ms": get_time_ms()}, retain=True)
    site.wait_for_power(site.meters[0], 100)
    with disconnect_links(site, links):
        broker.publish_json("load", last_will, retain=True)
    check_power(site, site.meters[0], None)


def test_reconnect_revives_no_value_after_a_last_will(telemetry_site, broker):
    site, last_will = telemetry_site, {"power": None, "time_ms": get_time_ms()}
    site.start_gateways([f"meters/load#power.p,{site.meters[0]},kW,900"])
    links = [site.insert_link(index) for index in GATEWAY_INDICES]
    broker.publish_json("load", {"power": {"p": 100, "t": get_time_ms() - 50}, "time_ms": get_time_ms()}, retain=True)
    site.wait_for_power(site.meters[0], 100)
    broker.publish_json("load", last_will)
    site.wait_for_power(site.meters[0], None)
    with disconnect_links(site, links):
        pass
    check_power(site, site.meters[0], None)


def test_report_that_confirms_an_entry_ends_a_disconnected_gateways_hold(telemetry_site, broker):
    site = telemetry_site
    rows = [f"meters/head#p,{site.head_meter},kW,900", f"meters/bay#s,{site.breaker},from_status"]
    site.start_gateways(rows, streams={"slow": [site.head_meter]})
    link = site.insert_link(1)
    broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms()}, retain=True)
    site.wait_for_state("meters/bay#s", is_known=True)
    site.enter_status(0)
    site.read_next_readings()
    broker.publish_json("head", {"p": 100, "time_ms": get_time_ms()})
    site.wait_for_state("meters/head#p", is_known=True)
    disconnect_link(site, link, 1)
    site.wait_for_power(site.head_meter, 100, count=2)
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    check_power(site, site.head_meter, None)


@pytest.mark.parametrize(
    "samples",
    [[(1, 200), (2, None), (3, 50)], [(1, 200), (1, 50)]],
    ids=["invalid_sample", "equal_times"],
)
def test_last_sample_of_a_backlog_is_held_after_a_last_will(telemetry_site, broker, samples):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900,,measured_at"], last_column="time_key")
    time_ms = get_time_ms()
    broker.publish_json("load", {"p": 100, "measured_at": time_ms})
    site.wait_for_power(site.meters[0], 100)
    publish_text(broker, "offline")
    for offset_ms, power_kw in samples:
        broker.publish_json("load", {"p": power_kw, "measured_at": time_ms + offset_ms})
    check_power(site, site.meters[0], 50)


def test_gateway_that_restarts_during_a_backlog_holds_its_last_sample(telemetry_site, broker):
    site, time_ms = telemetry_site, get_time_ms()
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900,,measured_at"], last_column="time_key")
    publish_text(broker, "offline")
    broker.publish_json("load", {"p": 200, "measured_at": time_ms})
    for index in GATEWAY_INDICES:
        site.wait_for_state("meters/load#p", is_known=True)
        site.restart_gateway(index)
    site.wait_for_state("meters/load#p", is_known=True)
    broker.publish_json("load", {"p": 50, "measured_at": time_ms + 1})
    check_power(site, site.meters[0], 50)


@pytest.mark.parametrize(
    ("key", "payload", "expected_kw"),
    [
        ("", "alive", 100),
        ("#p", "false", None),
        pytest.param("#p", "", 100, marks=mark_open_bug("an empty heartbeat equals a withdrawal")),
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
