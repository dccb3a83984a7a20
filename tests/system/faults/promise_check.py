"""Runs `faults.fault_run` on five kinds of deployment side by side, and prints one report. Requires root.

cd tests/system && ../../build/venv/bin/python -m faults.promise_check OUTPUT_DIRECTORY
"""

import argparse
import itertools
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from gridse_check.promises.checks.summary import merge_summaries, read_summary

from .fault_run import DEFAULT_BINARY


class Scenario(NamedTuple):
    core_share: int
    options: str
    generator_options: str


SMALL_OPTIONS = "--period-ms=1000 --solve-every=10 --activate-every=100 --poll-interval=0.2"
SCENARIOS = {
    "per-phase": Scenario(
        8,
        "--machines=3 --period-ms=2000 --solve-every=20 --activate-every=100 --poll-interval=0.2",
        "--scale=1 --three-phase --switch-every=10 --snapshots=21",
    ),
    "areas": Scenario(
        6,
        "--machines=5 --area-size=3000 --period-ms=2000 --solve-every=20 --activate-every=60 --poll-interval=0.2",
        "--scale=1 --switch-every=20 --snapshots=41",
    ),
    "sites": Scenario(
        2,
        f"--machines=5 --sites --area-size=1000 {SMALL_OPTIONS}",
        "--scale=0.05 --switch-every=10 --snapshots=41",
    ),
    "double-failures": Scenario(
        2,
        f"--machines=5 --tolerated-failures=2 --area-size=1000 {SMALL_OPTIONS}",
        "--scale=0.05 --switch-every=10 --snapshots=41",
    ),
    "telemetry": Scenario(
        2, f"--machines=3 --telemetry {SMALL_OPTIONS}", "--scale=0.05 --switch-every=10 --snapshots=61"
    ),
}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory for the logs and the records")
    parser.add_argument("--gridse", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--load-s", type=float, default=600, help="the time after which no round of faults begins")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--seed", type=int, default=1, help="of the first scenario's network and faults")
    return parser.parse_args()


def divide_cores(scenarios):
    """Returns each scenario's cores, of those that this process may use."""
    cores = sorted(os.sched_getaffinity(0))
    totals = list(itertools.accumulate((scenario.core_share for scenario in scenarios), initial=0))
    bounds = [len(cores) * total // totals[-1] for total in totals]
    return [cores[start : max(end, start + 1)] for start, end in itertools.pairwise(bounds)]


def start_scenario(arguments, name, cores):
    scenario, seed = SCENARIOS[name], arguments.seed + list(SCENARIOS).index(name)
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-m", "faults.fault_run"]
    command += [arguments.output_directory / name, f"--gridse={arguments.gridse}", *scenario.options.split()]
    command += ["--calibrate", "--rounds=10000", f"--end-time-s={time.time() + arguments.load_s}"]
    command += [f"--jobs={len(cores)}", f"--seed={seed}"]
    command += ["--", "--conditions=field", f"--seed={seed}", *scenario.generator_options.split()]
    with (arguments.output_directory / f"{name}.log").open("w") as log:
        return subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    core_lists = divide_cores(SCENARIOS[name] for name in arguments.scenarios)
    processes = {
        name: start_scenario(arguments, name, cores)
        for name, cores in zip(arguments.scenarios, core_lists, strict=True)
    }
    for name, process in processes.items():
        print(f"{name}: {'FAILED' if process.wait() else 'passed'}; see {arguments.output_directory / name}.log")
    if paths := sorted(arguments.output_directory.glob("*/summary.json")):
        print(merge_summaries(list(map(read_summary, paths))).format_report())
    return int(any(process.returncode for process in processes.values()))


if __name__ == "__main__":
    sys.exit(main())
