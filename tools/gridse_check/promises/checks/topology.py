"""Checks of the topology log against the operator's requests and the estimates' labels."""

import bisect
import hashlib
import itertools
from collections import Counter

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.history import History
from gridse_check.promises.grid import SwitchState, extract_switch_state
from gridse_check.promises.record import FINAL_READER, Kind, Record

INITIAL_VERSION = 1


def _get_effective_time(change: Document) -> int:
    return change["effective_time_ms" if "effective_time_ms" in change else "effective_snapshot_id"]


class TopologyLog:
    """The log as the final reader received it, else as acknowledged. INITIAL_VERSION is the network file."""

    def __init__(self, record: Record) -> None:
        reads = [read for read in record.read_operations(Kind.TOPOLOGY_LOG) if read.client == FINAL_READER]
        self.was_readable = bool(reads) and reads[-1].is_ok
        pages = [record.read_document(read.response_digest)["changes"] for read in reads if read.is_ok]
        self.changes = list(itertools.chain(*pages)) if self.was_readable else record.read_responses(Kind.CHANGE)
        activations = record.read_operations(Kind.ACTIVATION)
        digests = {item.path.partition("request_id=")[2]: item.request_digest for item in activations}
        self.model_digests: dict[int, str | None] = {INITIAL_VERSION: None}
        """By version, the body of the last activation that the workload requested."""
        model_digest = None
        state: SwitchState = {}
        self.states = {INITIAL_VERSION: state}
        for change in self.changes:
            model_digest = self.model_digests[change["topology_version"]] = digests.get(
                change["request_id"], model_digest
            )
            state = self.states[change["topology_version"]] = state | extract_switch_state(change["update"])

    def find_version(self, snapshot_id: int) -> int:
        count = bisect.bisect_right(self.changes, snapshot_id, key=lambda change: change["effective_snapshot_id"])
        return INITIAL_VERSION + count

    def has_late_change(self, snapshot_id: int) -> bool:
        """Returns whether the snapshot was measured after a switching that its topology version lacks."""
        later_changes = self.changes[self.find_version(snapshot_id) - INITIAL_VERSION :]
        return any(_get_effective_time(change) <= snapshot_id for change in later_changes if change["update"])


def _check_log_structure(log: TopologyLog, findings: Findings) -> None:
    if not log.was_readable:
        findings.add_violation(Check.TOPOLOGY_LOG, "the topology log was not readable after the load had ended")
    initial = {"topology_version": INITIAL_VERSION, "effective_snapshot_id": 0}
    for previous, change in itertools.pairwise([initial, *log.changes]):
        is_consecutive = change["topology_version"] == previous["topology_version"] + 1
        if not is_consecutive or change["effective_snapshot_id"] < previous["effective_snapshot_id"]:
            findings.add_violation(Check.TOPOLOGY_LOG, f"in the log, {change} follows {previous}")
        own_version = change["topology_version"] if "calibration_action" in change else None
        if change.get("calibration_version") != (own_version or previous.get("calibration_version")):
            findings.add_violation(Check.TOPOLOGY_LOG, f"{change} has the wrong calibration_version after {previous}")
        findings.coverage["versions that change the calibration"] += own_version is not None
    for request_id, count in Counter(change["request_id"] for change in log.changes).items():
        if count > 1:
            findings.add_violation(Check.TOPOLOGY_LOG, f"request_id {request_id} has {count} versions")


def _check_acknowledgements(record: Record, log: TopologyLog, findings: Findings) -> None:
    changes = {change["request_id"]: change for change in log.changes}
    operations = record.read_operations(Kind.CHANGE)
    if operations and not operations[-1].is_ok:
        findings.add_violation(Check.TOPOLOGY_LOG, f"the last attempt of {operations[-1]} was not acknowledged")
    for operation in operations:
        if not operation.is_ok:
            continue
        request, reply = map(record.read_document, (operation.request_digest, operation.response_digest))
        logged = changes.get(request["request_id"])
        message = f"{operation}: the request is {request}, the reply {reply}, and the log has {logged}"
        findings.add_result(Check.TOPOLOGY_LOG, reply == logged == reply | request, message)


def _check_requests(record: Record, log: TopologyLog, kind: Kind, findings: Findings) -> int:
    """Checks the activations or the changes of the calibration, and returns how many were acknowledged."""
    changes = {change["request_id"]: change for change in log.changes}
    operations = record.read_operations(kind)
    if operations and not operations[-1].is_ok:
        findings.add_violation(Check.TOPOLOGY_LOG, f"the last attempt of {operations[-1]} was not acknowledged")
    for operation in filter(lambda operation: operation.is_ok, operations):
        reply = record.read_document(operation.response_digest)
        logged = changes.get(operation.path.partition("request_id=")[2])
        is_logged = logged is not None and reply == reply | logged
        if kind == Kind.ACTIVATION:
            is_logged &= reply["model_sha256"] == hashlib.sha256(record.read_body(operation.request_digest)).hexdigest()
        else:
            is_logged &= f"/{reply['calibration_action']}?" in operation.path
        findings.add_result(Check.TOPOLOGY_LOG, is_logged, f"the reply to {operation} contradicts the log's {logged}")
    return len({operation.path for operation in operations if operation.is_ok})


def _check_effective_ids(log: TopologyLog, history: History, findings: Findings) -> None:
    """A change applies to no snapshot before its time, and names every later estimate that lacks it."""
    published_ids = sorted(publication.label.snapshot_id for publication in history.publications)
    for change in log.changes:
        time_ms, effective_id = _get_effective_time(change), change["effective_snapshot_id"]
        start, end = (bisect.bisect_left(published_ids, bound) for bound in (time_ms, effective_id))
        named = change.get("too_late_for", {"first_snapshot_id": 0, "last_snapshot_id": 0})
        named_ids = range(named["first_snapshot_id"], named["last_snapshot_id"] + 1)
        if effective_id < time_ms or any(missed_id not in named_ids for missed_id in published_ids[start:end]):
            findings.add_violation(Check.TOPOLOGY_LOG, f"{change} missed the estimates {published_ids[start:end]}")


def _count_change_timings(record: Record, log: TopologyLog, findings: Findings) -> None:
    first_attempts = {change.snapshot_id: change for change in reversed(record.read_operations(Kind.CHANGE))}
    for snapshot_id, attempt in first_attempts.items():
        assert snapshot_id is not None
        timing = "mid-flight" if attempt.end_ms > snapshot_id else "before their snapshot"
        findings.coverage[f"changes applied {'late' if log.has_late_change(snapshot_id) else timing}"] += 1


def check_topology(record: Record, log: TopologyLog, history: History, findings: Findings) -> None:
    _check_log_structure(log, findings)
    _check_acknowledgements(record, log, findings)
    findings.coverage["model activations"] += _check_requests(record, log, Kind.ACTIVATION, findings)
    count = _check_requests(record, log, Kind.CALIBRATION_CHANGE, findings)
    findings.coverage["rollbacks and resumptions of the calibration"] += count
    _check_effective_ids(log, history, findings)
    _count_change_timings(record, log, findings)
    for operation, label, _ in history.publications:
        expected_version = log.find_version(label.snapshot_id)
        message = f"{operation} has {label}; the log assigns version {expected_version}"
        findings.add_result(Check.TOPOLOGY_VERSION, label.topology_version == expected_version, message)
