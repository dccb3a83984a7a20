"""How a gateway follows a real broker's queue. telemetry_values_test.cpp has the effects of stalls and gaps."""

import json
import time

import pytest

from .harness import wait_until
from .telemetry_site import get_time_ms


def test_messages_that_the_broker_drops_or_the_gateway_refuses_are_noticed(telemetry_site, broker):
    site = telemetry_site
    broker.stop_process()
    broker.start_process("max_queued_messages 20")
    rows = [f"meters/bay#s,{site.breaker},from_status", f"meters/bay#p,{site.meters[0]},kW,900"]
    site.start_gateways(rows, 'topics = ["#"]')
    for payload in (b"", b'{"s": "open", "cause": "Over', b"1" * 1_000_001):
        broker.publish_json("bay", {"s": "closed", "p": 900})
        site.wait_for_power(site.meters[0], 900)
        broker.publish_messages([{"topic": "bay", "payload": payload}])
        site.wait_for_state("meters/bay#s", is_known=False)
        site.wait_for_power(site.meters[0], None)

    broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms()}, retain=True)
    link = site.insert_link(1)
    site.wait_for_state("meters/bay#s", is_known=True)
    link.is_passing.clear()
    broker.publish_messages([{"topic": "other", "payload": "1".ljust(200_000)}] * 100)
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    site.wait_for_statuses([0])
    time.sleep(0.5)
    link.is_passing.set()
    # The previous state contradicts the log, so the state is known only once the dropped one has been fetched.
    site.wait_for_state("meters/bay#s", is_known=True)

    site.read_next_readings()
    gap_count = site.count_gaps(1)
    link.bytes_per_s = 2_000_000
    broker.publish_messages([{"topic": "source", "payload": "{}".ljust(100_000)}] * 200)
    wait_until(lambda: site.count_gaps(1) > gap_count, "a burst that overflows the queue is a gap")


@pytest.mark.parametrize(("has_time", "topics"), [(True, 'topics = ["#"]'), (False, "")], ids=["timed", "untimed"])
def test_state_that_is_dropped_between_two_probes_is_fetched_again(telemetry_site, broker, has_time, topics):
    def make_payload(state):
        return {"s": state} | ({"time_ms": get_time_ms()} if has_time else {})

    site = telemetry_site
    broker.publish_json("bay", make_payload("closed"), retain=True)
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"], topics)
    link = site.insert_link(1)
    site.insert_link(0).is_up = False
    site.wait_for_state("meters/bay#s", is_known=True, gateway_indices=[1])
    payload = make_payload("open")
    # A PUBLISH with QoS 0 and without the retain flag, which only the answer to a SUBSCRIBE has.
    body = b"\x00\x03bay" + json.dumps(payload).encode()
    link.packet_to_drop = bytes([0x30, len(body)]) + body
    broker.publish_json("bay", payload, retain=True)
    wait_until(lambda: link.packet_to_drop is None, "the message is dropped")
    site.wait_for_statuses([0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K300: an old retained state refutes an unretained one")
def test_unretained_state_without_a_time_stays_known(telemetry_site, broker):
    site = telemetry_site
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"])
    link = site.insert_link(1)
    site.wait_for_state("meters/bay#s", is_known=True)
    broker.publish_json("bay", {"s": "open"})
    site.wait_for_statuses([0])
    link.chunks = []

    def count_retained_messages():
        return b"".join(data for _, data in list(link.chunks)).count(b"\x00\x03bay{")

    wait_until(lambda: count_retained_messages() >= 2, "the retained state has been requested twice")
    assert "meters/bay#s" not in site.read_source(1)["missing_points"]


def test_burst_and_fetch_over_a_slow_link_are_no_gap(telemetry_site, broker):
    site = telemetry_site
    loads = [site.add_load(site.nodes[1]) for _ in range(1200)]
    broker.publish_messages([{"topic": str(load), "payload": "true".ljust(10_000), "retain": True} for load in loads])
    site.start_gateways([f"meters/{load},{load},status" for load in loads])
    link = site.insert_link(1)
    site.check_burst(link)
    link.bytes_per_s = 1_000_000
    first_gap_count = site.count_gaps(1)
    site.cause_gap(link)
    wait_until(lambda: site.count_gaps(1) > first_gap_count, "the gap is noticed")

    def has_settled():
        gap_count = site.count_gaps(1)
        time.sleep(2)
        return site.read_source(1)["missing_point_count"] == 0 and site.count_gaps(1) == gap_count

    wait_until(has_settled, "every state is known, and no gap follows")
