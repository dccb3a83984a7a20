"""Views that could mislead an operator: alarm values, findings, trends, and the selection across an activation."""

import re

import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until

from .test_switch_states import NETWORK, PERIOD_MS, activate_renamed_model, network_path, post_change, publish_estimate

__all__ = ["network_path"]


@pytest.fixture(scope="module")
def cluster(start_cluster, network_path):
    options = "--period-ms", PERIOD_MS, "--workers", 2, "--aggregate-interval", "2s"
    cluster = start_cluster("--network", network_path, *options)
    publish_estimate(cluster)
    return cluster


def set_line(cluster, index, status):
    return post_change(cluster, {"line": [{"id": NETWORK.lines[index], "from_status": status, "to_status": status}]})


def test_alarms_show_a_partial_value_and_the_peak(console):
    def add_alarms(document):
        snapshot_id = document["complete_snapshot_id"] = 1_800_000_000_000
        alarm = {"kind": "undervoltage", "state": "active", "feeder_id": 1, "raised_snapshot_id": snapshot_id - 9000}
        alarm |= {"element_id": NETWORK.nodes[1], "element_count": 2, "limit": 0.95, "peak_value": 0.932}
        alarm |= {"data_missing": True, "acknowledged": False, "observed_snapshot_id": snapshot_id, "value": 0.941}
        document["alarms"] = [
            alarm | {"id": 3, "probable_cause": {"kind": "sensor_fault", "element_id": NETWORK.sensors[1]}},
            alarm | {"id": 2, "observed_snapshot_id": snapshot_id - PERIOD_MS},
            alarm | {"id": 1, "state": "cleared", "cleared_snapshot_id": snapshot_id, "value": 0.954},
        ]

    console.edit_responses("**/v1/alarms", add_alarms)
    console.open_tab("Alarms")

    expect(console.get_rows("Active alarms")).to_contain_text([re.compile(r"0\.941 pu.*Some data", re.S), "No data"])
    expect(console.get_rows("Active alarms").first).to_contain_text(f"Only voltage sensor {NETWORK.sensors[1]} shows")
    expect(console.get_rows("Cleared alarms")).to_contain_text("Peak 0.932 pu")


def test_findings_say_that_none_was_computed_and_that_an_element_has_changed(console, cluster):
    console.open_tab("Findings")
    expect(console.get_region("Findings")).to_contain_text("No calibration yet")
    finding = {"id": NETWORK.transformer, "kind": "wrong_tap", "since": publish_estimate(cluster), "effect_pu": 0.025}
    finding |= {"reported": 0, "estimated": 1, "normalized_residual": 9}
    console.page.route("**/findings?*", lambda route: route.fulfill(json={"finding_count": 1, "findings": [finding]}))
    console.open_tab("Buses")
    console.open_tab("Findings")
    expect(console.get_rows("Findings")).to_contain_text("1.0 steps above")
    expect(console.get_rows("Findings")).not_to_contain_text("Changed since")

    post_change(cluster, {"transformer": [{"id": NETWORK.transformer, "tap_pos": 1}]})

    expect(console.get_rows("Findings")).to_contain_text("Changed since")


def test_restored_sensor_does_not_count_as_corrected(console, cluster):
    sensor = NETWORK.sensors[1]
    finding = {"id": sensor, "kind": "faulty_sensor", "since": publish_estimate(cluster), "effect_pu": 0.01}
    finding |= {"reported": 21e3, "estimated": 20e3, "normalized_residual": 9}
    console.page.route("**/findings?*", lambda route: route.fulfill(json={"finding_count": 1, "findings": [finding]}))
    console.open_tab("Findings")
    note = console.get_rows("Findings", "21 kV read").locator(".error")

    post_change(cluster, {"sym_voltage_sensor": [{"id": sensor, "status": 0}]})
    expect(note).to_have_text("Excluded")
    post_change(cluster, {"sym_voltage_sensor": [{"id": sensor, "status": 1}]})
    expect(note).to_have_count(0)


def test_open_branch_stays_under_the_pointer(console, cluster):
    set_line(cluster, 2, 0)
    console.open_tab("Switching")
    row = console.get_rows("Open branches").first
    expect(row).to_contain_text(f"line {NETWORK.lines[2]}")
    row.get_by_role("button", name="Set closed").hover()

    version = set_line(cluster, 1, 0)

    expect(console.get_rows("Recent changes").first).to_contain_text(str(version))
    expect(row).to_contain_text(f"line {NETWORK.lines[2]}")
    console.page.mouse.move(0, 0)
    expect(row).to_contain_text(f"line {NETWORK.lines[1]}")
    for index in (1, 2):
        set_line(cluster, index, 1)


def test_trend_marks_suspect_samples_and_shows_the_aggregates(console, cluster):
    frame = NETWORK.make_frame()
    frame["sym_voltage_sensor"] = [
        reading | {"u_measured": reading["u_measured"] * (1 + 0.02 * index)}
        for index, reading in enumerate(frame["sym_voltage_sensor"])
    ]
    snapshot_id = publish_estimate(cluster, frame)
    bus_id = NETWORK.nodes[1]
    assert cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}?bus={bus_id}")["zones"][0]["suspect"]
    last_id = publish_estimate(cluster)
    console.search_element(str(bus_id))
    trend = console.get_region("Trend")
    expect(trend.get_by_role("img", name="suspect")).to_be_visible()
    console.save_screenshot("suspect-trend")

    path = f"/v1/aggregates?bus={bus_id}"
    wait_until(lambda: cluster.exchange_json("GET", path)["complete_time_ms"] > last_id, "the aggregates are saved")
    trend.get_by_label("Trend duration").select_option(label="7 days")

    interval_count = len(cluster.exchange_json("GET", path)["aggregates"]["bus_id"])
    expect(trend.get_by_role("img", name=f"Chart of {interval_count} voltages")).to_be_visible()
    expect(trend).to_contain_text("at times suspect")
    console.save_screenshot("long-trend")


def test_trend_omits_the_snapshots_of_a_later_model(console, cluster, network_path):
    snapshot_id = publish_estimate(cluster)
    wait_until(lambda: console.get_snapshot_id() == snapshot_id, "the estimate is displayed")
    console.search_element(str(NETWORK.nodes[1]))
    console.page.route("**/v1/models", lambda route: route.abort())
    chart = console.get_region("Trend").get_by_role("img", name="Chart of")
    expect(console.mode).to_have_text("Skipped")
    label = chart.get_attribute("aria-label")

    activate_renamed_model(cluster, network_path, "Replaced")
    later_id = publish_estimate(cluster)

    def is_later_history(response):
        match = re.search(r"history\?from=(\d+)", response.url)
        return bool(match) and int(match[1]) > later_id

    console.page.wait_for_event("response", is_later_history)
    assert int(chart.get_attribute("aria-label").split()[2]) <= int(label.split()[2])


def test_activation_keeps_the_selected_bus_and_explains_the_end_of_a_pause(console, cluster, network_path):
    publish_estimate(cluster)
    console.search_element(str(NETWORK.nodes[2]))
    console.pause_display()

    activate_renamed_model(cluster, network_path, "Extended")
    publish_estimate(cluster)

    expect(console.banner).to_contain_text("Another network model was activated. The paused snapshot")
    expect(console.get_region("Selected bus")).to_contain_text(f"bus {NETWORK.nodes[2]}")
    text_color = console.get_region("Selected bus").evaluate("element => getComputedStyle(element).color")
    expect(console.page.get_by_role("button", name="Dismiss")).to_have_css("color", text_color)
    console.click_button("Dismiss")
    expect(console.page.get_by_text("Another network model")).to_have_count(0)
