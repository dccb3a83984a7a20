"""Runs each command of benchmarks/accuracy, with its full-size limits, on fewer or smaller networks."""

import subprocess
import sys

import pytest

BENCHMARK_OPTIONS = {
    "random_networks": ["--networks=100"],
    "interval_coverage": ["--scale=0.02", "--networks=20", "--snapshots=25"],
    "bad_data": ["--scale=0.1", "--networks=10"],
    "switch_states": ["--scale=0.1", "--networks=8"],
    "error_ratio": ["--scale=0.05", "--networks=4"],
}


@pytest.mark.parametrize("name", BENCHMARK_OPTIONS)
def test_benchmark_meets_its_limits(pytestconfig, gridse_binary, tmp_path, name):
    script = pytestconfig.rootpath / f"benchmarks/accuracy/{name}.py"
    options = [f"--gridse={gridse_binary}", f"--save-failures={tmp_path}", "--jobs=2", *BENCHMARK_OPTIONS[name]]

    process = subprocess.run([sys.executable, script, *options], capture_output=True, text=True)

    assert process.returncode == 0, process.stdout + process.stderr
