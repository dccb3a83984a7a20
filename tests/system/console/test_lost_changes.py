"""The console after a restore or a recovery that has lost topology changes."""

import shutil

import pytest
from playwright.sync_api import expect

from cluster.release_fixture import run_cluster
from cluster.test_backup_faults import PERMANENT_SEGMENT, corrupt_content
from cluster.test_lost_archive import back_up_first_archive
from gridse_check.reference.dataset import write_dataset

from .test_switch_states import NETWORK, get_switch_row, post_change, publish_estimate

LOAD = NETWORK.loads[NETWORK.nodes[1]]
TIMING = "period_ms = 250\n"


def expect_load_state(console, expected_state):
    console.search_element(str(LOAD))
    expect(get_switch_row(console, LOAD).locator("td").nth(1)).to_have_text(expected_state)


@pytest.mark.parametrize("is_activated", [False, True])
def test_console_loads_without_the_first_archive(gridse_binary, run_gridse, open_console, tmp_path, is_activated):
    backup, restored_directory = tmp_path / "backup", tmp_path / "restored"
    write_dataset(tmp_path / "input.json", NETWORK.dataset)
    with run_cluster(gridse_binary, tmp_path, timing=TIMING) as original:
        if is_activated:
            original.exchange_json("POST", "/v1/models?request_id=model", data=(tmp_path / "input.json").read_bytes())
        post_change(original, {"sym_load": [{"id": LOAD, "status": 0}]})
        archive = back_up_first_archive(
            original, run_gridse, backup, {"line": [{"id": NETWORK.lines[0], "to_status": 1}]}
        )
    corrupt_content(backup / PERMANENT_SEGMENT, archive)
    restored_directory.mkdir()
    shutil.copy(tmp_path / "input.json", restored_directory)
    with run_cluster(gridse_binary, restored_directory, backup, allows_missing=True, timing=TIMING) as cluster:
        publish_estimate(cluster)
        with open_console(cluster) as console:
            expect_load_state(console, "Open")
            post_change(cluster, {"sym_load": [{"id": LOAD, "status": 1}]})
            expect_load_state(console, "Closed")


@pytest.mark.parametrize("new_change_count", [0, 8])
def test_open_console_forgets_a_change_that_a_recovery_has_dropped(
    gridse_binary, open_console, tmp_path, new_change_count
):
    """A single consensus node continues on an old disk as several do after `continue-without --accept-loss`."""
    write_dataset(tmp_path / "input.json", NETWORK.dataset)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        publish_estimate(cluster)
        cluster.stop_process()
        old_directory = shutil.copytree(tmp_path / "data", tmp_path / "old")
        cluster.start_process()
        cluster.wait_until_ready()
        for _ in range(5):  # The cluster can append a version of its own.
            post_change(cluster, {"sym_load": [{"id": LOAD, "status": 0}]})
        with open_console(cluster) as console:
            expect_load_state(console, "Open")
            console.page.route("**/topology/changes?*", lambda route: route.abort())
            console.page.wait_for_event("requestfailed", lambda request: "topology/changes" in request.url)
            cluster.stop_process()
            shutil.rmtree(tmp_path / "data")
            old_directory.rename(tmp_path / "data")
            cluster.start_process()
            cluster.wait_until_ready()
            for _ in range(new_change_count):
                post_change(cluster, {"line": [{"id": NETWORK.lines[0], "to_status": 1}]})
            console.page.wait_for_timeout(1000)
            console.page.unroute_all()
            publish_estimate(cluster)
            expect_load_state(console, "Closed")
