"""Creates and opens a release's fixture: a data directory, its backup, its alarms, and the digests of its responses."""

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

from .harness import Supervisor, reserve_ports, wait_until
from .model_revision import write_revision

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
PRESET = ("--preset", "cuvara", "--scale", "0.01")
FIELD_PRESET = (*PRESET, "--conditions", "field")
MEDIA_TYPES = ("application/json", "text/csv", "application/vnd.gridse.columns")
# etcd holds at most 512 records of a log, so the oldest move into an archive.
CHANGE_COUNT = 512
ARCHIVE_INTERVAL_S = 7
ARCHIVED_PATHS = ("input.json", "responses.json", "alarms.json", "backup", "data/store-0", "data/consensus-0/etcd-v2")

# A single etcd member can move to other ports; the members of a larger cluster cannot.
CONFIG = """\
format_version = 1
cluster_id = "fixture"
secret = "public-secret-of-the-fixture"
token = "public-token-of-the-fixture"
network = "input.json"
data_directory = "data"
"""
# A snapshot without frames delays the next until feeders + 3 * (feeders - frames), which must be well before commit.
TIMING = """\
period_ms = 100
cutoffs_ms = {frames = 2000, zones = 2400, feeders = 2750, shards = 4250, skip = 7000, commit = 7000}
"""
ROLE_PORTS = {
    "gateway": ("port", "http_port"),
    "worker": ("port",),
    "coordinator": ("port",),
    "store": ("port",),
    "consensus": ("port", "etcd_client_port", "etcd_peer_port"),
}


@contextlib.contextmanager
def run_cluster(
    binary, directory, backup=None, awaits_readiness=True, allows_missing=False, timing=TIMING, node_counts=None
):
    """Yield a cluster, which has the data of `backup` if that is given. A role has one node by default."""
    with reserve_ports() as base_port:
        config = CONFIG + timing + ("await_restore = true\n" if backup else "")
        ports = itertools.count(base_port)
        for role, keys in ROLE_PORTS.items():
            for index in range((node_counts or {}).get(role, 1)):
                machine = f"local-{index}" if index else "local"
                config += f'[[node]]\nname = "{role}-{index}"\nrole = "{role}"\n'
                config += f'machine = "{machine}"\nhost = "127.0.0.1"\n'
                config += "".join(f"{key} = {next(ports)}\n" for key in keys)
        (directory / "cluster.toml").write_text(config)
        with contextlib.closing(Supervisor(binary, directory, ("up", "--data-dir", directory))) as cluster:
            if backup:
                wait_until(cluster.cluster_file.exists, "cluster.json exists")
                command = [binary, "backup", "restore", backup, "--cluster", cluster.cluster_file]
                subprocess.run(command + ["--allow-missing"] * allows_missing, check=not allows_missing)
            if awaits_readiness:
                cluster.wait_until_ready()
            yield cluster


def compute_response_digest(cluster, media_type, path):
    response = cluster.send_until_available("GET", path, headers={"Accept": media_type})
    assert response.ok, f"{path}: {response.text}"
    return hashlib.sha256(response.content).hexdigest()


def list_requests(cluster, snapshot_ids):
    yield "application/json", "/v1/topology/latest/network"
    for snapshot_id in snapshot_ids:
        estimate = cluster.read_estimate(snapshot_id).json()
        suffixes = ("", "/flows", "/sensors", "/states", "/inputs", f"/zones/{estimate['zones'][0]['id']}")
        paths = [f"/v1/estimates/{snapshot_id}{suffix}" for suffix in suffixes]
        paths.append(f"/v1/buses/{estimate['buses']['id'][0]}/history?from={snapshot_ids[0]}&to={snapshot_id}")
        yield from itertools.product(MEDIA_TYPES, paths)
        for suffix in ("", "/network", "/calibration", "/findings", "/corrected-network"):
            yield "application/json", f"/v1/topology/{estimate['topology_version']}{suffix}"


def fill_topology_log(cluster):
    changes = cluster.send_request("GET", "/v1/topology/changes").json()["changes"]
    update = [change["update"] for change in changes if change["update"]][-1]
    for index in range(CHANGE_COUNT):
        change = {"request_id": f"fixture-{index}", "update": update}
        cluster.send_request("POST", "/v1/topology/changes", json=change).raise_for_status()
    time.sleep(ARCHIVE_INTERVAL_S)


def calibrate_until_finding(cluster):
    """Replay until the calibration has a finding."""
    command = [cluster.binary, "replay", "--cluster", cluster.cluster_file, *FIELD_PRESET, "--deadline-ms=7000"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replay:
        try:
            wait_until(
                lambda: cluster.send_request("GET", "/v1/calibration").json()["finding_count"], "a finding exists"
            )
        finally:
            replay.terminate()


def acknowledge_alarm(cluster):
    """Acknowledge one active alarm, and return all alarms."""

    def list_alarms():
        return cluster.send_request("GET", "/v1/alarms").json()["alarms"]

    alarm = wait_until(lambda: next((a for a in list_alarms() if a["state"] == "active"), None), "an alarm is active")
    cluster.send_request("POST", f"/v1/alarms/{alarm['id']}/acknowledgement").raise_for_status()
    return list_alarms()


def create_fixture(binary, directory):
    def run_gridse(*arguments):
        return subprocess.check_output([binary, *map(str, arguments)], text=True)

    run_gridse("generate", *FIELD_PRESET, "--snapshots", 0, "--output", directory)
    write_revision(directory / "input.json", directory / "revision.json")
    with run_cluster(binary, directory) as cluster:
        access = ("--cluster", cluster.cluster_file)

        def replay_snapshots(*arguments):
            return run_gridse("replay", *access, *FIELD_PRESET, "--deadline-ms=7000", *arguments)

        calibrate_until_finding(cluster)
        settings = {"loading_limit": 0.3, "delay_ms": 0}
        cluster.send_request("PUT", "/v1/alarms/settings", json=settings).raise_for_status()
        run_gridse("model", "activate", *access, directory / "revision.json")
        output = replay_snapshots("--snapshots=1")
        run_gridse("model", "rollback", *access)
        output += replay_snapshots("--snapshots=3", "--switch-every=1", "--gross-errors=0.005")
        fill_topology_log(cluster)
        (directory / "alarms.json").write_text(json.dumps(acknowledge_alarm(cluster)))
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
            for name in ARCHIVED_PATHS:
                archive.add(directory / name, name)
    print(f"Wrote {path}: {path.stat().st_size} bytes, {len(responses)} responses")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        create_fixture(Path(sys.argv[1]), Path(directory_name))
