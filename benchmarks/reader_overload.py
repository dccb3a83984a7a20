"""Saturates the gateways of a local cluster with readers, and reports the outcomes and the age of `latest`.

Both gateways share the last core. Each serves --readers loops that read the flows of random halves of the feeders, and
one reader of the newest estimate in each media type.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import statistics
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_processes import DEFAULT_EXECUTABLE, start_preset_cluster, start_process
from overload import PERIOD_S, list_processes, set_affinity, throttle_processes

MEDIA_TYPES = ("application/json", "text/csv")
POLL_INTERVAL_S = 0.2


def fetch_body(url: str, token: str, media_type: str = "application/json") -> bytes:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}", "Accept": media_type})
    with urllib.request.urlopen(request, timeout=60) as response:
        return bytes(response.read())


def read_flows(gateway: str, token: str, end_time: float) -> int:
    """Return the number of responses."""
    zones = json.loads(fetch_body(f"{gateway}/v1/estimates/latest?table=zones", token))["zones"]
    feeder_ids = sorted({zone["feeder_id"] for zone in zones})
    count = 0
    while time.time() < end_time:
        selection = ",".join(map(str, random.sample(feeder_ids, len(feeder_ids) // 2)))
        with contextlib.suppress(OSError):
            fetch_body(f"{gateway}/v1/estimates/latest/flows?feeder={selection}", token)
            count += 1
    return count


def poll_latest(gateway: str, token: str, media_type: str, end_time: float) -> list[float]:
    """Return the age of each estimate at its first reception, in ms."""
    ages_ms: dict[int, float] = {}
    while time.time() < end_time:
        with contextlib.suppress(OSError):
            body = fetch_body(f"{gateway}/v1/estimates/latest", token, media_type)
            snapshot_id = int(re.findall(rb"\d{13}", body[:1000])[0])
            ages_ms.setdefault(snapshot_id, time.time() * 1000 - snapshot_id)
        time.sleep(POLL_INTERVAL_S)
    return list(ages_ms.values())[1:]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--readers", type=int, default=8)
    parser.add_argument("--duty-cycle", type=float, default=1, help="of the gateways; needs CAP_SYS_NICE")
    parser.add_argument("--snapshots", type=int, default=20)
    arguments = parser.parse_args()
    gridse, preset = arguments.gridse, ("--preset", "cuvara")
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:-1])
    with contextlib.ExitStack() as stack:
        cluster_file = stack.enter_context(start_preset_cluster(gridse, preset, "--base-port", arguments.base_port))
        replay_options = ("--cluster", cluster_file, *preset, "--snapshots", arguments.snapshots + 1)
        replay = stack.enter_context(start_process(gridse, "replay", *replay_options))
        lines = (line for line in replay.stdout or () if " snapshot " in line)
        next(lines)
        processes = list_processes(cluster_file, ("gateway",))
        set_affinity(processes, cores[-1:])
        stack.enter_context(throttle_processes(processes, arguments.duty_cycle))
        cluster = json.loads(cluster_file.read_text())
        gateways, token, end_time = cluster["gateways"], cluster["token"], time.time() + arguments.snapshots * PERIOD_S
        with ThreadPoolExecutor(len(gateways) * (arguments.readers + len(MEDIA_TYPES))) as pool:
            loops = [pool.submit(read_flows, url, token, end_time) for url in gateways * arguments.readers]
            pollers = [pool.submit(poll_latest, url, token, kind, end_time) for url in gateways for kind in MEDIA_TYPES]
            outcomes = collections.Counter(re.findall(r"hit|skipped|stale|$", line)[0] or "other" for line in lines)
        ages_ms = [age_ms for poller in pollers for age_ms in poller.result()]
    print(f"outcomes {dict(outcomes)}; {sum(loop.result() for loop in loops)} responses to the loops")
    print(f"latest: {len(ages_ms)} estimates, age p50 {statistics.median(ages_ms):.0f} ms, max {max(ages_ms):.0f} ms")


if __name__ == "__main__":
    main()
