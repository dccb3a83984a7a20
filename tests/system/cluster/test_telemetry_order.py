"""Switch reports that arrive out of order: replayed, retained, or after a clock was set back."""

import contextlib
import itertools
import signal
import time

import pytest

from .harness import wait_until
from .telemetry_site import GATEWAY_INDICES, PERIOD_MS, get_time_ms, sleep_until

ADDRESS = "meters/bay#s"
# Longer than the three periods for which an older report must remain its device's last.
SETTLING_TIME_S = 5 * PERIOD_MS / 1000


@pytest.fixture
def site(telemetry_site):
    telemetry_site.start_gateways([f"{ADDRESS},{telemetry_site.breaker},from_status"])
    return telemetry_site


def test_replay_after_a_restart_changes_nothing(site, broker):
    messages = []
    for state, statuses in (("open", [0]), ("closed", [0, 1])):
        messages.append({"s": state, "time_ms": get_time_ms()})
        broker.publish_json("bay", messages[-1], retain=True)
        site.wait_for_statuses(statuses)
    site.restart_gateway(1)
    for message, delay_s in zip(messages, (SETTLING_TIME_S, 0), strict=True):
        broker.publish_json("bay", message, retain=True)
        time.sleep(delay_s)
    site.wait_for_state(ADDRESS, is_known=True)
    assert site.read_logged_statuses() == [0, 1]


def test_state_after_a_clock_reset_is_applied_and_a_replay_restores_the_newer_one(site, broker):
    newest = {"s": "open", "time_ms": get_time_ms()}
    broker.publish_json("bay", newest)
    site.wait_for_statuses([0])
    broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms() - 60_000})
    site.wait_for_statuses([0, 1])
    site.wait_for_state(ADDRESS, is_known=False)
    broker.publish_json("bay", newest)
    site.wait_for_statuses([0, 1, 0])
    site.wait_for_state(ADDRESS, is_known=True)


def test_gateway_that_remembers_the_time_before_a_clock_reset_does_not_revert_a_change(site, broker):
    for offset_ms in (0, -60_000):
        broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms() + offset_ms}, retain=True)
        site.wait_for_state(ADDRESS, is_known=True)
    site.restart_gateway(1)
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms() - 60_000}, retain=True)
    time.sleep(SETTLING_TIME_S)
    wait_until(lambda: site.read_logged_statuses()[-1:] == [0], "the line is open")


def restore_older_retained_state(site, broker):
    """Crash a broker that has saved `closed` and then received `open`."""
    settings = ("persistence true", f"persistence_location {site.directory}/")
    broker.stop_process()
    broker.start_process(*settings)
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    site.wait_for_state(ADDRESS, is_known=True)
    broker.process.send_signal(signal.SIGUSR1)
    wait_until((site.directory / "mosquitto.db").exists, "the broker has saved its messages")
    broker.publish_json("bay", {"s": "open"}, retain=True)
    wait_until(site.read_logged_statuses, "the line is open")
    site.read_next_readings()
    broker.stop_process()
    broker.start_process(*settings)
    time.sleep(SETTLING_TIME_S)
    site.wait_until_connected()


def test_state_that_a_broker_restores_is_unknown_until_the_device_reports(site, broker):
    restore_older_retained_state(site, broker)
    site.wait_for_state(ADDRESS, is_known=False)
    broker.publish_json("bay", {"s": "open"}, retain=True)
    site.wait_for_state(ADDRESS, is_known=True)


@pytest.mark.xfail(strict=True, raises=LookupError, reason="a change during the outage is the same retained message")
def test_state_that_a_broker_restores_is_not_applied(site, broker):
    restore_older_retained_state(site, broker)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: 1 in site.read_logged_statuses(), "the line is closed")
        raise LookupError("the older state is logged")


def test_older_retained_state_does_not_replace_a_live_one(site, broker):
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    link = site.insert_link(1)
    broker.publish_json("bay", {"s": "open"})
    wait_until(site.read_logged_statuses, "the line is open")
    site.cause_gap(link)
    wait_until(lambda: site.count_gaps(1) > 0, "the gap is noticed")
    site.read_next_readings()
    site.read_next_readings()
    assert 1 not in site.read_logged_statuses()
    with site.stop_gateways():
        pass
    site.read_next_readings()
    site.wait_for_state(ADDRESS, is_known=False)
    assert 1 not in site.read_logged_statuses()


def test_event_that_is_retained_later_does_not_block_the_next_retained_state(site, broker):
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    site.wait_for_state(ADDRESS, is_known=True)
    broker.publish_json("bay", {"s": "open"})
    wait_until(site.read_logged_statuses, "the line is open")
    site.read_next_readings()
    change_count = len(site.read_logged_statuses())
    broker.publish_json("bay", {"s": "open"}, retain=True)
    wait_until(lambda: len(site.read_logged_statuses()) > change_count, "the retained state is logged")
    site.read_next_readings()
    with site.stop_gateways():
        broker.publish_json("bay", {"s": "closed"}, retain=True)
    wait_until(lambda: site.read_logged_statuses()[-1] == 1, "the line is closed")


def test_retained_state_that_changed_in_an_outage_is_applied(site, broker):
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    link = site.insert_link(1)
    broker.publish_json("bay", {"s": "open"}, retain=True)
    site.wait_for_statuses([0])
    # Gateway 1 is the only one with a connection, and then loses it.
    site.insert_link(0).is_up = False
    link.is_up = False
    wait_until(lambda: not any(site.read_source(index)["connected"] for index in (0, 1)), "both links are down")
    broker.publish_json("bay", {"s": "closed"}, retain=True)
    link.is_up = True
    site.wait_for_statuses([0, 1])


def test_entry_that_the_device_confirmed_does_not_block_a_later_retained_state(site, broker):
    site.enter_status(0)

    def is_confirmed():
        """A report that may have waited since before the entry does not confirm it, so the device repeats it."""
        broker.publish_json("bay", {"s": "open"}, retain=True)
        return len(site.read_logged_statuses()) > 1

    wait_until(is_confirmed, "the device's confirmation is logged")
    site.restart_gateway(0)
    site.read_next_readings()
    with site.stop_gateways():
        broker.publish_json("bay", {"s": "closed"}, retain=True)
    wait_until(lambda: site.read_logged_statuses()[-1] == 1, "the line is closed")


def publish_early_report(site, broker):
    """Return a retained `closed` that both gateways have refused because its time is ahead."""
    site.read_next_readings()
    message = {"s": "closed", "time_ms": get_time_ms() + 15 * PERIOD_MS}
    broker.publish_json("bay", message, retain=True)
    wait_until(
        lambda: all(site.read_source(index)["counters"].get("early_values") for index in GATEWAY_INDICES),
        "both gateways have refused the report",
    )
    return message


def enter_status_after_early_report(site, broker):
    """Enter `open` after an early report. Return that message once its time is past."""
    message = publish_early_report(site, broker)
    # Exceeds the difference between the gateways' clocks.
    time.sleep(PERIOD_MS / 1000)
    site.enter_status(0)
    sleep_until(message["time_ms"])
    return message


def test_report_that_was_refused_as_early_does_not_override_a_later_entry(site, broker):
    message = enter_status_after_early_report(site, broker)
    broker.publish_json("bay", message, retain=True)
    assert_line_is_open_until_the_next_report(site, broker)


def assert_line_is_open_until_the_next_report(site, broker):
    time.sleep(SETTLING_TIME_S)
    # The second change records that the early report is obsolete.
    assert site.read_logged_statuses() == [0, 0]
    site.wait_for_state(ADDRESS, is_known=False)
    broker.publish_json("bay", {"s": "closed", "time_ms": get_time_ms()}, retain=True)
    site.wait_for_statuses([0, 0, 1])


def test_restarted_gateway_does_not_override_an_entry_with_an_early_report(site, broker):
    enter_status_after_early_report(site, broker)
    site.restart_gateway(1)
    assert_line_is_open_until_the_next_report(site, broker)


def test_early_report_is_applied_once_its_time_has_come(site, broker):
    site.enter_status(0)
    publish_early_report(site, broker)
    site.wait_for_statuses([0, 1])
    site.wait_for_state(ADDRESS, is_known=True)


def test_retained_early_report_does_not_override_an_unretained_one_after_a_restart(site, broker):
    site.enter_status(0)
    message = publish_early_report(site, broker)
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms() + 3_600_000})
    sleep_until(message["time_ms"])
    site.restart_gateway(1)
    time.sleep(SETTLING_TIME_S)
    assert site.read_logged_statuses() == [0, 0]


def test_record_of_an_obsolete_early_report_reverts_no_entry(site, broker):
    for _ in range(12):
        broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms() + 3_600_000})
        for status in (1, 0, 1, 0):
            site.enter_status(status)
    changes = site.cluster.exchange_json("GET", "/v1/topology/changes")["changes"]
    for previous, change in itertools.pairwise(change for change in changes if change.get("update")):
        assert change["author"] != "meters" or change["update"] == previous["update"]


@pytest.mark.parametrize("has_restart", [False, True])
def test_early_report_does_not_override_the_devices_later_report(site, broker, has_restart):
    message = publish_early_report(site, broker)
    broker.publish_json("bay", {"s": "open", "time_ms": min(get_time_ms(), message["time_ms"] - 1)}, retain=True)
    wait_until(site.read_logged_statuses, "the line is open")
    sleep_until(message["time_ms"])
    if has_restart:
        site.restart_gateway(1)
    broker.publish_json("bay", message, retain=True)
    assert_line_is_open_until_the_next_report(site, broker)


@pytest.mark.xfail(strict=True, raises=LookupError, reason="a retained message does not show when it was published")
def test_early_report_that_no_gateway_received_does_not_override_an_entry(site, broker):
    links = [site.insert_link(index) for index in GATEWAY_INDICES]
    for link in links:
        link.is_up = False
    time_ms = get_time_ms() + 15 * PERIOD_MS
    broker.publish_json("bay", {"s": "closed", "time_ms": time_ms}, retain=True)
    site.enter_status(0)
    sleep_until(time_ms)
    links[1].is_up = True
    with contextlib.suppress(AssertionError):
        wait_until(lambda: 1 in site.read_logged_statuses(), "the line is closed")
        raise LookupError("the early report is logged")
