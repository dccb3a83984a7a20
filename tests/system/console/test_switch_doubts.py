"""How the console words, confirms and releases the states that telemetry contradicts."""

import time

import pytest
from playwright.sync_api import expect

from cluster.broker import write_broker_config
from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .test_switch_states import post_change
from .test_telemetry_loss import broker, deliver_reading

__all__ = ["broker"]

FEEDER = Feeder(node_count=4)
SENSOR = FEEDER.add_voltage_sensor(FEEDER.nodes[0])
TRANSFORMER = FEEDER.add_transformer(FEEDER.nodes[1], FEEDER.add_node(400), 630e3, tap_pos=0)
DOUBLE_POINT_OPEN, DOUBLE_POINT_CLOSED = 1, 2


@pytest.fixture(scope="module")
def cluster(broker, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    write_dataset(directory / "network.json", FEEDER.dataset)
    rows = ["address,sensor,unit,hold_s", f"meters/a#u,{SENSOR},kV,600", f"meters/tap#s,{TRANSFORMER},tap"]
    rows += [f"meters/{index}#s,{FEEDER.lines[index]},to_status" for index in (1, 2)]
    (directory / "points.csv").write_text("\n".join(rows))
    config_file = write_broker_config(directory, broker.port, 'status_encoding = "double_point"')
    cluster = start_cluster("--network", directory / "network.json", "--telemetry", config_file, "--workers", 2)
    deliver_reading(broker, cluster)
    return cluster


def report_state(broker, topic, value, age_ms=0):
    broker.publish_json(topic, {"s": value, "time_ms": time.time_ns() // 1_000_000 - age_ms})


def find_row(console, name):
    console.open_tab("Switching")
    return console.get_rows("Unknown and overridden states", name)


def test_overridden_tap_is_not_worded_as_a_breaker(console, cluster, broker):
    post_change(cluster, {"transformer": [{"id": TRANSFORMER, "tap_pos": 1}]})
    report_state(broker, "tap", 0)
    expect(find_row(console, "transformer")).to_contain_text("Tap overridden; the device reports tap 0")


def test_release_names_the_resulting_state_and_is_listed_with_its_author(console, cluster, broker):
    line, end = FEEDER.lines[1], f"bus {FEEDER.nodes[2]}"
    post_change(cluster, {"line": [{"id": line, "to_status": 0}]})
    report_state(broker, "1", DOUBLE_POINT_CLOSED)
    row = find_row(console, f"line {line}")
    expect(row).to_contain_text(f"Overridden; the device reports closed at {end}")

    row.get_by_role("button", name="Follow device").click()
    expect(console.dialog).to_contain_text(f"The state will be: closed at {end}")
    console.click_button("Confirm")
    console.click_button("Done")

    author = cluster.exchange_json("GET", "/v1/session")["name"]
    changes = console.get_rows("Recent changes", f"line {line}")
    expect(changes.first).to_contain_text(f"Closed (to_status), after the release by {author}")
    expect(changes.nth(1)).to_contain_text(f"{author}line {line}Released")


def test_present_state_is_confirmed_against_a_report_that_cannot_be_ordered(console, cluster, broker):
    line = FEEDER.lines[2]
    row = find_row(console, f"line {line}")
    report_state(broker, "2", DOUBLE_POINT_OPEN)
    expect(console.get_rows("Open branches", f"line {line}")).to_be_visible()
    report_state(broker, "2", DOUBLE_POINT_CLOSED)
    expect(console.get_rows("Open branches", f"line {line}")).to_have_count(0)
    report_state(broker, "2", DOUBLE_POINT_OPEN, age_ms=60_000)
    expect(row).to_contain_text("ClosedUnknown: unordered; the device reports open")

    row.get_by_role("button", name="Keep state").click()
    console.click_button("Confirm")
    console.click_button("Done")

    expect(row).to_contain_text("ClosedOverridden")
    expect(console.page.get_by_text("The estimates use a state that the device contradicts")).to_be_hidden()
