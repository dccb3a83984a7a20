"""Times `gridse estimate` and power-grid-model (PGM) on the same snapshots, each with one thread and a warm model.

PGM's time covers `calculate_state_estimation` with node output only. gridse's `solve_ms` also covers standard
deviations and bad-data detection. Neither side's first snapshot is reported. If a PGM method fails, the comparison is
repeated without the voltage sensors of nodes that have no source.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple

import numpy as np
from power_grid_model import CalculationMethod, ComponentType, PowerGridModel
from power_grid_model.errors import PowerGridError  # type: ignore[attr-defined]
from power_grid_model.utils import get_dataset_scenario, json_deserialize_from_file

from gridse_check.estimate import get_node_column
from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.dataset import (
    SENSORS,
    VOLTAGE_SENSORS,
    Dataset,
    Element,
    iterate_elements,
    read_dataset,
    read_scenarios,
    remove_elements,
    write_dataset,
)

REPEATED_SNAPSHOT_COUNT = 6
# With PGM's default of 20, iterative_linear does not converge on the Cuvara preset.
PGM_MAX_ITERATIONS = 200


class Solution(NamedTuple):
    duration_ms: float
    magnitudes_pu: FloatArray


def solve_with_gridse(executable: Path, directory: Path) -> Iterator[Solution]:
    arguments = ["estimate", "input.json", "--updates=updates.json", "--threads=1", "--output=output.json"]
    subprocess.run([executable.resolve(), *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    document = json.loads((directory / "output.json").read_bytes())
    for duration_ms, output in zip(document["gridse"]["solve_ms"], document["data"], strict=True):
        yield Solution(duration_ms, get_node_column(output, "u_pu"))


def solve_with_pgm(method: CalculationMethod, directory: Path, snapshot_count: int) -> Iterator[Solution]:
    model = PowerGridModel(json_deserialize_from_file(directory / "input.json"))
    updates = json_deserialize_from_file(directory / "updates.json")
    for index in range(snapshot_count):
        model.update(update_data=get_dataset_scenario(updates, index))
        start_s = time.perf_counter()
        output = model.calculate_state_estimation(
            calculation_method=method,
            max_iterations=PGM_MAX_ITERATIONS,
            threading=-1,
            output_component_types=[ComponentType.node],
        )
        yield Solution(1000 * (time.perf_counter() - start_s), output[ComponentType.node]["u_pu"])


def format_solutions(solutions: Iterable[Solution], true_magnitudes: list[FloatArray]) -> str:
    durations_ms, magnitudes = zip(*list(solutions)[1:], strict=True)
    rms_error = np.sqrt(np.mean((np.array(magnitudes) - true_magnitudes[1:]) ** 2))
    duration_range = f"{min(durations_ms):.1f} to {max(durations_ms):.1f}"
    return f"median {np.median(durations_ms):.1f} ms ({duration_range}), RMS error {rms_error:.2e} pu"


def compare_estimators(
    executable: Path, network: Dataset, snapshots: list[Dataset], true_magnitudes: list[FloatArray]
) -> bool:
    """Prints one line per estimator, and returns whether both PGM methods solved every snapshot."""
    is_solved = True
    with tempfile.TemporaryDirectory(prefix="gridse-peer-") as directory_name:
        directory = Path(directory_name)
        write_dataset(directory / "input.json", network)
        write_dataset(directory / "updates.json", snapshots, "update")
        print(f"  gridse: {format_solutions(solve_with_gridse(executable, directory), true_magnitudes)}")
        for method in (CalculationMethod.iterative_linear, CalculationMethod.newton_raphson):
            try:
                summary = format_solutions(solve_with_pgm(method, directory, len(snapshots)), true_magnitudes)
            except PowerGridError as error:
                summary, is_solved = type(error).__name__, False
            print(f"  PGM {method.name}: {summary}")
    return is_solved


def extract_reading(sensor: Element) -> Element:
    return {name: value for name, value in sensor.items() if name == "id" or name.endswith("_measured")}


def find_non_source_voltage_sensors(network: Dataset) -> set[int]:
    source_node_ids = {source["node"] for source in network["source"]}
    sensors = iterate_elements(network, *VOLTAGE_SENSORS)
    return {sensor["id"] for sensor in sensors if sensor["measured_object"] not in source_node_ids}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory",
        type=Path,
        help="holds input.json, truth.json and updates.json; without the last, the readings of input.json are repeated",
    )
    executable = Path(__file__).resolve().parents[1] / "build/release/gridse"
    parser.add_argument("--gridse", type=Path, default=executable, help="the executable under test")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    network = read_dataset(options.directory / "input.json")
    true_magnitudes = [get_node_column(truth, "u_pu") for truth in read_scenarios(options.directory / "truth.json")]
    if (options.directory / "updates.json").exists():
        snapshots = read_scenarios(options.directory / "updates.json")
    else:
        snapshot = {name: list(map(extract_reading, network[name])) for name in SENSORS if name in network}
        snapshots = [snapshot] * REPEATED_SNAPSHOT_COUNT
        true_magnitudes *= REPEATED_SNAPSHOT_COUNT

    print(f"{len(network['node'])} buses, {len(snapshots) - 1} warm snapshots, PGM {version('power-grid-model')}")
    if not compare_estimators(options.gridse, network, snapshots, true_magnitudes):
        print("With voltage sensors only at sources")
        sensor_ids = find_non_source_voltage_sensors(network)
        network, *snapshots = (remove_elements(dataset, sensor_ids) for dataset in [network, *snapshots])
        compare_estimators(options.gridse, network, snapshots, true_magnitudes)


if __name__ == "__main__":
    main()
