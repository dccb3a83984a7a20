"""Checks a gridse cluster's promises from outside. Exits with 0 if all hold, 1 if not, and 2 if it cannot run."""

import argparse
import os
import signal
import sqlite3
import sys
from pathlib import Path

from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.workload.client import WorkloadError
from gridse_check.promises.workload.runner import WorkloadOptions, run_workload


def parse_existing_path(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file")
    return Path(text)


def add_workload_arguments(command: argparse.ArgumentParser) -> None:
    command.add_argument("network", type=parse_existing_path, help="the network file")
    command.add_argument("--cluster", type=parse_existing_path, required=True, help="the cluster's cluster.json")
    command.add_argument("--updates", type=parse_existing_path, required=True, help="snapshots with switching")
    command.add_argument("--record", type=Path, required=True, help="the record file to create")
    command.add_argument(
        "--seed", type=int, default=WorkloadOptions.seed, help="of request timing (default: %(default)s)"
    )
    command.add_argument(
        "--recovery-timeout-s",
        type=float,
        default=WorkloadOptions.recovery_timeout_s,
        help="how long a topology change or a final read is retried (default: %(default)s)",
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m gridse_check.promises", description=__doc__)
    parser.set_defaults(snapshots=None, scope=None, start_time_ms=None)
    commands = parser.add_subparsers(dest="command", required=True)
    description = "Load a test cluster, record its responses and check them. This publishes estimates and switches."
    run = commands.add_parser("run", help=description, description=description)
    add_workload_arguments(run)
    run.add_argument("--snapshots", type=int, default=60, help="SIGINT and SIGTERM stop earlier (default: %(default)s)")
    description = "Read and check some substations of a cluster that `gridse replay` loads. This changes nothing."
    observe = commands.add_parser("observe", help=description, description=description)
    add_workload_arguments(observe)
    observe.add_argument("--scope", type=parse_existing_path, required=True, help="scope.json of `generate --part`")
    observe.add_argument("--start-time-ms", type=int, required=True, help="that of the replay")
    check = commands.add_parser("check", help="Check an existing record.")
    check.add_argument("record", type=parse_existing_path)
    for command in (run, observe, check):
        command.add_argument("--jobs", type=int, help="processes that solve snapshots (default: one per core)")
    return parser.parse_args()


def record_run(arguments: argparse.Namespace) -> None:
    paths = arguments.cluster, arguments.network, arguments.updates, arguments.record
    timeout_s = arguments.recovery_timeout_s
    options = WorkloadOptions(*paths, arguments.seed, timeout_s, arguments.scope, arguments.start_time_ms)
    with run_workload(options) as schedule:
        snapshot_count = schedule.scenario_count if arguments.scope else arguments.snapshots
        print(f"Recording {snapshot_count} snapshots from {schedule.first_snapshot_id}", file=sys.stderr)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            schedule.sleep_until(schedule.first_snapshot_id + (snapshot_count - 0.5) * schedule.period_ms)
        except KeyboardInterrupt:
            print("Interrupted", file=sys.stderr)
        print("Reading every outcome again", file=sys.stderr)


def main() -> int:
    arguments = parse_arguments()
    # The worker processes already use every core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        if arguments.command != "check":
            record_run(arguments)
        print(f"Checking {arguments.record}", file=sys.stderr)
        findings = check_record(arguments.record, arguments.jobs)
    except (OSError, ValueError, sqlite3.Error, WorkloadError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(findings.format_report())
    return 0 if findings.has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
