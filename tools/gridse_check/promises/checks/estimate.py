"""The checks that need only one estimate. They run in worker processes."""

from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.alarms import AlarmClaims, check_alarm_claims
from gridse_check.promises.checks.calibration import read_calibration
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.inputs import (
    FramesByStream,
    check_frozen_sensors,
    check_inputs,
    check_missing_streams,
    read_sent_frames,
)
from gridse_check.promises.checks.phases import compare_phase_flows, compare_phases, recompute_estimate
from gridse_check.promises.checks.steps import check_steps
from gridse_check.promises.checks.subnetwork import compare_subnetwork
from gridse_check.promises.checks.summary import BusChecksum
from gridse_check.promises.checks.telemetry import check_device_values, read_sources
from gridse_check.promises.checks.values import (
    add_deviations,
    build_dataset,
    build_error_model,
    compare_network,
    list_suspect_nodes,
)
from gridse_check.promises.checks.views import HistoryRows, check_formats, check_history_rows
from gridse_check.promises.checks.zones import check_flags, check_zone_reports, get_bus_values, list_stepped_nodes
from gridse_check.promises.grid import Grid, SwitchState, read_grid
from gridse_check.promises.record import Kind, Record, open_record
from gridse_check.promises.workload.requests import build_calibration_paths
from gridse_check.reference.error_model import Tolerances
from gridse_check.reference.solver import ConvergenceError


class Publication(NamedTuple):
    snapshot_id: int
    switch_state: SwitchState
    model_digest: str | None
    has_late_change: bool
    is_solved: bool
    history_rows: HistoryRows
    alarm_claims: AlarmClaims


class EstimateResult(NamedTuple):
    """The findings, and what the checks across estimates need."""

    findings: Findings
    zones: list[Document]
    bus_checksum: BusChecksum


@cache
def _load_grid(record_path: Path, model_digest: str | None) -> Grid | None:
    with open_record(record_path) as record:
        return read_grid(record, model_digest)


def _compare_with_offline_estimate(
    record_path: Path,
    executable: str,
    grid: Grid,
    publication: Publication,
    frames: FramesByStream,
    views: list[Document],
    findings: Findings,
) -> None:
    estimate, topology, inputs, *flows = views
    calibration = None
    if paths := build_calibration_paths(grid, topology, [estimate]):
        with open_record(record_path) as record:
            reads = [
                read for read in record.read_operations(Kind.CALIBRATION) if read.is_ok and read.path == paths[None]
            ]
            if not reads:
                findings.add_violation(Check.DURABILITY, f"{paths[None]} was never readable")
                return
            calibration = record.read_document(reads[0].response_digest)
    expected = recompute_estimate(
        executable, grid, publication.switch_state, frames, estimate, inputs, topology["tolerances"], calibration
    )
    compare_phases(estimate, expected, list_stepped_nodes(estimate, inputs), findings)
    for body in flows:
        compare_phase_flows(body, expected, findings)
    findings.coverage["estimates compared with the offline command, per phase"] += 1
    findings.coverage["estimates compared under a calibration"] += calibration is not None


def _check_readings(
    record: Record, grid: Grid, publication: Publication, estimate: Document, inputs: Document, findings: Findings
) -> FramesByStream:
    """Checks the estimate's inputs against what was sent, and returns its frames."""
    frames = read_sent_frames(record, publication.snapshot_id)
    frozen_ids = check_frozen_sensors(record, publication.snapshot_id, frames, findings)
    if sources := read_sources(record):
        return check_device_values(record, grid, sources, frames, inputs, findings)
    check_inputs(grid, frames, inputs, findings)
    check_steps(record, grid, inputs, findings)
    received_ids = {*inputs["readings"]["id"], *frozen_ids}
    check_missing_streams(grid, publication.switch_state, frames, estimate, received_ids, findings)
    return frames


def check_publication(
    record_path: Path, skips_contradicted: bool, executable: str, publication: Publication
) -> EstimateResult:
    grid, findings, snapshot_id = _load_grid(record_path, publication.model_digest), Findings(), publication.snapshot_id
    required_kinds = [Kind.ESTIMATE, Kind.TOPOLOGY, *([Kind.INPUTS, Kind.SENSORS] if grid else [])]
    if grid and not grid.is_three_phase:
        required_kinds.append(Kind.WEIGHTS)
    with open_record(record_path) as record:
        views = [record.read_responses(kind, snapshot_id) for kind in required_kinds]
        zone_reports = record.read_responses(Kind.ZONE, snapshot_id)
        neighbors = record.read_responses(Kind.NEIGHBORS, snapshot_id)
        flows = record.read_responses(Kind.FLOWS, snapshot_id)
    if not all(views):
        findings.add_violation(Check.DURABILITY, f"snapshot {snapshot_id}: its values or details were never readable")
        return EstimateResult(findings, [], BusChecksum(0, 0))
    estimate, *details = (responses[0] for responses in views)
    bus_ids = estimate["buses"]["id"]
    values = {bus_id: value for body in (estimate, *neighbors) for bus_id, value in get_bus_values(body).items()}
    check_flags(estimate, grid.node_ids if grid and not grid.scope else list(set(bus_ids)), findings)
    if grid and (absent_ids := grid.find_neighbors(bus_ids) - values.keys()):
        findings.add_violation(Check.FLAGS, f"snapshot {snapshot_id}: no read returned bus {min(absent_ids)}")
    is_well_formed = not findings.violations
    check_zone_reports(estimate, values, zone_reports, findings)
    with open_record(record_path) as record:
        check_formats(record, estimate, findings)
    check_history_rows(estimate, publication.history_rows, findings)
    suspect_node_ids = list_suspect_nodes(estimate)
    check_alarm_claims(estimate, publication.alarm_claims, values, suspect_node_ids, findings)
    result = EstimateResult(findings, estimate["zones"], BusChecksum(len(bus_ids), sum(bus_ids)))
    if not grid:
        return result

    topology, inputs, sensors, *weights = details
    with open_record(record_path) as record:
        frames = _check_readings(record, grid, publication, estimate, inputs, findings)
    is_contradicted = publication.has_late_change and bool(suspect_node_ids)
    if grid.is_three_phase and is_well_formed and publication.is_solved:
        bodies = [estimate, topology, inputs, *flows]
        _compare_with_offline_estimate(record_path, executable, grid, publication, frames, bodies, findings)
    elif skips_contradicted and is_contradicted:
        findings.coverage["estimates not compared: suspect, and a change was too late for them"] += 1
    elif is_well_formed and publication.is_solved:
        with open_record(record_path) as record:
            calibration = read_calibration(record, grid, topology, [estimate, *neighbors])
        if calibration is None:
            findings.add_violation(Check.DURABILITY, f"snapshot {snapshot_id}: its calibration was never readable")
            return result
        findings.coverage["estimates compared under a calibration"] += any(calibration)
        findings.coverage["estimates compared although a change was too late for them"] += publication.has_late_change
        dataset = build_dataset(grid, publication.switch_state, frames, inputs)
        tolerances = Tolerances(**topology["tolerances"])
        model = build_error_model(dataset, tolerances, calibration, estimate, inputs, sensors, weights[0], values)
        model = replace(model, has_late_change=publication.has_late_change)
        compare_values = (
            partial(compare_subnetwork, findings=findings) if grid.scope else partial(compare_network, flows=flows)
        )
        try:
            label = f"{snapshot_id}{' (suspect, and a change was too late for it)' * is_contradicted}"
            add_deviations(label, compare_values(grid, dataset, model, values, suspect_node_ids), findings)
            findings.coverage[
                f"estimates compared, of {'an inexact' if model.tolerances.impedance else 'an exact'} model"
            ] += 1
        except ConvergenceError as error:
            findings.add_violation(Check.WEIGHTS, f"snapshot {snapshot_id}: the listed rows have no optimum: {error}")
    return result
