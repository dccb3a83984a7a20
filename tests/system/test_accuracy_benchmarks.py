"""Runs each command of benchmarks/accuracy, with its full-size limits, on fewer or smaller networks."""

import os
import subprocess
import sys

import pytest

CORE_COUNT = len(os.sched_getaffinity(0))
ERROR_RATIO_VARIANTS = [
    "default",
    "sparse-metering",
    "dense-meshing",
    "extreme-loading",
    "sensor-dropout",
    "stream-dropout",
    "switching",
    "combined",
]
COMMANDS = [
    "random_networks.py --networks=100",
    "interval_coverage.py --scale=0.02 --networks=20 --snapshots=25 --declare-exact-model",
    "interval_coverage.py --scale=0.2 --networks=6 --snapshots=12",
    "gross_errors.py --scale=0.1 --networks=10",
    "false_positives.py --scale=0.1 --networks=10",
    "checker_limits.py --scale=0.05 --networks=4 --snapshots=4",
    "stale_feeders.py --networks=1",
    "events.py --networks=240",
    "switch_states.py --scale=0.1 --networks=8",
    *(f"error_ratio.py --scale=0.05 --networks=4 --variant={variant}" for variant in ERROR_RATIO_VARIANTS),
]


@pytest.mark.parametrize("command", COMMANDS)
def test_benchmark_meets_its_limits(pytestconfig, gridse_binary, tmp_path, command):
    script_name, *options = command.split()
    script = pytestconfig.rootpath / "benchmarks/accuracy" / script_name
    options += [f"--gridse={gridse_binary}", f"--save-failures={tmp_path}", f"--jobs={max(2, CORE_COUNT // 4)}"]

    process = subprocess.run([sys.executable, script, *options], capture_output=True, text=True)

    assert process.returncode == 0, process.stdout + process.stderr
