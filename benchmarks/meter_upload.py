"""Uploads days of 15-minute meter data to a new local cluster while it publishes the preset without load meters."""

import argparse
import datetime
import json
import subprocess
import tempfile
import time
from pathlib import Path

import gridse
import numpy as np
from cluster_processes import DEFAULT_EXECUTABLE, start_process, wait_until_ready

from gridse_check.reference.dataset import Dataset, read_dataset, read_scenarios, write_dataset

INTERVALS_PER_DAY = 96


def write_case(executable: Path, scale: float, directory: Path) -> Dataset:
    """Write input.json and updates.json, which keep the sensors of the substations, and return the network."""
    options = ["--preset", "cuvara", "--scale", str(scale), "--snapshots", "1", "--output", str(directory)]
    subprocess.run([executable, "generate", *options], check=True, capture_output=True)
    network = read_dataset(directory / "input.json")
    high_nodes = {node["id"] for node in network["node"] if node["u_rated"] > 50e3}
    busbars = {branch["to_node"] for branch in network["transformer"] if branch["from_node"] in high_nodes}
    objects = high_nodes | busbars | {line["id"] for line in network["line"] if line["from_node"] in busbars}
    (update,) = read_scenarios(directory / "updates.json")
    for component in [name for name in network if name.endswith("sensor")]:
        network[component] = [sensor for sensor in network[component] if sensor["measured_object"] in objects]
        kept_ids = {sensor["id"] for sensor in network[component]}
        update[component] = [sensor for sensor in update[component] if sensor["id"] in kept_ids]
    write_dataset(directory / "input.json", network)
    write_dataset(directory / "updates.json", [update], "update")
    return network


def write_day(network: Dataset, age_days: int, path: Path) -> None:
    day = datetime.datetime.now(datetime.UTC).replace(minute=0, second=0, microsecond=0) - datetime.timedelta(age_days)
    starts = [(day + datetime.timedelta(minutes=15 * index)).isoformat() for index in range(INTERVALS_PER_DAY)]
    rng = np.random.default_rng(age_days)
    with path.open("w") as file:
        file.write("load,start,kwh\n")
        for load in [*network["sym_load"], *network["sym_gen"]]:
            energies = load["p_specified"] / 4e3 * rng.lognormal(0, 0.3, INTERVALS_PER_DAY)
            file.writelines(f"{load['id']},{start},{kwh:.3f}\n" for start, kwh in zip(starts, energies, strict=True))


def read_permanent_mb(directory: Path) -> float:
    return max(path.stat().st_blocks * 512 for path in directory.glob("data/store-*/blobs-v*/0.blobs")) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--scale", type=float, default=1.06, help="of the preset; the default gives 40,000 meters")
    parser.add_argument("--days", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="gridse-meters.") as name:
        directory = Path(name)
        network = write_case(arguments.gridse, arguments.scale, directory)
        for age_days in range(1, arguments.days + 1):
            write_day(network, age_days, directory / f"{age_days}.csv")
        cluster_file, summary_file = directory / "cluster/cluster.json", directory / "summary.json"
        up = ("up", "--network", directory / "input.json", "--data-dir", cluster_file.parent)
        replay = (
            "replay",
            "--cluster",
            cluster_file,
            directory / "input.json",
            "--updates",
            directory / "updates.json",
        )
        with start_process(
            arguments.gridse, *up, "--base-port", arguments.base_port, stdout=subprocess.DEVNULL
        ) as nodes:
            wait_until_ready(cluster_file, [nodes])
            options = ("--snapshots", 100_000, "--allow-unobservable", "--summary", summary_file)
            with start_process(arguments.gridse, *replay, *options, stdout=subprocess.DEVNULL):
                time.sleep(6)
                for age_days in range(arguments.days, 0, -1):
                    start_s, start_mb = time.monotonic(), read_permanent_mb(cluster_file.parent)
                    with gridse.Client.from_cluster_file(cluster_file) as client:
                        client.upload_load_profiles(directory / f"{age_days}.csv", time_zone="UTC", interval_minutes=15)
                    growth_mb = read_permanent_mb(cluster_file.parent) - start_mb
                    print(f"upload: {time.monotonic() - start_s:.1f} s, {growth_mb:.1f} MB on a store", flush=True)
                    time.sleep(6)
        summary = json.loads(summary_file.read_text())
        print({key: summary[key] for key in ("snapshot_count", "hit_count", "wait_p50_ms", "wait_max_ms")})


if __name__ == "__main__":
    main()
