"""The findings of the calibration."""

import tarfile
import uuid

import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until
from cluster.release_fixture import FIELD_PRESET, FIXTURE_DIRECTORY, run_cluster


def read_latest_id(cluster):
    return cluster.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"]


@pytest.fixture(scope="module")
def cluster(gridse_binary, run_gridse, tmp_path_factory):
    """Has a stored calibration, because a loaded machine cannot compute one in real time at a short period."""
    directory = tmp_path_factory.mktemp("cluster")
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(directory)
    with run_cluster(gridse_binary, directory) as cluster:
        # The console shows no estimate from before the upgrade of the model.
        command = ("replay", "--cluster", cluster.cluster_file, *FIELD_PRESET, "--snapshots=1", "--deadline-ms=30000")
        stored_id = read_latest_id(cluster)

        def replay_snapshot():
            run_gridse(*command, check=False)
            return read_latest_id(cluster) > stored_id

        wait_until(replay_snapshot, "a new estimate is published")
        yield cluster


def test_findings_appear_with_the_calibration_and_show_a_freeze(console, cluster):
    def change_calibration(action, **parameters):
        cluster.exchange_json("POST", f"/v1/calibration/{action}", params={"request_id": uuid.uuid4().hex} | parameters)

    calibrated_version = cluster.exchange_json("GET", "/v1/calibration")["topology_version"]
    change_calibration("rollback", to=1)
    console.open_tab("Findings")
    expect(console.get_region("Findings")).to_contain_text("has found no bad sensor")
    change_calibration("rollback", to=calibrated_version)
    expect(console.get_region("Findings")).to_contain_text("%")
    change_calibration("resume")
    expect(console.get_region("Findings")).not_to_contain_text("The calibration is frozen")
    change_calibration("freeze")
    expect(console.get_region("Findings")).to_contain_text("The calibration is frozen")
    first = cluster.exchange_json("GET", "/v1/topology/latest/findings")["findings"][0]
    row = console.get_rows("Findings").first
    expect(row).to_contain_text(first["kind"].replace("_", " ").capitalize())
    expect(row).to_contain_text(f"{100 * first['effect_pu']:.2f}%")
    console.save_screenshot("findings")
