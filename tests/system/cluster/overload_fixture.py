"""Creates a release's fixture whose history has load shedding, switching, an activation and a rollback."""

import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from .harness import wait_until
from .model_revision import write_revision
from .release_fixture import ARCHIVED_PATHS, compute_response_digest, list_requests, run_cluster

PRESET = ("--preset", "cuvara", "--scale", "0.04")
PERIOD_MS = 2000
TIMING = f"period_ms = {PERIOD_MS}\n"  # With the default cutoffs.
# Only steady progress until the cutoff counts as overload. The duty cycle for that depends on the machine.
PAUSE_DURATION_S = 0.11
RUN_DURATION_S = 0.00001


def overload_worker(cluster):
    """Throttle the worker for three snapshots. Return whether the next one has stale zones without that."""
    pid = cluster.get_pids()["worker-0"]
    next_id = (int(time.time() * 1000) // PERIOD_MS + 4) * PERIOD_MS
    while time.time() * 1000 < next_id - PERIOD_MS / 10:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        os.kill(pid, signal.SIGCONT)
        time.sleep(RUN_DURATION_S)
    print("Problems:", cluster.send_request("GET", "/v1/status").json()["problems"])
    outcome = cluster.exchange_json("GET", f"/v1/estimates/{next_id}?wait_ms=10000")
    return any(zone["status"] == "stale" for zone in outcome.get("zones", []))


def create_fixture(binary, directory, output_path):
    def run_gridse(*arguments):
        subprocess.run([binary, *map(str, arguments)], check=True)

    run_gridse("generate", *PRESET, "--snapshots", 0, "--output", directory)
    write_revision(directory / "input.json", directory / "revision.json")
    with run_cluster(binary, directory, timing=TIMING) as cluster:
        access = ("--cluster", cluster.cluster_file)
        with subprocess.Popen([binary, "replay", *access, *PRESET, "--switch-every=3"]) as replay:
            try:
                cluster.wait_for_first_estimate()
                first_id = cluster.read_estimate("latest").json()["snapshot_id"]
                run_gridse("model", "activate", *access, directory / "revision.json")
                cluster.wait_for_next_estimate()
                run_gridse("model", "rollback", *access)
                wait_until(lambda: overload_worker(cluster), "the cluster sheds load")
            finally:
                replay.terminate()
        snapshot_ids = range(first_id, cluster.read_estimate("latest").json()["snapshot_id"] + 1, PERIOD_MS)
        published_ids = [id_ for id_ in snapshot_ids if cluster.read_estimate(id_).json()["status"] == "published"]
        responses = [
            [*request, compute_response_digest(cluster, *request)]
            for request in list_requests(cluster, published_ids[:2] + published_ids[-2:])
            if cluster.send_request("GET", request[1]).status_code != 404  # Release 0.1.0 has fewer routes.
        ]
        (directory / "responses.json").write_text(json.dumps(responses))
        run_gridse("backup", "create", directory / "backup", *access)
        cluster.stop_process()
        with tarfile.open(output_path, "w:xz") as archive:
            for name in ARCHIVED_PATHS:
                if name != "alarms.json":
                    archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        create_fixture(Path(sys.argv[1]), Path(directory_name), Path(sys.argv[2]))
