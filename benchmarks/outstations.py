"""Feeds a new local cluster only through outstations of other implementations, and prints its hit rate and waits.

Every value changes for each snapshot, between 1.5 and 0.3 s before it, at a fixed time for each outstation.
A hit arrives within 1.5 s, has no stale or unobservable bus, and has the snapshot's switch states and active powers.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import random
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from cluster_processes import DEFAULT_EXECUTABLE, start_process, wait_until_ready
from latency import format_figures

from gridse_check.outstation import Kind, Outstation, Settings, Value
from gridse_check.reference.dataset import Dataset, read_dataset, read_scenarios

PERIOD_MS = 2000
DEADLINE_MS = 1500
OUTSTATION_PORT_OFFSET = 30
BATCH_SIZE = 20
# The component, its attribute, the point's kind, the row's unit, and its ratio. DNP3's values are integers.
QUANTITIES: tuple[tuple[str, str, Kind, str, float], ...] = (
    ("sym_voltage_sensor", "u_measured", "analog", "V", 0.01),
    ("sym_power_sensor", "p_measured", "untimed_analog", "W", 1),
    ("sym_power_sensor", "q_measured", "untimed_analog", "var", 1),
    ("line", "from_status", "double", "from_status", 1),
    ("line", "to_status", "double", "to_status", 1),
    ("transformer", "tap_pos", "tap", "tap", 1),
)


@dataclass
class Snapshot:
    numbers: np.ndarray  # by point; NaN if it is invalid
    true_voltages: dict[int, float]


def generate_scenarios(arguments: argparse.Namespace, directory: Path) -> Iterator[tuple[Dataset, Dataset]]:
    """Yield each snapshot's update and truth."""
    for first in range(0, arguments.snapshots, BATCH_SIZE):
        count = min(BATCH_SIZE, arguments.snapshots - first)
        options = ["--scale", arguments.scale, "--seed", arguments.seed, "--conditions", "field", "--switch-every", 5]
        command = [arguments.gridse, "generate", "--preset", "cuvara", *options, "--output", directory]
        command += ["--first-snapshot", first, "--snapshots", count]
        subprocess.run(list(map(str, command)), check=True, capture_output=True)
        yield from zip(
            read_scenarios(directory / "updates.json"), read_scenarios(directory / "truth.json"), strict=True
        )


def prepare_points(arguments: argparse.Namespace, directory: Path) -> tuple[list[tuple[int, int]], list[Snapshot]]:
    """Return each point's element ID and index into QUANTITIES, and the snapshots. A constant state is no point."""
    rows: list[np.ndarray] = []
    voltages = []
    points: dict[tuple[int, int], float] = {}
    for update, truth in generate_scenarios(arguments, directory):
        if not points:
            network = read_dataset(directory / "input.json")
            for index, (component, attribute, kind, _, _) in enumerate(QUANTITIES):
                for element in network[component]:
                    points[element["id"], index] = np.nan if "analog" in kind else element.get(attribute, 0)
        numbers = dict(points)
        for index, (component, attribute, _, _, ratio) in enumerate(QUANTITIES):
            for element in update.get(component, []):
                if element.get(attribute) is not None:
                    numbers[element["id"], index] = round(element[attribute] / ratio)
        rows.append(np.array(list(numbers.values()), dtype=np.float32))
        voltages.append({node["id"]: node["u_pu"] for node in truth["node"] if node["energized"]})
    is_used = (np.array(rows) != np.array(list(points.values()))).any(axis=0)
    snapshots = [Snapshot(row[is_used], truth) for row, truth in zip(rows, voltages, strict=True)]
    return [point for point, used in zip(points, is_used, strict=True) if used], snapshots


class Site:
    """Point i belongs to outstation i modulo their count, so every stream needs every outstation."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.points, self.snapshots = prepare_points(arguments, directory)
        self.count: int = arguments.outstations
        self.outstations = []
        config, rows = ['format_version = 1\npoints = "points.csv"'], ["address,sensor,unit,ratio"]
        for index in range(self.count):
            values = self.list_values(index, 0)
            port = arguments.base_port + OUTSTATION_PORT_OFFSET + index
            outstation = Outstation(Settings(arguments.protocol, port), values)
            self.outstations.append(outstation)
            config += [outstation.format_source(f"rtu{index}"), *arguments.setting]
            for value, (element_id, quantity) in zip(values, self.points[index :: self.count], strict=True):
                unit, ratio = QUANTITIES[quantity][3:]
                rows.append(f"rtu{index}/{outstation.format_address(value)},{element_id},{unit},{ratio}")
        (directory / "points.csv").write_text("\n".join(rows))
        (directory / "telemetry.toml").write_text("\n".join(config))

    def list_values(self, outstation: int, snapshot: int) -> list[Value]:
        """Return all values of the first snapshot, and of a later one the measurements and the changed states."""
        part = slice(outstation, None, self.count)
        numbers, previous = (self.snapshots[index].numbers[part].tolist() for index in (snapshot, snapshot - 1))
        values = []
        for address, ((_, quantity), number) in enumerate(zip(self.points[part], numbers, strict=True)):
            kind = QUANTITIES[quantity][2]
            if snapshot == 0 or "analog" in kind or number != previous[address]:
                values.append(Value(kind, address, number if number == number else 0, number == number))
        return values

    def run_outstation(self, index: int, first_id: int) -> None:
        lead_ms = random.Random(index).uniform(300, 1500)
        for snapshot in range(1, len(self.snapshots)):
            values = self.list_values(index, snapshot)
            time.sleep(max(0, (first_id + snapshot * PERIOD_MS - lead_ms) / 1000 - time.time()))
            self.outstations[index].set_values(values)


def read_json(cluster: dict[str, Any], path: str) -> Any:
    """Try each gateway."""
    for url in cluster["gateways"]:
        request = urllib.request.Request(url + path, headers={"Authorization": f"Bearer {cluster['token']}"})
        with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=20) as response:
            return json.load(response)
    return {}


def find_wrong_inputs(site: Site, snapshot: Snapshot, readings: dict[str, list[Any]]) -> int:
    """Return the number of active powers that differ from those sent."""
    rows = zip(readings["id"], readings["quantity"], readings["value"], strict=True)
    received = {sensor_id: round(value * 1e6) for sensor_id, quantity, value in rows if quantity == "p_pu"}
    sent = {point[0]: number for point, number in zip(site.points, snapshot.numbers, strict=True) if point[1] == 1}
    return sum((not np.isnan(number) and abs(received.get(sensor_id, np.inf) - number) > 1 + 1e-6 * abs(number))
               or (np.isnan(number) and sensor_id in received) for sensor_id, number in sent.items())  # fmt: skip


def assess_snapshots(site: Site, cluster: dict[str, Any], first_id: int) -> None:
    waits_ms, errors_pu, estimates = [], [], []
    for index, snapshot in enumerate(site.snapshots):
        snapshot_id = first_id + index * PERIOD_MS
        time.sleep(max(0, snapshot_id / 1000 - time.time()))
        estimate = read_json(cluster, f"/v1/estimates/{snapshot_id}?wait_ms=10000")
        wait_ms = time.time() * 1000 - snapshot_id if "buses" in estimate else np.inf
        buses = estimate.pop("buses", {"id": [], "u_pu": [], "status": []})
        pairs = zip(buses["id"], buses["u_pu"], strict=True)
        errors = [u - snapshot.true_voltages[bus] for bus, u in pairs if u and bus in snapshot.true_voltages]
        waits_ms.append(wait_ms)
        errors_pu.append(np.sqrt(np.mean(np.square(errors or [np.nan]))))
        rows = zip(buses["id"], buses["u_pu"], buses["status"], strict=True)
        gaps = collections.Counter(status for bus, u, status in rows if not u and bus in snapshot.true_voltages)
        estimates.append((snapshot_id, wait_ms, estimate.get("reason"), gaps))
    changes = read_json(cluster, "/v1/topology/changes")["changes"]
    switched_ids = {change["effective_snapshot_id"] for change in changes if change["author"].startswith("rtu")}
    is_state = np.array(["analog" not in QUANTITIES[quantity][2] for _, quantity in site.points])
    hit_count = switching_count = 0
    for index, (snapshot_id, wait_ms, skip_reason, gaps) in enumerate(estimates):
        snapshot = site.snapshots[index]
        is_switched = index > 0 and (snapshot.numbers != site.snapshots[index - 1].numbers)[is_state].any()
        switching_count += bool(is_switched)
        readings = read_json(cluster, f"/v1/estimates/{snapshot_id}/inputs").get("readings")
        faults = {
            skip_reason or f"a wait of {wait_ms:.0f} ms": wait_ms > DEADLINE_MS,
            f"no voltage at buses {dict(gaps)}": bool(gaps),
            "another topology": index > 0 and is_switched != (snapshot_id in switched_ids),
            "other values": readings is None or find_wrong_inputs(site, snapshot, readings) > 0,
        }
        hit_count += not any(faults.values())
        if any(faults.values()):
            print(f"snapshot {index}: {', '.join(fault for fault, is_present in faults.items() if is_present)}")
    print(f"{len(site.points)} points in {site.count} outstations; {switching_count} switchings")
    quantiles = np.quantile(waits_ms, (0.5, 0.99, 1), method="inverted_cdf")
    waits = format_figures(dict(zip(("p50", "p99", "max"), quantiles, strict=True)))
    print(f"wait in ms: {waits}; median RMS error {np.nanmedian(errors_pu):.2e} pu")
    print(f"{hit_count} of {len(estimates)} hits")


def read_thread_cpu_s(cluster: dict[str, Any]) -> list[float]:
    """Return the CPU time of each gateway's telemetry thread."""
    pids = [node["pid"] for node in cluster["nodes"] if node["role"] == "gateway"]
    tasks = [task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]
    return [
        int((task / "schedstat").read_text().split()[0]) / 1e9
        for task in tasks
        if (task / "comm").read_text() == "telemetry\n"
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("protocol", choices=("iec104", "dnp3"))
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--outstations", type=int, default=14)
    parser.add_argument("--scale", type=float, default=0.17, help="of the preset; the default gives 20,000 points")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--snapshots", type=int, default=300)
    parser.add_argument("--setting", action="append", default=[], help="a line for each source's table")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="gridse-outstations.") as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        site = Site(arguments, directory)
        for outstation in site.outstations:
            stack.enter_context(contextlib.closing(outstation)).start_process()
        command = [arguments.gridse, "up", "--network", directory / "input.json", "--data-dir", directory / "cluster"]
        command += ["--telemetry", directory / "telemetry.toml", "--base-port", str(arguments.base_port)]
        cluster_file = directory / "cluster/cluster.json"
        wait_until_ready(cluster_file, [stack.enter_context(start_process(*command, stdout=subprocess.DEVNULL))])
        cluster = json.loads(cluster_file.read_text())
        first_id = (int(time.time() * 1000) // PERIOD_MS + 3) * PERIOD_MS
        start_times_s = read_thread_cpu_s(cluster)
        with concurrent.futures.ThreadPoolExecutor(site.count) as pool:
            futures = [pool.submit(site.run_outstation, index, first_id) for index in range(site.count)]
            assess_snapshots(site, cluster, first_id)
            for future in futures:
                future.result()
        for start_s, end_s in zip(start_times_s, read_thread_cpu_s(cluster), strict=False):
            print(f"telemetry thread: {(end_s - start_s) * 1000 / arguments.snapshots:.1f} ms per snapshot")


if __name__ == "__main__":
    main()
