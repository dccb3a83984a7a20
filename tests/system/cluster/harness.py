"""Starts, disturbs and queries clusters of real processes through their public interfaces."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path

import requests

TIMEOUT_S = 60
PORT_BLOCK_SIZE = 50
# Below Linux's ephemeral ports, so that no outbound connection can take a node's port.
PORT_RANGE = range(21000, 32000, PORT_BLOCK_SIZE)
SMALL_SCALE = ("--scale", "0.02")
SMALL_PRESET = ("--preset", "cuvara", *SMALL_SCALE)


def wait_until(condition, description, describe_state=str):
    """Return the first true result of `condition`. The message of a timeout ends with `describe_state()`."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, (
            f"timeout of {TIMEOUT_S} s while waiting until {description}{describe_state()}"
        )
        time.sleep(0.02)
    return result


def is_port_free(port):
    with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


@contextlib.contextmanager
def reserve_ports():
    """Yield the first port of a free block. Listening on the block's last port keeps parallel tests out of it."""
    for base_port in PORT_RANGE:
        *ports, lock_port = range(base_port, base_port + PORT_BLOCK_SIZE)
        try:
            lock = socket.create_server(("127.0.0.1", lock_port))
        except OSError:
            continue
        with lock:
            if all(map(is_port_free, ports)):
                yield base_port
                return
    raise RuntimeError(f"no free block of ports in {PORT_RANGE}")


def find_live_processes(group_ids):
    """Return the IDs of the processes in the given process groups, except zombies."""
    process_ids = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            state, _, group_id, *_ = (directory / "stat").read_text().rpartition(")")[2].split()
            if int(group_id) in group_ids and state != "Z":
                process_ids.append(int(directory.name))
    return process_ids


def delete_boot_records(directory, *node_names):
    """Delete what a reboot would, for the nodes of `directory`/cluster.toml."""
    cluster_id = tomllib.loads((directory / "cluster.toml").read_text())["cluster_id"]
    for name in node_names:
        Path(f"/dev/shm/gridse-{cluster_id}-{name}").unlink(missing_ok=True)


def read_next_hits(cluster, replay, count):
    estimates = {}
    for _ in range(count):
        line = replay.stdout.readline()
        match = re.search(r"snapshot (\d+) +hit", line)
        assert match, line
        estimates[match[1]] = cluster.read_estimate(match[1]).content
    return estimates


def write_with_tolerances(network_file, tolerances, output_file):
    document = json.loads(network_file.read_text())
    document["gridse"]["tolerances"] = tolerances
    output_file.write_text(json.dumps(document))
    return output_file


class ClusterClient:
    """A client of the cluster that `directory`/cluster.json describes."""

    def __init__(self, binary, directory):
        self.binary = binary
        self.directory = directory
        self.cluster_file = directory / "cluster.json"

    def read_cluster_file(self):
        return json.loads(self.cluster_file.read_text())

    def send_request(self, method, path, gateway_index=0, headers=None, timeout=TIMEOUT_S, **options):
        cluster = self.read_cluster_file()
        with requests.Session() as session:
            session.trust_env = False
            session.headers["Authorization"] = f"Bearer {cluster['token']}"
            if "certificate_authority" in cluster:
                session.verify = str(self.directory / cluster["certificate_authority"])
            url = cluster["gateways"][gateway_index] + path
            return session.request(method, url, headers=headers, timeout=timeout, **options)

    def send_until_available(self, method, path, **options):
        """Repeat the request after 503, which an election or a slow disk of etcd can cause."""

        def send_once():
            response = self.send_request(method, path, **options)
            return [response] * (response.status_code != 503)

        (response,) = wait_until(send_once, f"{method} {path} is available")
        return response

    def exchange_json(self, method, path, **options):
        """Return the body of a successful response of send_until_available."""
        response = self.send_until_available(method, path, **options)
        assert response.ok, response.text
        return response.json()

    def is_ready(self):
        with contextlib.suppress(FileNotFoundError, requests.ConnectionError):
            gateway_count = len(self.read_cluster_file()["gateways"])
            return all(self.send_request("GET", "/readyz", index).ok for index in range(gateway_count))
        return False

    def wait_until_ready(self):
        wait_until(self.is_ready, "every gateway is ready", self.describe_unreadiness)

    def describe_unreadiness(self):
        """Return each gateway's reply to /readyz, the status's problems, and the end of each log in `directory`."""
        if not self.cluster_file.exists():
            return f": {self.cluster_file} does not exist"
        replies = []
        for index, url in enumerate(self.read_cluster_file()["gateways"]):
            try:
                replies.append(f"{url}: {self.send_request('GET', '/readyz', index).text}")
                replies.append(f"problems: {self.send_request('GET', '/v1/status', index).json().get('problems')}")
            except requests.RequestException as error:
                replies.append(f"{url}: {error}")
        return f": {'; '.join(replies)}\n{self.format_log_ends()}"

    def format_log_ends(self):
        return "\n".join(
            line
            for path in sorted(self.directory.glob("logs/*.log"))
            for line in (f"==> {path} <==", *path.read_text(errors="replace").splitlines()[-20:])
        )

    def read_estimate(self, snapshot_id, gateway_index=0):
        response = self.send_request("GET", f"/v1/estimates/{snapshot_id}", gateway_index)
        assert response.status_code == 200, response.text
        return response

    def count_requested_changes(self, last_version):
        """Count the changes up to `last_version`, except those in which the cluster records learned tolerances."""
        changes = self.send_request("GET", "/v1/topology/changes").json()["changes"]
        return sum(change["author"] != "gridse" and change["topology_version"] <= last_version for change in changes)

    def wait_for_first_estimate(self):
        wait_until(lambda: self.send_request("GET", "/v1/estimates/latest").ok, "an estimate is published")

    def wait_for_next_estimate(self):
        time_ms = time.time() * 1000
        self.wait_for_first_estimate()
        wait_until(lambda: self.read_estimate("latest").json()["snapshot_id"] > time_ms, "a new estimate is published")

    @contextlib.contextmanager
    def start_replay(self, *arguments):
        """Run `gridse replay` on the small preset, and yield the process."""
        command = [self.binary, "replay", "--cluster", self.cluster_file, *SMALL_PRESET, *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def expect_hits(self, snapshot_count, *arguments):
        """Replay snapshots while the body runs, then assert that each was a hit."""
        summary_file = self.directory / "summary.json"
        with self.start_replay("--snapshots", snapshot_count, "--summary", summary_file, *arguments) as process:
            yield
            output, _ = process.communicate()
        assert process.returncode == 0, output
        assert json.loads(summary_file.read_text())["hit_count"] == snapshot_count, output

    @contextlib.contextmanager
    def expect_only_hits(self, *arguments):
        """Replay snapshots from before the body starts until after it ends, then assert that each was a hit."""
        summary_file = self.directory / "summary.json"
        with self.start_replay("--summary", summary_file, *arguments) as process:
            self.wait_for_next_estimate()
            yield
            self.wait_for_next_estimate()
            process.terminate()
            output, _ = process.communicate()
        summary = json.loads(summary_file.read_text())
        print(output)
        assert summary["hit_count"] == summary["snapshot_count"] > 0

    def publish_snapshots(self, snapshot_count, *arguments):
        with self.expect_hits(snapshot_count, *arguments):
            pass


class Supervisor(ClusterClient):
    """A `gridse up` or `gridse start` process and its nodes."""

    def __init__(self, binary, directory, arguments):
        super().__init__(binary, directory)
        self.arguments = arguments
        self.start_process()

    def start_process(self):
        self.process = subprocess.Popen([self.binary, *map(str, self.arguments)])

    def is_ready(self):
        assert self.process.poll() is None, f"the supervisor exited with {self.process.returncode}"
        return super().is_ready()

    def get_pids(self):
        return {node["name"]: node["pid"] for node in self.read_cluster_file()["nodes"] if "pid" in node}

    def signal_node(self, name, signal_number):
        os.killpg(self.get_pids()[name], signal_number)

    def kill_node(self, name):
        """Send SIGKILL and wait for the restart."""
        old_pid = self.get_pids()[name]
        self.signal_node(name, signal.SIGKILL)
        wait_until(lambda: self.get_pids()[name] != old_pid, f"{name} is restarted")

    def pause_node(self, name, duration_s):
        self.signal_node(name, signal.SIGSTOP)
        time.sleep(duration_s)
        self.signal_node(name, signal.SIGCONT)

    def kill_all_processes(self):
        """Send SIGKILL to the supervisor, upon which the kernel sends it to every descendant."""
        self.process.kill()
        self.process.wait()
        self.wait_for_node_exits()

    def stop_process(self):
        """Send SIGTERM and return the exit code."""
        self.process.terminate()
        return self.process.wait(TIMEOUT_S)

    def wait_for_node_exits(self):
        wait_until(lambda: not find_live_processes(self.get_pids().values()), "every node has exited")

    def close(self):
        """Kill the processes, and print the end of each log, which pytest shows for a failed test."""
        self.process.kill()
        self.process.wait()
        with contextlib.suppress(FileNotFoundError, tomllib.TOMLDecodeError):
            delete_boot_records(self.directory, *self.get_pids())
        shutil.rmtree(self.directory / "data", ignore_errors=True)  # Each etcd member preallocates 128 MB.
        print(self.format_log_ends())
