"""Switch states, changes and activations, on a network that gets readings only when a test sends them."""

import json
import re
import time
import uuid

import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until
from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

PERIOD_MS = 1000


class SwitchedNetwork(Feeder):
    """A feeder that ends in a three-winding transformer with an open tertiary, and an open transformer."""

    def __init__(self):
        super().__init__(node_count=4)
        self.secondary, self.tertiary, self.dead_bus = (self.add_node(400) for _ in range(3))
        self.transformer = self.add_transformer(
            self.nodes[2], self.dead_bus, 630e3, from_status=0, to_status=0, tap_pos=7
        )
        attributes = dict.fromkeys(
            ("i0", "p0", "clock_12", "clock_13", "tap_side", "tap_min", "tap_max", "tap_size"), 0
        )
        for side, node in enumerate((self.nodes[3], self.secondary, self.tertiary), start=1):
            attributes |= {f"node_{side}": node, f"status_{side}": int(side < 3), f"winding_{side}": 1}
            attributes |= {f"u{side}": self.get_rated_voltage(node), f"sn_{side}": 1e6}
        for pair in ("12", "13", "23"):
            attributes |= {f"uk_{pair}": 0.06, f"pk_{pair}": 1e3}
        self.add_element("three_winding_transformer", **attributes)
        self.sensors = [self.add_voltage_sensor(node) for node in (*self.nodes, self.secondary)]
        self.load_sensors = [self.add_power_sensor(load) for load in self.loads.values()]

    def make_frame(self):
        voltages = [
            {"id": sensor, "u_measured": self.get_rated_voltage(self.elements[sensor]["measured_object"])}
            for sensor in self.sensors
        ]
        powers = [{"id": sensor, "p_measured": 0, "q_measured": 0} for sensor in self.load_sensors]
        return {"sym_voltage_sensor": voltages, "sym_power_sensor": powers}


NETWORK = SwitchedNetwork()
# The state of NETWORK.transformer if only its from_status is 0.
PARTLY_OPEN = f"Partly open at bus {NETWORK.nodes[2]}"


def publish_estimate(cluster, frame=None):
    """Return the snapshot ID of a new estimate under the newest topology version."""
    change = cluster.exchange_json("GET", "/v1/topology/latest")

    def send_frame():
        snapshot_id = max((int(time.time() * 1000) // PERIOD_MS + 1) * PERIOD_MS, change["effective_snapshot_id"])
        cluster.send_request("POST", f"/v1/snapshots/{snapshot_id}/streams/default", json=frame or NETWORK.make_frame())
        outcome = cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}?wait_ms=30000")
        return outcome["status"] == "published" and outcome["zones"][0]["status"] != "stale" and snapshot_id

    return wait_until(send_frame, "an estimate is published")


def post_change(cluster, update):
    request = {"request_id": str(uuid.uuid4()), "update": update}
    return cluster.exchange_json("POST", "/v1/topology/changes", json=request)["topology_version"]


@pytest.fixture(scope="module")
def network_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("network") / "input.json"
    write_dataset(path, NETWORK.dataset)
    return path


@pytest.fixture(scope="module")
def cluster(start_cluster, network_path):
    cluster = start_cluster("--network", network_path, "--period-ms", PERIOD_MS, "--workers", 2)
    publish_estimate(cluster)
    return cluster


@pytest.fixture
def show_logged_update(console, cluster):
    """A function that logs an update, and displays it as release 0.2.0 stored it: as it was sent."""
    updates = {}

    def restore_updates(document):
        for change in document["changes"]:
            change["update"] = updates.get(change["topology_version"], change["update"])

    def show_update(update):
        console.page.goto("about:blank")
        version = post_change(cluster, update)
        updates[version] = update
        publish_estimate(cluster)
        console.page.goto(console.url)
        console.wait_for_version(version)
        console.search_element(str(NETWORK.transformer))
        return console.get_rows("Recent changes").first.locator("td").last

    console.edit_responses("**/v1/topology/changes?*", restore_updates)
    return show_update


def get_switch_row(console, element_id):
    link = console.page.get_by_role("button", name=re.compile(rf"^(line|load|transformer) {element_id}$"))
    return console.get_rows("Switches at the selected bus").filter(has=link)


def test_tap_outside_its_range_is_shown_clamped(console):
    console.search_element(str(NETWORK.transformer))
    expect(get_switch_row(console, NETWORK.transformer).locator(".tap")).to_have_text("Tap 2Set tap 1")


def test_deenergized_bus_has_no_values(console):
    console.search_element(str(NETWORK.dead_bus))
    card = console.get_region("Selected bus")
    expect(card).to_contain_text("De-energized")
    expect(card.locator("dd", has_text=re.compile(r"^0"))).to_have_count(0)


def test_three_winding_transformer_with_an_open_tertiary_connects_its_other_ends(console):
    console.search_element(str(NETWORK.secondary))
    expect(console.get_region("Selected bus").get_by_role("heading")).to_have_text(f"bus {NETWORK.secondary}")
    expect(console.get_region("Feeder profile").get_by_role("img", name="Chart of 5 voltages")).to_be_visible()


def test_partly_open_branch_names_its_open_end(console):
    console.search_element(str(NETWORK.secondary))
    console.open_tab("Switching")
    state = console.get_rows("Switches at the selected bus").locator("td").nth(1)
    expect(state).to_have_text(f"Partly open at bus {NETWORK.tertiary}")


def test_logged_null_component_is_displayed(show_logged_update):
    cell = show_logged_update({"line": [{"id": NETWORK.lines[0], "to_status": 1}], "transformer": None})
    expect(cell).to_have_text("Closed (to_status)")


@pytest.mark.parametrize(
    ("attributes", "expected_change", "expected_state"),
    [
        ({"from_status": False, "to_status": True, "tap_pos": 0}, f"{PARTLY_OPEN}, Tap 0", PARTLY_OPEN),
        ({"from_status": False, "to_status": False, "tap_pos": -128}, "Open", "Open"),
        ({"from_status": -128, "to_status": -128, "tap_pos": 2}, "Tap 2", "Open"),
    ],
)
def test_logged_booleans_and_absent_integers_are_read_as_the_cluster_reads_them(
    console, cluster, show_logged_update, attributes, expected_change, expected_state
):
    post_change(cluster, {"transformer": [{"id": NETWORK.transformer, "from_status": 0, "to_status": 0}]})
    expect(show_logged_update({"transformer": [{"id": NETWORK.transformer} | attributes]})).to_have_text(
        expected_change
    )
    expect(get_switch_row(console, NETWORK.transformer).locator("td").nth(1)).to_have_text(expected_state)


def test_switching_follows_the_log_without_an_estimate(console, cluster):
    load = NETWORK.loads[NETWORK.nodes[1]]
    console.search_element(str(load))
    state = get_switch_row(console, load).locator("td").nth(1)
    expect(state).to_have_text("Closed")
    version = post_change(cluster, {"sym_load": [{"id": load, "status": 0}]})
    expect(state).to_have_text("Open")
    console.page.reload()
    console.open_tab("Switching")
    expect(console.get_rows("Recent changes").first.locator("td").first).to_have_text(str(version))

    console.page.route("**/v1/topology/changes?*", lambda route: route.abort())
    expect(console.page.get_by_role("tabpanel")).to_contain_text("States under the last known topology")


def test_escape_does_not_close_the_dialog_of_a_pending_change(console):
    # A hedge that page.route held could reach the cluster when the route is removed, and open the line for later tests.
    console.page.evaluate("""() => {
        const sendRequest = window.fetch;
        const refusal = new Promise((resolve) => (window.refuseChanges = resolve));
        window.fetch = async (url, options) => {
            if (options.method !== "POST") return sendRequest(url, options);
            window.isChangePending = true;
            return Response.json({ detail: await refusal }, { status: 400 });
        };
    }""")
    console.search_element(str(NETWORK.lines[1]))
    get_switch_row(console, NETWORK.lines[1]).get_by_role("button", name="Set open").click()
    console.click_button("Confirm")
    wait_until(lambda: console.page.evaluate("window.isChangePending"), "the request is pending")
    for _ in range(3):
        console.page.keyboard.press("Escape")
        console.page.wait_for_timeout(100)
    console.page.evaluate("window.refuseChanges('test refusal')")
    expect(console.dialog).to_contain_text("The change was refused: test refusal")
    console.page.keyboard.press("Escape")
    expect(console.dialog).to_be_hidden()


def test_entry_for_one_breaker_ends_with_that_breakers_next_report(console, cluster):
    line = NETWORK.lines[1]
    console.search_element(str(line))
    state = get_switch_row(console, line).locator("td").nth(1)
    get_switch_row(console, line).get_by_role("button", name="Set open").click()
    from_end, to_end = (
        console.dialog.get_by_role("checkbox", name=f"bus {NETWORK.elements[line][f'{end}_node']} ({end}_status)")
        for end in ("from", "to")
    )
    from_end.uncheck()
    to_end.uncheck()
    expect(console.dialog.get_by_role("button", name="Confirm")).to_be_disabled()
    from_end.check()
    console.click_button("Confirm")
    console.click_button("Done")
    expect(state).to_have_text(f"Partly open at bus {NETWORK.elements[line]['from_node']}")
    expect(get_switch_row(console, line).get_by_role("button", name="Set ")).to_have_text(["Set open", "Set closed"])
    post_change(cluster, {"line": [{"id": line, "from_status": 1}]})
    expect(state).to_have_text("Closed")


def test_findings_follow_the_paused_snapshot_and_give_a_tap_as_an_offset(console, cluster):
    paused_id = publish_estimate(cluster)
    wait_until(lambda: console.get_snapshot_id() == paused_id, "the estimate is displayed")
    version = cluster.exchange_json("POST", "/v1/calibration/freeze?request_id=console")["topology_version"]
    finding = {"id": NETWORK.transformer, "kind": "wrong_tap", "since": paused_id, "effect_pu": 0.025}
    finding |= {"reported": 0, "estimated": 1, "normalized_residual": 9}

    def respond_with_findings(route):
        findings = [finding] * (int(route.request.url.split("/")[-2]) >= version)
        route.fulfill(json={"finding_count": len(findings), "findings": findings})

    console.page.route("**/findings?*", respond_with_findings)
    console.open_tab("Findings")
    expect(console.get_rows("Findings")).to_contain_text("1.0 steps above the reported tap")
    console.pause_display()
    expect(console.get_region("Findings")).to_contain_text("0 findings")


def activate_renamed_model(cluster, network_path, name):
    document = json.loads(network_path.read_text()) | {"gridse": {"names": {NETWORK.nodes[1]: name}}}
    cluster.exchange_json("POST", f"/v1/models?request_id={name}", json=document)


def test_activation_needs_no_page_gateway_and_disables_an_open_dialog(console, cluster, network_path):
    console.search_element(str(NETWORK.lines[1]))
    get_switch_row(console, NETWORK.lines[1]).get_by_role("button", name="Set open").click()
    console.page.route(console.url + "**", lambda route: route.abort("connectionrefused"))
    activate_renamed_model(cluster, network_path, "Rebuilt")
    publish_estimate(cluster)
    expect(console.dialog.get_by_role("button", name="Confirm")).to_be_disabled()
    console.click_button("Cancel")
    console.wait_for_version(cluster.exchange_json("GET", "/v1/topology/latest")["model_version"])
    console.search_element("Rebuilt")
    expect(console.get_region("Selected bus").get_by_role("heading")).to_have_text("Rebuilt")
