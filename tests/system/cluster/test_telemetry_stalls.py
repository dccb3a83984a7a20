"""One gateway is paused, or its link to the broker stalls or fails."""

import json
import signal
import time

from .harness import wait_until
from .telemetry_site import PERIOD_MS, get_next_snapshot_id, get_time_ms, sleep_until


def test_value_that_waited_is_not_measured_for_a_later_snapshot(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/a#u,{site.voltage_sensor},V,900"], has_voltage=False)
    for _ in range(2):
        site.cluster.signal_node("gateway-1", signal.SIGSTOP)
        broker.publish_json("a", {"u": 20e3})
        snapshot_id = get_next_snapshot_id(2 * PERIOD_MS)
        sleep_until(snapshot_id - 50)
        site.cluster.signal_node("gateway-1", signal.SIGCONT)
        assert all(reading["origin"] == "held" for reading in (site.read_readings(snapshot_id) or {}).values())
    assert site.read_next_readings()[site.voltage_sensor]["origin"] == "held"


def test_state_that_the_broker_dropped_is_fetched_again(telemetry_site, broker):
    site = telemetry_site
    broker.stop_process()
    broker.start_process("max_queued_messages 20")
    broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms()}, retain=True)
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"], 'topics = ["#"]')
    link = site.insert_link(1)
    site.wait_for_state("meters/bay#s", is_known=True)
    link.is_passing.clear()
    broker.publish_messages([{"topic": "other", "payload": "1".ljust(200_000)}] * 100)
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    site.wait_for_statuses([0])
    time.sleep(0.5)
    link.is_passing.set()
    # The previous state contradicts the log, and so is unknown.
    site.wait_for_state("meters/bay#s", is_known=True)


def test_state_whose_successor_is_dropped_between_two_probes_expires(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"], "state_timeout_s = 3")
    link = site.insert_link(1)
    site.insert_link(0).is_up = False
    broker.publish_json("bay", {"s": "closed"})
    site.wait_for_state("meters/bay#s", is_known=True, gateway_indices=[1])
    # A PUBLISH with QoS 0.
    body = b"\x00\x03bay" + json.dumps({"s": "open"}).encode()
    link.packet_to_drop = bytes([0x30, len(body)]) + body
    broker.publish_json("bay", {"s": "open"})
    wait_until(lambda: link.packet_to_drop is None, "the message is dropped")
    site.wait_for_state("meters/bay#s", is_known=False)
    broker.publish_json("bay", {"s": "open"})
    site.wait_for_statuses([0])


def test_burst_that_arrives_whole_is_no_gap(telemetry_site):
    site = telemetry_site
    site.start_gateways([])
    site.check_burst(site.insert_link(1))


def test_burst_that_overflows_the_brokers_queue_is_a_gap(telemetry_site, broker):
    site = telemetry_site
    broker.stop_process()
    broker.start_process("max_queued_messages 20")
    site.start_gateways([])
    site.insert_link(1).bytes_per_s = 2_000_000
    site.read_next_readings()
    broker.publish_messages([{"topic": "source", "payload": "{}".ljust(100_000)}] * 200)
    wait_until(lambda: site.count_gaps(1) > 0, "the gap is noticed")


def test_fetch_over_a_slow_link_is_no_new_gap(telemetry_site, broker):
    site = telemetry_site
    loads = [site.add_load(site.nodes[1]) for _ in range(1200)]
    broker.publish_messages([{"topic": str(load), "payload": "true".ljust(10_000), "retain": True} for load in loads])
    site.start_gateways([f"meters/{load},{load},status" for load in loads])
    link = site.insert_link(1)
    link.bytes_per_s = 1_000_000
    site.cause_gap(link)
    wait_until(lambda: site.count_gaps(1) > 0, "the gap is noticed")

    def has_settled():
        gap_count = site.count_gaps(1)
        time.sleep(2)
        return site.read_source(1)["missing_point_count"] == 0 and site.count_gaps(1) == gap_count

    wait_until(has_settled, "every state is known, and no gap follows")


def test_gateway_that_missed_a_withdrawal_stops_holding_the_value(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"])
    link = site.insert_link(1)
    broker.publish_json("load", {"p": 100})
    site.wait_for_state("meters/load#p", is_known=True)
    link.is_up = False
    wait_until(lambda: not site.read_source(1)["connected"], "the link is down")
    broker.publish_json("load", {"p": None})
    link.is_up = True
    site.wait_until_connected()
    site.wait_for_power(site.meters[0], None, count=5)


def test_broker_that_only_one_gateway_reaches_is_a_problem(telemetry_site):
    site = telemetry_site
    site.start_gateways([])
    site.insert_link(1).is_up = False

    def read_problems():
        return " ".join(site.cluster.send_request("GET", "/v1/status").json()["problems"])

    wait_until(lambda: "only gateway-0 is connected to telemetry source meters" in read_problems(), "it is reported")
