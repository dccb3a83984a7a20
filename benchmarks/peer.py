"""Times `gridse estimate` and power-grid-model (PGM) on the same snapshots, each with one thread and a warm model.

PGM's time covers `calculate_state_estimation` with node output only; its `update`, which converts the readings, is
reported separately and is not part of the ratio. gridse's `solve_ms` also covers that conversion, standard deviations
and bad-data detection. The estimators take turns, and no run's first snapshot is reported. If a PGM method fails, the
comparison is repeated without the voltage sensors of nodes that have no source.

With --three-phase both estimate a balanced network per phase. PGM solves that only in a simplified form: voltage
sensors only at sources, no angles or current sensors, and grounded transformers without a phase shift.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from importlib.metadata import version
from pathlib import Path
from typing import NamedTuple

import numpy as np
from power_grid_model import CalculationMethod, ComponentType, PowerGridModel, WindingType
from power_grid_model.errors import PowerGridError  # type: ignore[attr-defined]
from power_grid_model.utils import get_dataset_scenario, json_deserialize_from_file

from gridse_check.estimate import get_node_column
from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.dataset import (
    CURRENT_SENSORS,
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
PGM_METHODS = (CalculationMethod.iterative_linear, CalculationMethod.newton_raphson)


class Solution(NamedTuple):
    duration_ms: float
    magnitudes_pu: FloatArray
    update_ms: float = 0


def solve_with_gridse(executable: Path, directory: Path, is_three_phase: bool) -> Iterator[Solution]:
    arguments = ["estimate", "input.json", "--updates=updates.json", "--threads=1", "--output=output.json"]
    if is_three_phase:
        arguments.append("--three-phase")
    subprocess.run([executable.resolve(), *arguments], cwd=directory, check=True, stdout=subprocess.DEVNULL)
    document = json.loads((directory / "output.json").read_bytes())
    for duration_ms, output in zip(document["gridse"]["solve_ms"], document["data"], strict=True):
        yield Solution(duration_ms, get_node_column(output, "u_pu"))


def solve_with_pgm(
    method: CalculationMethod, directory: Path, snapshot_count: int, is_three_phase: bool
) -> Iterator[Solution]:
    model = PowerGridModel(json_deserialize_from_file(directory / "input.json"))
    updates = json_deserialize_from_file(directory / "updates.json")
    for index in range(snapshot_count):
        update = get_dataset_scenario(updates, index)
        update_start_s = time.perf_counter()
        model.update(update_data=update)
        start_s = time.perf_counter()
        output = model.calculate_state_estimation(
            symmetric=not is_three_phase,
            calculation_method=method,
            max_iterations=PGM_MAX_ITERATIONS,
            threading=-1,
            output_component_types=[ComponentType.node],
        )
        duration_ms = 1000 * (time.perf_counter() - start_s)
        yield Solution(duration_ms, output[ComponentType.node]["u_pu"], 1000 * (start_s - update_start_s))


def compute_median_ms(solutions: list[Solution]) -> float:
    return float(np.median([solution.duration_ms for solution in solutions]))


def format_runs(runs: list[list[Solution]], true_magnitudes: list[FloatArray]) -> str:
    medians = ", ".join(f"{compute_median_ms(run):.1f}" for run in runs)
    maximum_ms = max(solution.duration_ms for run in runs for solution in run)
    magnitudes = np.array([solution.magnitudes_pu.T for solution in runs[0]])
    errors = magnitudes.swapaxes(0, -2) - true_magnitudes[1:]
    return f"median by run {medians} ms, maximum {maximum_ms:.1f} ms, RMS error {np.sqrt(np.mean(errors**2)):.2e} pu"


def print_ratio(gridse_runs: list[list[Solution]], pgm_runs: dict[CalculationMethod, list[list[Solution]]]) -> None:
    pgm_medians_ms = {method: list(map(compute_median_ms, runs)) for method, runs in pgm_runs.items()}
    method = min(pgm_medians_ms, key=lambda method: float(np.median(pgm_medians_ms[method])))
    ratios = np.divide(pgm_medians_ms[method], list(map(compute_median_ms, gridse_runs)))
    print(f"  Ratio of PGM {method.name} to gridse: {np.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})")


def compare_estimators(
    options: argparse.Namespace, network: Dataset, snapshots: list[Dataset], true_magnitudes: list[FloatArray]
) -> bool:
    """Prints one line per estimator and the ratio, and returns whether both PGM methods solved every snapshot."""
    gridse_runs = []
    pgm_runs: dict[CalculationMethod, list[list[Solution]]] = {method: [] for method in PGM_METHODS}
    with tempfile.TemporaryDirectory(prefix="gridse-peer-") as directory_name:
        directory = Path(directory_name)
        write_dataset(directory / "input.json", network)
        write_dataset(directory / "updates.json", snapshots, "update")
        for _ in range(options.runs):
            gridse_runs.append(list(solve_with_gridse(options.gridse, directory, options.three_phase))[1:])
            for method in list(pgm_runs):
                try:
                    pgm_runs[method].append(
                        list(solve_with_pgm(method, directory, len(snapshots), options.three_phase))[1:]
                    )
                except PowerGridError as error:
                    print(f"  PGM {method.name}: {type(error).__name__}")
                    del pgm_runs[method]
    for method, runs in pgm_runs.items():
        update_ms = np.median([solution.update_ms for run in runs for solution in run])
        print(f"  PGM {method.name}: {format_runs(runs, true_magnitudes)}, update {update_ms:.1f} ms")
    print(f"  gridse: {format_runs(gridse_runs, true_magnitudes)}")
    if pgm_runs:
        print_ratio(gridse_runs, pgm_runs)
    return len(pgm_runs) == len(PGM_METHODS)


def extract_reading(sensor: Element) -> Element:
    return {name: value for name, value in sensor.items() if name == "id" or name.endswith("_measured")}


def find_non_source_voltage_sensors(network: Dataset) -> set[int]:
    source_node_ids = {source["node"] for source in network["source"]}
    sensors = iterate_elements(network, *VOLTAGE_SENSORS)
    return {sensor["id"] for sensor in sensors if sensor["measured_object"] not in source_node_ids}


def simplify_network(network: Dataset, snapshots: list[Dataset]) -> list[Dataset]:
    """Returns the network and then the snapshots, in the form that PGM solves per phase."""
    for line in network["line"]:
        line |= {"r0": 3 * line["r1"], "x0": 3 * line["x1"], "c0": line["c1"], "tan0": line["tan1"]}
    for shunt in network.get("shunt", []):
        shunt |= {"g0": shunt["g1"], "b0": shunt["b1"]}
    for transformer in network.get("transformer", []):
        transformer |= {"winding_from": WindingType.wye_n, "winding_to": WindingType.wye_n, "clock": 0}
    sensor_ids = find_non_source_voltage_sensors(network)
    sensor_ids.update(sensor["id"] for sensor in iterate_elements(network, *CURRENT_SENSORS))
    datasets = [remove_elements(dataset, sensor_ids) for dataset in [network, *snapshots]]
    for dataset in datasets:
        for sensor in iterate_elements(dataset, *VOLTAGE_SENSORS):
            sensor.pop("u_angle_measured", None)
    return datasets


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory",
        type=Path,
        help="holds input.json, truth.json and updates.json; without the last, the readings of input.json are repeated",
    )
    executable = Path(__file__).resolve().parents[1] / "build/release/gridse"
    parser.add_argument("--gridse", type=Path, default=executable, help="the executable under test")
    parser.add_argument("--runs", type=int, default=3, help="the number of runs of each estimator")
    parser.add_argument("--three-phase", action="store_true", help="estimate a simplified network per phase")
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
    if options.three_phase:
        network, *snapshots = simplify_network(network, snapshots)
        compare_estimators(options, network, snapshots, true_magnitudes)
    elif not compare_estimators(options, network, snapshots, true_magnitudes):
        print("With voltage sensors only at sources")
        sensor_ids = find_non_source_voltage_sensors(network)
        network, *snapshots = (remove_elements(dataset, sensor_ids) for dataset in [network, *snapshots])
        compare_estimators(options, network, snapshots, true_magnitudes)


if __name__ == "__main__":
    main()
