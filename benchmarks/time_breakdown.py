"""Runs the main job on a traced cluster of this machine, and prints where the time goes (time_report.py).

The cluster is that of `gridse init` for three loopback hosts. The job has field conditions, switching, alarms and
calibration. Options that are not listed here go to `gridse replay`. OUTPUT keeps the logs, records and traces.
"""

import argparse
import collections
import contextlib
import gzip
import json
import os
import random
import resource
import shlex
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from cluster_processes import (
    DEFAULT_EXECUTABLE,
    generate_network,
    read_cpu_ms,
    read_memory_mb,
    start_process,
    wait_until_ready,
)
from time_report import format_largest, format_report
from trace_summary import summarize_machine

PERIOD_MS = 2000
HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
PAUSE_DURATION_S = 5


def list_descendants(pid: int) -> dict[int, str]:
    """Return each node's name by process ID. An etcd member has the name `etcd`."""
    names: dict[int, str] = {}
    with contextlib.suppress(OSError):
        for child in map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
            arguments = Path(f"/proc/{child}/cmdline").read_text().split("\0")
            names[child] = arguments[arguments.index("--name") + 1] if "node" in arguments else "etcd"
            names |= list_descendants(child)
    return names


def read_figures(names: dict[int, str], read_figure: Callable[[int], float]) -> dict[int, float]:
    figures = {}
    for pid in names:
        with contextlib.suppress(OSError, IndexError):
            figures[pid] = read_figure(pid)
    return figures


def format_by_role(names: dict[int, str], figures: dict[int, float]) -> str:
    sums: dict[str, float] = collections.defaultdict(float)
    for pid, figure in figures.items():
        sums[names[pid].split("-")[0]] += figure
    return format_largest(sums | {"all": sum(sums.values())}, len(sums) + 1)


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0, time_ms / 1000 - time.time()))


def list_fault_targets(supervisor_pids: list[int], scope: str) -> list[tuple[str, list[int]]]:
    """Return the name and the process IDs of each node or host."""
    hosts = [list_descendants(pid) for pid in supervisor_pids]
    if scope == "host":
        return [(host, list(nodes)) for host, nodes in zip(HOSTS, hosts, strict=True)]
    return [(name, [pid]) for nodes in hosts for pid, name in nodes.items()]


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def inject_faults(supervisor_pids: list[int], scope: str, times_ms: range, stop: threading.Event) -> None:
    """Kill and pause random nodes or hosts in turn, each at a random time in a snapshot."""
    generator = random.Random(times_ms.start)
    for index, time_ms in enumerate(times_ms):
        if stop.wait((time_ms + generator.uniform(0, PERIOD_MS)) / 1000 - time.time()):
            return
        name, pids = generator.choice(list_fault_targets(supervisor_pids, scope))
        print(f"{time.time() * 1000:.0f}: {'pausing' if index % 2 else 'killing'} {name}", flush=True)
        send_signal(pids, signal.SIGSTOP if index % 2 else signal.SIGKILL)
        stop.wait(PAUSE_DURATION_S)
        send_signal(pids, signal.SIGCONT)


def start_cluster(options: argparse.Namespace, network: Path, stack: contextlib.ExitStack) -> list[int]:
    """Return the process IDs of the supervisors."""
    site = options.output / "site"
    init = ["init", "--network", str(network), "--hosts", ",".join(HOSTS), "--output", str(site), "--retention", "1d"]
    start_time = time.monotonic()
    subprocess.check_output([options.gridse, *init, "--base-port", options.base_port, *shlex.split(options.init)])
    peak_mb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024 / 1e6
    print(f"init: {time.monotonic() - start_time:.1f} s, {peak_mb:.0f} MB", flush=True)
    stack.callback(shutil.rmtree, site)
    stack.callback(lambda: [shutil.copy(log, options.output) for log in site.glob("machines/*/logs/*.log")])
    start_time = time.monotonic()
    supervisors = []
    for index, host in enumerate(HOSTS):
        cores = sorted(os.sched_getaffinity(0))
        if options.host_cores:
            cores = cores[index * options.host_cores :][: options.host_cores]
        command = "taskset", "--cpu-list", ",".join(map(str, cores)), options.gridse, "start", site / "machines" / host
        supervisors.append(stack.enter_context(start_process(*command)))
    wait_until_ready(site / "cluster.json", supervisors)
    print(f"ready after {time.monotonic() - start_time:.1f} s", flush=True)
    return [supervisor.pid for supervisor in supervisors]


def run_job(options: argparse.Namespace, replay_options: list[str]) -> range:
    """Return the IDs of the snapshots after the warm-up."""
    preset = ["--preset", "cuvara", "--scale", options.scale, "--conditions", options.conditions]
    preset += ["--three-phase"] * options.three_phase
    network = options.network or generate_network(options.gridse, preset, options.output)
    with contextlib.ExitStack() as stack:
        supervisor_pids = start_cluster(options, network, stack)
        first_id = (int(time.time() + options.lead_s) * 1000 // PERIOD_MS + 1) * PERIOD_MS
        snapshot_ids = range(first_id, first_id + options.snapshots * PERIOD_MS, PERIOD_MS)
        replay = [options.gridse, "replay", "--cluster", options.output / "site/cluster.json", *preset]
        replay += ["--switch-every", 1, "--frames-per-request", 16]
        replay += ["--snapshots", options.snapshots, "--start-time-ms", first_id, *replay_options]
        replayers = []
        for index in range(options.parts):
            part = ["--part", f"{index}/{options.parts}", "--record", options.output / f"part-{index}.jsonl"]
            replayers.append(stack.enter_context(start_process(*replay, *part, stdout=subprocess.DEVNULL)))

        def list_processes() -> dict[int, str]:
            nodes = {pid: name for parent in supervisor_pids for pid, name in list_descendants(parent).items()}
            return nodes | {replayer.pid: "replayer" for replayer in replayers}

        measured_ids = snapshot_ids[options.warm_up :]
        if options.fault_interval_s:
            stop, times_ms = (
                threading.Event(),
                range(measured_ids[0], measured_ids[-1], options.fault_interval_s * 1000),
            )
            injector = threading.Thread(
                target=inject_faults, args=(supervisor_pids, options.fault_scope, times_ms, stop)
            )
            injector.start()
            stack.callback(injector.join)
            stack.callback(stop.set)
        sleep_until(measured_ids[0])
        names = list_processes()
        start_ms = read_figures(names, read_cpu_ms)
        sleep_until(measured_ids[-1])
        end_ms = read_figures(names, read_cpu_ms)
        cpu_ms = {pid: (end_ms[pid] - start_ms[pid]) / (len(measured_ids) - 1) for pid in end_ms}
        print(f"CPU ms per snapshot: {format_by_role(names, cpu_ms)}")
        print(f"Pss, MB: {format_by_role(names, read_figures(names, read_memory_mb))}", flush=True)
        for replayer in replayers:
            replayer.wait()
    return measured_ids


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("output", type=Path, help="a new directory")
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--base-port", default="7400")
    parser.add_argument("--scale", default="1")
    parser.add_argument("--conditions", default="field")
    parser.add_argument("--three-phase", action="store_true")
    parser.add_argument("--network", type=Path, help="the input.json of that scale, if it is already generated")
    parser.add_argument("--init", default="--tls", help="further options of `gridse init`")
    parser.add_argument("--snapshots", type=int, default=30)
    parser.add_argument(
        "--warm-up", type=int, default=5, help="the first snapshots, which only count as hits and waits"
    )
    parser.add_argument("--parts", type=int, default=1, help="the number of replayers")
    parser.add_argument("--lead-s", type=int, default=6, help="the replayers' time to generate their parts")
    parser.add_argument("--fault-interval-s", type=int, help="kill or pause a node this often after the warm-up")
    parser.add_argument("--fault-scope", choices=("node", "host"), default="node")
    parser.add_argument("--host-cores", type=int, help="give each host this many cores of its own")
    parser.add_argument("--no-trace", action="store_true", help="measure only CPU time, memory, hits and waits")
    options, replay_options = parser.parse_known_args()
    options.output = options.output.resolve()
    options.output.mkdir(parents=True)
    if not options.no_trace:
        os.environ["GRIDSE_TRACE_DIRECTORY"] = str(options.output)
    measured_ids = run_job(options, replay_options)
    records = sorted(options.output.glob("part-*.jsonl"))
    if not options.no_trace:
        machine = summarize_machine(options.output, measured_ids)
        (options.output / "machine.json.gz").write_bytes(gzip.compress(json.dumps(machine).encode()))
        print(*format_report([machine], records), sep="\n")
    report = subprocess.check_output([options.gridse, "replay-report", *records], text=True)
    (options.output / "replay.txt").write_text(report)
    print(report[report.rindex("snapshots: ") :])


if __name__ == "__main__":
    main()
