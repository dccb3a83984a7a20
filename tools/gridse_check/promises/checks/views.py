"""Checks that CSV, the binary form and the buses' histories repeat the JSON estimate bit for bit."""

import bisect
import csv
import io
from collections import defaultdict
from typing import Any, NamedTuple
from urllib.parse import parse_qs, urlsplit

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.history import History
from gridse_check.promises.record import FINAL_READER, Kind, Operation, Record, Run

HISTORY_COLUMNS = "topology_version", "status", "u_pu", "u_angle", "u_sigma_pu", "reason"

HistoryRows = dict[int, set[tuple[Any, ...]]]
"""By bus ID, each distinct row that a history had for one snapshot, with HISTORY_COLUMNS."""


class HistoryRange(NamedTuple):
    bus_id: int
    first_snapshot_id: int
    last_snapshot_id: int


def _parse_csv_value(text: str, expected: object) -> object:
    if isinstance(expected, bool):
        return {"true": True, "false": False}.get(text)
    return None if not text else text if isinstance(expected, str) else float(text)


def _is_equal_csv(body: bytes, estimate: Document) -> bool:
    names, *rows = csv.reader(io.StringIO(body.decode()))
    labels = {name: [estimate[name]] * len(estimate["buses"]["id"]) for name in ("snapshot_id", "topology_version")}
    expected = labels | estimate["buses"]
    if sorted(names) != sorted(expected) or len(rows) != len(expected["id"]):
        return False
    columns = zip(names, zip(*rows, strict=True), strict=True)
    return all(list(map(_parse_csv_value, texts, expected[name])) == expected[name] for name, texts in columns)


def _drop_nulls(document: Document) -> Document:
    """JSON omits a zone's member that the binary form has as null."""
    zones = [{name: value for name, value in zone.items() if value is not None} for zone in document.get("zones", [])]
    return document | {"zones": zones}


def check_formats(record: Record, estimate: Document, findings: Findings) -> None:
    reads = record.read_operations(Kind.CSV, Kind.BINARY, snapshot_id=estimate["snapshot_id"])
    for digest, read in {read.response_digest: read for read in reads if read.is_ok}.items():
        if read.kind == Kind.CSV:
            is_equal = _is_equal_csv(record.read_body(digest), estimate)
        else:
            is_equal = _drop_nulls(record.read_document(digest)) == _drop_nulls(estimate)
        findings.add_result(Check.FORMATS, is_equal, f"the {read.kind} form of {read} differs from the JSON estimate")


def check_history_rows(estimate: Document, rows_by_bus: HistoryRows, findings: Findings) -> None:
    buses = estimate["buses"]
    for index, bus_id in enumerate(buses["id"]):
        for row in rows_by_bus.get(bus_id, ()):
            expected = estimate["topology_version"], *(buses[name][index] for name in HISTORY_COLUMNS[1:])
            message = f"snapshot {estimate['snapshot_id']}: a history of bus {bus_id} has {row}; expected {expected}"
            findings.add_result(Check.HISTORIES, row == expected, message)


def parse_history_range(read: Operation) -> HistoryRange:
    url = urlsplit(read.path)
    query = parse_qs(url.query)
    return HistoryRange(int(url.path.split("/")[3]), int(query["from"][0]), int(query["to"][0]))


def collect_history_rows(record: Record, history: History, run: Run, findings: Findings) -> dict[int, HistoryRows]:
    """Checks that each history has no gap, and every outcome acknowledged before it. Returns rows by snapshot ID."""
    acknowledgements = list(history.acknowledgements.values())
    rows_by_snapshot: dict[int, HistoryRows] = defaultdict(lambda: defaultdict(set))
    for read in filter(lambda read: read.is_ok, record.read_operations(Kind.HISTORY)):
        table, (bus_id, first_id, last_id) = (
            record.read_document(read.response_digest)["history"],
            parse_history_range(read),
        )
        earlier = acknowledgements[: bisect.bisect_left(acknowledgements, read.start_ms, key=lambda a: a[0].end_ms)]
        required_ids = {label.snapshot_id for _, label, _ in earlier if first_id <= label.snapshot_id <= last_id}
        ids = table["snapshot_id"]
        is_complete = ids == list(range(first_id, last_id + 1, run.period_ms))[: len(ids)] and required_ids <= set(ids)
        message = f"{read} has {len(ids)} rows up to {ids[-1:]}; expected all up to {max(required_ids, default=None)}"
        findings.add_result(Check.HISTORIES, is_complete, message, evidence_count=0)
        for snapshot_id, *row in zip(ids, *(table[name] for name in HISTORY_COLUMNS), strict=True):
            rows_by_snapshot[snapshot_id][bus_id].add(tuple(row))
    for snapshot_id, rows_by_bus in rows_by_snapshot.items():
        if (first := history.acknowledgements.get(snapshot_id)) and not first.label.is_published:
            rows = {row[1:5] for rows in rows_by_bus.values() for row in rows}
            message = f"snapshot {snapshot_id} is skipped, and its histories have {rows}"
            findings.add_result(Check.HISTORIES, rows == {("skipped", None, None, None)}, message)
    return {snapshot_id: dict(rows_by_bus) for snapshot_id, rows_by_bus in rows_by_snapshot.items()}


def check_final_views(record: Record, findings: Findings) -> None:
    """After the load has ended, the last attempt of each read must succeed."""
    for check, kinds in (Check.FORMATS, (Kind.CSV, Kind.BINARY)), (Check.HISTORIES, (Kind.HISTORY,)):
        reads = (read for read in record.read_operations(*kinds) if read.client == FINAL_READER)
        for read in {(read.kind, read.path, read.gateway_index): read for read in reads}.values():
            findings.add_result(check, read.is_ok, f"{read} has status {read.status}", evidence_count=0)
