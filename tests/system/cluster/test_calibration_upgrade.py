"""The calibration of release 0.2.0 applies whole, although none of its parts is marked as current."""

import json
import tarfile

import numpy as np

from .release_fixture import FIELD_PRESET, FIXTURE_DIRECTORY, run_cluster


def check_calibrated_case(run_gridse, cluster, directory):
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot=latest", "--output", directory)
    options = [f"--{name}={directory / name}.json" for name in ("updates", "calibration", "output")]
    run_gridse("estimate", directory / "input.json", *options)
    recomputed = {node["id"]: node for node in json.loads((directory / "output.json").read_text())["data"][0]["node"]}
    published = json.loads((directory / "sym_output.json").read_text())["data"]["node"]
    assert json.loads((directory / "calibration.json").read_text())["branches"]
    for column in ("u_pu", "u_sigma_pu"):
        pairs = np.array([(recomputed[node["id"]][column], node[column]) for node in published], dtype=float)
        np.testing.assert_allclose(*pairs.T, rtol=0, atol=1e-6)


def test_estimates_use_the_whole_stored_calibration(gridse_binary, run_gridse, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        run_gridse("replay", "--cluster", cluster.cluster_file, *FIELD_PRESET, "--deadline-ms=7000", "--snapshots=1")
        check_calibrated_case(run_gridse, cluster, tmp_path / "case")
