"""Runs the replayer and the main job benchmark against a real cluster."""

import json
import os
import subprocess

import pytest


def test_replay_on_a_changed_topology_gives_the_same_errors_in_either_format(cluster):
    rms_errors = []
    for wire_format in ("binary", "json"):
        cluster.publish_snapshots(4, "--switch-every", 1, "--frames", wire_format, "--estimates", wire_format)
        rms_errors.append(json.loads((cluster.directory / "summary.json").read_text())["rms_phasor_error_pu"])
    assert 0 < rms_errors[0] < 1e-3
    assert rms_errors[1] == pytest.approx(rms_errors[0])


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
