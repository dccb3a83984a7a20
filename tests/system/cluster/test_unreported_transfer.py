"""A hypothesis that spans two feeders gives the same estimate on a cluster as offline."""

import time

import pytest

from gridse_check.reference.dataset import apply_update, read_scenarios
from gridse_check.simulation import PowerFlow
from test_hypotheses import create_metered_pair

from .harness import wait_until

PERIOD_MS = 2000


@pytest.mark.parametrize("options", [[], ["--area-size=40"]], ids=["one_area", "two_areas"])
def test_transfer_is_named_and_passes_the_audit(case, start_cluster, run_gridse, tmp_path, options):
    grid = create_metered_pair(substation_count=2)
    case.write_files(grid.dataset)
    cluster = start_cluster("--period-ms", PERIOD_MS, *options, network=case.directory / "input.json")
    frame = {"version": "1.0", "type": "update", "is_batch": False, "attributes": {}}
    frame["data"] = PowerFlow(apply_update(grid.dataset, grid.build_transfer(25))).simulate_readings()

    def publish_snapshot():
        """Returns the next estimate, or None if it is skipped or has a stale zone."""
        snapshot_id = (int(time.time() * 1000) // PERIOD_MS + 1) * PERIOD_MS
        for index in range(2):
            cluster.send_request("POST", f"/v1/snapshots/{snapshot_id}/streams/default", index, json=frame)
        path = f"/v1/estimates/{snapshot_id}"
        wait_until(lambda: cluster.send_request("GET", path).ok, "the snapshot is decided")
        outcome = cluster.exchange_json("GET", path)
        is_fresh = outcome["status"] == "published" and all(zone["status"] == "fresh" for zone in outcome["zones"])
        return outcome if is_fresh else None

    estimate = wait_until(publish_snapshot, "an estimate is complete")

    naming_ids = {
        zone["feeder_id"]
        for zone in estimate["zones"]
        if zone.get("suspect_element_id") in (grid.tie, grid.lines[1][25])
    }
    assert len(naming_ids) == 2
    assert "confirmed" in run_gridse("audit", "--cluster", cluster.cluster_file, estimate["snapshot_id"]).stdout
    directory = tmp_path / "export"
    run_gridse(
        "export", "--cluster", cluster.cluster_file, "--snapshot", estimate["snapshot_id"], "--output", directory
    )
    paths = directory / "input.json", "--updates", directory / "updates.json", "--output", directory / "offline.json"
    run_gridse("estimate", *paths)
    (offline,) = read_scenarios(directory / "offline.json")
    buses = estimate["buses"]
    assert {node["id"]: (node["u_pu"], node["u_sigma_pu"]) for node in offline["node"]} == dict(
        zip(buses["id"], zip(buses["u_pu"], buses["u_sigma_pu"], strict=True), strict=True)
    )
