"""Faulty telemetry as the console shows it, on a network without coordinates."""

import json
import re
import subprocess
from itertools import pairwise

import numpy as np
import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update, write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import find_element

MARKUP_NAME = '<img src="x"> & Søn'


class FaultyNetwork(NetworkBuilder):
    """One island for each of a bad sensor and tap, an unreported open tie, no sensors, and no supply."""

    def __init__(self):
        super().__init__()
        self.names = {}
        biased = self.add_island("Biased")
        self.bad_sensor = self.add_voltage_sensor(biased[3])
        ring = self.add_island("Ring")
        self.tie = self.add_line(ring[0], ring[-1])
        self.add_island("Unmetered", has_sensors=False)
        isolated = self.add_island("Isolated", has_sensors=False, source_status=0)
        self.names |= {self.tie: "Ring tie", self.bad_sensor: "Meter 17", isolated[0]: MARKUP_NAME}
        busbar = self.add_node(400)
        self.transformer = self.add_transformer(biased[6], busbar, rating=630e3)
        for _ in range(3):
            self.add_voltage_sensor(busbar)
        self.names[self.transformer] = "Kiosk 5"
        self.names |= {line["id"]: f"F12 Switch {index}" for index, line in enumerate(self.dataset["line"][-13:])}

    def add_island(self, name, has_sensors=True, source_status=1):
        nodes = [self.add_node() for _ in range(8)]
        self.names |= {node: f"{name} {index}" for index, node in enumerate(nodes)}
        elements = [self.add_source(nodes[0], status=source_status)]
        elements += [self.add_line(*ends) for ends in pairwise(nodes)] + [self.add_load(node) for node in nodes[1:]]
        if has_sensors:
            for element in elements:
                self.add_power_sensor(element)
            for node in nodes:
                self.add_voltage_sensor(node)
        return nodes

    def write_files(self, network_path, updates_path):
        actual_network = apply_update(self.dataset, {"line": [{"id": self.tie, "from_status": 0, "to_status": 0}]})
        actual_network = apply_update(actual_network, {"transformer": [{"id": self.transformer, "tap_pos": 1}]})
        readings = PowerFlow(actual_network).simulate_readings(np.random.default_rng(1))
        find_element(readings, self.bad_sensor)["u_measured"] = 23000
        write_dataset(updates_path, [readings], "update")
        write_dataset(network_path, apply_update(self.dataset, readings))
        network_path.write_text(json.dumps(json.loads(network_path.read_text()) | {"gridse": {"names": self.names}}))


@pytest.fixture(scope="module")
def cluster(start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    network_path, updates_path = directory / "input.json", directory / "updates.json"
    FaultyNetwork().write_files(network_path, updates_path)
    cluster = start_cluster("--network", network_path)
    arguments = [network_path, "--updates", updates_path, "--snapshots=1000", "--cluster", cluster.cluster_file]
    with subprocess.Popen([cluster.binary, "replay", *arguments]) as replayer:
        yield cluster
        replayer.kill()


def test_suspect_unobservable_and_deenergized_areas_are_marked(console):
    for condition in ("suspect", "unobservable", "deenergized"):
        wait_until(lambda name=condition: console.count_pixels("Network map", name), f"an area is marked {condition}")
    expect(
        console.get_region("Timeline").get_by_title("degraded: 8 unobservable buses, 8 suspect").last
    ).to_be_visible()
    expect(console.get_rows("Without a value")).to_contain_text(["Unmetered 0"])
    console.open_tab("Borders")
    expect(console.get_rows("Suspect zones")).to_contain_text(["Ring tie"])
    console.save_screenshot("conditions")

    card = console.get_region("Selected bus")
    for name, status in (("Ring 4", "Suspect"), ("Unmetered 4", "Unobservable"), (MARKUP_NAME, "De-energized")):
        console.search_element(name)
        expect(card.get_by_role("heading")).to_have_text(name)
        expect(card).to_contain_text(status)
        console.page.get_by_role("img", name="Map of 33 buses").hover()
        expect(console.page.get_by_role("tooltip")).to_contain_text(name)


def test_bad_sensor_is_excluded_and_restored(console, cluster):
    def count_displayed_changes():
        version = re.search(r"Topology version\s+(\d+)", console.page.get_by_role("banner").inner_text())[1]
        return cluster.count_requested_changes(int(version))

    console.open_tab("Sensors")
    rejected, excluded = (console.get_rows(title, "Meter 17") for title in ("Bad sensors", "Excluded sensors"))
    expect(rejected).to_contain_text("23 kV")
    console.save_screenshot("bad-sensor")

    console.submit_change(rejected, "Exclude")
    expect(rejected).to_have_count(0)
    wait_until(lambda: count_displayed_changes() == 1, "the header shows the exclusion's version")
    snapshot_id = console.get_snapshot_id()
    inputs = cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}/inputs")
    assert FaultyNetwork().bad_sensor not in inputs["readings"]["id"]
    subprocess.run([cluster.binary, "audit", "--cluster", cluster.cluster_file, str(snapshot_id)], check=True)

    console.submit_change(excluded, "Restore")
    expect(rejected).to_have_count(1)
    expect(excluded).to_have_count(0)
    wait_until(lambda: count_displayed_changes() == 2, "the header shows the restoration's version")


def test_wrong_tap_is_listed(console, cluster):
    (state,) = cluster.exchange_json("GET", "/v1/estimates/latest/states")["rejected_states"]
    assert (state["id"], state["attribute"]) == (FaultyNetwork().transformer, "tap_pos")
    console.open_tab("Sensors")
    expect(console.get_rows("Wrong taps and shunts", "Kiosk 5")).to_contain_text("1.0 steps above the reported tap")
    console.save_screenshot("wrong-tap")


def test_search_finds_the_names_that_the_console_shows(console, cluster):
    network = FaultyNetwork()
    line = network.dataset["line"][2]
    sensor = network.dataset["sym_voltage_sensor"][5]
    zone = cluster.exchange_json("GET", f"/v1/estimates/latest?bus={network.dataset['node'][9]['id']}")["zones"][0]
    for query, expected_bus_name in [
        (f"line {line['id']}", network.names[line["from_node"]]),
        (f"feeder {zone['feeder_id']}", "Ring"),
        (f" Voltage sensor {sensor['id']} ", network.names[sensor["measured_object"]]),
        (f"zone {zone['id']}", "Ring"),
        (f"sensor {network.bad_sensor}", "Biased 3"),
    ]:
        console.search_element(query)
        expect(console.get_region("Selected bus").get_by_role("heading")).to_contain_text(expected_bus_name)


def test_search_selects_an_exact_name_whose_words_are_in_many_others(console):
    network = FaultyNetwork()
    line = network.dataset["line"][-1]
    console.search_element(network.names[line["id"]])
    expect(console.get_region("Selected bus").get_by_role("heading")).to_contain_text(network.names[line["from_node"]])


def test_bad_sensors_have_one_row_each_a_stable_order_and_a_filter(console):
    sensors = FaultyNetwork().dataset["sym_power_sensor"]
    first_id, second_id, ring_id = (sensors[index]["id"] for index in (1, 2, -1))
    residuals = {first_id: 10, second_id: 20}

    def replace_readings(document):
        reading = {"zone_id": 0, "measured": 9e4, "expected": 5e4}
        document["rejected"] = [
            reading | {"id": sensor_id, "quantity": quantity, "normalized_residual": residual}
            for sensor_id, residual in residuals.items()
            for quantity in ("p", "q")
        ]

    def expect_order(*sensor_ids):
        names = console.get_rows("Bad sensors").locator("td:first-child .detail")
        expect(names).to_have_text([f"power sensor {sensor_id}" for sensor_id in sensor_ids])

    console.edit_responses("**/sensors?table=rejected", replace_readings)
    console.open_tab("Sensors")
    expect_order(second_id, first_id)
    residuals |= {first_id: 30, ring_id: 40}
    expect_order(second_id, first_id, ring_id)
    console.save_screenshot("bad-sensors")
    console.click_button("Sort worst first")
    expect_order(ring_id, first_id, second_id)
    console.page.get_by_label("Filter bad sensors").fill("ring")
    expect_order(ring_id)
