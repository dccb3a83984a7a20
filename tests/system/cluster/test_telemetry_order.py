"""The order of switch reports and entries on real processes. `simulate --telemetry` covers their races and faults."""

import signal

import pytest

from .harness import wait_until
from .telemetry_site import GATEWAY_INDICES, PERIOD_MS, get_time_ms, sleep_until

ADDRESS = "meters/bay#s"


@pytest.fixture
def site(telemetry_site):
    telemetry_site.start_gateways([f"{ADDRESS},{telemetry_site.breaker},from_status"])
    return telemetry_site


def wait_for_doubt(site, cause, reported_value):
    expected = [{"id": site.breaker, "address": ADDRESS, "cause": cause, "reported_value": reported_value}]
    key = "overridden_switches" if cause == "overridden" else "unknown_switches"

    def read_status():
        status = site.cluster.send_request("GET", "/v1/status").json()
        is_listed = all(site.read_source(index).get(key) == expected for index in GATEWAY_INDICES)
        return is_listed and status["telemetry"][0][key] == expected and status

    return wait_until(read_status, f"the state is listed as {cause}")


def test_entry_overrides_the_device_across_restarts_until_it_is_released(site, broker):
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    site.wait_for_statuses([0])
    site.enter_status(1)
    for name in ("coordinator-0", "coordinator-1"):
        site.cluster.kill_node(name)
    with site.stop_gateways():
        broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    assert any("an operator's entry stands" in warning for warning in wait_for_doubt(site, "overridden", 0)["warnings"])
    site.read_next_readings()
    assert site.read_logged_statuses() == [0, 1]
    site.cluster.exchange_json("POST", "/v1/topology/changes", json={"request_id": "r", "release": [site.breaker]})
    site.wait_for_statuses([0, 1, 0])
    site.wait_for_state(ADDRESS, is_known=True)


def test_state_after_a_clock_reset_is_unknown_until_an_operator_enters_it(site, broker):
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    site.wait_for_statuses([0])
    broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms() - 60_000}, retain=True)
    site.restart_gateway(1)
    wait_for_doubt(site, "unordered", 1)
    site.enter_status(1)
    site.wait_for_statuses([0, 1, 1])
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms() - 60_000}, retain=True)
    site.wait_for_statuses([0, 1, 1, 0])
    site.wait_for_state(ADDRESS, is_known=True)


def test_state_that_a_broker_restores_is_not_applied_and_is_unknown_until_the_device_reports(site, broker):
    settings = ("persistence true", f"persistence_location {site.directory}/")
    broker.stop_process()
    broker.start_process(*settings)
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    site.wait_for_state(ADDRESS, is_known=True)
    broker.process.send_signal(signal.SIGUSR1)
    wait_until((site.directory / "mosquitto.db").exists, "the broker has saved its messages")
    broker.publish_json("bay", {"s": "open"}, retain=True)
    site.wait_for_statuses([0])
    broker.stop_process()
    broker.start_process(*settings)
    wait_for_doubt(site, "unordered", 1)
    broker.publish_json("bay", {"s": "open"}, retain=True)
    site.wait_for_state(ADDRESS, is_known=True)
    assert site.read_logged_statuses() == [0]


def test_early_report_that_no_gateway_received_does_not_override_an_entry(site, broker):
    links = [site.insert_link(index) for index in GATEWAY_INDICES]
    for link in links:
        link.is_up = False
    time_ms = get_time_ms() + 5 * PERIOD_MS
    broker.publish_json("bay", {"s": "closed", "time_ms": time_ms}, retain=True)
    site.enter_status(0)
    sleep_until(time_ms)
    for link in links:
        link.is_up = True
    wait_for_doubt(site, "overridden", 1)
    site.read_next_readings()
    assert site.read_logged_statuses() == [0]
