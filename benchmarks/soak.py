"""Publishes many snapshots with a switch in each, and prints every role's memory and etcd's size along the way."""

import argparse
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

ROLES = ("gateway", "worker", "coordinator", "store", "consensus", "etcd")
SAMPLE_COUNT = 20


def read_resident_mb(pid: int) -> float:
    return int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) * 1024 / 1e6


def sample_cluster(directory: Path) -> list[float]:
    """Return the largest resident size per role, then the sizes of etcd's database and of the permanent blobs."""
    pids: dict[str, list[int]] = {role: [] for role in ROLES}
    for node in json.loads((directory / "cluster.json").read_text())["nodes"]:
        pids[node["role"]].append(node["pid"])
    children = subprocess.check_output(["pgrep", "--parent", ",".join(map(str, pids["consensus"]))])
    pids["etcd"] = list(map(int, children.split()))
    patterns = ("data/consensus-*/etcd-v*/member/snap/db", "data/store-*/blobs-v*/0.blobs")
    file_sizes = [max(path.stat().st_size for path in directory.glob(pattern)) / 1e6 for pattern in patterns]
    return [max(map(read_resident_mb, pids[role])) for role in ROLES] + file_sizes


def replay_and_sample(command: list[str], directory: Path, snapshot_count: int) -> None:
    print("published", "version", *ROLES, "etcd_db", "permanent_blobs (all in MB)", sep="\t")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as replay:
        try:
            matches = filter(None, (re.search(r"snapshot \d+ .* topology (\d+)", line) for line in replay.stdout or ()))
            for count, match in zip(range(1, snapshot_count + 1), matches, strict=False):
                if count % max(1, snapshot_count // SAMPLE_COUNT) == 0:
                    print(count, match[1], *(f"{size:.1f}" for size in sample_cluster(directory)), sep="\t", flush=True)
        finally:
            replay.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", default=str(Path(__file__).parents[1] / "build/release/gridse"))
    parser.add_argument("--snapshots", type=int, default=50_000)
    parser.add_argument("--period-ms", default="40")
    parser.add_argument("--scale", default="0.01")
    parser.add_argument("--base-port", default="17100")
    options = parser.parse_args()
    preset = ["--preset", "cuvara", "--scale", options.scale]
    with tempfile.TemporaryDirectory(prefix="gridse-soak.") as name:
        directory = Path(name) / "cluster"
        subprocess.run([options.gridse, "generate", *preset, "--snapshots", "0", "--output", name], check=True)
        up_command = [options.gridse, "up", "--network", f"{name}/input.json", "--data-dir", str(directory)]
        up_command += ["--workers", "2"]
        up_command += ["--period-ms", options.period_ms, "--base-port", options.base_port, "--retention", "10s"]
        replay_command = [options.gridse, "replay", "--cluster", str(directory / "cluster.json"), *preset]
        replay_command += ["--switch-every", "1", "--deadline-ms", "1500"]
        with subprocess.Popen(up_command) as cluster:
            try:
                while cluster.poll() is None and not (directory / "cluster.json").exists():
                    time.sleep(0.1)
                replay_and_sample(replay_command, directory, options.snapshots)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
