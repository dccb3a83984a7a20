"""Audits, stalled zones, switches in flight and overload on a cluster of real processes."""

import contextlib
import signal

from .harness import wait_until


def read_latest(cluster):
    return cluster.read_estimate("latest").json()


def wait_for_outcome(cluster, snapshot_id):
    wait_until(lambda: cluster.send_request("GET", f"/v1/estimates/{snapshot_id}").ok, f"{snapshot_id} is decided")
    return cluster.read_estimate(snapshot_id).json()


def get_stale_zones(estimate):
    return {zone["id"]: zone["last_fresh_snapshot_id"] for zone in estimate["zones"] if zone["status"] == "stale"}


@contextlib.contextmanager
def pause_all_workers(cluster):
    with contextlib.ExitStack() as stack:
        for name in cluster.get_pids():
            if name.startswith("worker"):
                cluster.signal_node(name, signal.SIGSTOP)
                stack.callback(cluster.signal_node, name, signal.SIGCONT)
        yield


def test_switch_sent_with_every_snapshot_costs_none_and_passes_the_audit(cluster, run_gridse):
    cluster.publish_snapshots(5, "--switch-every", 1, "--switch-lead-ms", 20)
    estimate = read_latest(cluster)
    assert estimate["topology_version"] >= 5

    assert "confirmed" in run_gridse("audit", "--cluster", cluster.cluster_file, estimate["snapshot_id"]).stdout
    result = run_gridse("audit", "--cluster", cluster.cluster_file, 2 * estimate["snapshot_id"], check=False)
    assert result.returncode == 1
    assert "undecided" in result.stderr


def test_filters_select_part_of_the_weights(cluster):
    cluster.publish_snapshots(2)
    estimate = read_latest(cluster)

    def read_rows(query):
        columns = cluster.send_request("GET", f"/v1/estimates/{estimate['snapshot_id']}/weights{query}").json()
        return set(zip(*columns.values(), strict=True))

    assert set() < read_rows(f"?feeder={estimate['zones'][0]['feeder_id']}") < read_rows("") == read_rows("?area=0")
    for query in ("?area=99", "?feeder=-1"):
        assert cluster.send_request("GET", f"/v1/estimates/latest/weights{query}").status_code == 404


def test_zone_stalled_on_both_twins_is_the_only_stale_one(cluster, run_gridse):
    cluster.publish_snapshots(1)
    fresh = read_latest(cluster)
    feeder_ids = [zone["feeder_id"] for zone in fresh["zones"]]
    zone_id = max(fresh["zones"], key=lambda zone: feeder_ids.count(zone["feeder_id"]))["id"]
    cluster.stop_process()
    with (cluster.directory / "cluster.toml").open("a") as config:
        config.write(f"\n[inject_zone_stall]\nzone_id = {zone_id}\nduration_ms = 3000\nsnapshot_interval = 1\n")
    cluster.start_process()
    cluster.wait_until_ready()

    with cluster.start_replay():
        wait_until(lambda: read_latest(cluster) != fresh, "another estimate is published")
        first_id = read_latest(cluster)["snapshot_id"]
        for snapshot_id in range(first_id, first_id + 8000, 2000):
            assert get_stale_zones(wait_for_outcome(cluster, snapshot_id)) == {zone_id: fresh["snapshot_id"]}
    run_gridse("audit", "--cluster", cluster.cluster_file, first_id)


def test_snapshots_are_skipped_while_no_worker_runs_and_leave_no_backlog(cluster):
    with cluster.start_replay():
        cluster.wait_for_first_estimate()
        with pause_all_workers(cluster):
            skipped = wait_for_outcome(cluster, read_latest(cluster)["snapshot_id"] + 6000)
        assert "no worker" in skipped["reason"]
        assert get_stale_zones(wait_for_outcome(cluster, skipped["snapshot_id"] + 4000)) == {}
