"""Creates and opens a release's fixture: a data directory, its backup, and the digests of its responses."""

import contextlib
import hashlib
import itertools
import json
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from .harness import Supervisor, reserve_ports

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
PRESET = ("--preset", "cuvara", "--scale", "0.01")
MEDIA_TYPES = ("application/json", "text/csv", "application/vnd.gridse.columns")
# etcd holds at most 512 records of a log, so the oldest move into an archive.
CHANGE_COUNT = 512
ARCHIVE_INTERVAL_S = 7

# A single etcd member can move to other ports; the members of a larger cluster cannot.
CONFIG = """\
format_version = 1
cluster_id = "fixture"
secret = "public-secret-of-the-fixture"
token = "public-token-of-the-fixture"
period_ms = 100
network = "input.json"
data_directory = "data"
cutoffs_ms = {frames = 2000, zones = 2750, feeders = 3500, shards = 4250, skip = 7000, commit = 7000}
"""
ROLE_PORTS = {
    "gateway": ("port", "http_port"),
    "worker": ("port",),
    "coordinator": ("port",),
    "store": ("port",),
    "consensus": ("port", "etcd_client_port", "etcd_peer_port"),
}


@contextlib.contextmanager
def run_cluster(binary, directory):
    with reserve_ports() as base_port:
        config = CONFIG
        ports = itertools.count(base_port)
        for role, keys in ROLE_PORTS.items():
            config += f'[[node]]\nname = "{role}-0"\nrole = "{role}"\nmachine = "local"\nhost = "127.0.0.1"\n'
            config += "".join(f"{key} = {next(ports)}\n" for key in keys)
        (directory / "cluster.toml").write_text(config)
        with contextlib.closing(Supervisor(binary, directory, ("up", "--data-dir", directory))) as cluster:
            cluster.wait_until_ready()
            yield cluster


def compute_response_digest(cluster, media_type, path):
    response = cluster.send_request("GET", path, headers={"Accept": media_type})
    assert response.ok, f"{path}: {response.text}"
    return hashlib.sha256(response.content).hexdigest()


def list_requests(cluster, snapshot_ids):
    yield "application/json", "/v1/topology/latest/network"
    for snapshot_id in snapshot_ids:
        estimate = cluster.read_estimate(snapshot_id).json()
        suffixes = ("", "/flows", "/sensors", "/inputs", f"/zones/{estimate['zones'][0]['id']}")
        paths = [f"/v1/estimates/{snapshot_id}{suffix}" for suffix in suffixes]
        paths.append(f"/v1/buses/{estimate['buses']['id'][0]}/history?from={snapshot_ids[0]}&to={snapshot_id}")
        yield from itertools.product(MEDIA_TYPES, paths)
        for suffix in ("", "/network"):
            yield "application/json", f"/v1/topology/{estimate['topology_version']}{suffix}"


def fill_topology_log(cluster):
    update = cluster.send_request("GET", "/v1/topology/latest").json()["update"]
    for index in range(CHANGE_COUNT):
        change = {"request_id": f"fixture-{index}", "update": update}
        cluster.send_request("POST", "/v1/topology/changes", json=change).raise_for_status()
    time.sleep(ARCHIVE_INTERVAL_S)


def create_fixture(binary, directory):
    def run_gridse(*arguments):
        return subprocess.check_output([binary, *map(str, arguments)], text=True)

    run_gridse("generate", *PRESET, "--snapshots", 0, "--output", directory)
    with run_cluster(binary, directory) as cluster:
        access = ("--cluster", cluster.cluster_file)
        output = run_gridse(
            "replay",
            *access,
            *PRESET,
            "--snapshots",
            3,
            "--switch-every",
            1,
            "--deadline-ms",
            7000,
            "--gross-errors",
            0.005,
        )
        fill_topology_log(cluster)
        responses = [
            [*request, compute_response_digest(cluster, *request)]
            for request in list_requests(cluster, re.findall(r"snapshot (\d+) +hit", output))
        ]
        assert responses, output
        (directory / "responses.json").write_text(json.dumps(responses))
        run_gridse("backup", "create", directory / "backup", *access)
        cluster.stop_process()

        FIXTURE_DIRECTORY.mkdir(exist_ok=True)
        path = FIXTURE_DIRECTORY / f"{re.search(r'[0-9.]+', run_gridse('--version'))[0]}.tar.xz"
        with tarfile.open(path, "w:xz") as archive:
            for name in ("input.json", "responses.json", "backup", "data/store-0", "data/consensus-0/etcd-v2"):
                archive.add(directory / name, name)
    print(f"Wrote {path}: {path.stat().st_size} bytes, {len(responses)} responses")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        create_fixture(Path(sys.argv[1]), Path(directory_name))
