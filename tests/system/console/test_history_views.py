"""The views of past switching: a paused snapshot, the trend and the change list."""

import re

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE
from gridse_check.reference.dataset import parse_scenarios

from .test_switch_states import post_change


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--demo", *SMALL_SCALE, "--switch-every", 0, "--workers", 2)


@pytest.fixture(scope="module")
def transformer(cluster):
    """The only supply of a low-voltage grid."""
    (network,) = parse_scenarios(cluster.exchange_json("GET", "/v1/topology/1/network"))
    return next(row for row in network["transformer"] if row["u2"] < 1000 and row["from_status"] and row["to_status"])


def set_status(cluster, transformer, status):
    update = {"transformer": [{"id": transformer["id"], "from_status": status, "to_status": status}]}
    return post_change(cluster, update)


def test_paused_panels_show_the_past_or_say_that_they_do_not(console, cluster, transformer):
    console.wait_for_version(set_status(cluster, transformer, 1))
    paused_time = console.page.locator("time").inner_text()
    console.wait_for_version(set_status(cluster, transformer, 0))
    console.search_element(str(transformer["id"]))
    open_switches = console.get_rows("Switches at the selected bus", "Set closed")
    expect(open_switches).to_have_count(1)

    console.get_region("Timeline").get_by_title(paused_time).click()
    expect(open_switches).to_have_count(0)
    expect(console.get_rows("Recent changes").first).to_contain_text("Closed")
    expect(console.page.get_by_role("button", name="Set open").first).to_be_disabled()
    console.save_screenshot("paused-switching")
    for tab in ("Alarms", "Cluster"):
        console.open_tab(tab)
        expect(console.page.get_by_text("This tab shows the present")).to_be_visible()
    console.save_screenshot("paused-cluster")


def test_trend_has_a_gap_while_the_bus_is_deenergized(console, cluster, transformer):
    for status in (1, 0, 1):
        console.wait_for_version(set_status(cluster, transformer, status))
    console.search_element(str(transformer["to_node"]))
    last_id = console.pause_display()
    path = f"/v1/buses/{transformer['to_node']}/history?from={last_id - 150 * 2000}&to={last_id}"
    voltages = cluster.exchange_json("GET", path)["history"]["u_pu"]
    assert 0 in voltages
    trend = console.get_region("Trend")
    expect(trend.get_by_role("img", name=f"Chart of {sum(map(bool, voltages))} voltages")).to_be_visible()
    expect(trend.get_by_role("img", name="deenergized")).to_be_visible()
    console.save_screenshot("trend-gap")


def test_change_list_has_every_change_with_its_date(console, cluster, transformer):
    versions = [set_status(cluster, transformer, index % 2) for index in range(102)]
    console.wait_for_version(versions[-1])
    changes = cluster.exchange_json("GET", "/v1/topology/changes")["changes"]
    expected_count = sum(bool(change["update"]) for change in changes)
    console.open_tab("Switching")
    button = console.get_region("Recent changes").get_by_role("button", name="Show more")
    expect(button).to_be_visible()
    while button.is_visible():
        button.click()
    expect(console.get_rows("Recent changes", re.compile(r"\d \w+ 20\d\d"))).to_have_count(expected_count)


def test_changes_of_the_simulator_have_their_own_author(start_cluster, open_console):
    cluster = start_cluster("--demo", *SMALL_SCALE, "--switch-every", 1, "--workers", 2)
    with open_console(cluster) as console:
        console.open_tab("Switching")
        expect(console.get_rows("Recent changes").first).to_contain_text("simulator")
        expect(console.get_region("Recent changes")).not_to_contain_text("admin")
