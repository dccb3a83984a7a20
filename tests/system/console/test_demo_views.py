"""The views of a healthy demo cluster, compared with the API."""

import math
import re

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE, wait_until


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--demo", *SMALL_SCALE, "--conditions=clean", "--switch-every", 0)


@pytest.fixture(scope="module")
def names(cluster):
    network = cluster.exchange_json("GET", "/v1/topology/1/network")
    return {int(element_id): name for element_id, name in network["gridse"]["names"].items()}


def list_voltages(estimate):
    """Return (u_pu, bus ID) of each energized bus, ascending."""
    buses = estimate["buses"]
    return sorted(pair for pair in zip(buses["u_pu"], buses["id"], strict=True) if pair[0])


def list_updates(cluster):
    changes = cluster.exchange_json("GET", "/v1/topology/changes")["changes"]
    return [change["update"] for change in changes if change["update"]]


def test_page_needs_no_token_and_allows_no_other_origin(cluster):
    response = cluster.send_request("GET", "/", headers={"Authorization": None})
    assert response.status_code == 200
    assert "default-src 'self'" in response.headers["Content-Security-Policy"]
    assert "uplot" in cluster.send_request("GET", "/console/licenses.txt").text
    assert cluster.send_request("GET", "/console/absent.js").status_code == 404


def test_sign_in_keeps_the_token_out_of_the_address_and_the_logs(console, cluster):
    page = console.page
    assert page.url == console.url
    console.click_button("Sign out")
    page.get_by_label("Access token").fill("wrong-token")
    console.click_button("Sign in")
    expect(console.banner).to_contain_text("refused the token")
    console.save_screenshot("sign-in")

    page.get_by_label("Access token").fill(console.token)
    console.click_button("Sign in")
    expect(console.mode).to_have_text("Live")
    assert page.url == console.url
    logs = [path.read_text() for path in cluster.directory.glob("logs/*.log")]
    assert logs
    assert not any(console.token in log for log in logs)


def test_worst_buses_and_border_agreement_match_the_estimate(console, cluster, names):
    estimate = cluster.read_estimate(console.pause_display()).json()
    voltages = list_voltages(estimate)
    console.page.get_by_label("Only the worst bus of each feeder").uncheck()
    for title, expected in (("Lowest voltages", voltages[:10]), ("Highest voltages", voltages[::-1][:10])):
        patterns = [re.compile(f"{names[bus_id]}.*{voltage:.4f}") for voltage, bus_id in expected]
        expect(console.get_rows(title)).to_have_text(patterns)

    console.open_tab("Borders")
    worst = max(estimate["zones"], key=lambda zone: zone["border_disagreement_sigma"] or 0)
    row = console.get_rows("Border agreement").first
    expect(row).to_contain_text(f"{worst['id']} {worst['border_disagreement_sigma']:.1f}")
    row.get_by_role("button").click()
    zones = cluster.exchange_json("GET", f"/v1/topology/{estimate['topology_version']}")["zones"]
    border_bus_ids = next(zone["border_bus_ids"] for zone in zones if zone["id"] == worst["id"])
    expect(console.get_rows("Border buses", "Identical")).to_have_count(len(border_bus_ids))
    console.save_screenshot("borders")


def test_search_centers_the_map_and_fills_the_charts(console, cluster, names):
    page = console.page
    voltage, bus_id = list_voltages(cluster.read_estimate(console.pause_display()).json())[5]
    console.search_element(" ".join(reversed(names[bus_id].lower().split())))
    expect(console.get_region("Selected bus")).to_contain_text(f"{names[bus_id]}{voltage:.4f}")
    viewport = page.get_by_role("img", name="Map of 800 buses")
    viewport.hover()
    # The buses of one low-voltage grid can share a pixel.
    expect(page.get_by_role("tooltip")).to_contain_text(names[bus_id].rpartition(" ")[0])

    expect(console.get_region("Feeder profile")).to_contain_text(" ".join(names[bus_id].split()[:2]))
    wait_until(lambda: console.count_pixels("Feeder profile", "accent"), "the profile is drawn")
    plot = console.get_region("Trend").locator(".u-over")
    plot.hover()
    plot.hover(position={"x": plot.bounding_box()["width"] - 2, "y": 20})
    expect(console.get_region("Trend")).to_contain_text(f"{voltage:.4f}")
    console.save_screenshot("search")


def test_map_pans_and_a_click_selects_the_bus_under_the_pointer(console):
    mouse, heading = console.page.mouse, console.get_region("Selected bus").get_by_role("heading")
    console.pause_display()
    console.click_button("Lowest voltage")
    name = heading.inner_text()
    box = console.page.get_by_role("img", name="Map of").bounding_box()
    x, y = box["x"] + box["width"] / 2, box["y"] + box["height"] / 2
    # The bus has a neighbor somewhere on this spiral.
    for radius in range(10, 200, 2):
        mouse.click(x + radius * math.cos(radius), y + radius * math.sin(radius))
        if heading.inner_text() != name:
            break
    expect(heading).not_to_have_text(name)

    mouse.move(x, y)
    mouse.down()
    mouse.move(x + 120, y + 60, steps=4)
    mouse.up()
    expect(heading).not_to_have_text(name)
    mouse.click(x + 120, y + 60, delay=50)
    expect(heading).to_have_text(name)


def test_buses_without_coordinates_are_on_the_map(console, names):
    bus_ids = [bus_id for bus_id, name in names.items() if re.search(r"T\d+ L\d+$", name)][:100]

    def remove_coordinates(route):
        network = route.fetch().json()
        for bus_id in bus_ids:
            del network["gridse"]["coordinates"][str(bus_id)]
        route.fulfill(json=network)

    console.page.route("**/network", remove_coordinates)
    console.page.reload()
    console.search_element(str(bus_ids[0]))
    console.page.get_by_role("img", name="Map of").hover()
    expect(console.page.get_by_role("tooltip")).to_contain_text(names[bus_ids[0]].rpartition(" ")[0])


def test_timeline_steps_through_snapshots(console):
    first_id = console.get_snapshot_id()
    wait_until(lambda: console.get_snapshot_id() > first_id, "a second snapshot is displayed")
    paused_id = console.pause_display()
    expect(console.banner).to_contain_text("not live")
    console.click_button("Previous snapshot")
    wait_until(lambda: console.get_snapshot_id() == paused_id - 2000, "the previous snapshot is displayed")
    console.click_button("Next snapshot")
    wait_until(lambda: console.get_snapshot_id() == paused_id, "the next snapshot is displayed")

    console.page.get_by_label("Go to time").fill("2020-01-01T00:00:01")
    expect(console.banner).to_contain_text(re.compile("not available.*No values are shown"))
    console.click_button("Go live")
    expect(console.mode).to_have_text("Live")


def test_closing_a_tie_changes_the_model_and_the_simulated_grid(console, cluster):
    def lose_reply(route):
        route.fetch()
        route.abort()

    console.open_tab("Switching")
    name = console.get_rows("Open branches", "tie").first.get_by_role("button").first.inner_text()
    console.search_element(name)
    row = console.get_rows("Switches at the selected bus", name)
    row.get_by_role("button", name="Set closed").click()
    console.click_button("What would happen?")
    expect(console.dialog).to_contain_text("From the estimate of")
    expect(console.dialog).not_to_contain_text("Disconnects")
    # With `times`, a hedged request would end the interception while the first one is still pending.
    console.page.route("**/v1/topology/changes", lose_reply)
    console.click_button("Confirm")
    expect(console.dialog).to_contain_text("The result is unknown")
    console.page.unroute_all(behavior="wait")
    console.save_screenshot("switch-dialog")
    console.confirm_change()

    expect(row).to_contain_text("Set open")
    expect(console.get_rows("Recent changes", name)).to_contain_text("Closed")
    console.save_screenshot("switching")
    (update,) = list_updates(cluster)

    def is_tie_loaded():
        branches = cluster.exchange_json("GET", "/v1/estimates/latest/flows")["branches"]
        power = branches["s_from"][branches["id"].index(update["line"][0]["id"])]
        sensors = cluster.exchange_json("GET", "/v1/estimates/latest/sensors")
        return (power or 0) > 1e4 and not sensors["rejected"] and not any(zone["suspect"] for zone in sensors["zones"])

    wait_until(is_tie_loaded, "the readings agree with power through the tie")


def test_study_names_the_lost_load_and_records_nothing(console, cluster):
    updates = list_updates(cluster)
    console.open_tab("Switching")
    console.get_rows("Switches at the selected bus", "load").get_by_role("button", name="Set open").first.click()
    console.click_button("What would happen?")

    expect(console.dialog).to_contain_text(re.compile(r"Disconnects 0 buses and 1 load, [\d.]+ k?W"))
    console.save_screenshot("study")
    console.click_button("Cancel")
    assert list_updates(cluster) == updates


def test_study_shows_a_violation_that_gets_worse(console, cluster):
    network = cluster.exchange_json("GET", "/v1/topology/latest/network")
    transformer = dict(zip(network["attributes"]["transformer"], network["data"]["transformer"][0], strict=True))
    # Every bus is already below this limit.
    levels = [{"min_u_rated": 0, "low_pu": 1.2, "high_pu": 1.3}]
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"voltage_levels": levels, "delay_ms": 86_400_000})
    console.search_element(str(transformer["id"]))
    row = console.get_rows("Switches at the selected bus", network["gridse"]["names"][str(transformer["id"])])
    lowering_step = 1 if (transformer["tap_side"] == 0) == (transformer["tap_max"] > transformer["tap_min"]) else -1
    row.get_by_role("button", name=f"Set tap {transformer['tap_pos'] + lowering_step}").click()
    with console.page.expect_response(lambda response: "/studies" in response.url and response.ok) as reply:
        console.click_button("What would happen?")

    worst = next(row for row in reply.value.json()["violations"] if row["kind"] == "undervoltage")
    expect(console.dialog).to_contain_text(f"Undervoltage: {worst['value']:.3f} pu at")
    expect(console.dialog).to_contain_text(f"(now {worst['base_value']:.3f} pu)")
    console.click_button("Cancel")
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={})


def test_tap_position_is_entered(console, cluster):
    network = cluster.exchange_json("GET", "/v1/topology/latest/network")
    transformer = dict(zip(network["attributes"]["transformer"], network["data"]["transformer"][0], strict=True))
    position = transformer["tap_pos"] + 1
    console.search_element(str(transformer["id"]))
    name = network["gridse"]["names"][str(transformer["id"])]
    console.submit_change(console.get_rows("Switches at the selected bus", name), f"Set tap {position}")

    expect(console.get_rows("Recent changes").first).to_contain_text(f"Tap {position}")
    update = list_updates(cluster)[-1]
    assert update == {"transformer": [{"id": transformer["id"], "tap_pos": position}]}


def test_alarm_is_listed_and_acknowledged(console, cluster):
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0, "loading_limit": 0.1})
    console.open_tab("Alarms")
    console.get_rows("Active alarms", "Overload").first.get_by_role("button", name="Acknowledge").click()
    expect(console.get_rows("Active alarms", "Acknowledged")).to_have_count(1)
    console.save_screenshot("alarms")
    alarms = cluster.exchange_json("GET", "/v1/alarms")["alarms"]
    assert [alarm["kind"] for alarm in alarms if alarm["acknowledged"]] == ["overload"]


def test_inferred_bus_has_a_value_and_a_symbol(console, cluster):
    def replace_label(route):
        route.fulfill(body=route.fetch().body().replace(b'"estimated"', b' "inferred"', 1))

    console.page.route(re.compile(r"/v1/(estimates/\w+$|buses/)"), replace_label)
    console.page.reload()
    estimate = cluster.read_estimate(console.pause_display()).json()
    console.click_button("Lowest voltage")
    expect(console.get_region("Selected bus")).to_contain_text(f"{list_voltages(estimate)[0][0]:.4f} pu ~")
    inferred_count = sum(status in ("estimated", "inferred") for status in estimate["buses"]["status"])
    expect(console.get_region("Summary")).to_contain_text(f"Inferred buses {inferred_count}")
    expect(console.get_region("Trend").get_by_role("img", name=re.compile("Chart of [1-9]"))).to_be_visible()
    console.page.set_viewport_size({"width": 1200, "height": 800})
    expect(console.page.get_by_role("button", name="Missing streams")).to_be_in_viewport(ratio=0.99)
    console.save_screenshot("inferred")
