"""Sends late switch reports at a fixed rate, over HTTP or MQTT, to a new local cluster that is publishing snapshots.

The reports open and reclose lines, feeder breakers and whole substations. The replayed readings do not follow them.
The exit status is 1 unless every change is logged, and every snapshot is published in time without a stale zone.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster_processes import DEFAULT_EXECUTABLE, wait_until_ready
from latency import format_figures
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

PERIOD_S = 2
DEADLINE_MS = 1500
BROKER_PORT_OFFSET = 35
# A switch closes again after this many others have opened.
OPEN_SWITCH_COUNT = 200
# Of a line, a feeder breaker and a substation.
SWITCH_WEIGHTS = (89, 10, 1)

# A component, and the elements that switch together.
Switch = tuple[str, tuple[int, ...]]


@dataclass
class Report:
    switch: Switch
    status: int
    effective_time_ms: int = 0
    due_time_ms: float = 0
    # Until the reply, or over MQTT until its version's recorded_time_ms. None if it needs no version.
    latency_ms: float | None = float("inf")


def list_switches(network_file: Path) -> list[list[Switch]]:
    """Return the closed switches of each kind of SWITCH_WEIGHTS."""
    network = json.loads(network_file.read_text())
    lines, transformers = (
        [dict(zip(network["attributes"][component], row, strict=True)) for row in network["data"][component]]
        for component in ("line", "transformer")
    )
    lines = [line for line in lines if line["from_status"]]
    substations = collections.defaultdict(list)
    highest_voltage = max(transformer["u1"] for transformer in transformers)
    for transformer in transformers:
        if transformer["u1"] == highest_voltage:
            substations[transformer["from_node"]].append(transformer)
    busbars = {transformer["to_node"] for members in substations.values() for transformer in members}
    return [
        [("line", (line["id"],)) for line in lines if line["from_node"] not in busbars],
        [("line", (line["id"],)) for line in lines if line["from_node"] in busbars],
        [("transformer", tuple(member["id"] for member in members)) for members in substations.values()],
    ]


def draw_reports(switches: list[list[Switch]], count: int, is_chatter: bool) -> list[Report]:
    if is_chatter:
        return [Report(switches[1][0], index % 2) for index in range(count)]
    reports: list[Report] = []
    open_switches: collections.deque[Switch] = collections.deque()
    while len(reports) < count:
        switch = random.choice(random.choices(switches, SWITCH_WEIGHTS)[0])
        if len(open_switches) == OPEN_SWITCH_COUNT:
            reports.append(Report(open_switches.popleft(), 1))
        elif switch not in open_switches:
            open_switches.append(switch)
            reports.append(Report(switch, 0))
    return reports


class HttpSender:
    """Alternates between the gateways, and opens a connection whenever none is idle."""

    def __init__(self, cluster: dict[str, Any]) -> None:
        self.cluster = cluster
        self.idle_connections: dict[str, list[tuple[asyncio.StreamReader, asyncio.StreamWriter]]] = {
            url: [] for url in cluster["gateways"]
        }

    async def send_report(self, index: int, report: Report) -> None:
        component, element_ids = report.switch
        update = {component: [{"id": element_id, "from_status": report.status} for element_id in element_ids]}
        body = json.dumps({"request_id": str(index), "effective_time_ms": report.effective_time_ms, "update": update})
        url = self.cluster["gateways"][index % len(self.cluster["gateways"])]
        address, idle = urlsplit(url), self.idle_connections[url]
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            reader, writer = idle.pop() if idle else await asyncio.open_connection(address.hostname, address.port)
            headers = f"Host: {address.netloc}\r\nAuthorization: Bearer {self.cluster['token']}"
            request = f"POST /v1/topology/changes HTTP/1.1\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
            writer.write(request.encode())
            head = await reader.readuntil(b"\r\n\r\n")
            if head.startswith(b"HTTP/1.1 200"):
                await reader.readexactly(int(re.findall(rb"Content-Length: (\d+)", head)[0]))
                report.latency_ms = time.time() * 1000 - report.due_time_ms
                idle.append((reader, writer))
            else:
                writer.close()


class MqttSender:
    def __init__(self, port: int) -> None:
        self.client = Client(CallbackAPIVersion.VERSION2)
        self.client.connect("127.0.0.1", port, keepalive=0)
        # Reads the broker's reply. Closing a socket with unread data would discard the last reports.
        self.client.loop()

    async def send_report(self, _index: int, report: Report) -> None:
        payload = json.dumps({"time_ms": report.effective_time_ms, "closed": report.status})
        for element_id in report.switch[1]:
            self.client.publish(f"switch/{element_id}", payload)


async def send_reports(reports: list[Report], sender: HttpSender | MqttSender, options: argparse.Namespace) -> None:
    start_ms = time.time() * 1000
    last_times_ms: dict[Switch, int] = collections.defaultdict(int)
    async with asyncio.TaskGroup() as tasks:
        for index, report in enumerate(reports):
            report.due_time_ms = start_ms + index * 1000 / options.rate
            time_ms = int(report.due_time_ms) - random.randint(*options.delay_ms)
            report.effective_time_ms = last_times_ms[report.switch] = max(time_ms, last_times_ms[report.switch] + 1)
            if (wait_s := report.due_time_ms / 1000 - time.time()) > 0:
                await asyncio.sleep(wait_s)
            tasks.create_task(sender.send_report(index, report))


def fetch_json(cluster: dict[str, Any], path: str) -> Any:
    headers = {"Authorization": f"Bearer {cluster['token']}"}
    with urllib.request.urlopen(urllib.request.Request(cluster["gateways"][0] + path, headers=headers)) as body:
        return json.load(body)


def read_changes(cluster: dict[str, Any]) -> list[Any]:
    changes: list[Any] = []
    while page := fetch_json(cluster, f"/v1/topology/changes?after={len(changes) + 1}")["changes"]:
        changes += page
    return changes


def set_latencies_from_log(reports: list[Report], changes: list[Any]) -> None:
    """A report that a later one reverses before it is logged needs no version."""
    logged = collections.defaultdict(list)
    for change in changes:
        for elements in change["update"].values():
            for element in elements:
                logged[element["id"]].append((change, element["from_status"]))
    final_statuses = {report.switch: report.status for report in reports}
    for report in reports:
        entries = logged[report.switch[1][-1]]
        if final_statuses[report.switch] == (entries[-1][1] if entries else 1):
            latencies = (
                change["recorded_time_ms"] - report.due_time_ms
                for change, _ in entries
                if change["effective_time_ms"] == report.effective_time_ms
            )
            report.latency_ms = next(latencies, None)


def write_telemetry_files(directory: Path, reports: list[Report], port: int) -> Path:
    element_ids = sorted({element_id for report in reports for element_id in report.switch[1]})
    rows = "".join(f"scada/switch/{element_id}#closed,{element_id},from_status\n" for element_id in element_ids)
    (directory / "points.csv").write_text(f"address,sensor,unit\n{rows}")
    (directory / "mosquitto.conf").write_text(
        f"allow_anonymous true\nset_tcp_nodelay true\nlog_type error\nlistener {port} 127.0.0.1\n"
    )
    config_file = directory / "telemetry.toml"
    source = f'[sources.scada]\nprotocol = "mqtt"\naddress = "127.0.0.1:{port}"\nstatus_encoding = "single_point"\n'
    config_file.write_text(f'format_version = 1\npoints = "points.csv"\n{source}')
    return config_file


@contextlib.contextmanager
def run_process(command: list[Any], stdout: int = subprocess.DEVNULL) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdout=stdout, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def measure_permanent_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.glob("cluster/data/store-0/blobs-v*/0.blobs"))


def print_snapshots(cluster: dict[str, Any], first_id: int, count: int, summary: dict[str, Any]) -> bool:
    """Return whether all were published in time without a stale zone."""
    snapshot_ids = range(first_id, first_id + count * PERIOD_S * 1000, PERIOD_S * 1000)
    outcomes = [fetch_json(cluster, f"/v1/estimates/{snapshot_id}?table=zones") for snapshot_id in snapshot_ids]
    skipped_count = sum(outcome["status"] == "skipped" for outcome in outcomes)
    stale_count = sum(any(zone["status"] == "stale" for zone in outcome.get("zones", ())) for outcome in outcomes)
    median_ms, longest_ms = (summary[f"wait_{name}_ms"] or float("inf") for name in ("p50", "max"))
    print(f"snapshots: {count}, skipped {skipped_count}, with stale zones {stale_count}")
    print(f"wait, ms: p50 {median_ms:.0f}, max {longest_ms:.0f}")
    for reason, reason_count in summary.get("reason_counts", {}).items():
        print(f"{reason_count} times: {reason}")
    for timing in fetch_json(cluster, "/v1/timings")["timings"]:
        print(f"stages, ms: {format_figures(timing['stages_ms'])}")
    return skipped_count + stale_count == 0 and longest_ms <= DEADLINE_MS


def run_storm(options: argparse.Namespace, directory: Path, processes: contextlib.ExitStack) -> bool:
    snapshot_count = options.seconds // PERIOD_S + 3
    generate_options = ["--preset=cuvara", f"--snapshots={snapshot_count}", f"--output={directory}"]
    subprocess.run(
        [options.gridse, "generate", *generate_options, *options.generator], check=True, stdout=subprocess.DEVNULL
    )
    network_file, cluster_file = directory / "input.json", directory / "cluster/cluster.json"
    reports = draw_reports(list_switches(network_file), options.rate * options.seconds, options.chatter)
    up_options = [f"--network={network_file}", f"--data-dir={cluster_file.parent}", f"--base-port={options.base_port}"]
    broker_port = options.base_port + BROKER_PORT_OFFSET
    if options.mqtt:
        up_options.append(f"--telemetry={write_telemetry_files(directory, reports, broker_port)}")
        broker = options.gridse.parent / "libexec/mosquitto"
        processes.enter_context(run_process([broker, "-c", directory / "mosquitto.conf"]))
    supervisor = processes.enter_context(run_process([options.gridse, "up", *up_options]))
    wait_until_ready(cluster_file, [supervisor])
    cluster = json.loads(cluster_file.read_text())

    summary_file = directory / "summary.json"
    replay_options = [f"--cluster={cluster_file}", f"--updates={directory}/updates.json", f"--summary={summary_file}"]
    replay_command = [options.gridse, "replay", network_file, *replay_options]
    replay = processes.enter_context(run_process(replay_command, subprocess.PIPE))
    next(line for line in replay.stdout or () if re.search(r"wait +[\d.]+ ms", line))
    first_id = fetch_json(cluster, "/v1/snapshots")["last_snapshot_id"]
    initial_byte_count = measure_permanent_bytes(directory)
    asyncio.run(send_reports(reports, MqttSender(broker_port) if options.mqtt else HttpSender(cluster), options))
    replay.communicate()

    changes = read_changes(cluster)
    if options.mqtt:
        set_latencies_from_log(reports, changes)
    latencies = sorted(report.latency_ms for report in reports if report.latency_ms is not None)
    failed_count = latencies.count(float("inf"))
    print(f"reports: {len(reports)}, failed {failed_count}, versions {len(changes)}")
    p50, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
    print(f"latency, ms: p50 {p50:.0f}, p99 {p99:.0f}, max {latencies[-1]:.0f}")
    print(
        f"permanent bytes per version: {(measure_permanent_bytes(directory) - initial_byte_count) / len(changes):.0f}"
    )
    return print_snapshots(cluster, first_id, snapshot_count, json.loads(summary_file.read_text())) and not failed_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `gridse generate`.")
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--rate", type=int, default=1000, help="reports per second")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--delay-ms", type=int, nargs=2, default=(0, 2000), help="the range of the reports' ages")
    parser.add_argument("--chatter", action="store_true", help="switch only one feeder breaker")
    parser.add_argument("--mqtt", action="store_true")
    options, generator_options = parser.parse_known_args()
    options.generator = generator_options
    with tempfile.TemporaryDirectory(prefix="gridse-storm.") as directory, contextlib.ExitStack() as processes:
        sys.exit(0 if run_storm(options, Path(directory), processes) else 1)


if __name__ == "__main__":
    main()
