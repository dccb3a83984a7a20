"""The console of a cluster on several machines, with TLS and with areas that have their own gateways."""

import contextlib
import signal
import time

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_PRESET, ClusterClient, Supervisor, reserve_ports, wait_until
from cluster.proxy import run_proxy

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5")


@pytest.fixture(scope="module")
def deployment(gridse_binary, run_gridse, tmp_path_factory):
    """A client of the cluster, and each machine's Supervisor."""
    directory = tmp_path_factory.mktemp("deployment")
    run_gridse("generate", *SMALL_PRESET, "--snapshots=0", "--output", directory / "network")
    with reserve_ports() as port, contextlib.ExitStack() as stack:
        options = ("--tls", "--area-size=100", "--gateways=4", "--retention=forever", f"--base-port={port}")
        paths = ("--network", directory / "network/input.json", "--output", directory / "site")
        run_gridse("init", "--hosts", ",".join(HOSTS), *options, *paths)
        machines = [
            stack.enter_context(contextlib.closing(Supervisor(gridse_binary, path, ("start", path))))
            for path in (directory / "site/machines").iterdir()
        ]
        cluster = ClusterClient(gridse_binary, directory / "site")
        cluster.wait_until_ready()
        stack.enter_context(cluster.start_replay())
        yield cluster, machines


def check_views_and_change(console, cluster):
    """The console must show the buses of every area, and save a change."""
    areas = cluster.exchange_json("GET", "/v1/areas")["areas"]
    assert len({tuple(area["gateways"]) for area in areas}) > 1
    for area in areas:
        bus_id = cluster.exchange_json("GET", f"/v1/estimates/latest?area={area['id']}")["buses"]["id"][0]
        console.search_element(f"bus {bus_id}")
        expect(console.get_region("Selected bus")).to_contain_text(f"Bus ID{bus_id}")
        expect(console.get_region("Selected bus").locator(".voltage")).to_be_visible()
        expect(console.get_region("Trend").get_by_role("img", name="Chart of")).to_be_visible()
    console.open_tab("Switching")
    console.submit_change(console.get_rows("Open branches").first, "Set closed")
    expect(console.mode).to_have_text("Live")


def test_console_over_tls_shows_every_area_while_its_gateway_is_paused(open_console, deployment):
    cluster, machines = deployment
    (machine,) = (machine for machine in machines if "gateway-0" in machine.get_pids())
    with open_console(cluster) as console:
        assert console.page.url.startswith("https://")
        check_views_and_change(console, cluster)
        machine.signal_node("gateway-0", signal.SIGSTOP)
        try:
            pause_time_ms = time.time() * 1000
            wait_until(lambda: console.get_snapshot_id() > pause_time_ms, "a later snapshot is displayed")
            expect(console.mode).to_have_text("Live")
        finally:
            machine.signal_node("gateway-0", signal.SIGCONT)


def test_console_works_under_a_path_of_a_reverse_proxy(open_console, deployment):
    cluster, _ = deployment
    with run_proxy(cluster, path_prefix="/grid") as url, open_console(cluster, url) as console:
        check_views_and_change(console, cluster)
