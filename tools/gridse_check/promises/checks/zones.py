"""Checks of the statuses in an estimate, and of each zone's own report against it."""

from typing import Any, NamedTuple

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.record import Run

BUS_STATUSES_BY_ZONE_STATUS = {
    "fresh": {"estimated", "magnitude_only", "inferred", "unobservable", "deenergized"},
    "stale": {"stale"},
    "unobservable": {"unobservable", "deenergized"},
    "deenergized": {"deenergized"},
}


class BusValue(NamedTuple):
    status: str
    u_pu: float | None
    u_angle: float | None
    u_sigma_pu: float | None

    @property
    def polar_voltage(self) -> tuple[float, float] | None:
        return None if self.u_pu is None or self.u_angle is None else (self.u_pu, self.u_angle)

    @property
    def matches_status(self) -> bool:
        if self.status == "deenergized":
            return self.u_pu == self.u_angle == 0
        has_magnitude = self.status in ("estimated", "magnitude_only", "inferred")
        has_angle = self.status == "estimated" or (self.status == "inferred" and self.u_angle is not None)
        return [value is not None for value in self[1:]] == [has_magnitude, has_angle, has_magnitude]


def get_bus_values(estimate: Document) -> dict[int, BusValue]:
    columns = (estimate["buses"][name] for name in ("id", *BusValue._fields))
    return {bus_id: BusValue(*values) for bus_id, *values in zip(*columns, strict=True)}


def get_phase_values(estimate: Document) -> dict[tuple[int, int], BusValue]:
    """Returns them by bus ID and phase. A balanced estimate has none."""
    columns = (estimate.get("phases", {}).get(name, ()) for name in ("bus_id", "phase", *BusValue._fields))
    return {(bus_id, phase): BusValue(*values) for bus_id, phase, *values in zip(*columns, strict=True)}


def list_stepped_nodes(estimate: Document, inputs: Document) -> set[int]:
    """Returns the nodes of the feeders in which a reading has a step."""
    zone_ids = set(inputs["steps"]["zone_id"]) if "steps" in inputs else set()
    feeder_ids = {zone["feeder_id"] for zone in estimate["zones"] if zone["id"] in zone_ids}
    return {node_id for node_id, feeder_id in get_feeder_ids(estimate).items() if feeder_id in feeder_ids}


def get_feeder_ids(estimate: Document) -> dict[int, int]:
    """Returns them by bus ID."""
    buses, feeder_by_zone = estimate["buses"], {zone["id"]: zone["feeder_id"] for zone in estimate["zones"]}
    return {bus_id: feeder_by_zone[zone_id] for bus_id, zone_id in zip(buses["id"], buses["zone_id"], strict=True)}


def check_flags(estimate: Document, node_ids: list[int], findings: Findings) -> None:
    prefix = f"snapshot {estimate['snapshot_id']}"
    if sorted(estimate["buses"]["id"]) != sorted(node_ids):
        findings.add_violation(Check.FLAGS, f"{prefix} does not list every bus of the network exactly once")
        return
    zone_statuses = {zone["id"]: zone["status"] for zone in estimate["zones"]}
    zone_ids = dict(zip(estimate["buses"]["id"], estimate["buses"]["zone_id"], strict=True))
    values = [
        *get_bus_values(estimate).items(),
        *((key[0], value) for key, value in get_phase_values(estimate).items()),
    ]
    errors = [
        f"bus {bus_id} of the {zone_statuses.get(zone_ids[bus_id])} zone {zone_ids[bus_id]} has {value}"
        for bus_id, value in values
        if not value.matches_status
        or value.status not in BUS_STATUSES_BY_ZONE_STATUS.get(zone_statuses.get(zone_ids[bus_id], ""), ())
    ]
    findings.add_result(Check.FLAGS, not errors, f"{prefix}: {len(errors)} buses, such as {errors[:1]}", len(values))
    findings.coverage["estimates with a stale zone"] += "stale" in zone_statuses.values()
    findings.coverage["estimates with an unobservable bus"] += "unobservable" in estimate["buses"]["status"]


def _list_differences(values: dict[Any, BusValue], expected: dict[Any, BusValue]) -> list[str]:
    return [
        f"bus {key} as {value}; the estimate has {expected.get(key)}"
        for key, value in values.items()
        if value != expected.get(key)
    ]


def check_zone_reports(
    estimate: Document, expected_values: dict[int, BusValue], zone_reports: list[Document], findings: Findings
) -> None:
    """Every zone must report the estimate's own values, and so those of its neighbors. A stale zone reports none."""
    own_ids, expected_phases = set(estimate["buses"]["id"]), get_phase_values(estimate)
    for report in zone_reports:
        (zone,) = report["zones"]
        prefix = f"snapshot {estimate['snapshot_id']}: zone {zone['id']}"
        values = get_bus_values(report)
        if zone not in estimate["zones"]:
            findings.add_violation(Check.FLAGS, f"{prefix} reports {zone}, which the estimate does not list")
        if zone["status"] == "stale":
            if any(value.u_pu for value in values.values()):
                findings.add_violation(Check.FLAGS, f"{prefix} is stale and has values")
            continue
        # A zone may hold only some phases of another zone's bus.
        errors = (
            _list_differences(get_phase_values(report), expected_phases)
            if expected_phases
            else _list_differences(values, expected_values)
        )
        findings.add_result(Check.BORDERS, not errors, f"{prefix} reports {errors[:1]}", sum(report["buses"]["border"]))
        if foreign_ids := values.keys() - own_ids:
            findings.coverage["border values compared with another area or scope"] += len(foreign_ids)


def check_last_fresh_ids(zones_by_snapshot: dict[int, list[Document]], run: Run, findings: Findings) -> None:
    """`zones_by_snapshot` has the zones of every estimate of `run`, in ascending order of snapshot ID."""
    last_fresh_ids: dict[int, int] = {}
    for snapshot_id, zones in zones_by_snapshot.items():
        findings.evidence[Check.LAST_FRESH] += len(zones)
        for removed_zone_id in last_fresh_ids.keys() - {zone["id"] for zone in zones}:
            del last_fresh_ids[removed_zone_id]
        # A zone that a transfer moves into a scope or an area may have been fresh outside it.
        first_id = snapshot_id if run.is_filtered else run.first_snapshot_id
        for zone in zones:
            actual_id, expected_id = zone.get("last_fresh_snapshot_id"), last_fresh_ids.get(zone["id"])
            is_correct = actual_id == expected_id if expected_id else (actual_id or 0) < first_id
            if zone["status"] == "fresh":
                last_fresh_ids[zone["id"]] = snapshot_id
            elif zone["status"] == "stale" and not is_correct:
                message = f"zone {zone['id']} has last_fresh_snapshot_id {actual_id}; expected {expected_id}"
                findings.add_violation(Check.LAST_FRESH, f"snapshot {snapshot_id}: {message}")
