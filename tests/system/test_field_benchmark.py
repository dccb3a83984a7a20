"""Compares the figures of benchmarks/accuracy/field_conditions.py with the files of the same case."""

import json
import subprocess
import sys

import numpy as np
import pytest
from power_grid_model.utils import json_deserialize_from_file


def test_figures_describe_the_requested_case(pytestconfig, gridse_binary, run_gridse, tmp_path):
    options = ["--scale=0.02", "--snapshots=2", "--conditions=harsh", "--severity=2", "--meshing=urban"]
    script = pytestconfig.rootpath / "benchmarks/accuracy/field_conditions.py"
    paths = [f"--gridse={gridse_binary}", f"--output={tmp_path}/rows.json"]
    subprocess.run([sys.executable, script, *options, *paths, "--networks=2", "--jobs=2"], check=True)
    (row,) = json.loads((tmp_path / "rows.json").read_text())

    run_gridse("generate", "--preset=cuvara", "--seed=2", *options, "--output", tmp_path)
    output_path = tmp_path / "output.json"
    run_gridse("estimate", tmp_path / "input.json", "--updates", tmp_path / "updates.json", "--output", output_path)
    scenarios = json.loads(output_path.read_text())["data"]
    magnitudes, sigmas = (
        np.array([[node[key] for node in scenario["node"]] for scenario in scenarios], float)
        for key in ("u_pu", "u_sigma_pu")
    )
    errors = abs(magnitudes - json_deserialize_from_file(tmp_path / "truth.json")["node"]["u_pu"])

    first, second = row["seeds"].values()
    assert second["rms_error_pu"] == pytest.approx(np.sqrt(np.nanmean(errors**2)))
    assert second["answered_share"] == pytest.approx(np.isfinite(errors).mean())
    assert second["coverage"] == pytest.approx((errors <= 1.96 * sigmas).sum() / np.isfinite(errors).sum(), abs=1e-3)
    assert row["max_error_pu"] == max(first["max_error_pu"], np.nanmax(errors))
