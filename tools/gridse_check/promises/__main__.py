"""Checks a gridse cluster's promises from outside. Exits with 0 if all hold, 1 if not, and 2 if it cannot run."""

import argparse
import os
import signal
import sqlite3
import sys
from pathlib import Path

from gridse_check.promises.checks.findings import Findings
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.checks.summary import merge_summaries, read_summary, write_summary
from gridse_check.promises.workload.client import WorkloadError
from gridse_check.promises.workload.runner import GridOptions, WorkloadOptions, observe_area, run_workload

COMMANDS = {
    "run": "Load a test cluster, record its responses and check them. This publishes estimates and switches.",
    "observe": "Read and solve some substations of a cluster that `gridse replay` loads. This changes nothing.",
    "observe-area": "Read and check every bus of one area, without a solve. This changes nothing.",
    "check": "Check an existing record.",
    "merge": "Combine the summaries of several observers, and check that they agree.",
}


def parse_existing_path(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text} is not a file")
    return Path(text)


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text}")
    return int(text)


def add_grid_arguments(command: argparse.ArgumentParser) -> None:
    command.add_argument("network", type=parse_existing_path, help="the network file")
    command.add_argument("--updates", type=parse_existing_path, required=True, help="snapshots with switching")
    command.add_argument(
        "--poll-interval",
        type=float,
        default=GridOptions.poll_interval,
        help="the mean pause of each polling reader, in periods (default: %(default)s)",
    )


def add_workload_arguments(command: argparse.ArgumentParser) -> None:
    command.add_argument("--cluster", type=parse_existing_path, required=True, help="the cluster's cluster.json")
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
    parser.set_defaults(scope=None, start_time_ms=None, solve_every=1, activate_every=None, skip_contradicted=False)
    parser.set_defaults(aggregate_interval_ms=None)
    commands = parser.add_subparsers(dest="command", required=True)
    run, observe, area, check, merge = (
        commands.add_parser(name, help=text, description=text) for name, text in COMMANDS.items()
    )
    for command in (run, observe):
        add_grid_arguments(command)
    for command in (run, observe, area):
        add_workload_arguments(command)
    for command in (run, area):
        description = "SIGINT and SIGTERM stop earlier (default: %(default)s)"
        command.add_argument("--snapshots", type=parse_count, default=60, help=description)
    description = "activate a variant of the network and the network in turn, about every N snapshots (default: never)"
    run.add_argument("--activate-every", type=parse_count, metavar="N", help=description)
    description = "the cluster's aggregate interval, to check its aggregates too"
    run.add_argument("--aggregate-interval-ms", type=parse_count, metavar="MS", help=description)
    observe.add_argument("--scope", type=parse_existing_path, required=True, help="scope.json of `generate --part`")
    observe.add_argument("--start-time-ms", type=int, required=True, help="that of the replay")
    area.add_argument("area", type=int, help="the area's ID")
    area.add_argument("--start-time-ms", type=int, help="of the first snapshot (default: in two periods)")
    area.add_argument("--no-audit", action="store_true", help="in area 0, omit the audits of the whole network")
    check.add_argument("record", type=parse_existing_path)
    merge.add_argument("summaries", type=parse_existing_path, nargs="+")
    for command in (run, observe, check):
        description = "solve every Nth estimate, and those next to a switching (default: %(default)s)"
        command.add_argument("--solve-every", type=parse_count, default=1, metavar="N", help=description)
        description = "do not solve a suspect estimate that a change was too late for"
        command.add_argument("--skip-contradicted", action="store_true", help=description)
    for command in (run, check):
        command.add_argument("--gridse", help="the executable that recomputes per-phase estimates (default: from PATH)")
    parser.set_defaults(gridse=None)
    for command in (run, observe, area, check):
        command.add_argument("--jobs", type=parse_count, help="processes that check estimates (default: one per core)")
        command.add_argument("--summary", type=Path, help="the file to write the result to, for `merge`")
    return parser.parse_args()


def record_run(arguments: argparse.Namespace) -> None:
    options = WorkloadOptions(
        arguments.cluster, arguments.record, arguments.seed, arguments.recovery_timeout_s, arguments.start_time_ms
    )
    if arguments.command == "observe-area":
        workload = observe_area(options, arguments.area, not arguments.no_audit)
    else:
        grid_options = GridOptions(
            arguments.network,
            arguments.updates,
            arguments.scope,
            arguments.poll_interval,
            arguments.activate_every,
            arguments.aggregate_interval_ms,
        )
        workload = run_workload(options, grid_options)
    with workload as schedule:
        snapshot_count = schedule.scenario_count if arguments.scope else arguments.snapshots
        print(f"Recording {snapshot_count} snapshots from {schedule.first_snapshot_id}", file=sys.stderr)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            schedule.sleep_until(schedule.first_snapshot_id + (snapshot_count - 0.5) * schedule.period_ms)
        except KeyboardInterrupt:
            print("Interrupted", file=sys.stderr)
        print("Reading every outcome again", file=sys.stderr)


def run_command(arguments: argparse.Namespace) -> Findings:
    if arguments.command == "merge":
        return merge_summaries([read_summary(path) for path in arguments.summaries])
    if arguments.command != "check":
        record_run(arguments)
    print(f"Checking {arguments.record}", file=sys.stderr)
    summary = check_record(
        arguments.record,
        arguments.jobs,
        arguments.solve_every,
        arguments.skip_contradicted,
        arguments.gridse or "gridse",
    )
    if arguments.summary:
        write_summary(summary, arguments.summary)
    return summary.findings


def main() -> int:
    arguments = parse_arguments()
    # The worker processes already use every core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        findings = run_command(arguments)
    except (OSError, ValueError, sqlite3.Error, WorkloadError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(findings.format_report())
    return 0 if findings.has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
