"""A value must not be held after its successor has arrived. `simulate --telemetry` found these cases."""

import json
import signal

import pytest

from .harness import wait_until
from .telemetry_site import get_time_ms
from .test_known_value_limits import check_power


def test_invalid_value_with_a_future_time_ends_a_hold(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"])
    broker.publish_json("load", {"p": 100, "time_ms": get_time_ms()})
    site.wait_for_power(site.meters[0], 100)
    broker.publish_json("load", {"p": None, "time_ms": get_time_ms() + 60_000})
    check_power(site, site.meters[0], None)


def test_merge_keeps_a_value_that_the_other_gateway_has_lost_unnoticed(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"])
    interrupted_link, lossy_link = (site.insert_link(index) for index in (0, 1))
    broker.publish_json("load", {"p": 100})
    site.wait_for_power(site.meters[0], 100)
    gap_count = site.count_gaps(1)
    # A PUBLISH with QoS 0.
    body = b"\x00\x04load" + json.dumps({"p": 200}).encode()
    lossy_link.packet_to_drop = bytes([0x30, len(body)]) + body
    broker.publish_json("load", {"p": 200})
    wait_until(lambda: lossy_link.packet_to_drop is None, "the message is dropped")
    site.read_next_readings()

    interrupted_link.is_up = False
    wait_until(lambda: not site.read_source(0)["connected"], "gateway-0 is disconnected")
    interrupted_link.is_up = True
    site.wait_until_connected()
    # The pass that merges all registers follows the reconnection.
    for _ in range(3):
        site.read_next_readings()
    if site.count_gaps(1) != gap_count:
        pytest.skip("an overloaded machine paused gateway-1, which may then have merged the lost value")
    site.cluster.signal_node("gateway-1", signal.SIGSTOP)
    try:
        check_power(site, site.meters[0], 200)
    finally:
        site.cluster.signal_node("gateway-1", signal.SIGCONT)
