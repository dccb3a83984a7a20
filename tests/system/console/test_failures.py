"""Node failures as the console shows them."""

import contextlib
import re
import signal
import time

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE, wait_until

PERIOD_MS = 2000


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--demo", *SMALL_SCALE, "--workers", 3, "--period-ms", PERIOD_MS)


@contextlib.contextmanager
def pause_nodes(cluster, *names):
    with contextlib.ExitStack() as stack:
        for name in names:
            cluster.signal_node(name, signal.SIGSTOP)
            stack.callback(cluster.signal_node, name, signal.SIGCONT)
        yield


def test_paused_store_shows_what_is_at_risk(console, cluster):
    console.open_tab("Cluster")
    redundancy = console.get_region("Redundancy")
    expect(redundancy).to_contain_text("New estimates get 3 of 3 copies.")
    with pause_nodes(cluster, "store-0"):
        expect(redundancy).to_contain_text(re.compile("get 2 of 3 copies.*would stop publication"))
        time.sleep(5)  # The other stores count it as unsynchronized after four missed polls.
        expect(console.get_region("Cluster health")).to_contain_text("Synchronized stores2")
        expect(console.get_region("Cluster health")).not_to_contain_text("may lack")
        console.save_screenshot("store-failure")
    expect(console.get_region("Cluster health")).to_contain_text("Healthy")


def test_failure_of_both_workers_of_a_feeder_shows_stale_buses_and_unreachable_nodes(console, cluster):
    nodes = cluster.exchange_json("GET", "/v1/status")["nodes"]
    feeder_id = next(node["feeder_ids"][0] for node in nodes if node.get("feeder_ids"))
    workers = [node["name"] for node in nodes if feeder_id in node.get("feeder_ids", [])]
    console.open_tab("Cluster")
    expect(console.get_region("Cluster health")).to_contain_text("Healthy")

    # After an earlier failure, the feeder would move to the third worker in time for the next snapshot.
    time.sleep((-time.time() - 0.2) % (PERIOD_MS / 1000))
    with pause_nodes(cluster, *workers):
        expect(console.get_rows("Nodes", "Unreachable")).to_contain_text(workers)
        console.get_region("Timeline").get_by_title("stale bus").first.click()
        wait_until(lambda: console.count_pixels("Network map", "stale"), "the map marks a stale area")
        console.save_screenshot("worker-failure")
    expect(console.get_region("Cluster health")).to_contain_text("Healthy")

    console.open_tab("Buses")
    console.get_rows("Without a value", "Stale").first.get_by_role("button").click()
    expect(console.get_region("Selected bus").locator(".reading")).to_have_text("S Stale")
    console.save_screenshot("stale-bus")


def test_coordinator_outage_shows_service_loss_and_skipped_snapshots(console, cluster):
    with pause_nodes(cluster, "coordinator-0", "coordinator-1"):
        time.sleep(2 * PERIOD_MS / 1000)
        expect(console.banner).to_contain_text("Service lost")
    expect(console.mode).to_have_text("Live")

    console.get_region("Timeline").get_by_title("skipped").last.click()
    expect(console.banner).to_contain_text("was skipped")
    expect(console.get_region("Selected bus")).to_be_hidden()
    console.save_screenshot("skipped")


def test_silent_gateways_are_reported_within_two_periods(console, cluster):
    """The page's clock is simulated, so the result does not depend on the machine's load."""
    clock = console.page.clock
    clock.install()
    console.page.reload()
    expect(console.mode).to_have_text("Live")

    with pause_nodes(cluster, "gateway-0", "gateway-1"):
        clock.pause_at((console.page.evaluate("Date.now()") + 2 * PERIOD_MS) / 1000)
        expect(console.mode).to_have_text("Service lost")
        expect(console.banner).to_contain_text("not live")
        console.save_screenshot("service-lost")
    clock.resume()
    expect(console.mode).to_have_text("Live")


def test_console_resumes_after_a_gateway_restart(console, cluster):
    cluster.kill_node("gateway-0")
    restart_time_ms = time.time() * 1000
    wait_until(lambda: console.get_snapshot_id() > restart_time_ms, "a snapshot after the restart is displayed")
    expect(console.mode).to_have_text("Live")


def test_old_snapshot_is_not_live_after_a_reload(console, cluster):
    """The page's clock is stopped in 1970, so neither a timer nor the browser's time can reveal the age."""
    console.page.clock.install(time=0)
    console.page.clock.pause_at(3600)
    with pause_nodes(cluster, "coordinator-0", "coordinator-1"):
        time.sleep(2 * PERIOD_MS / 1000)
        console.page.reload()
        expect(console.page.locator("time")).to_be_visible()
        assert console.mode.inner_text() in ("Service lost", "Delayed")
        expect(console.mode).to_have_text("Service lost")
    cluster.wait_for_next_estimate()


def test_snapshot_that_arrives_late_is_not_live(console):
    held_routes = []
    console.page.route(re.compile(r"/v1/estimates/\d+$"), lambda route: held_routes.append(route))
    first_id = console.get_snapshot_id()

    def is_newer_snapshot_displayed():
        route = wait_until(
            lambda: console.mode.is_visible() and held_routes and held_routes.pop(0), "a request is held"
        )
        delay_ms = int(route.request.url.rpartition("/")[2]) + 2 * PERIOD_MS - time.time() * 1000
        console.page.wait_for_timeout(max(delay_ms, 0))
        route.continue_()
        console.page.wait_for_timeout(200)
        return console.get_snapshot_id() > first_id + PERIOD_MS

    wait_until(is_newer_snapshot_displayed, "a delayed snapshot is displayed")
    assert console.mode.inner_text() != "Live"
    expect(console.banner).to_contain_text("Delayed")
    console.save_screenshot("delayed")


def test_console_moves_to_another_gateway(console, cluster):
    console.open_tab("Cluster")
    for paused_index, url in enumerate(reversed(cluster.read_cluster_file()["gateways"])):
        with pause_nodes(cluster, f"gateway-{paused_index}"):
            pause_time_ms = time.time() * 1000
            wait_until(
                lambda time_ms=pause_time_ms: console.get_snapshot_id() > time_ms, "a later snapshot is displayed"
            )
            expect(console.mode).to_have_text("Live")
            expect(console.get_region("Cluster health")).to_contain_text("gateway" + url.removeprefix("http://"))


def test_console_at_an_unlisted_address_contacts_no_other_gateway(console):
    console.edit_responses("**/v1/session", lambda session: session["gateways"].remove(console.url.rstrip("/")))
    console.page.reload()
    console.open_tab("Cluster")
    expect(console.get_region("Cluster health")).to_contain_text("Failover gatewaysNone")


@pytest.mark.parametrize(("status", "body"), [(200, '{"cluster_id": "other"}'), (200, "<html>"), (404, "{}")])
def test_unrelated_server_at_a_failover_address_receives_no_token(console, cluster, status, body):
    authorizations = []

    def respond_as_unrelated_server(route):
        authorizations.append(route.request.headers.get("authorization"))
        route.fulfill(status=status, body=body, headers={"Access-Control-Allow-Origin": "*"})

    console.page.goto("about:blank")
    console.page.route(cluster.read_cluster_file()["gateways"][1] + "/**", respond_as_unrelated_server)
    console.page.goto(f"{console.url}#token={console.token}")
    expect(console.mode).to_have_text("Live")
    with pause_nodes(cluster, "gateway-0"):
        expect(console.mode).to_have_text("Service lost")
    assert set(authorizations) == {None}
    expect(console.mode).to_have_text("Live")
