"""Checks the aggregates of a bus against its history, which the check `histories` ties to the estimates."""

import math
import statistics
from collections import defaultdict
from urllib.parse import parse_qs, urlsplit

from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.views import parse_history_range
from gridse_check.promises.record import FINAL_READER, Kind, Record, Run

# A sample is rounded to 2^-24, and so is the mean.
VALUE_TOLERANCE_PU = 2**-23
COLUMNS = "sample_count", "u_mean_pu", "u_min_pu", "u_max_pu"


def _compute_aggregates(record: Record, interval_ms: int) -> dict[int, dict[int, tuple[float, ...]]]:
    """Returns COLUMNS by bus ID and start time, from the final reader's histories."""
    aggregates: dict[int, dict[int, tuple[float, ...]]] = {}
    for read in record.read_operations(Kind.HISTORY):
        if read.client == FINAL_READER and read.is_ok:
            table, samples = record.read_document(read.response_digest)["history"], defaultdict(list)
            for snapshot_id, value in zip(table["snapshot_id"], table["u_pu"], strict=True):
                if value is not None:
                    samples[snapshot_id // interval_ms * interval_ms].append(value)
            aggregates[parse_history_range(read).bus_id] = {
                start_ms: (len(values), statistics.fmean(values), min(values), max(values))
                for start_ms, values in samples.items()
            }
    return aggregates


def check_aggregates(record: Record, run: Run, findings: Findings) -> None:
    """A response has exactly the intervals with a value that end by its `complete_time_ms`."""
    if not run.aggregate_interval_ms:
        return
    interval_ms, attempts = run.aggregate_interval_ms, record.read_operations(Kind.AGGREGATES)
    for read in {read.path: read for read in attempts if read.client == FINAL_READER}.values():
        findings.add_result(Check.AGGREGATES, read.is_ok, f"{read} has status {read.status}", evidence_count=0)
    expected_by_bus = _compute_aggregates(record, interval_ms)
    for read in filter(lambda read: read.is_ok, attempts):
        query = {name: int(values[0]) for name, values in parse_qs(urlsplit(read.path).query).items()}
        body = record.read_document(read.response_digest)
        table, end_ms = body["aggregates"], min(body["complete_time_ms"] or 0, query["to"])
        rows = {
            start_ms: row for start_ms, *row in zip(*(table[name] for name in ("start_time_ms", *COLUMNS)), strict=True)
        }
        if query["bus"] not in expected_by_bus:
            continue
        for start_ms in range(-(-query["from"] // interval_ms) * interval_ms, end_ms - interval_ms + 1, interval_ms):
            row, expected = rows.get(start_ms, ()), expected_by_bus[query["bus"]].get(start_ms, ())
            is_equal = len(row) == len(expected) and all(
                math.isclose(*pair, rel_tol=0, abs_tol=VALUE_TOLERANCE_PU) for pair in zip(row, expected, strict=True)
            )
            findings.add_result(Check.AGGREGATES, is_equal, f"{read} has {row} at {start_ms}; expected {expected}")
