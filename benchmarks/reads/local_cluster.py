"""A local cluster for the Cuvara preset, and an HTTP client that copies each received byte once."""

import argparse
import contextlib
import json
import re
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

TIMEOUT_S = 30
BUILD_DIRECTORY = Path(__file__).parents[2] / "build/release"


class Connection:
    """A body that a read_ method returns is valid until the next read."""

    def __init__(self, url: str, token: str) -> None:
        address = urlsplit(url)
        with socket.create_connection((address.hostname, address.port or 80), TIMEOUT_S) as connection:
            self.stream = connection.makefile("rb")
            self.send_bytes = connection.sendall
        self.headers = f"Host: {address.netloc}\r\nAuthorization: Bearer {token}"
        self.buffer = bytearray()

    def send_request(self, path: str, media_type: str = "application/json") -> None:
        self.send_bytes(f"GET {path} HTTP/1.1\r\n{self.headers}\r\nAccept: {media_type}\r\n\r\n".encode())

    def read_response(self) -> memoryview:
        """The body is empty if it is an event stream."""
        head = b""
        while (line := self.stream.readline()).strip():
            head += line
        length = re.search(rb"Content-Length: (\d+)", head)
        body = self.read_bytes(int(length[1]) if length else 0)
        if not head.startswith(b"HTTP/1.1 200"):
            raise ConnectionError(f"expected status 200, got {head[:12]!r} with the body {bytes(body)!r}")
        return body

    def read_event(self) -> tuple[int, memoryview]:
        """Return the next estimate and its snapshot ID. The gateway sends an estimate as a chunk of its own."""
        while not (prefix := re.fullmatch(rb"id: (\d+)\ndata: ", self.read_chunk())):
            pass
        return int(prefix[1]), self.read_chunk()

    def read_chunk(self) -> memoryview:
        return self.read_bytes(int(self.stream.readline(), 16) + 2)[:-2]

    def read_bytes(self, size: int) -> memoryview:
        if size > len(self.buffer):
            self.buffer = bytearray(size + size // 8)
        body = memoryview(self.buffer)[:size]
        if self.stream.readinto(body) != size:
            raise ConnectionError(f"the connection closed within a body of {size} bytes")
        return body

    def fetch_json(self, path: str) -> Any:
        self.send_request(path)
        return json.loads(bytes(self.read_response()))


@dataclass
class Cluster:
    executable: Path
    cluster_file: Path
    period_ms: int
    preset_options: tuple[str, ...]

    def connect_gateway(self, index: int = 0) -> Connection:
        description = json.loads(self.cluster_file.read_text())
        return Connection(description["gateways"][index], description["token"])

    def list_process_ids(self, role: str) -> list[int]:
        """Includes the etcd process of each consensus node."""
        parents = [node["pid"] for node in json.loads(self.cluster_file.read_text())["nodes"] if node["role"] == role]
        children = subprocess.run(["pgrep", "--parent", ",".join(map(str, parents))], capture_output=True, check=False)
        return parents + [int(pid) for pid in children.stdout.split()]

    def read_cpu_ms(self, role: str) -> float:
        # The clock ID that clock_getcpuclockid(3) returns.
        return 1000 * sum(time.clock_gettime(~pid << 3 | 2) for pid in self.list_process_ids(role))

    def read_memory_mb(self, role: str) -> float:
        rollups = "".join(Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in self.list_process_ids(role))
        return sum(map(int, re.findall(r"\nPss: +(\d+)", rollups))) * 1024 / 1e6

    def wait_until_healthy(self) -> None:
        while self.connect_gateway(1).fetch_json("/v1/status")["problems"]:
            time.sleep(0.1)

    @contextlib.contextmanager
    def start_replay(self, *options: str) -> Iterator[subprocess.Popen[bytes]]:
        command = [f"{self.executable}", "replay", *self.preset_options, f"--cluster={self.cluster_file}", *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replayer:
            try:
                yield replayer
            finally:
                replayer.terminate()

    def replay_snapshots(self, *options: str) -> Any:
        """Return the replayer's summary."""
        summary_file = self.cluster_file.with_name("summary.json")
        with self.start_replay(*options, "--deadline-ms=1500", f"--summary={summary_file}") as replayer:
            replayer.wait()
        return json.loads(summary_file.read_text())


def make_parser(description: str | None, snapshot_count: int, period_ms: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--gridse", type=Path, default=BUILD_DIRECTORY / "gridse")
    parser.add_argument("--snapshots", type=int, default=snapshot_count)
    parser.add_argument("--period-ms", type=int, default=period_ms)
    parser.add_argument("--scale", type=float, default=1, help="of the preset")
    parser.add_argument("--base-port", type=int, default=7400)
    return parser


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace, directory: Path) -> Iterator[Cluster]:
    """Resumes the cluster in `directory` if there is one."""
    preset_options = ("--preset=cuvara", f"--scale={options.scale}")
    cluster = Cluster(options.gridse, directory / "cluster/cluster.json", options.period_ms, preset_options)
    command = [options.gridse, "up", "--data-dir", cluster.cluster_file.parent]
    if not cluster.cluster_file.parent.exists():
        generate_command = [options.gridse, "generate", *preset_options, "--snapshots=0", "--output", directory]
        subprocess.run(generate_command, check=True, stdout=subprocess.DEVNULL)
        command += [
            f"--network={directory}/input.json",
            f"--period-ms={options.period_ms}",
            f"--base-port={options.base_port}",
        ]
    cluster.cluster_file.unlink(missing_ok=True)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as supervisor:
        try:
            while supervisor.poll() is None and not cluster.cluster_file.exists():
                time.sleep(0.1)
            wait_until_ready(cluster)
            yield cluster
        finally:
            supervisor.terminate()


def wait_until_ready(cluster: Cluster) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionError):
            for index in range(2):
                cluster.connect_gateway(index).fetch_json("/readyz")
            return
        time.sleep(0.1)
    raise TimeoutError(f"the gateways are not ready after {TIMEOUT_S} s")
