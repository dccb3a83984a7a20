"""Acknowledging alarms, and what a viewer may do."""

import re

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE, wait_until

VIEWER_TOKEN = "secret-of-the-viewer-token"


def list_alarms(cluster):
    return cluster.exchange_json("GET", "/v1/alarms")["alarms"]


def list_acknowledged_ids(cluster):
    return {alarm["id"] for alarm in list_alarms(cluster) if alarm["acknowledged"]}


@pytest.fixture(scope="module")
def cluster(start_cluster):
    """Has a viewer token, and a permanent undervoltage and overload on every feeder."""
    cluster = start_cluster("--demo", *SMALL_SCALE, "--switch-every", 0, "--workers", 2)
    with (cluster.directory / "cluster.toml").open("a") as config:
        config.write(f"\n[[access_token]]\nname = 'wall'\nrole = 'viewer'\nsecret = '{VIEWER_TOKEN}'\n")
    levels = [{"min_u_rated": 0, "low_pu": 1.3, "high_pu": 1.4}]
    settings = {"delay_ms": 0, "loading_limit": 0.01, "loading_deadband": 0.005, "voltage_levels": levels}
    cluster.exchange_json("PUT", "/v1/alarms/settings", json=settings)
    wait_until(lambda: list_alarms(cluster), "the alarms are raised")
    headers = {"Authorization": f"Bearer {VIEWER_TOKEN}"}
    wait_until(lambda: cluster.send_request("GET", "/v1/alarms", headers=headers).ok, "the token is loaded")
    return cluster


@pytest.fixture
def buttons(console):
    """The acknowledgement buttons, in the opened tab."""
    console.open_tab("Alarms")
    return console.page.get_by_role("button", name="Acknowledge")


def test_no_change_of_the_list_moves_the_row_under_the_pointer(console, cluster, buttons):
    acknowledged_ids = list_acknowledged_ids(cluster)
    expected_id = [alarm["id"] for alarm in list_alarms(cluster) if not alarm["acknowledged"]][2]
    buttons.nth(2).hover()

    def change_list(document):
        first, second, *_ = alarms = document["alarms"]
        alarms[:0] = [first | {"id": alarm_id, "acknowledged": False} for alarm_id in range(1000, 1020)]
        first |= {"state": "cleared", "cleared_snapshot_id": first["observed_snapshot_id"]}
        second |= {"suspect": True, "data_missing": True}

    unacknowledged_count = buttons.count()
    console.edit_responses("**/v1/alarms", change_list)
    expect(console.page.get_by_role("tab", name="Alarms")).to_contain_text(str(unacknowledged_count + 20))
    console.page.mouse.down()
    console.page.mouse.up()
    assert wait_until(
        lambda: console.mode.is_visible() and list_acknowledged_ids(cluster) - acknowledged_ids,
        "an alarm is acknowledged",
    ) == {expected_id}
    console.save_screenshot("new-alarms")
    console.click_button("Show 20 new alarms")
    expect(console.get_rows("Cleared alarms")).to_contain_text([re.compile(r"\d+ \w+ 20\d\d")])


def test_saved_acknowledgement_with_a_lost_reply_is_not_shown_as_failed(console, cluster, buttons):
    expected_count = len(list_acknowledged_ids(cluster)) + 1
    panel = console.page.get_by_role("tabpanel")
    console.page.route("**/acknowledgement", lambda route: route.abort("timedout"))
    with console.page.expect_request("**/acknowledgement") as request:
        buttons.first.click()
    expect(panel).to_contain_text("not confirmed yet")

    cluster.exchange_json("POST", "/v1/" + request.value.url.partition("/v1/")[2])
    expect(console.get_rows("Active alarms", "Acknowledged")).to_have_count(expected_count)
    expect(panel.locator(".error")).to_have_count(0)


def test_refusal_is_in_view_in_a_scrolled_list(console, buttons):
    def add_unknown_alarms(document):
        document["alarms"] += [
            document["alarms"][0] | {"id": 1000 + index, "acknowledged": False} for index in range(60)
        ]

    console.edit_responses("**/v1/alarms", add_unknown_alarms)
    buttons.nth(40).click()
    expect(console.page.get_by_text(re.compile(r"alarm \d+ does not exist"))).to_be_in_viewport(ratio=0.9)
    console.save_screenshot("refusal")


def test_outdated_alarm_list_is_reported(console, buttons):
    console.edit_responses(
        "**/v1/alarms",
        lambda document: document.update(complete_snapshot_id=document["complete_snapshot_id"] - 60_000),
    )
    expect(console.page.get_by_role("log")).to_contain_text("older than the newest estimate")


def test_omitted_snapshots_and_alarms_are_reported(console, buttons):
    omitted_range = {"first_snapshot_id": 2000, "last_snapshot_id": 4000}
    console.edit_responses(
        "**/v1/alarms", lambda document: document.update(unevaluated_snapshots=omitted_range, dropped_alarm_count=3)
    )
    expect(console.page.get_by_role("tabpanel")).to_contain_text("Not checked for alarms")
    expect(console.page.get_by_role("tabpanel")).to_contain_text("no longer listed: 3 cleared alarms")


def test_viewer_has_no_enabled_button_for_a_change(console, buttons):
    with console.page.expect_event("load"):
        console.page.goto(f"{console.url}#token={VIEWER_TOKEN}")
    for tab, action in [("Alarms", "Acknowledge"), ("Switching", "Set closed")]:
        console.open_tab(tab)
        expect(console.page.get_by_role("button", name=action).first).to_be_disabled()
        expect(
            console.page.get_by_role("button", name=re.compile("^(Set |Acknowledge)"), disabled=False)
        ).to_have_count(0)
    expect(console.page.get_by_role("banner")).to_contain_text("wall (viewer)")
    console.get_rows("Open branches").get_by_role("button", name="Preview").first.click()
    console.click_button("What would happen?")
    expect(console.dialog).to_contain_text("From the estimate of")
    expect(console.dialog.get_by_role("button", name="Confirm")).to_be_disabled()
    console.save_screenshot("viewer")


def test_log_is_searched_by_time_and_has_pages(console, cluster, buttons):
    alarms = list_alarms(cluster)
    console.click_button("Open the log")
    log = console.get_region("Alarm log")
    expect(console.get_rows("Alarm log")).to_have_count(len(alarms))
    expect(buttons).to_have_count(0)
    console.save_screenshot("alarm-log")

    def search_log(from_time, to_time):
        log.get_by_label("From").fill(from_time)
        log.get_by_label("To").fill(to_time)
        console.click_button("Search the log")

    search_log("2020-01-01T00:00", "2020-01-02T00:00")
    expect(log).to_contain_text("No alarm was active in this range")
    search_log("2020-01-02T00:00", "2020-01-01T00:00")
    expect(log).to_contain_text("The range ends before it starts")

    next_ms = min(alarm["raised_snapshot_id"] for alarm in alarms)
    console.edit_responses("**/alarms/log?from=0&limit=*", lambda document: document.update(next_before_ms=next_ms))
    search_log("", "")
    console.click_button("Older alarms")
    expect(log).to_contain_text("0 alarms, raised before")
    console.click_button("Newer alarms")
    expect(console.get_rows("Alarm log")).to_have_count(len(alarms))
    console.click_button("Show the current alarms")
    expect(console.get_rows("Active alarms")).to_have_count(len(alarms))
