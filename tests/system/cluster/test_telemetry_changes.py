"""Telemetry across refused messages, topology changes and model activations."""

import copy

import pytest

from small_networks import find_element

from .harness import wait_until
from .telemetry_site import get_time_ms


def test_refused_message_ends_the_hold_and_the_known_state(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status", f"meters/bay#p,{site.meters[0]},kW,900"])
    for payload in (b"", b'{"s": "open", "cause": "\xdcberstrom"}', b"1" * 1_000_001):
        broker.publish_json("bay", {"s": "closed", "p": 900})
        site.wait_for_power(site.meters[0], 900)
        broker.publish_messages([{"topic": "bay", "payload": payload}])
        site.wait_for_state("meters/bay#s", is_known=False)
        site.wait_for_power(site.meters[0], None)


def test_switching_ends_the_hold_of_a_flow_but_not_of_another_load(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/a#head,{site.head_meter},kW,900", f"meters/a#load,{site.meters[0]},kW,900"])
    broker.publish_json("a", {"head": 600, "load": 300, "time_ms": get_time_ms() - 1000}, retain=True)
    site.wait_for_power(site.head_meter, 600)
    site.enter_status(0)
    site.wait_for_power(site.head_meter, None)
    site.wait_for_power(site.meters[0], 300)


def test_points_follow_an_activation_and_a_rollback(telemetry_site, broker):
    site = telemetry_site
    transformer = site.add_transformer(site.nodes[1], site.add_node(400), rating=1e6)
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status", f"meters/tap,{transformer},tap"])
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    broker.publish_json("tap", 4)
    site.wait_for_statuses([0])
    revision = copy.deepcopy(site.dataset)
    revision["line"].remove(find_element(revision, site.breaker))
    find_element(revision, transformer)["tap_max"] = 5
    find_element(revision, site.voltage_sensor)["u_sigma"] = 2000
    site.activate_model(revision)
    wait_until(
        lambda: '"tap_pos":4' in site.cluster.send_request("GET", "/v1/topology/changes").text, "tap 4 is logged"
    )
    wait_until(lambda: site.read_next_readings()[site.voltage_sensor]["variance"] > 0.009, "the new sigma applies")
    version = site.activate_model(site.dataset)["topology_version"]

    def is_line_open():
        estimate = site.cluster.send_request("GET", "/v1/estimates/latest").json()
        return estimate.get("topology_version", 0) >= version and estimate["buses"]["status"][2] == "deenergized"

    wait_until(is_line_open, "the restored line is open")


def test_activation_that_changes_an_element_stops_only_its_rows(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/a#p,{site.meters[0]},kW,900"])
    broker.publish_json("a", {"p": 300, "time_ms": get_time_ms()}, retain=True)
    site.wait_for_power(site.meters[0], 300)
    revision = copy.deepcopy(site.dataset)
    meter = find_element(revision, site.meters[0])
    revision["sym_power_sensor"].remove(meter)
    revision["asym_power_sensor"] = [meter | {"p_sigma": [1e3] * 3, "q_sigma": [1e3] * 3}]
    site.activate_model(revision)

    def wait_for_problem(text):
        wait_until(lambda: text in site.cluster.send_request("GET", "/v1/status").text, f"the status has {text!r}")

    wait_for_problem("row 3 is not followed")
    site.wait_for_power(site.meters[0], None)
    site.restart_gateway(1)
    wait_for_problem("row 3: phase")


@pytest.mark.xfail(
    strict=True, reason="1 is the same message for an open double-point and a closed single-point switch"
)
def test_double_point_breaker_of_a_single_point_source_is_not_read_as_closed(telemetry_site, broker):
    site = telemetry_site
    site.elements[site.breaker]["from_status"] = 0
    broker.publish_json("bay", {"s": 1}, retain=True)
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status"], 'status_encoding = "single_point"')
    wait_until(lambda: site.read_logged_statuses() or "invalid_values" in site.read_source(0)["counters"], "it is read")
    assert site.read_logged_statuses() == []


@pytest.mark.xfail(
    strict=True, reason="a bridge's repetition of a retained message looks like the meter's next message"
)
def test_retained_value_that_a_bridge_repeats_is_not_used(telemetry_site, broker, tmp_path, base_port):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"])
    (tmp_path / "remote").mkdir()
    remote = type(broker)(broker.executable, tmp_path / "remote", base_port + 36)
    site.exit_stack.callback(remote.stop_process)
    persistence = ("persistence true", f"persistence_location {tmp_path}/remote/")
    remote.stop_process()
    remote.start_process(*persistence)
    remote.publish_json("load", {"p": 900}, retain=True)
    remote.process.terminate()
    remote.process.wait()
    remote.start_process(*persistence, "connection central", f"address 127.0.0.1:{broker.port}", "topic load out 0")

    def is_ignored():
        return "retained_values_without_time" in site.read_source(0)["counters"]

    wait_until(lambda: is_ignored() or "meters/load#p" not in site.read_source(0)["missing_points"], "it arrives")
    assert is_ignored()
