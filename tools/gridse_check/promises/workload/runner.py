"""Runs all clients against a cluster."""

import contextlib
import json
import random
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from gridse_check.promises.devices.device import Device
from gridse_check.promises.grid import Grid, parse_scope
from gridse_check.promises.record import FINAL_READER, Record, Run, create_record, open_record
from gridse_check.promises.workload import readers
from gridse_check.promises.workload.alarm_operator import operate_alarms
from gridse_check.promises.workload.area_readers import follow_area, read_area_details
from gridse_check.promises.workload.calibration_operator import roll_back_calibrations
from gridse_check.promises.workload.client import ClusterClient, UnavailableError
from gridse_check.promises.workload.final_reader import FinalReader, read_grid_details
from gridse_check.promises.workload.frame_writer import write_frames
from gridse_check.promises.workload.model_operator import activate_models
from gridse_check.promises.workload.observer import record_replayed_frames, select_area, select_scope
from gridse_check.promises.workload.scenarios import load_scenarios
from gridse_check.promises.workload.schedule import Schedule
from gridse_check.promises.workload.switch_operator import read_switch_state, read_topology_log, report_switching
from gridse_check.promises.workload.telemetry_reader import poll_sources, record_sources

Task = Callable[[ClusterClient, Schedule, random.Random], None]

_follow_outcomes = partial(readers.follow_events, name="outcome subscriber", query="values=false")


@dataclass(frozen=True)
class WorkloadOptions:
    """`recovery_timeout_s` limits the retries of one topology change, and of one read after the load has ended."""

    cluster_path: Path
    record_path: Path
    seed: int = 1
    recovery_timeout_s: float = 120
    start_time_ms: int | None = None


@dataclass(frozen=True)
class GridOptions:
    """With `scope_path`, only the readers run, beside a replay that sends the updates once.

    `poll_interval` and `activation_interval` are in periods. Without the latter, no model is activated, and no
    calibration is rolled back. With the cluster's `aggregate_interval_ms`, aggregates are read too.

    `devices` send the readings and the switching in place of the HTTP clients.
    """

    network_path: Path
    updates_path: Path
    scope_path: Path | None = None
    poll_interval: float = 0.05
    activation_interval: int | None = None
    aggregate_interval_ms: int | None = None
    devices: Sequence[Device] = ()


def _list_reader_tasks(gateway_indices: range, interval: float) -> list[Task]:
    tasks: list[Task] = [
        readers.race_gateways,
        partial(readers.poll_latest, name="rotating poller", gateways=list(gateway_indices), interval=interval),
        _follow_outcomes,
        partial(readers.follow_events, name="value subscriber", query="values=true"),
    ]
    for index in gateway_indices:
        tasks.append(partial(readers.poll_latest, name=f"poller {index}", gateways=[index], interval=interval))
        tasks.append(partial(readers.reread_history, gateway_index=index, interval=interval))
    return tasks


def _list_writer_tasks(
    client: ClusterClient, grid: Grid, network_bytes: bytes, options: GridOptions, timeout_s: float
) -> list[Task]:
    tasks: list[Task] = []
    if options.devices:
        record_sources(client, [device.source for device in options.devices])
        tasks += [device.follow_schedule for device in options.devices]
        tasks += [partial(poll_sources, gateway_index=index) for index in client.gateway_indices]
    else:
        state = read_switch_state(client, timeout_s)
        tasks += [write_frames, partial(report_switching, grid=grid, state=state, timeout_s=timeout_s)]
    tasks.append(partial(operate_alarms, timeout_s=timeout_s))
    if interval := options.activation_interval:
        tasks.append(partial(activate_models, network_bytes=network_bytes, interval=interval, timeout_s=timeout_s))
        tasks.append(partial(roll_back_calibrations, interval=interval, timeout_s=timeout_s))
    return tasks


@contextlib.contextmanager
def _open_client(options: WorkloadOptions, is_binary: bool) -> Iterator[tuple[Record, ClusterClient]]:
    """Creates the record. The topology log is the last that is read into it."""
    create_record(options.record_path)
    with (
        open_record(options.record_path) as record,
        contextlib.closing(ClusterClient(options.cluster_path, record, is_binary)) as client,
    ):
        yield record, client
        with contextlib.suppress(UnavailableError):
            read_topology_log(client, FINAL_READER, options.recovery_timeout_s)


@contextlib.contextmanager
def _run_tasks(tasks: list[Task], client: ClusterClient, schedule: Schedule, seeds: random.Random) -> Iterator[None]:
    with ThreadPoolExecutor(len(tasks)) as pool:
        futures = [pool.submit(task, client, schedule, random.Random(seeds.random())) for task in tasks]
        for future in futures:
            future.add_done_callback(lambda _: schedule.stop_event.set())
        try:
            yield
        finally:
            schedule.stop_event.set()
    for future in futures:
        with contextlib.suppress(UnavailableError):
            future.result()


@contextlib.contextmanager
def run_workload(options: WorkloadOptions, grid_options: GridOptions) -> Iterator[Schedule]:
    """Loads the cluster while the body runs, then reads every outcome again and completes the record.

    A client that fails sets the schedule's `stop_event`, and its exception is raised when the body ends. A cluster
    that stays unavailable raises nothing: the record shows it, and the checks report it.
    """
    network_bytes = grid_options.network_path.read_bytes()
    scope_bytes = grid_options.scope_path.read_bytes() if grid_options.scope_path else None
    grid = Grid(json.loads(network_bytes), None if scope_bytes is None else parse_scope(json.loads(scope_bytes)))
    scenarios = load_scenarios(grid, grid_options.updates_path)
    seeds, timeout_s = random.Random(options.seed), options.recovery_timeout_s
    with _open_client(options, is_binary=False) as (record, client):
        if grid.scope:
            select_scope(client, grid.scope, seeds, timeout_s)
        tasks = [] if grid.scope else _list_writer_tasks(client, grid, network_bytes, grid_options, timeout_s)
        if grid_options.aggregate_interval_ms:
            tasks.append(partial(readers.poll_aggregates, bus_ids=grid.node_ids))
        tasks += _list_reader_tasks(client.gateway_indices, grid_options.poll_interval)
        digests = record.add_body(network_bytes), record.add_body(scope_bytes) if scope_bytes else None
        schedule = Schedule(client.period_ms, scenarios, options.start_time_ms)
        with _run_tasks(tasks, client, schedule, seeds):
            yield schedule
            first_id, last_id = schedule.first_snapshot_id, schedule.get_current_snapshot_id()
            if grid.scope:
                last_id = min(last_id, first_id + (len(scenarios) - 1) * client.period_ms)
            run = Run(client.period_ms, first_id, last_id, *digests, None, grid_options.aggregate_interval_ms)
            record.add_run(run)
        final_reader = FinalReader(client, timeout_s)
        published_ids = final_reader.read_outcomes(run.snapshot_ids, partial(read_grid_details, grid, set()))
        if grid.scope:
            record_replayed_frames(client, schedule, run.snapshot_ids)
        else:
            final_reader.read_histories(grid.node_ids, run.snapshot_ids, bool(run.aggregate_interval_ms))
            final_reader.read_alarms()
            # An audit recomputes the whole network on one gateway.
            final_reader.audit_estimates(published_ids, has_all_suspect=True)


@contextlib.contextmanager
def observe_area(options: WorkloadOptions, area_id: int, may_audit: bool = True) -> Iterator[Schedule]:
    """Like `run_workload`, but only reads one area.

    With `may_audit`, the observer of area 0 audits the whole network. No solve of a part can show that the reduction
    tree counted a substation twice, because that hardly changes the substation's own values.
    """
    seeds, timeout_s = random.Random(options.seed), options.recovery_timeout_s
    with _open_client(options, is_binary=True) as (record, client):
        select_area(client, area_id, seeds, timeout_s)
        schedule = Schedule(client.period_ms, [], options.start_time_ms)
        with _run_tasks([follow_area, _follow_outcomes], client, schedule, seeds):
            yield schedule
            id_range = schedule.first_snapshot_id, schedule.get_current_snapshot_id()
            record.add_run(run := Run(client.period_ms, *id_range, area_id=area_id))
        final_reader = FinalReader(client, timeout_s)
        published_ids = final_reader.read_outcomes(run.snapshot_ids, partial(read_area_details, area_id))
        if may_audit and area_id == 0:
            final_reader.audit_estimates(published_ids, has_all_suspect=False)
