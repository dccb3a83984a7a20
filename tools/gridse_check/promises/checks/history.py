"""Checks of the order and the repeatability of reads.

An outcome counts as acknowledged when any client has received it. A request that starts later must reflect it.
"""

import bisect
import itertools
from functools import cache
from http import HTTPStatus
from typing import NamedTuple

from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.record import FINAL_READER, Kind, Operation, Record, Run

CLOCK_TOLERANCE_MS = 100
READ_KINDS = (Kind.LATEST, Kind.EVENT, Kind.ESTIMATE, Kind.ZONE, Kind.NEIGHBORS, Kind.INPUTS, Kind.SENSORS, Kind.FLOWS)


class Label(NamedTuple):
    snapshot_id: int
    status: str
    topology_version: int | None
    reason: str | None

    @property
    def is_published(self) -> bool:
        return self.status == "published"


class Observation(NamedTuple):
    """A successful read."""

    operation: Operation
    label: Label
    has_buses: bool


class History:
    """`acknowledgements` holds the first observation of each snapshot ID. All attributes are in order of `end_ms`."""

    def __init__(self, record: Record) -> None:
        @cache
        def read_label(digest: str) -> tuple[Label, bool]:
            body = record.read_document(digest)
            # The event of a published estimate whose values the gateway left out.
            status = "published" if body["status"] == "superseded" and "buses" not in body else body["status"]
            label = Label(body["snapshot_id"], status, body.get("topology_version"), body.get("reason"))
            return label, "buses" in body

        self.stream_operations = record.read_operations(Kind.SUBSCRIPTION, Kind.EVENT)
        self.reads = record.read_operations(*READ_KINDS)
        self.observations = [Observation(read, *read_label(read.response_digest)) for read in self.reads if read.is_ok]
        self.acknowledgements: dict[int, Observation] = {}
        for observation in self.observations:
            self.acknowledgements.setdefault(observation.label.snapshot_id, observation)
        self.publications = [first for first in self.acknowledgements.values() if first.label.is_published]


def _check_labels(history: History, run: Run, findings: Findings) -> None:
    for operation, label, _ in history.observations:
        first = history.acknowledgements[label.snapshot_id]
        findings.add_result(Check.LABELS, label == first.label, f"{operation} has {label}; before: {first.label}")
        if label.snapshot_id != operation.snapshot_id or label.snapshot_id % run.period_ms:
            findings.add_violation(Check.LABELS, f"{operation} has snapshot_id {label.snapshot_id}")


def _check_same_bytes(history: History, findings: Findings) -> None:
    first_reads: dict[str, Operation] = {}
    for operation, label, has_buses in history.observations:
        if operation.kind == Kind.EVENT and not has_buses:
            continue
        is_whole_estimate = operation.kind in (Kind.LATEST, Kind.EVENT, Kind.ESTIMATE)
        first = first_reads.setdefault(str(label.snapshot_id) if is_whole_estimate else operation.path, operation)
        if first is not operation:
            is_equal = operation.response_digest == first.response_digest
            findings.add_result(Check.SAME_BYTES, is_equal, f"the body of {operation} differs from that of {first}")


def _check_durability(history: History, findings: Findings) -> None:
    """During faults a read may fail, but not deny an outcome. The last attempt of each final read must succeed."""
    final_reads = {(read.path, read.gateway_index): read for read in history.reads if read.client == FINAL_READER}
    for read in history.reads:
        if read.kind in (Kind.LATEST, Kind.EVENT) or read.snapshot_id not in history.acknowledgements:
            continue
        acknowledgement = history.acknowledgements[read.snapshot_id].operation
        is_denied = read.status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE)
        is_last_attempt = final_reads.get((read.path, read.gateway_index)) is read
        if read.start_ms > acknowledgement.end_ms and (read.is_ok or is_denied or is_last_attempt):
            findings.add_result(
                Check.DURABILITY, read.is_ok, f"{read} has status {read.status} after {acknowledgement}"
            )


def _check_latest_order(history: History, findings: Findings) -> None:
    end_times = [publication.operation.end_ms for publication in history.publications]
    newest_ids = list(itertools.accumulate((first.label.snapshot_id for first in history.publications), max))
    published_ids = {publication.label.snapshot_id for publication in history.publications}
    for read in history.reads:
        if read.kind != Kind.LATEST or read.status not in (HTTPStatus.OK, HTTPStatus.NOT_FOUND):
            continue
        if earlier_count := bisect.bisect_left(end_times, read.start_ms):
            minimum_id = newest_ids[earlier_count - 1]
            is_current = read.snapshot_id in published_ids and read.snapshot_id >= minimum_id
            message = f"{read} returned {read.snapshot_id}; expected a published snapshot of at least {minimum_id}"
            findings.add_result(Check.LATEST_ORDER, is_current, message)


def _check_event_order(history: History, run: Run, findings: Findings) -> None:
    """The `snapshot_id` of a subscription is the ID after which it resumes."""
    previous_ids: dict[str, int] = {}
    for operation in history.stream_operations:
        assert operation.snapshot_id is not None
        if operation.kind == Kind.EVENT:
            expected_id = previous_ids[operation.client] + run.period_ms
            message = f"{operation} delivered snapshot {operation.snapshot_id}; expected {expected_id}"
            findings.add_result(Check.EVENT_ORDER, operation.snapshot_id == expected_id, message)
        else:
            findings.coverage["subscriptions"] += operation.is_ok
        previous_ids[operation.client] = operation.snapshot_id


def _check_outcomes(history: History, run: Run, findings: Findings) -> None:
    for snapshot_id in run.snapshot_ids:
        if snapshot_id not in history.acknowledgements:
            findings.add_violation(Check.OUTCOMES, f"snapshot {snapshot_id} is neither published nor skipped")
            continue
        operation, label, has_buses = history.acknowledgements[snapshot_id]
        is_valid_skip = label.status == "skipped" and bool(label.reason) and not has_buses
        findings.add_result(Check.OUTCOMES, label.is_published or is_valid_skip, f"{operation} has {label}")
        findings.coverage[f"snapshots {label.status}"] += 1
        lead_ms = snapshot_id - operation.end_ms
        message = f"{operation} shows snapshot {snapshot_id} as {label.status} {lead_ms:.0f} ms before its time"
        findings.add_result(Check.NOT_EARLY, lead_ms <= CLOCK_TOLERANCE_MS, message)


def check_history(history: History, run: Run, findings: Findings) -> None:
    _check_labels(history, run, findings)
    _check_same_bytes(history, findings)
    _check_durability(history, findings)
    _check_latest_order(history, findings)
    _check_event_order(history, run, findings)
    _check_outcomes(history, run, findings)
    findings.coverage["reads without a response or with status 5xx"] += sum(
        read.status is None or read.status >= HTTPStatus.INTERNAL_SERVER_ERROR for read in history.reads
    )
