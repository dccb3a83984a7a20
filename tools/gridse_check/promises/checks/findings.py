"""The list of checks, and what a run found for each."""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

MAX_PRINTED_VIOLATIONS_PER_CHECK = 5


class Check(Enum):
    """Each value is the promise's number in docs/promises.md, or None, and the unit of evidence."""

    LABELS = 1, "responses"
    TOPOLOGY_VERSION = 1, "estimates"
    INPUTS = 1, "readings"
    VOLTAGES = 1, "magnitudes and angles"
    FLOWS = 1, "branches and their ends"
    BORDERS = 2, "border values"
    SAME_BYTES = 3, "repeated reads"
    DURABILITY = 3, "reads after an acknowledgement"
    FORMATS = 3, "estimates in CSV or the binary form"
    HISTORIES = 3, "rows of histories"
    LATEST_ORDER = 4, "reads of latest"
    EVENT_ORDER = 4, "events"
    OUTCOMES = 5, "snapshots"
    FLAGS = 5, "bus statuses"
    LAST_FRESH = 5, "zone statuses"
    MISSING_STREAMS = 5, "sensors"
    OBSERVABILITY = 5, "buses with a value"
    AREAS = 5, "estimates with all areas"
    STANDARD_DEVIATIONS = 6, "standard deviations"
    WEIGHTS = 6, "means and variances of rows"
    TOPOLOGY_LOG = 7, "acknowledgements"
    NOT_EARLY = 8, "outcomes"
    AUDIT = 9, "audits"
    ALARMS = None, "statements about alarms"
    AGGREGATES = None, "intervals of a bus"
    DEVICE_VALUES = None, "values from telemetry"
    DEVICE_STATES = None, "switch states from telemetry"

    def __init__(self, promise_number: int | None, evidence_unit: str) -> None:
        self.promise_number = promise_number
        self.evidence_unit = evidence_unit


class Violation(NamedTuple):
    check: Check
    message: str


@dataclass
class Findings:
    """`coverage` counts the situations that the run contained. `margins` has the largest error / tolerance ratios.

    The run passes without evidence for `optional_checks`.
    """

    evidence: Counter[Check] = field(default_factory=Counter)
    violations: list[Violation] = field(default_factory=list)
    coverage: Counter[str] = field(default_factory=Counter)
    margins: dict[Check, float] = field(default_factory=dict)
    optional_checks: set[Check] = field(default_factory=set)

    def add_violation(self, check: Check, message: str) -> None:
        self.violations.append(Violation(check, message))

    def add_result(self, check: Check, is_satisfied: bool, message: str, evidence_count: int = 1) -> None:
        self.evidence[check] += evidence_count
        if not is_satisfied:
            self.add_violation(check, message)

    def add_margin(self, check: Check, ratio: float) -> None:
        self.margins[check] = max(ratio, self.margins.get(check, 0))

    def merge_findings(self, other: "Findings") -> None:
        self.evidence.update(other.evidence)
        self.violations += other.violations
        self.coverage.update(other.coverage)
        for check, ratio in other.margins.items():
            self.add_margin(check, ratio)

    @property
    def violated_checks(self) -> set[Check]:
        return {violation.check for violation in self.violations}

    @property
    def checks_without_evidence(self) -> list[Check]:
        return [check for check in Check if not self.evidence[check] and check not in self.optional_checks]

    @property
    def has_passed(self) -> bool:
        return not self.violations and not self.checks_without_evidence

    def _format_check(self, check: Check) -> list[str]:
        messages = [violation.message for violation in self.violations if violation.check == check]
        empty_verdict = "not covered" if check in self.optional_checks else "NO EVIDENCE"
        verdict = f"{len(messages)} VIOLATED" if messages else "ok" if self.evidence[check] else empty_verdict
        evidence = f"{self.evidence[check]:,} {check.evidence_unit}"
        if check in self.margins:
            evidence += f", largest error {self.margins[check]:.0%} of the tolerance"
        row = f"{check.promise_number or '-':<8} {check.name.lower():<20} {verdict:<14} {evidence}"
        return [row, *(f"           {message}" for message in messages[:MAX_PRINTED_VIOLATIONS_PER_CHECK])]

    def format_report(self) -> str:
        lines = [f"{'promise':<8} {'check':<20} {'result':<14} evidence"]
        lines += [line for check in Check for line in self._format_check(check)]
        lines += ["", *(f"{count:>9,} {situation}" for situation, count in sorted(self.coverage.items()))]
        return "\n".join([*lines, "", "PASSED" if self.has_passed else "FAILED"])
