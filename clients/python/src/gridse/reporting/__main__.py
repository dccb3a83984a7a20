"""The command gridse-report."""

import argparse
import sys
import tempfile
from datetime import datetime
from pathlib import Path
from typing import get_args

from gridse.client import AggregateTable, Client
from gridse.errors import GridseError
from gridse.reporting.alarms import read_alarms
from gridse.reporting.compliance import WEEK_MS
from gridse.reporting.source import AggregateSource
from gridse.reporting.voltage_limits import load_limits

_TIMEOUT_S = 60
_TABLES = (*get_args(AggregateTable), "alarms")


def _parse_time(text: str) -> int:
    try:
        return int(text) if text.isdecimal() else round(1000 * datetime.fromisoformat(text).timestamp())
    except ValueError:
        raise argparse.ArgumentTypeError(f"expected Unix milliseconds or ISO 8601, got {text!r}") from None


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="gridse-report", description="Report or export a cluster's history.")
    parser.add_argument("--cluster", type=Path, required=True, help="path of cluster.json")
    parser.add_argument("--output", type=Path, required=True, help="a .html report, or a .parquet file of all rows")
    parser.add_argument("--from", dest="from_ms", type=_parse_time, help="default: a week before --to")
    parser.add_argument("--to", dest="to_ms", type=_parse_time, help="exclusive (default: the newest aggregate's end)")
    parser.add_argument("--limits", default="en-50160", help="of a report: en-50160, ansi-c84.1 or a TOML file")
    parser.add_argument("--table", default="aggregates", choices=_TABLES, help="of a Parquet file")
    arguments = parser.parse_args()
    if arguments.output.suffix.lower() not in {".html", ".parquet"}:
        parser.error(f"--output: expected the suffix .html or .parquet, got {arguments.output.suffix!r}")
    return arguments


def _write_output(arguments: argparse.Namespace, source: AggregateSource, path: Path) -> str:
    """Return a summary."""
    end_ms = source.complete_time_ms if arguments.to_ms is None else arguments.to_ms
    from_ms = max(end_ms - WEEK_MS, 0) if arguments.from_ms is None else arguments.from_ms
    if from_ms >= end_ms:
        raise GridseError(f"--from: expected a time before {end_ms}, got {from_ms}")
    source.add_former_elements(from_ms, end_ms)
    if path.suffix.lower() == ".parquet" and arguments.table == "alarms":
        alarms = read_alarms(source, from_ms, end_ms - 1)
        alarms.to_parquet(path, index=False)
        return f"{len(alarms)} alarms"
    if path.suffix.lower() == ".parquet":
        from gridse.reporting.parquet import write_parquet

        return f"{write_parquet(source, arguments.table, from_ms, end_ms - 1, path)} rows"
    from gridse.reporting.report import write_report

    compliance = write_report(source, load_limits(arguments.limits), from_ms, end_ms - 1, path)
    return f"a report of {compliance['bus_id'].nunique()} buses"


def main() -> None:
    arguments = _parse_arguments()
    try:
        with (
            Client.from_cluster_file(arguments.cluster, timeout_s=_TIMEOUT_S) as client,
            tempfile.TemporaryDirectory(dir=arguments.output.parent) as directory,
        ):
            path = Path(directory, arguments.output.name)
            summary = _write_output(arguments, AggregateSource(client), path)
            path.replace(arguments.output)
    except ModuleNotFoundError as error:
        sys.exit(f"gridse-report: {error}; install gridse[report]")
    except (GridseError, OSError) as error:
        sys.exit(f"gridse-report: {error}")
    print(f"Wrote {summary} to {arguments.output}")


if __name__ == "__main__":
    main()
