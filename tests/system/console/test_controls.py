"""The search, the time field, findings, and rows and controls that must stay in view."""

import json
import re
import subprocess

import pytest
from playwright.sync_api import expect

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

LONG_NAME = "The bus behind the old water tower at the northern end of the industrial estate"


class NamedNetwork(Feeder):
    """Has more equipment named after its substation, open lines and sensors at one bus than a list shows at first."""

    def __init__(self):
        super().__init__(node_count=6)
        self.open_lines = [self.add_line(*self.nodes[4:], from_status=0, to_status=0) for _ in range(12)]
        self.voltage_sensors = [self.add_voltage_sensor(node) for node in [*self.nodes, *[self.nodes[2]] * 20]]
        self.power_sensors = [self.add_power_sensor(load) for load in self.loads.values()]
        bus_names = ["Almora 20 kV", "Müllerstraße", "N205", "Kiosk", "Kiosk", LONG_NAME]
        self.names = dict(zip(self.nodes, bus_names, strict=True))
        self.names |= {line: f"Almora F{index:02}" for index, line in enumerate(self.open_lines)}
        self.names[self.lines[1]] = "Trunk"


NETWORK = NamedNetwork()


@pytest.fixture(scope="module")
def cluster(start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    network_path, updates_path = directory / "input.json", directory / "updates.json"
    write_dataset(network_path, NETWORK.dataset)
    network_path.write_text(json.dumps(json.loads(network_path.read_text()) | {"gridse": {"names": NETWORK.names}}))
    write_dataset(updates_path, [NETWORK.simulate_snapshot()], "update")
    cluster = start_cluster("--network", network_path, "--period-ms", 1000, "--workers", 2)
    arguments = [network_path, "--updates", updates_path, "--snapshots=1000", "--cluster", cluster.cluster_file]
    with subprocess.Popen([cluster.binary, "replay", *arguments]) as replayer:
        yield cluster
        replayer.kill()


@pytest.fixture
def search_field(console):
    return console.page.get_by_role("combobox", name="Search")


def test_findings_have_units_a_location_and_a_badge(console):
    common = {"feeder_id": NETWORK.lines[1], "since": 1_800_000_000_000, "effect_pu": 0.01, "normalized_residual": 9}
    findings = [
        common | {"id": element_id, "kind": kind, "reported": reported, "estimated": estimated}
        for element_id, kind, reported, estimated in [
            (NETWORK.power_sensors[0], "faulty_sensor", 310_700, 4923),
            (NETWORK.voltage_sensors[2], "noisy_sensor", 20, 95),
            (NETWORK.voltage_sensors[3], "frozen_sensor", 20_100, None),
            (NETWORK.lines[1], "wrong_impedance", 0.25, 0.75),
        ]
    ]
    console.page.route("**/findings?*", lambda route: route.fulfill(json={"finding_count": 4, "findings": findings}))
    console.page.reload()
    expect(console.page.get_by_role("tab", name="Findings").locator(".badge")).to_have_text("4")
    console.open_tab("Findings")

    expect(console.get_rows("Findings")).to_contain_text(
        [
            re.compile(r"310\.7 kW read, 4\.923 kW estimated.*Müllerstraße · Trunk"),
            "Noise of 95 V, declared as 20 V",
            "Repeats 20.1 kV, 9 ",
            re.compile(r"0\.25 Ω in the model, 0\.75 Ω estimated.*Müllerstraße . N205"),
        ]
    )
    console.save_screenshot("findings")


def test_arrow_keys_keep_the_caret_of_the_search(search_field):
    search_field.press_sequentially("Alm")
    search_field.press("ArrowDown")
    search_field.press("ArrowUp")
    search_field.press_sequentially("ora")
    expect(search_field).to_have_value("Almora")


def test_search_finds_buses_by_substation_kind_and_plain_letters(console, search_field):
    options = console.page.get_by_role("listbox").get_by_role("option")
    for query, expected_text in [("bus n205", "N205"), ("muller", "Müllerstraße"), ("STRASSE", "Müllerstraße")]:
        search_field.fill(query)
        expect(options).to_contain_text([expected_text])
    search_field.fill("kiosk")
    expect(options).to_contain_text([f"bus {node}" for node in NETWORK.nodes[3:5]])
    search_field.fill("almora")
    expect(options.filter(has_text="Almora 20 kV bus")).to_be_visible()
    expect(console.page.get_by_role("listbox")).to_contain_text(re.compile(r"\d+ more"))


@pytest.mark.parametrize("width", [1200, 1320, 1440])
def test_controls_and_legends_are_whole_beside_a_long_name(console, width):
    console.page.set_viewport_size({"width": width, "height": 900})
    console.search_element("water tower")
    expect(console.get_region("Trend")).to_contain_text(LONG_NAME)
    expect(console.page.get_by_label("Trend duration")).to_be_in_viewport(ratio=1)
    profile = console.get_region("Feeder profile")
    profile.locator(".u-over").hover()
    value = profile.locator(".u-value", has_text="±").first
    expect(value).to_be_in_viewport(ratio=1)
    console.save_screenshot(f"width-{width}")


def test_time_field_explains_each_time_without_a_snapshot(console):
    field, timeline = console.page.get_by_label("Go to time"), console.get_region("Timeline")
    field.press_sequentially("01")
    field.press("Enter")
    expect(timeline).to_contain_text("Enter both a date and a time")
    for year in (2020, 2999):
        field.fill(f"{year}-03-04T05:06:07")
        expect(console.banner).to_contain_text(f"05:06:07, 4 Mar {year} is outside the stored snapshots")
        expect(console.banner).not_to_contain_text(re.compile(r"\d{12}"))
    expect(timeline).not_to_contain_text("Enter both")

    console.click_button("Go live")

    expect(field).to_have_value("")


def test_row_of_a_changed_or_searched_element_is_in_view(console):
    console.page.set_viewport_size({"width": 1440, "height": 680})
    console.search_element("Trunk")
    console.submit_change(console.get_rows("Switches at the selected bus", "Trunk"), "Set open")
    row = console.get_rows("Open branches", "Trunk")
    expect(row).to_be_visible()
    console.submit_change(row, "Set closed")

    sensor = NETWORK.voltage_sensors[-1]
    console.search_element(f"sensor {sensor}")
    row = console.get_rows("Sensors at the selected bus", f"sensor {sensor}")
    expect(row).to_be_in_viewport(ratio=0.9)
    console.submit_change(row, "Exclude")
    row = console.get_rows("Excluded sensors", f"sensor {sensor}")
    expect(row).to_be_in_viewport(ratio=0.9)
    console.submit_change(row, "Restore")
    expect(console.get_rows("Sensors at the selected bus", f"sensor {sensor}")).to_be_in_viewport(ratio=0.9)
