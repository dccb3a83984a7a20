"""Runs every check on a record."""

import gc
import itertools
import multiprocessing
import random
import shutil
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from gridse_check.promises.checks.aggregates import check_aggregates
from gridse_check.promises.checks.alarms import collect_alarm_claims, create_alarm_claims
from gridse_check.promises.checks.estimate import Publication, check_publication
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.history import History, check_history
from gridse_check.promises.checks.summary import Area, Summary
from gridse_check.promises.checks.telemetry import DeviceStates, check_device_states, read_sources
from gridse_check.promises.checks.topology import INITIAL_VERSION, TopologyLog, check_topology
from gridse_check.promises.checks.views import check_final_views, collect_history_rows
from gridse_check.promises.checks.zones import check_last_fresh_ids
from gridse_check.promises.grid import Grid, read_grid
from gridse_check.promises.record import Kind, Record, Run, open_record

# The rows of an estimate are millions of objects, which the default of 700 makes the collector scan again and again.
GC_THRESHOLD = 1_000_000
SOLVE_CHECKS = {
    Check.INPUTS,
    Check.FORMATS,
    Check.VOLTAGES,
    Check.MISSING_STREAMS,
    Check.OBSERVABILITY,
    Check.STANDARD_DEVIATIONS,
    Check.WEIGHTS,
}


def _list_optional_checks(run: Run, grid: Grid | None, has_devices: bool) -> set[Check]:
    checks = {Check.AREAS, Check.WEIGHTS} if grid and grid.is_three_phase else {Check.AREAS}
    if has_devices:
        checks |= {Check.INPUTS, Check.MISSING_STREAMS, Check.TOPOLOGY_LOG}
    else:
        checks |= {Check.DEVICE_VALUES, Check.DEVICE_STATES}
    if not run.aggregate_interval_ms:
        checks.add(Check.AGGREGATES)
    if run.is_filtered:
        checks |= {Check.TOPOLOGY_LOG, Check.AUDIT, Check.FLOWS, Check.HISTORIES, Check.ALARMS}
    return checks if run.network_digest else checks | SOLVE_CHECKS


def _read_area(record: Record, area_id: int) -> Area:
    areas = record.read_responses(Kind.AREAS)[0]["areas"]
    return Area(area_id, len(areas), sum(area["bus_count"] for area in areas))


def _check_audits(record: Record, findings: Findings) -> None:
    for audit in {attempt.path: attempt for attempt in record.read_operations(Kind.AUDIT)}.values():
        result = record.read_document(audit.response_digest) if audit.is_ok else {"status": audit.status}
        findings.add_result(Check.AUDIT, result.get("confirmed") is True, f"{audit} returned {result}")


def _list_publications(
    record: Record, grid: Grid | None, history: History, log: TopologyLog, solve_interval: int, findings: Findings
) -> list[Publication]:
    """Every `solve_interval`-th estimate is solved, and those before and after a switching in the network file."""
    run = record.read_run()
    states = {
        label.snapshot_id: grid.restrict_state(log.states[label.topology_version]) if grid else {}
        for label in sorted(publication.label for publication in history.publications)
        if label.snapshot_id in run.snapshot_ids and label.topology_version in log.states
    }
    # Different scopes solve different snapshots.
    first_index = random.Random(run.scope_digest).randrange(max(1, min(solve_interval, len(states))))
    solved_ids = set(list(states)[first_index::solve_interval])
    for pair in itertools.pairwise(states):
        if states[pair[0]] != states[pair[1]]:
            solved_ids.update(pair)
    models = {
        key: log.model_digests[history.acknowledgements[key].label.topology_version or INITIAL_VERSION]
        for key in states
    }
    devices = DeviceStates(record, sources := read_sources(record))
    if sources:
        # A gateway's frame may have left with the previous model's sigmas (docs/promises.md#telemetry).
        solved_ids -= {key for previous, key in itertools.pairwise(models) if models[previous] != models[key]}
    history_rows = collect_history_rows(record, history, run, findings)
    alarm_claims = collect_alarm_claims(record, history, findings)
    return [
        Publication(
            key,
            state,
            models[key],
            log.has_late_change(key) or devices.is_contradicted(state, key),
            key in solved_ids,
            history_rows.get(key, {}),
            alarm_claims.get(key, create_alarm_claims()),
        )
        for key, state in states.items()
    ]


def check_record(
    record_path: Path,
    process_count: int | None = None,
    solve_interval: int = 1,
    skips_contradicted: bool = False,
    executable: str | Path = "gridse",
) -> Summary:
    """`process_count` is the number of processes that check estimates; one per core by default.

    `skips_contradicted` omits the solve of each suspect estimate that a change was too late for. One pass can miss the
    limits there (journal/bugs/checker-skips-suspect-estimates.md), which a test with random timing must not depend on.

    `executable` recomputes the estimates of a per-phase network.
    """
    with open_record(record_path) as record:
        run, history, log = record.read_run(), History(record), TopologyLog(record)
        grid, sources = read_grid(record), read_sources(record)
        findings = Findings(optional_checks=_list_optional_checks(run, grid, bool(sources)))
        labels = [first.label for first in history.acknowledgements.values()]
        summary = Summary(findings, labels, None if run.area_id is None else _read_area(record, run.area_id))
        check_history(history, run, findings)
        check_topology(record, log, history, findings)
        _check_audits(record, findings)
        check_final_views(record, findings)
        check_aggregates(record, run, findings)
        if sources:
            check_device_states(record, log, DeviceStates(record, sources), findings)
        publications = _list_publications(record, grid, history, log, solve_interval, findings)
    zones_by_snapshot = {}
    with ProcessPoolExecutor(
        process_count, multiprocessing.get_context("spawn"), gc.set_threshold, (GC_THRESHOLD,)
    ) as pool:
        results = pool.map(
            partial(
                check_publication,
                record_path,
                skips_contradicted,
                str(Path(shutil.which(executable) or executable).resolve()),
            ),
            publications,
        )
        for publication, result in zip(publications, results, strict=True):
            findings.merge_findings(result.findings)
            zones_by_snapshot[publication.snapshot_id] = result.zones
            summary.bus_checksums[publication.snapshot_id] = result.bus_checksum

    check_last_fresh_ids(zones_by_snapshot, run, findings)
    return summary
