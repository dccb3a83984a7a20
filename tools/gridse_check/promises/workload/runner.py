"""Runs all clients against a cluster."""

import contextlib
import json
import random
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from gridse_check.promises.grid import Grid, parse_scope
from gridse_check.promises.record import FINAL_READER, Run, create_record, open_record
from gridse_check.promises.workload import readers
from gridse_check.promises.workload.client import ClusterClient, UnavailableError
from gridse_check.promises.workload.frame_writer import write_frames
from gridse_check.promises.workload.observer import record_replayed_frames, select_gateways
from gridse_check.promises.workload.scenarios import load_scenarios
from gridse_check.promises.workload.schedule import Schedule
from gridse_check.promises.workload.switch_operator import read_switch_state, read_topology_log, report_switching

Task = Callable[[ClusterClient, Schedule, random.Random], None]


@dataclass(frozen=True)
class WorkloadOptions:
    """`recovery_timeout_s` limits the retries of one topology change, and of one read after the load has ended.

    With `scope_path`, only the readers run, beside a replay that sends the updates once from `start_time_ms` on.
    """

    cluster_path: Path
    network_path: Path
    updates_path: Path
    record_path: Path
    seed: int = 1
    recovery_timeout_s: float = 120
    scope_path: Path | None = None
    start_time_ms: int | None = None


def _list_reader_tasks(gateway_indices: range) -> list[Task]:
    tasks: list[Task] = [
        readers.race_gateways,
        partial(readers.poll_latest, name="rotating poller", gateways=list(gateway_indices)),
        partial(readers.follow_events, name="outcome subscriber", query="values=false"),
        partial(readers.follow_events, name="value subscriber", query="values=true"),
    ]
    for index in gateway_indices:
        tasks.append(partial(readers.poll_latest, name=f"poller {index}", gateways=[index]))
        tasks.append(partial(readers.reread_history, gateway_index=index))
    return tasks


@contextlib.contextmanager
def run_workload(options: WorkloadOptions) -> Iterator[Schedule]:
    """Loads the cluster while the body runs, then reads every outcome again and completes the record.

    A client that fails sets the schedule's `stop_event`, and its exception is raised when the body ends. A cluster
    that stays unavailable raises nothing: the record shows it, and the checks report it.
    """
    network_bytes = options.network_path.read_bytes()
    scope_bytes = options.scope_path.read_bytes() if options.scope_path else None
    grid = Grid(json.loads(network_bytes), None if scope_bytes is None else parse_scope(json.loads(scope_bytes)))
    scenarios = load_scenarios(grid, options.updates_path)
    timeout_s = options.recovery_timeout_s
    create_record(options.record_path)
    with (
        open_record(options.record_path) as record,
        contextlib.closing(ClusterClient(options.cluster_path, record)) as client,
    ):
        seeds = random.Random(options.seed)
        tasks: list[Task] = []
        if grid.scope:
            client.select_targets(select_gateways(client, grid.scope, seeds, timeout_s), grid.scope.feeder_ids)
        else:
            state = read_switch_state(client, timeout_s)
            tasks += [write_frames, partial(report_switching, grid=grid, state=state, timeout_s=timeout_s)]
        tasks += _list_reader_tasks(client.gateway_indices)
        digests = record.add_body(network_bytes), record.add_body(scope_bytes) if scope_bytes else None
        schedule = Schedule(client.period_ms, scenarios, options.start_time_ms)
        with ThreadPoolExecutor(len(tasks)) as pool:
            futures = [pool.submit(task, client, schedule, random.Random(seeds.random())) for task in tasks]
            for future in futures:
                future.add_done_callback(lambda _: schedule.stop_event.set())
            try:
                yield schedule
            finally:
                first_id, last_id = schedule.first_snapshot_id, schedule.get_current_snapshot_id()
                schedule.stop_event.set()
                if grid.scope:
                    last_id = min(last_id, first_id + (len(scenarios) - 1) * client.period_ms)
                run = Run(client.period_ms, len(client.gateway_indices), first_id, last_id, *digests)
                record.add_run(run)
        for future in futures:
            with contextlib.suppress(UnavailableError):
                future.result()
        if grid.scope:
            record_replayed_frames(client, schedule, run.snapshot_ids)
        readers.read_all_outcomes(client, grid, run.snapshot_ids, timeout_s)
        with contextlib.suppress(UnavailableError):
            read_topology_log(client, FINAL_READER, timeout_s)
