"""The work of the console's start must not grow with the topology log."""

import re
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until
from gridse_check.reference.dataset import write_dataset

from .test_switch_states import NETWORK, PERIOD_MS, get_switch_row, post_change, publish_estimate

# Over twice the 256 changes that the console reads at its start.
CHANGE_COUNT = 600


@pytest.fixture(scope="module")
def history(start_cluster, tmp_path_factory):
    """A cluster, its first estimate's ID, and the versions that follow its only changes of a tap and a sensor."""
    network_path = tmp_path_factory.mktemp("network") / "input.json"
    write_dataset(network_path, NETWORK.dataset)
    cluster = start_cluster("--network", network_path, "--workers", 2, "--period-ms", PERIOD_MS)
    first_snapshot_id = publish_estimate(cluster)
    post_change(cluster, {"transformer": [{"id": NETWORK.transformer, "from_status": 1, "tap_pos": 0}]})
    post_change(cluster, {"sym_voltage_sensor": [{"id": NETWORK.sensors[2], "status": 0}]})
    updates = [{"line": [{"id": NETWORK.lines[1], "from_status": index % 2}]} for index in range(CHANGE_COUNT)]
    with ThreadPoolExecutor(16) as executor:
        versions = set(executor.map(lambda update: post_change(cluster, update), updates))
    assert len(versions) == CHANGE_COUNT
    publish_estimate(cluster)
    return cluster, first_snapshot_id, versions


def expect_transformer(console, state, tap_position):
    row = get_switch_row(console, NETWORK.transformer)
    expect(row.locator("td").nth(1)).to_have_text(state)
    expect(row.locator(".tap")).to_contain_text(f"Tap {tap_position}")


def test_start_reads_only_recent_changes(history, open_console):
    cluster, _, versions = history
    read_versions = set()

    def record_versions(route):
        response = route.fetch()
        if response.ok:
            read_versions.update(change["topology_version"] for change in response.json()["changes"])
        route.fulfill(response=response)

    def is_past_last_change(request):
        match = re.search(r"/topology/changes\?after=(\d+)", request.url)
        return match is not None and int(match[1]) >= max(versions) and max(versions) in read_versions

    with open_console(cluster) as console:
        # The first page load has started before a route could be added, so a second one is measured.
        console.page.goto("about:blank")
        console.page.route(re.compile(r"/topology/changes\?"), record_versions)
        with console.page.expect_request(is_past_last_change):
            console.page.goto(f"{console.url}#token={console.token}")

    assert len(read_versions & versions) <= CHANGE_COUNT // 2


def test_states_include_the_changes_that_are_read_only_on_demand(history, open_console):
    with open_console(history[0]) as console:
        console.open_tab("Sensors")
        expect(console.get_region("Excluded sensors")).to_contain_text(f"voltage sensor {NETWORK.sensors[2]}")
        console.search_element(str(NETWORK.transformer))
        note = console.get_region("Recent changes").locator(".note")
        for _ in range(2):
            expect_transformer(console, f"Partly open at bus {NETWORK.dead_bus}", 0)
            start = note.text_content().partition("since")[2]
            # The banner of a delayed snapshot can move the button during a click.
            console.page.get_by_role("button", name="Load earlier changes").dispatch_event("click")
            expect(note).not_to_contain_text(start)
        expect(note).to_have_text(f"{CHANGE_COUNT + 2} since the model's activation")
        expect_transformer(console, f"Partly open at bus {NETWORK.dead_bus}", 0)


def test_snapshot_before_the_loaded_changes_has_its_own_states(history, open_console):
    cluster, first_snapshot_id, _ = history
    with open_console(cluster) as console:
        console.search_element(str(NETWORK.transformer))
        local_time = datetime.fromtimestamp(first_snapshot_id // 1000, UTC).strftime("%Y-%m-%dT%H:%M:%S")
        # The input's normalized value omits seconds of 0.
        console.page.get_by_label("Go to time").fill(local_time.removesuffix(":00"))
        expect_transformer(console, "Open", 2)
        console.click_button("Go live")
        expect_transformer(console, f"Partly open at bus {NETWORK.dead_bus}", 0)


def test_failed_loads_of_the_newest_estimate_and_of_earlier_changes_are_repeated(history, open_console):
    failed_urls = []

    def refuse_request(route):
        failed_urls.append(route.request.url)
        route.fulfill(status=503, json={"detail": "test outage"})

    with open_console(history[0]) as console:
        console.page.goto("about:blank")
        # Only `latest` can provide the estimate, as if it were older than the timeline.
        console.page.route(re.compile(r"/estimates/\d+$"), refuse_request)
        console.page.route("**/estimates/latest", refuse_request)
        console.page.goto(console.url)
        wait_until(
            lambda: console.mode.is_visible() and sum(url.endswith("latest") for url in failed_urls) >= 2,
            "both gateways have refused the request",
        )
        console.page.unroute("**/estimates/latest")
        expect(console.get_region("Selected bus")).to_be_visible()

        console.open_tab("Switching")
        changes = console.get_region("Recent changes")
        console.page.route("**/network", refuse_request)
        changes.get_by_role("button", name="Load earlier changes").dispatch_event("click")
        expect(changes).to_contain_text("Not available")
        console.page.unroute("**/network")
        expect(changes.get_by_role("button", name="Load earlier changes")).to_be_visible()
