"""Starts and observes the processes of a cluster on this machine."""

import contextlib
import json
import re
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

DEFAULT_EXECUTABLE = Path(__file__).parents[1] / "build/release/gridse"
POLL_INTERVAL_S = 0.02


@contextlib.contextmanager
def start_process(*command: object, stdout: int = subprocess.PIPE) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, command)), stdout=stdout, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def generate_network(gridse: Path, preset: Sequence[object], directory: Path) -> Path:
    subprocess.check_output([gridse, "generate", *map(str, preset), "--snapshots", "0", "--output", directory])
    return directory / "input.json"


def is_cluster_ready(cluster_file: Path) -> bool:
    authority = cluster_file.with_name("ca.crt")
    context = ssl.create_default_context(cafile=authority) if authority.exists() else None
    with contextlib.suppress(OSError):
        for url in json.loads(cluster_file.read_text())["gateways"]:
            urllib.request.urlopen(f"{url}/readyz", context=context, timeout=10).close()
        return True
    return False


def wait_until_ready(cluster_file: Path, supervisors: Sequence[subprocess.Popen[Any]], timeout_s: float = 300) -> None:
    deadline = time.monotonic() + timeout_s
    while not is_cluster_ready(cluster_file):
        if any(supervisor.poll() is not None for supervisor in supervisors):
            raise ChildProcessError("a supervisor has exited")
        if time.monotonic() > deadline:
            raise TimeoutError(f"the gateways are not ready after {timeout_s} s")
        time.sleep(POLL_INTERVAL_S)


@contextlib.contextmanager
def start_preset_cluster(gridse: Path, preset: Sequence[object], *up_options: object) -> Iterator[Path]:
    """Run `gridse up` on a generated network in a temporary directory, and yield its cluster.json once it is ready."""
    with tempfile.TemporaryDirectory(prefix="gridse-benchmark.") as directory:
        network = generate_network(gridse, preset, Path(directory))
        cluster_file = Path(directory, "cluster/cluster.json")
        command = (gridse, "up", "--network", network, "--data-dir", cluster_file.parent, *up_options)
        start_time = time.monotonic()
        with start_process(*command, stdout=subprocess.DEVNULL) as supervisor:
            wait_until_ready(cluster_file, [supervisor])
            print(f"ready after {time.monotonic() - start_time:.2f} s", flush=True)
            yield cluster_file


def read_cpu_ms(pid: int) -> float:
    # The clock ID that clock_getcpuclockid(3) returns.
    return time.clock_gettime(~pid << 3 | 2) * 1000


def read_memory_mb(pid: int) -> float:
    return int(re.findall(r"\nPss: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[0]) * 1024 / 1e6
