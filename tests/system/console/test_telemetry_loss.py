"""A stopped broker as the console shows it."""

import time

import pytest
from playwright.sync_api import expect

from cluster.broker import Broker, write_broker_config
from cluster.harness import reserve_ports, wait_until
from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder


@pytest.fixture(scope="module")
def broker(gridse_binary, tmp_path_factory):
    with reserve_ports() as port:
        server = Broker(gridse_binary.parent / "libexec/mosquitto", tmp_path_factory.mktemp("broker"), port)
        yield server
        server.stop_process()


def deliver_reading(broker, cluster):
    def is_received():
        broker.publish_json("a", {"u": 20})
        sources = cluster.exchange_json("GET", "/v1/status").get("telemetry")
        return sources and sources[0]["state"] == "receiving"

    wait_until(is_received, "a gateway receives a reading")


def start_metered_cluster(broker, start_cluster, directory, hold_s):
    feeder = Feeder(node_count=2)
    sensor = feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(directory / "network.json", feeder.dataset)
    rows = ["address,sensor,unit,hold_s", f"meters/a#u,{sensor},kV,{hold_s}", f"meters/b#s,{feeder.lines[0]},status"]
    (directory / "points.csv").write_text("\n".join(rows))
    config_file = write_broker_config(directory, broker.port)
    cluster = start_cluster("--network", directory / "network.json", "--telemetry", config_file, "--workers", 2)
    deliver_reading(broker, cluster)
    return cluster


@pytest.fixture(scope="module")
def cluster(broker, start_cluster, tmp_path_factory):
    return start_metered_cluster(broker, start_cluster, tmp_path_factory.mktemp("network"), hold_s=600)


def test_banner_names_the_source_until_it_returns(console, cluster, broker):
    banner = console.page.get_by_text("Telemetry lost: meters")
    console.open_tab("Cluster")
    row = console.get_rows("Telemetry sources", "meters")
    expect(row).to_contain_text("1 switch or tap unknownReceiving")
    expect(banner).to_be_hidden()

    broker.stop_process()
    expect(row).to_contain_text("Disconnected")
    expect(banner).to_be_visible()
    console.save_screenshot("telemetry-loss")

    broker.start_process()
    deliver_reading(broker, cluster)
    expect(row).to_contain_text("Receiving")
    expect(banner).to_be_hidden()


def test_banner_names_a_connected_source_that_falls_silent(open_console, broker, start_cluster, tmp_path):
    cluster = start_metered_cluster(broker, start_cluster, tmp_path, hold_s=4)

    def publish_reading():
        deliver_reading(broker, cluster)
        return cluster.send_request("GET", "/v1/estimates/latest").ok

    wait_until(publish_reading, "an estimate is published")
    with open_console(cluster) as console:
        console.open_tab("Cluster")
        expect(console.get_rows("Telemetry sources", "meters")).to_contain_text("Silent")
        expect(console.page.get_by_text("Telemetry lost: meters")).to_be_visible()


def test_contradicted_state_is_shown_until_the_operator_follows_the_device(
    open_console, broker, start_cluster, tmp_path
):
    cluster = start_metered_cluster(broker, start_cluster, tmp_path, hold_s=600)
    with open_console(cluster) as console:
        console.open_tab("Switching")
        rows = console.get_rows("Unknown and overridden states")
        expect(rows).to_contain_text("Unknown: no report")

        time_ms = time.time_ns() // 1_000_000
        broker.publish_json("b", {"s": "open", "time_ms": time_ms})
        expect(rows).to_have_count(0)
        broker.publish_json("b", {"s": "closed", "time_ms": time_ms - 60_000})
        banner = console.page.get_by_text("The estimates use a state that the device contradicts")
        expect(banner).to_be_visible()
        expect(rows).to_contain_text("OpenUnknown: unordered; the device reports closed")
        console.save_screenshot("unknown-switch")

        rows.get_by_role("button", name="Follow device").click()
        console.click_button("Confirm")
        console.click_button("Done")
        expect(banner).to_be_hidden()
        expect(rows).to_have_count(0)
        expect(console.get_rows("Recent changes", "meters").first).to_contain_text("Closed")
