"""Snapshots become durable estimates, end to end."""

import json
import re

from .harness import SMALL_SCALE


def test_demo_publishes_every_snapshot_while_ties_switch(run_gridse, base_port, tmp_path):
    summary_file = tmp_path / "summary.json"
    demo_arguments = ("--demo", *SMALL_SCALE, "--snapshots", 8, "--summary", summary_file)
    output = run_gridse("up", *demo_arguments, "--data-dir", tmp_path, "--base-port", base_port).stdout
    lines = re.findall(r"snapshot (\d+) +hit .* topology (\d+)", output)
    assert len(lines) == 8, output
    first_id = int(lines[0][0])
    assert [int(snapshot_id) for snapshot_id, _ in lines] == list(range(first_id, first_id + 16000, 2000))
    assert len({topology_version for _, topology_version in lines}) > 1
    summary = json.loads(summary_file.read_text())
    assert summary["rms_error_pu"] < min(1e-3, 3 * summary["rms_sigma_pu"])


def test_demo_runs_under_field_conditions_by_default(run_gridse, base_port, tmp_path):
    def measure_error(directory, *arguments):
        paths = ("--summary", tmp_path / "summary.json", "--data-dir", tmp_path / directory)
        run_gridse("up", "--demo", *SMALL_SCALE, "--snapshots", 1, "--base-port", base_port, *paths, *arguments)
        return json.loads((tmp_path / "summary.json").read_text())["rms_error_pu"]

    assert measure_error("default") == measure_error("field", "--conditions=field") > 0


def test_acknowledged_estimates_survive_sigkill_of_every_process(cluster):
    acknowledged = {}
    with cluster.start_replay("--switch-every", 2) as replay:
        for _ in range(4):
            line = replay.stdout.readline()
            match = re.search(r"snapshot (\d+) +hit", line)
            assert match, line
            acknowledged[match[1]] = cluster.read_estimate(match[1]).content
        cluster.kill_all_processes()

    cluster.start_process()
    cluster.wait_until_ready()
    for gateway_index in range(2):
        for snapshot_id, expected in acknowledged.items():
            assert cluster.read_estimate(snapshot_id, gateway_index).content == expected
    cluster.publish_snapshots(2)


def test_pausing_one_worker_costs_no_snapshot(cluster):
    with cluster.expect_hits(6):
        cluster.wait_for_first_estimate()
        cluster.pause_node("worker-0", duration_s=3)
