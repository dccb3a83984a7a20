"""The result of one record in a few kilobytes, and the checks between the records of one run."""

import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from gridse_check.promises.checks.findings import Check, Findings, Violation
from gridse_check.promises.checks.history import Label

FORMAT_VERSION = 1


class BusChecksum(NamedTuple):
    bus_count: int
    id_sum: int


class Area(NamedTuple):
    id: int
    network_area_count: int
    network_bus_count: int


@dataclass
class Summary:
    """`bus_checksums` is by snapshot ID. `area` is set if the record has all buses of one area."""

    findings: Findings
    labels: list[Label]
    area: Area | None = None
    bus_checksums: dict[int, BusChecksum] = field(default_factory=dict)


def write_summary(summary: Summary, path: Path) -> None:
    findings = summary.findings
    document = {
        "format_version": FORMAT_VERSION,
        "evidence": {check.name: count for check, count in findings.evidence.items()},
        "violations": [(check.name, message) for check, message in findings.violations],
        "coverage": findings.coverage,
        "margins": {check.name: ratio for check, ratio in findings.margins.items()},
        "optional_checks": [check.name for check in findings.optional_checks],
        "labels": summary.labels,
        "area": summary.area,
        "bus_checksums": list(summary.bus_checksums.items()),
    }
    path.write_text(json.dumps(document, separators=(",", ":")))


def read_summary(path: Path) -> Summary:
    document = json.loads(path.read_bytes())
    if not isinstance(document, dict) or document.get("format_version") != FORMAT_VERSION:
        raise ValueError(f"{path}: expected a summary with format version {FORMAT_VERSION}")
    findings = Findings(
        Counter({Check[name]: count for name, count in document["evidence"].items()}),
        [Violation(Check[name], f"{path}: {message}") for name, message in document["violations"]],
        Counter(document["coverage"]),
        {Check[name]: ratio for name, ratio in document["margins"].items()},
        {Check[name] for name in document["optional_checks"]},
    )
    labels = [Label(*label) for label in document["labels"]]
    checksums = {snapshot_id: BusChecksum(*checksum) for snapshot_id, checksum in document["bus_checksums"]}
    return Summary(findings, labels, document["area"] and Area(*document["area"]), checksums)


def _check_labels(summaries: list[Summary], findings: Findings) -> None:
    labels_by_snapshot: dict[int, set[Label]] = defaultdict(set)
    for summary in summaries:
        for label in summary.labels:
            labels_by_snapshot[label.snapshot_id].add(label)
    for labels in labels_by_snapshot.values():
        if len(labels) > 1:
            findings.add_violation(Check.LABELS, f"the records have different labels: {labels}")


def _check_partition(checksums_by_area: dict[Area, dict[int, BusChecksum]], findings: Findings) -> None:
    """In each estimate, the areas together have as many buses as the network, and the same sum of bus IDs."""
    first_area, first_checksums = next(iter(checksums_by_area.items()))
    unobserved_count = findings.coverage["areas without a record"] = first_area.network_area_count - len(
        checksums_by_area
    )
    if unobserved_count:
        return
    findings.optional_checks.discard(Check.AREAS)
    expected = None
    for snapshot_id in sorted(set(first_checksums).intersection(*checksums_by_area.values())):
        columns = zip(*(checksums[snapshot_id] for checksums in checksums_by_area.values()), strict=True)
        total = BusChecksum(*map(sum, columns))
        expected = expected or BusChecksum(first_area.network_bus_count, total.id_sum)
        message = f"snapshot {snapshot_id}: the areas together have {total}; expected {expected}"
        findings.add_result(Check.AREAS, total == expected, message)


def merge_summaries(summaries: list[Summary]) -> Findings:
    """A check that lacks evidence in one record is a violation, because the others' evidence would hide that."""
    findings = Findings(optional_checks=set.intersection(*(item.findings.optional_checks for item in summaries)))
    for index, summary in enumerate(summaries):
        findings.merge_findings(summary.findings)
        findings.coverage["records of an area" if summary.area else "records with a solve"] += 1
        for check in summary.findings.checks_without_evidence:
            findings.add_violation(check, f"the summary at index {index} has no evidence")
    _check_labels(summaries, findings)
    if checksums_by_area := {summary.area: summary.bus_checksums for summary in summaries if summary.area}:
        _check_partition(checksums_by_area, findings)
    return findings
