"""The findings of the calibration."""

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_PRESET, wait_until


@pytest.fixture(scope="module")
def cluster(start_cluster, run_gridse, tmp_path_factory):
    """Not the demo, which switches each feeder of a small network too often for a calibration."""
    directory = tmp_path_factory.mktemp("network")
    run_gridse("generate", *SMALL_PRESET, "--conditions=field", "--snapshots=0", "--output", directory)
    cluster = start_cluster("--network", directory / "input.json", "--period-ms", 100)
    with cluster.start_replay("--conditions=field"):
        cluster.wait_for_first_estimate()
        yield cluster


def test_findings_appear_with_the_calibration_and_show_a_freeze(console, cluster):
    console.open_tab("Findings")
    wait_until(lambda: cluster.send_request("GET", "/v1/calibration").json()["finding_count"], "there is a finding")
    cluster.send_request("POST", "/v1/calibration/freeze?request_id=console").raise_for_status()
    expect(console.get_region("Findings")).to_contain_text("The calibration is frozen")
    first = cluster.send_request("GET", "/v1/topology/latest/findings").json()["findings"][0]
    row = console.get_rows("Findings").first
    expect(row).to_contain_text(first["kind"].replace("_", " ").capitalize())
    expect(row).to_contain_text(f"{100 * first['effect_pu']:.2f}%")
    console.save_screenshot("findings")
