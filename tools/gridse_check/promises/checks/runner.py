"""Runs every check on a record."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.history import History, check_history
from gridse_check.promises.checks.inputs import check_inputs, check_missing_streams, read_sent_frames
from gridse_check.promises.checks.subnetwork import check_subnetwork_values
from gridse_check.promises.checks.topology import TopologyLog, check_topology
from gridse_check.promises.checks.values import build_dataset, check_values
from gridse_check.promises.checks.zones import check_flags, check_last_fresh_ids, check_zone_reports, get_bus_values
from gridse_check.promises.grid import Grid, SwitchState, read_grid
from gridse_check.promises.record import Document, Kind, open_record
from gridse_check.reference.solver import ConvergenceError


class _Publication(NamedTuple):
    snapshot_id: int
    switch_state: SwitchState
    has_late_change: bool


@cache
def _load_grid(record_path: Path) -> Grid:
    with open_record(record_path) as record:
        return read_grid(record)


def _check_publication(record_path: Path, publication: _Publication) -> tuple[Findings, list[Document]]:
    """Runs in a worker process. Returns the findings and the zones of one estimate."""
    grid, findings, snapshot_id = _load_grid(record_path), Findings(), publication.snapshot_id
    with open_record(record_path) as record:
        views = [record.read_responses(kind, snapshot_id) for kind in (Kind.ESTIMATE, Kind.INPUTS, Kind.SENSORS)]
        zone_reports = record.read_responses(Kind.ZONE, snapshot_id)
        neighbors = record.read_responses(Kind.NEIGHBORS, snapshot_id)
        frames = read_sent_frames(record, snapshot_id)
    if not all(views):
        findings.add_violation(Check.DURABILITY, f"snapshot {snapshot_id}: its values or inputs were never readable")
        return findings, []
    estimate, inputs, sensors = (responses[0] for responses in views)
    bus_ids = estimate["buses"]["id"]
    values = {bus_id: value for body in (estimate, *neighbors) for bus_id, value in get_bus_values(body).items()}
    check_flags(estimate, list(set(bus_ids)) if grid.scope else grid.node_ids, findings)
    if absent_ids := grid.find_neighbors(bus_ids) - values.keys():
        findings.add_violation(Check.FLAGS, f"snapshot {snapshot_id}: no read returned bus {min(absent_ids)}")
    is_well_formed = not findings.violations
    check_zone_reports(estimate, values, zone_reports, findings)
    check_inputs(grid, frames, inputs, findings)
    check_missing_streams(grid, frames, estimate, inputs, findings)
    # Readings that contradict the labelled topology have no defined estimate, provided that the cluster flags them.
    if publication.has_late_change and any(zone["suspect"] for zone in estimate["zones"]):
        findings.coverage["estimates not compared: suspect, and a change was too late for them"] += 1
    elif is_well_formed:
        dataset = build_dataset(grid, publication.switch_state, frames, estimate, inputs, sensors)
        try:
            (check_subnetwork_values if grid.scope else check_values)(grid, dataset, estimate, values, findings)
        except ConvergenceError:
            findings.coverage["estimates not compared: the reference found no solution"] += 1
    return findings, estimate["zones"]


def check_record(record_path: Path, process_count: int | None = None) -> Findings:
    """`process_count` is the number of processes that solve snapshots; one per core by default."""
    findings = Findings()
    with open_record(record_path) as record:
        run, history, log = record.read_run(), History(record), TopologyLog(record)
        findings.optional_checks = (Check.TOPOLOGY_LOG, Check.AUDIT) if run.scope_digest else ()
        check_history(history, run, findings)
        check_topology(record, log, history, findings)
        for audit in {attempt.path: attempt for attempt in record.read_operations(Kind.AUDIT)}.values():
            result = record.read_document(audit.response_digest) if audit.is_ok else {"status": audit.status}
            findings.add_result(Check.AUDIT, result.get("confirmed") is True, f"{audit} returned {result}")
    publications = [
        _Publication(label.snapshot_id, log.states[label.topology_version], log.has_late_change(label.snapshot_id))
        for label in sorted(publication.label for publication in history.publications)
        if label.snapshot_id in run.snapshot_ids and label.topology_version in log.states
    ]
    zones_by_snapshot = {}
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        results = pool.map(partial(_check_publication, record_path), publications)
        for publication, (estimate_findings, zones) in zip(publications, results, strict=True):
            findings.merge_findings(estimate_findings)
            zones_by_snapshot[publication.snapshot_id] = zones
    check_last_fresh_ids(zones_by_snapshot, run, findings)
    return findings
