"""Times studies through the Python client on a new local cluster. Each closes another tie of the Cuvara preset."""

import argparse
import statistics
import subprocess
import time
from pathlib import Path

import gridse
from cluster_processes import DEFAULT_EXECUTABLE, start_preset_cluster

from gridse_check.reference.dataset import read_dataset


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--scale", default="1")
    parser.add_argument("--studies", type=int, default=21)
    options = parser.parse_args()
    preset = ["--preset", "cuvara", "--scale", options.scale, "--conditions", "field"]
    with start_preset_cluster(options.gridse, preset, "--base-port", options.base_port) as cluster_file:
        subprocess.check_output([options.gridse, "replay", "--cluster", cluster_file, *preset, "--snapshots", "2"])
        lines = read_dataset(cluster_file.parents[1] / "input.json")["line"]
        tie_ids = [line["id"] for line in lines if line["from_status"] != line["to_status"]][: options.studies]
        durations_ms = []
        with gridse.Client.from_cluster_file(cluster_file) as client:
            for tie_id in tie_ids:
                start_time = time.monotonic()
                client.run_study({"line": [{"id": tie_id, "from_status": 1, "to_status": 1}]})
                durations_ms.append((time.monotonic() - start_time) * 1000)
    first_ms, *later_ms = durations_ms
    median_ms = statistics.median(later_ms)
    print(f"study, ms: first {first_ms:.0f}; {len(later_ms)} later, p50 {median_ms:.0f}, max {max(later_ms):.0f}")


if __name__ == "__main__":
    main()
