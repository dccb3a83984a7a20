"""Runs the replayer and the main job benchmark against a real cluster."""

import contextlib
import json
import os
import subprocess
import time

import pytest


def test_replay_on_a_changed_topology_gives_the_same_errors_in_either_format(start_cluster, fixed_tolerances_file):
    cluster = start_cluster(network=fixed_tolerances_file)
    rms_errors = []
    for wire_format in ("binary", "json"):
        cluster.publish_snapshots(4, "--switch-every", 1, "--frames", wire_format, "--estimates", wire_format)
        rms_errors.append(json.loads((cluster.directory / "summary.json").read_text())["rms_phasor_error_pu"])
    assert 0 < rms_errors[0] < 1e-3
    assert rms_errors[1] == pytest.approx(rms_errors[0])


def test_parts_give_the_report_of_a_single_process(start_cluster, fixed_tolerances_file, run_gridse, tmp_path):
    cluster = start_cluster("--area-size=100", network=fixed_tolerances_file)
    assert len(cluster.send_request("GET", "/v1/areas").json()["areas"]) == 2
    cluster.publish_snapshots(4, "--switch-every=1")
    expected = json.loads((cluster.directory / "summary.json").read_text())

    options = "--snapshots=4", "--switch-every=1", f"--start-time-ms={1000 * time.time() + 4000:.0f}"
    records = [tmp_path / f"part{index}.jsonl" for index in range(2)]
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(cluster.start_replay(*options, f"--part={index}/2", f"--record={record}"))
            for index, record in enumerate(records)
        ]
        assert [process.wait() for process in processes] == [0, 0]
    run_gridse("replay-report", *records, "--summary", tmp_path / "summary.json")
    summary = json.loads((tmp_path / "summary.json").read_text())
    for key in ("snapshot_count", "hit_count", "rms_error_pu", "max_error_pu", "rms_phasor_error_pu", "rms_sigma_pu"):
        assert summary[key] == pytest.approx(expected[key], rel=0.01)


def test_benchmark_prints_its_figures_last_and_removes_its_files(gridse_binary, base_port, tmp_path, pytestconfig):
    script = pytestconfig.rootpath / "benchmarks/main_job.sh"
    output = subprocess.check_output(
        [script, "--scale=0.02", "--snapshots", "2", "--base-port", str(base_port)],
        env=os.environ | {"GRIDSE": str(gridse_binary), "TMPDIR": str(tmp_path)},
        text=True,
    )
    *_, hit_rate_line, wait_line = output.splitlines()
    assert hit_rate_line.endswith("of 2)")
    assert wait_line.startswith("wait: p50")
    assert not list(tmp_path.iterdir())


def test_inferred_buses_count_as_withheld_if_every_reading_was_sent(start_cluster, network_file, tmp_path):
    document = json.loads(network_file.read_text())
    document["gridse"]["excluded_sensors"] = document["gridse"]["streams"]["Almora-F01-meters"]
    (tmp_path / "excluded.json").write_text(json.dumps(document))
    cluster = start_cluster(network=tmp_path / "excluded.json")
    summary_file = cluster.directory / "summary.json"
    for option in ("--estimates=binary", "--estimates=json", "--part=0/1"):
        with cluster.start_replay("--snapshots=1", "--summary", summary_file, option) as replayer:
            replayer.communicate()
        assert replayer.returncode == 0
        statuses = cluster.send_request("GET", "/v1/estimates/latest").json()["buses"]["status"]
        assert "inferred" in statuses
        summary = json.loads(summary_file.read_text())
        assert (summary["hit_count"], summary["withheld_bus_count"]) == (0, len(statuses) - statuses.count("estimated"))


def test_lost_frame_is_a_miss_under_field_conditions(start_cluster, network_file, run_gridse, tmp_path):
    document = json.loads(network_file.read_text())
    streams = document["gridse"]["streams"]
    # The cluster refuses the frames of both streams, which no bus needs to be observable.
    streams["Almora-pmu"], streams["Belvara-pmu"] = streams["Belvara-pmu"], streams["Almora-pmu"]
    (tmp_path / "swapped.json").write_text(json.dumps(document))
    cluster = start_cluster(network=tmp_path / "swapped.json")
    record_file = tmp_path / "part.jsonl"
    with cluster.start_replay("--snapshots=1", "--conditions=field", "--part=0/1", "--record", record_file) as replayer:
        replayer.communicate()
    line = run_gridse("replay-report", record_file).stdout.splitlines()[0]
    assert " MISS " in line
    assert "800 buses  lost frame" in line
