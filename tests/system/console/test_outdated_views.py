"""What the views show while their requests fail or are late."""

import re

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE, wait_until
from gridse_check.reference.dataset import parse_scenarios

PERIOD_MS = 2000


def list_alarms(cluster):
    return cluster.exchange_json("GET", "/v1/alarms")["alarms"]


@pytest.fixture(scope="module")
def cluster(start_cluster):
    """Has a permanent undervoltage on every feeder."""
    cluster = start_cluster("--demo", *SMALL_SCALE, "--conditions=clean", "--switch-every", 0, "--workers", 2)
    settings = {"delay_ms": 0, "voltage_levels": [{"min_u_rated": 0, "low_pu": 1.3, "high_pu": 1.4}]}
    cluster.exchange_json("PUT", "/v1/alarms/settings", json=settings)
    wait_until(lambda: list_alarms(cluster), "the alarms are raised")
    return cluster


def fail_requests(console, url_pattern):
    console.page.route(url_pattern, lambda route: route.abort("internetdisconnected"))


def hold_requests(console, url_pattern):
    console.page.route(url_pattern, lambda _: None)


def test_failed_poll_keeps_the_alarm_under_the_pointer(console, cluster):
    alarm = list_alarms(cluster)[0]
    is_failing = False

    def respond_with_alarms(route):
        if is_failing:
            route.abort("internetdisconnected")
        else:
            route.fulfill(json=route.fetch().json() | {"alarms": [alarm | {"id": index} for index in range(30)]})

    console.page.route("**/v1/alarms", respond_with_alarms)
    console.open_tab("Alarms")
    console.page.get_by_role("button", name="Acknowledge").nth(20).hover()
    tab = console.page.get_by_role("tab", name="Alarms")
    is_failing = True
    expect(tab).to_contain_text("?")
    expect(console.page.get_by_role("log")).to_contain_text("This list is outdated")
    is_failing = False
    expect(tab).to_contain_text("30")
    with console.page.expect_request("**/acknowledgement") as request:
        console.page.mouse.down()
        console.page.mouse.up()
    assert request.value.url.endswith("/alarms/20/acknowledgement")


def test_alarms_appear_under_a_pointer_that_entered_before_the_first_list(console):
    fail_requests(console, "**/v1/alarms")
    console.page.reload()
    console.open_tab("Alarms")
    console.page.get_by_text("Not available").hover()
    console.page.unroute("**/v1/alarms")
    expect(console.get_rows("Active alarms").first).to_be_visible()


def test_cluster_is_not_healthy_while_its_status_is_overdue(console):
    """The page's clock is simulated, so the result does not depend on the machine's load."""
    console.page.clock.install()
    console.page.reload()
    console.open_tab("Cluster")
    health = console.get_region("Cluster health").locator(".note")
    expect(health).to_have_text("Healthy")
    with console.page.expect_request("**/v1/status"):
        hold_requests(console, "**/v1/status")
    console.page.clock.pause_at(console.page.evaluate("Date.now()") / 1000 + 2 * PERIOD_MS / 1000)
    expect(health).to_have_text("Unknown")


def test_clock_that_is_set_back_does_not_make_old_values_live(console):
    hold_requests(console, "**/v1/**")
    expect(console.mode).to_have_text("Service lost")
    console.page.evaluate("() => { const getTime = Date.now; Date.now = () => getTime() - 300_000; }")
    for _ in range(5):
        console.page.wait_for_timeout(200)
        assert console.mode.inner_text() == "Service lost"


def test_paused_panels_show_nothing_of_another_snapshot(console):
    console.open_tab("Sensors")
    states, trend = console.get_region("Wrong taps and shunts"), console.get_region("Trend")
    expect(states).to_contain_text("No state was rejected")
    expect(trend.get_by_role("img", name="Chart of")).to_be_visible()
    hold_requests(console, re.compile("/states|/history"))
    expect(states).to_contain_text("As of")
    console.pause_display()
    expect(states).to_contain_text("Loading")
    expect(trend).to_contain_text("Loading")


def test_failed_loads_are_repeated_while_paused(console):
    snapshot_id = console.pause_display()
    for tab, text in [("Sensors", "No state was rejected"), ("Findings", " findings")]:
        fail_requests(console, re.compile("/states|/findings"))
        console.open_tab(tab)
        expect(console.page.get_by_role("tabpanel")).to_contain_text("Failed to fetch")
        console.page.unroute_all()
        expect(console.page.get_by_role("tabpanel")).to_contain_text(text)

    fail_requests(console, f"**/v1/estimates/{snapshot_id}")
    console.get_region("Timeline").locator("[aria-current=true]").click()
    expect(console.banner).to_contain_text("The snapshot is not available")
    console.page.unroute_all()
    expect(console.page.locator("time")).to_have_attribute("title", f"Snapshot {snapshot_id}")


def test_snapshot_without_a_reading_neither_moves_a_bad_sensor_nor_restarts_its_rejection(console, cluster):
    (network,) = parse_scenarios(cluster.exchange_json("GET", "/v1/topology/1/network"))
    first_id, second_id = (sensor["id"] for sensor in network["sym_power_sensor"][:2])
    start_id, gap_ids, is_gap = console.get_snapshot_id() + 2 * PERIOD_MS, set(), False

    def get_snapshot_id(route):
        return int(re.search(r"estimates/(\d+)", route.request.url)[1])

    def respond_with_rejections(route):
        if is_gap:
            gap_ids.add(get_snapshot_id(route))
        residuals = {second_id: 10} if is_gap else {first_id: 20, second_id: 10}
        reading = {"zone_id": 0, "quantity": "p", "measured": 9e4, "expected": 5e4}
        rejected = [reading | {"id": key, "normalized_residual": value} for key, value in residuals.items()]
        route.fulfill(json={"rejected": rejected if get_snapshot_id(route) >= start_id else []})

    def respond_with_readings(route):
        route.fulfill(json={"readings": {"id": [second_id] + [first_id] * (get_snapshot_id(route) not in gap_ids)}})

    console.page.route("**/sensors?table=rejected", respond_with_rejections)
    console.page.route("**/inputs?*", respond_with_readings)
    console.open_tab("Sensors")
    rows = console.get_rows("Bad sensors")
    since = rows.first.locator("td").nth(2).locator(".detail")
    expect(since).to_have_text(re.compile(r"\d\d:\d\d"))
    expected_since = since.inner_text().removeprefix("≤ ")
    rows.nth(1).hover()
    expected_box = rows.nth(1).bounding_box()
    is_gap = True
    wait_until(lambda: console.get_snapshot_id() in gap_ids, "a snapshot without the reading is displayed")
    expect(rows).to_have_count(2)
    assert rows.nth(1).bounding_box() == expected_box
    is_gap = False
    console.mode.hover()
    wait_until(lambda: console.get_snapshot_id() > max(gap_ids), "the reading has returned")
    expect(rows.first).to_contain_text("20.0")
    expect(since).to_contain_text(expected_since)
