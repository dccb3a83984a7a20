"""Runs the promise checker against machines on this host, under random faults. Requires root.

cd tests/system && ../../build/venv/bin/python -m faults.fault_run OUTPUT_DIRECTORY [-- GENERATOR_OPTION...]
"""

import argparse
import contextlib
import os
import random
import subprocess
import sys
import time
import traceback
from collections import Counter
from pathlib import Path

from gridse_check.promises.checks.findings import Check
from gridse_check.promises.checks.runner import check_record

from .deployment import PERIOD_MS, pause_processes, start_deployment
from .local_machines import SUBNET, LocalMachine, build_isolation_command, keep_powered_off

DEFAULT_BINARY = Path(__file__).resolve().parents[3] / "build/release/gridse"
DEFAULT_GENERATOR_OPTIONS = "--preset=cuvara", "--scale=0.02", "--snapshots=61", "--switch-every=2"
NETWORK_FAULTS = "partition", "one-way partition", "broken link", "packet loss"
# Their number has no common factor with that of NETWORK_FAULTS.
MACHINE_FAULTS = (
    "power loss",
    "paused machine",
    "empty disk",
    "old disk",
    "power loss of all machines",
    "corrupt disk",
    "full disk",
    "clock ahead",
    "clock behind",
)
CLOCK_OFFSETS_S = 2, 60, 86_400
CALIBRATION_TIMEOUT_PERIODS = 600


class FaultInjector:
    """Each round overlaps one fault of a machine, one of the network and several of single nodes."""

    def __init__(self, deployment, seed, period_ms):
        self.counts = Counter()
        self._deployment, self._rng, self._period_s = deployment, random.Random(seed), period_ms / 1000

    def _log_fault(self, kind, target):
        self.counts[kind] += 1
        print(f"{1000 * time.time():.0f} {kind}: {target}", flush=True)

    def _wait_for_snapshot_in_flight(self):
        time.sleep(self._period_s - time.time() % self._period_s + self._rng.uniform(0, 0.1 * self._period_s))

    def _inject_node_faults(self, machines, count):
        for _ in range(count):
            machine = self._rng.choice(machines)
            name, kind = self._rng.choice(machine.get_node_names()), self._rng.choice(["kill", "pause"])
            if self._rng.random() < 0.5:
                self._wait_for_snapshot_in_flight()
            self._log_fault(kind, name)
            # A node that has just exited by itself has no process.
            with contextlib.suppress(ProcessLookupError, KeyError):
                if kind == "kill":
                    machine.kill_node(name)
                else:
                    machine.pause_node(name, self._rng.uniform(0.05, 1) * self._period_s)

    def _inject_network_fault(self, kind, stack):
        machine, *others = self._rng.sample(self._deployment.machines, len(self._deployment.machines))
        others = others[:1] if kind == "broken link" else others
        self._log_fault(kind, machine.host)
        stack.enter_context(machine.drop_packets(others, 10 if kind == "packet loss" else 100))
        for other in others if kind in ("partition", "broken link") else ():
            stack.enter_context(other.drop_packets([machine]))

    def _inject_machine_fault(self, kind, machine, stack):
        self._log_fault(kind, machine.host)
        if kind == "paused machine":
            stack.enter_context(pause_processes(list(machine.get_pids().values())))
        elif kind == "full disk":
            stack.enter_context(machine.fill_disk())
        elif kind in ("clock ahead", "clock behind"):
            machine.set_clock_offset(self._rng.choice(CLOCK_OFFSETS_S) * (1 if kind == "clock ahead" else -1))
            stack.callback(machine.set_clock_offset, 0)
        elif kind == "power loss of all machines":
            stack.enter_context(keep_powered_off(self._deployment.machines))
        else:
            stack.enter_context(keep_powered_off([machine]))
        if kind == "empty disk":
            machine.format_disk()
        elif kind == "old disk":
            machine.restore_disk_image()
        elif kind == "corrupt disk":
            machine.corrupt_disk()

    def _run_round(self, machine_fault, network_fault):
        """Begins and ends with a healthy cluster, so that only one disk at a time is lost."""
        machine, *others = self._rng.sample(self._deployment.machines, len(self._deployment.machines))
        if machine_fault == "old disk":
            with keep_powered_off([machine]):
                machine.save_disk_image()
            self._deployment.wait_for_recovery()
        with contextlib.ExitStack() as stack:
            self._wait_for_snapshot_in_flight()
            self._inject_network_fault(network_fault, stack)
            self._inject_node_faults([machine, *others], count=4)
            self._wait_for_snapshot_in_flight()
            self._inject_machine_fault(machine_fault, machine, stack)
            self._inject_node_faults(others, count=0 if machine_fault == "power loss of all machines" else 4)
        self._deployment.wait_for_recovery()
        self._inject_node_faults([machine, *others], count=4)
        self._deployment.wait_for_recovery()

    def run_rounds(self, round_count):
        """Returns False if the cluster failed to recover, so that the record is checked all the same."""
        try:
            self._deployment.wait_for_complete_estimate()
            for index in range(round_count):
                self._run_round(
                    MACHINE_FAULTS[index % len(MACHINE_FAULTS)], NETWORK_FAULTS[index % len(NETWORK_FAULTS)]
                )
        except AssertionError:
            traceback.print_exc()
            return False
        return True


def replay_until_calibrated(deployment, generator_options, period_ms):
    """A calibration needs minutes without an activation and with a running coordinator, which the rounds never give."""
    options = [option for option in generator_options if not option.startswith(("--snapshots", "--switch-"))]
    command = [deployment.binary, "replay", "--cluster", deployment.cluster_file, *options]
    deadline = time.monotonic() + CALIBRATION_TIMEOUT_PERIODS * period_ms / 1000
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replay:
        try:
            while not deployment.is_calibrated():
                assert replay.poll() is None, f"gridse replay exited with {replay.returncode}"
                assert time.monotonic() < deadline, f"no calibration after {CALIBRATION_TIMEOUT_PERIODS} periods"
                time.sleep(1)
        finally:
            replay.kill()
    # The replayer may have sent frames ahead, and the record must have every frame of its snapshots.
    time.sleep(3 * period_ms / 1000)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output_directory", type=Path, help="a new directory for the workload, the logs and the record")
    parser.add_argument("generator_options", nargs="*", help=f"override {' '.join(DEFAULT_GENERATOR_OPTIONS)}")
    parser.add_argument("--gridse", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=36, help="each has 10 to 14 faults; 36 give every combination")
    parser.add_argument("--period-ms", type=int, default=PERIOD_MS)
    parser.add_argument("--area-size", type=int, default=40_000)
    parser.add_argument("--activate-every", type=int, default=20, metavar="N")
    parser.add_argument("--calibrate", action="store_true", help="first replay until the cluster has a calibration")
    parser.add_argument("--solve-every", type=int, default=1, metavar="N")
    parser.add_argument("--skip-contradicted", action="store_true", help="as for the checker")
    parser.add_argument("--jobs", type=int, help="processes that check estimates (default: one per core)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--is-isolated", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_intermixed_args()


def main():
    arguments = parse_arguments()
    if not arguments.is_isolated:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        os.execvp(
            "unshare", build_isolation_command(sys.executable, "-m", __spec__.name, "--is-isolated", *sys.argv[1:])
        )
    binary, directory = arguments.gridse.resolve(), arguments.output_directory.resolve()
    options = dict(option.partition("=")[::2] for option in (*DEFAULT_GENERATOR_OPTIONS, *arguments.generator_options))
    generator_options = [f"{name}={value}" if value else name for name, value in options.items()]
    subprocess.run([binary, "generate", *generator_options, "--output", directory / "workload"], check=True)
    with start_deployment(
        binary,
        directory / "workload",
        directory / "deployment",
        init_options=[f"--area-size={arguments.area_size}"],
        period_ms=arguments.period_ms,
        hosts=[f"{SUBNET}.{index + 1}" for index in range(arguments.machines)],
        create_machine=LocalMachine,
    ) as deployment:
        deployment.has_stream_outages = "--conditions" in options
        if arguments.calibrate:
            replay_until_calibrated(deployment, generator_options, arguments.period_ms)
        injector = FaultInjector(deployment, arguments.seed, arguments.period_ms)
        with deployment.run_workload(arguments.seed, arguments.activate_every):
            has_recovered = injector.run_rounds(arguments.rounds)
    findings = check_record(
        deployment.record_path, arguments.jobs, arguments.solve_every, arguments.skip_contradicted
    ).findings
    findings.coverage.update({f"faults: {kind}": count for kind, count in injector.counts.items()})
    findings.add_result(Check.OUTCOMES, has_recovered, "the cluster did not recover from a round", evidence_count=0)
    print(findings.format_report())
    return 0 if findings.has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
