"""Creates and opens a release's fixtures: a data directory, its backup, its alarms, and digests of its responses."""

import contextlib
import datetime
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

import numpy as np

from gridse_check.reference.dataset import iterate_elements, parse_scenarios

from .harness import Supervisor, reserve_ports, wait_until
from .model_revision import write_renumbering, write_revision

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
FIXTURE_PATHS = sorted([*FIXTURE_DIRECTORY.glob("*.tar.xz"), *FIXTURE_DIRECTORY.glob("phases/*.tar.xz")])
PRESET = ("--preset", "cuvara", "--scale", "0.01")
FIELD_PRESET = (*PRESET, "--conditions", "field")
MEDIA_TYPES = ("application/json", "text/csv", "application/vnd.gridse.columns")
# etcd holds at most 512 records of a log, so the oldest move into an archive.
CHANGE_COUNT = 512
ARCHIVE_INTERVAL_S = 7
RESULT_FILES = ("responses.json", "alarms.json", "aggregates.json")
ARCHIVED_PATHS = ("input.json", "settings.toml", *RESULT_FILES, "backup", "data/store-0", "data/consensus-0/etcd-v2")
# The aggregates of 144 intervals are merged into one block.
SETTINGS = 'aggregate_interval = "1s"\n'
MERGE_INTERVAL_S = 144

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
# Several etcd members keep no leader on a loaded machine.
SINGLE_ETCD_NODE_COUNTS = {"gateway": 2, "worker": 2, "coordinator": 2, "store": 3, "consensus": 1}


@contextlib.contextmanager
def run_cluster(
    binary, directory, backup=None, awaits_readiness=True, allows_missing=False, timing=TIMING, node_counts=None
):
    """Yield a cluster, which has the data of `backup` if that is given. A role has one node by default."""
    with reserve_ports() as base_port:
        config = CONFIG + timing + ("await_restore = true\n" if backup else "")
        if (settings_file := directory / "settings.toml").exists():
            config += settings_file.read_text()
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


def compute_aggregate_digests(cluster, table, last_time_ms):
    """Return the digest of each column with the stored IDs, because later releases may add columns."""
    columns = cluster.exchange_json("GET", f"/v1/aggregates?table={table}&to={last_time_ms}&newest_ids=false")[table]
    assert columns["start_time_ms"], f"the table {table} has no rows"
    return {name: hashlib.sha256(json.dumps(values).encode()).hexdigest() for name, values in columns.items()}


def check_responses(cluster, directory):
    """Compare the cluster's responses with those of the fixture in `directory`."""
    expected = json.loads((directory / "responses.json").read_text())
    assert [[*request, compute_response_digest(cluster, *request)] for *request, _ in expected] == expected
    if (aggregates_file := directory / "aggregates.json").exists():  # Since 0.4.0.
        for *query, digests in json.loads(aggregates_file.read_text()):
            assert compute_aggregate_digests(cluster, *query).items() >= digests.items()


def list_requests(cluster, snapshot_ids):
    yield "application/json", "/v1/topology/latest/network"
    yield "application/json", "/v1/load-profiles"
    for snapshot_id in snapshot_ids:
        estimate = cluster.read_estimate(snapshot_id).json()
        suffixes = ("", "/flows", "/sensors", "/states", "/inputs", f"/zones/{estimate['zones'][0]['id']}")
        paths = [f"/v1/estimates/{snapshot_id}{suffix}" for suffix in suffixes]
        paths.append(f"/v1/buses/{estimate['buses']['id'][0]}/history?from={snapshot_ids[0]}&to={snapshot_id}")
        yield from itertools.product(MEDIA_TYPES, paths)
        for suffix in (
            "",
            "/network",
            "/calibration",
            "/findings",
            *["/corrected-network"] * ("phases" not in estimate),
        ):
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


def upload_load_profiles(cluster):
    """Upload a week in which each load has its specified power."""
    (dataset,) = parse_scenarios(json.loads((cluster.directory / "input.json").read_text()))
    now = datetime.datetime.now(datetime.UTC).replace(minute=0, second=0, microsecond=0)
    rows = ["load,start,kwh"]
    for load in itertools.islice(iterate_elements(dataset, "sym_load", "asym_load"), 20):
        power_kw = np.nansum(np.array(load["p_specified"], dtype=float)) / 1e3
        rows += [f"{load['id']},{(now - datetime.timedelta(hours=h)).isoformat()},{power_kw}" for h in range(1, 169)]
    path = "/v1/load-profiles?request_id=week&interval_minutes=60&time_zone=Europe/Oslo"
    cluster.exchange_json("POST", path, data="\n".join(rows))


def record_aggregates(cluster, tables, snapshot_id):
    """Write the digests of the aggregates up to the interval of `snapshot_id`."""
    wait_until(
        lambda: cluster.exchange_json("GET", "/v1/aggregates?to=0")["complete_time_ms"] > snapshot_id,
        "the last interval is saved",
    )
    digests = [[table, snapshot_id, compute_aggregate_digests(cluster, table, snapshot_id)] for table in tables]
    (cluster.directory / "aggregates.json").write_text(json.dumps(digests))


def create_fixture(binary, directory, is_three_phase):
    def run_gridse(*arguments):
        return subprocess.check_output([binary, *map(str, arguments)], text=True)

    preset = (*FIELD_PRESET, *["--three-phase"] * is_three_phase)
    run_gridse("generate", *preset, "--snapshots", 0, "--output", directory)
    write_revision(directory / "input.json", directory / "revision.json")
    write_renumbering(directory / "input.json", directory / "renumbering.json")
    (directory / "settings.toml").write_text(SETTINGS)
    with run_cluster(binary, directory) as cluster:
        access = ("--cluster", cluster.cluster_file)
        merge_time_s = time.monotonic() + MERGE_INTERVAL_S

        def replay_snapshots(*arguments):
            return run_gridse("replay", *access, *preset, "--deadline-ms=7000", *arguments)

        if not is_three_phase:
            calibrate_until_finding(cluster)
        settings = {"loading_limit": 0.3, "delay_ms": 0}
        cluster.send_request("PUT", "/v1/alarms/settings", json=settings).raise_for_status()
        output = ""
        for name in ("revision.json", "renumbering.json"):
            print(run_gridse("model", "activate", *access, directory / name))
            output += replay_snapshots("--snapshots=1")
            run_gridse("model", "rollback", *access)
        time.sleep(max(merge_time_s + ARCHIVE_INTERVAL_S - time.monotonic(), 0))
        upload_load_profiles(cluster)
        output += replay_snapshots("--snapshots=3", "--switch-every=1", "--gross-errors=0.005")
        if not is_three_phase:
            fill_topology_log(cluster)
        snapshot_ids = re.findall(r"snapshot (\d+) +hit", output)
        assert len(snapshot_ids) == 5, output
        responses = [
            [*request, compute_response_digest(cluster, *request)] for request in list_requests(cluster, snapshot_ids)
        ]
        (directory / "responses.json").write_text(json.dumps(responses))
        record_aggregates(cluster, ["aggregates", "loadings", *["phases"] * is_three_phase], int(snapshot_ids[-1]))
        (directory / "alarms.json").write_text(json.dumps(acknowledge_alarm(cluster)))
        run_gridse("backup", "create", directory / "backup", *access)
        cluster.stop_process()

        version = re.search(r"[0-9.]+", run_gridse("--version"))[0]
        path = FIXTURE_DIRECTORY / ("phases" if is_three_phase else "") / f"{version}.tar.xz"
        path.parent.mkdir(exist_ok=True)
        with tarfile.open(path, "w:xz") as archive:
            for name in ARCHIVED_PATHS:
                archive.add(directory / name, name)
    print(f"Wrote {path}: {path.stat().st_size} bytes, {len(responses)} responses")


if __name__ == "__main__":
    for is_three_phase_fixture in (False, True):
        with tempfile.TemporaryDirectory() as directory_name:
            create_fixture(Path(sys.argv[1]), Path(directory_name), is_three_phase_fixture)
