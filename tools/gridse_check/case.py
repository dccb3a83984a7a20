"""Runs the gridse executable on the files of one test case."""

import json
import shlex
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from gridse_check.estimate import Estimate, get_node_voltages
from gridse_check.reference.arrays import ComplexArray
from gridse_check.reference.calibration import NO_CALIBRATION, parse_calibration
from gridse_check.reference.dataset import (
    Dataset,
    Element,
    apply_snapshot,
    parse_origins,
    parse_scenarios,
    read_dataset,
    read_scenarios,
    remove_elements,
    write_dataset,
)
from gridse_check.reference.error_model import WLS_WITH_PRIORS
from gridse_check.reference.estimator import ReferenceEstimate, compute_reference_estimate

# With these, an estimate of good readings is weighted least squares.
EXACT_MODEL = {"resistance": 0, "impedance": 0, "ratio": 0, "instrument": 0, "sensor_fault": 1e-9, "tap_fault": 0}


class CommandError(Exception):
    """gridse exited with a non-zero status. The message ends with its standard error."""


class GeneratedSnapshot(NamedTuple):
    dataset: Dataset
    true_voltages: ComplexArray
    bad_sensor_ids: set[int]

    def compute_baseline(self) -> ReferenceEstimate:
        """Returns WLS of only the good sensors, with a prior for each appliance without a reading."""
        return compute_reference_estimate(remove_elements(self.dataset, self.bad_sensor_ids), WLS_WITH_PRIORS)


class Case:
    """A directory with input.json and, optionally, updates.json. An estimate fixes the entries of `tolerances`."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self._executable = executable.resolve()
        self._last_arguments: list[str] = []
        self.directory = directory
        self.tolerances: dict[str, float] = {}

    def _run_command(self, *arguments: str) -> None:
        self._last_arguments = list(arguments)
        process = subprocess.run([self._executable, *arguments], cwd=self.directory, capture_output=True, text=True)
        if process.returncode != 0:
            raise CommandError(f"gridse {shlex.join(arguments)} exited with {process.returncode}: {process.stderr}")

    def write_files(self, network: Dataset, updates: list[Dataset] | None = None) -> None:
        write_dataset(self.directory / "input.json", network)
        (self.directory / "updates.json").unlink(missing_ok=True)
        if updates is not None:
            write_dataset(self.directory / "updates.json", updates, "update")

    def _declare_tolerances(self) -> None:
        path = self.directory / "input.json"
        document = json.loads(path.read_bytes())
        document.setdefault("gridse", {})["tolerances"] = self.tolerances
        path.write_text(json.dumps(document))

    def generate_files(self, *options: str) -> None:
        self._run_command("generate", "--preset=cuvara", "--output=.", *options)

    def read_network(self) -> Dataset:
        return read_dataset(self.directory / "input.json")

    def iterate_generated_snapshots(self) -> Iterator[GeneratedSnapshot]:
        network = self.read_network()
        updates, truths = (read_scenarios(self.directory / name) for name in ("updates.json", "truth.json"))
        injected_errors = json.loads((self.directory / "errors.json").read_bytes())["snapshots"]
        for update, truth, errors in zip(updates, truths, injected_errors, strict=True):
            bad_sensor_ids = {error["sensor_id"] for error in errors["gross_errors"]}
            yield GeneratedSnapshot(apply_snapshot(network, update), get_node_voltages(truth), bad_sensor_ids)

    def estimate_files(self, *options: str, thread_count: int = 2) -> list[Estimate]:
        if self.tolerances:
            self._declare_tolerances()
        updates_options = ["--updates=updates.json"] if (self.directory / "updates.json").exists() else []
        self._run_command(
            "estimate", "input.json", *updates_options, "--output=output.json", f"--threads={thread_count}", *options
        )
        document = json.loads((self.directory / "output.json").read_bytes())
        scenarios = zip(
            parse_scenarios(document), document["gridse"]["snapshots"], document["gridse"]["solve_ms"], strict=True
        )
        calibration, origins = NO_CALIBRATION, {}
        if "--calibration=calibration.json" in options:
            calibration = parse_calibration(json.loads((self.directory / "calibration.json").read_bytes()))
        if updates_options and "--weights" in options:
            origins = parse_origins(json.loads((self.directory / "updates.json").read_bytes()))
        return [Estimate(*scenario, calibration, origins) for scenario in scenarios]

    def calibrate_files(self, *options: str) -> Element:
        """Writes calibration.json, and returns its content."""
        if self.tolerances:
            self._declare_tolerances()
        self._run_command(
            "calibrate", "input.json", "--updates=updates.json", "--output=calibration.json", "--threads=2", *options
        )
        document: Element = json.loads((self.directory / "calibration.json").read_bytes())
        return document

    def estimate_network(self, network: Dataset, *options: str) -> Estimate:
        self.write_files(network)
        (estimate,) = self.estimate_files(*options)
        return estimate

    def save_files(self, destination: Path) -> None:
        """Copies the files to `destination`, with the last command line as command.txt."""
        shutil.copytree(self.directory, destination, dirs_exist_ok=True)
        (destination / "command.txt").write_text(f"gridse {shlex.join(self._last_arguments)}\n")
