"""Runs a deployment of many loopback hosts with TLS under load, and prints the wait and the cost of each role.

Each host takes about 40 threads on a machine with 32 cores, so check kernel.pid_max before you start hundreds.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import requests

START_TIMEOUT_S = 90
REPLAY_DELAY_S = 15


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/release/gridse")
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--snapshots", type=int, default=10)
    parser.add_argument("--period-ms", type=int, default=2000)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--output", type=Path, help="Keep the deployment and its logs in this new directory")
    return parser.parse_args()


def read_usage(directory: Path) -> dict[tuple[str, int], tuple[float, float]]:
    """Return the CPU time in ms and the peak resident memory in MB of each node, by role and process ID."""
    usage = {}
    for path in directory.glob("machines/*/cluster.json"):
        for node in json.loads(path.read_text())["nodes"]:
            if pid := node.get("pid"):
                ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
                peak_kib = Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]
                usage[node["role"], pid] = (1000 * sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"), int(peak_kib) / 977)
    return usage


def fetch_resource(directory: Path, gateway: str, path: str) -> requests.Response:
    headers = {"Authorization": f"Bearer {json.loads((directory / 'cluster.json').read_text())['token']}"}
    with requests.Session() as session:
        session.trust_env = False
        return session.get(gateway + path, headers=headers, verify=str(directory / "ca.crt"), timeout=60)


def wait_until_ready(directory: Path, gateways: list[str]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    for gateway in gateways:
        while True:
            with contextlib.suppress(requests.ConnectionError):
                if fetch_resource(directory, gateway, "/readyz").ok:
                    break
            if time.monotonic() > deadline:
                raise TimeoutError(f"{gateway} is not ready after {START_TIMEOUT_S} s")
            time.sleep(0.5)


def print_stages(timings: list[dict[str, Any]]) -> None:
    durations = defaultdict(list)
    for timing in timings:
        for stage, duration_ms in timing["stages_ms"].items():
            durations[stage].append(duration_ms)
    print("Median ms:", *(f"{stage} {statistics.median(values):.0f}," for stage, values in durations.items()))


def run_benchmark(options: argparse.Namespace, root: Path, stack: contextlib.ExitStack) -> None:
    def start_gridse(*arguments: object, stdout: int | None = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        process = stack.enter_context(subprocess.Popen([options.binary, *map(str, arguments)], stdout=stdout))
        stack.callback(process.kill)
        return process

    site = root / "site"
    preset = ("--preset", "cuvara", "--scale", options.scale)
    hosts = [f"127.0.{1 + index // 250}.{1 + index % 250}" for index in range(options.hosts)]
    start_gridse("generate", *preset, "--snapshots", 0, "--output", root).wait()
    start_gridse(
        *("init", "--hosts", ",".join(hosts), "--network", root / "input.json", "--output", site, "--tls"),
        *("--retention", "forever", "--base-port", options.base_port, "--period-ms", options.period_ms),
    ).wait()
    start_time = time.monotonic()
    for host in hosts:
        start_gridse("start", site / "machines" / host)
    gateways = json.loads((site / "cluster.json").read_text())["gateways"]
    wait_until_ready(site, gateways)
    print(f"Every gateway is ready after {time.monotonic() - start_time:.1f} s", flush=True)

    records = [root / f"part-{part}.jsonl" for part in range(options.scale)]
    schedule = ("--snapshots", options.snapshots, "--start-time-ms", int(1000 * (time.time() + REPLAY_DELAY_S)))
    replayers = [
        start_gridse(
            *("replay", "--cluster", site / "cluster.json", *preset, "--switch-every", 1, *schedule),
            *("--part", f"{part}/{options.scale}", "--record", record),
        )
        for part, record in enumerate(records)
    ]
    time.sleep(REPLAY_DELAY_S)
    before = read_usage(site)
    for replayer in replayers:
        replayer.wait()
    samples = defaultdict(list)
    for (role, pid), (cpu_ms, memory_mb) in read_usage(site).items():
        samples[role].append(((cpu_ms - before[role, pid][0]) / options.snapshots, memory_mb))
    start_gridse("replay-report", *records, stdout=None).wait()
    print_stages(fetch_resource(site, gateways[0], "/v1/timings").json()["timings"])
    for role, nodes in sorted(samples.items()):
        cpu, memory = zip(*nodes, strict=True)
        print(f"{len(nodes):4} {role:12} CPU ms per snapshot: sum {sum(cpu):.0f}, max {max(cpu):.0f};", end=" ")
        print(f"peak MB: sum {sum(memory):.0f}, max {max(memory):.0f}")


def main() -> None:
    options = parse_arguments()
    with contextlib.ExitStack() as stack:
        run_benchmark(options, options.output or Path(stack.enter_context(tempfile.TemporaryDirectory())), stack)


if __name__ == "__main__":
    main()
