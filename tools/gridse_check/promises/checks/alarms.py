"""Checks the lists of alarms against each other, the acknowledgements and the published estimates."""

import math
from collections import defaultdict
from typing import NamedTuple

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.history import History
from gridse_check.promises.checks.zones import BusValue
from gridse_check.promises.record import FINAL_READER, Kind, Operation, Record

MAX_CLEARED_ALARM_COUNT = 200
IDENTITY_FIELDS = "kind", "feeder_id", "raised_snapshot_id"
ACKNOWLEDGEMENT_FIELDS = "acknowledged", "acknowledged_by", "acknowledged_time_ms"
# A bus ID, and the phase in a per-phase network.
Element = tuple[int, int | None]


class AlarmClaims(NamedTuple):
    """What the lists said about one snapshot.

    Attributes:
        values: Each element that an undervoltage alarm observed in it, its value, and its limit if it is
            unconfirmed, else 0.
        recovered_elements: The elements whose undervoltage alarm it cleared.
        element_counts: For each list that was evaluated up to it, `low_pu` and the count of buses in such alarms.
    """

    values: set[tuple[Element, float, float]]
    recovered_elements: set[Element]
    element_counts: set[tuple[float, int]]


def create_alarm_claims() -> AlarmClaims:
    return AlarmClaims(set(), set(), set())


def _is_successor(earlier: Document, later: Document) -> bool:
    fields = [*IDENTITY_FIELDS, *(ACKNOWLEDGEMENT_FIELDS if earlier["acknowledged"] else ())]
    if earlier["state"] == "cleared":
        fields += ["state", "cleared_snapshot_id"]
    is_newer = later["observed_snapshot_id"] >= earlier["observed_snapshot_id"]
    return is_newer and all(earlier[name] == later[name] for name in fields)


def _check_list_order(record: Record, reads: list[Operation], findings: Findings) -> None:
    """A list or the log must reflect every list and acknowledgement that was received before its request."""
    responses = [item for item in record.read_operations(Kind.ALARMS, Kind.ACKNOWLEDGEMENT) if item.is_ok]
    known: dict[int, Document] = {}
    response_index = 0
    for read in sorted(reads, key=lambda read: read.start_ms):
        while response_index < len(responses) and responses[response_index].end_ms < read.start_ms:
            body = record.read_document(responses[response_index].response_digest)
            for alarm in body.get("alarms", [body]):
                if alarm["id"] not in known or _is_successor(known[alarm["id"]], alarm):
                    known[alarm["id"]] = alarm
            response_index += 1
        body = record.read_document(read.response_digest)
        listed = {alarm["id"]: alarm for alarm in body["alarms"]}
        # A list that has too many cleared alarms drops some, acknowledged ones first.
        may_drop = sum(alarm["state"] == "cleared" for alarm in listed.values()) >= MAX_CLEARED_ALARM_COUNT
        if read.kind == Kind.ALARM_LOG:
            may_drop = body["next_before_ms"] is not None
            findings.coverage["reads of the alarm log"] += 1
        if len(listed) < len(body["alarms"]):
            findings.add_violation(Check.ALARMS, f"{read} has an alarm twice")
        for key, earlier in known.items():
            is_kept = _is_successor(earlier, listed[key]) if key in listed else may_drop
            findings.add_result(
                Check.ALARMS, is_kept, "" if is_kept else f"{read} has {listed.get(key)} after {earlier}"
            )
    findings.coverage["alarms"] += len(known)
    findings.coverage["alarms that cleared"] += sum(alarm["state"] == "cleared" for alarm in known.values())
    findings.coverage["alarms that were acknowledged"] += sum(alarm["acknowledged"] for alarm in known.values())


def _check_settings(record: Record, findings: Findings) -> tuple[float, float]:
    """Returns `low_pu` of the workload's settings, and the time of their acknowledgement, which may be infinite."""
    writes = [write for write in record.read_operations(Kind.ALARM_SETTINGS) if write.is_ok]
    if not writes:
        return 0, math.inf
    request = record.read_document(writes[0].request_digest)
    for operation in writes:
        settings = record.read_document(operation.response_digest)
        findings.add_result(Check.ALARMS, settings == settings | request, f"{operation} has {settings} after {request}")
    return request["voltage_levels"][0]["low_pu"], writes[0].end_ms


def collect_alarm_claims(record: Record, history: History, findings: Findings) -> dict[int, AlarmClaims]:
    """Checks what needs no estimate's values, and returns the rest by snapshot ID."""
    attempts = record.read_operations(Kind.ALARMS, Kind.ALARM_LOG)
    for read in {(read.kind, read.gateway_index): read for read in attempts if read.client == FINAL_READER}.values():
        findings.add_result(Check.ALARMS, read.is_ok, f"{read} has status {read.status}")
    reads = [read for read in attempts if read.is_ok]
    _check_list_order(record, reads, findings)
    low_pu, settings_time_ms = _check_settings(record, findings)
    claims: dict[int, AlarmClaims] = defaultdict(create_alarm_claims)
    for body in record.read_responses(Kind.ALARMS):
        alarms = [alarm for alarm in body["alarms"] if alarm["kind"] == "undervoltage"]
        for alarm in alarms:
            element = alarm["element_id"], alarm.get("phase")
            doubted_limit = alarm["limit"] if alarm.get("unconfirmed") else 0
            claims[alarm["observed_snapshot_id"]].values.add((element, alarm["value"], doubted_limit))
            if alarm["state"] == "cleared" and alarm["raised_snapshot_id"] > settings_time_ms:
                claims[alarm["cleared_snapshot_id"]].recovered_elements.add(element)
        snapshot_id = body["complete_snapshot_id"] or 0
        if settings_time_ms < snapshot_id == body["evaluated_snapshot_id"]:
            count = sum(alarm["element_count"] for alarm in alarms if alarm["state"] == "active")
            claims[snapshot_id].element_counts.add((low_pu, count + body["untracked_element_count"]))
    for snapshot_id, (values, recovered_elements, _) in claims.items():
        if (values or recovered_elements) and (first := history.acknowledgements.get(snapshot_id)):
            message = f"an alarm was observed or cleared in {first.label}"
            findings.add_result(Check.ALARMS, first.label.is_published, message)
    return dict(claims)


def _list_magnitudes(estimate: Document, values: dict[int, BusValue]) -> dict[Element, float | None]:
    """That of a phase of an ungrounded bus is to the next phase."""
    if "phases" not in estimate:
        return {(bus_id, None): value.u_pu for bus_id, value in values.items()}
    buses, phases = estimate["buses"], estimate["phases"]
    is_ungrounded = dict(zip(buses["id"], buses["ungrounded"], strict=True))
    rows = zip(phases["bus_id"], phases["phase"], phases["u_pu"], phases["u_line_pu"], strict=True)
    return {(bus_id, phase): u_line_pu if is_ungrounded[bus_id] else u_pu for bus_id, phase, u_pu, u_line_pu in rows}


def check_alarm_claims(
    estimate: Document, claims: AlarmClaims, values: dict[int, BusValue], suspect_ids: set[int], findings: Findings
) -> None:
    """The workload's settings have no delay and a `significance_sigmas` of 0."""
    prefix = f"snapshot {estimate['snapshot_id']}"
    magnitudes = _list_magnitudes(estimate, values)
    for element, value, limit in claims.values:
        # Only a violation that the estimate lacks may have the value of a doubted sensor.
        is_doubted = value < limit <= (magnitudes[element] or math.inf)
        message = f"{prefix}: an alarm has {value} for bus and phase {element}, and the estimate {magnitudes[element]}"
        findings.add_result(Check.ALARMS, is_doubted or value == magnitudes[element], message)
    for element in claims.recovered_elements:
        magnitude, bus_id = magnitudes[element], element[0]
        has_evidence = magnitude is not None and (not magnitude or bus_id not in suspect_ids)
        message = f"{prefix} cleared the alarm of bus {bus_id}, which is suspect or has no value: {values[bus_id]}"
        findings.add_result(Check.ALARMS, has_evidence, message)
    for low_pu, count in claims.element_counts:
        expected_count = sum(0 < (magnitude or 0) < low_pu for magnitude in magnitudes.values())
        message = f"{prefix} has {expected_count} buses below {low_pu} pu, and its alarms have {count}"
        findings.add_result(Check.ALARMS, count >= expected_count, message)
        findings.coverage["buses below the limit that were counted in alarms"] += expected_count
